//! Every later version opens `tests/fixtures/verifier-v1`, which version 904d789 wrote. Never regenerate it.
//!
//! A bridge paid out 5.00 and 7.00 USD, parked a third payment, and was killed. Its commits are only in the write-ahead
//! log. The state file is older than the proofs and the checkpoint file.

use tilbury_consumer::{Bridge, ConsumerDatabase, ConsumerSetup, read_light_client, read_payment_records};
use tilbury_light::{CheckpointFile, LightClient, Verified};
use tilbury_types::{Amount, Genesis, Lane, decode};

use crate::consumer::list_outcomes;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/verifier-v1");
const BRIDGE_ADDRESS: &str = "til19ddtsjz9vf5msm2glnekwq7udu3wmedlxdugya383dwc8mwc3fmsa2ce4x";

fn read_fixture(file_name: &str) -> Vec<u8> {
    std::fs::read(format!("{FIXTURE_DIRECTORY}/{file_name}")).unwrap()
}

fn read_genesis() -> Genesis {
    serde_json::from_slice(&read_fixture("genesis.json")).unwrap()
}

#[test]
fn database_of_a_killed_bridge_opens_with_every_payout_and_becomes_one_file() {
    let directory = tempfile::tempdir().unwrap();
    for file_name in ["partner.db", "partner.db-wal"] {
        std::fs::write(directory.path().join(file_name), read_fixture(file_name)).unwrap();
    }
    let [path, copy_path] = ["partner.db", "copy.db"].map(|name| directory.path().join(name));
    let (light_client, address) =
        (LightClient::from_genesis(&read_genesis()).unwrap(), BRIDGE_ADDRESS.parse().unwrap());
    let setup = ConsumerSetup { light_client, address, lane: Lane(0), first_sequence: None };
    tilbury_consumer::upgrade_database::<Bridge>(&path, Some(4), None).unwrap();
    drop(ConsumerDatabase::open_or_create::<Bridge>(&path, &setup).unwrap());
    std::fs::copy(&path, &copy_path).unwrap();
    let records = read_payment_records::<Bridge>(&copy_path, 1, u32::MAX).unwrap();
    assert_eq!(list_outcomes(&records), [(1, "fulfilled"), (2, "fulfilled"), (3, "no_partner_address")]);
    assert_eq!(Bridge::read_balances(&copy_path).unwrap()[0].amount, Amount(1200));
}

#[test]
fn state_file_verifies_the_proof_files_and_a_new_client_imports_the_checkpoint() {
    let mut light_client = read_light_client(format!("{FIXTURE_DIRECTORY}/light.state").as_ref()).unwrap();
    let (settings, now_ms) =
        (*light_client.get_settings(), light_client.get_finalized().get_timestamp_ms() + 3_600_000);
    let mut verify_file = |name| light_client.verify_proof(&decode(&read_fixture(name)).unwrap(), now_ms).unwrap();
    assert!(matches!(verify_file("payment.proof"), Verified::Receipts(receipts) if receipts.is_paid()));
    assert!(matches!(verify_file("failed.proof"), Verified::Receipts(receipts) if !receipts.is_paid()));
    let Verified::Account(account) = verify_file("account.proof") else { panic!("account.proof has another kind") };
    assert_eq!(account.get_record().unwrap().get_incoming_sequence(Lane(0)), 3);

    let mut new_client = LightClient::from_genesis(&read_genesis()).unwrap().with_settings(settings);
    let file = CheckpointFile::from_bytes(&read_fixture("operator.checkpoint")).unwrap();
    new_client.import_checkpoint(&file, now_ms).unwrap();
    assert!(new_client.get_finalized_height() >= account.get_block().get_height());
}
