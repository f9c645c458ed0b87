//! Records every signature that leaves a node, and derives the certificates that anyone could assemble from them.

use std::collections::BTreeMap;
use std::rc::Rc;

use tilbury_consensus::Message;
use tilbury_types::{BlockId, Operation, Statement, Term, Vote};

use super::{CheckResult, Violation};
use crate::Trigger;
use crate::cluster::disk::DiskContent;
use crate::keys::{IndexedSet, ValidatorMask};
use crate::simulation::Simulation;

#[derive(Default)]
pub(crate) struct StatementRecord {
    /// The validators that sent each statement, and whether a certificate of it exists.
    tallies: BTreeMap<Statement, (ValidatorMask, bool)>,
    /// The slashable statements of each honest validator.
    histories: BTreeMap<usize, Vec<Statement>>,
    /// The validators whose signer went back in time, which may count as a Byzantine fault.
    forgotten_validators: ValidatorMask,
    vote_counts: BTreeMap<Term, usize>,
}

impl StatementRecord {
    /// Allows the later statements of `validator` to conflict with its earlier ones.
    pub(crate) fn forget_history(&mut self, validator: usize) {
        self.histories.remove(&validator);
        self.forgotten_validators = self.forgotten_validators.with(validator);
    }

    pub(crate) fn is_forgotten(&self, validator: usize) -> bool {
        self.forgotten_validators.contains(validator)
    }

    /// Iterates over every sent statement with its signers.
    pub(crate) fn iterate_statements(&self) -> impl Iterator<Item = (Statement, ValidatorMask)> {
        self.tallies.iter().map(|(statement, (signers, _))| (*statement, *signers))
    }
}

/// Returns the term whose set certifies `statement` and the block that it is about.
fn get_subject(statement: &Statement) -> Option<(Term, BlockId)> {
    match statement {
        Statement::Vote(vote) => Some((vote.term, vote.target)),
        Statement::Commit(commit) => Some((commit.term, commit.block)),
        Statement::Ack(ack) => Some((ack.term, ack.block)),
        _ => None,
    }
}

impl Simulation<'_, '_> {
    /// Records the signature in a `message` that the honest `node` sends.
    pub(crate) fn observe_message(&mut self, node: usize, message: &Message) -> CheckResult {
        if let Message::Proposal(block) = message {
            self.check_lag(node, block.header.height)?;
        }
        match (message, message.get_own_signature()) {
            (Message::Ack { ack, .. }, _) => self.observe_statement(node, Statement::Ack(*ack)),
            (_, Some(signed)) => self.observe_statement(node, signed.statement),
            (_, None) => Ok(()),
        }
    }

    pub(crate) fn observe_operation(&mut self, node: usize, operation: &Operation) -> CheckResult {
        match operation {
            Operation::CheckpointSignature(signed) => {
                self.observe_statement(node, Statement::Checkpoint(signed.checkpoint))
            }
            _ => Ok(()),
        }
    }

    /// Records that `node` sends its signature of `statement`.
    pub(crate) fn observe_statement(&mut self, node: usize, statement: Statement) -> CheckResult {
        let validator = self.nodes[node].validator.expect("only a validator signs");
        let (signers, is_certified) = self.statements.tallies.entry(statement).or_default();
        if signers.contains(validator) {
            return Ok(());
        }
        *signers = signers.with(validator);
        let (signers, is_certified) = (signers.union(self.adversary.get_validators()), *is_certified);
        if !self.adversary.was_controlled(validator) && !matches!(statement, Statement::Ack(_)) {
            self.check_honest_statement(validator, statement)?;
        }
        if !is_certified
            && let Some(set) = self.find_certifying_set(&statement).filter(|set| set.is_quorum(signers)).cloned()
        {
            self.record_certificate(statement, &set, signers)?;
        }
        Ok(())
    }

    pub(super) fn find_certifying_set(&self, statement: &Statement) -> Option<&Rc<IndexedSet>> {
        get_subject(statement).and_then(|(term, block)| self.store.find_term_set(&block.hash, term))
    }

    fn check_honest_statement(&mut self, validator: usize, statement: Statement) -> CheckResult {
        let history = self.statements.histories.entry(validator).or_default();
        if let Some(earlier) = history.iter().find(|earlier| earlier.conflicts_with(&statement)) {
            return Err(Violation::ConflictingStatements { validator, statements: Box::new([*earlier, statement]) });
        }
        history.push(statement);
        if let Some(missing_data) = self.find_missing_data(&self.nodes[validator].disk.content, &statement) {
            return Err(Violation::SentBeforeSync { node: validator, statement: Box::new(statement), missing_data });
        }
        match statement {
            Statement::Vote(Vote { term, .. }) => {
                let count = *self.statements.vote_counts.entry(term).and_modify(|count| *count += 1).or_insert(1);
                self.fire_trigger(Trigger::Votes { term, count });
            }
            Statement::Checkpoint(checkpoint) if !self.final_chain.contains(checkpoint.root) => {
                return Err(Violation::UnprovenFinality { node: validator, block: checkpoint.root });
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns what `statement` depends on and `disk` lacks.
    fn find_missing_data(&self, disk: &DiskContent, statement: &Statement) -> Option<&'static str> {
        let is_covered = disk.signer_state.is_some_and(|signer| signer.covers(statement));
        if !is_covered && !matches!(statement, Statement::Checkpoint(_)) {
            return Some("the watermark");
        }
        let (term, target) = get_subject(statement)?;
        let justified = if let Statement::Vote(vote) = statement { vote.source } else { target };
        let finalized_height = disk.get_finalized_height();
        let mut chain = self.store.iterate_chain(&target.hash).take_while(|stored| stored.id.height > finalized_height);
        if finalized_height < self.store.parameters.get_root_height(term) {
            Some("the finality proof of the term's root")
        } else if !chain.all(|stored| disk.blocks.contains_key(&stored.id.hash)) {
            Some("the target or one of its ancestors")
        } else if justified.height > finalized_height
            && !disk.state.attestations.iter().any(|held| (held.vote.term, held.vote.target) == (term, justified))
        {
            Some("the attestation of the justified block")
        } else {
            None
        }
    }

    fn record_certificate(&mut self, statement: Statement, set: &IndexedSet, signers: ValidatorMask) -> CheckResult {
        self.statements.tallies.entry(statement).or_default().1 = true;
        if let Some(block) = self.find_finalized_block(&statement) {
            let is_indirect = matches!(statement, Statement::Vote(vote) if vote.source != block);
            self.report.indirect_root_count += u64::from(is_indirect && !self.final_chain.contains(block));
            self.extend_final_chain(block)?;
        }
        self.serve_certificate(&statement, set, signers)?;
        self.exploit_certificate(statement, set, signers)
    }

    /// Returns the highest block that a certificate of `statement` finalizes. It does not use the product's rules.
    pub(super) fn find_finalized_block(&self, statement: &Statement) -> Option<BlockId> {
        match statement {
            Statement::Vote(vote) if vote.target.height == vote.source.height.next() => {
                let height = vote.source.height.min(self.store.parameters.get_last_height(vote.term));
                Some(self.store.find_ancestor(&vote.source.hash, height)?.id)
            }
            Statement::Commit(commit) => Some(commit.block),
            _ => None,
        }
    }
}
