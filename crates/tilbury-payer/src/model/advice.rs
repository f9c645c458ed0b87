//! An error advises nothing that pays a row twice.

use super::cases::{build_rows, pay_batch};
use super::ledger::Faults;
use super::operator::Operator;
use crate::BatchName;

/// Returns the `--batch` that the error of the latest run advises.
fn find_advised_batch(operator: &Operator) -> Option<BatchName> {
    let (_, fields) = operator.ledger.reports.log.last()?.split_once("Err(RepeatedRow")?;
    Some(BatchName::Explicit(fields.split('"').nth(1)?.into()))
}

#[test]
fn merged_file_is_not_continued_as_one_of_its_originals() {
    let merged_rows = [(2, 200, "b"), (2, 210, "b"), (9, 200, "b")];
    for (indices, merged_row) in merged_rows.into_iter().flat_map(|row| [([0, 1], row), ([1, 0], row)]) {
        let (mut operator, mut actions) =
            (Operator::new(0), build_rows(&[(1, 100, "a"), (2, 200, "b"), (4, 400, "c")]));
        for index in indices {
            pay_batch(&mut operator, &format!("/week {index}.csv"), &actions[index..=index]).unwrap();
        }
        actions.splice(1..2, build_rows(&[merged_row]));
        assert_eq!(pay_batch(&mut operator, "/month.csv", &actions), None);
        if let Some(name) = find_advised_batch(&operator) {
            operator.run_payer(&name, &actions, Faults::default()).unwrap();
        }
        assert!(operator.ledger.receipts.len() <= actions.len(), "{indices:?} {merged_row:?}");
        assert_eq!(operator.ledger.check_payments(), Ok(()));
    }
}

#[test]
fn copy_of_a_partly_paid_file_is_continued_although_an_earlier_month_has_its_rows() {
    let (mut operator, actions) = (Operator::new(0), build_rows(&[(1, 100, "a"), (2, 200, "b"), (4, 400, "c")]));
    pay_batch(&mut operator, "january", &actions[..2]).unwrap();
    (operator.ledger.reports.month, operator.ledger.failure_probability) = (1, 1.0);
    pay_batch(&mut operator, "february", &actions[..2]).unwrap();
    operator.ledger.failure_probability = 0.0;
    pay_batch(&mut operator, "february", &actions[..1]).unwrap();
    assert_eq!(pay_batch(&mut operator, "/copy.csv", &actions), None);
    let name = find_advised_batch(&operator).unwrap();
    assert_eq!(operator.run_payer(&name, &actions, Faults::default()), Ok(Some(vec![true; 3])));
    assert_eq!(operator.ledger.check_payments(), Ok(()));
}
