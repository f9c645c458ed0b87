//! The encoding of a payment. The caller signs it, so the module never holds a secret key.

use serde::Deserialize;
use serde_json::{Value, json};
use tilbury_api::{AmountView, ReferenceView, parse_amount};
use tilbury_types::{
    Action, Address, AssetId, AssetRecord, Authorization, ChainId, Compound, Ed25519Signature, Hash, Hold,
    IdempotencyKey, KeyId, KeyedReceiptId, Lane, Leg, Reference, ShortBytes, Transaction, TransactionBody, Transfer,
    decode, encode,
};

use crate::error::CallError;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct PaymentFields {
    sender: Address,
    #[serde(flatten)]
    transfer: TransferFields,
    hold: Option<HoldFields>,
    salt: u64,
    valid_until_ms: u64,
    key: Option<KeyFields>,
    /// The key of `signature`, if it is not the sender's address.
    signer: Option<Address>,
    signature: Option<Ed25519Signature>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct KeyFields {
    name: String,
    deadline_s: u32,
    #[serde(default)]
    part_index: u32,
}

#[derive(Deserialize)]
pub(crate) struct TransferFields {
    recipient: Address,
    #[serde(default)]
    lane: Lane,
    asset: String,
    amount: String,
    pub(crate) reference: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct HoldFields {
    expiry_s: u32,
    hash_lock: Option<Hash>,
    request_expiry_s: Option<u32>,
}

/// Returns what the receipt of `transfer` says.
pub(crate) fn describe_transfer(assets: &[AssetRecord], transfer: &Transfer) -> Value {
    json!({
        "recipient": transfer.recipient,
        "lane": transfer.lane,
        "amount": AmountView::new(assets, transfer.asset, transfer.amount),
        "reference": ReferenceView::new(&transfer.reference),
    })
}

/// Returns the authorization of `account` by the `signature` of the key `signer`.
pub(crate) fn build_authorization(account: Address, signer: Address, signature: Ed25519Signature) -> Authorization {
    if signer == account {
        Authorization::Ed25519(signature)
    } else {
        Authorization::Multisignature(vec![(signer, signature)])
    }
}

/// Returns the text form of the public key `input`.
pub(crate) fn format_address(input: &[u8]) -> Result<Value, CallError> {
    Ok(json!(decode::<Address>(input).map_err(|_| CallError::from_input("publicKey must have 32 bytes"))?))
}

/// Returns the ID and the transfer of the receipt, and the signing message, of the JSON payment `input`.
/// If that has a signature, it also returns the transaction.
pub(crate) fn build_payment(chain_id: &ChainId, assets: &[AssetRecord], input: &[u8]) -> Result<Value, CallError> {
    let fields: PaymentFields = serde_json::from_slice(input)
        .map_err(|error| CallError::from_input(format_args!("invalid payment: {error}")))?;
    let transfer = build_transfer(assets, &fields.transfer)?;
    let transfer_view = describe_transfer(assets, &transfer);
    let key = fields.key.map(|KeyFields { name, deadline_s, part_index }| IdempotencyKey {
        id: KeyId::derive(name.as_bytes(), part_index),
        deadline_s,
    });
    let hold = fields.hold.map(|HoldFields { expiry_s, hash_lock, request_expiry_s }| Hold {
        transfer: transfer.clone(),
        expiry_s,
        hash_lock,
        request_expiry_s,
    });
    let signer = fields.signer.unwrap_or(fields.sender);
    let action = match (&hold, key) {
        (Some(hold), _) => Compound::new(key, vec![hold.clone().into()]).into(),
        (None, None) if signer == fields.sender => Action::Transfer(transfer),
        // A limited key signs only compound transactions.
        (None, _) => Compound::new(key, vec![Leg::Transfer(transfer)]).into(),
    };
    let body = TransactionBody::new(chain_id, fields.sender, fields.salt, fields.valid_until_ms, action);
    body.check_structure(chain_id).and_then(|()| body.check_keys()).map_err(CallError::from_input)?;
    let id = body.compute_id(chain_id);
    let transaction =
        fields.signature.map(|it| Transaction { body, authorization: build_authorization(fields.sender, signer, it) });
    let receipt_id = key.map_or(id, |key| {
        let prefix = key.id.compute_receipt_prefix(chain_id, &fields.sender);
        KeyedReceiptId { prefix, deadline_s: key.deadline_s, leg_count: 1, leg_index: 0 }.to_id()
    });
    let hold_id = hold.as_ref().map(|hold| hold.compute_id(&receipt_id));
    // Only the terms receipt has the expiry and the hash lock, with which another attempt of the key can differ.
    let witness = hold.zip(hold_id).filter(|_| key.is_some()).map(|(hold, id)| {
        json!({ "id": id.to_terms_id(), "transfer": describe_transfer(assets, &hold.to_terms_transfer()) })
    });
    Ok(json!({
        "holdId": hold_id,
        "witness": witness,
        "id": receipt_id,
        "transfer": transfer_view,
        "message": id.to_message().as_slice(),
        "transaction": transaction.map(|transaction| hex::encode(encode(&transaction))),
    }))
}

pub(crate) fn build_transfer(assets: &[AssetRecord], fields: &TransferFields) -> Result<Transfer, CallError> {
    let (asset, record) = ((0..).map(AssetId).zip(assets).find(|(_, it)| it.code.eq_ignore_ascii_case(&fields.asset)))
        .ok_or_else(|| CallError::from_input(format_args!("asset {:?} is unknown", fields.asset)))?;
    let amount = parse_amount(&fields.amount, record.decimals)
        .map_err(|error| CallError::from_input(format_args!("invalid amount {:?}: {error}", fields.amount)))?;
    let reference = match fields.reference.as_deref() {
        None | Some("") => Reference::None,
        Some(text) => Reference::Invoice(
            ShortBytes::new(text.as_bytes())
                .map_err(|error| CallError::from_input(format_args!("invalid reference: {error}")))?,
        ),
    };
    Ok(Transfer { recipient: fields.recipient, lane: fields.lane, asset, amount, reference })
}
