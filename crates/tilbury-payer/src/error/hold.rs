//! The refusals of an action on a hold.

use tilbury_types::{Address, HoldId, TransactionId};

/// A hold cannot be placed or ended as requested. Nothing was sent for it, or what was sent has no effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum HoldError {
    /// The hold was never placed, or has ended before the gateways' oldest receipt.
    #[error("hold {0} is not open, and no gateway serves a receipt of its end")]
    UnknownHold(HoldId),
    /// The account is not this one, the hold's recipient.
    #[error("only its recipient {0} can capture or release the hold")]
    NotRecipient(Address),
    /// The hold has ended in another way.
    #[error("hold {0} has already ended: it is {1}")]
    HoldEnded(HoldId, &'static str),
    /// The amount of a capture is out of range.
    #[error("the amount of a capture must be above zero, and at most that of the hold")]
    AmountAboveHold,
    /// The preimage is missing or wrong.
    #[error("the hold has a hash lock, and the secret is missing or is not its preimage")]
    WrongPreimage,
    /// The expiry is out of range.
    #[error("the expiry of a hold must be in the future, and at most 92 days ahead")]
    InvalidExpiry,
    /// This other account has placed the requested hold.
    #[error("account {0} has already placed the hold of this request")]
    HoldExists(Address),
    /// As [`Self::HoldExists`], at gateways that do not name the other account.
    #[error("another account has already placed the hold of this request")]
    #[strum(serialize = "hold_exists")]
    ForeignHold,
    /// The name has executed another order, whose leg has this receipt.
    #[error(
        "this name has already executed a payment, or a hold with another recipient, amount, reference or hash lock (transaction {0})"
    )]
    #[strum(serialize = "conflict")]
    OtherHold(TransactionId),
}
