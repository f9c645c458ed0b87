//! What a node and the gateway in its process provide to each other.

use std::sync::Arc;

use tilbury_storage::StorageError;
use tilbury_types::Height;
use tokio::sync::mpsc;

use crate::ChainEvent;

/// What a gateway needs from its node.
pub struct GatewayRole {
    /// The gateway must start to consume these without waiting for the node to catch up.
    pub events: mpsc::Sender<ChainEvent>,
    /// Age up to which it retains or uploads receipts. The node prefers blocks to a snapshot within that age.
    pub receipt_retention_ms: u64,
    /// The first height after its stored receipts, unless its store is new. The node repeats the blocks from there.
    pub next_receipt_height: Option<Height>,
    /// Whether it uploads blocks to an archive. The node then keeps all, until it raises [`crate::ChainStores::first_unarchived_height`].
    pub uploads_blocks: bool,
    /// Serves its receipts to peer gateways.
    pub export_receipts: ReceiptExport,
    /// A condition of the admin API's `/ready`.
    pub is_serving: GatewayCheck,
    /// Answers the admin API's list of terminals.
    pub list_terminals: crate::TerminalExport,
}

/// Returns whether the gateway answers clients while its node is caught up at the given finalized height.
pub type GatewayCheck = Arc<dyn Fn(Height) -> bool + Send + Sync>;

/// Returns the encoded page of receipts from the given height and index in that block. It may block on the disk.
pub type ReceiptExport = Arc<dyn Fn(Height, u32) -> Result<Vec<u8>, StorageError> + Send + Sync>;
