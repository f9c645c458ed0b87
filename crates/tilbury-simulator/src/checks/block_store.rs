//! Every block that any node or the adversary has built, on all forks.

use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;

use tilbury_ledger::ExecutedBlock;
use tilbury_types::merkle::{MerkleTree, hash_history_leaf};
use tilbury_types::{
    AncestryProof, Batch, Block, BlockId, BlsSignature, Body, ChainParameters, Genesis, Hash, Header, Height, Receipt,
    Statement, Term, TransactionId, ValidatorSet,
};

use crate::keys::IndexedSet;

pub(crate) struct StoredBlock {
    pub(crate) id: BlockId,
    pub(crate) block: Block,
    pub(crate) batches: Vec<Arc<Batch>>,
    pub(crate) receipts: Vec<Receipt>,
    /// The transactions that it executed, in order.
    pub(crate) transaction_ids: Vec<TransactionId>,
    /// The set that a child's `validator_set_hash` names.
    pub(crate) child_set: Rc<IndexedSet>,
    /// The set that a child's `elected_set_hash` names.
    pub(crate) child_elected_set: Rc<IndexedSet>,
}

pub(crate) struct BlockStore {
    pub(crate) parameters: ChainParameters,
    blocks: HashMap<Hash, StoredBlock>,
    /// The first set and every set that an election chose on any fork, in order of appearance.
    elected_sets: Vec<Rc<IndexedSet>>,
}

impl BlockStore {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let mut store = Self { parameters: genesis.parameters, blocks: HashMap::new(), elected_sets: Vec::new() };
        let set = store.index_set(&genesis.build_validator_set().expect("the scenario has a valid first set"));
        let header = genesis.build_header();
        let id = header.compute_id();
        let block =
            Block { header, attestations: Vec::new(), body: Body::default(), proposer_signature: BlsSignature::ZERO };
        let stored = StoredBlock {
            id,
            block,
            batches: Vec::new(),
            receipts: Vec::new(),
            transaction_ids: Vec::new(),
            child_set: set.clone(),
            child_elected_set: set,
        };
        store.blocks.insert(id.hash, stored);
        store
    }

    pub(crate) fn insert_block(&mut self, block: &Block, batches: &[Arc<Batch>], executed: &ExecutedBlock) {
        let child_set = self.index_set(&executed.child_validator_set);
        let child_elected_set = self.index_set(&executed.child_elected_set);
        let (id, block, batches) = (executed.id, block.clone(), batches.to_vec());
        self.blocks.insert(
            id.hash,
            StoredBlock {
                id,
                block,
                batches,
                receipts: executed.receipts.to_vec(),
                transaction_ids: executed.receipts.iterate_transaction_ids().copied().collect(),
                child_set,
                child_elected_set,
            },
        );
    }

    fn index_set(&mut self, set: &ValidatorSet) -> Rc<IndexedSet> {
        let known = self.elected_sets.iter().find(|known| known.set.get_hash() == set.get_hash()).cloned();
        known.unwrap_or_else(|| {
            let indexed = Rc::new(IndexedSet::new(set));
            self.elected_sets.push(indexed.clone());
            indexed
        })
    }

    pub(crate) fn list_elected_sets(&self) -> &[Rc<IndexedSet>] {
        &self.elected_sets
    }

    /// Returns the valid block with `hash`.
    pub(crate) fn find_block(&self, hash: &Hash) -> Option<&StoredBlock> {
        self.blocks.get(hash)
    }

    /// Returns the block with `hash`, which must be valid.
    pub(crate) fn get_block(&self, hash: &Hash) -> &StoredBlock {
        &self.blocks[hash]
    }

    pub(crate) fn get_header(&self, hash: &Hash) -> &Header {
        &self.get_block(hash).block.header
    }

    /// Iterates from the block with `hash` down to the genesis block.
    pub(crate) fn iterate_chain(&self, hash: &Hash) -> impl Iterator<Item = &StoredBlock> + use<'_> {
        std::iter::successors(self.find_block(hash), |stored| self.find_block(&stored.block.header.parent_hash))
    }

    pub(crate) fn find_ancestor(&self, hash: &Hash, height: Height) -> Option<&StoredBlock> {
        self.iterate_chain(hash).find(|stored| stored.id.height == height)
    }

    /// Returns the set of `term` on the fork of the block with `hash`, if that fork has reached the term's root.
    pub(crate) fn find_term_set(&self, hash: &Hash, term: Term) -> Option<&Rc<IndexedSet>> {
        Some(&self.find_ancestor(hash, self.parameters.get_root_height(term))?.child_set)
    }

    /// Returns whether `validator` has proposed a block with a version signal, on any fork.
    pub(crate) fn has_signalled(&self, validator: usize) -> bool {
        let mut headers = self.blocks.values().map(|stored| &stored.block.header);
        headers.any(|header| {
            let get_proposer = |parent: &StoredBlock| parent.child_set.validators[usize::from(header.proposer.0)];
            header.extension_hash != Hash::ZERO
                && self.find_block(&header.parent_hash).map(get_proposer) == Some(validator)
        })
    }

    /// Returns the set that certifies `statement`, on the fork that it is about.
    pub(crate) fn find_certifying_set(&self, statement: &Statement) -> Option<&Rc<IndexedSet>> {
        let (term, block) = match statement {
            Statement::Vote(vote) => (vote.term, vote.source),
            Statement::Commit(commit) => (commit.term, commit.block),
            Statement::RoundAck(subject) | Statement::Lock(subject) => (subject.term, subject.block),
            _ => return None,
        };
        self.find_term_set(&block.hash, term)
    }

    /// Returns the proof that the block at `height` is an ancestor of `descendant`, which must be higher.
    pub(crate) fn prove_ancestry(&self, descendant: &Hash, height: Height) -> AncestryProof {
        let mut ancestors: Vec<&StoredBlock> = self.iterate_chain(descendant).skip(1).collect();
        ancestors.reverse();
        let history = MerkleTree::new(ancestors.iter().map(|stored| hash_history_leaf(&stored.id.hash)).collect());
        AncestryProof { header: ancestors[height.0 as usize].block.header.clone(), path: history.build_path(height.0) }
    }
}
