//! Other payers during floods of valid transactions, at several gateways of one chain.
//!
//! The chain takes 21,845 transfers/s, so 4,370 flooding accounts are to it what 50,000 are to a chain of 250,000/s.

use crate::cluster::{BLOCK_LIMIT, Cluster, FloodRouting, Outcome, PayerGroup};

const MANY_ACCOUNT_COUNT: usize = 4370;
/// Each account gets 1.9 transfers per second, as 50,000 do on a chain of 95,000/s.
const THIN_FLOOD: (usize, usize, FloodRouting) = (2, 11_500, FloodRouting::AllGateways);
const FLOOD_START_SLOT: u64 = 13;
const SHOPS: PayerGroup = PayerGroup { account_count: 200, rate: 200, start_slot: 0 };
const OCCASIONAL_PAYERS: PayerGroup = PayerGroup { account_count: 20_000, rate: 200, start_slot: 0 };
/// These two send more per account than the flood gets.
const ACQUIRERS: PayerGroup = PayerGroup { account_count: 20, rate: 200, start_slot: 0 };
const BANK: PayerGroup = PayerGroup { account_count: 1, rate: 1000, start_slot: 0 };

/// Asserts that no payer is refused or misses more than `max_missed_count` blocks, from `onset_slot_count` slots after the
/// start of a flood on, that the blocks are full, and that the backlog is gone six slots after the flood.
fn check_flood(mut cluster: Cluster, flood_percent: usize, onset_slot_count: u64, max_missed_count: u64) {
    const SLOT_COUNT: u64 = 16;
    cluster.run_slots(4, 0);
    cluster.run_slots(onset_slot_count, flood_percent);
    let [payers, flood] = cluster.run_slots(SLOT_COUNT, flood_percent).try_into().unwrap();
    assert!(payers.refused_count == 0 && payers.max_missed_count <= max_missed_count, "{flood_percent}%: {payers:?}");
    assert!(flood.executed_count >= SLOT_COUNT as usize * BLOCK_LIMIT * 85 / 100, "{flood_percent}%: {flood:?}");
    cluster.run_slots(6, 0);
    let [payers, flood] = cluster.run_slots(2, 0).try_into().unwrap();
    assert_eq!((payers.max_missed_count, flood.executed_count), (0, 0), "{flood_percent}%");
}

#[test]
fn payers_are_served_from_the_start_of_a_flood_of_few_accounts() {
    for (gateway_count, account_count, flood_percent) in [(1, 1, 150), (2, 1, 1000), (2, 10, 300)] {
        check_flood(Cluster::start(gateway_count, account_count, &[]), flood_percent, 0, 1);
    }
}

#[test]
fn payers_are_served_from_the_start_of_a_flood_of_many_accounts() {
    for flood_percent in [150, 300, 1000] {
        check_flood(Cluster::start(2, MANY_ACCOUNT_COUNT, &[]), flood_percent, 0, 1);
    }
}

#[test]
fn payers_are_served_once_final_blocks_show_a_flood_that_is_small_at_each_gateway() {
    for flood_percent in [150, 1000] {
        check_flood(Cluster::start(10, MANY_ACCOUNT_COUNT, &[]), flood_percent, 16, 1);
    }
}

#[test]
fn payers_are_served_from_the_start_of_a_flood_of_new_accounts_through_many_gateways() {
    let mut cluster = Cluster::start(10, MANY_ACCOUNT_COUNT, &[]);
    cluster.run_slots(4, 0);
    let [payers, _] = cluster.run_slots(8, 1000).try_into().unwrap();
    assert!(payers.refused_count == 0 && payers.max_missed_count <= 1, "{payers:?}");
}

/// Returns the outcomes of `groups` in the first 20 slots of a flood of five times the capacity.
fn measure_groups(
    (gateway_count, account_count, routing): (usize, usize, FloodRouting),
    groups: &[PayerGroup],
) -> Vec<Outcome> {
    let mut cluster = Cluster::start(gateway_count, account_count, groups);
    (cluster.flood_routing, cluster.batch_delay_ms) = (routing, 125);
    cluster.run_slots(FLOOD_START_SLOT, 0);
    let outcomes = cluster.run_slots(20, 500);
    assert!(outcomes.iter().map(|it| it.executed_count).sum::<usize>() >= 20 * BLOCK_LIMIT * 95 / 100, "{outcomes:?}");
    outcomes[2..].to_vec()
}

#[test]
fn usual_and_occasional_payers_of_any_size_are_not_refused_and_miss_at_most_one_block() {
    for flood in [(10, MANY_ACCOUNT_COUNT, FloodRouting::OneGateway), (2, 1, FloodRouting::AllGateways)] {
        let outcomes = measure_groups(flood, &[SHOPS, OCCASIONAL_PAYERS, ACQUIRERS, BANK]);
        let is_served = |it: &Outcome| it.executed_count >= 2500 && it.refused_count == 0 && it.max_missed_count <= 1;
        assert!(outcomes.iter().all(is_served), "{flood:?}: {outcomes:?}");
    }
}

#[test]
fn usual_payers_are_served_in_a_flood_that_leaves_each_account_two_transfers_per_second() {
    let outcomes = measure_groups(THIN_FLOOD, &[SHOPS, ACQUIRERS, BANK]);
    let is_served =
        |it: &Outcome| 1000 * it.refused_count <= it.executed_count && 100 * it.late_count <= it.executed_count;
    assert!(outcomes.iter().all(|it| it.executed_count >= 2500 && is_served(it)), "{outcomes:?}");
}

#[test]
fn burst_of_a_large_usual_sender_delays_no_other_payer() {
    let mut cluster = Cluster::start(2, 1, &[SHOPS, OCCASIONAL_PAYERS, ACQUIRERS]);
    cluster.batch_delay_ms = 125;
    cluster.run_slots(FLOOD_START_SLOT, 40);
    let mut outcomes = cluster.run_slots(20, 500);
    assert!(outcomes.remove(1).refused_count > 0);
    let is_served = |it: &Outcome| it.executed_count >= 500 && it.refused_count == 0 && it.max_missed_count <= 1;
    assert!(outcomes.iter().all(is_served), "{outcomes:?}");
}

#[test]
#[should_panic(expected = "known issue: payers are refused")]
fn known_issue_payer_that_starts_with_a_thin_flood_is_refused() {
    let [shops] =
        measure_groups(THIN_FLOOD, &[PayerGroup { start_slot: FLOOD_START_SLOT, ..SHOPS }]).try_into().unwrap();
    assert!(1000 * shops.refused_count <= shops.executed_count, "known issue: payers are refused: {shops:?}");
}

#[test]
#[should_panic(expected = "known issue: payers are delayed")]
fn known_issue_flood_through_many_gateways_delays_occasional_payers_at_its_start() {
    let flood = (10, MANY_ACCOUNT_COUNT, FloodRouting::AllGateways);
    let [payers] = measure_groups(flood, &[OCCASIONAL_PAYERS]).try_into().unwrap();
    assert!(payers.max_missed_count <= 1, "known issue: payers are delayed: {payers:?}");
}

#[test]
fn sender_of_most_of_the_capacity_is_neither_refused_nor_delayed_without_an_overload() {
    for load_percent in [25, 80] {
        let mut cluster = Cluster::start(1, 1, &[]);
        cluster.run_slots(4, 0);
        let [_, bank] = cluster.run_slots(12, load_percent).try_into().unwrap();
        assert_eq!((bank.refused_count, bank.max_missed_count), (0, 0), "{load_percent}%");
    }
}
