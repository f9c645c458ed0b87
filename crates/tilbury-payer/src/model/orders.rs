//! Transfers, holds, quotes and cancellations that share the name of one order.

use std::collections::HashSet;

use tilbury_ledger::fixture::{PAYMENT_ASSET, derive_account_key};
use tilbury_types::{Amount, Hold, Leg, ResultCode};

use super::cases::INVOICES;
use super::gateway::Gateway;
use super::network::{DAY_MS, Network};
use super::world::{Slot, World, build_transfer, get_address, parse_name};
use crate::journal::StoredReceipt;
use crate::row::get_debit;
use crate::run::Run;
use crate::sender::Sender;
use crate::{Fate, PayError, Quote, QuoteError, QuoteTerms, Signer};

pub(super) const NAME: &str = "order";
const KINDS: [Kind; 4] = [Kind::Transfer, Kind::Hold, Kind::Sponsored, Kind::Exchange];
/// The codes that say that the order has not executed.
const UNPAID_CODES: [&str; 5] = ["failed", "cancelled", "never_executed", "deadline_passed", "quote_expired"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Transfer,
    Hold,
    Sponsored,
    Exchange,
    Cancellation,
}

/// One version of the order. Its `amount` identifies it.
#[derive(Clone)]
pub(super) struct Request {
    kind: Kind,
    amount: u64,
    quote: Quote,
}

/// Returns `executed`, or another status or code.
async fn execute_request(
    Request { kind, quote, .. }: &Request,
    sender: &Sender,
    gateway: &mut Gateway,
) -> Result<&'static str, PayError> {
    let QuoteTerms { payment: transfer, expiry_ms, order: ref name, .. } = quote.get_terms().clone();
    let leg = match kind {
        Kind::Hold => {
            let hold = Hold {
                transfer,
                expiry_s: ((expiry_ms + 90 * DAY_MS) / 1000) as u32,
                hash_lock: None,
                request_expiry_s: None,
            };
            let (_, run) =
                sender.track_order(name, sender.place_hold(gateway, (name, &hold), || Ok(()), &mut drop)).await?;
            return Ok(run.mark_reported(&sender.journal).map(|()| "executed")?);
        }
        Kind::Sponsored | Kind::Exchange => {
            let (_, run) = sender.track_order(name, sender.accept_quote(gateway, quote, |_| true, &mut drop)).await?;
            return Ok(run.mark_reported(&sender.journal).map(|()| "executed")?);
        }
        Kind::Transfer => Leg::Transfer(transfer),
        Kind::Cancellation => Leg::Cancel { fee_asset: PAYMENT_ASSET },
    };
    let mut run = Run::start(sender, &parse_name(name), &[leg.into()], None)?;
    run.pay_rows(gateway, &mut drop).await?;
    let result = run.list_results()[0];
    Ok(match result.fate.and_then(Fate::get_code) {
        Some(ResultCode::CANCELLED) if run.count_payments()? > 0 => "cancelled_after_payment",
        Some(ResultCode::CANCELLED) => "cancelled",
        Some(ResultCode::SUCCESS) => "executed",
        _ => result.get_status(),
    })
}

/// Returns the receipts with which the order has paid or held an amount.
fn list_executions(network: &Network) -> Vec<StoredReceipt> {
    let is_order = |it: &StoredReceipt| {
        it.leg.as_ref().and_then(Leg::get_transfer).is_some_and(|it| it.recipient == get_address(2))
    };
    network.receipts.iter().map(StoredReceipt::from).filter(|it| it.is_executed_order() && is_order(it)).collect()
}

impl World {
    pub(super) fn build_request(&self, kind: Kind, amount: u64) -> Request {
        self.build_named_request(NAME, kind, amount)
    }

    fn build_named_request(&self, name: &str, kind: Kind, amount: u64) -> Request {
        let (network, dealer) = (self.network.borrow(), Signer::Key(derive_account_key(1)));
        let expiry_ms = (network.time_ms + 120_000).min(self.config.get_time_limit_ms().unwrap_or(u64::MAX));
        let terms = QuoteTerms {
            customer: get_address(0),
            order: name.into(),
            payment: build_transfer((2, amount, "")),
            payout: (kind == Kind::Exchange).then(|| build_transfer((3, amount, ""))),
            commission: (kind == Kind::Exchange).then(|| build_transfer((4, 1, ""))),
            expiry_ms,
            deadline_s: self.config.deadline_s,
        };
        let get_fees = |_: &_| Ok::<_, QuoteError>((Amount(100), Amount(100)));
        let mut quote = Quote::new(network.chain_id, dealer.get_address(), terms, expiry_ms - 1, get_fees).unwrap();
        quote.add_signatures(dealer.get_address(), dealer.sign_id(&quote.compute_id()).unwrap());
        Request { kind, amount, quote }
    }

    /// The result starts with `unresolved` if it leaves the order's fate open.
    fn start_request(&mut self, request: &Request) -> Slot<String> {
        let (request, network) = (request.clone(), self.network.clone());
        let label = format!("{:?} of {} on machine {}", request.kind, request.amount, self.machine_index);
        network.borrow_mut().log.push(format!("{label} starts"));
        self.start_process(async move |sender, gateway| {
            let result = execute_request(&request, sender, gateway).await;
            network.borrow_mut().log.push(format!("{label} ends: {result:?}"));
            let describe_error =
                |it: PayError| format!("{}{}", if it.is_unresolved() { "unresolved " } else { "" }, it.get_code());
            result.map_or_else(describe_error, String::from)
        })
    }

    pub(super) fn run_request(&mut self, request: &Request) -> String {
        let slot = self.start_request(request);
        self.await_process(&slot)
    }

    #[track_caller]
    fn assert_request(&mut self, request: &Request, expected: &str) {
        assert_eq!(self.run_request(request), expected, "{}", self.network.borrow().log.join("\n"));
    }
}

/// Passes a new world and a request to `check_case`, for each kind of order and each of `deadline_modes`.
fn check_kinds(deadline_modes: &[bool], check_case: impl Fn(World, Request)) {
    for (kind, has_deadline) in KINDS.into_iter().flat_map(|kind| deadline_modes.iter().map(move |it| (kind, *it))) {
        let mut world = World::new(0);
        if has_deadline {
            world.set_deadline(DAY_MS);
        }
        let request = world.build_request(kind, 100);
        check_case(world, request);
    }
}

fn get_expiry_code(request: &Request) -> &'static str {
    if matches!(request.kind, Kind::Transfer | Kind::Hold) { "deadline_passed" } else { "quote_expired" }
}

#[test]
fn order_that_loses_a_race_to_other_content_is_a_conflict() {
    check_kinds(&[false, true], |mut world, request| {
        world.use_first_key();
        world.start_request(&request);
        let (winner, other_request) = (world.intercept_transaction(), world.build_request(request.kind, 200));
        world.machine_index = 1;
        let slot = world.start_request(&other_request);
        world.await_submission();
        let loser = world.network.borrow_mut().in_flight.remove(0);
        world.network.borrow_mut().append_block(0, vec![winner, loser]);
        assert_eq!(world.await_process(&slot), "conflict");
        world.assert_request(&other_request, "conflict");
        world.assert_request(&request, "executed");
    });
}

#[test]
fn order_with_another_deadline_is_a_conflict() {
    check_kinds(&[true], |mut world, request| {
        world.assert_request(&request, "executed");
        world.advance_time(2 * DAY_MS);
        world.set_deadline(DAY_MS);
        world.machine_index = 1;
        world.assert_request(&world.build_request(request.kind, 100), "conflict");
    });
}

#[test]
fn cancelled_order_does_not_execute() {
    check_kinds(&[false, true], |mut world, request| {
        world.assert_request(&world.build_request(Kind::Cancellation, 1), "cancelled");
        world.machine_index = 1;
        world.assert_request(&request, "cancelled");
    });
}

#[test]
fn final_failure_is_retried_by_no_kind_of_order() {
    check_kinds(&[false, true], |mut world, request| {
        world.network.borrow_mut().set_frozen(get_address(2), true);
        world.assert_request(&request, "failed");
        world.network.borrow_mut().set_frozen(get_address(2), false);
        let is_final =
            world.config.deadline_s.take().is_some() || matches!(request.kind, Kind::Sponsored | Kind::Exchange);
        for (machine_index, kind) in [1, 0].into_iter().flat_map(|index| KINDS.map(|kind| (index, kind))) {
            world.machine_index = machine_index;
            world.run_request(&world.build_request(kind, 100));
        }
        assert_eq!(list_executions(&world.network.borrow()).len(), usize::from(!is_final), "{:?}", request.kind);
    });
}

#[test]
fn lagging_gateway_does_not_hide_the_retry_of_a_failure() {
    for kind in [Kind::Transfer, Kind::Hold] {
        let mut world = World::new(0);
        let request = world.build_request(kind, 100);
        world.network.borrow_mut().set_frozen(get_address(2), true);
        world.assert_request(&request, "failed");
        world.network.borrow_mut().set_frozen(get_address(2), false);
        let audit_index = world.network.borrow().audits.len() - 1;
        world.assert_request(&request, "executed");
        (world.machine_index, world.config.is_failure_final) = (1, true);
        world.network.borrow_mut().lagging_index = Some(audit_index);
        world.assert_request(&request, "executed");
    }
}

#[test]
fn refused_key_is_no_failure() {
    check_kinds(&[true], |mut world, request| {
        world.network.borrow_mut().set_key_quota(0);
        world.assert_request(&request, "refused_by_ledger");
    });
}

#[test]
fn retry_at_the_expiry_waits_for_the_last_block_that_can_execute_the_order() {
    check_kinds(&[true], |mut world, request| {
        world.set_deadline(3000);
        let request = world.build_request(request.kind, 100);
        world.start_request(&request);
        let transaction = world.intercept_transaction();
        world.network.borrow_mut().unfinalized_transactions.push(transaction);
        (world.network.borrow_mut().finality_delay_ms, world.machine_index) = (5000, 1);
        world.assert_request(&request, "executed");
    });
}

#[test]
fn expiry_is_reported_only_with_every_receipt() {
    for is_executed in [false, true] {
        check_kinds(&[true], |mut world, request| {
            if is_executed {
                world.assert_request(&request, "executed");
            }
            world.advance_time(3 * DAY_MS);
            world.network.borrow_mut().prune_receipts(DAY_MS);
            world.assert_request(
                &request,
                if is_executed && request.kind != Kind::Exchange {
                    "executed"
                } else if is_executed {
                    "unresolved chain_unavailable"
                } else {
                    get_expiry_code(&request)
                },
            );
            world.machine_index = 1;
            world.assert_request(&request, if is_executed { "history_gap" } else { get_expiry_code(&request) });
        });
    }
}

#[test]
fn rerun_whose_own_transaction_expires_reports_the_first_one() {
    check_kinds(&[false], |mut world, request| {
        world.use_first_key();
        world.start_request(&request);
        let transaction = world.intercept_transaction();
        world.advance_time(0);
        world.machine_index = 1;
        let slot = world.start_request(&request);
        world.await_submission();
        world.network.borrow_mut().in_flight.clear();
        world.network.borrow_mut().append_block(0, vec![transaction]);
        world.advance_time(600_000);
        assert_eq!(world.await_process(&slot), "executed");
    });
}

#[test]
fn rerun_during_an_outage_is_no_refusal_until_the_first_transaction_has_expired() {
    check_kinds(&[true], |mut world, request| {
        world.start_request(&request);
        world.intercept_transaction();
        world.network.borrow_mut().is_unreachable = true;
        world.assert_request(&request, "unresolved chain_unavailable");
        world.network.borrow_mut().is_unreachable = false;
        world.advance_time(2 * DAY_MS);
        world.assert_request(&request, get_expiry_code(&request));
    });
}

#[test]
fn name_that_release_0_3_has_paid_does_not_execute_again() {
    check_kinds(&[false, true], |mut world, request| {
        world.execute_old_row(NAME, &Leg::Transfer(build_transfer((2, 100, ""))));
        world.assert_request(&request, if request.kind == Kind::Transfer { "executed" } else { "conflict" });
        assert_eq!(list_executions(&world.network.borrow()).len(), 1);
    });
}

#[test]
fn name_that_the_chain_before_an_export_has_executed_does_not_execute_again() {
    check_kinds(&[false], |mut former_world, request| {
        former_world.assert_request(&request, "executed");
        let mut world = former_world.start_next_chain(20, Vec::new());
        world.config.export_time_ms = Some(world.network.borrow().time_ms);
        let request = world.build_request(request.kind, 100);
        for (machine_index, expected) in [(1, "history_gap"), (0, "possible_repeat")] {
            world.machine_index = machine_index;
            world.assert_request(&request, expected);
        }
        world.config.accepts_history_gap = true;
        world.assert_request(&world.build_request(Kind::Cancellation, 1), "cancelled_after_payment");
        world.config.accepts_history_gap = false;
        world.assert_payment("next order", &INVOICES[1..2], "paid");
    });
}

#[test]
fn cancellation_counts_an_early_row_of_release_0_3() {
    let mut world = World::new(0);
    world.execute_old_row(NAME, &Leg::Transfer(build_transfer(INVOICES[0])));
    (1..=70).for_each(|amount| world.execute_old_row("other", &Leg::Transfer(build_transfer((9, amount, "")))));
    world.assert_request(&world.build_request(Kind::Cancellation, 1), "cancelled_after_payment");
}

#[test]
fn cancellation_hides_no_payment_of_release_0_3() {
    check_kinds(&[false], |mut world, request| {
        world.execute_old_row(NAME, &Leg::Transfer(build_transfer((2, 100, ""))));
        world.advance_time(3 * DAY_MS);
        world.assert_request(&world.build_request(Kind::Cancellation, 1), "cancelled_after_payment");
        world.machine_index = 1;
        world.assert_request(&request, if request.kind == Kind::Transfer { "executed" } else { "conflict" });
        world.network.borrow_mut().prune_receipts(DAY_MS);
        world.machine_index = 2;
        world.assert_request(&request, "history_gap");
    });
}

#[test]
fn cancellation_with_an_earlier_deadline_does_not_answer_a_later_one() {
    let mut world = World::new(0);
    for (lifetime_ms, expected) in [(60_000, "cancelled"), (DAY_MS, "conflict")] {
        world.set_deadline(lifetime_ms);
        world.assert_request(&world.build_request(Kind::Cancellation, 1), expected);
    }
}

#[test]
fn cancellation_is_no_repetition_of_that_of_another_batch() {
    let mut world = World::new(0);
    world.start_payer(parse_name("other"), vec![Leg::Cancel { fee_asset: PAYMENT_ASSET }.into()], None);
    world.intercept_transaction();
    world.assert_request(&world.build_request(Kind::Cancellation, 1), "cancelled");
}

/// A request, the number of the order's executions at its start, and its result.
type Report = (Request, usize, Slot<String>);

fn check_reports(network: &Network, reports: &[Report], has_deadline: bool) -> Result<(), String> {
    let executions = list_executions(network);
    if executions.len() > 1 {
        return Err("the order has executed twice".into());
    }
    let payout_ids: HashSet<_> =
        network.other_receipts.iter().filter(|it| it.receipt.get_payment().is_some()).map(|it| it.receipt.id).collect();
    for (Request { kind, amount, quote }, initial_count, slot) in reports {
        let Some(result) = slot.take() else { continue };
        let is_request = |it: &StoredReceipt| {
            it.leg.as_ref().is_some_and(|leg| get_debit(leg).0 == *amount)
                && (it.code == ResultCode::HELD) == (*kind == Kind::Hold)
                && (*kind != Kind::Exchange || payout_ids.contains(&quote.compute_id()))
        };
        let is_quote = matches!(kind, Kind::Sponsored | Kind::Exchange);
        let is_true = match &result[..] {
            "executed" => executions.iter().any(is_request),
            "cancelled_after_payment" => !executions.is_empty(),
            "cancelled" | "deadline_passed" if *kind != Kind::Cancellation || result == "cancelled" => {
                // A batch can be cancelled after it has paid another version.
                executions.iter().all(|it| *kind == Kind::Transfer && !is_request(it))
            }
            "failed" if has_deadline || is_quote => executions.is_empty(),
            "quote_expired" => *initial_count == 0 && !payout_ids.contains(&quote.compute_id()),
            code if UNPAID_CODES.contains(&code) && *kind != Kind::Cancellation => *initial_count == 0,
            _ => true,
        };
        if !is_true {
            return Err(format!("{result} is false of {kind:?} of {amount}"));
        }
    }
    Ok(())
}

/// Returns the first false report about one order, with the events.
pub(super) fn find_violation(seed: u64) -> Option<String> {
    run_requests(World::new(seed), seed, |_| ())
}

/// As [`find_violation`], with a quota of keys that is full at times. Release 0.3.0 can have paid an order without a deadline.
pub(super) fn find_violation_with_refusals(seed: u64) -> Option<String> {
    let world = World::new(seed);
    if seed.is_multiple_of(6) {
        world.execute_old_row(NAME, &Leg::Transfer(build_transfer((2, 100, ""))));
        // Every gateway counts that payment. One that does not is the known issue `order_overlaps_a_payment`.
        let mut network = world.network.borrow_mut();
        network.append_block(0, Vec::new());
        network.min_stale_index = network.audits.len() - 1;
    }
    run_requests(world, seed, |world| {
        let quota = [0, 1000][world.draw_index(2)];
        world.network.borrow_mut().set_key_quota(quota);
    })
}

/// Three machines send versions of one order while faults occur. `change_chain` precedes each step.
fn run_requests(mut world: World, seed: u64, change_chain: fn(&mut World)) -> Option<String> {
    let mut reports = Vec::<Report>::new();
    if !seed.is_multiple_of(3) {
        world.set_deadline([30_000, 600_000, 10 * DAY_MS][world.draw_index(3)]);
    }
    world.network.borrow_mut().has_faults = true;
    for _ in 0..20 {
        change_chain(&mut world);
        world.machine_index = world.draw_index(3);
        let request = match world.draw_index(100) {
            0..35 => Some(world.build_request(KINDS[world.draw_index(4)], 100 + world.draw_index(2) as u64)),
            35..70 => reports.get(world.draw_index(reports.len().max(1))).map(|report| report.0.clone()),
            70..73 => Some(world.build_request(Kind::Cancellation, 1)),
            index => {
                match index {
                    ..78 => world.replace_journal(None),
                    78..88 => world.network.borrow_mut().set_frozen(get_address(2), index < 83),
                    88..96 => world.advance_time(70_000),
                    _ => world.advance_time(12 * DAY_MS),
                }
                None
            }
        };
        world.network.borrow_mut().prune_receipts(10 * DAY_MS);
        if let Some(request) = request {
            let execution_count = list_executions(&world.network.borrow()).len();
            reports.push((request.clone(), execution_count, world.start_request(&request)));
        }
        world.run_steps();
    }
    world.run_until_idle();
    let network = world.network.borrow();
    let violation = check_reports(&network, &reports, world.config.deadline_s.is_some()).err()?;
    Some(format!("seed {seed}: {violation}\n{}", network.log.join("\n")))
}

#[test]
fn unsent_run_does_not_permit_the_retry_of_a_failed_exchange() {
    let mut world = World::new(0);
    let transfer = world.build_request(Kind::Transfer, 100);
    world.network.borrow_mut().is_unreachable = true;
    world.run_request(&transfer);
    world.network.borrow_mut().is_unreachable = false;
    world.network.borrow_mut().set_frozen(get_address(2), true);
    world.assert_request(&world.build_request(Kind::Sponsored, 100), "failed");
    world.network.borrow_mut().set_frozen(get_address(2), false);
    world.run_request(&transfer);
    assert!(list_executions(&world.network.borrow()).is_empty());
}

#[test]
fn refused_transfer_does_not_permit_the_retry_of_a_failed_exchange() {
    let mut world = World::new(0);
    world.use_first_key();
    let transfer = world.build_request(Kind::Transfer, 100);
    world.network.borrow_mut().set_key_quota(0);
    world.assert_request(&transfer, "refused_by_ledger");
    world.network.borrow_mut().set_key_quota(1000);
    world.network.borrow_mut().set_frozen(get_address(2), true);
    world.assert_request(&world.build_request(Kind::Sponsored, 100), "failed");
    world.network.borrow_mut().set_frozen(get_address(2), false);
    world.assert_request(&transfer, "possible_repeat");
    world.advance_time(3 * DAY_MS);
    world.network.borrow_mut().prune_receipts(DAY_MS);
    world.assert_request(&transfer, "possible_repeat");
}

#[test]
fn order_is_unresolved_while_any_kind_of_order_with_its_name_is_in_flight() {
    for kind in KINDS {
        check_kinds(&[true], |mut world, request| {
            world.start_request(&request);
            world.intercept_transaction();
            world.network.borrow_mut().is_unreachable = true;
            world.assert_request(&world.build_request(kind, 100), "unresolved chain_unavailable");
        });
    }
}

#[test]
fn new_name_does_not_repeat_an_interrupted_order() {
    for (kind, is_executed) in KINDS.into_iter().flat_map(|kind| [(kind, false), (kind, true)]) {
        check_kinds(&[false], |mut world, request| {
            world.use_first_key();
            world.start_request(&request);
            let transaction = world.intercept_transaction();
            world.network.borrow_mut().append_block(0, Vec::from_iter(is_executed.then_some(transaction)));
            world.assert_request(&world.build_named_request("new name", kind, 100), "possible_repeat");
            // A result, or the proof that there is none, ends the refusal.
            world.advance_time(600_000);
            if is_executed && request.kind == Kind::Transfer {
                world.assert_payment(NAME, &[(2, 100, "")], "paid");
            } else if is_executed {
                world.assert_request(&request, "executed");
            }
            world.assert_request(&world.build_named_request("new name", kind, 100), "executed");
        });
    }
}
