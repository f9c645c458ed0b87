//! Freezing on conflicting proofs, and the evidence.

use tilbury_light::test_chain::{Churn, TestChain};
use tilbury_light::{CatchUpPage, CatchUpStep, LightClient, VerifyError};
use tilbury_types::{Evidence, Height, Operation, Proof, Statement, Term};

use crate::support::*;

/// Returns two chains up to `head_height` that differ from `fork_height` onwards.
fn build_rival_chains(fork_height: u64, head_height: u64) -> (TestChain, TestChain) {
    let mut chain = build_chain(Churn::Pool, fork_height - 1);
    let fork = build_fork(&chain, head_height);
    chain.extend_to(Height(head_height));
    (chain, fork)
}

fn restore_client(client: &LightClient) -> LightClient {
    LightClient::from_bytes(&client.to_bytes()).unwrap()
}

#[test]
fn conflicting_certificates_freeze_the_client_and_yield_slashing_evidence() {
    let (chain, fork) = build_rival_chains(5, 20);
    let (mut client, now_ms) = (chain.create_client(), chain.get_time_ms());
    client.verify_finality(&chain.prove_finality(Height(10)), now_ms).unwrap();
    let (mut client, rival_proof) = (restore_client(&client), fork.prove_finality(Height(10)));
    assert_eq!(
        client.verify_finality(&rival_proof, now_ms),
        Err(VerifyError::ConflictDetected { height: Height(10), finalized_height: Height(10) })
    );

    let client = restore_client(&client);
    assert_eq!(client.get_finalized().get_header(), chain.get_header(Height(10)));
    let error = get_refusal(&client, |client| client.verify_finality(&chain.prove_finality(Height(11)), now_ms));
    assert_eq!(error, VerifyError::Frozen);
    let conflict = client.get_conflict().unwrap();
    assert_eq!(&conflict.trusted.header, chain.get_header(Height(10)));
    assert_eq!(conflict.conflicting_proof, Some(Proof::Finality(rival_proof)));
    let [evidence] = conflict.to_evidence().try_into().unwrap();
    assert_eq!(evidence.get_offenders().len(), 31);
    Operation::Evidence(evidence).verify(client.get_chain_id()).unwrap();
}

#[test]
fn detects_conflicts_through_parents_and_ancestry() {
    let (chain, fork) = build_rival_chains(5, 20);
    let (mut client, now_ms) = (chain.create_client(), chain.get_time_ms());
    client.verify_finality(&chain.prove_finality(Height(10)), now_ms).unwrap();
    for (proof, height) in [
        (fork.prove_finality(Height(9)), Height(9)),
        (fork.prove_finality(Height(11)), Height(11)),
        (fork.prove_through(Term(0), Height(10), Height(19)), Height(10)),
    ] {
        let mut client = client.clone();
        let expected_error = VerifyError::ConflictDetected { height, finalized_height: Height(10) };
        assert_eq!(client.verify_finality(&proof, now_ms), Err(expected_error));
        assert_eq!(client.get_conflict().unwrap().to_evidence(), []);
    }
}

#[test]
fn detects_two_elected_sets_for_one_term() {
    let mut chain = build_chain(Churn::Pool, 199);
    let mut fork = chain.clone();
    fork.set_next_members((100..145).map(|index| (index, tilbury_types::Stake(1))).collect());
    [&mut chain, &mut fork].into_iter().for_each(|chain| chain.extend_to(Height(220)));
    let mut client = chain.create_client();
    client.verify_finality(&chain.prove_finality(Height(215)), chain.get_time_ms()).unwrap();
    assert_eq!(
        client.verify_handoff(&fork.prove_handoff(Term(1)), chain.get_time_ms()),
        Err(VerifyError::ConflictDetected { height: Height(200), finalized_height: Height(215) })
    );
    assert_eq!(client.get_known_term(), Term(0));
}

#[test]
fn one_block_in_different_wrappers_is_no_conflict() {
    let chain = build_chain(Churn::Pool, 20);
    let mut client = accept_commit_certificates(chain.create_client());
    let mut all_signers_proof = chain.prove_finality(Height(10));
    let statement = Statement::Vote(chain.build_vote(Term(0), Height(10)));
    *get_signature_mut(&mut all_signers_proof) = chain.sign_with_seats(Term(0), &statement, 45);
    for proof in [
        chain.prove_finality(Height(10)),
        all_signers_proof,
        chain.prove_commit(Height(10)),
        chain.prove_through(Term(0), Height(0), Height(10)),
        chain.prove_through(Term(0), Height(10), Height(12)),
    ] {
        client.verify_finality(&proof, chain.get_time_ms()).unwrap();
    }
    assert_eq!(client.get_conflict(), None);
}

#[test]
fn conflicting_header_without_a_valid_signature_does_not_freeze() {
    let (chain, fork) = build_rival_chains(5, 20);
    let mut client = chain.create_client();
    let mut proof = chain.prove_finality(Height(10));
    client.verify_finality(&proof, chain.get_time_ms()).unwrap();
    proof.header = fork.get_header(Height(10)).clone();
    assert_eq!(get_refusal(&client, |client| client.verify_finality(&proof, chain.get_time_ms())), SIGNATURE_MISMATCH);
}

#[test]
fn conflicting_checkpoints_freeze_only_within_the_signers_trusting_period() {
    let (chain, fork) = build_rival_chains(500, 630);
    let (mut client, signer_expiry_ms) = (chain.create_client(), chain.create_client().get_expiry_ms());
    let (certificate, rival) = (chain.prove_checkpoint(Term(0), Term(3)), fork.prove_checkpoint(Term(0), Term(3)));
    client.verify_checkpoint(&certificate, chain.get_time_ms()).unwrap();
    let mut client = restore_client(&client);

    let set_dropped = VerifyError::SetDropped { signer_term: Term(0), finalized_height: Height(622) };
    assert_eq!(get_refusal(&client, |client| client.verify_checkpoint(&certificate, signer_expiry_ms)), set_dropped);
    assert_eq!(get_refusal(&client, |client| client.verify_checkpoint(&rival, signer_expiry_ms + 1)), set_dropped);
    assert_eq!(
        client.verify_checkpoint(&rival, signer_expiry_ms),
        Err(VerifyError::ConflictDetected { height: Height(622), finalized_height: Height(622) })
    );
    let conflict = client.get_conflict().unwrap();
    // A key that signed only one of the checkpoints can be honest.
    assert!(matches!(conflict.to_evidence()[..], [Evidence::Conflict(_)]));
    let evidence = [conflict.to_evidence(), conflict.to_checkpoint_evidence()].concat();
    assert!(matches!(
        evidence[..],
        [Evidence::Conflict(_), Evidence::FalseCheckpoint(_), Evidence::FalseCheckpoint(_)]
    ));
    evidence.into_iter().for_each(|evidence| Operation::Evidence(evidence).verify(client.get_chain_id()).unwrap());
}

#[test]
fn conflicting_page_freezes_only_if_its_signatures_are_valid() {
    let (chain, fork) = build_rival_chains(150, 210);
    let (mut client, now_ms) = (chain.create_client(), chain.get_time_ms());
    client.verify_finality(&chain.prove_finality(Height(200)), now_ms).unwrap();
    let mut forged_handoff = chain.prove_handoff(Term(1));
    forged_handoff.finality.header = fork.get_header(Height(200)).clone();
    let forged_page = CatchUpPage { steps: vec![CatchUpStep::Handoff(forged_handoff)], head: None };
    assert_eq!(get_refusal(&client, |client| client.verify_page(&forged_page, now_ms)), SIGNATURE_MISMATCH);

    assert_eq!(
        client.verify_page(&plan_page(&fork, Term(0)), now_ms),
        Err(VerifyError::ConflictDetected { height: Height(200), finalized_height: Height(200) })
    );
    assert_eq!(client.get_finalized().get_header(), chain.get_header(Height(200)));
    assert_eq!(client.get_conflict().unwrap().to_evidence().len(), 1);
}

#[test]
fn cross_check_detects_gateways_on_different_chains() {
    let (chain, fork) = build_rival_chains(300, 630);
    let [mut client, same_client, fork_client] = [&chain, &chain, &fork].map(|source| {
        let mut client = chain.create_client();
        client.verify_page(&plan_page(source, Term(0)), chain.get_time_ms()).unwrap();
        client
    });
    assert_eq!(client.cross_check(&same_client), Ok(()));
    assert_eq!(client.cross_check(&chain.create_client()), Ok(()));
    assert_eq!(
        client.cross_check(&fork_client),
        Err(VerifyError::ConflictDetected { height: Height(629), finalized_height: Height(629) })
    );
    assert_eq!(client.get_conflict().unwrap().to_evidence()[0].get_offenders().len(), 31);

    let mut original_client = chain.create_client();
    assert_eq!(original_client.cross_check(&client), Err(VerifyError::Frozen));
    assert_eq!(
        (original_client.get_conflict(), original_client.get_finalized_height()),
        (client.get_conflict(), Height(0))
    );
}

#[test]
#[should_panic(expected = "known issue: the client moves to another fork")]
fn known_issue_distant_headers_of_two_forks_freeze_nothing() {
    let (chain, fork) = build_rival_chains(5, 20);
    let (mut client, now_ms) = (chain.create_client(), chain.get_time_ms());
    client.verify_finality(&chain.prove_finality(Height(10)), now_ms).unwrap();
    assert!(
        client.verify_finality(&fork.prove_finality(Height(15)), now_ms).is_err(),
        "known issue: the client moves to another fork"
    );
}
