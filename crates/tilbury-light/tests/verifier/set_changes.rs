//! Handoff proofs, checkpoint certificates, and which set governs which height.

use tilbury_light::test_chain::{Churn, TEST_STAKE};
use tilbury_light::{LightClient, Recovery, VerifyError};
use tilbury_types::{
    Checkpoint, CheckpointCertificate, FinalityCertificate, HandoffProof, Height, Proof, QuorumError, Seat, SeatIndex,
    SetDifference, Stake, Statement, Term, ValidatorSetError, Vote,
};

use crate::support::*;

#[test]
fn accepts_each_height_only_from_its_governing_set() {
    let mut chain = build_chain(Churn::Replace, 250);
    chain.set_next_members((60..100).map(|index| (index, Stake(index as u64))).collect());
    chain.extend_to(Height(451));
    let (mut client, now_ms) = (chain.create_client(), chain.get_time_ms());
    for height in (1..=450).map(Height) {
        let term = Term(u64::from(height.0 > 222) + u64::from(height.0 > 422));
        if height.0 % 200 == 0 {
            client.verify_handoff(&chain.prove_handoff(term.next()), now_ms).unwrap();
        }
        for signer_term in (client.get_term().0..=client.get_known_term().0).map(Term).filter(|other| *other != term) {
            let proof = chain.prove_finality_by(signer_term, height);
            if height == chain.get_genesis().parameters.get_root_height(signer_term) {
                // A term's first link starts at its root, which the term before it proposed.
                client.clone().verify_finality(&proof, now_ms).unwrap();
            } else {
                let error = get_refusal(&client, |client| client.verify_finality(&proof, now_ms));
                assert_eq!(error, VerifyError::HeightOutsideTerm { signer_term, height });
            }
        }
        client.verify_finality(&chain.prove_finality(height), now_ms).unwrap();
        assert_eq!((client.get_finalized_height(), client.get_term()), (height, term));
    }
    assert_eq!(client.get_validator_set(Term(2)), Some(chain.get_set(Term(2))));
    assert_eq!(client.get_validator_set(Term(1)), None);
}

#[test]
fn refuses_old_set_that_signs_under_the_new_term() {
    let chain = build_chain(Churn::Replace, 240);
    let mut proof = chain.prove_finality(Height(230));
    let statement = Statement::Vote(chain.build_vote(Term(1), Height(230)));
    *get_signature_mut(&mut proof) = chain.sign_with_quorum(Term(0), &statement);
    let error = get_refusal(&build_client(&chain, 1), |client| client.verify_finality(&proof, chain.get_time_ms()));
    assert_eq!(error, SIGNATURE_MISMATCH);
}

#[test]
fn asks_for_a_handoff_before_a_proof_by_the_new_set() {
    let chain = build_chain(Churn::Replace, 240);
    let (mut client, now_ms) = (accept_commit_certificates(chain.create_client()), chain.get_time_ms());
    client.verify_finality(&chain.prove_finality(Height(222)), now_ms).unwrap();
    for proof in [chain.prove_finality(Height(223)), chain.prove_commit(Height(223))] {
        let error = get_refusal(&client, |client| client.verify_finality(&proof, now_ms));
        assert_eq!(error, VerifyError::HandoffRequired { signer_term: Term(1), known_term: Term(0) });
        assert_eq!(error.get_recovery(), Recovery::CatchUp);
    }
    client.verify_handoff(&chain.prove_handoff(Term(1)), now_ms).unwrap();
    assert_eq!((client.get_finalized_height(), client.get_known_term()), (Height(222), Term(1)));
    client.verify_finality(&chain.prove_finality(Height(223)), now_ms).unwrap();
}

#[test]
fn late_link_of_the_old_set_proves_the_root_and_nothing_above() {
    let mut chain = build_chain(Churn::Replace, 222);
    let abandoned_fork = build_fork(&chain, 230);
    chain.extend_to(Height(230));
    let (mut client, now_ms) = (chain.create_client(), chain.get_time_ms());

    let above_root = abandoned_fork.prove_through(Term(0), Height(223), Height(225));
    let error = get_refusal(&client, |client| client.verify_finality(&above_root, now_ms));
    assert_eq!(error, VerifyError::HeightOutsideTerm { signer_term: Term(0), height: Height(223) });

    let finality = abandoned_fork.prove_through(Term(0), Height(222), Height(223));
    let handoff = HandoffProof { finality, ..chain.prove_handoff(Term(1)) };
    client.verify_handoff(&handoff, now_ms).unwrap();
    assert_eq!(client.get_finalized().get_header(), chain.get_header(Height(222)));
    client.verify_finality(&chain.prove_finality(Height(223)), now_ms).unwrap();
    assert_eq!(client.get_conflict(), None);
}

#[test]
fn accepts_handoff_whose_epoch_block_is_final_only_through_a_descendant() {
    let chain = build_chain(Churn::Replace, 215);
    let mut client = chain.create_client();
    let finality = chain.prove_through(Term(0), Height(200), Height(210));
    client.verify_handoff(&HandoffProof { finality, ..chain.prove_handoff(Term(1)) }, chain.get_time_ms()).unwrap();
    assert_eq!(client.get_validator_set(Term(1)), Some(chain.get_set(Term(1))));
}

#[test]
fn refuses_handoff_whose_epoch_block_is_justified_and_not_final() {
    let chain = build_chain(Churn::Replace, 215);
    let get_id = |height| chain.get_header(Height(height)).compute_id();
    for (source_height, target_height) in [(199, 200), (200, 202)] {
        let vote = Vote { term: Term(0), source: get_id(source_height), target: get_id(target_height) };
        let signature = chain.sign_with_quorum(Term(0), &Statement::Vote(vote));
        let mut proof = chain.prove_handoff(Term(1));
        assert_eq!(proof.finality.header.height, Height(200));
        proof.finality.certificate =
            FinalityCertificate::DirectChild { term: Term(0), child_hash: vote.target.hash, signature };
        let error = get_refusal(&chain.create_client(), |client| client.verify_handoff(&proof, chain.get_time_ms()));
        assert_eq!(error, SIGNATURE_MISMATCH);
    }
}

#[test]
fn refuses_handoff_from_a_block_before_the_election() {
    let chain = build_chain(Churn::Replace, 410);
    // Block 399 names the set of term 1 as elected, which would extend that set's service into term 2.
    let difference = chain.compute_difference(Term(1), Term(1));
    let proof = HandoffProof { finality: chain.prove_finality(Height(399)), difference };
    let error = get_refusal(&build_client(&chain, 1), |client| client.verify_handoff(&proof, chain.get_time_ms()));
    assert_eq!(error, VerifyError::HandoffBeforeElection { height: Height(399), election_height: Height(400) });
}

#[test]
fn refuses_handoff_that_skips_a_term() {
    let chain = build_chain(Churn::Replace, 410);
    let (client, now_ms) = (chain.create_client(), chain.get_time_ms());
    let error = get_refusal(&client, |client| client.verify_handoff(&chain.prove_handoff(Term(2)), now_ms));
    assert_eq!(error, VerifyError::HandoffRequired { signer_term: Term(1), known_term: Term(0) });

    let difference = chain.compute_difference(Term(0), Term(2));
    let proof = HandoffProof { finality: chain.prove_finality_by(Term(0), Height(400)), difference };
    let error = get_refusal(&client, |client| client.verify_handoff(&proof, now_ms));
    assert_eq!(error, VerifyError::HeightOutsideTerm { signer_term: Term(0), height: Height(400) });
}

#[test]
fn refuses_handoff_that_the_new_set_signed_for_itself() {
    let chain = build_chain(Churn::Replace, 210);
    let mut proof = chain.prove_handoff(Term(1));
    let statement = Statement::Vote(chain.build_vote(Term(0), Height(200)));
    *get_signature_mut(&mut proof.finality) = chain.sign_with_quorum(Term(1), &statement);
    let error = get_refusal(&chain.create_client(), |client| client.verify_handoff(&proof, chain.get_time_ms()));
    assert_eq!(error, SIGNATURE_MISMATCH);
}

#[test]
fn refuses_replayed_handoff_of_a_dropped_set() {
    let chain = build_chain(Churn::Replace, 410);
    let (client, now_ms) = (build_client(&chain, 2), chain.get_time_ms());
    let error = get_refusal(&client, |client| client.verify_handoff(&chain.prove_handoff(Term(1)), now_ms));
    assert_eq!(error, VerifyError::SetDropped { signer_term: Term(0), finalized_height: Height(400) });

    let mut repeated_client = client.clone();
    repeated_client.verify_handoff(&chain.prove_handoff(Term(2)), now_ms).unwrap();
    assert_eq!(repeated_client.to_bytes().len(), client.to_bytes().len());
    assert_eq!((repeated_client.get_term(), repeated_client.get_known_term()), (Term(1), Term(2)));
}

#[test]
fn refuses_set_with_edited_stake_or_order_or_repeated_key() {
    let chain = build_chain(Churn::Replace, 210);
    let get_edit_refusal = |edit_seats: fn(&mut Vec<Seat>)| {
        let mut seats = chain.get_set(Term(1)).get_seats().to_vec();
        edit_seats(&mut seats);
        let difference = SetDifference::compute(chain.get_set(Term(0)).get_seats(), &seats);
        let proof = HandoffProof { difference, ..chain.prove_handoff(Term(1)) };
        get_refusal(&chain.create_client(), |client| client.verify_handoff(&proof, chain.get_time_ms()))
    };
    let edits: [fn(&mut Vec<Seat>); 3] =
        [|seats| seats[3].stake.0 += 1, |seats| seats.swap(0, 1), |seats| seats.truncate(44)];
    for edit_seats in edits {
        let set_hash = chain.get_set(Term(1)).get_hash();
        let error = get_edit_refusal(edit_seats);
        assert!(matches!(error, VerifyError::SetHashMismatch { expected_hash, .. } if expected_hash == set_hash));
    }
    let repeated_key = chain.get_set(Term(1)).get_seats()[0].vote_key;
    assert_eq!(get_edit_refusal(|seats| seats[1] = seats[0]), ValidatorSetError::DuplicateKey(repeated_key).into());
    let error =
        get_edit_refusal(|seats| seats[2].vote_key.0 = std::array::from_fn(|index| if index == 0 { 0xc0 } else { 0 }));
    assert_eq!(error, ValidatorSetError::InvalidKey(SeatIndex(2)).into());
}

#[test]
fn checkpoint_moves_to_a_distant_root_and_set() {
    let chain = build_chain(Churn::Pool, 1030);
    let (mut client, now_ms) = (build_client(&chain, 1), chain.get_time_ms());
    for signer_term in [Term(0), Term(1)] {
        let mut client = client.clone();
        let root = client.verify_checkpoint(&chain.prove_checkpoint(signer_term, Term(5)), now_ms).unwrap();
        assert_eq!(root.get_header(), chain.get_header(Height(1022)));
        assert_eq!((client.get_finalized(), client.get_term(), client.get_known_term()), (&root, Term(5), Term(5)));
        client.verify_finality(&chain.prove_finality(Height(1023)), now_ms).unwrap();
    }
    client.verify_finality(&chain.prove_finality(Height(222)), now_ms).unwrap();
    client.verify_checkpoint(&chain.prove_checkpoint(Term(0), Term(1)), now_ms).unwrap();
    assert_eq!((client.get_finalized_height(), client.get_term()), (Height(222), Term(1)));
}

#[test]
fn refuses_checkpoint_without_a_quorum_of_the_trusted_set() {
    let chain = build_chain(Churn::Replace, 1030);
    let (client, now_ms) = (chain.create_client(), chain.get_time_ms());
    let certificate = chain.prove_checkpoint(Term(0), Term(5));
    let statement = Statement::Checkpoint(Checkpoint::from_root(Term(5), &certificate.root));
    let insufficient_stake =
        QuorumError::InsufficientStake { signed_stake: Stake(30 * TEST_STAKE.0), total_stake: Stake(4500) };
    for (signature, expected_error) in [
        (chain.sign_with_seats(Term(0), &statement, 30), insufficient_stake.into()),
        (chain.sign_with_quorum(Term(1), &statement), SIGNATURE_MISMATCH),
        (chain.sign_with_quorum(Term(5), &statement), SIGNATURE_MISMATCH),
    ] {
        let certificate = CheckpointCertificate { signature, ..certificate.clone() };
        assert_eq!(get_refusal(&client, |client| client.verify_checkpoint(&certificate, now_ms)), expected_error);
    }
    let error =
        get_refusal(&client, |client| client.verify_checkpoint(&chain.prove_checkpoint(Term(4), Term(5)), now_ms));
    assert_eq!(error, VerifyError::HandoffRequired { signer_term: Term(4), known_term: Term(0) });
}

#[test]
fn refuses_checkpoint_that_is_not_the_root_of_a_later_term() {
    let chain = build_chain(Churn::Pool, 630);
    let (client, now_ms) = (build_client(&chain, 2), chain.get_time_ms());
    for (signer_term, term, height) in [(1, 3, 621), (1, 3, 623), (1, 1, 222), (2, 2, 422), (2, 1, 222), (1, 0, 0)] {
        let (signer_term, term, height) = (Term(signer_term), Term(term), Height(height));
        let root = chain.get_header(height).clone();
        let signature = chain.sign_with_quorum(signer_term, &Statement::Checkpoint(Checkpoint::from_root(term, &root)));
        let certificate = CheckpointCertificate { root, signature, ..chain.prove_checkpoint(signer_term, term) };
        let error = get_refusal(&client, |client| client.verify_checkpoint(&certificate, now_ms));
        assert_eq!(error, VerifyError::InvalidCheckpointRoot { signer_term, height });
    }
}

#[test]
fn refuses_extreme_terms_and_heights_without_panicking() {
    let chain = build_chain(Churn::Pool, 230);
    let (client, now_ms) = (chain.create_client(), chain.get_time_ms());
    let mut handoff = chain.prove_handoff(Term(1));
    handoff.finality.header.height = Height(u64::MAX);
    let error = get_refusal(&client, |client| client.verify_handoff(&handoff, now_ms));
    assert_eq!(error, VerifyError::HeightOutsideTerm { signer_term: Term(0), height: Height(u64::MAX) });
    let FinalityCertificate::DirectChild { term, .. } = &mut handoff.finality.certificate else { unreachable!() };
    *term = Term(u64::MAX);
    let error = get_refusal(&client, |client| client.verify_handoff(&handoff, now_ms));
    assert_eq!(error, VerifyError::HandoffRequired { signer_term: Term(u64::MAX), known_term: Term(0) });
}

#[test]
fn refuses_handoff_with_any_byte_changed() {
    let chain = build_chain(Churn::Pool, 210);
    assert_proof_mutations_refused(
        &chain.create_client(),
        Proof::Handoff(chain.prove_handoff(Term(1))),
        chain.get_time_ms(),
    );
}

#[test]
fn refuses_checkpoint_with_any_byte_changed() {
    let chain = build_chain(Churn::Pool, 430);
    let proof = Proof::Checkpoint(chain.prove_checkpoint(Term(0), Term(2)));
    assert_proof_mutations_refused(&chain.create_client(), proof, chain.get_time_ms());
}

#[test]
fn starts_only_from_a_root_that_names_the_set() {
    let chain = build_chain(Churn::Replace, 430);
    let create_client = |height, term| {
        let (genesis, root) = (chain.get_genesis(), chain.get_header(Height(height)).clone());
        LightClient::from_trusted_root(
            genesis.compute_chain_id(),
            genesis.parameters,
            root,
            chain.get_set(Term(term)).clone(),
        )
    };
    assert_eq!(create_client(0, 0), Some(chain.create_client()));
    assert_eq!((create_client(422, 1), create_client(423, 2)), (None, None));
    create_client(422, 2).unwrap().verify_finality(&prove_head(&chain), chain.get_time_ms()).unwrap();
}
