//! A key file and other signers on one machine. They have separate journals, and read each other's.

use std::path::Path;

use rand::RngExt;
use rayon::prelude::*;

use super::cases::{build_rows, create_slow_operator, pay_batch, to_batch_name};
use super::interim_payments::refuse_batch;
use super::ledger::{CHAIN_ID, Faults, Ledger};
use super::operator::{Operator, QUIET_BLOCK_COUNT, build_payroll, create_sender, get_key};
use crate::sender::Sender;
use crate::{BatchName, Journal, Signer};

fn create_token_sender() -> Sender {
    create_slow_operator(0).senders.remove(0)
}

/// Continues with a token that has a new journal, and reads the current one.
fn switch_to_token(operator: &mut Operator) {
    let key_sender = std::mem::replace(&mut operator.senders[0], create_token_sender());
    operator.senders[0].journal.other_chains.push(key_sender.journal);
}

/// Unlike the scenario `ChangeSigner`, it exempts no row that another kind of signer has in flight.
#[test]
fn signers_with_any_journals_pay_no_row_twice() {
    (0..300).into_par_iter().for_each(|seed| {
        let (mut operator, actions) = (Operator::new(seed), build_payroll("salary", u64::from));
        operator.ledger.failure_probability = 0.15;
        // The journals of the key file and of the other signers, as each run has left them.
        let (name, mut journals) = (to_batch_name("january"), [Vec::new(), Vec::<Journal>::new()]);
        for _ in 0..7 {
            let signer_index = operator.ledger.random.random_range(0..3usize);
            let kind = signer_index.min(1);
            let index = operator.ledger.random.random_range(0..=journals[kind].len());
            // Without single-use salts, nothing stops the same kind of signer with another journal.
            if !operator.ledger.is_version_2 && journals[kind].len() > usize::from(index < journals[kind].len()) {
                operator.ledger.append_blocks(QUIET_BLOCK_COUNT);
            }
            operator.senders[0] = if kind == 0 { Operator::new(0).senders.remove(0) } else { create_token_sender() };
            if index < journals[kind].len() {
                operator.senders[0].journal = journals[kind].remove(index);
            }
            operator.senders[0].journal.other_chains = std::mem::take(&mut journals[1 - kind]);
            if signer_index == 2 {
                let file = operator.build_signed_file(&name, &actions);
                operator.senders[0].signer = file.map_or_else(|| create_token_sender().signer, Signer::Offline);
            }
            let faults = operator.draw_faults();
            operator
                .run_payer(&name, &actions, Faults { update_limit: faults.update_limit.or(Some(30)), ..faults })
                .unwrap();
            let mut journal = std::mem::replace(&mut operator.senders[0], create_token_sender()).journal;
            journals[1 - kind] = std::mem::take(&mut journal.other_chains);
            journals[kind].push(journal);
            let block_count = [0, 0, 1, 3, 40, 2000][operator.ledger.random.random_range(0..6usize)];
            operator.ledger.append_blocks(block_count);
        }
        operator.ledger.append_blocks(QUIET_BLOCK_COUNT);
        assert_eq!(operator.ledger.check_payments(), Ok(()), "seed {seed}\n{}", operator.ledger.reports.log.join("\n"));
    });
}

#[test]
fn token_continues_the_batch_of_the_key_file_and_pays_the_next() {
    let (mut operator, actions) = (Operator::new(0), build_payroll("salary", u64::from));
    pay_batch(&mut operator, "january", &actions[..3]).unwrap();
    switch_to_token(&mut operator);
    assert_eq!(
        (pay_batch(&mut operator, "january", &actions), operator.ledger.receipts.len()),
        (Some(vec![true; 4]), 4)
    );
    assert_eq!(pay_batch(&mut operator, "february", &actions), Some(vec![true; 4]));
}

#[test]
fn token_repeats_no_retry_or_unreported_payment_of_the_key_file() {
    for is_retry in [false, true] {
        let (mut operator, actions) = (Operator::new(0), build_rows(&[(1, 100, "a")]));
        if is_retry {
            let faults = Faults { loss_probability: 1.0, ..Faults::default() };
            operator.run_payer(&to_batch_name("january"), &actions, faults).unwrap();
        }
        let faults = Faults { is_output_lost: !is_retry, ..Faults::default() };
        operator.run_payer(&to_batch_name("other"), &actions, faults).unwrap();
        switch_to_token(&mut operator);
        assert_eq!(pay_batch(&mut operator, "january", &actions), None);
    }
}

#[test]
fn token_repeats_no_payment_that_the_key_file_has_in_flight_under_another_name() {
    for (reference, is_waiting, is_refused) in [("a", false, true), ("", true, true), ("", false, false)] {
        let (mut operator, actions) = (Operator::new(0), build_rows(&[(1, 100, "a"), (2, 200, "b")]));
        if is_waiting {
            refuse_batch(&mut operator, "january", &actions);
        }
        let faults = Faults { update_limit: Some(0), ..Faults::default() };
        operator.run_payer(&BatchName::Unnamed, &build_rows(&[(1, 100, reference)]), faults).unwrap();
        switch_to_token(&mut operator);
        assert_eq!(pay_batch(&mut operator, "january", &actions).is_none(), is_refused, "{reference:?} {is_waiting}");
    }
}

#[test]
fn token_repeats_a_single_payment_only_if_it_is_not_in_flight() {
    for (update_limit, expected_results) in [(Some(0), None), (None, Some(vec![true]))] {
        let (mut operator, actions) = (Operator::new(0), build_rows(&[(1, 100, "a")]));
        operator.run_payer(&BatchName::Unnamed, &actions, Faults { update_limit, ..Faults::default() }).unwrap();
        switch_to_token(&mut operator);
        let faults = Faults { lag_block_count: 8, ..Faults::default() };
        assert_eq!(operator.run_payer(&BatchName::Unnamed, &actions, faults), Ok(expected_results));
    }
}

#[test]
fn offline_file_reports_the_rows_of_the_key_file_as_unknown_without_its_journal() {
    let (mut operator, actions) = (Operator::new(0), build_rows(&[(1, 100, "a"), (2, 200, "b"), (4, 400, "c")]));
    // Every signer recognizes this failed transfer, but not the key file's retry.
    (operator.senders[0].signer, operator.ledger.failure_probability) = (create_token_sender().signer, 1.0);
    pay_batch(&mut operator, "january", &actions[..1]).unwrap();
    (operator.senders[0].signer, operator.ledger.failure_probability) = (get_key().into(), 0.0);
    pay_batch(&mut operator, "january", &actions[..2]).unwrap();
    let file = operator.build_signed_file(&to_batch_name("january"), &actions).unwrap();
    operator.senders[0] = Sender { signer: Signer::Offline(file), ..create_token_sender() };
    pay_batch(&mut operator, "january", &actions);
    let report = operator.ledger.reports.log.last().unwrap();
    assert!(report.ends_with(r#"Ok(["unknown", "unknown", "paid"])"#), "{report}");
}

/// Opens the journal in the directory `name` below `root`, which reads those in the directory `other_name`.
fn open_linked_journal(root: &Path, name: &str, other_name: &str) -> Journal {
    let address = get_key().get_address();
    std::fs::create_dir(root.join(name)).unwrap();
    let mut journal = Journal::open(&root.join(name).join("journal"), &CHAIN_ID, &address).unwrap();
    journal.attach_link_directory(root.join(other_name), &address);
    journal
}

#[test]
fn key_file_stops_if_a_token_pays_its_row_during_any_pause() {
    for (call_count, update_limit) in (0..6).flat_map(|count| [(count, Some(0)), (count, None)]) {
        let (root, mut ledger) = (tempfile::tempdir().unwrap(), Operator::new(0).ledger);
        let (name, actions) = (to_batch_name("january"), build_rows(&[(1, 100, "a")]));
        let sender = create_sender(open_linked_journal(root.path(), "key", "token"));
        let mut run_token = |ledger: &mut Ledger| {
            let sender = Sender { journal: open_linked_journal(root.path(), "token", "key"), ..create_token_sender() };
            ledger.run_payer(&sender, (&name, &actions), Faults { update_limit, ..Faults::default() }, None).unwrap();
        };
        let faults = Faults { lag_block_count: 10, ..Faults::default() };
        ledger.run_payer(&sender, (&name, &actions), faults, Some((call_count, &mut run_token))).unwrap();
        ledger.append_blocks(QUIET_BLOCK_COUNT);
        assert_eq!(ledger.list_successful_ids().len(), 1, "{call_count}\n{}", ledger.reports.log.join("\n"));
    }
}
