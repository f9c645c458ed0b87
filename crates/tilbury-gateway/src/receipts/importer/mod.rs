//! The task that fills the gaps of the local receipts from other gateways or by a replay, and prunes what it has imported.
//!
//! The sources are untrusted: a block is stored only if its receipts hash to the `receipts_root` of this node's header.

mod replay;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tilbury_api::{ExportedBlock, HeightRange};
use tilbury_archive::Coverage;
use tilbury_client::GatewayError;
use tilbury_node::{BlockReplayer, NodeError};
use tilbury_storage::{HistoryStore, StorageError};
use tilbury_types::merkle::MerkleTree;
use tilbury_types::{ChainParameters, Height, Receipt};

use self::replay::ReplaySchedule;
use crate::archive::ArchiveLookups;
use crate::chain_tips::ChainTips;
use crate::receipts::fork_check::ForkCheck;
use crate::receipts::import_sources::{ImportSource, ImportSources, SourceError};
use crate::receipts::imported_stores::{ImportLimit, ImportedStores, MAX_STORE_COUNT};
use crate::receipts::local::{LocalReceipts, find_first_match};
use crate::receipts::store::BlockReceipts;
use crate::searched_heights::compute_first_key_height;

/// Time after which the sources are asked again for blocks that none of them had.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// The time that one source gets before the next is asked. It doubles while it is too short for any block.
const MIN_TURN_DURATION: Duration = Duration::from_secs(10);
const MAX_TURN_DURATION: Duration = Duration::from_secs(1280);
/// A leg has up to two receipts per unit of its weight. The remainder covers the receipts of expired holds and of rewards.
const MAX_BLOCK_RECEIPT_COUNT: u32 = 3 * tilbury_types::MAX_BLOCK_LIMIT;

#[derive(Debug, thiserror::Error)]
enum ImportError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Source(#[from] SourceError),
    #[error("the receipts of block {0} do not match its header")]
    InvalidBlock(Height),
    #[error("this gateway lacks header {0}")]
    MissingHeader(Height),
    #[error(transparent)]
    Limit(#[from] ImportLimit),
    #[error(transparent)]
    Replay(#[from] NodeError),
}

/// The sources take turns, so that a slow or faulty one cannot keep the others from being asked.
struct Turns {
    first_index: usize,
    duration: Duration,
}

pub(crate) struct ReceiptImporter {
    pub(crate) archive: Option<Arc<ArchiveLookups>>,
    pub(crate) sources: Option<ImportSources>,
    /// It serves the ranges that no source has.
    pub(crate) replayer: Option<BlockReplayer>,
    pub(crate) stores: ImportedStores,
    pub(crate) local: Arc<LocalReceipts>,
    pub(crate) fork_check: Arc<ForkCheck>,
    pub(crate) tips: Arc<ChainTips>,
    pub(crate) history: HistoryStore,
    pub(crate) parameters: ChainParameters,
    /// Age up to which it imports the receipts that the archive lacks. It is at least the retention period.
    pub(crate) catch_up_window_ms: u64,
}

impl ReceiptImporter {
    /// Runs until a local write fails, or a header refutes the stored receipts. It blocks its thread during disk I/O,
    /// and is safe to cancel.
    pub(crate) async fn import_continuously(&mut self) -> Result<std::convert::Infallible, crate::GatewayError> {
        let mut stored_height = self.tips.stored_height.subscribe();
        let (mut previous_ranges, mut turns) = (Vec::new(), Turns { first_index: 0, duration: MIN_TURN_DURATION });
        let mut replay_schedule = ReplaySchedule::default();
        if let Some(archive) = &self.archive {
            // If the archive does not answer, the other gateways are the only source.
            let _ = archive.wait_for_catalog(&[]).await;
        }
        loop {
            let height = stored_height.borrow_and_update().0;
            self.fork_check.compare_headers(&self.history)?;
            self.prune_stores()?;
            let (sources, ranges) = (self.sources.clone(), self.list_required_ranges()?);
            let required_count: u64 = ranges.iter().map(|range| range.last_height.0 - range.first_height.0 + 1).sum();
            metrics::gauge!("tilbury_gateway_missing_receipt_blocks").set(required_count as f64);
            self.retain_replay_bases(&ranges);
            let Some(sources) = sources.filter(|_| !ranges.is_empty()) else {
                self.local.last_unavailable_height.fetch_max(height, Ordering::Relaxed);
                let _ = stored_height.changed().await;
                continue;
            };
            let last_unrequired_height = ranges[ranges.len() - 1].first_height.0 - 1;
            self.local.last_unavailable_height.fetch_max(last_unrequired_height, Ordering::Relaxed);
            let mut due_ranges = Vec::new();
            for range in &ranges {
                due_ranges.extend(self.is_import_due(range, &previous_ranges)?.then_some(*range));
            }
            // A lower header can have arrived between the listing and that check. It then belongs to the range itself.
            let current_ranges = self.list_required_ranges()?;
            let has_grown = |due: &HeightRange| {
                current_ranges.iter().any(|it| it.first_height < due.first_height && due.first_height <= it.last_height)
            };
            due_ranges.retain(|due| !has_grown(due));
            // In descending order each range needs a store, and in ascending order all need one.
            if self.stores.count_stores() + due_ranges.len() > MAX_STORE_COUNT / 4 {
                due_ranges.reverse();
            }
            let sources = sources.select_sources().await;
            if self.import_next_range(&sources, &due_ranges, &mut turns).await?
                || self.replay_next_range(&due_ranges, &mut replay_schedule).await?
            {
                self.local.last_unavailable_height.store(last_unrequired_height, Ordering::Relaxed);
            } else {
                if sources.is_empty() || due_ranges.len() == ranges.len() || ranges == previous_ranges {
                    self.local.last_unavailable_height.fetch_max(height, Ordering::Relaxed);
                }
                let has_new_gap = |stored: &Height| {
                    self.local
                        .list_missing_ranges(*stored)
                        .iter()
                        .any(|it| (height + 1..=stored.0).contains(&it.last_height.0))
                };
                let waiting_range = ranges.iter().find(|range| !due_ranges.contains(range));
                let has_new_headers =
                    || waiting_range.is_some_and(|range| self.is_import_due(range, &[]).unwrap_or(true));
                let change = async {
                    while stored_height.changed().await.is_ok() {
                        let stored = *stored_height.borrow();
                        if has_new_gap(&stored) || has_new_headers() {
                            break;
                        }
                    }
                };
                // Only a start that is unchanged for all of `RETRY_INTERVAL` shows that a header download has stopped.
                if tokio::time::timeout(RETRY_INTERVAL, change).await.is_err() {
                    previous_ranges = ranges;
                }
            }
        }
    }

    /// Headers arrive newest first and a store grows only upwards, so each page of headers would start another store.
    /// A range that starts at missing headers therefore waits until their download has stopped, which it has if
    /// `previous_ranges` has the same start. Such ranges leave half of the stores to the others.
    fn is_import_due(&self, range: &HeightRange, previous_ranges: &[HeightRange]) -> Result<bool, StorageError> {
        let has_lower_header = self.history.read_header(range.first_height.previous().unwrap_or_default())?.is_some();
        let is_unchanged = previous_ranges.iter().any(|previous| previous.first_height == range.first_height);
        Ok(has_lower_header || (is_unchanged && self.stores.count_stores() < MAX_STORE_COUNT / 2))
    }

    fn get_finalized_time_ms(&self) -> u64 {
        self.parameters.get_slot_start_ms(self.tips.get_finalized_tip().header.slot)
    }

    fn prune_stores(&mut self) -> Result<(), StorageError> {
        self.stores.prune_stores(self.get_finalized_time_ms())
    }

    fn get_retention_ms(&self) -> u64 {
        self.stores.retention.max_age_ms.unwrap_or(u64::MAX)
    }

    /// Returns the end of `range` whose blocks have headers and an age of at most `max_age_ms`.
    fn find_recent_part(&self, range: HeightRange, max_age_ms: u64) -> Result<Option<HeightRange>, StorageError> {
        let oldest_time_ms = self.get_finalized_time_ms().saturating_sub(max_age_ms);
        let is_recent = |height| -> Result<bool, StorageError> {
            let header = self.history.read_header(Height(height))?;
            Ok(header.is_some_and(|header| self.parameters.get_slot_start_ms(header.slot) >= oldest_time_ms))
        };
        if !is_recent(range.last_height.0)? {
            return Ok(None);
        }
        let first_height = Height(find_first_match(range.first_height.0..range.last_height.0, is_recent)?);
        Ok(Some(HeightRange { first_height, ..range }))
    }

    /// Returns the missing heights that are within the retention period, or unarchived and within `catch_up_window_ms`, newest
    /// first. Archived ones count only while their idempotency keys can be in force, because no payer may depend on the archive.
    fn list_required_ranges(&self) -> Result<Vec<HeightRange>, StorageError> {
        let (stored_height, mut ranges) = (*self.tips.stored_height.borrow(), Vec::new());
        let catalog = self.archive.as_ref().map(|archive| archive.get_catalog()).unwrap_or_default();
        let missing_ranges = self.local.list_missing_ranges(stored_height);
        // The margin keeps the receipts that the budget has deleted from being imported again.
        let first_key_height = match 2 * self.local.sum_log_sizes() < self.local.budget.measure_log_budget() {
            true => compute_first_key_height(&self.parameters, stored_height),
            false => Height(u64::MAX),
        };
        let list_parts = |range| list_required_parts(range, &catalog.listed, first_key_height);
        for range in missing_ranges.into_iter().flat_map(list_parts).rev() {
            let retained = self.find_recent_part(range, self.get_retention_ms())?;
            ranges.extend(retained);
            // During an outage of the archive, every height would count as unarchived, and fill the disk.
            if self.catch_up_window_ms > self.get_retention_ms() && catalog.is_listing_successful() {
                let last_height = retained.map_or(range.last_height, |it| Height(it.first_height.0 - 1));
                for gap in catalog.listed.list_gaps(HeightRange { last_height, ..range }).into_iter().rev() {
                    ranges.extend(self.find_recent_part(gap, self.catch_up_window_ms)?);
                }
            }
        }
        Ok(ranges)
    }

    /// Imports from the first source that has a part of one of `ranges`. Returns whether that stored any block. It
    /// passes the blocks that a source cannot read only if no source has served any.
    async fn import_next_range(
        &mut self,
        sources: &[ImportSource],
        ranges: &[HeightRange],
        turns: &mut Turns,
    ) -> Result<bool, StorageError> {
        let (mut sources, duration) = (Vec::from_iter(sources), turns.duration);
        let first_index = turns.first_index % sources.len().max(1);
        sources.rotate_left(first_index);
        turns.first_index = first_index + 1;
        let mut attempts = VecDeque::from_iter(itertools::iproduct!(ranges, sources, [false]));
        while let Some((range, source, is_damaged)) = attempts.pop_front() {
            let (mut start_height, mut next_height) = (range.first_height, range.first_height);
            let import = async {
                if is_damaged {
                    start_height = skip_damaged_blocks(source, range).await;
                    next_height = start_height;
                }
                self.import_range(source, &mut next_height, range.last_height).await
            };
            let result = tokio::time::timeout(duration, import).await.unwrap_or_else(|_| {
                turns.duration = MAX_TURN_DURATION.min(2 * duration);
                if next_height > start_height {
                    Ok(())
                } else {
                    Err(SourceError::from(GatewayError::Timeout(duration)).into())
                }
            });
            match result {
                Ok(()) | Err(ImportError::Limit(ImportLimit::Size)) => {}
                Err(ImportError::Storage(error)) => return Err(error),
                Err(error) => {
                    tracing::warn!(%source, %error, height = next_height.0, "cannot import receipts");
                    if !is_damaged && matches!(&error, ImportError::Source(cause) if cause.is_read_failure()) {
                        attempts.push_back((range, source, true));
                    }
                }
            }
            if next_height > start_height {
                turns.duration = MIN_TURN_DURATION;
                self.stores.sync_stores()?;
                tracing::info!(%source, last_height = next_height.0 - 1, "imported receipts");
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Imports the blocks that `source` has from `next_height` to `last_height`, and advances `next_height` past them.
    async fn import_range(
        &mut self,
        source: &ImportSource,
        next_height: &mut Height,
        last_height: Height,
    ) -> Result<(), ImportError> {
        let mut incomplete_block: Option<ExportedBlock> = None;
        if self.local.find_excess_source().is_some() {
            return Err(ImportLimit::Size.into());
        }
        while *next_height <= last_height {
            self.stores.choose_store(*next_height)?;
            let (height, index) =
                incomplete_block.as_ref().map_or((*next_height, 0), |it| (it.height, it.receipts.len()));
            let page = source.fetch_page(height, index).await?;
            if page.first().is_none_or(|part| part.receipts.is_empty() && part.receipt_count > 0) {
                return Ok(());
            }
            for part in page {
                if part.height > last_height {
                    return Ok(());
                }
                let block = match incomplete_block.take() {
                    None if part.height >= *next_height && part.receipt_count <= MAX_BLOCK_RECEIPT_COUNT => part,
                    Some(mut block) if (block.height, block.receipt_count) == (part.height, part.receipt_count) => {
                        block.receipts.extend(part.receipts);
                        block
                    }
                    _ => return Err(ImportError::InvalidBlock(part.height)),
                };
                if block.receipts.len() < block.receipt_count as usize {
                    incomplete_block = Some(block);
                } else {
                    self.store_block(&block)?;
                    *next_height = block.height.next();
                }
            }
            self.wait_for_pruning().await?;
        }
        Ok(())
    }

    /// Prunes until the logs fit their limit. The executed store deletes its part when it gets the next block.
    async fn wait_for_pruning(&mut self) -> Result<(), StorageError> {
        let mut stored_height = self.tips.stored_height.subscribe();
        self.prune_stores()?;
        while self.local.find_excess_source().is_some() {
            let _ = stored_height.changed().await;
            self.prune_stores()?;
        }
        Ok(())
    }

    fn store_block(&mut self, ExportedBlock { height, receipts, .. }: &ExportedBlock) -> Result<(), ImportError> {
        let tree = MerkleTree::new(receipts.iter().map(Receipt::compute_leaf).collect());
        let header = self.history.read_header(*height)?.ok_or(ImportError::MissingHeader(*height))?;
        if header.receipts_root != tree.compute_root() {
            return Err(ImportError::InvalidBlock(*height));
        }
        let (number, timestamp_ms) =
            (self.stores.choose_store(*height)?, self.parameters.get_slot_start_ms(header.slot));
        self.stores.append_block(number, BlockReceipts { height: *height, timestamp_ms, receipts, tree: &tree })?;
        let age_ms = self.get_finalized_time_ms().saturating_sub(timestamp_ms);
        if age_ms > self.get_retention_ms() && self.catch_up_window_ms > self.get_retention_ms() {
            // The block must outlast the pruning until the uploader's next round.
            self.local.first_unarchived_height.fetch_min(height.0, Ordering::Relaxed);
        }
        metrics::counter!("tilbury_gateway_imported_blocks_total").increment(1);
        Ok(())
    }
}

/// Returns the height at which `source` can read again, given that it cannot read the start of `range`.
async fn skip_damaged_blocks(source: &ImportSource, range: &HeightRange) -> Height {
    let (mut damaged_height, mut end_height, mut step) = (range.first_height.0, range.last_height.0 + 1, 1);
    // The steps double until a request succeeds, and then bisect.
    while damaged_height + 1 < end_height {
        let height = (damaged_height + step).min(damaged_height.midpoint(end_height));
        match source.fetch_page(Height(height), 0).await {
            Err(error) if error.is_read_failure() => (damaged_height, step) = (height, 2 * step),
            _ => end_height = height,
        }
    }
    Height(end_height)
}

/// Returns the parts of `range` that are not `archived`, or not below `first_key_height`, in ascending order.
fn list_required_parts(range: HeightRange, archived: &Coverage, first_key_height: Height) -> Vec<HeightRange> {
    let new_part = HeightRange { first_height: range.first_height.max(first_key_height), ..range };
    let old_part = HeightRange { last_height: range.last_height.min(Height(new_part.first_height.0 - 1)), ..range };
    let mut parts = archived.list_gaps(old_part);
    parts.extend((new_part.first_height <= new_part.last_height).then_some(new_part));
    parts
}

#[cfg(test)]
mod tests {
    use tilbury_archive::Span;

    use super::*;

    #[test]
    fn archived_receipts_are_imported_only_while_their_keys_can_be_in_force() {
        let archived = Coverage::from_iter([Span { level: 0, number: 1 }]);
        let list_parts = |range: &str, first_key_height| {
            let parts = list_required_parts(range.parse().unwrap(), &archived, Height(first_key_height));
            itertools::join(parts, " ")
        };
        assert_eq!(list_parts("1-140", 100), "1-64 100-140");
        assert_eq!(list_parts("1-140", u64::MAX), "1-64 129-140");
        assert_eq!(list_parts("70-140", 0), "70-140");
    }
}
