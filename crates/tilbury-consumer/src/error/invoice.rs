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
        /// The payment that settled it.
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
    /// The invoice is open as a sale, and the request is for one without a nonce.
    #[error("invoice \"{0}\" is already open with a nonce")]
    NonceConflict(String),
    /// The reference of a new sale leaves no room for the nonce.
    #[error(
        "the reference has {length} bytes, above the limit of {max_length} for a sale; shorten it, or pass --no-nonce"
    )]
    ReferenceTooLong {
        /// Its number of bytes.
        length: usize,
        /// The limit.
        max_length: usize,
    },
    /// The reference of a new invoice already has the form of a sale's payment reference.
    #[error("the reference \"{0}\" ends with ~ and 13 characters, which is the form of a sale's nonce; choose another")]
    ReservedReference(String),
    /// The validity of a new invoice exceeds the limit.
    #[error("an invoice must expire within {0} s, or two customers could both pay it")]
    ValidityTooLong(u64),
    /// The terminal could still skip the payment of a new invoice.
    #[error(
        "the terminal has not verified its --first-sequence yet; open the invoice once it has printed `subscribed`"
    )]
    UnverifiedStart,
    /// The payment is for a sale that the database does not have.
    #[error(
        "payment #{0} is for a sale that this database does not have, so another copy may have released its goods. Check your \
         records, and settle it with `tilbury sale deliver` or `tilbury sale refund`"
    )]
    UnknownSale(u64),
    /// The payment cannot be marked as delivered or be refunded.
    #[error("payment #{sequence} awaits no settlement: it is {status}")]
    Settled {
        /// The payment.
        sequence: u64,
        /// What it is instead.
        status: &'static str,
    },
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
