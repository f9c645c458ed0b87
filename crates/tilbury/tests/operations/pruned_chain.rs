//! Edges, and the runbook's repairs of a gateway, on a chain whose first terms, blocks and receipts are pruned.

use crate::compressed_year::{PERIODS, publish_checkpoint};
use crate::expired_nodes::{create_memory_workspace, set_trusted_block};
use crate::network::{Network, select_ports};
use crate::node::{Node, send_request};
use crate::workspace::wait_until;

const STORAGE: &str = "storage = { block_retention_s = 21, snapshot_interval_blocks = 8, segment_bytes = 4096 }";

fn wait_for_status(url: &str, expected_status: u16) {
    let has_status = || send_request(url, None).is_some_and(|(status, _)| status == expected_status);
    wait_until(&format!("{url} has status {expected_status}"), has_status);
}

fn delete_directories(gateway: &Node, names: &[&str]) {
    names.iter().for_each(|name| std::fs::remove_dir_all(gateway.get_path(&format!("data/{name}"))).unwrap());
}

#[test]
fn oldest_receipt_is_proven_by_a_new_edge_and_after_each_repair() {
    let workspace = create_memory_workspace();
    let mut network = Network::start_traced(&workspace, PERIODS, STORAGE);
    // The genesis state must not expire during the payment.
    network.gateway.wait_for_status("is older than the trusting period", |status| status.finalized_slot.0 > 14 * 4);
    publish_checkpoint(&network, &network.gateway);
    let (url, payment) = (network.gateway.get_gateway_url(), network.pay_merchant("7"));
    let proof_path = format!("/v1/proofs/payment/{}", payment["id"].as_str().unwrap());
    let repair_gateway = |network: &mut Network, apply_repair: fn(&Node)| {
        network.gateway.stop_process();
        apply_repair(&network.gateway);
        set_trusted_block(&network.gateway, network.validators[0].wait_for_blocks(1).finalized);
        network.gateway.start_process();
        wait_for_status(&format!("{url}{proof_path}"), 200);
    };
    // The limits of "Full or failing disk" keep the default archive.
    repair_gateway(&mut network, |gateway| {
        gateway.set_config("gateway = { max_receipt_bytes = 1000000, receipt_retention_s = 1 }")
    });
    let first_segment = network.gateway.get_path("data/receipts/000000000000.log");
    wait_until("the payment is pruned", || !first_segment.exists());
    wait_for_status(&format!("{url}/v1/validator-sets/1"), 410);
    wait_for_status(&format!("{url}/v1/blocks/{}/contents", payment["height"]), 410);

    let address = format!("127.0.0.1:{}", select_ports(&network.port_lease, 6)[0]);
    workspace.write_file("edge.toml", format!("gateways = ['{url}']\nlisten_address = '{address}'"));
    for _ in 0..2 {
        publish_checkpoint(&network, &network.gateway);
        let _edge = workspace.spawn_command("edge --config edge.toml", "edge.jsonl");
        wait_for_status(&format!("http://{address}{proof_path}"), 200);
    }

    repair_gateway(&mut network, |gateway| delete_directories(gateway, &["receipts/index", "checkpoints"]));
    repair_gateway(&mut network, |gateway| delete_directories(gateway, &["blocks", "snapshots", "history", "terms"]));
    repair_gateway(&mut network, |gateway| {
        gateway.set_config("storage.max_block_log_bytes = 4096");
        let paths =
            [gateway.list_data_files("receipts", "log").remove(0), gateway.get_path("data/receipts/archived-spans")];
        paths.iter().for_each(|path| std::fs::remove_file(path).unwrap());
    });
    // Only the archive remains after a fork or a lost disk, and it can move.
    repair_gateway(&mut network, |gateway| {
        delete_directories(gateway, &["blocks", "snapshots", "history", "terms", "receipts", "checkpoints"]);
        std::fs::rename(gateway.get_path("data/archive"), gateway.get_path("records")).unwrap();
        gateway.set_config("gateway.archive_store.url = 'records'");
    });
}
