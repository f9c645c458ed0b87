//! SHA-256 of many independent messages.
//!
//! With the feature `vector-hashing`, a CPU that has AVX-512 hashes 16 messages of equal length at once, and another
//! one with the SHA extensions of x86-64 interleaves several. The choice is made at run time, and the digests are the same.
//! Verifiers on terminals do not enable the feature.

use alloc::vec::Vec;
use core::sync::atomic::{AtomicBool, Ordering};

#[cfg(feature = "vector-hashing")]
use tilbury_sha256::{BLOCK_SIZE, ShaExtensions, append_padding, count_blocks};

use crate::{Domain, Hash};

/// Number of fixed-size messages that are built at once. They stay in the first-level cache.
const FIXED_GROUP_LENGTH: usize = 128;
/// The size of a usual message of a [`MessageList`] with its padding.
const USUAL_MESSAGE_SIZE: usize = 192;

static IS_VECTOR_HASHING_ALLOWED: AtomicBool = AtomicBool::new(true);

/// Makes the process hash as a CPU without AVX-512 does if `is_allowed` is false. It is for measurements.
pub fn allow_vector_hashing(is_allowed: bool) {
    IS_VECTOR_HASHING_ALLOWED.store(is_allowed, Ordering::Relaxed);
}

#[cfg(feature = "vector-hashing")]
fn uses_avx_512() -> bool {
    IS_VECTOR_HASHING_ALLOWED.load(Ordering::Relaxed) && tilbury_sha256::has_avx_512()
}

/// Returns the SHA extensions if they are the fastest way to hash. They take other inputs than [`hash_messages`].
#[cfg(feature = "vector-hashing")]
fn choose_extensions() -> Option<ShaExtensions> {
    ShaExtensions::detect_support().filter(|_| !uses_avx_512())
}

/// Appends the digest of each of `messages` to `hashes`.
#[cfg(feature = "vector-hashing")]
fn hash_messages<M: AsRef<[u8]> + Sync>(messages: &[M], hashes: &mut Vec<Hash>) {
    use commonware_cryptography::{Hasher, Sha256};
    if uses_avx_512() {
        let digests = Sha256::hash_many(messages, &commonware_parallel::Sequential);
        hashes.extend(digests.iter().map(|digest| Hash(digest.0)));
    } else {
        hashes.extend(messages.iter().map(|message| Hash(Sha256::hash(&[message.as_ref()]).0)));
    }
}

#[cfg(not(feature = "vector-hashing"))]
fn hash_messages<M: AsRef<[u8]> + Sync>(messages: &[M], hashes: &mut Vec<Hash>) {
    use sha2::{Digest, Sha256};
    hashes.extend(messages.iter().map(|message| Hash(Sha256::digest(message).into())));
}

/// Returns `SHA-256(domain || input)` for each of `inputs`, which have `LENGTH - 1` bytes each.
///
/// # Panics
/// Panics if an input has another length.
#[inline]
pub fn hash_fixed_messages<const LENGTH: usize>(
    domain: Domain,
    inputs: impl Iterator<Item = impl AsRef<[u8]>>,
) -> Vec<Hash> {
    let mut hashes = Vec::with_capacity(inputs.size_hint().0);
    #[cfg(feature = "vector-hashing")]
    if let Some(extensions) = choose_extensions() {
        let group_length = hashes.capacity().clamp(1, FIXED_GROUP_LENGTH);
        let lengths = [LENGTH as u32; FIXED_GROUP_LENGTH];
        // Every group has the same domains and paddings, so they are written once.
        let mut template = alloc::vec![domain as u8; LENGTH];
        append_padding(&mut template, LENGTH);
        let mut bytes = template.repeat(group_length);
        let mut inputs = inputs.peekable();
        while inputs.peek().is_some() {
            let messages = bytes.chunks_exact_mut(count_blocks(LENGTH) * BLOCK_SIZE).zip(&mut inputs);
            let count = messages.map(|(message, input)| message[1..LENGTH].copy_from_slice(input.as_ref())).count();
            hashes
                .extend(extensions.hash_padded_messages(bytes.as_chunks().0, &lengths[..count]).into_iter().map(Hash));
        }
        return hashes;
    }
    let mut group = arrayvec::ArrayVec::<[u8; LENGTH], FIXED_GROUP_LENGTH>::new();
    inputs.for_each(|input| {
        // Building the message on the stack and copying it would stall store forwarding.
        group.push([domain as u8; LENGTH]);
        group.last_mut().expect("a message was added")[1..].copy_from_slice(input.as_ref());
        if group.is_full() {
            hash_messages(&group, &mut hashes);
            group.clear();
        }
    });
    if !group.is_empty() {
        hash_messages(&group, &mut hashes);
    }
    hashes
}

/// Returns `SHA-256(domain || left || right)` for each `[left, right]` of `pairs`: the nodes of a Merkle tree.
#[inline]
pub fn hash_pairs<'a>(domain: Domain, pairs: impl Iterator<Item = [&'a Hash; 2]>) -> Vec<Hash> {
    #[cfg(feature = "vector-hashing")]
    if let Some(extensions) = choose_extensions() {
        let nodes = Vec::from_iter(pairs.map(|[left, right]| [&left.0, &right.0]));
        return extensions.hash_nodes(domain as u8, &nodes).into_iter().map(Hash).collect();
    }
    hash_fixed_messages::<65>(domain, pairs.map(|[left, right]| Hash::join_pair(&[*left, *right])))
}

/// Messages of any lengths that are hashed together.
#[derive(Debug)]
pub struct MessageList {
    bytes: Vec<u8>,
    lengths: Vec<u32>,
    /// If there are extensions, each message in `bytes` has its padding.
    #[cfg(feature = "vector-hashing")]
    extensions: Option<ShaExtensions>,
}

impl MessageList {
    /// Returns an empty list with room for `message_count` short messages.
    pub fn with_capacity(message_count: usize) -> Self {
        Self {
            // Appending a padding takes more room for a moment.
            bytes: Vec::with_capacity(USUAL_MESSAGE_SIZE * (message_count + 1)),
            lengths: Vec::with_capacity(message_count),
            #[cfg(feature = "vector-hashing")]
            extensions: choose_extensions(),
        }
    }

    /// Adds the message that consists of `domain` and of the bytes that `write_content` appends.
    #[inline]
    pub fn push_message(&mut self, domain: Domain, write_content: impl FnOnce(&mut Vec<u8>)) {
        let offset = self.bytes.len();
        self.bytes.push(domain as u8);
        write_content(&mut self.bytes);
        let length = self.bytes.len() - offset;
        self.lengths.push(length as u32);
        #[cfg(feature = "vector-hashing")]
        if self.extensions.is_some() {
            append_padding(&mut self.bytes, length);
        }
    }

    /// Returns the digest of each message, in the order in which they were added.
    pub fn compute_hashes(self) -> Vec<Hash> {
        #[cfg(feature = "vector-hashing")]
        if let Some(extensions) = self.extensions {
            let digests = extensions.hash_padded_messages(self.bytes.as_chunks().0, &self.lengths);
            return digests.into_iter().map(Hash).collect();
        }
        let mut remainder = &self.bytes[..];
        let take_message = |length: &u32| remainder.split_off(..*length as usize).expect("bytes has every message");
        let mut messages = Vec::from_iter(self.lengths.iter().map(take_message).enumerate());
        // Only messages of equal length are hashed at once.
        messages.sort_unstable_by_key(|(_, message)| message.len());
        let mut sorted_hashes = Vec::with_capacity(messages.len());
        hash_messages(&Vec::from_iter(messages.iter().map(|(_, message)| *message)), &mut sorted_hashes);
        let mut hashes = alloc::vec![Hash::ZERO; sorted_hashes.len()];
        messages.iter().zip(sorted_hashes).for_each(|((index, _), hash)| hashes[*index] = hash);
        hashes
    }
}
