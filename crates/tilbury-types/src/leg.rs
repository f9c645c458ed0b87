//! Legs: the single actions of a compound transaction. Each has one fee and one receipt.

use alloc::boxed::Box;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Action, Address, Amount, AssetId, Compound, GovernanceAction, GovernanceRequest, Lane, ReceiptDetail, Reference,
    STAKING_ASSET, Setting, StakingAction, TransactionError, Transfer,
};

/// One action of an [`crate::Instruction`]. The first three variants encode as those of [`Action`] do.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Leg {
    /// A payment.
    Transfer(Transfer),
    /// A staking action. It must be its transaction's only leg.
    Staking(StakingAction),
    /// A governance action. Any but `Mint` and `Burn` must be its transaction's only leg.
    Governance(Box<GovernanceRequest>),
    /// A payment that succeeds at most once, whichever account makes it.
    PayInvoice {
        /// The requested payment.
        transfer: Transfer,
        /// The last Unix second in which the request can be paid.
        expiry_s: u32,
    },
    /// Uses its instruction's key, and does nothing else. It must be the only leg of an instruction with a key.
    Cancel {
        /// The asset of the fee, and of the quota that the key counts against.
        fee_asset: AssetId,
    },
    /// The authority sets an asset's share of the key table. It must be its transaction's only leg.
    ///
    /// It is no [`GovernanceAction`], because released clients could not decode that receipt.
    SetKeyQuota {
        /// The asset of the fee.
        fee_asset: AssetId,
        /// The asset whose quota changes.
        asset: AssetId,
        /// The number of entries, or `None` for an equal share of those that no asset has been assigned.
        quota: Option<u32>,
    },
    /// The authority changes a setting of the chain. It must be its transaction's only leg.
    Configure {
        /// The asset of the fee.
        fee_asset: AssetId,
        /// The change.
        setting: Setting,
    },
}

impl Leg {
    /// Returns the asset in which the transaction's sender pays for this leg.
    pub fn get_fee_asset(&self) -> AssetId {
        match self {
            Self::Transfer(transfer) | Self::PayInvoice { transfer, .. } => transfer.asset,
            Self::Staking(_) => STAKING_ASSET,
            Self::Governance(request) => request.fee_asset,
            Self::Cancel { fee_asset } | Self::SetKeyQuota { fee_asset, .. } | Self::Configure { fee_asset, .. } => {
                *fee_asset
            }
        }
    }

    /// Returns the transfer if the leg is a payment.
    pub fn get_transfer(&self) -> Option<&Transfer> {
        match self {
            Self::Transfer(transfer) | Self::PayInvoice { transfer, .. } => Some(transfer),
            _ => None,
        }
    }

    /// Returns whether the leg's transaction can have other legs.
    pub fn is_combinable(&self) -> bool {
        match self {
            Self::Transfer(_) | Self::PayInvoice { .. } | Self::Cancel { .. } => true,
            Self::Governance(request) => {
                matches!(request.action, GovernanceAction::Mint(..) | GovernanceAction::Burn(..))
            }
            Self::Staking(_) | Self::SetKeyQuota { .. } | Self::Configure { .. } => false,
        }
    }

    /// Returns the detail of the receipt that this leg of `owner` has.
    pub fn to_receipt_detail(&self, owner: &Address, incoming_sequence: u64) -> ReceiptDetail {
        match self {
            Self::Transfer(transfer) | Self::PayInvoice { transfer, .. } => {
                ReceiptDetail::Transfer { transfer: transfer.clone(), incoming_sequence }
            }
            Self::Staking(_) => ReceiptDetail::Staking,
            Self::Governance(request) => ReceiptDetail::Governance(request.clone()),
            Self::Cancel { .. } | Self::SetKeyQuota { .. } | Self::Configure { .. } => self.to_fee_detail(owner),
        }
    }

    /// Returns the detail of a receipt that records only the fee of this leg of `owner`: a transfer of zero to `owner`.
    pub fn to_fee_detail(&self, owner: &Address) -> ReceiptDetail {
        let (recipient, asset) = (*owner, self.get_fee_asset());
        let transfer = Transfer { recipient, lane: Lane(0), asset, amount: Amount(0), reference: Reference::None };
        ReceiptDetail::Transfer { transfer, incoming_sequence: 0 }
    }

    pub(crate) fn check_structure(&self) -> Result<(), TransactionError> {
        match self {
            Self::Transfer(transfer) | Self::PayInvoice { transfer, .. } => transfer.check_structure(),
            Self::Staking(action) => action.check_structure(),
            Self::Governance(request) => request.action.check_structure(),
            Self::Configure { setting, .. } => setting.check_structure(),
            Self::Cancel { .. } | Self::SetKeyQuota { .. } => Ok(()),
        }
    }

    pub(crate) fn check_keys(&self) -> Result<(), TransactionError> {
        match self {
            Self::Transfer(transfer) | Self::PayInvoice { transfer, .. } => transfer.check_keys(),
            Self::Staking(action) => action.check_keys(),
            Self::Governance(request) => request.action.check_keys(),
            Self::Configure { setting, .. } => setting.check_keys(),
            Self::Cancel { .. } | Self::SetKeyQuota { .. } => Ok(()),
        }
    }
}

impl TryFrom<Action> for Leg {
    type Error = Box<Compound>;

    fn try_from(action: Action) -> Result<Self, Self::Error> {
        match action {
            Action::Transfer(transfer) => Ok(Self::Transfer(transfer)),
            Action::Staking(action) => Ok(Self::Staking(action)),
            Action::Governance(request) => Ok(Self::Governance(request)),
            Action::Compound(compound) => Err(compound),
        }
    }
}
