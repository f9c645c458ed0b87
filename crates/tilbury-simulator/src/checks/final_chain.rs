//! The reference chain: every block that a certificate could prove final, whether or not a node holds it.

use std::rc::Rc;
use std::sync::Arc;

use tilbury_ledger::{ExecutedBlock, Ledger, StakingView};
use tilbury_types::{
    Block, BlockId, BlockTemplate, ChainId, Checkpoint, CheckpointSignature, FinalityProof, Genesis, Height,
    LATEST_PROTOCOL_VERSION, Operation, ProtocolRules, Statement, Term,
};

use super::balances::check_balances;
use super::block_store::BlockStore;
use super::compound_rules::CompoundRules;
use super::turnover::check_turnover;
use super::violation::{CheckResult, Violation};
use crate::Report;
use crate::keys::{IndexedSet, get_vote_key, sign_statement};

pub(crate) struct FinalChain {
    pub(crate) chain_id: ChainId,
    /// The blocks of all forks.
    pub(crate) store: BlockStore,
    /// The final block of each height.
    blocks: Vec<BlockId>,
    ledger: Ledger,
    compound_rules: CompoundRules,
    /// Whether the chain started with protocol version 1.
    pub(super) is_upgraded: bool,
}

impl FinalChain {
    /// `ledger` is at the genesis block.
    pub(crate) fn new(genesis: &Genesis, ledger: Ledger) -> Self {
        Self {
            chain_id: genesis.compute_chain_id(),
            store: BlockStore::new(genesis),
            blocks: vec![genesis.build_header().compute_id()],
            is_upgraded: !ledger.get_finalized_state().get_lag_state().is_lag_rule_active,
            ledger,
            compound_rules: CompoundRules::default(),
        }
    }

    pub(crate) fn get_tip(&self) -> BlockId {
        self.blocks[self.blocks.len() - 1]
    }

    pub(crate) fn contains(&self, block: BlockId) -> bool {
        self.blocks.get(block.height.0 as usize) == Some(&block)
    }

    pub(crate) fn get_staking_view(&self) -> Arc<StakingView> {
        self.ledger.get_staking_view()
    }

    /// Returns the set of `term`, or the latest elected set if that election is not final.
    pub(crate) fn get_set(&self, term: Term) -> &Rc<IndexedSet> {
        let height = self.store.parameters.get_election_height(term).previous().unwrap_or_default();
        let block = self.blocks[height.min(self.get_tip().height).0 as usize];
        &self.store.get_block(&block.hash).child_elected_set
    }

    /// Returns the checkpoint of `term`, whose root must be final.
    pub(super) fn build_checkpoint(&self, term: Term) -> Checkpoint {
        let root = self.blocks[self.store.parameters.get_root_height(term).0 as usize];
        Checkpoint::from_root(term, self.store.get_header(&root.hash))
    }

    /// Returns whether the next block could hold the signature of `checkpoint` by `validator`.
    pub(super) fn accepts_checkpoint_signature(&self, checkpoint: Checkpoint, validator: usize) -> bool {
        let signature = sign_statement(&self.chain_id, &Statement::Checkpoint(checkpoint), [validator]);
        let signed = CheckpointSignature { checkpoint, vote_key: get_vote_key(validator).get_public_key(), signature };
        self.ledger.get_finalized_state().check_operation(&Operation::CheckpointSignature(signed)).is_ok()
    }

    /// Returns whether the final root of `term` is a block from before an upgrade.
    pub(crate) fn is_transition_term(&self, term: Term) -> bool {
        let root = self.blocks.get(self.store.parameters.get_root_height(term).0 as usize);
        self.is_upgraded && root.is_some_and(|root| !self.store.get_header(&root.hash).get_rules().has_rounds)
    }

    /// Returns the terms whose sets propose or finalize the blocks within `distance` of the final block.
    pub(crate) fn list_nearby_terms(&self, distance: u64) -> [Term; 2] {
        let height = self.get_tip().height.0;
        [height.saturating_sub(distance), height + distance].map(|it| self.store.parameters.get_open_term(Height(it)))
    }

    /// Returns the sets of [`Self::list_nearby_terms`].
    pub(crate) fn list_nearby_sets(&self, distance: u64) -> [&Rc<IndexedSet>; 2] {
        self.list_nearby_terms(distance).map(|term| self.get_set(term))
    }

    /// Returns the highest block that a certificate of `statement` finalizes. It does not use the product's rules.
    pub(crate) fn find_finalized_block(&self, statement: &Statement) -> Option<BlockId> {
        match statement {
            Statement::Vote(vote) if vote.target.height == vote.source.height.next() => {
                let height = vote.source.height.min(self.store.parameters.get_last_height(vote.term));
                Some(self.store.find_ancestor(&vote.source.hash, height)?.id)
            }
            Statement::Commit(commit) => Some(commit.block),
            _ => None,
        }
    }

    /// Makes `block` and its ancestors final.
    pub(crate) fn finalize_block(&mut self, block: BlockId) -> CheckResult {
        let chain = self.store.iterate_chain(&block.hash).map(|stored| stored.id);
        let new_blocks: Vec<BlockId> = chain.take_while(|id| !self.contains(*id)).collect();
        for id in new_blocks.into_iter().rev() {
            if let Some(rival) = self.blocks.get(id.height.0 as usize) {
                return Err(Violation::ConflictingFinality(*rival, id));
            }
            let (stored, parent_state) = (self.store.get_block(&id.hash), self.ledger.get_finalized_state());
            self.ledger.execute_block(&stored.block, &stored.batches).expect("another ledger has executed the block");
            self.ledger.finalize(&id.hash).expect("the block is executed");
            let state = self.ledger.get_finalized_state();
            if !state.get_governance().assets.iter().map(|asset| asset.supply).eq(state.compute_supplies()) {
                return Err(Violation::SupplyChanged(id.height));
            }
            if stored.block.header.get_rules().has_compound_transactions {
                let time_s = self.store.parameters.get_slot_start_ms(stored.block.header.slot) / 1000;
                self.compound_rules.check_block(stored, time_s, &state)?;
                check_balances([&parent_state, &state], &stored.receipts)?;
                if id.height.next().0.is_multiple_of(self.store.parameters.epoch_length) {
                    check_turnover(&state.get_staking_view())?;
                }
            }
            self.blocks.push(id);
        }
        Ok(())
    }

    /// Builds a block without batches. Returns `None` if it would be invalid, or would not extend the final block.
    pub(crate) fn build_block(
        &self,
        template: BlockTemplate,
        operations: Vec<Operation>,
    ) -> Option<(Block, Arc<ExecutedBlock>)> {
        let mut ledger = self.ledger.clone();
        let branch: Vec<_> =
            self.store.iterate_chain(&template.parent.hash).take_while(|it| !self.contains(it.id)).collect();
        branch
            .into_iter()
            .rev()
            .try_for_each(|stored| ledger.execute_block(&stored.block, &stored.batches).map(drop))
            .ok()?;
        ledger.build_block(template, operations, &[]).ok()
    }

    /// Checks that the block of a `proof` from `node` is final, and that the proof shows it.
    pub(crate) fn check_proof(&self, node: usize, proof: &FinalityProof) -> CheckResult {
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
        match self.contains(block) && is_signed && has_ancestry && is_within_term {
            true => Ok(()),
            false => Err(Violation::UnprovenFinality { node, block }),
        }
    }

    pub(super) fn add_figures(&self, report: &mut Report) {
        self.compound_rules.add_figures(report);
        let tip = self.get_tip();
        let count_swaps = |term| {
            let [old, new] = [term - 1, term].map(|term| &self.get_set(Term(term)).validators);
            new.iter().filter(|validator| !old.contains(validator)).count() as u64
        };
        (report.slot_count, report.block_count) = (self.store.get_header(&tip.hash).slot.0, tip.height.0);
        let versions = self.store.iterate_chain(&tip.hash).map(|stored| stored.block.header.protocol_version);
        let versions = Vec::from_iter(versions.filter(|version| ProtocolRules::for_version(*version).has_rounds));
        let first_version = versions.iter().min();
        for version in &versions {
            report.latest_version_block_count += u64::from(*version == LATEST_PROTOCOL_VERSION);
            report.switched_block_count += u64::from(Some(version) > first_version);
        }
        report.handoff_count = self.store.parameters.get_open_term(tip.height).0;
        report.swap_count = (1..=report.handoff_count).map(count_swaps).sum();
        let count_seats = |term| self.get_set(Term(term)).validators.len();
        report.resize_count =
            (1..=report.handoff_count).filter(|term| count_seats(*term) != count_seats(term - 1)).count() as u64;
        report.jailed_count = self.get_staking_view().candidates.iter().filter(|it| it.is_jailed).count() as u64;
    }
}
