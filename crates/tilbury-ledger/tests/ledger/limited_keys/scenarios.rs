//! One scenario for each way in which a key could exceed its limits. Each has keys of its own, so they can share a chain.

use tilbury_types::{
    Action, CHANGEOVER_NAME, FINAL_DEADLINE_S, GovernanceAction, IdempotencyKey, KeyId, SignerSet, Stake,
    StakingAction, StoreId, Transfer,
};

use super::*;
use crate::governance::EURO;
use crate::test_chain::build_transfer;
use crate::version_4::holds::{build_capture, build_hold, build_release};
use crate::version_4::{
    CANCEL, build_governance_leg, build_instruction, build_invoice, build_key, build_payment, join_instructions,
};

const PAYMENT_LIMIT: Code = Code::PAYMENT_LIMIT_EXCEEDED;
const DAILY_LIMIT: Code = Code::DAILY_LIMIT_EXCEEDED;

macro_rules! define_scenarios {
    ($($name:ident),* $(,)?) => {
        pub(super) const SCENARIOS: &[fn(&mut TestChain)] = &[$($name),*];

        mod tests {
            $(#[test]
            fn $name() {
                super::$name(&mut super::create_chain());
            })*
        }
    };
}

define_scenarios!(
    midnight_frees_no_allowance,
    limits_count_amounts_and_the_fees_of_failures,
    limits_count_account_prices_and_key_prices,
    limits_count_holds_and_what_their_recipient_gives_up,
    limits_count_sponsored_fees_and_revert_with_an_exchange,
    key_of_two_parties_authorizes_neither,
    key_signs_only_the_listed_legs_and_assets,
    change_keeps_the_costs_of_its_own_block,
    key_ends_with_its_expiry_its_removal_or_new_signers,
);

fn get_next_time_s(chain: &TestChain) -> u32 {
    (chain.get_next_time_ms() / 1000) as u32
}

fn limits_count_amounts_and_the_fees_of_failures(chain: &mut TestChain) {
    chain.grant_key(0, 10, [310, 700]);
    let balance = chain.get_balance(&get_address(0), PAYMENT_ASSET);
    let legs = [301, u64::MAX, 300].map(|amount| build_payment(1, amount));
    assert_eq!(chain.execute_with_key(10, &legs), [PAYMENT_LIMIT, PAYMENT_LIMIT, Code::SUCCESS]);
    // The transactions of one block share the allowance, and the last one cannot pay its fee.
    let expiry_s = get_next_time_s(chain) + 60;
    let legs = [build_invoice(1, 300, expiry_s), build_payment(1, 51), build_payment(1, 40), build_payment(1, 1)];
    let transactions = legs.map(|leg| chain.sign_for(0, &[10], Compound::new(None, vec![leg])));
    assert_eq!(chain.execute_transactions(&transactions), [Code::SUCCESS, DAILY_LIMIT, Code::SUCCESS]);
    assert_eq!(balance - chain.get_balance(&get_address(0), PAYMENT_ASSET), 700);
    chain.assert_skipped(transactions[3].clone(), SkipReason::FeeAboveDailyLimit(PAYMENT_ASSET));
    assert_eq!(chain.execute_legs(0, None, &[build_payment(1, 5000)]), [Code::SUCCESS], "the signers have no limit");
}

fn limits_count_account_prices_and_key_prices(chain: &mut TestChain) {
    chain.grant_key(0, 11, [200, 1000]);
    let hold = |amount| build_hold(51, amount, get_next_time_s(chain) + 600).into();
    let legs = [build_payment(50, 91), build_payment(50, 90), hold(91), hold(90)];
    assert_eq!(chain.execute_with_key(11, &legs)[..4], [PAYMENT_LIMIT, Code::SUCCESS, PAYMENT_LIMIT, Code::HELD]);
    assert_eq!(chain.sum_costs(0, 11), 420);
    let transactions = [91, 90].map(|amount| {
        chain.sign_for(0, &[11], Compound::new(build_key(1, FINAL_DEADLINE_S), vec![build_payment(1, amount)]))
    });
    // The failure has used the key, so the payment stays unpaid.
    assert_eq!(chain.execute_transactions(&transactions), [PAYMENT_LIMIT, Code::KEY_USED]);
    assert_eq!(chain.sum_costs(0, 11), 640);
    let max_fees = vec![(PAYMENT_ASSET, Amount(1000))];
    let offline =
        Compound { is_offline: true, max_fees, ..Compound::new(build_key(2, FINAL_DEADLINE_S), vec![CANCEL]) };
    let transaction = chain.sign_for(0, &[11], offline);
    chain.assert_skipped(transaction, SkipReason::FeeAbovePaymentLimit(PAYMENT_ASSET));
}

fn limits_count_holds_and_what_their_recipient_gives_up(chain: &mut TestChain) {
    chain.grant_key(0, 12, [600, 600]);
    chain.grant_key(1, 13, [110, 1000]);
    let hold = build_hold(1, 500, get_next_time_s(chain) + 600);
    let transaction = chain.sign_for(0, &[12], Compound::new(None, vec![hold.clone().into()]));
    let hold_id = hold.compute_id(&chain.add_block(&[transaction], &[]).receipts.to_vec()[0].id);
    let legs = vec![build_release(hold_id), build_capture(hold_id, 399, b""), build_capture(hold_id, 400, b"")];
    let transaction = chain.sign_for(1, &[13], Compound::new(None, legs));
    assert_eq!(chain.execute_transactions(&[transaction])[..3], [PAYMENT_LIMIT, PAYMENT_LIMIT, Code::CAPTURED]);
    assert_eq!([chain.sum_costs(0, 12), chain.sum_costs(1, 13)], [510, 130]);
    assert_eq!(chain.execute_with_key(12, &[build_payment(1, 81)]), [DAILY_LIMIT], "the end of a hold frees nothing");
    // The account's own key could release for free now, and a failure of that could be repeated without an end.
    let hold_id = chain.place_hold(&hold);
    chain.execute_as_authority(GovernanceAction::Freeze(PAYMENT_ASSET, get_address(1)));
    let transaction = chain.sign_for(1, &[13], Compound::new(None, vec![build_release(hold_id)]));
    chain.assert_skipped(transaction, SkipReason::SenderFrozen(PAYMENT_ASSET));
    chain.execute_as_authority(GovernanceAction::Unfreeze(PAYMENT_ASSET, get_address(1)));
}

fn limits_count_sponsored_fees_and_revert_with_an_exchange(chain: &mut TestChain) {
    chain.grant_key(0, 14, [500, 1000]);
    chain.grant_key(2, 15, [50, 1000]);
    let mut exchange = |amount| {
        let dealer = build_instruction(0, None, vec![build_payment(3, 400)]);
        let customer = build_instruction(2, None, vec![build_payment(52, amount)]);
        let transaction = chain.sign_for(0, &[14, 15], join_instructions(true, [dealer, customer]));
        (chain.execute_transactions(&[transaction]), [chain.sum_costs(0, 14), chain.sum_costs(2, 15)])
    };
    assert_eq!(exchange(51), (vec![Code::ABORTED, PAYMENT_LIMIT, Code::SPONSORED], [20, 0]));
    assert_eq!(exchange(50), (vec![Code::SUCCESS, Code::SUCCESS, Code::SPONSORED], [540, 50]));
    // The sponsor's limit stops the price of another account's recipient.
    let legs = [53, 54, 55, 56, 57].map(|index| build_payment(index, 1)).to_vec();
    let transaction = chain.sign_for(0, &[14, 3], join_instructions(false, [build_instruction(3, None, legs)]));
    assert_eq!(chain.execute_transactions(&[transaction])[3..5], [Code::SUCCESS, DAILY_LIMIT]);
    assert_eq!(chain.sum_costs(0, 14), 990);
}

fn key_of_two_parties_authorizes_neither(chain: &mut TestChain) {
    // Account 3 signs a quote as the customer, and its key is also a limited key of the dealer.
    chain.grant_key(1, 3, [500, 500]);
    let dealer = build_instruction(1, None, vec![build_payment(2, 400)]);
    let quote = join_instructions(true, [dealer, build_instruction(3, None, vec![build_payment(2, 1)])]);
    let transaction = chain.sign_for(1, &[3], quote.clone());
    chain.assert_skipped(transaction, SkipReason::TooFewSignatures { signature_count: 0, threshold: 1 });
    let transaction = chain.sign_for(1, &[1, 3], quote);
    assert_eq!(chain.execute_transactions(&[transaction])[..2], [Code::SUCCESS; 2]);
    assert_eq!(chain.sum_costs(1, 3), 0);
}

fn key_signs_only_the_listed_legs_and_assets(chain: &mut TestChain) {
    let assets = [0, 1, 2].map(|asset| build_limit(AssetId(asset), 1000, 10_000));
    let limits = |assets: &[_]| Some(KeyLimits { expiry_s: u32::MAX, assets: assets.to_vec() });
    chain.execute_legs(0, None, &[build_change(16, limits(&assets))]);
    let mint = build_governance_leg(EURO, GovernanceAction::Mint(EURO, Amount(50)));
    assert_eq!(chain.execute_legs(0, None, std::slice::from_ref(&mint)), [Code::SUCCESS]);
    let assignment = Transfer { reference: StoreId([1; 16]).to_reference(), ..build_transfer(0, 0, 1) };
    let set_signers = GovernanceAction::SetSigners(SignerSet::new(1, vec![get_address(16)]).unwrap());
    let legs = [
        mint,
        build_governance_leg(PAYMENT_ASSET, set_signers),
        build_grant(16, u64::MAX, u64::MAX),
        build_change(16, None),
        Leg::SetRestriction { asset: EURO, is_restricted: true },
        Leg::Transfer(assignment),
        build_hold(0, 1, get_next_time_s(chain) + 600).into(),
    ];
    for leg in legs {
        assert_eq!(chain.execute_with_key(16, std::slice::from_ref(&leg)), [Code::NOT_PERMITTED], "{leg:?}");
    }
    assert_eq!(chain.get_balance(&get_address(0), EURO), 48, "the issuer's limited key pays its fees");
    assert_eq!(chain.execute_with_key(16, &[build_payment(0, 0)]), [Code::ZERO_AMOUNT], "a refund row's record");
    let bond = build_instruction(0, None, vec![Leg::Staking(StakingAction::Bond(Stake(1)))]);
    let body =
        chain.sign_action(&tilbury_ledger::fixture::derive_owner_key(0), join_instructions(false, [bond]).into()).body;
    let keys = [&tilbury_ledger::fixture::derive_owner_key(0), &derive_account_key(16)];
    let transaction = Transaction::sign_with_keys(&chain.chain_id, &keys, body);
    assert_eq!(chain.execute_transactions(&[transaction]), [Code::NOT_PERMITTED, Code::SPONSORED]);

    let body = chain.sign_action(&derive_account_key(0), Action::Transfer(build_transfer(1, 0, 1))).body;
    chain.assert_skipped(chain.sign_jointly(&[16], &body), SkipReason::NotPermitted);
    let changeover_key =
        IdempotencyKey { id: KeyId::derive(CHANGEOVER_NAME.as_bytes(), 0), deadline_s: FINAL_DEADLINE_S };
    let transaction = chain.sign_for(0, &[16], Compound::new(Some(changeover_key), vec![CANCEL]));
    chain.assert_skipped(transaction, SkipReason::NotPermitted);

    chain.execute_legs(0, None, &[build_change(16, limits(&assets[2..]))]);
    let transaction = chain.sign_for(0, &[16], Compound::new(None, vec![build_payment(1, 1)]));
    chain.assert_skipped(transaction, SkipReason::AssetWithoutLimit(PAYMENT_ASSET));
    let sponsored = join_instructions(false, [build_instruction(0, None, vec![build_payment(1, 1)])]);
    let transaction = chain.sign_for(3, &[3, 16], sponsored);
    assert_eq!(chain.execute_transactions(&[transaction]), [Code::NOT_PERMITTED, Code::SPONSORED]);
}

fn midnight_frees_no_allowance(chain: &mut TestChain) {
    chain.grant_key(0, 17, [1000, 1000]);
    let midnight_slot = (chain.next_slot + 2).next_multiple_of(24 * HOUR_S);
    let slots = [midnight_slot - 1, midnight_slot, midnight_slot + 24 * HOUR_S - 1, midnight_slot + 24 * HOUR_S];
    let codes = slots.map(|slot| {
        chain.next_slot = slot;
        chain.execute_with_key(17, &[build_payment(1, 900)])[0]
    });
    assert_eq!(codes, [Code::SUCCESS, DAILY_LIMIT, DAILY_LIMIT, Code::SUCCESS]);
}

fn change_keeps_the_costs_of_its_own_block(chain: &mut TestChain) {
    chain.grant_key(0, 18, [1000, 1000]);
    let pay = |amount| Compound::new(None, vec![build_payment(1, amount)]);
    let failing_change = Compound { is_atomic: true, ..Compound::new(None, vec![build_change(99, None)]) };
    let transactions = [
        chain.sign_for(0, &[18], pay(600)),
        chain.sign_for(3, &[3], failing_change),
        chain.sign_for(0, &[18], pay(600)),
        chain.sign_for(0, &[0], Compound::new(None, vec![build_grant(18, 1000, 1100)])),
        chain.sign_for(0, &[18], pay(600)),
    ];
    let expected = [Code::SUCCESS, Code::UNKNOWN_LIMITED_KEY, DAILY_LIMIT, Code::LIMITED_KEY_SET, DAILY_LIMIT];
    assert_eq!(chain.execute_transactions(&transactions), expected);
    assert_eq!(chain.sum_costs(0, 18), 630);
    // Only the signers can do this, and they could pay any amount themselves.
    let transactions = [
        chain.sign_for(0, &[18], pay(1)),
        chain.sign_for(0, &[0], Compound::new(None, vec![build_change(18, None)])),
        chain.sign_for(0, &[0], Compound::new(None, vec![build_grant(18, 1000, 1000)])),
    ];
    chain.execute_transactions(&transactions);
    assert_eq!(chain.sum_costs(0, 18), 0);
}

fn key_ends_with_its_expiry_its_removal_or_new_signers(chain: &mut TestChain) {
    let expiry_s = get_next_time_s(chain) + 1;
    let limits = |expiry_s| Some(KeyLimits { expiry_s, assets: vec![build_limit(PAYMENT_ASSET, 100, 100)] });
    assert_eq!(chain.execute_legs(0, None, &[build_change(19, limits(expiry_s))]), [Code::LIMITED_KEY_SET]);
    assert_eq!(chain.execute_with_key(19, &[build_payment(1, 1)]), [Code::SUCCESS]);
    assert_eq!(chain.execute_with_key(19, &[build_payment(1, 1)]), []);
    let sign_payment =
        |chain: &mut TestChain, key| chain.sign_for(0, &[key], Compound::new(None, vec![build_payment(1, 1)]));
    let transaction = sign_payment(chain, 19);
    chain.assert_skipped(transaction, SkipReason::LimitedKeyExpired { expiry_s });
    assert_eq!(chain.execute_legs(0, None, &[build_change(19, limits(expiry_s))]), [Code::INVALID_EXPIRY]);
    assert_eq!(chain.execute_legs(0, None, &[build_change(19, None)]), [Code::LIMITED_KEY_SET]);
    let transaction = sign_payment(chain, 19);
    chain.assert_skipped(transaction, SkipReason::UnknownSigner(get_address(19)));

    let assets = Vec::from_iter((0..16).map(|asset| build_limit(AssetId(asset), 1, 1)));
    chain.grant_key(0, 20, [100, 100]);
    let leg = build_change(21, Some(KeyLimits { expiry_s: u32::MAX, assets }));
    assert_eq!(chain.execute_legs(0, None, &[leg]), [Code::TOO_MANY_LIMITS]);
    let signers = SignerSet::new(1, vec![get_address(0), get_address(22)]).unwrap();
    chain.execute_legs(0, None, &[build_governance_leg(PAYMENT_ASSET, GovernanceAction::SetSigners(signers))]);
    let transaction = sign_payment(chain, 20);
    chain.assert_skipped(transaction, SkipReason::UnknownSigner(get_address(20)));
    for key_index in [0, 22] {
        assert_eq!(chain.execute_legs(0, None, &[build_grant(key_index, 1, 1)]), [Code::KEY_IS_SIGNER]);
    }
}

#[test]
#[should_panic(expected = "known issue: the limited key has cancelled")]
fn known_issue_limited_key_can_use_a_predictable_name() {
    let mut chain = create_chain();
    chain.grant_key(0, 10, [110, 110]);
    let transaction = chain.sign_for(0, &[10], Compound::new(build_key(1, FINAL_DEADLINE_S), vec![CANCEL]));
    chain.execute_transactions(&[transaction]);
    let codes = chain.execute_legs(0, build_key(1, FINAL_DEADLINE_S), &[build_payment(1, 5000)]);
    assert_eq!(codes, [Code::SUCCESS], "known issue: the limited key has cancelled an order of the account's signers");
}
