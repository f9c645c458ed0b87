//! When each node was up and connected to a quorum: the condition of P4.
//!
//! A node is up while its process runs, is not paused and is caught up. Its stake counts unless it is fenced. With a
//! grace period, a node or a link counts only after it has been up for that long. A failure starts no grace period.
//!
//! A node's own flag cannot keep it out of P4. As in the history checker, it is also caught up from the time at which it
//! holds the highest finalized height of any node, after its wait at start, until its next fault.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tilbury_types::{Height, Seat, Stake, Term, is_quorum};

use super::measurements::Measurements;
use crate::faults::{FaultAction, FaultEvent};
use crate::plan::{ClusterPlan, ProcessName};
use crate::results::{NodeSummary, StatusRecord};

/// The bound of P4 on the distance from the finalized block to the head.
pub(super) const MAX_FINALITY_LAG: u64 = 3;
/// P4 applies from this long after a reconnection.
pub(super) const GRACE_US: u64 = 3_000_000;

/// The longest wait of a starting validator, from the start of its process.
const STARTUP_WAIT_US: u64 = 3_000_000;

/// Disjoint ranges of Unix microseconds, in ascending order.
pub(super) type Intervals = Vec<Range<u64>>;

/// The validators of a set with their stakes.
type Members = Vec<(ProcessName, Stake)>;

/// Appends `interval`, which must not start before the last one ends.
fn push_interval(intervals: &mut Intervals, interval: Range<u64>) {
    match intervals.last_mut() {
        _ if interval.is_empty() => {}
        Some(last) if last.end == interval.start => last.end = interval.end,
        _ => intervals.push(interval),
    }
}

/// What a node's latest status must say for the node to count. A new process has no status.
type StatusFilter = fn(Option<&StatusRecord>) -> bool;

/// Which nodes count, and from when.
#[derive(Clone, Copy)]
pub(super) struct QuorumCondition {
    /// Selects the nodes whose connection to a quorum is of interest.
    pub(super) is_observer: StatusFilter,
    /// Selects the validators whose stake counts.
    pub(super) is_voter: StatusFilter,
    /// A node or a link counts only after it has been up for this long.
    pub(super) grace_us: u64,
    /// Whether the filters see `is_caught_up` set for a node that has caught up but does not say so.
    pub(super) infers_catch_up: bool,
}

impl QuorumCondition {
    /// Caught-up nodes, and the stake of caught-up validators that are not fenced.
    pub(super) const CAUGHT_UP: Self = Self {
        is_observer: |status| status.is_some_and(|status| status.is_caught_up),
        is_voter: |status| status.is_some_and(|status| status.is_caught_up && !status.is_fenced),
        grace_us: 0,
        infers_catch_up: true,
    };
}

#[derive(Clone, Copy)]
enum Change<'a> {
    Running(bool),
    Paused(bool),
    Status(&'a StatusRecord),
    Partition,
    StartupWaitEnd,
}

/// The times at which the highest finalized height of any node rose, with the new heights. Both ascend.
pub(super) struct ChainRises(pub(super) Vec<(u64, Height)>);

impl ChainRises {
    pub(super) fn new(measurements: &Measurements) -> Self {
        let statuses = measurements.nodes.values().flat_map(|summary| &summary.statuses);
        let mut rises: Vec<_> = statuses.map(|status| (status.time_us, status.finalized_height)).collect();
        // These records precede the statuses, and end a set's period in `find_governing_sets`.
        rises.extend(measurements.chain.iter().map(|(height, record)| (record.time_us, *height)));
        rises.sort_unstable();
        rises.insert(0, (0, Height(0)));
        rises.dedup_by(|later, earlier| later.1 <= earlier.1);
        Self(rises)
    }

    /// Returns the index of the last rise at or before `time_us`.
    pub(super) fn find_index(&self, time_us: u64) -> usize {
        self.0.partition_point(|rise| rise.0 <= time_us) - 1
    }

    /// Returns when the first height above `height` became final.
    pub(super) fn find_time_above(&self, height: Height) -> Option<u64> {
        self.0.get(self.0.partition_point(|rise| rise.1 <= height)).map(|rise| rise.0)
    }
}

/// Returns whether `event` ended the process `name`.
pub(super) fn is_kill_of(event: &FaultEvent, name: ProcessName) -> bool {
    use FaultAction::{Kill, Restart, RestartAll, Wipe};
    matches!(event.action, Kill | Restart | RestartAll | Wipe) && event.nodes.contains(&name)
}

/// Returns when the node `name` was running and not paused, with a status that `is_counted` accepts. With
/// `rises`, it infers `is_caught_up`.
fn find_up_intervals(
    name: ProcessName,
    summary: &NodeSummary,
    faults: &[FaultEvent],
    rises: Option<&ChainRises>,
    is_counted: StatusFilter,
) -> Intervals {
    let partitions = faults.iter().filter(|event| matches!(event.action, FaultAction::Partition | FaultAction::Heal));
    let mut changes: Vec<_> = partitions.map(|event| (event.time_us, Change::Partition)).collect();
    for event in faults.iter().filter(|event| event.nodes.contains(&name)) {
        match event.action {
            FaultAction::Pause | FaultAction::Resume => {
                changes.push((event.time_us, Change::Paused(event.action == FaultAction::Pause)));
            }
            _ if is_kill_of(event, name) => changes.push((event.time_us, Change::Running(false))),
            _ => {}
        }
    }
    for pair in summary.starts.windows(2) {
        // A process that no logged fault ended, as in a power loss, was up until its last record.
        if !faults
            .iter()
            .any(|event| is_kill_of(event, name) && (pair[0].time_us..pair[1].time_us).contains(&event.time_us))
        {
            changes.push((pair[1].previous_record_us, Change::Running(false)));
        }
    }
    changes.extend(summary.starts.iter().map(|start| (start.time_us, Change::Running(true))));
    changes.extend(summary.starts.iter().map(|start| (start.time_us + STARTUP_WAIT_US, Change::StartupWaitEnd)));
    changes.extend(summary.statuses.iter().map(|status| (status.time_us, Change::Status(status))));
    changes.sort_by_key(|change| change.0);

    let (mut is_running, mut is_paused, mut status) = (false, false, None);
    let (mut start_us, mut has_caught_up) = (0, false);
    let mut intervals = Vec::new();
    for (index, &(time_us, change)) in changes.iter().enumerate() {
        match change {
            Change::Running(value) => (is_running, is_paused, status, start_us) = (value, false, None, time_us),
            Change::Paused(value) => is_paused = value,
            Change::Status(value) => status = Some(value),
            Change::Partition | Change::StartupWaitEnd => {}
        }
        has_caught_up &= matches!(change, Change::Status(_) | Change::StartupWaitEnd);
        has_caught_up |= status.zip(rises).is_some_and(|(status, rises)| {
            (status.is_caught_up || time_us >= start_us + STARTUP_WAIT_US)
                && status.finalized_height >= rises.0[rises.find_index(time_us)].1
        });
        let inferred = status.map(|it| StatusRecord { is_caught_up: it.is_caught_up || has_caught_up, ..*it });
        if is_running && !is_paused && is_counted(inferred.as_ref()) {
            push_interval(&mut intervals, time_us..changes.get(index + 1).map_or(u64::MAX, |next| next.0));
        }
    }
    intervals
}

/// Returns each partition's duration and one of its sides.
fn find_partitions(faults: &[FaultEvent]) -> Vec<(Range<u64>, &[ProcessName])> {
    let events: Vec<_> =
        faults.iter().filter(|it| matches!(it.action, FaultAction::Partition | FaultAction::Heal)).collect();
    let end_times_us = events.iter().skip(1).map(|event| event.time_us).chain([u64::MAX]);
    let partitions = events.iter().zip(end_times_us).filter(|(event, _)| event.action == FaultAction::Partition);
    partitions.map(|(event, end_us)| (event.time_us..end_us, event.nodes.as_slice())).collect()
}

/// Returns each known set with the period in which a head within the lag bound needs its votes or acks.
fn find_governing_sets(plan: &ClusterPlan, measurements: &Measurements) -> Vec<(Range<u64>, Members)> {
    let parameters = &measurements.parameters;
    let get_finalization_us = |height: Height| match height.0 {
        0 => 0,
        _ => measurements.chain.range(height..).next().map_or(u64::MAX, |(_, record)| record.time_us),
    };
    let describe_set = |(term, seats): (Term, &Vec<Seat>)| {
        let start_us = get_finalization_us(Height(parameters.get_root_height(term).0.saturating_sub(MAX_FINALITY_LAG)));
        let members = seats
            .iter()
            .filter_map(|seat| Some((ProcessName::Validator(plan.find_validator(&seat.vote_key)? as u32), seat.stake)));
        (start_us..get_finalization_us(parameters.get_last_height(term)), members.collect())
    };
    (0..).map(Term).zip(&measurements.validator_sets).map(describe_set).collect()
}

/// Returns, for each node, the parts of the measurement in which it was an observer that was connected to a quorum of
/// voters in every governing set.
pub(super) fn find_quorum_intervals(
    plan: &ClusterPlan,
    measurements: &Measurements,
    QuorumCondition { is_observer, is_voter, grace_us, infers_catch_up }: QuorumCondition,
) -> BTreeMap<ProcessName, Intervals> {
    let rises = infers_catch_up.then(|| ChainRises::new(measurements));
    let find_all_up_intervals = |is_counted| -> BTreeMap<ProcessName, Intervals> {
        let find_intervals = |(name, summary): (&ProcessName, &NodeSummary)| {
            let intervals =
                find_up_intervals(*name, summary, &measurements.faults, rises.as_ref(), is_counted).into_iter();
            (*name, intervals.map(|interval| interval.start + grace_us..interval.end).collect())
        };
        measurements.nodes.iter().map(find_intervals).collect()
    };
    let (observers, voters) = (find_all_up_intervals(is_observer), find_all_up_intervals(is_voter));
    let mut partitions = find_partitions(&measurements.faults);
    partitions.iter_mut().for_each(|(interval, _)| interval.end = interval.end.saturating_add(grace_us));
    let sets = find_governing_sets(plan, measurements);

    let period = &measurements.period;
    let all_intervals = (observers.values().chain(voters.values()).flatten())
        .chain(partitions.iter().map(|partition| &partition.0))
        .chain(sets.iter().map(|set| &set.0))
        .chain([period]);
    let boundaries: BTreeSet<u64> =
        all_intervals.flat_map(|it| [it.start, it.end]).map(|it| it.clamp(period.start, period.end)).collect();
    let mut quorum_intervals: BTreeMap<_, _> = observers.keys().map(|name| (*name, Intervals::new())).collect();
    for (&start_us, &end_us) in boundaries.iter().zip(boundaries.iter().skip(1)) {
        let is_up = |intervals: &Intervals| intervals.iter().any(|interval| interval.contains(&start_us));
        let sides: Vec<_> = partitions.iter().filter(|it| it.0.contains(&start_us)).map(|it| it.1).collect();
        let get_component =
            |name: &ProcessName| -> Vec<bool> { sides.iter().map(|side| side.contains(name)).collect() };
        let has_quorum = |component: &Vec<bool>| {
            let mut governing_sets = sets.iter().filter(|set| set.0.contains(&start_us)).peekable();
            governing_sets.peek().is_some()
                && governing_sets.all(|(_, members)| {
                    let is_connected = |name| voters.get(name).is_some_and(is_up) && get_component(name) == *component;
                    let stake = members.iter().filter(|member| is_connected(&member.0)).map(|member| member.1.0).sum();
                    is_quorum(Stake(stake), Stake(members.iter().map(|member| member.1.0).sum()))
                })
        };
        let mut component_quorums = BTreeMap::new();
        for (name, intervals) in quorum_intervals.iter_mut().filter(|(name, _)| is_up(&observers[name])) {
            if *component_quorums.entry(get_component(name)).or_insert_with_key(has_quorum) {
                push_interval(intervals, start_us..end_us);
            }
        }
    }
    quorum_intervals
}

/// Returns the parts of `period` in which no node was connected to a quorum.
pub(super) fn find_quorum_losses(
    quorum_intervals: &BTreeMap<ProcessName, Intervals>,
    period: &Range<u64>,
) -> Intervals {
    let mut intervals: Vec<_> = quorum_intervals.values().flatten().collect();
    intervals.sort_by_key(|interval| interval.start);
    let (mut losses, mut covered_us) = (Vec::new(), period.start);
    for interval in intervals {
        push_interval(&mut losses, covered_us..interval.start);
        covered_us = covered_us.max(interval.end);
    }
    push_interval(&mut losses, covered_us..period.end);
    losses
}
