//! Legs: the single actions of a compound transaction. Each has one fee and one receipt.

use alloc::boxed::Box;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::authorization::check_key;
use crate::{
    Address, Amount, AssetId, Capture, GovernanceAction, GovernanceRequest, Hold, HoldId, Lane, LimitedKeyChange,
    ReceiptDetail, Reference, STAKING_ASSET, Setting, ShortBytes, StakingAction, TransactionError, Transfer,
};

/// One action of an [`crate::Instruction`]. The first three variants encode as those of [`crate::Action`] do.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Leg {
    /// A payment.
    Transfer(Transfer),
    /// A staking action. It must be its transaction's only leg.
    Staking(StakingAction),
    /// A governance action. Any but `Mint`, `Burn`, `Freeze` and `Unfreeze` must be its transaction's only leg.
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
    /// Reserves a part of the owner's balance for a recipient.
    Hold(Box<Hold>),
    /// The recipient of a hold ends it, and is paid up to its amount.
    Capture(Capture),
    /// The recipient of a hold ends it without a payment.
    Release {
        /// The hold.
        hold_id: HoldId,
        /// The asset of the hold, and of the fee.
        asset: AssetId,
    },
    /// The issuer sets whether only admitted holders can send and receive its asset.
    SetRestriction {
        /// The asset, which is also that of the fee.
        asset: AssetId,
        /// The new value.
        is_restricted: bool,
    },
    /// The issuer admits a holder of its asset, or revokes the admission.
    SetAdmission {
        /// The asset, which is also that of the fee.
        asset: AssetId,
        /// The holder, which needs no account.
        holder: Address,
        /// The new value.
        is_admitted: bool,
    },
    /// Adds a limited key to the owner's account, or changes or removes one. It must be its transaction's only leg, and needs
    /// protocol version 6.
    SetLimitedKey(Box<LimitedKeyChange>),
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
            Self::Hold(hold) => hold.transfer.asset,
            Self::SetLimitedKey(change) => change.fee_asset,
            Self::Capture(Capture { asset, .. })
            | Self::Release { asset, .. }
            | Self::SetRestriction { asset, .. }
            | Self::SetAdmission { asset, .. } => *asset,
        }
    }

    /// Returns the transfer if the leg is a payment.
    pub fn get_transfer(&self) -> Option<&Transfer> {
        match self {
            Self::Transfer(transfer) | Self::PayInvoice { transfer, .. } => Some(transfer),
            _ => None,
        }
    }

    /// Returns the leg's share of the limits of a transaction, a batch and a block, which reflects its execution time.
    pub fn get_weight(&self) -> usize {
        use GovernanceAction::{Freeze, Unfreeze};
        match self {
            Self::Hold(_) | Self::Capture(_) | Self::Release { .. } | Self::SetLimitedKey(_) => 16,
            Self::SetAdmission { .. } => 4,
            Self::Governance(request) if matches!(request.action, Freeze(..) | Unfreeze(..)) => 4,
            _ => 1,
        }
    }

    /// Returns whether the leg's transaction can have other legs.
    pub fn is_combinable(&self) -> bool {
        match self {
            Self::Transfer(_) | Self::PayInvoice { .. } | Self::Cancel { .. } => true,
            Self::Hold(_) | Self::Capture(_) | Self::Release { .. } => true,
            Self::SetRestriction { .. } | Self::SetAdmission { .. } => true,
            Self::Governance(request) => {
                use GovernanceAction::{Burn, Freeze, Mint, Unfreeze};
                matches!(request.action, Mint(..) | Burn(..) | Freeze(..) | Unfreeze(..))
            }
            Self::Staking(_) | Self::SetKeyQuota { .. } | Self::Configure { .. } | Self::SetLimitedKey(_) => false,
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
            Self::Hold(hold) => ReceiptDetail::Transfer { transfer: hold.transfer.clone(), incoming_sequence },
            Self::Capture(capture) => self.build_detail(owner, capture.amount, capture.hold_id.to_reference()),
            Self::Release { hold_id, .. } => self.build_detail(owner, Amount(0), hold_id.to_reference()),
            Self::SetRestriction { is_restricted, .. } => {
                self.build_detail(owner, Amount(0), to_label(if *is_restricted { "restrict" } else { "unrestrict" }))
            }
            Self::SetAdmission { holder, is_admitted, .. } => {
                self.build_detail(holder, Amount(0), to_label(if *is_admitted { "admit" } else { "revoke" }))
            }
            Self::SetLimitedKey(change) => self.build_detail(&change.key, Amount(0), change.to_reference()),
        }
    }

    /// Returns the `SetRestriction` or `SetAdmission` leg whose receipt has `detail`.
    pub fn from_issuer_detail(detail: &ReceiptDetail) -> Option<Self> {
        let ReceiptDetail::Transfer { transfer: Transfer { recipient: holder, asset, .. }, .. } = *detail else {
            return None;
        };
        let list_legs = |is_set| {
            [
                Self::SetAdmission { asset, holder, is_admitted: is_set },
                Self::SetRestriction { asset, is_restricted: is_set },
            ]
        };
        [true, false].into_iter().flat_map(list_legs).find(|leg| leg.to_receipt_detail(&holder, 0) == *detail)
    }

    /// Returns the detail of a receipt that records only the fee of this leg of `owner`: a transfer of zero to `owner`.
    pub fn to_fee_detail(&self, owner: &Address) -> ReceiptDetail {
        self.build_detail(owner, Amount(0), Reference::None)
    }

    fn build_detail(&self, recipient: &Address, amount: Amount, reference: Reference) -> ReceiptDetail {
        let transfer =
            Transfer { recipient: *recipient, lane: Lane(0), asset: self.get_fee_asset(), amount, reference };
        ReceiptDetail::Transfer { transfer, incoming_sequence: 0 }
    }

    pub(crate) fn check_structure(&self) -> Result<(), TransactionError> {
        match self {
            Self::Transfer(transfer) | Self::PayInvoice { transfer, .. } => transfer.check_structure(),
            Self::Staking(action) => action.check_structure(),
            Self::Governance(request) => request.action.check_structure(),
            Self::Configure { setting, .. } => setting.check_structure(),
            Self::Hold(hold) => hold.transfer.check_structure(),
            Self::SetLimitedKey(change) => change.check_structure(),
            _ => Ok(()),
        }
    }

    pub(crate) fn check_keys(&self) -> Result<(), TransactionError> {
        match self {
            Self::Transfer(transfer) | Self::PayInvoice { transfer, .. } => transfer.check_keys(),
            Self::Staking(action) => action.check_keys(),
            Self::Governance(request) => request.action.check_keys(),
            Self::Configure { setting, .. } => setting.check_keys(),
            Self::Hold(hold) => hold.transfer.check_keys(),
            Self::SetLimitedKey(change) => check_key("limited key", &change.key.0),
            _ => Ok(()),
        }
    }
}

/// Returns the reference by which a receipt shows the value that its leg sets.
fn to_label(text: &str) -> Reference {
    Reference::Invoice(ShortBytes::new(text.as_bytes()).expect("a label is short"))
}

impl From<Hold> for Leg {
    fn from(hold: Hold) -> Self {
        Self::Hold(Box::new(hold))
    }
}
