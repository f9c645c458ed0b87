//! Pacing and admission, in virtual time. A run ends only when every accepted transfer is final.

use tilbury_simulator::{Burst, EventLog, Fault, FaultKind, Report, Scenario, run_scenario, run_seeds};

use crate::{assert_p99_within, build_height_trigger, build_small_scenario, run_passing_scenario};

const OVERLOAD_MS: u64 = 15_000;
const STALL_MS: u64 = 30_000;
/// The longest time without a new final block on slow links.
const MAX_GAP_MS: u64 = 5000;
const USUAL_RATE: u64 = 1875;

/// Returns a scenario that offers 15,000 transfers/s to 4 seats.
fn build_overload() -> Scenario {
    let named = build_small_scenario("overload");
    let mut scenario = Scenario { timing: named.timing, clients: named.clients, ..Scenario::new(0, 4) };
    (scenario.gateway_count, scenario.certificate_sample_interval) = (2, 16);
    scenario.clients.burst = Some(Burst { start_ms: 3000, ramp_ms: 0, duration_ms: OVERLOAD_MS, factor: 8.0 });
    scenario.set_rate(USUAL_RATE);
    scenario
}

/// Runs [`build_overload`], and asserts that the seats fill every slot and carry 90% of `capacity` per second.
#[track_caller]
fn run_overload(capacity: u64, configure_scenario: fn(&mut Scenario)) -> Report {
    let mut scenario = build_overload();
    configure_scenario(&mut scenario);
    let report = run_passing_scenario(&scenario);
    let usual_count = USUAL_RATE * (report.virtual_ms - OVERLOAD_MS) / 1000;
    assert!(report.transfer_count - usual_count >= capacity * OVERLOAD_MS / 1000 * 9 / 10, "{report}");
    assert!(report.refused_count > 0 && report.block_count == report.slot_count, "{report}");
    report
}

#[test]
fn burst_of_ten_times_the_usual_load_is_absorbed_with_few_copies() {
    let report = run_passing_scenario(&build_small_scenario("burst"));
    assert_eq!((report.block_count, report.refused_count), (report.slot_count, 0), "{report}");
    assert!(report.skipped_count < report.transfer_count / 100, "{report}");
    assert_p99_within(&report, 2200);
}

#[test]
fn load_that_keeps_the_ledger_busy_for_three_quarters_of_each_slot_is_carried() {
    let report = run_passing_scenario(&build_overload());
    assert_eq!((report.block_count, report.refused_count), (report.slot_count, 0), "{report}");
    assert_p99_within(&report, 2200);
}

#[test]
fn excess_over_the_ledgers_capacity_is_refused() {
    assert_p99_within(&run_overload(7500, |scenario| scenario.timing.transaction_execution_ns = 100_000), 3500);
}

#[test]
fn excess_over_the_verifiers_capacity_is_refused() {
    let report = run_overload(8000, |scenario| {
        (scenario.timing.transaction_execution_ns, scenario.timing.transaction_signature_us) = (2000, 400);
    });
    assert_p99_within(&report, 3500);
}

#[test]
fn relays_with_nearly_full_uploads_send_no_second_copies() {
    let mut scenario = build_small_scenario("narrow-links");
    scenario.set_rate(10_000);
    (scenario.timing.link_mbit_per_second, scenario.clients.empty_region_count) = (100, 4);
    let report = run_passing_scenario(&scenario);
    // Each transfer has about 160 bytes, and 24 recipients besides its relay.
    assert!(report.gossip_bytes < report.transfer_count * 5000 && report.block_count == report.slot_count, "{report}");
    assert_p99_within(&report, 2200);
}

fn build_overloaded_links(seed: u64) -> Scenario {
    let mut scenario = Scenario { seed, ..build_small_scenario("narrow-links") };
    scenario.set_rate(16_000);
    (scenario.timing.link_mbit_per_second, scenario.clients.empty_region_count) = (30, 0);
    scenario
}

/// The run itself checks P4, and that every accepted transfer becomes final.
fn overload_narrow_links(seed: u64) -> Report {
    run_passing_scenario(&build_overloaded_links(seed))
}

#[test]
fn excess_over_the_links_capacity_is_refused() {
    for report in [0, 4].map(overload_narrow_links) {
        assert!(report.refused_count > 0, "{report}");
        assert_p99_within(&report, 5500);
    }
}

#[test]
fn validators_that_are_slow_after_a_stall_do_not_count_as_full_links() {
    let mut scenario = Scenario { handoff_count: 2, ..build_small_scenario("narrow-links") };
    scenario.set_rate(3000);
    (scenario.timing.link_mbit_per_second, scenario.clients.empty_region_count) = (1000, 0);
    let (trigger, nodes) = (build_height_trigger(8), scenario.list_nodes());
    scenario.faults = vec![
        Fault { trigger, delay_ms: 0, duration_ms: Some(10_000), nodes: (5..11).collect(), kind: FaultKind::Pause },
        Fault { trigger, delay_ms: 10_000, duration_ms: Some(8000), nodes, kind: FaultKind::DelayMessages(200) },
    ];
    let report = run_passing_scenario(&scenario);
    assert!(report.refused_count < report.transfer_count / 100, "{report}");
}

/// 15 relays with 30 Mbit/s can send about 14,000 transfers/s to 24 recipients. The run covers the first 18 s.
#[test]
fn overloaded_links_carry_most_of_their_capacity() {
    let report = overload_narrow_links(0);
    assert!(report.transfer_count * 1000 / report.virtual_ms >= 9300, "{report}");
}

#[test]
fn overloaded_links_do_not_delay_the_first_final_block() {
    // Without a delivery limit, about one seed in 50 exceeds the 3 s of P4.
    let build_scenario = |seed| Scenario { handoff_count: 0, ..build_overloaded_links(seed) };
    assert_eq!(run_seeds(15..300, 0, build_scenario, |_| {}).unwrap().1, []);
    overload_narrow_links(15);
}

/// Returns 7 seats with links of `mbit_per_second`, and gateways with 100 Mbit/s. A `rate` of 1,700 needs 2.2 Mbit/s.
fn build_slow_links(seed: u64, mbit_per_second: u64, rate: u64) -> Scenario {
    let named = build_small_scenario("narrow-links");
    let mut scenario = Scenario { timing: named.timing, clients: named.clients, ..Scenario::new(seed, 7) };
    (scenario.gateway_count, scenario.certificate_sample_interval, scenario.handoff_count) = (2, 16, 5);
    (scenario.timing.link_mbit_per_second, scenario.clients.empty_region_count) = (100, 0);
    let (trigger, nodes) = (build_height_trigger(1), Vec::from_iter(0..scenario.list_nodes().len() - 2));
    let build_limit = |kind| Fault { trigger, delay_ms: 0, duration_ms: Some(75_000), nodes: nodes.clone(), kind };
    scenario.faults =
        [FaultKind::LimitUpload(mbit_per_second), FaultKind::LimitDownload(mbit_per_second)].map(build_limit).into();
    scenario.set_rate(rate);
    Scenario { checks_liveness_bounds: false, ..scenario }
}

/// Runs `scenario`, and returns the intervals between rises of the highest final height, longest first.
/// [`Report::max_stall_ms`] omits the time in which the links of a quorum are limited.
fn measure_finality_gaps_ms(scenario: &Scenario) -> (Report, Vec<u64>) {
    let parse_status = |line: &str| {
        let time_s: f64 = line.split_whitespace().next()?.parse().ok()?;
        let height: u64 = line.split_once(" is in ")?.1.split_once(" final ")?.1.split_once(':')?.0.parse().ok()?;
        Some((height, (1000.0 * time_s) as u64))
    };
    let mut finalizations: Vec<(u64, u64)> = Vec::new();
    let mut write_line = |line: &str| {
        let last_height = finalizations.last().map_or(0, |(height, _)| *height);
        finalizations.extend(parse_status(line).filter(|(height, _)| *height > last_height));
    };
    let log = EventLog { traced_node: None, write_line: &mut write_line };
    let report = run_scenario(scenario, Some(log)).unwrap_or_else(|failure| panic!("{failure}"));
    let mut gaps_ms = Vec::from_iter(finalizations.windows(2).map(|pair| pair[1].1 - pair[0].1));
    gaps_ms.sort_unstable_by(|first, second| second.cmp(first));
    (report, gaps_ms)
}

#[test]
fn surge_on_slow_links_does_not_collapse_finality() {
    for seed in 0..2 {
        let mut scenario = build_slow_links(seed, 10, 1700);
        scenario.clients.burst = Some(Burst { start_ms: 8000, ramp_ms: 0, duration_ms: OVERLOAD_MS, factor: 12.0 });
        let (report, gaps_ms) = measure_finality_gaps_ms(&scenario);
        assert!(report.refused_count > 0 && gaps_ms[0] <= MAX_GAP_MS, "{gaps_ms:?}\n{report}");
    }
}

/// Pauses three seats of `scenario`. Returns the longest time without a new final block, other than that pause.
fn measure_gap_after_stall_ms(mut scenario: Scenario) -> (Report, u64) {
    let (trigger, nodes) = (build_height_trigger(8), vec![0, 1, 2]);
    scenario.faults.push(Fault { trigger, delay_ms: 0, duration_ms: Some(STALL_MS), nodes, kind: FaultKind::Pause });
    let (report, gaps_ms) = measure_finality_gaps_ms(&scenario);
    (report, gaps_ms[0].saturating_sub(STALL_MS).max(gaps_ms[1]))
}

#[test]
fn backlog_of_a_stall_on_slow_links_does_not_collapse_finality() {
    for seed in 0..2 {
        let (report, gap_ms) = measure_gap_after_stall_ms(build_slow_links(seed, 10, 1700));
        assert!(gap_ms <= MAX_GAP_MS, "{gap_ms}\n{report}");
    }
}

#[test]
fn stall_admits_no_backlog_that_full_links_cannot_drain() {
    let (report, gap_ms) = measure_gap_after_stall_ms(build_slow_links(0, 7, 3500));
    assert!(gap_ms <= MAX_GAP_MS, "{gap_ms}\n{report}");
    assert_p99_within(&report, STALL_MS + 2 * MAX_GAP_MS);
}

#[test]
fn first_proposals_after_an_outage_do_not_pause_finality_on_slow_links() {
    for seed in 0..6 {
        let (_, gap_ms) = measure_gap_after_stall_ms(build_slow_links(seed, 5, 2500));
        assert!(gap_ms <= MAX_GAP_MS, "finality pauses for {gap_ms} ms");
    }
}
