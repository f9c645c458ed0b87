//! Properties of random sequences of transfers and governance actions, signed by random keys.

use proptest::prelude::*;
use tilbury_ledger::FinalizedState;
use tilbury_ledger::fixture::derive_account_key;
use tilbury_types::GovernanceAction::*;
use tilbury_types::{
    Action, Address, Amount, AssetFees, AssetId, GovernanceAction, GovernanceRequest, ResultCode, SignerSet,
    Transaction, TransactionBody, Transfer,
};

use crate::governance::add_asset;
use crate::test_chain::{TestChain, build_transfer, describe_network, get_address};

/// Accounts 0 to 3 are funded. Account 0 starts as the authority and as every issuer.
const ACCOUNT_COUNT: usize = 5;
const ASSET_COUNT: u16 = 3;

#[derive(Clone, Debug)]
struct Step {
    sender_index: usize,
    /// `None` for the keys that authorize the sender's account at that time.
    key_indices: Option<Vec<usize>>,
    max_fee: Option<u64>,
    action: Action,
}

fn generate_action() -> impl Strategy<Value = Action> {
    let amount = prop_oneof![8 => 0..200u64, 1 => Just(u64::MAX), 1 => Just(u64::MAX - 5000)];
    (0..16, 0..ACCOUNT_COUNT, 0..ASSET_COUNT, 1..ASSET_COUNT, amount).prop_map(
        |(kind, index, asset, fee_asset, amount)| {
            let (address, asset, amount) = (get_address(index), AssetId(asset), Amount(amount));
            let action: GovernanceAction = match kind {
                0 => SetSigners(
                    SignerSet::new(1 + (amount.0 % 2) as u8, vec![address, get_address((index + 1) % ACCOUNT_COUNT)])
                        .unwrap(),
                ),
                1 => SetAuthority(address),
                2 => add_asset("EUR", index),
                3 | 4 => Mint(asset, amount),
                5 => Burn(asset, amount),
                6 | 7 => Freeze(asset, address),
                8 => Unfreeze(asset, address),
                9 => SetFees(asset, AssetFees { fee: Amount(amount.0 / 20), account_price: amount }),
                10 => SetIssuer(asset, address),
                _ => return Action::Transfer(Transfer { asset, ..build_transfer(index, 0, amount.0) }),
            };
            Action::Governance(Box::new(GovernanceRequest { fee_asset: AssetId(fee_asset), action }))
        },
    )
}

fn generate_step() -> impl Strategy<Value = Step> {
    let key_indices = prop::option::weighted(0.3, prop::collection::vec(0..ACCOUNT_COUNT, 1..3));
    let sender_index = prop_oneof![Just(0), 0..ACCOUNT_COUNT];
    (sender_index, key_indices, prop::option::weighted(0.2, 0..300u64), generate_action())
        .prop_map(|(sender_index, key_indices, max_fee, action)| Step { sender_index, key_indices, max_fee, action })
}

fn get_signers(state: &FinalizedState, address: Address) -> SignerSet {
    state.get_account_controls(&address).signers.unwrap_or(SignerSet { threshold: 1, keys: vec![address] })
}

fn get_balance(state: &FinalizedState, address: &Address, asset: AssetId) -> u64 {
    state.get_account(address).map_or(0, |record| record.get_balance(asset).0)
}

/// Asserts that `transaction`, the only one between two states, has changed nothing outside the role of its signers.
fn assert_within_role(
    before: &FinalizedState,
    after: &FinalizedState,
    transaction: &Transaction,
    code: Option<ResultCode>,
) {
    let (sender, signers) = (transaction.body.sender, get_signers(before, transaction.body.sender));
    let keys: Vec<_> = transaction.iterate_signatures().map(|(key, _)| *key).collect();
    let is_authorized = keys.len() >= signers.threshold.into() && keys.iter().all(|key| signers.keys.contains(key));
    assert!(is_authorized || code.is_none(), "an unauthorized transaction has a receipt");
    let has_effect = code == Some(ResultCode::SUCCESS);
    let (old, new) = (before.get_governance(), after.get_governance());
    assert!(
        (old.authority, old.assets.len()) == (new.authority, new.assets.len())
            || (has_effect && sender == old.authority)
    );
    for (index, record) in old.assets.iter().enumerate() {
        let (asset, is_by_issuer) = (AssetId(index as u16), has_effect && sender == record.issuer);
        assert!(is_by_issuer || (record, old.account_prices[index]) == (&new.assets[index], new.account_prices[index]));
        for address in (0..ACCOUNT_COUNT).map(get_address) {
            let [was_frozen, is_frozen] =
                [before, after].map(|it| it.get_account_controls(&address).frozen_assets.contains(&asset));
            let [old_balance, balance] = [before, after].map(|state| get_balance(state, &address, asset));
            assert!(was_frozen == is_frozen || is_by_issuer, "another account than the issuer has changed a freeze");
            assert!(balance >= old_balance || (address == sender && code.is_some()), "another account was debited");
            assert!(
                balance == old_balance || !was_frozen || (is_by_issuer && address == sender),
                "frozen funds have moved"
            );
            assert!(get_signers(before, address) == get_signers(after, address) || (has_effect && address == sender));
        }
    }
}

fn sign_step(chain: &TestChain, salt: u64, step: Step) -> Transaction {
    let sender = get_address(step.sender_index);
    let body = TransactionBody::new(&chain.chain_id, sender, salt, 200_000, step.action);
    let signers = get_signers(&chain.ledger.get_finalized_state(), sender);
    let list_signers = || (0..ACCOUNT_COUNT).filter(|index| signers.keys.contains(&get_address(*index))).collect();
    let body = TransactionBody { offline_max_fee: step.max_fee.map(Amount), ..body };
    match &step.key_indices.unwrap_or_else(list_signers)[..] {
        [index] if *index == step.sender_index && body.offline_max_fee.is_none() => {
            Transaction::sign(&chain.chain_id, &derive_account_key(*index), salt, body.valid_until_ms, body.action)
        }
        key_indices => chain.sign_jointly(key_indices, &body),
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn supply_is_conserved_and_no_key_acts_outside_its_role(steps in prop::collection::vec(generate_step(), 60)) {
        let mut builder = describe_network(4, 0);
        builder.parameters.epoch_length = 100;
        (builder.parameters.trusting_period_ms, builder.parameters.unbonding_period_ms) = (200_000, 300_000);
        let mut chain = TestChain::from_version_2_builder(&builder);
        let handover = [SetIssuer(AssetId(1), get_address(0)), SetIssuer(AssetId(0), get_address(0)), SetAuthority(get_address(0))];
        let handover = handover.map(|action| chain.sign_as_authority(action));
        prop_assert_eq!(chain.execute_transactions(&handover), [ResultCode::SUCCESS; 3]);
        let (mut single_block_chain, mut transactions, mut receipts) = (chain.clone(), Vec::new(), Vec::new());
        for (salt, step) in (0..).zip(steps) {
            let (transaction, before) = (sign_step(&chain, salt, step), chain.ledger.get_finalized_state());
            let executed = chain.add_block(std::slice::from_ref(&transaction), &[]);
            assert_within_role(&before, &chain.ledger.get_finalized_state(), &transaction, executed.receipts.first().map(|it| it.code));
            chain.assert_supplies();
            transactions.push(transaction);
            receipts.extend_from_slice(&executed.receipts);
        }
        // Every change applies from the next transaction, so block boundaries have no effect.
        prop_assert_eq!(single_block_chain.add_block(&transactions, &[]).receipts.to_vec(), receipts);
    }
}
