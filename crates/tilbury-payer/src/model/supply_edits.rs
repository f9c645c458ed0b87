//! Named mints and burns of signers that do not share a journal.

use tilbury_types::{Action, Amount, AssetId, GovernanceAction, TransactionId};

use super::cases::{build_request, build_rows, create_slow_operator, pay_batch, to_batch_name};
use super::ledger::Faults;
use super::operator::Operator;
use crate::sender::Sender;
use crate::{BatchName, Signer};

fn create_token_sender() -> Sender {
    create_slow_operator(0).senders.remove(0)
}

fn build_mint(units: u64) -> [Action; 1] {
    build_request(GovernanceAction::Mint(AssetId(0), Amount(units)))
}

fn build_burn(units: u64) -> [Action; 1] {
    build_request(GovernanceAction::Burn(AssetId(0), Amount(units)))
}

#[test]
fn edited_mint_or_burn_is_refused_with_or_without_the_journal_of_the_key_file() {
    for (build_action, has_link) in [build_mint, build_burn].into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut operator = Operator::new(0);
        pay_batch(&mut operator, "reserve", &build_action(50)).unwrap();
        let key_sender = std::mem::replace(&mut operator.senders[0], create_token_sender());
        operator.senders[0].journal.other_chains.extend(has_link.then_some(key_sender.journal));
        assert_eq!(pay_batch(&mut operator, "reserve", &build_action(55)), None);
        for (name, units, allows_repeats) in [("second", 60, !has_link), ("third", 70, false)] {
            operator.senders[0].config.allows_repeats = allows_repeats;
            assert_eq!(pay_batch(&mut operator, name, &build_action(units)), Some(vec![true]), "{name}");
        }
    }
}

#[test]
fn offline_mint_is_compared_with_the_receipts_before_and_after_its_build() {
    let (mut operator, name) = (create_slow_operator(0), to_batch_name("reserve"));
    let file = operator.build_signed_file(&name, &build_mint(55)).unwrap();
    operator.senders[0] = Operator::new(0).senders.remove(0);
    pay_batch(&mut operator, "reserve", &build_mint(50)).unwrap();
    operator.senders[0] = Sender { signer: Signer::Offline(file), ..create_token_sender() };
    assert_eq!(pay_batch(&mut operator, "reserve", &build_mint(55)), None);
    assert!(operator.build_signed_file(&name, &build_mint(55)).is_none());
}

/// Version 0.2.0 does not compare, and builds the same file as a confirmed run.
#[test]
#[should_panic(expected = "known issue: an edited mint of an unchecked build executes")]
fn known_issue_edited_mint_of_an_unchecked_build_executes() {
    let mut operator = Operator::new(0);
    pay_batch(&mut operator, "reserve", &build_mint(50)).unwrap();
    operator.senders[0] = create_token_sender();
    operator.senders[0].config.allows_repeats = true;
    let file = operator.build_signed_file(&to_batch_name("reserve"), &build_mint(55)).unwrap();
    operator.senders[0] = Sender { signer: Signer::Offline(file), ..create_token_sender() };
    let results = pay_batch(&mut operator, "reserve", &build_mint(55));
    assert_eq!(results, None, "known issue: an edited mint of an unchecked build executes");
}

#[test]
fn deposit_of_another_machine_whose_transfer_failed_is_no_edit() {
    let mut operator = create_slow_operator(0);
    pay_batch(&mut operator, "mint for deposit W1", &build_mint(50)).unwrap();
    operator.ledger.failure_probability = 1.0;
    assert_eq!(pay_batch(&mut operator, "transfer of deposit W1", &build_rows(&[(1, 50, "W1")])), Some(vec![false]));
    (operator.senders[0], operator.ledger.failure_probability) = (create_token_sender(), 0.0);
    assert_eq!(pay_batch(&mut operator, "fees", &build_mint(5)), Some(vec![true]));
}

#[test]
fn deposit_is_refused_after_a_failed_transfer_of_another_batch_only() {
    for (name, is_paid) in [("manual", false), ("transfer of deposit W1", true)] {
        for is_journal_lost in [false, true] {
            let (mut operator, rows) = (Operator::new(0), build_rows(&[(1, 50, "W1")]));
            operator.ledger.failure_probability = 1.0;
            assert_eq!(pay_batch(&mut operator, name, &rows), Some(vec![false]));
            operator.ledger.failure_probability = 0.0;
            if is_journal_lost {
                operator.senders[0] = Operator::new(0).senders.remove(0);
            }
            let results = pay_batch(&mut operator, "transfer of deposit W1", &rows);
            assert_eq!(results.is_some(), is_paid, "{name} {is_journal_lost}");
        }
    }
}

#[test]
fn offline_mints_that_other_machines_submit_need_no_confirmation() {
    let mut operator = create_slow_operator(0);
    for units in 1..4 {
        let name = format!("reserve-{units}");
        let file = operator.build_signed_file(&to_batch_name(&name), &build_mint(units)).unwrap();
        operator.senders.insert(0, Sender { signer: Signer::Offline(file), ..create_token_sender() });
        assert_eq!(pay_batch(&mut operator, &name, &build_mint(units)), Some(vec![true]));
        operator.senders.remove(0);
    }
}

#[test]
fn deposit_and_redemption_of_another_machine_are_no_edits() {
    let mut operator = create_slow_operator(0);
    operator.receive_payment();
    let [mint_name, transfer_name] = BatchName::from_deposit(b"W1");
    for (name, actions) in [
        (mint_name, build_mint(50).into()),
        (transfer_name, build_rows(&[(1, 50, "W1")])),
        (BatchName::from_redemption(TransactionId([0; 32])), build_burn(50).into()),
    ] {
        assert_eq!(operator.run_payer(&name, &actions, Faults::default()), Ok(Some(vec![true])));
    }
    operator.senders[0] = create_token_sender();
    assert_eq!(pay_batch(&mut operator, "fees", &build_mint(5)), Some(vec![true]));
    assert_eq!(pay_batch(&mut operator, "correction", &build_burn(5)), Some(vec![true]));
}

#[test]
fn deposit_is_refused_after_a_transfer_of_its_amount_and_reference_to_another_account() {
    for (amount, reference, is_paid) in [(50, "W1", false), (60, "W1", true), (50, "W2", true)] {
        for is_journal_lost in [false, true] {
            let mut operator = Operator::new(0);
            pay_batch(&mut operator, "manual", &build_rows(&[(1, amount, reference)])).unwrap();
            if is_journal_lost {
                operator.senders[0] = Operator::new(0).senders.remove(0);
            }
            let results = pay_batch(&mut operator, "transfer of deposit W1", &build_rows(&[(2, 50, "W1")]));
            assert_eq!(results.is_some(), is_paid, "{amount} {reference} {is_journal_lost}");
        }
    }
}

#[test]
fn deposit_with_a_corrected_amount_is_refused_after_a_failed_transfer_of_another_batch() {
    let mut operator = Operator::new(0);
    operator.ledger.failure_probability = 1.0;
    assert_eq!(pay_batch(&mut operator, "manual", &build_rows(&[(1, 50, "W1")])), Some(vec![false]));
    assert_eq!(pay_batch(&mut operator, "transfer of deposit W1", &build_rows(&[(1, 49, "W1")])), None);
}

#[test]
#[should_panic(expected = "known issue: a deposit mints again after an unsubmitted transfer")]
fn known_issue_deposit_mints_again_after_an_unsubmitted_transfer() {
    let (mut operator, rows) = (create_slow_operator(0), build_rows(&[(1, 50, "W1")]));
    pay_batch(&mut operator, "manual mint", &build_mint(50)).unwrap();
    operator.build_signed_file(&to_batch_name("manual transfer"), &rows).unwrap();
    operator.senders[0].signer = create_token_sender().signer;
    // `deposit` mints unless one of its two batches is refused.
    let steps = [("mint for deposit W1", build_mint(50).into()), ("transfer of deposit W1", rows)];
    let is_refused = steps.iter().any(|(name, actions)| pay_batch(&mut operator, name, actions).is_none());
    assert!(is_refused, "known issue: a deposit mints again after an unsubmitted transfer");
}

#[test]
#[should_panic(expected = "known issue: an unnamed offline mint refuses the next named mint")]
fn known_issue_unnamed_offline_mint_refuses_the_next_named_mint() {
    let is_next_mint_built = |first_name: BatchName| {
        let mut operator = create_slow_operator(0);
        let file = operator.build_signed_file(&first_name, &build_mint(5)).unwrap();
        operator.senders.insert(0, Sender { signer: Signer::Offline(file), ..create_token_sender() });
        assert_eq!(operator.run_payer(&first_name, &build_mint(5), Faults::default()), Ok(Some(vec![true])));
        operator.senders.remove(0);
        operator.build_signed_file(&to_batch_name("second"), &build_mint(6)).is_some()
    };
    assert!(is_next_mint_built(to_batch_name("first")));
    // `Payer::build_file` gives an unnamed batch a random name of this form.
    let is_built = is_next_mint_built(to_batch_name("offline-0123456789abcdef"));
    assert!(is_built, "known issue: an unnamed offline mint refuses the next named mint");
}
