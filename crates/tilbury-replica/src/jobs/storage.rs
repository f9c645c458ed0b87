//! The jobs that write the block log and the signer file. A group of queued jobs shares one fsync.

use std::sync::Arc;

use tilbury_consensus::PersistId;
use tilbury_storage::{StorageError, StoredBlock};
use tilbury_types::mutation::{self, Mutation};
use tilbury_types::{Batch, BlockId, FinalityProof, Height};

use crate::{FinalBlock, Finalization};

/// The writable files of a node. The node implements it with real files, and the simulator in memory.
///
/// # Errors
/// Every method returns [`StorageError`] if a write fails. The node must then stop.
pub trait Storage {
    /// Appends those of `batches` that the log lacks. They are readable only through a later block.
    fn append_batches(&mut self, batches: &[Arc<Batch>]) -> Result<(), StorageError>;

    /// Appends `stored` to the log, unless it is stored already or is not above the finalized height.
    fn append_block(&mut self, stored: &StoredBlock) -> Result<(), StorageError>;

    /// Appends the engine's state record, which supersedes the earlier ones.
    fn append_state(&mut self, state: &[u8]) -> Result<(), StorageError>;

    /// Marks the stored chain `ids` as final. `proof` proves the last of them.
    fn append_finalized(&mut self, ids: &[BlockId], proof: &FinalityProof) -> Result<(), StorageError>;

    /// Makes all appends to the log durable, and also a copy of the state record beside the signer file.
    fn sync_log(&mut self) -> Result<(), StorageError>;

    /// Atomically and durably replaces the log's blocks with the final block `stored`, and keeps the state record.
    fn reset_log(&mut self, stored: &StoredBlock, proof: &FinalityProof) -> Result<(), StorageError>;

    /// Deletes the blocks that the retention policy selects, but none from `first_required_height` on.
    fn prune_log(&mut self, first_required_height: Height) -> Result<(), StorageError>;

    /// Atomically and durably replaces the content of the signer file.
    fn write_signer_file(&mut self, content: &[u8]) -> Result<(), StorageError>;
}

/// Work for the thread that owns the [`Storage`]. These jobs complete in order.
#[derive(Debug)]
pub enum StorageJob {
    /// Appends `blocks` and `state` to the log, syncs it, and then replaces the signer file.
    Persist {
        /// The ID of the engine's request.
        id: PersistId,
        /// Blocks with their batches, parents first.
        blocks: Vec<Arc<StoredBlock>>,
        /// The encoded state record, if it changed.
        state: Option<Vec<u8>>,
        /// The content of the signer file, if it changed.
        signer_state: Option<Vec<u8>>,
    },
    /// Appends batches without an fsync, so that the [`StorageJob::Persist`] of their block has little to write.
    AppendBatches(Vec<Arc<Batch>>),
    /// Appends the blocks, unless they are stored already, and marks them final.
    Finalize(Finalization),
    /// Replaces the log with the single block of a downloaded snapshot.
    Reset(Finalization),
    /// Deletes old blocks, but none from this height on.
    Prune(Height),
}

/// What a group of [`StorageJob`]s has made durable.
#[derive(Debug, Default)]
pub struct StorageResult {
    /// The last [`StorageJob::Persist`] of the group.
    pub persist_id: Option<PersistId>,
    /// The finalizations of the group, in order.
    pub finalizations: Vec<Finalization>,
}

/// Runs `jobs` with at most one fsync of the log, which precedes at most one write of the signer file.
///
/// # Errors
/// Returns the first error of `storage`. No job of the group may then be reported as complete.
pub fn run_storage_jobs(
    storage: &mut impl Storage,
    jobs: impl IntoIterator<Item = StorageJob>,
) -> Result<StorageResult, StorageError> {
    let mut result = StorageResult::default();
    let (mut needs_sync, mut signer_content) = (false, None);
    for job in jobs {
        match job {
            StorageJob::Persist { id, blocks, state, signer_state } => {
                needs_sync |= !blocks.is_empty() || state.is_some();
                blocks.iter().try_for_each(|stored| storage.append_block(stored))?;
                state.iter().try_for_each(|state| storage.append_state(state))?;
                result.persist_id = Some(id);
                signer_content = signer_state.or(signer_content);
            }
            StorageJob::AppendBatches(batches) => storage.append_batches(&batches)?,
            StorageJob::Finalize(finalization) => {
                needs_sync = true;
                finalization.blocks.iter().try_for_each(|block| storage.append_block(&block.stored))?;
                let ids: Vec<_> = finalization.blocks.iter().map(|block| block.executed.id).collect();
                let changes_set =
                    |FinalBlock { executed, .. }: &FinalBlock| executed.validator_set != executed.child_validator_set;
                if !(mutation::is_enabled(Mutation::SkipRootProofPersistence)
                    && finalization.blocks.iter().any(changes_set))
                {
                    storage.append_finalized(&ids, &finalization.proof)?;
                }
                result.finalizations.push(finalization);
            }
            StorageJob::Reset(finalization) => {
                storage.reset_log(&finalization.get_last_block().stored, &finalization.proof)?;
                result.finalizations.push(finalization);
            }
            StorageJob::Prune(height) => storage.prune_log(height)?,
        }
    }
    if needs_sync {
        storage.sync_log()?;
    }
    if let Some(content) = signer_content {
        storage.write_signer_file(&content)?;
    }
    Ok(result)
}
