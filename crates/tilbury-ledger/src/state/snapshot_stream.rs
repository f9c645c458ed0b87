//! A snapshot as one stream: the encoding of the test vectors, and of the files of release 0.3.0 and earlier.
//!
//! The sections follow each other. A tree's leaves are in ascending order of path, with a proof after every chunk but the last.

use std::borrow::Borrow;
use std::io::{self, BufReader, BufWriter, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::Hash;
use tilbury_types::state::{compute_tree_root, is_right_branch};

use super::snapshot_sections::{
    ListDigest, MAX_LEAF_SIZE, SectionReader, SectionWriter, SnapshotError, StoredLeaf, check_section, read_list,
    read_value,
};
use crate::account::Account;
use crate::state::accounts::AccountStore;
use crate::state::entry_set::EntryList;
use crate::state::tree::{Leaf, Located, Tree, TreeDigest};

/// Number of leaves between two proofs.
const LEAF_CHUNK_LENGTH: u64 = 1 << 14;

impl<W: Write> SectionWriter for BufWriter<W> {
    /// Every chunk but the last ends with its last leaf's siblings.
    fn write_leaves<L: StoredLeaf>(
        &mut self,
        digest: TreeDigest,
        leaves: impl Iterator<Item = impl Borrow<L>>,
        list_siblings: impl Fn(&L) -> Vec<Hash>,
    ) -> io::Result<()> {
        for (written_count, leaf) in (1u64..).zip(leaves) {
            leaf.borrow().serialize(self)?;
            if written_count.is_multiple_of(LEAF_CHUNK_LENGTH) && written_count < digest.leaf_count {
                list_siblings(leaf.borrow()).serialize(self)?;
            }
        }
        Ok(())
    }

    fn write_list(&mut self, list: &EntryList) -> io::Result<()> {
        list.write_to(self)
    }
}

impl<R: Read> SectionReader for BufReader<R> {
    fn read_tree<L: StoredLeaf>(&mut self, name: &'static str, digest: TreeDigest) -> Result<Tree<L>, SnapshotError> {
        let mut tree = Tree::default();
        read_leaves(name, digest, &mut tree, self).map(|()| tree)
    }

    fn read_accounts(&mut self, digest: TreeDigest) -> Result<AccountStore, SnapshotError> {
        let mut store = AccountStore::with_capacity(digest.leaf_count as usize);
        read_leaves("accounts", digest, &mut store, self).map(|()| store)
    }

    fn read_lists(&mut self, name: &'static str, digests: &[ListDigest]) -> Result<Vec<EntryList>, SnapshotError> {
        digests.iter().map(|digest| read_list(name, *digest, self)).collect()
    }
}

/// A tree that is being loaded.
trait LeafSink<L: Leaf> {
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

impl LeafSink<Account> for AccountStore {
    fn append_leaves(&mut self, leaves: Vec<Located<Account>>) -> TreeDigest {
        let mut accounts = self.create_working_set();
        let indices = accounts.load_accounts(&leaves.iter().map(|located| located.leaf.address).collect::<Vec<_>>());
        leaves.into_iter().zip(indices).for_each(|(located, index)| *accounts[index].modify_account() = located.leaf);
        self.commit_changes(accounts).get_digest()
    }

    fn list_siblings(&self, key: &<Account as Leaf>::Key) -> Vec<Hash> {
        self.get_newest().prove_account(key).1
    }
}

/// Reads what [`SectionWriter::write_leaves`] wrote into the empty `sink`, and checks it against `digest`.
fn read_leaves<L: Leaf + BorshDeserialize>(
    section_name: &'static str,
    digest: TreeDigest,
    sink: &mut impl LeafSink<L>,
    reader: &mut impl Read,
) -> Result<(), SnapshotError> {
    let mut previous: Option<Located<L>> = None;
    for first_index in (0..digest.leaf_count).step_by(LEAF_CHUNK_LENGTH as usize) {
        let mut chunk = Vec::with_capacity(LEAF_CHUNK_LENGTH.min(digest.leaf_count - first_index) as usize);
        for _ in first_index..digest.leaf_count.min(first_index + LEAF_CHUNK_LENGTH) {
            let located = Located::new(L::deserialize_reader(&mut reader.take(MAX_LEAF_SIZE as u64))?);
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
        let leaves = paths.map(|path| TestLeaf { path, value: 1 });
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
