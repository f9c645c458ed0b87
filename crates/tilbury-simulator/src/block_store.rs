//! Every block that any node or the adversary has built, on all forks.

use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;

use tilbury_ledger::ExecutedBlock;
use tilbury_types::merkle::{MerkleTree, hash_history_leaf};
use tilbury_types::{
    AncestryProof, Batch, Block, BlockId, BlsSignature, Body, ChainParameters, Genesis, Hash, Header, Height, Term,
    ValidatorSet,
};

use crate::keys::IndexedSet;

pub(crate) struct StoredBlock {
    pub(crate) id: BlockId,
    /// The block, without its proposer's signature.
    pub(crate) block: Block,
    /// The set that a child's `validator_set_hash` names.
    pub(crate) child_set: Rc<IndexedSet>,
    /// The set that a child's `elected_set_hash` names.
    pub(crate) child_elected_set: Rc<IndexedSet>,
}

pub(crate) struct BlockStore {
    pub(crate) parameters: ChainParameters,
    blocks: HashMap<Hash, StoredBlock>,
    sets: HashMap<Hash, Rc<IndexedSet>>,
    batches: HashMap<Hash, Arc<Batch>>,
}

impl BlockStore {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let mut store = Self {
            parameters: genesis.parameters,
            blocks: HashMap::new(),
            sets: HashMap::new(),
            batches: HashMap::new(),
        };
        let set = store.index_set(&genesis.build_validator_set().expect("the scenario has a valid first set"));
        let header = genesis.build_header();
        let id = header.compute_id();
        let block =
            Block { header, attestations: Vec::new(), body: Body::default(), proposer_signature: BlsSignature::ZERO };
        store.blocks.insert(id.hash, StoredBlock { id, block, child_set: set.clone(), child_elected_set: set });
        store
    }

    pub(crate) fn insert_block(&mut self, block: Block, executed: &ExecutedBlock) -> &StoredBlock {
        let child_set = self.index_set(&executed.child_validator_set);
        let child_elected_set = self.index_set(&executed.child_elected_set);
        self.blocks.entry(executed.id.hash).or_insert(StoredBlock {
            id: executed.id,
            block,
            child_set,
            child_elected_set,
        })
    }

    fn index_set(&mut self, set: &ValidatorSet) -> Rc<IndexedSet> {
        self.sets.entry(set.get_hash()).or_insert_with(|| Rc::new(IndexedSet::new(set))).clone()
    }

    pub(crate) fn insert_batch(&mut self, batch: Arc<Batch>) {
        self.batches.insert(batch.get_digest(), batch);
    }

    pub(crate) fn get_batches(&self, digests: &[Hash]) -> Vec<Arc<Batch>> {
        digests.iter().map(|digest| self.batches[digest].clone()).collect()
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

    /// Returns the proof that the block at `height` is an ancestor of `descendant`, which must be higher.
    pub(crate) fn prove_ancestry(&self, descendant: &Hash, height: Height) -> AncestryProof {
        let mut ancestors: Vec<&StoredBlock> = self.iterate_chain(descendant).skip(1).collect();
        ancestors.reverse();
        let history = MerkleTree::new(ancestors.iter().map(|stored| hash_history_leaf(&stored.id.hash)).collect());
        AncestryProof { header: ancestors[height.0 as usize].block.header.clone(), path: history.build_path(height.0) }
    }
}
