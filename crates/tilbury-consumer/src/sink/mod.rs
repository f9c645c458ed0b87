//! Exactly-once effects in another system, such as a partner's ledger.
//!
//! A *sink* stores the lane's cursor with the effects, and advances it by compare-and-set in the same transaction. The
//! process keeps only a trusted state. So any number of processes can feed one sink, each from any backup of its disk.

mod consumer;
#[cfg(feature = "postgres")]
mod postgres;
mod setup;

use std::path::PathBuf;

pub use consumer::SinkConsumer;
#[cfg(feature = "postgres")]
pub use postgres::PostgresLedger;
pub use setup::SinkSetup;
use tilbury_client::{ClientError, PositionError, StorageError};
use tilbury_types::{Address, BlockId, ChainId, Height, Lane};

use crate::{Outcome, Payment};

/// One lane of one account on one chain. Its payments have the sequence numbers 1, 2, 3 and so on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct LaneId {
    /// The chain.
    pub chain_id: ChainId,
    /// The recipient's account.
    pub address: Address,
    /// The recipient's lane.
    pub lane: Lane,
}

/// The position of a sink in a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SinkCursor {
    /// The first payment that has had no effect.
    pub next_sequence: u64,
    /// No earlier payment is in a higher block. So a lower counter in a higher block shows another fork, not a lag.
    pub height: Height,
}

/// A system that stores the effects of payments together with a [`SinkCursor`] for each lane.
pub trait PaymentSink {
    /// Returns the cursor of `lane_id`, or `None` if it has none yet.
    ///
    /// # Errors
    /// [`SinkError::Unavailable`] and [`SinkError::Timeout`] are retried, and any other error stops the consumer.
    fn read_cursor(&mut self, lane_id: LaneId) -> impl Future<Output = Result<Option<SinkCursor>, SinkError>> + Send;

    /// Returns the block of the stored payment `sequence`, if the sink has it. The consumer stops if that block is not on its
    /// chain. Without this method, a sink that has followed an abandoned fork can skip payments of the continuing chain.
    ///
    /// # Errors
    /// As [`Self::read_cursor`].
    fn read_block(
        &mut self,
        _lane_id: LaneId,
        _sequence: u64,
    ) -> impl Future<Output = Result<Option<BlockId>, SinkError>> + Send {
        std::future::ready(Ok(None))
    }

    /// Stores `cursor` for `lane_id`, unless it has one.
    ///
    /// # Errors
    /// As [`Self::read_cursor`].
    fn create_cursor(
        &mut self,
        lane_id: LaneId,
        cursor: SinkCursor,
    ) -> impl Future<Output = Result<(), SinkError>> + Send;

    /// If the stored `next_sequence` equals `expected_sequence`, stores `cursor` and the effects of `payments` **in one
    /// atomic step**, and returns an outcome for each. Otherwise it changes nothing, and returns `None`. `payments` are those
    /// between the two cursors, or none if the operator skips them.
    ///
    /// # Errors
    /// As [`Self::read_cursor`]. After an error or a cancellation, the commit may or may not take effect.
    fn commit_payments(
        &mut self,
        lane_id: LaneId,
        expected_sequence: u64,
        cursor: SinkCursor,
        payments: &[Payment],
    ) -> impl Future<Output = Result<Option<Vec<Outcome>>, SinkError>> + Send;
}

/// A sink or its consumer has failed.
#[derive(Debug, thiserror::Error)]
pub enum SinkError {
    /// The sink is unreachable or busy. A [`SinkConsumer`] logs this error, and retries.
    #[error("the sink is unavailable: {0}")]
    Unavailable(String),
    /// A request took too long. A [`SinkConsumer`] logs this error, and retries with half as many payments.
    #[error("the sink has timed out: {0}")]
    Timeout(String),
    /// The sink's settings, permissions or tables are wrong, so a retry would fail too.
    #[error("the sink cannot be used: {0}")]
    Unusable(String),
    /// The sink has no cursor, and the lane has payments.
    #[error(
        "the sink has no cursor for this lane, whose {payment_count} payments another bridge may have paid out. If the sink \
         is the right one, pass --first-sequence with the first payment that no bridge has processed"
    )]
    MissingCursor {
        /// The lane's proven counter.
        payment_count: u64,
    },
    /// The sink has no cursor, and most gateways claim that a sink has had one for this lane.
    #[error(
        "the sink has no cursor for this lane, and the gateways report that a sink has had one. Correct --sink, or complete its \
         restore. To start a new sink instead, pass --new-sink once"
    )]
    LostCursor,
    /// An authenticated claim shows that another consumer has taken over the lane since this sink did.
    #[error(
        "the gateways report that another database or sink has taken over this lane, and both would pay each payment. If that \
         one has stopped for good, and has paid nothing after this sink's cursor, pass --new-sink once"
    )]
    Replaced,
    /// [`SinkSetup::first_sequence`] would skip a payment that does not exist yet.
    #[error("--first-sequence {0} is too high: no gateway proves that payment #{previous} exists", previous = .0 - 1)]
    UnprovenFirstSequence(u64),
    /// [`SinkSetup::skipped_gap_sequence`] would skip a payment that is in no gap.
    #[error(
        "a gateway serves payment #{0}, which is in no gap: remove --skip-gap, or pass a --first-sequence of at most {0}"
    )]
    RetainedPayment(u64),
    /// [`SinkSetup::first_sequence`] is below the position of a bridge on this machine.
    #[error(
        "--first-sequence is too low: {} shows that a bridge has processed the payments up to #{}. Pass --first-sequence \
         {next_sequence}",
        marker_path.display(),
        next_sequence - 1
    )]
    RepeatedPayment {
        /// That bridge's marker.
        marker_path: PathBuf,
        /// Its next payment.
        next_sequence: u64,
    },
    /// The bridge that has processed the payments below [`SinkSetup::first_sequence`] cannot be stopped from this machine.
    #[error(
        "no bridge on this machine has processed payments #{next_sequence} to #{}, and one on another machine would pay each \
         later payment too when it restarts. Correct --first-sequence, or run this command once on that machine, with that \
         bridge's user and XDG_STATE_HOME. If its database no longer exists, pass --previous-bridge-lost",
        first_sequence - 1
    )]
    UnknownPredecessor {
        /// The requested first payment.
        first_sequence: u64,
        /// The first payment that no bridge on this machine has processed.
        next_sequence: u64,
    },
    /// The previous bridge has open gaps, which a sink cannot fill.
    #[error(
        "the previous bridge has {missing_count} payments in gaps. Run it until it has filled them, or with --skip-gap"
    )]
    PredecessorGap {
        /// The number of those payments.
        missing_count: u64,
    },
    /// The sink has the payment with this sequence number from a block that the consumer's chain lacks.
    #[error(
        "the sink has payment #{0} from another fork than that of the gateways, so payments would be skipped; see \"Recover a \
         sink\" in docs/sinks.md"
    )]
    ForkedPayment(u64),
    /// The cursor contradicts the operator or the chain.
    #[error(transparent)]
    Position(#[from] PositionError),
    /// The trusted state is expired or frozen, or cannot be stored.
    #[error(transparent)]
    Client(#[from] ClientError),
}

impl From<StorageError> for SinkError {
    fn from(error: StorageError) -> Self {
        Self::Client(error.into())
    }
}
