//! The table of a run whose traces and samples are known.

use tilbury_api::FinalityMode;
use tilbury_types::{BlockId, Hash, Height, Slot};

use super::*;
use crate::faults::FaultEvent;
use crate::plan::{FaultAction, ProcessName, build_test_plan};
use crate::results::{ExecutionRecord, NodeSummary, StartRecord, StatusRecord};
use crate::usage::{ThreadGroup, ThreadTime, UsageSample};

const SECOND_US: u64 = 1_000_000;
const LAST_VALIDATOR: ProcessName = ProcessName::Validator(9);

/// Returns the trace of a node that holds each block as justified `justified_ms` after its slot, and as final a slot later.
fn build_summary(start_us: u64, justified_ms: u64) -> NodeSummary {
    let mut summary = NodeSummary::default();
    for slot in 1..=10 {
        let block = BlockId { height: Height(slot), hash: Hash([slot as u8; 32]) };
        let get_time_us = |offset_ms| start_us + (slot - 1) * SECOND_US + offset_ms * 1000;
        summary.built.push((get_time_us(20), block));
        summary.acked.push((get_time_us(30), block));
        summary.executed.push(ExecutionRecord { time_us: get_time_us(50), block, duration_us: 15_000 });
        summary.statuses.push(StatusRecord {
            time_us: get_time_us(justified_ms),
            head_height: block.height,
            justified_height: block.height,
            finalized_height: Height(slot - 1),
            is_caught_up: true,
            is_fenced: false,
        });
        let time_us = get_time_us(1000 + justified_ms);
        let record =
            FinalizedRecord { time_us, block, slot: Slot(slot), has_parent_attestation: true, receipt_count: 50_000 };
        summary.finalized.push(record);
    }
    summary
}

/// Returns ten samples of a node that spends 1.5 of its 4 cores on signatures and 0.5 on the ledger.
fn build_samples(start_us: u64) -> Vec<UsageSample> {
    let mut sample =
        UsageSample { core_count: 4, sent_bytes: 25_000_000, disk_busy_us: 30_000, ..UsageSample::default() };
    sample.thread_times[ThreadGroup::from_thread_name("verifier") as usize].run_us = 1_500_000;
    sample.thread_times[ThreadGroup::from_thread_name("ledger-3") as usize] =
        ThreadTime { run_us: 500_000, wait_us: 250_000 };
    let start_times_us = (0..10).map(|second| start_us + second * SECOND_US);
    start_times_us.map(|time_us| UsageSample { period: time_us..time_us + SECOND_US, ..sample.clone() }).collect()
}

/// Returns the table of ten validators, of which validator `i` justifies after `100 + 10 i` ms, once `modify_run` has run.
fn build_table(modify_run: impl FnOnce(&mut Measurements)) -> TimeTable {
    let plan = build_test_plan(&["--validators", "9", "--slot-ms", "1000", "--duration-s", "10", "--rate", "50000"]);
    let start_us = plan.cluster.genesis.parameters.get_slot_start_ms(Slot(1)) * 1000;
    let mut measurements = Measurements::new(&plan, start_us);
    for node in &plan.cluster.nodes {
        measurements.add_node(node.name, build_summary(start_us, 100 + 10 * node.name.get_index() as u64));
        measurements.node_samples.insert(node.name, build_samples(start_us));
    }
    modify_run(&mut measurements);
    build_time_table(&plan, &measurements, &TransferWindows::new(&measurements))
}

#[test]
fn table_has_the_phases_and_the_resources_of_the_run() {
    let text = build_table(|_| {}).to_string();
    let rows = Vec::from_iter(text.lines().map(|line| Vec::from_iter(line.split('|').map(str::trim)).join("|")));
    for expected_row in [
        "|executed per second||50000|",
        "|acked|0; 0; 0|30; 30; 30|",
        "|justified|0; 0; 0|140; 180; 190|",
        "|final at the gateways|1000; 1000; 1000|1100; 1110; 1110|",
        "|one execution||15|",
        "|- waiting for: slot; proposer; network; voters||1000; 20; 0; 90|",
        "|CPU µs per transfer; its limit||40.0; 3.5|",
        "|- signatures; ledger; network and driver||1.50; 0.50; 0.00|",
        "|- threads that wait for a core; the ledger's||0.25 (0.25); 0.25 (0.25)|",
        "|- the machine's Mbit/s in; out||0 (0); 200 (200)|",
        "|- the machine's disk: % busy; MB/s||3 (3); 0 (0)|",
        "- 50000/s from 0 s: validator-9 (local) was last in 100% of the blocks, by 50 ms: not traced",
    ] {
        assert!(rows.iter().any(|row| row == expected_row), "{expected_row}\n{text}");
    }
}

#[test]
fn last_node_has_the_causes_in_which_it_differs_from_the_median_node() {
    let list_causes = |modify_sample: fn(&mut UsageSample)| {
        let table =
            build_table(|run| run.node_samples.get_mut(&LAST_VALIDATOR).unwrap().iter_mut().for_each(modify_sample));
        table.columns[0].last_nodes[0].causes.clone()
    };
    assert_eq!(list_causes(|sample| sample.withheld_us = 2 * SECOND_US), [LatenessCause::WithheldCpu]);
    assert_eq!(list_causes(|sample| sample.withheld_us = SECOND_US / 10), []);
    assert_eq!(list_causes(|sample| sample.thread_times[0].run_us *= 2), [LatenessCause::MoreCpuTime]);
    assert_eq!(list_causes(|sample| sample.thread_times[0].wait_us = SECOND_US), [LatenessCause::RunQueue]);
    let table = build_table(|run| {
        run.faults.push(FaultEvent::new(0, FaultAction::LimitCpu, vec![LAST_VALIDATOR]));
        run.nodes.get_mut(&LAST_VALIDATOR).unwrap().executed.iter_mut().for_each(|record| record.duration_us *= 3);
    });
    assert_eq!(table.columns[0].last_nodes[0].causes, [LatenessCause::Fault, LatenessCause::SlowExecution]);
}

#[test]
fn node_that_skips_blocks_is_last_unless_it_was_down() {
    let get_last_ms = |has_restarted: bool| {
        let table = build_table(|run| {
            let summary = run.nodes.get_mut(&LAST_VALIDATOR).unwrap();
            summary.statuses.drain(..9);
            let (time_us, finalized) = (summary.statuses[0].time_us - 1, summary.finalized[0].block);
            let start = StartRecord { time_us, previous_record_us: 0, finalized, first_vote_us: None };
            summary.starts.extend(has_restarted.then_some(start));
        });
        table.columns[0].block_phases.justified.unwrap().last
    };
    assert_eq!([false, true].map(get_last_ms), [4190.0, 180.0]);
}

#[test]
fn limit_of_the_reference_network_is_the_documented_one() {
    let network_file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../benchmarks/scenarios/reference-network.json");
    let plan = build_test_plan(&["--validators", "45", "--gateways", "10", "--network", network_file]);
    let latency_ms = NetworkModel::new(&plan.cluster).compute_limits(FinalityMode::DirectChild).latency_ms.unwrap();
    assert!((latency_ms.p50 - 1371.0).abs() < 5.0 && (latency_ms.p99 - 1800.0).abs() < 5.0, "{latency_ms}");
}
