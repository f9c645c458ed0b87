//! Reads the state after a final block from the data directory of a stopped node.

use std::collections::BTreeMap;
use std::fs::File;

use tilbury_ledger::{ExportedState, Ledger};
use tilbury_replica::LedgerJobError;
use tilbury_storage::StoredBlock;
use tilbury_types::{Height, Receipt};

use crate::state_record::UnfinalizedChain;
use crate::{ChainWriter, NodeConfig, NodeError, read_genesis_file};

/// Returns the state after the block at `height`, or after the last one that is final, committed or decided. It executes
/// the blocks from the newest snapshot at or below that height, or from genesis.
///
/// It also returns the receipts of the blocks above the node's finalized one, which no client may have received.
///
/// # Errors
/// Returns [`NodeError`] if the node is running, or its data directory lacks a snapshot or a block that is needed.
pub fn export_state(config: &NodeConfig, height: Option<Height>) -> Result<(ExportedState, Vec<Receipt>), NodeError> {
    let (genesis, directory) = (read_genesis_file(&config.genesis_file)?, &config.data_directory);
    if !directory.join("blocks").is_dir() {
        return Err(NodeError::from_file(directory, "the directory holds no chain"));
    }
    let (writer, recovered) = ChainWriter::open(directory, &genesis, config.storage.segment_bytes)?;
    let (blocks, snapshots) = (&writer.stores.blocks, &writer.stores.snapshots);
    let retained_range = blocks.get_retained_range().unwrap_or(Height(1)..=Height(0));
    let (mut unfinalized_chain, _) = UnfinalizedChain::read_signer_directory(config, genesis.compute_chain_id())?;
    unfinalized_chain.add_log(recovered)?;
    let (decided_blocks, finalized_height) = (list_decided_blocks(&unfinalized_chain), *retained_range.end());
    let decided_height = unfinalized_chain.record.find_decided_block().map_or(Height(0), |block| block.height);
    let last_height = height.unwrap_or(decided_height.max(finalized_height));
    let read_block = |height: Height| {
        let first_height = retained_range.start();
        let reason = || {
            format!(
                "block {height} is needed, but the directory has the final blocks {first_height} to {finalized_height}"
            )
        };
        let stored = blocks.read_stored_block(height)?.or_else(|| decided_blocks.get(&height).copied().cloned());
        stored.ok_or_else(|| NodeError::from_file(directory, reason()))
    };
    read_block(last_height)?;
    let is_usable = |height: &Height| (*retained_range.start()..=last_height).contains(height);
    let load_snapshot = |height: Height| -> Result<Ledger, NodeError> {
        let to_error = |reason: String| NodeError::from_file(&snapshots.get_path(height), reason);
        let reader = snapshots.open_reader(height)?.ok_or_else(|| to_error("the file is missing".into()))?;
        crate::load_snapshot_file(&genesis, reader, &read_block(height)?.block.header)
            .map_err(|error| to_error(error.to_string()))
    };
    let mut snapshot_error = None;
    let snapshot =
        snapshots.list_heights()?.into_iter().rev().filter(is_usable).find_map(|height| {
            Some((load_snapshot(height).map_err(|error| snapshot_error = Some(error)).ok()?, height))
        });
    let allocations_file =
        config.allocations_file.as_ref().filter(|_| snapshot_error.is_none() || *retained_range.start() == Height(1));
    let (mut ledger, first_height) = match (snapshot, allocations_file) {
        (Some(snapshot), _) => snapshot,
        (None, Some(path)) => {
            let file = File::open(path).map_err(|error| NodeError::from_file(path, error))?;
            (Ledger::from_genesis_file(&genesis, file).map_err(|error| NodeError::from_file(path, error))?, Height(1))
        }
        (None, None) => {
            let reason = format!("no snapshot is at or below block {last_height}");
            return Err(snapshot_error.unwrap_or_else(|| NodeError::from_file(directory, reason)));
        }
    };
    let mut unfinalized_receipts = Vec::new();
    for height in (first_height.0..=last_height.0).map(Height) {
        let StoredBlock { block, batches } = read_block(height)?;
        let to_error = |cause| LedgerJobError { height, cause };
        let executed = ledger.execute_block(&block, &batches).map_err(to_error)?;
        ledger.finalize(&executed.id.hash).map_err(to_error)?;
        if height > finalized_height {
            let receipts = &executed.receipts;
            unfinalized_receipts.extend((0..receipts.len()).map(|index| receipts.decode_receipt(index)));
        }
    }
    Ok((ledger.get_finalized_state().export_state(), unfinalized_receipts))
}

/// Returns the blocks above the finalized one that the state record decides. Clients may hold their commit certificates.
fn list_decided_blocks(chain: &UnfinalizedChain) -> BTreeMap<Height, &StoredBlock> {
    let find_block = |hash| chain.blocks.iter().find(|stored| stored.block.header.compute_hash() == hash);
    let decided = chain.record.find_decided_block().and_then(|block| find_block(block.hash));
    let branch = std::iter::successors(decided, |stored| find_block(stored.block.header.parent_hash));
    branch.map(|stored| (stored.block.header.height, stored)).collect()
}
