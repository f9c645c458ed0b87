//! Eight lanes with AVX-512 IFMA.
//!
//! # Safety
//!
//! Every `unsafe` block requires that the CPU has IFMA, and none dereferences a pointer. [`Ifma`] is private to this
//! module, and other code gets it only as a type parameter from [`run_kernel`], which has checked the CPU.

#![expect(unsafe_code, reason = "vector instructions need a check of the CPU that the compiler cannot see")]

use std::arch::asm;
use std::arch::x86_64::*;

use super::Kernel;
use super::radix_51::Radix51;
use super::vector::{Lanes, Vector, WideMultiplier};

#[derive(Clone, Copy)]
struct Ifma(__m512i);

pub(crate) fn is_supported() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma")
}

/// # Panics
/// Panics unless [`is_supported`].
pub(crate) fn run_kernel<K: Kernel>(kernel: K) -> K::Output {
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn run_with_features<K: Kernel>(kernel: K) -> K::Output {
        kernel.run::<8, Radix51<Ifma>>()
    }
    assert!(is_supported(), "the CPU lacks AVX-512 IFMA");
    unsafe { run_with_features(kernel) }
}

impl Vector for Ifma {
    #[inline(always)]
    fn broadcast_integer(value: u64) -> Self {
        Self(unsafe { _mm512_set1_epi64(value.cast_signed()) })
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(unsafe { _mm512_add_epi64(self.0, other.0) })
    }

    #[inline(always)]
    fn subtract(self, other: Self) -> Self {
        Self(unsafe { _mm512_sub_epi64(self.0, other.0) })
    }

    #[inline(always)]
    fn shift_left(self, bit_count: u32) -> Self {
        Self(unsafe { _mm512_sllv_epi64(self.0, Self::broadcast_integer(bit_count.into()).0) })
    }

    #[inline(always)]
    fn shift_right(self, bit_count: u32) -> Self {
        Self(unsafe { _mm512_srlv_epi64(self.0, Self::broadcast_integer(bit_count.into()).0) })
    }

    #[inline(always)]
    fn get_low_bits(self, bit_count: u32) -> Self {
        Self(unsafe { _mm512_and_si512(self.0, Self::broadcast_integer((1 << bit_count) - 1).0) })
    }

    #[inline(always)]
    fn hide_origin(self) -> Self {
        #[target_feature(enable = "avx512f")]
        #[inline]
        fn pass_through_register(mut value: __m512i) -> __m512i {
            // The assembly is only a comment.
            unsafe { asm!("/* {0} */", inout(zmm_reg) value, options(pure, nomem, nostack, preserves_flags)) };
            value
        }
        Self(unsafe { pass_through_register(self.0) })
    }
}

impl WideMultiplier for Ifma {
    #[inline(always)]
    fn add_low_product(self, left: Self, right: Self) -> Self {
        Self(unsafe { _mm512_madd52lo_epu64(self.0, left.0, right.0) })
    }

    #[inline(always)]
    fn add_high_product(self, left: Self, right: Self) -> Self {
        Self(unsafe { _mm512_madd52hi_epu64(self.0, left.0, right.0) })
    }
}

impl Lanes<8> for Ifma {
    #[inline(always)]
    fn transpose_rows(rows: [&[u64; 5]; 8]) -> [Self; 5] {
        // The last pair overlaps the previous one, because a row has an odd number of words.
        let [first, second] = transpose_word_pair(rows, 0);
        let [third, fourth] = transpose_word_pair(rows, 2);
        let [_, fifth] = transpose_word_pair(rows, 3);
        [first, second, third, fourth, fifth]
    }

    #[inline(always)]
    fn to_array(self) -> [u64; 8] {
        unsafe { std::mem::transmute(self.0) }
    }
}

/// Returns the vectors of the words `index` and `index + 1` of `rows`.
#[inline(always)]
fn transpose_word_pair(rows: [&[u64; 5]; 8], index: usize) -> [Ifma; 2] {
    let even_rows = load_word_pairs([rows[0], rows[2], rows[4], rows[6]], index).0;
    let odd_rows = load_word_pairs([rows[1], rows[3], rows[5], rows[7]], index).0;
    unsafe { [Ifma(_mm512_unpacklo_epi64(even_rows, odd_rows)), Ifma(_mm512_unpackhi_epi64(even_rows, odd_rows))] }
}

/// Returns the words `index` and `index + 1` of each of `rows`, in the order of the rows.
#[inline(always)]
fn load_word_pairs(rows: [&[u64; 5]; 4], index: usize) -> Ifma {
    let vector = unsafe {
        let mut pairs = [_mm_setzero_si128(); 4];
        unroll!(i in [0, 1, 2, 3] { pairs[i] = _mm_set_epi64x(rows[i][index + 1].cast_signed(), rows[i][index].cast_signed()); });
        let vector = _mm512_inserti32x4::<1>(_mm512_zextsi128_si512(pairs[0]), pairs[1]);
        _mm512_inserti32x4::<3>(_mm512_inserti32x4::<2>(vector, pairs[2]), pairs[3])
    };
    Ifma(vector).hide_origin()
}
