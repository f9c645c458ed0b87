//! What every run of one account uses.

use tilbury_types::AssetRecord;

use super::config::PayerConfig;
use super::journal::Journal;
use super::signer::Signer;

/// An account that pays, with its journal and settings.
pub(super) struct Sender {
    pub(super) assets: Vec<AssetRecord>,
    pub(super) signer: Signer,
    pub(super) journal: Journal,
    pub(super) config: PayerConfig,
    /// The reason why no row may be signed. Rows that an earlier run sent are still reported.
    pub(super) refusal: Option<String>,
}

impl Sender {
    /// Records the caller's deadline of the batch `name`, so that its failures stay final in a run without it.
    pub(crate) fn record_deadline(&self, name: &str) -> Result<(), tilbury_client::StorageError> {
        self.config.deadline_s.map_or(Ok(()), |deadline_s| self.journal.insert_caller_deadline(name, deadline_s))
    }
}
