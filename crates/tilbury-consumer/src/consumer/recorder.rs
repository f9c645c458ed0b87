//! Applies verified events to a consumer's database. It uses no network.
//!
//! A payment's effect, its record, the lane's counter and the light client's state are committed in one SQLite
//! transaction. After a crash at any point, either all of them are stored, or none is and the subscription yields the
//! payment again.

use rusqlite::params;
use tilbury_light::{LightClient, VerifiedAccount, VerifiedHeader, VerifiedReceipts};
use tilbury_terminal::audit::AuditRecord;
use tilbury_terminal::clock::{AuditAge, MIN_CLOCK_OFFSET_MS};
use tilbury_types::{Height, ShortBytes, encode};

use super::audit_record::{read_audit_record, read_pending_request, write_audit_record};
use super::chain_clock::ChainClock;
use super::database::{ConsumerDatabase, Origin};
use super::payment::{Completeness, Demand, Outcome, Payment, PaymentHandler, PaymentRecord, list_payments};
use super::position::identity::mark_as_copy;
use super::ranges::{self, MISSING, Range, SKIPPED, intersect_ranges};
use super::schema::check_role;
use super::skipped::SkippedPayments;
use super::start::{FirstStart, Start};
use super::{recovery, refunds};
use crate::add_to_checksum;
use crate::guard::Guard;
use tilbury_client::database::begin_write;
use tilbury_client::{Event, EventKind, PositionError, StateStore, StorageError, get_unix_time_ms};

/// Time for which the refund of a parked payment is expected, so that frequent audits show it.
const REFUND_WAIT_MS: u64 = 10 * 60 * 1000;

pub(super) struct Recorder<H> {
    pub(super) database: ConsumerDatabase,
    pub(super) handler: H,
    /// `None` once a proof has confirmed the position.
    unproven_start: Option<Start>,
    /// The start of a new or copied database, until its first payment. If the local clock is behind, a gateway that lags can
    /// have confirmed the position with a block from before that start.
    undated_start: Option<FirstStart>,
    /// See [`Start::compute_min_audit_height`]. `None` before the first audit.
    min_audit_height: Option<Height>,
    /// Whether a gateway has yet to answer the request for its finalized block. Meanwhile no audit confirms the position,
    /// stores the date of the first start, or shows that the local clock is ahead.
    pub(super) has_pending_heads: bool,
    /// Whether a gateway's clock agrees with the local one, so that old blocks show no error of that clock.
    pub(super) is_local_clock_confirmed: bool,
    /// See [`tilbury_client::GatewayPool::estimate_clock_error_ms`].
    pub(super) clock_error_ms: i64,
    pub(super) skipped_payments: SkippedPayments,
    clock: ChainClock,
    /// The payments that this process may apply. The subscription can yield others before and after them.
    window: Range,
}

impl<H: PaymentHandler> Recorder<H> {
    /// Returns the recorder, and the sequence number at which its subscription starts.
    pub(super) fn new(database: ConsumerDatabase, handler: H) -> Result<(Self, u64), StorageError> {
        check_role::<H>(&database.connection)?;
        let next_sequence = ranges::read_first_unprocessed_sequence(&database.connection)?;
        let light_client = database.load_light_client()?;
        let finalized_height = light_client.get_finalized_height();
        let clock = ChainClock::new(
            light_client.get_parameters().slot_duration_ms,
            read_audit_record(&database.connection)?.clock_offset_ms,
        );
        // The last skipped payment shows whether it precedes the start.
        let first_requested =
            next_sequence - u64::from(database.pending_skip.is_some() && Guard::SkippedPayment.is_enabled());
        let start = Start::new(next_sequence, finalized_height);
        let is_first_start = database.pending_skip.is_none()
            && database.read_origin()? == (Origin::Unconfirmed { creation_time_ms: None });
        let undated_start = match is_first_start {
            true => Some(FirstStart::Current(start)),
            false => FirstStart::read_times(&database.connection)?,
        };
        let recorder = Self {
            database,
            handler,
            unproven_start: Some(start),
            undated_start: undated_start.filter(|_| Guard::OldPayment.is_enabled() && Guard::ChainTime.is_enabled()),
            min_audit_height: None,
            has_pending_heads: false,
            is_local_clock_confirmed: false,
            clock_error_ms: 0,
            skipped_payments: SkippedPayments::default(),
            clock,
            window: next_sequence..=u64::MAX,
        };
        Ok((recorder, first_requested))
    }

    /// Follows a rewind of the database, which precedes every commit of this process. Returns whether the position has changed.
    pub(super) fn follow_rewind(&mut self) -> Result<bool, StorageError> {
        let next_sequence = ranges::read_first_unprocessed_sequence(&self.database.connection)?;
        let has_changed = next_sequence != *self.window.start();
        self.unproven_start.iter_mut().for_each(|start| start.next_sequence = next_sequence);
        self.window = next_sequence..=*self.window.end();
        Ok(has_changed)
    }

    /// Returns the sequence number after the last payment in `blocks` that this process may apply, if they have any payment.
    pub(super) fn find_next_sequence(&self, blocks: &[&VerifiedReceipts]) -> Option<u64> {
        blocks.last().map(|verified| *get_range(verified).end().min(self.window.end()) + 1)
    }

    /// Returns whether this process is the first of a new or copied database, and has processed no payment.
    pub(super) fn is_first_start(&self) -> bool {
        matches!(self.undated_start, Some(FirstStart::Current(_)))
    }

    /// Leaves the payments after `last_sequence` to a later process.
    pub(super) fn set_last_sequence(&mut self, last_sequence: u64) -> Result<(), StorageError> {
        let next_sequence = ranges::read_first_unprocessed_sequence(&self.database.connection)?;
        self.window = next_sequence..=last_sequence.min(*self.window.end());
        Ok(())
    }

    /// Returns the subscription's event `kind` without the payments that this process does not apply.
    pub(super) fn restrict_event(&self, kind: EventKind) -> EventKind {
        match kind {
            EventKind::Gap(range) => Some(intersect_ranges(&range, &self.window))
                .filter(|range| !range.is_empty())
                .map_or(EventKind::Advanced, EventKind::Gap),
            EventKind::Receipts(verified)
                if intersect_ranges(&get_range(&verified), &self.window) != get_range(&verified) =>
            {
                EventKind::Advanced
            }
            kind => kind,
        }
    }

    /// Returns whether a proof has shown that the position neither repeats nor skips a payment.
    pub(super) fn is_position_proven(&self) -> bool {
        self.unproven_start.is_none()
    }

    /// Returns whether the latest committed audit shows that no payment is missing.
    pub(super) fn is_complete(&self) -> Result<bool, StorageError> {
        Ok(self.is_position_proven() && (self.read_gaps()?.is_empty() || !Guard::OpenGap.is_enabled()))
    }

    /// Returns what the application waits for, and the chain's present time.
    pub(super) fn read_demand(&self) -> Result<(Demand, u64), StorageError> {
        let transaction = self.database.connection.unchecked_transaction()?;
        let (mut demand, time_ms) = (self.handler.read_demand(&transaction)?, self.clock.estimate_time_ms());
        demand.deadline_ms = read_pending_request(&transaction)?.filter(|it| *it <= time_ms).or(demand.deadline_ms);
        demand.is_expecting = demand.is_expecting
            || refunds::has_recent_parked_payment(&transaction, time_ms.saturating_sub(REFUND_WAIT_MS))?;
        Ok((demand, time_ms))
    }

    /// Stores the offset of the local clock for other processes, and returns whether it has changed.
    pub(super) fn update_clock_offset(&self) -> Result<bool, StorageError> {
        let (record, clock_offset_ms) = (read_audit_record(&self.database.connection)?, self.clock.compute_offset_ms());
        let has_changed =
            record.clock_offset_ms.abs_diff(clock_offset_ms) > MIN_CLOCK_OFFSET_MS && Guard::ClockStep.is_enabled();
        if has_changed {
            write_audit_record(&self.database.connection, AuditRecord { clock_offset_ms, ..record })?;
        }
        Ok(has_changed)
    }

    /// Returns the missing payments that this process may apply.
    pub(super) fn read_gaps(&self) -> Result<Vec<Range>, StorageError> {
        let gaps = ranges::read_ranges(&self.database.connection, MISSING)?.into_iter();
        Ok(gaps.map(|gap| intersect_ranges(&gap, &(1..=*self.window.end()))).filter(|gap| !gap.is_empty()).collect())
    }

    /// Returns the outgoing receipts after `sequence` that can refund a parked payment, and have not been examined.
    pub(super) fn read_refund_gaps(&self, sequence: u64) -> Result<Vec<Range>, StorageError> {
        let gaps = refunds::read_refund_gaps(&self.database.connection, Height(0))?;
        Ok(gaps.into_iter().filter(|gap| *gap.start() > sequence).collect())
    }

    /// Returns the skipped ranges that [`Self::skipped_payments`] lacks, and whose payments one in `blocks` can repeat.
    pub(super) fn list_unexamined_ranges(&self, blocks: &[&VerifiedReceipts]) -> Result<Vec<Range>, StorageError> {
        if blocks.is_empty() {
            return Ok(Vec::new());
        }
        let transaction = self.database.connection.unchecked_transaction()?;
        let mut skipped = ranges::read_ranges(&transaction, SKIPPED)?;
        let pending_skip = self.database.pending_skip.clone().filter(|_| !self.is_position_proven());
        if let Some(range) = pending_skip {
            skipped.extend(ranges::read_ranges(&transaction, MISSING)?.into_iter().chain([range]));
        }
        skipped.retain(|range| !self.skipped_payments.is_examined(range));
        let mut first_sequence = u64::MAX;
        for payment in blocks.iter().filter(|_| !skipped.is_empty()).flat_map(|verified| list_payments(verified)) {
            if !skipped.iter().any(|range| range.contains(&payment.sequence))
                && let Some(rule) = self.handler.find_repeat_rule(&transaction, &payment)?
            {
                first_sequence = first_sequence.min(rule.first_sequence);
            }
        }
        skipped.retain(|range| *range.end() >= first_sequence);
        Ok(skipped)
    }

    /// Returns whether the event `kind` must wait for [`Self::record_later_block`]. That is a payment that only the local
    /// clock dates after this database: in a stall, no block shows that the clock is behind.
    pub(super) fn needs_later_block(&self, kind: &EventKind) -> Result<bool, StorageError> {
        let (Some(start), EventKind::Receipts(verified)) = (self.undated_start, kind) else { return Ok(false) };
        let time_ms = verified.get_block().get_timestamp_ms();
        let is_clock_behind = self.clock.compute_offset_ms() < 0 || time_ms > get_unix_time_ms() + MIN_CLOCK_OFFSET_MS;
        Ok((is_clock_behind || self.database.read_origin()? == Origin::Unconfirmed { creation_time_ms: None })
            && time_ms > start.compute_time_ms(get_unix_time_ms().max(self.clock.compute_lower_bound_ms())))
    }

    /// Returns whether the event `kind` is an audit that would stop the consumer with [`PositionError::CounterAhead`].
    pub(super) fn refutes_position(&self, kind: &EventKind) -> bool {
        let (Some(start), Some(account)) = (self.unproven_start, kind.get_audit()) else { return false };
        self.check_counter(start, start.estimate_time_ms(&self.clock, self.clock_error_ms), account).is_err()
    }

    /// Revokes the position, if final blocks show that the first payment in `events` precedes the start of this database.
    fn check_first_payment(&mut self, events: &[Event]) -> Result<(), StorageError> {
        let Some(start) = self.undated_start else { return Ok(()) };
        let Some(EventKind::Receipts(verified)) = events.first().map(|event| &event.kind) else { return Ok(()) };
        if verified.get_block().get_timestamp_ms() > start.compute_time_ms(self.clock.compute_lower_bound_ms()) {
            self.undated_start = None;
            return Ok(self.database.clear_undated_start()?);
        }
        mark_as_copy(&self.database.connection)?;
        Err(PositionError::Unconfirmed { next_sequence: *self.window.start() }.into())
    }

    /// Fails if `events` start with a payment at which [`Self::commit_events`] would refuse the position.
    pub(super) fn check_payments(&mut self, events: &[Event], light_client: &LightClient) -> Result<(), StorageError> {
        let Some(kind @ EventKind::Receipts(_)) = events.first().map(|event| &event.kind) else { return Ok(()) };
        self.clock.record_final_block(light_client.get_finalized());
        self.check_first_payment(events)?;
        self.unproven_start.map_or(Ok(()), |start| self.check_start(start, kind).map(drop))
    }

    /// Returns whether the payments before the start exist, by an earlier commit or by `events`, which have passed
    /// [`Self::check_payments`].
    pub(super) fn confirms_first_sequence(&self, events: &[Event]) -> bool {
        let Some(start) = self.unproven_start else { return true };
        events.iter().any(|event| match event.kind.get_audit() {
            Some(account) => self.get_payment_count(account) + 1 >= start.next_sequence,
            None => matches!(event.kind, EventKind::Receipts(_) | EventKind::Gap(_)),
        })
    }

    /// Records a block that was final after this process had started.
    pub(super) fn record_later_block(&mut self, block: &VerifiedHeader) -> rusqlite::Result<()> {
        self.clock.record_final_block(block);
        self.write_start_times()
    }

    fn write_start_times(&self) -> rusqlite::Result<()> {
        self.undated_start.map_or(Ok(()), |start| start.write_times(&self.database.connection, &self.clock))
    }

    /// Stores the `events` of the subscription, and its state after them, in one transaction.
    pub(super) fn commit_events(
        &mut self,
        events: &[Event],
        light_client: &LightClient,
        next_sequence: u64,
    ) -> Result<Vec<PaymentRecord>, StorageError> {
        self.clock.record_final_block(light_client.get_finalized());
        self.clock.set_clock_error(self.clock_error_ms);
        self.check_first_payment(events)?;
        let (database, mut records) = (&self.database.connection, Vec::new());
        let transaction = begin_write(database)?;
        self.database.markers.check_database(database)?;
        let mut unproven_start = self.unproven_start;
        for event in events {
            let is_old = matches!(event.kind, EventKind::Stalled(..));
            let audit = event.kind.get_audit();
            let age = match (is_old, self.has_pending_heads || self.is_local_clock_confirmed) {
                (false, _) => AuditAge::Recent,
                (true, true) => AuditAge::OldAtOneGateway,
                (true, false) => AuditAge::Old,
            };
            let is_current = audit.is_some_and(|account| self.clock.record_audit(account.get_block(), age));
            if let (Some(start), Some(account)) = (unproven_start, audit) {
                self.min_audit_height.get_or_insert_with(|| start.compute_min_audit_height(account.get_block()));
            }
            if let Some(start) = unproven_start
                && (self.check_start(start, &event.kind)? || (is_old && is_current && self.is_unused(start)?))
                && !(audit.is_some() && self.has_pending_heads)
            {
                unproven_start = None;
                self.database.pending_skip.as_ref().map_or(Ok(()), |range| self.database.skip_to(range))?;
                self.database.mark_confirmed()?;
                self.record_skipped_block(&event.kind)?;
            }
            if let EventKind::Receipts(verified) = &event.kind {
                let range = intersect_ranges(&get_range(verified), &self.window);
                if !range.is_empty() {
                    ranges::advance_past(database, &range)?;
                    records.append(&mut self.apply_payments(verified, &range)?);
                }
            } else if let Some(account) = audit {
                self.apply_audit(account, is_current, unproven_start.is_none())?;
            } else if let EventKind::Gap(range) = self.restrict_event(event.kind.clone()) {
                ranges::advance_past(database, &range)?;
                ranges::insert_range(database, &range, MISSING)?;
            }
        }
        // After a failed commit the subscription is ahead of the database.
        let expected_sequence = next_sequence.min(self.window.end().saturating_add(1)).max(*self.window.start());
        if expected_sequence != ranges::read_first_unprocessed_sequence(database)? {
            return Err(StorageError::Corrupt("next_sequence differs from the subscription's"));
        }
        self.write_start_times()?;
        self.database.save_light_client(light_client)?;
        transaction.commit()?;
        self.unproven_start = unproven_start;
        self.database.markers.write_progress(database).map(|()| records)
    }

    /// Stores the block of the event `kind`, which has proven the position, for the skipped payments just before that position.
    fn record_skipped_block(&self, kind: &EventKind) -> rusqlite::Result<()> {
        let block = match kind {
            EventKind::Receipts(verified) => Some(verified.get_block()),
            kind => kind.get_audit().map(VerifiedAccount::get_block),
        };
        let (database, last_sequence) = (&self.database.connection, self.window.start() - 1);
        match (block, ranges::read_ranges(database, SKIPPED)?.pop().filter(|range| *range.end() == last_sequence)) {
            (Some(block), Some(range)) => {
                recovery::record_passed_block(database, *range.start(), block.get_id(), Some(block.get_timestamp_ms()))
            }
            _ => Ok(()),
        }
    }

    /// Stores `page`, which fills part of a gap, in one transaction.
    pub(super) fn commit_filled_page(&mut self, page: &[VerifiedReceipts]) -> Result<Vec<PaymentRecord>, StorageError> {
        let (database, mut records) = (&self.database.connection, Vec::new());
        let transaction = begin_write(database)?;
        self.database.markers.check_database(database)?;
        for verified in page {
            ranges::remove_missing(database, &get_range(verified))?;
            records.append(&mut self.apply_payments(verified, &get_range(verified))?);
        }
        refunds::match_refunds(database)?;
        transaction.commit()?;
        self.database.markers.write_progress(database).map(|()| records)
    }

    /// Returns whether an audit at `start` shows a lane without payments, and the application awaits none. Nothing that it
    /// holds can then be fulfilled twice, so it need not wait until the chain reaches the time of a clock that is ahead.
    fn is_unused(&self, start: Start) -> Result<bool, StorageError> {
        Ok(start.next_sequence == 1 && !self.handler.read_demand(&self.database.connection)?.is_expecting)
    }

    /// Returns whether the event `kind` proves that `start` is right, and fails if it shows that it may be wrong.
    fn check_start(&self, start: Start, kind: &EventKind) -> Result<bool, StorageError> {
        let start_time_ms = start.estimate_time_ms(&self.clock, self.clock_error_ms);
        // Gateways whose clocks are behind must not make an old payment look new.
        let latest_start_time_ms = start.estimate_time_ms(&self.clock, self.clock_error_ms.min(0));
        // A block after this time is later than every payment that a predecessor of this database has processed.
        let since_ms = match self.database.read_origin()? {
            Origin::Unconfirmed { creation_time_ms } => Some(creation_time_ms.unwrap_or(latest_start_time_ms)),
            Origin::Confirmed => None,
        };
        let since_ms = since_ms.filter(|_| self.database.pending_skip.is_none() && Guard::OldPayment.is_enabled());
        let is_new = |timestamp_ms| since_ms.is_none_or(|since_ms| timestamp_ms > since_ms);
        match kind {
            EventKind::Receipts(verified)
                if *get_range(verified).start() < start.next_sequence
                    && verified.get_block().get_timestamp_ms() > start_time_ms =>
            {
                Err(PositionError::LaterPayment { first_sequence: start.next_sequence }.into())
            }
            EventKind::Receipts(verified) if is_new(verified.get_block().get_timestamp_ms()) => Ok(true),
            EventKind::Gap(_) if since_ms.is_none() => Ok(true),
            EventKind::Receipts(_) | EventKind::Gap(_) => {
                Err(PositionError::Unconfirmed { next_sequence: start.next_sequence }.into())
            }
            EventKind::Audited(account) | EventKind::Stalled(_, Some(account))
                if self.is_first_start()
                    && (self.has_pending_heads || Some(account.get_block().get_height()) < self.min_audit_height) =>
            {
                Ok(self.check_counter(start, start_time_ms, account).map(|_| false)?)
            }
            EventKind::Audited(account) => {
                self.database.record_creation_time(latest_start_time_ms)?;
                Ok(self.check_counter(start, start_time_ms, account)? && is_new(account.get_block().get_timestamp_ms()))
            }
            EventKind::Stalled(_, Some(account)) => {
                Ok(self.check_counter(start, start_time_ms, account)? && is_new(account.get_block().get_timestamp_ms()))
            }
            _ => Ok(false),
        }
    }

    fn get_payment_count(&self, account: &VerifiedAccount) -> u64 {
        account.get_record().map_or(0, |record| record.get_incoming_sequence(self.database.lane))
    }

    /// Returns whether `account` counts every payment before `start`, and fails if its block is late enough to.
    fn check_counter(
        &self,
        start: Start,
        start_time_ms: u64,
        account: &VerifiedAccount,
    ) -> Result<bool, PositionError> {
        let proven_count = self.get_payment_count(account);
        let (block, Start { next_sequence, .. }) = (account.get_block(), start);
        match proven_count + 1 >= next_sequence || !Guard::CounterAhead.is_enabled() {
            false if block.get_timestamp_ms() > start_time_ms && block.get_height() > start.finalized_height => {
                Err(PositionError::CounterAhead { proven_count, next_sequence })
            }
            is_counted => Ok(is_counted),
        }
    }

    /// Applies an audit inside the open transaction. Even one that is not current proves its part of the lane.
    fn apply_audit(
        &self,
        account: &VerifiedAccount,
        is_current: bool,
        is_position_proven: bool,
    ) -> rusqlite::Result<()> {
        let (database, block_time_ms) = (&self.database.connection, account.get_block().get_timestamp_ms());
        let mut record =
            AuditRecord { clock_offset_ms: self.clock.compute_offset_ms(), ..read_audit_record(database)? };
        // The account can count payments after the window.
        if !is_position_proven || self.get_payment_count(account) >= ranges::read_next_sequence(database)? {
            return write_audit_record(database, record);
        }
        record.record_audit(block_time_ms, is_current, get_unix_time_ms());
        write_audit_record(database, record)?;
        refunds::record_outgoing_counter(database, account)?;
        let until_ms = if Guard::BlockTime.is_enabled() { block_time_ms } else { get_unix_time_ms() };
        let first_sequence = ranges::read_first_complete_sequence(database)?;
        self.handler.handle_audit(database, Completeness { first_sequence, until_ms })
    }

    /// Stores the refunds in `page` of the account's outgoing receipts.
    pub(super) fn commit_refunds(&self, page: &[VerifiedReceipts]) -> Result<(), StorageError> {
        let transaction = begin_write(&self.database.connection)?;
        refunds::record_outgoing_page(&transaction, page)?;
        Ok(transaction.commit()?)
    }

    /// Applies the payments of `verified` that are in `range`, inside the open transaction.
    fn apply_payments(&self, verified: &VerifiedReceipts, range: &Range) -> Result<Vec<PaymentRecord>, StorageError> {
        let (database, block) = (&self.database.connection, verified.get_block().get_id());
        let timestamp_ms = verified.get_block().get_timestamp_ms();
        let skipped_ranges = ranges::read_ranges(database, SKIPPED)?;
        add_to_checksum(database, range.end() + 1 - range.start())?;
        let (receipts, mut records) = (list_payments(verified).zip(verified.get_receipts()), Vec::new());
        for (payment, receipt) in receipts.filter(|(payment, _)| range.contains(&payment.sequence)) {
            let earlier_outcome = recovery::take_abandoned_outcome(database, &payment)?;
            let is_new = earlier_outcome.is_none();
            let (outcome, accepted_reference) = match earlier_outcome {
                Some(earlier_outcome) => earlier_outcome,
                None => match self.find_repeat_reason(&payment, &skipped_ranges)? {
                    Some(reason) => (Outcome::Parked(reason.into()), None),
                    None => (self.handler.handle_payment(database, &payment)?, None),
                },
            };
            let parked_reason = match &outcome {
                Outcome::Fulfilled => None,
                Outcome::Parked(reason) => Some(reason),
            };
            let (bytes, reference) = (encode(receipt), accepted_reference.as_ref().map(ShortBytes::as_slice));
            let values =
                params![payment.sequence, block.height.0, block.hash.0, bytes, parked_reason, timestamp_ms, reference];
            database.prepare_cached("INSERT INTO payments VALUES (?, ?, ?, ?, ?, ?, ?, FALSE)")?.execute(values)?;
            records.extend(is_new.then(|| PaymentRecord::new(payment, outcome)));
        }
        Ok(records)
    }

    /// Returns the reason to park `payment`, if it repeats a skipped payment, or may do so.
    fn find_repeat_reason(
        &self,
        payment: &Payment,
        skipped_ranges: &[Range],
    ) -> Result<Option<&'static str>, StorageError> {
        if recovery::is_possibly_processed(&self.database.connection, payment)? {
            return Ok(Some("possibly_processed"));
        }
        if skipped_ranges.is_empty() {
            return Ok(None);
        }
        let rule = self.handler.find_repeat_rule(&self.database.connection, payment)?;
        Ok(rule.and_then(|rule| self.skipped_payments.find_parked_reason(&payment.transfer, rule, skipped_ranges)))
    }
}

/// Returns the sequence numbers of the consecutive payments in `verified`.
fn get_range(verified: &VerifiedReceipts) -> Range {
    let receipts = verified.get_receipts();
    let (_, first_sequence) = receipts[0].get_payment().expect("an incoming stream yields only payments");
    first_sequence..=first_sequence + receipts.len() as u64 - 1
}
