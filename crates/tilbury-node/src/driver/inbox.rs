//! The queues from which the driver reads, in order of urgency.

use std::time::Duration;

use tilbury_network::Event;
use tilbury_replica::{JobResult, NetworkEvent, ReplicaInput};
use tilbury_types::ChainId;
use tokio::sync::mpsc;

use crate::NodeError;
use crate::peers::HelloVerifier;
use crate::submission::{ClientRequest, PendingReplies};
use crate::transport::Inbound;

pub(crate) struct Inbox {
    /// The replica bounds the number of outstanding jobs.
    job_results: mpsc::UnboundedReceiver<JobResult>,
    inbound: Inbound,
    client_requests: mpsc::Receiver<ClientRequest>,
    hellos: HelloVerifier,
    pub(super) replies: PendingReplies,
}

impl Inbox {
    pub(crate) fn new(
        chain_id: ChainId,
        job_results: mpsc::UnboundedReceiver<JobResult>,
        inbound: Inbound,
        client_requests: mpsc::Receiver<ClientRequest>,
    ) -> Self {
        let (hellos, replies) = (HelloVerifier::new(chain_id), PendingReplies::default());
        Self { job_results, inbound, client_requests, hellos, replies }
    }

    /// Returns the next input, which is [`ReplicaInput::Timer`] after `timeout`.
    ///
    /// Consensus never waits behind bulk data. Gossip, sync and clients take turns at random.
    pub(super) async fn receive_input(&mut self, timeout: Duration) -> Result<ReplicaInput, NodeError> {
        let Self { job_results, inbound, client_requests, hellos, replies } = self;
        let Inbound { open_sessions, events, gossip, sync } = inbound;
        if let Some(hello) = open_sessions.pop() {
            return Ok(ReplicaInput::Network(NetworkEvent::Connected(hello.peer, hellos.verify_hello(&hello))));
        }
        let receive_bulk_input = async {
            tokio::select! {
                Some((peer, gossip, _permit)) = gossip.recv() => Ok(ReplicaInput::Network(NetworkEvent::Gossip(peer, gossip))),
                Some(it) = sync.recv() => Ok(ReplicaInput::Network(NetworkEvent::Sync(it.peer, it.payload))),
                Some(request) = client_requests.recv() => Ok(replies.register_request(request)),
                else => Err(NodeError::Stopped),
            }
        };
        tokio::select! {
            biased;
            Some(result) = job_results.recv() => Ok(ReplicaInput::Done(result)),
            () = std::future::ready(()), if timeout.is_zero() => Ok(ReplicaInput::Timer),
            Some(event) = events.recv() => Ok(ReplicaInput::Network(match event {
                Event::Connected(hello) => NetworkEvent::Connected(hello.peer, hellos.verify_hello(&hello)),
                Event::Message(message) => NetworkEvent::Consensus(message.peer, message.payload),
                Event::Disconnected(peer) => NetworkEvent::Disconnected(peer),
            })),
            input = receive_bulk_input => input,
            () = tokio::time::sleep(timeout) => Ok(ReplicaInput::Timer),
        }
    }
}
