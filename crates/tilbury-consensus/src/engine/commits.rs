//! Commit votes, which promise never to vote around a justified block, and their certificates.

use tilbury_types::{BlsPublicKey, BlsSignature, CommitVote, FinalityCertificate, FinalityProof, Height, Statement};

use super::Consensus;
use crate::block_tree::Stage;
use crate::{Effect, Message, StatementSignature, rules};

#[derive(Debug, Default)]
pub(super) struct CommitState {
    /// The last commit vote that the signer allowed.
    recorded_commit: Option<CommitVote>,
    /// The height of the last [`Effect::Committed`].
    committed_height: Height,
}

impl Consensus {
    /// Records a commit vote for the justified block in the signer. It must follow [`Self::cast_vote`], because the
    /// signer refuses a vote for a block after a commit vote for it.
    pub(super) fn cast_commit(&mut self) {
        let Some(vote) = self.iterate_counted_attestations().next_back().map(|attestation| attestation.vote) else {
            return;
        };
        let commit = CommitVote { term: vote.term, block: vote.target };
        if self.commits.recorded_commit != Some(commit)
            && self.is_signing()
            && self.terms[&vote.term].own_seat.is_some()
            && rules::is_committable(&self.parameters, &vote)
            && self.tree.has_reached(vote.target, Stage::Executed)
            && self.signer.record_commit(&commit).is_ok()
        {
            self.commits.recorded_commit = Some(commit);
            self.store_branch(vote.target);
            self.sign_after_write(Statement::Commit(commit));
        }
    }

    pub(super) fn release_commit(&mut self, commit: CommitVote, signature: BlsSignature) {
        self.broadcast_message(Message::Commit { commit, signature });
        self.receive_commit(self.own_key, commit, signature);
    }

    pub(super) fn receive_commit(
        &mut self,
        vote_key: Option<BlsPublicKey>,
        commit: CommitVote,
        signature: BlsSignature,
    ) {
        if let Some(seat) = self.find_live_seat(commit.term, vote_key) {
            let signed = StatementSignature { statement: Statement::Commit(commit), signature };
            let is_quorum = self.pool_signature(commit.term, seat, &signed);
            self.is_dirty |= is_quorum && self.is_commit_needed(&commit);
        }
    }

    /// Only gateways serve commit certificates, so validators save the pairing.
    fn is_commit_needed(&self, commit: &CommitVote) -> bool {
        self.own_key.is_none()
            && commit.block.height > self.commits.committed_height.max(self.tree.get_finalized().height)
            && commit.term == self.parameters.get_term(commit.block.height)
    }

    /// Emits the certificate of the highest executed block that has a quorum of commit votes.
    pub(super) fn report_commit(&mut self) {
        let state = self.get_open_term_state();
        let commit = state.commits.iter().rev().find_map(|(statement, tally)| match statement {
            Statement::Commit(commit) if state.set.is_quorum(tally.stake) && self.is_commit_needed(commit) => {
                self.tree.has_reached(commit.block, Stage::Executed).then_some(*commit)
            }
            _ => None,
        });
        if let Some(commit) = commit
            && let Some(signature) = self.aggregate_quorum(commit.term, &Statement::Commit(commit))
        {
            self.commits.committed_height = commit.block.height;
            self.store_branch(commit.block);
            self.flush_writes();
            let header = self.tree.get_header(commit.block).expect("the block is executed").clone();
            let certificate = FinalityCertificate::Commit(signature);
            self.effects.push(Effect::Committed(FinalityProof { header, certificate, ancestor: None }));
        }
    }
}
