//! When this node saw the events of one height, on its monotonic clock.

use std::collections::HashMap;
use std::ops::Range;

use tilbury_ledger::ExecutedBlock;
use tilbury_types::{BlsPublicKey, Round, Slot, Stake, ValidatorSet};

#[derive(Clone, Copy)]
pub(super) struct Execution {
    pub(super) time_us: u64,
    slot: Slot,
    proposer_key: BlsPublicKey,
}

#[derive(Default)]
pub(super) struct Timeline {
    /// That of the last block of this height. It is `None` for a block from sync.
    pub(super) execution: Option<Execution>,
    pub(super) ack_times_us: HashMap<BlsPublicKey, u64>,
    pub(super) vote_times_us: HashMap<BlsPublicKey, u64>,
    /// The highest round whose certificate each seat has sent, and its first arrival.
    certificate_arrivals: HashMap<BlsPublicKey, (Round, u64)>,
    /// The time from each seat's certificate to its lock. A seat sends the first at once, and the second after a write.
    /// So neither its link, its clock nor another seat affects it, whereas a vote can also wait for a quorum.
    pub(super) write_durations_us: HashMap<BlsPublicKey, u64>,
}

/// A stage between the start of a block's slot and its finality.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SlowCause {
    /// Until the block is executed.
    Proposal,
    /// From the next slot until its child is executed.
    ChildProposal,
    /// Until a quorum's votes for the child have arrived.
    Votes,
    /// Until this node has stored the result, or the whole time if this node is behind.
    LocalNode,
}

impl SlowCause {
    pub(super) const ALL: [Self; 4] = [Self::Proposal, Self::ChildProposal, Self::Votes, Self::LocalNode];

    pub(super) fn get_name(self) -> &'static str {
        match self {
            Self::Proposal => "proposal",
            Self::ChildProposal => "child_proposal",
            Self::Votes => "votes",
            Self::LocalNode => "local_node",
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Delay {
    pub(super) cause: SlowCause,
    pub(super) duration_us: u64,
    /// The proposer, or the seats whose votes were missing for half of the stage.
    pub(super) vote_keys: Vec<BlsPublicKey>,
}

impl Timeline {
    pub(super) fn record_execution(&mut self, time_us: u64, block: &ExecutedBlock) {
        let proposer = block.validator_set.get_seat(block.header.proposer);
        self.execution =
            proposer.map(|seat| Execution { time_us, slot: block.header.slot, proposer_key: seat.vote_key });
    }

    pub(super) fn record_certificate(&mut self, time_us: u64, vote_key: BlsPublicKey, round: Round) {
        if self.certificate_arrivals.get(&vote_key).is_none_or(|(held_round, _)| *held_round < round) {
            self.certificate_arrivals.insert(vote_key, (round, time_us));
        }
    }

    pub(super) fn record_lock(&mut self, time_us: u64, vote_key: BlsPublicKey, round: Round) {
        if let Some((_, certificate_us)) = self.certificate_arrivals.get(&vote_key).filter(|it| it.0 == round) {
            self.write_durations_us.entry(vote_key).or_insert(time_us.saturating_sub(*certificate_us));
        }
    }

    /// Returns when a third of the votes had arrived. A late proposal delays that too, and one early seat cannot advance it.
    pub(super) fn find_reference_time_us(&self) -> u64 {
        let mut times_us = Vec::from_iter(self.vote_times_us.values().copied());
        times_us.sort_unstable();
        times_us.get(times_us.len() / 3).copied().unwrap_or(u64::MAX)
    }

    fn find_quorum_time_us(&self, set: &ValidatorSet) -> Option<u64> {
        let votes =
            set.get_seats().iter().filter_map(|seat| Some((*self.vote_times_us.get(&seat.vote_key)?, seat.stake)));
        let (mut votes, mut total_stake) = (Vec::from_iter(votes), Stake(0));
        votes.sort_unstable();
        votes.into_iter().find_map(|(time_us, stake)| {
            total_stake.0 += stake.0;
            set.is_quorum(total_stake).then_some(time_us)
        })
    }

    /// Returns the longest stage of `period_us`, which lasts from the start of this block's slot to its finality.
    pub(super) fn find_longest_delay(
        &self,
        child: &Self,
        set: &ValidatorSet,
        period_us: Range<u64>,
        slot_us: u64,
    ) -> Delay {
        let (mut delays, mut stage_start_us) = (Vec::new(), period_us.start);
        for (cause, timeline) in [(SlowCause::Proposal, self), (SlowCause::ChildProposal, child)] {
            // If others have voted before this node has executed the block, the remainder is this node's delay.
            let executed_us =
                timeline.execution.map_or(period_us.end, |it| it.time_us).min(timeline.find_reference_time_us());
            let vote_keys = Vec::from_iter(timeline.execution.map(|it| it.proposer_key));
            delays.push(Delay { cause, duration_us: executed_us.saturating_sub(stage_start_us), vote_keys });
            stage_start_us = stage_start_us.max(executed_us).max(period_us.start + slot_us);
        }
        let quorum_us = child.find_quorum_time_us(set).unwrap_or(period_us.end).max(stage_start_us);
        let is_late =
            |key: &_| child.vote_times_us.get(key).is_none_or(|time_us| *time_us > stage_start_us.midpoint(quorum_us));
        let vote_keys = set.get_seats().iter().map(|seat| seat.vote_key).filter(is_late).collect();
        delays.push(Delay { cause: SlowCause::Votes, duration_us: quorum_us - stage_start_us, vote_keys });
        // The child's proposer had this block within the child's slot. A node that sees it only later is itself behind.
        let is_timely = self.execution.zip(child.execution).is_some_and(|(own, child)| {
            own.time_us <= period_us.start + (child.slot.0.saturating_sub(own.slot.0) + 1) * slot_us
        });
        let local_start_us = if is_timely { quorum_us } else { period_us.start };
        let local = Delay {
            cause: SlowCause::LocalNode,
            duration_us: period_us.end.saturating_sub(local_start_us),
            vote_keys: Vec::new(),
        };
        delays
            .into_iter()
            .fold(local, |longest, delay| if delay.duration_us > longest.duration_us { delay } else { longest })
    }
}

#[cfg(test)]
mod tests {
    use tilbury_types::ChainParameters;
    use tilbury_types::fixtures::build_genesis;

    use super::*;

    #[test]
    fn longest_stage_is_the_cause_and_names_its_seats() {
        let set = build_genesis(ChainParameters::new(0, 4), &[Stake(1); 4], 0).0.build_validator_set().unwrap();
        let keys = Vec::from_iter(set.get_seats().iter().map(|seat| seat.vote_key));
        let build_timeline = |proposer_index: usize, (time_us, vote_times_us): (u64, [u64; 4])| Timeline {
            execution: Some(Execution {
                time_us,
                slot: Slot(proposer_index as u64 * 2),
                proposer_key: keys[proposer_index],
            }),
            vote_times_us: keys.iter().copied().zip(vote_times_us).collect(),
            ..Timeline::default()
        };
        for (block, child, cause, duration_us, seats) in [
            ((1800, [1810; 4]), (1900, [1910; 4]), SlowCause::Proposal, 1800, 0..1),
            ((50, [60; 4]), (1900, [1910; 4]), SlowCause::ChildProposal, 1150, 1..2),
            ((50, [60; 4]), (800, [810, 810, 1900, 1950]), SlowCause::Votes, 1100, 2..4),
            ((2300, [2310; 4]), (2400, [2410; 4]), SlowCause::LocalNode, 2500, 0..0),
            ((1000, [60; 4]), (1900, [810; 4]), SlowCause::LocalNode, 1690, 0..0),
        ] {
            let actual = build_timeline(0, block).find_longest_delay(&build_timeline(1, child), &set, 0..2500, 750);
            assert_eq!(actual, Delay { cause, duration_us, vote_keys: keys[seats].into() });
        }
        let synced = Timeline::default().find_longest_delay(&Timeline::default(), &set, 0..2500, 750);
        assert_eq!(synced.cause, SlowCause::LocalNode);
    }
}
