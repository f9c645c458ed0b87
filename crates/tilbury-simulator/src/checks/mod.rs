//! The promises that every run must keep.

mod balances;
mod block_store;
mod bounds;
mod checkpoints;
mod compound_rules;
mod durability;
mod final_chain;
mod holds;
mod honest_clock;
mod light_clients;
mod liveness;
mod offers;
mod proposals;
mod signatures;
mod statements;
mod turnover;
mod violation;

use std::sync::Arc;

use tilbury_consensus::Status;
use tilbury_ledger::{ExecutedBlock, Ledger};
use tilbury_replica::{ChainUpdate, Warning};
use tilbury_types::{Address, Batch, Block, BlockId, Genesis, Height, Statement, Vote};

pub(crate) use self::block_store::StoredBlock;
pub(crate) use self::checkpoints::CheckpointCheck;
pub(crate) use self::final_chain::FinalChain;
use self::light_clients::LightClients;
pub(crate) use self::liveness::Liveness;
use self::proposals::ProposalRecord;
pub(crate) use self::statements::StatementRecord;
pub(crate) use self::violation::CheckResult;
pub use self::violation::Violation;
use crate::cluster::Cluster;
use crate::keys::{FaultyValidators, ValidatorMask};
use crate::{Random, Report, Scenario};

/// The checks of everything but time limits. They see what every node sends and publishes.
pub(crate) struct Safety {
    pub(crate) chain: FinalChain,
    pub(crate) statements: StatementRecord,
    light_clients: LightClients,
    proposals: ProposalRecord,
    /// The highest block that the sent locks and the Byzantine keys could decide.
    decided: BlockId,
    /// The highest target of a vote of protocol version 1.
    version_1_target_height: Option<Height>,
    /// By validator: the account that registered it.
    owners: Vec<Address>,
    indirect_root_count: u64,
}

/// What [`Safety::observe_statement`] learned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StatementNews {
    /// The validator has sent the statement before.
    Repeated,
    /// The signature is new.
    Signed,
    /// The signature is new, and is the first that makes a quorum together with the Byzantine keys.
    Certified,
}

impl Safety {
    /// `ledger` is at the genesis block.
    pub(crate) fn new(scenario: &Scenario, genesis: &Genesis, ledger: Ledger, random: Random) -> Self {
        let chain = FinalChain::new(genesis, ledger);
        Self {
            decided: chain.get_tip(),
            version_1_target_height: None,
            chain,
            statements: StatementRecord::default(),
            light_clients: LightClients::new(genesis, scenario.certificate_sample_interval, random),
            proposals: ProposalRecord::default(),
            owners: genesis.validators.iter().map(|validator| validator.owner).collect(),
            indirect_root_count: 0,
        }
    }

    /// Records a block that some ledger has executed. `honest_proposer` is its builder, if that is honest.
    pub(crate) fn observe_block(
        &mut self,
        block: &Block,
        batches: &[Arc<Batch>],
        executed: &ExecutedBlock,
        honest_proposer: Option<usize>,
    ) -> CheckResult {
        if let Some(node) = honest_proposer {
            self.proposals.check_honest_block(&self.chain, node, executed, batches)?;
        }
        if self.chain.store.find_block(&executed.id.hash).is_none() {
            self.chain.store.insert_block(block, batches, executed);
            self.proposals.record_receipts(executed);
        }
        Ok(())
    }

    /// Records that `node` sends its signature of `statement`.
    pub(crate) fn observe_statement(
        &mut self,
        cluster: &Cluster<'_>,
        faulty: &FaultyValidators,
        node: usize,
        statement: Statement,
    ) -> CheckResult<StatementNews> {
        let machine = &cluster.get_machines()[node];
        let validator = machine.validator.expect("only a validator signs");
        let Some(signers) = self.statements.insert_signer(statement, validator) else {
            return Ok(StatementNews::Repeated);
        };
        if !faulty.ever_controlled.contains(validator) {
            self.statements.check_history(validator, statement)?;
            signatures::check_vote(cluster, &self.chain.store, node, statement)?;
            durability::check_statement(&self.chain, node, &machine.hardware.disk, &statement)?;
        }
        self.certify_statement(cluster.get_now_ms(), faulty, statement, signers)
    }

    /// Records that `voters` have sent `vote` under protocol version 1.
    pub(crate) fn observe_old_vote(
        &mut self,
        faulty: &FaultyValidators,
        vote: Vote,
        voters: ValidatorMask,
    ) -> CheckResult {
        voters.iter().for_each(|validator| self.statements.insert_old_vote(validator, vote));
        self.version_1_target_height = self.version_1_target_height.max(Some(vote.target.height));
        let now_ms = self.chain.store.parameters.get_slot_start_ms(self.chain.store.get_header(&vote.target.hash).slot);
        self.certify_statement(now_ms, faulty, Statement::Vote(vote), voters).map(drop)
    }

    /// Returns whether the watermarks of protocol version 1 can still forbid a vote from the highest decided block.
    fn is_vote_forbidden_by_upgrade(&self) -> bool {
        Some(self.decided.height) <= self.version_1_target_height
    }

    /// Returns whether the upgrade from version 1 lets the validators `up` vote.
    fn can_vote_after_upgrade(&self, up: ValidatorMask) -> bool {
        !self.is_vote_forbidden_by_upgrade() && self.is_quorum_beyond_lag(up)
    }

    /// Returns whether `up` is a quorum for each decided block beyond the lag. Only the upgrade from version 1 has such
    /// blocks, and they can reach a term whose set the final chain does not know.
    pub(crate) fn is_quorum_beyond_lag(&self, up: ValidatorMask) -> bool {
        let max_height = self.chain.get_tip().height.0 + bounds::MAX_LAG;
        let mut blocks =
            self.chain.store.iterate_chain(&self.decided.hash).take_while(|it| it.id.height.0 > max_height);
        blocks.all(|stored| stored.child_set.is_quorum(up))
    }

    /// Applies what `signers` and the Byzantine keys could prove with `statement`.
    fn certify_statement(
        &mut self,
        now_ms: u64,
        faulty: &FaultyValidators,
        statement: Statement,
        signers: ValidatorMask,
    ) -> CheckResult<StatementNews> {
        let signers = signers.union(faulty.controlled);
        let set = self.chain.store.find_certifying_set(&statement).filter(|set| set.is_quorum(signers)).cloned();
        let Some(set) = set.filter(|_| self.statements.mark_certified(statement)) else {
            return Ok(StatementNews::Signed);
        };
        if let Statement::Lock(lock) = statement {
            self.record_decision(lock.block)?;
        }
        let finalized = self.chain.find_finalized_block(&statement);
        if let (Statement::Vote(vote), Some(block)) = (statement, finalized) {
            self.indirect_root_count += u64::from(vote.source != block);
        }
        if let Some(block) = finalized.filter(|block| !self.chain.contains(*block)) {
            self.chain.finalize_block(block)?;
            self.check_jailed_validators(faulty)?;
        }
        self.light_clients.serve_certificate(&self.chain, now_ms, &statement, &set, signers)?;
        Ok(StatementNews::Certified)
    }

    fn record_decision(&mut self, block: BlockId) -> CheckResult {
        let (lower, higher) = (block.min(self.decided), block.max(self.decided));
        if self.chain.store.find_ancestor(&higher.hash, lower.height).is_none_or(|ancestor| ancestor.id != lower) {
            return Err(Violation::ConflictingDecisions(self.decided, block));
        }
        self.decided = higher;
        Ok(())
    }

    fn check_jailed_validators(&self, faulty: &FaultyValidators) -> CheckResult {
        let staking = self.chain.get_staking_view();
        let exempt = faulty.ever_controlled.union(self.statements.get_forgotten_validators());
        let jailed_owners = staking.candidates.iter().filter(|candidate| candidate.is_jailed).map(|it| it.owner);
        let mut jailed = jailed_owners.filter_map(|owner| self.owners.iter().position(|other| *other == owner));
        jailed.find(|validator| !exempt.contains(*validator)).map(Violation::HonestValidatorJailed).map_or(Ok(()), Err)
    }

    /// Checks what the honest `node` shows to its clients.
    pub(crate) fn check_update(&self, cluster: &Cluster<'_>, node: usize, update: &ChainUpdate) -> CheckResult {
        let disk = &cluster.get_machines()[node].hardware.disk;
        let proof = match update {
            ChainUpdate::Executed(_) | ChainUpdate::ReplacingState => return Ok(()),
            ChainUpdate::Committed(proof) => {
                self.chain.check_proof(node, proof)?;
                return durability::check_reported_commit(node, disk, &proof.header);
            }
            ChainUpdate::Finalized(finalization) => {
                self.chain.check_proof(node, &finalization.proof)?;
                &finalization.proof
            }
            ChainUpdate::State(_, proof) => proof,
            ChainUpdate::Stored(finalization) => &finalization.proof,
        };
        durability::check_reported_block(node, disk, proof.get_proven_header())
    }

    /// Checks the `block` that the honest validator `node` accepts as valid. Returns whether it has skipped signatures.
    pub(crate) fn check_accepted_block(&self, cluster: &Cluster<'_>, node: usize, block: BlockId) -> CheckResult<bool> {
        signatures::check_accepted_block(cluster, &self.chain.store, &self.statements, node, block)
    }

    /// Checks a change of the status of the honest `node`.
    pub(crate) fn check_status(&self, node: usize, previous: &Status, status: &Status) -> CheckResult {
        let (previous_height, block) = (previous.finalized.height, status.finalized);
        if block != previous.finalized && (block.height <= previous_height || !self.chain.contains(block)) {
            return Err(Violation::FinalityRegression { node, previous_height, block });
        }
        match status.get_lag() {
            lag if lag > bounds::MAX_LAG && (status.is_lag_rule_active || !self.chain.is_upgraded) => {
                Err(Violation::LagExceeded { node, lag, finalized_height: block.height })
            }
            _ => Ok(()),
        }
    }

    /// Checks that the honest `node` does not blame an honest peer.
    pub(crate) fn check_warning(&self, node: usize, warning: &Warning) -> CheckResult {
        self.proposals.check_warning(node, warning)
    }

    /// Runs the checks of the end of a run, and adds their figures and those of the final chain to `report`.
    pub(crate) fn finish_checks(&mut self, now_ms: u64, faulty: &FaultyValidators, report: &mut Report) -> CheckResult {
        let add_byzantine_keys = |(statement, signers)| (statement, faulty.controlled.union(signers));
        let statements: Vec<_> = self.statements.iterate_statements().map(add_byzantine_keys).collect();
        self.light_clients.catch_up_offline_client(&self.chain, now_ms, &statements)?;
        report.accepted_proof_count = self.light_clients.accepted_count;
        report.refused_proof_count = self.light_clients.refused_count;
        report.indirect_root_count = self.indirect_root_count;
        self.chain.add_figures(report);
        Ok(())
    }
}
