//! Drives a [`ChainSync`] on a node that has no ledger, and so no replica yet.

use std::collections::BTreeSet;
use std::time::Duration;

use tilbury_network::{Message, Network};
use tilbury_storage::StorageError;
use tilbury_sync::{ChainSync, Import, SyncEffect, SyncInput, SyncJobId, SyncJobResult};
use tilbury_types::NetworkKey;
use tokio::sync::mpsc;
use tokio::time::{Interval, MissedTickBehavior};

use super::runner::SyncRunner;
use crate::clock::read_time;

/// Time between the checks for due timeouts and new peers. The connection events are left queued for consensus.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

type JobOutcome = (SyncJobId, Result<SyncJobResult, StorageError>);

pub(crate) struct SyncDriver {
    pub(crate) sync: ChainSync,
    runner: SyncRunner,
    network: Network,
    connected_peers: BTreeSet<NetworkKey>,
    poll_timer: Interval,
    result_sender: mpsc::UnboundedSender<JobOutcome>,
    results: mpsc::UnboundedReceiver<JobOutcome>,
}

impl SyncDriver {
    /// It must be called on a Tokio runtime.
    pub(crate) fn new(sync: ChainSync, runner: SyncRunner, network: Network) -> Self {
        let (result_sender, results) = mpsc::unbounded_channel();
        let mut poll_timer = tokio::time::interval(POLL_INTERVAL);
        poll_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self { sync, runner, network, connected_peers: BTreeSet::new(), poll_timer, result_sender, results }
    }

    /// Handles the next event, and returns the import that it causes. Cancelling it loses no event.
    ///
    /// The seats are unknown without a ledger. `select_seats` returns those of the connected peers that stand in for them.
    pub(crate) async fn handle_event(
        &mut self,
        messages: &mut mpsc::UnboundedReceiver<Message>,
        select_seats: impl FnOnce(&BTreeSet<NetworkKey>) -> Vec<NetworkKey>,
    ) -> Result<Option<Import>, StorageError> {
        let inputs = tokio::select! {
            _ = self.poll_timer.tick() => {
                let inputs = self.update_peers();
                let find_round_trip_us = |peer| self.network.get_round_trip(peer).map(|it| it.as_micros() as u64);
                let seats = select_seats(&self.connected_peers).into_iter();
                self.sync.set_seated_peers(seats.map(|peer| (peer, find_round_trip_us(peer))));
                inputs
            }
            Some((id, result)) = self.results.recv() => vec![SyncInput::Done(id, result?)],
            Some(message) = messages.recv() => vec![SyncInput::Received(message.peer, message.payload)],
        };
        let mut import = None;
        for effect in inputs.into_iter().flat_map(|input| self.sync.handle(read_time(), input)) {
            match effect {
                SyncEffect::Send(message) => {
                    self.network.send_messages(read_time().monotonic_us, [(message, Duration::ZERO)])
                }
                SyncEffect::Run(id, job) => {
                    let result_sender = self.result_sender.clone();
                    self.runner.spawn_job(job, move |result| drop(result_sender.send((id, result))));
                }
                SyncEffect::Import(new_import) => import = Some(new_import),
                SyncEffect::Finished { .. } => unreachable!("a sync without a ledger receives no Start"),
            }
        }
        Ok(import)
    }

    /// Returns the inputs that report the changes of the connections, and the time.
    fn update_peers(&mut self) -> Vec<SyncInput> {
        let peers = &mut self.connected_peers;
        let previous_peers = std::mem::replace(peers, self.network.get_peers().into_iter().collect());
        let connections = peers.difference(&previous_peers).copied().map(SyncInput::PeerConnected);
        let disconnections = previous_peers.difference(peers).copied().map(SyncInput::PeerDisconnected);
        connections.chain(disconnections).chain([SyncInput::Timer]).collect()
    }
}
