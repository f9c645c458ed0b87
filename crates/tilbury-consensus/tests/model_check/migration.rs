//! Every base that a transition term can certify extends every block that version 1 can have finalized.
//!
//! Each validator runs version 1, with recovery blocks, until it upgrades at any moment. Any quorum may be hidden.

use tilbury_consensus::{Fence, SignerRule, Version1SignerState, Version1Watermark};
use tilbury_types::{ChainParameters, CommitVote, Hash, Height, Slot, Statement, Term, Vote, decode, encode};

use crate::block_tree::BlockTree;
use crate::quorum_model::{Layer, QuorumModel, Step};
use crate::rounds::build_subject;
use crate::transition_table::sign_statement;
use crate::votes::{build_parameters, find_final_block};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Signer {
    Version1(Option<Version1Watermark>),
    Version2(SignerRule),
}

enum Event {
    SignVersion1(Statement),
    /// The ack of a base, and the height of the justified block from which it derives.
    AckBase(Statement, Height),
}

/// Returns the rule of a process that has read the version 1 signer file with `watermark`.
pub(crate) fn upgrade_signer(watermark: Option<Version1Watermark>) -> SignerRule {
    let bytes = encode(&(watermark.map(|watermark| (watermark, Hash::ZERO)), Slot(0), None::<Fence>));
    SignerRule::new(decode::<Version1SignerState>(&bytes).unwrap().upgrade(&ChainParameters::new(0, 4)).unwrap())
}

/// The signer rule of version 1, within one term. Returns the next watermark.
fn apply_version_1_rule(watermark: Option<Version1Watermark>, statement: &Statement) -> Option<Version1Watermark> {
    let next = Version1Watermark::from_statement(statement)?;
    let Some(current) = watermark else { return Some(next) };
    match statement {
        Statement::Vote(_) => {
            (next.source_height >= current.source_height && next.target_height > current.target_height).then_some(next)
        }
        _ if next.target_height >= current.target_height => Some(next),
        _ => ((current.source_height, current.target_height) == (next.source_height, next.source_height.next()))
            .then_some(current),
    }
}

struct MigrationLayer {
    parameters: ChainParameters,
    tree: BlockTree,
}

pub(crate) fn build_model(term_length: u64) -> QuorumModel {
    QuorumModel::new(&MigrationLayer { parameters: build_parameters(term_length), tree: BlockTree::new(3, &[0]) }, 4)
}

impl Layer for MigrationLayer {
    type Signer = Signer;
    type Event = Event;

    fn create_signer(&self) -> Signer {
        Signer::Version1(None)
    }

    fn list_steps(&self) -> Vec<Step<Event>> {
        let (term, last_height) = (Term(0), self.parameters.get_last_height(Term(0)));
        let votes: Vec<_> = self.tree.iterate_links().map(|(source, target)| Vote { term, source, target }).collect();
        let mut steps = Vec::new();
        for block in self.tree.blocks.iter().copied() {
            let attestations = votes.iter().filter(|vote| vote.target == block).map(|vote| Statement::Vote(*vote));
            let premises = (block.height > Height(0)).then(|| attestations.collect::<Vec<_>>());
            let mut add_step = |event, statement| {
                steps.push(Step { event, signature: Some((term, statement)), premises: premises.clone() })
            };
            let commit = (Height(1)..=last_height)
                .contains(&block.height)
                .then_some(Statement::Commit(CommitVote { term, block }));
            for statement in
                votes.iter().filter(|vote| vote.source == block).map(|vote| Statement::Vote(*vote)).chain(commit)
            {
                add_step(Event::SignVersion1(statement), statement);
            }
            let ack = Statement::RoundAck(build_subject(1, self.tree.get_ancestor(block, last_height)));
            add_step(Event::AckBase(ack, block.height), ack);
        }
        steps
    }

    fn apply_event(&self, signer: Signer, event: &Event) -> Option<Signer> {
        match (signer, event) {
            (Signer::Version1(watermark), Event::SignVersion1(statement)) => {
                apply_version_1_rule(watermark, statement).map(|next| Signer::Version1(Some(next)))
            }
            (Signer::Version1(watermark), Event::AckBase(..)) => {
                self.apply_event(Signer::Version2(upgrade_signer(watermark)), event)
            }
            (Signer::Version2(rule), Event::AckBase(ack, base_height)) => {
                rule.check_base(Term(0), *base_height).ok()?;
                // The first round has no lock, so its acks need not be remembered.
                sign_statement(rule, ack).map(|rule| Signer::Version2(SignerRule::new(*rule.get_state())))
            }
            (Signer::Version2(_), Event::SignVersion1(_)) => None,
        }
    }

    fn are_conflicting(&self, first: &Statement, second: &Statement) -> bool {
        let final_block = find_final_block(&self.parameters, &self.tree, second);
        matches!(first, Statement::RoundAck(base) if final_block.is_some_and(|block| !self.tree.extends(base.block, block)))
    }

    fn get_goal(&self) -> Statement {
        self.list_steps().last().and_then(|step| step.signature).unwrap().1
    }
}
