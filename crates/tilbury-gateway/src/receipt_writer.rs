//! The thread that appends finalized blocks to the receipt store.

use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Instant;

use tilbury_storage::StorageError;
use tilbury_types::{ChainParameters, Height};
use tokio::sync::oneshot;

use crate::chain_tips::ChainTips;
use crate::receipt_store::{BlockReceipts, ReceiptStore};
use crate::recent_blocks::{IndexedBlock, RecentBlocks};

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
    commands: Receiver<WriterCommand>,
    tips: &ChainTips,
    recent_blocks: &RecentBlocks,
    parameters: &ChainParameters,
) -> Result<(), StorageError> {
    for command in commands {
        match command {
            WriterCommand::Append(indexed) => {
                let (start_time, block) = (Instant::now(), &indexed.executed);
                store.append_block(BlockReceipts {
                    height: block.header.height,
                    timestamp_ms: parameters.get_slot_start_ms(block.header.slot),
                    receipts: &block.receipts,
                    tree: &block.receipt_tree,
                })?;
                indexed.mark_stored();
                recent_blocks.prune_blocks();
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
    store.sync()
}
