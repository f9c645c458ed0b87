//! A row is paid otherwise while its batch waits for funds, signatures or a correction.

use futures_util::FutureExt;
use tilbury_types::{Action, Amount, AssetId, ChainId, GovernanceAction};

use super::cases::{build_request, build_rows, pay_batch, to_batch_name};
use super::ledger::{Connection, Faults};
use super::operator::Operator;
use super::process::number_rows;
use crate::run::Run;
use crate::{BatchName, Journal, Signer};

/// Single payments, each with whether it can be the first row of [`build_invoices`].
const SINGLE_PAYMENTS: [((u8, u64, &str), bool); 4] =
    [((1, 100, "INV-1"), true), ((1, 100, ""), true), ((1, 90, "INV-1"), true), ((1, 90, "advance"), false)];

fn build_invoices() -> Vec<Action> {
    build_rows(&[(1, 100, "INV-1"), (2, 200, "INV-2"), (3, 300, "INV-3")])
}

/// Runs the batch `name` without a signer, which stores only its start marker.
pub(super) fn refuse_batch(operator: &mut Operator, name: &str, actions: &[Action]) {
    operator.senders[0].refusal = Some("a signer is absent".into());
    assert_eq!(pay_batch(operator, name, actions), None);
    operator.senders[0].refusal = None;
}

#[test]
fn refused_batch_repeats_no_later_single_payment() {
    for (name, (row, is_refused)) in
        ["january", "payroll.csv"].into_iter().flat_map(|it| SINGLE_PAYMENTS.map(|row| (it, row)))
    {
        let mut operator = Operator::new(0);
        refuse_batch(&mut operator, name, &build_invoices());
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
    refuse_batch(&mut operator, "january", &build_invoices());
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
fn waiting_file_repeats_no_named_single_payment() {
    for (row, is_refused) in SINGLE_PAYMENTS.into_iter().chain([((9, 100, "INV-1"), true)]) {
        let mut operator = Operator::new(0);
        refuse_batch(&mut operator, "january", &build_invoices());
        pay_batch(&mut operator, "urgent", &build_rows(&[row])).unwrap();
        assert_eq!(pay_batch(&mut operator, "january", &build_invoices()).is_none(), is_refused, "{row:?}");
    }
}

#[test]
fn one_waiting_row_is_compared_with_a_named_single_payment_only_in_a_file() {
    for is_payment_file in [true, false] {
        let (mut operator, actions) = (Operator::new(0), &build_invoices()[..1]);
        refuse_batch(&mut operator, "january", actions);
        pay_batch(&mut operator, "urgent", &build_rows(&[(1, 100, "")])).unwrap();
        operator.senders[0].config.is_payment_file = is_payment_file;
        assert_eq!(pay_batch(&mut operator, "january", actions), (!is_payment_file).then(|| vec![true]));
    }
}

#[test]
fn waiting_file_is_paid_after_another_named_file_with_its_recipients_and_amounts() {
    let mut operator = Operator::new(0);
    refuse_batch(&mut operator, "january", &build_invoices());
    pay_batch(&mut operator, "bonus", &build_rows(&[(1, 100, "bonus"), (2, 200, "bonus")])).unwrap();
    assert_eq!(pay_batch(&mut operator, "january", &build_invoices()), Some(vec![true; 3]));
}

#[test]
fn waiting_batch_repeats_no_single_payment_through_a_lagging_gateway() {
    for name in [BatchName::Unnamed, to_batch_name("urgent")] {
        let mut operator = Operator::new(0);
        pay_batch(&mut operator, "rent", &build_rows(&[(7, 1, "")])).unwrap();
        refuse_batch(&mut operator, "january", &build_invoices());
        operator.run_payer(&name, &build_invoices()[..1], Faults { lag_block_count: 8, ..Faults::default() }).unwrap();
        assert_eq!(pay_batch(&mut operator, "january", &build_invoices()), None, "{name:?}");
    }
}

#[test]
fn corrected_row_repeats_no_payment_since_its_failure() {
    let cases = [
        ((9, 100, "INV-1"), (9, 100, ""), true),
        ((1, 90, "INV-1"), (1, 90, ""), true),
        ((1, 90, "INV-1"), (1, 100, "INV-1"), true),
        ((1, 100, "INV-01"), (1, 100, "INV-1"), true),
        ((9, 105, "INV-1"), (9, 100, "INV-1"), true),
        ((9, 100, "INV-01"), (9, 100, ""), true),
        ((1, 90, "INV-01"), (1, 90, ""), true),
        // This row is no edit of the failed one.
        ((7, 50, "February"), (7, 50, "January"), false),
    ];
    for (corrected_row, payment, is_refused) in cases {
        let (mut operator, mut actions) = (Operator::new(0), build_invoices());
        operator.ledger.failure_probability = 1.0;
        assert_eq!(pay_batch(&mut operator, "january", &actions), Some(vec![false; 3]));
        operator.ledger.failure_probability = 0.0;
        operator.run_payer(&BatchName::Unnamed, &build_rows(&[payment]), Faults::default()).unwrap();
        actions.splice(..1, build_rows(&[corrected_row]));
        let results = pay_batch(&mut operator, "january", &actions);
        assert_eq!(results, (!is_refused).then(|| vec![true; 3]), "{corrected_row:?} {payment:?}");
    }
}

#[test]
fn correction_of_one_of_two_equal_rows_repeats_no_payment_since_their_failure() {
    let mut operator = Operator::new(0);
    operator.ledger.failure_probability = 1.0;
    pay_batch(&mut operator, "january", &build_rows(&[(1, 100, "a"), (1, 100, "a")])).unwrap();
    operator.ledger.failure_probability = 0.0;
    operator.run_payer(&BatchName::Unnamed, &build_rows(&[(9, 100, "")]), Faults::default()).unwrap();
    assert_eq!(pay_batch(&mut operator, "january", &build_rows(&[(1, 100, "a"), (9, 100, "a")])), None);
}

#[test]
fn unpaid_row_repeats_no_payment_of_an_intermediate_chain() {
    let [mut first_operator, mut second_operator, mut operator] = [0; 3].map(Operator::new);
    first_operator.senders[0].journal = Journal::open_in_memory(&ChainId([6; 32])).unwrap();
    refuse_batch(&mut first_operator, "january", &build_invoices());
    second_operator.run_payer(&BatchName::Unnamed, &build_invoices()[..1], Faults::default()).unwrap();
    operator.senders[0].chain_id = ChainId([8; 32]);
    operator.senders[0].journal = Journal::open_in_memory(&ChainId([8; 32])).unwrap();
    operator.senders[0].journal.other_chains =
        [first_operator, second_operator].map(|mut it| it.senders.remove(0).journal).into();
    assert_eq!(["january", "february"].map(|name| is_dry_run_refused(&mut operator, name)), [true, false]);
}

/// Returns whether a dry run of [`build_invoices`] as the batch `name` fails.
fn is_dry_run_refused(operator: &mut Operator, name: &str) -> bool {
    let rows = number_rows(&build_invoices());
    let mut run = Run::start(&operator.senders[0], &to_batch_name(name), &rows).unwrap();
    let mut connection = Connection::new(&mut operator.ledger, Faults::default(), None);
    run.check_rows(&mut connection).now_or_never().unwrap().is_err()
}

#[test]
fn unpaid_row_of_a_former_chain_repeats_no_payment_of_this_one() {
    for (has_failed, (row, is_refused)) in [false, true].into_iter().flat_map(|it| SINGLE_PAYMENTS.map(|row| (it, row)))
    {
        let (mut former_operator, mut operator) = (Operator::new(0), Operator::new(0));
        former_operator.ledger.failure_probability = 1.0;
        match has_failed {
            true => drop(pay_batch(&mut former_operator, "january", &build_invoices()).unwrap()),
            false => refuse_batch(&mut former_operator, "january", &build_invoices()),
        }
        operator.run_payer(&BatchName::Unnamed, &build_rows(&[row]), Faults::default()).unwrap();
        operator.senders[0].chain_id = ChainId([8; 32]);
        operator.senders[0].journal = Journal::open_in_memory(&ChainId([8; 32])).unwrap();
        operator.senders[0].journal.other_chains.push(former_operator.senders.remove(0).journal);
        let results = ["january", "february"].map(|name| is_dry_run_refused(&mut operator, name));
        assert_eq!(results, [is_refused, false], "{has_failed} {row:?}");
    }
}

/// Before its last run, this has the journal and the receipts of `known_issue_old_refusal_stops_an_appended_row`.
#[test]
fn restored_row_repeats_no_single_payment_since_its_refusal() {
    let (mut operator, actions) = (Operator::new(0), [build_invoices(), build_rows(&[(7, 50, "February")])].concat());
    refuse_batch(&mut operator, "expenses", &actions);
    pay_batch(&mut operator, "expenses", &build_invoices()).unwrap();
    operator.run_payer(&BatchName::Unnamed, &build_rows(&[(7, 50, "January")]), Faults::default()).unwrap();
    assert_eq!(pay_batch(&mut operator, "expenses", &actions), None);
    // The option that the error advises pays only that row.
    operator.senders[0].config.allows_repeats = true;
    assert_eq!(
        (pay_batch(&mut operator, "expenses", &actions), operator.ledger.receipts.len()),
        (Some(vec![true; 4]), 5)
    );
}

#[test]
#[should_panic(expected = "known issue: an old start marker refuses a new row")]
fn known_issue_old_refusal_stops_an_appended_row() {
    let (mut operator, mut actions) = (Operator::new(0), build_invoices());
    refuse_batch(&mut operator, "expenses", &actions);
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

#[test]
#[should_panic(expected = "known issue: a waiting file repeats the rows of another named file")]
fn known_issue_waiting_file_repeats_another_named_file() {
    let mut operator = Operator::new(0);
    refuse_batch(&mut operator, "january", &build_invoices());
    pay_batch(&mut operator, "urgent", &build_rows(&[(1, 100, ""), (2, 200, "")])).unwrap();
    let results = pay_batch(&mut operator, "january", &build_invoices());
    assert_eq!(results, None, "known issue: a waiting file repeats the rows of another named file");
}

#[test]
#[should_panic(expected = "known issue: an offline file of one row repeats a named single payment")]
fn known_issue_offline_file_of_one_row_repeats_a_named_payment() {
    let (mut operator, actions) = (Operator::new(0), &build_invoices()[..1]);
    let file = operator.build_signed_file(&to_batch_name("january"), actions).unwrap();
    operator.senders[0].signer = Operator::new(0).senders.remove(0).signer;
    pay_batch(&mut operator, "urgent", &build_rows(&[(1, 100, "")])).unwrap();
    operator.senders[0].signer = Signer::Offline(file);
    let results = pay_batch(&mut operator, "january", actions);
    assert_eq!(results, None, "known issue: an offline file of one row repeats a named single payment");
}

#[test]
#[should_panic(expected = "known issue: a payment of an older chain refuses a later batch")]
fn known_issue_payment_of_an_older_chain_refuses_a_later_batch() {
    let [mut first_operator, mut second_operator, mut operator] = [0; 3].map(Operator::new);
    first_operator.senders[0].journal = Journal::open_in_memory(&ChainId([6; 32])).unwrap();
    assert_eq!(pay_batch(&mut first_operator, "january", &build_rows(&[(1, 100, "INV-0")])), Some(vec![true]));
    second_operator.ledger.append_blocks(10_000);
    second_operator.ledger.failure_probability = 1.0;
    assert_eq!(pay_batch(&mut second_operator, "february", &build_invoices()), Some(vec![false; 3]));
    operator.senders[0].chain_id = ChainId([8; 32]);
    operator.senders[0].journal = Journal::open_in_memory(&ChainId([8; 32])).unwrap();
    operator.senders[0].journal.other_chains.push(second_operator.senders.remove(0).journal);
    assert!(!is_dry_run_refused(&mut operator, "february"));
    operator.senders[0].journal.other_chains.push(first_operator.senders.remove(0).journal);
    let is_refused = is_dry_run_refused(&mut operator, "february");
    assert!(!is_refused, "known issue: a payment of an older chain refuses a later batch");
}

#[test]
#[should_panic(expected = "known issue: the second waiting file of one row is refused")]
fn known_issue_second_waiting_file_of_one_row_is_refused() {
    let pay_files = |has_waited: bool| {
        let mut operator = Operator::new(0);
        operator.senders[0].config.is_payment_file = true;
        let [january, february] = ["Rent January", "Rent February"].map(|it| build_rows(&[(1, 500, it)]));
        if has_waited {
            refuse_batch(&mut operator, "january", &january);
            refuse_batch(&mut operator, "february", &february);
        }
        assert_eq!(pay_batch(&mut operator, "january", &january), Some(vec![true]));
        pay_batch(&mut operator, "february", &february)
    };
    assert_eq!(pay_files(false), Some(vec![true]));
    assert_eq!(pay_files(true), Some(vec![true]), "known issue: the second waiting file of one row is refused");
}
