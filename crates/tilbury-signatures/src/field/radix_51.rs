//! Field elements for a 52-bit multiplier: five limbs of 51 bits.
//!
//! The multiplier has one spare bit, which is too few for a sum. So every result is carried.

use super::Arithmetic;
use super::vector::{VectorElements, WideMultiplier};

const LIMB_WIDTH: u32 = 51;

/// Each limb is below 2^51 + 2^18.
#[derive(Clone, Copy)]
pub(super) struct Radix51<V>(pub(super) [V; 5]);

impl<V: WideMultiplier> Arithmetic for Radix51<V> {
    type Loose = [V; 5];

    #[inline(always)]
    fn as_loose(&self) -> &[V; 5] {
        &self.0
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> [V; 5] {
        let mut sum = self.0;
        unroll!(i in [0, 1, 2, 3, 4] { sum[i] = sum[i].add(other.0[i]); });
        carry_limbs(sum)
    }

    /// Returns `self + 2p - other`, so that no limb is negative.
    #[inline(always)]
    fn subtract(&self, other: &Self) -> [V; 5] {
        let mut difference = self.0;
        unroll!(i in [0, 1, 2, 3, 4] {
            let modulus_limb = (1 << LIMB_WIDTH) - if i == 0 { 19 } else { 1 };
            difference[i] = difference[i].add(V::broadcast_integer(2 * modulus_limb)).subtract(other.0[i]);
        });
        carry_limbs(difference)
    }

    #[inline(always)]
    fn multiply(left: &[V; 5], right: &[V; 5]) -> Self {
        let mut columns = [V::broadcast_integer(0); 10];
        unroll!(i in [0, 1, 2, 3, 4] {
            unroll!(j in [0, 1, 2, 3, 4] {
                columns[i + j + 1] = columns[i + j + 1].add_high_product(left[i], right[j]);
            });
        });
        // The high half of a product has the weight 2^52, which is twice that of the next column.
        double_columns(&mut columns);
        unroll!(i in [0, 1, 2, 3, 4] {
            unroll!(j in [0, 1, 2, 3, 4] { columns[i + j] = columns[i + j].add_low_product(left[i], right[j]); });
        });
        reduce_columns(&columns)
    }

    /// The product of two different limbs is computed once, and doubled. So the halves of the products have the
    /// factors 4, 2 and 1, and are added in that order, with a doubling in between.
    #[inline(always)]
    fn square(value: &[V; 5]) -> Self {
        let mut columns = [V::broadcast_integer(0); 10];
        unroll!(i in [0, 1, 2, 3] {
            unroll!(j in [1, 2, 3, 4] {
                if i < j {
                    columns[i + j + 1] = columns[i + j + 1].add_high_product(value[i], value[j]);
                }
            });
        });
        double_columns(&mut columns);
        unroll!(i in [0, 1, 2, 3, 4] {
            columns[2 * i + 1] = columns[2 * i + 1].add_high_product(value[i], value[i]);
            unroll!(j in [1, 2, 3, 4] {
                if i < j {
                    columns[i + j] = columns[i + j].add_low_product(value[i], value[j]);
                }
            });
        });
        double_columns(&mut columns);
        unroll!(i in [0, 1, 2, 3, 4] { columns[2 * i] = columns[2 * i].add_low_product(value[i], value[i]); });
        reduce_columns(&columns)
    }
}

#[inline(always)]
fn double_columns<V: WideMultiplier>(columns: &mut [V; 10]) {
    unroll!(i in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] { columns[i] = columns[i].add(columns[i]); });
}

/// Wraps the upper five columns around, and carries the result.
#[inline(always)]
fn reduce_columns<V: WideMultiplier>(columns: &[V; 10]) -> Radix51<V> {
    let mut limbs = [columns[0]; 5];
    unroll!(i in [0, 1, 2, 3, 4] { limbs[i] = columns[i].add(columns[i + 5].multiply_by_19()); });
    Radix51(carry_limbs(limbs))
}

/// Moves the excess bits of all limbs to their successors at once.
#[inline(always)]
fn carry_limbs<V: WideMultiplier>(limbs: [V; 5]) -> [V; 5] {
    let mut result = limbs;
    unroll!(i in [0, 1, 2, 3, 4] {
        let low = limbs[i].get_low_bits(LIMB_WIDTH);
        let carry = limbs[(i + 4) % 5].shift_right(LIMB_WIDTH);
        result[i] = if i == 0 { low.add_low_product(carry, V::broadcast_integer(19)) } else { low.add(carry) };
    });
    result
}

impl<V: WideMultiplier> VectorElements for Radix51<V> {
    type Vector = V;

    #[inline(always)]
    fn from_words(words: [V; 5]) -> Self {
        Self(words)
    }

    #[inline(always)]
    fn to_words(&self) -> [V; 5] {
        self.0
    }
}
