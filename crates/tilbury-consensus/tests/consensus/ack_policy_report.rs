//! Compares the ack policies on the reference network. Run with
//! `cargo test --release -p tilbury-consensus -- --ignored --nocapture`.

use tilbury_consensus::AckPolicy;
use tilbury_types::FinalityCertificate;

use crate::cluster::{Cluster, SLOT_MS, Setup};
use crate::colluders::run_attack;
use crate::driver::Disk;

const POLICIES: [AckPolicy; 4] = [AckPolicy::NoRound, AckPolicy::OneRound, AckPolicy::TwoRounds, AckPolicy::Adaptive];
/// London, Virginia, Singapore, São Paulo and Mumbai. Node `i` is in region `i % 5`.
const ROUND_TRIPS_MS: [[u64; 5]; 5] = [
    [2, 76, 165, 185, 115],
    [76, 2, 215, 115, 190],
    [165, 215, 2, 325, 55],
    [185, 115, 325, 2, 300],
    [115, 190, 55, 300, 2],
];
const SLOT_COUNT: u64 = 640;
const ATTACK_SEED_COUNT: u64 = 30;

fn get_delay_ms(from: usize, to: usize) -> u64 {
    ROUND_TRIPS_MS[from % 5][to % 5].div_ceil(2)
}

/// Returns the sorted times from submission in any region to a direct-child proof at a gateway in any region.
fn compute_latencies_ms(cluster: &Cluster, gateways: &[usize]) -> Vec<u64> {
    let parameters = cluster.chain.parameters;
    let headers = &cluster.nodes[gateways[0]].disk.headers;
    let mut latencies_ms = Vec::new();
    for gateway in gateways {
        let proofs: Vec<_> = (cluster.proofs.iter())
            .filter(|record| {
                record.gateway == *gateway && !matches!(record.proof.certificate, FinalityCertificate::Commit(_))
            })
            .collect();
        let submit_times_ms = parameters.genesis_time_ms + 10 * SLOT_MS..cluster.now_ms - 20 * SLOT_MS;
        for (submit_ms, payer_region) in submit_times_ms.step_by(7).zip((0..5).cycle()) {
            let header = headers.iter().find(|header| {
                // The number of seats and of swaps are multiples of 5, so a seat stays in its region.
                parameters.get_slot_start_ms(header.slot)
                    >= submit_ms + get_delay_ms(payer_region, header.proposer.0.into())
            });
            let record = proofs.iter().find(|record| record.proof.get_proven_header().height >= header.unwrap().height);
            latencies_ms.push(record.unwrap().time_ms - submit_ms);
        }
    }
    latencies_ms.sort_unstable();
    latencies_ms
}

fn measure_scenario(ack_policy: AckPolicy, vote_delay_ms: u64, dead_count: usize) -> String {
    let mut cluster = Cluster::start(Setup { ack_policy, epoch_length: 200, ..Setup::new(45) });
    let mut gateways = vec![cluster.nodes.len() - 1];
    gateways.extend((1..5).map(|_| cluster.add_node(None, Disk::new(&cluster.chain))));
    cluster.link = Box::new(move |from, to, message| {
        Some(get_delay_ms(from, to) + if message.is_vote_traffic() { vote_delay_ms } else { 0 })
    });
    (10..10 + dead_count).for_each(|index| cluster.stop_node(index));
    cluster.run_for_slots(SLOT_COUNT);
    let latencies_ms = compute_latencies_ms(&cluster, &gateways);
    let [median_ms, p99_ms] = [50, 99].map(|percent| latencies_ms[latencies_ms.len() * percent / 100]);
    let header = cluster.nodes[gateways[0]].disk.headers.last().unwrap();
    let filled_percent = 100.0 * header.height.0 as f64 / header.slot.0 as f64;
    format!("{filled_percent:.1} / {} / {median_ms} / {p99_ms}", cluster.max_lag)
}

fn measure_attack(ack_policy: AckPolicy) -> String {
    let results: Vec<_> =
        (0..ATTACK_SEED_COUNT).map(|seed| run_attack(seed, 45, ack_policy, 90, get_delay_ms)).collect();
    let violation_count = results.iter().filter(|result| result.max_lag > 3).count();
    let max_lag = results.iter().map(|result| result.max_lag).max().unwrap();
    let max_stall_ms = results.iter().map(|result| result.max_stall_ms).max().unwrap();
    let filled_percent =
        results.iter().map(|result| result.finalized_height).sum::<u64>() * 100 / (90 * ATTACK_SEED_COUNT);
    format!("{violation_count} of {ATTACK_SEED_COUNT} / {max_lag} / {filled_percent} / {max_stall_ms}")
}

fn print_row(name: &str, measure: impl Fn(AckPolicy) -> String + Sync) {
    let cells = std::thread::scope(|scope| {
        let measure = &measure;
        POLICIES.map(|policy| scope.spawn(move || measure(policy))).map(|thread| thread.join().unwrap())
    });
    println!("| {name} | {} |", cells.join(" | "));
}

#[test]
#[ignore = "a measurement that takes minutes"]
fn print_latency_report() {
    println!("slots filled % / maximum lag / p50 ms / p99 ms for {POLICIES:?}");
    for (vote_delay_ms, dead_count) in [(0, 0), (200, 0), (400, 0), (900, 0), (0, 14), (400, 14)] {
        print_row(&format!("+{vote_delay_ms} ms, {dead_count} dead"), |policy| {
            measure_scenario(policy, vote_delay_ms, dead_count)
        });
    }
}

#[test]
#[ignore = "a measurement that takes minutes"]
fn print_attack_report() {
    println!("runs with lag above 3 / maximum lag / slots filled % / longest stall ms for {POLICIES:?}");
    print_row("14 colluders", measure_attack);
}
