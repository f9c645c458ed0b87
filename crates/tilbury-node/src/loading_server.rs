//! Shows the stored chain to peers while the ledger loads.
//!
//! Loading can outlast the wait at start. A quorum whose disks are old would then hear of no higher block, and sign.

use std::time::Duration;

use tilbury_consensus::{PeerStatus, Progress, RoundId, Timeouts};
use tilbury_network::Message;
use tilbury_sync::{ChainSync, SyncConfig, SyncEffect, SyncInput};
use tilbury_types::{Header, Outbound, Priority, Round, SignerBitmap, encode};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use crate::clock::read_time;
use crate::sync::SyncRunner;
use crate::{NodeError, NodeHandle};

pub(crate) struct LoadingServer<'a> {
    pub(crate) node: &'a NodeHandle,
    pub(crate) config: SyncConfig,
    pub(crate) runner: &'a SyncRunner,
    /// The highest final header in the block log at start.
    pub(crate) finalized: &'a Header,
}

impl LoadingServer<'_> {
    /// Runs `load`, and meanwhile claims the finalized height and answers `requests` on another thread.
    pub(crate) fn serve_during<T>(
        &self,
        requests: &mut mpsc::UnboundedReceiver<Message>,
        load: impl FnOnce() -> Result<T, NodeError>,
    ) -> Result<T, NodeError> {
        let end_token = CancellationToken::new();
        let server = end_token.run_until_cancelled(self.serve_peers(requests));
        std::thread::scope(|scope| {
            let _end_guard = end_token.clone().drop_guard();
            let builder = std::thread::Builder::new().name("loading-server".into());
            builder.spawn_scoped(scope, || self.node.supervisor.runtime.block_on(server)).map_err(NodeError::Thread)?;
            load()
        })
    }

    async fn serve_peers(&self, requests: &mut mpsc::UnboundedReceiver<Message>) {
        // It is told of no connected peer, so it downloads nothing.
        let mut sync = ChainSync::new(self.config, self.finalized, read_time());
        let (result_sender, mut results) = mpsc::unbounded_channel();
        let interval_us = Timeouts::new(&self.config.parameters).status_interval_us;
        let mut status_timer = tokio::time::interval(Duration::from_micros(interval_us));
        status_timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            let effects = tokio::select! {
                _ = status_timer.tick() => vec![SyncEffect::Send(self.build_status(interval_us))],
                Some(request) = requests.recv() => {
                    sync.handle(read_time(), SyncInput::Received(request.peer, request.payload))
                }
                Some((id, result)) = results.recv() => match result {
                    Ok(result) => sync.handle(read_time(), SyncInput::Done(id, result)),
                    Err(error) => return tracing::warn!(%error, "cannot serve peers until the ledger is loaded"),
                },
            };
            for effect in effects {
                match effect {
                    SyncEffect::Send(message) => {
                        self.node.network.send_messages(read_time().monotonic_us, [(message, Duration::ZERO)]);
                    }
                    SyncEffect::Run(id, job) => {
                        let sender = result_sender.clone();
                        self.runner.spawn_job(job, move |result| drop(sender.send((id, result))));
                    }
                    _ => unreachable!("a sync without peers only serves"),
                }
            }
        }
    }

    fn build_status(&self, lifetime_us: u64) -> Outbound {
        let (height, time) = (self.finalized.height, read_time());
        let status = PeerStatus {
            is_signing: false,
            is_caught_up: false,
            is_yielding: false,
            clock_ms: time.slot_clock_ms,
            execution_ms: 0,
            stored_round: None,
            late_seats: SignerBitmap::from_signers(0, []),
            progress: Progress {
                round: RoundId { term: self.config.parameters.get_open_term(height), round: Round(0) },
                decided_height: height,
                committed_height: height,
                finalized_height: height,
                needs_root_attestation: false,
                base_height: None,
            },
        };
        Outbound {
            to: self.node.network.get_peers(),
            priority: Priority::Consensus,
            expiry_us: time.monotonic_us + lifetime_us,
            payload: encode(&tilbury_consensus::Message::Status(Box::new(status))).into(),
        }
    }
}
