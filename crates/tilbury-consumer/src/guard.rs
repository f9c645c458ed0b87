//! The rules that keep a payment from being repeated or skipped. The model-based tests of the consumer
//! disable each in turn, to show that they can fail.

/// A rule that a test can disable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Guard {
    /// The nonce of a sale is random.
    Nonce,
    /// Only the run during which a sale was opened releases it.
    Run,
    /// A checkout releases a sale of the database's latest run only while that run lasts.
    RunLock,
    /// A checkout releases a recorded sale only if it has opened that sale itself.
    Opener,
    /// An acceptance releases goods only for payments that have the nonce of a sale of the present run.
    AcceptedNonce,
    /// A run stops if a backup has replaced its file.
    CommitCount,
    /// No sale is opened while the terminal can still skip its payment.
    UnverifiedStart,
    /// A store pays nothing before it has found its assignment.
    Assignment,
    /// A store stops at the assignment of its successor.
    Successor,
    /// Only the lane's account can send an assignment.
    AssignmentSender,
    /// A store that needs an assignment passes no gap.
    BridgeGap,
    /// A converted bridge inherits no payment if the lane was assigned to another store first.
    Inheritance,
    /// A consumer with a gap is not current.
    OpenGap,
    /// A payment does not release the goods of a cancelled invoice.
    Cancellation,
    /// A payment in a block after an invoice's expiry is parked.
    LatePayment,
    /// An invoice expires by the time of an audited block, not by the local clock.
    BlockTime,
    /// An invoice does not expire while a payment since its opening is missing.
    ExpiryAfterGap,
    /// The application's tables must agree with their checksum.
    Checksum,
    /// Outgoing receipts are examined, and their refunds kept, while a payment is missing.
    RefundBesideGap,
    /// A payment is not accepted while an unexamined receipt can refund it.
    UnexaminedRefund,
    /// An old block does not lower the estimate of the chain's time.
    TimeLowerBound,
    /// The stored offset of the local clock follows its steps.
    ClockStep,
    /// A stored offset shortens no invoice on another clock than the one for which it was measured.
    ClockOrigin,
    /// Pruning keeps the records that a webhook has yet to deliver.
    UndeliveredRecord,
    /// The capture of a hold settles no invoice.
    Capture,
    /// A recovered database processes the payments that have the sequence numbers of an abandoned fork's.
    Rewind,
}

impl Guard {
    #[cfg(test)]
    pub(crate) fn is_enabled(self) -> bool {
        tilbury_test_support::guard::is_guard_enabled(self)
    }

    #[cfg(not(test))]
    pub(crate) const fn is_enabled(self) -> bool {
        true
    }
}
