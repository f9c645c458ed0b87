//! Brings the journal's copy of the sender's receipts up to date, as far as a run depends on it.

use std::ops::RangeInclusive;

use tilbury_client::StorageError;
use tilbury_types::{KeyedReceiptId, MAX_KEY_LIFETIME_S};

use crate::chain::{Audit, Chain, ReceiptPage};
use crate::error::PayError;
use crate::journal::Journal;
use crate::sender::Sender;

/// Number of fetched receipts after which they are committed, so that an interrupted run resumes.
const MAX_UNCOMMITTED_RECEIPT_COUNT: usize = 65_536;
/// Ratio of the lengths of consecutive requests in the search for an account's first key.
const PAGE_GROWTH_FACTOR: u64 = 8;
/// Time for which a run waits for a final block after a limit that its local clock has passed.
const EXPIRY_PROOF_TIMEOUT_MS: u64 = 10_000;

/// The name under which a journal keeps the confirmation that those of the earlier chain are complete.
const FORMER_JOURNALS_NAME: &str = "tilbury:former-journals";

/// The state of the chain with which a journal is reconciled.
pub(crate) struct History {
    pub(crate) audit: Audit,
    /// The time of the local clock at which the receipts were last current.
    pub(crate) update_time_ms: u64,
    /// The time by which the local clock is proven to be behind.
    pub(crate) clock_lag_ms: u64,
    /// The sequence number after the last receipt that the gateways have shown to exist.
    pub(crate) next_sequence: u64,
    /// The pruned receipts that the journal lacks and that can stop a batch, from the first to the last.
    gap: Option<RangeInclusive<u64>>,
    /// Whether [`Self::complete_journal`] has requested every receipt.
    is_complete: bool,
}

impl History {
    /// Proves the sender's account, and fetches no receipt. `is_settled` is as in [`Chain::fetch_audit`].
    pub(crate) async fn fetch_audit(chain: &mut impl Chain, is_settled: bool) -> Result<Self, PayError> {
        let update_time_ms = chain.get_time_ms();
        let audit = chain.fetch_audit(is_settled).await?;
        let (clock_lag_ms, next_sequence) =
            (audit.timestamp_ms.saturating_sub(chain.get_time_ms()), audit.record.outgoing_sequence + 1);
        Ok(Self { audit, update_time_ms, clock_lag_ms, next_sequence, gap: None, is_complete: false })
    }

    /// Proves the sender's present account. If the local clock has passed `limit_ms`, the last time at which an order can
    /// execute, the audit follows that time too, and so counts every receipt of the order.
    pub(crate) async fn fetch_settled_audit(chain: &mut impl Chain, limit_ms: Option<u64>) -> Result<Self, PayError> {
        let end_time_ms = chain.get_time_ms() + EXPIRY_PROOF_TIMEOUT_MS;
        loop {
            let history = Self::fetch_audit(chain, true).await?;
            let undecided_times_ms = history.audit.timestamp_ms..=chain.get_time_ms() + history.clock_lag_ms + 999;
            match limit_ms.filter(|limit_ms| undecided_times_ms.contains(limit_ms)) {
                None => return Ok(history),
                Some(limit_ms) if chain.get_time_ms() > end_time_ms => return Err(PayError::UnprovenExpiry(limit_ms)),
                Some(_) => {}
            }
        }
    }

    /// Returns `error`, unless it says that a time limit has passed which the audit does not follow.
    pub(crate) fn verify_expiry(&self, error: PayError, limit_ms: Option<u64>) -> PayError {
        let is_unproven = |limit_ms: &u64| error.is_expiry() && self.audit.timestamp_ms <= *limit_ms;
        limit_ms.filter(is_unproven).map_or(error, PayError::UnprovenExpiry)
    }

    /// Stores the receipts from `first_sequence` on that `journal` lacks, and returns those that are pruned.
    pub(crate) async fn fetch_receipts(
        &mut self,
        chain: &mut impl Chain,
        journal: &Journal,
        first_sequence: u64,
    ) -> Result<Vec<RangeInclusive<u64>>, PayError> {
        let (counter, mut pruned_ranges) = (self.audit.record.outgoing_sequence, Vec::new());
        fetch_missing_receipts(chain, journal, first_sequence.max(1)..=counter, &mut pruned_ranges).await?;
        // An audit does not count the receipts of its own block, of which a run that has just ended is one.
        let missing_ranges = journal.list_missing_ranges(counter + 1..=self.find_unused_sequence(journal)?)?;
        let next_sequence = missing_ranges.first().map_or(counter + 1, |range| *range.start());
        self.next_sequence = fetch_range(chain, journal, next_sequence, None, &mut pruned_ranges).await?;
        Ok(pruned_ranges)
    }

    /// Stores the retained receipts before the account's first key. An earlier release can have sent them for any batch.
    pub(crate) async fn fetch_old_receipts(&self, chain: &mut impl Chain, journal: &Journal) -> Result<(), PayError> {
        let (counter, mut next_sequence, mut page_length) = (self.audit.record.outgoing_sequence, 1, 1u64);
        loop {
            let upgrade_sequence = journal.find_upgrade_sequence()?;
            let last_sequence = upgrade_sequence.map_or(counter, |sequence| counter.min(sequence - 1));
            let Some(range) = journal.list_missing_ranges(next_sequence..=last_sequence)?.into_iter().next() else {
                if upgrade_sequence.is_none_or(|sequence| sequence > counter + 1) {
                    fetch_range(chain, journal, counter + 1, None, &mut Vec::new()).await?;
                }
                return Ok(());
            };
            // Most accounts start with a key, so the first pages are short.
            let page_end = (*range.end()).min(range.start().saturating_add(page_length - 1));
            next_sequence = match chain.fetch_receipts(*range.start(), Some(page_end)).await? {
                ReceiptPage::Pruned { first_retained_sequence } => first_retained_sequence.max(range.start() + 1),
                ReceiptPage::Receipts(page) => {
                    journal.insert_receipts(&page)?;
                    let last = &page.last().ok_or(PayError::WithheldReceipt(*range.start()))?.receipt;
                    // If it is a leg of an instruction with a key, the last two legs prove that.
                    let KeyedReceiptId { leg_count, leg_index, .. } = KeyedReceiptId::from_id(&last.id);
                    let end_sequence = last.outgoing_sequence + u64::from(leg_count.saturating_sub(leg_index));
                    if (last.outgoing_sequence + 2..=counter + 1).contains(&end_sequence) {
                        let last_legs = end_sequence - 2..=end_sequence - 1;
                        fetch_missing_receipts(chain, journal, last_legs, &mut Vec::new()).await?;
                    }
                    page_length = page_length.saturating_mul(PAGE_GROWTH_FACTOR);
                    last.outgoing_sequence + 1
                }
            };
        }
    }

    /// Stores every receipt that `journal` lacks, and sets [`Self::gap`].
    pub(crate) async fn complete_journal(&mut self, chain: &mut impl Chain, journal: &Journal) -> Result<(), PayError> {
        let ((complete_sequence, accepted_sequence), known_ranges) = journal.run_transaction(|| {
            Ok::<_, StorageError>((journal.read_history_bounds()?, journal.list_pruned_ranges()?))
        })?;
        // Another gateway can have retained them.
        let mut pruned_ranges = Vec::new();
        for range in &known_ranges {
            fetch_missing_receipts(chain, journal, range.clone(), &mut pruned_ranges).await?;
        }
        pruned_ranges.extend(self.fetch_receipts(chain, journal, complete_sequence + 1).await?);
        let gaps = pruned_ranges.iter().filter(|range| *range.end() > accepted_sequence);
        let bounds = gaps.clone().map(|range| *range.start()).min().zip(gaps.map(|range| *range.end()).max());
        (self.gap, self.is_complete) = (bounds.map(|(first, last)| first..=last), true);
        let counter = self.audit.record.outgoing_sequence;
        Ok(journal.run_transaction(|| {
            journal.replace_pruned_ranges(&known_ranges, &pruned_ranges)?;
            journal.raise_complete_sequence(counter)
        })?)
    }

    /// Fails if the completed journal lacks receipts that can belong to the batch `name`, which did not execute before
    /// `start_time_ms`. With the user's confirmation, the journal keeps that for this batch instead.
    pub(crate) fn check_gap(&self, sender: &Sender, name: &str, start_time_ms: u64) -> Result<(), PayError> {
        let Sender { journal, config, .. } = sender;
        let key_start_s = config.deadline_s.map_or(0, |deadline_s| deadline_s.saturating_sub(MAX_KEY_LIFETIME_S));
        let start_time_ms = start_time_ms.max(u64::from(key_start_s) * 1000);
        let follows_export = self.is_complete && config.export_time_ms.is_some_and(|time_ms| time_ms > start_time_ms);
        let former_journals =
            Vec::from_iter(journal.other_journals.iter().filter(|it| it.chain_id != journal.chain_id));
        let (name, last_sequence, error) = match self.gap.clone().map(RangeInclusive::into_inner) {
            Some((first_sequence, last_sequence)) => {
                (name, last_sequence, PayError::HistoryGap { first_sequence, last_sequence })
            }
            None if !follows_export => return Ok(()),
            None if former_journals.is_empty() => (name, 0, PayError::ExportedHistory),
            // An export keeps no sequence numbers, so nothing shows whether these journals have the account's last receipt.
            None => {
                let find_sequence = |it: &&Journal| it.find_last_receipt().map(|last| last.map_or(0, |it| it.sequence));
                let sequences = former_journals.iter().map(find_sequence).collect::<Result<Vec<_>, _>>()?;
                (FORMER_JOURNALS_NAME, 0, PayError::UnconfirmedFormerJournal(sequences.into_iter().max().unwrap_or(0)))
            }
        };
        if config.accepts_history_gap {
            return Ok(journal.accept_gap(name, last_sequence, self.audit.timestamp_ms)?);
        }
        if journal.is_gap_harmless(name, last_sequence, start_time_ms)? { Ok(()) } else { Err(error) }
    }

    /// Returns the lowest sequence number that a new transaction can get. A gateway can lag behind `journal`.
    pub(crate) fn find_unused_sequence(&self, journal: &Journal) -> Result<u64, StorageError> {
        Ok(journal.find_last_receipt()?.map_or(0, |receipt| receipt.sequence + 1).max(self.next_sequence))
    }

    /// Returns whether the account has used a key among the receipts that were read, after which the ledger executes no
    /// transaction of an earlier release's payer.
    pub(crate) fn is_upgraded(&self, journal: &Journal) -> Result<bool, StorageError> {
        Ok(journal.find_upgrade_sequence()?.is_some_and(|sequence| sequence < self.next_sequence))
    }
}

/// As [`fetch_range`], for those of the counted receipts in `range` that `journal` lacks.
async fn fetch_missing_receipts(
    chain: &mut impl Chain,
    journal: &Journal,
    range: RangeInclusive<u64>,
    pruned_ranges: &mut Vec<RangeInclusive<u64>>,
) -> Result<(), PayError> {
    for missing_range in journal.list_missing_ranges(range)? {
        fetch_range(chain, journal, *missing_range.start(), Some(*missing_range.end()), pruned_ranges).await?;
    }
    Ok(())
}

/// Stores the receipts from `next_sequence` to `last_sequence`, or to the last final one, and appends those that are
/// unavailable to `pruned_ranges`. Returns the sequence number after the last receipt that is known to exist.
async fn fetch_range(
    chain: &mut impl Chain,
    journal: &Journal,
    mut next_sequence: u64,
    last_sequence: Option<u64>,
    pruned_ranges: &mut Vec<RangeInclusive<u64>>,
) -> Result<u64, PayError> {
    let mut receipts = Vec::new();
    let result = loop {
        if last_sequence.is_some_and(|last_sequence| next_sequence > last_sequence) {
            break Ok(next_sequence);
        }
        match (chain.fetch_receipts(next_sequence, last_sequence).await, last_sequence) {
            (Err(error), _) => break Err(error.into()),
            (Ok(ReceiptPage::Receipts(page)), _) if !page.is_empty() => {
                next_sequence += page.len() as u64;
                receipts.extend(page);
                if receipts.len() >= MAX_UNCOMMITTED_RECEIPT_COUNT {
                    journal.insert_receipts(&std::mem::take(&mut receipts))?;
                }
            }
            // Pruning is a claim, which is believed only of receipts that an audit has counted.
            (Ok(_), None) => break Ok(next_sequence),
            (Ok(ReceiptPage::Receipts(_)), Some(_)) => break Err(PayError::WithheldReceipt(next_sequence)),
            (Ok(ReceiptPage::Pruned { first_retained_sequence }), Some(last_sequence)) => {
                let last_pruned_sequence =
                    first_retained_sequence.saturating_sub(1).clamp(next_sequence, last_sequence);
                pruned_ranges.push(next_sequence..=last_pruned_sequence);
                next_sequence = last_pruned_sequence + 1;
            }
        }
    };
    journal.insert_receipts(&receipts).and(result)
}
