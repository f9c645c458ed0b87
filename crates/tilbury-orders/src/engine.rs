//! The one loop that executes an order: read its parts, subtract them, send the next one, and repeat.
//!
//! Safety rests on two facts. Part N is prepared from the proven receipts of all lower parts, and the ledger executes its
//! key once. A gateway's denial only decides whether to try, so hiding a part can cost a fee and never a second payment.

use std::collections::BTreeMap;

use crate::{Conflict, EarlierOrders, IdError, OrderId, OrderState};
use tilbury_types::{
    Height, IdempotencyKey, KeyId, Leg, MAX_LEG_COUNT, ResultCode, TIMED_ID_LIFETIME_S, TransactionId,
};

use crate::chain::{AttemptResult, Chain, Part, Submission};
use crate::error::{OrderError, RunError};
use crate::expiry::{ReceiptScan, TimeRange};
use crate::guard::Guard;
use crate::outcome::{Progress, RowOutcome, RowResult};

/// A transaction with more legs can expire on a slow link. The next attempt has its legs divided by [`SHRINK_DIVISOR`].
const MAX_SMALL_LEG_COUNT: usize = 256;
const SHRINK_DIVISOR: usize = 8;

/// What a caller wants to execute once.
#[derive(Clone, Copy)]
pub struct Order<'a> {
    /// Without one, the parts have no keys. The run then signs each row only once, and a rerun is a new order.
    pub id: Option<&'a OrderId>,
    /// Its rows.
    pub legs: &'a [Leg],
    /// Whether all rows form one part.
    pub is_indivisible: bool,
    /// Whether the order's failures are final, even if its ID is a name.
    pub is_failure_final: bool,
    /// The Unix time after which this run's transactions must not execute.
    pub limit_ms: Option<u64>,
    /// The index of its first part. The lower ones are other refunds of the same payment.
    pub first_part_index: u32,
    /// Whether this run has generated the ID, so that no other one has used it.
    pub is_new: bool,
    /// Whether its transactions are already signed, by a run that has checked its ID.
    pub is_presigned: bool,
    /// Whether its ID expires, but can have executed at any earlier time, as that of a payment request of any age can.
    pub has_unknown_age: bool,
    /// The lowest sequence number that the receipts of its transactions can have, if they were signed before this run.
    pub first_sequence: Option<u64>,
    /// The time in which its only transaction can execute, if the run cannot sign another.
    pub signed_range: Option<TimeRange>,
}

impl<'a> Order<'a> {
    /// Returns the order with `id` whose `legs` form one part, and whose failure is final.
    pub fn from_legs(id: Option<&'a OrderId>, legs: &'a [Leg]) -> Self {
        Self {
            id,
            legs,
            is_indivisible: true,
            is_failure_final: true,
            limit_ms: None,
            first_part_index: 0,
            is_new: false,
            is_presigned: false,
            has_unknown_age: false,
            first_sequence: None,
            signed_range: None,
        }
    }
}

/// What the engine has decided about the next part.
pub struct PartPlan<'a> {
    /// The order, less the parts that have executed.
    pub state: &'a OrderState<'a>,
    /// The order's rows.
    pub legs: &'a [Leg],
    /// The parts that have executed.
    pub parts: &'a [Part],
    /// The key of a part that starts with the first due row.
    pub key: Option<IdempotencyKey>,
    /// The Unix time by the local clock, or by the latest block if that is later.
    pub time_ms: u64,
    /// The expiry of a transaction that is signed now.
    pub valid_until_ms: u64,
    /// The number of legs that the part may have at most.
    pub max_leg_count: usize,
    /// Whether the latest audit is a settled one, so that a refusal ends the run.
    pub is_settled: bool,
}

/// Turns a plan into a transaction. It is all that differs between payments, signed files, holds and exchanges.
pub trait PartBuilder<E>: Send {
    /// Returns the next part, with the indices of its rows, or `None` to end the run. Its key must have the plan's ID,
    /// and its rows must be due.
    fn build_part(
        &mut self,
        plan: &PartPlan<'_>,
    ) -> impl Future<Output = Result<Option<(Submission, Vec<usize>)>, E>> + Send;
}

/// The part that this run has sent, until it has a receipt.
struct SentPart {
    first_id: TransactionId,
    row_indices: Vec<usize>,
    /// The receipt ID of each row of the run's earlier attempts. Those can have more rows, and can execute even if the
    /// latest one is refused.
    earlier_ids: BTreeMap<usize, TransactionId>,
}

impl SentPart {
    /// Returns the receipt ID of each row of any attempt. That of a later attempt follows that of an earlier one.
    fn iterate_ids(&self) -> impl Iterator<Item = (usize, TransactionId)> {
        let latest_ids =
            (0..).zip(&self.row_indices).map(|(leg_index, it)| (*it, self.first_id.to_receipt_id(leg_index)));
        self.earlier_ids.iter().map(|(index, id)| (*index, *id)).chain(latest_ids)
    }
}

/// One execution of an order.
pub struct Run<'a, C> {
    chain: &'a C,
    order: Order<'a>,
    state: OrderState<'a>,
    parts: Vec<Part>,
    /// For each of `parts`, whether this run has sent an attempt of it.
    is_own_part: Vec<bool>,
    sent_part: Option<SentPart>,
    /// The block that proves that the due rows have expired.
    expiry_height: Option<Height>,
    /// The account's next sequence number at the start. No receipt of a new or keyless order precedes it.
    start_sequence: u64,
    max_leg_count: usize,
    /// The time of the audit up to which the account's receipts lack the next key, if that needs a proof.
    unused_key_time_ms: Option<u64>,
}

impl<'a, C: Chain> Run<'a, C> {
    /// Starts a run of `order`. It sends no request.
    pub fn new(chain: &'a C, order: Order<'a>) -> Self {
        Self {
            chain,
            order,
            state: OrderState::new(chain.get_account_settings().address, order.id, order.legs, order.is_indivisible),
            parts: Vec::new(),
            is_own_part: Vec::new(),
            sent_part: None,
            expiry_height: None,
            start_sequence: order.first_sequence.unwrap_or_else(|| chain.get_audit().record.outgoing_sequence + 1),
            max_leg_count: MAX_LEG_COUNT,
            unused_key_time_ms: None,
        }
    }

    /// Returns the order, less the parts that have been read.
    pub fn get_state(&self) -> &OrderState<'a> {
        &self.state
    }

    /// Returns the parts that have been read.
    pub fn get_parts(&self) -> &[Part] {
        &self.parts
    }

    /// Returns the index of the first part that has not been read.
    pub fn get_next_part_index(&self) -> u32 {
        self.order.first_part_index + self.parts.len() as u32
    }

    /// Returns the key that the next part or a cancellation would use.
    pub fn derive_next_key_id(&self) -> Option<KeyId> {
        self.order.id.map(|id| id.derive_key_id(self.get_next_part_index()))
    }

    /// Returns whether a row has no outcome that ends this run.
    pub fn has_due_rows(&self) -> bool {
        self.state.get_due_count() > 0 && self.expiry_height.is_none()
    }

    /// Subtracts `part`, which must be the next one.
    pub fn apply_part(&mut self, part: Part) {
        // A gateway can have hidden a part from before the start until this run sent its own.
        let is_own = self.sent_part.take().is_some() && part[0].receipt.outgoing_sequence >= self.start_sequence;
        self.state.apply_part(&part, is_own);
        self.parts.push(part);
        self.is_own_part.push(is_own);
        let total_count = self.order.legs.len();
        self.chain
            .report_progress(|| Progress::Proven { count: total_count - self.state.get_due_count(), total_count });
    }

    /// Subtracts the next part if a gateway serves it, and returns whether one does.
    pub async fn read_next_part(&mut self, is_thorough: bool) -> Result<bool, C::Error> {
        let Some(key_id) = self.derive_next_key_id() else { return Ok(false) };
        let mut part = self.chain.find_part(&key_id, is_thorough).await?;
        // A gateway's denial must not decide about a key that the ledger can have forgotten.
        if let Some(id) = self.order.id.filter(|id| part.is_none() && self.can_repeat_earlier_release(id)) {
            let audit = self.chain.get_audit();
            let recent_keys = &self.chain.get_account_settings().recent_keys;
            part = Box::pin(recent_keys.find_part(self.chain, &audit, id.get_start_ms(), &key_id)).await?;
            self.unused_key_time_ms = Some(audit.timestamp_ms);
        }
        Ok(part.map(|part| self.apply_part(part)).is_some())
    }

    /// Returns whether this run can sign `id`, which release 0.5.0 can have paid with a key that has lapsed.
    fn can_repeat_earlier_release(&self, id: &OrderId) -> bool {
        self.chain.get_account_settings().earlier_orders == EarlierOrders::Unknown
            && (id.is_timed() || (self.order.has_unknown_age && !id.is_permanent()))
            && !self.order.is_new
            && self.can_send()
            && Guard::RecentKeys.is_enabled()
    }

    /// Subtracts the parts that the gateways serve, while a row is due.
    pub async fn read_parts(&mut self, is_thorough: bool) -> Result<(), C::Error> {
        let is_unused = self.order.is_new && self.sent_part.is_none();
        // No payer signs the part after a cancellation.
        let is_open = |run: &Self| !matches!(run.state.get_conflict(), Some(Conflict::Cancelled(_)));
        while !is_unused && self.has_due_rows() && is_open(self) && self.read_next_part(is_thorough).await? {}
        Ok(())
    }

    /// Fails if a part that has executed forbids further rows.
    pub fn check_conflict(&self) -> Result<(), C::Error> {
        match self.state.get_conflict() {
            None => Ok(()),
            Some(Conflict::Cancelled(_)) if !Guard::Cancellation.is_enabled() => Ok(()),
            Some(Conflict::OtherContent(_)) if !Guard::PaidRowsRemain.is_enabled() => Ok(()),
            Some(Conflict::Cancelled(id)) => Err(OrderError::Cancelled(id).into()),
            Some(Conflict::OtherContent(id)) => Err(OrderError::OtherContent(id).into()),
            Some(Conflict::EarlierRelease(_)) => Err(OrderError::Id(IdError::EarlierOrder).into()),
        }
    }

    /// Returns the receipt ID of the first row that has failed and is due again.
    pub fn find_due_failure(&self) -> Option<TransactionId> {
        let row = self.state.iterate_due_rows().find_map(|index| self.state.get_receipt(index))?;
        Some(self.parts[row.part_position][row.leg_index].receipt.id)
    }

    /// Returns the plan of the next part, or the reason why none may be signed. A row must be due.
    pub fn plan_part(&self, is_settled: bool) -> Result<PartPlan<'_>, C::Error> {
        let account = self.chain.get_account_settings();
        let audit = self.chain.get_audit();
        self.check_conflict()?;
        if self.order.is_failure_final
            && let Some(id) = self.find_due_failure()
        {
            return Err(OrderError::RetryableFailure(id).into());
        }
        let first_leg = &self.order.legs[self.state.iterate_due_rows().next().expect("a row is due")];
        let part_index = self.get_next_part_index();
        if let Some(id) = self.order.id.filter(|_| !self.order.is_presigned) {
            id.check_signing(first_leg, audit.protocol_version, audit.timestamp_ms).map_err(OrderError::Id)?;
            if Guard::EarlierOrders.is_enabled() {
                account.earlier_orders.check_signing(id, part_index).map_err(OrderError::Id)?;
            }
        }
        self.chain.check_sending()?;
        let time_ms = self.get_time_ms();
        if self.order.limit_ms.is_some_and(|limit_ms| limit_ms <= time_ms) {
            return Err(OrderError::DeadlinePassed.into());
        }
        let preferred_ms = time_ms + account.validity.as_millis() as u64;
        // The ledger retains a key that has executed since the proof for this long.
        let retention_end_ms = self.unused_key_time_ms.map(|it| it + u64::from(TIMED_ID_LIFETIME_S) * 1000);
        if retention_end_ms.is_some_and(|end_ms| end_ms <= time_ms) {
            return Err(OrderError::UnprovenKey(
                "the latest verified block is ten minutes behind the local clock".into(),
            )
            .into());
        }
        let limits_ms = [self.order.limit_ms, self.get_end_ms(), retention_end_ms];
        Ok(PartPlan {
            state: &self.state,
            legs: self.order.legs,
            parts: &self.parts,
            key: self.order.id.map(|id| id.build_key(part_index, first_leg, self.order.is_failure_final)),
            time_ms,
            valid_until_ms: limits_ms.into_iter().flatten().fold(preferred_ms, u64::min),
            max_leg_count: self.max_leg_count,
            is_settled,
        })
    }

    fn get_time_ms(&self) -> u64 {
        self.chain.get_local_time_ms().max(self.chain.get_audit().timestamp_ms)
    }

    /// Returns whether a row is due, and the order's ID has not expired.
    pub fn can_send(&self) -> bool {
        self.has_due_rows() && self.find_passed_end_ms().is_none()
    }

    /// Returns the end of the order's ID, once this run can send nothing more before it.
    fn find_passed_end_ms(&self) -> Option<u64> {
        let end_ms = self.get_end_ms()?;
        // A request expires within the last second of its ID. The rest of that second is worth waiting for the proof.
        let last_second_limit_ms = self.order.limit_ms.filter(|limit_ms| limit_ms / 1000 == end_ms / 1000);
        (last_second_limit_ms.unwrap_or(end_ms) <= self.get_time_ms()).then_some(end_ms)
    }

    fn can_prove_expiry(&self) -> bool {
        self.find_passed_end_ms().is_some() || self.find_passed_range().is_some()
    }

    /// Returns the range of the only transaction of an order with an ID, once that has expired.
    fn find_passed_range(&self) -> Option<TimeRange> {
        self.order.signed_range.filter(|range| self.order.id.is_some() && range.end_ms <= self.get_time_ms())
    }

    /// Returns the latest timestamp of a block that can execute the order's ID.
    fn get_end_ms(&self) -> Option<u64> {
        Some(u64::from(self.order.id?.get_deadline_s()?) * 1000 + 999)
    }

    /// Sends the due rows. After a timeout it returns `Ok`, and rows without an outcome remain.
    pub async fn execute_rows(&mut self, builder: &mut impl PartBuilder<C::Error>) -> Result<(), C::Error> {
        while self.has_due_rows() {
            let result = match self.chain.limit_step(self.advance_order(builder)).await {
                Some(result) => result,
                // An earlier run's failure is not the result of a row that this run has yet to send.
                None if self.sent_part.is_none() && self.find_due_failure().is_some() => {
                    Err(OrderError::TimedOut.into())
                }
                None => Ok(false),
            };
            let sent_id = self.sent_part.as_ref().map(|part| part.first_id);
            if !result.map_err(|error| error.mark_unresolved(sent_id))? {
                break;
            }
        }
        Ok(())
    }

    /// Returns `true` once the order has a further part or has expired, and `false` if `builder` has nothing to send.
    async fn advance_order(&mut self, builder: &mut impl PartBuilder<C::Error>) -> Result<bool, C::Error> {
        let part_count = self.parts.len();
        let mut is_settled = false;
        let mut claim_count = 0;
        loop {
            self.read_parts(is_settled || claim_count > 0).await?;
            if self.parts.len() > part_count {
                return Ok(true);
            }
            // One gateway can make that claim falsely, and an honest one can be a block ahead of its receipts.
            if claim_count > self.chain.get_account_settings().gateway_count {
                return Err(OrderError::KeyUsed.into());
            }
            if let Some(end_ms) = self.find_passed_end_ms() {
                return Box::pin(self.prove_expiry(end_ms)).await.map(|()| true);
            }
            if let Some(range) = self.find_passed_range() {
                return Box::pin(self.resolve_signed_part(range)).await.map(|()| true);
            }
            let result = match self.plan_part(is_settled) {
                Ok(plan) => builder.build_part(&plan).await,
                Err(error) => Err(error),
            };
            let (submission, row_indices) = match result {
                Ok(Some(part)) => part,
                Ok(None) if is_settled => return Ok(false),
                Err(error)
                    if matches!(error.get_order_error(), Some(OrderError::DeadlinePassed))
                        && self.can_prove_expiry() =>
                {
                    continue;
                }
                Err(error) if is_settled || error.is_conclusive() => return Err(error),
                // The latest block, or a gateway that was not asked, can have the funds or this very order.
                Ok(None) | Err(_) => {
                    self.chain.fetch_settled_audit().await?;
                    is_settled = true;
                    continue;
                }
            };
            match self.send_part(submission, row_indices, claim_count).await? {
                KeyStatus::Resolved => return Ok(true),
                KeyStatus::Claimed if claim_count > 0 => {
                    self.chain.fetch_settled_audit().await?;
                    claim_count += 1;
                }
                KeyStatus::Claimed => claim_count += 1,
                KeyStatus::Open => is_settled = false,
            }
        }
    }

    async fn send_part(
        &mut self,
        submission: Submission,
        row_indices: Vec<usize>,
        gateway_index: usize,
    ) -> Result<KeyStatus, C::Error> {
        let account = self.chain.get_account_settings();
        let first_id = submission.compute_first_id(&account.chain_id, &account.address);
        let row_count = row_indices.len();
        let keyless_range = match &submission {
            Submission::Signed { transaction, key: None, .. } => {
                self.order.signed_range.or(Some(TimeRange::from_body(&transaction.body)))
            }
            _ => None,
        };
        let earlier_ids = self
            .sent_part
            .iter()
            .filter(|_| Guard::UnansweredRows.is_enabled())
            .flat_map(SentPart::iterate_ids)
            .collect();
        self.sent_part = Some(SentPart { first_id, row_indices, earlier_ids });
        self.chain.report_progress(|| Progress::Signed { first_id, row_count });
        match self.chain.submit_part(submission, gateway_index).await {
            AttemptResult::Executed(part) => {
                self.apply_part(part);
                Ok(KeyStatus::Resolved)
            }
            AttemptResult::Refused(_, ResultCode::KEY_USED) => {
                // The part is another run's, so its failures are due again.
                self.sent_part.take_if(|part| part.earlier_ids.is_empty());
                match self.read_next_part(true).await? {
                    true => Ok(KeyStatus::Resolved),
                    false => Err(OrderError::KeyUsed.into()),
                }
            }
            AttemptResult::Refused(id, code) => {
                self.sent_part.take_if(|part| part.earlier_ids.is_empty());
                Err(OrderError::RefusedByLedger(id, code).into())
            }
            AttemptResult::Forbidden(cause) => {
                self.sent_part.take_if(|part| part.earlier_ids.is_empty());
                Err(OrderError::Forbidden(cause).into())
            }
            AttemptResult::NotSent(cause) => Err(OrderError::NotSent(cause).into()),
            AttemptResult::KeyClaimed if keyless_range.is_none() => Ok(KeyStatus::Claimed),
            AttemptResult::KeyClaimed | AttemptResult::Unanswered => match keyless_range {
                // No key would refuse a second transaction, so the run ends with this one.
                Some(range) => Box::pin(self.resolve_keyless_part(range)).await,
                None => {
                    if row_count > MAX_SMALL_LEG_COUNT {
                        self.max_leg_count = row_count / SHRINK_DIVISOR;
                    }
                    Ok(KeyStatus::Open)
                }
            },
        }
    }

    /// Finds the receipts of the sent part, whose transaction can execute in `range`, or proves that it has none.
    async fn resolve_keyless_part(&mut self, range: TimeRange) -> Result<KeyStatus, C::Error> {
        let SentPart { first_id, row_indices, .. } = self.sent_part.as_ref().expect("the part is sent");
        let (first_id, row_count) = (*first_id, row_indices.len());
        // The caller's builder sends an offline transaction again while it is valid.
        if range.is_offline && self.get_time_ms() < range.end_ms {
            return Ok(KeyStatus::Open);
        }
        let first_sequence = (!range.is_offline).then_some(self.start_sequence);
        let mut scan = ReceiptScan::start(self.chain, range, first_sequence).await?;
        match scan.find_part(|receipt| (receipt.receipt.id == first_id).then_some(row_count)).await? {
            Some(part) => self.apply_part(part),
            None => self.mark_expired(scan.get_height()),
        }
        Ok(KeyStatus::Resolved)
    }

    /// Subtracts the next part if it has executed in `range`, and otherwise fails with the proof that it has not.
    async fn resolve_signed_part(&mut self, range: TimeRange) -> Result<(), C::Error> {
        if self.read_next_part(true).await? {
            return Ok(());
        }
        self.check_conflict()?;
        let mut scan = ReceiptScan::start(self.chain, range, None).await?;
        let key_id = self.derive_next_key_id().expect("an order with a signed range has an ID");
        let part = scan.find_keyed_part(&key_id).await?;
        if part.is_none() {
            self.sent_part = None;
        }
        self.apply_part(part.ok_or(OrderError::TransactionExpired(scan.get_height()))?);
        Ok(())
    }

    /// Subtracts every part that the ID has, up to its last block at `end_ms`, and marks the other rows as expired.
    async fn prove_expiry(&mut self, end_ms: u64) -> Result<(), C::Error> {
        let account = self.chain.get_account_settings();
        let id = self.order.id.expect("only an ID expires");
        // The receipts of a busy account take long to read, and another gateway can have those of the order.
        self.read_parts(true).await?;
        if !self.has_due_rows() {
            return Ok(());
        }
        self.check_conflict()?;
        if !self.order.is_new && Guard::EarlierLifetime.is_enabled() {
            account.earlier_orders.check_lifetime(id).map_err(|error| OrderError::UnprovenExpiry(error.to_string()))?;
        }
        let is_split = account.export_time_ms.is_some_and(|export_time_ms| export_time_ms >= id.get_start_ms());
        if is_split && id.is_timed() && !self.order.is_new {
            return Err(OrderError::UnprovenExpiry(
                "the chain from which this one was exported can have paid it".into(),
            )
            .into());
        }
        let range = TimeRange { start_ms: id.get_start_ms(), end_ms, is_offline: false };
        let first_sequence = match self.parts.last() {
            Some(part) => Some(part[part.len() - 1].receipt.outgoing_sequence + 1),
            None => self.order.is_new.then_some(self.start_sequence),
        };
        let mut scan = ReceiptScan::start(self.chain, range, first_sequence).await?;
        while self.has_due_rows() {
            match scan.find_keyed_part(&id.derive_key_id(self.get_next_part_index())).await? {
                Some(part) => self.apply_part(part),
                None => {
                    self.check_conflict()?;
                    self.mark_expired(scan.get_height());
                }
            }
        }
        Ok(())
    }

    fn mark_expired(&mut self, height: Height) {
        self.sent_part = None;
        self.expiry_height = Some(height);
    }

    /// Returns the state of each row.
    pub fn list_results(&self) -> Vec<RowResult> {
        let describe_row = |index| {
            let Some(row) = self.state.get_receipt(index) else { return RowResult::NOT_SENT };
            let crate::FinalReceipt { receipt, height, .. } = &self.parts[row.part_position][row.leg_index];
            RowResult {
                id: Some(receipt.id),
                outcome: Some(RowOutcome::Executed { height: *height, code: receipt.code, is_final: row.is_final }),
                is_from_earlier_run: !self.is_own_part[row.part_position],
            }
        };
        let mut results = Vec::from_iter((0..self.order.legs.len()).map(describe_row));
        if let Some(height) = self.expiry_height {
            for index in self.state.iterate_due_rows() {
                results[index] = RowResult { outcome: Some(RowOutcome::Expired { height }), ..RowResult::NOT_SENT };
            }
        }
        for (index, id) in self.sent_part.iter().flat_map(SentPart::iterate_ids) {
            results[index] = RowResult { id: Some(id), ..RowResult::NOT_SENT };
        }
        results
    }

    /// Returns the receipts of an indivisible order that has executed, and whether they precede this run's attempts.
    pub fn get_executed_part(&self) -> Result<(Part, bool), C::Error> {
        match (self.list_results()[0], self.state.get_receipt(0)) {
            (RowResult { outcome: Some(RowOutcome::Executed { .. }), is_from_earlier_run, .. }, Some(row)) => {
                Ok((self.parts[row.part_position].clone(), is_from_earlier_run))
            }
            (RowResult { outcome: Some(RowOutcome::Expired { height }), .. }, _) => {
                Err(OrderError::Expired(height).into())
            }
            _ => Err(OrderError::TimedOut.into()),
        }
    }
}

/// What an attempt has shown about the key of the next part.
enum KeyStatus {
    /// The part is subtracted, or has expired.
    Resolved,
    /// A gateway claims that it is used.
    Claimed,
    /// Nothing.
    Open,
}
