//! The speed of the network and of the machines.

use std::ops::RangeInclusive;

/// Round trips between London, Virginia, Singapore, Sao Paulo and Mumbai.
const REFERENCE_ROUND_TRIPS_MS: [[u64; 5]; 5] = [
    [2, 76, 165, 185, 115],
    [76, 2, 215, 115, 190],
    [165, 215, 2, 325, 55],
    [185, 115, 325, 2, 300],
    [115, 190, 55, 300, 2],
];

/// Delays and capacities in the absence of faults.
#[derive(Clone, Debug)]
pub struct Timing {
    /// Round trips between regions. Node `i` is in region `i % round_trips_ms.len()`.
    pub round_trips_ms: Vec<Vec<u64>>,
    /// Maximum random extra delay of a message.
    pub jitter_ms: u64,
    /// Extra delay of acks, locks, votes, commits and their quorums.
    pub vote_delay_ms: u64,
    /// The upload and the download capacity of each node.
    pub link_mbit_per_second: u64,
    /// Number of cores of each node, which its ledger and its verifiers share.
    pub core_count: usize,
    /// CPU time that a node's other threads take from those cores, in percent of one core.
    pub overhead_cpu_percent: u64,
    /// Time to execute or build a block, whatever its size.
    pub execution_ms: RangeInclusive<u64>,
    /// Time that each transaction adds to that.
    pub transaction_execution_ns: u64,
    /// Time that each receipt adds to the hashing of the state after its block.
    pub transaction_state_root_ns: u64,
    /// Number of threads that each spend that time. An execution has one thread.
    pub state_root_thread_count: u64,
    /// Time to verify the signature of one transaction in a group.
    pub transaction_signature_us: u64,
    /// Time to sync the log, and again to replace the signer file.
    pub sync_ms: RangeInclusive<u64>,
    /// Maximum offset of a clock from the true time, in either direction.
    pub clock_skew_ms: i64,
}

impl Timing {
    /// Returns the timing of the reference wide-area network.
    pub fn build_reference() -> Self {
        Self {
            round_trips_ms: REFERENCE_ROUND_TRIPS_MS.map(Vec::from).into(),
            jitter_ms: 2,
            vote_delay_ms: 0,
            link_mbit_per_second: 1000,
            core_count: 4,
            overhead_cpu_percent: 0,
            execution_ms: 30..=60,
            transaction_execution_ns: 2000,
            transaction_state_root_ns: 0,
            state_root_thread_count: 1,
            transaction_signature_us: 5,
            sync_ms: 2..=8,
            clock_skew_ms: 25,
        }
    }

    /// Returns the one-way delay between two nodes, without jitter.
    pub(crate) fn get_link_delay_us(&self, sender: usize, recipient: usize) -> u64 {
        let region_count = self.round_trips_ms.len();
        self.round_trips_ms[sender % region_count][recipient % region_count] * 500
    }
}
