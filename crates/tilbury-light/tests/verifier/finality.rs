//! Finality proofs: quorums, links, time, and commit certificates.

use tilbury_light::test_chain::{Churn, TestChain};
use tilbury_light::{DEFAULT_MAX_CLOCK_DRIFT_MS, LightClient, Recovery, VerifyError};
use tilbury_types::{
    Attestation, BlsError, BlsSignature, ChainParameters, FinalityCertificate, FinalityProof, Height, Proof,
    QuorumError, SeatIndex, SignerBitmap, Slot, Stake, Statement, Term, Vote,
};

use crate::support::*;

fn prove_with_seats(chain: &TestChain, height: u64, signer_count: usize) -> FinalityProof {
    let mut proof = chain.prove_finality(Height(height));
    let statement = Statement::Vote(chain.build_vote(Term(0), Height(height)));
    *get_signature_mut(&mut proof) = chain.sign_with_seats(Term(0), &statement, signer_count);
    proof
}

#[track_caller]
fn get_finality_refusal(chain: &TestChain, client: &LightClient, proof: &FinalityProof) -> VerifyError {
    get_refusal(client, |client| client.verify_finality(proof, chain.get_time_ms()))
}

#[test]
fn accepts_31_signers_and_refuses_30() {
    let chain = build_chain(Churn::Pool, 10);
    let mut client = chain.create_client();
    assert_eq!(
        get_finality_refusal(&chain, &client, &prove_with_seats(&chain, 5, 30)),
        QuorumError::InsufficientStake { signed_stake: Stake(3000), total_stake: Stake(4500) }.into()
    );
    let block = client.verify_finality(&prove_with_seats(&chain, 5, 31), chain.get_time_ms()).unwrap();
    assert_eq!(block.get_header(), chain.get_header(Height(5)));
    assert_eq!(block.get_timestamp_ms(), GENESIS_TIME_MS + 5 * 750);
    assert_eq!(client.get_finalized(), &block);
}

#[test]
fn refuses_bitmap_bits_past_the_last_seat() {
    let chain = build_chain(Churn::Pool, 10);
    for (signer_count, spare_bits) in [(28, 0b1110_0000), (31, 0b0010_0000)] {
        let mut proof = prove_with_seats(&chain, 5, signer_count);
        get_signature_mut(&mut proof).signers.0[5] |= spare_bits;
        let error = get_finality_refusal(&chain, &chain.create_client(), &proof);
        assert_eq!(error, QuorumError::MalformedBitmap { seat_count: 45 }.into());
    }
}

#[test]
fn refuses_bitmap_that_claims_a_seat_which_did_not_sign() {
    let chain = build_chain(Churn::Pool, 10);
    let mut proof = prove_with_seats(&chain, 5, 30);
    get_signature_mut(&mut proof).signers = SignerBitmap::from_signers(45, (0..31).map(SeatIndex));
    assert_eq!(get_finality_refusal(&chain, &chain.create_client(), &proof), SIGNATURE_MISMATCH);
}

#[test]
fn refuses_identity_signature_and_empty_bitmap() {
    let chain = build_chain(Churn::Pool, 10);
    let mut proof = chain.prove_finality(Height(5));
    get_signature_mut(&mut proof).aggregate =
        BlsSignature(std::array::from_fn(|index| if index == 0 { 0xc0 } else { 0 }));
    let error = get_finality_refusal(&chain, &chain.create_client(), &proof);
    assert_eq!(error, QuorumError::Signature(BlsError::MalformedSignature).into());
    get_signature_mut(&mut proof).signers = SignerBitmap(vec![0; 6]);
    let error = get_finality_refusal(&chain, &chain.create_client(), &proof);
    assert_eq!(error, QuorumError::InsufficientStake { signed_stake: Stake(0), total_stake: Stake(4500) }.into());
}

#[test]
fn refuses_justified_block_that_is_not_final() {
    let chain = build_chain(Churn::Pool, 10);
    let get_id = |height| chain.get_header(Height(height)).compute_id();
    // The link from 5 to 7 finalizes nothing. The link from 5 to 6 justifies block 6, and finalizes only block 5.
    for (target_height, claimed_height) in [(7, 5), (7, 6), (7, 7), (6, 6)] {
        let vote = Vote { term: Term(0), source: get_id(5), target: get_id(target_height) };
        let signature = chain.sign_with_quorum(Term(0), &Statement::Vote(vote));
        let attestation = Attestation { vote, signature: signature.clone() };
        assert_eq!(FinalityCertificate::from_attestation(&attestation).is_some(), target_height == 6);
        let certificate = FinalityCertificate::DirectChild { term: Term(0), child_hash: vote.target.hash, signature };
        let proof =
            FinalityProof { header: chain.get_header(Height(claimed_height)).clone(), certificate, ancestor: None };
        assert_eq!(get_finality_refusal(&chain, &chain.create_client(), &proof), SIGNATURE_MISMATCH);
    }
}

#[test]
fn refuses_link_to_a_child_of_another_parent() {
    let mut chain = build_chain(Churn::Pool, 4);
    let fork = build_fork(&chain, 10);
    chain.extend_to(Height(10));
    let proof = FinalityProof { header: chain.get_header(Height(5)).clone(), ..fork.prove_finality(Height(5)) };
    assert_eq!(get_finality_refusal(&chain, &chain.create_client(), &proof), SIGNATURE_MISMATCH);
}

#[test]
fn refuses_proof_from_another_chain_with_the_same_keys() {
    let chain = build_chain(Churn::Pool, 10);
    let mut other_chain = TestChain::new(ChainParameters::new(GENESIS_TIME_MS + 1, 45), Churn::Pool);
    other_chain.extend_to(Height(10));
    assert_eq!(chain.get_set(Term(0)), other_chain.get_set(Term(0)));
    let proof = other_chain.prove_finality(Height(5));
    assert_eq!(get_finality_refusal(&chain, &chain.create_client(), &proof), SIGNATURE_MISMATCH);
}

#[test]
fn accepts_older_block_without_lowering_the_finalized_height() {
    let chain = build_chain(Churn::Pool, 10);
    let mut client = chain.create_client();
    client.verify_finality(&chain.prove_finality(Height(9)), chain.get_time_ms()).unwrap();
    let expected_client = client.clone();
    let block = client.verify_finality(&chain.prove_finality(Height(3)), chain.get_time_ms()).unwrap();
    assert_eq!(block.get_height(), Height(3));
    assert_eq!(client, expected_client);
}

#[test]
fn proof_of_an_ancestor_also_finalizes_the_certified_block() {
    let chain = build_chain(Churn::Pool, 10);
    let mut client = chain.create_client();
    let block = client.verify_finality(&chain.prove_through(Term(0), Height(3), Height(9)), chain.get_time_ms());
    assert_eq!(block.unwrap().get_height(), Height(3));
    assert_eq!(client.get_finalized_height(), Height(9));
}

#[test]
fn refuses_certified_block_as_its_own_ancestor() {
    let chain = build_chain(Churn::Pool, 10);
    let error =
        get_finality_refusal(&chain, &chain.create_client(), &chain.prove_through(Term(0), Height(9), Height(9)));
    assert_eq!(error, VerifyError::AncestryMismatch { height: Height(9), descendant_height: Height(9) });
}

#[test]
fn refuses_header_beyond_the_clock_drift() {
    let chain = build_chain(Churn::Pool, 10);
    let (proof, timestamp_ms) = (chain.prove_finality(Height(8)), GENESIS_TIME_MS + 8 * 750);
    let now_ms = timestamp_ms - DEFAULT_MAX_CLOCK_DRIFT_MS - 1;
    assert_eq!(
        get_refusal(&chain.create_client(), |client| client.verify_finality(&proof, now_ms)),
        VerifyError::HeaderFromFuture { timestamp_ms, now_ms, max_clock_drift_ms: DEFAULT_MAX_CLOCK_DRIFT_MS }
    );
    chain.create_client().verify_finality(&proof, now_ms + 1).unwrap();
}

#[test]
fn refuses_backdated_header_when_the_clock_is_behind_the_finalized_header() {
    let mut chain = build_chain(Churn::Pool, 160);
    let mut client = chain.create_client();
    client.verify_finality(&chain.prove_finality(Height(150)), chain.get_time_ms()).unwrap();
    let backdated_height = chain.append_edited_block(Vec::new(), |header| header.slot = Slot(1));
    chain.append_block(Vec::new());
    let (timestamp_ms, now_ms) = (GENESIS_TIME_MS + 150 * 750, GENESIS_TIME_MS + 750);
    assert_eq!(
        get_refusal(&client, |client| client.verify_finality(&chain.prove_finality(backdated_height), now_ms)),
        VerifyError::HeaderFromFuture { timestamp_ms, now_ms, max_clock_drift_ms: DEFAULT_MAX_CLOCK_DRIFT_MS }
    );
}

#[test]
fn refuses_every_proof_after_the_trusting_period() {
    let chain = build_chain(Churn::Pool, 230);
    let (client, expiry_ms) = (chain.create_client(), GENESIS_TIME_MS + 14 * 24 * 3600 * 1000);
    for proof in [
        Proof::Finality(chain.prove_finality(Height(5))),
        Proof::Handoff(chain.prove_handoff(Term(1))),
        Proof::Checkpoint(chain.prove_checkpoint(Term(0), Term(1))),
    ] {
        client.clone().verify_proof(&proof, expiry_ms).unwrap();
        let error = get_refusal(&client, |client| client.verify_proof(&proof, expiry_ms + 1));
        assert_eq!(error, VerifyError::Expired { expiry_ms, now_ms: expiry_ms + 1 });
        assert_eq!(error.get_recovery(), Recovery::ImportCheckpoint);
    }
}

#[test]
fn accepts_commit_certificate_only_after_opting_in() {
    let chain = build_chain(Churn::Pool, 10);
    let proof = chain.prove_commit(Height(10));
    assert_eq!(get_finality_refusal(&chain, &chain.create_client(), &proof), VerifyError::CommitCertificateDisabled);
    let mut client = accept_commit_certificates(chain.create_client());
    client.verify_finality(&chain.prove_finality(Height(9)), chain.get_time_ms()).unwrap();
    client.verify_finality(&proof, chain.get_time_ms()).unwrap();
    assert_eq!(client.get_finalized_height(), Height(10));
}

#[test]
fn refuses_attestation_presented_as_commit_certificate() {
    let chain = build_chain(Churn::Pool, 10);
    let signature = get_signature_mut(&mut chain.prove_finality(Height(5))).clone();
    for height in [Height(5), Height(6)] {
        let proof =
            FinalityProof { certificate: FinalityCertificate::Commit(signature.clone()), ..chain.prove_commit(height) };
        let error = get_finality_refusal(&chain, &accept_commit_certificates(chain.create_client()), &proof);
        assert_eq!(error, SIGNATURE_MISMATCH);
    }
}

#[test]
fn refuses_finality_proof_with_any_byte_changed() {
    let chain = build_chain(Churn::Pool, 100);
    let (client, now_ms) = (accept_commit_certificates(chain.create_client()), chain.get_time_ms());
    assert_proof_mutations_refused(&client, Proof::Finality(chain.prove_finality(Height(50))), now_ms);
    assert_proof_mutations_refused(&client, Proof::Finality(chain.prove_commit(Height(50))), now_ms);
    assert_proof_mutations_refused(
        &client,
        Proof::Finality(chain.prove_through(Term(0), Height(7), Height(50))),
        now_ms,
    );
}

#[test]
fn refuses_changed_copy_of_the_proof_that_it_already_verified() {
    let chain = build_chain(Churn::Pool, 100);
    let (mut client, proof) = (chain.create_client(), chain.prove_finality(Height(50)));
    client.verify_finality(&proof, chain.get_time_ms()).unwrap();
    assert_proof_mutations_refused(&client, Proof::Finality(proof), chain.get_time_ms());
}
