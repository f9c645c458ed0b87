//! Provisioning and recovery through checkpoint files.

use tilbury_light::test_chain::{Churn, TestChain};
use tilbury_light::{
    CheckpointFile, CheckpointFileError, DelegationChain, LightClient, MAX_DELEGATION_COUNT, Settings, VerifyError,
};
use tilbury_types::{ChainId, Ed25519SecretKey, Header, Height, Slot, Term, decode, encode};

use crate::support::*;

fn derive_operator_key() -> Ed25519SecretKey {
    Ed25519SecretKey::from_seed([7; 32])
}

fn build_pinned_client(chain: &TestChain, known_term: u64) -> LightClient {
    let settings = Settings { operator_key: Some(derive_operator_key().get_address()), ..Settings::default() };
    build_client(chain, known_term).with_settings(settings)
}

fn export_checkpoint(chain: &TestChain, known_term: u64) -> CheckpointFile {
    build_client(chain, known_term).export_checkpoint(&derive_operator_key(), chain.get_time_ms()).unwrap()
}

#[test]
fn recovers_an_expired_client_and_refuses_a_usable_one() {
    let chain = build_short_epoch_chain(Churn::Replace, 6, 5);
    let (mut client, file) = (build_pinned_client(&chain, 1), export_checkpoint(&chain, 5));
    let expiry_ms = client.get_expiry_ms();
    assert_eq!(
        get_refusal(&client, |client| client.import_checkpoint(&file, expiry_ms)),
        CheckpointFileError::ClientUsable
    );
    client.import_checkpoint(&file, expiry_ms + 1).unwrap();
    assert_eq!(
        (client.get_finalized_height(), client.get_term(), client.get_known_term()),
        (Height(30), Term(4), Term(5))
    );
    client.verify_finality(&prove_head(&chain), expiry_ms + 1).unwrap();
}

#[test]
fn recovers_a_frozen_client() {
    let mut chain = build_short_epoch_chain(Churn::Replace, 6, 0);
    let fork = build_fork(&chain, 10);
    chain.extend_to(Height(20));
    let (mut client, now_ms) = (build_pinned_client(&chain, 1), chain.get_time_ms());
    client.verify_finality(&fork.prove_finality(Height(6)), now_ms).unwrap_err();
    assert_eq!(client.export_checkpoint(&derive_operator_key(), now_ms), Err(VerifyError::Frozen));
    client.import_checkpoint(&export_checkpoint(&chain, 3), now_ms).unwrap();
    assert_eq!((client.get_conflict(), client.get_finalized_height()), (None, Height(18)));
}

#[test]
fn refuses_files_that_are_foreign_unsigned_lower_or_stale() {
    let chain = build_short_epoch_chain(Churn::Replace, 6, 5);
    let (client, file) = (build_pinned_client(&chain, 2), export_checkpoint(&chain, 5));
    let now_ms = client.get_expiry_ms() + 1;
    let get_file_refusal =
        |file: &CheckpointFile, now_ms| get_refusal(&client, |client| client.import_checkpoint(file, now_ms));

    let other_chain = build_short_epoch_chain(Churn::Replace, 3, 5);
    let expected_error = CheckpointFileError::ForeignChain(other_chain.get_genesis().compute_chain_id());
    assert_eq!(get_file_refusal(&export_checkpoint(&other_chain, 5), now_ms), expected_error);

    let other_signer_file = build_client(&chain, 5).export_checkpoint(&Ed25519SecretKey::from_seed([8; 32]), now_ms);
    assert_eq!(get_file_refusal(&other_signer_file.unwrap(), now_ms), CheckpointFileError::InvalidSignature);

    for (known_term, height) in [(1, Height(6)), (2, Height(12))] {
        let expected_error = CheckpointFileError::HeightNotAbove { height, finalized_height: Height(12) };
        assert_eq!(get_file_refusal(&export_checkpoint(&chain, known_term), now_ms), expected_error);
    }

    let expiry_ms = build_client(&chain, 5).get_expiry_ms();
    let expected_error = CheckpointFileError::NotCurrent(VerifyError::Expired { expiry_ms, now_ms: expiry_ms + 1 });
    assert_eq!(get_file_refusal(&file, expiry_ms + 1), expected_error);

    let error = get_refusal(&build_client(&chain, 2), |client| client.import_checkpoint(&file, now_ms));
    assert_eq!(error, CheckpointFileError::NoOperatorKey);
}

#[test]
fn provisions_a_new_client_and_refuses_a_file_with_any_byte_changed() {
    let chain = build_short_epoch_chain(Churn::Replace, 6, 5);
    assert_mutations_refused(
        &build_pinned_client(&chain, 0),
        &export_checkpoint(&chain, 5).to_bytes(),
        |client, bytes| client.import_checkpoint(&CheckpointFile::from_bytes(bytes)?, chain.get_time_ms()),
    );
}

#[test]
fn client_from_a_trusted_header_needs_the_set_of_that_term() {
    let chain = build_short_epoch_chain(Churn::Replace, 6, 5);
    let (genesis, header) = (chain.get_genesis(), chain.get_header(Height(22)));
    let create_client = |term| {
        let set = chain.get_set(term).clone();
        LightClient::from_trusted_header(genesis.compute_chain_id(), genesis.parameters, header.clone(), set)
    };
    let term = genesis.parameters.get_term(header.height);
    assert_eq!(create_client(term.next()), None);
    let mut client = create_client(term).unwrap();
    client.verify_handoff(&chain.prove_handoff(term.next()), chain.get_time_ms()).unwrap();
    assert_eq!(client.get_known_term(), term.next());
}

/// Returns the file of term 5 that the key with `signer_seed` signs. Each delegation is the seeds of its issuer and its
/// delegate, and the distance from the file's slot to its last one. The first issuer is the operator.
fn export_delegated(chain: &TestChain, delegations: &[(u8, u8, i64)], signer_seed: u8) -> CheckpointFile {
    let derive_key = |seed| Ed25519SecretKey::from_seed([seed; 32]);
    let build_signer = |seed| move |message: &[u8]| Ok::<_, VerifyError>(derive_key(seed).sign(message));
    let (client, mut path) = (build_client(chain, 5), DelegationChain::new(derive_key(delegations[0].0).get_address()));
    for (issuer_seed, delegate_seed, distance) in delegations.iter().copied() {
        let last_slot = Slot(client.get_finalized().get_header().slot.0.saturating_add_signed(distance));
        path.add_delegate(
            client.get_chain_id(),
            derive_key(delegate_seed).get_address(),
            last_slot,
            build_signer(issuer_seed),
        )
        .unwrap();
    }
    client.export_with_signer(Some(path), chain.get_time_ms(), build_signer(signer_seed)).unwrap()
}

#[test]
fn accepts_the_file_of_a_second_delegate_unless_any_byte_is_changed() {
    let chain = build_short_epoch_chain(Churn::Replace, 6, 5);
    assert_mutations_refused(
        &build_pinned_client(&chain, 0),
        &export_delegated(&chain, &[(7, 8, 50), (8, 9, 100)], 9).to_bytes(),
        |client, bytes| client.import_checkpoint(&CheckpointFile::from_bytes(bytes)?, chain.get_time_ms()),
    );
}

#[test]
fn refuses_delegations_that_are_foreign_interrupted_expired_or_too_many() {
    use CheckpointFileError::{DelegationExpired, InvalidDelegation, InvalidSignature};
    let chain = build_short_epoch_chain(Churn::Replace, 6, 5);
    let get_file_refusal = |delegations: &[_], signer_seed| {
        let file = export_delegated(&chain, delegations, signer_seed);
        get_refusal(&build_pinned_client(&chain, 0), |client| client.import_checkpoint(&file, chain.get_time_ms()))
    };
    assert_eq!(get_file_refusal(&[(6, 8, 0)], 8), InvalidSignature);
    assert_eq!(get_file_refusal(&[(7, 8, 0)], 9), InvalidSignature);
    assert_eq!(get_file_refusal(&[(7, 8, 0), (9, 9, 0)], 9), InvalidDelegation);
    assert_eq!(get_file_refusal(&[(7, 7, 0); MAX_DELEGATION_COUNT + 1], 7), InvalidDelegation);
    assert!(matches!(get_file_refusal(&[(7, 8, -1), (8, 9, 100)], 9), DelegationExpired { .. }));
}

#[test]
fn refuses_a_backdated_file_once_its_delegation_has_expired() {
    let chain = build_short_epoch_chain(Churn::Replace, 6, 5);
    let (file, mut client) = (export_delegated(&chain, &[(7, 8, 50)], 8), build_pinned_client(&chain, 0));
    let last_slot = Slot(file.get_header().slot.0 + 50);
    let slot = Slot(last_slot.0 + 1);
    let expiry_ms = client.get_parameters().get_slot_start_ms(slot);
    let refusal = get_refusal(&client, |client| client.import_checkpoint(&file, expiry_ms));
    assert_eq!(refusal, CheckpointFileError::DelegationExpired { slot, last_slot });
    client.import_checkpoint(&file, expiry_ms - 1).unwrap();
}

/// Returns a chain in which key 7 delegates to key 8 until `last_slot`.
fn create_delegation(last_slot: u64) -> DelegationChain {
    let mut chain = DelegationChain::new(derive_operator_key().get_address());
    append_delegation(&mut chain, 7, last_slot);
    chain
}

fn append_delegation(chain: &mut DelegationChain, issuer_seed: u8, last_slot: u64) {
    let [issuer, delegate] = [issuer_seed, issuer_seed + 1].map(|seed| Ed25519SecretKey::from_seed([seed; 32]));
    let sign_message = |message: &[u8]| Ok::<_, VerifyError>(issuer.sign(message));
    chain.add_delegate(&ChainId([1; 32]), delegate.get_address(), Slot(last_slot), sign_message).unwrap();
}

/// Appends the last delegation of `handover` to a renewal of key 8 until slot 1000, and checks it for slot 500.
fn verify_after_renewal(handover: &DelegationChain) -> Result<(), CheckpointFileError> {
    const DELEGATION_SIZE: usize = 104;
    let [renewal, handover] =
        [&create_delegation(1000), handover].map(|chain| *encode(chain).last_chunk::<DELEGATION_SIZE>().unwrap());
    let spliced: DelegationChain =
        decode(&encode(&(derive_operator_key().get_address(), vec![renewal, handover]))).unwrap();
    spliced.verify_delegations(&ChainId([1; 32]), Slot(500))
}

#[test]
fn renewal_of_a_delegate_does_not_extend_its_successor() {
    let mut handover = create_delegation(100);
    append_delegation(&mut handover, 8, 900);
    let expected_error = CheckpointFileError::DelegationExpired { slot: Slot(500), last_slot: Slot(100) };
    assert_eq!(verify_after_renewal(&handover), Err(expected_error));
}

#[test]
#[should_panic(expected = "known issue: the handover is valid again")]
fn known_issue_renewal_extends_a_handover_of_an_earlier_release() {
    // Release 0.4.0 signed these bytes although the delegation of key 8 ended at slot 100.
    let mut handover = create_delegation(900);
    append_delegation(&mut handover, 8, 900);
    assert!(verify_after_renewal(&handover).is_err(), "known issue: the handover is valid again");
}

#[test]
fn refuses_a_height_above_the_slot_and_replaces_a_state_that_has_one() {
    let chain = build_short_epoch_chain(Churn::Replace, 6, 5);
    let (new_client, now_ms) = (build_pinned_client(&chain, 0), chain.get_time_ms());
    let header = Header { height: Height(1 << 40), ..chain.get_header(Height(1)).clone() };
    let expected_error = CheckpointFileError::ImpossibleHeight { height: header.height, slot: header.slot };
    let (chain_id, parameters) = (*new_client.get_chain_id(), *new_client.get_parameters());
    let client = LightClient::from_trusted_header(chain_id, parameters, header, chain.get_set(Term(0)).clone());
    let mut client = client.unwrap().with_settings(*new_client.get_settings());
    let file = client.export_checkpoint(&derive_operator_key(), now_ms).unwrap();
    assert_eq!(get_refusal(&new_client, |client| client.import_checkpoint(&file, now_ms)), expected_error);
    client.import_checkpoint(&export_checkpoint(&chain, 5), now_ms).unwrap();
    assert_eq!(client.get_finalized_height(), Height(30));
}
