//! Batch verification of Ed25519 signatures under the ZIP-215 rules, in the lanes of the CPU's vector unit.
//!
//! A [`Group`] checks one random linear combination of the equations of many signatures. If that fails, it bisects the
//! combination to find the invalid ones.
//!
//! ```
//! use ed25519_zebra::{SigningKey, VerificationKey};
//! use tilbury_signatures::{Backend, Group, Hint, SignedMessage};
//!
//! let signing_key = SigningKey::from([7; 32]);
//! let sign_message = |message| SignedMessage {
//!     key: VerificationKey::from(&signing_key).into(),
//!     signature: signing_key.sign(&[message; 33]).into(),
//!     message: [message; 33],
//!     hint: Hint::NONE,
//! };
//! let mut messages = Vec::from_iter((0..100).map(sign_message));
//! messages[42].message[0] ^= 1;
//!
//! let mut group = Group::new(Backend::get_default(), &messages);
//! assert_eq!(group.find_next_invalid(0), Some(42));
//! assert_eq!(group.find_next_invalid(43), None);
//! ```
//!
//! # What a verdict depends on
//!
//! - Only ed25519-zebra rejects, so a defect of this crate cannot make a valid signature invalid.
//! - A combination that includes an invalid signature passes with a probability of at most 2^-128, because each
//!   equation has a secret weight of 128 bits. Bisection tests at most two combinations per signature.
//! - A [`Hint`] changes the cost of a verdict, but never the verdict.
//! - Scalar field arithmetic is fiat-crypto's, and reduction modulo the group order is curve25519-dalek's. The vector
//!   arithmetic is proven by the tests of `field/proof.rs`.
//!
//! All code runs in variable time, so it is for public data only. `journal/signature-back-ends.md` has the measurements.

mod backend;
mod challenges;
mod decompression;
mod equations;
mod field;
mod group;
mod known_answers;
mod multiscalar;
mod point;
mod scalars;

pub use backend::Backend;
pub use group::Group;

/// The length of every message: a domain byte and a transaction ID.
pub const MESSAGE_LENGTH: usize = 33;

/// The alleged mean of the x coordinates of a signature's commitment R and of its key A, in little-endian order.
///
/// An encoded point has only its y coordinate, and the square roots that give x are half of the cost of a signature.
/// The mean replaces both. It needs no trust: the verifier checks the resulting points against the curve equation, and
/// computes the square roots if that fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hint(pub [u8; 32]);

impl Hint {
    /// The absence of a hint.
    pub const NONE: Self = Self([0; 32]);
}

/// A message with an unverified signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignedMessage {
    /// The public key A.
    pub key: [u8; 32],
    /// The commitment R, and then the response s.
    pub signature: [u8; 64],
    /// The signed bytes.
    pub message: [u8; MESSAGE_LENGTH],
    /// The result of [`Group::create_hint`] on any node, or [`Hint::NONE`].
    pub hint: Hint,
}

impl SignedMessage {
    /// Returns the verdict of ed25519-zebra on this signature alone.
    pub fn is_valid(&self) -> bool {
        let signature = ed25519_zebra::Signature::from(self.signature);
        ed25519_zebra::VerificationKey::try_from(self.key)
            .is_ok_and(|key| key.verify(&signature, &self.message).is_ok())
    }

    fn get_commitment(&self) -> &[u8; 32] {
        &self.signature.as_chunks().0[0]
    }

    fn get_response(&self) -> &[u8; 32] {
        &self.signature.as_chunks().0[1]
    }
}
