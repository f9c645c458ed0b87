//! What all processes of a run share.

use std::sync::Arc;

use rand::RngExt;
use tilbury_ledger::Ledger;
use tilbury_types::{ChainId, Genesis, PeerVersion};

use super::cost::SubstituteVerifier;
use super::event::{Observation, ProcessEvent, ProcessId};
use super::faults::ActiveFaults;
use super::queue::EventQueue;
use crate::{FaultKind, Random, Scenario};

pub(super) struct Environment<'a> {
    pub(super) scenario: &'a Scenario,
    pub(super) genesis: Arc<Genesis>,
    pub(super) genesis_ledger: Ledger,
    pub(super) chain_id: ChainId,
    pub(super) verifier: SubstituteVerifier,
    pub(super) random: Random,
    pub(super) queue: EventQueue<(ProcessId, ProcessEvent)>,
    pub(super) faults: ActiveFaults,
    /// What each node has done, and the simulation has not taken yet.
    pub(super) observations: Vec<(usize, Observation)>,
    pub(super) traced_node: Option<usize>,
    pub(super) input_count: u64,
}

impl Environment<'_> {
    pub(super) fn schedule_event(&mut self, time_us: u64, id: ProcessId, event: ProcessEvent) {
        self.queue.schedule_event(time_us, (id, event));
    }

    /// Returns whether the process `id` lacks the scheduled protocol version. Every restart installs it.
    pub(super) fn is_outdated(&self, id: ProcessId) -> bool {
        self.scenario.version_schedule.is_some()
            && id.start_count == 1
            && !self.scenario.upgraded_nodes.contains(&id.node)
    }

    pub(super) fn get_max_protocol_version(&self, id: ProcessId) -> u16 {
        self.genesis_ledger.get_max_protocol_version() - u16::from(self.is_outdated(id))
    }

    /// Returns the version that the process `id` reports to its peers. An outdated one reports the previous release's.
    pub(super) fn get_reported_version(&self, id: ProcessId) -> PeerVersion {
        PeerVersion(PeerVersion::LATEST.0 - u16::from(self.is_outdated(id)))
    }

    /// Returns the time of one fsync on `node`.
    pub(super) fn draw_sync_us(&mut self, node: usize) -> u64 {
        let range_ms = &self.scenario.timing.sync_ms;
        let mut duration_us = self.random.random_range(1000 * range_ms.start()..=1000 * range_ms.end());
        for kind in self.faults.iterate_kinds(node) {
            match kind {
                FaultKind::SlowDisk(max_delay_ms) => duration_us += self.random.random_range(0..=1000 * max_delay_ms),
                FaultKind::DelayFsync(delay_ms) => duration_us += 1000 * delay_ms,
                _ => {}
            }
        }
        duration_us
    }

    /// Returns the part of a block's execution time that does not depend on its size.
    pub(super) fn draw_execution_us(&mut self) -> u64 {
        let range_ms = &self.scenario.timing.execution_ms;
        self.random.random_range(1000 * range_ms.start()..=1000 * range_ms.end())
    }
}
