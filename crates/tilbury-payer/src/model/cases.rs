//! Single runs in virtual time whose exact results are known.

use std::sync::atomic::Ordering;

use futures_util::FutureExt;
use tilbury_types::{
    Action, Amount, AssetId, Authorization, ChainId, GovernanceAction, GovernanceRequest, Reference, ShortBytes, Stake,
    StakingAction, TransactionId,
};

use super::ledger::{Connection, Faults, Ledger};
use super::operator::{Operator, build_payroll, build_transfer, create_sender, get_key, get_recipient};
use super::process::number_rows;
use crate::plan::Plan;
use crate::run::Run;
use crate::{BatchName, PayError, PayerConfig, PrunedDeposits, Signer};

/// Returns an operator each of whose signatures takes `block_count` blocks.
pub(super) fn create_slow_operator(block_count: u64) -> Operator {
    let mut operator = Operator::new(0);
    let total_count = operator.ledger.signing_block_count.clone();
    let sign_id = Box::new(move |id: &TransactionId| {
        total_count.fetch_add(block_count, Ordering::Relaxed);
        Ok(Authorization::Ed25519(get_key().sign(&id.to_message())))
    });
    operator.senders[0].signer = Signer::External { account: get_key().get_address(), sign_id };
    operator
}

/// Returns an operator who issues the asset.
pub(super) fn create_issuer() -> Operator {
    let mut operator = Operator::new(0);
    operator.senders[0].assets[0].issuer = get_key().get_address();
    operator.ledger.governance = Some(operator.build_governance());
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

pub(super) fn build_request(action: GovernanceAction) -> [Action; 1] {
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
    let mut operator = create_issuer();
    operator.ledger.is_version_2 = true;
    let (refund, empty_journal) = (operator.receive_payment(), operator.senders[0].journal.create_copy());
    operator.run_payer(&BatchName::Unnamed, &[refund], Faults { update_limit: Some(0), ..Faults::default() }).unwrap();
    operator.senders[0].journal = empty_journal;
    let (name, burn) =
        (BatchName::from_redemption(TransactionId([0; 32])), GovernanceAction::Burn(AssetId(0), Amount(50)));
    assert_eq!(operator.run_payer(&name, &build_request(burn), Faults::default()), Ok(Some(vec![false])));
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

/// The payer has the same inputs as in [`known_issue_batch_without_a_receipt_or_journal_repeats_its_retry`].
#[test]
fn equal_payroll_of_the_next_month_is_paid_without_the_journal() {
    let (mut operator, actions) = (Operator::new(0), build_payroll("salary", u64::from));
    operator.pay_with_secret_salts("december", &actions);
    assert_eq!(pay_batch(&mut operator, "january", &actions), Some(vec![true; 4]));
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

pub(super) fn to_batch_name(name: &str) -> BatchName {
    if name.ends_with(".csv") { BatchName::Derived(name.into()) } else { BatchName::Explicit(name.into()) }
}

/// Returns the results of `actions` as the batch `name`, without faults.
pub(super) fn pay_batch(operator: &mut Operator, name: &str, actions: &[Action]) -> Option<Vec<bool>> {
    operator.run_payer(&to_batch_name(name), actions, Faults::default()).unwrap()
}

/// Returns a transfer for each index of a recipient, amount and reference.
pub(super) fn build_rows(rows: &[(u8, u64, &str)]) -> Vec<Action> {
    let build_row = |&(index, amount, text): &(u8, u64, &str)| {
        let reference = Some(text).filter(|it| !it.is_empty()).map(|it| ShortBytes::new(it.as_bytes()).unwrap());
        Action::Transfer(build_transfer(
            get_recipient(index),
            amount,
            reference.map_or(Reference::None, Reference::Invoice),
        ))
    };
    rows.iter().map(build_row).collect()
}

#[test]
fn token_stops_at_a_row_that_can_be_the_edit_of_one_that_the_key_file_paid() {
    let cases = [
        ((1, 100, "salary"), (1, 90, "salary"), false),
        ((1, 100, ""), (1, 90, ""), false),
        ((1, 100, "salary"), (2, 100, "salary"), false),
        ((1, 100, "000123"), (1, 100, "123"), false),
        ((1, 125, "2027.0010"), (1, 125_000, "2027.001"), false),
        ((1, 1_250_000, "private"), (1, 1250, ""), false),
        ((1, 100, "January"), (1, 90, "February"), true),
        ((1, 100, "salary"), (2, 90, "salary"), true),
    ];
    for (paid_row, row, is_paid) in cases {
        let mut operator = create_slow_operator(0);
        operator.pay_with_secret_salts(if is_paid { "earlier" } else { "payroll" }, &build_rows(&[paid_row]));
        assert_eq!(pay_batch(&mut operator, "payroll", &build_rows(&[row])), is_paid.then(|| vec![true]), "{row:?}");
    }
}

#[test]
fn token_needs_one_confirmation_for_the_months_after_those_of_the_key_file() {
    let (mut operator, build_month) = (create_slow_operator(0), |month| build_rows(&[(1, 100, month)]));
    operator.pay_with_secret_salts("January", &build_month("January"));
    for (month, allows_repeats, is_paid) in
        [("February", false, false), ("February", true, true), ("March", false, true), ("January", false, false)]
    {
        operator.senders[0].config.allows_repeats = allows_repeats;
        assert_eq!(pay_batch(&mut operator, month, &build_month(month)), is_paid.then(|| vec![true]), "{month}");
    }
}

#[test]
fn token_does_not_repeat_its_retry_of_a_row_that_failed_for_the_key_file() {
    let (mut operator, actions) = (create_slow_operator(0), build_rows(&[(1, 100, "salary")]));
    operator.ledger.failure_probability = 1.0;
    operator.pay_with_secret_salts("january", &actions);
    operator.ledger.failure_probability = 0.0;
    assert_eq!(["retry", "january"].map(|name| pay_batch(&mut operator, name, &actions)), [Some(vec![true]), None]);
}

#[test]
fn corrected_copy_is_refused_and_an_unrelated_file_is_paid() {
    let cases: [(&[_], _); 8] = [
        (&[(1, 90, "salary"), (2, 180, "salary")], false),
        (&[(5, 300, "INV-3")], false),
        (&[(1, 90, "salary"), (2, 180, "salary"), (5, 300, "INV-3"), (6, 1, "a"), (7, 1, "b"), (8, 1, "c")], false),
        (&[(1, 90, "bonus"), (2, 180, "bonus")], true),
        (&[(4, 390, "")], true),
        (&[(5, 100, "salary"), (6, 100, "salary"), (7, 100, "salary")], true),
        (&[(3, 50, "INV-3"), (5, 1, "INV-5"), (6, 2, "INV-6")], true),
        (&[(5, 100, "salary"), (6, 200, "salary"), (7, 100, "salary"), (8, 200, "salary")], true),
    ];
    for (rows, is_paid) in cases {
        let mut operator = Operator::new(0);
        let paid_rows = [(1, 100, "salary"), (2, 200, "salary"), (3, 300, "INV-3"), (4, 400, "")];
        pay_batch(&mut operator, "payroll.csv", &build_rows(&paid_rows)).unwrap();
        assert_eq!(pay_batch(&mut operator, "other.csv", &build_rows(rows)).is_some(), is_paid, "{rows:?}");
        assert_eq!(pay_batch(&mut operator, "february", &build_rows(rows)), Some(vec![true; rows.len()]));
    }
}

#[test]
fn failed_row_is_not_paid_after_its_correction() {
    for correction in [(1, 90, "INV-1"), (2, 100, "INV-1")] {
        let (mut operator, actions) = (Operator::new(0), build_rows(&[(1, 100, "INV-1")]));
        operator.ledger.failure_probability = 1.0;
        assert_eq!(pay_batch(&mut operator, "january", &actions), Some(vec![false]));
        operator.ledger.failure_probability = 0.0;
        assert_eq!(pay_batch(&mut operator, "correction.csv", &build_rows(&[correction])), Some(vec![true]));
        assert_eq!(pay_batch(&mut operator, "january", &actions), None);
    }
}

#[test]
fn redemption_has_the_salt_of_version_0_2() {
    let (name, burn) =
        (format!("redemption {}", TransactionId([0; 32])), GovernanceAction::Burn(AssetId(0), Amount(50)));
    let (mut operator, actions) = (Operator::new(0), build_request(burn));
    operator.receive_payment();
    pay_batch(&mut operator, &name, &actions).unwrap();
    operator.ledger.append_blocks(100);
    operator.pay_with_secret_salts(&name, &actions);
    assert_eq!(operator.ledger.receipts[1].1, operator.ledger.receipts[2].1);
}

#[test]
fn issuer_recognizes_its_refund_without_the_journal() {
    let mut operator = create_issuer();
    let (refund, empty_journal) = ([operator.receive_payment()], operator.senders[0].journal.create_copy());
    pay_batch(&mut operator, "refund", &refund).unwrap();
    operator.senders[0].journal = empty_journal;
    assert_eq!((pay_batch(&mut operator, "refund", &refund), operator.ledger.receipts.len()), (Some(vec![true]), 1));
}

#[test]
fn pruned_deposits_need_one_confirmation_after_each_hand_over() {
    let (mut operator, mint) = (create_issuer(), build_request(GovernanceAction::Mint(AssetId(0), Amount(100))));
    let hand_over = build_request(GovernanceAction::SetIssuer(AssetId(0), get_recipient(9)));
    let mut references = b'a'..;
    let mut is_minted = |operator: &mut Operator, accepts_history_gap| {
        let config = operator.senders[0].config;
        let pruned_deposits = Some(PrunedDeposits { asset: AssetId(0), is_first_issuer: true });
        operator.senders[0].config = PayerConfig { accepts_history_gap, pruned_deposits, ..config };
        let [name, _] = BatchName::from_deposit(&[references.next().unwrap()]);
        let results = operator.run_payer(&name, &mint, Faults::default());
        operator.senders[0].config = config;
        results == Ok(Some(vec![true]))
    };
    assert!(is_minted(&mut operator, false));
    for name in ["first", "second"] {
        pay_batch(&mut operator, name, &hand_over).unwrap();
        assert_eq!([false, true, false].map(|it| is_minted(&mut operator, it)), [false, true, true]);
    }
}

#[test]
fn extended_copy_is_refused_if_its_rows_share_a_recipient_and_an_amount() {
    for references in [&["01"][..], &["01", "02", "03", "04"]] {
        let mut operator = Operator::new(0);
        let rows: Vec<_> = references.iter().map(|reference| (1, 50, *reference)).collect();
        pay_batch(&mut operator, "/payouts.csv", &build_rows(&rows)).unwrap();
        let rows: Vec<_> = references.iter().map(|it| (1, 50, &it[1..])).chain([(1, 30, "5"), (1, 35, "6")]).collect();
        assert_eq!(pay_batch(&mut operator, "/copy.csv", &build_rows(&rows)), None, "{references:?}");
    }
}

#[test]
fn failed_row_is_not_paid_after_an_offline_file_that_was_built_earlier() {
    let (mut operator, actions) = (Operator::new(0), build_rows(&[(1, 100, "INV-7")]));
    let file = operator.build_signed_file(&BatchName::Explicit("offline".into()), &actions).unwrap();
    operator.senders[0].signer = get_key().into();
    pay_batch(&mut operator, "other", &build_rows(&[(2, 1, "")])).unwrap();
    operator.ledger.failure_probability = 1.0;
    assert_eq!(pay_batch(&mut operator, "invoice", &actions), Some(vec![false]));
    (operator.ledger.failure_probability, operator.senders[0].signer) = (0.0, Signer::Offline(file));
    assert_eq!(pay_batch(&mut operator, "offline", &actions), Some(vec![true]));
    operator.senders[0].signer = get_key().into();
    assert_eq!(pay_batch(&mut operator, "invoice", &actions), None);
}

#[test]
fn edit_of_recipient_and_amount_is_refused_without_the_journal() {
    for (reference, later_count) in [("INV-1", 100), ("", 3)] {
        let mut operator = Operator::new(0);
        operator.pay_with_secret_salts("order", &build_rows(&[(1, 100, reference)]));
        operator.pay_with_secret_salts("later", &build_rows(&vec![(3, 1, ""); later_count]));
        assert_eq!(pay_batch(&mut operator, "order", &build_rows(&[(2, 101, reference)])), None, "{reference}");
    }
}

#[test]
fn deposit_or_request_is_not_paid_after_a_transfer_with_its_reference() {
    for (name, amount, is_paid) in
        [("transfer of deposit W1", 90, false), ("tilbury:til1a", 100, false), ("tilbury:til1a", 90, true)]
    {
        let mut operator = Operator::new(0);
        pay_batch(&mut operator, "manual", &build_rows(&[(1, amount, "W1")])).unwrap();
        assert_eq!(
            pay_batch(&mut operator, name, &build_rows(&[(1, 100, "W1")])).is_some(),
            is_paid,
            "{name} {amount}"
        );
    }
}

#[test]
fn exported_chain_repeats_no_stopped_foreign_or_edited_payment() {
    let mut old_operator = Operator::new(0);
    old_operator.pay_with_secret_salts("foreign", &build_rows(&[(1, 100, "a")]));
    pay_batch(&mut old_operator, "january", &build_rows(&[(2, 200, "b")])).unwrap();
    old_operator.ledger.failure_probability = 1.0;
    pay_batch(&mut old_operator, "failed", &build_rows(&[(4, 400, "d")])).unwrap();
    old_operator.ledger.failure_probability = 0.0;
    pay_batch(&mut old_operator, "manual", &build_rows(&[(4, 400, "d")])).unwrap();
    let faults = Faults { is_output_lost: true, ..Faults::default() };
    old_operator.run_payer(&BatchName::Unnamed, &build_rows(&[(3, 300, "c")]), faults).unwrap();
    let mut operator = Operator::new(0);
    operator.senders[0].chain_id = ChainId([8; 32]);
    operator.senders[0].journal.other_chains.push(old_operator.senders.remove(0).journal);
    for (name, row, is_refused) in [
        ("foreign", (1, 100, "a"), true),
        ("foreign", (1, 110, "a"), true),
        ("copy.csv", (1, 100, "a"), true),
        ("january", (2, 210, "b"), true),
        ("retry", (3, 300, "c"), true),
        ("failed", (4, 400, "d"), true),
        ("copy.csv", (2, 210, "b"), true),
        ("transfer of deposit d", (4, 400, "d"), true),
        ("february", (1, 100, "a"), false),
        ("february", (2, 200, "b"), false),
    ] {
        let (rows, mut connection) =
            (number_rows(&build_rows(&[row])), Connection::new(&mut operator.ledger, Faults::default(), None));
        let mut run = Run::start(&operator.senders[0], &to_batch_name(name), &rows).unwrap();
        match run.check_rows(&mut connection).now_or_never().unwrap() {
            Err(
                PayError::PaidOnOtherChain { .. } | PayError::PaidElsewhere { .. } | PayError::EditedPayment { .. },
            ) if is_refused => {}
            result => assert!(result.is_ok() && !is_refused, "{name} {row:?}: {result:?}"),
        }
    }
}

#[test]
fn foreign_mint_is_no_retry_of_a_deposit_if_it_belongs_to_another() {
    for (other_name, is_minted) in [("mint for deposit W2", true), ("manual", false)] {
        let (mut operator, mint) = (Operator::new(0), build_request(GovernanceAction::Mint(AssetId(0), Amount(100))));
        let faults = Faults { loss_probability: 1.0, ..Faults::default() };
        operator.run_payer(&to_batch_name("mint for deposit W1"), &mint, faults).unwrap();
        operator.pay_with_secret_salts(other_name, &mint);
        operator.pay_with_secret_salts("transfer of deposit W2", &build_rows(&[(1, 100, "W2")]));
        assert_eq!(pay_batch(&mut operator, "mint for deposit W1", &mint).is_some(), is_minted);
    }
}

#[test]
fn staking_batch_does_not_execute_with_another_argument_without_the_journal() {
    let bonds = [1, 2].map(|units| StakingAction::Bond(Stake(units)));
    for actions in [bonds, [1, 2].map(|index| StakingAction::Admit(get_recipient(index)))] {
        let (mut operator, [first, second]) = (Operator::new(0), actions.map(Action::Staking));
        operator.pay_with_secret_salts("ticket", &[first]);
        assert_eq!(pay_batch(&mut operator, "ticket", &[second]), None);
    }
}

#[test]
fn copy_with_two_kinds_of_correction_is_refused() {
    let mut operator = Operator::new(0);
    pay_batch(&mut operator, "a.csv", &build_rows(&[(1, 1, "a"), (2, 2, "b"), (3, 3, "c"), (4, 4, "d")])).unwrap();
    let copy = build_rows(&[(1, 11, "a"), (2, 12, "b"), (3, 3, "C"), (4, 4, "D")]);
    assert_eq!(pay_batch(&mut operator, "b.csv", &copy), None);
}

#[test]
fn expired_row_is_not_paid_after_its_correction_without_the_journal() {
    let (mut operator, actions) = (Operator::new(0), build_rows(&[(1, 50, "INV-1"), (2, 100, "INV-2")]));
    operator.pay_with_secret_salts("january", &actions[..1]);
    operator.pay_with_secret_salts("correction", &build_rows(&[(2, 90, "INV-2")]));
    assert_eq!(pay_batch(&mut operator, "january", &actions), None);
}

#[test]
fn pending_attempt_of_another_signer_stops_a_second_refund_and_an_edit() {
    let (mut token_operator, mut operator) = (create_slow_operator(0), Operator::new(0));
    let (refund, faults) = ([token_operator.receive_payment()], Faults { update_limit: Some(0), ..Faults::default() });
    token_operator.run_payer(&BatchName::Unnamed, &refund, faults).unwrap();
    token_operator.run_payer(&to_batch_name("january"), &build_rows(&[(1, 100, "")]), faults).unwrap();
    operator.senders[0].journal.other_chains.push(token_operator.senders.remove(0).journal);
    operator.receive_payment();
    assert_eq!(pay_batch(&mut operator, "refund", &refund), None);
    assert_eq!(pay_batch(&mut operator, "january", &build_rows(&[(1, 90, "")])), None);
}

/// Runs a batch with the key file while a token, with another journal, has its rows in flight.
fn overlap_signers() -> Operator {
    let (mut operator, actions) = (Operator::new(0), build_payroll("salary", u64::from));
    operator.ledger.is_version_2 = true;
    let token_sender = create_slow_operator(0).senders.remove(0);
    let (name, faults) = (BatchName::Explicit("january".into()), Faults { update_limit: Some(0), ..Faults::default() });
    operator.ledger.run_payer(&token_sender, (&name, &actions), faults, None).unwrap();
    pay_batch(&mut operator, "january", &actions);
    operator
}

#[test]
fn rows_that_two_signers_have_paid_are_reported_as_duplicates() {
    let attempts = overlap_signers().senders[0].journal.load_attempts("january").unwrap();
    let plan = Plan::new(&number_rows(&build_payroll("salary", u64::from)), &attempts);
    assert_eq!(plan.duplicate_attempts.len(), 4);
}

#[test]
#[should_panic(expected = "known issue: the key file pays a row that a token has in flight")]
fn known_issue_two_kinds_of_signer_pay_a_row_in_flight() {
    let operator = overlap_signers();
    assert!(
        operator.ledger.check_payments().is_ok(),
        "known issue: the key file pays a row that a token has in flight"
    );
}

#[test]
fn corrected_copy_without_matching_invoices_is_refused_until_it_is_named() {
    let build_payouts = |amount: u64| {
        let reference = Reference::PartnerAddress(ShortBytes::new(b"alice").unwrap());
        vec![Action::Transfer(build_transfer(get_recipient(1), amount, reference))]
    };
    let cases = [(build_rows(&[(1, 100, "")]), build_rows(&[(1, 90, "")])), (build_payouts(100), build_payouts(90))];
    for ((actions, corrected_actions), has_journal) in cases.iter().flat_map(|case| [(case, true), (case, false)]) {
        let mut operator = Operator::new(0);
        match has_journal {
            true => drop(pay_batch(&mut operator, "payroll.csv", actions).unwrap()),
            false => operator.pay_with_secret_salts("payroll.csv", actions),
        }
        assert_eq!(pay_batch(&mut operator, "corrected.csv", corrected_actions), None, "{corrected_actions:?}");
        assert_eq!(pay_batch(&mut operator, "february", corrected_actions), Some(vec![true; actions.len()]));
    }
}

#[test]
fn file_without_references_is_a_copy_only_if_most_rows_of_both_batches_pair() {
    for (indices, is_paid) in [
        (&[1, 2][..], true),
        (&[1, 2, 3], false),
        (&[1, 2, 3, 5, 6], false),
        (&[1, 2, 3, 5, 6, 7], true),
        (&[1, 1, 1], true),
    ] {
        let mut operator = Operator::new(0);
        pay_batch(&mut operator, "payroll.csv", &build_rows(&[1, 2, 3, 4].map(|index| (index, 100, "")))).unwrap();
        let rows: Vec<_> = indices.iter().zip(1..).map(|(index, amount)| (*index, amount, "")).collect();
        assert_eq!(pay_batch(&mut operator, "other.csv", &build_rows(&rows)).is_some(), is_paid, "{indices:?}");
    }
    let mut operator = Operator::new(0);
    operator.run_payer(&BatchName::Unnamed, &build_rows(&[(1, 1, "")]), Faults::default()).unwrap();
    assert_eq!(pay_batch(&mut operator, "other.csv", &build_rows(&[(1, 100, "")])), Some(vec![true]));
}

#[test]
fn extended_copy_of_a_corrected_or_one_row_batch_is_refused() {
    let copy = build_rows(&[(1, 100, "1"), (2, 200, "2"), (3, 300, "3"), (4, 400, "4"), (5, 500, "5")]);
    for (name, row_count) in [("/payroll.csv", 2), ("january", 1)] {
        let mut operator = Operator::new(0);
        if row_count == 2 {
            operator.ledger.failure_probability = 1.0;
            pay_batch(&mut operator, name, &build_rows(&[(6, 1000, "001"), (7, 2000, "002")])).unwrap();
            operator.ledger.failure_probability = 0.0;
        }
        pay_batch(&mut operator, name, &build_rows(&[(1, 100, "001"), (2, 200, "002")][..row_count])).unwrap();
        assert_eq!(pay_batch(&mut operator, "/copy.csv", &copy), None, "{name}");
    }
}

#[test]
#[should_panic(expected = "known issue: a corrected copy is paid again")]
fn known_issue_corrected_copy_with_only_new_recipients_is_paid() {
    let (mut operator, build_salaries) =
        (Operator::new(0), |indices: [u8; 4]| build_rows(&indices.map(|it| (it, 100, "salary"))));
    pay_batch(&mut operator, "payroll.csv", &build_salaries([1, 2, 3, 4])).unwrap();
    let results = pay_batch(&mut operator, "corrected.csv", &build_salaries([5, 6, 7, 8]));
    assert_eq!(results, None, "known issue: a corrected copy is paid again");
}

#[test]
fn extended_file_is_no_copy_of_a_named_single_payment() {
    let mut operator = Operator::new(0);
    pay_batch(&mut operator, "rent", &build_rows(&[(2, 100, "January")])).unwrap();
    pay_batch(&mut operator, "/expenses.csv", &build_rows(&[(1, 1, "a")])).unwrap();
    pay_batch(&mut operator, "/expenses.csv", &build_rows(&[(1, 1, "a"), (2, 100, "January")]));
    // A new name, which `RepeatedRow` advises, would pay the first row again.
    assert!(operator.ledger.reports.log[2].contains("Err(PaidElsewhere"), "{:?}", operator.ledger.reports.log);
    let rows = build_rows(&[(1, 1, "a"), (2, 100, "February")]);
    assert_eq!(pay_batch(&mut operator, "/expenses.csv", &rows), Some(vec![true; 2]));
}

#[test]
fn file_without_references_that_is_extended_in_place_is_no_copy() {
    let (mut operator, build_file) = (Operator::new(0), |amount| build_rows(&[1, 2, 3, 4].map(|it| (it, amount, ""))));
    pay_batch(&mut operator, "january.csv", &build_file(100)).unwrap();
    for row_count in [2, 4] {
        assert_eq!(pay_batch(&mut operator, "expenses.csv", &build_file(20)[..row_count]), Some(vec![true; row_count]));
    }
    assert_eq!(operator.ledger.receipts.len(), 8);
}
