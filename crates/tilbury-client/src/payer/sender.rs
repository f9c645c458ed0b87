//! What every run of one account uses.

use tilbury_types::{AssetRecord, ChainId, Ed25519SecretKey};

use super::config::PayerConfig;
use super::journal::Journal;

/// An account that pays, with its journal and settings.
pub(super) struct Sender {
    pub(super) chain_id: ChainId,
    pub(super) assets: Vec<AssetRecord>,
    pub(super) key: Ed25519SecretKey,
    pub(super) journal: Journal,
    pub(super) config: PayerConfig,
}
