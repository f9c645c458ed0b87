//! Whether every set that an election can produce has a quorum for a scheduled protocol version.
//!
//! Up to version 3, the signals of the ending set alone switch the version, and they outlast an election. So a proposer
//! must not signal while any later set could be unable to finalize. Stakes can change until the election, so it also
//! defers the signal that completes a quorum until the next set is known. A Byzantine proposer can ignore both rules,
//! so the other seats refuse to ack such a signal. None of this is a rule of block validity.

use std::collections::{BTreeMap, BTreeSet};

use tilbury_types::{
    BlockTemplate, BlsPublicKey, Hash, Height, ProtocolRules, SeatIndex, Stake, ValidatorSet, VersionSchedule,
    compute_weight_cap, is_quorum,
};

use super::Staking;
use super::records::Candidate;
use crate::governance::Governance;

/// The proposals for a child of one block that an upgraded seat does not ack, although they are valid.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ProposerRestrictions {
    /// The seats whose signal would leave a quorum of signals, although the next set may lack an upgraded quorum.
    pub deferring_seats: Vec<SeatIndex>,
    /// The outdated seats, if the child is the last block that can complete the quorum in its term.
    pub skipped_seats: Vec<SeatIndex>,
}

impl Staking {
    /// Returns whether the registered `vote_key` is the latest key of an electable candidate.
    pub(super) fn is_key_electable(&self, vote_key: &BlsPublicKey) -> bool {
        let candidate = self.get_candidate(&self.get_key_record(vote_key).owner);
        self.settings.is_electable(candidate) && candidate.get_vote_key() == Some(*vote_key)
    }

    /// Returns whether a bond would suffice to elect `candidate`, because its key has signed a recent checkpoint.
    fn is_recently_ready(&self, candidate: &Candidate) -> bool {
        let last_ready_term = candidate.get_vote_key().and_then(|key| self.get_key_record(&key).last_ready_term);
        !candidate.is_jailed && last_ready_term.is_some_and(|term| term.next() >= self.open_term.term)
    }

    /// Returns whether the signals hold a quorum of the open term's set once `proposer` has signalled.
    fn has_quorum_with(&self, governance: &Governance, proposer: SeatIndex) -> bool {
        let set = &self.validator_set;
        let signalling_seats = governance.signalling_keys.iter().filter_map(|vote_key| set.find_seat(vote_key));
        set.is_quorum(set.sum_stake(BTreeSet::from_iter(signalling_seats.chain([proposer]))))
    }

    /// Returns whether the next set is elected, and `schedule` lets it run the version.
    fn is_switch_due(&self, schedule: VersionSchedule) -> bool {
        self.elected_term > self.open_term.term && self.elected_term >= schedule.term
    }

    /// See [`crate::Ledger::find_proposer_restrictions`]. `child_height` is the height of the restricted proposals.
    pub(crate) fn find_proposer_restrictions(
        &self,
        governance: &Governance,
        child_height: Height,
        max_versions: &BTreeMap<BlsPublicKey, u16>,
    ) -> Option<ProposerRestrictions> {
        // Release 0.3.0 signals version 3 without deferring, so only a later version is restricted.
        let schedule = governance.state.schedule.filter(|schedule| {
            !governance.get_rules().counts_next_set_signals
                && ProtocolRules::for_version(schedule.version).counts_next_set_signals
        })?;
        let seats = (0..).map(SeatIndex).zip(self.validator_set.get_seats());
        let mut restrictions = ProposerRestrictions::default();
        if !self.is_switch_due(schedule) || !self.list_keys_blocking_signal(governance, max_versions).is_empty() {
            let indices = seats.map(|(index, _)| index);
            restrictions.deferring_seats = indices.filter(|index| self.has_quorum_with(governance, *index)).collect();
        } else if child_height == self.chain.parameters.get_last_height(self.open_term.term) {
            let outdated_seats = seats.filter(|(_, seat)| is_outdated(max_versions, &seat.vote_key, schedule));
            restrictions.skipped_seats = outdated_seats.map(|(index, _)| index).collect();
        }
        Some(restrictions)
    }

    /// Returns whether the block of `template` must omit its signal, although no key blocks it.
    pub(crate) fn must_defer_signal(&self, governance: &Governance, template: &BlockTemplate) -> bool {
        let schedule = governance.state.schedule.filter(|_| !governance.get_rules().counts_next_set_signals);
        let Some(schedule) = schedule else { return false };
        if self.has_quorum_with(governance, template.proposer) {
            return !self.is_switch_due(schedule);
        }
        // Otherwise the seats that have deferred might never propose after an election. One of them now replaces this
        // signal. The hash keeps that exchange from having the period of the proposers' order.
        let is_last_block = template.parent.height.next() == self.chain.parameters.get_last_height(self.open_term.term);
        // A backup that has withdrawn there can have its next turn before the seat that should replace its signal.
        let root = &self.open_term.root;
        let has_withdrawn = root.proposer == template.proposer && root.extension_hash == Hash::ZERO;
        has_withdrawn || (is_last_block && template.parent.hash.0[0].is_multiple_of(2))
    }

    /// See [`crate::Ledger::list_keys_blocking_signal`].
    pub(crate) fn list_keys_blocking_signal(
        &self,
        governance: &Governance,
        max_versions: &BTreeMap<BlsPublicKey, u16>,
    ) -> Vec<BlsPublicKey> {
        let schedule = governance.state.schedule.filter(|_| !governance.get_rules().counts_next_set_signals);
        let Some(schedule) = schedule else { return Vec::new() };
        let is_outdated = |key: &BlsPublicKey| is_outdated(max_versions, key, schedule);
        let seats = self.elected_set.get_seats();
        let seated_keys: BTreeMap<_, _> =
            self.get_owners(&self.elected_set).into_iter().zip(seats.iter().map(|seat| seat.vote_key)).collect();
        let lowest_seat_stake = seats.iter().map(|seat| seat.stake).min().unwrap_or_default();

        let known_sets = [&self.validator_set, &self.elected_set];
        let known_keys = known_sets.iter().flat_map(|set| set.get_seats()).map(|seat| seat.vote_key);
        let mut outdated_keys: BTreeSet<_> = known_keys.filter(is_outdated).collect();
        let (mut outdated_stakes, mut upgraded_stakes) = (Vec::new(), Vec::new());
        for candidate in self.candidates.iter() {
            let seated_key = seated_keys.get(&candidate.owner).copied();
            let unseated_key = candidate.get_vote_key().filter(|key| Some(*key) != seated_key);
            let (is_contender, is_removed) =
                (self.settings.is_electable(candidate), governance.is_removed(&candidate.owner));
            if !seated_key.iter().chain(&unseated_key).any(is_outdated) {
                upgraded_stakes.extend((is_contender && !is_removed).then_some(candidate.stake));
            } else if (is_contender || self.is_recently_ready(candidate)) && (seated_key.is_some() || !is_removed) {
                // A standby can bond enough for a seat in the last block before the election.
                outdated_stakes.push(candidate.stake.max(lowest_seat_stake));
                outdated_keys.extend(unseated_key.filter(is_outdated));
            }
        }

        // The signals of the current set are no proof, because a faulty seat can signal a version that it lacks.
        let has_upgraded_quorum = |set: &ValidatorSet| {
            let upgraded_seats = set.get_seats().iter().filter(|seat| !is_outdated(&seat.vote_key));
            set.is_quorum(Stake(upgraded_seats.map(|seat| seat.stake.0).sum()))
        };
        let is_safe = known_sets.iter().all(|set| has_upgraded_quorum(set))
            && has_quorum_in_every_set(self.settings.limits.seat_count.into(), &outdated_stakes, upgraded_stakes);
        if is_safe { Vec::new() } else { outdated_keys.into_iter().collect() }
    }
}

fn is_outdated(max_versions: &BTreeMap<BlsPublicKey, u16>, vote_key: &BlsPublicKey, schedule: VersionSchedule) -> bool {
    max_versions.get(vote_key).is_none_or(|version| *version < schedule.version)
}

/// Returns whether the candidates with `upgraded_stakes` hold a quorum of every set of `seat_count` candidates, or of all
/// if they are fewer. The worst set has all outdated candidates, and the smallest upgraded stakes in its other seats.
fn has_quorum_in_every_set(seat_count: usize, outdated_stakes: &[Stake], mut upgraded_stakes: Vec<Stake>) -> bool {
    upgraded_stakes.sort_unstable();
    upgraded_stakes.truncate(seat_count.saturating_sub(outdated_stakes.len()));
    is_quorum_without(&[outdated_stakes, &upgraded_stakes].concat(), outdated_stakes.len())
}

/// Returns whether a set that is elected with `stakes` has a quorum without its first `absent_count` seats.
fn is_quorum_without(stakes: &[Stake], absent_count: usize) -> bool {
    let weight_cap = compute_weight_cap(stakes);
    let sum_weights =
        |stakes: &[Stake]| stakes.iter().try_fold(Stake(0), |sum, stake| sum.checked_add(weight_cap.min(*stake)));
    let weights = sum_weights(&stakes[absent_count..]).zip(sum_weights(stakes));
    weights.is_some_and(|(present_weight, total_weight)| is_quorum(present_weight, total_weight))
}

#[cfg(test)]
mod tests {
    use super::*;

    const CANDIDATE_COUNT: usize = 7;
    const STAKES: [u64; 3] = [1000, 1700, 9000];

    #[test]
    fn worst_set_decides_like_an_enumeration_of_all_sets() {
        let mut result_counts = [0; 2];
        for combination in 0..STAKES.len().pow(CANDIDATE_COUNT as u32) {
            let stakes: [Stake; CANDIDATE_COUNT] =
                std::array::from_fn(|index| Stake(STAKES[combination / STAKES.len().pow(index as u32) % STAKES.len()]));
            for (seat_count, outdated_count) in
                (3..=7).flat_map(|seat_count| (0..=3).map(move |count| (seat_count, count)))
            {
                let mut masks = (0..1_u32 << CANDIDATE_COUNT).filter(|mask| mask.count_ones() as usize == seat_count);
                let expected = masks.all(|mask| {
                    let members = (0..CANDIDATE_COUNT).filter(|index| mask >> index & 1 == 1);
                    let absent_count = members.clone().filter(|index| *index < outdated_count).count();
                    is_quorum_without(&Vec::from_iter(members.map(|index| stakes[index])), absent_count)
                });
                let (outdated, upgraded) = stakes.split_at(outdated_count);
                let actual = has_quorum_in_every_set(seat_count, outdated, upgraded.into());
                assert_eq!(actual, expected, "{seat_count} seats, {outdated:?}, {upgraded:?}");
                result_counts[usize::from(expected)] += 1;
            }
        }
        assert!(result_counts.iter().all(|count| *count > 1000), "{result_counts:?}");
    }
}
