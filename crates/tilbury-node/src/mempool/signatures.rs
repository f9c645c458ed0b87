//! Verification of many transaction signatures, with the quickest library for the CPU.
//!
//! Both libraries apply the ZIP-215 rules. `journal/signature-verification.md` has the measurements.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::BatchVerifier;
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use tilbury_types::{Authorization, BatchEntry, Domain, verify_signatures};

/// Number of signatures below which the vector lanes are too empty to gain anything.
const MIN_VECTOR_COUNT: usize = 12;

/// The vector library verifies `length(namespace) || namespace || message`, and a transaction's signed bytes are
/// `domain || id`. They are equal if the namespace is this many bytes of the ID.
const NAMESPACE_LENGTH: usize = Domain::Authorization as usize;

/// Returns whether the signatures of all `entries` are valid.
pub(super) fn are_signatures_valid<'a>(entries: impl IntoIterator<Item = &'a BatchEntry>) -> bool {
    let entries: Vec<&BatchEntry> = entries.into_iter().collect();
    if entries.len() >= MIN_VECTOR_COUNT && has_vector_unit() {
        verify_with_vector_library(&entries)
    } else {
        verify_signatures(entries, rand::rng()).is_ok()
    }
}

fn has_vector_unit() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512vl");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// Decompresses eight points at once, which is most of the cost of a signature. `entries` must not be empty.
fn verify_with_vector_library(entries: &[&BatchEntry]) -> bool {
    let decode_entry = |entry: &&BatchEntry| {
        let transaction = entry.get_transaction();
        let Authorization::Ed25519(signature) = &transaction.authorization;
        let public_key = VerifyingKey::decode(Copying(&transaction.body.sender.0)).ok()?;
        Some((public_key, Signature::decode(Copying(&signature.0)).ok()?, entry.get_id().0))
    };
    let Some(items) = entries.iter().map(decode_entry).collect::<Option<Vec<_>>>() else { return false };
    VerifyingKey::verify_batch(
        &mut rand::rng(),
        &items,
        |_, (public_key, signature, id)| {
            let (namespace, message) = id.split_at(NAMESPACE_LENGTH);
            commonware_cryptography::BatchEntry { public_key, signature, namespace, message }
        },
        &commonware_parallel::Sequential,
    )
}

#[cfg(test)]
mod tests {
    use tilbury_types::{Address, ChainId, Ed25519Signature};

    use super::*;
    use crate::mempool::fixtures::build_entries;

    /// Returns the verdict on one transaction with `sender` and `signature` among `valid` ones, after asserting that both libraries give it.
    fn verify_among_valid(valid: &[BatchEntry], sender: [u8; 32], signature: [u8; 64]) -> bool {
        let mut transaction = valid[0].get_transaction().clone();
        (transaction.body.sender, transaction.authorization) =
            (Address(sender), Authorization::Ed25519(Ed25519Signature(signature)));
        let replacement = BatchEntry::new(&ChainId::ZERO, transaction).unwrap();
        let is_valid = replacement.verify_signature().is_ok();
        let mut entries: Vec<_> = valid.iter().collect();
        entries[usize::from(signature[1]) % valid.len()] = &replacement;
        assert_eq!(verify_with_vector_library(&entries), is_valid, "sender {sender:?}, signature {signature:?}");
        is_valid
    }

    #[test]
    fn libraries_agree_on_every_changed_byte() {
        let valid: Vec<_> = (0..17).flat_map(|sender_index| build_entries(sender_index, 0..1)).collect();
        let sender = valid[0].get_transaction().body.sender.0;
        let Authorization::Ed25519(Ed25519Signature(signature)) = valid[0].get_transaction().authorization;
        assert!(verify_among_valid(&valid, sender, signature));
        for index in 0..96 {
            let mut bytes = [&sender[..], &signature].concat();
            bytes[index] ^= 1 << (index % 8);
            assert!(!verify_among_valid(&valid, bytes[..32].try_into().unwrap(), bytes[32..].try_into().unwrap()));
        }
    }

    #[test]
    fn libraries_agree_on_small_order_and_non_canonical_points() {
        let valid = build_entries(0, 0..13);
        let encode_point = |first: u8, middle: u8, last: u8| [&[first][..], &[middle; 30], &[last]].concat();
        // y = 0, 1, p - 1, p and p + 1, each with both signs.
        let points: Vec<_> = [(0, 0, 0), (1, 0, 0), (0xec, 0xff, 0x7f), (0xed, 0xff, 0x7f), (0xee, 0xff, 0x7f)]
            .into_iter()
            .flat_map(|(first, middle, last)| {
                [encode_point(first, middle, last), encode_point(first, middle, last | 0x80)]
            })
            .collect();
        let group_order = hex::decode("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010").unwrap();
        for (sender, commitment) in points.iter().flat_map(|sender| points.iter().map(move |point| (sender, point))) {
            let verify_with_scalar = |scalar: &[u8]| {
                verify_among_valid(
                    &valid,
                    sender[..].try_into().unwrap(),
                    [commitment, scalar].concat().try_into().unwrap(),
                )
            };
            assert_eq!((verify_with_scalar(&[0; 32]), verify_with_scalar(&group_order)), (true, false));
        }
    }
}
