//! Upgrades a running chain of the released binary, under load from released clients. `scripts/check-upgrade` runs it.
//!
//! A seed selects the moment and the manner of the stop. `UPGRADE_SEEDS=A..B` selects the seeds, and `UPGRADE_SLOT_MS`
//! the slot duration. `CURRENT_BINARY` replaces the binary that Cargo has built.

mod administration;
mod changeover;
mod checks;
mod client_files;
mod clients;
mod cluster;
mod consumers;
mod fencing;
mod limited_keys;
mod outdated_standbys;
mod payers;
mod rolling;
mod seat_count;
#[path = "../client_commands/webhook_receiver.rs"]
mod webhook_receiver;

use std::ops::Range;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use sysinfo::Signal;
use tilbury_types::MAX_FINALITY_LAG;

use crate::clients::run_under_load;
use crate::cluster::Version::{Current, Released};
use crate::cluster::{Devnet, EPOCH_LENGTH, Node, SEAT_COUNT, SWITCH_DELAY, wait_until};

const GATEWAY_INDEX: usize = SEAT_COUNT + 1;
/// The root of the third term, by which a seat has been swapped.
const ROOT_HEIGHT: u64 = 2 * EPOCH_LENGTH + SWITCH_DELAY;
/// The number of blocks after the upgrade within which the current binary finalizes a root of its own.
const MAX_WINDOW_LENGTH: u64 = EPOCH_LENGTH + 2 * MAX_FINALITY_LAG;
const DEFAULT_SLOT_DURATION_MS: u64 = 250;
/// Number of cores for each concurrent case. Its seven nodes and its clients use less than one on average.
const CASE_CORE_COUNT: usize = 4;
const MAX_CONCURRENT_CASE_COUNT: usize = 4;

#[derive(Debug)]
struct Case {
    signal: Signal,
    /// The nodes are stopped once this height is final.
    stop_height: u64,
    /// Whether one seat returns only after the others have finalized a block.
    has_absent_seat: bool,
}

impl Case {
    /// Seed 0 has every complication: SIGKILL, a handoff and an absent seat.
    fn new(seed: u64, random: &mut StdRng) -> Self {
        let [is_killed, is_at_handoff, has_absent_seat] = [1, 2, 4].map(|bit| seed & bit == 0);
        let distance = if is_at_handoff { random.random_range(0..=2) } else { random.random_range(0..EPOCH_LENGTH) };
        Self {
            signal: if is_killed { Signal::Kill } else { Signal::Term },
            stop_height: ROOT_HEIGHT - distance,
            has_absent_seat,
        }
    }
}

fn wait_for_height(nodes: &mut [Node], indices: impl IntoIterator<Item = usize>, height: u64) {
    for index in indices {
        let node = &mut nodes[index];
        wait_until(&format!("{} has finalized height {height}", node.name), || {
            assert!(node.is_running(), "{} has exited", node.name);
            node.read_finalized_height(Current) >= height
        });
    }
}

/// Starts the released binary on all nodes, and waits for new final blocks. A payer refuses a gateway without them.
fn resume_released_chain(nodes: &mut [Node]) {
    nodes.iter_mut().for_each(|node| node.start_process(Released));
    wait_until("the released chain has resumed", || {
        nodes.iter().all(|node| node.read_events(Released, "finalized").len() as u64 > MAX_FINALITY_LAG)
    });
}

/// Stops the nodes in random order within a slot, and starts the current binary. Returns the last final height before.
fn upgrade_nodes(nodes: &mut [Node], case: &Case, slot_duration_ms: u64, random: &mut StdRng) -> u64 {
    std::thread::sleep(Duration::from_millis(random.random_range(0..slot_duration_ms)));
    let mut indices: Vec<usize> = (0..nodes.len()).collect();
    indices.shuffle(random);
    for index in &indices {
        nodes[*index].send_signal(case.signal);
        std::thread::sleep(Duration::from_millis(random.random_range(0..slot_duration_ms / 8)));
    }
    wait_until("the released nodes have exited", || !nodes.iter_mut().any(Node::is_running));
    let released_height = nodes.iter().map(|node| node.read_finalized_height(Released)).max().unwrap();

    let seat_index = indices.iter().position(|index| !nodes[*index].read_status(Released, "seat").is_null());
    let absent_index = seat_index.filter(|_| case.has_absent_seat).map(|position| indices.remove(position));
    indices.iter().for_each(|index| nodes[*index].start_process(Current));
    wait_for_height(nodes, indices, released_height + 1);
    absent_index.into_iter().for_each(|index| nodes[index].start_process(Current));
    released_height
}

fn run_case(seed: u64, slot_duration_ms: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let case = Case::new(seed, &mut random);
    println!("seed {seed}: {case:?}");
    let devnet = Devnet::start(Released, slot_duration_ms, 1);
    let mut nodes = devnet.take_nodes();
    resume_released_chain(&mut nodes);
    let (released_height, payment_count) = run_under_load(&devnet, || {
        wait_until("the stop height is final", || {
            nodes[GATEWAY_INDEX].read_finalized_height(Released) >= case.stop_height
        });
        let released_height = upgrade_nodes(&mut nodes, &case, slot_duration_ms, &mut random);
        wait_for_height(&mut nodes, 0..GATEWAY_INDEX + 2, released_height + MAX_WINDOW_LENGTH + EPOCH_LENGTH);
        released_height
    });
    checks::check_final_blocks(&nodes);
    checks::check_signatures(&nodes[..GATEWAY_INDEX]);
    assert!(checks::measure_max_lag(&nodes, released_height + MAX_WINDOW_LENGTH) <= MAX_FINALITY_LAG);
    let (pause_ms, stall_ms) = checks::check_time_limits(&nodes, released_height);
    let max_lag = checks::measure_max_lag(&nodes, released_height);
    println!(
        "seed {seed}: last released height {released_height}, pause_ms {pause_ms}, stall_ms {stall_ms}, \
         max_lag {max_lag}, {payment_count} payments"
    );
}

fn parse_seeds(text: &str) -> Option<Range<u64>> {
    let (start, end) = text.split_once("..")?;
    Some(start.parse().ok()?..end.parse().ok()?)
}

#[test]
#[ignore = "needs the released binary, which scripts/check-upgrade builds"]
fn released_chain_continues_after_an_upgrade() {
    let seeds = std::env::var("UPGRADE_SEEDS").map_or(0..8, |text| parse_seeds(&text).expect("UPGRADE_SEEDS is A..B"));
    let slot_duration_ms =
        std::env::var("UPGRADE_SLOT_MS").map_or(DEFAULT_SLOT_DURATION_MS, |text| text.parse().unwrap());
    let thread_count =
        (std::thread::available_parallelism().unwrap().get() / CASE_CORE_COUNT).clamp(1, MAX_CONCURRENT_CASE_COUNT);
    std::thread::scope(|scope| {
        for thread_seeds in (0..thread_count).map(|index| seeds.clone().skip(index).step_by(thread_count)) {
            scope.spawn(|| thread_seeds.for_each(|seed| run_case(seed, slot_duration_ms)));
        }
    });
}

#[test]
#[ignore = "needs the released binary, which scripts/check-upgrade builds"]
fn released_clients_follow_a_new_chain() {
    let devnet = Devnet::start(Current, DEFAULT_SLOT_DURATION_MS, 1);
    let read_height = || devnet.read_status()["nodes"][GATEWAY_INDEX]["finalized_height"].as_u64();
    let end_height = read_height().unwrap() + ROOT_HEIGHT;
    let ((), payment_count) =
        run_under_load(&devnet, || wait_until("two handoffs are final", || read_height() >= Some(end_height)));
    assert!(payment_count > 0);
}
