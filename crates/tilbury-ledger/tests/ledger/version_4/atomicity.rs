//! Atomic transactions.

use tilbury_types::{Amount, ResultCode as Code};

use super::*;

#[test]
fn failed_leg_reverts_payments_new_accounts_invoices_and_mints() {
    let mut chain = TestChain::with_version_4_genesis();
    chain.execute_as_authority(GovernanceAction::SetIssuer(PAYMENT_ASSET, get_address(0)));
    let (governance, recipient) = (chain.get_governance(), chain.ledger.get_account(&get_address(2)));
    let build_exchange = |id_byte, amount| {
        let mint = build_governance_leg(PAYMENT_ASSET, GovernanceAction::Mint(PAYMENT_ASSET, Amount(5000)));
        let first = build_instruction(0, None, vec![mint, build_payment(4, 5000), build_invoice(2, 5, 100)]);
        let second = build_instruction(1, build_key(id_byte, 100), vec![build_payment(2, amount), build_payment(2, 1)]);
        join_instructions(true, [first, second])
    };
    let receipts = chain.execute_compound(&[0, 1], build_exchange(1, 1001));
    assert_eq!(
        list_codes(&receipts[..5]),
        [Code::ABORTED, Code::ABORTED, Code::ABORTED, Code::INSUFFICIENT_FUNDS, Code::ABORTED]
    );
    assert_eq!((list_fees(&receipts), chain.list_balances()), (vec![0, 10, 10, 0, 0, 10, 10], [960, 1000]));
    assert_eq!([2, 4].map(|index| chain.ledger.get_account(&get_address(index))), [recipient, None]);
    assert_eq!(chain.get_governance(), governance);

    assert_eq!(chain.execute_compound(&[0, 1], build_exchange(1, 999))[3].code, Code::KEY_USED);
    assert_eq!(list_codes(&chain.execute_compound(&[0, 1], build_exchange(2, 999))[..5]), [Code::SUCCESS; 5]);
    assert_eq!(chain.list_balances(), [775, 0, 2005, 1000, 5000]);
    assert_eq!(chain.execute_legs(3, None, &[build_invoice(2, 5, 100)]), [Code::INVOICE_PAID]);
}

#[test]
fn one_refusal_refuses_all_instructions_only_if_they_are_atomic() {
    let cases = [(true, Code::OTHER_INSTRUCTION_REFUSED, Code::CANCELLED), (false, Code::SUCCESS, Code::KEY_USED)];
    for (is_atomic, dealer_code, later_code) in cases {
        let mut chain = TestChain::with_version_4_genesis();
        let codes = [1, 2].map(|quote_byte| {
            let dealer = build_instruction(0, build_key(quote_byte, 100), vec![build_payment(1, 5)]);
            let customer = build_instruction(1, build_key(9, 100), vec![build_payment(0, 6)]);
            list_codes(&chain.execute_compound(&[0, 1], join_instructions(is_atomic, [dealer, customer]))[..2])
        });
        assert_eq!(codes, [[Code::SUCCESS; 2], [dealer_code, Code::KEY_USED]]);
        assert_eq!(chain.execute_legs(0, build_key(2, 100), &[CANCEL]), [later_code]);
    }
}

#[test]
fn atomic_transaction_cannot_repeat_a_key_or_an_invoice() {
    let mut chain = TestChain::with_version_4_genesis();
    let cases = [
        (build_key(1, 100), build_payment(1, 5), [Code::OTHER_INSTRUCTION_REFUSED, Code::KEY_USED]),
        (None, build_invoice(1, 5, 100), [Code::ABORTED, Code::INVOICE_PAID]),
    ];
    for (key, leg, expected) in cases {
        let compound = join_instructions(true, vec![build_instruction(0, key, vec![leg]); 2]);
        assert_eq!(list_codes(&chain.execute_compound(&[0], compound)), expected);
    }
    assert_eq!(chain.list_balances(), [960, 1000]);
}
