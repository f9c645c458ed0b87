//! What a sink implements.

use tilbury_client::ClientError;
use tilbury_terminal::ownership::Ownership;
use tilbury_types::{BlockId, Height};

use crate::error::{ConsumerError, PositionError, StorageError};
use crate::payment::{LaneId, Outcome, Payment};

/// The position of a sink in a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SinkCursor {
    /// The first payment that has had no effect.
    pub next_sequence: u64,
    /// No earlier payment is in a higher block. So a lower counter in a higher block shows another fork, not a lag.
    pub height: Height,
    /// The sink's ID, and whether the lane is assigned to it. Store its text form. It is `None` in a cursor of an earlier release.
    pub ownership: Option<Ownership>,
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

    /// If the stored cursor has the `next_sequence` and the `ownership` of `expected_cursor`, stores `cursor` and the effects of
    /// `payments` **in one atomic step**, and returns an outcome for each. Otherwise it changes nothing, and returns `None`.
    /// `payments` are those between the two cursors, or none if they are skipped. Park one that the sink rejects, and
    /// [each assignment](Payment::get_assigned_store).
    ///
    /// # Errors
    /// As [`Self::read_cursor`]. After an error or a cancellation, the commit may or may not take effect.
    fn commit_payments(
        &mut self,
        lane_id: LaneId,
        expected_cursor: SinkCursor,
        cursor: SinkCursor,
        payments: &[Payment],
    ) -> impl Future<Output = Result<Option<Vec<Outcome>>, SinkError>> + Send;
}

/// A sink or its consumer has failed.
#[derive(Debug, thiserror::Error)]
pub enum SinkError {
    /// The sink is unreachable or busy. A [`crate::SinkConsumer`] logs this error, and retries.
    #[error("the sink is unavailable: {0}")]
    Unavailable(String),
    /// A request took too long. A [`crate::SinkConsumer`] logs this error, and retries with half as many payments.
    #[error("the sink has timed out: {0}")]
    Timeout(String),
    /// The sink's settings, permissions or tables are wrong, so a retry would fail too.
    #[error("the sink cannot be used: {0}")]
    Unusable(String),
    /// The sink has no cursor, and [`crate::SinkSetup::is_new`] is not set.
    #[error(
        "the sink has no cursor for this lane. Correct --sink, or complete its restore. To start a new sink instead, pass \
         --new-sink once"
    )]
    MissingCursor,
    /// The cursor needs [`crate::upgrade_sink`].
    #[error(
        "the sink's cursor is from an earlier release. Stop the lane's bridges, and convert it with `tilbury upgrade --sink URL \
         --address ADDRESS --lane LANE`"
    )]
    NeedsUpgrade,
    /// The sink has the payment with this sequence number from a block that the consumer's chain lacks.
    #[error(
        "the sink has payment #{0} from another fork than that of the gateways, so payments would be skipped; see \"Recover a \
         sink\" in docs/receive/sinks.md"
    )]
    ForkedPayment(u64),
    /// The cursor contradicts the operator or the chain.
    #[error(transparent)]
    Position(#[from] PositionError),
    /// The trusted state is expired or frozen, or cannot be stored.
    #[error(transparent)]
    Client(#[from] ClientError),
}

impl From<tilbury_client::StorageError> for SinkError {
    fn from(error: tilbury_client::StorageError) -> Self {
        Self::Client(error.into())
    }
}

impl From<ConsumerError> for SinkError {
    fn from(error: ConsumerError) -> Self {
        match error {
            ConsumerError::Client(error) => Self::Client(error),
            ConsumerError::Storage(StorageError::Position(error)) => Self::Position(error),
            ConsumerError::Storage(error) => tilbury_client::StorageError::from(error).into(),
        }
    }
}
