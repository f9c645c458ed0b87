//! The rules that keep a payment from being repeated or skipped. The model-based tests of the consumer
//! disable each in turn, to show that they can fail.

/// A rule that a test can disable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Guard {
    /// A new or copied database processes no payment that is older than itself.
    OldPayment,
    /// The age of a database does not depend on the local clock at its creation.
    ChainTime,
    /// A file with another creation time is a copy.
    FileIdentity,
    /// A database that is behind its marker is refused.
    Marker,
    /// A copy does not fill gaps that its original can have filled.
    CopiedGap,
    /// A position above the lane's proven counter is refused.
    CounterAhead,
    /// The counter must agree with the stored payments and gaps.
    Coverage,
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
    /// A marker outside the database's directory reveals a restore of that directory.
    SecondMarker,
    /// The gaps of a lost database stay open.
    MarkedGap,
    /// The gaps in a copy of a marker can have been filled.
    CopiedMarker,
    /// The markers count acceptances, cancellations and expiries.
    Revision,
    /// A copy accepts no payment that its original can have accepted.
    UnknownAcceptance,
    /// The application's tables must agree with their checksum.
    Checksum,
    /// The last payment that the operator skips must precede the start.
    SkippedPayment,
    /// Outgoing receipts are examined, and their refunds kept, while a payment is missing.
    RefundBesideGap,
    /// A payment is not accepted while an unexamined receipt can refund it.
    UnexaminedRefund,
    /// An old block does not lower the estimate of the chain's time.
    TimeLowerBound,
    /// The stored offset of the local clock follows its steps.
    ClockStep,
    /// Pruning keeps the records that a webhook has yet to deliver.
    UndeliveredRecord,
    /// A restored database releases nothing for an invoice that was open in its backup.
    RestoredInvoice,
    /// The capture of a hold settles no invoice.
    Capture,
    /// A gateway's position reveals a rollback of the whole disk.
    PublishedPosition,
    /// A recovered database processes the payments that have the sequence numbers of an abandoned fork's.
    Rewind,
    /// A replaced terminal releases nothing for the invoices that are open at its restart.
    Succession,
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
