//! The measurements of one or more runs.

use std::collections::BTreeMap;
use std::fmt;

use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};

/// The exact distribution of integer values. It serializes as its percentiles.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Distribution(BTreeMap<u64, u64>);

impl Distribution {
    pub(crate) fn record_value(&mut self, value: u64) {
        *self.0.entry(value).or_default() += 1;
    }

    fn merge_values(&mut self, other: &Self) {
        other.0.iter().for_each(|(value, count)| *self.0.entry(*value).or_default() += count);
    }

    /// Returns the lowest value that is not below `percentage` percent of the values, or zero if there are none.
    pub fn compute_percentile(&self, percentage: u64) -> u64 {
        let (rank, mut cumulative_count) = ((self.0.values().sum::<u64>() * percentage).div_ceil(100), 0);
        let entry = self.0.iter().find(|(_, count)| {
            cumulative_count += **count;
            cumulative_count >= rank
        });
        entry.map_or(0, |(value, _)| *value)
    }
}

const PERCENTILES: [(&str, u64); 3] = [("p50", 50), ("p99", 99), ("max", 100)];

impl Serialize for Distribution {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(PERCENTILES.len()))?;
        for (name, percentage) in PERCENTILES {
            map.serialize_entry(name, &self.compute_percentile(percentage))?;
        }
        map.end()
    }
}

impl fmt::Display for Distribution {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts = PERCENTILES.map(|(name, percentage)| format!("{name} {}", self.compute_percentile(percentage)));
        formatter.write_str(&parts.join(", "))
    }
}

macro_rules! define_report {
    ($($(#[$attribute:meta])* $counter:ident,)*) => {
        /// The totals of runs that violated no promise.
        #[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
        pub struct Report {
            $($(#[$attribute])* pub $counter: u64,)*
            /// The highest finality lag of any honest node at any time.
            pub max_finality_lag: u64,
            /// The highest finality lag during an upgrade, before the lag rule starts.
            pub max_upgrade_lag: u64,
            /// The longest time without a new final block on a node, while the condition of P4 held.
            pub max_stall_ms: u64,
            /// The same, without the rounds whose first audible seat was Byzantine or impaired.
            pub max_honest_stall_ms: u64,
            /// From the submission of a transfer to its finality at each gateway, by the direct-child rule.
            pub latency_ms: Distribution,
            /// The same for a gateway that also accepts commit certificates.
            pub commit_latency_ms: Distribution,
        }

        impl Report {
            /// Adds the runs of `other`.
            pub fn merge_runs(&mut self, other: &Self) {
                $(self.$counter += other.$counter;)*
                self.max_finality_lag = self.max_finality_lag.max(other.max_finality_lag);
                self.max_upgrade_lag = self.max_upgrade_lag.max(other.max_upgrade_lag);
                self.max_stall_ms = self.max_stall_ms.max(other.max_stall_ms);
                self.max_honest_stall_ms = self.max_honest_stall_ms.max(other.max_honest_stall_ms);
                self.latency_ms.merge_values(&other.latency_ms);
                self.commit_latency_ms.merge_values(&other.commit_latency_ms);
            }
        }

        impl fmt::Display for Report {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                $(writeln!(formatter, "{:28}{}", stringify!($counter), self.$counter)?;)*
                writeln!(formatter, "{:28}{:.3}", "slot_fill_ratio", self.compute_slot_fill_ratio())?;
                writeln!(formatter, "{:28}{}", "max_finality_lag", self.max_finality_lag)?;
                writeln!(formatter, "{:28}{}", "max_upgrade_lag", self.max_upgrade_lag)?;
                writeln!(formatter, "{:28}{}", "max_stall_ms", self.max_stall_ms)?;
                writeln!(formatter, "{:28}{}", "max_honest_stall_ms", self.max_honest_stall_ms)?;
                writeln!(formatter, "{:28}{}", "latency_ms", self.latency_ms)?;
                write!(formatter, "{:28}{}", "commit_latency_ms", self.commit_latency_ms)
            }
        }
    };
}

define_report! {
    /// Number of runs.
    run_count,
    /// Virtual time since genesis.
    virtual_ms,
    /// Virtual time during which the condition of P4 held and its bounds were checked.
    liveness_checked_ms,
    /// Inputs that the replicas handled.
    input_count,
    /// Transfers that became final.
    transfer_count,
    /// Transactions of the authority that became final.
    governance_count,
    /// Idempotency keys that executed.
    used_key_count,
    /// Legs with the result `key_used`.
    repeated_key_count,
    /// Legs with the result `invoice_paid`.
    repeated_invoice_count,
    /// Legs with the result `aborted`.
    aborted_count,
    /// Legs with the result `quota_exceeded`.
    quota_refusal_count,
    /// Transactions with the result `upgrade_required`.
    upgrade_refusal_count,
    /// Legs with the result `captured`.
    captured_hold_count,
    /// Holds that ended with `hold_expired`.
    expired_hold_count,
    /// Legs with the result `recipient_not_admitted`.
    unadmitted_count,
    /// Transactions that executed after their `previous`.
    linked_count,
    /// Transfers that a gateway refused as overload, and that their payers gave up.
    refused_count,
    /// Transactions in final blocks that got no receipt, mostly because they were copies.
    skipped_count,
    /// Batches that nodes requested, added over the nodes and their requests.
    requested_batch_count,
    /// Bytes of the mempools' messages, added over their recipients.
    gossip_bytes,
    /// Slots up to the last final block.
    slot_count,
    /// Final blocks.
    block_count,
    /// Blocks that honest validators built, including rivals that lost.
    built_block_count,
    /// Blocks whose signatures an honest validator skipped, added over the validators.
    unverified_block_count,
    /// Final blocks of the latest protocol version.
    latest_version_block_count,
    /// Final blocks after the switch to a scheduled protocol version.
    switched_block_count,
    /// Fallback rounds that honest nodes entered, added over the nodes.
    fallback_round_count,
    /// Times that an honest validator began to yield its turns.
    yield_count,
    /// Final handoffs.
    handoff_count,
    /// Certificates that finalized a root through a link above it.
    indirect_root_count,
    /// Seats that changed their key in those handoffs.
    swap_count,
    /// Handoffs to a set of another size.
    resize_count,
    /// Faults that started.
    fault_count,
    /// Syncs that nodes started.
    sync_count,
    /// Snapshots that nodes imported.
    snapshot_import_count,
    /// Fences of honest validators that ended by themselves.
    fence_count,
    /// Signers that the operator had to recover.
    operator_recovery_count,
    /// Validators that the chain jailed.
    jailed_count,
    /// Proofs that light clients accepted.
    accepted_proof_count,
    /// Proofs that light clients refused.
    refused_proof_count,
}

impl Report {
    /// Returns the share of slots that have a final block.
    pub fn compute_slot_fill_ratio(&self) -> f64 {
        self.block_count as f64 / self.slot_count.max(1) as f64
    }
}
