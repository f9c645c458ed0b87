//! The state of a transfer that a gateway holds during a stall.

use serde_json::Value;
use tilbury_api::{QUEUED_PREFERENCE, Refusal, paths};
use tilbury_types::{decode, encode};

use crate::faulty_peers::sign_transaction;
use crate::gateways::fetch_json;
use crate::network::Network;
use crate::node::{Node, RUNTIME, send_request};
use crate::workspace::{Workspace, wait_until};

fn fetch_preferred_state(url: &str) -> Value {
    let body = RUNTIME.block_on(async {
        let request = reqwest::Client::builder().no_proxy().build().unwrap().get(url);
        request.header(QUEUED_PREFERENCE.0, QUEUED_PREFERENCE.1).send().await.unwrap().bytes().await.unwrap()
    });
    serde_json::from_slice::<Value>(&body).unwrap()["state"].take()
}

#[test]
fn transfer_is_queued_during_a_stall_and_becomes_final_without_another_submission() {
    let workspace = Workspace::create();
    let mut network = Network::assemble_traced(&workspace, "", "");
    // A proposal of the surviving validator would make the transfer `pending`.
    network.validators[0].set_config("testing.conditions.withholds_proposals = true");
    network.start_nodes();
    let (chain_id, gateway_url) = (network.gateway.wait_for_blocks(1).chain_id, network.gateway.get_gateway_url());
    network.validators[1..].iter_mut().for_each(Node::kill_process);
    // The stall exceeds the limit of P4 before the submission.
    std::thread::sleep(std::time::Duration::from_secs(4));
    let transaction = sign_transaction(&network, &chain_id);
    let path = format!("{}/{}", paths::TRANSACTIONS, transaction.body.compute_id(&chain_id));
    let response = send_request(&format!("{gateway_url}{}", paths::TRANSACTIONS), Some(encode(&vec![transaction])));
    assert_eq!(decode::<Vec<Refusal>>(&response.unwrap().1), Ok(Vec::new()));
    let url = format!("{gateway_url}{path}");
    assert_eq!(fetch_preferred_state(&url), "queued");
    assert_eq!(fetch_json(&network.gateway, &path)["state"], "unknown");
    network.validators[1..].iter_mut().for_each(Node::start_process);
    wait_until("the transfer is final", || fetch_preferred_state(&url) == "final");
}
