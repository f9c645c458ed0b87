//! Checks generated data directories through the node's readers.

use std::collections::BTreeSet;

use tilbury_history::{Churn, HistoryOptions, write_history};
use tilbury_ledger::fixture::GenesisBuilder;
use tilbury_light::LightClient;
use tilbury_node::ChainWriter;
use tilbury_types::{ChainParameters, Term};

const EPOCH_COUNT: u32 = 48;

/// Generates two days of 6 seats and 6 standby candidates, and verifies every handoff and the head.
///
/// Returns the number of checkpoint signatures of each term, and the number of distinct keys that signed any.
fn generate_and_verify(churn: Churn) -> (Vec<usize>, usize) {
    let mut builder = GenesisBuilder::new(6, 6, 0);
    builder.parameters =
        ChainParameters { slot_duration_ms: 60_000, epoch_length: 60, switch_delay: 2, ..builder.parameters };
    let (genesis, allocations) = builder.build();
    let (directory, options) = (
        tempfile::tempdir().unwrap(),
        HistoryOptions { epoch_count: EPOCH_COUNT, churn, seed: 1, ends_at_root: false },
    );
    let mut set_hashes = Vec::new();
    write_history(&genesis, &allocations, options, directory.path(), |set| set_hashes.push(set.get_hash())).unwrap();

    let stores = ChainWriter::open(directory.path(), &genesis, 1 << 20).unwrap().0.stores;
    let (mut client, now_ms) = (LightClient::from_genesis(&genesis).unwrap(), 3 * 24 * 3_600_000);
    let records: Vec<_> =
        (0..=EPOCH_COUNT.into()).map(|term| stores.terms.read_record(Term(term)).unwrap().unwrap()).collect();
    for (record, set_hash) in records.iter().zip(set_hashes).skip(1) {
        let block = client.verify_handoff(record.election.handoff.as_ref().unwrap(), now_ms).unwrap();
        assert_eq!(block.get_header().elected_set_hash, set_hash);
    }
    let final_height = options.get_final_height(&genesis.parameters);
    client.verify_finality(&stores.blocks.read_proof(final_height).unwrap().unwrap(), now_ms).unwrap();
    assert_eq!((client.get_finalized_height(), client.get_term()), (final_height, Term(EPOCH_COUNT.into())));
    assert_eq!(stores.snapshots.list_heights().unwrap(), [final_height]);

    let signers: BTreeSet<_> = records.iter().flat_map(|record| &record.signatures).map(|signed| signed.0).collect();
    (records.iter().map(|record| record.signatures.len()).collect(), signers.len())
}

#[test]
fn every_candidate_of_a_pool_signs_every_checkpoint() {
    assert_eq!(generate_and_verify(Churn::Pool), (vec![12; 49], 12));
}

#[test]
fn attrition_shrinks_the_pool_until_new_keys_are_needed() {
    let (signature_counts, key_count) = generate_and_verify(Churn::Attrition);
    assert_eq!(signature_counts[..12], [12, 12, 12, 11, 11, 10, 10, 10, 9, 9, 8, 8]);
    // Of the 20 departures, the first 4 are not replaced.
    assert_eq!((signature_counts[48], key_count), (8, 12 + 16));
}

#[test]
fn replaced_validators_sign_no_later_checkpoint() {
    assert_eq!(generate_and_verify(Churn::Replace), (vec![8; 49], 6 + 2 * 49));
}

#[test]
fn retired_keys_keep_signing_after_a_rotation() {
    let (signature_counts, key_count) = generate_and_verify(Churn::Rotation);
    // Each of the 12 owners rotates twice. The 6 seated ones keep their old keys.
    assert_eq!((signature_counts[0], key_count), (12, 3 * 12));
    assert_eq!(signature_counts[48], 12 + 2 * 6);
}
