//! Input: one record per transaction, which chooses its key, its commitment and a change to its signature.
//!
//! Single verification, the reference library's batch verification and the vector library must give one verdict.

#![no_main]

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};
use tilbury_mempool::verify_with_vector_library;
use tilbury_types::{
    Action, Address, Authorization, BatchEntry, ChainId, Ed25519Signature, StakingAction, Transaction, TransactionBody,
    verify_signatures,
};

/// More than two groups of the vector library's eight lanes.
const MAX_ENTRY_COUNT: usize = 20;

/// Returns a scalar, and its point plus a torsion point. The values 0, 1 and -1 are likely.
fn build_point(scalar_byte: u8, torsion_byte: u8) -> (Scalar, [u8; 32]) {
    let scalar = match scalar_byte {
        0..=2 => Scalar::from(scalar_byte) - Scalar::ONE,
        _ => Scalar::from_bytes_mod_order([scalar_byte; 32]),
    };
    let mut encoding = (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[usize::from(torsion_byte % 8)]).compress().0;
    // The non-canonical encodings that ZIP-215 accepts: y + p for y = 0 or 1, and the sign of x = 0.
    if torsion_byte & 8 != 0 && encoding[0] < 2 && encoding[1..31] == [0; 30] && encoding[31] & 0x7f == 0 {
        encoding[1..31].fill(0xff);
        (encoding[0], encoding[31]) = (encoding[0] + 0xed, encoding[31] | 0x7f);
    }
    encoding[31] ^= torsion_byte & 0x80;
    (scalar, encoding)
}

/// The signature is valid unless a sign was changed, or `change_index` selects a byte of it and `change` is not zero.
fn build_entry(record: &[u8; 6]) -> BatchEntry {
    let [secret_byte, key_torsion, nonce_byte, commitment_torsion, change_index, change] = *record;
    let ((secret, sender), (nonce, commitment)) =
        (build_point(secret_byte, key_torsion), build_point(nonce_byte, commitment_torsion));
    let (chain_prefix, action) = (ChainId::ZERO.get_prefix(), Action::Staking(StakingAction::Withdraw));
    let body = TransactionBody {
        chain_prefix,
        sender: Address(sender),
        salt: change.into(),
        valid_until_ms: 0,
        offline_max_fee: None,
        action,
    };
    let message = body.compute_id(&ChainId::ZERO).to_message();
    let challenge =
        Scalar::from_bytes_mod_order_wide(&Sha512::digest([&commitment[..], &sender, &message].concat()).into());
    let mut signature = [commitment, (nonce + challenge * secret).to_bytes()].concat();
    signature.get_mut(usize::from(change_index)).into_iter().for_each(|byte| *byte ^= change);
    let authorization = Authorization::Ed25519(Ed25519Signature(signature.try_into().unwrap()));
    BatchEntry::new(&ChainId::ZERO, Transaction { body, authorization }).unwrap()
}

fn assert_verdict(entries: &[&BatchEntry], expected: bool) {
    if !entries.is_empty() {
        assert_eq!(verify_signatures(entries.iter().copied(), rand::rng()).is_ok(), expected);
        assert_eq!(verify_with_vector_library(entries), expected);
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let entries: Vec<_> = input.as_chunks().0.iter().take(MAX_ENTRY_COUNT).map(build_entry).collect();
    let (mut group, invalid): (Vec<_>, Vec<_>) = entries.iter().partition(|entry| entry.verify_signature().is_ok());
    assert_verdict(&group, true);
    // One invalid signature alone must fail a group, at any position.
    if let Some(entry) = invalid.first() {
        group.insert(input.len() % (group.len() + 1), entry);
        assert_verdict(&group, false);
    }
});
