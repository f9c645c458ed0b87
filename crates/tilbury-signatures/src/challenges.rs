//! SHA-512 (FIPS 180-4) of many challenges at once, in loops over the lanes that the compiler vectorizes.
//!
//! Libraries hash one message at a time on a CPU without AVX-512, which adds 6% to a hinted signature.

use std::array::from_fn;

use crate::field::{Field, Kernel};
use crate::scalars::{Words, fold_digest};
use crate::{MESSAGE_LENGTH, SignedMessage};

/// With fewer lanes, the compiler unrolls the loops over them and does not vectorize them.
const LANE_COUNT: usize = 16;
/// The length of `R || A || message`. With its padding, it is one block.
const INPUT_LENGTH: usize = 64 + MESSAGE_LENGTH;
const ROUND_COUNT: usize = 80;

/// One word of each lane.
type Row = [u64; LANE_COUNT];

/// The fractional bits of the square roots of the first 8 primes.
#[rustfmt::skip]
const INITIAL_STATE: [u64; 8] = [
    0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1, 0x510e527fade682d1,
    0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
];

/// The fractional bits of the cube roots of the first 80 primes.
#[rustfmt::skip]
const ROUND_CONSTANTS: [u64; 80] = [
    0x428a2f98d728ae22, 0x7137449123ef65cd, 0xb5c0fbcfec4d3b2f, 0xe9b5dba58189dbbc, 0x3956c25bf348b538,
    0x59f111f1b605d019, 0x923f82a4af194f9b, 0xab1c5ed5da6d8118, 0xd807aa98a3030242, 0x12835b0145706fbe,
    0x243185be4ee4b28c, 0x550c7dc3d5ffb4e2, 0x72be5d74f27b896f, 0x80deb1fe3b1696b1, 0x9bdc06a725c71235,
    0xc19bf174cf692694, 0xe49b69c19ef14ad2, 0xefbe4786384f25e3, 0x0fc19dc68b8cd5b5, 0x240ca1cc77ac9c65,
    0x2de92c6f592b0275, 0x4a7484aa6ea6e483, 0x5cb0a9dcbd41fbd4, 0x76f988da831153b5, 0x983e5152ee66dfab,
    0xa831c66d2db43210, 0xb00327c898fb213f, 0xbf597fc7beef0ee4, 0xc6e00bf33da88fc2, 0xd5a79147930aa725,
    0x06ca6351e003826f, 0x142929670a0e6e70, 0x27b70a8546d22ffc, 0x2e1b21385c26c926, 0x4d2c6dfc5ac42aed,
    0x53380d139d95b3df, 0x650a73548baf63de, 0x766a0abb3c77b2a8, 0x81c2c92e47edaee6, 0x92722c851482353b,
    0xa2bfe8a14cf10364, 0xa81a664bbc423001, 0xc24b8b70d0f89791, 0xc76c51a30654be30, 0xd192e819d6ef5218,
    0xd69906245565a910, 0xf40e35855771202a, 0x106aa07032bbd1b8, 0x19a4c116b8d2d0c8, 0x1e376c085141ab53,
    0x2748774cdf8eeb99, 0x34b0bcb5e19b48a8, 0x391c0cb3c5c95a63, 0x4ed8aa4ae3418acb, 0x5b9cca4f7763e373,
    0x682e6ff3d6b2b8a3, 0x748f82ee5defb2fc, 0x78a5636f43172f60, 0x84c87814a1f0ab72, 0x8cc702081a6439ec,
    0x90befffa23631e28, 0xa4506cebde82bde9, 0xbef9a3f7b2c67915, 0xc67178f2e372532b, 0xca273eceea26619c,
    0xd186b8c721c0c207, 0xeada7dd6cde0eb1e, 0xf57d4f7fee6ed178, 0x06f067aa72176fba, 0x0a637dc5a2c898a6,
    0x113f9804bef90dae, 0x1b710b35131c471b, 0x28db77f523047d84, 0x32caab7b40c72493, 0x3c9ebe0a15c9bebc,
    0x431d67c49c100d4c, 0x4cc5d4becb3e42b6, 0x597f299cfc657e2a, 0x5fcb6fab3ad6faec, 0x6c44198c4a475817,
];

/// Computes the challenge of each message, which is `SHA-512(R || A || message)` modulo the group order.
pub(crate) struct Challenges<'a>(pub(crate) &'a [SignedMessage]);

impl Kernel for Challenges<'_> {
    type Output = Vec<Words>;

    /// It needs no field, but is compiled with the instructions of the back end.
    #[inline(always)]
    fn run<const N: usize, F: Field<N>>(self) -> Vec<Words> {
        let mut challenges = Vec::with_capacity(self.0.len());
        let mut schedule = [[0; LANE_COUNT]; ROUND_COUNT];
        // The round i reads the variables d, c, b and a from `upper[i..i + 4]`, and h, g, f and e from `lower[i..i + 4]`.
        let mut upper = [[0; LANE_COUNT]; ROUND_COUNT + 4];
        let mut lower = upper;
        for index in 0..4 {
            upper[3 - index] = [INITIAL_STATE[index]; LANE_COUNT];
            lower[3 - index] = [INITIAL_STATE[4 + index]; LANE_COUNT];
        }
        for chunk in self.0.chunks(LANE_COUNT) {
            // The other lanes of a partial chunk keep earlier blocks, and their results are ignored.
            for (lane, message) in chunk.iter().enumerate() {
                for (row, word) in schedule.iter_mut().zip(build_block(message).as_chunks().0) {
                    row[lane] = u64::from_be_bytes(*word);
                }
            }
            expand_schedule(&mut schedule);
            run_rounds(&schedule, &mut upper, &mut lower);
            for lane in 0..chunk.len() {
                let digest: [[u8; 8]; 8] = from_fn(|index| {
                    let variables = if index < 4 { &upper } else { &lower };
                    variables[ROUND_COUNT + 3 - index % 4][lane].wrapping_add(INITIAL_STATE[index]).to_be_bytes()
                });
                challenges.push(fold_digest(digest.as_flattened().try_into().expect("eight words have 64 bytes")));
            }
        }
        challenges
    }
}

/// Returns the padded input.
#[inline(always)]
fn build_block(message: &SignedMessage) -> [u8; 128] {
    let mut block = [0; 128];
    block[..32].copy_from_slice(message.get_commitment());
    block[32..64].copy_from_slice(&message.key);
    block[64..INPUT_LENGTH].copy_from_slice(&message.message);
    block[INPUT_LENGTH] = 0x80;
    block[112..].copy_from_slice(&(8 * INPUT_LENGTH as u128).to_be_bytes());
    block
}

#[expect(clippy::needless_range_loop, reason = "`lane` is the inner index")]
#[inline(always)]
fn expand_schedule(schedule: &mut [Row; ROUND_COUNT]) {
    for round in 16..ROUND_COUNT {
        for lane in 0..LANE_COUNT {
            let early = schedule[round - 15][lane];
            let late = schedule[round - 2][lane];
            schedule[round][lane] = (early.rotate_right(1) ^ early.rotate_right(8) ^ (early >> 7))
                .wrapping_add(late.rotate_right(19) ^ late.rotate_right(61) ^ (late >> 6))
                .wrapping_add(schedule[round - 16][lane])
                .wrapping_add(schedule[round - 7][lane]);
        }
    }
}

#[inline(always)]
fn run_rounds(schedule: &[Row; ROUND_COUNT], upper: &mut [Row; ROUND_COUNT + 4], lower: &mut [Row; ROUND_COUNT + 4]) {
    for round in 0..ROUND_COUNT {
        for lane in 0..LANE_COUNT {
            let [d, c, b, a] = from_fn(|offset| upper[round + offset][lane]);
            let [h, g, f, e] = from_fn(|offset| lower[round + offset][lane]);
            let first_sum = (e.rotate_right(14) ^ e.rotate_right(18) ^ e.rotate_right(41))
                .wrapping_add((e & f) ^ (!e & g))
                .wrapping_add(h)
                .wrapping_add(ROUND_CONSTANTS[round])
                .wrapping_add(schedule[round][lane]);
            let second_sum =
                (a.rotate_right(28) ^ a.rotate_right(34) ^ a.rotate_right(39)).wrapping_add((a & b) | (c & (a | b)));
            upper[round + 4][lane] = first_sum.wrapping_add(second_sum);
            lower[round + 4][lane] = first_sum.wrapping_add(d);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};
    use sha2::{Digest, Sha512};

    use super::*;
    use crate::{Backend, Hint};

    #[test]
    fn every_lane_agrees_with_the_sha2_crate() {
        let mut source = Xoshiro256PlusPlus::seed_from_u64(0);
        let draw_message = |_| SignedMessage {
            key: source.random(),
            signature: source.random(),
            message: source.random(),
            hint: Hint::NONE,
        };
        let messages = Vec::from_iter((0..2 * LANE_COUNT + 3).map(draw_message));
        let compute_digest = |it: &SignedMessage| Sha512::digest([&it.signature[..32], &it.key, &it.message].concat());
        let expected = Vec::from_iter(messages.iter().map(|message| fold_digest(&compute_digest(message).into())));
        for backend in Backend::list_supported().into_iter().filter(|backend| *backend != Backend::ZEBRA) {
            assert_eq!(backend.run_kernel(Challenges(&messages)), expected, "{backend}");
        }
    }
}
