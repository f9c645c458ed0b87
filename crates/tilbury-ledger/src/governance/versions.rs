//! Scheduled protocol versions. A proposer signals its support in the `extension_hash` of its block.

use tilbury_types::{BlsPublicKey, Hash, ResultCode, Term, ValidatorSet, VersionSchedule, compute_version_signal};

use super::Governance;
use crate::error::check_condition;

impl Governance {
    pub(super) fn schedule_version(&mut self, schedule: VersionSchedule, open_term: Term) -> Result<(), ResultCode> {
        let is_cancellation = schedule.version == self.state.protocol_version;
        let is_upgrade = schedule.version > self.state.protocol_version && schedule.term > open_term;
        check_condition(is_cancellation || is_upgrade, ResultCode::INVALID_SCHEDULE)?;
        if self.state.schedule.is_none_or(|previous| previous.version != schedule.version) {
            self.signalling_keys.clear();
        }
        self.modify_state().schedule = is_upgrade.then_some(schedule);
        Ok(())
    }

    /// Returns the `extension_hash` of the next block if its proposer supports the versions up to `max_version`.
    pub(crate) fn compute_signal(&self, max_version: u16) -> Hash {
        let supported_schedule = self.state.schedule.filter(|schedule| schedule.version <= max_version);
        supported_schedule.map_or(Hash::ZERO, |schedule| compute_version_signal(schedule.version))
    }

    /// Records whether the latest block of the seat with `vote_key` has a signal.
    pub(crate) fn record_signal(&mut self, vote_key: BlsPublicKey, has_signal: bool) {
        match (self.signalling_keys.binary_search(&vote_key), has_signal) {
            (Err(index), true) => self.signalling_keys.insert(index, vote_key),
            (Ok(index), false) => drop(self.signalling_keys.remove(index)),
            _ => {}
        }
    }

    /// Ends the term of `ended_set`, which `next_term` of `next_set` follows. `is_electable` tells whether a later
    /// election can seat a vote key.
    pub(crate) fn finish_term(
        &mut self,
        ended_set: &ValidatorSet,
        next_term: Term,
        next_set: &ValidatorSet,
        is_electable: impl Fn(&BlsPublicKey) -> bool,
    ) {
        let Some(schedule) = self.state.schedule else { return };
        let counts_next_set = self.get_rules().counts_next_set_signals;
        let has_signalled = |set: &ValidatorSet| {
            set.is_quorum(set.sum_stake(self.signalling_keys.iter().filter_map(|vote_key| set.find_seat(vote_key))))
        };
        // The ended set runs the version too, because it votes for the next term's first block.
        if schedule.term <= next_term && has_signalled(ended_set) && (!counts_next_set || has_signalled(next_set)) {
            let state = self.modify_state();
            (state.protocol_version, state.schedule) = (schedule.version, None);
            self.signalling_keys.clear();
        }
        // If every election swaps a third of the seats, a quorum of the next set needs the signals of former seats.
        self.signalling_keys
            .retain(|vote_key| next_set.find_seat(vote_key).is_some() || (counts_next_set && is_electable(vote_key)));
    }
}
