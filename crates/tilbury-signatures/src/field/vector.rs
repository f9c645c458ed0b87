//! The integer operations from which the vector arithmetic is built. Each acts on every 64-bit lane.
//!
//! A documented precondition is one that `proof` checks for all inputs. If it were violated, bits would be lost.

use fiat_crypto::curve25519_64::fiat_25519_loose_field_element;

use super::{Arithmetic, Element, Field};

/// Unsigned 64-bit integers.
pub(super) trait Vector: Copy {
    fn broadcast_integer(value: u64) -> Self;
    /// The sum must be below 2^64.
    fn add(self, other: Self) -> Self;
    /// The difference must not be negative.
    fn subtract(self, other: Self) -> Self;
    /// The result must be below 2^64.
    fn shift_left(self, bit_count: u32) -> Self;
    fn shift_right(self, bit_count: u32) -> Self;
    fn get_low_bits(self, bit_count: u32) -> Self;

    /// Returns `self`, but keeps the compiler from merging or reordering the operations before and after this call.
    fn hide_origin(self) -> Self;

    /// Returns 19 times `self`. A carry out of the top limb has that factor, because 2^255 = 19 modulo p.
    #[inline(always)]
    fn multiply_by_19(self) -> Self {
        // The compiler would replace this by a 64-bit multiplication, for which these CPUs have no fast instruction.
        self.shift_left(4).add(self.add(self).add(self).hide_origin())
    }
}

/// A vector with a multiplier of 32 by 32 bits.
pub(super) trait NarrowMultiplier: Vector {
    /// Both factors must be below 2^32.
    fn multiply(self, other: Self) -> Self;

    /// Calls `function` from a function that enables the vector's instructions, and that is not inlined.
    fn call_outlined<R>(function: impl FnOnce() -> R) -> R;
}

/// A vector with a multiplier of 52 by 52 bits. Both factors must be below 2^52, and the sum must be below 2^64.
pub(super) trait WideMultiplier: Vector {
    /// Returns `self + left * right % 2^52`.
    fn add_low_product(self, left: Self, right: Self) -> Self;
    /// Returns `self + left * right / 2^52`.
    fn add_high_product(self, left: Self, right: Self) -> Self;
}

/// The conversion between `N` lanes and memory.
pub(super) trait Lanes<const N: usize>: Vector {
    /// Returns vectors in which the lane `j` of the vector `i` is `rows[j][i]`.
    fn transpose_rows(rows: [&[u64; 5]; N]) -> [Self; 5];
    fn to_array(self) -> [u64; N];
}

/// Field elements in vectors, with their conversion from and to five words in radix 2^51.
pub(super) trait VectorElements: Arithmetic {
    type Vector: Vector;

    /// Each of `words` must be at most 2^51, as the limbs of an [`Element`] are.
    fn from_words(words: [Self::Vector; 5]) -> Self;
    /// Each word of the result is at most 3 * 2^51, as [`Element::carry_limbs`] requires.
    fn to_words(&self) -> [Self::Vector; 5];
}

impl<const N: usize, F: VectorElements<Vector: Lanes<N>>> Field<N> for F {
    #[inline(always)]
    fn load_lanes(lanes: [&Element; N]) -> Self {
        Self::from_words(Lanes::transpose_rows(lanes.map(|element| &element.as_loose().0)))
    }

    #[inline(always)]
    fn get_lane(&self, lane: usize) -> Element {
        let words = self.to_words();
        let mut limbs = [0; 5];
        unroll!(index in [0, 1, 2, 3, 4] { limbs[index] = words[index].to_array()[lane]; });
        Element::carry_limbs(fiat_25519_loose_field_element(limbs))
    }
}
