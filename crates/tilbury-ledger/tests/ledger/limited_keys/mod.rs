//! Limited keys. The fee is 10, the account price is 100, and only the accounts 0 to 3 exist.

mod properties;
mod scenarios;
mod storage;

use tilbury_ledger::fixture::{PAYMENT_ASSET, derive_account_key};
use tilbury_types::{
    Amount, AssetId, AssetLimit, Compound, KeyLimits, Leg, LimitedKeyChange, ResultCode as Code, SkipReason,
    Transaction,
};

use crate::governance::add_asset;
use crate::test_chain::{TestChain, describe_network, get_address};

const HOUR_S: u64 = 3600;

/// Returns a chain whose account 0 issues [`crate::governance::EURO`].
fn create_chain() -> TestChain {
    let mut builder = describe_network(6, 3);
    builder.account_balance = Amount(1_000_000);
    // No term ends, so no block has the receipts of rewards.
    builder.parameters.epoch_length = 200;
    builder.parameters.trusting_period_ms = 400_000;
    builder.parameters.unbonding_period_ms = 500_000;
    let mut chain = TestChain::start_with_version(&builder, 6);
    chain.execute_as_authority(add_asset("EUR", 0));
    chain
}

/// Returns a chain with every scenario, followed by random transactions.
pub(crate) fn run_vector_scenario() -> TestChain {
    let mut chain = create_chain();
    scenarios::SCENARIOS.iter().for_each(|run_scenario| run_scenario(&mut chain));
    properties::run_random_blocks(&mut chain, 1, 12);
    chain
}

fn build_limit(asset: AssetId, max_payment: u64, daily_limit: u64) -> AssetLimit {
    AssetLimit { asset, max_payment: Amount(max_payment), daily_limit: Amount(daily_limit) }
}

fn build_change(key_index: usize, limits: Option<KeyLimits>) -> Leg {
    Leg::SetLimitedKey(Box::new(LimitedKeyChange { fee_asset: PAYMENT_ASSET, key: get_address(key_index), limits }))
}

/// Returns the leg that gives a key without an expiry these limits in [`PAYMENT_ASSET`].
fn build_grant(key_index: usize, max_payment: u64, daily_limit: u64) -> Leg {
    let assets = vec![build_limit(PAYMENT_ASSET, max_payment, daily_limit)];
    build_change(key_index, Some(KeyLimits { expiry_s: u32::MAX, assets }))
}

impl TestChain {
    fn grant_key(&mut self, account_index: usize, key_index: usize, [max_payment, daily_limit]: [u64; 2]) {
        let codes = self.execute_legs(account_index, None, &[build_grant(key_index, max_payment, daily_limit)]);
        assert_eq!(codes, [Code::LIMITED_KEY_SET]);
    }

    /// Signs `compound` of the account `sender_index` with only the keys `key_indices`.
    fn sign_for(&mut self, sender_index: usize, key_indices: &[usize], compound: Compound) -> Transaction {
        let body = self.sign_action(&derive_account_key(sender_index), compound.into()).body;
        self.sign_jointly(key_indices, &body)
    }

    /// Adds a block in which the key `key_index` signs `legs` of account 0, and returns the result codes.
    fn execute_with_key(&mut self, key_index: usize, legs: &[Leg]) -> Vec<Code> {
        let transaction = self.sign_for(0, &[key_index], Compound::new(None, legs.to_vec()));
        self.execute_transactions(&[transaction])
    }

    /// Asserts that admission names `expected` for `transaction`, and that a block skips it.
    fn assert_skipped(&mut self, transaction: Transaction, expected: SkipReason) {
        assert_eq!(self.ledger.get_finalized_state().quote_fees(&self.to_entry(&transaction)), Err(expected));
        assert_eq!(self.execute_transactions(&[transaction]), []);
    }

    /// Returns what counts against the first daily limit of the key `key_index` of the account `account_index`.
    fn sum_costs(&self, account_index: usize, key_index: usize) -> u64 {
        let state = self.ledger.get_finalized_state();
        let keys = state.get_account_controls(&get_address(account_index)).limited_keys;
        let key = keys.iter().find(|it| it.key == get_address(key_index)).expect("the account has the key");
        key.budgets[0].sum_costs(state.get_time_ms()).0
    }
}
