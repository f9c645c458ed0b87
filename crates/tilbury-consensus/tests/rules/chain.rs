//! Blocks, signatures and quorums of a chain with seven equal seats, in which term 1 starts after height 10.
//!
//! The order of round 1 is 1, 4, 0, 3, 6, 2, 5, and each later round adds one to every seat. Five seats are a quorum,
//! and three are a third.

use std::sync::{Arc, LazyLock};

use tilbury_consensus::*;
use tilbury_types::fixtures::{build_genesis, derive_vote_key, sign_as_validators};
use tilbury_types::*;

pub(crate) const SEAT_COUNT: usize = 7;
pub(crate) const SLOT_MS: u64 = 750;
pub(crate) const T_MS: u64 = 325;
pub(crate) const GENESIS_TIME_MS: u64 = 1_000_000;
pub(crate) const ROOT_HEIGHT: usize = 10;
/// The signers of scripted quorums. The node under test has seat 0 or 4, unless it only proposes.
pub(crate) const SIGNERS: [usize; 5] = [1, 2, 3, 5, 6];

pub(crate) static GENESIS: LazyLock<Genesis> = LazyLock::new(|| {
    let parameters = ChainParameters::new(GENESIS_TIME_MS, SEAT_COUNT as u16);
    build_genesis(ChainParameters { epoch_length: 8, switch_delay: 2, ..parameters }, &[Stake(1); SEAT_COUNT], 0).0
});
pub(crate) static SET: LazyLock<Arc<ValidatorSet>> = LazyLock::new(|| Arc::new(GENESIS.build_validator_set().unwrap()));
pub(crate) static CHAIN_ID: LazyLock<ChainId> = LazyLock::new(|| GENESIS.compute_chain_id());

/// A block, with shorthands for the statements about it.
#[derive(Clone, Debug)]
pub(crate) struct TestBlock(pub(crate) Arc<Block>);

impl TestBlock {
    pub(crate) fn from_genesis() -> Self {
        let header = GENESIS.build_header();
        Self(Arc::new(Block {
            header,
            attestations: vec![],
            body: Body::default(),
            proposer_signature: BlsSignature::ZERO,
        }))
    }

    pub(crate) fn get_id(&self) -> BlockId {
        self.0.header.compute_id()
    }

    /// Returns a copy with `edit` applied, and with roots that match.
    pub(crate) fn edit_block(&self, edit: impl FnOnce(&mut Block)) -> Self {
        let mut block = Block::clone(&self.0);
        edit(&mut block);
        block.header.body_root = block.body.compute_root();
        block.header.attestations_root = compute_attestations_root(&block.attestations);
        Self(Arc::new(block))
    }

    /// Returns a child by `proposer` in the next slot.
    pub(crate) fn build_child(&self, proposer: usize, attestations: &[Attestation]) -> Self {
        let parent = self.get_id();
        self.edit_block(|block| {
            let (header, proposer) = (&block.header, SeatIndex(proposer as u16));
            let (height, slot, protocol_version) = (header.height.next(), header.slot.next(), PROTOCOL_VERSION_2);
            block.header = Header {
                protocol_version,
                height,
                slot,
                parent_hash: parent.hash,
                source: parent,
                proposer,
                ..header.clone()
            };
            (block.attestations, block.body) = (attestations.to_vec(), Body::default());
        })
    }

    /// Returns another block with the same parent and proposer.
    pub(crate) fn build_rival(&self) -> Self {
        self.edit_block(|block| block.header.receipts_root.0[0] ^= 1)
    }

    pub(crate) fn get_term(&self) -> Term {
        GENESIS.parameters.get_term(self.0.header.height)
    }

    /// Returns the content of a statement about this block in `round` of its term.
    pub(crate) fn in_round(&self, round: u64) -> RoundBlock {
        RoundBlock { term: self.get_term(), round: Round(round), block: self.get_id() }
    }

    /// Returns the vote for this block from its parent, in the parent's term.
    pub(crate) fn to_vote(&self) -> Vote {
        let source = BlockId { height: Height(self.0.header.height.0 - 1), hash: self.0.header.parent_hash };
        Vote { term: GENESIS.parameters.get_term(source.height), source, target: self.get_id() }
    }

    pub(crate) fn to_commit(&self) -> CommitVote {
        CommitVote { term: self.get_term(), block: self.get_id() }
    }

    pub(crate) fn to_certificate(&self, round: u64) -> Quorum {
        sign_quorum(Claim::Certificate(self.in_round(round)))
    }

    pub(crate) fn to_decision(&self, round: u64) -> Quorum {
        sign_quorum(Claim::Decision(self.in_round(round)))
    }

    /// Returns the attestation that justifies this block and finalizes its parent.
    pub(crate) fn to_attestation(&self) -> Attestation {
        sign_attestation(self.to_vote())
    }

    /// Returns the proposal of this block by its proposer.
    pub(crate) fn to_proposal(&self, round: u64, certificate: Option<Quorum>) -> Proposal {
        let (content, proposer) = (self.in_round(round), self.0.header.proposer);
        let signature = sign_statement(proposer.0.into(), Statement::RoundProposal(content)).signature;
        Proposal { content, proposer, signature, block: Some(self.0.clone()), certificate }
    }
}

/// Returns the blocks from the genesis block up to `height`. Block `h` is proposed in round `h` by its first seat, and
/// records the attestation that finalizes `h - 2`.
pub(crate) fn build_chain(height: usize) -> Vec<TestBlock> {
    let mut chain = vec![TestBlock::from_genesis()];
    for height in 1..=height {
        let attestations = Vec::from_iter((height > 2).then(|| chain[height - 1].to_attestation()));
        chain.push(chain[height - 1].build_child(height % SEAT_COUNT, &attestations));
    }
    chain
}

pub(crate) fn sign_statement(seat: usize, statement: Statement) -> StatementSignature {
    StatementSignature { statement, signature: derive_vote_key(seat).sign(&statement.to_message(&CHAIN_ID)) }
}

pub(crate) fn sign_quorum(claim: Claim) -> Quorum {
    Quorum { claim, signature: sign_as_validators(&CHAIN_ID, &SET, &claim.to_statement(), SIGNERS) }
}

pub(crate) fn sign_attestation(vote: Vote) -> Attestation {
    Attestation { vote, signature: sign_quorum(Claim::Attestation(vote)).signature }
}

/// Returns the tip of a node that has finalized `chain[height]` with `proof`.
pub(crate) fn build_tip(
    chain: &[TestBlock],
    height: usize,
    proof: Option<FinalityProof>,
    initial: LagState,
) -> FinalizedTip {
    let mut tip = FinalizedTip { proof, lag_state: initial, ..FinalizedTip::from_genesis(&GENESIS).unwrap() };
    for TestBlock(block) in &chain[1..=height] {
        let (header, root) = (&block.header, tip.root_header.as_ref().unwrap());
        if header.protocol_version == PROTOCOL_VERSION_2 {
            tip.lag_state =
                tip.lag_state.apply_block(&GENESIS.parameters, root, header.height, &block.attestations).unwrap();
        }
        if header.height == GENESIS.parameters.get_last_height(GENESIS.parameters.get_term(header.height)) {
            (tip.root_header, tip.previous_validator_set) = (Some(header.clone()), Some(SET.clone()));
        }
        tip.history.append(merkle::hash_history_leaf(&header.parent_hash));
        tip.header = header.clone();
    }
    tip
}

/// Returns the proof of `chain[height]`, by the attestation of its child.
pub(crate) fn build_proof(chain: &[TestBlock], height: usize) -> Option<FinalityProof> {
    let certificate = FinalityCertificate::from_attestation(&chain[height + 1].to_attestation())?;
    Some(FinalityProof { header: chain[height].0.header.clone(), certificate, ancestor: None })
}
