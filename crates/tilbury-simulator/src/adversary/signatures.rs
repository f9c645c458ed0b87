//! The acks, locks, votes and checkpoint signatures of scripted validators.

use rand::RngExt;
use tilbury_consensus::{Message, SignedVote, SlotTimeout};
use tilbury_types::{
    Ack, BlockId, Checkpoint, CheckpointSignature, CommitVote, Operation, Slot, Statement, Term, Vote,
};

use super::Delivery;
use crate::Strategy::{self, Collude, ColludeAndForge, Equivocate};
use crate::checks::CheckResult;
use crate::keys::{get_vote_key, sign_statement};
use crate::simulation::Simulation;

impl Simulation<'_, '_> {
    /// Makes each validator with one of `strategies` send its signature of `statement`.
    pub(super) fn send_signatures(
        &mut self,
        strategies: &[Strategy],
        statement: Statement,
        delivery: &Delivery,
    ) -> CheckResult {
        for validator in self.adversary.list_validators(strategies) {
            let is_invalid =
                self.adversary.strategies[&validator] == ColludeAndForge && self.random.random_ratio(1, 200);
            let signature = sign_statement(&self.chain_id, &statement, vec![validator; 1 + usize::from(is_invalid)]);
            let signer = self.adversary.signers.entry(validator).or_default();
            let (message, is_allowed) = match statement {
                Statement::Ack(ack) => (Message::Ack { ack, signature, is_held: true }, true),
                Statement::Vote(vote) => {
                    (Message::Vote(SignedVote { vote, signature }), signer.record_vote(&vote).is_ok())
                }
                Statement::Commit(commit) => {
                    (Message::Commit { commit, signature }, signer.record_commit(&commit).is_ok())
                }
                _ => unreachable!("no consensus message carries {statement:?}"),
            };
            if is_allowed || self.adversary.strategies.get(&validator) != Some(&Collude) {
                self.deliver_message(validator, message, delivery)?;
            }
        }
        Ok(())
    }

    /// Returns the vote for `block` in `term`, with the source that its header declares if the block is valid.
    pub(super) fn build_vote(&self, term: Term, block: BlockId) -> Vote {
        let source =
            self.store.find_block(&block.hash).map_or(self.final_chain.get_tip(), |stored| stored.block.header.source);
        Vote { term, source, target: block }
    }

    /// Makes the equivocating and forging validators ack, vote and commit for `block`, whoever proposed it.
    pub(crate) fn support_block(&mut self, slot: Slot, block: BlockId) -> CheckResult {
        let parameters = self.store.parameters;
        let block_term = parameters.get_term(block.height);
        let mut statements = Vec::new();
        for term in (parameters.get_open_term(self.final_chain.get_tip().height).0..=block_term.0).map(Term) {
            statements
                .extend([Statement::Ack(Ack { term, slot, block }), Statement::Vote(self.build_vote(term, block))]);
        }
        statements.push(Statement::Commit(CommitVote { term: block_term, block }));
        for statement in statements {
            self.send_signatures(
                &[Equivocate],
                statement,
                &Delivery { recipients: (0..self.nodes.len()).collect(), arrival_delay_ms: 0 },
            )?;
            if !self.adversary.list_validators(&[ColludeAndForge]).is_empty() && self.random.random() {
                let delivery = self.draw_delivery();
                self.send_signatures(&[ColludeAndForge], statement, &delivery)?;
            }
        }
        Ok(())
    }

    /// Releases the holds of a random group in half of the slots, and claims a hold on a block that may have lost.
    pub(super) fn send_scripted_timeout(&mut self, validator: usize) -> CheckResult {
        let slot = self.store.parameters.get_slot(self.get_now_ms()).previous();
        let Some(slot) = slot.filter(|_| self.random.random()) else { return Ok(()) };
        let status = self.nodes[validator].get_process().status;
        let withheld_block = self.adversary.withheld_certificate.as_ref().map(|certificate| certificate.ack.block);
        let blocks = [None, Some(status.head), withheld_block, self.adversary.last_forged_block];
        let held_block = blocks[self.random.random_range(0..blocks.len())];
        let timeout = SlotTimeout { term: status.term, slot, decided_slot: None, held_block };
        let delivery = self.draw_delivery();
        self.deliver_message(validator, Message::SlotTimeout(timeout), &delivery)
    }

    /// Keeps `validator` ready for the next election. A forging validator also signs a root that is not final.
    pub(super) fn sign_scripted_checkpoint(&mut self, validator: usize) -> CheckResult {
        let process = self.nodes[validator].get_process();
        let (status, state) = (process.status, process.ledger.get_finalized_state());
        let mut checkpoints = vec![Checkpoint::from_root(status.term, state.get_root_header())];
        if self.adversary.strategies[&validator] == ColludeAndForge {
            let root = self.store.find_ancestor(&status.head.hash, self.store.parameters.get_last_height(status.term));
            checkpoints.extend(root.map(|root| Checkpoint::from_root(status.term.next(), &root.block.header)));
        }
        checkpoints.into_iter().try_for_each(|checkpoint| {
            let signature = sign_statement(&self.chain_id, &Statement::Checkpoint(checkpoint), [validator]);
            let vote_key = get_vote_key(validator).get_public_key();
            self.submit_operation(
                validator,
                Operation::CheckpointSignature(CheckpointSignature { checkpoint, vote_key, signature }),
            )
        })
    }
}
