//! The accidents that releases up to 0.5.0 could not handle, each as one fixed sequence.

use std::sync::Arc;

use parking_lot::Mutex;
use tilbury_ledger::fixture::PAYMENT_ASSET;
use tilbury_orders::{EarlierOrders, Order, OrderId, TimeRange};
use tilbury_types::{Compound, Height, IdempotencyKey, Leg, Transaction};

use super::machine::{Machine, complete_future};
use super::network::{DAY_MS, INITIAL_BALANCE, Network, build_transfer, get_payer_key};
use crate::migrations::{ChangeoverSources, collect_keys};

/// An amount that the account can pay only after [`Network::fund_payer`].
const LARGE_AMOUNT: u64 = INITIAL_BALANCE + 1;

struct Case {
    network: Arc<Mutex<Network>>,
    earlier_orders: EarlierOrders,
}

impl Case {
    fn new(earlier_orders: EarlierOrders) -> Self {
        Self::with_version(earlier_orders, 6)
    }

    fn with_version(earlier_orders: EarlierOrders, protocol_version: u16) -> Self {
        Self { network: Arc::new(Network::new(0, protocol_version).into()), earlier_orders }
    }

    /// Runs the order `id` with `leg` on a new machine, after `change_order`. Returns its error's code, or else its status.
    fn run_order(&self, id: Option<&str>, leg: Leg, change_order: impl FnOnce(&mut Order)) -> &'static str {
        self.network.lock().append_block(0, Vec::new());
        let machine = Machine::new(&self.network, self.earlier_orders.clone(), 0);
        let id = id.map(OrderId::parse);
        let legs = [leg];
        let mut order = Order { is_failure_final: false, ..Order::from_legs(id.as_ref(), &legs) };
        change_order(&mut order);
        let (results, error) = complete_future(&self.network, machine.execute_order(order));
        error.map_or(results[0].get_status(), |error| error.get_code())
    }

    fn pay_amount(&self, id: &str, amount: u64) -> &'static str {
        self.run_order(Some(id), Leg::Transfer(build_transfer(amount, "row")), |_| {})
    }

    /// Sends the order `id` with a key that lasts a week, as release 0.5.0 does.
    fn pay_with_earlier_release(&self, id: &str, amount: u64) {
        self.pay_with_key_lifetime(id, amount, 7 * DAY_MS);
    }

    /// Sends the order `id` as release 0.5.0 does with a `--deadline` that is `lifetime_ms` ahead.
    fn pay_with_key_lifetime(&self, id: &str, amount: u64, lifetime_ms: u64) {
        let mut network = self.network.lock();
        let key = IdempotencyKey {
            id: OrderId::parse(id).derive_key_id(0),
            deadline_s: ((network.time_ms + lifetime_ms) / 1000) as u32,
        };
        network.execute_action(
            get_payer_key(),
            Compound::new(Some(key), vec![Leg::Transfer(build_transfer(amount, "row"))]).into(),
        );
    }

    fn change_over(&mut self) -> Result<(), &'static str> {
        let machine = Machine::new(&self.network, EarlierOrders::Unknown, 0);
        let result = complete_future(&self.network, collect_keys(&machine, ChangeoverSources::default(), Height(0)));
        self.earlier_orders = EarlierOrders::Listed(result.map_err(|error| error.get_code())?);
        Ok(())
    }

    /// Lets a month pass, after which no gateway has the receipts so far.
    fn prune_receipts(&self) {
        self.prune_receipts_after(30 * DAY_MS);
    }

    fn prune_receipts_after(&self, delay_ms: u64) {
        let mut network = self.network.lock();
        network.append_block(delay_ms, Vec::new());
        network.pruned_count = network.receipts.len();
    }

    fn count_payments(&self) -> usize {
        self.network.lock().iterate_receipts().filter(|it| it.receipt.get_payment().is_some()).count()
    }

    fn generate_id(&self) -> String {
        OrderId::generate(self.network.lock().time_ms, &[1; 10]).as_str().into()
    }
}

#[test]
fn order_with_another_deadline_is_not_paid_again_after_pruning() {
    let case = Case::new(EarlierOrders::None);
    for expected_status in ["paid", "missing_receipts"] {
        let limit_ms = Some(case.network.lock().time_ms + 3_600_000);
        let leg = Leg::Transfer(build_transfer(5, "row"));
        assert_eq!(case.run_order(Some("order"), leg, |order| order.limit_ms = limit_ms), expected_status);
        case.prune_receipts();
    }
    assert_eq!(case.count_payments(), 1);
}

#[test]
fn final_failure_is_not_retried_by_a_run_without_a_deadline() {
    let case = Case::new(EarlierOrders::None);
    let leg = Leg::Transfer(build_transfer(LARGE_AMOUNT, "row"));
    assert_eq!(case.run_order(Some("final"), leg.clone(), |order| order.is_failure_final = true), "failed");
    assert_eq!(case.pay_amount("retryable", LARGE_AMOUNT), "failed");
    case.network.lock().fund_payer();
    assert_eq!(case.pay_amount("final", LARGE_AMOUNT), "failed");
    assert_eq!(case.run_order(Some("retryable"), leg, |order| order.is_failure_final = true), "conflict");
    assert_eq!(case.pay_amount("retryable", LARGE_AMOUNT), "paid");
}

#[test]
fn name_is_not_reported_unpaid_while_another_machine_can_pay_it() {
    let case = Case::new(EarlierOrders::None);
    let leg = Leg::Transfer(build_transfer(5, "row"));
    let signed_transaction = {
        let network = case.network.lock();
        let action = Compound::new(Some(OrderId::parse("order").build_key(0, &leg, false)), vec![leg.clone()]).into();
        Transaction::sign(&network.chain_id, get_payer_key(), 0, network.time_ms + 200_000, action)
    };
    assert_eq!(case.run_order(Some("order"), leg, |order| order.limit_ms = Some(0)), "unknown");
    case.run_order(Some("order"), Leg::Cancel { fee_asset: PAYMENT_ASSET }, |_| {});
    case.network.lock().append_block(0, vec![signed_transaction]);
    assert_eq!((case.pay_amount("order", 5), case.count_payments()), ("cancelled", 0));
}

#[test]
fn request_is_proven_to_have_expired_within_the_last_second_of_its_id() {
    let case = Case::new(EarlierOrders::None);
    let time_ms = {
        let mut network = case.network.lock();
        let delay_ms = 1000 - network.time_ms % 1000;
        network.append_block(delay_ms, Vec::new());
        network.time_ms
    };
    let machine = Machine::new(&case.network, EarlierOrders::None, 0);
    let id = OrderId::with_deadline("request", (time_ms / 1000) as u32);
    let legs = [Leg::Transfer(build_transfer(5, "row"))];
    let order = Order { limit_ms: Some(time_ms), ..Order::from_legs(Some(&id), &legs) };
    let run = tilbury_orders::Run::new(&machine, order);
    assert!(!run.can_send());
    let (results, error) = complete_future(&case.network, machine.execute_order(order));
    assert!(error.is_none(), "{error:?}");
    assert_eq!((results[0].get_status(), case.count_payments()), ("expired", 0));
}

#[test]
fn lost_transaction_without_a_key_is_proven_to_have_expired_and_is_not_signed_again() {
    let case = Case::new(EarlierOrders::None);
    let machine = Machine::new(&case.network, EarlierOrders::None, 0);
    let legs = [Leg::Transfer(build_transfer(5, "row"))];
    let mut run = std::pin::pin!(machine.execute_order(Order::from_legs(None, &legs)));
    while case.network.lock().in_flight.pop().is_none() {
        assert!(run.as_mut().poll(&mut std::task::Context::from_waker(std::task::Waker::noop())).is_pending());
    }
    assert_eq!((complete_future(&case.network, run).0[0].get_status(), case.count_payments()), ("expired", 0));
}

#[test]
fn earlier_name_is_not_paid_again_without_its_journal_or_its_receipt() {
    let mut case = Case::new(EarlierOrders::Unknown);
    case.pay_with_earlier_release("january", 5);
    assert_eq!([case.pay_amount("january", 5), case.pay_amount("february", 5)], ["paid", "changeover_required"]);
    assert_eq!(case.change_over(), Ok(()));
    case.prune_receipts();
    assert_eq!([case.pay_amount("january", 5), case.pay_amount("february", 5)], ["earlier_order", "paid"]);
    assert_eq!(case.change_over(), Err("history_gap"));
    assert_eq!(case.count_payments(), 2);
}

#[test]
fn changeover_is_refused_before_version_6() {
    let mut case = Case::new(EarlierOrders::Unknown);
    case.network.lock().protocol_version = 5;
    assert_eq!(case.change_over(), Err("unsupported_version"));
    case.pay_with_earlier_release("january", 5);
    case.network.lock().protocol_version = 6;
    assert_eq!(case.change_over(), Ok(()));
    case.prune_receipts();
    assert_eq!((case.pay_amount("january", 5), case.count_payments()), ("earlier_order", 1));
}

#[test]
fn timed_id_is_not_paid_again_after_the_deadline_of_its_earlier_key() {
    for version in [5, 6] {
        for (is_pruned, expected_status) in [(false, "paid"), (true, "missing_receipts")] {
            let case = Case::with_version(EarlierOrders::Unknown, version);
            let id = case.generate_id();
            case.pay_with_key_lifetime(&id, 5, 120_000);
            case.network.lock().hides_keys = true;
            match is_pruned {
                true => case.prune_receipts_after(300_000),
                false => case.network.lock().append_block(300_000, Vec::new()),
            }
            assert_eq!((case.pay_amount(&id, 5), case.count_payments()), (expected_status, 1));
        }
    }
}

/// Returns the number of payments after release 0.5.0 has paid an ID, with a deadline of 2 s, while the current release's
/// transaction for it is in flight for almost its whole validity.
fn count_payments_of_overlapping_releases(version: u16) -> usize {
    let case = Case::with_version(EarlierOrders::Unknown, version);
    // The earlier key's bucket then ends with its deadline.
    let delay_ms = 115_000 - case.network.lock().time_ms % 60_000;
    case.network.lock().append_block(delay_ms, Vec::new());
    let id = OrderId::parse(&case.generate_id());
    let machine = Machine::new(&case.network, EarlierOrders::Unknown, 0);
    let legs = [Leg::Transfer(build_transfer(5, "row"))];
    let mut run = std::pin::pin!(machine.execute_order(Order::from_legs(Some(&id), &legs)));
    while case.network.lock().in_flight.is_empty() {
        assert!(run.as_mut().poll(&mut std::task::Context::from_waker(std::task::Waker::noop())).is_pending());
    }
    case.pay_with_key_lifetime(id.as_str(), 5, 2000);
    case.network.lock().execute_transactions(50_000);
    case.count_payments()
}

#[test]
fn earlier_key_that_executes_after_the_proof_refuses_the_transaction_in_flight() {
    assert_eq!(count_payments_of_overlapping_releases(6), 1);
}

#[test]
#[should_panic(expected = "known issue: the ID is paid twice")]
fn known_issue_releases_overlap_on_version_5() {
    assert_eq!(count_payments_of_overlapping_releases(5), 1, "known issue: the ID is paid twice");
}

#[test]
#[should_panic(expected = "known issue: the ID is paid twice")]
fn known_issue_earlier_release_pays_a_future_id() {
    let case = Case::new(EarlierOrders::Unknown);
    let id = OrderId::generate(case.network.lock().time_ms + 400_000, &[1; 10]);
    case.pay_with_key_lifetime(id.as_str(), 5, 120_000);
    case.network.lock().hides_keys = true;
    case.network.lock().append_block(800_000, Vec::new());
    case.pay_amount(id.as_str(), 5);
    assert_eq!(case.count_payments(), 1, "known issue: the ID is paid twice");
}

#[test]
fn old_request_is_not_paid_again_once_its_expiry_is_near() {
    for (is_pruned, expected_status) in [(false, "paid"), (true, "missing_receipts")] {
        let case = Case::new(EarlierOrders::Unknown);
        let expiry_s = (case.network.lock().time_ms + 35 * DAY_MS) / 1000;
        case.pay_with_key_lifetime("request", 5, 600_000);
        case.network.lock().hides_keys = true;
        match is_pruned {
            true => case.prune_receipts_after(27 * DAY_MS),
            false => case.network.lock().append_block(27 * DAY_MS, Vec::new()),
        }
        let machine = Machine::new(&case.network, EarlierOrders::Unknown, 0);
        let id = OrderId::with_deadline("request", expiry_s as u32);
        let legs = [Leg::Transfer(build_transfer(5, "row"))];
        let order = Order { has_unknown_age: true, ..Order::from_legs(Some(&id), &legs) };
        let (results, error) = complete_future(&case.network, machine.execute_order(order));
        let status = error.map_or(results[0].get_status(), |error| error.get_code());
        assert_eq!((status, case.count_payments()), (expected_status, 1));
    }
}

#[test]
fn paid_name_is_unknown_after_its_deadline_at_gateways_without_its_receipt() {
    let case = Case::new(EarlierOrders::None);
    assert_eq!(case.pay_amount("order", 5), "paid");
    case.prune_receipts();
    let status = case.run_order(Some("order"), Leg::Transfer(build_transfer(5, "row")), |it| it.limit_ms = Some(0));
    assert_eq!(status, "unknown");
}

#[test]
fn expired_quote_is_reported_only_if_the_receipts_of_its_validity_lack_its_key() {
    let case = Case::new(EarlierOrders::None);
    let start_ms = case.network.lock().time_ms;
    assert_eq!(case.pay_amount("paid", 5), "paid");
    case.network.lock().hides_keys = true;
    case.network.lock().append_block(60_000, Vec::new());
    let signed_range = Some(TimeRange { start_ms, end_ms: start_ms + 60_000, is_offline: false });
    let accept_quote =
        |id| case.run_order(Some(id), Leg::Transfer(build_transfer(5, "row")), |it| it.signed_range = signed_range);
    assert_eq!(["paid", "unpaid"].map(accept_quote), ["paid", "transaction_expired"]);
    case.prune_receipts();
    assert_eq!(accept_quote("paid"), "missing_receipts");
}

#[test]
fn failed_order_of_an_earlier_release_is_never_retried() {
    let mut case = Case::new(EarlierOrders::Unknown);
    case.pay_with_earlier_release("quote", LARGE_AMOUNT);
    case.network.lock().fund_payer();
    assert_eq!(case.change_over(), Ok(()));
    assert_eq!((case.pay_amount("quote", LARGE_AMOUNT), case.count_payments()), ("earlier_order", 0));
}

#[test]
fn timed_id_that_an_earlier_release_pays_late_is_never_reported_as_expired() {
    let mut case = Case::new(EarlierOrders::Unknown);
    let id = case.generate_id();
    case.network.lock().append_block(3_600_000, Vec::new());
    assert_eq!(case.pay_amount(&id, 5), "missing_receipts");
    case.pay_with_earlier_release(&id, 5);
    assert_eq!(case.change_over(), Ok(()));
    let later_id = case.generate_id();
    case.network.lock().append_block(3_600_000, Vec::new());
    assert_eq!([case.pay_amount(&id, 5), case.pay_amount(&later_id, 5)], ["paid", "expired"]);
    case.prune_receipts();
    assert_eq!(case.pay_amount(&id, 5), "missing_receipts");
}

#[test]
fn timed_id_that_was_paid_before_an_export_is_not_reported_as_expired() {
    let mut case = Case::new(EarlierOrders::None);
    let id = case.generate_id();
    assert_eq!(case.pay_amount(&id, 5), "paid");
    case.network.lock().export_chain();
    case.earlier_orders = EarlierOrders::None;
    assert_eq!(case.pay_amount(&id, 5), "missing_receipts");
    case.network.lock().append_block(3_600_000, Vec::new());
    assert_eq!((case.pay_amount(&id, 5), case.count_payments()), ("missing_receipts", 1));
}
