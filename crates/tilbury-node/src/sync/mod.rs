//! Connects [`tilbury_sync`] to a node's files, configuration and network.

mod driver;
mod join;
mod peer_blocks;
mod peer_receipts;
mod replay_memory;
mod replayer;
mod runner;
mod snapshot_download;
mod store;
mod trusted_block;

pub(crate) use self::driver::SyncDriver;
pub(crate) use self::join::{DownloadedSnapshot, download_snapshot};
pub use self::peer_receipts::PeerReceiptClient;
pub use self::replayer::BlockReplayer;
pub(crate) use self::runner::SyncRunner;
pub use self::trusted_block::confirm_block;
pub(crate) use self::trusted_block::{build_sync_config, read_trusted_height, report_missing_trust};
