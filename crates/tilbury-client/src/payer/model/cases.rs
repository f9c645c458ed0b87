//! Single runs in virtual time whose exact results are known.

use std::sync::atomic::Ordering;

use tilbury_types::{Action, Amount, AssetId, Authorization, GovernanceAction, GovernanceRequest, TransactionId};

use super::ledger::{Faults, Ledger};
use super::operator::{Operator, build_payroll, create_sender, get_key};
use crate::payer::{BatchName, Signer};

/// Returns an operator each of whose signatures takes `block_count` blocks.
fn create_slow_operator(block_count: u64) -> Operator {
    let mut operator = Operator::new(0);
    let total_count = operator.ledger.signing_block_count.clone();
    let sign_id = Box::new(move |id: &TransactionId| {
        total_count.fetch_add(block_count, Ordering::Relaxed);
        Ok(Authorization::Ed25519(get_key().sign(&id.to_message())))
    });
    operator.senders[0].signer = Signer::External { account: get_key().get_address(), sign_id };
    operator
}

#[test]
fn file_is_paid_by_a_signer_that_needs_many_validity_periods() {
    let mut operator = create_slow_operator(1);
    let actions: Vec<_> = (0..25).flat_map(|_| build_payroll("salary", u64::from)).collect();
    let results = operator.run_payer(&BatchName::Derived("payroll.csv".into()), &actions, Faults::default());
    assert_eq!((results, operator.ledger.reports.signing_months.len()), (Ok(Some(vec![true; 100])), 100));
}

#[test]
fn file_is_paid_with_a_clock_that_is_behind_by_more_than_the_validity() {
    let (name, faults) =
        (BatchName::Derived("payroll.csv".into()), Faults { clock_lag_ms: 20_000, ..Faults::default() });
    assert_eq!(Operator::new(0).run_payer(&name, &build_payroll("salary", u64::from), faults), Ok(Some(vec![true; 4])));
}

#[test]
fn receipts_of_an_accepted_gap_are_requested_again() {
    let (mut operator, name) = (Operator::new(0), BatchName::Explicit("january".into()));
    let run_payroll = |it: &mut Operator| it.run_payer(&name, &build_payroll("salary", u64::from), Faults::default());
    operator.ledger.is_version_2 = true;
    let empty_journal = operator.senders[0].journal.create_copy();
    run_payroll(&mut operator).unwrap();
    operator.ledger.append_blocks(10);
    (operator.ledger.pruned_count, operator.senders[0].journal) = (4, empty_journal);
    operator.senders[0].config.accepts_history_gap = true;
    assert_eq!(run_payroll(&mut operator), Ok(Some(vec![false; 4])));
    operator.ledger.append_blocks(2000);
    assert_eq!(run_payroll(&mut operator), Ok(None));
    operator.ledger.pruned_count = 0;
    assert_eq!((run_payroll(&mut operator), operator.ledger.check_payments()), (Ok(Some(vec![true; 4])), Ok(())));
}

#[test]
fn file_that_stopped_after_its_first_chunk_is_recognized_in_a_copy() {
    let mut operator = create_slow_operator(2);
    let [name, copy_name] = ["payroll.csv", "copy.csv"].map(|name| BatchName::Derived(name.into()));
    let faults = Faults { update_limit: Some(0), ..Faults::default() };
    operator.run_payer(&name, &build_payroll("0123", u64::from), faults).unwrap();
    assert_eq!(operator.run_payer(&copy_name, &build_payroll("123", u64::from), Faults::default()), Ok(None));
    assert_eq!(operator.ledger.reports.signing_months.len(), 1);
}

#[test]
fn row_that_failed_in_an_early_chunk_is_paid_from_a_shortened_file() {
    let (mut operator, name) = (create_slow_operator(2), BatchName::Derived("payroll.csv".into()));
    let (actions, mut end_failures) =
        (build_payroll("salary", u64::from), |it: &mut Ledger| it.failure_probability = 0.0);
    operator.ledger.failure_probability = 1.0;
    let results = operator.ledger.run_payer(
        &operator.senders[0],
        (&name, &actions),
        Faults::default(),
        Some((5, &mut end_failures)),
    );
    assert_eq!(results, Ok(Some(vec![false, true, true, true])));
    assert_eq!(operator.run_payer(&name, &actions[..1], Faults::default()), Ok(Some(vec![true])));
}

#[test]
fn fee_that_rose_during_a_pause_stops_the_run() {
    let mut operator = Operator::new(0);
    let mut governance = operator.build_governance();
    governance.assets[0].fee = Amount(1001);
    let mut raise_fee = |ledger: &mut Ledger| {
        ledger.governance = Some(governance.clone());
        ledger.append_blocks(1000);
    };
    let input = (&BatchName::Unnamed, &build_payroll("salary", u64::from)[..1]);
    operator.ledger.run_payer(&operator.senders[0], input, Faults::default(), Some((1, &mut raise_fee))).unwrap();
    assert!(operator.ledger.reports.log[0].contains("signed 0: Err(HighFee"), "{:?}", operator.ledger.reports.log);
}

#[test]
fn pending_offline_row_is_not_sent_again_after_another_machine_has_paid_it() {
    for is_refund in [false, true] {
        let mut operator = Operator::new(0);
        let actions = if is_refund { vec![operator.receive_payment()] } else { build_payroll("salary", u64::from) };
        let [name, copy_name] = ["payroll.csv", "copy.csv"].map(|name| BatchName::Derived(name.into()));
        let other_sender = create_sender(operator.senders[0].journal.create_copy());
        operator.senders[0].signer = Signer::Offline(operator.build_signed_file(&name, &actions).unwrap());
        let faults = Faults { loss_probability: 1.0, update_limit: Some(1), ..Faults::default() };
        operator.run_payer(&name, &actions, faults).unwrap();
        let mut other_actions = actions.clone();
        if let [Action::Transfer(partial_refund)] = &mut other_actions[..] {
            partial_refund.amount.0 -= 1;
        }
        operator.ledger.run_payer(&other_sender, (&copy_name, &other_actions), Faults::default(), None).unwrap();
        operator.ledger.append_blocks(2000);
        assert_eq!(operator.run_payer(&name, &actions, Faults::default()), Ok(None));
        assert_eq!(operator.ledger.list_successful_ids().len(), actions.len());
    }
}

fn build_request(action: GovernanceAction) -> [Action; 1] {
    [Action::Governance(Box::new(GovernanceRequest { fee_asset: AssetId(0), action }))]
}

#[test]
fn payment_is_either_refunded_or_redeemed_with_any_journal() {
    for (first_index, is_journal_lost) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut operator = Operator::new(0);
        let mut receive_payment = |month| {
            operator.ledger.reports.month = month;
            let burn = build_request(GovernanceAction::Burn(AssetId(0), Amount(50)));
            [
                (BatchName::Unnamed, [operator.receive_payment()]),
                (BatchName::from_redemption(TransactionId([month; 32])), burn),
            ]
        };
        let [steps, other_steps] = [receive_payment(1), receive_payment(2)];
        let empty_journal = operator.senders[0].journal.create_copy();
        let results =
            [&steps[first_index], &steps[1 - first_index], &other_steps[1 - first_index]].map(|(name, actions)| {
                if is_journal_lost {
                    operator.senders[0].journal = empty_journal.create_copy();
                }
                operator.run_payer(name, actions, Faults::default()).unwrap()
            });
        assert_eq!(results, [Some(vec![true]), None, Some(vec![true])]);
    }
}

#[test]
fn chain_stops_a_redemption_while_the_refund_of_another_machine_is_in_flight() {
    let mut operator = Operator::new(0);
    operator.ledger.is_version_2 = true;
    let (refund, empty_journal) = (operator.receive_payment(), operator.senders[0].journal.create_copy());
    operator.run_payer(&BatchName::Unnamed, &[refund], Faults { update_limit: Some(0), ..Faults::default() }).unwrap();
    operator.senders[0].journal = empty_journal;
    let (name, burn) =
        (BatchName::from_redemption(TransactionId([0; 32])), GovernanceAction::Burn(AssetId(0), Amount(50)));
    assert_eq!(operator.run_payer(&name, &build_request(burn), Faults::default()), Ok(Some(vec![false])));
}

#[test]
fn token_does_not_repeat_a_row_that_version_0_2_read_differently() {
    let cases = [
        (("2027.0010", 500), ("2027.001", 500), None),
        (("a", 125), ("a", 125_000), None),
        (("a", 1_250_000), ("a", 1250), None),
        (("January", 500), ("February", 500), Some(vec![true])),
    ];
    for (paid_row, row, expected) in cases {
        let mut operator = create_slow_operator(0);
        let [paid_actions, actions] = [paid_row, row].map(|(reference, amount)| build_payroll(reference, |_| amount));
        operator.pay_with_secret_salts(if expected.is_some() { "earlier" } else { "payroll" }, &paid_actions[..1]);
        assert_eq!(
            operator.run_payer(&BatchName::Explicit("payroll".into()), &actions[..1], Faults::default()),
            Ok(expected)
        );
    }
}

#[test]
fn deposits_of_one_amount_are_not_retries_of_each_other() {
    let (mut operator, mint) = (Operator::new(0), build_request(GovernanceAction::Mint(AssetId(0), Amount(100))));
    let [[first_name, _], [second_name, _]] = [b"W1", b"W2"].map(|reference| BatchName::from_deposit(reference));
    let faults = Faults { loss_probability: 1.0, update_limit: Some(0), ..Faults::default() };
    operator.run_payer(&first_name, &mint, faults).unwrap();
    for name in [second_name, first_name] {
        assert_eq!(operator.run_payer(&name, &mint, Faults::default()), Ok(Some(vec![true])));
        operator.ledger.append_blocks(100);
    }
}

#[test]
fn slow_link_does_not_grow_the_journal_quadratically() {
    let mut operator = Operator::new(0);
    let actions: Vec<_> = (0..100).flat_map(|_| build_payroll("salary", u64::from)).collect();
    let faults = Faults { send_limit: Some(10), ..Faults::default() };
    assert_eq!(
        operator.run_payer(&BatchName::Derived("payroll.csv".into()), &actions, faults),
        Ok(Some(vec![true; 400]))
    );
    assert!(operator.ledger.reports.signing_months.len() <= 3 * actions.len());
}

#[test]
#[should_panic(expected = "known issue: a batch without a receipt or journal repeats its retry")]
fn known_issue_batch_without_a_receipt_or_journal_repeats_its_retry() {
    let (mut operator, actions) = (Operator::new(0), build_payroll("salary", u64::from));
    let [name, retry_name] = ["january", "retry"].map(|name| BatchName::Explicit(name.into()));
    let empty_journal = operator.senders[0].journal.create_copy();
    operator.run_payer(&name, &actions, Faults { loss_probability: 1.0, ..Faults::default() }).unwrap();
    assert_eq!(operator.run_payer(&retry_name, &actions, Faults::default()), Ok(Some(vec![true; 4])));
    operator.senders[0].journal = empty_journal;
    operator.run_payer(&name, &actions, Faults::default()).unwrap();
    assert!(
        operator.ledger.check_payments().is_ok(),
        "known issue: a batch without a receipt or journal repeats its retry"
    );
}

#[test]
#[should_panic(expected = "known issue: a token pays the edit of a row that version 0.2.0 paid")]
fn known_issue_token_pays_an_edited_row_of_version_0_2() {
    let mut operator = create_slow_operator(0);
    operator.pay_with_secret_salts("payroll", &build_payroll("salary", |_| 100));
    operator
        .run_payer(&BatchName::Explicit("payroll".into()), &build_payroll("salary", |_| 90), Faults::default())
        .unwrap();
    assert!(
        operator.ledger.check_payments().is_ok(),
        "known issue: a token pays the edit of a row that version 0.2.0 paid"
    );
}
