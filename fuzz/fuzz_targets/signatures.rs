//! Input: one record per signature, which chooses its key, its commitment, its hint and a change to its bytes.
//!
//! Every back end must give zebra's verdict on each signature, whatever the hints are.

#![no_main]

use std::iter::successors;

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};
use tilbury_signatures::{Backend, Group, Hint, MESSAGE_LENGTH, SignedMessage};

/// More than two vectors of the widest back end.
const MAX_MESSAGE_COUNT: usize = 20;
/// The number of signatures from which a group uses the back end, and not zebra.
const MIN_GROUP_SIZE: usize = 8;
const RECORD_LENGTH: usize = 8;

/// Returns a scalar, and its point plus a torsion point. The values 0, 1 and -1 are likely.
fn build_point(scalar_byte: u8, torsion_byte: u8) -> (Scalar, [u8; 32]) {
    let scalar = match scalar_byte {
        0..=2 => Scalar::from(scalar_byte) - Scalar::ONE,
        _ => Scalar::from_bytes_mod_order([scalar_byte; 32]),
    };
    let mut encoding = (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[usize::from(torsion_byte % 8)]).compress().0;
    // The non-canonical encodings that ZIP-215 accepts: y + p for y = 0 or 1, and the sign of x = 0.
    if torsion_byte & 8 != 0 && encoding[0] < 2 && encoding[1..31] == [0; 30] && encoding[31] & 0x7f == 0 {
        encoding[1..31].fill(0xff);
        encoding[0] += 0xed;
        encoding[31] |= 0x7f;
    }
    encoding[31] ^= torsion_byte & 0x80;
    (scalar, encoding)
}

/// The signature is valid unless `record` changes a sign.
fn sign_message(record: &[u8; RECORD_LENGTH]) -> SignedMessage {
    let [secret_byte, key_torsion, nonce_byte, commitment_torsion, _, change, ..] = *record;
    let (secret, key) = build_point(secret_byte, key_torsion);
    let (nonce, commitment) = build_point(nonce_byte, commitment_torsion);
    let message = [change; MESSAGE_LENGTH];
    let digest = Sha512::digest([&commitment[..], &key, &message].concat());
    let response = nonce + Scalar::from_bytes_mod_order_wide(&digest.into()) * secret;
    let signature = [commitment, response.to_bytes()].as_flattened().try_into().unwrap();
    SignedMessage { key, signature, message, hint: Hint::NONE }
}

/// Attaches the hint that `record` selects, and then changes up to one byte of the signature, the key or the hint.
fn alter_message(message: &mut SignedMessage, record: &[u8; RECORD_LENGTH], own_hint: Hint, other_hint: Hint) {
    let [.., change_index, change, hint_kind, hint_byte] = *record;
    // With `hint_byte` = 0xed this is p, the other encoding of zero.
    let mut near_modulus = [0xff; 32];
    near_modulus[0] = hint_byte;
    let hints = [Hint::NONE, own_hint, own_hint, other_hint, Hint([hint_byte; 32]), Hint(near_modulus)];
    message.hint = hints[usize::from(hint_kind) % hints.len()];
    let mut bytes = message.signature.iter_mut().chain(&mut message.key).chain(&mut message.hint.0);
    if let Some(byte) = bytes.nth(change_index.into()) {
        *byte ^= change;
    }
}

/// Repeats `messages` until the back end verifies them.
fn fill_group(messages: &[SignedMessage]) -> Vec<SignedMessage> {
    messages.iter().copied().cycle().take(messages.len().max(MIN_GROUP_SIZE)).collect()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let records = Vec::from_iter(input.as_chunks().0.iter().take(MAX_MESSAGE_COUNT));
    let mut messages = Vec::from_iter(records.iter().map(|record| sign_message(record)));
    let originals = fill_group(&messages);
    let hinting_group = Group::new(Backend::get_default(), &originals);
    for (index, (message, record)) in messages.iter_mut().zip(records).enumerate() {
        alter_message(message, record, hinting_group.create_hint(index), hinting_group.create_hint(index / 2));
    }
    let (valid, invalid): (Vec<_>, Vec<_>) = messages.into_iter().partition(SignedMessage::is_valid);
    let valid = fill_group(&valid);
    // One invalid signature alone must fail a group, at any index. Zebra would find a second one on its own.
    let invalid_index = input.len() % (valid.len() + 1);
    let mut spoiled = valid.clone();
    spoiled.splice(invalid_index..invalid_index, invalid.first().copied());
    for backend in Backend::list_supported() {
        let mut group = Group::new(backend, &valid);
        assert_eq!(group.find_next_invalid(0), None, "{backend}");
        // Zebra overrules a false rejection, so only this count shows one.
        assert_eq!(group.count_separate_checks(), 0, "{backend}");
        if !invalid.is_empty() {
            let mut group = Group::new(backend, &spoiled);
            let actual = successors(group.find_next_invalid(0), |index| group.find_next_invalid(index + 1));
            assert_eq!(Vec::from_iter(actual), [invalid_index], "{backend}");
        }
    }
});
