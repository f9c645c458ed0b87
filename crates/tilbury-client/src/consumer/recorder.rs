//! Applies verified events to a consumer's database. It uses no network.
//!
//! A payment's effect, its record, the lane's counter and the light client's state are committed in one SQLite
//! transaction. After a crash at any point, either all of them are stored, or none is and the subscription yields the
//! payment again.

use rusqlite::params;
use tilbury_light::{LightClient, VerifiedAccount, VerifiedReceipts};
use tilbury_types::{Height, Receipt, encode};

use super::audit_record::AuditRecord;
use super::database::{ConsumerDatabase, Origin};
use super::payment::{Completeness, Demand, Outcome, Payment, PaymentHandler, PaymentRecord};
use super::ranges::{self, MISSING, Range};
use super::refunds;
use super::schema::check_role;
use crate::clock::get_monotonic_time_ms;
use crate::database::begin_write;
use crate::guard::Guard;
use crate::storage::StateStore;
use crate::subscription::{Event, EventKind};
use crate::{PositionError, StorageError, get_unix_time_ms};

/// Time for which the refund of a parked payment is expected, so that frequent audits show it.
const REFUND_WAIT_MS: u64 = 10 * 60 * 1000;

/// The position at which a process started. The chain must show that the payments before it exist.
#[derive(Clone, Copy)]
struct Start {
    next_sequence: u64,
    unix_time_ms: u64,
    monotonic_time_ms: u64,
    finalized_height: Height,
}

impl Start {
    /// Returns the Unix time of the start. A device can boot with a clock that is years behind and set it later, so this
    /// counts back from now, when the clock has accepted the finalized header of `light_client`.
    fn estimate_time_ms(&self, light_client: &LightClient) -> u64 {
        if !Guard::ChainTime.is_enabled() {
            return self.unix_time_ms;
        }
        // A block is final after its child's slot has begun.
        let chain_time_ms =
            light_client.get_finalized().get_timestamp_ms() + light_client.get_parameters().slot_duration_ms;
        get_unix_time_ms().max(chain_time_ms).saturating_sub(get_monotonic_time_ms() - self.monotonic_time_ms)
    }
}

pub(super) struct Recorder<H> {
    pub(super) database: ConsumerDatabase,
    handler: H,
    /// `None` once a proof has confirmed the position.
    unproven_start: Option<Start>,
    /// The height of this process's previous audit.
    audited_height: Option<Height>,
}

impl<H: PaymentHandler> Recorder<H> {
    /// Returns the recorder, and the sequence number at which its subscription starts.
    pub(super) fn new(database: ConsumerDatabase, handler: H) -> Result<(Self, u64), StorageError> {
        check_role::<H>(&database.connection)?;
        let stored_next = ranges::read_next_sequence(&database.connection)?;
        let next_sequence = database.pending_skip.as_ref().map_or(stored_next, |range| range.end() + 1);
        let finalized_height = database.load_light_client()?.get_finalized_height();
        let (unix_time_ms, monotonic_time_ms) = (get_unix_time_ms(), get_monotonic_time_ms());
        let unproven_start = Some(Start { next_sequence, unix_time_ms, monotonic_time_ms, finalized_height });
        Ok((Self { database, handler, unproven_start, audited_height: None }, next_sequence))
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
        let (mut demand, time_ms) =
            (self.handler.read_demand(&transaction)?, AuditRecord::read(&transaction)?.estimate_chain_time_ms());
        demand.is_expecting = demand.is_expecting
            || refunds::has_recent_parked_payment(&transaction, time_ms.saturating_sub(REFUND_WAIT_MS))?;
        Ok((demand, time_ms))
    }

    pub(super) fn read_gaps(&self) -> Result<Vec<Range>, StorageError> {
        Ok(ranges::read_ranges(&self.database.connection, MISSING)?)
    }

    /// Stores the `events` of the subscription, and its state after them, in one transaction.
    pub(super) fn commit_events(
        &mut self,
        events: &[Event],
        light_client: &LightClient,
        next_sequence: u64,
    ) -> Result<Vec<PaymentRecord>, StorageError> {
        let (database, mut records) = (&self.database.connection, Vec::new());
        let transaction = begin_write(database)?;
        let mut unproven_start = self.unproven_start;
        for event in events {
            if let Some(start) = unproven_start
                && self.check_start(start, start.estimate_time_ms(light_client), &event.kind)?
            {
                unproven_start = None;
                self.database.pending_skip.as_ref().map_or(Ok(()), |range| self.database.skip_to(range))?;
                self.database.mark_confirmed()?;
            }
            match &event.kind {
                EventKind::Receipts(verified) => {
                    ranges::advance_past(database, &get_range(verified))?;
                    records.append(&mut self.apply_payments(verified)?);
                }
                EventKind::Gap(range) => {
                    ranges::advance_past(database, range)?;
                    ranges::insert_range(database, range, MISSING)?;
                }
                EventKind::Audited(account) | EventKind::Stalled(_, Some(account)) => {
                    let height = account.get_block().get_height();
                    let has_advanced = self.audited_height.replace(height).is_some_and(|previous| height > previous);
                    if unproven_start.is_none() {
                        let is_old = matches!(event.kind, EventKind::Stalled(..));
                        self.apply_audit(account, light_client, is_old, has_advanced)?;
                    }
                }
                _ => {}
            }
        }
        let progress = self.database.read_progress()?;
        // After a failed commit the subscription is ahead of the database.
        if next_sequence != unproven_start.map_or(progress.next_sequence, |start| start.next_sequence) {
            return Err(StorageError::Corrupt("next_sequence differs from the subscription's"));
        }
        self.database.save_light_client(light_client)?;
        transaction.commit()?;
        self.unproven_start = unproven_start;
        if self.is_position_proven() {
            self.database.marker.write_progress(progress)?;
        }
        Ok(records)
    }

    /// Stores `page`, which fills part of a gap, in one transaction.
    pub(super) fn commit_filled_page(&mut self, page: &[VerifiedReceipts]) -> Result<Vec<PaymentRecord>, StorageError> {
        let (database, mut records) = (&self.database.connection, Vec::new());
        let transaction = begin_write(database)?;
        for verified in page {
            ranges::remove_missing(database, &get_range(verified))?;
            records.append(&mut self.apply_payments(verified)?);
        }
        let progress = self.database.read_progress()?;
        transaction.commit()?;
        self.database.marker.write_progress(progress)?;
        Ok(records)
    }

    /// Returns whether the event `kind` proves that `start` is right, and fails if it shows that it may be wrong.
    fn check_start(&self, start: Start, start_time_ms: u64, kind: &EventKind) -> Result<bool, StorageError> {
        // A block after this time is later than every payment that a predecessor of this database has processed.
        let since_ms = match self.database.read_origin()? {
            Origin::Unconfirmed { creation_time_ms } => Some(creation_time_ms.unwrap_or(start_time_ms)),
            Origin::Confirmed => None,
        };
        let since_ms = since_ms.filter(|_| self.database.pending_skip.is_none() && Guard::OldPayment.is_enabled());
        let is_new = |timestamp_ms| since_ms.is_none_or(|since_ms| timestamp_ms > since_ms);
        match kind {
            EventKind::Receipts(verified) if is_new(verified.get_block().get_timestamp_ms()) => Ok(true),
            EventKind::Gap(_) if since_ms.is_none() => Ok(true),
            EventKind::Receipts(_) | EventKind::Gap(_) => {
                Err(PositionError::Unconfirmed { next_sequence: start.next_sequence }.into())
            }
            EventKind::Audited(account) => {
                self.database.record_creation_time(start_time_ms)?;
                Ok(self.check_counter(start, start_time_ms, account)? && is_new(account.get_block().get_timestamp_ms()))
            }
            EventKind::Stalled(_, Some(account)) => {
                Ok(self.check_counter(start, start_time_ms, account)? && is_new(account.get_block().get_timestamp_ms()))
            }
            _ => Ok(false),
        }
    }

    /// Returns whether `account` counts every payment before `start`, and fails if its block is late enough to.
    fn check_counter(
        &self,
        start: Start,
        start_time_ms: u64,
        account: &VerifiedAccount,
    ) -> Result<bool, PositionError> {
        let proven_count = account.get_record().map_or(0, |record| record.get_incoming_sequence(self.database.lane));
        let (block, Start { next_sequence, .. }) = (account.get_block(), start);
        match proven_count + 1 >= next_sequence || !Guard::CounterAhead.is_enabled() {
            false if block.get_timestamp_ms() > start_time_ms && block.get_height() > start.finalized_height => {
                Err(PositionError::CounterAhead { proven_count, next_sequence })
            }
            is_counted => Ok(is_counted),
        }
    }

    /// Applies an audit inside the open transaction. Even one that `is_old` by the local clock proves its part of the lane,
    /// and if the chain `has_advanced` since the previous one, it is that clock which is wrong.
    fn apply_audit(
        &self,
        account: &VerifiedAccount,
        light_client: &LightClient,
        is_old: bool,
        has_advanced: bool,
    ) -> rusqlite::Result<()> {
        let (database, block_time_ms) = (&self.database.connection, account.get_block().get_timestamp_ms());
        let mut record = AuditRecord::read(database)?;
        record.block_time_ms = record.block_time_ms.max(block_time_ms);
        if has_advanced || !is_old {
            record.record_progress(block_time_ms + 2 * light_client.get_parameters().slot_duration_ms, is_old);
        }
        record.write(database)?;
        let until_ms = if Guard::BlockTime.is_enabled() { block_time_ms } else { get_unix_time_ms() };
        let first_sequence = ranges::read_first_complete_sequence(database)?;
        self.handler.handle_audit(database, Completeness { first_sequence, until_ms })
    }

    /// Stores the refunds in `page` of the account's outgoing receipts, after which `next_sequence` is examined next.
    pub(super) fn commit_refunds(&self, page: &[VerifiedReceipts], next_sequence: u64) -> Result<(), StorageError> {
        let transaction = begin_write(&self.database.connection)?;
        let receipts: Vec<_> = page.iter().flat_map(VerifiedReceipts::get_receipts).collect();
        refunds::record_refunds(&transaction, &receipts, next_sequence)?;
        Ok(transaction.commit()?)
    }

    /// Applies the payments of `verified` inside the open transaction.
    fn apply_payments(&self, verified: &VerifiedReceipts) -> Result<Vec<PaymentRecord>, StorageError> {
        let (database, block) = (&self.database.connection, verified.get_block().get_id());
        let timestamp_ms = Some(verified.get_block().get_timestamp_ms());
        let apply_receipt = |receipt: &Receipt| {
            let payment =
                Payment::from_receipt(receipt, block, timestamp_ms).expect("an incoming stream yields only payments");
            let outcome = self.handler.handle_payment(database, &payment)?;
            let parked_reason = match &outcome {
                Outcome::Fulfilled => None,
                Outcome::Parked(reason) => Some(reason),
            };
            let values =
                params![payment.sequence, block.height.0, block.hash.0, encode(receipt), parked_reason, timestamp_ms];
            database
                .prepare_cached("INSERT INTO payments VALUES (?, ?, ?, ?, ?, ?, NULL, NULL, NULL)")?
                .execute(values)?;
            Ok(PaymentRecord { payment, outcome, accepted_reference: None, refund: None })
        };
        verified.get_receipts().iter().map(apply_receipt).collect()
    }
}

/// Returns the sequence numbers of the consecutive payments in `verified`.
fn get_range(verified: &VerifiedReceipts) -> Range {
    let receipts = verified.get_receipts();
    let (_, first_sequence) = receipts[0].get_payment().expect("an incoming stream yields only payments");
    first_sequence..=first_sequence + receipts.len() as u64 - 1
}
