//! Fills a gap that no other gateway can fill, by executing its blocks.

use std::time::Duration;

use tilbury_api::{ExportedBlock, HeightRange};
use tilbury_node::BlockReplayer;
use tilbury_storage::StorageError;
use tokio::time::Instant;

use super::{ImportError, MIN_TURN_DURATION, RETRY_INTERVAL, ReceiptImporter};
use crate::receipts::imported_stores::ImportLimit;

/// Maximum delay after a replay that has failed for a local reason. Each attempt can load a whole state.
const MAX_FAILURE_DELAY: Duration = Duration::from_secs(3600);
/// Time after which a holder that keeps sending one block is left for another.
const BLOCK_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct ReplaySchedule {
    /// The latest failure, and the delay after it.
    failure: Option<(Instant, Duration)>,
}

impl ReceiptImporter {
    /// Keeps the states from which `ranges` can be replayed, and frees the second ledger once no range is left.
    pub(super) fn retain_replay_bases(&mut self, ranges: &[HeightRange]) {
        let Some(replayer) = &mut self.replayer else { return };
        if ranges.is_empty() {
            replayer.release_ledger();
        }
        for range in ranges {
            // A replay of that range reports the same error.
            let _ = replayer.retain_base(&(range.first_height..=range.last_height));
        }
    }

    /// Replays a part of the oldest of `ranges` that has a base and a holder. Returns whether that executed any block.
    pub(super) async fn replay_next_range(
        &mut self,
        ranges: &[HeightRange],
        schedule: &mut ReplaySchedule,
    ) -> Result<bool, StorageError> {
        let is_due = schedule.failure.is_none_or(|(time, delay)| time.elapsed() >= delay);
        let Some(mut replayer) = self.replayer.take_if(|_| is_due) else { return Ok(false) };
        // Holders prune the oldest blocks first, and one ledger can continue from a lower range to a higher one.
        let mut ranges = ranges.to_vec();
        ranges.sort_by_key(|range| range.first_height);
        let mut result = Ok(false);
        for range in ranges {
            result = self.replay_range(&mut replayer, range).await;
            if !matches!(result, Ok(false)) {
                break;
            }
        }
        let replayer = self.replayer.insert(replayer);
        self.stores.sync_stores()?;
        match result {
            Ok(has_executed) => Ok(has_executed),
            Err(ImportError::Storage(error)) => Err(error),
            Err(error) => {
                tracing::warn!(%error, "cannot execute the skipped blocks");
                replayer.release_ledger();
                let delay = schedule.failure.map_or(RETRY_INTERVAL, |(_, delay)| MAX_FAILURE_DELAY.min(2 * delay));
                schedule.failure = Some((Instant::now(), delay));
                Ok(false)
            }
        }
    }

    /// Executes blocks for one turn, after which the sources are asked again. Returns whether it has executed any.
    async fn replay_range(&mut self, replayer: &mut BlockReplayer, range: HeightRange) -> Result<bool, ImportError> {
        if self.local.find_excess_source().is_some() {
            return Err(ImportLimit::Size.into());
        }
        if !replayer.prepare_ledger(&(range.first_height..=range.last_height)).await? {
            return Ok(false);
        }
        let (end_time, mut has_executed) = (Instant::now() + MIN_TURN_DURATION, false);
        while Instant::now() < end_time {
            let result = tokio::time::timeout(BLOCK_TIMEOUT, replayer.execute_next_block()).await;
            let Some(executed) = result.unwrap_or(Ok(None))? else { break };
            let height = executed.id.height;
            has_executed = true;
            if height >= range.first_height {
                let receipts = Vec::from_iter(executed.receipts.iter().cloned());
                self.store_block(&ExportedBlock { height, receipt_count: receipts.len() as u32, receipts })?;
                self.wait_for_pruning().await?;
            }
            if height == range.last_height {
                break;
            }
        }
        Ok(has_executed)
    }
}
