//! Snapshots: the whole state that a final header commits to.
//!
//! The sections start with the system summary, which the header authenticates and which holds the digest of every later
//! tree and list.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::merkle::{MerkleFrontier, hash_history_leaf};
use tilbury_types::state::hash_state_root;
use tilbury_types::{Genesis, Hash, Header, PROTOCOL_VERSION_1, ProtocolRules};

use crate::account::Account;
use crate::chain::Chain;
use crate::chunks::ChunkWriter;
use crate::governance::Governance;
use crate::holdings::Holdings;
use crate::staking::Staking;
use crate::state::accounts::AccountStore;
use crate::state::finalized::ProvableState;
use crate::state::key_table::KeyTable;
use crate::state::replay::ReplayWindow;
use crate::state::snapshot_sections::{
    MAX_SNAPSHOT_FORMAT_VERSION, SectionReader, SectionWriter, SnapshotError, check_section, read_value,
};
use crate::state::tree::TreeDigest;
use crate::state::{State, StateCache, SystemSummary, Version2Summary};

const BUFFER_SIZE: usize = 1 << 16;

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

fn read_version_and_header(reader: &mut impl Read) -> Result<(u16, Header), SnapshotError> {
    match u16::deserialize_reader(reader)? {
        version @ 1..=MAX_SNAPSHOT_FORMAT_VERSION => Ok((version, Header::deserialize_reader(reader)?)),
        version => Err(SnapshotError::FormatVersion(version)),
    }
}

/// Reads and verifies the stream of the state that `trusted` commits to.
pub(crate) fn read_snapshot(
    genesis: &Genesis,
    reader: impl Read,
    trusted: &Header,
) -> Result<(State, AccountStore), SnapshotError> {
    read_state(genesis, &mut BufReader::with_capacity(BUFFER_SIZE, reader), trusted)
}

/// Reads and verifies the sections of the state that `trusted` commits to.
pub(crate) fn read_state(
    genesis: &Genesis,
    reader: &mut impl SectionReader,
    trusted: &Header,
) -> Result<(State, AccountStore), SnapshotError> {
    let (format_version, snapshot_header) = read_version_and_header(reader)?;
    if snapshot_header != *trusted {
        return Err(SnapshotError::OtherBlock(snapshot_header.height));
    }
    let (header, history): (Header, MerkleFrontier) = read_value(reader)?;
    let id = header.compute_id();
    check_section("parent header", id.hash == trusted.parent_hash)?;
    check_section("history", history.is_well_formed() && history.get_leaf_count() == id.height.0)?;
    let mut child_history = history.clone();
    child_history.append(hash_history_leaf(&id.hash));
    check_section("history", child_history.compute_root() == trusted.history_root)?;

    let chain = Chain::from_genesis(genesis);
    let (accounts_root, summary): (Hash, SystemSummary) = read_value(reader)?;
    let mut extension: Option<Version2Summary> = (format_version >= 2).then(|| read_value(reader)).transpose()?;
    if let Some(extension) = extension.as_mut().filter(|_| format_version >= 3) {
        extension.fee_caps = read_value(reader)?;
        extension.keys = (format_version >= 4).then(|| read_value(reader)).transpose()?;
        check_section("summary", !extension.fee_caps.is_empty() || extension.keys.is_some())?;
    }
    let key_table_hash = extension.as_ref().and_then(|extension| extension.keys.as_ref()).map(|keys| keys.table_hash);
    let system_hash = summary.compute_system_hash(extension.as_ref());
    let lag_state = extension.as_ref().map(|extension| extension.lag_state);
    check_section("summary", hash_state_root(&accounts_root, &system_hash) == trusted.state_root)?;
    check_section("chain ID", summary.chain_id == chain.id)?;
    let version = extension.as_ref().map_or(PROTOCOL_VERSION_1, |extension| extension.governance.protocol_version);
    let settings = extension.as_ref().and_then(|extension| Some(Arc::clone(&extension.keys.as_ref()?.settings)));
    let staking = Staking::read_snapshot(
        Arc::clone(&chain),
        summary.staking,
        ProtocolRules::for_version(version),
        settings,
        reader,
    )?;
    let governance = match extension {
        Some(Version2Summary { controls, signalling_keys, governance, fee_caps, keys, .. }) => Governance {
            state: governance,
            controls: reader.read_tree("account controls", controls)?,
            holdings: match &keys {
                Some(keys) => Holdings::from_tree(reader.read_tree("holdings", keys.holdings)?),
                None => Holdings::default(),
            },
            signalling_keys,
            fee_caps,
            key_quotas: keys.map(|keys| keys.quotas).unwrap_or_default(),
        },
        None => Governance::from_genesis(genesis, PROTOCOL_VERSION_1),
    };
    let store = reader.read_accounts(TreeDigest { leaf_count: summary.account_count, root: accounts_root })?;
    let replay = ReplayWindow::read_snapshot(&summary.replay_buckets, reader)?;
    let keys = key_table_hash.map(|hash| KeyTable::read_snapshot(&hash, reader)).transpose()?.unwrap_or_default();
    if reader.read(&mut [0])? != 0 {
        return Err(SnapshotError::TrailingBytes);
    }
    let (accounts, fee_pools, cache) = (Arc::clone(store.get_newest()), summary.fee_pools, StateCache::default());
    let state =
        State { chain, id, header, history, accounts, fee_pools, staking, governance, replay, keys, lag_state, cache };
    Ok((state, store))
}
