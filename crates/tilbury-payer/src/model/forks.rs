//! A journal that has results of an abandoned fork.

use super::cases::{build_rows, pay_batch, to_batch_name};
use super::ledger::Faults;
use super::operator::Operator;

#[track_caller]
fn assert_other_fork(operator: &mut Operator, name: &str, rows: &[(u8, u64, &str)]) {
    pay_batch(operator, name, &build_rows(rows));
    let event = operator.ledger.reports.log.last().unwrap();
    assert!(event.contains("signed 0: Err(OtherFork"), "{event}");
}

#[test]
fn batch_whose_receipts_the_journal_hides_is_not_paid_again() {
    let mut operator = Operator::new(0);
    pay_batch(&mut operator, "abandoned", &build_rows(&[(1, 100, "a")])).unwrap();
    operator.ledger.receipts.clear();
    operator.pay_with_secret_salts("continuing", &build_rows(&[(2, 200, "b")]));
    operator.ledger.append_blocks(2000);
    assert_other_fork(&mut operator, "continuing", &[(2, 200, "b")]);
    assert_other_fork(&mut operator, "abandoned", &[(1, 100, "a")]);
}

#[test]
fn every_receipt_of_a_batch_is_compared() {
    let rows = [1, 2, 3, 4, 5, 6, 7].map(|index| (index, 100, "a"));
    for index in 0..rows.len() {
        let mut operator = Operator::new(0);
        pay_batch(&mut operator, "january", &build_rows(&rows)).unwrap();
        pay_batch(&mut operator, "later", &build_rows(&[(8, 1, "b")])).unwrap();
        operator.ledger.append_blocks(10);
        (operator.ledger.receipts[index].0.receipt.id.0, operator.ledger.pruned_count) = ([0; 32], index / 2);
        assert_other_fork(&mut operator, "january", &rows);
    }
}

#[test]
fn row_that_expired_only_on_the_abandoned_fork_is_not_paid_again() {
    let (mut operator, rows) = (Operator::new(0), [(1, 100, "a")]);
    let faults = Faults { loss_probability: 1.0, ..Faults::default() };
    assert_eq!(operator.run_payer(&to_batch_name("january"), &build_rows(&rows), faults), Ok(Some(vec![false])));
    operator.ledger = Operator::new(0).ledger;
    let attempt = operator.senders[0].journal.load_attempts("january").unwrap().remove(0);
    operator.ledger.send_transaction(attempt.transaction, 0);
    operator.ledger.append_blocks(2000);
    assert_other_fork(&mut operator, "january", &rows);
}

#[test]
fn paid_batch_is_reported_through_a_lagging_pruned_or_unreachable_gateway() {
    let (mut operator, actions) = (Operator::new(0), build_rows(&[(1, 100, "a")]));
    pay_batch(&mut operator, "january", &actions).unwrap();
    for faults in
        [Faults { lag_block_count: 10, ..Faults::default() }, Faults { call_limit: Some(0), ..Faults::default() }]
    {
        assert_eq!(operator.run_payer(&to_batch_name("january"), &actions, faults), Ok(Some(vec![true])));
    }
    operator.ledger.append_blocks(10);
    operator.ledger.pruned_count = 1;
    assert_eq!(pay_batch(&mut operator, "january", &actions), Some(vec![true]));
}
