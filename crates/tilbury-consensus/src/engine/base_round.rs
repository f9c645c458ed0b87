//! The first round of a transition term, whose root is a version 1 block.
//!
//! It has no proposal, timeout or lock. Each validator acks its *base*, the highest version 1 block that it knows as
//! justified, and again whenever that changes. The signer refuses a base below the source of its last version 1 vote,
//! so the first certificate extends every block that version 1 can have finalized.

use tilbury_types::{BlockId, Header, Height, Term};

use crate::blocks::{BlockTree, Branch, Demand, Need};
use crate::quorum::Quorum;
use crate::verification::Verified;

/// It exists only during such a round.
#[derive(Debug)]
pub(crate) struct BaseRound {
    term: Term,
    root: BlockId,
    justification: Option<Verified<Quorum>>,
}

impl BaseRound {
    /// Returns the first round of `term` if that is a transition term.
    pub(crate) fn new(tree: &BlockTree, term: Term, root: &Header) -> Option<Self> {
        tree.is_transition_root(root).then(|| Self { term, root: root.compute_id(), justification: None })
    }

    pub(crate) fn get_justification(&self) -> Option<&Verified<Quorum>> {
        self.justification.as_ref()
    }

    /// Records an attestation of the round's term whose target is an executed version 1 block above the base.
    pub(crate) fn record_justification(&mut self, justification: Verified<Quorum>) {
        self.justification = Some(justification);
    }

    /// Returns the highest justified block. It can be above the term's last height.
    fn find_justified_block(&self, tree: &BlockTree) -> BlockId {
        let target = self.justification.iter().map(|quorum| quorum.claim.get_block());
        let target = target.filter(|target| tree.get_branch(*target) != Branch::Rejected);
        target.chain([self.root]).fold(tree.get_finalized(), BlockId::max)
    }

    pub(crate) fn get_base_height(&self, tree: &BlockTree) -> Height {
        self.find_justified_block(tree).height
    }

    /// Returns the block to ack. There is none after a sync to a version 2 block, because a certificate then exists.
    pub(crate) fn find_base(&self, tree: &BlockTree) -> Option<BlockId> {
        let justified = self.find_justified_block(tree);
        let base = tree.find_ancestor(justified, justified.height.min(tree.parameters.get_last_height(self.term)))?;
        (tree.is_executed(justified) && tree.is_version_1_block(base)).then_some(base)
    }

    pub(crate) fn get_need(&self, tree: &BlockTree) -> Need {
        Need::new(self.find_justified_block(tree), Demand::Execute)
    }
}
