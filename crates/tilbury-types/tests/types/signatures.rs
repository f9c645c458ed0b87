use tilbury_types::fixtures::derive_vote_key;
use tilbury_types::{Address, BlsError, BlsPublicKey, BlsSecretKey, BlsSignature, Domain, Hash};

const CONTEXT: Hash = Hash([1; 32]);
const OWNER: Address = Address([2; 32]);
const COMPRESSED_FLAG: u8 = 0x80;
const IDENTITY_FLAG: u8 = 0x40;
const SIGN_FLAG: u8 = 0x20;

fn encode_point<const LENGTH: usize>(flags: u8, x_coordinate: u8) -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    (bytes[0], bytes[LENGTH - 1]) = (COMPRESSED_FLAG | flags, x_coordinate);
    bytes
}

#[test]
fn verifies_aggregate_only_for_its_signers_and_message() {
    let keys = [0, 1, 2].map(derive_vote_key);
    let points = keys.each_ref().map(|key| key.get_public_key().decompress().unwrap());
    let aggregate = BlsSignature::aggregate(&keys.map(|key| key.sign(b"message"))).unwrap();
    assert_eq!(aggregate.verify(b"message", &points), Ok(()));
    assert_eq!(aggregate.verify(b"massage", &points), Err(BlsError::SignatureMismatch));
    assert_eq!(aggregate.verify(b"message", &points[..2]), Err(BlsError::SignatureMismatch));
}

#[test]
fn rejects_empty_signer_list() {
    assert_eq!(BlsSignature::aggregate([]), Err(BlsError::NoSigners));
    assert_eq!(derive_vote_key(0).sign(b"message").verify(b"message", []), Err(BlsError::NoSigners));
}

#[test]
fn rejects_identity_key_and_signature() {
    assert_eq!(BlsPublicKey(encode_point(IDENTITY_FLAG, 0)).decompress(), Err(BlsError::InvalidPublicKey));
    let point = derive_vote_key(0).get_public_key().decompress().unwrap();
    let identity = BlsSignature(encode_point(IDENTITY_FLAG, 0));
    assert_eq!(identity.verify(b"message", [&point]), Err(BlsError::MalformedSignature));
}

#[test]
fn rejects_keys_that_cancel() {
    let key = derive_vote_key(0);
    let (signature, mut negated_key) = (key.sign(b"message"), key.get_public_key());
    let mut negated_signature = signature;
    negated_key.0[0] ^= SIGN_FLAG;
    negated_signature.0[0] ^= SIGN_FLAG;
    let points = [key.get_public_key(), negated_key].map(|key| key.decompress().unwrap());
    assert_eq!(negated_signature.verify(b"message", &points[1..]), Ok(()));
    let aggregate = BlsSignature::aggregate([&signature, &negated_signature]).unwrap();
    assert_eq!(aggregate.verify(b"message", &points), Err(BlsError::MalformedSignature));
    assert_eq!(signature.verify(b"message", &points), Err(BlsError::SignatureMismatch));
}

#[test]
fn rejects_points_outside_the_subgroup() {
    // Almost every curve point is outside the subgroup, so the lowest valid x coordinate gives one.
    let key = (1..).map(|x| BlsPublicKey(encode_point(0, x))).find(|key| key.decompress().is_ok()).unwrap();
    let proof = derive_vote_key(0).prove_possession(&CONTEXT, &OWNER);
    assert_eq!(key.verify_possession(&CONTEXT, &OWNER, &proof), Err(BlsError::InvalidPublicKey));
    let signature = (1..).find_map(|x| BlsSignature::aggregate([&BlsSignature(encode_point(0, x))]).ok()).unwrap();
    let point = derive_vote_key(0).get_public_key().decompress().unwrap();
    assert_eq!(signature.verify(b"message", [&point]), Err(BlsError::SignatureMismatch));
}

#[test]
fn binds_possession_proof_to_key_owner_context_and_tag() {
    let key = derive_vote_key(0);
    let verify_proof = |proof| key.get_public_key().verify_possession(&CONTEXT, &OWNER, &proof);
    assert_eq!(verify_proof(key.prove_possession(&CONTEXT, &OWNER)), Ok(()));
    assert_eq!(verify_proof(BlsSignature::ZERO), Err(BlsError::MalformedSignature));
    let message = [&[Domain::Possession as u8][..], &CONTEXT.0, &OWNER.0, &key.get_public_key().0].concat();
    for proof in [
        derive_vote_key(1).prove_possession(&CONTEXT, &OWNER),
        key.prove_possession(&CONTEXT, &Address([3; 32])),
        key.prove_possession(&Hash([3; 32]), &OWNER),
        key.sign(&message),
    ] {
        assert_eq!(verify_proof(proof), Err(BlsError::SignatureMismatch));
    }
}

#[test]
fn decodes_only_valid_secret_keys() {
    let key = derive_vote_key(0);
    let decode_key = |bytes| BlsSecretKey::from_bytes(&bytes).map(|key| key.get_public_key());
    assert_eq!(decode_key(key.to_bytes()), Ok(key.get_public_key()));
    assert_eq!([[0; 32], [0xff; 32]].map(decode_key), [Err(BlsError::InvalidSecretKey); 2]);
    assert_eq!(format!("{key:?}"), format!("BlsSecretKey(for {})", key.get_public_key()));
}

#[test]
fn small_order_check_agrees_with_curve_arithmetic() {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use curve25519_dalek::edwards::CompressedEdwardsY;

    // Only the 19 coordinates below 19 have a second encoding, whose bytes are 0xed to 0xff, then 0xff.
    let non_canonical_keys =
        (0xed..=0xff).map(|first_byte| core::array::from_fn(|index| if index == 0 { first_byte } else { 0xff }));
    let ordinary_keys = (0..20).map(|index| tilbury_types::fixtures::derive_account_key(index).get_address().0);
    let mut small_order_keys = std::collections::BTreeSet::new();
    for mut key in EIGHT_TORSION.iter().map(|point| point.compress().0).chain(non_canonical_keys).chain(ordinary_keys) {
        for _ in 0..2 {
            key[31] ^= 0x80;
            let is_small_order = CompressedEdwardsY(key).decompress().is_some_and(|point| point.is_small_order());
            assert_eq!(tilbury_types::is_small_order_key(&key), is_small_order, "{key:?}");
            small_order_keys.extend(is_small_order.then_some(key));
        }
    }
    assert_eq!(small_order_keys.len(), 14);
}
