//! Snapshots: the whole state that a final header commits to.
//!
//! The sections start with the system summary, which the header authenticates and which holds the digest of every later
//! tree and list.

use std::io::{self, BufWriter, Read, Write};
use std::sync::Arc;

use borsh::BorshSerialize;
use tilbury_types::{Hash, Header};

use crate::account::Account;
use crate::chunks::ChunkWriter;
use crate::state::State;
use crate::state::finalized::ProvableState;
use crate::state::snapshot_reader::{BUFFER_SIZE, read_version_and_header};
use crate::state::snapshot_sections::{SectionWriter, SnapshotError};

/// The state that a final header commits to. It shares its data with the ledger, which retains undo logs
/// until it is dropped.
#[derive(Clone, Debug)]
pub struct Snapshot {
    provable: Arc<ProvableState>,
}

impl Snapshot {
    pub(crate) fn new(provable: Arc<ProvableState>) -> Self {
        Self { provable }
    }

    /// Returns the final header whose `state_root` commits to this state.
    pub fn get_header(&self) -> &Header {
        &self.provable.header
    }

    /// Returns the unverified header at the start of the snapshot in `reader`.
    ///
    /// # Errors
    /// Returns [`SnapshotError`] if the stream is unreadable or has another format version.
    pub fn read_header(mut reader: impl Read) -> Result<Header, SnapshotError> {
        Ok(read_version_and_header(&mut reader)?.1)
    }

    /// Passes the ID and the bytes of each chunk to `write_chunk`. All nodes write the same chunks for one header.
    ///
    /// # Errors
    /// Returns the first error of `write_chunk`.
    pub fn write_chunks(&self, write_chunk: impl FnMut(Hash, &[u8]) -> io::Result<()>) -> io::Result<()> {
        let mut writer = ChunkWriter::new(write_chunk);
        self.write_sections(&mut writer)?;
        writer.finish_chunks(self.get_header())
    }

    /// Writes the snapshot as one stream to the unbuffered `writer`. All nodes write the same bytes for one header.
    ///
    /// # Errors
    /// Returns the first error of `writer`.
    pub fn write_to(&self, writer: impl Write) -> io::Result<()> {
        let mut writer = BufWriter::with_capacity(BUFFER_SIZE, writer);
        self.write_sections(&mut writer)?;
        writer.flush()
    }

    pub(crate) fn get_state(&self) -> &State {
        &self.provable.state
    }

    pub(crate) fn write_sections(&self, writer: &mut impl SectionWriter) -> io::Result<()> {
        let ProvableState { header, state } = &*self.provable;
        let extension = state.build_version_2_summary();
        let keys = extension.as_ref().and_then(|extension| extension.keys.as_ref());
        let fee_caps = Some(&state.governance.fee_caps).filter(|caps| !caps.is_empty() || keys.is_some());
        let format_version =
            1 + u16::from(extension.is_some()) + u16::from(fee_caps.is_some()) + u16::from(keys.is_some());
        (format_version, header, &state.header, &state.history).serialize(writer)?;
        (state.accounts.get_digest().root, state.build_summary()).serialize(writer)?;
        extension.as_ref().map_or(Ok(()), |summary| summary.serialize(writer))?;
        fee_caps.map_or(Ok(()), |caps| caps.serialize(writer))?;
        keys.map_or(Ok(()), |keys| keys.serialize(writer))?;
        state.staking.write_snapshot(writer)?;
        writer.write_tree(&state.governance.controls)?;
        writer.write_tree(state.governance.holdings.get_tree())?;
        let list_siblings = |account: &Account| state.accounts.prove_account(&account.address).1;
        writer.write_leaves(state.accounts.get_digest(), state.accounts.iterate_accounts(), list_siblings)?;
        state.replay.write_snapshot(writer)?;
        keys.map_or(Ok(()), |_| state.keys.write_snapshot(writer))
    }
}
