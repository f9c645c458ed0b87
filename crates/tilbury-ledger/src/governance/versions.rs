//! Scheduled protocol versions. A proposer signals its support in the `extension_hash` of its block.

use tilbury_types::{
    BlsPublicKey, Hash, ResultCode, Stake, Term, ValidatorSet, VersionSchedule, compute_version_signal, is_quorum,
};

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

    /// Ends the term of `ended_set`, which `next_term` of `next_set` follows.
    pub(crate) fn finish_term(&mut self, ended_set: &ValidatorSet, next_term: Term, next_set: &ValidatorSet) {
        let Some(schedule) = self.state.schedule else { return };
        let signalling_seats =
            ended_set.get_seats().iter().filter(|seat| self.signalling_keys.contains(&seat.vote_key));
        let signalling_stake = Stake(signalling_seats.map(|seat| seat.stake.0).sum());
        if schedule.term <= next_term && is_quorum(signalling_stake, ended_set.get_total_stake()) {
            let state = self.modify_state();
            (state.protocol_version, state.schedule) = (schedule.version, None);
            self.signalling_keys.clear();
        }
        self.signalling_keys.retain(|vote_key| next_set.get_seats().iter().any(|seat| seat.vote_key == *vote_key));
    }
}
