//! The reference chain: every block that a certificate could prove final, whether or not a node holds it.

use std::collections::HashMap;

use tilbury_ledger::Ledger;
use tilbury_types::{Allocation, BlockId, FinalityProof, Genesis, Hash, Height};

use super::{CheckResult, Violation};
use crate::keys::sign_statement;
use crate::simulation::Simulation;

pub(crate) struct FinalChain {
    /// By height: the final block, and a ledger that has finalized it. Restarts and syncs copy these ledgers.
    blocks: Vec<BlockId>,
    ledgers: Vec<Ledger>,
    /// The height of the first final block that names each batch.
    batch_heights: HashMap<Hash, Height>,
}

impl FinalChain {
    pub(crate) fn new(genesis: &Genesis, allocations: &[Allocation]) -> Self {
        let ledger = Ledger::from_genesis(genesis, allocations).expect("the scenario has a valid genesis");
        Self { blocks: vec![genesis.build_header().compute_id()], ledgers: vec![ledger], batch_heights: HashMap::new() }
    }

    pub(crate) fn get_tip(&self) -> BlockId {
        self.blocks[self.blocks.len() - 1]
    }

    pub(crate) fn get_block(&self, height: Height) -> BlockId {
        self.blocks[height.0 as usize]
    }

    /// Returns the blocks from `first_height` to `last_height`, or none if the range is empty or not final.
    pub(crate) fn get_blocks(&self, first_height: Height, last_height: Height) -> &[BlockId] {
        self.blocks.get(first_height.0 as usize..=last_height.0 as usize).unwrap_or_default()
    }

    pub(crate) fn contains(&self, block: BlockId) -> bool {
        self.blocks.get(block.height.0 as usize) == Some(&block)
    }

    pub(crate) fn get_ledger(&self, height: Height) -> &Ledger {
        &self.ledgers[height.0 as usize]
    }

    pub(crate) fn find_batch_height(&self, digest: &Hash) -> Option<Height> {
        self.batch_heights.get(digest).copied()
    }
}

impl Simulation<'_, '_> {
    /// Makes `block` and its ancestors final.
    pub(super) fn extend_final_chain(&mut self, block: BlockId) -> CheckResult {
        let chain = self.store.iterate_chain(&block.hash).map(|stored| stored.id);
        let new_blocks: Vec<BlockId> = chain.take_while(|id| !self.final_chain.contains(*id)).collect();
        for id in new_blocks.into_iter().rev() {
            if id.height <= self.final_chain.get_tip().height {
                return Err(Violation::ConflictingFinality(self.final_chain.get_block(id.height), id));
            }
            self.append_final_block(id)?;
        }
        Ok(())
    }

    fn append_final_block(&mut self, id: BlockId) -> CheckResult {
        let block = &self.store.get_block(&id.hash).block;
        let mut ledger = self.final_chain.get_ledger(self.final_chain.get_tip().height).clone();
        let batches = self.store.get_batches(&block.body.batch_digests);
        ledger.execute_block(block, &batches).expect("another ledger has built the block");
        ledger.finalize(&id.hash).expect("the block is executed");
        let expected_supplies = self.genesis.assets.iter().map(|asset| asset.supply);
        if !expected_supplies.eq(ledger.get_finalized_state().compute_supplies()) {
            return Err(Violation::SupplyChanged(id.height));
        }
        if !block.body.operations.is_empty() {
            let staking = ledger.get_staking_view();
            for (validator, registration) in self.genesis.validators.iter().enumerate() {
                let is_jailed =
                    staking.find_candidate(&registration.owner).is_some_and(|candidate| candidate.is_jailed);
                if is_jailed && !self.adversary.was_controlled(validator) && !self.statements.is_forgotten(validator) {
                    return Err(Violation::HonestValidatorJailed(validator));
                }
            }
        }
        for digest in &block.body.batch_digests {
            self.final_chain.batch_heights.entry(*digest).or_insert(id.height);
        }
        self.final_chain.blocks.push(id);
        self.final_chain.ledgers.push(ledger);
        Ok(())
    }

    /// Checks that the block of a node's `proof` is final, and that the proof shows it.
    pub(crate) fn check_node_proof(&self, node: usize, proof: &FinalityProof) -> CheckResult {
        let (block, certified) = (proof.get_proven_header().compute_id(), proof.header.compute_id());
        let (term, statement, signature) = proof.certificate.to_statement(&self.store.parameters, certified);
        let is_signed = self.store.find_term_set(&certified.hash, term).is_some_and(|set| {
            let signers = set.to_mask(&signature.signers);
            set.is_quorum(signers) && signature.aggregate == sign_statement(&self.chain_id, &statement, signers.iter())
        });
        let has_ancestry = proof.ancestor.as_ref().is_none_or(|ancestry| {
            block.height < certified.height && **ancestry == self.store.prove_ancestry(&certified.hash, block.height)
        });
        let is_within_term = block.height <= self.store.parameters.get_last_height(term);
        match self.final_chain.contains(block) && is_signed && has_ancestry && is_within_term {
            true => Ok(()),
            false => Err(Violation::UnprovenFinality { node, block }),
        }
    }
}
