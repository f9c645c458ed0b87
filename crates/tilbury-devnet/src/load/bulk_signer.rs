//! Ed25519 signatures at a fifth of the usual cost, for keys that protect nothing.
//!
//! The nonces of one call are consecutive, so each nonce point costs one addition instead of a multiplication. The
//! signatures are valid and cost a verifier as much as any, but **two of them reveal their key**.

use curve25519_dalek::Scalar;
use sha2::{Digest, Sha512};
use tilbury_types::Ed25519Signature;

use crate::accounts::{AccountKey, list_consecutive_points};

/// Signs each message with its key.
pub(super) fn sign_messages(items: &[(AccountKey, impl AsRef<[u8]>)]) -> Vec<Ed25519Signature> {
    let first_nonce = Scalar::from_bytes_mod_order(rand::random());
    let points = list_consecutive_points(&first_nonce, items.len());
    let nonces = std::iter::successors(Some(first_nonce), |nonce| Some(nonce + Scalar::ONE));
    let mut signatures = vec![Ed25519Signature([0; 64]); items.len()];
    for (((key, message), signature), (point, nonce)) in items.iter().zip(&mut signatures).zip(points.zip(nonces)) {
        let digest = Sha512::new().chain_update(point).chain_update(key.address.0).chain_update(message).finalize();
        let response = nonce + Scalar::from_bytes_mod_order_wide(&digest.into()) * key.scalar;
        signature.0[..32].copy_from_slice(&point);
        signature.0[32..].copy_from_slice(response.as_bytes());
    }
    signatures
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signatures_are_valid_and_have_distinct_nonces() {
        let items = [0, 0, u32::MAX].map(|index| (AccountKey::derive(index), [index as u8; 33]));
        let signatures = sign_messages(&items);
        assert!(items.iter().zip(&signatures).all(|((key, message), it)| it.is_valid(&key.address.0, message)));
        assert_ne!(signatures[0], signatures[1]);
    }
}
