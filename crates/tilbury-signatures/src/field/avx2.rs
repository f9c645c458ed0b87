//! Four lanes with AVX2.
//!
//! # Safety
//!
//! Every `unsafe` block requires that the CPU has AVX2, and none dereferences a pointer. [`Avx2`] is private to this
//! module, and other code gets it only as a type parameter from [`run_kernel`], which has checked the CPU.

#![expect(unsafe_code, reason = "vector instructions need a check of the CPU that the compiler cannot see")]

use std::arch::asm;
use std::arch::x86_64::*;

use super::Kernel;
use super::radix_25::Radix25;
use super::vector::{Lanes, NarrowMultiplier, Vector};

#[derive(Clone, Copy)]
struct Avx2(__m256i);

pub(crate) fn is_supported() -> bool {
    is_x86_feature_detected!("avx2")
}

/// # Panics
/// Panics unless [`is_supported`].
pub(crate) fn run_kernel<K: Kernel>(kernel: K) -> K::Output {
    assert!(is_supported(), "the CPU lacks AVX2");
    Avx2::call_outlined(
        #[inline(always)]
        || kernel.run::<4, Radix25<Avx2>>(),
    )
}

impl Vector for Avx2 {
    #[inline(always)]
    fn broadcast_integer(value: u64) -> Self {
        Self(unsafe { _mm256_set1_epi64x(value.cast_signed()) })
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(unsafe { _mm256_add_epi64(self.0, other.0) })
    }

    #[inline(always)]
    fn subtract(self, other: Self) -> Self {
        Self(unsafe { _mm256_sub_epi64(self.0, other.0) })
    }

    #[inline(always)]
    fn shift_left(self, bit_count: u32) -> Self {
        Self(unsafe { _mm256_sllv_epi64(self.0, Self::broadcast_integer(bit_count.into()).0) })
    }

    #[inline(always)]
    fn shift_right(self, bit_count: u32) -> Self {
        Self(unsafe { _mm256_srlv_epi64(self.0, Self::broadcast_integer(bit_count.into()).0) })
    }

    #[inline(always)]
    fn get_low_bits(self, bit_count: u32) -> Self {
        Self(unsafe { _mm256_and_si256(self.0, Self::broadcast_integer((1 << bit_count) - 1).0) })
    }

    #[inline(always)]
    fn hide_origin(self) -> Self {
        #[target_feature(enable = "avx2")]
        #[inline]
        fn pass_through_register(mut value: __m256i) -> __m256i {
            // The assembly is only a comment.
            unsafe { asm!("/* {0} */", inout(ymm_reg) value, options(nostack, preserves_flags)) };
            value
        }
        Self(unsafe { pass_through_register(self.0) })
    }
}

impl NarrowMultiplier for Avx2 {
    #[inline(always)]
    fn multiply(self, other: Self) -> Self {
        Self(unsafe { _mm256_mul_epu32(self.0, other.0) })
    }

    #[inline(always)]
    fn call_outlined<R>(function: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "avx2")]
        #[inline(never)]
        fn call_function<R>(function: impl FnOnce() -> R) -> R {
            function()
        }
        unsafe { call_function(function) }
    }
}

impl Lanes<4> for Avx2 {
    #[inline(always)]
    fn transpose_rows(rows: [&[u64; 5]; 4]) -> [Self; 5] {
        // The last pair overlaps the previous one, because a row has an odd number of words.
        let [first, second] = transpose_word_pair(rows, 0);
        let [third, fourth] = transpose_word_pair(rows, 2);
        let [_, fifth] = transpose_word_pair(rows, 3);
        [first, second, third, fourth, fifth]
    }

    #[inline(always)]
    fn to_array(self) -> [u64; 4] {
        unsafe { std::mem::transmute(self.0) }
    }
}

/// Returns the vectors of the words `index` and `index + 1` of `rows`.
#[inline(always)]
fn transpose_word_pair(rows: [&[u64; 5]; 4], index: usize) -> [Avx2; 2] {
    let pairs = rows.map(|row| *row[index..].first_chunk::<2>().expect("`index` is at most 3"));
    unsafe {
        let pairs = std::mem::transmute::<[[u64; 2]; 4], [__m128i; 4]>(pairs);
        let even_rows = Avx2(_mm256_set_m128i(pairs[2], pairs[0])).hide_origin().0;
        let odd_rows = Avx2(_mm256_set_m128i(pairs[3], pairs[1])).hide_origin().0;
        [Avx2(_mm256_unpacklo_epi64(even_rows, odd_rows)), Avx2(_mm256_unpackhi_epi64(even_rows, odd_rows))]
    }
}
