//! Lets a validator that is behind skip the transaction signatures of a block that a quorum has voted for.
//!
//! No honest validator votes for a block whose signatures it has not verified. So an attestation proves that those of
//! its target are valid. A certificate or a decision proves nothing of the kind, because seats ack a block before they
//! check it. See `journal/skipped-signatures.md`.

use std::collections::BTreeSet;

use tilbury_types::mutation::{self, Mutation};
use tilbury_types::{BlockId, Statement};

use super::Consensus;
use crate::blocks::Entry;
use crate::interface::Effect;
use crate::quorum::Claim;

/// Returns the block whose signatures are valid if a quorum has signed `claim`.
fn find_verified_block(claim: &Claim) -> Option<BlockId> {
    match claim {
        Claim::Attestation(vote) => Some(vote.target),
        Claim::Certificate(ack) if mutation::is_enabled(Mutation::SkipSignaturesAfterAcks) => Some(ack.block),
        _ => None,
    }
}

impl Consensus {
    /// Waives the signature checks that are still outstanding for blocks with a verified attestation and a child.
    ///
    /// Until the child is built, a late vote still counts towards the seat's fees, and its commit vote is still useful. The
    /// next proposer does not wait for that, because the whole network waits for its first part.
    pub(super) fn skip_attested_signatures(&mut self) {
        let parents: BTreeSet<BlockId> = self.tree.iter().map(Entry::get_parent).collect();
        let held_claims = self.votes.iterate_attestations().map(|(_, quorum)| &quorum.claim);
        let verified_blocks = held_claims.chain(self.pending.iterate_claims()).filter_map(find_verified_block);
        let is_awaited = |block: &BlockId| {
            parents.contains(block)
                || (self.tree.find_entry(*block).is_some_and(Entry::is_executing)
                    && self.is_first_seat(&self.rounds.predict_next_round(*block)))
        };
        for block in Vec::from_iter(verified_blocks.filter(is_awaited)) {
            if self.tree.skip_signatures(block) {
                self.effects.push(Effect::SkipSignatures(block.hash));
            }
        }
    }

    /// Returns whether this node has verified the signatures of the block that the vote or commit vote `statement` is for.
    ///
    /// Otherwise it asks for those checks if the chain may need `statement`, which is then signed a little later.
    pub(super) fn require_verified_signatures(&mut self, statement: &Statement) -> bool {
        let (block, is_needed) = match statement {
            // The attestation that allowed the skip has finalized the source, unless it was one of the previous term.
            Statement::Vote(vote) => (vote.target, vote.source.height > self.tree.get_finalized().height),
            Statement::Commit(commit) => (commit.block, self.votes.needs_commit_certificate()),
            _ => return true,
        };
        if !self.tree.has_skipped_signatures(block) || mutation::is_enabled(Mutation::VoteWithoutSignatures) {
            return true;
        }
        if is_needed && self.tree.resume_signatures(block) {
            self.effects.push(Effect::VerifySignatures(block.hash));
        }
        false
    }
}
