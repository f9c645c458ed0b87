//! Which nodes were last, and which measured difference from their peers can explain it.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use super::block_phases::{BlockTimes, PhaseTimes};
use super::find_median;
use super::limits::NetworkModel;
use crate::plan::ProcessName;
use crate::report::measurements::Measurements;
use crate::usage::Usage;

/// A figure explains a delay if it exceeds the median node's by this factor, and by one of the margins below. The margins
/// keep the noise of nearly idle nodes from counting.
const EXCESS_FACTOR: f64 = 1.5;
const CORE_MARGIN: f64 = 0.25;
const TIME_MARGIN_MS: f64 = 10.0;
/// Time after the end of a fault in which its nodes may still be catching up.
const RECOVERY_US: u64 = 30_000_000;

/// A way in which the last node differed from the median one of its role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LatenessCause {
    /// A fault named it.
    Fault,
    /// Its hypervisor withheld more CPU time.
    WithheldCpu,
    /// It used more CPU time, because it had more work or slower cores.
    MoreCpuTime,
    /// Its threads waited longer for a core.
    RunQueue,
    /// Its executions took longer.
    SlowExecution,
    /// The votes of a quorum take longer to reach its region.
    Distance,
}

/// The node that was most often the last one of its role.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LastNodeFigures {
    /// The node.
    pub name: ProcessName,
    /// Its region.
    pub region: String,
    /// The share of the blocks for which it was last.
    pub block_percent: usize,
    /// The median time by which it followed the median node in those blocks.
    pub delay_ms: f64,
    /// The cores that its hypervisor withheld.
    pub withheld_cores: Option<f64>,
    /// Every difference that was found. It is empty if the cause is not traced.
    pub causes: Vec<LatenessCause>,
}

/// Returns the node that was most often last in `phase`, with its delay behind the median node in each of those blocks.
fn find_last_node(phase: &PhaseTimes) -> Option<(ProcessName, Vec<f64>)> {
    let mut delays_ms: BTreeMap<ProcessName, Vec<f64>> = BTreeMap::new();
    for times_ms in phase.iter().filter(|times_ms| times_ms.len() > 1) {
        let (name, last_ms) = times_ms.iter().max_by(|first, second| first.1.total_cmp(second.1))?;
        delays_ms.entry(*name).or_default().push(last_ms - find_median(times_ms.values().copied())?);
    }
    delays_ms.into_iter().max_by_key(|(_, delays_ms)| delays_ms.len())
}

/// Returns whether a fault of `name` lasted into `period`, or ended shortly before it.
fn has_fault(measurements: &Measurements, name: ProcessName, period: &Range<u64>) -> bool {
    let latest = measurements.faults.iter().rfind(|event| event.time_us < period.end && event.nodes.contains(&name));
    latest.is_some_and(|event| event.action.get_inverse().is_some() || period.start < event.time_us + RECOVERY_US)
}

pub(super) fn list_last_nodes(
    network: &NetworkModel,
    measurements: &Measurements,
    times: &BlockTimes,
    period: &Range<u64>,
) -> Vec<LastNodeFigures> {
    let describe_phase = |phase: &PhaseTimes| {
        let (name, delays_ms) = find_last_node(phase)?;
        let delay_ms = find_median(delays_ms.iter().copied())?;
        // Returns the figure of the last node, and that of the median node of its role.
        let compare_figure = |get_figure: &dyn Fn(ProcessName) -> Option<f64>| {
            let peers = measurements.nodes.keys().filter(|peer| peer.get_role() == name.get_role());
            get_figure(name).zip(find_median(peers.filter_map(|peer| get_figure(*peer))))
        };
        let is_excess = |figures: Option<(f64, f64)>, margin: f64| {
            figures.is_some_and(|(own, median)| own > median * EXCESS_FACTOR && own > median + margin)
        };
        let has_more_cores = |compute_cores: fn(&Usage) -> f64| {
            is_excess(compare_figure(&|node| Some(compute_cores(&measurements.get_usage(node, period)?))), CORE_MARGIN)
        };
        let execution_ms =
            compare_figure(&|node| find_median(times.execution.iter().filter_map(|it| it.get(&node).copied())));
        let quorum_ms = compare_figure(&|node| Some(network.find_median_quorum_time_ms(node.get_index())));
        let causes = [
            (LatenessCause::Fault, has_fault(measurements, name, period)),
            (LatenessCause::WithheldCpu, has_more_cores(|usage| usage.compute_withheld_cores())),
            (LatenessCause::MoreCpuTime, has_more_cores(|usage| usage.compute_cpu_cores())),
            (LatenessCause::RunQueue, has_more_cores(|usage| usage.compute_waiting_cores())),
            (LatenessCause::SlowExecution, is_excess(execution_ms, TIME_MARGIN_MS)),
            // The distance counts if it explains at least half of the delay.
            (LatenessCause::Distance, quorum_ms.is_some_and(|(own, median)| own - median > delay_ms / 2.0)),
        ];
        Some(LastNodeFigures {
            name,
            region: network.get_regions().get_name(name.get_index()).into(),
            block_percent: delays_ms.len() * 100 / phase.len(),
            delay_ms,
            withheld_cores: measurements.get_usage(name, period).map(|usage| usage.compute_withheld_cores()),
            causes: causes.into_iter().filter(|(_, is_found)| *is_found).map(|(cause, _)| cause).collect(),
        })
    };
    [&times.justified, &times.finalized].into_iter().filter_map(describe_phase).collect()
}
