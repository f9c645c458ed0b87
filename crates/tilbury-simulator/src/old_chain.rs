//! A random history of protocol version 1, and the files that it leaves on each node for the upgrade.
//!
//! It follows version 1's safety rules only. In its last slots votes are lost, proposers build rivals and recovery
//! blocks, and some attestations are known to one node or to none.

use rand::RngExt;
use rand::seq::IndexedRandom;
use tilbury_consensus::{SignerState, Version1Watermark};
use tilbury_replica::Storage;
use tilbury_storage::{StorageError, StoredBlock};
use tilbury_types::{
    Attestation, BlockId, BlockTemplate, FinalityCertificate, FinalityProof, Height, MAX_FINALITY_LAG,
    PROTOCOL_VERSION_1, QuorumSignature, SeatIndex, Slot, Statement, Vote, encode,
};

use crate::checks::{CheckResult, FinalChain, Safety};
use crate::cluster::Disk;
use crate::keys::{FaultyValidators, ValidatorMask, sign_statement};
use crate::{Random, Scenario};

/// What one node has stored.
#[derive(Clone, Default)]
struct NodeHistory {
    attestations: Vec<Attestation>,
    last_vote: Option<Vote>,
    /// Whether it alone holds its last attestation. It then learns nothing more.
    is_isolated: bool,
}

pub(crate) struct OldChain {
    /// By node.
    histories: Vec<NodeHistory>,
    /// The attestations on which the chain has continued.
    attestations: Vec<Attestation>,
    finalized_height: Height,
    justified: BlockId,
    head: BlockId,
    last_vote: Option<Vote>,
}

impl OldChain {
    /// Generates the slots of `scenario` that precede the upgrade, and shows them to `safety`.
    pub(crate) fn generate(
        scenario: &Scenario,
        safety: &mut Safety,
        faulty: &FaultyValidators,
        random: &mut Random,
    ) -> CheckResult<Self> {
        let (genesis, parameters) = (safety.chain.get_tip(), scenario.parameters);
        let histories = vec![NodeHistory::default(); scenario.list_node_validators().len()];
        let mut chain = Self {
            histories,
            attestations: Vec::new(),
            finalized_height: Height(0),
            justified: genesis,
            head: genesis,
            last_vote: None,
        };
        let slot_count = scenario.version_1_slot_count.unwrap_or(0);
        let disturbed_count = random.random_range(0..=parameters.epoch_length) * random.random_range(0..=2) / 2;
        let percentages: &[u32] = [&[30, 70, 100][..], &[30], &[70, 100]][random.random_range(0..3)];
        for slot in (1..=slot_count).map(Slot) {
            let (term, is_disturbed) =
                (parameters.get_open_term(chain.finalized_height), slot.0 + disturbed_count > slot_count);
            // A node refuses to upgrade with a higher target.
            if chain.head.height.0 + MAX_FINALITY_LAG >= parameters.get_last_height(term.next()).0 {
                break;
            }
            // The new set votes for the root's child again, in the same slot as for the next block.
            let child_vote = chain.last_vote.filter(|vote| vote.term < term && vote.source == chain.justified);
            if let Some(vote) = child_vote {
                chain.cast_votes(safety, faulty, random, Vote { term, ..vote }, 100, is_disturbed)?;
            }
            let target = chain.build_block(safety, random, slot, is_disturbed)?;
            let percentage =
                if is_disturbed { *percentages.choose(random).expect("percentages is not empty") } else { 100 };
            let vote = Vote { term: parameters.get_open_term(chain.finalized_height), source: chain.justified, target };
            chain.cast_votes(safety, faulty, random, vote, percentage, is_disturbed)?;
        }
        Ok(chain)
    }

    fn build_block(
        &mut self,
        safety: &mut Safety,
        random: &mut Random,
        slot: Slot,
        is_disturbed: bool,
    ) -> CheckResult<BlockId> {
        let branch = safety.chain.store.iterate_chain(&self.head.hash).map(|stored| stored.id);
        let parents: Vec<BlockId> = branch.take_while(|id| id.height >= self.justified.height).collect();
        let is_rival = is_disturbed && random.random_ratio(1, 4);
        let parent =
            if is_rival { *parents.choose(random).expect("the head extends the justified block") } else { self.head };
        let (source, proposer, attestations) = (self.justified, SeatIndex(0), Vec::new());
        let template =
            BlockTemplate { protocol_version: PROTOCOL_VERSION_1, parent, slot, source, proposer, attestations };
        let (block, executed) =
            safety.chain.build_block(template, Vec::new()).expect("the parent extends the final block");
        safety.observe_block(&block, &[], &executed, None)?;
        self.head = executed.id;
        Ok(executed.id)
    }

    /// Each validator casts `vote` with a probability of `percentage`, if version 1's signer allows it.
    fn cast_votes(
        &mut self,
        safety: &mut Safety,
        faulty: &FaultyValidators,
        random: &mut Random,
        vote: Vote,
        percentage: u32,
        is_disturbed: bool,
    ) -> CheckResult {
        let set = safety
            .chain
            .store
            .find_term_set(&vote.target.hash, vote.term)
            .expect("the target is above the root")
            .clone();
        let mut voters = ValidatorMask::default();
        for (node, history) in self.histories.iter_mut().enumerate().filter(|(_, history)| !history.is_isolated) {
            let is_allowed =
                history.last_vote.is_none_or(|last| (last.term, last.target.height) < (vote.term, vote.target.height));
            if random.random_ratio(percentage, 100) {
                history.attestations.clone_from(&self.attestations);
                if is_allowed && set.validators.contains(&node) {
                    (history.last_vote, voters) = (Some(vote), voters.with(node));
                }
            }
        }
        self.last_vote = Some(vote);
        safety.observe_old_vote(faulty, vote, voters)?;
        let signers = set.to_bitmap(voters.union(faulty.controlled));
        if !set.is_quorum(set.to_mask(&signers)) {
            return Ok(());
        }
        let aggregate = sign_statement(&safety.chain.chain_id, &Statement::Vote(vote), set.to_mask(&signers).iter());
        let attestation = Attestation { vote, signature: QuorumSignature { signers, aggregate } };
        if is_disturbed && random.random_ratio(1, 3) {
            let index = random.random_range(0..2 * self.histories.len());
            if let Some(history) = self.histories.get_mut(index).filter(|history| !history.is_isolated) {
                history.attestations = [&self.attestations[..], &[attestation]].concat();
                history.is_isolated = true;
            }
            return Ok(());
        }
        self.attestations.push(attestation);
        let finalized = safety.chain.find_finalized_block(&Statement::Vote(vote));
        self.finalized_height =
            finalized.map_or(self.finalized_height, |block| block.height.max(self.finalized_height));
        let opens_term = safety.chain.store.parameters.get_open_term(self.finalized_height) > vote.term;
        self.justified = finalized.filter(|_| opens_term).unwrap_or(vote.target);
        Ok(())
    }

    /// Writes what version 1 has left on the disk of `node`.
    pub(crate) fn write_files(&self, chain: &FinalChain, node: usize, disk: &mut Disk) -> Result<(), StorageError> {
        let NodeHistory { attestations, last_vote, .. } = &self.histories[node];
        let tips =
            attestations.iter().map(|attestation| attestation.vote.source).chain(last_vote.map(|vote| vote.target));
        for stored in tips.flat_map(|tip| chain.store.iterate_chain(&tip.hash)) {
            disk.append_block(&StoredBlock { block: stored.block.clone(), batches: Vec::new() })?;
        }
        disk.sync_log()?;
        for attestation in attestations {
            let (source, previous_height) = (attestation.vote.source, disk.get_finalized_height());
            let block = chain.find_finalized_block(&Statement::Vote(attestation.vote));
            let Some((block, certificate)) = block
                .zip(FinalityCertificate::from_attestation(attestation))
                .filter(|(it, _)| it.height > previous_height)
            else {
                continue;
            };
            let branch = chain.store.iterate_chain(&block.hash).map(|stored| stored.id);
            let mut ids: Vec<BlockId> = branch.take_while(|id| id.height > previous_height).collect();
            ids.reverse();
            let ancestor = (block != source).then(|| Box::new(chain.store.prove_ancestry(&source.hash, block.height)));
            let header = chain.store.get_header(&source.hash).clone();
            disk.append_finalized(&ids, &FinalityProof { header, certificate, ancestor })?;
            disk.sync_log()?;
        }
        let recorded: Vec<_> =
            attestations.iter().filter(|it| it.vote.target.height >= disk.get_finalized_height()).collect();
        disk.append_state(&encode(&(recorded, None::<()>)))?;
        disk.sync_log()?;
        let version_1_watermark = last_vote.map(|Vote { term, source, target }| Version1Watermark {
            term,
            source_height: source.height,
            target_height: target.height,
        });
        disk.write_signer_file(&encode(&SignerState { version_1_watermark, ..SignerState::default() }))
    }
}
