//! Why a consumer cannot continue at its cursor.

/// A consumer would repeat or skip payments if it continued.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PositionError {
    /// A bridge's database of an earlier release may not be the latest copy.
    #[error(
        "this database is a copy, or another one has continued its lane. Pass --first-sequence with the first payment that no \
         bridge has processed, which is at least {min_sequence}. An original of release 0.1.0 looks like a copy, and one of \
         0.2.0 can"
    )]
    OutdatedCopy {
        /// The first payment that no known database has processed.
        min_sequence: u64,
    },
    /// The operator's first sequence number would skip a payment that does not exist yet.
    #[error("--first-sequence {0} is too high: no gateway proves that payment #{previous} exists", previous = .0 - 1)]
    UnprovenFirstSequence(u64),
    /// The operator would skip the payment with this sequence number, which is in no gap.
    #[error(
        "a gateway serves payment #{0}, which is in no gap: remove --skip-gap, or pass a --first-sequence of at most {0}"
    )]
    RetainedPayment(u64),
    /// `first_sequence` contradicts the store.
    #[error(
        "--first-sequence is {first_sequence}, but this store continues at payment #{next_sequence}. Remove the flag, which a \
         restart or a restore does not need"
    )]
    FirstSequenceConflict {
        /// The requested first sequence number.
        first_sequence: u64,
        /// The store's next sequence number.
        next_sequence: u64,
    },
    /// The lane has fewer payments than the consumer counts as processed.
    #[error(
        "the lane has {proven_count} payments, but the next one to process is #{next_sequence}, so payments would be \
         skipped: the store followed another fork (see \"Frozen bridge\" in the runbook)"
    )]
    CounterAhead {
        /// The lane's proven counter.
        proven_count: u64,
        /// The consumer's next sequence number.
        next_sequence: u64,
    },
    /// The lane's account has assigned the lane to another store.
    #[error(
        "payment #{assignment_sequence} has assigned this lane to another store, which pays all later ones. To return the lane \
         to this store, run `tilbury lane assign --store {store_id}`, and start it again"
    )]
    Replaced {
        /// The ID of the replaced store.
        store_id: tilbury_types::StoreId,
        /// The sequence number of its successor's assignment.
        assignment_sequence: u64,
    },
    /// A converted store was not the first one to which its lane was assigned.
    #[error(
        "this converted store continues at payment #{next_sequence}, but the lane was assigned to another store before payment \
         #{assignment_sequence} assigned it to this one. If that store has not paid the payments between them, or a restore has undone \
         its payouts, start once with `--adopt --first-sequence {next_sequence}`. Otherwise pass {assignment_sequence} instead"
    )]
    DisputedBacklog {
        /// The store's cursor.
        next_sequence: u64,
        /// The sequence number of its own assignment.
        assignment_sequence: u64,
    },
    /// No gap starts at this sequence number.
    #[error("no gap starts at payment #{0}")]
    UnknownGap(u64),
}
