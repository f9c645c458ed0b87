//! The measurements of one or more runs.

use std::collections::BTreeMap;
use std::fmt;

use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};
use tilbury_types::{Height, Term};

use crate::GENESIS_TIME_MS;
use crate::simulation::Simulation;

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
            /// The highest finality lag of a node while the condition of P4 held, also in runs that only measure it.
            pub max_finality_lag: u64,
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
                self.latency_ms.merge_values(&other.latency_ms);
                self.commit_latency_ms.merge_values(&other.commit_latency_ms);
            }
        }

        impl fmt::Display for Report {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                $(writeln!(formatter, "{:28}{}", stringify!($counter), self.$counter)?;)*
                writeln!(formatter, "{:28}{:.3}", "slot_fill_ratio", self.compute_slot_fill_ratio())?;
                writeln!(formatter, "{:28}{}", "max_finality_lag", self.max_finality_lag)?;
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
    /// Virtual time during which a bound of P4 was exceeded, in runs that only measure the bounds.
    liveness_exceeded_ms,
    /// Inputs that consensus handled.
    input_count,
    /// Slots up to the last final block.
    slot_count,
    /// Final blocks.
    block_count,
    /// Final blocks whose source is not their parent.
    recovery_block_count,
    /// Final handoffs.
    handoff_count,
    /// Certificates that finalized a root through a link above it.
    indirect_root_count,
    /// Seats that changed their key in those handoffs.
    swap_count,
    /// Faults that started.
    fault_count,
    /// Syncs that nodes started.
    sync_count,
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

impl Simulation<'_, '_> {
    /// Adds the figures that follow from the final chain.
    pub(crate) fn complete_report(&mut self) {
        let tip = self.final_chain.get_tip();
        let handoff_count = self.store.parameters.get_open_term(tip.height).0;
        let count_swaps = |term| {
            let [old, new] = [term - 1, term].map(|term| &self.get_final_set(Term(term)).validators);
            new.iter().filter(|validator| !old.contains(validator)).count() as u64
        };
        let headers =
            self.final_chain.get_blocks(Height(1), tip.height).iter().map(|id| self.store.get_header(&id.hash));
        let staking = self.final_chain.get_ledger(tip.height).get_staking_view();
        self.report = Report {
            run_count: 1,
            virtual_ms: self.get_now_ms() - GENESIS_TIME_MS,
            slot_count: self.store.get_header(&tip.hash).slot.0,
            block_count: tip.height.0,
            recovery_block_count: headers.filter(|header| header.source.hash != header.parent_hash).count() as u64,
            handoff_count,
            swap_count: (1..=handoff_count).map(count_swaps).sum(),
            jailed_count: staking.candidates.iter().filter(|candidate| candidate.is_jailed).count() as u64,
            ..std::mem::take(&mut self.report)
        };
    }
}
