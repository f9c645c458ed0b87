//! The keys that must sign the open term's checkpoint: those that held a seat in the last
//! [`CHECKPOINT_DUTY_TERM_COUNT`] terms.
//!
//! An owner that omits one ranks last in the election. So the members of a light client's set either sign a later
//! checkpoint, or are missing from the set after it.

use std::collections::BTreeSet;
use std::sync::Arc;

use tilbury_types::{Address, BlsPublicKey, CHECKPOINT_DUTY_TERM_COUNT, Term};

use super::Staking;
use super::records::{Table, VoteKeyRecord};

impl VoteKeyRecord {
    pub(super) fn has_checkpoint_duty(&self, term: Term) -> bool {
        self.last_seated_term.is_some_and(|last| term.0 <= last.0 + CHECKPOINT_DUTY_TERM_COUNT)
    }
}

/// Returns the keys of `vote_keys` that have the duty in `term`.
pub(super) fn find_duty_keys(vote_keys: &Table<VoteKeyRecord>, term: Term) -> Arc<BTreeSet<BlsPublicKey>> {
    Arc::new(vote_keys.iter().filter(|record| record.has_checkpoint_duty(term)).map(|record| record.vote_key).collect())
}

impl Staking {
    fn iterate_duty_records(&self) -> impl Iterator<Item = &VoteKeyRecord> {
        let records = self.duty_keys.iter().map(|vote_key| self.get_key_record(vote_key));
        records.filter(|record| record.has_checkpoint_duty(self.open_term.term))
    }

    /// Iterates over the keys that have the duty and are not ready, in a block with the timestamp `time_ms`.
    ///
    /// The chain refuses the signature of a key that is slashed or released, so such a key is exempt.
    pub(super) fn iterate_withheld_keys(&self, time_ms: u64) -> impl Iterator<Item = &VoteKeyRecord> {
        self.iterate_duty_records()
            .filter(move |record| self.is_slashable(record, time_ms) && !self.is_ready(&record.vote_key))
    }

    /// Returns the owners of those keys.
    pub(super) fn find_withholding_owners(&self, time_ms: u64) -> BTreeSet<Address> {
        self.iterate_withheld_keys(time_ms).map(|record| record.owner).collect()
    }

    /// Adds the keys of the elected set to the index, and drops those whose duty has ended.
    pub(super) fn update_duty_keys(&mut self) {
        let elected_keys = self.elected_set.get_seats().iter().map(|seat| seat.vote_key);
        self.duty_keys =
            Arc::new(self.iterate_duty_records().map(|record| record.vote_key).chain(elected_keys).collect());
    }
}
