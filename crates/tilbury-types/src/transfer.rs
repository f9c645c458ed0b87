//! Transfers and their references.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::authorization::check_key;
use crate::{Address, Amount, AssetId, Lane, MAX_LANE_COUNT, ShortBytes, TransactionError, TransactionId};

/// What a transfer pays for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Reference {
    /// No reference.
    #[default]
    None,
    /// The recipient's invoice identifier.
    Invoice(ShortBytes),
    /// The partner-ledger address that the bridge pays.
    PartnerAddress(ShortBytes),
    /// The transfer that this one refunds.
    Refund(TransactionId),
}

/// A payment to one lane of an account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transfer {
    /// The credited account.
    pub recipient: Address,
    /// The recipient's lane, below [`MAX_LANE_COUNT`].
    pub lane: Lane,
    /// The asset of the amount and the fee.
    pub asset: AssetId,
    /// The credited amount. The sender pays the asset's fee in addition.
    pub amount: Amount,
    /// What the transfer pays for.
    pub reference: Reference,
}

impl Transfer {
    pub(crate) fn check_structure(&self) -> Result<(), TransactionError> {
        (self.lane.0 < MAX_LANE_COUNT).then_some(()).ok_or(TransactionError::InvalidLane(self.lane))
    }

    pub(crate) fn check_keys(&self) -> Result<(), TransactionError> {
        check_key("recipient", &self.recipient.0)
    }
}
