//! The blocks by which an operator names the true chain.

use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_light::CheckpointFile;
use tilbury_storage::{FileFormat, read_atomic_file, write_atomic_file};
use tilbury_sync::{SyncConfig, TrustTimes};
use tilbury_types::{BlockId, ChainId, Genesis, Header, Height, decode, encode};

use crate::clock::get_max_height;
use crate::signer::origin::OriginFile;
use crate::{ChainStores, ChainWriter, NodeConfig, NodeError, SyncSection, get_time_ms, read_genesis_file};

const CONFIRMATION_FORMAT: FileFormat = FileFormat { magic: *b"TLBYTRST", version: 1 };

/// The operator's word that `block` was the chain's last final block, or a recent one, at `time_ms`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Confirmation {
    chain_id: ChainId,
    block: BlockId,
    time_ms: u64,
}

fn get_confirmation_path(config: &NodeConfig) -> PathBuf {
    config.data_directory.join("history").join("trusted-block")
}

fn read_confirmation(config: &NodeConfig, genesis: &Genesis) -> Result<Option<Confirmation>, NodeError> {
    let path = get_confirmation_path(config);
    let content = read_atomic_file(&path, CONFIRMATION_FORMAT)?.map(|bytes| decode::<Confirmation>(&bytes));
    let confirmation = content.transpose().map_err(|error| NodeError::from_file(&path, error))?;
    Ok(confirmation.filter(|confirmation| confirmation.chain_id == genesis.compute_chain_id()))
}

/// Lets a stopped node continue from `block` for one trusting period from now, however old that block is.
///
/// `None` selects the node's own finalized block. That is safe only if nobody else holds a retired key, as in a devnet.
///
/// # Errors
/// Returns [`NodeError`] if the node is running, or if `block` cannot be on its chain.
pub fn confirm_block(config: &NodeConfig, block: Option<BlockId>) -> Result<(), NodeError> {
    let genesis = read_genesis_file(&config.genesis_file)?;
    let (writer, recovered) = ChainWriter::open(&config.data_directory, &genesis, config.storage.segment_bytes)?;
    let finalized = recovered.finalized.map_or_else(|| genesis.build_header().compute_id(), |tip| tip.id);
    let block = block.unwrap_or(finalized);
    if check_trusted_block(&genesis, &writer.stores, block)?.is_none() && block.height <= finalized.height {
        let reason = format!(
            "the header at height {} is pruned, so that block cannot be checked; confirm a later one",
            block.height
        );
        return Err(NodeError::from_file(&config.data_directory, reason));
    }
    let confirmation = Confirmation { chain_id: genesis.compute_chain_id(), block, time_ms: get_time_ms() };
    write_atomic_file(&get_confirmation_path(config), CONFIRMATION_FORMAT, &encode(&confirmation))?;
    // A confirmation that was copied with the directory does not count for the copy.
    Ok(OriginFile::open_or_create_lock(config)?.iter().try_for_each(OriginFile::mark_as_original)?)
}

/// Returns the blocks that the operator has named, in ascending order.
fn list_trusted_blocks(config: &NodeConfig, genesis: &Genesis) -> Result<Vec<BlockId>, NodeError> {
    let confirmed_block = read_confirmation(config, genesis)?.map(|confirmation| confirmation.block);
    let blocks = [config.sync.trusted_block, read_checkpoint(&config.sync, genesis)?, confirmed_block];
    let mut blocks: Vec<_> = blocks.into_iter().flatten().collect();
    blocks.sort_unstable();
    Ok(blocks)
}

/// Returns the height that the node finalizes before it signs anything.
pub(crate) fn read_trusted_height(config: &NodeConfig, genesis: &Genesis) -> Result<Height, NodeError> {
    Ok(list_trusted_blocks(config, genesis)?.pop().map_or(Height(0), |block| block.height))
}

/// Returns the header of `trusted` if `stores` hold it.
fn check_trusted_block(genesis: &Genesis, stores: &ChainStores, trusted: BlockId) -> Result<Option<Header>, NodeError> {
    let logged_header = stores.blocks.read_block(trusted.height)?.map(|block| block.header);
    match logged_header.or(stores.history.read_header(trusted.height)?) {
        Some(header) if header.compute_hash() != trusted.hash => {
            Err(NodeError::UntrustedChain { trusted, stored: header.compute_hash() })
        }
        None if trusted.height > get_max_height(&genesis.parameters) => {
            Err(NodeError::FutureTrustedBlock(trusted.height))
        }
        header => Ok(header),
    }
}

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
    let (mut trusted_block, mut trusted_header) = (None, None);
    for block in list_trusted_blocks(config, genesis)? {
        (trusted_block, trusted_header) = (Some(block), check_trusted_block(genesis, stores, block)?);
    }
    let trust_times = TrustTimes {
        block_time_ms: trusted_header.map(|header| genesis.parameters.get_slot_start_ms(header.slot)),
        confirmation_time_ms: read_confirmation(config, genesis)?.map(|confirmation| confirmation.time_ms),
    };
    Ok(SyncConfig {
        parameters: genesis.parameters,
        trusted_block,
        trust_times,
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
         sync.trusted_block or sync.checkpoint_file to a recent final block, or after a halt run `node --trust-block`, \
         and restart the node"
    );
}
