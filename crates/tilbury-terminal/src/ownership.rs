//! Which payments of a lane a bridge's store pays out.
//!
//! The lane's account sends [assignments](tilbury_types::StoreId), which are payments of that lane. **A payment belongs to the
//! store that the last assignment before it names.** A store reads the lane without gaps, so it meets its successor's assignment
//! before any of its successor's payments, from any backup. A repeated assignment changes nothing.
//!
//! The payments between a store's cursor and its assignment are its [`Backlog`].

use core::fmt;
use core::str::FromStr;

use tilbury_types::StoreId;

/// What a store does with the payments between its cursor and its assignment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backlog {
    /// It skips them, because they belong to the previous store.
    Foreign,
    /// It has been the lane's bridge under an earlier release. It pays them, unless the lane was assigned to another store first.
    Inherited,
    /// It pays them, because the operator has stated that no other store does.
    Adopted,
}

/// The relation of a store to its lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LaneStatus {
    /// It pays nothing, and its cursor stays where it is, until it finds its assignment.
    Waiting(Backlog),
    /// It pays each payment.
    Active {
        /// The first payment of this assignment's period.
        first_sequence: u64,
        /// The assignment. Those before it are part of an adopted backlog, and have no effect.
        assignment_sequence: u64,
    },
    /// Its cursor is at an assignment to another store. It pays nothing unless it finds a later assignment of its own.
    Replaced,
}

/// What a store keeps beside its cursor. Its text form is the stored one, such as `9f2c… active 17 17`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ownership {
    /// The name by which the account assigns the lane.
    pub store_id: StoreId,
    /// Whether the store pays.
    pub status: LaneStatus,
}

/// What the operator's first sequence number means for an existing store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FirstSequenceEffect {
    /// The store has already started there, or has passed it.
    Unchanged,
    /// The cursor moves there, and the store waits with an [adopted](Backlog::Adopted) backlog.
    Adoption,
    /// The store has skipped that payment, or would now skip payments of its own.
    Conflict,
}

impl Ownership {
    /// Returns the ownership of the same store with `status`.
    #[must_use]
    pub fn with_status(self, status: LaneStatus) -> Self {
        Self { status, ..self }
    }

    /// Returns whether the payment `sequence`, which is an assignment if it has an `assigned_store`, ends the period of this store.
    pub fn is_replaced_by(self, sequence: u64, assigned_store: Option<StoreId>) -> bool {
        let LaneStatus::Active { assignment_sequence, .. } = self.status else { return false };
        sequence > assignment_sequence && assigned_store.is_some_and(|store_id| store_id != self.store_id)
    }

    /// Returns the search that a store with the cursor `next_sequence` must complete before it pays, unless it is active.
    pub fn start_search(self, next_sequence: u64) -> Option<AssignmentSearch> {
        let backlog = match self.status {
            LaneStatus::Active { .. } => return None,
            LaneStatus::Waiting(backlog) => backlog,
            LaneStatus::Replaced => Backlog::Foreign,
        };
        Some(AssignmentSearch { ownership: self, backlog, backlog_sequence: next_sequence, next_sequence })
    }

    /// Applies the operator's `first_sequence` to a store with the cursor `next_sequence`. With `skips_gap`, the operator gives
    /// up the payments between them. Those can include an assignment, so the store then needs a new one.
    pub fn check_first_sequence(self, next_sequence: u64, first_sequence: u64, skips_gap: bool) -> FirstSequenceEffect {
        match self.status {
            LaneStatus::Active { .. } if first_sequence > next_sequence && skips_gap => FirstSequenceEffect::Adoption,
            LaneStatus::Active { first_sequence: start, .. } if (start..=next_sequence).contains(&first_sequence) => {
                FirstSequenceEffect::Unchanged
            }
            LaneStatus::Active { .. } => FirstSequenceEffect::Conflict,
            LaneStatus::Waiting(Backlog::Adopted) if first_sequence == next_sequence => FirstSequenceEffect::Unchanged,
            _ if first_sequence >= next_sequence => FirstSequenceEffect::Adoption,
            // The number is left over from its first start, and must not hide that it is replaced.
            LaneStatus::Replaced => FirstSequenceEffect::Unchanged,
            LaneStatus::Waiting(_) => FirstSequenceEffect::Conflict,
        }
    }
}

/// A store's search for its assignment. It reads the lane from the store's cursor on, and is not stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AssignmentSearch {
    ownership: Ownership,
    backlog: Backlog,
    /// The store's cursor.
    backlog_sequence: u64,
    next_sequence: u64,
}

/// The result of an [`AssignmentSearch`]. The store commits both values together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Activation {
    /// The new cursor. The payments that it passes belong to other stores.
    pub next_sequence: u64,
    /// Its status is [`LaneStatus::Active`].
    pub ownership: Ownership,
}

impl AssignmentSearch {
    /// Returns the ownership of the store that searches.
    pub fn get_ownership(&self) -> Ownership {
        self.ownership
    }

    /// Returns the payment that [`Self::examine_payment`] takes next.
    pub fn get_next_sequence(&self) -> u64 {
        self.next_sequence
    }

    /// Returns whether the store has met another store's assignment instead of inheriting. That store can have paid the backlog, or
    /// can be an earlier conversion that a restore has undone. Only the operator knows, so the store must not activate by itself.
    pub fn has_disputed_backlog(&self) -> bool {
        self.ownership.status == LaneStatus::Waiting(Backlog::Inherited) && self.backlog == Backlog::Foreign
    }

    /// Examines the next payment, which is an assignment if it has an `assigned_store`.
    pub fn examine_payment(&mut self, assigned_store: Option<StoreId>) -> Option<Activation> {
        let assignment_sequence = self.next_sequence;
        self.next_sequence += 1;
        if assigned_store? != self.ownership.store_id {
            // That store can be another conversion of the same database, which has inherited the same payments.
            if self.backlog == Backlog::Inherited {
                self.backlog = Backlog::Foreign;
            }
            return None;
        }
        let first_sequence = if self.backlog == Backlog::Foreign { assignment_sequence } else { self.backlog_sequence };
        let ownership = self.ownership.with_status(LaneStatus::Active { first_sequence, assignment_sequence });
        Some(Activation { next_sequence: first_sequence, ownership })
    }
}

impl fmt::Display for Ownership {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} ", self.store_id)?;
        match self.status {
            LaneStatus::Waiting(Backlog::Foreign) => write!(formatter, "waiting"),
            LaneStatus::Waiting(Backlog::Inherited) => write!(formatter, "inheriting"),
            LaneStatus::Waiting(Backlog::Adopted) => write!(formatter, "adopting"),
            LaneStatus::Active { first_sequence, assignment_sequence } => {
                write!(formatter, "active {first_sequence} {assignment_sequence}")
            }
            LaneStatus::Replaced => write!(formatter, "replaced"),
        }
    }
}

/// Text is not the stored form of an [`Ownership`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the stored ownership is not a store ID followed by a status")]
pub struct OwnershipTextError;

impl FromStr for Ownership {
    type Err = OwnershipTextError;

    fn from_str(text: &str) -> Result<Self, OwnershipTextError> {
        let parse_sequence = |word: &str| word.parse().map_err(|_| OwnershipTextError);
        let (store_id, status) = text.split_once(' ').ok_or(OwnershipTextError)?;
        let status = match status.split(' ').collect::<alloc::vec::Vec<_>>()[..] {
            ["waiting"] => LaneStatus::Waiting(Backlog::Foreign),
            ["inheriting"] => LaneStatus::Waiting(Backlog::Inherited),
            ["adopting"] => LaneStatus::Waiting(Backlog::Adopted),
            ["active", first, assignment] => LaneStatus::Active {
                first_sequence: parse_sequence(first)?,
                assignment_sequence: parse_sequence(assignment)?,
            },
            ["replaced"] => LaneStatus::Replaced,
            _ => return Err(OwnershipTextError),
        };
        Ok(Self { store_id: store_id.parse().map_err(|_| OwnershipTextError)?, status })
    }
}
