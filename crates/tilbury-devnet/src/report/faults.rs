//! The figures of the executed faults.

use serde::Serialize;

use super::measurements::Measurements;
use super::transfers::{TransferFigures, TransferWindows};
use crate::faults::FaultEvent;
use crate::histogram::INFINITE_MS;
use crate::plan::{FaultAction, ProcessName};

/// Length of the window that precedes each fault.
const BEFORE_FAULT_S: u64 = 3;
/// Length of the window that follows each fault.
const AFTER_FAULT_S: u64 = 10;

/// One executed fault.
#[derive(Clone, Debug, Serialize)]
pub struct FaultFigures {
    /// Its time, from the start of the measurement.
    pub at_ms: i64,
    /// Its action.
    pub action: FaultAction,
    /// The affected processes.
    pub nodes: Vec<ProcessName>,
    /// The transfers of the 3 s before the second of the fault. The last of them are in flight when it starts.
    pub previous_3_s: TransferFigures,
    /// The transfers of the 10 s that start with the second of the fault.
    pub next_10_s: TransferFigures,
    /// The transfers from the second of the fault to that of its end, or to the end of the measurement.
    pub until_end: TransferFigures,
    /// After `recover` or `heal`: the time until each of the nodes finalized a block within a slot of the first node.
    pub catch_up_ms: Option<f64>,
}

/// Returns the fault log, in which the entries that several hosts wrote for one fault of the plan have become one.
fn merge_events(events: &[FaultEvent]) -> Vec<FaultEvent> {
    let mut merged: Vec<FaultEvent> = Vec::new();
    for event in events {
        match merged.iter_mut().find(|it| it.index.is_some() && (it.index, it.action) == (event.index, event.action)) {
            Some(first) => {
                first.nodes.extend(&event.nodes);
                first.nodes.sort_unstable();
                first.nodes.dedup();
            }
            None => merged.push(event.clone()),
        }
    }
    merged
}

fn is_end_of(event: &FaultEvent, fault: &FaultEvent) -> bool {
    match (fault.action.get_inverse(), event.action) {
        (Some(FaultAction::Heal | FaultAction::Recover), FaultAction::Heal) => true,
        (Some(FaultAction::Recover), FaultAction::Recover) => event.index == fault.index,
        (inverse, action) => inverse == Some(action) && event.nodes.iter().any(|name| fault.nodes.contains(name)),
    }
}

fn compute_catch_up_ms(measurements: &Measurements, event: &FaultEvent) -> Option<f64> {
    let slot_us = measurements.parameters.slot_duration_ms * 1000;
    let summaries = event.nodes.iter().filter_map(|name| measurements.nodes.get(name));
    let times_ms = summaries.map(|summary| {
        let mut records = summary.finalized.iter().filter(|record| record.time_us >= event.time_us);
        let timely =
            records.find(|record| record.time_us <= measurements.chain[&record.block.height].time_us + slot_us);
        timely.map_or(INFINITE_MS, |record| ((record.time_us - event.time_us) / 1000) as f64)
    });
    times_ms.max_by(f64::total_cmp).filter(|_| matches!(event.action, FaultAction::Recover | FaultAction::Heal))
}

pub(super) fn list_faults(measurements: &Measurements, windows: &TransferWindows) -> Vec<FaultFigures> {
    let events = merge_events(&measurements.faults);
    let get_second = |event: &FaultEvent| measurements.get_offset_ms(event.time_us).max(0) as u64 / 1000;
    let describe_fault = |(index, event): (usize, &FaultEvent)| {
        let second = get_second(event);
        let end = events[index + 1..].iter().find(|later| is_end_of(later, event));
        FaultFigures {
            at_ms: measurements.get_offset_ms(event.time_us),
            action: event.action,
            nodes: event.nodes.clone(),
            previous_3_s: windows.compute_window(second.saturating_sub(BEFORE_FAULT_S)..second).transfers,
            next_10_s: windows.compute_window(second..second + AFTER_FAULT_S).transfers,
            until_end: windows.compute_window(second..end.map_or(u64::MAX, |end| get_second(end) + 1)).transfers,
            catch_up_ms: compute_catch_up_ms(measurements, event),
        }
    };
    events.iter().enumerate().map(describe_fault).collect()
}
