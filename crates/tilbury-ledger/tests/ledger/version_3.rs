//! The rules that protocol version 3 adds, and their absence in version 2.

use tilbury_ledger::fixture::{PAYMENT_ASSET, derive_account_key, derive_owner_key};
use tilbury_types::GovernanceAction::{ScheduleVersion, SetFees, SetSigners};
use tilbury_types::{
    Action, Amount, AssetFees, MAX_OFFLINE_VALIDITY_MS, ResultCode, SignerSet, Stake, StakingAction, Term, Transaction,
    TransactionBody, VersionSchedule, to_single_use_salt,
};

use crate::governance::{build_offline_body, load_snapshot};
use crate::test_chain::{TestChain, build_transfer, get_address};

const SUCCESS: ResultCode = ResultCode::SUCCESS;
const SALT_USED: ResultCode = ResultCode::SALT_USED;
const DAY_S: u64 = 86_400;

/// Returns a chain that has started with version 3, and one that has switched to it.
fn create_chains() -> [TestChain; 2] {
    let mut chain = TestChain::with_version_2_genesis();
    let schedule = chain.sign_as_authority(ScheduleVersion(VersionSchedule { version: 3, term: Term(1) }));
    chain.add_block(&[schedule], &[]);
    chain.advance_to(14);
    [TestChain::with_version_3_genesis(), chain]
}

/// Adds blocks that change the fee and the account price from 10 and 100. Returns what a transfer in each has paid.
/// The chain stalls for a further `stall_s` after the second change.
pub(crate) fn change_fees(chain: &mut TestChain, stall_s: u64) -> [u64; 6] {
    // The seconds since the previous transfer, the new fees, and the recipient. Those from 4 on have no account.
    let blocks = [
        (1, Some((50, 200)), 10),
        (300, Some((60, 20)), 11),
        (600, None, 1),
        (1, None, 1),
        (1, Some((5, 20)), 1),
        (1, Some((60, 20)), 1),
    ];
    blocks.map(|(delay_s, fees, recipient_index)| {
        chain.next_slot += if delay_s == 600 { stall_s } else { 0 };
        for _ in 1..delay_s / 60 {
            chain.next_slot += 59;
            chain.advance_to(chain.get_height() + 1);
        }
        chain.next_slot += u64::min(delay_s, 60) - 1;
        let fees = fees.map(|(fee, price)| AssetFees { fee: Amount(fee), account_price: Amount(price) });
        let mut transactions = Vec::from_iter(fees.map(|fees| chain.sign_as_authority(SetFees(PAYMENT_ASSET, fees))));
        transactions.push(chain.sign_transfer(0, build_transfer(recipient_index, 0, 1)));
        chain.add_block(&transactions, &[]).receipts[transactions.len() - 1].fee.0
    })
}

pub(crate) fn bond_twice(chain: &mut TestChain) -> Vec<ResultCode> {
    let sign_bond = |validity_ms: u64| {
        let (expiry_ms, action) =
            (chain.get_next_time_ms() + validity_ms, Action::Staking(StakingAction::Bond(Stake(5))));
        Transaction::sign(&chain.chain_id, &derive_owner_key(0), to_single_use_salt(1), expiry_ms, action)
    };
    chain.execute_transactions(&[1000, 2000].map(sign_bond))
}

/// Executes offline transfers with one salt: at once, after 7 days, and after 2 more.
pub(crate) fn repeat_offline_transfer(chain: &mut TestChain) -> [ResultCode; 3] {
    [1, 7 * DAY_S, 2 * DAY_S].map(|delay_s| {
        chain.next_slot += delay_s - 1;
        let body = build_offline_body(chain, 2, build_transfer(1, 0, 1), 500);
        let transaction = chain.sign_jointly(&[2], &TransactionBody { salt: to_single_use_salt(1), ..body });
        chain.execute_transactions(&[transaction])[0]
    })
}

#[test]
fn fee_rise_is_charged_600_seconds_after_the_latest_change_and_a_cut_at_once() {
    assert_eq!(change_fees(&mut TestChain::with_version_2_genesis(), 0), [250, 80, 60, 60, 5, 60]);
    for mut chain in create_chains() {
        assert_eq!(change_fees(&mut chain, 0), [110, 30, 10, 60, 5, 5]);
        chain.assert_supplies();
    }
}

#[test]
fn stall_counts_as_60_seconds_of_the_delay_of_a_fee_rise() {
    for (mut chain, stall_s) in create_chains().into_iter().zip([1, DAY_S]) {
        assert_eq!(change_fees(&mut chain, stall_s), [110, 30, 10, 60, 5, 5]);
    }
}

#[test]
fn fee_rise_is_published_at_once_and_its_delay_survives_a_snapshot() {
    let (mut chain, fees) =
        (TestChain::with_version_3_genesis(), AssetFees { fee: Amount(900), account_price: Amount(0) });
    let rise = chain.sign_as_authority(SetFees(PAYMENT_ASSET, fees));
    chain.add_block(&[rise], &[]);
    chain.advance_to(2);
    let (header, path) = chain.ledger.get_finalized_state().prove_governance().unwrap();
    assert_eq!((path.compute_state_root(), path.governance.assets[1].fee), (header.state_root, fees.fee));
    let (mut ledger, transfer) = (load_snapshot(&chain), chain.sign_transfer(0, build_transfer(1, 0, 500)));
    assert_eq!(chain.execute_transactions(&[transfer]), [SUCCESS]);
    chain.assert_replays(&mut ledger, 2);
}

#[test]
fn staking_action_uses_up_its_salt() {
    assert_eq!(bond_twice(&mut TestChain::with_version_2_genesis()), [SUCCESS, SUCCESS]);
    for mut chain in create_chains() {
        assert_eq!(bond_twice(&mut chain), [SUCCESS, SALT_USED]);
    }
}

#[test]
fn salt_of_an_offline_transaction_outlasts_the_longest_validity() {
    assert_eq!(repeat_offline_transfer(&mut TestChain::with_version_2_genesis()), [SUCCESS; 3]);
    for mut chain in create_chains() {
        assert_eq!(repeat_offline_transfer(&mut chain), [SUCCESS, SALT_USED, SUCCESS]);
    }
}

/// Gives account 3 a signer set that consists of its own key.
pub(crate) fn share_account(chain: &mut TestChain) {
    let action = SetSigners(SignerSet::new(1, vec![get_address(3)]).unwrap());
    let transaction = chain.sign_governance(&derive_account_key(3), PAYMENT_ASSET, action);
    assert_eq!(chain.execute_transactions(&[transaction]), [SUCCESS]);
}

/// Executes an ordinary transfer of account 3. Returns the result of an offline one with its salt in its last second.
pub(crate) fn repeat_ordinary_transfer(chain: &mut TestChain) -> ResultCode {
    let (salt, time_ms) = (to_single_use_salt(1), chain.get_next_time_ms());
    let body = build_offline_body(chain, 3, build_transfer(1, 0, 1), 500);
    let offline = TransactionBody { salt, valid_until_ms: time_ms + MAX_OFFLINE_VALIDITY_MS, ..body };
    let ordinary = TransactionBody { offline_max_fee: None, valid_until_ms: time_ms, ..offline.clone() };
    assert_eq!(chain.execute_transactions(&[chain.sign_jointly(&[3], &ordinary)]), [SUCCESS]);
    chain.next_slot += 7 * DAY_S - 1;
    chain.execute_transactions(&[chain.sign_jointly(&[3], &offline)])[0]
}

#[test]
fn offline_transaction_of_a_shared_account_repeats_no_ordinary_one() {
    let chains = create_chains().into_iter().chain([TestChain::with_version_2_genesis()]);
    for (mut chain, expected) in chains.zip([SALT_USED, SALT_USED, SUCCESS]) {
        share_account(&mut chain);
        assert_eq!(repeat_ordinary_transfer(&mut chain), expected);
    }
}

#[test]
fn salt_of_a_plain_account_does_not_outlast_an_offline_transaction() {
    // A batch of version 4 has an idempotency key, which does.
    let code = repeat_ordinary_transfer(&mut TestChain::with_version_3_genesis());
    assert_eq!(code, SUCCESS);
}

/// The stored blocks of version 2 must replay, so its charges cannot change.
#[test]
#[should_panic(expected = "known issue: a transfer pays a fee that was raised after its signature")]
fn known_issue_issuer_charges_any_fee_in_version_2() {
    let fees = change_fees(&mut TestChain::with_version_2_genesis(), 0);
    assert_eq!(fees[0], 110, "known issue: a transfer pays a fee that was raised after its signature");
}
