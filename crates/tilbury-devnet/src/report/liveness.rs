//! The check of P4: it turns a run's faults and traces into the input of [`tilbury_promises::check_run`].

use std::collections::BTreeSet;

use tilbury_promises::{Event, Members, Rule, Run, Verdict, Violation, check_run};
use tilbury_types::Seat;

use super::measurements::Measurements;
use crate::faults::FaultEvent;
use crate::plan::{ClusterPlan, FaultAction, ProcessName};
use crate::results::{NodeSummary, Promise, StatusRecord, Violations};
use crate::usage::Usage;

/// Returns what `fault` does to the node `name`, whose votes are always delayed by `base_delay_ms`, and updates the
/// node's `gray_failures`.
fn list_fault_events(
    fault: &FaultEvent,
    name: ProcessName,
    base_delay_ms: u64,
    gray_failures: &mut BTreeSet<FaultAction>,
) -> Vec<Event> {
    let (is_named, was_impaired) = (fault.nodes.contains(&name), !gray_failures.is_empty());
    let mut events = Vec::new();
    match fault.action {
        FaultAction::Partition => events.push(Event::Side(is_named.into())),
        FaultAction::Heal => {
            gray_failures.clear();
            events.extend([Event::Side(0), Event::VoteDelay(base_delay_ms * 1000)]);
        }
        _ if !is_named => {}
        FaultAction::Kill | FaultAction::Restart | FaultAction::RestartAll | FaultAction::Wipe => {
            events.push(Event::Stopped)
        }
        FaultAction::Pause | FaultAction::Resume => events.push(Event::Paused(fault.action == FaultAction::Pause)),
        FaultAction::DelayVotes => events.push(Event::VoteDelay((base_delay_ms + fault.delay_ms.unwrap_or(0)) * 1000)),
        FaultAction::Recover => gray_failures.retain(|action| Some(*action) != fault.ended_action),
        action => drop(gray_failures.insert(action)),
    }
    events.extend((was_impaired == gray_failures.is_empty()).then_some(Event::Impaired(!was_impaired)));
    events
}

fn list_node_events(
    name: ProcessName,
    summary: &NodeSummary,
    faults: &[FaultEvent],
    base_delay_ms: u64,
) -> Vec<(u64, Event)> {
    let mut events = vec![(0, Event::VoteDelay(base_delay_ms * 1000))];
    let mut gray_failures = BTreeSet::new();
    for fault in faults {
        let fault_events = list_fault_events(fault, name, base_delay_ms, &mut gray_failures);
        events.extend(fault_events.into_iter().map(|event| (fault.time_us, event)));
    }
    for pair in summary.starts.windows(2) {
        // A process that no logged fault ended, as in a power loss, was up until its last record.
        if !faults.iter().any(|it| it.is_kill_of(name) && (pair[0].time_us..=pair[1].time_us).contains(&it.time_us)) {
            events.push((pair[1].previous_record_us, Event::Stopped));
        }
    }
    events.extend(summary.starts.iter().map(|start| (start.time_us, Event::Started(start.finalized.height))));
    events.extend(summary.statuses.iter().map(|status| {
        let &StatusRecord { time_us, head_height, finalized_height, is_caught_up, is_fenced, .. } = status;
        (time_us, Event::Status { head_height, finalized_height, is_caught_up, is_fenced })
    }));
    events
}

/// Checks P4. The verdict's indices are those of the plan's nodes, whose validators come first.
pub(super) fn check_liveness(plan: &ClusterPlan, measurements: &Measurements) -> Verdict {
    check_run(build_run(plan, measurements))
}

/// Adds to `unjudged` the time in which `verdict` applied no time limit only because of gray failures.
pub(super) fn describe_exemption(
    plan: &ClusterPlan,
    measurements: &Measurements,
    verdict: &Verdict,
    unjudged: &mut Violations,
) {
    let mut run = build_run(plan, measurements);
    if run.events.extract_if(.., |(.., event)| matches!(event, Event::Impaired(_))).count() == 0 {
        return;
    }
    let strict_verdict = check_run(run);
    let sum_losses_us = |verdict: &Verdict| verdict.quorum_losses.iter().map(|it| it.end - it.start).sum::<u64>();
    let exempt_ms = sum_losses_us(verdict).saturating_sub(sum_losses_us(&strict_verdict)) / 1000;
    if exempt_ms > 0 {
        let message = format!(
            "no time limit applied for {exempt_ms} ms, in which every quorum had a gray failure; the longest stall of a \
             node was {} ms",
            strict_verdict.max_stall_us / 1000
        );
        unjudged.add_violation(Promise::P4, message);
    }
}

fn build_run(plan: &ClusterPlan, measurements: &Measurements) -> Run {
    let mut events = Vec::new();
    for (index, node) in plan.nodes.iter().enumerate() {
        let Some(summary) = measurements.nodes.get(&node.name) else { continue };
        let node_events = list_node_events(node.name, summary, &measurements.faults, plan.options.vote_delay_ms);
        events.extend(node_events.into_iter().map(|(time_us, event)| (time_us, index, event)));
    }
    // A seat whose key is not of the plan belongs to a further node, which is never up.
    let to_members = |seats: &Vec<Seat>| -> Members {
        seats.iter().map(|it| (plan.find_validator(&it.vote_key).unwrap_or(plan.nodes.len()), it.stake)).collect()
    };
    Run {
        parameters: measurements.parameters,
        period: measurements.period.clone(),
        node_count: plan.nodes.len() + 1,
        sets: measurements.validator_sets.iter().map(to_members).collect(),
        events,
    }
}

/// Adds the violations of `verdict` to `violations`.
pub(super) fn describe_violations(
    plan: &ClusterPlan,
    measurements: &Measurements,
    verdict: &Verdict,
    violations: &mut Violations,
) {
    for (&(index, rule), &Violation { start_us, value, limit }) in &verdict.violations {
        let (name, offset_ms) = (plan.nodes[index].name, measurements.get_offset_ms(start_us));
        let duration = format!("for {} ms from {offset_ms} ms, above the limit of {} ms,", value / 1000, limit / 1000);
        let observation = match rule {
            Rule::Lag => format!("had a lag of {value} at {offset_ms} ms"),
            Rule::Stall => format!("finalized nothing {duration}"),
            Rule::Trailing => format!("trailed another node {duration}"),
            Rule::CatchUp => format!("was not caught up {duration}"),
        };
        // A lag has no duration. It builds up over as many slots as it has blocks.
        let lag_us = value.saturating_mul(plan.options.slot_ms * 1000);
        let period =
            if rule == Rule::Lag { start_us.saturating_sub(lag_us)..start_us } else { start_us..start_us + value };
        let withheld_time = measurements.get_usage(name, &period).map(|usage| describe_withheld_time(&usage));
        let message = format!("{name} {observation} with a quorum up{}", withheld_time.unwrap_or_default());
        violations.add_violation(Promise::P4, message);
    }
}

/// Describes the steal time during a violation. It helps to find the cause, and excuses nothing.
fn describe_withheld_time(usage: &Usage) -> String {
    format!(
        "; in those {} ms, its host withheld {} ms of CPU time from its {} cores",
        usage.get_duration_us() / 1000,
        usage.sum_counter(|sample| sample.withheld_us) / 1000,
        usage.get_last_sample().core_count
    )
}
