//! The keys under which the journal indexes receipts, so that no comparison reads the history.

use sha2::{Digest, Sha256};
use tilbury_types::{AssetId, GovernanceAction, Leg, Reference, TransactionId, Transfer, encode};

use crate::row::get_governance_action;

/// A set of fields that two actions can have in common.
#[derive(Clone, Copy)]
pub(crate) enum Fields<'a> {
    All(&'a Leg),
    RecipientAndAmount(&'a Transfer),
    RecipientAndReference(&'a Transfer),
    AmountAndInvoice(&'a Transfer),
    RefundedPayment(TransactionId),
    /// The asset and the reference of a transfer that has failed.
    FailedReference(&'a Transfer),
    MintedAsset(AssetId),
    BurnedAsset(AssetId),
    /// The asset whose issuer changes.
    IssuerChange(AssetId),
    SignerChange,
    /// The receipt omits its action.
    Opaque,
}

/// The hash of some [`Fields`]. Journals store it, so it never changes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(crate) struct MatchKey(pub(crate) [u8; 12]);

impl Fields<'_> {
    pub(crate) fn compute_key(self) -> MatchKey {
        let bytes = match self {
            Self::All(leg) => encode(&(0u8, leg)),
            Self::RecipientAndAmount(it) => encode(&(1u8, it.recipient, it.asset, it.amount)),
            Self::RecipientAndReference(it) => encode(&(2u8, it.recipient, &it.reference)),
            Self::AmountAndInvoice(it) => encode(&(3u8, it.asset, it.amount, &it.reference)),
            Self::RefundedPayment(id) => encode(&(4u8, id)),
            Self::FailedReference(it) => encode(&(5u8, it.asset, &it.reference)),
            Self::MintedAsset(asset) => encode(&(6u8, asset)),
            Self::BurnedAsset(asset) => encode(&(7u8, asset)),
            Self::IssuerChange(asset) => encode(&(8u8, asset)),
            Self::SignerChange => vec![9],
            Self::Opaque => vec![10],
        };
        MatchKey(*Sha256::digest(bytes).first_chunk().expect("a digest has 32 bytes"))
    }
}

/// Returns the keys that contain the invoice of `transfer`, if it has one.
pub(crate) fn list_invoice_keys(transfer: &Transfer) -> Vec<MatchKey> {
    let fields = [Fields::RecipientAndReference(transfer), Fields::AmountAndInvoice(transfer)];
    let is_invoice = matches!(transfer.reference, Reference::Invoice(_));
    if is_invoice { fields.map(Fields::compute_key).into() } else { Vec::new() }
}

/// Returns the keys of which `leg` shares one with each action that *matches* it. Two transfers match if they share
/// two of their recipient, amount and invoice, because a correction changes one. Other actions must be equal.
pub(crate) fn list_match_keys(leg: &Leg) -> Vec<MatchKey> {
    let Some(transfer) = leg.get_transfer() else { return vec![Fields::All(leg).compute_key()] };
    [Fields::RecipientAndAmount(transfer).compute_key()].into_iter().chain(list_invoice_keys(transfer)).collect()
}

/// Returns the key of the recipient of `leg` with a reference that identifies no debt: none, or a partner address.
pub(crate) fn find_payee_key(leg: &Leg) -> Option<MatchKey> {
    let transfer =
        leg.get_transfer().filter(|it| matches!(it.reference, Reference::None | Reference::PartnerAddress(_)));
    transfer.map(|transfer| Fields::RecipientAndReference(transfer).compute_key())
}

/// Returns every key under which a receipt of `leg` is found. `leg` is `None` if the receipt omits it.
pub(crate) fn list_index_keys(leg: Option<&Leg>, is_success: bool) -> Vec<MatchKey> {
    let Some(leg) = leg else { return Vec::from_iter(is_success.then(|| Fields::Opaque.compute_key())) };
    if !is_success {
        return Vec::from_iter(leg.get_transfer().map(|transfer| Fields::FailedReference(transfer).compute_key()));
    }
    let further_fields = match (leg.get_transfer(), get_governance_action(leg)) {
        (Some(Transfer { reference: Reference::Refund(id), .. }), _) => Some(Fields::RefundedPayment(*id)),
        (Some(_), _) => Some(Fields::All(leg)),
        (_, Some(GovernanceAction::Mint(asset, _))) => Some(Fields::MintedAsset(*asset)),
        (_, Some(GovernanceAction::Burn(asset, _))) => Some(Fields::BurnedAsset(*asset)),
        (_, Some(GovernanceAction::SetIssuer(asset, _))) => Some(Fields::IssuerChange(*asset)),
        (_, Some(GovernanceAction::SetSigners(_))) => Some(Fields::SignerChange),
        _ => None,
    };
    list_match_keys(leg).into_iter().chain(find_payee_key(leg)).chain(further_fields.map(Fields::compute_key)).collect()
}
