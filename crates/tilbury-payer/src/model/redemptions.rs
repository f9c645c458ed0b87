//! An issuer who refunds and redeems one payment, on several machines.

use rand::RngExt;
use tilbury_types::{Action, Amount, AssetId, GovernanceAction, ReceiptDetail, ResultCode, TransactionId};

use super::cases::{build_request, create_issuer, create_slow_operator, pay_batch};
use super::ledger::Faults;
use super::operator::{Operator, QUIET_BLOCK_COUNT};
use crate::{BatchName, Signer};

const BURN: GovernanceAction = GovernanceAction::Burn(AssetId(0), Amount(50));

fn build_redemption() -> (BatchName, [Action; 1]) {
    (BatchName::from_redemption(TransactionId([0; 32])), build_request(BURN))
}

/// Returns the number of successful refunds and burns.
fn count_payouts(operator: &Operator) -> [usize; 2] {
    let mut counts = [0; 2];
    for (entry, _) in operator.ledger.receipts.iter().filter(|(entry, _)| entry.receipt.code == ResultCode::SUCCESS) {
        counts[0] += usize::from(entry.receipt.get_payment().is_some());
        counts[1] += usize::from(matches!(&entry.receipt.detail, ReceiptDetail::Governance(it) if it.action == BURN));
    }
    counts
}

#[test]
fn refund_of_an_issuer_has_the_salt_of_version_0_2() {
    // Version 0.2.0 gives an issuer's refund the salt of any other sender's.
    let [salt, expected] = [create_issuer(), Operator::new(0)].map(|mut operator| {
        let refund = operator.receive_payment();
        pay_batch(&mut operator, "refund", &[refund]).unwrap();
        operator.ledger.receipts[0].1
    });
    assert_eq!(salt, expected);
}

#[test]
fn refunds_and_redemptions_in_flight_pay_out_once() {
    let mut total_counts = [0; 2];
    for seed in 0..400 {
        let mut operator = Operator::new(seed);
        (operator.ledger.is_version_2, operator.ledger.failure_probability) = (true, 0.15);
        let steps = [(BatchName::Explicit("refund".into()), [operator.receive_payment()]), build_redemption()];
        let is_offline = seed % 2 == 1;
        for _ in 0..7 {
            let index = operator.ledger.random.random_range(0..2usize);
            let (name, actions) = &steps[index];
            if is_offline {
                let Some(file) = operator.build_signed_file(name, actions) else { continue };
                operator.senders[0].signer = Signer::Offline(file);
            }
            let faults = operator.draw_faults();
            let faults = Faults { update_limit: faults.update_limit.or(Some(30)), ..faults };
            let is_reported = operator.run_payer(name, actions, faults).unwrap() == Some(vec![true]);
            assert!(!is_reported || count_payouts(&operator)[index] == 1, "seed {seed}");
            operator.draw_accidents(true);
        }
        operator.ledger.append_blocks(QUIET_BLOCK_COUNT);
        let counts = count_payouts(&operator);
        assert!(counts[0] + counts[1] <= 1, "seed {seed}: {counts:?}\n{}", operator.ledger.reports.log.join("\n"));
        total_counts = [0, 1].map(|index| total_counts[index] + counts[index]);
    }
    assert!(total_counts.iter().all(|count| *count > 100), "{total_counts:?}");
}

#[test]
fn interrupted_redemption_is_completed_with_any_journal() {
    for (call_limit, is_journal_lost) in (0..20).flat_map(|limit| [(limit, false), (limit, true)]) {
        let (mut operator, (name, actions)) = (create_issuer(), build_redemption());
        operator.ledger.is_version_2 = true;
        operator.receive_payment();
        let empty_journal = operator.senders[0].journal.create_copy();
        operator.run_payer(&name, &actions, Faults { call_limit: Some(call_limit), ..Faults::default() }).unwrap();
        if is_journal_lost {
            operator.senders[0].journal = empty_journal;
        }
        assert_eq!(operator.run_payer(&name, &actions, Faults::default()), Ok(Some(vec![true])), "{call_limit}");
        assert_eq!(count_payouts(&operator), [0, 1]);
    }
}

#[test]
fn redemption_of_version_0_2_gets_no_refund_lock() {
    let (mut operator, name) = (create_issuer(), format!("redemption {}", TransactionId([0; 32])));
    operator.receive_payment();
    operator.pay_with_secret_salts(&name, &build_request(BURN));
    operator.senders[0].refusal = Some("the signers have changed".into());
    assert_eq!(pay_batch(&mut operator, &name, &build_request(BURN)), Some(vec![true]));
    assert_eq!(operator.ledger.receipts.len(), 1);
}

#[test]
fn abandoned_redemption_stops_a_refund_until_it_is_confirmed() {
    let (mut operator, (name, actions)) = (create_issuer(), build_redemption());
    let refund = [operator.receive_payment()];
    operator.run_payer(&name, &actions, Faults { update_limit: Some(0), ..Faults::default() }).unwrap();
    operator.ledger.append_blocks(2000);
    assert_eq!(pay_batch(&mut operator, "refund", &refund), None);
    operator.senders[0].config.allows_repeats = true;
    assert_eq!(pay_batch(&mut operator, "refund", &refund), Some(vec![true]));
    assert_eq!(operator.run_payer(&name, &actions, Faults::default()), Ok(None));
    assert_eq!(count_payouts(&operator), [1, 0]);
}

#[test]
fn token_refunds_no_payment_that_the_key_file_has_redeemed() {
    for (has_lock, has_link) in [(true, false), (true, true), (false, true), (false, false)] {
        let (mut operator, name) = (create_issuer(), format!("redemption {}", TransactionId([0; 32])));
        let refund = [operator.receive_payment()];
        if !has_lock {
            operator.pay_with_secret_salts(&name, &build_request(BURN));
        }
        pay_batch(&mut operator, &name, &build_request(BURN)).unwrap();
        let key_sender = std::mem::replace(&mut operator.senders[0], create_slow_operator(0).senders.remove(0));
        operator.senders[0].journal.other_chains.extend(has_link.then_some(key_sender.journal));
        assert_eq!(pay_batch(&mut operator, "refund", &refund), None);
        // Without either, the burn can be that of any payment with this amount, so the user decides.
        operator.senders[0].config.allows_repeats = true;
        assert_eq!(
            pay_batch(&mut operator, "refund", &refund).is_none(),
            has_lock || has_link,
            "{has_lock} {has_link}"
        );
    }
}

#[test]
#[should_panic(expected = "known issue: version 0.2.0 burns a payment whose refund is in flight")]
fn known_issue_version_0_2_redeems_without_a_lock() {
    let mut operator = create_issuer();
    operator.ledger.is_version_2 = true;
    let (refund, faults) = ([operator.receive_payment()], Faults { update_limit: Some(0), ..Faults::default() });
    operator.run_payer(&BatchName::Unnamed, &refund, faults).unwrap();
    operator.pay_with_secret_salts(&format!("redemption {}", TransactionId([0; 32])), &build_request(BURN));
    assert_ne!(
        count_payouts(&operator),
        [1, 1],
        "known issue: version 0.2.0 burns a payment whose refund is in flight"
    );
}

#[test]
fn refusal_says_if_the_other_refund_can_still_expire() {
    for is_pending in [true, false] {
        let (mut operator, (name, burn)) = (create_issuer(), build_redemption());
        let refund = [operator.receive_payment()];
        let lost_run = Faults { loss_probability: 1.0, update_limit: Some(0), ..Faults::default() };
        let faults = if is_pending { lost_run } else { Faults::default() };
        operator.run_payer(&BatchName::Explicit("first".into()), &refund, faults).unwrap();
        for (name, actions) in [(name, &burn), (BatchName::Explicit("second".into()), &refund)] {
            assert_eq!(operator.run_payer(&name, actions, Faults::default()), Ok(None));
            let report = operator.ledger.reports.log.last().unwrap();
            assert_eq!(report.contains("can expire instead"), is_pending, "{report}");
        }
    }
}
