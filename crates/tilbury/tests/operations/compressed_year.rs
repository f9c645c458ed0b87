//! An old chain, with the default periods at a scale of one second per day.

use serde_json::Value;
use tilbury_client::get_unix_time_ms;
use tilbury_consumer::read_light_client;
use tilbury_light::VerifyError;

use crate::expired_nodes::{create_memory_workspace, resume_expired_chain, set_trusted_block};
use crate::network::{Network, select_ports};
use crate::node::{GATEWAY_CONFIG, Node, send_request};
use crate::workspace::wait_until;

const TRUSTING_PERIOD_MS: u64 = 14_000;
const SLOT_DURATION_MS: u64 = 250;
pub(crate) const PERIODS: &str = "parameters = { trusting_period_ms = 14000, unbonding_period_ms = 21000 }";
const STORAGE: &str = "storage = { block_retention_s = 1, snapshot_interval_blocks = 8, segment_bytes = 4096 }";
const RECEIPT_STORAGE: &str = "gateway = { receipt_retention_s = 21, segment_bytes = 1024 }";

/// The operator's daily job.
pub(crate) fn publish_checkpoint(network: &Network, gateway: &Node) {
    let (block, url) = (gateway.wait_for_blocks(1).finalized, gateway.get_gateway_url());
    network.workspace.run_command(&format!(
        "light create-checkpoint --key authority.key --genesis genesis.json --height {} --hash {} --gateway {url} \
         --publish --output today.checkpoint",
        block.height, block.hash
    ));
}

/// Replaces the vote key of validator `index`, and waits until the new key votes.
fn rotate_vote_key(network: &mut Network, index: usize) {
    let node = &network.validators[index];
    node.generate_key("vote", "new-vote.key");
    // The staking command replaces the previous command's state, which must expire before it starts, not while it runs.
    let state_name = format!("state/tilbury/{}.state", network.gateway.fetch_status().chain_id);
    let read_state = || read_light_client(&network.workspace.get_path(&state_name)).unwrap();
    let cached_state = read_state();
    wait_until("the cached client state has expired", || {
        matches!(cached_state.check_usable(get_unix_time_ms()), Err(VerifyError::Expired { .. }))
    });
    publish_checkpoint(network, &network.gateway);
    network.run_staking_command(node, &format!("rotate-key --vote-key {}/new-vote.key", node.name));
    assert!(read_state().get_finalized_height() > cached_state.get_finalized_height());
    let node = &mut network.validators[index];
    node.stop_process();
    node.set_config("vote_key_file = 'new-vote.key'");
    std::fs::remove_dir_all(node.get_path("data/signer")).unwrap();
    node.run_command("node --init");
    node.start_process();
    node.wait_for_vote();
}

/// Runs the terminal of `arguments` up to payment `sequence`, and returns the payments that it has recorded.
fn run_terminal(network: &Network, gateway: &Node, arguments: &str, sequence: u64) -> Vec<Value> {
    let (url, merchant) = (gateway.get_gateway_url(), &network.merchant);
    let lines = network.workspace.run_command(&format!(
        "terminal --genesis genesis.json --gateway {url} --address {merchant} --accept-any-invoice {arguments} \
         --until-sequence {sequence}"
    ));
    lines.into_iter().filter(|line| line["event"] == "recorded").map(|line| line["sequence"].clone()).collect()
}

#[test]
fn every_role_works_after_all_keys_have_retired_and_a_long_halt() {
    let workspace = create_memory_workspace();
    let mut network = Network::assemble_traced(&workspace, PERIODS, STORAGE);
    network.gateway.set_config(RECEIPT_STORAGE);
    network.start_nodes();
    // The genesis state must not expire during the first command of a client.
    network.gateway.wait_for_status("is older than the trusting period", |status| {
        status.finalized_slot.0 > TRUSTING_PERIOD_MS / SLOT_DURATION_MS
    });
    publish_checkpoint(&network, &network.gateway);
    let (chain, merchant) = (network.format_chain_arguments(), network.merchant.clone());
    let transfer = format!("transfer {chain} --key payer.key --to {merchant} --asset USD --amount 7 --proof old.proof");
    let payment = workspace.run_command(&transfer).remove(0);
    publish_checkpoint(&network, &network.gateway);
    assert_eq!(run_terminal(&network, &network.gateway, "--state old.db --first-sequence 1", 1), [1]);

    (0..network.validators.len()).for_each(|index| rotate_vote_key(&mut network, index));
    network.gateway.wait_for_status("is three trusting periods old", |status| status.finalized.height.0 > 3 * 14 * 4);
    network.validators[..2].iter_mut().for_each(Node::kill_process);
    let expiry_ms = get_unix_time_ms() + TRUSTING_PERIOD_MS + 1000;
    wait_until("the halt has outlasted the trusting period", || get_unix_time_ms() > expiry_ms);
    let halt_slot = network.gateway.fetch_status().finalized_slot.0;
    network.validators[..2].iter_mut().for_each(Node::start_process);
    resume_expired_chain(&mut network);
    network.validators.iter().for_each(|node| _ = node.wait_for_vote());
    for node in &network.validators {
        assert!(!node.get_path("data/history/headers.log").exists(), "{} keeps its first headers", node.name);
        assert!(!node.get_path("data/terms/terms.log").exists(), "{} keeps its first terms", node.name);
    }

    // A wiped validator, by the runbook's "Expired node".
    // The first blocks that become final were proposed before the halt, and are older than the trusting period.
    network.gateway.wait_for_status("has a final block from after the halt", |status| {
        status.finalized_slot.0 > halt_slot + TRUSTING_PERIOD_MS / SLOT_DURATION_MS
    });
    let trusted_block = network.gateway.wait_for_blocks(2).finalized;
    network.validators[0].wipe_disk();
    set_trusted_block(&network.validators[0], trusted_block);
    network.validators[0].start_process();
    network.validators[0].wait_for_vote();
    assert_ne!(network.validators[0].find_log_entries("loaded the ledger")[0]["height"], "0");
    network.validators[1].stop_process();

    // A new gateway, from a checkpoint file and with the old gateway as a seed. The scale does not shorten a sync, so the
    // seed prunes blocks after an unbonding period. The new gateway would otherwise have 1 s to continue from its snapshot.
    network.gateway.stop_process();
    network.gateway.set_config("storage.block_retention_s = 21");
    let newest_segment = network.gateway.list_data_files("blocks", "log").pop().unwrap();
    network.gateway.start_process();
    network.gateway.wait_for_status("has resumed pruning", |_| !newest_segment.exists());
    let mut gateway = Node::create(&workspace, "new-gateway", GATEWAY_CONFIG, select_ports(&network.port_lease, 6));
    gateway.generate_key("network", "network.key");
    let (seed_key, seed_address) = (network.gateway.show_key("network.key"), network.gateway.get_peer_address());
    gateway.set_config(&format!(
        "{STORAGE}\n{RECEIPT_STORAGE}\nsync.checkpoint_file = '../today.checkpoint'\n\
         network.seeds = [{{ network_key = '{seed_key}', address = '{seed_address}' }}]"
    ));
    publish_checkpoint(&network, &network.gateway);
    gateway.start_process();
    gateway.wait_for_blocks(2);
    assert_ne!(gateway.find_log_entries("loaded the ledger")[0]["height"], "0");
    let url = gateway.get_gateway_url();
    wait_until("the new gateway has every header", || {
        send_request(&format!("{url}/v1/blocks/1"), None).unwrap().0 == 200
    });
    // The metric counts only blocks whose headers are stored, and is updated after each block.
    gateway.wait_for_blocks(2);
    wait_until("the new gateway has imported the retained receipts", || {
        gateway.fetch_metric("tilbury_gateway_missing_receipt_blocks") == 0.0
    });
    network.gateway.stop_process();

    // A payer, the old terminal, a new terminal and a dispute, all through the new gateway.
    publish_checkpoint(&network, &gateway);
    let chain = format!("--genesis genesis.json --gateway {url}");
    workspace.run_command(&format!("transfer {chain} --key payer.key --to {merchant} --asset USD --amount 2"));
    publish_checkpoint(&network, &gateway);
    workspace.run_command(&format!("light import-checkpoint --state old.db --gateway {url}"));
    assert_eq!(run_terminal(&network, &gateway, "--state old.db", 2), [2]);
    publish_checkpoint(&network, &gateway);
    assert_eq!(run_terminal(&network, &gateway, "--state new.db --first-sequence 2", 2), [2]);
    publish_checkpoint(&network, &gateway);
    workspace.run_command(&format!("light init --state dispute.state {chain}"));
    let result = workspace.run_command(&format!("light verify --state dispute.state {chain} old.proof")).remove(0);
    assert_eq!((&result["is_paid"], &result["receipts"][0]["id"]), (&true.into(), &payment["id"]));
    assert_eq!(gateway.fetch_metric("tilbury_evidence_total"), 0.0);
}
