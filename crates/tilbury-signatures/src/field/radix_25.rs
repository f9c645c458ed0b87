//! Field elements for a 32-bit multiplier: ten limbs of alternately 26 and 25 bits, as in Bernstein's ref10.
//!
//! The limb `i` has the weight 2^ceil(25.5 i). So the product of the limbs `i` and `j` belongs to the column `i + j`,
//! and counts twice if both are odd. The columns from 10 on wrap around with the factor 19.

use std::hint::black_box;

use super::Arithmetic;
use super::vector::{NarrowMultiplier, VectorElements};

/// An even limb is below 2^26, and an odd one is below 2^25 + 2^18.
#[derive(Clone, Copy)]
pub(super) struct Radix25<V>(pub(super) [V; 10]);

#[inline(always)]
const fn get_limb_width(index: usize) -> u32 {
    if index.is_multiple_of(2) { 26 } else { 25 }
}

impl<V: NarrowMultiplier> Arithmetic for Radix25<V> {
    /// Each limb is at most about three times its nominal size, so that 19 times an even limb and 38 times an odd one
    /// still fit the multiplier.
    type Loose = [V; 10];

    #[inline(always)]
    fn as_loose(&self) -> &[V; 10] {
        &self.0
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> [V; 10] {
        let mut sum = [V::broadcast_integer(0); 10];
        unroll!(i in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] { sum[i] = self.0[i].add(other.0[i]); });
        sum
    }

    /// Returns `self + 2p - other`, so that no limb is negative.
    #[inline(always)]
    fn subtract(&self, other: &Self) -> [V; 10] {
        let mut difference = [V::broadcast_integer(0); 10];
        unroll!(i in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] {
            let modulus_limb = (1 << get_limb_width(i)) - if i == 0 { 19 } else { 1 };
            difference[i] = self.0[i].add(V::broadcast_integer(2 * modulus_limb)).subtract(other.0[i]);
        });
        difference
    }

    #[inline(always)]
    fn multiply(left: &[V; 10], right: &[V; 10]) -> Self {
        V::call_outlined(
            #[inline(always)]
            || carry_columns(multiply_limbs(left, right)),
        )
    }

    #[inline(always)]
    fn set_product(&mut self, left: &[V; 10], right: &[V; 10]) {
        V::call_outlined(
            #[inline(always)]
            || *self = carry_columns(multiply_limbs(left, right)),
        );
    }

    #[inline(always)]
    fn square(value: &[V; 10]) -> Self {
        V::call_outlined(
            #[inline(always)]
            || carry_columns(square_limbs(value)),
        )
    }
}

/// Returns the columns of the product.
///
/// The ten columns and the four multiples of one limb of `right` fill the 16 registers of AVX2. In any other order of
/// the additions, the compiler spills the columns.
#[inline(always)]
fn multiply_limbs<V: NarrowMultiplier>(left: &[V; 10], right: &[V; 10]) -> [V; 10] {
    let mut columns = [V::broadcast_integer(0); 10];
    unroll!(j in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] {
        // Each product then reads its limb of `left` from memory, and no register has to keep it.
        let left = black_box(left);
        let wrapped = right[j].multiply(V::broadcast_integer(19)).hide_origin();
        unroll!(i in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] {
            let mut factor = if i + j < 10 { right[j] } else { wrapped };
            if i % 2 == 1 && j % 2 == 1 {
                factor = factor.add(factor);
            }
            let column = &mut columns[(i + j) % 10];
            *column = column.add(left[i].multiply(factor)).hide_origin();
        });
    });
    columns
}

/// Returns the columns of the square. The product of two different limbs is computed once, and doubled.
#[inline(always)]
fn square_limbs<V: NarrowMultiplier>(value: &[V; 10]) -> [V; 10] {
    let mut columns = [V::broadcast_integer(0); 10];
    let mut wrapped = [V::broadcast_integer(0); 10];
    unroll!(j in [5, 6, 7, 8, 9] { wrapped[j] = value[j].multiply(V::broadcast_integer(19)).hide_origin(); });
    unroll!(i in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] {
        let doubled = value[i].add(value[i]);
        let multiples = [value[i], doubled, doubled.add(doubled)];
        unroll!(j in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] {
            if i <= j {
                let doubling_count = usize::from(i != j) + usize::from(i % 2 == 1 && j % 2 == 1);
                let factor = if i + j < 10 { value[j] } else { wrapped[j] };
                let column = &mut columns[(i + j) % 10];
                *column = column.add(multiples[doubling_count].multiply(factor)).hide_origin();
            }
        });
    });
    columns
}

/// Propagates the carries in two interleaved chains, which end in the odd limbs 5 and 1.
#[inline(always)]
fn carry_columns<V: NarrowMultiplier>(mut columns: [V; 10]) -> Radix25<V> {
    unroll!(i in [0, 4, 1, 5, 2, 6, 3, 7, 4, 8, 9, 0] {
        let carry = columns[i].shift_right(get_limb_width(i));
        columns[i] = columns[i].get_low_bits(get_limb_width(i));
        let next = &mut columns[(i + 1) % 10];
        *next = next.add(if i == 9 { carry.multiply_by_19() } else { carry });
    });
    Radix25(columns)
}

impl<V: NarrowMultiplier> VectorElements for Radix25<V> {
    type Vector = V;

    #[inline(always)]
    fn from_words(words: [V; 5]) -> Self {
        let mut limbs = [words[0]; 10];
        unroll!(i in [0, 1, 2, 3, 4] {
            limbs[2 * i] = words[i].get_low_bits(26);
            limbs[2 * i + 1] = words[i].shift_right(26);
        });
        Self(limbs)
    }

    #[inline(always)]
    fn to_words(&self) -> [V; 5] {
        let mut words = [self.0[0]; 5];
        unroll!(i in [0, 1, 2, 3, 4] { words[i] = self.0[2 * i].add(self.0[2 * i + 1].shift_left(26)); });
        words
    }
}
