//! A batch: the rows of one command. They form one order, except that each refund is an order of its own.

use std::collections::{BTreeMap, HashMap, HashSet};

use futures_util::{StreamExt, TryStreamExt};
use tilbury_orders::{
    Chain, Conflict, Order, OrderId, Progress, ReceiptPage, ReceiptSource, RowResult, Run, RunError, has_opaque_receipt,
};
use tilbury_types::{Amount, Leg, ProtocolRules, ResultCode};

use super::OrderOptions;
use super::builder::RowBuilder;
use super::refund::Refund;
use super::request::{derive_request_id, is_sale};
use crate::controls::Requirements;
use crate::error::{PayError, RefundProblem};
use crate::funds::DueRow;
use crate::gateways::Payer;
use crate::row::{BatchName, Row, append_refund_records, changes_balance, check_leg, get_refunded_id};

/// Number of refunds of a file that are read or sent at the same time. They fill one transaction.
const CONCURRENT_ORDER_COUNT: usize = 1024;
/// Number of the account's latest receipts that are compared with a row which has failed in an earlier run.
const MAX_COMPARED_RECEIPT_COUNT: u64 = 100_000;

/// The settings of one run of a batch.
#[derive(Clone, Copy, Debug)]
pub struct BatchOptions {
    /// The settings that a single order has too.
    pub order: OrderOptions,
    /// The expiry of the payment request, for a [`BatchName::Request`] that has one.
    pub request_expiry_ms: Option<u64>,
    /// Whether to refuse rows whose sum exceeds the proven balance, instead of paying some of them.
    pub is_balance_checked: bool,
    /// The user's confirmation to retry a failed row although the account has paid its amount to its recipient since.
    pub allows_repeats: bool,
    /// The number of assets with which the rows were read, if they are only valid with all of the chain's.
    pub asset_count: Option<usize>,
}

impl Default for BatchOptions {
    fn default() -> Self {
        Self {
            order: OrderOptions { deadline_s: None, is_failure_final: false, checks_accounts: true },
            request_expiry_ms: None,
            is_balance_checked: true,
            allows_repeats: false,
            asset_count: None,
        }
    }
}

/// The end of a run of a batch.
#[derive(Debug)]
pub struct BatchReport {
    /// The state of each row.
    pub results: Vec<RowResult>,
    /// The reason why the run has stopped early. Some rows can be paid nonetheless.
    pub error: Option<PayError>,
}

impl BatchReport {
    pub(super) fn from_error(row_count: usize, error: PayError) -> Self {
        Self { results: vec![RowResult::NOT_SENT; row_count], error: Some(error) }
    }

    /// Returns the results, unless the run has stopped early.
    ///
    /// # Errors
    /// Returns [`Self::error`].
    pub fn into_result(self) -> Result<Vec<RowResult>, PayError> {
        self.error.map_or(Ok(self.results), Err)
    }
}

/// One of the orders of a batch.
pub(super) struct BatchOrder {
    pub(super) id: Option<OrderId>,
    pub(super) legs: Vec<Leg>,
    /// The index of each of `legs` among the batch's rows.
    pub(super) row_indices: Vec<usize>,
    pub(super) refund: Option<Refund>,
}

pub(super) struct Batch<'a> {
    pub(super) payer: &'a Payer,
    pub(super) name: &'a BatchName,
    pub(super) rows: &'a [Row],
    pub(super) options: BatchOptions,
    /// The first has the batch's own name, and can lack rows. The others are the refunds among the rows.
    pub(super) orders: Vec<BatchOrder>,
    /// Whether this run has generated the first order's ID.
    is_new: bool,
    /// Whether the rows are those of a signed file.
    pub(super) is_presigned: bool,
}

impl<'a> Batch<'a> {
    pub(super) async fn new(
        payer: &'a Payer,
        name: &'a BatchName,
        rows: &'a [Row],
        options: BatchOptions,
    ) -> Result<Self, PayError> {
        let id = name.to_key_name().map(|text| match name {
            BatchName::Request(_) => {
                derive_request_id(&text, options.request_expiry_ms, payer.get_audit().timestamp_ms)
            }
            _ => OrderId::parse(&text),
        });
        let mut orders = vec![BatchOrder { id, legs: Vec::new(), row_indices: Vec::new(), refund: None }];
        let mut refund_lines = HashMap::new();
        let has_refund_rows = !name.is_refund();
        for (index, &Row { line_number, ref leg }) in rows.iter().enumerate() {
            check_leg(line_number, leg)?;
            if matches!(leg, Leg::Hold(_) | Leg::Capture(_) | Leg::Release { .. } | Leg::PayInvoice { .. }) {
                return Err(PayError::Refused(format!(
                    "line {line_number}: a hold or an invoice is no row of a batch"
                )));
            }
            let Some(original_id) = get_refunded_id(leg).filter(|_| has_refund_rows) else {
                orders[0].legs.push(leg.clone());
                orders[0].row_indices.push(index);
                continue;
            };
            let refund = Refund { original_id, part_index: 0, line_number, is_return: false };
            if let Some(earlier_line) = refund_lines.insert(original_id, line_number) {
                return Err(refund.describe_problem(RefundProblem::RepeatedInInput(earlier_line)));
            }
            let id = Some(refund.derive_id());
            orders.push(BatchOrder { id, legs: vec![leg.clone()], row_indices: vec![index], refund: Some(refund) });
        }
        if let BatchName::Refund { original_id, .. } | BatchName::RemainingRefund { original_id, .. } = *name {
            let [row] = rows else { return Err(PayError::Refused("a refund has one row".into())) };
            let mut refund = Refund { original_id, part_index: 0, line_number: row.line_number, is_return: false };
            match *name {
                BatchName::RemainingRefund { success_count, .. } => {
                    refund.skip_earlier_refunds(payer, success_count).await?
                }
                BatchName::Refund { number, .. } if row.leg.get_transfer().is_some() => {
                    refund.part_index = number.saturating_sub(1)
                }
                // A redemption burns the whole payment.
                _ => refund.skip_earlier_refunds(payer, 0).await?,
            }
            orders[0].refund = Some(refund);
        }
        Ok(Self { payer, name, rows, options, orders, is_new: false, is_presigned: false })
    }

    /// Gives a batch without a name a timed ID, under which its user can retry it. Other actions than payments get none:
    /// a repetition is harmless or its receipt could not identify it, and they must work while a quota of keys is full.
    fn generate_id(&mut self) {
        let audit = self.payer.get_audit();
        let needs_id = self.rows.iter().all(|row| changes_balance(&row.leg) && !has_opaque_receipt(&row.leg));
        if *self.name == BatchName::Unnamed
            && needs_id
            && ProtocolRules::for_version(audit.protocol_version).has_compound_transactions
        {
            // The latest verified block is a clock that cannot be ahead.
            let id = OrderId::generate(audit.timestamp_ms, &rand::random());
            self.payer.report_progress(|| Progress::Generated(id.as_str().into()));
            self.orders[0].id = Some(id);
            self.is_new = true;
        }
    }

    /// Returns a run for each of `orders`.
    pub(super) fn start_runs(&self) -> Vec<Run<'_, Payer>> {
        // A cancellation revokes a file's refunds only for as long as the ledger has its key.
        let id_end_ms = self.orders[0].id.as_ref().and_then(OrderId::get_deadline_s).map(|it| u64::from(it) * 1000);
        let start_run = |(index, order): (usize, &'_ BatchOrder)| {
            let limits_ms =
                [self.options.order.get_limit_ms(), self.options.request_expiry_ms, id_end_ms.filter(|_| index > 0)];
            Order {
                id: None,
                legs: &[],
                is_indivisible: order.refund.is_some() || matches!(self.name, BatchName::Deposit(_)),
                is_failure_final: order.refund.is_some() || self.options.order.is_failure_final,
                limit_ms: limits_ms.into_iter().flatten().min(),
                first_part_index: order.refund.map_or(0, |refund| refund.part_index),
                is_new: self.is_new && index == 0,
                is_presigned: self.is_presigned,
                has_unknown_age: matches!(self.name, BatchName::Request(_)) && !order.legs.iter().all(is_sale),
                first_sequence: None,
                signed_range: None,
            }
        };
        let orders = self.orders.iter().enumerate();
        orders
            .map(|it| Run::new(self.payer, Order { id: it.1.id.as_ref(), legs: &it.1.legs, ..start_run(it) }))
            .collect()
    }

    /// Subtracts the parts that the gateways serve from each of `runs`.
    pub(super) async fn read_parts(&self, runs: &mut [Run<'_, Payer>], is_thorough: bool) -> Result<(), PayError> {
        let reads = Vec::from_iter(runs.iter_mut().map(|run| run.read_parts(is_thorough)));
        futures_util::stream::iter(reads).buffer_unordered(CONCURRENT_ORDER_COUNT).try_collect::<()>().await?;
        // The refunds are revoked by the first order's next key, even if that order has no due row.
        if runs[1..].iter().any(Run::has_due_rows) {
            while runs[0].read_next_part(is_thorough).await? {}
        }
        for (order, run) in self.orders.iter().zip(runs.iter()) {
            if let Some(refund) = &order.refund {
                refund.check_numbering(self.payer, run).await?;
            }
        }
        Ok(())
    }

    /// Reads `runs`, and makes every check that precedes the first transaction. `checks_funds` is false if the funds can
    /// arrive later.
    async fn prepare_runs(&self, runs: &mut [Run<'_, Payer>], checks_funds: bool) -> Result<(), PayError> {
        self.read_parts(runs, false).await?;
        if runs[0].find_due_failure().is_none() {
            match self.check_runs(runs, checks_funds).await {
                Err(error) if !error.is_conclusive() => {}
                result => return result,
            }
        }
        // The latest block, or a gateway that was not asked, can have the funds or the rows themselves.
        self.prepare_settled_runs(runs, checks_funds).await
    }

    /// As [`Self::prepare_runs`], with every block that is final now.
    pub(super) async fn prepare_settled_runs(
        &self,
        runs: &mut [Run<'_, Payer>],
        checks_funds: bool,
    ) -> Result<(), PayError> {
        self.read_settled_parts(runs).await?;
        self.check_runs(runs, checks_funds).await
    }

    /// As [`Self::read_parts`], after the audit and the fees have reached every block that is final now.
    pub(super) async fn read_settled_parts(&self, runs: &mut [Run<'_, Payer>]) -> Result<(), PayError> {
        let (audit, governance) = tokio::join!(self.payer.fetch_settled_audit(), self.payer.refresh_governance(true));
        audit?;
        governance?;
        self.read_parts(runs, true).await
    }

    /// Returns the rows that `runs` can send, each with the prices that it pays.
    pub(super) fn list_due_rows(&self, runs: &[Run<'_, Payer>]) -> Vec<DueRow<'_>> {
        let max_leg_count = self.payer.get_fees().max_leg_count;
        let mut rows = Vec::new();
        for (order_index, (order, run)) in
            self.orders.iter().zip(runs).enumerate().filter(|(_, (_, run))| run.can_send())
        {
            let is_permanent = order.id.as_ref().is_some_and(OrderId::is_permanent);
            for (position, index) in run.get_state().iterate_due_rows().enumerate() {
                let Row { line_number, leg } = &self.rows[order.row_indices[index]];
                // The refunds of a file share an offline transaction.
                let price_count =
                    u64::from(is_permanent && position % max_leg_count == 0) + u64::from(order_index == 1);
                rows.push(DueRow { line_number: *line_number, leg, price_count });
            }
        }
        rows
    }

    /// Returns whether `runs` have a due row other than the record of a refund, which only precedes a due refund.
    pub(super) fn has_due_actions(&self, runs: &[Run<'_, Payer>]) -> bool {
        let is_action = |index: usize| !self.rows[self.orders[0].row_indices[index]].is_refund_record();
        (runs[0].has_due_rows() && runs[0].get_state().iterate_due_rows().any(is_action))
            || runs[1..].iter().any(Run::has_due_rows)
    }

    /// Fails if a part that has executed forbids the due rows of `runs`.
    pub(super) fn check_conflicts(&self, runs: &[Run<'_, Payer>]) -> Result<(), PayError> {
        for (order, run) in self.orders.iter().zip(runs).filter(|(_, run)| run.has_due_rows()) {
            if let (Some(refund), Some(Conflict::OtherContent(id))) = (order.refund, run.get_state().get_conflict()) {
                return Err(refund.describe_problem(RefundProblem::NumberUsed(id)));
            }
        }
        // A due refund can be the edit of a paid row, and the batch's cancellation covers it.
        if self.has_due_actions(runs) { runs[0].check_conflict() } else { Ok(()) }
    }

    async fn check_runs(&self, runs: &[Run<'_, Payer>], checks_funds: bool) -> Result<(), PayError> {
        let Self { payer, options, .. } = self;
        if !self.has_due_actions(runs) {
            return Ok(());
        }
        self.check_conflicts(runs)?;
        let mut refund_checks = Vec::new();
        for (order, run) in self.orders.iter().zip(runs).filter(|(_, run)| run.can_send()) {
            run.plan_part(false)?;
            refund_checks.extend(order.refund.as_ref().map(|refund| refund.check_leg(payer, &order.legs[0])));
        }
        futures_util::stream::iter(refund_checks).buffered(CONCURRENT_ORDER_COUNT).try_collect::<()>().await?;
        let rows = self.list_due_rows(runs);
        if rows.is_empty() {
            return Ok(());
        }
        let fees = payer.get_fees();
        if let Some(asset) = options.asset_count.and_then(|count| fees.get_assets().get(count)) {
            return Err(PayError::OutdatedAssets(asset.code.clone()));
        }
        rows.iter().try_for_each(|row| fees.approve_fee(&payer.get_account(), *row).map(drop))?;
        if runs[0].find_due_failure().is_some() && !options.allows_repeats {
            self.check_failed_rows(&runs[0]).await?;
        }
        if checks_funds {
            self.check_funds(&rows).await?;
        }
        Ok(())
    }

    /// Refuses `rows` if the gateways report that the sender is excluded, or its balance does not cover them.
    pub(super) async fn check_funds(&self, rows: &[DueRow<'_>]) -> Result<(), PayError> {
        let Self { payer, options, .. } = self;
        let mut requirements = Requirements::default();
        requirements.checks_only_held_balances = true;
        // No freeze stops an issuer's actions other than transfers.
        for transfer in rows.iter().filter_map(|row| row.leg.get_transfer()).filter(|_| options.order.checks_accounts) {
            let amount = if options.is_balance_checked { transfer.amount } else { Amount(0) };
            requirements.add_debit(payer.get_account(), transfer.asset, amount);
        }
        requirements.check_accounts(payer, false).await?;
        match options.is_balance_checked {
            true => payer.get_fees().check_balances(payer, rows).await,
            false => Ok(()),
        }
    }

    /// Refuses to retry a failed row whose amount the account has since paid to its recipient, as a user does by hand. The
    /// ledger cannot connect the two, so this is no guarantee: it reads only the latest receipts that a gateway has.
    async fn check_failed_rows(&self, run: &Run<'_, Payer>) -> Result<(), PayError> {
        let order = &self.orders[0];
        let mut failures = HashMap::<_, Vec<_>>::new();
        for index in run.get_state().iterate_due_rows() {
            if let Some((row, transfer)) = run.get_state().get_receipt(index).zip(order.legs[index].get_transfer()) {
                let sequence = run.get_parts()[row.part_position][row.leg_index].receipt.outgoing_sequence;
                let line_number = self.rows[order.row_indices[index]].line_number;
                failures
                    .entry((transfer.recipient, transfer.asset, transfer.amount.0))
                    .or_default()
                    .push((sequence, line_number));
            }
        }
        let own_prefixes: HashSet<_> = run.get_parts().iter().map(|part| part[0].parse_id().prefix).collect();
        let last_sequence = self.payer.get_audit().record.outgoing_sequence;
        let first_sequence = failures.values().flatten().map(|(sequence, _)| sequence + 1).min().unwrap_or(u64::MAX);
        let mut sequence = first_sequence.max(last_sequence.saturating_sub(MAX_COMPARED_RECEIPT_COUNT));
        // One confirmation covers all rows, so the error must name them all.
        let mut repeats = BTreeMap::new();
        while sequence <= last_sequence {
            let receipts = match self.payer.fetch_receipts(sequence, last_sequence).await? {
                ReceiptPage::Receipts(receipts) if !receipts.is_empty() => receipts,
                _ => break,
            };
            sequence += receipts.len() as u64;
            for later in receipts.iter().filter(|it| it.receipt.code == ResultCode::SUCCESS) {
                let payment = later.receipt.get_payment().filter(|_| !own_prefixes.contains(&later.parse_id().prefix));
                let key = payment.map(|(it, _)| (it.recipient, it.asset, it.amount.0));
                let rows = key.and_then(|key| failures.get_mut(&key)).into_iter();
                for (_, line_number) in
                    rows.flat_map(|it| it.extract_if(.., |row| row.0 < later.receipt.outgoing_sequence))
                {
                    repeats.insert(line_number, later.receipt.id);
                }
            }
        }
        if repeats.is_empty() { Ok(()) } else { Err(PayError::PossibleRepeat(repeats)) }
    }

    async fn send_rows(&self, runs: &mut [Run<'_, Payer>]) -> Result<(), PayError> {
        self.prepare_runs(runs, true).await?;
        if !self.has_due_actions(runs) {
            return Ok(());
        }
        if let Some((order, _)) = self
            .orders
            .iter()
            .zip(runs.iter())
            .find(|(order, run)| run.can_send() && order.id.as_ref().is_some_and(OrderId::is_permanent))
        {
            self.payer.report_key_price(order.id.as_ref().expect("it is permanent"), &order.legs[0]);
        }
        let (first_run, refund_runs) = runs.split_first_mut().expect("a batch has an order");
        let mut builder = RowBuilder::new(self.payer);
        builder.is_atomic = matches!(self.name, BatchName::Deposit(_));
        builder.is_limited_by_balance = !self.options.is_balance_checked;
        builder.request_expiry_ms =
            matches!(self.name, BatchName::Request(_)).then_some(self.options.request_expiry_ms);
        first_run.execute_rows(&mut builder).await?;
        if first_run.has_due_rows() || !refund_runs.iter().any(Run::has_due_rows) {
            return Ok(());
        }
        let unless_key = first_run.derive_next_key_id();
        let sends = Vec::from_iter(refund_runs.iter_mut().map(|run| async move {
            let mut builder = RowBuilder::new(self.payer);
            builder.unless_key = unless_key;
            run.execute_rows(&mut builder).await
        }));
        // Each run ends by itself, so that one error leaves no other result unknown.
        let results: Vec<_> =
            futures_util::stream::iter(sends).buffer_unordered(CONCURRENT_ORDER_COUNT).collect().await;
        results.into_iter().collect()
    }

    pub(super) fn build_report(&self, runs: &[Run<'_, Payer>], result: Result<(), PayError>) -> BatchReport {
        let mut results = vec![RowResult::NOT_SENT; self.rows.len()];
        for (order, run) in self.orders.iter().zip(runs) {
            // A refund of an earlier release can have another number.
            if order.refund.is_some() && result.as_ref().is_err_and(|error| error.get_code() == "earlier_order") {
                continue;
            }
            order.row_indices.iter().zip(run.list_results()).for_each(|(index, result)| results[*index] = result);
        }
        let sent_id = results.iter().find(|it| it.outcome.is_none() && it.id.is_some()).and_then(|it| it.id);
        let mut rows = self.rows.iter();
        results.retain(|_| rows.next().is_some_and(|row| !row.is_refund_record()));
        BatchReport { results, error: result.err().map(|error| error.mark_unresolved(sent_id)) }
    }
}

impl Payer {
    /// Tells the listener what a key of `id` whose first leg is `leg` costs, if anything.
    pub(super) fn report_key_price(&self, id: &OrderId, leg: &Leg) {
        if id.is_permanent()
            && self.0.config.timeout.is_some()
            && let Some(price) = self.get_fees().describe_key_price(&self.get_account(), leg)
        {
            self.report_progress(|| Progress::KeyPrice(price));
        }
    }

    /// Executes those of `rows` that the batch `name` has not executed. An action that is not
    /// [combinable](Leg::is_combinable) must be the only row.
    pub async fn execute_rows(&self, name: &BatchName, rows: &[Row], options: BatchOptions) -> BatchReport {
        let all_rows = append_refund_records(self.get_account(), name, rows);
        let mut batch = match Batch::new(self, name, &all_rows, options).await {
            Ok(batch) => batch,
            Err(error) => return BatchReport::from_error(rows.len(), error),
        };
        batch.generate_id();
        let mut runs = batch.start_runs();
        let result = batch.send_rows(&mut runs).await;
        let mut report = batch.build_report(&runs, result);
        let last_receipt = runs.iter().flat_map(Run::get_parts).map(|part| &part[0]).max_by_key(|it| it.height);
        if let Some(receipt) = last_receipt.filter(|_| self.0.config.continues_from_commit)
            && let Err(error) = self.confirm_block(receipt).await
        {
            report.results.iter_mut().for_each(|result| result.outcome = None);
            report.error = Some(error.mark_unresolved(Some(receipt.receipt.id)));
        }
        report
    }

    /// Returns the state in which [`Self::execute_rows`] would find each of `rows`, and signs nothing.
    ///
    /// # Errors
    /// Returns the [`PayError`] with which that would refuse the rows.
    pub async fn check_rows(
        &self,
        name: &BatchName,
        rows: &[Row],
        options: BatchOptions,
    ) -> Result<Vec<RowResult>, PayError> {
        let rows = append_refund_records(self.get_account(), name, rows);
        let batch = Batch::new(self, name, &rows, options).await?;
        let mut runs = batch.start_runs();
        batch.prepare_runs(&mut runs, true).await?;
        // A run whose ID has expired sends nothing, and only proves that.
        let has_due_actions = batch.has_due_actions(&runs);
        for run in runs.iter_mut().filter(|run| has_due_actions && run.has_due_rows() && !run.can_send()) {
            run.execute_rows(&mut RowBuilder::new(self)).await?;
        }
        batch.build_report(&runs, Ok(())).into_result()
    }
}
