//! When a validator may skip the transaction signatures of a block, and what it then signs.

use tilbury_consensus::*;
use tilbury_types::*;

use crate::chain::*;
use crate::node::*;

/// A validator that has executed block 1, and is still checking the decided block 2, which has a batch.
struct SlowValidator {
    node: TestNode,
    block: TestBlock,
    child: TestBlock,
}

impl SlowValidator {
    fn new() -> Self {
        let chain = build_chain(2);
        let block = chain[2].edit_block(|block| block.body.batch_digests.push(Hash::ZERO));
        let child = block.build_child(3, &[]);
        let mut node = TestNode::new(0);
        node.decide_block(&chain[1]);
        node.is_held = |input| matches!(input, Input::BlockExecuted { .. });
        node.decide_block(&block);
        node.submit_input(Input::BatchesAvailable(block.get_id().hash));
        Self { node, block, child }
    }

    /// Returns the validator after it has skipped the signatures of the block, and decided the child.
    fn skip_block() -> Self {
        let mut validator = Self::new();
        validator.node.send_quorum(validator.block.to_attestation());
        validator.node.is_held = |_| false;
        validator.node.decide_block(&validator.child);
        assert_eq!(validator.count_skips(), 1);
        validator
    }

    fn finish_execution(&mut self, has_skipped_signatures: bool) {
        let (hash, child_elected_set) = (self.block.get_id().hash, SET.clone());
        self.node.submit_input(Input::BlockExecuted { hash, child_elected_set, has_skipped_signatures });
    }

    fn count_skips(&self) -> usize {
        let is_skip =
            |effect: &Effect| matches!(effect, Effect::SkipSignatures(hash) if *hash == self.block.get_id().hash);
        self.node.effects.iter().filter(|(_, effect)| is_skip(effect)).count()
    }

    fn has_resumed(&self) -> bool {
        self.node.has_effect(|effect| matches!(effect, Effect::VerifySignatures(_)))
    }

    /// Returns whether the node has signed the vote and the commit vote for the block.
    fn get_signed_votes(&self) -> [bool; 2] {
        [Statement::Vote(self.block.to_vote()), Statement::Commit(self.block.to_commit())]
            .map(|statement| self.node.has_signed(statement))
    }
}

#[test]
fn acks_locks_and_the_attestation_of_a_child_allow_no_skip() {
    let mut validator = SlowValidator::new();
    validator.node.decide_block(&validator.child);
    validator.node.send_quorum(validator.child.to_attestation());
    assert_eq!(validator.count_skips(), 0);
    validator.node.send_quorum(validator.block.to_attestation());
    assert_eq!(validator.count_skips(), 1);
}

#[test]
fn an_attestation_with_a_wrong_signature_allows_no_skip() {
    let mut validator = SlowValidator::new();
    validator.node.decide_block(&validator.child);
    let signature = validator.child.to_attestation().signature;
    validator.node.send_quorum(Attestation { vote: validator.block.to_vote(), signature });
    assert_eq!(validator.count_skips(), 0);
}

#[test]
fn a_late_validator_still_verifies_and_votes_while_the_block_has_no_child() {
    let mut validator = SlowValidator::new();
    validator.node.send_quorum(validator.block.to_attestation());
    validator.finish_execution(false);
    assert_eq!((validator.count_skips(), validator.get_signed_votes()), (0, [true; 2]));
}

#[test]
fn the_next_proposer_skips_an_attested_block_without_a_child_and_keeps_its_turn() {
    // Seat 0 is first in round 7.
    let chain = build_chain(SEAT_COUNT - 1);
    let block = chain[SEAT_COUNT - 1].edit_block(|block| block.body.batch_digests.push(Hash::ZERO));
    let mut node = TestNode::new(0);
    node.follow_chain(&chain[..SEAT_COUNT - 1]);
    node.is_held = |input| matches!(input, Input::BlockExecuted { .. });
    node.decide_block(&block);
    node.submit_input(Input::BatchesAvailable(block.get_id().hash));
    let mut validator = SlowValidator { node, child: block.build_child(0, &[]), block };
    assert_eq!(validator.count_skips(), 0);
    validator.node.send_quorum(validator.block.to_attestation());
    assert_eq!(validator.count_skips(), 1);
    validator.finish_execution(true);
    assert!(validator.node.has_effect(|effect| matches!(effect, Effect::PrepareBlock { .. })));
    assert!(!validator.node.get_status().is_yielding);
}

#[test]
fn a_skipped_block_becomes_final_without_a_vote_for_it() {
    let mut validator = SlowValidator::skip_block();
    validator.node.send_quorum(validator.child.to_attestation());
    validator.finish_execution(true);
    assert_eq!(validator.node.get_status().finalized, validator.block.get_id());
    assert_eq!((validator.get_signed_votes(), validator.has_resumed()), ([false; 2], false));
    assert!(validator.node.has_signed(Statement::Commit(validator.child.to_commit())));
}

#[test]
fn a_skipped_block_is_verified_if_the_chain_needs_its_commit_vote() {
    let mut validator = SlowValidator::skip_block();
    validator.finish_execution(true);
    assert_eq!((validator.get_signed_votes(), validator.has_resumed()), ([false; 2], true));
    validator.finish_execution(false);
    assert!(validator.node.has_signed(Statement::Commit(validator.block.to_commit())));
}
