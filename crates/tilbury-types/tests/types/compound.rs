//! The limits and the encoding of compound transactions.

use tilbury_types::fixtures::derive_account_key;
use tilbury_types::*;

const CHAIN_ID: ChainId = ChainId([7; 32]);
const KEY: Option<IdempotencyKey> = Some(IdempotencyKey { id: KeyId([5; 16]), deadline_s: 77 });
const CANCEL: Leg = Leg::Cancel { fee_asset: AssetId(1) };

fn build_transfer(reference_length: usize) -> Transfer {
    let reference = Reference::Invoice(ShortBytes::new(&[9; 64][..reference_length]).unwrap());
    Transfer { recipient: Address([3; 32]), lane: Lane(0), asset: AssetId(1), amount: Amount(5), reference }
}

fn build_payments(leg_count: usize, reference_length: usize) -> Compound {
    Compound::new(KEY, vec![Leg::Transfer(build_transfer(reference_length)); leg_count])
}

fn sign_action(action: impl Into<Action>) -> Transaction {
    Transaction::sign(&CHAIN_ID, &derive_account_key(0), 1, 2000, action.into())
}

fn build_entry(compound: Compound) -> Result<BatchEntry, TransactionError> {
    BatchEntry::new(&CHAIN_ID, sign_action(compound))
}

fn build_sponsored_payments(owner_count: u8) -> Compound {
    let instruction = build_payments(1, 0).instructions.remove(0);
    let instructions =
        (0..owner_count).map(|byte| Instruction { owner: Some(Address([byte; 32])), ..instruction.clone() });
    Compound { instructions: instructions.collect(), ..Compound::default() }
}

#[test]
fn key_adds_28_bytes_to_a_transfer() {
    let unkeyed_size = encode(&sign_action(Action::Transfer(build_transfer(16)))).len();
    assert_eq!((unkeyed_size, build_entry(build_payments(1, 16)).unwrap().as_bytes().len()), (180, 208));
}

#[test]
fn malformed_compound_is_refused_with_its_cause() {
    use CompoundError::*;
    let (payment, limit) = (Leg::Transfer(build_transfer(0)), (AssetId(0), Amount(1)));
    let quota = Leg::SetKeyQuota { fee_asset: AssetId(0), asset: AssetId(0), quota: None };
    let request = GovernanceRequest { fee_asset: AssetId(0), action: GovernanceAction::SetBlockLimit(4096) };
    let cases = [
        (Compound::default(), LegCount(0)),
        (build_payments(70_000, 0), LegCount(70_000)),
        (build_payments(MAX_LEG_COUNT, 33), TooLarge(80 * MAX_LEG_COUNT + 27)),
        (build_sponsored_payments(8), TooManyParties),
        (
            Compound {
                instructions: [1, 0].map(|it| build_payments(it, 0).instructions).concat(),
                ..Compound::default()
            },
            EmptyInstruction,
        ),
        (Compound::new(KEY, vec![payment.clone(), Leg::Staking(StakingAction::Withdraw)]), UncombinableLeg),
        (Compound::new(KEY, vec![payment.clone(), Leg::Governance(Box::new(request))]), UncombinableLeg),
        (Compound::new(KEY, vec![payment.clone(), quota]), UncombinableLeg),
        (Compound::new(KEY, vec![payment, CANCEL]), InvalidCancellation),
        (Compound::new(None, vec![CANCEL]), InvalidCancellation),
        (Compound { max_fees: vec![limit; 2], ..build_payments(2, 0) }, UnorderedMaxFees),
        (Compound { max_fees: vec![limit, (AssetId(1), Amount(1))], ..build_payments(1, 0) }, TooManyMaxFees(2)),
        (Compound { is_offline: true, max_fees: vec![limit], ..build_payments(1, 0) }, MissingMaxFee(AssetId(1))),
        (Compound { previous: Some(TransactionId::ZERO), ..build_payments(1, 0) }, PreviousWithoutOffline),
    ];
    for (compound, expected) in cases {
        assert_eq!(build_entry(compound).err(), Some(expected.into()));
    }
    let mut transaction = sign_action(build_sponsored_payments(7));
    assert_eq!(transaction.body.check_structure(&CHAIN_ID), Ok(()));
    transaction.body.offline_max_fee = Some(Amount(1));
    assert_eq!(transaction.body.check_structure(&CHAIN_ID), Err(OfflineMaxFee.into()));
}

#[test]
fn every_leg_and_owner_is_checked() {
    let append_invoice = |transfer| {
        Compound::new(None, vec![Leg::Transfer(build_transfer(0)), Leg::PayInvoice { transfer, expiry_s: 1 }])
    };
    let error = build_entry(append_invoice(Transfer { lane: Lane(256), ..build_transfer(0) })).err();
    assert_eq!(error, Some(TransactionError::InvalidLane(Lane(256))));
    let small_recipient = append_invoice(Transfer { recipient: REWARD_ADDRESS, ..build_transfer(0) });
    for (compound, field_name) in [(small_recipient, "recipient"), (build_sponsored_payments(1), "owner")] {
        assert_eq!(build_entry(compound).unwrap().check_keys(), Err(TransactionError::SmallOrderKey(field_name)));
    }
}

#[test]
fn decoder_refuses_a_second_encoding_and_too_many_legs() {
    let bytes = encode(&build_payments(1, 0));
    for (header, is_valid) in [(&[1][..], true), (&[16], false), (&[8, 0, 0], false)] {
        assert_eq!(decode::<Compound>(&[header, &bytes[1..]].concat()).is_ok(), is_valid, "{header:?}");
    }
    let error = decode::<Compound>(&encode(&build_payments(MAX_LEG_COUNT + 1, 0))).unwrap_err();
    assert_eq!(error.0, "transaction has 16385 legs, expected 1 to 16384");
}

#[test]
fn largest_transaction_is_a_batch_alone() {
    let mut compound = build_payments(MAX_LEG_COUNT, 32);
    let free_size = MAX_COMPOUND_SIZE - encode(&compound).len();
    compound.instructions[0].legs[..free_size].fill(Leg::Transfer(build_transfer(33)));
    let body = sign_action(compound).body;
    let [largest, excessive] = [80, 81].map(|signature_count| {
        let signatures = (0..signature_count).map(|byte| (Address([byte; 32]), Ed25519Signature::ZERO)).collect();
        BatchEntry::new(
            &CHAIN_ID,
            Transaction { body: body.clone(), authorization: Authorization::Multisignature(signatures) },
        )
    });
    assert_eq!(excessive.err(), Some(TransactionError::InvalidKeyList("signatures")));
    let small = build_entry(build_payments(1024, 0)).unwrap();
    let entries = [small.clone(), largest.unwrap(), small.clone(), small.clone(), small];
    let batches = Vec::from_iter(Batch::split_entries(&entries).map(|run| Batch::new(run.to_vec()).unwrap()));
    let counts = Vec::from_iter(batches.iter().map(|batch| (batch.get_weight(), batch.count_signatures())));
    assert_eq!(counts, [(1024, 1), (MAX_LEG_COUNT, 80), (2048, 2), (1024, 1)]);
    assert!(Batch::decode(&CHAIN_ID, batches[1].as_bytes().to_vec()).unwrap() == batches[1]);
    assert_eq!(Batch::new(entries[2..].to_vec()).err(), Some(BatchError::TransactionCount(3072)));
}

#[test]
fn keyed_receipt_ids_ascend_and_yield_their_fields() {
    let prefix = KeyId::derive(b"payroll", 0).compute_receipt_prefix(&CHAIN_ID, &Address([3; 32]));
    let ids = Vec::from_iter((0..300).map(|leg_index| KeyedReceiptId {
        prefix,
        deadline_s: u32::MAX - 1,
        leg_count: 300,
        leg_index,
    }));
    assert!(ids.iter().map(KeyedReceiptId::to_id).is_sorted());
    assert!(ids.iter().all(|id| KeyedReceiptId::from_id(&id.to_id()) == *id));
}

#[test]
fn key_expiry_has_a_fixed_encoding_on_both_sides_of_the_permanent_range() {
    use tilbury_types::KeyExpiry::{self, Deadline, Permanent};
    let cases = [
        (Deadline(0xfffd_ffff), 0xfffd_ffff, true),
        (Permanent { is_failure_final: false, checksum: 0 }, 0xfffe_0000, false),
        (Permanent { is_failure_final: false, checksum: 0xabcd }, 0xfffe_abcd, false),
        (Permanent { is_failure_final: true, checksum: 0 }, 0xffff_0000, true),
        (Permanent { is_failure_final: true, checksum: 0xffff }, 0xffff_ffff, true),
    ];
    for (expiry, deadline_s, is_failure_final) in cases {
        assert_eq!(expiry.to_deadline_s(), deadline_s);
        assert_eq!(KeyExpiry::from_deadline_s(deadline_s), expiry);
        assert_eq!(expiry.is_failure_final(), is_failure_final);
    }
}
