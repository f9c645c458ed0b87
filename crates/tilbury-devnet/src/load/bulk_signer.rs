//! Ed25519 signatures at a fifth of the usual cost, for keys that protect nothing.
//!
//! The nonces of one call are consecutive, so each nonce point costs one addition instead of a multiplication. The
//! signatures are valid and cost a verifier as much as any, but **two of them reveal their key**.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};
use tilbury_types::{Address, Ed25519Signature};

/// A key as RFC 8032 derives it from a seed.
#[derive(Clone, Copy)]
pub(super) struct ExpandedKey {
    scalar: Scalar,
    pub(super) address: Address,
}

impl ExpandedKey {
    pub(super) fn new(key: &tilbury_types::Ed25519SecretKey) -> Self {
        let digest: [u8; 64] = Sha512::digest(key.to_seed()).into();
        let scalar = Scalar::from_bytes_mod_order(clamp_integer(*digest.first_chunk().expect("32 is below 64")));
        Self { scalar, address: key.get_address() }
    }
}

/// Signs each message with its key.
pub(super) fn sign_messages(items: &[(ExpandedKey, impl AsRef<[u8]>)]) -> Vec<Ed25519Signature> {
    let first_nonce = Scalar::from_bytes_mod_order(rand::random());
    let points =
        std::iter::successors(Some(EdwardsPoint::mul_base(&first_nonce)), |it| Some(it + ED25519_BASEPOINT_POINT));
    let points = EdwardsPoint::compress_batch_alloc(&Vec::from_iter(points.take(items.len())));
    let nonces = std::iter::successors(Some(first_nonce), |nonce| Some(nonce + Scalar::ONE));
    let mut signatures = vec![Ed25519Signature([0; 64]); items.len()];
    for (((key, message), signature), (point, nonce)) in
        items.iter().zip(&mut signatures).zip(points.iter().zip(nonces))
    {
        let digest = Sha512::new().chain_update(point.0).chain_update(key.address.0).chain_update(message).finalize();
        let response = nonce + Scalar::from_bytes_mod_order_wide(&digest.into()) * key.scalar;
        signature.0[..32].copy_from_slice(&point.0);
        signature.0[32..].copy_from_slice(response.as_bytes());
    }
    signatures
}

#[cfg(test)]
mod tests {
    use tilbury_ledger::fixture::derive_account_key;

    use super::*;

    #[test]
    fn signatures_are_valid_and_have_distinct_nonces() {
        let items = [0, 0, 7].map(|index| (ExpandedKey::new(&derive_account_key(index)), [index as u8; 33]));
        let signatures = sign_messages(&items);
        assert!(items.iter().zip(&signatures).all(|((key, message), it)| it.is_valid(&key.address.0, message)));
        assert_ne!(signatures[0], signatures[1]);
    }
}
