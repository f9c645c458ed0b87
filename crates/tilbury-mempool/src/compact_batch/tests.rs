use tilbury_types::fixtures::derive_account_key;
use tilbury_types::{
    Action, Address, Amount, AssetId, Authorization, BatchEntry, ChainId, Compound, IdempotencyKey, KeyId, Lane, Leg,
    Reference, ShortBytes, StakingAction, Transaction, TransactionId, Transfer,
};

use super::*;

const TIME_MS: u64 = 1_800_000_000_000;

fn compact_without_state(batch: &Batch) -> Option<Vec<u8>> {
    compact_batch(batch, |addresses| vec![None; addresses.len()])
}

fn expand_without_state(compact: &[u8]) -> Option<Vec<u8>> {
    expand_batch(compact, None).ok()
}

fn build_transfer(recipient_byte: u8, amount: u64, reference: Reference) -> Transfer {
    let recipient = Address([recipient_byte; 32]);
    Transfer { recipient, lane: Lane(3), asset: AssetId(1), amount: Amount(amount), reference }
}

fn sign_action(sender_index: usize, valid_until_ms: u64, action: impl Into<Action>) -> Transaction {
    Transaction::sign(&ChainId::ZERO, &derive_account_key(sender_index), 7, valid_until_ms, action.into())
}

fn build_batch(transactions: impl IntoIterator<Item = Transaction>) -> Batch {
    let entries = transactions.into_iter().map(|transaction| BatchEntry::new(&ChainId::ZERO, transaction).unwrap());
    Batch::new(entries.collect()).unwrap()
}

/// Returns every kind of payment, with extreme integers, between transactions that stay canonical.
fn build_mixed_batch() -> Batch {
    let short_bytes = || ShortBytes::new(b"order 17").unwrap();
    let key = IdempotencyKey { id: KeyId([1; 16]), deadline_s: u32::MAX };
    let legs = vec![
        Leg::Transfer(build_transfer(7, u64::MAX, Reference::Refund(TransactionId([2; 32])))),
        Leg::PayInvoice { transfer: build_transfer(8, 1 << 63, Reference::Invoice(short_bytes())), expiry_s: 9 },
    ];
    // It falls back only after its sender and its recipient were numbered, and a later transaction repeats them.
    let mut shared = sign_action(2, TIME_MS, Action::Transfer(build_transfer(9, 5, Reference::None)));
    let Authorization::Ed25519(signature) = shared.authorization else { unreachable!("`sign` uses one key") };
    shared.authorization = Authorization::Multisignature(vec![(shared.body.sender, signature)]);
    build_batch([
        sign_action(0, TIME_MS, Action::Staking(StakingAction::Withdraw)),
        sign_action(0, u64::MAX, Action::Transfer(build_transfer(7, 1, Reference::None))),
        shared,
        sign_action(1, 0, Compound::new(Some(key), legs.clone())),
        sign_action(1, TIME_MS, Compound { is_atomic: true, ..Compound::new(None, legs.clone()) }),
        sign_action(2, TIME_MS, Action::Transfer(build_transfer(9, 5, Reference::PartnerAddress(short_bytes())))),
        sign_action(2, TIME_MS - 1, Compound::new(None, legs)),
    ])
}

#[test]
fn every_kind_of_transaction_expands_to_its_canonical_bytes() {
    let batch = build_mixed_batch();
    assert_eq!(expand_without_state(&compact_without_state(&batch).unwrap()).unwrap(), batch.as_bytes());
}

#[test]
fn payment_between_known_addresses_keeps_little_more_than_its_random_bytes() {
    let key = IdempotencyKey { id: KeyId([1; 16]), deadline_s: (TIME_MS / 1000) as u32 + 60 };
    let transfer = build_transfer(7, 2500, Reference::None);
    let leg = Leg::PayInvoice { transfer: transfer.clone(), expiry_s: key.deadline_s };
    // The salt and the signature have 72 bytes, and the key has 16.
    for (action, expected_sizes) in
        [(Action::Transfer(transfer), [163, 79]), (Compound::new(Some(key), vec![leg]).into(), [195, 97])]
    {
        // Eight transactions fill whole bytes of flags.
        let [short, long] = [1, 9].map(|count| build_batch(vec![sign_action(0, TIME_MS, action.clone()); count]));
        let compact_size = compact_without_state(&long).unwrap().len() - compact_without_state(&short).unwrap().len();
        assert_eq!([long.as_bytes().len() - short.as_bytes().len(), compact_size].map(|size| size / 8), expected_sizes);
    }
}

#[test]
fn damaged_input_causes_no_panic_and_no_prefix_is_a_batch() {
    let compact = compact_without_state(&build_mixed_batch()).unwrap();
    for index in 0..compact.len() {
        assert!(
            expand_without_state(&compact[..index]).is_none_or(|bytes| Batch::decode(&ChainId::ZERO, bytes).is_err())
        );
        for byte in [0, 1, 3, 0x7f, 0x80, 0xff] {
            let damaged = [&compact[..index], &[byte], &compact[index + 1..]].concat();
            assert!(
                expand_without_state(&damaged).is_none_or(|bytes| bytes.len() <= MAX_EXPANSION_FACTOR * damaged.len())
            );
        }
    }
}

#[test]
fn batch_that_would_expand_too_much_is_neither_compacted_nor_expanded() {
    let build_legs = |count| {
        let legs = vec![Leg::Transfer(build_transfer(7, 1, Reference::None)); count];
        build_batch([sign_action(0, TIME_MS, Compound::new(None, legs))])
    };
    assert_eq!(compact_without_state(&build_legs(60)), None);
    let (small, large) = (build_legs(5), build_legs(60));
    let expand_unchecked = |batch| expand_without_state(&encode_batch(batch, |it| vec![None; it.len()]).unwrap());
    assert_eq!(expand_unchecked(&small).unwrap(), small.as_bytes());
    assert_eq!(expand_unchecked(&large), None);
}

#[test]
fn transaction_that_stays_canonical_leaves_no_flag_at_any_position_in_a_byte() {
    let mixed = build_mixed_batch();
    let transfer = sign_action(0, TIME_MS, Action::Transfer(build_transfer(7, 1, Reference::None)));
    let staking = mixed.get_entries()[0].to_transaction();
    // A transaction that stays canonical has one flag.
    for count in 0..8 {
        let rest = mixed.get_entries().iter().map(BatchEntry::to_transaction);
        let batch = build_batch([transfer.clone()].into_iter().chain(vec![staking.clone(); count]).chain(rest));
        assert_eq!(expand_without_state(&compact_without_state(&batch).unwrap()).unwrap(), batch.as_bytes());
    }
}
