//! `chain-version-4.json`, `chain-holds.json` and `compound-transactions.json`.

use serde_json::{Value, json};
use tilbury_ledger::fixture::{PAYMENT_ASSET, derive_owner_key};
use tilbury_types::{
    Amount, Compound, GovernanceAction, Hold, IdempotencyKey, KeyId, KeyedReceiptId, Leg, SignerSet, Stake,
    StakingAction, TransactionId, compute_hash_lock, to_single_use_salt,
};

use super::encodings::{CHAIN_ID, build_transaction_vector};
use crate::governance::{EURO, add_asset};
use crate::test_chain::{TestChain, describe_network, get_address};
use crate::version_4::admissions::{build_admission, build_restriction};
use crate::version_4::holds::{build_capture, build_hold, build_release};
use crate::version_4::keys::sign_part;
use crate::version_4::migration::execute_salted_transfer;
use crate::version_4::*;

pub(super) fn run_scenario() -> TestChain {
    let mut builder = describe_network(6, 3);
    builder.account_balance = Amount(10_000);
    let mut chain = TestChain::from_version_4_builder(&builder);
    chain.execute_as_authority(add_asset("EUR", 0));
    let [mint, burn] = [GovernanceAction::Mint(EURO, Amount(70)), GovernanceAction::Burn(EURO, Amount(20))]
        .map(|action| build_governance_leg(EURO, action));
    let signers = SignerSet::new(2, vec![get_address(7), get_address(8)]).unwrap();
    let build_exchange = |id_byte, amount| {
        let customer = build_instruction(1, build_key(id_byte, DAY_S), vec![build_payment(0, amount)]);
        join_instructions(
            true,
            [build_instruction(0, None, vec![mint.clone(), burn.clone(), build_payment(5, 1)]), customer],
        )
    };
    let compounds = [
        (&[0][..], Compound::new(build_key(1, 60), vec![build_payment(1, 5)])),
        (&[0], Compound::new(build_key(1, 60), vec![build_payment(1, 6)])),
        (&[0], Compound::new(build_key(2, 0), vec![CANCEL])),
        (&[0], Compound::new(build_key(2, 15 * DAY_S), vec![CANCEL])),
        (&[0], Compound::new(build_key(3, 600), [600, 600, 0].map(|expiry_s| build_invoice(4, 9, expiry_s)).to_vec())),
        (&[1], Compound::new(None, vec![build_governance_leg(PAYMENT_ASSET, GovernanceAction::SetSigners(signers))])),
        (&[0, 7], build_exchange(1, 3)),
        (&[0, 7, 8], build_exchange(1, 50_000)),
        (&[0, 7, 8], build_exchange(1, 3)),
        (&[0, 7, 8], build_exchange(2, 3)),
        (&[0, 6], join_instructions(false, [build_instruction(6, build_key(1, 60), vec![CANCEL])])),
    ];
    let mut transactions = compounds.map(|(key_indices, compound)| chain.sign_compound(key_indices, compound)).to_vec();
    let bond = Compound::new(build_key(1, 60), vec![Leg::Staking(StakingAction::Bond(Stake(5)))]);
    transactions.push(chain.sign_action(&derive_owner_key(0), bond.into()));
    chain.add_block(&transactions, &[]);

    let (first_part, first_id) = sign_part(&chain, 4, 1, None);
    let second_part = sign_part(&chain, 5, 2, Some(first_id)).0;
    chain.add_block(&[second_part.clone(), first_part, second_part], &[]);
    execute_salted_transfer(&mut chain, 0, to_single_use_salt(1));
    chain.execute_as_authority(GovernanceAction::Freeze(PAYMENT_ASSET, get_address(3)));
    chain.execute_compound(&[0, 3], join_instructions(false, [build_instruction(3, None, vec![build_payment(0, 1)])]));
    chain.next_slot = 61;
    chain.execute_legs(0, build_key(1, 120), &[build_payment(1, 6)]);
    chain.set_key_quota(PAYMENT_ASSET, Some(5));
    chain.set_key_quota(EURO, Some(300_000_000));
    chain.execute_legs(2, build_key(1, 120), &[CANCEL]);
    chain.execute_legs(2, None, &[build_invoice(0, 1, 120)]);
    chain.advance_to(27);
    assert_codes(&chain, 24..=37);
    chain
}

pub(super) fn run_hold_scenario() -> TestChain {
    let mut chain = hold_properties::create_chain();
    let (unless_key, max_fees) = (Some(KeyId([7; 16])), vec![(PAYMENT_ASSET, Amount(110))]);
    let revocable =
        Compound { is_offline: true, unless_key, max_fees, ..Compound::new(None, vec![build_payment(1, 1)]) };
    let compounds = [revocable.clone(), Compound::new(build_key(7, 60), vec![CANCEL]), revocable];
    let transactions = compounds.map(|compound| chain.sign_compound(&[0], compound));
    assert_eq!(chain.execute_transactions(&transactions).len(), 2);
    hold_properties::run_random_holds(&mut chain, 134, 16, 20);
    chain.advance_to(21);
    assert_codes(&chain, 48..=64);
    chain
}

fn assert_codes(chain: &TestChain, mut expected_codes: impl Iterator<Item = u16>) {
    let codes = Vec::from_iter(chain.blocks.iter().flat_map(|stored| &stored.executed.receipts).map(|it| it.code.0));
    assert_eq!(expected_codes.find(|code| !codes.contains(code)), None, "the scenario lacks a result code");
}

pub(super) fn build_encoding_vectors() -> Value {
    let (id, deadline_s, owner) = (KeyId::derive(b"order-1042", 3), 1_800_086_400, get_address(0));
    let (key, prefix) = (Some(IdempotencyKey { id, deadline_s }), id.compute_receipt_prefix(&CHAIN_ID, &owner));
    let plain = Compound::new(key, vec![build_payment(1, 2500)]);
    let (previous, max_fees) = (Some(TransactionId([9; 32])), vec![(PAYMENT_ASSET, Amount(110))]);
    let instructions = [
        build_instruction(0, key, vec![CANCEL]),
        build_instruction(0, None, vec![build_payment(1, 1), build_invoice(2, 2, deadline_s)]),
    ];
    let quota = Leg::SetKeyQuota { fee_asset: PAYMENT_ASSET, asset: EURO, quota: Some(1000) };
    let hold = Hold {
        hash_lock: Some(compute_hash_lock(b"code")),
        request_expiry_s: Some(7),
        ..build_hold(1, 90, deadline_s)
    };
    let hold_id = hold.compute_requested_id().unwrap();
    let hold_legs = vec![hold.into(), build_capture(hold_id, 61, b"code"), build_release(hold_id)];
    let revocable = Compound {
        is_offline: true,
        unless_key: Some(id),
        max_fees: max_fees.clone(),
        ..Compound::new(None, hold_legs)
    };
    let compounds = [
        ("keyed transfer of 2500 of asset 1", plain.clone()),
        ("the same offline, after another transaction", Compound { is_offline: true, previous, max_fees, ..plain }),
        (
            "atomic, with explicit owners: a cancellation, a transfer and an invoice",
            join_instructions(true, instructions),
        ),
        ("key quota of 1000 for asset 2", Compound::new(None, vec![quota])),
        ("offline, unless the key is used: a requested hold, its capture and its release", revocable),
        ("restriction and admission", Compound::new(None, vec![build_restriction(true), build_admission(1, true)])),
    ];
    json!({
        "key": {
            "name": "order-1042",
            "part_index": 3,
            "id": id,
            "deadline_s": deadline_s,
            "digest": id.compute_digest(&owner),
            "receipt_prefix": prefix,
            "receipt_id_of_leg_258_of_300": KeyedReceiptId { prefix, deadline_s, leg_count: 300, leg_index: 258 }.to_id(),
        },
        "transactions": compounds.map(|(name, compound)| build_transaction_vector((name, compound.into()))),
    })
}
