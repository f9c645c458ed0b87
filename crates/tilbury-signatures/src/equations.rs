//! The verification equations of a group, and their random linear combinations.
//!
//! A signature (R, s) by the key A is valid if R and A decode, s is below the group order, and `R + hA - sB` has small
//! order, where B is the base point and h is the challenge. The combination multiplies each equation by its weight, and
//! collects the coefficients of each distinct point. So a key that signs many messages costs as much as one.

use std::ops::Range;
use std::sync::LazyLock;

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use hashbrown::HashMap;
use rand::RngExt;
use sha2::{Digest, Sha512};

use crate::decompression::{DecodedPoints, Decompression, HintedPair};
use crate::field::{Arithmetic, Element};
use crate::multiscalar::{MultiscalarSum, Term};
use crate::point::Point;
use crate::{Backend, Hint, SignedMessage};

/// The coefficients of one signature.
struct Equation {
    /// It is secret and uniformly random. Whoever knew it could make the errors of two signatures cancel.
    weight: i128,
    challenge: Scalar,
    /// The response, or `None` unless it is below the group order.
    response: Option<[u8; 32]>,
    key_index: u32,
}

/// The equations of a group. Their points are the commitments in order, then the base point, then the distinct keys.
pub(crate) struct Equations {
    backend: Backend,
    equations: Vec<Equation>,
    points: DecodedPoints,
}

impl Equations {
    /// Hashes and decodes `messages`, and draws a weight for each.
    pub(crate) fn new(backend: Backend, messages: &[SignedMessage]) -> Self {
        let mut encodings = Vec::with_capacity(2 * messages.len() + 1);
        encodings.extend(messages.iter().map(SignedMessage::get_commitment));
        encodings.push(&ED25519_BASEPOINT_COMPRESSED.0);
        let mut key_indices = HashMap::with_capacity(messages.len());
        let mut equations = Vec::with_capacity(messages.len());
        let mut pairs = Vec::new();
        let mut random_source = rand::rng();
        for (index, message) in messages.iter().enumerate() {
            let key_index = *key_indices.entry(&message.key).or_insert_with(|| {
                encodings.push(&message.key);
                encodings.len() - 1
            });
            if message.hint != Hint::NONE {
                pairs.push(HintedPair { indices: [index, key_index], mean: Element::decode(&message.hint.0) });
            }
            equations.push(Equation {
                weight: random_source.random(),
                challenge: compute_challenge(message),
                response: is_canonical(message.get_response()).then_some(*message.get_response()),
                key_index: u32::try_from(key_index).expect("a group has fewer than 2^30 messages"),
            });
        }
        let points = backend.run_kernel(Decompression { encodings: &encodings, pairs });
        Self { backend, equations, points }
    }

    /// Returns the weighted sum of the left sides of the equations in `range`. Sums of adjacent ranges add up exactly,
    /// apart from points of small order.
    pub(crate) fn sum_range(&self, range: Range<usize>) -> Point {
        let mut low_terms = Vec::with_capacity(2 * range.len() + 1);
        let mut base_coefficient = ProductSum::default();
        let mut key_coefficients = HashMap::<u32, ProductSum>::with_capacity(range.len());
        for (index, equation) in range.clone().zip(&self.equations[range]) {
            low_terms.push(Term::new(equation.weight, index as u32));
            base_coefficient.add_product(equation.weight, &equation.response.unwrap_or_default());
            let key_coefficient = key_coefficients.entry(equation.key_index).or_default();
            key_coefficient.add_product(equation.weight, equation.challenge.as_bytes());
        }
        let base_index = self.equations.len() as u32;
        let coefficients = key_coefficients.iter().map(|(index, coefficient)| (*index, coefficient.reduce()));
        let mut high_terms = Vec::with_capacity(coefficients.len() + 1);
        for (index, coefficient) in coefficients.chain([(base_index, -base_coefficient.reduce())]) {
            let halves = coefficient.as_bytes().as_chunks().0;
            let low = i128::from_le_bytes(halves[0]);
            // A negative low half is 2^128 below its unsigned value. The high half has 125 bits, so it cannot overflow.
            let high = i128::from_le_bytes(halves[1]) + i128::from(low < 0);
            low_terms.push(Term::new(low, index));
            high_terms.push(Term::new(high, index));
        }
        let addends = &self.points.addends;
        self.backend.run_kernel(MultiscalarSum { addends, low_terms: &low_terms, high_terms: &high_terms })
    }

    /// Returns whether all signatures in `range` are valid, given the result `sum` of [`Self::sum_range`] for it.
    pub(crate) fn is_range_valid(&self, mut range: Range<usize>, sum: &Point) -> bool {
        range.all(|index| self.is_well_formed(index)) && sum.has_small_order()
    }

    fn is_well_formed(&self, index: usize) -> bool {
        let Equation { response, key_index, .. } = &self.equations[index];
        response.is_some() && self.points.is_valid[index] && self.points.is_valid[*key_index as usize]
    }

    pub(crate) fn create_hint(&self, index: usize) -> Hint {
        let commitment_x = self.points.addends[index].compute_x();
        let key_x = self.points.addends[self.equations[index].key_index as usize].compute_x();
        Hint(Element::multiply(&commitment_x.add(&key_x), Element::HALF.as_loose()).encode())
    }

    /// Returns the number of commitments and distinct keys that had no correct hint.
    pub(crate) fn count_roots(&self) -> usize {
        // The base point never has a hint.
        self.points.root_count - 1
    }
}

fn compute_challenge(message: &SignedMessage) -> Scalar {
    let hasher = Sha512::new().chain_update(message.get_commitment()).chain_update(message.key);
    Scalar::from_bytes_mod_order_wide(&hasher.chain_update(message.message).finalize().into())
}

/// Returns whether `response` is below the group order.
fn is_canonical(response: &[u8; 32]) -> bool {
    // The order is just above 2^252, so the top byte decides for nearly all valid signatures.
    response[31] < 0x10 || Scalar::from_canonical_bytes(*response).is_some().into()
}

/// A sum of products of a weight and a scalar, as a 512-bit integer. Reducing each product would cost ten times as much.
///
/// A product's magnitude is at most 2^383, and the sum starts at a multiple of the group order above 2^508. So it stays
/// between 0 and 2^512 for 2^125 products.
#[derive(Clone, Copy)]
struct ProductSum([u64; 8]);

impl Default for ProductSum {
    /// Returns 2^256 times the group order.
    fn default() -> Self {
        static WORDS: LazyLock<[u64; 8]> = LazyLock::new(|| {
            let [first, second, third, fourth] = to_words((-Scalar::ONE).as_bytes());
            [0, 0, 0, 0, first + 1, second, third, fourth]
        });
        Self(*WORDS)
    }
}

impl ProductSum {
    #[inline]
    fn add_product(&mut self, weight: i128, scalar: &[u8; 32]) {
        let scalar = to_words(scalar);
        let get_word = |index: usize| scalar.get(index).copied().unwrap_or(0);
        for (offset, factor) in [weight as u64, (weight >> 64) as u64].into_iter().enumerate() {
            let mut carry = 0;
            for (index, word) in self.0[offset..].iter_mut().enumerate() {
                (*word, carry) = factor.carrying_mul_add(get_word(index), carry, *word);
            }
        }
        // The loop above has taken a negative weight as unsigned, which is 2^128 too much.
        let sign_mask = (weight >> 127) as u64;
        let mut borrow = false;
        for (index, word) in self.0[2..].iter_mut().enumerate() {
            (*word, borrow) = word.borrowing_sub(get_word(index) & sign_mask, borrow);
        }
    }

    fn reduce(&self) -> Scalar {
        let bytes = self.0.map(u64::to_le_bytes);
        Scalar::from_bytes_mod_order_wide(bytes.as_flattened().try_into().expect("eight words have 64 bytes"))
    }
}

fn to_words(bytes: &[u8; 32]) -> [u64; 4] {
    std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn product_sum_agrees_with_dalek_for_extreme_factors() {
        for weight in [0, 1, -1, i128::MIN, i128::MAX, 1 << 64, -(1 << 64), -0x1234_5678_9abc_def0_1234_5678] {
            for bytes in [[0; 32], [0xff; 32], [0x80; 32], (-Scalar::ONE).to_bytes()] {
                let mut sum = ProductSum::default();
                (0..1000).for_each(|_| sum.add_product(weight, &bytes));
                let magnitude = Scalar::from(weight.unsigned_abs()) * Scalar::from_bytes_mod_order(bytes);
                let product = if weight < 0 { -magnitude } else { magnitude };
                assert_eq!(sum.reduce(), product * Scalar::from(1000u32), "weight {weight}, scalar {bytes:?}");
            }
        }
    }
}
