//! Records every signature that leaves a node, and checks the statements of each honest key against each other.

use std::collections::BTreeMap;

use tilbury_types::{BlockId, Round, Statement, Term, Vote};

use super::violation::{CheckResult, Violation};
use crate::keys::ValidatorMask;

#[derive(Default)]
struct Tally {
    signers: ValidatorMask,
    is_certified: bool,
}

/// What one honest validator has signed.
#[derive(Default)]
struct History {
    /// Votes, commits and checkpoints.
    statements: Vec<Statement>,
    /// The votes from before the upgrade. A later term may vote for other blocks at their heights.
    old_votes: Vec<Statement>,
    /// Proposals, acks and locks, which can conflict only within their round.
    rounds: BTreeMap<(Term, Round), Vec<Statement>>,
}

#[derive(Default)]
pub(crate) struct StatementRecord {
    tallies: BTreeMap<Statement, Tally>,
    histories: BTreeMap<usize, History>,
    /// The validators whose signer went back in time, which counts as a Byzantine fault.
    forgotten_validators: ValidatorMask,
}

/// Returns whether an honest validator must not sign both statements. That includes pairs that are not slashable.
fn is_forbidden_pair(first: &Statement, second: &Statement) -> bool {
    match (first, second) {
        (Statement::Lock(lock), Statement::RoundAck(other) | Statement::Lock(other))
        | (Statement::RoundAck(other), Statement::Lock(lock)) => {
            (lock.term, lock.round) == (other.term, other.round) && lock.block != other.block
        }
        (Statement::Vote(one), Statement::Vote(other)) if one.target.height == other.target.height => {
            (one.source, one.target) != (other.source, other.target)
        }
        _ => first.conflicts_in_version_2(second),
    }
}

impl StatementRecord {
    /// Allows the later statements of `validator` to conflict with its earlier ones.
    pub(crate) fn forget_history(&mut self, validator: usize) {
        self.histories.remove(&validator);
        self.forgotten_validators = self.forgotten_validators.with(validator);
    }

    pub(super) fn get_forgotten_validators(&self) -> ValidatorMask {
        self.forgotten_validators
    }

    /// Iterates over every sent statement with its signers.
    pub(crate) fn iterate_statements(&self) -> impl Iterator<Item = (Statement, ValidatorMask)> {
        self.tallies.iter().map(|(statement, tally)| (*statement, tally.signers))
    }

    /// Returns whether the sent votes and the Byzantine keys can form an attestation whose target is `block`.
    pub(super) fn has_attestation(&self, block: BlockId) -> bool {
        let is_for_block = |statement: &Statement| matches!(statement, Statement::Vote(vote) if vote.target == block);
        self.tallies.iter().any(|(statement, tally)| tally.is_certified && is_for_block(statement))
    }

    pub(super) fn has_sent(&self, validator: usize, statement: &Statement) -> bool {
        self.tallies.get(statement).is_some_and(|tally| tally.signers.contains(validator))
    }

    /// Adds `validator` to the signers of `statement`, and returns them unless it was among them.
    pub(super) fn insert_signer(&mut self, statement: Statement, validator: usize) -> Option<ValidatorMask> {
        let Tally { signers, .. } = self.tallies.entry(statement).or_default();
        (!signers.contains(validator)).then(|| {
            *signers = signers.with(validator);
            *signers
        })
    }

    /// Records the `vote` of `validator` under protocol version 1.
    pub(super) fn insert_old_vote(&mut self, validator: usize, vote: Vote) {
        self.insert_signer(Statement::Vote(vote), validator);
        self.histories.entry(validator).or_default().old_votes.push(Statement::Vote(vote));
    }

    /// Records that a certificate of the sent `statement` exists. Returns whether that is new.
    pub(super) fn mark_certified(&mut self, statement: Statement) -> bool {
        !std::mem::replace(&mut self.tallies.entry(statement).or_default().is_certified, true)
    }

    /// Checks a new `statement` of the honest `validator` against its earlier ones.
    pub(super) fn check_history(&mut self, validator: usize, statement: Statement) -> CheckResult {
        let history = self.histories.entry(validator).or_default();
        let old_conflict = history.old_votes.iter().find(|vote| vote.conflicts_in_version_2(&statement));
        let earlier_statements = match statement {
            Statement::RoundProposal(subject) | Statement::RoundAck(subject) | Statement::Lock(subject) => {
                history.rounds.entry((subject.term, subject.round)).or_default()
            }
            _ => &mut history.statements,
        };
        if let Some(earlier) =
            old_conflict.or(earlier_statements.iter().find(|earlier| is_forbidden_pair(earlier, &statement)))
        {
            return Err(Violation::ConflictingStatements { validator, statements: Box::new([*earlier, statement]) });
        }
        earlier_statements.push(statement);
        Ok(())
    }
}
