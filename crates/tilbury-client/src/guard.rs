//! The rules that keep a payment from being repeated or skipped. The model-based tests of the payer and of the consumer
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
}

#[cfg(test)]
thread_local! {
    static DISABLED_GUARD: std::cell::Cell<Option<Guard>> = const { std::cell::Cell::new(None) };
}

impl Guard {
    #[cfg(test)]
    pub(crate) fn is_enabled(self) -> bool {
        DISABLED_GUARD.get() != Some(self)
    }

    #[cfg(not(test))]
    pub(crate) const fn is_enabled(self) -> bool {
        true
    }
}

/// Asserts that `find_violation` reports one of the seeds below `seed_count` while each of `guards` is disabled.
#[cfg(test)]
pub(crate) fn assert_guards_are_needed(guards: &[Guard], seed_count: u64, find_violation: fn(u64) -> Option<String>) {
    for &guard in guards {
        // The code under test can use rayon, so each guard gets a pool in whose only thread it is disabled.
        let pool =
            rayon::ThreadPoolBuilder::new().num_threads(1).start_handler(move |_| DISABLED_GUARD.set(Some(guard)));
        let violation =
            pool.build().unwrap().install(|| (0..seed_count).find_map(|seed| Some((seed, find_violation(seed)?))));
        let (seed, violation) = violation.unwrap_or_else(|| panic!("no seed fails without {guard:?}"));
        assert_eq!(find_violation(seed), None, "seed {seed} fails with every guard too");
        println!("without {guard:?}, {}", violation.lines().next().unwrap());
    }
}
