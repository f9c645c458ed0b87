//! SHA-256 of independent messages, interleaved on the SHA extensions of x86-64.
//!
//! Each instruction of one message waits for the previous one, so a single message uses half of the SHA unit. A node
//! hashes about 30 blocks per transfer, nearly all of them in lists of messages. Libraries interleave only messages of 64
//! or 72 bytes, or need AVX-512. See `journal/ledger-scaling.md`.

#[cfg(target_arch = "x86_64")]
mod sha_ni;

/// Passes the digest of each of `messages` to `push_digest`, in order. Adjacent messages of similar length are fastest.
///
/// Returns `false` and hashes nothing if the CPU lacks the SHA extensions of x86-64.
#[inline]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables, reason = "no other CPU has a kernel"))]
pub fn hash_interleaved<M: AsRef<[u8]>>(messages: &[M], push_digest: impl FnMut([u8; 32])) -> bool {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("sha") && is_x86_feature_detected!("sse4.1") {
        // SAFETY: the CPU has the target features of the function, which has no other precondition.
        #[allow(
            unsafe_code,
            reason = "Rust has no safe call of a function with target features that are detected at run time"
        )]
        unsafe {
            sha_ni::hash_messages(messages, push_digest);
        }
        return true;
    }
    false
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
    use sha2::{Digest, Sha256};

    use super::*;

    /// Compares the digests of messages with `lengths`, which differ in every byte, with those of `sha2`.
    fn check_lengths(lengths: impl IntoIterator<Item = usize>) {
        let build_message =
            |(index, length)| Vec::from_iter((0..length).map(|offset: usize| (offset * 131 + index * 29) as u8));
        let messages: Vec<Vec<u8>> = lengths.into_iter().enumerate().map(build_message).collect();
        let mut digests = Vec::new();
        let is_supported = hash_interleaved(&messages, |digest| digests.push(digest));
        assert_eq!(is_supported, is_x86_feature_detected!("sha"));
        let expected =
            messages.iter().filter(|_| is_supported).map(|message| <[u8; 32]>::from(Sha256::digest(message)));
        assert_eq!(digests, Vec::from_iter(expected));
    }

    #[test]
    fn digests_are_those_of_sha2_for_every_length_and_number_of_messages() {
        for length in 0..=260 {
            (0..=7).for_each(|message_count| check_lengths(vec![length; message_count]));
        }
    }

    #[test]
    fn digests_are_those_of_sha2_for_every_last_byte_of_a_node_in_every_lane() {
        check_lengths([65; 3 * 256]);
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
