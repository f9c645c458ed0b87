//! A random sequence of runs and faults, and the comparison of what they report with the ledger.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tilbury_ledger::fixture::PAYMENT_ASSET;
use tilbury_orders::{Changeover, EarlierOrders, Order, OrderError, OrderId, RowOutcome, RowResult};
use tilbury_types::{Compound, Height, IdempotencyKey, Leg, Reference, ResultCode, Transfer};

use super::machine::{Machine, complete_future};
use super::network::{DAY_MS, INITIAL_BALANCE, Network, build_transfer, get_payer_key};
use crate::error::PayError;
use crate::migrations::{ChangeoverSources, collect_keys};

const STEP_COUNT: usize = 400;
const MAX_RUNNING_COUNT: usize = 4;
/// From this seed on, attempts vary in size, release 0.5.0 passes short deadlines, and half of its chains never get protocol
/// version 6.
const FIRST_SHORT_DEADLINE_SEED: u64 = 300;

/// A broken promise, with the reference of its row.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Violation {
    PaidTwice(String),
    /// A run has reported the row as finally failed, cancelled or expired.
    PaidAfterFinalReport(String),
    /// A run has reported a receipt that the row does not have.
    FalseReceipt(String),
    /// A run has reported the row as not sent, and a transaction of that run with it can execute.
    SentAlthoughNotSent(String),
    /// A new order has not been paid although the faults have ended.
    NoProgress,
}

/// What a user wants to pay under one ID. Each reference is a row of its own, apart from repeated rows.
struct Intent {
    id: OrderId,
    rows: Vec<Transfer>,
    /// Whether release 0.5.0 has paid a row.
    is_earlier: bool,
    /// Whether the operator has stated that the ID will not be used again.
    is_retired: bool,
}

/// What a run has reported.
struct Report {
    intent_index: usize,
    legs: Vec<Leg>,
    results: Vec<RowResult>,
    error: Option<PayError>,
    /// The rows of its transactions that can still execute.
    submitted_legs: Vec<Leg>,
}

pub(super) struct Scenario {
    random: StdRng,
    network: Arc<Mutex<Network>>,
    intents: Vec<Intent>,
    runs: Vec<Pin<Box<dyn Future<Output = Report>>>>,
    /// What a machine knows that has the account's files.
    earlier_orders: EarlierOrders,
    latest_changeover: Option<Changeover>,
    /// Whether release 0.5.0 can still pay.
    has_earlier_payer: bool,
    /// Whether it passes a deadline that precedes the end of a UUIDv7.
    uses_short_deadlines: bool,
    /// The fault of treating an upgraded chain as a new one.
    pub(super) skips_changeover: bool,
    /// The highest number of payments with each reference that the reports so far leave possible.
    payment_limits: BTreeMap<String, usize>,
    /// The statuses and error codes that runs have reported, and the rare steps.
    pub(super) events: BTreeSet<&'static str>,
}

fn get_reference(transfer: &Transfer) -> String {
    let Reference::Invoice(bytes) = &transfer.reference else { unreachable!("every row has a reference") };
    String::from_utf8_lossy(bytes.as_slice()).into()
}

impl Scenario {
    pub(super) fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let network_seed = random.random();
        let fault_probability = *[0.05, 0.2, 0.5].choose(&mut random).unwrap();
        let has_earlier_payer = random.random_bool(0.6);
        let stays_on_version_5 = has_earlier_payer && seed >= FIRST_SHORT_DEADLINE_SEED && seed.is_multiple_of(2);
        let mut network = Network::new(network_seed, if stays_on_version_5 { 5 } else { 6 });
        network.fault_probability = fault_probability;
        if has_earlier_payer {
            network.protocol_version = 5;
            network.append_block(0, Vec::new());
        }
        Self {
            random,
            network: Arc::new(network.into()),
            intents: Vec::new(),
            runs: Vec::new(),
            earlier_orders: if has_earlier_payer { EarlierOrders::Unknown } else { EarlierOrders::None },
            latest_changeover: None,
            has_earlier_payer,
            uses_short_deadlines: seed >= FIRST_SHORT_DEADLINE_SEED,
            skips_changeover: false,
            payment_limits: BTreeMap::new(),
            events: BTreeSet::new(),
        }
    }

    pub(super) fn format_log(&self) -> String {
        self.network.lock().log.join("\n")
    }

    fn write_log(&self, line: String) {
        self.network.lock().log.push(line);
    }

    fn add_intent(&mut self) {
        let index = self.intents.len();
        // The back end that generates an ID has a clock of its own.
        let offset_ms = *[0, 0, -590_000, -700_000, 290_000, 400_000].choose(&mut self.random).unwrap();
        let id = match self.random.random_bool(0.5) {
            true => {
                OrderId::generate(self.network.lock().time_ms.saturating_add_signed(offset_ms), &self.random.random())
            }
            false => OrderId::parse(&format!("order-{index}")),
        };
        let mut rows = Vec::new();
        for row_index in 0..self.random.random_range(1..=3) {
            // A large row fails until the account is funded.
            let amount = if self.random.random_bool(0.25) { INITIAL_BALANCE + INITIAL_BALANCE / 8 } else { 5 };
            let row = build_transfer(amount, &format!("{index}-{row_index}"));
            rows.extend(std::iter::repeat_n(row, self.random.random_range(1..=2)));
        }
        self.intents.push(Intent { id, rows, is_earlier: false, is_retired: false });
    }

    /// Returns one of the latest intents that can still be used.
    fn draw_intent(&mut self) -> Option<usize> {
        let index = self.random.random_range(self.intents.len().saturating_sub(3)..self.intents.len());
        (!self.intents[index].is_retired).then_some(index)
    }

    fn create_machine(&mut self) -> Machine {
        let earlier_orders = match &self.earlier_orders {
            _ if self.skips_changeover => EarlierOrders::None,
            // The operator has not copied the file to this machine.
            EarlierOrders::Listed(_) if self.random.random_bool(0.1) => EarlierOrders::Unknown,
            earlier_orders => earlier_orders.clone(),
        };
        let offsets_ms = [0, 0, 0, 20_000, -20_000, 700_000, -700_000, -(DAY_MS as i64)];
        let mut machine = Machine::new(&self.network, earlier_orders, *offsets_ms.choose(&mut self.random).unwrap());
        machine.varies_parts = self.uses_short_deadlines;
        machine
    }

    fn start_run(&mut self) {
        let Some(intent_index) = self.draw_intent().filter(|_| self.runs.len() < MAX_RUNNING_COUNT) else { return };
        let machine = self.create_machine();
        let id = self.intents[intent_index].id.clone();
        let mut rows = self.intents[intent_index].rows.clone();
        rows.shuffle(&mut self.random);
        // The user has corrected the amount of a row, and of its repetition.
        if self.random.random_bool(0.15) {
            let reference = rows[0].reference.clone();
            rows.iter_mut().filter(|row| row.reference == reference).for_each(|row| row.amount.0 = 7);
        }
        let legs = match self.random.random_bool(0.08) {
            true => vec![Leg::Cancel { fee_asset: PAYMENT_ASSET }],
            false => rows.into_iter().map(Leg::Transfer).collect(),
        };
        let is_failure_final = self.random.random_bool(0.3);
        let time_ms = self.network.lock().time_ms;
        let limit_ms = self.random.random_bool(0.2).then(|| time_ms + self.random.random_range(0..100_000));
        self.write_log(format!("run of {} with is_failure_final {is_failure_final}", id.as_str()));
        self.runs.push(Box::pin(async move {
            let order =
                Order { is_indivisible: false, is_failure_final, limit_ms, ..Order::from_legs(Some(&id), &legs) };
            let (results, error) = machine.execute_order(order).await;
            Report { intent_index, legs, results, error, submitted_legs: machine.list_submitted_legs() }
        }));
    }

    fn count_payments(&self, reference: &str) -> usize {
        let network = self.network.lock();
        network
            .iterate_receipts()
            .filter_map(|it| it.receipt.get_payment())
            .filter(|it| get_reference(it.0) == reference)
            .count()
    }

    /// Pays the first row of an order that has no receipt, as release 0.5.0 does: with a key that expires.
    fn pay_with_earlier_release(&mut self) {
        let Some(index) = self.draw_intent().filter(|_| self.has_earlier_payer) else { return };
        let mut network = self.network.lock();
        let intent = &mut self.intents[index];
        let key_id = intent.id.derive_key_id(0);
        let prefix = key_id.compute_receipt_prefix(&network.chain_id, &get_payer_key().get_address());
        // Its journal shows every receipt.
        if network.iterate_receipts().any(|it| it.parse_id().prefix == prefix) {
            return;
        }
        // `known_issue_releases_overlap_on_version_5` and `known_issue_earlier_release_pays_a_future_id` have the other cases.
        let can_overlap = network.ledger_version < 6 && (!self.runs.is_empty() || !network.in_flight.is_empty());
        let has_deadline = self.uses_short_deadlines && !can_overlap && network.time_ms >= intent.id.get_start_ms();
        let lifetime_ms = if has_deadline { 5000 } else { 7 * DAY_MS };
        let key = IdempotencyKey { id: key_id, deadline_s: ((network.time_ms + lifetime_ms) / 1000) as u32 };
        network.log.push(format!("release 0.5.0 sends {}", intent.id.as_str()));
        network.execute_action(
            get_payer_key(),
            Compound::new(Some(key), vec![Leg::Transfer(intent.rows[0].clone())]).into(),
        );
        intent.is_earlier = true;
    }

    fn change_over(&mut self) {
        // `collect_keys` refuses an earlier version, as `changeover_is_refused_before_version_6` checks.
        let is_too_early = self.network.lock().protocol_version < 6;
        if self.earlier_orders != EarlierOrders::Unknown || self.skips_changeover || is_too_early {
            return;
        }
        self.has_earlier_payer = false;
        // The operator waits until the earlier payer's transactions are final, and its machine has seen that.
        let fault_probability = std::mem::take(&mut self.network.lock().fault_probability);
        self.network.lock().append_block(0, Vec::new());
        let machine = self.create_machine();
        self.network.lock().fault_probability = fault_probability;
        let collect = |accepts_history_gap| {
            let sources = ChangeoverSources {
                previous: self.latest_changeover.clone(),
                accepts_history_gap,
                ..Default::default()
            };
            complete_future(&self.network, collect_keys(&machine, sources, Height(0)))
        };
        let changeover = collect(false).unwrap_or_else(|error| {
            self.events.insert(error.get_code());
            self.intents.iter_mut().filter(|intent| intent.is_earlier).for_each(|intent| intent.is_retired = true);
            self.runs.clear();
            collect(true).unwrap()
        });
        self.write_log("changeover".into());
        self.events.insert("changeover");
        self.earlier_orders = EarlierOrders::Listed(changeover.clone());
        self.latest_changeover = Some(changeover);
    }

    fn export_chain(&mut self) {
        self.write_log("export".into());
        self.events.insert("export");
        self.runs.clear();
        self.has_earlier_payer = false;
        self.network.lock().export_chain();
        self.earlier_orders = EarlierOrders::Unknown;
    }

    fn limit_payments(&mut self, reference: String, limit: usize) {
        self.payment_limits.entry(reference).and_modify(|it| *it = limit.min(*it)).or_insert(limit);
    }

    fn check_report(
        &mut self,
        Report { intent_index, legs, results, error, submitted_legs }: Report,
    ) -> Result<(), Violation> {
        self.write_log(format!("report of {}: {results:?}, {error:?}", self.intents[intent_index].id.as_str()));
        self.events.extend(results.iter().map(RowResult::get_status).chain(error.as_ref().map(PayError::get_code)));
        let is_ended = matches!(error, Some(PayError::Order(OrderError::Cancelled(_))))
            || matches!(legs[..], [Leg::Cancel { .. }]) && results[0].outcome.is_some();
        for reference in Vec::from_iter(self.intents[intent_index].rows.iter().map(get_reference)) {
            let rows = legs
                .iter()
                .zip(&results)
                .filter(|(leg, _)| leg.get_transfer().is_some_and(|it| get_reference(it) == reference));
            let mut limit = if is_ended { self.count_payments(&reference) } else { usize::MAX };
            let unpaid_count =
                rows.clone().filter(|(_, it)| it.outcome.is_some_and(RowOutcome::is_final) && !it.is_paid()).count();
            if unpaid_count > 0 {
                limit = limit.min(rows.clone().count() - unpaid_count);
            }
            // Equal rows are interchangeable, so only their numbers can be compared.
            let is_row = |leg: &&Leg| leg.get_transfer().is_some_and(|it| get_reference(it) == reference);
            let reported_count = rows.clone().filter(|(_, it)| it.get_status() != "not_sent").count();
            if reported_count == 0 && submitted_legs.iter().any(|leg| is_row(&leg)) {
                return Err(Violation::SentAlthoughNotSent(reference));
            }
            for (leg, result) in rows {
                let Some(RowOutcome::Executed { code, height, .. }) = result.outcome else { continue };
                let is_true = self.network.lock().receipts.iter().any(|it| {
                    let has_payment =
                        code != ResultCode::SUCCESS || it.receipt.get_payment().map(|it| it.0) == leg.get_transfer();
                    Some(it.receipt.id) == result.id && it.receipt.code == code && it.height == height && has_payment
                });
                if !is_true {
                    return Err(Violation::FalseReceipt(reference));
                }
            }
            self.limit_payments(reference, limit);
        }
        Ok(())
    }

    fn check_ledger(&self) -> Result<(), Violation> {
        for intent in &self.intents {
            for reference in intent.rows.iter().map(get_reference) {
                let payment_count = self.count_payments(&reference);
                if payment_count > intent.rows.iter().filter(|row| get_reference(row) == reference).count() {
                    return Err(Violation::PaidTwice(reference));
                }
                if self.payment_limits.get(&reference).is_some_and(|limit| payment_count > *limit) {
                    return Err(Violation::PaidAfterFinalReport(reference));
                }
            }
        }
        Ok(())
    }

    fn poll_run(&mut self) -> Result<(), Violation> {
        if self.runs.is_empty() {
            self.start_run();
            return Ok(());
        }
        let index = self.random.random_range(0..self.runs.len());
        let Poll::Ready(report) = self.runs[index].as_mut().poll(&mut Context::from_waker(Waker::noop())) else {
            return Ok(());
        };
        drop(self.runs.swap_remove(index));
        self.check_report(report)
    }

    fn take_step(&mut self) -> Result<(), Violation> {
        match self.random.random_range(0..1000) {
            0..670 => self.poll_run()?,
            670..810 => self.network.lock().execute_transactions(0),
            810..890 => self.start_run(),
            890..910 => self.add_intent(),
            910..925 => drop(self.runs.pop()),
            925..950 => {
                let delay_ms = *[30_000, 70_000, 300_000, 600_000, 9 * DAY_MS].choose(&mut self.random).unwrap();
                self.network.lock().execute_transactions(delay_ms);
            }
            950..972 => self.pay_with_earlier_release(),
            972..980 => self.network.lock().fund_payer(),
            980..988 => {
                let mut network = self.network.lock();
                network.protocol_version = network.ledger_version;
            }
            988..994 => self.change_over(),
            994..998 => {
                let mut network = self.network.lock();
                network.pruned_count = self.random.random_range(network.pruned_count..=network.receipts.len());
            }
            _ => self.export_chain(),
        }
        Ok(())
    }

    /// Runs the scenario, and then checks that a new order is paid once the faults have ended.
    pub(super) fn run_steps(&mut self) -> Result<(), Violation> {
        self.add_intent();
        for _ in 0..STEP_COUNT {
            self.take_step()?;
        }
        // The model cannot switch a ledger's version, so a chain of version 5 continues as an exported one.
        if self.network.lock().ledger_version < 6 {
            self.export_chain();
        }
        {
            let mut network = self.network.lock();
            network.fault_probability = 0.0;
            network.protocol_version = 6;
            network.execute_transactions(0);
        }
        self.change_over();
        self.check_ledger()?;
        let earlier_orders = if self.skips_changeover { EarlierOrders::None } else { self.earlier_orders.clone() };
        let machine = Machine::new(&self.network, earlier_orders, 0);
        let id = OrderId::parse("last");
        let legs = [Leg::Transfer(build_transfer(1, "last"))];
        let (results, _) = complete_future(&self.network, machine.execute_order(Order::from_legs(Some(&id), &legs)));
        if results[0].is_paid() { Ok(()) } else { Err(Violation::NoProgress) }
    }
}
