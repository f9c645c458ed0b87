//! Keys as Kubernetes and secret managers deliver them.

use std::os::unix::fs::symlink;

use crate::network::Network;
use crate::workspace::Workspace;

#[test]
fn node_reads_its_secrets_from_a_pipe_and_from_a_mounted_volume() {
    let workspace = Workspace::create();
    let mut network = Network::prepare_ceremony(&workspace, 1, "");
    network.assemble_genesis();
    let node = &mut network.validators[0];
    std::fs::create_dir_all(node.get_path("retired-vote-keys/..2027_01_01")).unwrap();
    let retired_key = node.generate_key("vote", "retired-vote-keys/..2027_01_01/old.key");
    symlink("..2027_01_01", node.get_path("retired-vote-keys/..data")).unwrap();
    symlink("..data/old.key", node.get_path("retired-vote-keys/old.key")).unwrap();
    node.set_config("vote_key_file = 'vote.fifo'");
    node.start_after_script("mkfifo -m 600 validator-0/vote.fifo; (cat validator-0/vote.key >validator-0/vote.fifo &)");
    node.wait_for_blocks(2);
    assert_eq!(node.find_log_entries("retired vote key")[0]["vote_key"], retired_key);

    workspace.write_secret_file("gateway/source.url", "http://importer:password@127.0.0.1:0\n");
    network.gateway.set_config("gateway.receipt_sources = ['@source.url']");
    network.gateway.start_process();
    network.gateway.wait_for_blocks(2);
    network.gateway.stop_process();
}
