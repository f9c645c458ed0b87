//! Applies verified events to a consumer's database. It uses no network.
//!
//! A payment's effect, its record, the lane's counter and the light client's state are committed in one SQLite
//! transaction. After a crash at any point, either all of them are stored, or none is and the subscription yields the
//! payment again.

use std::ops::ControlFlow;

use tilbury_client::{Event, EventKind, StateStore, get_unix_time_ms};
use tilbury_light::{LightClient, VerifiedAccount, VerifiedHeader, VerifiedReceipts};
use tilbury_terminal::audit::AuditRecord;
use tilbury_terminal::clock::{AuditAge, MIN_CLOCK_OFFSET_MS};
use tilbury_terminal::ownership::{AssignmentSearch, LaneStatus, Ownership};
use tilbury_types::Height;

use super::chain_clock::ChainClock;
use crate::database::ConsumerDatabase;
use crate::error::{PositionError, StorageError};
use crate::guard::Guard;
use crate::payment::{
    ASSIGNMENT_REASON, Completeness, Demand, Outcome, Payment, PaymentHandler, PaymentRecord, list_payments,
    report_foreign_payments,
};
use crate::sqlite::begin_write;
use crate::tables::audit_record::{
    read_audit_record, read_pending_request, read_record_for_local_clock, write_audit_record,
};
use crate::tables::checksum::add_to_checksum;
use crate::tables::consumer_row::{check_role, read_ownership, read_pending_first_sequence, write_ownership};
use crate::tables::ranges::{self, MISSING, Range, intersect_ranges};
use crate::tables::records::RecordWriter;
use crate::tables::{recovery, refunds};

/// Time for which the refund of a parked payment is expected, so that frequent audits show it.
const REFUND_WAIT_MS: u64 = 10 * 60 * 1000;

/// The result of [`Recorder::commit_events`].
pub(super) struct Commit {
    /// The payments that have had their effect.
    pub(super) records: Vec<PaymentRecord>,
    /// Whether the recorder has stopped at an assignment or a gap. The subscription must then start again at the stored cursor.
    pub(super) is_interrupted: bool,
}

pub(super) struct Recorder<H> {
    pub(super) database: ConsumerDatabase,
    handler: H,
    /// It exists while the database waits for an assignment. The subscription then runs ahead of the stored cursor.
    search: Option<AssignmentSearch>,
    /// Whether an old block shows no error of the local clock: a gateway's clock agrees with it, or another gateway may be ahead.
    pub(super) is_lag_possible: bool,
    /// See [`tilbury_client::GatewayPool::estimate_clock_error_ms`].
    pub(super) clock_error_ms: i64,
    clock: ChainClock,
    /// The last payment that this process may apply. The subscription can yield later ones.
    pub(super) last_sequence: u64,
}

impl<H: PaymentHandler> Recorder<H> {
    pub(super) fn new(database: ConsumerDatabase, handler: H) -> Result<Self, StorageError> {
        check_role::<H>(&database.connection)?;
        let slot_duration_ms = database.load_light_client()?.get_parameters().slot_duration_ms;
        let clock_offset_ms = read_record_for_local_clock(&database.connection)?.clock_offset_ms;
        let mut recorder = Self {
            database,
            handler,
            search: None,
            is_lag_possible: false,
            clock_error_ms: 0,
            clock: ChainClock::new(slot_duration_ms, clock_offset_ms),
            last_sequence: u64::MAX,
        };
        recorder.return_to_cursor()?;
        Ok(recorder)
    }

    /// Continues from the stored cursor, and returns it. The caller subscribes there.
    pub(super) fn return_to_cursor(&mut self) -> Result<u64, StorageError> {
        let next_sequence = self.read_next_sequence()?;
        let search = self.database.read_ownership()?.and_then(|ownership| ownership.start_search(next_sequence));
        self.search = search.filter(|_| Guard::Assignment.is_enabled());
        Ok(next_sequence)
    }

    /// Returns whether the first payment must be proven, and passed to [`ConsumerDatabase::commit_start`], before any event.
    pub(super) fn needs_start_proof(&self) -> Result<bool, StorageError> {
        Ok(read_pending_first_sequence(&self.database.connection)?.is_some()
            || (H::NEEDS_ASSIGNMENT && self.database.read_ownership()?.is_none()))
    }

    pub(super) fn read_next_sequence(&self) -> Result<u64, StorageError> {
        Ok(ranges::read_next_sequence(&self.database.connection)?)
    }

    /// Returns the ownership of the database while it waits for an assignment.
    pub(super) fn get_unassigned_ownership(&self) -> Option<Ownership> {
        self.search.as_ref().map(AssignmentSearch::get_ownership)
    }

    /// Returns the subscription's event `kind` without the payments that this process does not apply.
    pub(super) fn restrict_event(&self, kind: EventKind) -> EventKind {
        match kind {
            EventKind::Gap(range) if self.search.is_some() => EventKind::Gap(range),
            EventKind::Gap(range) => self.restrict_range(&range).map_or(EventKind::Advanced, EventKind::Gap),
            EventKind::Receipts(verified) if *get_range(&verified).end() > self.last_sequence => EventKind::Advanced,
            kind => kind,
        }
    }

    fn restrict_range(&self, range: &Range) -> Option<Range> {
        Some(intersect_ranges(range, &(1..=self.last_sequence))).filter(|range| !range.is_empty())
    }

    /// Returns whether the latest committed audit shows that no payment is missing.
    pub(super) fn is_complete(&self) -> Result<bool, StorageError> {
        Ok(self.read_gaps()?.is_empty() || !Guard::OpenGap.is_enabled())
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
        let gaps = ranges::read_ranges(&self.database.connection, MISSING)?;
        Ok(gaps.iter().filter_map(|gap| self.restrict_range(gap)).collect())
    }

    /// Returns the outgoing receipts after `sequence` that can refund a parked payment, and have not been examined.
    pub(super) fn read_refund_gaps(&self, sequence: u64) -> Result<Vec<Range>, StorageError> {
        let gaps = refunds::read_refund_gaps(&self.database.connection, Height(0))?;
        Ok(gaps.into_iter().filter(|gap| *gap.start() > sequence).collect())
    }

    /// Records that another gateway than the subscription's has proven `block`.
    pub(super) fn record_final_block(&mut self, block: &VerifiedHeader) {
        self.clock.record_final_block(block);
    }

    /// Stores the `events` of the subscription, and its state after them, in one transaction.
    pub(super) fn commit_events(
        &mut self,
        events: &[Event],
        light_client: &LightClient,
        next_sequence: u64,
    ) -> Result<Commit, StorageError> {
        self.clock.record_final_block(light_client.get_finalized());
        self.clock.set_clock_error(self.clock_error_ms);
        let transaction = self.database.begin_commit()?;
        let mut search = self.search;
        let mut commit = Commit { records: Vec::new(), is_interrupted: false };
        for event in events {
            if let Some(account) = event.kind.get_audit() {
                let age = match event.kind {
                    EventKind::Stalled(..) if self.is_lag_possible => AuditAge::OldAtOneGateway,
                    EventKind::Stalled(..) => AuditAge::Old,
                    _ => AuditAge::Recent,
                };
                let is_current = self.clock.record_audit(account.get_block(), age);
                self.apply_audit(account, is_current)?;
            } else if self.apply_lane_event(&event.kind, search.as_mut(), &mut commit.records)?.is_break() {
                commit.is_interrupted = true;
                break;
            }
        }
        // After a failed commit the subscription is ahead of the database.
        let is_consistent = match search {
            Some(search) => search.get_next_sequence() == next_sequence,
            None => {
                let stored_sequence = self.read_next_sequence()?;
                stored_sequence == next_sequence || stored_sequence > self.last_sequence
            }
        };
        if !is_consistent && !commit.is_interrupted {
            return Err(StorageError::Corrupt("next_sequence differs from the subscription's"));
        }
        self.database.save_light_client(light_client)?;
        transaction.commit()?;
        self.database.count_commit();
        self.search = search;
        Ok(commit)
    }

    /// Applies the payments or the gap of the event `kind` inside the open transaction.
    fn apply_lane_event(
        &self,
        kind: &EventKind,
        search: Option<&mut AssignmentSearch>,
        records: &mut Vec<PaymentRecord>,
    ) -> Result<ControlFlow<()>, StorageError> {
        match (kind, search) {
            (EventKind::Receipts(verified), Some(search)) => self.search_block(verified, search),
            (EventKind::Receipts(verified), None) => self.apply_block(verified, records),
            // The gap can have an assignment.
            (EventKind::Gap(_), Some(_)) => Ok(ControlFlow::Break(())),
            (EventKind::Gap(_), None) if H::NEEDS_ASSIGNMENT && Guard::BridgeGap.is_enabled() => {
                Ok(ControlFlow::Break(()))
            }
            (EventKind::Gap(range), None) => {
                if let Some(range) = self.restrict_range(range) {
                    ranges::advance_past(&self.database.connection, &range)?;
                    ranges::insert_range(&self.database.connection, &range, MISSING)?;
                }
                Ok(ControlFlow::Continue(()))
            }
            _ => Ok(ControlFlow::Continue(())),
        }
    }

    /// Continues `search` with the payments of `verified`, and activates the database at its assignment.
    fn search_block(
        &self,
        verified: &VerifiedReceipts,
        search: &mut AssignmentSearch,
    ) -> Result<ControlFlow<()>, StorageError> {
        if *get_range(verified).start() != search.get_next_sequence() {
            return Err(StorageError::Corrupt("next_sequence differs from the subscription's"));
        }
        let database = &self.database.connection;
        let store_id = search.get_ownership().store_id;
        let examine_payment = |payment: Payment| {
            let is_examined = |assigned_store: &_| *assigned_store == store_id || Guard::Inheritance.is_enabled();
            search.examine_payment(payment.get_assigned_store().filter(is_examined))
        };
        let Some(activation) = list_payments(verified).find_map(examine_payment) else {
            return Ok(ControlFlow::Continue(()));
        };
        let skipped_sequence = self.read_next_sequence()?;
        if search.has_disputed_backlog() {
            let assignment_sequence = activation.next_sequence;
            return Err(PositionError::DisputedBacklog { next_sequence: skipped_sequence, assignment_sequence }.into());
        }
        if activation.next_sequence > skipped_sequence {
            let block = verified.get_block();
            recovery::record_passed_block(database, skipped_sequence, block.get_id(), Some(block.get_timestamp_ms()))?;
            ranges::skip_to_sequence(database, activation.next_sequence)?;
            report_foreign_payments(skipped_sequence, activation.next_sequence);
        }
        write_ownership(database, activation.ownership)?;
        Ok(ControlFlow::Break(()))
    }

    /// Applies the next payments of the lane, which are in `verified`, up to any assignment to another store.
    fn apply_block(
        &self,
        verified: &VerifiedReceipts,
        records: &mut Vec<PaymentRecord>,
    ) -> Result<ControlFlow<()>, StorageError> {
        let database = &self.database.connection;
        let ownership = read_ownership(database)?.filter(|_| Guard::Successor.is_enabled());
        let Some(range) = self.restrict_range(&get_range(verified)) else { return Ok(ControlFlow::Continue(())) };
        let successor = ownership.and_then(|ownership| {
            let mut payments = list_payments(verified).take_while(|payment| range.contains(&payment.sequence));
            let assignment = payments.find(|it| ownership.is_replaced_by(it.sequence, it.get_assigned_store()))?;
            Some((assignment.sequence, ownership.with_status(LaneStatus::Replaced)))
        });
        let last_sequence = successor.map_or(*range.end(), |(assignment_sequence, _)| assignment_sequence - 1);
        // It checks the cursor even if the range is empty.
        ranges::advance_past(database, &(*range.start()..=last_sequence))?;
        self.apply_payments(verified, last_sequence, records)?;
        let Some((_, replaced_ownership)) = successor else { return Ok(ControlFlow::Continue(())) };
        write_ownership(database, replaced_ownership)?;
        Ok(ControlFlow::Break(()))
    }

    /// Stores `page`, which fills part of a gap, in one transaction.
    pub(super) fn commit_filled_page(&mut self, page: &[VerifiedReceipts]) -> Result<Vec<PaymentRecord>, StorageError> {
        let transaction = self.database.begin_commit()?;
        let mut records = Vec::new();
        for verified in page {
            ranges::remove_missing(&transaction, &get_range(verified))?;
            self.apply_payments(verified, u64::MAX, &mut records)?;
        }
        refunds::match_refunds(&transaction)?;
        transaction.commit()?;
        self.database.count_commit();
        Ok(records)
    }

    /// Applies an audit inside the open transaction. Even one that is not current proves its part of the lane.
    fn apply_audit(&self, account: &VerifiedAccount, is_current: bool) -> Result<(), StorageError> {
        let database = &self.database.connection;
        let block = account.get_block();
        let proven_count = account.get_record().map_or(0, |record| record.get_incoming_sequence(self.database.lane));
        let next_sequence = self.read_next_sequence()?;
        // An account's state excludes its own block.
        if proven_count + 1 < next_sequence && block.get_height() > self.read_last_height()? {
            return Err(PositionError::CounterAhead { proven_count, next_sequence }.into());
        }
        let mut record =
            AuditRecord { clock_offset_ms: self.clock.compute_offset_ms(), ..read_audit_record(database)? };
        // The account can count payments after `last_sequence`, or before an assignment.
        if proven_count >= next_sequence {
            return Ok(write_audit_record(database, record)?);
        }
        record.record_audit(block.get_timestamp_ms(), is_current, get_unix_time_ms());
        write_audit_record(database, record)?;
        refunds::record_outgoing_counter(database, account)?;
        let until_ms = if Guard::BlockTime.is_enabled() { block.get_timestamp_ms() } else { get_unix_time_ms() };
        let first_sequence = ranges::read_first_complete_sequence(database)?;
        Ok(self.handler.handle_audit(database, Completeness { first_sequence, until_ms })?)
    }

    /// Returns a height that no block of a stored or skipped payment exceeds.
    fn read_last_height(&self) -> Result<Height, StorageError> {
        let last_block = recovery::read_previous_block(&self.database.connection, None)?;
        let finalized_height = self.database.load_light_client()?.get_finalized_height();
        Ok(last_block.map_or(finalized_height, |(_, block, _)| block.height.max(finalized_height)))
    }

    /// Stores the refunds in `page` of the account's outgoing receipts.
    pub(super) fn commit_refunds(&self, page: &[VerifiedReceipts]) -> Result<(), StorageError> {
        let transaction = begin_write(&self.database.connection)?;
        refunds::record_outgoing_page(&transaction, page)?;
        Ok(transaction.commit()?)
    }

    /// Applies the payments of `verified` up to `last_sequence` inside the open transaction, and appends the record of each,
    /// unless it has had its effect on an abandoned fork.
    ///
    /// A statement costs about as much as a row, and the largest payee has 75,000 payments per block. So only the
    /// handler and the insertion run for each payment (`journal/largest-payee.md`).
    fn apply_payments(
        &self,
        verified: &VerifiedReceipts,
        last_sequence: u64,
        records: &mut Vec<PaymentRecord>,
    ) -> Result<(), StorageError> {
        let database = &self.database.connection;
        let first_sequence = *get_range(verified).start();
        let can_repeat = recovery::can_repeat_payments(database, verified.get_block().get_height(), first_sequence)?;
        let mut writer = RecordWriter::new(database)?;
        let mut payment_count = 0;
        let entries = list_payments(verified).zip(verified.get_receipts());
        for (payment, receipt) in entries.take_while(|(payment, _)| payment.sequence <= last_sequence) {
            payment_count += 1;
            if can_repeat
                && let Some((outcome, accepted_reference)) = recovery::take_abandoned_outcome(database, &payment)?
            {
                writer.insert_record(
                    &PaymentRecord { accepted_reference, ..PaymentRecord::new(payment, outcome) },
                    receipt,
                )?;
                continue;
            }
            let outcome = if payment.get_assigned_store().is_some() {
                Outcome::Parked(ASSIGNMENT_REASON.into())
            } else if can_repeat && recovery::is_possibly_processed(database, &payment)? {
                Outcome::Parked("possibly_processed".into())
            } else {
                self.handler.handle_payment(database, &payment)?
            };
            let record = PaymentRecord::new(payment, outcome);
            writer.insert_record(&record, receipt)?;
            records.push(record);
        }
        Ok(add_to_checksum(database, payment_count)?)
    }
}

/// Returns the sequence numbers of the consecutive payments in `verified`.
fn get_range(verified: &VerifiedReceipts) -> Range {
    let receipts = verified.get_receipts();
    let (_, first_sequence) = receipts[0].get_payment().expect("an incoming stream yields only payments");
    first_sequence..=first_sequence + receipts.len() as u64 - 1
}
