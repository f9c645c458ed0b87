//! The acks, locks, votes and checkpoint signatures of scripted validators.

use rand::RngExt;
use rand::seq::SliceRandom;
use tilbury_consensus::{AckCertificate, Message, SignedVote};
use tilbury_types::{
    Ack, BlockId, Checkpoint, CheckpointSignature, CommitVote, Operation, QuorumSignature, Slot, Statement, Term, Vote,
};

use crate::Strategy::{self, Collude, ColludeAndForge, Equivocate};
use crate::checks::CheckResult;
use crate::keys::{IndexedSet, ValidatorMask, get_vote_key, sign_statement};
use crate::simulation::Simulation;

/// Who receives a message of the adversary, and how late.
struct Delivery {
    recipients: Vec<usize>,
    hold_ms: u64,
}

impl Simulation<'_, '_> {
    /// Returns a delivery to no honest node, one, a random share or all. Byzantine nodes always receive it.
    fn draw_delivery(&mut self) -> Delivery {
        let (controlled_nodes, mut recipients): (Vec<usize>, Vec<usize>) =
            (0..self.nodes.len()).partition(|node| self.is_controlled(*node));
        recipients.shuffle(&mut self.random);
        let node_count = recipients.len();
        recipients.truncate(match self.random.random_range(0..8) {
            0 | 1 => 0,
            2 => 1,
            3..6 => self.random.random_range(1..=node_count.div_ceil(2)),
            6 => self.random.random_range(1..=node_count),
            _ => node_count,
        });
        recipients.sort_unstable();
        recipients.extend(controlled_nodes);
        Delivery { recipients, hold_ms: self.draw_hold_ms() }
    }

    /// Makes each validator with one of `strategies` send its signature of `statement`.
    fn send_signatures(&mut self, strategies: &[Strategy], statement: Statement, delivery: &Delivery) -> CheckResult {
        for validator in self.adversary.list_validators(strategies) {
            let signature = sign_statement(&self.chain_id, &statement, [validator]);
            let signer = self.adversary.signers.entry(validator).or_default();
            let (message, is_allowed) = match statement {
                Statement::Ack(ack) => (Message::Ack { ack, signature }, true),
                Statement::Vote(vote) => {
                    (Message::Vote(SignedVote { vote, signature }), signer.record_vote(&vote).is_ok())
                }
                Statement::Commit(commit) => {
                    (Message::Commit { commit, signature }, signer.record_commit(&commit).is_ok())
                }
                _ => unreachable!("no consensus message carries {statement:?}"),
            };
            if is_allowed || self.adversary.strategies.get(&validator) != Some(&Collude) {
                self.send_to_subset(validator, &delivery.recipients, message, delivery.hold_ms)?;
            }
        }
        Ok(())
    }

    /// Returns the vote for `block` in `term`, with the source that its header declares if the block is valid.
    fn build_vote(&self, term: Term, block: BlockId) -> Vote {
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
                &Delivery { recipients: (0..self.nodes.len()).collect(), hold_ms: 0 },
            )?;
            if !self.adversary.list_validators(&[ColludeAndForge]).is_empty() && self.random.random() {
                let delivery = self.draw_delivery();
                self.send_signatures(&[ColludeAndForge], statement, &delivery)?;
            }
        }
        Ok(())
    }

    /// Lets the colluders choose who learns, and when, of a certificate that their signatures would complete.
    pub(crate) fn exploit_certificate(
        &mut self,
        statement: Statement,
        set: &IndexedSet,
        signers: ValidatorMask,
    ) -> CheckResult {
        const COLLUSION: &[Strategy] = &[Collude, ColludeAndForge];
        let colluders = self.adversary.list_validators(COLLUSION);
        if colluders.is_empty() {
            return Ok(());
        }
        let delivery = self.draw_delivery();
        self.send_signatures(COLLUSION, statement, &delivery)?;
        let Statement::Ack(ack) = statement else { return Ok(()) };
        let bitmap = set.to_bitmap(signers);
        let aggregate = sign_statement(&self.chain_id, &statement, set.to_mask(&bitmap).iter());
        let lock = Message::Lock(AckCertificate { ack, signature: QuorumSignature { signers: bitmap, aggregate } });
        if self.random.random() {
            let delivery = self.draw_delivery();
            for validator in colluders {
                self.send_to_subset(validator, &delivery.recipients, lock.clone(), delivery.hold_ms)?;
            }
        }
        if self.random.random_ratio(1, 3) {
            let delivery = self.draw_delivery();
            self.send_signatures(COLLUSION, Statement::Vote(self.build_vote(ack.term, ack.block)), &delivery)?;
        }
        Ok(())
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
