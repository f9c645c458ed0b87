//! When each node finished each phase of each block, counted from the start of the block's slot.

use std::collections::BTreeMap;

use serde::Serialize;
use tilbury_api::FinalityMode;
use tilbury_types::{BlockId, Height};

use super::{find_median, find_percentile};
use crate::plan::ProcessName;
use crate::report::measurements::Measurements;
use crate::report::stages::index_final_times;
use crate::results::{FinalizedRecord, NodeSummary};

/// The milliseconds from the start of a slot until the nodes have finished one phase of its block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct CompletionTimes {
    /// Until half of them have.
    pub half: f64,
    /// Until 90% have.
    pub p90: f64,
    /// Until the last has.
    pub last: f64,
}

impl CompletionTimes {
    /// Returns the medians over `blocks`, each of which has the time of every node. Blocks without times are ignored.
    pub(super) fn from_blocks(blocks: impl Iterator<Item = Vec<f64>> + Clone) -> Option<Self> {
        let find_time = |percent| find_median(blocks.clone().filter_map(|times| find_percentile(times, percent)));
        Some(Self { half: find_time(50)?, p90: find_time(90)?, last: find_time(100)? })
    }
}

/// The phases of the median block. A phase is `None` if no block has it.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct BlockPhaseFigures {
    /// The milliseconds until the proposer has built and executed the block.
    pub proposed: Option<f64>,
    /// Of the seats that acked the block.
    pub acked: Option<CompletionTimes>,
    /// Of the validators, with or without a seat.
    pub executed: Option<CompletionTimes>,
    /// Of the validators.
    pub justified: Option<CompletionTimes>,
    /// Of the gateways.
    pub finalized: Option<CompletionTimes>,
    /// The milliseconds of one execution by the median validator.
    pub execution: Option<f64>,
}

/// The milliseconds of each node that has a time, for each block.
pub(super) type PhaseTimes = Vec<BTreeMap<ProcessName, f64>>;

pub(super) struct BlockTimes {
    proposed: Vec<f64>,
    acked: PhaseTimes,
    executed: PhaseTimes,
    pub(super) justified: PhaseTimes,
    pub(super) finalized: PhaseTimes,
    /// The duration of each node's execution.
    pub(super) execution: PhaseTimes,
}

/// Returns the first value of each block among `records`, which are in the order of a trace.
fn index_blocks(records: impl DoubleEndedIterator<Item = (u64, BlockId)>) -> BTreeMap<BlockId, u64> {
    records.rev().map(|(value, block)| (block, value)).collect()
}

/// Returns the first time at which the node of `summary` held each height as justified. It can skip heights.
fn index_justified_times(summary: &NodeSummary) -> BTreeMap<Height, u64> {
    let mut times_us = BTreeMap::new();
    for status in &summary.statuses {
        if times_us.last_key_value().is_none_or(|(height, _)| *height < status.justified_height) {
            times_us.insert(status.justified_height, status.time_us);
        }
    }
    times_us
}

impl BlockTimes {
    /// Returns the times of `blocks`. A node has none for a block that it finished only after a restart.
    pub(super) fn collect_times(
        measurements: &Measurements,
        blocks: &[&FinalizedRecord],
        finality: FinalityMode,
    ) -> Self {
        let [acked, executed, justified, finalized, execution] =
            std::array::from_fn(|_| vec![BTreeMap::new(); blocks.len()]);
        let mut times = Self { proposed: Vec::new(), acked, executed, justified, finalized, execution };
        for (&name, summary) in &measurements.nodes {
            let built_times_us = index_blocks(summary.built.iter().copied());
            let acked_times_us = index_blocks(summary.acked.iter().copied());
            let executed_times_us = index_blocks(summary.executed.iter().map(|it| (it.time_us, it.block)));
            let durations_us = index_blocks(summary.executed.iter().map(|it| (it.duration_us, it.block)));
            let justified_times_us = index_justified_times(summary);
            let final_times_us = index_final_times(summary, finality);
            for (index, record) in blocks.iter().enumerate() {
                let (block, slot_us) = (record.block, measurements.get_slot_start_us(record));
                let to_entry = |time_us: Option<&u64>| {
                    let time_us = *time_us?;
                    let has_restarted = summary.starts.iter().any(|start| (slot_us..=time_us).contains(&start.time_us));
                    (!has_restarted).then(|| (name, time_us.saturating_sub(slot_us) as f64 / 1000.0))
                };
                let find_first_from =
                    |times_us| BTreeMap::range(times_us, block.height..).next().map(|(_, time_us)| time_us);
                times.execution[index].extend(durations_us.get(&block).map(|it| (name, *it as f64 / 1000.0)));
                if let ProcessName::Gateway(_) = name {
                    times.finalized[index].extend(to_entry(find_first_from(&final_times_us)));
                    continue;
                }
                times.proposed.extend(to_entry(built_times_us.get(&block)).map(|(_, time_ms)| time_ms));
                times.acked[index].extend(to_entry(acked_times_us.get(&block)));
                // A proposer executes while it builds, and a node that trails executes the block once it is final.
                let executed_us = executed_times_us.get(&block).or(built_times_us.get(&block));
                times.executed[index].extend(to_entry(executed_us.or(find_first_from(&final_times_us))));
                times.justified[index].extend(to_entry(find_first_from(&justified_times_us)));
            }
        }
        times
    }

    /// Returns the duration of one execution by the median validator, for the median block.
    fn find_median_execution_ms(&self) -> Option<f64> {
        find_median(self.execution.iter().filter_map(|durations_ms| {
            find_median(
                durations_ms.iter().filter(|(name, _)| matches!(name, ProcessName::Validator(_))).map(|(_, it)| *it),
            )
        }))
    }

    pub(super) fn compute_figures(&self) -> BlockPhaseFigures {
        BlockPhaseFigures {
            proposed: find_median(self.proposed.iter().copied()),
            acked: summarize_phase(&self.acked),
            executed: summarize_phase(&self.executed),
            justified: summarize_phase(&self.justified),
            finalized: summarize_phase(&self.finalized),
            execution: self.find_median_execution_ms(),
        }
    }
}

fn summarize_phase(phase: &PhaseTimes) -> Option<CompletionTimes> {
    CompletionTimes::from_blocks(phase.iter().map(|times_ms| times_ms.values().copied().collect()))
}
