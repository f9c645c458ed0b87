use proptest::prelude::*;
use tilbury_types::*;

use crate::{CHAIN_ID, build_seeded_config};

fn sign_action(sender_index: usize, action: Action) -> Transaction {
    Transaction::sign(&CHAIN_ID, &fixtures::derive_account_key(sender_index), 0, 1_000_000, action)
}

fn sign_transfer(sender_index: usize, lane: u16) -> Transaction {
    let (recipient, reference) = (Address([1; 32]), Reference::None);
    let transfer = Transfer { recipient, lane: Lane(lane), asset: AssetId(0), amount: Amount(5), reference };
    sign_action(sender_index, Action::Transfer(transfer))
}

fn build_entry(transaction: Transaction) -> BatchEntry {
    BatchEntry::new(&CHAIN_ID, transaction).unwrap()
}

#[test]
fn rejects_transaction_of_another_chain() {
    let transaction = sign_transfer(0, 0);
    assert_eq!(BatchEntry::new(&ChainId([8; 32]), transaction.clone()), Err(TransactionError::ForeignChain([7; 4])));
    let mut same_prefix_id = CHAIN_ID;
    same_prefix_id.0[31] ^= 1;
    let entry = BatchEntry::new(&same_prefix_id, transaction).unwrap();
    assert_eq!(entry.verify_signature(), Err(TransactionError::InvalidSignature));
}

#[test]
fn limits_lane_address_length_and_size() {
    assert_eq!(sign_transfer(0, 255).body.check_structure(&CHAIN_ID), Ok(()));
    assert_eq!(sign_transfer(0, 256).body.check_structure(&CHAIN_ID), Err(TransactionError::InvalidLane(Lane(256))));
    let sign_registration = |address_length| {
        let mut registration = fixtures::build_genesis_validator(0, Stake(1)).registration;
        registration.endpoint.address = "a".repeat(address_length);
        sign_action(0, Action::Staking(StakingAction::Register(Box::new(registration))))
    };
    assert!(build_entry(sign_registration(255)).verify_signature().is_ok());
    assert!(encode(&sign_registration(255)).len() <= MAX_TRANSACTION_SIZE);
    assert_eq!(sign_registration(256).body.check_structure(&CHAIN_ID), Err(TransactionError::AddressTooLong(256)));
}

#[test]
fn includes_both_ends_of_the_validity_window() {
    let body = sign_transfer(0, 0).body;
    let valid_until_ms = 1_000_000;
    assert_eq!([700_000, 1_000_000].map(|time_ms| body.check_window(time_ms)), [Ok(()); 2]);
    assert_eq!(body.check_window(1_000_001), Err(TransactionError::Expired { valid_until_ms, time_ms: 1_000_001 }));
    assert_eq!(body.check_window(699_999), Err(TransactionError::ValidityTooLong { valid_until_ms, time_ms: 699_999 }));
}

#[test]
fn batch_digest_covers_signatures_and_transaction_id_does_not() {
    let transaction = sign_transfer(0, 0);
    let unsigned = Transaction { authorization: Authorization::Ed25519(Ed25519Signature::ZERO), ..transaction.clone() };
    let [batch, unsigned_batch] = [transaction, unsigned].map(|signed| Batch::new(vec![build_entry(signed)]).unwrap());
    assert_eq!(batch.get_entries()[0].get_id(), unsigned_batch.get_entries()[0].get_id());
    assert_ne!(batch.get_digest(), unsigned_batch.get_digest());
    assert_eq!(Batch::decode(&CHAIN_ID, batch.as_bytes().to_vec()), Ok(batch));
}

#[test]
fn limits_batch_size() {
    assert_eq!(Batch::decode(&CHAIN_ID, vec![0; 4]), Err(BatchError::TransactionCount(0)));
    assert_eq!(Batch::new(vec![build_entry(sign_transfer(0, 0)); 2049]), Err(BatchError::TransactionCount(2049)));
    assert_eq!(Batch::decode(&CHAIN_ID, vec![0; MAX_BATCH_SIZE + 1]), Err(BatchError::TooLarge(MAX_BATCH_SIZE + 1)));
}

#[test]
fn accepts_small_order_points_singly_and_in_batches() {
    let encode_y = |low_byte: u8, middle_byte: u8, high_byte: u8| {
        let mut bytes = [middle_byte; 32];
        (bytes[0], bytes[31]) = (low_byte, high_byte);
        bytes
    };
    // The identity, points of order 2 and 4, and the non-canonical encodings y = p + 1 and x = -0 of the identity.
    let points =
        [encode_y(1, 0, 0), encode_y(0xec, 0xff, 0x7f), [0; 32], encode_y(0xee, 0xff, 0x7f), encode_y(1, 0, 0x80)];
    for (public_key, commitment) in points.into_iter().flat_map(|key| points.map(|commitment| (key, commitment))) {
        let mut signature = Ed25519Signature::ZERO;
        signature.0[..32].copy_from_slice(&commitment);
        let body = TransactionBody { sender: Address(public_key), ..sign_transfer(0, 0).body };
        let entry = build_entry(Transaction { body, authorization: Authorization::Ed25519(signature) });
        assert_eq!(entry.verify_signature(), Ok(()));
    }
}

proptest! {
    #![proptest_config(build_seeded_config(200))]

    #[test]
    fn signature_with_a_flipped_bit_is_invalid(flipped_bits in prop::collection::vec(prop::option::weighted(0.2, 0_usize..512), 1..5)) {
        let entries = Vec::from_iter(flipped_bits.iter().enumerate().map(|(sender_index, flipped_bit)| {
            let mut transaction = sign_transfer(sender_index, 0);
            let Authorization::Ed25519(signature) = &mut transaction.authorization else { unreachable!() };
            flipped_bit.inspect(|bit| signature.0[bit / 8] ^= 1 << (bit % 8));
            build_entry(transaction)
        }));
        let is_expected_valid = flipped_bits.iter().all(Option::is_none);
        prop_assert_eq!(entries.iter().all(|entry| entry.verify_signature().is_ok()), is_expected_valid);
    }
}
