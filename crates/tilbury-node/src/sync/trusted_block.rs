//! The block by which an operator names the true chain.

use tilbury_light::CheckpointFile;
use tilbury_sync::SyncConfig;
use tilbury_types::{BlockId, Genesis};

use crate::{ChainStores, NodeConfig, NodeError, SyncSection};

/// `replay_window_ms` is a gateway's receipt retention.
///
/// # Errors
/// Returns [`NodeError`] if the checkpoint file is unusable, or if `stores` hold another chain than the trusted block's.
pub(crate) fn build_sync_config(
    config: &NodeConfig,
    genesis: &Genesis,
    stores: &ChainStores,
    replay_window_ms: u64,
) -> Result<SyncConfig, NodeError> {
    let blocks = [config.sync.trusted_block, read_checkpoint(&config.sync, genesis)?];
    for trusted in blocks.into_iter().flatten() {
        let logged_header = stores.blocks.read_block(trusted.height)?.map(|block| block.header);
        let stored_header = logged_header.or(stores.history.read_header(trusted.height)?);
        if let Some(stored) = stored_header.map(|header| header.compute_hash()).filter(|hash| *hash != trusted.hash) {
            return Err(NodeError::UntrustedChain { trusted, stored });
        }
    }
    let trusted_block = blocks.into_iter().flatten().max();
    Ok(SyncConfig {
        parameters: genesis.parameters,
        trusted_block,
        replay_window_ms,
        is_archive: config.storage.archive,
    })
}

fn read_checkpoint(section: &SyncSection, genesis: &Genesis) -> Result<Option<BlockId>, NodeError> {
    let Some(path) = &section.checkpoint_file else { return Ok(None) };
    let bytes = std::fs::read(path).map_err(|error| NodeError::from_file(path, error))?;
    let file = CheckpointFile::from_bytes(&bytes).map_err(|error| NodeError::from_file(path, error))?;
    let operator = section.checkpoint_operator.unwrap_or(genesis.authority);
    (file.verify_signature(&genesis.compute_chain_id(), &operator))
        .map_err(|error| NodeError::from_file(path, format!("{error} (checkpoint_operator is {operator})")))?;
    Ok(Some(file.get_header().compute_id()))
}

/// Logs that the node waits for its operator.
pub(crate) fn report_missing_trust() {
    tracing::error!(
        "this node's state is older than the trusting period, so retired keys could show it a false chain; set \
         sync.trusted_block or sync.checkpoint_file to a recent final block, and restart the node"
    );
}
