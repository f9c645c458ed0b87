//! Unit and property tests of the protocol types.

mod batch_bytes;
mod compound;
mod encoding;
mod genesis;
mod merkle;
mod parameters;
mod signatures;
mod statement;
mod transaction;
mod validator_set;

use proptest::test_runner::{Config, RngSeed};
use tilbury_types::{BlockId, ChainId, Hash, Height};

const CHAIN_ID: ChainId = ChainId([7; 32]);

/// Returns a property test configuration whose `case_count` cases are the same in every run.
fn build_seeded_config(case_count: u32) -> Config {
    Config { cases: case_count, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}

/// Returns the ID of the block at `height` on the fork `fork_tag`.
fn build_block_id(fork_tag: u8, height: u64) -> BlockId {
    let mut hash = Hash([fork_tag; 32]);
    hash.0[..8].copy_from_slice(&height.to_le_bytes());
    BlockId { height: Height(height), hash }
}
