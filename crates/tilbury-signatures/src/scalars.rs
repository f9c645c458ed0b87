//! Integers modulo the group order, whose reduction is postponed.
//!
//! A reduction by curve25519-dalek costs as much as five products here. So a group reduces once per distinct key, and not
//! twice per signature.

use std::sync::LazyLock;

use curve25519_dalek::Scalar;

/// An integer below 2^320, with the least significant word first.
pub(crate) type Words = [u64; 5];

/// Returns whether `response` is below the group order.
pub(crate) fn is_canonical(response: &[u8; 32]) -> bool {
    // The order is just above 2^252, so the top byte decides for nearly all valid signatures.
    response[31] < 0x10 || Scalar::from_canonical_bytes(*response).is_some().into()
}

/// Converts a little-endian integer.
#[inline]
pub(crate) fn to_words(bytes: &[u8; 32]) -> Words {
    std::array::from_fn(|index| bytes.as_chunks().0.get(index).map_or(0, |word| u64::from_le_bytes(*word)))
}

/// Returns an integer that is congruent to the little-endian `digest`.
///
/// Each upper word is multiplied by its weight modulo the group order. Four such products are below 2^(64 + 253 + 2).
#[inline]
pub(crate) fn fold_digest(digest: &[u8; 64]) -> Words {
    static UPPER_WEIGHTS: LazyLock<[Words; 4]> = LazyLock::new(|| {
        std::array::from_fn(|index| {
            let mut power = [0; 64];
            power[32 + 8 * index] = 1;
            to_words(Scalar::from_bytes_mod_order_wide(&power).as_bytes())
        })
    });
    let halves = digest.as_chunks().0;
    let mut result = to_words(&halves[0]);
    for (word, weight) in to_words(&halves[1]).into_iter().zip(&*UPPER_WEIGHTS) {
        add_multiple(&mut result, word, weight);
    }
    result
}

/// Adds `factor * words` to `sum`, modulo 2^(64 * sum.len()).
#[inline(always)]
fn add_multiple(sum: &mut [u64], factor: u64, words: &Words) {
    let mut carry = 0;
    for (index, word) in sum.iter_mut().enumerate() {
        (*word, carry) = factor.carrying_mul_add(words.get(index).copied().unwrap_or(0), carry, *word);
    }
}

/// A sum of products of a weight and [`Words`], as a 512-bit integer.
///
/// A product's magnitude is below 2^447, and the sum starts at a multiple of the group order between 2^508 and 2^509. So
/// it stays between 0 and 2^512 for 2^61 products.
#[derive(Clone, Copy)]
pub(crate) struct ProductSum([u64; 8]);

impl Default for ProductSum {
    /// Returns 2^256 times the group order.
    fn default() -> Self {
        Self([0, 0, 0, 0, 0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60])
    }
}

impl ProductSum {
    #[inline]
    pub(crate) fn add_product(&mut self, weight: i128, words: &Words) {
        add_multiple(&mut self.0, weight as u64, words);
        add_multiple(&mut self.0[1..], (weight >> 64) as u64, words);
        // That has taken a negative weight as unsigned, which is 2^128 too much.
        let sign_mask = (weight >> 127) as u64;
        let mut borrow = false;
        for (index, word) in self.0[2..].iter_mut().enumerate() {
            (*word, borrow) = word.borrowing_sub(words.get(index).copied().unwrap_or(0) & sign_mask, borrow);
        }
    }

    pub(crate) fn reduce(&self) -> Scalar {
        let bytes = self.0.map(u64::to_le_bytes);
        Scalar::from_bytes_mod_order_wide(bytes.as_flattened().try_into().expect("eight words have 64 bytes"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sum_of_folded_digests_agrees_with_dalek_for_extreme_factors() {
        let digests = [[0; 64], [0xff; 64], [0x80; 64], std::array::from_fn(|index| 3 * index as u8)];
        for weight in [0, 1, -1, i128::MIN, i128::MAX, 1 << 64, -(1 << 64), -0x1234_5678_9abc_def0_1234_5678] {
            for digest in &digests {
                let mut sum = ProductSum::default();
                (0..1000).for_each(|_| sum.add_product(weight, &fold_digest(digest)));
                let magnitude = Scalar::from(weight.unsigned_abs()) * Scalar::from_bytes_mod_order_wide(digest);
                let product = if weight < 0 { -magnitude } else { magnitude };
                assert_eq!(sum.reduce(), product * Scalar::from(1000u32), "weight {weight}, digest {digest:?}");
            }
        }
    }
}
