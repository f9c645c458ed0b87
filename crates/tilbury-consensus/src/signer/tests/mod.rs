//! Unit tests of the signer, and the statements that they share.

mod component;
mod grants;
mod leases;
mod network;
mod rule;
mod witness;

use tilbury_types::fixtures::derive_vote_key;
use tilbury_types::{
    BlockId, BlsPublicKey, ChainId, CommitVote, Hash, Height, Round, RoundBlock, Seat, Stake, Statement, Term,
    ValidatorSet, Vote,
};

use super::RoundWatermark;
use crate::StatementSignature;

const CHAIN_ID: ChainId = ChainId([9; 32]);

/// `branch` distinguishes the blocks of one height.
fn build_block(height: u64, branch: u8) -> BlockId {
    BlockId { height: Height(height), hash: Hash([branch; 32]) }
}

fn build_vote(term: u64, source_height: u64, source_branch: u8, target_branch: u8) -> Statement {
    let (source, target) = (build_block(source_height, source_branch), build_block(source_height + 1, target_branch));
    Statement::Vote(Vote { term: Term(term), source, target })
}

fn build_commit(term: u64, height: u64, branch: u8) -> Statement {
    Statement::Commit(CommitVote { term: Term(term), block: build_block(height, branch) })
}

fn build_subject(term: u64, round: u64, branch: u8) -> RoundBlock {
    RoundBlock { term: Term(term), round: Round(round), block: build_block(5, branch) }
}

fn build_round(term: u64, round: u64) -> RoundWatermark {
    RoundWatermark { term: Term(term), round: Round(round) }
}

fn get_vote_key(seat_index: usize) -> BlsPublicKey {
    derive_vote_key(seat_index).get_public_key()
}

fn sign_statement(seat_index: usize, statement: Statement) -> StatementSignature {
    StatementSignature { statement, signature: derive_vote_key(seat_index).sign(&statement.to_message(&CHAIN_ID)) }
}

/// Returns a set of four equal seats.
fn build_set() -> ValidatorSet {
    build_equal_set(4)
}

fn build_equal_set(seat_count: usize) -> ValidatorSet {
    ValidatorSet::new((0..seat_count).map(|index| Seat { vote_key: get_vote_key(index), stake: Stake(1) }).collect())
        .unwrap()
}
