//! SHA-256 of independent messages, interleaved on the SHA extensions of x86-64.
//!
//! Each instruction of one message waits for the previous one, so a single message uses half of the SHA unit. A node
//! hashes about 30 blocks per transfer, nearly all of them in lists of messages. Libraries interleave only messages of 64
//! or 72 bytes, or need AVX-512. See `journal/ledger-scaling.md` and `journal/ledger-at-full-size.md`.

#[cfg(target_arch = "x86_64")]
mod sha_ni;

/// The size of the input of one compression.
pub const BLOCK_SIZE: usize = 64;
/// The padding has at least the byte `0x80` and the message's length in bits.
const MIN_PADDING_SIZE: usize = 1 + size_of::<u64>();

/// The input of one compression.
pub type Block = [u8; BLOCK_SIZE];
/// A SHA-256 hash.
pub type Digest = [u8; 32];

/// Returns the number of blocks of a message of `length` bytes with its padding.
#[inline]
pub const fn count_blocks(length: usize) -> usize {
    (length + MIN_PADDING_SIZE).div_ceil(BLOCK_SIZE)
}

/// Appends the padding of FIPS 180-4 to the message that consists of the last `length` of `bytes`.
#[inline]
pub fn append_padding(bytes: &mut Vec<u8>, length: usize) {
    const LONGEST_PADDING: [u8; BLOCK_SIZE + MIN_PADDING_SIZE] = {
        let mut padding = [0; _];
        padding[0] = 0x80;
        padding
    };
    let end = bytes.len() - length + count_blocks(length) * BLOCK_SIZE;
    // A copy of a constant size needs no call.
    bytes.extend_from_slice(&LONGEST_PADDING);
    bytes.truncate(end);
    *bytes.last_chunk_mut().expect("the padding was appended") = (8 * length as u64).to_be_bytes();
}

/// Proof that the CPU has the SHA extensions of x86-64.
#[derive(Clone, Copy, Debug)]
pub struct ShaExtensions(());

#[allow(unsafe_code, reason = "Rust has no safe call of a function with target features that are detected at run time")]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables, unused_mut, reason = "no other CPU has a kernel"))]
impl ShaExtensions {
    /// Returns `None` if the CPU lacks the extensions.
    #[inline]
    pub fn detect_support() -> Option<Self> {
        #[cfg(target_arch = "x86_64")]
        return (is_x86_feature_detected!("sha") && is_x86_feature_detected!("sse4.1")).then_some(Self(()));
        #[cfg(not(target_arch = "x86_64"))]
        None
    }

    /// Returns the digests of the messages with `lengths`. `blocks` has them in order, each after [`append_padding`].
    ///
    /// # Panics
    /// Panics if `blocks` is too short for `lengths`.
    pub fn hash_padded_messages(self, blocks: &[Block], lengths: &[u32]) -> Vec<Digest> {
        let mut digests = vec![[0; _]; lengths.len()];
        // SAFETY: `self` exists, so the CPU has the target features of the function, which has no other precondition.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            sha_ni::hash_padded_messages(blocks, lengths, &mut digests);
        }
        digests
    }

    /// Returns the digest of `prefix || left || right` for each `[left, right]` of `nodes`.
    pub fn hash_nodes(self, prefix: u8, nodes: &[[&Digest; 2]]) -> Vec<Digest> {
        let mut digests = vec![[0; _]; nodes.len()];
        // SAFETY: as above.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            sha_ni::hash_nodes(prefix, nodes, &mut digests);
        }
        digests
    }
}

/// Returns whether the CPU has the parts of AVX-512 that hash 16 messages at once, which is at least as fast.
pub fn has_avx_512() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512vl");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use sha2::{Digest as _, Sha256};

    use super::*;

    /// Returns messages with `lengths`, which differ in every byte.
    fn build_messages(lengths: impl IntoIterator<Item = usize>) -> Vec<Vec<u8>> {
        let build_message =
            |(index, length)| Vec::from_iter((0..length).map(|offset: usize| (offset * 131 + index * 29) as u8));
        lengths.into_iter().enumerate().map(build_message).collect()
    }

    /// Compares the digests of messages with `lengths` with those of `sha2`.
    fn check_lengths(lengths: impl IntoIterator<Item = usize>) {
        let Some(extensions) = ShaExtensions::detect_support() else { return };
        let (messages, mut bytes) = (build_messages(lengths), Vec::new());
        for message in &messages {
            bytes.extend_from_slice(message);
            append_padding(&mut bytes, message.len());
        }
        let lengths = Vec::from_iter(messages.iter().map(|message| message.len() as u32));
        let expected = Vec::from_iter(messages.iter().map(|message| Digest::from(Sha256::digest(message))));
        assert_eq!(extensions.hash_padded_messages(bytes.as_chunks().0, &lengths), expected);
    }

    #[test]
    fn support_is_detected() {
        assert_eq!(ShaExtensions::detect_support().is_some(), is_x86_feature_detected!("sha"));
    }

    #[test]
    fn digests_are_those_of_sha2_for_every_length_and_number_of_messages() {
        for length in 0..=260 {
            (0..=7).for_each(|message_count| check_lengths(vec![length; message_count]));
        }
    }

    #[test]
    fn digests_are_those_of_sha2_for_every_number_of_nodes_and_every_last_byte_in_every_lane() {
        let Some(extensions) = ShaExtensions::detect_support() else { return };
        for (node_count, prefix) in (0..=10).chain([3 * 256]).zip([0, 7, 0x80, 0xff].into_iter().cycle()) {
            let pairs = build_messages(vec![64; node_count]);
            let nodes = Vec::from_iter(pairs.iter().map(|pair| [0, 1].map(|side| &pair.as_chunks().0[side])));
            let expected = pairs.iter().map(|pair| Digest::from(Sha256::digest([&[prefix], &pair[..]].concat())));
            assert_eq!(extensions.hash_nodes(prefix, &nodes), Vec::from_iter(expected), "{node_count} nodes");
        }
    }

    #[test]
    fn digests_are_those_of_sha2_for_adjacent_messages_of_different_lengths() {
        check_lengths(0..=400);
        // The padding needs a further block from 56 bytes on.
        let lengths = [0, 55, 56, 63, 64, 119, 120, 10_000];
        for index in 0..lengths.len().pow(3) {
            check_lengths([index % 8, index / 8 % 8, index / 64].map(|digit| lengths[digit]));
        }
    }
}
