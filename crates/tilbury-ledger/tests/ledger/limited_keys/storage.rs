//! Limited keys in snapshots, in exports and before protocol version 6.

use tilbury_ledger::AccountControls;
use tilbury_types::{GovernanceAction, MAX_ASSET_LIMIT_COUNT, SignerSet, decode, encode};

use super::*;
use crate::governance::load_snapshot;
use crate::version_4::migration::start_exported_chain;
use crate::version_4::{build_governance_leg, build_payment};

#[test]
fn record_without_limited_keys_has_its_earlier_encoding_and_no_other() {
    let controls = AccountControls { is_removed: true, ..AccountControls::new(get_address(0)) };
    let encode_record = |suffix: &[u8]| [&get_address(0).0[..], &[0; 5], suffix].concat();
    assert_eq!(encode(&controls), encode_record(&[1]));
    assert_eq!(decode(&encode_record(&[1])), Ok(controls));
    for suffix in [&[4][..], &[2, 0, 0, 0, 0]] {
        assert!(decode::<AccountControls>(&encode_record(suffix)).is_err());
    }
}

#[test]
fn snapshot_keeps_the_largest_record_with_its_costs() {
    let mut chain = create_chain();
    let signers = SignerSet::new(1, Vec::from_iter((0..10).map(get_address))).unwrap();
    chain.execute_legs(0, None, &[build_governance_leg(PAYMENT_ASSET, GovernanceAction::SetSigners(signers))]);
    (0..MAX_ASSET_LIMIT_COUNT).for_each(|index| chain.grant_key(0, 10 + index, [1000, 1000]));
    assert_eq!(chain.execute_with_key(10, &[build_payment(1, 900)]), [Code::SUCCESS]);
    chain.add_block(&[], &[]);
    let controls = load_snapshot(&chain).get_finalized_state().get_account_controls(&get_address(0));
    assert_eq!(controls, chain.ledger.get_finalized_state().get_account_controls(&get_address(0)));
    // A snapshot's leaf has at most 6,000 bytes, and the account can also be frozen in 256 assets.
    assert!(encode(&controls).len() + 256 * size_of::<AssetId>() <= 6000);
}

#[test]
fn export_keeps_the_keys_and_frees_no_allowance() {
    let mut chain = create_chain();
    chain.grant_key(0, 10, [1000, 1000]);
    // The new chain starts at an earlier time.
    chain.next_slot = 100 * HOUR_S;
    assert_eq!(chain.execute_with_key(10, &[build_payment(1, 900)]), [Code::SUCCESS]);
    let (mut chain, _) = start_exported_chain(&chain);
    let legs = [81, 70].map(|amount| build_payment(1, amount));
    assert_eq!(chain.execute_with_key(10, &legs), [Code::DAILY_LIMIT_EXCEEDED, Code::SUCCESS]);
}

#[test]
fn version_5_has_no_limited_keys() {
    let mut chain = TestChain::from_version_5_builder(&describe_network(6, 3));
    let transaction = chain.sign_compound(&[0], Compound::new(None, vec![build_grant(10, 1, 1)]));
    let quote = chain.ledger.get_finalized_state().quote_fees(&chain.to_entry(&transaction));
    assert_eq!(quote, Err(SkipReason::NeedsVersion { required: 6, current: 5 }));
    let batches = chain.build_batches(&[transaction]);
    assert!(chain.ledger.build_block(chain.build_template(), Vec::new(), &batches).is_err());
}

#[test]
fn admission_reserves_fees_from_the_rest_of_the_daily_limit() {
    let mut chain = create_chain();
    chain.grant_key(0, 10, [1000, 1000]);
    chain.execute_with_key(10, &[build_payment(1, 900)]);
    let transaction = chain.sign_for(0, &[10], Compound::new(None, vec![build_payment(1, 1)]));
    let quote = chain.ledger.get_finalized_state().quote_fee(&chain.to_entry(&transaction));
    assert_eq!(quote, Ok((Amount(10), Amount(90))));
}
