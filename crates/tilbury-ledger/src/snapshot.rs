//! Snapshots: the whole state that a final header commits to.
//!
//! The stream starts with the system summary, which the header authenticates and which holds the length of every
//! later list. Each chunk of a tree is followed by its proof, so a reader holds at most one chunk of forged data.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::merkle::{MerkleFrontier, hash_history_leaf};
use tilbury_types::state::hash_state_root;
use tilbury_types::{Genesis, Hash, Header, Height};

use crate::finalized_state::ProvableState;
use crate::governance::Governance;
use crate::replay::{IdPrefix, ReplayDigests, ReplaySet};
use crate::staking::Staking;
use crate::state::{Chain, State, StateCache, SystemSummary, Version2Summary};
use crate::tree::{Leaf, Located, Tree, TreeDigest};

/// Format 2 adds a second summary and the account controls. A version 1 state is written in format 1.
const MAX_SNAPSHOT_FORMAT_VERSION: u16 = 2;
const BUFFER_SIZE: usize = 1 << 16;
/// Maximum encoded size of a summary, a validator set or a proof.
const MAX_VALUE_SIZE: u64 = 1 << 17;
/// Maximum encoded size of a leaf. An account with 256 assets and 256 lanes has 5,169 bytes.
const MAX_LEAF_SIZE: u64 = 6000;
/// Number of leaves between two proofs.
const LEAF_CHUNK_LENGTH: u64 = 1 << 14;

/// A stream is not the snapshot for a trusted header.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    /// The snapshot has another format version.
    #[error("snapshot has format version {0}, expected 1 to {MAX_SNAPSHOT_FORMAT_VERSION}")]
    FormatVersion(u16),
    /// Reading failed, or the stream is truncated or malformed.
    #[error("snapshot is truncated, malformed or unreadable: {0}")]
    Read(String),
    /// The snapshot is for another block.
    #[error("snapshot is for another block, at height {0}, than the trusted header")]
    OtherBlock(Height),
    /// A section differs from what the trusted header commits to.
    #[error("snapshot section \"{0}\" does not match the trusted header")]
    Mismatch(&'static str),
    /// The stream continues after the snapshot.
    #[error("snapshot has bytes after its last section")]
    TrailingBytes,
}

impl From<io::Error> for SnapshotError {
    fn from(error: io::Error) -> Self {
        Self::Read(error.to_string())
    }
}

/// The state that a final header commits to. It shares its data with the ledger.
#[derive(Clone, Debug)]
pub struct Snapshot {
    provable: Arc<ProvableState>,
    /// The IDs of each replay bucket, followed by any that later blocks added.
    replay_prefixes: Vec<Arc<Vec<IdPrefix>>>,
}

impl Snapshot {
    pub(crate) fn new(provable: Arc<ProvableState>, finalized_ids: &ReplaySet) -> Self {
        let buckets = provable.state.replay_digests.iter();
        let replay_prefixes = buckets.map(|bucket| finalized_ids.share_prefixes(bucket.expiry_second)).collect();
        Self { provable, replay_prefixes }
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

    /// Writes the snapshot to `writer`, which need not be buffered. All nodes write the same bytes for one header.
    ///
    /// # Errors
    /// Returns the first error of `writer`.
    pub fn write_to(&self, writer: impl Write) -> io::Result<()> {
        let ProvableState { header, state } = &*self.provable;
        let writer = &mut BufWriter::with_capacity(BUFFER_SIZE, writer);
        let format_version: u16 = if state.lag_state.is_some() { 2 } else { 1 };
        (format_version, header, &state.header, &state.history).serialize(writer)?;
        (state.accounts.get_digest().root, state.build_summary()).serialize(writer)?;
        state.build_version_2_summary().map_or(Ok(()), |summary| summary.serialize(writer))?;
        state.staking.write_snapshot(writer)?;
        write_tree(&state.governance.controls, writer)?;
        write_tree(&state.accounts, writer)?;
        for (bucket, prefixes) in state.replay_digests.iter().zip(&self.replay_prefixes) {
            writer.write_all(prefixes[..bucket.id_count as usize].as_flattened())?;
        }
        writer.flush()
    }
}

fn read_version_and_header(reader: &mut impl Read) -> Result<(u16, Header), SnapshotError> {
    match u16::deserialize_reader(reader)? {
        version @ 1..=MAX_SNAPSHOT_FORMAT_VERSION => Ok((version, Header::deserialize_reader(reader)?)),
        version => Err(SnapshotError::FormatVersion(version)),
    }
}

/// Reads and verifies the state that `trusted` commits to, and the IDs of its replay window.
pub(crate) fn read_snapshot(
    genesis: &Genesis,
    reader: impl Read,
    trusted: &Header,
) -> Result<(State, ReplaySet), SnapshotError> {
    let reader = &mut BufReader::with_capacity(BUFFER_SIZE, reader);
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
    let extension: Option<Version2Summary> = (format_version >= 2).then(|| read_value(reader)).transpose()?;
    let system_hash = summary.compute_system_hash(extension.as_ref());
    let lag_state = extension.as_ref().map(|extension| extension.lag_state);
    check_section("summary", hash_state_root(&accounts_root, &system_hash) == trusted.state_root)?;
    check_section("chain ID", summary.chain_id == chain.id)?;
    let staking = Staking::read_snapshot(Arc::clone(&chain), summary.staking, lag_state.is_some(), reader)?;
    let governance = match extension {
        Some(Version2Summary { controls, signalling_keys, governance, .. }) => Governance {
            state: governance,
            controls: read_tree("account controls", controls, reader)?,
            signalling_keys,
        },
        None => Governance::from_genesis(genesis, false),
    };
    let accounts =
        read_tree("accounts", TreeDigest { leaf_count: summary.account_count, root: accounts_root }, reader)?;

    let (mut executed_ids, mut replay_digests) = (ReplaySet::default(), ReplayDigests::default());
    for bucket in &summary.replay_buckets {
        let mut prefixes = vec![IdPrefix::default(); bucket.id_count as usize];
        reader.read_exact(prefixes.as_flattened_mut())?;
        // Verifying before indexing keeps repeated prefixes, which would collide, out of the hash table.
        replay_digests.extend_bucket(bucket.expiry_second, &prefixes);
        check_section("replay window", replay_digests.iter().last() == Some(*bucket))?;
        executed_ids.extend_bucket(bucket.expiry_second, &prefixes);
    }
    if reader.read(&mut [0])? != 0 {
        return Err(SnapshotError::TrailingBytes);
    }
    let (fee_pools, cache) = (summary.fee_pools, StateCache::default());
    let state = State {
        chain,
        id,
        header,
        history,
        accounts,
        fee_pools,
        staking,
        governance,
        replay_digests,
        lag_state,
        cache,
    };
    Ok((state, executed_ids))
}

pub(crate) fn check_section(section_name: &'static str, is_valid: bool) -> Result<(), SnapshotError> {
    is_valid.then_some(()).ok_or(SnapshotError::Mismatch(section_name))
}

pub(crate) fn read_value<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<T> {
    T::deserialize_reader(&mut reader.take(MAX_VALUE_SIZE))
}

/// Writes the leaves of `tree` in ascending order of path. Every chunk but the last ends with its last leaf's siblings.
pub(crate) fn write_tree<L: Leaf + BorshSerialize>(tree: &Tree<L>, writer: &mut impl Write) -> io::Result<()> {
    for (written_count, leaf) in (1u64..).zip(tree.iter()) {
        leaf.serialize(writer)?;
        if written_count.is_multiple_of(LEAF_CHUNK_LENGTH) && written_count < tree.get_digest().leaf_count {
            tree.prove(leaf.get_key()).1.serialize(writer)?;
        }
    }
    Ok(())
}

/// Reads what [`write_tree`] wrote, and checks it against `digest`.
pub(crate) fn read_tree<L: Leaf + BorshDeserialize>(
    section_name: &'static str,
    digest: TreeDigest,
    reader: &mut impl Read,
) -> Result<Tree<L>, SnapshotError> {
    let (mut tree, mut chunk) = (Tree::default(), Vec::<Located<L>>::new());
    for _ in 0..digest.leaf_count {
        if let Some(last) = chunk.last().filter(|_| chunk.len() as u64 == LEAF_CHUNK_LENGTH) {
            tree.load_sorted(&chunk, digest.leaf_count);
            let siblings: Vec<Hash> = read_value(reader)?;
            check_section(section_name, tree.is_prefix_of(&digest.root, &last.leaf, &siblings))?;
        }
        let located = Located::new(L::deserialize_reader(&mut reader.take(MAX_LEAF_SIZE))?);
        check_section(section_name, chunk.last().is_none_or(|previous| previous.compare_paths(&located).is_lt()))?;
        if chunk.len() as u64 == LEAF_CHUNK_LENGTH {
            chunk.clear();
        }
        chunk.push(located);
    }
    tree.load_sorted(&chunk, digest.leaf_count);
    check_section(section_name, tree.get_digest() == digest)?;
    Ok(tree)
}
