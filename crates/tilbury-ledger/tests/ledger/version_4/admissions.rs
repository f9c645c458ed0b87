//! Assets that only admitted holders can use, and freezes of many accounts.

use tilbury_types::{ResultCode as Code, SkipReason};

use super::holds::{build_capture, build_hold};
use super::*;

pub(crate) fn build_admission(holder_index: usize, is_admitted: bool) -> Leg {
    Leg::SetAdmission { asset: PAYMENT_ASSET, holder: get_address(holder_index), is_admitted }
}

pub(crate) fn build_restriction(is_restricted: bool) -> Leg {
    Leg::SetRestriction { asset: PAYMENT_ASSET, is_restricted }
}

impl TestChain {
    fn execute_as_issuer(&mut self, legs: Vec<Leg>) -> Vec<Code> {
        let compound = Compound { is_atomic: true, ..Compound::new(None, legs) };
        let transaction = self.sign_action(&derive_authority_key(), compound.into());
        self.execute_transactions(&[transaction])
    }

    pub(super) fn restrict_asset(&mut self, holder_indices: &[usize]) {
        let legs = holder_indices.iter().map(|index| build_admission(*index, true)).chain([build_restriction(true)]);
        assert_eq!(self.execute_as_issuer(legs.collect()).last(), Some(&Code::RESTRICTION_SET));
    }
}

#[test]
fn restricted_asset_moves_only_between_admitted_holders() {
    let mut chain = TestChain::with_version_4_genesis();
    assert_eq!(
        chain.execute_legs(0, None, &[build_restriction(true), build_admission(0, true)]),
        [Code::NOT_ISSUER; 2]
    );
    chain.restrict_asset(&[0, 1]);
    let transfers = [(0, 1), (0, 2), (2, 0)].map(|(from, to)| chain.sign_transfer(from, build_transfer(to, 0, 5)));
    assert_eq!(chain.execute_transactions(&transfers), [Code::SUCCESS, Code::RECIPIENT_NOT_ADMITTED]);
    let quote = chain.ledger.get_finalized_state().quote_fee(&chain.to_entry(&transfers[2]));
    assert_eq!(quote, Err(SkipReason::SenderNotAdmitted(PAYMENT_ASSET)));
    assert_eq!(chain.execute_legs(2, None, &[build_payment(0, 1)]), []);
    let sponsored = join_instructions(false, [build_instruction(2, None, vec![build_payment(0, 1)])]);
    assert_eq!(chain.execute_compound(&[0, 2], sponsored)[0].code, Code::OWNER_NOT_ADMITTED);
    chain.execute_as_issuer(vec![build_restriction(false)]);
    assert_eq!(chain.execute_transactions(&transfers), [Code::SUCCESS]);
}

#[test]
fn hold_needs_both_admissions_until_its_capture() {
    let mut chain = TestChain::with_version_4_genesis();
    chain.restrict_asset(&[0, 1]);
    assert_eq!(chain.execute_legs(0, None, &[build_hold(2, 5, 100).into()]), [Code::RECIPIENT_NOT_ADMITTED]);
    let id = chain.place_hold(&build_hold(1, 5, 100));
    chain.execute_as_issuer(vec![build_admission(0, false)]);
    assert_eq!(chain.execute_legs(1, None, &[build_capture(id, 5, b"")]), [Code::HOLDER_NOT_ADMITTED]);
}

#[test]
fn aborted_transaction_reverts_freezes_and_restrictions() {
    let mut chain = TestChain::with_version_4_genesis();
    let [freeze, failure] = [
        GovernanceAction::Freeze(PAYMENT_ASSET, get_address(1)),
        GovernanceAction::Mint(PAYMENT_ASSET, Default::default()),
    ]
    .map(|action| build_governance_leg(PAYMENT_ASSET, action));
    let codes = chain.execute_as_issuer(vec![freeze, build_restriction(true), failure]);
    assert_eq!(codes, [Code::ABORTED, Code::ABORTED, Code::ZERO_AMOUNT]);
    assert_eq!(chain.execute_legs(0, None, &[build_payment(1, 1)]), [Code::SUCCESS]);
}
