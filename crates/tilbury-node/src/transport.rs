//! The network thread: peer connections, and the decoding of gossip. Clients have no access to its runtime.

use std::sync::{Arc, OnceLock};

use tilbury_mempool::Gossip;
use tilbury_network::{Event, Message, Network, NetworkConfig, Permit, StartError};
use tilbury_types::{BlsSecretKey, ChainId, Ed25519SecretKey, NetworkKey};
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::supervisor::Supervisor;
use crate::{NetworkSection, NodeError, peers, telemetry};

/// Size up to which a message is decoded on the network thread, in less time than two thread switches take.
const MAX_INLINE_DECODE_SIZE: usize = 16 << 10;
/// Number of threads that decode larger messages. One decodes about two million transactions per second.
const DECODER_THREAD_COUNT: usize = 2;

/// What the peers have sent. Each peer's [`Permit`]s bound its share of these queues.
pub(crate) struct Inbound {
    pub(crate) events: UnboundedReceiver<Event>,
    pub(crate) gossip: UnboundedReceiver<(NetworkKey, Gossip, Permit)>,
    pub(crate) sync: UnboundedReceiver<Message>,
}

pub(crate) fn start_transport(
    supervisor: &Supervisor,
    section: &NetworkSection,
    chain_id: ChainId,
    secret_key: &Ed25519SecretKey,
    vote_key: Option<&BlsSecretKey>,
) -> Result<(Network, Inbound), NodeError> {
    let started_network = Arc::new(OnceLock::new());
    let runtime = start_network_thread(supervisor, started_network.clone())?;
    let _runtime_guard = runtime.enter();
    let (address, process_key) = (section.listen_address, Ed25519SecretKey::from_seed(rand::random()));
    let result = Network::start(NetworkConfig {
        listen_address: address,
        advertised_address: section.advertised_address.clone(),
        secret_key: secret_key.clone(),
        chain_id,
        hello: peers::build_hello(&chain_id, secret_key.get_network_key(), process_key.get_network_key(), vote_key),
        process_key,
        seeds: section.seeds.clone(),
    });
    let (network, receivers) = result.map_err(|error| match error {
        StartError::Listen { cause, .. } => NodeError::Listen { address, reason: cause.to_string() },
        other => NodeError::Listen { address, reason: other.to_string() },
    })?;
    started_network.get_or_init(|| network.clone());
    let (gossip_sender, gossip) = unbounded_channel();
    let (decoder, (large_sender, large_messages)) =
        (GossipDecoder { chain_id, decoded: gossip_sender }, crossbeam_channel::unbounded());
    for _ in 0..DECODER_THREAD_COUNT {
        let (decoder, messages) = (decoder.clone(), large_messages.clone());
        supervisor.spawn_thread("decoder", move || {
            messages.iter().for_each(|message| decoder.decode_message(message));
            Ok(())
        })?;
    }
    runtime.spawn(decoder.route_messages(receivers.bulk, large_sender));
    Ok((network, Inbound { events: receivers.events, gossip, sync: receivers.sync }))
}

fn start_network_thread(supervisor: &Supervisor, network: Arc<OnceLock<Network>>) -> Result<Handle, NodeError> {
    let sleep_if_idle = move || network.get().into_iter().for_each(Network::sleep_if_idle);
    let runtime =
        Builder::new_current_thread().enable_all().on_thread_park(sleep_if_idle).build().map_err(NodeError::Thread)?;
    let (handle, stop_token) = (runtime.handle().clone(), supervisor.stop_token.clone());
    supervisor.spawn_thread("network", move || {
        runtime.block_on(stop_token.cancelled());
        Ok(())
    })?;
    Ok(handle)
}

#[derive(Clone)]
struct GossipDecoder {
    chain_id: ChainId,
    decoded: UnboundedSender<(NetworkKey, Gossip, Permit)>,
}

impl GossipDecoder {
    /// Decodes the small `messages`, and passes the others to the decoder threads without waiting for them.
    async fn route_messages(self, mut messages: UnboundedReceiver<Message>, large: crossbeam_channel::Sender<Message>) {
        while let Some(message) = messages.recv().await {
            match message.payload.len() <= MAX_INLINE_DECODE_SIZE {
                true => self.decode_message(message),
                false => drop(large.send(message)),
            }
        }
    }

    fn decode_message(&self, Message { peer, payload, permit }: Message) {
        match Gossip::decode(&self.chain_id, &payload) {
            Ok(gossip) => drop(self.decoded.send((peer, gossip, permit))),
            Err(error) => telemetry::report_invalid_message(peer, &error.to_string()),
        }
    }
}
