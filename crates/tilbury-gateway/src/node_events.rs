//! A gateway's push thread: it passes the node's events to the dispatcher, and then to the receipt writer.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{SendError, SyncSender};

use tilbury_node::ChainEvent;
use tokio::sync::mpsc;

use crate::push::Dispatcher;
use crate::receipts::writer::WriterCommand;
use crate::recent_blocks::IndexedBlock;

/// Handles `events` until the channel closes, the writer fails, or a flush finds `is_stopping` set.
pub(crate) fn consume_events(
    mut events: mpsc::Receiver<ChainEvent>,
    mut dispatcher: Dispatcher,
    writer: &SyncSender<WriterCommand>,
    is_stopping: &AtomicBool,
) {
    while let Some(event) = events.blocking_recv() {
        let is_last = matches!(event, ChainEvent::Flush(_)) && is_stopping.load(Ordering::Relaxed);
        if handle_event(event, &mut dispatcher, writer).is_err() || is_last {
            return;
        }
    }
}

fn handle_event(
    event: ChainEvent,
    dispatcher: &mut Dispatcher,
    writer: &SyncSender<WriterCommand>,
) -> Result<(), SendError<WriterCommand>> {
    match event {
        ChainEvent::Executed(block) => dispatcher.prepare_block(IndexedBlock::new(block)),
        ChainEvent::Committed(proof) => dispatcher.publish_commit(proof),
        ChainEvent::Finalized { blocks, proof } => {
            let proven_height = proof.as_ref().map(|proof| proof.get_proven_header().height);
            let blocks = dispatcher.publish_finalized(blocks.into_iter().map(|block| IndexedBlock::new(block)), proof);
            blocks.into_iter().try_for_each(|block| writer.send(WriterCommand::Append(block)))?;
            proven_height.into_iter().try_for_each(|height| writer.send(WriterCommand::Complete(height)))?;
        }
        ChainEvent::Flush(reply) => writer.send(WriterCommand::Flush(reply))?,
    }
    Ok(())
}
