//! The state record and its blocks, from the block log and from `signer/`.
//!
//! A key signs only in the round of its watermark, and a node enters that round only on its certificate. So the record
//! is stored wherever the watermarks are.

use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;

use tilbury_consensus::StateRecord;
use tilbury_storage::{FileFormat, RecoveredLog, StorageError, StoredBlock, read_atomic_file, write_atomic_file};
use tilbury_types::{Batch, Block, ChainId, Height, decode};

use crate::signer::copies::SignerCopies;
use crate::signer::get_signer_directory;
use crate::{NodeConfig, NodeError};

/// The payload is the result of [`UnfinalizedChain::encode`].
const IMPORT_FORMAT: FileFormat = FileFormat { magic: *b"TLBYSIMP", version: 1 };

/// Returns a record with the quorums of all `encodings`.
pub(crate) fn decode_records<'a>(encodings: impl IntoIterator<Item = &'a Vec<u8>>) -> Result<StateRecord, NodeError> {
    let mut record = StateRecord::default();
    for bytes in encodings {
        let decoded = StateRecord::decode(bytes).map_err(|error| NodeError::InconsistentData(error.to_string()))?;
        record.add_quorums(decoded.quorums);
    }
    Ok(record)
}

fn get_import_path(config: &NodeConfig) -> PathBuf {
    get_signer_directory(config).join("record-import")
}

/// What consensus continues from, above the finalized block.
#[derive(Default)]
pub(crate) struct UnfinalizedChain {
    pub(crate) record: StateRecord,
    pub(crate) blocks: Vec<StoredBlock>,
}

impl UnfinalizedChain {
    /// Reads what `signer/` holds. The caller has locked the signer file.
    pub(crate) fn read_signer_directory(
        config: &NodeConfig,
        chain_id: ChainId,
    ) -> Result<(Self, SignerCopies), NodeError> {
        let (writer, copied_chain) = SignerCopies::open(&get_signer_directory(config), chain_id)?;
        let mut chain = Self::read_import(config, chain_id)?.unwrap_or_default();
        chain.add_chain(copied_chain);
        Ok((chain, writer))
    }

    /// Adds this chain to the earlier imports in `signer/`. The block log would drop blocks whose parents it lacks.
    pub(crate) fn write_import(mut self, config: &NodeConfig, chain_id: ChainId) -> Result<(), NodeError> {
        self.add_chain(Self::read_signer_directory(config, chain_id)?.0);
        Ok(write_atomic_file(&get_import_path(config), IMPORT_FORMAT, &self.encode(&chain_id))?)
    }

    /// Removes the imports once all of their blocks are below `finalized_height`.
    pub(crate) fn remove_obsolete_import(
        config: &NodeConfig,
        chain_id: ChainId,
        finalized_height: Height,
    ) -> Result<(), NodeError> {
        let Some(Self { record, blocks }) = Self::read_import(config, chain_id)? else { return Ok(()) };
        let named_heights = record.quorums.iter().map(|quorum| quorum.claim.get_block().height);
        if named_heights.chain(blocks.iter().map(|it| it.block.header.height)).all(|height| height < finalized_height) {
            let path = get_import_path(config);
            std::fs::remove_file(&path).map_err(|error| NodeError::from_file(&path, error))?;
        }
        Ok(())
    }

    fn read_import(config: &NodeConfig, chain_id: ChainId) -> Result<Option<Self>, NodeError> {
        let path = get_import_path(config);
        let content = match read_atomic_file(&path, IMPORT_FORMAT) {
            Err(error @ StorageError::Corrupt { .. }) => {
                tracing::warn!(%error, "ignoring the imported state record, so another node must hold its certificates");
                None
            }
            result => result?,
        };
        let imported = content.map(|bytes| Self::decode(&chain_id, &bytes));
        imported.transpose().map_err(|error| NodeError::from_file(&path, error))
    }

    fn add_chain(&mut self, other: Self) {
        self.record.add_quorums(other.record.quorums);
        self.blocks.extend(other.blocks);
        self.blocks.sort_by_cached_key(|stored| stored.block.header.compute_id());
        self.blocks.dedup_by(|first, second| first.block.header == second.block.header);
    }

    pub(crate) fn add_log(&mut self, log: RecoveredLog) -> Result<(), NodeError> {
        self.add_chain(Self { record: decode_records(&log.state)?, blocks: log.unfinalized_blocks });
        self.retain_blocks_above(log.finalized.map_or(Height(0), |tip| tip.id.height));
        Ok(())
    }

    pub(crate) fn retain_blocks_above(&mut self, finalized_height: Height) {
        self.blocks.retain(|stored| stored.block.header.height > finalized_height);
    }

    pub(crate) fn encode(&self, chain_id: &ChainId) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.write_encoding(chain_id, &mut bytes).expect("a write to memory does not fail");
        bytes
    }

    pub(crate) fn write_encoding(&self, chain_id: &ChainId, writer: &mut dyn Write) -> io::Result<()> {
        let blocks = self.blocks.iter().map(|StoredBlock { block, batches }| {
            (block, batches.iter().map(|batch| batch.as_bytes()).collect::<Vec<_>>())
        });
        borsh::to_writer(writer, &(chain_id, &self.record.quorums, blocks.collect::<Vec<_>>()))
    }

    pub(crate) fn decode(chain_id: &ChainId, bytes: &[u8]) -> Result<Self, Box<dyn std::error::Error>> {
        let (found_chain_id, quorums, encodings): (ChainId, _, Vec<(Block, Vec<_>)>) = decode(bytes)?;
        if found_chain_id != *chain_id {
            return Err(format!("the state record has chain_id {found_chain_id}, expected {chain_id}").into());
        }
        let mut blocks = Vec::new();
        for (block, batches) in encodings {
            let batches = batches.into_iter().map(|bytes: Vec<u8>| Batch::decode(chain_id, bytes).map(Arc::new));
            blocks.push(StoredBlock { block, batches: batches.collect::<Result<_, _>>()? });
        }
        Ok(Self { record: StateRecord { quorums }, blocks })
    }
}
