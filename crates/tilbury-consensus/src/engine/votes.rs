//! Casts this node's votes and counts those of its peers.

use tilbury_types::{Attestation, BlockId, BlsPublicKey, Statement, Vote};

use super::Consensus;
use crate::block_tree::Stage;
use crate::timing::InstantMs;
use crate::{Message, SignedVote, StatementSignature, VoteWatermark};

#[derive(Debug, Default)]
pub(super) struct VoterState {
    /// The vote that this node last decided on, and when. The signer may have refused it.
    pub(super) decided_vote: Option<(Vote, InstantMs)>,
    /// The last vote that the signer allowed.
    recorded_vote: Option<Vote>,
    /// The last vote that was sent, and when.
    pub(super) sent_vote: Option<(SignedVote, InstantMs)>,
    /// The block of the last decision that did not wait for the locking round.
    pub(super) fast_decision: Option<BlockId>,
}

impl Consensus {
    pub(super) fn receive_vote(&mut self, vote_key: Option<BlsPublicKey>, SignedVote { vote, signature }: SignedVote) {
        let Some(seat) = self.find_live_seat(vote.term, vote_key) else { return };
        let statement = Statement::Vote(vote);
        if self.pool_signature(vote.term, seat, &StatementSignature { statement, signature })
            && self.is_attestation_needed(&vote)
            && let Some(signature) = self.aggregate_quorum(vote.term, &statement)
        {
            self.store_attestation(Attestation { vote, signature });
        }
    }

    /// Returns the next vote on the branch of the latest decision whose block is executed.
    fn find_decided_vote(&self) -> Option<Vote> {
        let (state, justified) = (&self.terms[&self.get_voting_term()], self.get_justified());
        let mut blocks =
            state.ack_state.iterate_decisions().filter_map(|id| self.tree.resolve_commitment(id, justified));
        self.find_next_vote(blocks.find(|block| self.tree.has_reached(*block, Stage::Executed))?)
    }

    /// Returns the highest vote with a justified source and an executed target that an honest validator decided.
    fn select_vote(&self, decided_vote: Option<Vote>) -> Option<Vote> {
        let (state, justified) = (&self.terms[&self.get_voting_term()], self.get_justified());
        // Seats that include an honest one vote only for a decided block.
        let supported = state.votes.iter().filter_map(|(statement, tally)| match statement {
            Statement::Vote(vote) if vote.target.height > justified.height && state.is_blocking_stake(tally.stake) => {
                Some(vote.target)
            }
            _ => None,
        });
        let restored_entries = self.tree.iter().filter(|entry| entry.is_restored);
        let voted_before_restart = restored_entries.map(|entry| entry.id).filter(|block| {
            self.build_vote(*block)
                .is_some_and(|vote| Some(VoteWatermark::from_vote(&vote)) == self.signer.vote_watermark)
        });
        let blocks = [justified].into_iter().chain(voted_before_restart).chain(supported);
        let executed_blocks = blocks.filter(|block| self.tree.has_reached(*block, Stage::Executed));
        let votes = executed_blocks.filter_map(|block| self.find_next_vote(block)).chain(decided_vote);
        votes
            .filter(|vote| self.signer.vote_watermark.is_none_or(|watermark| watermark.allows(vote)))
            .max_by_key(|vote| vote.target.height)
    }

    /// Records the next vote in the signer. [`Self::release_vote`] follows once it is on disk.
    pub(super) fn cast_vote(&mut self) {
        if !self.is_signing() || self.terms[&self.get_voting_term()].own_seat.is_none() {
            return;
        }
        let decided_vote = self.find_decided_vote();
        if decided_vote != self.voter.decided_vote.map(|(vote, _)| vote) {
            self.voter.decided_vote = decided_vote.map(|vote| (vote, self.clock.get_now()));
        }
        let Some(vote) = self.select_vote(decided_vote) else { return };
        if self.voter.recorded_vote != Some(vote) && self.signer.record_vote(&vote).is_ok() {
            self.voter.recorded_vote = Some(vote);
            self.counters.fast_vote_count += u64::from(self.voter.fast_decision >= Some(vote.target));
            self.store_branch(vote.target);
            self.tree.get_entry_mut(vote.target).expect("the target is an executed block").has_own_vote = true;
            self.sign_after_write(Statement::Vote(vote));
        }
    }

    pub(super) fn release_vote(&mut self, signed: SignedVote) {
        self.counters.vote_count += 1;
        self.voter.sent_vote = Some((signed, self.clock.get_now()));
        self.broadcast_message(Message::Vote(signed));
        self.receive_vote(self.own_key, signed);
    }
}
