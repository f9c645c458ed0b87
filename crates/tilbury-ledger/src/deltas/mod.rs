//! Deltas: the changes between two final states, so that a restart need not execute the blocks between them.
//!
//! A delta is a set of chunks, like a snapshot, but it never leaves its node. Its head holds the newer state's values, and
//! lists its *parts*: the changes of each table, of each shard of the accounts and of each entry list. A loader applies a
//! chain of deltas to the data of a snapshot, hashes the result once, and compares it with the last delta's final header.

mod loader;
mod writer;

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{Hash, Header, Height};

pub(crate) use self::loader::load_state;
use crate::chunks::{ReadChunk, hash_id};
use crate::{Snapshot, SnapshotError};

/// A larger part continues in further chunks.
const MAX_CHUNK_SIZE: usize = 4 << 20;
const HEAD_ID: Hash = Hash::ZERO;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum PartId {
    /// The changed and the removed leaves of the table with this index in the order of a snapshot's sections.
    Table(u8),
    /// The new and the changed accounts of this shard.
    Accounts(u8),
    /// The list with this hash: the hash of the list that it continues, if any, and then the appended entries.
    List(Hash),
}

impl PartId {
    fn compute_chunk_id(self, chunk_index: u32) -> Hash {
        hash_id("delta", &(self, chunk_index))
    }
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Head {
    base_height: Height,
    /// What a snapshot of the newer state holds besides trees and lists.
    values: Vec<u8>,
    /// A part without changes is absent.
    chunk_counts: BTreeMap<PartId, u32>,
}

/// The changes from one final state of a ledger to a later one. Like a [`Snapshot`], it shares its data with the ledger.
#[derive(Clone, Debug)]
pub struct StateDelta {
    /// The older state.
    pub base: Snapshot,
    /// The newer state.
    pub target: Snapshot,
}

impl StateDelta {
    /// Returns the final header whose `state_root` commits to the newer state.
    pub fn get_header(&self) -> &Header {
        self.target.get_header()
    }

    /// Passes the ID and the bytes of each chunk to `write_chunk`.
    ///
    /// # Errors
    /// Returns the first error of `write_chunk`.
    ///
    /// # Panics
    /// Panics if the two states belong to different ledgers.
    pub fn write_chunks(&self, write_chunk: impl FnMut(Hash, &[u8]) -> io::Result<()>) -> io::Result<()> {
        writer::write_delta(self, write_chunk)
    }

    /// Returns the height of the older state of the delta whose chunks `read_chunk` returns by ID.
    ///
    /// # Errors
    /// Returns [`SnapshotError`] if the delta's head is unreadable or malformed.
    pub fn read_base_height(read_chunk: ReadChunk<'_>) -> Result<Height, SnapshotError> {
        Ok(Height::deserialize(&mut &read_chunk(&HEAD_ID)?[..])?)
    }
}
