//! The assets' shares of the key table.

use tilbury_types::ResultCode as Code;

use super::*;
use crate::governance::{EURO, add_asset};

fn list_quotas(chain: &TestChain) -> Vec<u32> {
    (0..).map_while(|index| chain.ledger.get_finalized_state().get_key_quota(AssetId(index))).collect()
}

#[test]
fn assets_share_what_the_authority_has_not_assigned() {
    let mut chain = TestChain::with_version_4_genesis();
    assert_eq!(list_quotas(&chain), [150_000_000; 2]);
    assert_eq!(chain.set_key_quota(EURO, Some(1)), Code::INVALID_QUOTA);
    for quota in [300_000_000, 280_000_000] {
        assert_eq!(chain.set_key_quota(PAYMENT_ASSET, Some(quota)), Code::QUOTA_SET);
    }
    chain.execute_as_authority(add_asset("EUR", 0));
    for quota in [20_000_001, u32::MAX] {
        assert_eq!(chain.set_key_quota(EURO, Some(quota)), Code::INVALID_QUOTA);
    }
    let leg = Leg::SetKeyQuota { fee_asset: PAYMENT_ASSET, asset: EURO, quota: Some(1) };
    assert_eq!(chain.execute_legs(0, None, &[leg]), [Code::NOT_AUTHORITY]);
    assert_eq!(list_quotas(&chain), [10_000_000, 280_000_000, 10_000_000]);
    assert_eq!(chain.set_key_quota(PAYMENT_ASSET, None), Code::QUOTA_SET);
    assert_eq!(list_quotas(&chain), [100_000_000; 3]);
}

#[test]
fn longer_keys_leave_capacity_for_shorter_ones_and_for_other_assets() {
    let mut chain = TestChain::with_version_4_genesis();
    chain.set_key_quota(PAYMENT_ASSET, Some(10));
    for (owner_index, deadline_s, accepted_count) in [(0, 3 * DAY_S, 5), (1, DAY_S, 5), (2, 60, 2)] {
        let build_compound = |id_byte| Compound::new(build_key(id_byte, deadline_s), vec![build_payment(3, 1)]);
        let transactions =
            Vec::from_iter((0..=accepted_count).map(|it| chain.sign_compound(&[owner_index], build_compound(it))));
        let expected = [vec![Code::SUCCESS; accepted_count.into()], vec![Code::QUOTA_EXCEEDED]].concat();
        assert_eq!(chain.execute_transactions(&transactions), expected);
    }
    let codes = chain.execute_legs(3, None, &[build_invoice(0, 1, 60), build_payment(0, 1)]);
    assert_eq!(codes, [Code::INVOICE_QUOTA_EXCEEDED, Code::SUCCESS]);
    let cancellation = Compound::new(build_key(1, 60), vec![Leg::Cancel { fee_asset: AssetId(0) }]);
    let transaction = chain.sign_action(&derive_authority_key(), cancellation.into());
    assert_eq!(chain.execute_transactions(&[transaction]), [Code::CANCELLED]);

    chain.next_slot = 61;
    let instructions = [1, 2, 3].map(|id_byte| build_instruction(3, build_key(id_byte, 120), vec![CANCEL]));
    let codes = [true, false]
        .map(|is_atomic| list_codes(&chain.execute_compound(&[3], join_instructions(is_atomic, instructions.clone()))));
    assert_eq!(
        codes,
        [Code::OTHER_INSTRUCTION_REFUSED, Code::CANCELLED].map(|code| [code, code, Code::QUOTA_EXCEEDED])
    );
}
