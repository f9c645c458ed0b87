//! The rules that keep a payment from being repeated. The model-based tests of the payer
//! disable each in turn, to show that they can fail.

/// A rule that a test can disable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Guard {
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
    /// A signer stops at a receipt whose salt it cannot test, because a key file derives that from its secret.
    SecretSalt,
    /// It also stops if the row can be an edit of that receipt.
    EditedReceipt,
    /// A row is compared with the payments that have its invoice and another amount or recipient.
    EditedPayment,
    /// A file is compared with single payments too.
    SinglePayment,
    /// The comparison with other payments is repeated in the transaction that stores the attempts.
    AtomicComparison,
    /// A run fetches the sender's receipts again if time has passed since it compared them.
    RecentHistory,
    /// The rerun of an interrupted payment with `--allow-repeat` is not another repetition.
    InterruptedRepeat,
    /// A payment is refunded once.
    SingleRefund,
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
