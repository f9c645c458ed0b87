//! The arithmetic of the erasure code: the library's, with a shortcut for a code of few segments.

use reed_solomon_simd::engine::{DefaultEngine, Engine, GF_MODULUS, GF_ORDER, GfElement, ShardsRefMut, tables};

/// It is only for the library's high-rate code, whose erasures all lie below `truncated_size`.
#[derive(Default)]
pub(super) struct ShortCodeEngine(DefaultEngine);

impl Engine for ShortCodeEngine {
    fn fft(&self, data: &mut ShardsRefMut, offset: usize, size: usize, truncated_size: usize, skew_delta: usize) {
        self.0.fft(data, offset, size, truncated_size, skew_delta);
    }

    fn ifft(&self, data: &mut ShardsRefMut, offset: usize, size: usize, truncated_size: usize, skew_delta: usize) {
        self.0.ifft(data, offset, size, truncated_size, skew_delta);
    }

    fn mul(&self, elements: &mut [[u8; 64]], factor_logarithm: GfElement) {
        self.0.mul(elements, factor_logarithm);
    }

    /// Replaces each flag of `erasures` with the logarithm of the product of its index's differences from the other erased
    /// indices. The library does that for the whole field, which takes ten times as long as the rest of a decoding.
    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], truncated_size: usize) {
        let logarithms = &tables::get_exp_log().log;
        let erased_indices = Vec::from_iter((0..truncated_size).filter(|index| erasures[*index] != 0));
        for (index, value) in erasures[..truncated_size].iter_mut().enumerate() {
            let differences = erased_indices.iter().filter(|erased| **erased != index).map(|erased| erased ^ index);
            let sum: u32 = differences.map(|difference| u32::from(logarithms[difference])).sum();
            *value = (sum % u32::from(GF_MODULUS)) as GfElement;
        }
    }
}
