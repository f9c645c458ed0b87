//! `signer recover` with a lying peer, and on a node that is behind.

use tilbury_types::fixtures::{derive_network_key, derive_vote_key};
use tilbury_types::{Attestation, BlockId, Hash, Height, QuorumSignature, SignerBitmap, Term, Vote, encode};

use crate::faulty_peers::TestPeer;
use crate::network::Network;
use crate::node::RUNTIME;
use crate::workspace::Workspace;

const FORGED_HEIGHT: u64 = 1_000_000;

/// Returns the response to a request for signatures: no statement, and a forged attestation of `term`.
fn encode_forged_report(term: Term) -> Vec<u8> {
    let build_block = |height| BlockId { height: Height(height), hash: Hash::ZERO };
    let vote = Vote { term, source: build_block(FORGED_HEIGHT), target: build_block(FORGED_HEIGHT + 1) };
    let signature =
        QuorumSignature { signers: SignerBitmap::from_signers(4, []), aggregate: derive_vote_key(0).sign(b"") };
    encode(&(Vec::<u8>::new(), Some(Attestation { vote, signature })))
}

#[test]
fn forged_attestation_of_a_later_term_is_ignored() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let TestPeer { network: peer_network, mut receivers, .. } = TestPeer::connect_to(&network.gateway, 0);
    let peer_task = RUNTIME.spawn(async move {
        while let Some(request) = receivers.requests.recv().await {
            request.responder.respond(encode_forged_report(Term(1000)).into());
        }
    });
    // Two stopped validators halt the chain, and one of them with the running two is a quorum.
    let finalized_height = network.validators[2].wait_for_blocks(1).finalized.height.0;
    network.validators[1].stop_process();
    let (peer_key, peer_address) = (derive_network_key(0).get_network_key(), peer_network.get_listen_address());
    let node = &mut network.validators[0];
    node.stop_process();
    std::fs::remove_file(node.get_path("data/signer/state")).unwrap();
    node.set_config(&format!("network.seeds = [{{ network_key = '{peer_key}', address = '{peer_address}' }}]"));

    let report = node.run_command("signer recover");
    assert_eq!(report["ignored_peers"], serde_json::json!([peer_key]));
    let target_height = report["state"]["vote_watermark"]["target_height"].as_u64().unwrap();
    assert!((finalized_height..FORGED_HEIGHT).contains(&target_height), "{report}");
    peer_task.abort();
}

#[test]
fn node_that_is_provably_behind_is_not_recovered() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let node = &mut network.validators[0];
    node.stop_process();
    let signer_path = node.get_path("data/signer/state");
    std::fs::remove_file(&signer_path).unwrap();
    let term = network.gateway.fetch_status().term;
    network.gateway.wait_for_status("has passed three handoffs", |status| status.term.0 >= term.0 + 3);
    let error = network.validators[0].run_failing_command("signer recover");
    assert!(error.ends_with("which this node has not reached; run it until it has caught up"), "{error}");
    assert!(!signer_path.exists());
}
