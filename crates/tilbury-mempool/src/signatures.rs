//! Verification of many transaction signatures, with the quickest library for the CPU.
//!
//! Both libraries apply the ZIP-215 rules. `journal/signature-verification.md` has the measurements.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::BatchVerifier;
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use tilbury_types::{BatchEntry, Domain, verify_signatures};

/// Number of signatures below which the vector lanes are too empty to gain anything.
const MIN_VECTOR_COUNT: usize = 12;

/// The vector library verifies `length(namespace) || namespace || message`, and a transaction's signed bytes are
/// `domain || id`. They are equal if the namespace is this many bytes of the ID.
const NAMESPACE_LENGTH: usize = Domain::Authorization as usize;

/// Returns whether the signatures of all `entries` are valid.
///
/// Only the reference library rejects, so a defect of the vector library cannot make a valid block invalid on some CPUs.
pub fn are_signatures_valid(entries: &[&BatchEntry]) -> bool {
    let is_vectorized = entries.len() >= MIN_VECTOR_COUNT && has_vector_unit();
    verify_or_confirm(entries, |entries| is_vectorized && verify_with_vector_library(entries))
}

/// Returns true if `verify_quickly` does, and otherwise the verdict of the reference library.
fn verify_or_confirm(entries: &[&BatchEntry], verify_quickly: impl FnOnce(&[&BatchEntry]) -> bool) -> bool {
    verify_quickly(entries) || verify_signatures(entries.iter().copied(), rand::rng()).is_ok()
}

fn has_vector_unit() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512vl");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// Returns the unconfirmed verdict of the vector library on `entries`, which must not be empty. It is public for
/// differential tests.
///
/// The library decompresses eight points at once, which is most of the cost of a signature.
pub fn verify_with_vector_library(entries: &[&BatchEntry]) -> bool {
    let mut items = Vec::with_capacity(entries.len());
    for entry in entries {
        for (key, signature) in entry.iterate_signatures() {
            let decoded = (VerifyingKey::decode(Copying(&key.0)), Signature::decode(Copying(&signature.0)));
            let (Ok(public_key), Ok(signature)) = decoded else { return false };
            items.push((public_key, signature, entry.get_id().0));
        }
    }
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
    use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};
    use curve25519_dalek::scalar::Scalar;
    use sha2::{Digest, Sha512};
    use tilbury_types::fixtures::derive_account_key;
    use tilbury_types::{Action, Address, Authorization, ChainId, Ed25519Signature, StakingAction, Transaction};

    use super::*;

    /// Returns one valid transaction for each of `sender_count` senders.
    fn build_entries(sender_count: usize) -> Vec<BatchEntry> {
        let action = Action::Staking(StakingAction::Withdraw);
        let sign_transaction =
            |index| Transaction::sign(&ChainId::ZERO, &derive_account_key(index), 0, 0, action.clone());
        (0..sender_count).map(|index| BatchEntry::new(&ChainId::ZERO, sign_transaction(index)).unwrap()).collect()
    }

    #[test]
    fn reference_library_overrules_a_false_rejection() {
        let entries = build_entries(2);
        assert!(verify_or_confirm(&[&entries[0], &entries[1]], |_| false));
        let mut transaction = entries[0].to_transaction();
        transaction.body.salt += 1;
        assert!(!verify_or_confirm(&[&BatchEntry::new(&ChainId::ZERO, transaction).unwrap()], |_| false));
    }

    #[test]
    fn libraries_agree_on_keys_and_commitments_with_a_torsion_component() {
        let valid = build_entries(13);
        let scalars = [Scalar::ZERO, -Scalar::ONE, Scalar::from_bytes_mod_order([7; 32])];
        for (index, (secret, nonce)) in
            (0..64 * 9).map(|index| (scalars[index % 3], scalars[index / 3 % 3])).enumerate()
        {
            let sender = (ED25519_BASEPOINT_POINT * secret + EIGHT_TORSION[index / 9 % 8]).compress().0;
            let commitment = (ED25519_BASEPOINT_POINT * nonce + EIGHT_TORSION[index / 72]).compress().0;
            let mut body = valid[0].to_transaction().body;
            body.sender = Address(sender);
            let message = body.compute_id(&ChainId::ZERO).to_message();
            let digest: [u8; 64] = Sha512::digest([&commitment[..], &sender, &message].concat()).into();
            let scalar = nonce + Scalar::from_bytes_mod_order_wide(&digest) * secret;
            let verify_with_scalar = |scalar: Scalar| {
                verify_among_valid(&valid, sender, [commitment, scalar.to_bytes()].concat().try_into().unwrap())
            };
            assert_eq!([scalar, scalar + Scalar::ONE].map(verify_with_scalar), [true, false], "case {index}");
        }
    }

    /// Returns the verdict on one transaction with `sender` and `signature` among `valid` ones, after asserting that
    /// both libraries give it.
    fn verify_among_valid(valid: &[BatchEntry], sender: [u8; 32], signature: [u8; 64]) -> bool {
        let mut transaction = valid[0].to_transaction();
        (transaction.body.sender, transaction.authorization) =
            (Address(sender), Authorization::Ed25519(Ed25519Signature(signature)));
        let replacement = BatchEntry::new(&ChainId::ZERO, transaction).unwrap();
        let is_valid = replacement.verify_signature().is_ok();
        let mut entries: Vec<_> = valid.iter().collect();
        entries[usize::from(signature[1]) % valid.len()] = &replacement;
        assert_eq!(verify_with_vector_library(&entries), is_valid, "sender {sender:?}, signature {signature:?}");
        assert_eq!(verify_signatures(entries, rand::rng()).is_ok(), is_valid);
        is_valid
    }

    #[test]
    fn libraries_agree_on_every_changed_byte() {
        let valid = build_entries(17);
        let sender = valid[0].get_sender().0;
        let signature = valid[0].iterate_signatures().next().unwrap().1.0;
        assert!(verify_among_valid(&valid, sender, signature));
        for index in 0..96 {
            let mut bytes = [&sender[..], &signature].concat();
            bytes[index] ^= 1 << (index % 8);
            assert!(!verify_among_valid(&valid, bytes[..32].try_into().unwrap(), bytes[32..].try_into().unwrap()));
        }
    }

    #[test]
    fn libraries_agree_on_small_order_and_non_canonical_points() {
        let valid = build_entries(13);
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
