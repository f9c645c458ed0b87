//! The sections of a snapshot. A tree's leaves are in ascending order of path, with a proof after every chunk but the last.

use std::borrow::Borrow;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::state::{compute_tree_root, is_right_branch};
use tilbury_types::{Hash, Height};

use crate::account::Account;
use crate::state::accounts::{AccountStore, PathPrefix};
use crate::state::tree::{Leaf, Located, Tree, TreeDigest};

/// Format 2 adds a second summary and the account controls, format 3 the fee caps, and format 4 the key table. A state
/// is written in the lowest format that holds it.
pub(crate) const MAX_SNAPSHOT_FORMAT_VERSION: u16 = 4;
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

pub(crate) fn check_section(section_name: &'static str, is_valid: bool) -> Result<(), SnapshotError> {
    is_valid.then_some(()).ok_or(SnapshotError::Mismatch(section_name))
}

pub(crate) fn read_value<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<T> {
    T::deserialize_reader(&mut reader.take(MAX_VALUE_SIZE))
}

/// A tree that is being loaded.
pub(crate) trait LeafSink<L: Leaf> {
    /// Adds `leaves`, which follow all earlier ones in strictly ascending order of path, and returns the new digest.
    fn append_leaves(&mut self, leaves: Vec<Located<L>>) -> TreeDigest;

    fn list_siblings(&self, key: &L::Key) -> Vec<Hash>;
}

impl<L: Leaf> LeafSink<L> for Tree<L> {
    fn append_leaves(&mut self, leaves: Vec<Located<L>>) -> TreeDigest {
        self.update_sorted(&leaves);
        self.get_digest()
    }

    fn list_siblings(&self, key: &L::Key) -> Vec<Hash> {
        self.prove(key).1
    }
}

pub(crate) struct AccountSink {
    pub(crate) store: AccountStore,
    /// If not, `store` holds only the accounts that later hashes can depend on.
    pub(crate) keeps_accounts: bool,
}

impl LeafSink<Account> for AccountSink {
    fn append_leaves(&mut self, leaves: Vec<Located<Account>>) -> TreeDigest {
        if !self.keeps_accounts {
            self.store.drop_shards_before(PathPrefix::from_address(&leaves[0].leaf.address));
        }
        let mut accounts = self.store.create_working_set();
        let indices = accounts.load_accounts(&leaves.iter().map(|located| located.leaf.address).collect::<Vec<_>>());
        leaves.into_iter().zip(indices).for_each(|(located, index)| *accounts[index].modify_account() = located.leaf);
        self.store.commit_changes(accounts).get_digest()
    }

    fn list_siblings(&self, key: &<Account as Leaf>::Key) -> Vec<Hash> {
        self.store.get_newest().prove_account(key).1
    }
}

/// Writes the `leaf_count` items of `leaves`. Every chunk but the last ends with its last leaf's siblings.
pub(crate) fn write_leaves<L: BorshSerialize>(
    leaves: impl Iterator<Item = impl Borrow<L>>,
    leaf_count: u64,
    list_siblings: impl Fn(&L) -> Vec<Hash>,
    writer: &mut impl Write,
) -> io::Result<()> {
    for (written_count, leaf) in (1u64..).zip(leaves) {
        leaf.borrow().serialize(writer)?;
        if written_count.is_multiple_of(LEAF_CHUNK_LENGTH) && written_count < leaf_count {
            list_siblings(leaf.borrow()).serialize(writer)?;
        }
    }
    Ok(())
}

/// Reads what [`write_leaves`] wrote into the empty `sink`, and checks it against `digest`.
pub(crate) fn read_leaves<L: Leaf + BorshDeserialize>(
    section_name: &'static str,
    digest: TreeDigest,
    sink: &mut impl LeafSink<L>,
    reader: &mut impl Read,
) -> Result<(), SnapshotError> {
    let mut previous: Option<Located<L>> = None;
    for first_index in (0..digest.leaf_count).step_by(LEAF_CHUNK_LENGTH as usize) {
        let mut chunk = Vec::with_capacity(LEAF_CHUNK_LENGTH.min(digest.leaf_count - first_index) as usize);
        for _ in first_index..digest.leaf_count.min(first_index + LEAF_CHUNK_LENGTH) {
            let located = Located::new(L::deserialize_reader(&mut reader.take(MAX_LEAF_SIZE))?);
            let is_ascending =
                chunk.last().or(previous.as_ref()).is_none_or(|it: &Located<L>| it.compare_paths(&located).is_lt());
            check_section(section_name, is_ascending)?;
            chunk.push(located);
        }
        let last = previous.insert(chunk[chunk.len() - 1].clone());
        let loaded = sink.append_leaves(chunk);
        if loaded.leaf_count == digest.leaf_count {
            return check_section(section_name, loaded == digest);
        }
        let siblings: Vec<Hash> = read_value(reader)?;
        check_section(section_name, is_prefix_of(sink, &digest.root, &last.leaf, &siblings))?;
    }
    Ok(())
}

/// Returns whether `sink`, which ends with `last_leaf`, holds exactly the leaves up to that one of the tree with `root`.
/// `siblings` is the untrusted proof of `last_leaf` in that tree.
fn is_prefix_of<L: Leaf>(sink: &impl LeafSink<L>, root: &Hash, last_leaf: &L, siblings: &[Hash]) -> bool {
    let (path, own_siblings) = (L::compute_path(last_leaf.get_key()), sink.list_siblings(last_leaf.get_key()));
    // The left siblings of a path cover all earlier leaves.
    let is_left_sibling_equal =
        |depth| !is_right_branch(&path, depth) || siblings[depth] == *own_siblings.get(depth).unwrap_or(&Hash::ZERO);
    compute_tree_root(&path, last_leaf.compute_hash(), siblings) == Some(*root)
        && own_siblings.len() <= siblings.len()
        && (0..siblings.len()).all(is_left_sibling_equal)
}

pub(crate) fn write_tree<L: Leaf + BorshSerialize>(tree: &Tree<L>, writer: &mut impl Write) -> io::Result<()> {
    write_leaves(tree.iter(), tree.get_digest().leaf_count, |leaf: &L| tree.list_siblings(leaf.get_key()), writer)
}

pub(crate) fn read_tree<L: Leaf + BorshDeserialize>(
    section_name: &'static str,
    digest: TreeDigest,
    reader: &mut impl Read,
) -> Result<Tree<L>, SnapshotError> {
    let mut tree = Tree::default();
    read_leaves(section_name, digest, &mut tree, reader).map(|()| tree)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::state::tree::tests::{TestLeaf, generate_path};

    #[test]
    fn recognizes_each_prefix_and_rejects_one_with_a_missing_leaf() {
        let mut random_source = StdRng::seed_from_u64(0);
        let mut paths = [(); 80].map(|()| generate_path(&mut random_source, &[0, 0, 1, 5]));
        paths.sort();
        let leaves = paths.map(|path| TestLeaf { path, value: 0 });
        let build_tree = |leaves: &[TestLeaf]| {
            let mut tree = Tree::default();
            tree.update_sorted(&leaves.iter().cloned().map(Located::new).collect::<Vec<_>>());
            tree
        };
        let full_tree = build_tree(&leaves);
        for (last_index, last_leaf) in leaves.iter().enumerate() {
            let (root, siblings) = (full_tree.get_digest().root, full_tree.prove(&last_leaf.path).1);
            assert!(is_prefix_of(&build_tree(&leaves[..=last_index]), &root, last_leaf, &siblings));
            for missing_index in 0..last_index {
                let tree = build_tree(&[&leaves[..missing_index], &leaves[missing_index + 1..=last_index]].concat());
                assert!(!is_prefix_of(&tree, &root, last_leaf, &siblings));
            }
        }
    }
}
