//! A row is paid otherwise while its batch waits for funds or signatures.

use tilbury_types::{Action, Amount, AssetId, GovernanceAction};

use super::cases::{build_request, build_rows, pay_batch, to_batch_name};
use super::ledger::Faults;
use super::operator::Operator;
use crate::payer::{BatchName, Signer};

/// Single payments, each with whether it can be the first row of [`build_invoices`].
const SINGLE_PAYMENTS: [((u8, u64, &str), bool); 4] =
    [((1, 100, "INV-1"), true), ((1, 100, ""), true), ((1, 90, "INV-1"), true), ((1, 90, "advance"), false)];

fn build_invoices() -> Vec<Action> {
    build_rows(&[(1, 100, "INV-1"), (2, 200, "INV-2"), (3, 300, "INV-3")])
}

#[test]
fn refused_batch_repeats_no_later_single_payment() {
    for (name, (row, is_refused)) in
        ["january", "payroll.csv"].into_iter().flat_map(|it| SINGLE_PAYMENTS.map(|row| (it, row)))
    {
        let mut operator = Operator::new(0);
        operator.senders[0].refusal = Some("a signer is absent".into());
        assert_eq!(pay_batch(&mut operator, name, &build_invoices()), None);
        operator.senders[0].refusal = None;
        operator.run_payer(&BatchName::Unnamed, &build_rows(&[row]), Faults::default()).unwrap();
        assert_eq!(pay_batch(&mut operator, name, &build_invoices()).is_none(), is_refused, "{name} {row:?}");
        assert_eq!(pay_batch(&mut operator, name, &build_invoices()[1..]), Some(vec![true; 2]));
        assert!(!operator.senders[0].journal.is_from_first_release().unwrap());
    }
}

#[test]
fn offline_file_repeats_no_single_payment_since_its_build() {
    for (is_rebuilt, (row, is_refused)) in [false, true].into_iter().flat_map(|it| SINGLE_PAYMENTS.map(|row| (it, row)))
    {
        let (mut operator, name) = (Operator::new(0), to_batch_name("january"));
        let empty_journal = operator.senders[0].journal.create_copy();
        let file = operator.build_signed_file(&name, &build_invoices()).unwrap();
        if !is_rebuilt {
            operator.senders[0].journal = empty_journal;
        }
        operator.senders[0].signer = Operator::new(0).senders.remove(0).signer;
        operator.run_payer(&BatchName::Unnamed, &build_rows(&[row]), Faults::default()).unwrap();
        let file = if is_rebuilt { operator.build_signed_file(&name, &build_invoices()) } else { Some(file) };
        let results = file.and_then(|file| {
            operator.senders[0].signer = Signer::Offline(file);
            pay_batch(&mut operator, "january", &build_invoices())
        });
        assert_eq!(results, (!is_refused).then(|| vec![true; 3]), "{is_rebuilt} {row:?}");
    }
}

#[test]
fn files_that_are_signed_together_are_all_paid() {
    let (mut operator, mint) = (Operator::new(0), build_request(GovernanceAction::Mint(AssetId(0), Amount(100))));
    let batches = [
        ("first mint", mint.to_vec()),
        ("second mint", mint.to_vec()),
        ("sales", build_rows(&[(1, 100, "salary")])),
        ("support", build_rows(&[(2, 100, "salary")])),
        ("bonus", build_rows(&[(1, 100, "bonus")])),
    ];
    let files = batches.each_ref().map(|(name, actions)| operator.build_signed_file(&to_batch_name(name), actions));
    for ((name, actions), file) in batches.iter().zip(files) {
        operator.senders[0].signer = Signer::Offline(file.unwrap());
        assert_eq!(pay_batch(&mut operator, name, actions), Some(vec![true]), "{name}");
    }
}

#[test]
fn refused_extension_repeats_no_later_single_payment() {
    let mut operator = Operator::new(0);
    pay_batch(&mut operator, "january", &build_invoices()[1..]).unwrap();
    operator.senders[0].refusal = Some("a signer is absent".into());
    assert_eq!(pay_batch(&mut operator, "january", &build_invoices()), None);
    operator.senders[0].refusal = None;
    operator.run_payer(&BatchName::Unnamed, &build_rows(&[(1, 100, "")]), Faults::default()).unwrap();
    assert_eq!(pay_batch(&mut operator, "january", &build_invoices()), None);
}

#[test]
fn interrupted_single_payment_is_continued_after_a_refused_batch() {
    let (mut operator, actions) = (Operator::new(0), build_rows(&[(7, 1, "")]));
    operator.run_payer(&BatchName::Unnamed, &actions, Faults { is_output_lost: true, ..Faults::default() }).unwrap();
    operator.senders[0].refusal = Some("a signer is absent".into());
    assert_eq!(pay_batch(&mut operator, "january", &build_invoices()), None);
    assert_eq!(operator.run_payer(&BatchName::Unnamed, &actions, Faults::default()), Ok(Some(vec![true])));
}

#[test]
fn waiting_batch_repeats_no_payment_of_another_journal() {
    for (row, is_refused) in SINGLE_PAYMENTS.into_iter().chain([((9, 100, "INV-1"), true)]) {
        let mut operator = Operator::new(0);
        operator.build_signed_file(&to_batch_name("january"), &build_invoices()).unwrap();
        operator.pay_with_secret_salts("urgent", &build_rows(&[row]));
        operator.senders[0].signer = Operator::new(0).senders.remove(0).signer;
        assert_eq!(pay_batch(&mut operator, "january", &build_invoices()).is_none(), is_refused, "{row:?}");
    }
}

#[test]
#[should_panic(expected = "known issue: an old start marker refuses a new row")]
fn known_issue_old_refusal_stops_an_appended_row() {
    let (mut operator, mut actions) = (Operator::new(0), build_invoices());
    operator.senders[0].refusal = Some("a signer is absent".into());
    assert_eq!(pay_batch(&mut operator, "expenses", &actions), None);
    operator.senders[0].refusal = None;
    pay_batch(&mut operator, "expenses", &actions).unwrap();
    operator.run_payer(&BatchName::Unnamed, &build_rows(&[(7, 50, "January")]), Faults::default()).unwrap();
    actions.extend(build_rows(&[(7, 50, "February")]));
    let results = pay_batch(&mut operator, "expenses", &actions);
    assert!(results.is_some(), "known issue: an old start marker refuses a new row");
}

#[test]
#[should_panic(expected = "known issue: a foreign payroll refuses the batch")]
fn known_issue_payroll_of_another_machine_stops_a_waiting_batch() {
    let (mut operator, actions) = (Operator::new(0), build_rows(&[(1, 100, "salary")]));
    operator.build_signed_file(&to_batch_name("sales"), &actions).unwrap();
    operator.pay_with_secret_salts("support", &build_rows(&[(2, 100, "salary")]));
    operator.senders[0].signer = Operator::new(0).senders.remove(0).signer;
    let results = pay_batch(&mut operator, "sales", &actions);
    assert_eq!(results, Some(vec![true]), "known issue: a foreign payroll refuses the batch");
}
