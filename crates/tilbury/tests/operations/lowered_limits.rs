//! An operator lowers a limit of the storage or of the elections.

use crate::network::Network;
use crate::workspace::{Workspace, wait_until};

#[test]
fn start_applies_a_lowered_size_limit_to_the_block_log() {
    let workspace = Workspace::create();
    let mut network = Network::prepare_ceremony(&workspace, 1, "");
    network.assemble_genesis();
    let node = &mut network.validators[0];
    node.set_config("storage = { snapshot_interval_blocks = 8, segment_bytes = 4096 }");
    node.start_process();
    node.wait_for_blocks(40);
    node.stop_process();
    let first_segment = node.list_data_files("blocks", "log").remove(0);
    node.set_config("storage.max_block_log_bytes = 4096");
    // Without a vote key, the node finalizes no block, and so writes no snapshot.
    node.remove_config_key("vote_key_file");
    node.start_process();
    wait_until("the first segment is deleted", || !first_segment.exists());
}

#[test]
fn only_a_configured_size_limit_deletes_blocks_that_the_archive_lacks() {
    let workspace = Workspace::create();
    let mut network = Network::prepare_ceremony(&workspace, 1, "");
    let chain_id = network.assemble_genesis()["chain_id"].as_str().unwrap().to_owned();
    // No upload can pass through a file.
    std::fs::create_dir(workspace.get_path("records")).unwrap();
    workspace.write_file(&format!("records/{chain_id}"), "");
    network.gateway.set_config(
        "storage = { snapshot_interval_blocks = 8, segment_bytes = 4096 }\ngateway.archive_store.url = '../records'",
    );
    network.start_nodes();
    let gateway = &mut network.gateway;
    gateway.wait_for_blocks(40);
    gateway.stop_process();
    let first_segment = gateway.list_data_files("blocks", "log").remove(0);
    // Its index, as a sparse file, exceeds the default limit of 64 GiB.
    std::fs::File::options()
        .write(true)
        .open(first_segment.with_extension("index"))
        .unwrap()
        .set_len(65 << 30)
        .unwrap();
    gateway.start_process();
    gateway.wait_for_blocks(20);
    gateway.stop_process();
    assert!(first_segment.exists());
    gateway.set_config("storage.max_block_log_bytes = 68719476736");
    gateway.start_process();
    wait_until("the first segment is deleted", || !first_segment.exists());
}

#[test]
fn removed_candidate_is_shown_and_does_not_count_as_electable() {
    let workspace = Workspace::create();
    let network = Network::start_traced(&workspace, "parameters.epoch_length = 10000", "");
    let node = &network.validators[0];
    network.run_authority_command(&format!("remove-candidate --owner {}", node.show_key("owner.key")));
    wait_until("the candidate is shown as removed", || network.fetch_candidate(node)["is_removed"] == true);
    let (limits, chain) = ("--term 5 --seat-count 4 --minimum-stake 1", network.format_chain_arguments());
    let error =
        workspace.run_failing_command(&format!("authority set-election-limits {limits} {chain} --key authority.key"));
    assert!(error.contains("only 3 candidates"), "{error}");
}
