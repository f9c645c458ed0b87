//! The mempool, the fetcher and sync inside a running chain.

use tilbury_simulator::Direction::{Both, Inbound, Outbound};
use tilbury_simulator::FaultKind::{Crash, DropMessages, LimitDownload, Partition};
use tilbury_simulator::{DamagedFiles, DiskDamage, MessageKind, Scenario, Strategy};

use crate::{SEAT_COUNT, build_fault, build_height_trigger, run_variants};

/// One of 4 seats gets its blocks certified with batches that one honest validator lacks, and never votes.
fn withhold_batches(scenario: &mut Scenario) {
    *scenario = Scenario { swap_count: 0, certificate_sample_interval: 16, ..Scenario::new(scenario.seed, 4) };
    scenario.byzantine_validators = vec![(scenario.seed as usize % 4, Strategy::WithholdBatches)];
}

/// A validator receives batches, misses the blocks that finalize them, syncs, and then has its turn. After the
/// shorter partition it can fetch the blocks instead. After the longer one, its peers have released their batches.
fn return_from_sync(scenario: &mut Scenario) {
    let node = scenario.seed as usize % SEAT_COUNT;
    (scenario.permanent_validators, scenario.submission_interval_us) = (vec![node], 50_000);
    let duration_ms = if scenario.seed < SEAT_COUNT as u64 { 6000 } else { 30_000 };
    scenario.faults.push(build_fault(build_height_trigger(4), duration_ms, [node], Partition(Both)));
}

#[test]
fn validators_that_acked_a_block_serve_its_batches() {
    let report = run_variants(8, withhold_batches);
    assert!(report.compute_slot_fill_ratio() > 0.9, "{report}");
}

#[test]
fn validator_proposes_no_final_batch_after_a_sync() {
    assert!(run_variants(14, return_from_sync).sync_count >= 14);
}

#[test]
fn validators_fetch_every_batch_when_gossip_reaches_only_one() {
    let report = run_variants(4, |scenario| {
        (scenario.permanent_validators, scenario.submission_interval_us) = (vec![0], 100_000);
        let nodes = 1..scenario.stakes.len();
        scenario.faults.push(build_fault(
            build_height_trigger(2),
            20_000,
            nodes,
            DropMessages(MessageKind::Gossip, Inbound),
        ));
    });
    // Only the turns of validator 0 take batches, one round in seven.
    assert!(report.latency_ms.compute_percentile(100) < 9000 && report.max_stall_ms < 2000, "{report}");
}

#[test]
fn gateway_sends_its_batches_again_after_they_were_all_lost() {
    let report = run_variants(4, |scenario| {
        let (gateway, kind) = (scenario.stakes.len(), DropMessages(MessageKind::Gossip, Outbound));
        scenario.submission_interval_us = 100_000;
        scenario.faults.push(build_fault(build_height_trigger(2), 5000, [gateway], kind));
    });
    assert!((5000..12_000).contains(&report.latency_ms.compute_percentile(100)), "{report}");
}

#[test]
fn wiped_validator_joins_from_a_snapshot_when_its_peers_have_pruned() {
    let report = run_variants(4, |scenario| {
        (scenario.permanent_validators, scenario.snapshot_interval_blocks) = (vec![0], 4);
        let kind = Crash(DiskDamage::Wipe(DamagedFiles::All));
        scenario.faults.push(build_fault(build_height_trigger(20), 2000, [0], kind));
    });
    assert!(report.snapshot_import_count >= 4 && report.fence_count == 4, "{report}");
}

#[test]
fn validator_catches_up_after_its_download_was_below_the_load() {
    let report = run_variants(2, |scenario| {
        // 1,000 transfers per second are about 1.4 Mbit/s.
        (scenario.submission_interval_us, scenario.submission_size) = (50_000, 50);
        (scenario.permanent_validators, scenario.handoff_count) = (vec![0], 1);
        scenario.faults.push(build_fault(build_height_trigger(2), 10_000, [0], LimitDownload(1)));
    });
    assert!(report.max_stall_ms < 3000, "{report}");
}

#[cfg(tilbury_mutations)]
mod mutations {
    use tilbury_simulator::Violation;
    use tilbury_types::mutation::Mutation;

    use super::*;
    use crate::assert_detected;

    #[test]
    fn detects_holder_that_loses_a_batch_of_a_certified_block() {
        let is_halt = |violation: &Violation| matches!(violation, Violation::FinalityStalled { .. });
        assert_detected(Mutation::LoseBatchOnSecondCopy, withhold_batches, is_halt);
    }

    #[test]
    fn detects_proposal_of_final_batches_after_a_sync() {
        let is_repetition = |violation: &Violation| matches!(violation, Violation::ExecutedBatchProposed { .. });
        assert_detected(Mutation::SettleByDigestOnly, return_from_sync, is_repetition);
    }
}
