//! The compression function of FIPS 180-4 for several messages at once. It reads and writes memory only through slices.

use std::arch::x86_64::{
    __m128i, _mm_add_epi32, _mm_alignr_epi8, _mm_extract_epi64, _mm_set_epi32, _mm_set_epi64x, _mm_set1_epi8,
    _mm_sha256msg1_epu32, _mm_sha256msg2_epu32, _mm_sha256rnds2_epu32, _mm_shuffle_epi8, _mm_shuffle_epi32,
    _mm_unpackhi_epi64, _mm_unpacklo_epi64,
};
use std::array::from_fn;
use std::sync::LazyLock;

use crate::{BLOCK_SIZE, Block, Digest, count_blocks};

/// Number of interleaved messages. The states and the message schedules of two fit in the 16 registers.
const MESSAGE_LANE_COUNT: usize = 2;
/// Number of interleaved nodes. Their second blocks need no registers for a schedule.
const NODE_LANE_COUNT: usize = 4;

/// The words `a` to `h` (FIPS 180-4, section 5.3.3).
const INITIAL_STATE: [u32; 8] =
    [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a, 0x510e_527f, 0x9b05_688c, 0x1f83_d9ab, 0x5be0_cd19];
/// The constants of section 4.2.2, for four rounds each.
const ROUND_CONSTANTS: [[u32; 4]; 16] = [
    [0x428a_2f98, 0x7137_4491, 0xb5c0_fbcf, 0xe9b5_dba5],
    [0x3956_c25b, 0x59f1_11f1, 0x923f_82a4, 0xab1c_5ed5],
    [0xd807_aa98, 0x1283_5b01, 0x2431_85be, 0x550c_7dc3],
    [0x72be_5d74, 0x80de_b1fe, 0x9bdc_06a7, 0xc19b_f174],
    [0xe49b_69c1, 0xefbe_4786, 0x0fc1_9dc6, 0x240c_a1cc],
    [0x2de9_2c6f, 0x4a74_84aa, 0x5cb0_a9dc, 0x76f9_88da],
    [0x983e_5152, 0xa831_c66d, 0xb003_27c8, 0xbf59_7fc7],
    [0xc6e0_0bf3, 0xd5a7_9147, 0x06ca_6351, 0x1429_2967],
    [0x27b7_0a85, 0x2e1b_2138, 0x4d2c_6dfc, 0x5338_0d13],
    [0x650a_7354, 0x766a_0abb, 0x81c2_c92e, 0x9272_2c85],
    [0xa2bf_e8a1, 0xa81a_664b, 0xc24b_8b70, 0xc76c_51a3],
    [0xd192_e819, 0xd699_0624, 0xf40e_3585, 0x106a_a070],
    [0x19a4_c116, 0x1e37_6c08, 0x2748_774c, 0x34b0_bcb5],
    [0x391c_0cb3, 0x4ed8_aa4a, 0x5b9c_ca4f, 0x682e_6ff3],
    [0x748f_82ee, 0x78a5_636f, 0x84c8_7814, 0x8cc7_0208],
    [0x90be_fffa, 0xa450_6ceb, 0xbef9_a3f7, 0xc671_78f2],
];

/// The length of a node of a Merkle tree: a domain byte and two hashes. Most messages are such nodes.
const NODE_LENGTH: usize = BLOCK_SIZE + 1;

/// For each last byte of a node, the message schedule of its second block, plus [`ROUND_CONSTANTS`].
static NODE_SCHEDULES: LazyLock<Vec<Schedule>> = LazyLock::new(|| (0..=u8::MAX).map(compute_node_schedule).collect());

#[repr(align(64))]
struct Schedule([[u32; 4]; 16]);

/// Returns an item of [`NODE_SCHEDULES`] (section 6.2.2).
fn compute_node_schedule(last_byte: u8) -> Schedule {
    let mut words = [0; 64];
    words[0] = u32::from_be_bytes([last_byte, 0x80, 0, 0]);
    words[15] = 8 * NODE_LENGTH as u32;
    for round in 16..words.len() {
        let (early, late) = (words[round - 15], words[round - 2]);
        words[round] = (early.rotate_right(7) ^ early.rotate_right(18) ^ (early >> 3))
            .wrapping_add(late.rotate_right(17) ^ late.rotate_right(19) ^ (late >> 10))
            .wrapping_add(words[round - 16])
            .wrapping_add(words[round - 7]);
    }
    Schedule(from_fn(|step| from_fn(|index| words[4 * step + index].wrapping_add(ROUND_CONSTANTS[step][index]))))
}

/// The state in the layout of the instructions. Each name lists its words from the highest to the lowest.
#[derive(Clone, Copy)]
struct State {
    abef: __m128i,
    cdgh: __m128i,
}

/// Returns the vector whose lowest word is the first of `words`.
#[inline]
#[target_feature(enable = "sse4.1")]
fn load_words(words: [u32; 4]) -> __m128i {
    _mm_set_epi32(words[3].cast_signed(), words[2].cast_signed(), words[1].cast_signed(), words[0].cast_signed())
}

#[inline]
#[target_feature(enable = "sse4.1")]
fn load_bytes(bytes: &[u8; 16]) -> __m128i {
    let value = i128::from_le_bytes(*bytes);
    _mm_set_epi64x((value >> 64) as i64, value as i64)
}

/// Returns the four big-endian words of `bytes`, the first one as the lowest.
#[inline]
#[target_feature(enable = "sse4.1")]
fn decode_words(bytes: __m128i) -> __m128i {
    _mm_shuffle_epi8(bytes, _mm_set_epi64x(0x0c0d_0e0f_0809_0a0b, 0x0405_0607_0001_0203))
}

/// Returns the words of `vector` in big-endian order, the highest one first.
#[inline]
#[target_feature(enable = "sse4.1")]
fn encode_words(vector: __m128i) -> [u8; 16] {
    let reversed = _mm_shuffle_epi8(vector, _mm_set_epi64x(0x0001_0203_0405_0607, 0x0809_0a0b_0c0d_0e0f));
    let low = _mm_extract_epi64::<0>(reversed).cast_unsigned();
    let high = _mm_extract_epi64::<1>(reversed).cast_unsigned();
    ((u128::from(high) << 64) | u128::from(low)).to_le_bytes()
}

impl State {
    #[inline]
    #[target_feature(enable = "sse4.1")]
    fn new() -> Self {
        let [a, b, c, d, e, f, g, h] = INITIAL_STATE;
        Self { abef: load_words([f, e, b, a]), cdgh: load_words([h, g, d, c]) }
    }

    /// Runs four rounds. `sums` has their words of the message schedule, plus their constants.
    #[inline]
    #[target_feature(enable = "sha,sse4.1")]
    fn run_rounds(&mut self, sums: __m128i) {
        // After two rounds, the old `abef` is the new `cdgh`. So the two fields swap their roles twice.
        self.cdgh = _mm_sha256rnds2_epu32(self.cdgh, self.abef, sums);
        self.abef = _mm_sha256rnds2_epu32(self.abef, self.cdgh, _mm_shuffle_epi32::<0b1110>(sums));
    }

    #[inline]
    #[target_feature(enable = "sse4.1")]
    fn add_state(&mut self, other: Self) {
        self.abef = _mm_add_epi32(self.abef, other.abef);
        self.cdgh = _mm_add_epi32(self.cdgh, other.cdgh);
    }

    #[inline]
    #[target_feature(enable = "sse4.1")]
    fn write_digest(self, digest: &mut Digest) {
        digest[..16].copy_from_slice(&encode_words(_mm_unpackhi_epi64(self.cdgh, self.abef)));
        digest[16..].copy_from_slice(&encode_words(_mm_unpacklo_epi64(self.cdgh, self.abef)));
    }
}

/// Runs the four rounds of step `STEP` in each lane. `schedules` has the next 16 words of each message schedule.
#[inline]
#[target_feature(enable = "sha,sse4.1")]
fn run_step<const STEP: usize, const COUNT: usize>(states: &mut [State; COUNT], schedules: &mut [[__m128i; 4]; COUNT]) {
    for (state, schedule) in states.iter_mut().zip(schedules) {
        state.run_rounds(_mm_add_epi32(schedule[STEP % 4], load_words(ROUND_CONSTANTS[STEP])));
        // Replace the used words by those of four steps later (section 6.2.2).
        if STEP + 4 < ROUND_CONSTANTS.len() {
            let newest = schedule[(STEP + 3) % 4];
            let oldest_terms = _mm_sha256msg1_epu32(schedule[STEP % 4], schedule[(STEP + 1) % 4]);
            let middle_terms = _mm_alignr_epi8::<4>(newest, schedule[(STEP + 2) % 4]);
            schedule[STEP % 4] = _mm_sha256msg2_epu32(_mm_add_epi32(oldest_terms, middle_terms), newest);
        }
    }
}

/// Expands `$body` for each step, with the constant `$step`. With constant indices, the schedules stay in registers.
macro_rules! for_each_step {
    ($step:ident, $body:block) => { for_each_step!($step, $body, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15) };
    ($step:ident, $body:block, $($value:literal)*) => { $({ const $step: usize = $value; $body })* };
}

/// Inlined into its caller's loop, it would keep a state on the stack, which doubles its time.
#[inline(never)]
#[target_feature(enable = "sha,sse4.1")]
fn compress_blocks(states: &mut [State; MESSAGE_LANE_COUNT], blocks: [&Block; MESSAGE_LANE_COUNT]) {
    let mut schedules = [[load_words([0; 4]); 4]; MESSAGE_LANE_COUNT];
    for (schedule, block) in schedules.iter_mut().zip(blocks) {
        for (words, bytes) in schedule.iter_mut().zip(block.as_chunks().0) {
            *words = decode_words(load_bytes(bytes));
        }
    }
    let mut working_states = *states;
    for_each_step!(STEP, { run_step::<STEP, MESSAGE_LANE_COUNT>(&mut working_states, &mut schedules) });
    for (state, working_state) in states.iter_mut().zip(working_states) {
        state.add_state(working_state);
    }
}

/// See [`crate::ShaExtensions::hash_padded_messages`]. A lane that has finished its message takes the next one.
#[target_feature(enable = "sha,sse4.1")]
pub(crate) fn hash_padded_messages(mut blocks: &[Block], lengths: &[u32], digests: &mut [Digest]) {
    let mut messages = lengths.iter().enumerate().map(|(index, length)| {
        (index, blocks.split_off(..count_blocks(*length as usize)).expect("blocks has every message of lengths"))
    });
    // Each lane has the index of its message, and the blocks that remain of it.
    let Some(first_message) = messages.next() else { return };
    let mut lanes = [first_message, messages.next().unwrap_or(first_message)];
    let mut states = [State::new(); MESSAGE_LANE_COUNT];
    loop {
        let next_blocks = lanes.each_mut().map(|(_, blocks)| blocks.split_off_first().expect("a lane has a block"));
        compress_blocks(&mut states, next_blocks);
        for lane in 0..MESSAGE_LANE_COUNT {
            if let (index, []) = lanes[lane] {
                states[lane].write_digest(&mut digests[index]);
                if let Some(message) = messages.next() {
                    lanes[lane] = message;
                    states[lane] = State::new();
                }
            }
        }
        // An idle lane repeats the other one, which would otherwise wait just as long for its own results.
        match lanes.map(|(_, blocks)| blocks.is_empty()) {
            [false, false] => {}
            [true, false] => (lanes[0], states[0]) = (lanes[1], states[1]),
            [false, true] => (lanes[1], states[1]) = (lanes[0], states[0]),
            [true, true] => return,
        }
    }
}

/// See [`crate::ShaExtensions::hash_nodes`].
#[target_feature(enable = "sha,sse4.1")]
pub(crate) fn hash_nodes(prefix: u8, nodes: &[[&Digest; 2]], digests: &mut [Digest]) {
    let all_schedules = &**NODE_SCHEDULES;
    for (group, group_digests) in nodes.chunks(NODE_LANE_COUNT).zip(digests.chunks_mut(NODE_LANE_COUNT)) {
        let mut schedules = [[load_words([0; 4]); 4]; NODE_LANE_COUNT];
        let mut second_schedules = [&all_schedules[0]; NODE_LANE_COUNT];
        for lane in 0..NODE_LANE_COUNT {
            // The lanes after the last node repeat it.
            let halves = group[lane.min(group.len() - 1)];
            second_schedules[lane] = &all_schedules[usize::from(halves[1][size_of::<Digest>() - 1])];
            // The prefix shifts the hashes by one byte.
            let mut previous_bytes = _mm_set1_epi8(prefix.cast_signed());
            for (index, words) in schedules[lane].iter_mut().enumerate() {
                let bytes = load_bytes(&halves[index / 2].as_chunks().0[index % 2]);
                *words = decode_words(_mm_alignr_epi8::<15>(bytes, previous_bytes));
                previous_bytes = bytes;
            }
        }
        let mut states = [State::new(); NODE_LANE_COUNT];
        for_each_step!(STEP, { run_step::<STEP, NODE_LANE_COUNT>(&mut states, &mut schedules) });
        states.iter_mut().for_each(|state| state.add_state(State::new()));
        let mut working_states = states;
        for step in 0..ROUND_CONSTANTS.len() {
            for (state, schedule) in working_states.iter_mut().zip(second_schedules) {
                state.run_rounds(load_words(schedule.0[step]));
            }
        }
        for lane in 0..NODE_LANE_COUNT {
            states[lane].add_state(working_states[lane]);
            if let Some(digest) = group_digests.get_mut(lane) {
                states[lane].write_digest(digest);
            }
        }
    }
}
