//! A driver for one node, with a minimal ledger and a disk that loses unsynced writes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tilbury_consensus::{
    Consensus, DurableState, Effect, FinalizedTip, PersistId, RestoredState, SignatureScheme, SignerState,
    VerificationKey,
};
use tilbury_types::fixtures::{build_genesis, build_validator_set};
use tilbury_types::merkle::{MerkleFrontier, hash_history_leaf};
use tilbury_types::{
    Block, BlockTemplate, BlsPublicKey, BlsSecretKey, BlsSignature, Body, ChainParameters, Domain, FinalityProof,
    Genesis, Hash, Header, Height, Operation, Stake, Term, ValidatorSet, compute_attestations_root, hash_bytes,
};

/// A linear, forgeable scheme: a signature is the product of the key and the message hash.
pub(crate) struct LinearScheme;

fn read_number(bytes: &[u8]) -> u128 {
    u128::from_le_bytes(bytes[..16].try_into().unwrap())
}

fn to_signature(number: u128) -> BlsSignature {
    let mut signature = BlsSignature::ZERO;
    signature.0[..16].copy_from_slice(&number.to_le_bytes());
    signature
}

fn sign_with_keys<'a>(vote_keys: impl Iterator<Item = &'a BlsPublicKey>, message: &[u8]) -> BlsSignature {
    let key_sum = vote_keys.fold(0_u128, |sum, key| sum.wrapping_add(read_number(&key.0)));
    to_signature(key_sum.wrapping_mul(read_number(&hash_bytes(Domain::Statement, &[message]).0) | 1))
}

impl SignatureScheme for LinearScheme {
    fn sign(&self, secret_key: &BlsSecretKey, message: &[u8]) -> BlsSignature {
        sign_with_keys([&secret_key.get_public_key()].into_iter(), message)
    }

    fn aggregate(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        signatures.iter().map(|signature| read_number(&signature.0)).reduce(u128::wrapping_add).map(to_signature)
    }

    fn verify(&self, message: &[u8], signature: &BlsSignature, signers: &[VerificationKey<'_>]) -> bool {
        *signature == sign_with_keys(signers.iter().map(|signer| signer.vote_key), message)
    }
}

/// A chain whose terms alternate between two sets that differ in their last `swap_count` seats.
pub(crate) struct Chain {
    pub(crate) genesis: Genesis,
    pub(crate) parameters: ChainParameters,
    sets: [Arc<ValidatorSet>; 2],
}

impl Chain {
    pub(crate) fn new(parameters: ChainParameters, stakes: &[Stake], swap_count: usize) -> Self {
        let build_set = |shift: usize| {
            let get_key_index = |seat| if seat + swap_count >= stakes.len() { seat + shift } else { seat };
            Arc::new(build_validator_set((0..stakes.len()).map(|seat| (get_key_index(seat), stakes[seat]))))
        };
        Self {
            genesis: build_genesis(parameters, stakes, 0).0,
            parameters,
            sets: [build_set(0), build_set(swap_count)],
        }
    }

    pub(crate) fn get_set(&self, term: Term) -> Arc<ValidatorSet> {
        self.sets[term.0 as usize % 2].clone()
    }

    pub(crate) fn get_elected_set(&self, height: Height) -> Arc<ValidatorSet> {
        self.get_set(self.parameters.get_elected_term(height))
    }
}

/// What a node has synced to disk.
#[derive(Clone)]
pub(crate) struct Disk {
    pub(crate) blocks: BTreeMap<Hash, Arc<Block>>,
    /// The final headers, indexed by height.
    pub(crate) headers: Vec<Header>,
    pub(crate) proof: Option<FinalityProof>,
    state: DurableState,
    pub(crate) signer_state: Option<SignerState>,
}

pub(crate) fn build_frontier(headers: &[Header]) -> MerkleFrontier {
    let mut frontier = MerkleFrontier::default();
    headers.iter().for_each(|header| frontier.append(hash_history_leaf(&header.compute_hash())));
    frontier
}

impl Disk {
    pub(crate) fn new(chain: &Chain) -> Self {
        Self {
            blocks: BTreeMap::new(),
            headers: vec![chain.genesis.build_header()],
            proof: None,
            state: DurableState::default(),
            signer_state: Some(SignerState::default()),
        }
    }

    pub(crate) fn build_tip(&self, chain: &Chain) -> FinalizedTip {
        let (header, ancestors) = self.headers.split_last().unwrap();
        let term = chain.parameters.get_open_term(header.height);
        FinalizedTip {
            header: header.clone(),
            proof: self.proof.clone(),
            lag_state: Default::default(),
            history: build_frontier(ancestors),
            child_validator_set: chain.get_set(term),
            previous_validator_set: term.previous().map(|term| chain.get_set(term)),
            child_elected_set: chain.get_elected_set(header.height.next()),
            root_header: Some(self.headers[chain.parameters.get_root_height(term).0 as usize].clone()),
        }
    }

    pub(crate) fn restore_state(&self, chain: &Chain) -> RestoredState {
        let blocks = self.blocks.values().cloned().collect();
        RestoredState { tip: self.build_tip(chain), blocks, state: self.state.clone(), signer_state: self.signer_state }
    }

    /// Applies an [`Effect::Persist`] or an [`Effect::Finalize`]. Returns the ID to answer with.
    pub(crate) fn apply_write(&mut self, write: Effect) -> Option<PersistId> {
        match write {
            Effect::Persist { id, blocks, state, signer_state } => {
                self.blocks.extend(blocks.into_iter().map(|block| (block.header.compute_hash(), block)));
                self.state = state.unwrap_or_else(|| self.state.clone());
                self.signer_state = signer_state.or(self.signer_state);
                Some(id)
            }
            Effect::Finalize { blocks, proof } => {
                for id in blocks {
                    let header = self.blocks[&id.hash].header.clone();
                    assert_eq!(header.parent_hash, self.headers.last().unwrap().compute_hash());
                    self.headers.push(header);
                }
                assert_eq!(self.headers.last(), Some(proof.get_proven_header()));
                self.proof = Some(proof);
                None
            }
            _ => unreachable!("{write:?} is not a write"),
        }
    }
}

/// A running process.
pub(crate) struct Process {
    pub(crate) consensus: Consensus,
    pub(crate) unsynced_writes: VecDeque<Effect>,
}

/// Builds a block on `ancestors`, which holds the history tree that ends at the template's parent.
pub(crate) fn build_block(
    chain: &Chain,
    ancestors: &MerkleFrontier,
    template: BlockTemplate,
    operations: Vec<Operation>,
) -> Block {
    let (height, body) = (template.parent.height.next(), Body { batch_digests: Vec::new(), operations });
    let header = Header {
        height,
        slot: template.slot,
        parent_hash: template.parent.hash,
        source: template.source,
        proposer: template.proposer,
        body_root: body.compute_root(),
        history_root: ancestors.compute_root(),
        validator_set_hash: chain.get_set(chain.parameters.get_term(height)).get_hash(),
        elected_set_hash: chain.get_elected_set(height).get_hash(),
        attestations_root: compute_attestations_root(&template.attestations),
        ..chain.genesis.build_header()
    };
    Block { header, attestations: template.attestations, body, proposer_signature: BlsSignature::ZERO }
}
