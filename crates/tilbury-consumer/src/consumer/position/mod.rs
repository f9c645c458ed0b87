//! Keeps a consumer without a sink from repeating or skipping payments when its database is lost, copied or restored.
//!
//! [`marker`] stores one position record twice, [`identity`] recognizes a copied file, and [`decision`] has their rules.
//! [`published`] and [`publisher`] leave a third record with the gateways, [`succession`] stops a replaced consumer on another
//! machine, and [`takeover`] passes a lane to a sink.

pub(super) mod decision;
pub(super) mod identity;
pub(super) mod marker;
pub(super) mod published;
pub(super) mod publisher;
mod requests;
pub(super) mod succession;
pub(super) mod takeover;
#[cfg(test)]
mod tests;

use rusqlite::Connection;

use super::ranges::{self, MISSING, Range};
use crate::guard::Guard;

/// How far a consumer has come. No number ever decreases.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(crate) struct Progress {
    pub(crate) next_sequence: u64,
    /// Number of sequence numbers that are processed or skipped. It rises when a gap is filled, too.
    pub(crate) settled_count: u64,
    /// See [`super::effects::raise_revision`].
    pub(crate) revision: u64,
    /// The first and last number of each open gap. `None` if another database can have filled them.
    pub(crate) gaps: Option<Vec<(u64, u64)>>,
}

impl Progress {
    fn is_ahead_of(&self, other: &Self) -> bool {
        self.next_sequence > other.next_sequence
            || self.settled_count > other.settled_count
            || (self.revision > other.revision && Guard::Revision.is_enabled())
    }
}

/// The position that a database holds.
#[derive(Clone, Debug)]
pub(super) struct StoredPosition {
    pub(super) next_sequence: u64,
    pub(super) revision: u64,
    pub(super) gaps: Vec<Range>,
    /// Whether no other database can have processed the payments in `gaps`, or from `next_sequence` on.
    pub(super) is_confirmed: bool,
}

impl StoredPosition {
    pub(super) fn read_tables(database: &Connection) -> rusqlite::Result<Self> {
        let query = "SELECT next_sequence, is_confirmed, revision FROM consumer, consumer_effects";
        let (next_sequence, is_confirmed, revision) =
            database.prepare_cached(query)?.query_row([], |row| row.try_into())?;
        Ok(Self { next_sequence, revision, gaps: ranges::read_ranges(database, MISSING)?, is_confirmed })
    }

    fn to_progress(&self) -> Progress {
        let gaps: Vec<_> = self.gaps.iter().cloned().map(Range::into_inner).collect();
        let missing_count: u64 = gaps.iter().map(|(first, last)| last + 1 - first).sum();
        Progress {
            next_sequence: self.next_sequence,
            settled_count: self.next_sequence.saturating_sub(1 + missing_count),
            revision: self.revision,
            gaps: self.is_confirmed.then_some(gaps),
        }
    }
}
