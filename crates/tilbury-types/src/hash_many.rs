//! SHA-256 of many independent messages.
//!
//! With the feature `vector-hashing`, a CPU that has AVX-512 hashes 16 messages of equal length at once, and another
//! one with the SHA extensions of x86-64 interleaves three. The choice is made at run time, and the digests are the same.
//! Verifiers on terminals do not enable the feature.

use alloc::vec::Vec;
use core::sync::atomic::{AtomicBool, Ordering};

use crate::{Domain, Hash};

/// Number of fixed-size messages that are built at once. They stay in the first-level cache.
const FIXED_GROUP_LENGTH: usize = 128;

static IS_VECTOR_HASHING_ALLOWED: AtomicBool = AtomicBool::new(true);

/// Makes the process hash as a CPU without AVX-512 does if `is_allowed` is false. It is for measurements.
pub fn allow_vector_hashing(is_allowed: bool) {
    IS_VECTOR_HASHING_ALLOWED.store(is_allowed, Ordering::Relaxed);
}

/// Appends the digest of each of `messages` to `hashes`.
#[cfg(feature = "vector-hashing")]
fn hash_messages<M: AsRef<[u8]> + Sync>(messages: &[M], hashes: &mut Vec<Hash>) {
    use commonware_cryptography::{Hasher, Sha256};
    if IS_VECTOR_HASHING_ALLOWED.load(Ordering::Relaxed) && tilbury_sha256::has_avx_512() {
        let digests = Sha256::hash_many(messages, &commonware_parallel::Sequential);
        hashes.extend(digests.iter().map(|digest| Hash(digest.0)));
    } else if !tilbury_sha256::hash_interleaved(messages, |digest| hashes.push(Hash(digest))) {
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

/// Messages of any lengths that are hashed together.
#[derive(Debug)]
pub struct MessageList {
    bytes: Vec<u8>,
    /// The length, the index and the offset of each message.
    messages: Vec<(u32, u32, u32)>,
}

impl MessageList {
    /// Returns an empty list with room for `message_count` short messages.
    pub fn with_capacity(message_count: usize) -> Self {
        Self { bytes: Vec::with_capacity(160 * message_count), messages: Vec::with_capacity(message_count) }
    }

    /// Adds the message that consists of `domain` and of the bytes that `write_content` appends.
    #[inline]
    pub fn push_message(&mut self, domain: Domain, write_content: impl FnOnce(&mut Vec<u8>)) {
        let offset = self.bytes.len();
        self.bytes.push(domain as u8);
        write_content(&mut self.bytes);
        self.messages.push(((self.bytes.len() - offset) as u32, self.messages.len() as u32, offset as u32));
    }

    /// Returns the digest of each message, in the order in which they were added.
    pub fn compute_hashes(mut self) -> Vec<Hash> {
        self.messages.sort_unstable_by_key(|(length, ..)| *length);
        let get_message = |(length, _, offset): &(u32, u32, u32)| &self.bytes[*offset as usize..][..*length as usize];
        let mut sorted_hashes = Vec::with_capacity(self.messages.len());
        hash_messages(&self.messages.iter().map(get_message).collect::<Vec<_>>(), &mut sorted_hashes);
        let mut hashes = alloc::vec![Hash::ZERO; sorted_hashes.len()];
        self.messages.iter().zip(sorted_hashes).for_each(|((_, index, _), hash)| hashes[*index as usize] = hash);
        hashes
    }
}
