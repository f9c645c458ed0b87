//! The rules that keep a payment from being repeated or misreported. The payer's model disables each, to show that it can fail.

/// A rule that a test can disable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
#[cfg_attr(not(feature = "mutations"), expect(unreachable_pub, reason = "only the model names a guard"))]
pub enum Guard {
    /// A cancelled order sends nothing.
    Cancellation,
    /// An order with unpaid rows must contain the paid ones.
    PaidRowsRemain,
    /// No run retries a final failure.
    FinalFailure,
    /// No ID of the account's changeover is signed, and no name before it.
    EarlierOrders,
    /// Before the changeover, a UUIDv7 needs the proof that the recent receipts lack its key.
    RecentKeys,
    /// A UUIDv7 has not expired while an earlier release can have paid it, or can still pay it.
    EarlierLifetime,
    /// An expiry needs a block from after the last one that can execute the order.
    AuditAfterRange,
    /// An expiry needs every receipt of its range.
    CompleteReceipts,
    /// A row of an unanswered attempt is not reported as unsent.
    UnansweredRows,
}

impl Guard {
    #[cfg(feature = "mutations")]
    pub(crate) fn is_enabled(self) -> bool {
        tilbury_test_support::guard::is_guard_enabled(self)
    }

    #[cfg(not(feature = "mutations"))]
    pub(crate) const fn is_enabled(self) -> bool {
        true
    }
}
