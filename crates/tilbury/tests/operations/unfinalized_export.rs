//! `genesis export` of a chain that has halted with a payment in a committed block.

use serde_json::Value;
use tilbury_node::{ChainWriter, read_genesis_file};
use tilbury_types::{CommitVote, FinalityCertificate, Height, encode};

use crate::network::Network;
use crate::workspace::Workspace;

const EXPORT_COMMAND: &str = "genesis export --output state.bin --allow-unfinalized";
/// The Borsh tag of a commit certificate in the state record.
const COMMIT_TAG: u8 = 3;

/// Makes two payments, and rewrites the validator's data so that the second is committed but not final. Returns that one.
fn halt_at_committed_payment(workspace: &Workspace, is_block_stored: bool) -> (Network<'_>, Value) {
    // No term ends, so the block of a payment holds no receipt of a reward.
    let mut network = Network::prepare_ceremony(workspace, 1, "parameters.epoch_length = 10000");
    network.assemble_genesis();
    network.start_nodes();
    let [_, payment] = ["1", "2"].map(|amount| network.pay_merchant(amount));
    let (node, payment_height) = (&mut network.validators[0], payment["height"].as_u64().unwrap());
    node.wait_for_status("has the payment", |status| status.finalized.height.0 >= payment_height);
    node.stop_process();
    network.gateway.stop_process();

    std::fs::rename(node.get_path("data"), node.get_path("source")).unwrap();
    node.run_command("node --init");
    let genesis = read_genesis_file(&workspace.get_path("genesis.json")).unwrap();
    let [source, mut target] =
        ["source", "data"].map(|name| ChainWriter::open(&node.get_path(name), &genesis, 1 << 30).unwrap().0);
    let mut unfinalized_ids = Vec::new();
    for height in (1..=payment_height).map(Height) {
        let stored = source.stores.blocks.read_stored_block(height).unwrap().unwrap();
        let (id, proof) = (stored.block.header.compute_id(), source.stores.blocks.read_proof(height).unwrap().unwrap());
        if height.0 < payment_height || is_block_stored {
            target.log.append_block(&stored.block, &stored.batches).unwrap();
        }
        unfinalized_ids.push(id);
        if height.0 == payment_height {
            // A node does not verify the signatures of its own log.
            let (FinalityCertificate::DirectChild { signature, .. } | FinalityCertificate::Commit(signature)) =
                proof.certificate;
            let vote = CommitVote { term: genesis.parameters.get_term(height), block: id };
            let record = encode(&(b"STR2", vec![(COMMIT_TAG, vote, signature)]));
            target.log.append_state(&record).unwrap();
        } else if proof.get_proven_header().height == height {
            target.log.append_finalized(&std::mem::take(&mut unfinalized_ids), &proof).unwrap();
        }
    }
    target.log.sync().unwrap();
    (network, payment)
}

fn read_unfinalized_receipts(workspace: &Workspace) -> Vec<Value> {
    let bytes = workspace.read_file("state.bin.unfinalized.jsonl");
    serde_json::Deserializer::from_slice(&bytes).into_iter().map(Result::unwrap).collect()
}

#[test]
fn export_stops_at_a_payment_that_is_not_final_and_replaces_no_allocations_file() {
    let workspace = Workspace::create();
    let (network, payment) = halt_at_committed_payment(&workspace, true);
    let (node, command) = (&network.validators[0], "genesis export --output state.bin");
    let error = node.run_failing_command(command);
    assert!(error.contains("1 payments") && error.contains("--allow-unfinalized"), "{error}");
    assert!(!workspace.get_path("state.bin").exists());
    assert_eq!(read_unfinalized_receipts(&workspace)[0]["id"], payment["id"]);
    node.run_command(&format!("{command} --height {}", payment["height"].as_u64().unwrap() - 1));
    assert!(node.run_failing_command("genesis export --output allocations.bin").contains("allocations_file"));
}

#[test]
fn export_lists_the_payments_that_are_not_final() {
    let workspace = Workspace::create();
    let (network, payment) = halt_at_committed_payment(&workspace, true);
    let (node, height) = (&network.validators[0], payment["height"].as_u64().unwrap());
    assert_eq!(node.run_command(EXPORT_COMMAND)["unfinalized_receipt_count"], 1);
    let receipts = read_unfinalized_receipts(&workspace);
    let summaries: Vec<_> =
        receipts.iter().map(|it| (&it["id"], it["transfer"]["incoming_sequence"].as_u64())).collect();
    assert_eq!(summaries, [(&payment["id"], Some(2))]);
    node.run_command(&format!("{EXPORT_COMMAND} --height {}", height - 1));
    assert_eq!(read_unfinalized_receipts(&workspace), [] as [Value; 0]);
}

#[test]
fn export_includes_a_committed_block_that_only_the_signer_directory_holds() {
    let workspace = Workspace::create();
    let (network, payment) = halt_at_committed_payment(&workspace, true);
    let node = &network.validators[0];
    let expected = node.run_command(EXPORT_COMMAND);
    assert_eq!(expected["block"]["height"], payment["height"]);
    node.run_command("signer export --output signer.json");
    node.run_command("signer import --input signer.json");
    crate::signer_recovery::erase_state_record(&workspace, node);
    assert_eq!(node.run_command(EXPORT_COMMAND), expected);
}

#[test]
fn export_fails_without_a_block_that_it_knows_as_committed() {
    let workspace = Workspace::create();
    let (network, payment) = halt_at_committed_payment(&workspace, false);
    let error = network.validators[0].run_failing_command(EXPORT_COMMAND);
    assert!(error.contains(&format!("block {} is needed", payment["height"])), "{error}");
}
