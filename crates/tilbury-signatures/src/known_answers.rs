//! A check of a back end against known answers, which detects a faulty CPU, emulator or compiler at start.

use ed25519_zebra::{SigningKey, VerificationKey};

use crate::equations::Equations;
use crate::{Backend, Hint, MESSAGE_LENGTH, SignedMessage};

/// More than two vectors of the widest back end, so that every lane and a partial vector are used.
const MESSAGE_COUNT: u8 = 19;
/// Fewer than the messages, so that some keys repeat.
const KEY_COUNT: u8 = 13;

/// Returns whether `backend` accepts valid signatures and rejects changed ones, with and without hints.
pub(crate) fn gives_known_answers(backend: Backend) -> bool {
    let unhinted = Vec::from_iter((0..MESSAGE_COUNT).map(sign_message));
    let equations = Equations::new(backend, &unhinted);
    let attach_hint =
        |(index, message): (_, &SignedMessage)| SignedMessage { hint: equations.create_hint(index), ..*message };
    let hinted = Vec::from_iter(unhinted.iter().enumerate().map(attach_hint));
    let changes: [fn(&mut [SignedMessage]); 4] = [
        |messages| messages[0].message[0] ^= 1,
        |messages| messages[5].signature[32] ^= 1,
        // Negated points still decode, and are accepted from their hints.
        |messages| messages[10].signature[31] ^= 0x80,
        |messages| messages[18].key[31] ^= 0x80,
    ];
    let is_correct = |valid: &[SignedMessage]| {
        let is_change_rejected = |change: &fn(&mut [SignedMessage])| {
            let mut changed = valid.to_vec();
            change(&mut changed);
            !are_accepted(backend, &changed)
        };
        are_accepted(backend, valid) && changes.iter().all(is_change_rejected)
    };
    is_correct(&unhinted) && is_correct(&hinted) && Equations::new(backend, &hinted).count_roots() == 0
}

pub(crate) fn sign_message(index: u8) -> SignedMessage {
    let signing_key = SigningKey::from([index % KEY_COUNT; 32]);
    let message = [index; MESSAGE_LENGTH];
    let key = VerificationKey::from(&signing_key).into();
    SignedMessage { key, signature: signing_key.sign(&message).into(), message, hint: Hint::NONE }
}

/// Returns the verdict of `backend` alone, which zebra has not confirmed.
fn are_accepted(backend: Backend, messages: &[SignedMessage]) -> bool {
    let equations = Equations::new(backend, messages);
    equations.is_range_valid(0..messages.len(), &equations.sum_range(0..messages.len()))
}
