//! The refusals that the gateways' claims about an account cause.

use tilbury_types::{Address, Leg};

/// The gateways report that an account cannot take its part in a transaction.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum ControlError {
    /// The account is frozen in the asset with this code.
    #[error("the issuer of {1} has frozen account {0}")]
    Frozen(Address, String),
    /// The asset with this code is restricted, and the account is not admitted.
    #[error("{1} is restricted, and its issuer has not admitted account {0}")]
    NotAdmitted(Address, String),
    /// The payer's limited key has expired.
    #[error("the limited key {0} has expired")]
    KeyExpired(Address),
    /// The payer's limited key cannot use the asset with this code.
    #[error("not_permitted: the limited key {0} has no limit for {1}, so it cannot use that asset")]
    NotPermitted(Address, String),
    /// The payer's limited key cannot pay one fee in the asset with this code.
    #[error("daily_limit_exceeded: the limited key {0} has too little {1} left to pay the fee")]
    DailyLimitExceeded(Address, String),
    /// The account's balance without its holds is too low.
    #[error(
        "insufficient_funds: account {account} needs {required} {asset_code}, but {available} is available and {held} is held"
    )]
    InsufficientFunds {
        /// The account.
        account: Address,
        /// The asset.
        asset_code: Box<str>,
        /// The amount that the transaction debits or reserves.
        required: Box<str>,
        /// The balance without `held`.
        available: Box<str>,
        /// The sum of the account's open holds.
        held: Box<str>,
    },
}

impl ControlError {
    /// Returns whether a chain with free releases executes `leg` despite this error, in a transaction of its own.
    pub(crate) fn permits_leg(&self, leg: &Leg) -> bool {
        matches!((self, leg), (Self::Frozen(..) | Self::NotAdmitted(..), Leg::Release { .. }))
    }
}
