//! Compares every back end, with every kind of hint, with ed25519-zebra.

use std::array::from_fn;
use std::iter::successors;

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use num_bigint::BigUint;
use sha2::{Digest, Sha512};
use tilbury_signatures::{Backend, Group, Hint, SignedMessage};

/// The kinds of [`attach_hints`].
const HINT_KIND_COUNT: usize = 7;
/// The most signatures that zebra verifies one by one to confirm one rejection.
const MAX_CONFIRMATION_COUNT: usize = 7;

fn get_modulus() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

fn encode_integer(value: BigUint) -> [u8; 32] {
    let bytes = value.to_bytes_le();
    from_fn(|index| bytes.get(index).copied().unwrap_or(0))
}

fn derive_scalar(seed: usize) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&Sha512::digest(seed.to_le_bytes()).into())
}

fn build_message(key: [u8; 32], commitment: [u8; 32], response: [u8; 32]) -> SignedMessage {
    let signature = [commitment, response].as_flattened().try_into().unwrap();
    SignedMessage { key, signature, message: [commitment[0]; 33], hint: Hint::NONE }
}

fn replace_response(message: &SignedMessage, change: impl FnOnce([u8; 32]) -> [u8; 32]) -> SignedMessage {
    let halves = message.signature.as_chunks().0;
    build_message(message.key, halves[0], change(halves[1]))
}

/// Returns a valid signature whose key and commitment have the torsion components with the indices `torsion`.
fn sign_message(secret: Scalar, nonce: Scalar, torsion: [usize; 2]) -> SignedMessage {
    let encode_point = |scalar, index: usize| (EdwardsPoint::mul_base(scalar) + EIGHT_TORSION[index]).compress().0;
    let unsigned = build_message(encode_point(&secret, torsion[0]), encode_point(&nonce, torsion[1]), [0; 32]);
    let digest = Sha512::digest([&unsigned.signature[..32], &unsigned.key, &unsigned.message].concat());
    replace_response(&unsigned, |_| (nonce + Scalar::from_bytes_mod_order_wide(&digest.into()) * secret).to_bytes())
}

fn create_valid_messages(message_count: usize, key_count: usize) -> Vec<SignedMessage> {
    let sign_case = |index| sign_message(derive_scalar(index % key_count), derive_scalar(key_count + index), [0, 0]);
    (0..message_count).map(sign_case).collect()
}

fn attach_hints(messages: &[SignedMessage], correct: &Group, kind: usize) -> Vec<SignedMessage> {
    let create_hint = |index: usize| match if kind == HINT_KIND_COUNT - 1 { index % kind } else { kind } {
        0 => Hint::NONE,
        1 => correct.create_hint(index),
        // This yields points of the curve, but with the wrong signs.
        2 => Hint(encode_integer(get_modulus() - BigUint::from_bytes_le(&correct.create_hint(index).0))),
        3 => Hint(derive_scalar(index).to_bytes()),
        4 => Hint([encode_integer(get_modulus()), encode_integer(1u8.into()), [0xff; 32]][index % 3]),
        _ => correct.create_hint((index + 1) % messages.len()),
    };
    messages.iter().enumerate().map(|(index, message)| SignedMessage { hint: create_hint(index), ..*message }).collect()
}

fn list_invalid(group: &mut Group) -> Vec<usize> {
    successors(group.find_next_invalid(0), |index| group.find_next_invalid(index + 1)).collect()
}

/// Asserts that all back ends, with all kinds of hints, reject the same messages as zebra. Returns the number of those.
fn compare_verdicts(messages: &[SignedMessage]) -> usize {
    let expected = Vec::from_iter((0..messages.len()).filter(|&index| !messages[index].is_valid()));
    for backend in Backend::list_supported() {
        let correct = Group::new(backend, messages);
        for kind in 0..if backend == Backend::ZEBRA { 1 } else { HINT_KIND_COUNT } {
            let hinted = attach_hints(messages, &correct, kind);
            let mut group = Group::new(backend, &hinted);
            assert_eq!(list_invalid(&mut group), expected, "{backend}, hint kind {kind}");
            // Zebra overrules a false rejection, so only this count shows one.
            let check_count = group.count_separate_checks();
            let is_bounded = check_count <= MAX_CONFIRMATION_COUNT * expected.len();
            assert!(is_bounded || group.count_roots().is_none(), "{backend}, hint kind {kind}: {check_count} checks");
        }
    }
    expected.len()
}

/// Like [`compare_verdicts`], with valid signatures between `cases`. Otherwise zebra's confirmation of one rejection
/// would hide the false acceptance of its neighbor.
fn compare_isolated_verdicts(cases: &[SignedMessage]) -> usize {
    let padding = create_valid_messages(1, 1)[0];
    let isolate_case = |case: &SignedMessage| [*case].into_iter().chain([padding; MAX_CONFIRMATION_COUNT]);
    compare_verdicts(&Vec::from_iter(cases.iter().flat_map(isolate_case)))
}

#[test]
fn valid_groups_of_all_small_sizes_pass() {
    for message_count in (0..40).chain([511, 512, 3000]) {
        assert_eq!(compare_verdicts(&create_valid_messages(message_count, 1 + message_count * 2 / 3)), 0);
    }
}

#[test]
fn every_changed_bit_is_rejected() {
    let mut messages = create_valid_messages(8 * 129, 500);
    for (index, message) in messages.iter_mut().enumerate() {
        let fields = [&mut message.key[..], &mut message.signature, &mut message.message];
        *fields.into_iter().flatten().nth(index / 8).unwrap() ^= 1 << (index % 8);
    }
    assert_eq!(compare_isolated_verdicts(&messages), messages.len());
}

#[test]
fn one_invalid_signature_is_found_at_every_index() {
    let valid = create_valid_messages(33, 11);
    for index in 0..valid.len() {
        let mut messages = valid.clone();
        messages[index].message[1] ^= 1;
        assert_eq!(compare_verdicts(&messages), 1);
    }
}

#[test]
fn zip_215_vectors_and_other_unreduced_points_match_zebra() {
    // The y coordinates of the torsion points, and all 19 that are not reduced, each with both signs.
    let unreduced = (0..19u8).map(|offset| encode_integer(get_modulus() + offset));
    let mut encodings = Vec::from_iter(EIGHT_TORSION.iter().map(|point| point.compress().0).chain(unreduced));
    encodings.extend(encodings.clone().into_iter().map(|bytes| from_fn(|i| bytes[i] ^ if i == 31 { 0x80 } else { 0 })));
    encodings.sort();
    encodings.dedup();
    let pairs = encodings.iter().flat_map(|key| encodings.iter().map(move |commitment| (*key, *commitment)));
    let messages = pairs.map(|(key, commitment)| build_message(key, commitment, [0; 32]));
    let (valid, invalid): (Vec<_>, Vec<_>) = messages.partition(SignedMessage::is_valid);
    // The test vectors of ZIP-215 are all pairs of the 14 encodings of small order.
    assert_eq!(valid.len(), 14 * 14);
    assert_eq!(compare_verdicts(&valid), 0);
    // An encoding of no point gets the identity in a sum, so these would pass if its flag were ignored.
    let is_paired_with_identity = |message: &SignedMessage| {
        [&message.key[..], &message.signature[..32]].contains(&&EIGHT_TORSION[0].compress().0[..])
    };
    let invalid = Vec::from_iter(invalid.into_iter().filter(is_paired_with_identity));
    assert_eq!(compare_isolated_verdicts(&invalid), 2 * (encodings.len() - 14));
}

#[test]
fn torsion_components_match_zebra() {
    let scalars = [Scalar::ZERO, -Scalar::ONE, derive_scalar(0)];
    let sign_case =
        |index: usize| sign_message(scalars[index % 3], scalars[index / 3 % 3], [index / 9 % 8, index / 72]);
    let valid = Vec::from_iter((0..64 * 9).map(sign_case));
    assert_eq!(compare_verdicts(&valid), 0);
    let increment_response = |response| (Scalar::from_bytes_mod_order(response) + Scalar::ONE).to_bytes();
    let invalid = Vec::from_iter(valid.iter().map(|message| replace_response(message, increment_response)));
    assert_eq!(compare_isolated_verdicts(&invalid), invalid.len());
}

#[test]
fn only_reduced_responses_pass() {
    // With the secret key 0, the response is the nonce.
    let nonces = [Scalar::ZERO, Scalar::ONE, -Scalar::ONE, derive_scalar(0)];
    let mut messages = Vec::from(nonces.map(|nonce| sign_message(Scalar::ZERO, nonce, [0, 0])));
    let order = BigUint::from_bytes_le((-Scalar::ONE).as_bytes()) + 1u8;
    for (index, multiple) in (0..nonces.len()).flat_map(|index| [(index, 1u8), (index, 14)]) {
        let add_multiple = |response: [u8; 32]| encode_integer(BigUint::from_bytes_le(&response) + &order * multiple);
        messages.push(replace_response(&messages[index], add_multiple));
    }
    assert_eq!(compare_isolated_verdicts(&messages), 8);
}

#[test]
fn opposite_errors_do_not_cancel() {
    let mut messages = create_valid_messages(16, 16);
    let shift_response =
        |offset: Scalar| replace_response(&messages[0], |it| (Scalar::from_bytes_mod_order(it) + offset).to_bytes());
    let pair = [Scalar::ONE, -Scalar::ONE].map(shift_response);
    messages.extend(pair);
    assert_eq!(compare_verdicts(&messages), 2);
}

#[test]
fn hint_of_a_valid_signature_does_not_pass_a_changed_one() {
    let valid = create_valid_messages(16, 16);
    for backend in Backend::list_supported() {
        let hinted = attach_hints(&valid, &Group::new(backend, &valid), 1);
        // The lowest bit of y and the sign of x, in the key and in the commitment.
        for (index, bit) in [(0, 1), (31, 0x80), (32, 1), (63, 0x80)] {
            let mut messages = hinted.clone();
            let SignedMessage { key, signature, .. } = &mut messages[3];
            *key.iter_mut().chain(signature).nth(index).unwrap() ^= bit;
            assert_eq!(list_invalid(&mut Group::new(backend, &messages)), [3], "{backend}, byte {index}");
        }
    }
}

#[test]
fn correct_hints_of_any_back_end_leave_no_root_and_a_wrong_one_spoils_no_other() {
    let messages = create_valid_messages(301, 301);
    let backends = Vec::from_iter(Backend::list_supported().into_iter().filter(|it| *it != Backend::ZEBRA));
    for (&creator, &verifier) in backends.iter().flat_map(|creator| backends.iter().map(move |it| (creator, it))) {
        let group = Group::new(creator, &messages);
        let mut hinted = attach_hints(&messages, &group, 1);
        assert_eq!((group.count_roots(), Group::new(verifier, &hinted).count_roots()), (Some(602), Some(0)));
        hinted[100].hint = Hint(encode_integer(get_modulus()));
        hinted[200].hint = Hint([7; 32]);
        assert_eq!(Group::new(verifier, &hinted).count_roots(), Some(4));
    }
}

#[test]
fn search_skips_the_signatures_before_its_start() {
    let mut messages = create_valid_messages(300, 300);
    for index in (0..100).chain([150, 199, 200, 299]) {
        messages[index].message[1] ^= 1;
    }
    for backend in Backend::list_supported() {
        let mut group = Group::new(backend, &messages);
        let results = [0, 99, 100, 200, 201, 300].map(|start| group.find_next_invalid(start));
        assert_eq!(results, [Some(0), Some(99), Some(150), Some(200), Some(299), None], "{backend}");
        assert!(backend == Backend::ZEBRA || group.count_separate_checks() <= 6 * MAX_CONFIRMATION_COUNT);
    }
}
