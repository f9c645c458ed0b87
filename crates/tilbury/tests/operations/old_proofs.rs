//! Saved proofs whose validator set the verifier no longer holds.

use tilbury_types::{Header, HeaderProof, PaymentProof, Proof, decode, encode};

use crate::network::Network;
use crate::workspace::Workspace;

fn get_header(proof: &mut PaymentProof) -> &mut Header {
    match &mut proof.header {
        HeaderProof::Ancestry(ancestry) => &mut ancestry.header,
        HeaderProof::Finality(finality) => finality.ancestor.as_mut().map_or(&mut finality.header, |it| &mut it.header),
    }
}

#[test]
fn old_proof_verifies_with_a_gateway_and_a_changed_one_does_not() {
    let workspace = Workspace::create();
    let network = Network::start_traced(&workspace, "", "");
    let (payment, url) = (network.pay_merchant("7"), network.gateway.get_gateway_url());
    let id = payment["id"].as_str().unwrap();
    workspace.run_command("light init --state light.state --genesis genesis.json");
    workspace.run_command(&format!("light fetch-proof --state light.state --gateway {url} --output old.proof {id}"));
    workspace.run_command(&format!("governance --genesis genesis.json --gateway {url} --proof governance.proof"));
    let term = network.gateway.fetch_status().term.0 + 2;
    network.gateway.wait_for_status("has passed two handoffs", |status| status.term.0 >= term);
    workspace.run_command(&format!("light sync --state light.state --gateway {url}"));
    let error = workspace.run_failing_command("light verify --state light.state old.proof");
    assert!(error.starts_with("the proof is older than the state") && error.contains("--gateway"), "{error}");

    let verify = format!("light verify --state light.state --genesis genesis.json --gateway {url}");
    workspace.run_command(&format!("{verify} --any-proof governance.proof"));
    let result = workspace.run_command(&format!("{verify} old.proof")).remove(0);
    assert_eq!((&result["is_paid"], &result["receipts"][0]["id"]), (&true.into(), &payment["id"]));
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_tilbury"));
    command.args(verify.split(' ')).arg("old.proof").current_dir(workspace.get_path(""));
    let text = String::from_utf8(command.output().unwrap().stdout).unwrap();
    assert!(
        text.starts_with("paid: ") && text.contains("7.00 USD") && text.contains("still part of the chain"),
        "{text}"
    );

    let Proof::Payment(saved) = decode(&workspace.read_file("old.proof")).unwrap() else { panic!("another kind") };
    let edits: [fn(&mut PaymentProof); 2] = [|proof| proof.receipt_count += 1, |proof| get_header(proof).slot.0 += 1];
    for edit_proof in edits {
        let mut proof = saved.clone();
        edit_proof(&mut proof);
        workspace.write_file("changed.proof", encode(&Proof::Payment(proof)));
        let error = workspace.run_failing_command(&format!("{verify} changed.proof"));
        assert!(error.starts_with("the proof is invalid"), "{error}");
    }
}
