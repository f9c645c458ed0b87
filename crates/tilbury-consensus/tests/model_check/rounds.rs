//! Decided blocks lie on one branch under any ranks, timers and restarts: a validator may ack every acceptable block.

use tilbury_consensus::{SignerRule, SignerState};
use tilbury_types::{BlockId, Round, RoundBlock, Statement, Term};

use crate::block_tree::BlockTree;
use crate::quorum_model::{Layer, QuorumModel, Step};
use crate::transition_table::sign_statement;

struct RoundLayer {
    tree: BlockTree,
    round_count: u64,
}

/// Returns the model of `round_count` rounds over two branches of `max_height` blocks.
pub(crate) fn build_model(round_count: u64, max_height: u64) -> QuorumModel {
    QuorumModel::new(&RoundLayer { tree: BlockTree::new(max_height, &[0]), round_count }, 4)
}

pub(crate) fn build_subject(round: u64, block: BlockId) -> RoundBlock {
    RoundBlock { term: Term(0), round: Round(round), block }
}

impl Layer for RoundLayer {
    type Signer = SignerRule;
    /// `None` is a restart.
    type Event = Option<Statement>;

    fn create_signer(&self) -> SignerRule {
        SignerRule::new(SignerState::default())
    }

    fn list_steps(&self) -> Vec<Step<Self::Event>> {
        let build_step =
            |statement, premises| Step { event: Some(statement), signature: Some((Term(0), statement)), premises };
        let mut steps = vec![Step { event: None, signature: None, premises: None }];
        for round in 1..=self.round_count {
            for block in self.tree.blocks.iter().copied().filter(|block| block.height.0 <= round) {
                // A proposal repeats or extends a block that the previous round has certified.
                let parents = self.tree.find_parent(block).into_iter().chain([block]);
                let certificates =
                    parents.map(|parent| Statement::RoundAck(build_subject(round - 1, parent))).collect();
                let ack = Statement::RoundAck(build_subject(round, block));
                steps.push(build_step(ack, (round > 1).then_some(certificates)));
                steps.push(build_step(Statement::Lock(build_subject(round, block)), Some(vec![ack])));
            }
        }
        steps
    }

    fn apply_event(&self, signer: SignerRule, event: &Option<Statement>) -> Option<SignerRule> {
        event.map_or(Some(SignerRule::new(*signer.get_state())), |statement| sign_statement(signer, &statement))
    }

    fn are_conflicting(&self, first: &Statement, second: &Statement) -> bool {
        let find_decided =
            |statement: &Statement| if let Statement::Lock(lock) = statement { Some(lock.block) } else { None };
        self.tree.are_rivals(find_decided(first), find_decided(second))
    }

    fn get_goal(&self) -> Statement {
        self.list_steps().last().and_then(|step| step.event).unwrap()
    }
}
