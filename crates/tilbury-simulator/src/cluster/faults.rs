//! The faults that are in effect.

use crate::{Fault, FaultKind};

pub(crate) struct ActiveFault {
    /// Its index in the scenario.
    index: usize,
    pub(crate) kind: FaultKind,
    /// By node index: whether the fault affects the node.
    is_affected: Vec<bool>,
    pub(crate) end_us: Option<u64>,
}

impl ActiveFault {
    pub(crate) fn contains(&self, node: usize) -> bool {
        self.is_affected.get(node) == Some(&true)
    }
}

#[derive(Default)]
pub(crate) struct ActiveFaults(Vec<ActiveFault>);

impl ActiveFaults {
    pub(crate) fn insert_fault(&mut self, index: usize, fault: &Fault, now_us: u64) {
        let is_affected = (0..=fault.nodes.iter().copied().max().unwrap_or(0)).map(|node| fault.nodes.contains(&node));
        let end_us = fault.duration_ms.map(|duration_ms| now_us + 1000 * duration_ms);
        self.0.push(ActiveFault { index, kind: fault.kind, is_affected: is_affected.collect(), end_us });
    }

    pub(crate) fn remove_fault(&mut self, index: usize) {
        self.0.retain(|active| active.index != index);
    }

    pub(crate) fn iterate_faults(&self) -> impl Iterator<Item = &ActiveFault> {
        self.0.iter()
    }

    /// Iterates over the kinds of the faults that affect `node`.
    pub(crate) fn iterate_kinds(&self, node: usize) -> impl Iterator<Item = FaultKind> {
        self.0.iter().filter(move |active| active.contains(node)).map(|active| active.kind)
    }

    pub(crate) fn is_affected(&self, node: usize) -> bool {
        self.iterate_kinds(node).next().is_some()
    }

    pub(crate) fn is_paused(&self, node: usize) -> bool {
        self.iterate_kinds(node).any(|kind| kind == FaultKind::Pause)
    }

    pub(crate) fn is_crashed(&self, node: usize) -> bool {
        self.iterate_kinds(node).any(|kind| matches!(kind, FaultKind::Crash(_)))
    }

    /// Returns the factor by which the computation of `node` is slower than usual.
    pub(crate) fn get_cpu_factor(&self, node: usize) -> u64 {
        self.iterate_kinds(node).map(|kind| if let FaultKind::SlowCpu(factor) = kind { factor } else { 1 }).product()
    }

    /// Returns the CPU time to which faults limit `node`, in percent of one core.
    pub(crate) fn find_cpu_limit_percent(&self, node: usize) -> Option<u64> {
        let to_percent = |kind| if let FaultKind::LimitCpu(percent) = kind { Some(percent) } else { None };
        self.iterate_kinds(node).filter_map(to_percent).min()
    }

    /// Returns the percentage of each core's time that the host of `node` leaves to it.
    pub(crate) fn get_core_percent(&self, node: usize) -> u64 {
        let to_percent = |kind| if let FaultKind::WithholdCores(percent) = kind { percent } else { 0 };
        100 - self.iterate_kinds(node).map(to_percent).max().unwrap_or(0)
    }

    /// Returns the time that faults add to the execution of a block on `node`.
    pub(crate) fn get_execution_delay_us(&self, node: usize) -> u64 {
        self.iterate_kinds(node)
            .map(|kind| if let FaultKind::DelayExecution(delay_ms) = kind { 1000 * delay_ms } else { 0 })
            .sum()
    }

    /// Returns the delay that faults add to everything that `node` sends.
    pub(crate) fn get_message_delay_us(&self, node: usize) -> u64 {
        self.iterate_kinds(node)
            .map(|kind| if let FaultKind::DelayMessages(delay_ms) = kind { 1000 * delay_ms } else { 0 })
            .sum()
    }

    pub(crate) fn get_clock_offset_ms(&self, node: usize) -> i64 {
        self.iterate_kinds(node).map(|kind| if let FaultKind::ClockOffset(offset) = kind { offset } else { 0 }).sum()
    }
}
