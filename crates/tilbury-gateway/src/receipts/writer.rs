//! The thread that appends finalized blocks to the receipt store.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::Receiver;
use std::time::Instant;

use tilbury_storage::StorageError;
use tilbury_types::{ChainParameters, Height};
use tokio::sync::oneshot;

use crate::chain_tips::ChainTips;
use crate::receipts::fork_check::ForkCheck;
use crate::receipts::local::LocalReceipts;
use crate::receipts::store::{BlockReceipts, ReceiptStore};
use crate::recent_blocks::IndexedBlock;

/// Maximum number of queued commands. A full queue delays finalization, which bounds the blocks in memory.
pub(crate) const WRITER_QUEUE_CAPACITY: usize = 32;

pub(crate) enum WriterCommand {
    Append(Arc<IndexedBlock>),
    /// No block up to this height follows.
    Complete(Height),
    /// Reply once all earlier blocks are durable.
    Flush(oneshot::Sender<()>),
}

/// Executes `commands` until the channel closes, then syncs `store`.
pub(crate) fn run_writer(
    mut store: ReceiptStore,
    fork_check: &ForkCheck,
    commands: Receiver<WriterCommand>,
    tips: &ChainTips,
    local: &LocalReceipts,
    parameters: &ChainParameters,
) -> Result<(), StorageError> {
    let mut last_id = None;
    for command in commands {
        match command {
            WriterCommand::Append(indexed) => {
                let (start_time, block) = (Instant::now(), &indexed.executed);
                fork_check.prepare_append(&store, *last_id.insert(block.get_id()))?;
                store.retain_heights(local.get_first_unarchived_height());
                store.append_block(BlockReceipts {
                    height: block.get_header().height,
                    timestamp_ms: parameters.get_slot_start_ms(block.get_header().slot),
                    receipts: block.get_receipts(),
                    tree: block.get_tree(),
                })?;
                local.has_exceeded_size.fetch_or(store.has_exceeded_size(), Ordering::Relaxed);
                indexed.mark_stored();
                local.recent.prune_blocks();
                while local.find_excess_source().is_some_and(|source| source.is_source_of(&store)) {
                    store.remove_oldest_segment()?;
                }
                while local.find_source_above_budget().is_some_and(|source| source.is_source_of(&store))
                    && store.remove_archived_segment()?
                {}
                metrics::histogram!("tilbury_gateway_store_block_seconds").record(start_time.elapsed());
            }
            WriterCommand::Complete(height) => tips.stored_height.send_modify(|stored| *stored = height.max(*stored)),
            WriterCommand::Flush(reply) => {
                store.sync()?;
                // The requester may have stopped waiting.
                let _ = reply.send(());
            }
        }
    }
    store.sync()?;
    // With this ID, the next start need not read the last segment.
    let last_id = last_id.filter(|id| store.get_last_block().is_some_and(|(height, _)| height == id.height));
    last_id.map_or(Ok(()), |id| fork_check.record_block(id))
}
