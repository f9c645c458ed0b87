//! Builds, executes and stores the blocks of a generated chain.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tilbury_ledger::fixture::{SEATED_STAKE, STANDBY_STAKE, derive_owner_key};
use tilbury_ledger::{ExecutedBlock, Ledger};
use tilbury_node::{ChainWriter, StorageSection};
use tilbury_types::{
    Action, Allocation, Attestation, Batch, BatchEntry, Block, BlockId, BlockTemplate, BlsSignature, ChainId,
    ChainParameters, Checkpoint, CheckpointSignature, FinalityCertificate, FinalityProof, Genesis, Height,
    MAX_BLOCK_OPERATION_COUNT, Operation, PROTOCOL_VERSION_1, PROTOCOL_VERSION_2, ProtocolRules, QuorumSignature,
    SeatIndex, SignerBitmap, Slot, Statement, Term, Transaction, ValidatorSet, Vote, compute_allocations_hash,
    to_heartbeat_nonce,
};

use crate::candidates::Candidates;
use crate::population::{Churn, Population};
use crate::rotation::RotatingOwners;

/// Distance from a term's root to the block with the staking transactions for the next election.
const STAKING_OFFSET: u64 = 2;
/// Distance from a term's root to the block with its checkpoint signatures, which follow the keys' registration.
const CHECKPOINT_OFFSET: u64 = 3;
/// Number of further blocks for the signatures of retired keys.
const RETIRED_KEY_BLOCK_COUNT: u64 = 3;

/// What to generate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryOptions {
    /// Number of elections.
    pub epoch_count: u32,
    /// Who joins and leaves.
    pub churn: Churn,
    /// Seed of the choice of leavers and newcomers.
    pub seed: u64,
    /// Whether the last block is the last term's root. Validators can continue only there, because a term's first round
    /// needs no certificate.
    #[serde(default)]
    pub ends_at_root: bool,
}

impl HistoryOptions {
    /// Returns the height of the last final block. Unless it is a root, it holds the checkpoint signatures of the last term.
    ///
    /// Every block's slot equals its height.
    pub fn get_final_height(&self, parameters: &ChainParameters) -> Height {
        let offset = if self.ends_at_root { 0 } else { self.get_last_signature_offset() };
        Height(parameters.get_root_height(Term(self.epoch_count.into())).0 + offset)
    }

    fn get_last_signature_offset(&self) -> u64 {
        CHECKPOINT_OFFSET + if self.churn.is_rotating() { RETIRED_KEY_BLOCK_COUNT } else { 0 }
    }

    fn create_population(&self, genesis: &Genesis) -> Box<dyn Population + Sync> {
        let (parameters, chain_id, owner_count) =
            (genesis.parameters, genesis.compute_chain_id(), genesis.validators.len());
        let byzantine_count =
            if self.churn == Churn::Adversarial { usize::from(parameters.seat_count - 1) / 3 } else { 0 };
        match self.churn.is_rotating() {
            true => Box::new(RotatingOwners::new(chain_id, owner_count, byzantine_count)),
            false => Box::new(Candidates::new(self.churn, self.seed, parameters, chain_id, owner_count)),
        }
    }
}

/// Writes the chain of `genesis` to the new `data_directory`, and passes each term's set to `visit_set`, in order.
/// Returns the last vote, which validators that continue the chain must have in their signer files.
///
/// `genesis` must come from [`tilbury_ledger::fixture::GenesisBuilder`] with its default stakes.
///
/// # Errors
/// Fails if `genesis` has other stakes or too few or too many candidates, or a write fails.
pub fn write_history(
    genesis: &Genesis,
    allocations: &[Allocation],
    options: HistoryOptions,
    data_directory: &Path,
    mut visit_set: impl FnMut(&ValidatorSet),
) -> Result<Vote> {
    check_candidates(genesis)?;
    let (parameters, chain_id) = (genesis.parameters, genesis.compute_chain_id());
    let min_epoch_length = parameters.switch_delay + options.get_last_signature_offset() + 1;
    ensure!(parameters.epoch_length >= min_epoch_length, "epoch_length must be at least {min_epoch_length}");
    let (mut writer, _) = ChainWriter::open(data_directory, genesis, StorageSection::default().segment_bytes)?;
    let needs_version_2 =
        options.churn.is_rotating() || genesis.allocations_hash != compute_allocations_hash(allocations);
    let mut generator = Generator {
        parameters,
        chain_id,
        ledger: Ledger::from_genesis(genesis, allocations)?,
        population: options.create_population(genesis),
        protocol_version: if needs_version_2 { PROTOCOL_VERSION_2 } else { PROTOCOL_VERSION_1 },
        final_height: options.get_final_height(&parameters),
        set: Arc::new(genesis.build_validator_set()?),
        unrecorded_operations: Vec::new(),
        checkpoint: Checkpoint::from_root(Term(0), &genesis.build_header()),
        unrecorded_attestations: Vec::new(),
        last_link: None,
        has_heartbeats: false,
    };
    visit_set(&generator.set);

    let final_height = generator.final_height;
    let mut current = generator.build_child(genesis.build_header().compute_id())?;
    loop {
        let BuiltBlock { executed, .. } = &current;
        let (height, child) = (executed.id.height, generator.build_child(executed.id)?);
        let is_election = height == parameters.get_election_height(parameters.get_elected_term(height));
        let proof =
            (is_election || height == final_height).then(|| generator.prove_finality(executed, child.executed.id));
        let proof = proof.transpose()?;
        generator.ledger.finalize(&executed.id.hash)?;
        writer.stores.archive_block(executed, proof.as_ref())?;
        if is_election {
            if !options.churn.is_rotating() {
                check_swap_count(&parameters, executed)?;
            }
            visit_set(&executed.elected_set);
        }
        if let Some(proof) = proof.filter(|_| height == final_height) {
            generator.write_last_block(&mut writer, current, &proof)?;
            return generator.last_link.context("the last block has no child");
        }
        current = child;
    }
}

fn check_candidates(genesis: &Genesis) -> Result<()> {
    let seat_count = usize::from(genesis.parameters.seat_count);
    let allowed_counts = seat_count + usize::from(genesis.parameters.max_swap_count)..=MAX_BLOCK_OPERATION_COUNT;
    let candidate_count = genesis.validators.len();
    ensure!(
        allowed_counts.contains(&candidate_count),
        "genesis has {candidate_count} candidates, expected {allowed_counts:?}"
    );
    for (index, validator) in genesis.validators.iter().enumerate() {
        let expected_stake = if index < seat_count { SEATED_STAKE } else { STANDBY_STAKE };
        ensure!(
            validator.stake == expected_stake,
            "validator {index} has stake {}, expected {expected_stake}",
            validator.stake
        );
    }
    Ok(())
}

fn check_swap_count(parameters: &ChainParameters, block: &ExecutedBlock) -> Result<()> {
    let elected_seats = block.elected_set.get_seats().iter();
    let swap_count = elected_seats.filter(|seat| block.validator_set.find_seat(&seat.vote_key).is_none()).count();
    let expected_count = usize::from(parameters.max_swap_count);
    ensure!(
        swap_count == expected_count,
        "election at height {} swapped {swap_count} seats, expected {expected_count}",
        block.id.height
    );
    Ok(())
}

struct BuiltBlock {
    block: Block,
    executed: Arc<ExecutedBlock>,
}

struct Generator {
    parameters: ChainParameters,
    chain_id: ChainId,
    ledger: Ledger,
    population: Box<dyn Population + Sync>,
    protocol_version: u16,
    final_height: Height,
    /// The set of the next block.
    set: Arc<ValidatorSet>,
    unrecorded_operations: Vec<Operation>,
    /// The checkpoint of the latest root.
    checkpoint: Checkpoint,
    unrecorded_attestations: Vec<Attestation>,
    /// The link to the latest block from its parent.
    last_link: Option<Vote>,
    /// Whether the protocol version of the latest block has heartbeats.
    has_heartbeats: bool,
}

impl Generator {
    fn build_child(&mut self, parent: BlockId) -> Result<BuiltBlock> {
        let (height, term) = (parent.height.next(), self.checkpoint.term);
        let (slot, root_distance) = (Slot(height.0), height.0 - self.checkpoint.root.height.0);
        let batches = if root_distance == STAKING_OFFSET { self.sign_staking_batch(slot)? } else { None };
        if root_distance == CHECKPOINT_OFFSET {
            self.unrecorded_operations = self.sign_checkpoint();
        }
        if self.has_heartbeats && height.next() == self.parameters.get_heartbeat_window(term).end {
            self.unrecorded_operations.extend(self.build_heartbeats());
        }
        let operation_count = self.unrecorded_operations.len().min(MAX_BLOCK_OPERATION_COUNT);
        let operations = self.unrecorded_operations.drain(..operation_count).collect();
        let (protocol_version, proposer) = (self.protocol_version, self.population.select_proposer(&self.set, slot));
        let attestations = self.take_attestations(parent);
        let template = BlockTemplate { protocol_version, parent, slot, source: parent, proposer, attestations };
        let (block, executed) = self.ledger.build_block(template, operations, batches.as_slice())?;
        if height == self.parameters.get_last_height(term) {
            self.checkpoint = Checkpoint::from_root(term.next(), &block.header);
        }
        self.has_heartbeats = ProtocolRules::for_version(block.header.protocol_version).has_heartbeats;
        self.set = executed.child_validator_set.clone();
        self.last_link =
            Some(Vote { term: self.parameters.get_term(parent.height), source: parent, target: executed.id });
        Ok(BuiltBlock { block, executed })
    }

    /// The lag rule of version 2 needs an attestation in nearly every block. Only the last block is retained, so it has
    /// none, and the others' are unsigned.
    fn take_attestations(&mut self, parent: BlockId) -> Vec<Attestation> {
        let signed_attestations = std::mem::take(&mut self.unrecorded_attestations);
        if !ProtocolRules::for_version(self.protocol_version).has_rounds {
            return signed_attestations;
        }
        let voters = (0..self.parameters.seat_count).filter(|_| self.has_heartbeats).map(SeatIndex);
        let signers = SignerBitmap::from_signers(self.parameters.seat_count.into(), voters);
        let signature = QuorumSignature { signers, aggregate: BlsSignature::ZERO };
        let vote = self.last_link.filter(|_| parent.height.next() != self.final_height);
        Vec::from_iter(vote.map(|vote| Attestation { vote, signature }))
    }

    fn sign_staking_batch(&mut self, slot: Slot) -> Result<Option<Arc<Batch>>> {
        let time_ms = self.parameters.get_slot_start_ms(slot);
        let elapsed_ms = time_ms - self.parameters.genesis_time_ms;
        let actions = self.population.prepare_election(self.checkpoint.term, &self.set, elapsed_ms);
        let sign_action = |(owner, action)| {
            let (key, action) = (derive_owner_key(owner), Action::Staking(action));
            BatchEntry::new(&self.chain_id, Transaction::sign(&self.chain_id, &key, 0, time_ms, action))
        };
        let entries: Vec<_> = actions.into_par_iter().map(sign_action).collect::<Result<_, _>>()?;
        Ok((!entries.is_empty()).then(|| Batch::new(entries).map(Arc::new)).transpose()?)
    }

    fn sign_checkpoint(&self) -> Vec<Operation> {
        let checkpoint = self.checkpoint;
        let message = Statement::Checkpoint(checkpoint).to_message(&self.chain_id);
        let keys = self.population.list_checkpoint_keys().into_par_iter();
        keys.map(|(vote_key, key)| CheckpointSignature { checkpoint, vote_key, signature: key.sign(&message) })
            .map(Operation::CheckpointSignature)
            .collect()
    }

    /// Returns the heartbeats of the keys without a seat. They are unsigned, because their block is not retained.
    fn build_heartbeats(&self) -> Vec<Operation> {
        let (nonce, signature) = (to_heartbeat_nonce(self.checkpoint.term), BlsSignature::ZERO);
        let keys = self.population.list_checkpoint_keys().into_keys();
        keys.filter(|vote_key| self.set.find_seat(vote_key).is_none())
            .map(|vote_key| Operation::FenceNonce { nonce, vote_key, signature })
            .collect()
    }

    fn sign_as_seat(&self, set: &ValidatorSet, seat: SeatIndex, statement: &Statement) -> Result<BlsSignature> {
        let vote_key = set.get_seat(seat).context("the seat does not exist")?.vote_key;
        let key = self.population.find_key(&vote_key).context("a seated validator has departed")?;
        Ok(key.sign(&statement.to_message(&self.chain_id)))
    }

    /// Attests the link from `block` to `child` with the smallest quorum.
    fn prove_finality(&mut self, block: &ExecutedBlock, child: BlockId) -> Result<FinalityProof> {
        let vote = Vote { term: self.parameters.get_term(block.id.height), source: block.id, target: child };
        let signers: Vec<_> = (0..=self.parameters.seat_count * 2 / 3).map(SeatIndex).collect();
        let sign_vote = |seat: &SeatIndex| self.sign_as_seat(&block.validator_set, *seat, &Statement::Vote(vote));
        let signatures: Vec<_> = signers.par_iter().map(sign_vote).collect::<Result<_>>()?;
        let signature = QuorumSignature {
            signers: SignerBitmap::from_signers(self.parameters.seat_count.into(), signers),
            aggregate: BlsSignature::aggregate(&signatures)?,
        };
        let attestation = Attestation { vote, signature };
        let certificate = FinalityCertificate::from_attestation(&attestation).context("the link is not direct")?;
        self.unrecorded_attestations.push(attestation);
        Ok(FinalityProof { header: block.header.clone(), certificate, ancestor: None })
    }

    fn write_last_block(&self, writer: &mut ChainWriter, last: BuiltBlock, proof: &FinalityProof) -> Result<()> {
        let BuiltBlock { mut block, executed } = last;
        if !ProtocolRules::for_version(self.protocol_version).has_rounds {
            block.proposer_signature =
                self.sign_as_seat(&executed.validator_set, block.header.proposer, &block.to_proposal())?;
        }
        writer.stores.sync_archives()?;
        let mut snapshot_writer = writer.stores.snapshots.create_writer(executed.id.height)?;
        tilbury_node::write_snapshot_file(
            &self.ledger.take_snapshot().context("no block is final")?,
            &mut snapshot_writer,
        )?;
        snapshot_writer.publish()?;
        writer.log.reset(&block, &[], proof)?;
        Ok(writer.log.sync()?)
    }
}
