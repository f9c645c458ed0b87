//! Reading transactions in their encoding and hashing many messages at once, against decoding and scalar hashing.

use proptest::prelude::*;
use tilbury_types::fixtures::derive_account_key;
use tilbury_types::*;

const CHAIN_ID: ChainId = ChainId([7; 32]);

fn build_transactions() -> Vec<Transaction> {
    let keys = [0, 1].map(derive_account_key);
    let text = |length| ShortBytes::new(&[9; 64][..length]).unwrap();
    let references = [
        Reference::None,
        Reference::Invoice(text(0)),
        Reference::PartnerAddress(text(64)),
        Reference::Refund(TransactionId([3; 32])),
    ];
    let recipient = keys[1].get_address();
    let to_transfer = |reference| {
        Action::Transfer(Transfer { recipient, lane: Lane(255), asset: AssetId(1), amount: Amount(5), reference })
    };
    let request = GovernanceRequest { fee_asset: AssetId(2), action: GovernanceAction::SetAuthority(recipient) };
    let others = [Action::Staking(StakingAction::Withdraw), Action::Governance(Box::new(request))];
    let sign_variants = |action| {
        let single = Transaction::sign(&CHAIN_ID, &keys[0], 1, 2000, action);
        let offline_body = TransactionBody { offline_max_fee: Some(Amount(9)), ..single.body.clone() };
        let offline = Transaction { body: offline_body, ..single.clone() };
        [Transaction::sign_with_keys(&CHAIN_ID, &[&keys[0], &keys[1]], single.body.clone()), offline, single]
    };
    let actions = Vec::from_iter(references.map(to_transfer).into_iter().chain(others));
    let sign_compound = |compound: Compound| {
        let single = Transaction::sign(&CHAIN_ID, &keys[0], 1, 2000, compound.into());
        [Transaction::sign_with_keys(&CHAIN_ID, &[&keys[0], &keys[1]], single.body.clone()), single]
    };
    let compounds = build_compounds(&actions, recipient).into_iter().flat_map(sign_compound);
    actions.into_iter().flat_map(sign_variants).chain(compounds).collect()
}

/// Returns each of `actions` and an invoice payment with a key, and then variants of the first one that are not plain transfers.
fn build_compounds(actions: &[Action], owner: Address) -> Vec<Compound> {
    let key = Some(IdempotencyKey { id: KeyId([5; 16]), deadline_s: 77 });
    let legs = Vec::from_iter(actions.iter().map(|action| Leg::try_from(action.clone()).unwrap()));
    let plain = Compound::new(key, legs[..1].to_vec());
    let invoice = Leg::PayInvoice { transfer: legs[0].get_transfer().unwrap().clone(), expiry_s: 9 };
    let cancellation = Instruction { owner: Some(owner), key, legs: vec![Leg::Cancel { fee_asset: AssetId(2) }] };
    let (previous, max_fees) = (Some(TransactionId([4; 32])), vec![(AssetId(1), Amount(9))]);
    let variants = [
        Compound::new(None, legs[..1].to_vec()),
        Compound::new(None, vec![invoice.clone()]),
        Compound::new(key, vec![legs[0].clone(), invoice.clone(), legs[1].clone()]),
        Compound { is_atomic: true, instructions: vec![cancellation, plain.instructions[0].clone()], ..plain.clone() },
        Compound { is_offline: true, previous, max_fees, ..plain },
    ];
    legs.into_iter().chain([invoice]).map(|leg| Compound::new(key, vec![leg])).chain(variants).collect()
}

/// Returns the transfer and the key of `transaction` if it is a plain transfer.
fn decode_plain_transfer(transaction: &Transaction) -> Option<(&Transfer, Option<IdempotencyKey>)> {
    let is_single = matches!(transaction.authorization, Authorization::Ed25519(_)) && !transaction.body.is_offline();
    match &transaction.body.action {
        Action::Transfer(transfer) if is_single => Some((transfer, None)),
        Action::Compound(compound) if is_single => {
            let (instruction, leg) = compound.iterate_legs().next()?;
            let (transfer, key) = (leg.get_transfer()?, Some(instruction.key?));
            (**compound == Compound::new(key, vec![leg.clone()])).then_some((transfer, key))
        }
        _ => None,
    }
}

/// Asserts that [`Batch::decode`] accepts `bytes` exactly if decoding does, and then reads the same fields.
fn assert_matches_decoding(bytes: Vec<u8>) -> bool {
    let is_well_formed = |transaction: &Transaction| BatchEntry::new(&CHAIN_ID, transaction.clone()).is_ok();
    let expected =
        decode::<Vec<Transaction>>(&bytes).ok().filter(|list| !list.is_empty() && list.iter().all(is_well_formed));
    let batch = Batch::decode(&CHAIN_ID, bytes).ok();
    assert_eq!(
        batch.as_ref().map(|batch| batch.get_entries().iter().map(BatchEntry::to_transaction).collect()),
        expected
    );
    for entry in batch.iter().flat_map(Batch::get_entries) {
        let transaction @ Transaction { body, .. } = &entry.to_transaction();
        assert_eq!(
            (*entry.get_id(), entry.get_sender(), entry.get_salt()),
            (body.compute_id(&CHAIN_ID), body.sender, body.salt)
        );
        assert_eq!(
            (entry.get_action_bytes(), entry.get_fee_asset()),
            (&encode(&body.action)[..], body.action.get_fee_asset())
        );
        assert_eq!((entry.check_window(1000), entry.check_keys()), (body.check_window(1000), body.check_keys()));
        let signatures: Vec<_> = transaction.iterate_signatures().map(|(key, signature)| (*key, *signature)).collect();
        assert_eq!((entry.count_signatures(), entry.iterate_signatures().collect()), (signatures.len(), signatures));
        let transfer = if let Action::Transfer(transfer) = &body.action { Some(transfer) } else { None };
        let (plain, key) = decode_plain_transfer(transaction).unzip();
        assert_eq!(entry.get_recipient(), transfer.or(plain).map(|transfer| transfer.recipient));
        assert_eq!(entry.get_plain_transfer_bytes(), plain.map(encode).as_deref());
        let expiry_s = match &body.action {
            Action::Compound(compound) if let Leg::PayInvoice { expiry_s, .. } = compound.instructions[0].legs[0] => {
                plain.and(Some(expiry_s))
            }
            _ => None,
        };
        assert_eq!(entry.get_plain_invoice_expiry_s(), expiry_s);
        let leg_count = if let Action::Compound(compound) = &body.action { compound.count_legs() } else { 1 };
        assert_eq!(
            (entry.get_plain_key(), entry.is_offline(), entry.get_min_version(), entry.get_weight()),
            (key.flatten(), body.is_offline(), transaction.get_min_version(), entry.count_signatures().max(leg_count))
        );
        assert_eq!(
            entry.get_plain_transfer(),
            plain.map(|&Transfer { lane, asset, amount, .. }| PlainTransfer { lane, asset, amount })
        );
    }
    batch.inspect(|batch| assert_eq!(Batch::new(batch.get_entries().to_vec()).as_ref(), Ok(batch))).is_some()
}

#[test]
fn parsing_agrees_with_decoding_for_every_changed_byte_and_length() {
    let transactions = build_transactions();
    assert!(assert_matches_decoding(encode(&transactions.iter().cycle().take(500).collect::<Vec<_>>())));
    for bytes in transactions.iter().map(|transaction| encode(&vec![transaction])) {
        assert!(!assert_matches_decoding([&bytes[..], &[0]].concat()));
        for index in 0..bytes.len() {
            assert!(!assert_matches_decoding(bytes[..index].to_vec()));
            for value in [0, 1, 2, 3, 4, 65, 255] {
                assert_matches_decoding([&bytes[..index], &[value], &bytes[index + 1..]].concat());
            }
        }
    }
}

#[test]
fn batch_limit_counts_signatures() {
    let entry = BatchEntry::new(&CHAIN_ID, build_transactions().remove(0)).unwrap();
    let entries = vec![entry; MAX_BATCH_TRANSACTION_COUNT / 2 + 1];
    assert_eq!(Batch::split_entries(&entries).map(<[_]>::len).collect::<Vec<_>>(), [1024, 1]);
    let bytes = encode(&entries.iter().map(BatchEntry::to_transaction).collect::<Vec<_>>());
    assert_eq!(Batch::decode(&CHAIN_ID, bytes), Err(BatchError::TransactionCount(2050)));
    assert_eq!(Batch::new(entries), Err(BatchError::TransactionCount(2050)));
}

proptest! {
    #[test]
    fn many_hashes_equal_single_ones(runs in prop::collection::vec((0..300usize, 1..40usize), 0..8), is_vectorized: bool) {
        allow_vector_hashing(is_vectorized);
        let lengths = runs.iter().flat_map(|(length, count)| std::iter::repeat_n(*length, *count));
        let contents: Vec<Vec<u8>> = lengths.enumerate().map(|(index, length)| (0..length).map(|offset| (index * 31 + offset) as u8).collect()).collect();
        let mut messages = MessageList::with_capacity(0);
        contents.iter().for_each(|content| messages.push_message(Domain::Batch, |bytes| bytes.extend(content)));
        let expected: Vec<_> = contents.iter().map(|content| hash_bytes(Domain::Batch, &[content])).collect();
        prop_assert_eq!(&messages.compute_hashes(), &expected);
        let pairs = expected.as_chunks::<2>().0;
        prop_assert_eq!(tilbury_types::hash_pairs(Domain::Body, pairs.iter().map(|pair| pair.each_ref())), pairs.iter().map(|pair| hash_value(Domain::Body, pair)).collect::<Vec<_>>());
        let parents = hash_fixed_messages::<33>(Domain::Body, expected.iter().map(|hash| hash.0));
        prop_assert_eq!(parents, expected.iter().map(|hash| hash_value(Domain::Body, hash)).collect::<Vec<_>>());
    }
}
