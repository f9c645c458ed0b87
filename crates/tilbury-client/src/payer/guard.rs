//! The rules that prevent a second payment. The model-based test disables each in turn, to show that it can fail.

/// A rule that a test can disable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Guard {
    /// A batch adopts its receipts that the journal lacks.
    Adoption,
    /// A transfer's salt is single-use.
    SingleUseSalt,
    /// A named batch stops when receipts are pruned that the journal has not seen.
    HistoryGap,
    /// An attempt counts as never executed only if no receipt since its signature is missing.
    CompleteReceipts,
    /// A row that an edit replaced is not paid after its replacement.
    RevertedEdit,
    /// A row is not signed again after another batch has paid it.
    LaterPayment,
    /// A row is not signed while a stopped run's equal payment is unreported.
    UnreportedPayment,
    /// A file is refused if it resembles an earlier batch.
    SimilarBatch,
    /// A file is refused if it resembles receipts that the journal cannot attribute.
    ForeignPayment,
    /// An unnamed run continues an equal one that was interrupted.
    UnnamedResumption,
    /// A payment is refunded once.
    SingleRefund,
}

#[cfg(test)]
thread_local! {
    pub(super) static DISABLED_GUARD: std::cell::Cell<Option<Guard>> = const { std::cell::Cell::new(None) };
}

impl Guard {
    #[cfg(test)]
    pub(super) fn is_enabled(self) -> bool {
        DISABLED_GUARD.get() != Some(self)
    }

    #[cfg(not(test))]
    pub(super) const fn is_enabled(self) -> bool {
        true
    }
}
