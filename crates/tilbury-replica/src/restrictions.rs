//! Keeps the restrictions on proposers current while a protocol version is scheduled.
//!
//! They depend on the versions in the peers' handshakes. A restarted node executes its stored blocks before any
//! handshake, and would otherwise treat every other seat as outdated until the next block.

use tilbury_types::{BlockId, Height};

use crate::router::Router;
use crate::{LedgerJob, ReportedVersions};

/// The executed blocks whose children have restrictions, from the finalized height upwards.
#[derive(Default)]
pub(crate) struct RestrictedBlocks(Vec<BlockId>);

impl RestrictedBlocks {
    pub(crate) fn insert_block(&mut self, id: BlockId) {
        if !self.0.contains(&id) {
            self.0.push(id);
        }
    }

    pub(crate) fn prune_blocks(&mut self, finalized_height: Height) {
        self.0.retain(|id| id.height >= finalized_height);
    }

    /// Asks the ledger for the restrictions that follow from the result of `collect_versions`, if any block has some.
    pub(crate) fn request_update(&self, collect_versions: impl FnOnce() -> ReportedVersions, router: &mut Router) {
        if !self.0.is_empty() {
            router.run_ledger_job(LedgerJob::FindRestrictions(self.0.clone(), collect_versions()));
        }
    }
}
