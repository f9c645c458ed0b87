//! Reads the sections of a snapshot, and verifies them against a trusted header.

use std::io::{BufReader, Read};
use std::sync::Arc;

use borsh::BorshDeserialize;
use tilbury_types::merkle::{MerkleFrontier, hash_history_leaf};
use tilbury_types::state::hash_state_root;
use tilbury_types::{Genesis, Hash, Header, PROTOCOL_VERSION_1, ProtocolRules};

use crate::chain::Chain;
use crate::governance::Governance;
use crate::holdings::Holdings;
use crate::staking::Staking;
use crate::state::accounts::AccountStore;
use crate::state::key_table::KeyTable;
use crate::state::replay::ReplayWindow;
use crate::state::snapshot_sections::{
    MAX_SNAPSHOT_FORMAT_VERSION, SectionReader, SnapshotError, check_section, read_value,
};
use crate::state::tree::TreeDigest;
use crate::state::{State, StateCache, SystemSummary, Version2Summary};

pub(super) const BUFFER_SIZE: usize = 1 << 16;

pub(super) fn read_version_and_header(reader: &mut impl Read) -> Result<(u16, Header), SnapshotError> {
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
            block_costs: Default::default(),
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
