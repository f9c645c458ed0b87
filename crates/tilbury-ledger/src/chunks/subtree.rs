//! The parts of a sparse Merkle tree.
//!
//! The top part of a large tree is an *index*: one slot for each subtree at a depth that the leaf count determines. Any other
//! part lists a subtree's leaves. Anybody can choose keys whose paths share a prefix, so such a list ends at a size limit. It is
//! then followed by the hashes of the remaining subtrees, which become parts of their own.

use std::borrow::Borrow;
use std::collections::VecDeque;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::state::{hash_account_node, is_right_branch};
use tilbury_types::{Hash, encode, encode_into};

use super::hash_id;
use crate::SnapshotError;
use crate::state::snapshot_sections::{MAX_LEAF_SIZE, StoredLeaf, check_section};
use crate::state::tree::TreeDigest;

/// Maximum mean number of leaves in a slot, unless the index has [`MAX_INDEX_DEPTH`].
const MAX_MEAN_LEAF_COUNT: u64 = 1 << 14;
const MAX_INDEX_DEPTH: u32 = 14;
/// Size of the leaves in a part from which it takes no further leaf.
pub(super) const LEAVES_SIZE_LIMIT: usize = 2 << 20;
/// The size of a leaf by which top parts are packed.
pub(super) const ESTIMATED_LEAF_SIZE: usize = 64;
const PATH_BIT_COUNT: usize = 256;
/// Size of a [`Slot::Subtree`].
const SLOT_SIZE: usize = 1 + size_of::<Hash>();

type Verifier = fn(&Subtree, &[u8]) -> Result<Vec<Subtree>, SnapshotError>;

/// A non-empty subtree whose hash is authenticated.
#[derive(Clone, Copy, Debug)]
pub(super) struct Subtree {
    section_name: &'static str,
    hash: Hash,
    depth: usize,
    /// A path that leads through the subtree.
    pub(super) path: Hash,
    /// An upper bound of the number of its leaves.
    max_leaf_count: u64,
    /// The depth of its slots if the part is an index, and otherwise 0.
    pub(super) index_depth: usize,
    /// [`verify_part`] for the tree's type of leaf.
    verifier: Verifier,
}

/// A single leaf moves up past empty siblings, so its hash does not show its slot. The index therefore contains such a leaf.
#[derive(BorshSerialize, BorshDeserialize)]
enum Slot<L> {
    Empty,
    Subtree(Hash),
    Leaf(L),
}

/// The unverified content of a part.
pub(super) struct DecodedPart<L> {
    pub(super) leaves: Vec<L>,
    pub(super) children: Vec<Subtree>,
}

/// An input of [`compute_subtree_hash`].
struct Node {
    path: Hash,
    hash: Hash,
    /// `None` for a leaf.
    depth: Option<usize>,
}

pub(super) fn compute_leaf_path<L: StoredLeaf>(leaf: &L) -> Hash {
    L::compute_path(leaf.get_key())
}

/// Returns the first `depth` bits of `path`, which are at most 16.
pub(super) fn get_slot_index(path: &Hash, depth: usize) -> usize {
    usize::from(u16::from_be_bytes([path.0[0], path.0[1]])) >> (16 - depth)
}

/// Returns the hash of the subtree at `depth` that consists of `nodes`, whose paths ascend strictly and share `depth` bits.
/// Returns `None` if one node lies inside another.
fn compute_subtree_hash(nodes: &[Node], depth: usize) -> Option<Hash> {
    match nodes {
        [] => Some(Hash::ZERO),
        [node] if node.depth.is_none_or(|node_depth| node_depth == depth) => Some(node.hash),
        [node] if node.depth < Some(depth) => None,
        _ => {
            let (left, right) = nodes.split_at(nodes.partition_point(|node| !is_right_branch(&node.path, depth)));
            Some(hash_account_node(&compute_subtree_hash(left, depth + 1)?, &compute_subtree_hash(right, depth + 1)?))
        }
    }
}

fn verify_part<L: StoredLeaf>(subtree: &Subtree, bytes: &[u8]) -> Result<Vec<Subtree>, SnapshotError> {
    let DecodedPart { leaves, children } = subtree.decode_part::<L>(bytes)?;
    let leaves =
        leaves.iter().map(|leaf| Node { path: compute_leaf_path(leaf), hash: leaf.compute_hash(), depth: None });
    let mut nodes = Vec::from_iter(leaves);
    nodes.extend(children.iter().map(|child| Node { path: child.path, hash: child.hash, depth: Some(child.depth) }));
    if subtree.index_depth > 0 {
        nodes.sort_by_key(|node| node.path);
    }
    let is_valid = nodes.is_sorted_by(|first, second| first.path < second.path)
        && [nodes.first(), nodes.last()].into_iter().flatten().all(|node| subtree.contains_path(&node.path))
        && compute_subtree_hash(&nodes, subtree.depth) == Some(subtree.hash);
    check_section(subtree.section_name, is_valid).map(|()| children)
}

impl Subtree {
    /// Returns the top part of the tree with `digest`. An empty tree has none.
    pub(super) fn for_tree<L: StoredLeaf>(section_name: &'static str, digest: TreeDigest) -> Option<Self> {
        let slot_count = digest.leaf_count.div_ceil(MAX_MEAN_LEAF_COUNT).next_power_of_two();
        (digest.leaf_count > 0).then_some(Self {
            section_name,
            hash: digest.root,
            depth: 0,
            path: Hash::ZERO,
            max_leaf_count: digest.leaf_count,
            index_depth: slot_count.ilog2().min(MAX_INDEX_DEPTH) as usize,
            verifier: verify_part::<L>,
        })
    }

    pub(super) fn compute_id(&self) -> Hash {
        hash_id(if self.index_depth > 0 { "index" } else { "leaves" }, &self.hash)
    }

    pub(super) fn estimate_size(&self) -> usize {
        match self.index_depth {
            0 => self.max_leaf_count as usize * ESTIMATED_LEAF_SIZE,
            depth => SLOT_SIZE << depth,
        }
    }

    pub(super) fn get_max_size(&self) -> usize {
        let max_truncated_size = LEAVES_SIZE_LIMIT + MAX_LEAF_SIZE + PATH_BIT_COUNT * size_of::<Hash>();
        match self.index_depth {
            0 if self.max_leaf_count < (LEAVES_SIZE_LIMIT / MAX_LEAF_SIZE) as u64 => {
                self.max_leaf_count as usize * MAX_LEAF_SIZE
            }
            0 => max_truncated_size,
            // The sibling of a slot with a leaf is empty.
            depth => (MAX_LEAF_SIZE + 2) << (depth - 1),
        }
    }

    /// Returns the subtrees that `bytes` name by their hashes.
    pub(super) fn verify_bytes(&self, bytes: &[u8]) -> Result<Vec<Self>, SnapshotError> {
        (self.verifier)(self, bytes)
    }

    fn contains_path(&self, path: &Hash) -> bool {
        (0..self.depth).all(|depth| is_right_branch(path, depth) == is_right_branch(&self.path, depth))
    }

    fn build_slot(&self, slot_index: usize, hash: Hash) -> Self {
        let mut path = Hash::ZERO;
        path.0[..2].copy_from_slice(&((slot_index << (16 - self.index_depth)) as u16).to_be_bytes());
        Self { hash, depth: self.index_depth, path, index_depth: 0, ..*self }
    }

    /// Returns the non-empty subtrees to the right of `leaf_path` in ascending order. `siblings` start at this subtree's depth.
    fn list_right_siblings(&self, leaf_path: &Hash, siblings: &[Hash]) -> Vec<Self> {
        let build_sibling = |(offset, hash): (usize, &Hash)| {
            let (depth, mut path) = (self.depth + offset, *leaf_path);
            path.0[depth / 8] |= 0x80 >> (depth % 8);
            (path != *leaf_path && *hash != Hash::ZERO).then_some(Self { hash: *hash, depth: depth + 1, path, ..*self })
        };
        siblings.iter().enumerate().rev().filter_map(build_sibling).collect()
    }

    /// Returns one hash per depth down to the deepest of the right `siblings`, with zero at every other depth.
    fn encode_right_siblings(&self, siblings: &[Self]) -> Vec<u8> {
        let mut hashes = vec![[0; 32]; siblings.first().map_or(0, |deepest| deepest.depth - self.depth)];
        siblings.iter().for_each(|sibling| hashes[sibling.depth - 1 - self.depth] = sibling.hash.0);
        hashes.into_flattened()
    }

    /// Decodes `bytes` without hashing the leaves.
    pub(super) fn decode_part<L: StoredLeaf>(&self, bytes: &[u8]) -> Result<DecodedPart<L>, SnapshotError> {
        if self.index_depth > 0 { self.decode_index(bytes) } else { self.decode_leaves(bytes) }
    }

    fn decode_index<L: StoredLeaf>(&self, mut bytes: &[u8]) -> Result<DecodedPart<L>, SnapshotError> {
        let mut part = DecodedPart { leaves: Vec::new(), children: Vec::new() };
        for first_index in (0..1 << self.index_depth).step_by(2) {
            let pair = <[Slot<L>; 2]>::deserialize(&mut bytes)?;
            let has_empty_slot = pair.iter().any(|slot| matches!(slot, Slot::Empty));
            for (slot_index, slot) in (first_index..).zip(pair) {
                match slot {
                    Slot::Empty => {}
                    Slot::Subtree(hash) => {
                        check_section(self.section_name, hash != Hash::ZERO)?;
                        part.children.push(self.build_slot(slot_index, hash));
                    }
                    Slot::Leaf(leaf) => {
                        let is_in_slot = get_slot_index(&compute_leaf_path(&leaf), self.index_depth) == slot_index;
                        check_section(self.section_name, has_empty_slot && is_in_slot)?;
                        part.leaves.push(leaf);
                    }
                }
            }
        }
        check_section(self.section_name, bytes.is_empty()).map(|()| part)
    }

    fn decode_leaves<L: StoredLeaf>(&self, bytes: &[u8]) -> Result<DecodedPart<L>, SnapshotError> {
        let (mut leaves, mut rest) =
            (Vec::with_capacity(bytes.len() / size_of::<L>().max(ESTIMATED_LEAF_SIZE / 2)), bytes);
        while leaves.is_empty() || (!rest.is_empty() && bytes.len() - rest.len() < LEAVES_SIZE_LIMIT) {
            leaves.push(L::deserialize(&mut rest)?);
        }
        let siblings = Vec::from_iter(rest.as_chunks().0.iter().copied().map(Hash).take(PATH_BIT_COUNT - self.depth));
        let children = self.list_right_siblings(&compute_leaf_path(&leaves[leaves.len() - 1]), &siblings);
        check_section(self.section_name, self.encode_right_siblings(&children) == rest)?;
        Ok(DecodedPart { leaves, children })
    }

    /// Passes the ID and the encoding of every other part of this whole tree to `write_part`, and returns this part's encoding.
    /// `leaves` are in ascending order of path. The hashes come from `list_siblings`, which returns the proof of a leaf.
    pub(super) fn encode_tree<L: StoredLeaf>(
        &self,
        mut leaves: impl Iterator<Item = impl Borrow<L>>,
        list_siblings: &impl Fn(&L) -> Vec<Hash>,
        write_part: &mut impl FnMut(Hash, &[u8]) -> io::Result<()>,
    ) -> io::Result<Vec<u8>> {
        /// Number of leaves of which only the last one's path is computed.
        const BATCH_LENGTH: usize = 1024;
        if self.index_depth == 0 {
            return self.encode_leaves(&Vec::from_iter(leaves), list_siblings, write_part);
        }
        let find_slot_index = |leaf: &L| get_slot_index(&compute_leaf_path(leaf), self.index_depth);
        let (mut buffer, mut index_bytes) = (VecDeque::new(), Vec::new());
        for slot_index in 0..1 << self.index_depth {
            while buffer.back().is_none_or(|leaf| find_slot_index(Borrow::borrow(leaf)) <= slot_index)
                && let Some(leaf) = leaves.next()
            {
                buffer.extend([leaf].into_iter().chain(leaves.by_ref().take(BATCH_LENGTH)));
            }
            let leaf_count = buffer.partition_point(|leaf| find_slot_index(leaf.borrow()) <= slot_index);
            let slot_leaves = Vec::from_iter(buffer.drain(..leaf_count));
            let slot = slot_leaves.first().map_or(Slot::Empty, |leaf| self.derive_slot(leaf.borrow(), list_siblings));
            if let Slot::Subtree(hash) = slot {
                let child = self.build_slot(slot_index, hash);
                let bytes = child.encode_leaves(&slot_leaves, list_siblings, write_part)?;
                write_part(child.compute_id(), &bytes)?;
            }
            index_bytes.extend(encode(&slot));
        }
        Ok(index_bytes)
    }

    /// Returns the slot that contains `leaf`.
    fn derive_slot<L: StoredLeaf>(&self, leaf: &L, list_siblings: &impl Fn(&L) -> Vec<Hash>) -> Slot<L> {
        let (path, siblings) = (compute_leaf_path(leaf), list_siblings(leaf));
        if siblings.len() < self.index_depth {
            return Slot::Leaf(leaf.clone());
        }
        let hash_parent = |hash, depth: usize| match is_right_branch(&path, depth) {
            true => hash_account_node(&siblings[depth], &hash),
            false => hash_account_node(&hash, &siblings[depth]),
        };
        Slot::Subtree((self.index_depth..siblings.len()).rev().fold(leaf.compute_hash(), hash_parent))
    }

    fn encode_leaves<L: StoredLeaf>(
        &self,
        leaves: &[impl Borrow<L>],
        list_siblings: &impl Fn(&L) -> Vec<Hash>,
        write_part: &mut impl FnMut(Hash, &[u8]) -> io::Result<()>,
    ) -> io::Result<Vec<u8>> {
        let (mut bytes, mut leaf_count) = (Vec::new(), 0);
        while leaf_count < leaves.len() && bytes.len() < LEAVES_SIZE_LIMIT {
            encode_into(leaves[leaf_count].borrow(), &mut bytes);
            leaf_count += 1;
        }
        let (last_leaf, mut rest) = (leaves[leaf_count - 1].borrow(), &leaves[leaf_count..]);
        if !rest.is_empty() {
            let children =
                self.list_right_siblings(&compute_leaf_path(last_leaf), &list_siblings(last_leaf)[self.depth..]);
            bytes.extend(self.encode_right_siblings(&children));
            for child in children {
                let leaf_count = rest.partition_point(|leaf| child.contains_path(&compute_leaf_path(leaf.borrow())));
                let child_bytes = child.encode_leaves(&rest[..leaf_count], list_siblings, write_part)?;
                write_part(child.compute_id(), &child_bytes)?;
                rest = &rest[leaf_count..];
            }
        }
        Ok(bytes)
    }
}
