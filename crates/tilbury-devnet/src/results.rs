//! The result files of the parts. Their size does not depend on the rate of transfers.
//!
//! Transfers are grouped by the second of their intended send time. For each such window, the load shards and the
//! recipients both keep a count and a sum of fingerprints, which agree only if the same payments arrived once each.

use std::collections::BTreeMap;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use tilbury_types::{Address, BlockId, Domain, Hash, Height, Seat, Slot, TransactionId, Transfer, hash_value};

use crate::histogram::DurationHistogram;
use crate::label::{RecipientGroup, TransferClass, TransferLabel};
use crate::plan::ProcessName;
use crate::usage::UsageSample;

/// Maximum number of violations of one promise in a list.
const MAX_VIOLATION_COUNT: usize = 20;
/// The extension of result files.
pub(crate) const RESULT_EXTENSION: &str = "result";

/// The interval to which the send times of [`LoadResult::inclusion_counts`] are rounded down.
pub(crate) const INCLUSION_RESOLUTION_US: u64 = 5_000;

/// A promise that a run checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub enum Promise {
    /// Nobody accepts conflicting finalized blocks, and no finalized height decreases.
    P1,
    /// What was reported final survives.
    P2,
    /// While a quorum is up and connected, the lag is at most 3 and the finalized height rises.
    P4,
    /// Each final payment is acted on exactly once.
    P5,
    /// No validator signs two conflicting statements.
    #[serde(rename = "conflicting_votes")]
    ConflictingVotes,
    /// Each transfer has the outcome and the values that its payer expects.
    #[serde(rename = "wrong_answer")]
    WrongAnswer,
    /// No process or terminal stops by itself.
    #[serde(rename = "unexpected_exit")]
    UnexpectedExit,
}

/// An observation that contradicts a promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// The observation.
    pub message: String,
}

/// The first violations of each promise.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Violations(pub(crate) Vec<Violation>);

impl Violations {
    pub(crate) fn add_violation(&mut self, promise: Promise, message: impl fmt::Display) {
        if self.0.iter().filter(|violation| violation.promise == promise).count() < MAX_VIOLATION_COUNT {
            self.0.push(Violation { promise, message: message.to_string() });
        }
    }

    pub(crate) fn merge_from(&mut self, other: &Self) {
        other.0.iter().for_each(|violation| self.add_violation(violation.promise, &violation.message));
    }
}

/// The transfers of one class to one group of recipients, whose intended send time is in one second of the measurement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct WindowKey {
    pub(crate) class: TransferClass,
    pub(crate) group: RecipientGroup,
    pub(crate) second: u64,
}

impl From<TransferLabel> for WindowKey {
    fn from(label: TransferLabel) -> Self {
        Self { class: label.class, group: label.group, second: label.at_us / 1_000_000 }
    }
}

/// Returns 64 bits of the hash of everything that a recipient acts on.
pub(crate) fn compute_fingerprint(id: &TransactionId, sender: &Address, transfer: &Transfer) -> u64 {
    let hash = hash_value(Domain::ReceiptLeaf, &(id, sender, transfer));
    u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"))
}

/// What the payers know about one window.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct SentWindow {
    pub(crate) submitted_count: u64,
    pub(crate) succeeded_count: u64,
    pub(crate) failed_count: u64,
    pub(crate) refused_count: u64,
    /// The refusals whose last look-up did not finish. An earlier attempt that timed out may have executed.
    pub(crate) unconfirmed_refusal_count: u64,
    /// The wrapping sum of the fingerprints of the succeeded transfers.
    pub(crate) fingerprint_sum: u64,
}

impl SentWindow {
    /// Returns the number of transfers without an outcome.
    pub(crate) fn count_open(&self) -> u64 {
        self.submitted_count - self.succeeded_count - self.failed_count - self.refused_count
    }

    pub(crate) fn merge_from(&mut self, other: &Self) {
        self.submitted_count += other.submitted_count;
        self.succeeded_count += other.succeeded_count;
        self.failed_count += other.failed_count;
        self.refused_count += other.refused_count;
        self.unconfirmed_refusal_count += other.unconfirmed_refusal_count;
        self.fingerprint_sum = self.fingerprint_sum.wrapping_add(other.fingerprint_sum);
    }
}

/// The result of a load shard.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LoadResult {
    pub(crate) windows: BTreeMap<WindowKey, SentWindow>,
    /// The number of failure receipts and refusals, by the name of their code.
    pub(crate) rejection_counts: BTreeMap<String, u64>,
    /// Repetitions that the workload schedules.
    pub(crate) retry_count: u64,
    /// Repetitions of transfers that no gateway knew long after their submission.
    pub(crate) timeout_resubmission_count: u64,
    /// From the intended send time to the submission to the SDK.
    pub(crate) send_lateness: DurationHistogram,
    /// The number of successful transfers without a terminal, by the height of their block and their send time.
    pub(crate) inclusion_counts: BTreeMap<(Height, u64), u64>,
    /// From the start of a status query to its verified answer.
    pub(crate) status_query_time: DurationHistogram,
    pub(crate) failed_status_query_count: u64,
    pub(crate) cpu_cores: f64,
    pub(crate) violations: Violations,
}

impl LoadResult {
    /// Adds the transfers of `other` with their outcomes.
    pub(crate) fn merge_outcomes(&mut self, other: &Self) {
        other.windows.iter().for_each(|(key, window)| self.windows.entry(*key).or_default().merge_from(window));
        for (cause, count) in &other.rejection_counts {
            *self.rejection_counts.entry(cause.clone()).or_default() += count;
        }
        other.inclusion_counts.iter().for_each(|(key, count)| *self.inclusion_counts.entry(*key).or_default() += count);
        self.send_lateness.merge_from(&other.send_lateness);
        self.violations.merge_from(&other.violations);
    }
}

/// What the recipients verified of one window.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct VerifiedWindow {
    pub(crate) latency: DurationHistogram,
    pub(crate) fingerprint_sum: u64,
}

impl VerifiedWindow {
    pub(crate) fn merge_from(&mut self, other: &Self) {
        self.latency.merge_from(&other.latency);
        self.fingerprint_sum = self.fingerprint_sum.wrapping_add(other.fingerprint_sum);
    }
}

/// What a group of recipients verified.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Deliveries {
    pub(crate) windows: BTreeMap<WindowKey, VerifiedWindow>,
    /// The blocks that any of the recipients accepted as final.
    pub(crate) blocks: BTreeMap<Height, Hash>,
    pub(crate) violations: Violations,
}

impl Deliveries {
    pub(crate) fn record_payment(&mut self, label: TransferLabel, fingerprint: u64, start_us: u64, verified_us: u64) {
        let window = self.windows.entry(label.into()).or_default();
        window.latency.record_interval(start_us + label.at_us, verified_us);
        window.fingerprint_sum = window.fingerprint_sum.wrapping_add(fingerprint);
    }

    /// Records that `observer` accepted `block` as final, and a violation if another block has its height.
    pub(crate) fn record_block(&mut self, observer: impl fmt::Display, block: BlockId) {
        let (BlockId { height, hash }, known_hash) = (block, *self.blocks.entry(block.height).or_insert(block.hash));
        if known_hash != hash {
            let message = format!("{observer} accepted {hash} at height {height}, where {known_hash} is final");
            self.violations.add_violation(Promise::P1, message);
        }
    }

    pub(crate) fn merge_from(&mut self, other: &Self) {
        other.windows.iter().for_each(|(key, window)| self.windows.entry(*key).or_default().merge_from(window));
        for (&height, &hash) in &other.blocks {
            self.record_block("a terminal or the bridge", BlockId { height, hash });
        }
        self.violations.merge_from(&other.violations);
    }
}

/// When the payments of one block from one gateway reached the fleet, relative to the start of the measurement.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Arrivals {
    pub(crate) payment_count: u64,
    /// Number of terminals that got their first payment of the block.
    pub(crate) terminal_count: u64,
    pub(crate) sum_us: u64,
    pub(crate) last_us: u64,
}

/// The result of a fleet shard.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct FleetResult {
    pub(crate) deliveries: Deliveries,
    pub(crate) submit_to_slot: DurationHistogram,
    pub(crate) received_to_verified: DurationHistogram,
    /// By the index of the gateway or edge, and height.
    pub(crate) arrivals: BTreeMap<(u32, Height), Arrivals>,
    /// How long a runnable task waited for a thread.
    pub(crate) queueing_delay: DurationHistogram,
    /// From `--reconnect-at-ms` until each of the `--reconnect-terminals` was current.
    pub(crate) reconnect_time: DurationHistogram,
    pub(crate) disconnection_count: u64,
    /// The number of disconnected terminals that verified an audit or a payment again, by Unix time in milliseconds.
    pub(crate) failover_counts: BTreeMap<u64, u64>,
    /// The terminals that have verified no audit or payment since their latest disconnection.
    pub(crate) unfinished_failover_count: u64,
    /// The terminals that were not subscribed when the measurement started.
    pub(crate) late_terminal_count: u64,
    pub(crate) cpu_cores: f64,
}

/// One start of a node's process.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct StartRecord {
    /// When the data directory was loaded.
    pub(crate) time_us: u64,
    /// The time of the last record of the previous process, or 0 for the first start.
    pub(crate) previous_record_us: u64,
    pub(crate) finalized: BlockId,
    pub(crate) first_vote_us: Option<u64>,
}

/// A node's consensus state from `time_us` until its next record.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct StatusRecord {
    pub(crate) time_us: u64,
    pub(crate) head_height: Height,
    pub(crate) justified_height: Height,
    pub(crate) finalized_height: Height,
    pub(crate) is_caught_up: bool,
    pub(crate) is_fenced: bool,
}

/// A block that a node stored as final.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct FinalizedRecord {
    pub(crate) time_us: u64,
    pub(crate) block: BlockId,
    pub(crate) slot: Slot,
    pub(crate) has_parent_attestation: bool,
    pub(crate) receipt_count: u64,
}

/// A block that a node executed before it was final.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct ExecutionRecord {
    pub(crate) time_us: u64,
    pub(crate) block: BlockId,
    pub(crate) duration_us: u64,
}

/// The digest of one node's trace. Every list is in the order of the trace.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct NodeSummary {
    pub(crate) starts: Vec<StartRecord>,
    pub(crate) statuses: Vec<StatusRecord>,
    pub(crate) finalized: Vec<FinalizedRecord>,
    pub(crate) built: Vec<(u64, BlockId)>,
    pub(crate) committed: Vec<(u64, BlockId)>,
    pub(crate) acked: Vec<(u64, BlockId)>,
    pub(crate) executed: Vec<ExecutionRecord>,
    pub(crate) signed_count: u64,
    pub(crate) violations: Violations,
}

/// The resources that one process used while it ran during the measurement.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ResourceUsage {
    pub(crate) cpu_ms: u64,
    pub(crate) running_ms: u64,
    pub(crate) peak_rss_bytes: u64,
}

/// The samples of one host, from the start of the measurement.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct HostUsage {
    /// Of all cores that the run may use. They have no thread times.
    pub(crate) machine: Vec<UsageSample>,
    pub(crate) nodes: BTreeMap<ProcessName, Vec<UsageSample>>,
}

/// The result of the nodes, the bridge and the terminal processes of one host.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct HostResult {
    pub(crate) nodes: BTreeMap<ProcessName, NodeSummary>,
    pub(crate) usage: BTreeMap<ProcessName, ResourceUsage>,
    pub(crate) samples: HostUsage,
    /// The verified set of each term, from term 0. Only the lead host has them.
    pub(crate) validator_sets: Vec<Vec<Seat>>,
    pub(crate) deliveries: Deliveries,
    pub(crate) warnings: Vec<String>,
    pub(crate) violations: Violations,
}

/// The content of a result file.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum PartResult {
    Host(Box<HostResult>),
    Load(Box<LoadResult>),
    Fleet(Box<FleetResult>),
}
