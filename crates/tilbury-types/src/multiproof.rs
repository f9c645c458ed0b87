//! One Merkle proof for several receipts of a block.
//!
//! A verifier knows the leaves of the proven receipts. At each level of the [tree](crate::merkle), it needs the sibling of
//! each known node, unless that sibling is known too or does not exist. The proof lists exactly those, level by level from
//! the leaves, and in ascending order of index within a level. So the indices determine the number and the position of all
//! siblings, and a set of receipts has exactly one valid encoding.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::merkle::{MerkleTree, hash_root, iterate_siblings};
use crate::{Domain, Hash, HeaderProof, MessageList, PaymentProof, Receipt, ReceiptProof, encode_into, hash_pairs};

/// Maximum number of receipts in a multiproof. Each needs at most 32 siblings.
pub const MAX_MULTIPROOF_RECEIPT_COUNT: usize = 256;

/// A multiproof does not lead to a root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MultiproofError {
    /// The list of receipts is empty or too long.
    #[error("multiproof has {0} receipts, expected 1 to {MAX_MULTIPROOF_RECEIPT_COUNT}")]
    ReceiptCount(usize),
    /// An index is repeated, out of order, or not in the tree.
    #[error("indices of a multiproof must be strictly ascending and below receipt_count {0}")]
    InvalidIndices(u32),
    /// Siblings are missing or unused.
    #[error("{0} siblings do not match the indices and receipt_count")]
    SiblingCount(usize),
}

/// Receipts of one block, with the nodes that connect them to its `receipts_root`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptMultiproof {
    /// Number of receipts in the block.
    pub receipt_count: u32,
    /// The leaf index of each proven receipt, in strictly ascending order, with that receipt.
    pub receipts: Vec<(u32, Receipt)>,
    /// The nodes that cannot be computed from `receipts`.
    pub siblings: Vec<Hash>,
}

/// Proof that receipts of one block are final. It proves what a [`PaymentProof`] does, without repeating any node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentMultiproof {
    /// Proves the block's header.
    pub header: HeaderProof,
    /// Connects the receipts to that header.
    pub multiproof: ReceiptMultiproof,
}

/// The index of a node within its level, and its hash.
type Node = (u32, Hash);

/// A node that a multiproof lists.
struct SiblingPosition {
    level: u32,
    index: u32,
    /// The position in the list of receipts of one whose path has this node.
    receipt_position: usize,
}

/// Returns the number of levels below the top node of a tree with `leaf_count` leaves, which is not zero.
fn count_levels(leaf_count: u32) -> u32 {
    u32::BITS - (leaf_count - 1).leading_zeros()
}

/// Returns the index of the sibling of node `index` at `level`. The last node of a level can lack one.
fn find_sibling(level: u32, index: u32, leaf_count: u32) -> Option<u32> {
    Some(index ^ 1).filter(|sibling_index| *sibling_index <= (leaf_count - 1) >> level)
}

fn have_same_parent<T>(first: &(u32, T), second: &(u32, T)) -> bool {
    first.0 / 2 == second.0 / 2
}

fn check_indices(receipts: &[(u32, Receipt)], receipt_count: u32) -> Result<(), MultiproofError> {
    if !(1..=MAX_MULTIPROOF_RECEIPT_COUNT).contains(&receipts.len()) {
        return Err(MultiproofError::ReceiptCount(receipts.len()));
    }
    let is_ascending = receipts.is_sorted_by(|first, second| first.0 < second.0);
    let is_in_tree = receipts.iter().all(|(index, _)| *index < receipt_count);
    if is_ascending && is_in_tree { Ok(()) } else { Err(MultiproofError::InvalidIndices(receipt_count)) }
}

/// Returns the nodes that the multiproof of `receipts` lists, in its order.
fn list_siblings(receipts: &[(u32, Receipt)], receipt_count: u32) -> Result<Vec<SiblingPosition>, MultiproofError> {
    check_indices(receipts, receipt_count)?;
    let mut nodes = Vec::from_iter(receipts.iter().map(|(index, _)| *index).zip(0..));
    let mut siblings = Vec::with_capacity(receipts.len() + count_levels(receipt_count) as usize);
    for level in 0..count_levels(receipt_count) {
        for children in nodes.chunk_by(have_same_parent) {
            if let [(child_index, receipt_position)] = *children
                && let Some(index) = find_sibling(level, child_index, receipt_count)
            {
                siblings.push(SiblingPosition { level, index, receipt_position });
            }
        }
        nodes.iter_mut().for_each(|(index, _)| *index /= 2);
        nodes.dedup_by_key(|(index, _)| *index);
    }
    Ok(siblings)
}

impl ReceiptMultiproof {
    /// Builds the multiproof of `receipts`, which are leaves of `tree`.
    ///
    /// # Errors
    /// Returns [`MultiproofError`] if the number or the indices of `receipts` are invalid.
    pub fn from_tree(tree: &MerkleTree, receipts: Vec<(u32, Receipt)>) -> Result<Self, MultiproofError> {
        let receipt_count = tree.get_leaf_count() as u32;
        let read_node = |sibling: &SiblingPosition| tree.get_levels()[sibling.level as usize][sibling.index as usize];
        let siblings = list_siblings(&receipts, receipt_count)?.iter().map(read_node).collect();
        Ok(Self { receipt_count, receipts, siblings })
    }

    /// Merges `proofs`, which are of one block with `receipt_count` receipts. It computes no hash, and so verifies none.
    ///
    /// # Errors
    /// Returns [`MultiproofError`] if the number or the indices of `proofs` are invalid, or a path lacks a needed node.
    pub fn from_single_proofs(receipt_count: u32, proofs: &[ReceiptProof]) -> Result<Self, MultiproofError> {
        let receipts = Vec::from_iter(proofs.iter().map(|proof| (proof.index, proof.receipt.clone())));
        let read_node = |sibling: &SiblingPosition| {
            let ReceiptProof { index, path, .. } = &proofs[sibling.receipt_position];
            let mut path_nodes = iterate_siblings((*index).into(), receipt_count.into()).zip(path);
            let node = path_nodes.find_map(|((level, _), node)| (level == sibling.level).then_some(*node));
            node.ok_or(MultiproofError::SiblingCount(path.len()))
        };
        let siblings = list_siblings(&receipts, receipt_count)?.iter().map(read_node).collect::<Result<_, _>>()?;
        Ok(Self { receipt_count, receipts, siblings })
    }

    /// Returns the root to which the receipts lead. They are proven only if it is the `receipts_root` of a final header.
    ///
    /// # Errors
    /// Returns [`MultiproofError`] if the proof is not well formed.
    pub fn compute_root(&self) -> Result<Hash, MultiproofError> {
        self.hash_levels(|_| {})
    }

    /// Returns the single proof of each receipt. Each leads to the result of [`Self::compute_root`].
    ///
    /// # Errors
    /// As [`Self::compute_root`].
    pub fn to_single_proofs(&self) -> Result<Vec<ReceiptProof>, MultiproofError> {
        let mut levels = Vec::new();
        self.hash_levels(|nodes| levels.push(nodes.to_vec()))?;
        let read_node = |(level, index): (u32, u64)| {
            let nodes: &[Node] = &levels[level as usize];
            let position = nodes.binary_search_by_key(&index, |(index, _)| u64::from(*index));
            nodes[position.expect("a level has the sibling of each known node")].1
        };
        let build_proof = |(index, receipt): &(u32, Receipt)| ReceiptProof {
            receipt: receipt.clone(),
            index: *index,
            path: iterate_siblings((*index).into(), self.receipt_count.into()).map(read_node).collect(),
        };
        Ok(self.receipts.iter().map(build_proof).collect())
    }

    /// Returns the root. `visit_level` gets the known nodes of each level below the top, with their siblings.
    fn hash_levels(&self, mut visit_level: impl FnMut(&[Node])) -> Result<Hash, MultiproofError> {
        check_indices(&self.receipts, self.receipt_count)?;
        let count_error = MultiproofError::SiblingCount(self.siblings.len());
        let mut unused_siblings = self.siblings.iter();
        let mut known_nodes = self.hash_leaves();
        let mut level_nodes = Vec::with_capacity(2 * known_nodes.len());
        for level in 0..count_levels(self.receipt_count) {
            level_nodes.clear();
            for children in known_nodes.chunk_by(have_same_parent) {
                if let [child] = *children
                    && let Some(index) = find_sibling(level, child.0, self.receipt_count)
                {
                    let sibling = (index, *unused_siblings.next().ok_or(count_error)?);
                    level_nodes.extend(if index < child.0 { [sibling, child] } else { [child, sibling] });
                } else {
                    level_nodes.extend_from_slice(children);
                }
            }
            visit_level(&level_nodes);
            // Only the last node of a level can be unpaired, and it moves up unchanged.
            let (pairs, unpaired) = level_nodes.as_chunks::<2>();
            let parent_hashes = hash_pairs(Domain::MerkleNode, pairs.iter().map(|[left, right]| [&left.1, &right.1]));
            known_nodes.clear();
            known_nodes.extend(pairs.iter().map(|[left, _]| left.0 / 2).zip(parent_hashes));
            known_nodes.extend(unpaired.iter().map(|(index, hash)| (index / 2, *hash)));
        }
        if unused_siblings.next().is_some() {
            return Err(count_error);
        }
        Ok(hash_root(self.receipt_count.into(), &known_nodes[0].1))
    }

    fn hash_leaves(&self) -> Vec<Node> {
        let mut messages = MessageList::with_capacity(self.receipts.len());
        for (_, receipt) in &self.receipts {
            messages.push_message(Domain::ReceiptLeaf, |bytes| encode_into(receipt, bytes));
        }
        self.receipts.iter().map(|(index, _)| *index).zip(messages.compute_hashes()).collect()
    }
}

impl PaymentMultiproof {
    /// Returns the equivalent proof with a path for each receipt. Any of its receipts can be removed, for example to keep
    /// the proof of one payment, or to pass it to a contract.
    ///
    /// # Errors
    /// Returns [`MultiproofError`] if the proof is not well formed.
    pub fn to_payment_proof(&self) -> Result<PaymentProof, MultiproofError> {
        let receipts = self.multiproof.to_single_proofs()?;
        Ok(PaymentProof { header: self.header.clone(), receipt_count: self.multiproof.receipt_count, receipts })
    }
}
