//! What a node tells its gateway.

use std::sync::Arc;

use tilbury_ledger::ExecutedBlock;
use tilbury_types::FinalityProof;
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;

use crate::NodeError;

/// What a node tells its gateway, in order, over a bounded channel. A full channel blocks finalization.
pub enum ChainEvent {
    /// A block that may never become final was executed. Blocks from sync or replay skip this event.
    Executed(Arc<ExecutedBlock>),
    /// A commit certificate for an executed block. Its executed ancestors are committed too.
    Committed(Arc<FinalityProof>),
    /// Blocks are final, and their headers and terms are readable in the [`crate::ChainStores`].
    Finalized {
        /// The blocks in ascending order. A restart repeats those since the last snapshot, and heights jump after
        /// snapshot sync.
        blocks: Vec<Arc<ExecutedBlock>>,
        /// The proof of the last block. It is absent for some of the blocks that a restart repeats.
        proof: Option<Arc<FinalityProof>>,
    },
    /// Reply once everything derived from earlier events is on disk. The node may then stop repeating those blocks.
    Flush(oneshot::Sender<()>),
}

/// The channel to the gateway. On a node without one, it drops every event.
#[derive(Clone)]
pub(crate) struct EventSender {
    pub(crate) events: Option<mpsc::Sender<ChainEvent>>,
    pub(crate) stop_token: CancellationToken,
}

impl EventSender {
    /// Waits while the gateway's queue is full. A gateway that has ended stops the node.
    pub(crate) async fn send_event(&self, event: ChainEvent) -> Result<(), NodeError> {
        let Some(events) = &self.events else { return Ok(()) };
        events.send(event).await.map_err(|_| {
            self.stop_token.cancel();
            NodeError::Stopped
        })
    }

    /// Waits until everything that the gateway has derived from earlier events is on disk.
    pub(crate) async fn flush_gateway(&self) -> Result<(), NodeError> {
        if self.events.is_none() {
            return Ok(());
        }
        let (reply, flushed) = oneshot::channel();
        self.send_event(ChainEvent::Flush(reply)).await?;
        flushed.await.map_err(|_| NodeError::Stopped)
    }
}
