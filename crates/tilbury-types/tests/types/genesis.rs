use tilbury_types::fixtures::{CEREMONY_ID, derive_owner_key, derive_vote_key};
use tilbury_types::*;

fn build_genesis() -> Genesis {
    fixtures::build_genesis(ChainParameters::new(1000, 4), &[Stake(5); 5], 1).0
}

fn validate_edited(edit_genesis: impl FnOnce(&mut Genesis)) -> Result<(), GenesisError> {
    let mut genesis = build_genesis();
    edit_genesis(&mut genesis);
    genesis.validate()
}

#[test]
fn seats_the_first_validators_and_commits_to_them() {
    let genesis = build_genesis();
    assert_eq!(genesis.validate(), Ok(()));
    let expected_set = fixtures::build_validator_set((0..4).map(|index| (index, Stake(5))));
    assert_eq!(genesis.build_validator_set().as_ref(), Ok(&expected_set));
    let header = genesis.build_header();
    assert_eq!([header.validator_set_hash, header.elected_set_hash], [expected_set.get_hash(); 2]);
    assert_eq!(header.parent_hash.0, genesis.compute_chain_id().0);
}

#[test]
fn keeps_chain_id_through_json() {
    let genesis = build_genesis();
    let decoded: Genesis = serde_json::from_str(&serde_json::to_string(&genesis).unwrap()).unwrap();
    assert_eq!(decoded.compute_chain_id(), genesis.compute_chain_id());
    assert_ne!(Genesis { network_name: "other".into(), ..decoded }.compute_chain_id(), genesis.compute_chain_id());
}

#[test]
fn rejects_invalid_version_and_assets() {
    assert_eq!(validate_edited(|genesis| genesis.format_version = 2), Err(GenesisError::FormatVersion(2)));
    assert_eq!(validate_edited(|genesis| genesis.assets.clear()), Err(GenesisError::AssetCount(0)));
    let expected_error = Err(GenesisError::InvalidAsset("USD".into()));
    assert_eq!(validate_edited(|genesis| genesis.assets[0].decimals = 19), expected_error);
    assert_eq!(validate_edited(|genesis| genesis.assets.extend_from_within(..)), expected_error);
    let expected_error = Err(GenesisError::InvalidAsset("usd".into()));
    assert_eq!(validate_edited(|genesis| genesis.assets[0].code = "usd".into()), expected_error);
}

#[test]
fn rejects_repeated_owner_vote_key_or_network_key() {
    for (owner_index, vote_key_index, endpoint_index) in [(0, 9, 9), (9, 0, 9), (9, 9, 0)] {
        let owner_key = derive_owner_key(owner_index);
        let endpoint = fixtures::build_genesis_validator(endpoint_index, Stake(5)).registration.endpoint;
        let validator =
            GenesisValidator::sign(&CEREMONY_ID, &owner_key, &derive_vote_key(vote_key_index), endpoint, Stake(5));
        let result = validate_edited(|genesis| genesis.validators.push(validator));
        assert_eq!(result, Err(GenesisError::DuplicateValidator(owner_key.get_address())));
    }
}

#[test]
fn rejects_registration_that_the_owner_did_not_sign_for_this_ceremony() {
    let expected_error = Err(GenesisError::InvalidOwnerSignature(derive_owner_key(0).get_address()));
    assert_eq!(validate_edited(|genesis| genesis.validators[0].stake = Stake(6)), expected_error);
    assert_eq!(validate_edited(|genesis| genesis.ceremony_id = Hash::ZERO), expected_error);
}

#[test]
fn rejects_missing_borrowed_and_wrong_domain_possession_proofs() {
    let (owner_key, vote_key, stake) = (derive_owner_key(9), derive_vote_key(8), Stake(5));
    let (owner, mut registration) = (owner_key.get_address(), fixtures::build_genesis_validator(8, stake).registration);
    let possession_message = encode(&(Domain::Possession as u8, CEREMONY_ID, owner, vote_key.get_public_key()));
    for (possession_proof, expected_cause) in [
        (BlsSignature::ZERO, BlsError::MalformedSignature),
        (registration.key.possession_proof, BlsError::SignatureMismatch),
        (vote_key.prove_possession(&Hash::ZERO, &owner), BlsError::SignatureMismatch),
        (vote_key.sign(&possession_message), BlsError::SignatureMismatch),
    ] {
        registration.key.possession_proof = possession_proof;
        let message = encode(&(Domain::GenesisRegistration as u8, CEREMONY_ID, owner, stake, &registration));
        let (registration, owner_signature) = (registration.clone(), owner_key.sign(&message));
        let validator = GenesisValidator { owner, stake, registration, owner_signature };
        let result = validate_edited(|genesis| genesis.validators.push(validator));
        assert_eq!(result, Err(GenesisError::InvalidPossessionProof(owner, expected_cause)));
    }
}

#[test]
fn rejects_low_stake_and_empty_validator_list() {
    let expected_error = GenesisError::StakeBelowMinimum(derive_owner_key(0).get_address());
    assert_eq!(validate_edited(|genesis| genesis.parameters.minimum_stake = Stake(6)), Err(expected_error));
    assert_eq!(validate_edited(|genesis| genesis.validators.clear()), Err(ValidatorSetError::SeatCount(0).into()));
}
