//! Catch-up pages from honest and lying gateways.

use tilbury_light::test_chain::{Churn, TestChain};
use tilbury_light::{CatchUpPage, CatchUpProgress, CatchUpStep, LightClient, MAX_PAGE_SIZE, VerifyError};
use tilbury_types::bls::{SignatureBatch, verify_each_signature};
use tilbury_types::fixtures::derive_vote_key;
use tilbury_types::{
    BlsError, BlsPublicKey, FinalityCertificate, FinalityProof, HandoffProof, Hash, Header, Height, QuorumSignature,
    Seat, SeatIndex, SetDifference, SignerBitmap, Stake, Term, ValidatorSet, encode,
};

use crate::support::*;

const STEP_SIGNATURE_MISMATCH: VerifyError = VerifyError::StepSignatures(BlsError::SignatureMismatch);

/// Asserts that `client` refuses `page`, and then reaches the head through an honest gateway.
#[track_caller]
fn get_page_refusal(chain: &TestChain, client: &LightClient, page: &CatchUpPage) -> VerifyError {
    let error = get_refusal(client, |client| client.verify_page(page, chain.get_time_ms()));
    let mut client = client.clone();
    let progress = client.verify_page(&plan_page(chain, client.get_known_term()), chain.get_time_ms()).unwrap();
    assert!(progress.is_complete);
    assert_eq!(client.get_finalized().get_header(), &prove_head(chain).header);
    error
}

fn get_handoff_mut(page: &mut CatchUpPage, index: usize) -> &mut HandoffProof {
    let CatchUpStep::Handoff(handoff) = &mut page.steps[index] else { panic!("step {index} is not a handoff") };
    handoff
}

/// Returns `key` with the opposite sign, so that the two sum to the identity.
fn negate_key(mut key: BlsPublicKey) -> BlsPublicKey {
    key.0[0] ^= 0x20;
    key
}

#[test]
fn crosses_1728_set_changes_in_short_pages_with_restarts() {
    assert_catches_up_with_restarts(1728);
}

#[test]
#[ignore = "signs and verifies for more than a minute"]
fn crosses_20000_set_changes_in_short_pages_with_restarts() {
    assert_catches_up_with_restarts(20_000);
}

fn assert_catches_up_with_restarts(change_count: u64) {
    let chain = build_short_epoch_chain(Churn::Replace, 3, change_count);
    let (mut stored_state, mut page_count) = (chain.create_client().to_bytes(), 0);
    loop {
        let mut client = LightClient::from_bytes(&stored_state).unwrap();
        let mut page = plan_page(&chain, client.get_known_term());
        if page_count % 2 == 0 && page.steps.len() > 7 {
            page = CatchUpPage { steps: page.steps[..7].to_vec(), head: None };
        }
        let page = CatchUpPage::from_bytes(&encode(&page)).unwrap();
        let progress = client.verify_page(&page, chain.get_time_ms()).unwrap();
        (stored_state, page_count) = (client.to_bytes(), page_count + 1);
        assert!(stored_state.len() < 1100);
        if progress.is_complete {
            assert_eq!(
                (client.get_finalized_height(), client.get_term()),
                (Height(6 * change_count + 3), Term(change_count))
            );
            return;
        }
    }
}

#[test]
fn page_has_the_same_effect_as_its_parts() {
    let chain = build_short_epoch_chain(Churn::Replace, 6, 5);
    let mut client = chain.create_client();
    let progress = client.verify_page(&plan_page(&chain, Term(0)), chain.get_time_ms());
    assert_eq!(progress, Ok(CatchUpProgress { is_complete: true, signature_count: 6 }));
    let mut expected_client = build_client(&chain, 5);
    expected_client.verify_finality(&prove_head(&chain), chain.get_time_ms()).unwrap();
    assert_eq!(client, expected_client);
}

#[test]
fn refuses_reordered_dropped_and_repeated_steps() {
    let chain = build_short_epoch_chain(Churn::Replace, 6, 5);
    let get_edit_refusal = |edit_steps: fn(&mut Vec<CatchUpStep>)| {
        let mut page = plan_page(&chain, Term(0));
        edit_steps(&mut page.steps);
        get_page_refusal(&chain, &chain.create_client(), &page)
    };
    let build_error =
        |signer, known| VerifyError::StepOutOfOrder { signer_term: Term(signer), known_term: Term(known) };
    assert_eq!(get_edit_refusal(|steps| steps.swap(1, 2)), build_error(2, 1));
    assert_eq!(get_edit_refusal(|steps| drop(steps.remove(0))), build_error(1, 0));
    assert_eq!(get_edit_refusal(|steps| drop(steps.remove(3))), build_error(4, 3));
    assert_eq!(get_edit_refusal(|steps| steps.insert(2, steps[1].clone())), build_error(1, 2));
    assert_eq!(
        get_edit_refusal(|steps| steps.truncate(4)),
        VerifyError::HandoffRequired { signer_term: Term(5), known_term: Term(4) }
    );
}

#[test]
fn refuses_endless_pages() {
    let chain = build_short_epoch_chain(Churn::Replace, 6, 5);
    let mut client = chain.create_client();
    assert_eq!(
        get_page_refusal(&chain, &client, &CatchUpPage { steps: Vec::new(), head: None }),
        VerifyError::EmptyPage
    );

    let page = CatchUpPage { steps: vec![CatchUpStep::Handoff(chain.prove_handoff(Term(1)))], head: None };
    let progress = client.verify_page(&page, chain.get_time_ms());
    assert_eq!(progress, Ok(CatchUpProgress { is_complete: false, signature_count: 1 }));
    let expected_error = VerifyError::StepOutOfOrder { signer_term: Term(0), known_term: Term(1) };
    assert_eq!(get_page_refusal(&chain, &client, &page), expected_error);
    assert_eq!(CatchUpPage::from_bytes(&[0; MAX_PAGE_SIZE + 1]), Err(VerifyError::PageTooLarge(MAX_PAGE_SIZE + 1)));
}

#[test]
fn refuses_whole_page_with_one_bad_signature() {
    let chain = build_short_epoch_chain(Churn::Replace, 6, 12);
    let honest_page = plan_page(&chain, Term(0));
    let unrelated_signature = derive_vote_key(0).sign(b"unrelated");
    for index in 0..12 {
        let mut page = honest_page.clone();
        get_signature_mut(&mut get_handoff_mut(&mut page, index).finality).aggregate = unrelated_signature;
        assert_eq!(get_page_refusal(&chain, &chain.create_client(), &page), STEP_SIGNATURE_MISMATCH);
    }
    let mut page = honest_page;
    get_signature_mut(page.head.as_mut().unwrap()).aggregate = unrelated_signature;
    assert_eq!(get_page_refusal(&chain, &chain.create_client(), &page), SIGNATURE_MISMATCH);
}

#[test]
fn refuses_certificate_from_a_set_other_than_the_trusted_one() {
    let chain = build_short_epoch_chain(Churn::Replace, 6, 9);
    let mut certificate = chain.prove_checkpoint(Term(4), Term(9));
    let build_page =
        |certificate| CatchUpPage { steps: vec![CatchUpStep::Checkpoint(certificate)], head: Some(prove_head(&chain)) };
    let expected_error = VerifyError::StepOutOfOrder { signer_term: Term(4), known_term: Term(0) };
    assert_eq!(get_page_refusal(&chain, &chain.create_client(), &build_page(certificate.clone())), expected_error);
    (certificate.signer_term, certificate.difference) = (Term(0), chain.compute_difference(Term(0), Term(9)));
    assert_eq!(get_page_refusal(&chain, &chain.create_client(), &build_page(certificate)), STEP_SIGNATURE_MISMATCH);
}

#[test]
fn refuses_quorum_of_retired_keys_after_the_trusting_period() {
    let chain = build_short_epoch_chain(Churn::Pool, 6, 9);
    let (client, page) = (chain.create_client(), plan_page(&chain, Term(0)));
    let (expiry_ms, now_ms) = (client.get_expiry_ms(), client.get_expiry_ms() + 1);
    assert_eq!(
        get_refusal(&client, |client| client.verify_page(&page, now_ms)),
        VerifyError::Expired { expiry_ms, now_ms }
    );
}

#[test]
fn refuses_forged_set_whose_key_cancels_the_trusted_key_in_the_batch() {
    let chain = build_short_epoch_chain(Churn::Replace, 1, 2);
    let honest_key = chain.get_set(Term(0)).get_seats()[0].vote_key;
    let forged_set = ValidatorSet::new(vec![Seat { vote_key: negate_key(honest_key), stake: Stake(1) }]).unwrap();
    // The keys of the two steps sum to the identity, and so do their signatures.
    let signature = derive_vote_key(99).sign(b"any point");
    let mut negated_signature = signature;
    negated_signature.0[0] ^= 0x20;
    let steps = [(0, chain.get_set(Term(0)).as_ref(), signature), (1, &forged_set, negated_signature)].map(
        |(term, signer_set, aggregate)| {
            let mut header =
                Header { elected_set_hash: forged_set.get_hash(), ..chain.get_header(Height(6 * term + 6)).clone() };
            header.validator_set_hash = signer_set.get_hash();
            let signature = QuorumSignature { signers: SignerBitmap::from_signers(1, [SeatIndex(0)]), aggregate };
            let certificate = FinalityCertificate::DirectChild { term: Term(term), child_hash: Hash::ZERO, signature };
            let difference = SetDifference::compute(signer_set.get_seats(), forged_set.get_seats());
            CatchUpStep::Handoff(HandoffProof {
                finality: FinalityProof { header, certificate, ancestor: None },
                difference,
            })
        },
    );
    let page = CatchUpPage { steps: steps.to_vec(), head: None };
    assert_eq!(get_page_refusal(&chain, &chain.create_client(), &page), STEP_SIGNATURE_MISMATCH);
}

#[test]
fn batch_refuses_keys_that_cancel() {
    let (honest_key, attacker_key) = (derive_vote_key(0).get_public_key(), derive_vote_key(1));
    let [honest, negated, attacker] =
        [honest_key, negate_key(honest_key), attacker_key.get_public_key()].map(|key| key.decompress().unwrap());
    let signature = attacker_key.sign(b"first");

    // The attacker's signature alone would satisfy the equation if a message could repeat.
    let mut batch = SignatureBatch::default();
    batch.add_signature(b"first", [&honest, &attacker], &signature).unwrap();
    assert_eq!(batch.add_signature(b"first", [&negated, &attacker], &signature), Err(BlsError::RepeatedMessage));

    let mut batch = SignatureBatch::default();
    batch.add_signature(b"first", [&honest, &attacker], &signature).unwrap();
    batch.add_signature(b"second", [&negated, &attacker], &attacker_key.sign(b"second")).unwrap();
    assert_eq!(batch.verify(), Err(BlsError::SignatureMismatch));

    let result = SignatureBatch::default().add_signature(b"first", [&honest, &negated], &signature);
    assert_eq!(result, Err(BlsError::SignatureMismatch));
}

#[test]
fn refuses_page_with_any_byte_changed_or_truncated() {
    let chain = build_short_epoch_chain(Churn::Pool, 3, 4);
    let steps = vec![
        CatchUpStep::Checkpoint(chain.prove_checkpoint(Term(0), Term(3))),
        CatchUpStep::Handoff(chain.prove_handoff(Term(4))),
    ];
    let bytes = encode(&CatchUpPage { steps, head: Some(prove_head(&chain)) });
    assert_mutations_refused(&chain.create_client(), &bytes, |client, bytes| {
        client.verify_page(&CatchUpPage::from_bytes(bytes)?, chain.get_time_ms())
    });
}

#[test]
fn weighted_batch_refuses_signatures_that_are_valid_only_in_sum() {
    let mut signatures: Vec<_> =
        (0..40).map(derive_vote_key).map(|key| (key.get_public_key(), key.sign(b"root"))).collect();
    assert_eq!(verify_each_signature(b"root", &signatures), Ok(()));
    assert_eq!(verify_each_signature(b"root", &signatures[..1]), Ok(()));
    assert_eq!(verify_each_signature(b"root", &[]), Err(BlsError::NoSigners));
    (signatures[0].1, signatures[1].1) = (signatures[1].1, signatures[0].1);
    assert_eq!(verify_each_signature(b"root", &signatures), Err(BlsError::SignatureMismatch));
}
