//! The stored payments of a consumer: listing, totals and pruning. The consumer can be running.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::time::Duration;

use rusqlite::Connection;
use tilbury_client::GatewayPool;
use tilbury_types::{Amount, AssetId, BlockId, Hash, Height, Receipt};

use super::access::{commit_shared_write, open_any_database, open_shared_database, store_conflict};
use super::reader::DatabaseReader;
use crate::error::StorageError;
use crate::guard::Guard;
use crate::payment::{Outcome, Payment, PaymentHandler, PaymentRecord, Refund, sum_confirmed_refunds};
use crate::queries::{RefundReceipts, create_query_client, fetch_refunds};
use crate::sqlite::try_lock_file;
use crate::tables::checksum::add_to_checksum;
use crate::tables::consumer_row::{read_lane_id, read_role, read_webhook_position};
use crate::tables::invoices::has_invoices;
use crate::tables::ranges::{self, MISSING, PRUNED, SKIPPED};
use crate::tables::records::{query_abandoned_records, read_record_page};
use crate::tables::recovery::{delete_old_blocks, record_passed_block};
use crate::tables::refunds::is_refund_of;

/// Number of records that one statement reads or deletes, so that it holds the database's lock briefly.
const PAGE_LENGTH: u32 = 10_000;
/// Time between two deletions. It exceeds the interval at which a waiting consumer tries to lock the database.
const PRUNING_PAUSE: Duration = Duration::from_millis(120);

/// The sum of some payments in one asset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Total {
    /// Their number.
    pub count: u64,
    /// Their amount.
    pub amount: Amount,
}

impl Total {
    fn add_amount(&mut self, amount: Amount) -> Result<(), StorageError> {
        self.count += 1;
        self.amount = self.amount.checked_add(amount).ok_or(StorageError::TotalOverflow)?;
        Ok(())
    }
}

/// The payments of a period in one asset. Each is in exactly one of `fulfilled` and `parked`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AssetTotals {
    /// The payments that were released, recorded or paid out, and the parked ones that were accepted.
    pub fulfilled: Total,
    /// The other payments.
    pub parked: Total,
    /// The refunds of the payments of the period. [`PaymentFilter::compute_totals`] knows only those of parked payments.
    pub refunded: Total,
}

/// Returns the [`PaymentHandler::ROLE`] of the database at `path`.
///
/// # Errors
/// Returns [`StorageError`] if `path` is not a readable database of a consumer.
pub fn read_consumer_role(path: &Path) -> Result<String, StorageError> {
    Ok(read_role(&*open_any_database(path)?)?)
}

/// Returns the sequence numbers of the payments that the consumer at `path` has passed and still has to process.
///
/// # Errors
/// Returns [`StorageError`] if `path` is not a readable database of a consumer.
pub fn read_gaps(path: &Path) -> Result<Vec<RangeInclusive<u64>>, StorageError> {
    read_stored_ranges(path, MISSING)
}

/// Returns the sequence numbers of the payments whose records [`crate::prune_payment_records`] has deleted at `path`.
///
/// # Errors
/// As [`read_gaps`].
pub fn read_pruned_ranges(path: &Path) -> Result<Vec<RangeInclusive<u64>>, StorageError> {
    read_stored_ranges(path, PRUNED)
}

/// Returns the sequence numbers that the operator of the consumer at `path` has declared processed elsewhere, or given up.
///
/// # Errors
/// As [`read_gaps`].
pub fn read_skipped_ranges(path: &Path) -> Result<Vec<RangeInclusive<u64>>, StorageError> {
    read_stored_ranges(path, SKIPPED)
}

fn read_stored_ranges(path: &Path, status: &str) -> Result<Vec<RangeInclusive<u64>>, StorageError> {
    DatabaseReader::new(open_any_database(path)?).read_snapshot(|database| ranges::read_ranges(database, status))
}

/// Returns the payments that the consumer at `path` has processed on an abandoned fork, and that the continuing chain has not
/// executed so far. Their effects are not reversed.
///
/// # Errors
/// Returns [`StorageError`] if `path` is not a readable database of a consumer.
pub fn read_abandoned_records(path: &Path) -> Result<Vec<PaymentRecord>, StorageError> {
    DatabaseReader::new(open_any_database(path)?)
        .read_snapshot(|database| query_abandoned_records(database, "ORDER BY rowid", []))
}

/// Returns at most `max_count` durable records of the application `H` at `path`, from the sequence number
/// `first_sequence` on. The consumer can be running.
///
/// # Errors
/// Returns [`StorageError`] if `path` is not a readable database of `H`.
pub fn read_payment_records<H: PaymentHandler>(
    path: &Path,
    first_sequence: u64,
    max_count: u32,
) -> Result<Vec<PaymentRecord>, StorageError> {
    DatabaseReader::new(open_shared_database::<H>(path)?)
        .read_snapshot(|database| read_record_page(database, first_sequence, max_count))
}

/// Selects stored payments.
#[derive(Clone, Debug, Default)]
pub struct PaymentFilter {
    /// The lowest sequence number.
    pub first_sequence: u64,
    /// The Unix times of their blocks, in milliseconds.
    pub period_ms: Option<Range<u64>>,
}

impl PaymentFilter {
    /// Returns whether the filter selects `payment`.
    pub fn is_selected(&self, payment: &Payment) -> bool {
        let contains_payment = |period_ms: &Range<u64>| payment.timestamp_ms.is_some_and(|it| period_ms.contains(&it));
        payment.sequence >= self.first_sequence && self.period_ms.as_ref().is_none_or(contains_payment)
    }

    /// Passes each selected record of the application `H` at `path` to `visit_record`, in sequence order.
    ///
    /// # Errors
    /// Returns the error of `visit_record`, or [`StorageError::UnlistedPeriod`] if payments of the period are pruned or
    /// were stored without their time.
    pub fn visit_records<H: PaymentHandler, E: From<StorageError>>(
        &self,
        path: &Path,
        mut visit_record: impl FnMut(PaymentRecord) -> Result<(), E>,
    ) -> Result<(), E> {
        let reader = DatabaseReader::new(open_shared_database::<H>(path)?);
        if let Some(period_ms) = &self.period_ms {
            let query = "SELECT listed_since_ms FROM consumer";
            let listed_since_ms = reader.read_snapshot(|database| database.query_row(query, [], |row| row.get(0)))?;
            if period_ms.start < listed_since_ms {
                return Err(StorageError::UnlistedPeriod { listed_since_ms }.into());
            }
        }
        let is_selected = |record: &PaymentRecord| self.is_selected(&record.payment);
        let mut next_sequence = self.first_sequence;
        loop {
            let records = reader.read_snapshot(|database| read_record_page(database, next_sequence, PAGE_LENGTH))?;
            let Some(last_record) = records.last() else { return Ok(()) };
            next_sequence = last_record.payment.sequence + 1;
            records.into_iter().filter(is_selected).try_for_each(&mut visit_record)?;
        }
    }

    /// Returns the totals of the selected records of the application `H` at `path`, with the refunds that its gateways
    /// prove. If further refunds can exist, it also returns the cause, and `refunded` is a lower bound.
    ///
    /// # Errors
    /// As [`Self::compute_totals`].
    pub async fn fetch_totals<H: PaymentHandler>(
        &self,
        path: &Path,
    ) -> Result<(BTreeMap<AssetId, AssetTotals>, Option<String>), StorageError> {
        self.fetch_totals_from::<H>(path, None).await
    }

    /// As [`Self::fetch_totals`]. Any `gateways` replace those of the database, which stores no credentials.
    ///
    /// # Errors
    /// As [`Self::compute_totals`].
    pub async fn fetch_totals_from<H: PaymentHandler>(
        &self,
        path: &Path,
        gateways: Option<&GatewayPool>,
    ) -> Result<(BTreeMap<AssetId, AssetTotals>, Option<String>), StorageError> {
        let (mut min_height, mut refunds) = (None, RefundReceipts::new());
        let stored_totals = self.sum_records::<H>(path, |payment| {
            min_height.get_or_insert(payment.block.height);
            Vec::new()
        })?;
        let Some(min_height) = min_height else { return Ok((stored_totals, None)) };
        let (client, address) = {
            let reader = DatabaseReader::new(open_shared_database::<H>(path)?);
            let client = reader.read_snapshot(|database| create_query_client(database, gateways))?;
            (client, reader.read_snapshot(read_lane_id)?.address)
        };
        let Some(mut client) = client else {
            return Ok((stored_totals, Some(format!("the database names no gateway until the {} starts", H::ROLE))));
        };
        let failure_cause = match fetch_refunds(&mut client, address, min_height, &mut refunds).await {
            Ok(true) => None,
            Ok(false) => Some("the gateways prove no new block, or lack outgoing receipts of the account".into()),
            Err(error) => Some(error.to_string()),
        };
        let failure_cause =
            store_conflict(path, client.get_light_client()).err().map(|error| error.to_string()).or(failure_cause);
        let find_refunds = |payment: &Payment| {
            let receipts =
                refunds.get(&payment.id).into_iter().flatten().filter(|receipt| is_refund_of(receipt, payment));
            let to_refund = |receipt: &Receipt| {
                Some(Refund { id: receipt.id, amount: receipt.get_payment()?.0.amount, precedes_freeze: false })
            };
            receipts.filter_map(to_refund).collect()
        };
        Ok((self.sum_records::<H>(path, find_refunds)?, failure_cause))
    }

    /// As [`Self::fetch_totals`] without a request, so it counts only the stored refunds, which are of parked payments.
    ///
    /// # Errors
    /// As [`Self::visit_records`], and [`StorageError::TotalOverflow`].
    pub fn compute_totals<H: PaymentHandler>(
        &self,
        path: &Path,
    ) -> Result<BTreeMap<AssetId, AssetTotals>, StorageError> {
        self.sum_records::<H>(path, |_| Vec::new())
    }

    /// `find_refunds` returns the refunds of a payment that gateways have proven, which can include stored ones.
    fn sum_records<H: PaymentHandler>(
        &self,
        path: &Path,
        mut find_refunds: impl FnMut(&Payment) -> Vec<Refund>,
    ) -> Result<BTreeMap<AssetId, AssetTotals>, StorageError> {
        let mut all_totals = BTreeMap::<_, AssetTotals>::new();
        self.visit_records::<H, StorageError>(
            path,
            |PaymentRecord { payment, outcome, accepted_reference, mut refunds }| {
                let totals = all_totals.entry(payment.transfer.asset).or_default();
                let is_fulfilled = !matches!(outcome, Outcome::Parked(_)) || accepted_reference.is_some();
                (if is_fulfilled { &mut totals.fulfilled } else { &mut totals.parked })
                    .add_amount(payment.transfer.amount)?;
                let fetched_refunds = find_refunds(&payment);
                refunds.retain(|stored| fetched_refunds.iter().all(|fetched| fetched.id != stored.id));
                match sum_confirmed_refunds(&[refunds, fetched_refunds].concat()) {
                    Amount(0) => Ok(()),
                    amount => totals.refunded.add_amount(amount),
                }
            },
        )?;
        Ok(all_totals)
    }
}

/// Deletes the records of the application `H` at `path` whose blocks precede `before_ms`, and returns their number. It keeps
/// parked payments that are neither accepted nor fully refunded, those of sales that await their settlement, and those that a [`crate::Webhook`] has yet to deliver. The
/// sequence numbers stay accounted for, and the references of invoices stay used, so nothing can be processed again.
///
/// # Errors
/// Returns [`StorageError`] if `path` is not a writable database of `H`.
pub fn prune_payment_records<H: PaymentHandler>(path: &Path, before_ms: u64) -> Result<usize, StorageError> {
    let database = open_shared_database::<H>(path)?;
    let (mut next_sequence, mut pruned_count) = (Some(0), 0);
    while let Some(first_sequence) = next_sequence {
        let end_sequence = first_sequence + u64::from(PAGE_LENGTH);
        let row_count = commit_shared_write(&database, |transaction| {
            let undelivered_sequence =
                read_webhook_position(transaction)?.filter(|_| Guard::UndeliveredRecord.is_enabled());
            prune_page(
                transaction,
                first_sequence..end_sequence.min(undelivered_sequence.unwrap_or(u64::MAX)),
                before_ms,
            )
        })?;
        pruned_count += row_count;
        let query = "SELECT min(sequence) FROM payments WHERE sequence >= ?";
        next_sequence = database.query_row(query, [end_sequence], |row| row.get(0))?;
        if row_count > 0 && next_sequence.is_some() {
            std::thread::sleep(PRUNING_PAUSE);
        }
    }
    // Rewriting the file would block a running consumer for its whole duration. That consumer reuses the free pages.
    if pruned_count > 0
        && let Ok(_lock) = try_lock_file(path)
    {
        database.execute_batch("VACUUM")?;
    }
    Ok(pruned_count)
}

/// A sequence number, its time, whether it was accepted, and the height and hash of its block.
type PrunedRow = (u64, Option<u64>, bool, u64, [u8; 32]);

/// Deletes the resolved records among `sequences` whose blocks precede `before_ms`, and returns their number.
fn prune_page(database: &Connection, sequences: Range<u64>, before_ms: u64) -> Result<usize, StorageError> {
    // A refund needs the record. An imported invoice has no nonce, and is settled in the system that it came from.
    let unsettled_condition = match has_invoices(database)? {
        true => {
            "sequence IN (SELECT payment_sequence FROM invoices WHERE status IN ('recorded', 'refunding') AND nonce NOT NULL) \
             OR accepted_reference NOT NULL \
             AND accepted_reference IN (SELECT reference FROM invoices WHERE status IN ('recorded', 'refunding'))"
        }
        false => "FALSE",
    };
    // A record without a time precedes `listed_since_ms`.
    let delete = format!(
        "DELETE FROM payments WHERE coalesce(timestamp_ms, (SELECT listed_since_ms - 1 FROM consumer)) < ? \
         AND (parked_reason IS NULL OR accepted_reference IS NOT NULL OR is_fully_refunded) AND NOT ({unsettled_condition}) \
         AND sequence >= ? AND sequence < ? RETURNING sequence, timestamp_ms, accepted_reference IS NOT NULL, height, block_hash"
    );
    let mut statement = database.prepare(&delete)?;
    let rows = statement.query_map([before_ms, sequences.start, sequences.end], |row| row.try_into())?;
    let mut rows: Vec<PrunedRow> = rows.collect::<Result<_, _>>()?;
    rows.sort_unstable();
    for run in rows.chunk_by(|earlier, later| earlier.0 + 1 == later.0) {
        let (first, last) = (run[0].0, run[run.len() - 1].0);
        ranges::insert_pruned(database, &(first..=last))?;
        database
            .prepare_cached("DELETE FROM refunds WHERE payment_sequence BETWEEN ? AND ?")?
            .execute([first, last])?;
    }
    for run in rows.chunk_by(|earlier, later| earlier.3 == later.3) {
        let (sequence, timestamp_ms, _, height, hash) = run[0];
        record_passed_block(database, sequence, BlockId { height: Height(height), hash: Hash(hash) }, timestamp_ms)?;
    }
    delete_old_blocks(database)?;
    add_to_checksum(database, rows.iter().map(|row| 1 + u64::from(row.2)).sum::<u64>().wrapping_neg())?;
    let listed_since_ms = rows.iter().filter_map(|row| row.1).max().map_or(0, |time_ms| time_ms + 1);
    database.execute("UPDATE consumer SET listed_since_ms = max(listed_since_ms, ?)", [listed_since_ms])?;
    Ok(rows.len())
}
