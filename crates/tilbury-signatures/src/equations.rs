//! The verification equations of a group, and their random linear combinations.
//!
//! A signature (R, s) by the key A is valid if R and A decode, s is below the group order, and `R + hA - sB` has small
//! order, where B is the base point and h is the challenge. The combination multiplies each equation by its weight, and
//! collects the coefficients of each distinct point. So a key that signs many messages costs as much as one.

use std::ops::Range;

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use hashbrown::HashMap;
use rand::RngExt;

use crate::challenges::Challenges;
use crate::decompression::{DecodedPoints, Decompression, HintedPair};
use crate::field::{Arithmetic, Element};
use crate::multiscalar::{MultiscalarSum, Term};
use crate::point::Point;
use crate::scalars::{ProductSum, Words, is_canonical, to_words};
use crate::{Backend, Hint, SignedMessage};

/// The coefficients of one signature.
struct Equation {
    /// It is secret and uniformly random. Whoever knew it could make the errors of two signatures cancel.
    weight: i128,
    challenge: Words,
    /// The response, or `None` unless it is below the group order.
    response: Option<Words>,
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
        let challenges = backend.run_kernel(Challenges(messages));
        for (index, (message, challenge)) in messages.iter().zip(challenges).enumerate() {
            let key_index = *key_indices.entry(&message.key).or_insert_with(|| {
                encodings.push(&message.key);
                encodings.len() - 1
            });
            if message.hint != Hint::NONE {
                pairs.push(HintedPair { indices: [index, key_index], mean: Element::decode(&message.hint.0) });
            }
            equations.push(Equation {
                weight: random_source.random(),
                challenge,
                response: is_canonical(message.get_response()).then(|| to_words(message.get_response())),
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
            key_coefficient.add_product(equation.weight, &equation.challenge);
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
