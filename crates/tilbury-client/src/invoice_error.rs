//! Why an invoice cannot be opened or changed.

/// An operation on an invoice is refused, and has changed nothing. Each reference is escaped text.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvoiceError {
    /// No invoice has the reference.
    #[error("no invoice has the reference \"{0}\"")]
    NotFound(String),
    /// The invoice has been paid.
    #[error("invoice \"{reference}\" is already paid, by payment #{sequence}; a new sale needs a new reference")]
    Paid {
        /// The reference.
        reference: String,
        /// The payment that released the goods.
        sequence: u64,
    },
    /// The invoice has ended without a payment.
    #[error("invoice \"{reference}\" is {status}; a new sale needs a new reference")]
    Ended {
        /// The reference.
        reference: String,
        /// `cancelled` or `expired`.
        status: &'static str,
    },
    /// The invoice is open, and only one of it and the request has an expiry.
    #[error("invoice \"{0}\" is already open with another expiry")]
    ExpiryConflict(String),
    /// A payment cannot settle the invoice.
    #[error("payment #{0} is not parked in the invoice's asset, or is already accepted or refunded")]
    Unacceptable(u64),
    /// The terminal has verified two conflicting blocks.
    #[error("the trusted state is frozen by two conflicting proofs; see \"Frozen bridge\" in the runbook")]
    Frozen,
    /// The payment was parked before this database was copied, restored or frozen.
    #[error(
        "payment #{0} was parked before this database was copied, restored or frozen, so it may have been accepted \
         already, or be from an abandoned fork; otherwise refund it"
    )]
    UnknownAcceptance(u64),
    /// The terminal lacks outgoing receipts that can refund the payment.
    #[error(
        "payment #{sequence} may have been refunded: the terminal has not verified the account's outgoing transactions \
         #{first_sequence} to #{last_sequence}. Run it with a --gateway that retains them or, if they refund no parked \
         payment, with --skip-refund-gaps {last_sequence}"
    )]
    RefundGap {
        /// The payment.
        sequence: u64,
        /// The first unexamined outgoing sequence number.
        first_sequence: u64,
        /// The last one.
        last_sequence: u64,
    },
    /// The terminal has not audited the account lately.
    #[error(
        "payment #{0} may have been refunded: no current proof shows otherwise; run the terminal with a gateway, and check \
         that the local clock is not ahead"
    )]
    NoCurrentAudit(u64),
    /// The payments do not cover the price.
    #[error("the parked payments amount to {parked_amount} base units, below the price of {amount}")]
    Underpaid {
        /// Their sum.
        parked_amount: u64,
        /// The price.
        amount: u64,
    },
}
