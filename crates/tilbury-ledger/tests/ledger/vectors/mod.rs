//! Generates the files in `test-vectors/` and compares them with the committed ones.
//!
//! After a deliberate protocol change, run the tests with `UPDATE_TEST_VECTORS=1`.

mod chain;
mod compound_chain;
mod configured_chain;
mod encodings;
mod governed_chain;
mod multiproofs;
mod proofs;
mod seeded_chains;

use std::path::Path;

use borsh::BorshSerialize;
use serde_json::Value;

use crate::test_chain::TestChain;
use crate::{version_3, version_5, version_6};

fn encode_hex<T: BorshSerialize + ?Sized>(value: &T) -> String {
    hex::encode(tilbury_types::encode(value))
}

/// The files that releases wrote. No later code may replace them.
const RELEASED_FILE_NAMES: [&str; 7] = [
    "chain.json",
    "chain-version-4.json",
    "chain-holds.json",
    "chain-settings.json",
    "chain-version-2.json",
    "chain-version-3.json",
    "seeded-chains.json",
];

fn assert_matches_file(file_name: &str, vectors: &Value) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../test-vectors").join(file_name);
    let text = format!("{vectors:#}\n");
    if std::env::var_os("UPDATE_TEST_VECTORS").is_some() && !RELEASED_FILE_NAMES.contains(&file_name) {
        std::fs::write(&path, &text).unwrap();
    }
    let committed: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    assert!(committed == *vectors, "{file_name} differs from the generated vectors: the protocol has changed");
}

#[test]
fn encoding_vectors_are_unchanged() {
    assert_matches_file("encodings.json", &encodings::build_vectors());
}

#[test]
fn chain_and_proof_vectors_are_unchanged() {
    let scenario = chain::run_scenario();
    assert_matches_file("chain.json", &chain::build_vectors(&scenario));
    assert_matches_file("proofs.json", &proofs::build_vectors(&scenario));
    assert_matches_file("multiproofs.json", &multiproofs::build_vectors(&scenario));
}

#[test]
fn version_2_chain_vectors_are_unchanged() {
    assert_matches_file("chain-version-2.json", &chain::build_vectors(&governed_chain::run_scenario()));
}

#[test]
fn version_3_chain_vectors_are_unchanged() {
    let mut scenario = TestChain::with_version_3_genesis();
    version_3::bond_twice(&mut scenario);
    version_3::repeat_offline_transfer(&mut scenario);
    version_3::share_account(&mut scenario);
    version_3::repeat_ordinary_transfer(&mut scenario);
    version_3::change_fees(&mut scenario, 3600);
    assert_matches_file("chain-version-3.json", &chain::build_vectors(&scenario));
}

#[test]
fn version_4_vectors_are_unchanged() {
    assert_matches_file("chain-version-4.json", &chain::build_vectors(&compound_chain::run_scenario()));
    assert_matches_file("chain-holds.json", &chain::build_vectors(&compound_chain::run_hold_scenario()));
    assert_matches_file("compound-transactions.json", &compound_chain::build_encoding_vectors());
}

#[test]
fn seeded_chains_have_the_headers_and_snapshots_of_the_first_release() {
    assert_matches_file("seeded-chains.json", &seeded_chains::build_vectors());
}

#[test]
fn settings_vectors_are_unchanged() {
    assert_matches_file("chain-settings.json", &chain::build_vectors(&configured_chain::run_scenario()));
}

#[test]
fn version_5_chain_vectors_are_unchanged() {
    let mut scenario = version_5::elect_standby(5);
    version_5::rotate_in_every_term(&mut scenario);
    version_5::release_as_frozen_recipient(&mut scenario);
    version_5::pay_after_a_lowered_quota(&mut scenario);
    assert_matches_file("chain-version-5.json", &chain::build_vectors(&scenario));
}

#[test]
fn version_6_chain_vectors_are_unchanged() {
    assert_matches_file("chain-version-6.json", &chain::build_vectors(&version_6::run_vector_scenario()));
}

#[test]
fn limited_key_vectors_are_unchanged() {
    assert_matches_file("chain-limited-keys.json", &chain::build_vectors(&crate::limited_keys::run_vector_scenario()));
}
