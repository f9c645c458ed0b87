//! The records of the staking tables. Each table is a sparse Merkle tree, so a block hashes only what it changes.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{Address, BlsPublicKey, Checkpoint, Domain, Endpoint, Hash, NetworkKey, Stake, Term, hash_value};

use crate::state::tree::{Leaf, Tree};

/// A row of a staking table.
pub(crate) trait Record: BorshSerialize + Send + Sync + 'static {
    /// The kind tag in the record's path and leaf.
    const TABLE_TAG: u8;
    type Key: BorshSerialize + Eq;

    fn get_record_key(&self) -> &Self::Key;
}

impl<R: Record> Leaf for Arc<R> {
    type Key = R::Key;

    fn get_key(&self) -> &R::Key {
        self.get_record_key()
    }

    fn compute_path(key: &R::Key) -> Hash {
        hash_value(Domain::RecordPath, &(R::TABLE_TAG, key))
    }

    fn compute_hash(&self) -> Hash {
        hash_value(Domain::RecordLeaf, &(R::TABLE_TAG, self))
    }
}

pub(super) type Table<R> = Tree<Arc<R>>;

macro_rules! implement_record {
    ($record:ident, $table_tag:literal, $key_field:ident: $key:ty) => {
        impl Record for $record {
            const TABLE_TAG: u8 = $table_tag;
            type Key = $key;

            fn get_record_key(&self) -> &$key {
                &self.$key_field
            }
        }
    };
}

implement_record!(Candidate, 0, owner: Address);
implement_record!(VoteKeyRecord, 1, vote_key: BlsPublicKey);
implement_record!(NetworkKeyRecord, 2, network_key: NetworkKey);
implement_record!(TermRecord, 3, term: Term);
implement_record!(FenceNonceRecord, 4, key_and_nonce: (BlsPublicKey, Hash));

/// An admitted owner.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Candidate {
    pub(super) owner: Address,
    /// `None` until the owner registers.
    pub(super) node: Option<CandidateNode>,
    pub(super) stake: Stake,
    pub(super) is_jailed: bool,
    /// In ascending order of `last_term`.
    pub(super) unbonding: Vec<UnbondingEntry>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct CandidateNode {
    pub(super) vote_key: BlsPublicKey,
    pub(super) endpoint: Endpoint,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct UnbondingEntry {
    pub(super) stake: Stake,
    /// The last term whose set may count the stake.
    pub(super) last_term: Term,
}

impl Candidate {
    pub(super) fn new(owner: Address) -> Self {
        Self { owner, node: None, stake: Stake(0), is_jailed: false, unbonding: Vec::new() }
    }

    pub(super) fn get_vote_key(&self) -> Option<BlsPublicKey> {
        self.node.as_ref().map(|node| node.vote_key)
    }

    /// Returns the bonded plus the unbonding stake.
    pub(super) fn sum_slashable_stake(&self) -> Stake {
        Stake(self.stake.0 + self.unbonding.iter().map(|entry| entry.stake.0).sum::<u64>())
    }
}

/// The bit of [`VoteKeyRecord::fence_count`] that marks the key as running in `fence_term`.
const RUNNING_FLAG: u8 = 0x80;

/// A vote key that was ever registered.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct VoteKeyRecord {
    pub(super) vote_key: BlsPublicKey,
    pub(super) owner: Address,
    /// The last term whose set contains the key.
    pub(super) last_seated_term: Option<Term>,
    /// The last term whose checkpoint the key signed on chain.
    pub(super) last_ready_term: Option<Term>,
    /// The last term in which the key had a fence nonce or was running, and the number of its nonces in that term plus
    /// any [`RUNNING_FLAG`].
    pub(super) fence_term: Term,
    pub(super) fence_count: u8,
    pub(super) is_slashed: bool,
}

impl VoteKeyRecord {
    pub(super) fn new(vote_key: BlsPublicKey, owner: Address) -> Self {
        let (last_seated_term, last_ready_term) = (None, None);
        Self {
            vote_key,
            owner,
            last_seated_term,
            last_ready_term,
            fence_term: Term(0),
            fence_count: 0,
            is_slashed: false,
        }
    }

    fn get_flagged_count(&self, term: Term) -> u8 {
        if self.fence_term == term { self.fence_count } else { 0 }
    }

    pub(super) fn get_fence_count(&self, term: Term) -> u8 {
        self.get_flagged_count(term) & !RUNNING_FLAG
    }

    pub(super) fn increment_fence_count(&mut self, term: Term) {
        (self.fence_term, self.fence_count) = (term, self.get_flagged_count(term) + 1);
    }

    pub(super) fn is_running(&self, term: Term) -> bool {
        self.get_flagged_count(term) & RUNNING_FLAG != 0
    }

    pub(super) fn mark_as_running(&mut self, term: Term) {
        (self.fence_term, self.fence_count) = (term, self.get_flagged_count(term) | RUNNING_FLAG);
    }
}

/// A network key that was ever registered. No other owner can register it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct NetworkKeyRecord {
    pub(super) network_key: NetworkKey,
    pub(super) owner: Address,
}

/// A term whose root is on this chain.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct TermRecord {
    pub(super) term: Term,
    pub(super) checkpoint: Checkpoint,
    /// The timestamp of the first block that proves the term's last block final.
    pub(super) end_final_time_ms: Option<u64>,
}

/// A fence nonce that is on chain. The record prevents its replay.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct FenceNonceRecord {
    pub(super) key_and_nonce: (BlsPublicKey, Hash),
}
