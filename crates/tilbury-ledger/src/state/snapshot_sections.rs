//! The sections of a snapshot: values, trees and entry lists. [`crate::chunks`] and [`super::snapshot_stream`] encode them.

use std::borrow::Borrow;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{Hash, Height};

use crate::state::accounts::AccountStore;
use crate::state::entry_set::EntryList;
use crate::state::tree::{Leaf, Tree, TreeDigest};

/// Format 2 adds a second summary and the account controls, format 3 the fee caps, and format 4 the key table. A state
/// is written in the lowest format that holds it.
pub(crate) const MAX_SNAPSHOT_FORMAT_VERSION: u16 = 4;
/// Maximum encoded size of a summary, a validator set or a proof.
const MAX_VALUE_SIZE: u64 = 1 << 17;
/// Maximum encoded size of a leaf. An account with 256 assets and 256 lanes has 5,169 bytes.
pub(crate) const MAX_LEAF_SIZE: usize = 6000;

/// A stream or a chunk is not that of the snapshot for a trusted header.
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

pub(crate) fn check_section(section_name: &'static str, is_valid: bool) -> Result<(), SnapshotError> {
    is_valid.then_some(()).ok_or(SnapshotError::Mismatch(section_name))
}

pub(crate) fn read_value<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<T> {
    T::deserialize_reader(&mut reader.take(MAX_VALUE_SIZE))
}

/// A leaf that a snapshot can hold.
pub(crate) trait StoredLeaf: Leaf + BorshSerialize + BorshDeserialize {}

impl<L: Leaf + BorshSerialize + BorshDeserialize> StoredLeaf for L {}

/// The commitment to an [`EntryList`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct ListDigest {
    pub(crate) length: u32,
    pub(crate) hash: Hash,
}

/// An encoding of snapshots. Values are written to it as bytes.
pub(crate) trait SectionWriter: Write {
    /// Writes the `leaves` of the tree with `digest`, in ascending order of path. `list_siblings` returns the proof of one.
    fn write_leaves<L: StoredLeaf>(
        &mut self,
        digest: TreeDigest,
        leaves: impl Iterator<Item = impl Borrow<L>>,
        list_siblings: impl Fn(&L) -> Vec<Hash>,
    ) -> io::Result<()>;

    fn write_tree<L: StoredLeaf>(&mut self, tree: &Tree<L>) -> io::Result<()> {
        self.write_leaves(tree.get_digest(), tree.iter(), |leaf: &L| tree.prove(leaf.get_key()).1)
    }

    fn write_list(&mut self, list: &EntryList) -> io::Result<()>;
}

/// Reads what a [`SectionWriter`] wrote, in the same order, and checks each section against its authenticated digest.
pub(crate) trait SectionReader: Read {
    fn read_tree<L: StoredLeaf>(&mut self, name: &'static str, digest: TreeDigest) -> Result<Tree<L>, SnapshotError>;

    fn read_accounts(&mut self, digest: TreeDigest) -> Result<AccountStore, SnapshotError>;

    fn read_lists(&mut self, name: &'static str, digests: &[ListDigest]) -> Result<Vec<EntryList>, SnapshotError>;
}

/// Reads the entries of the list with `digest` from `reader`.
pub(crate) fn read_list(
    name: &'static str,
    digest: ListDigest,
    reader: &mut impl Read,
) -> Result<EntryList, SnapshotError> {
    let list = EntryList::read_from(reader, digest.length)?;
    check_section(name, list.get_hash() == digest.hash).map(|()| list)
}
