//! Requests for holds, and quotes.

use serde::Deserialize;
use serde_json::{Value, json};
use tilbury_api::ControlsView;
use tilbury_light::LightClient;
use tilbury_offer::{HoldRequest, PaymentRequest, Quote, parse_reference_text};
use tilbury_terminal::hold::{
    HoldProofError, compute_hold_times, compute_min_time_ms, verify_holder, verify_state_proof, verify_terms_proof,
};
use tilbury_types::{Address, AssetRecord, ChainId, Ed25519Signature, HoldId, Transfer, encode};

use crate::error::CallError;
use crate::payment::{TransferFields, build_authorization, build_transfer, describe_transfer};

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct RequestFields {
    #[serde(flatten)]
    transfer: TransferFields,
    time_ms: u64,
    expires_in_s: u32,
    hold_for_s: u32,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct HoldProof {
    request: String,
    is_state_proof: bool,
    /// The chain's time, if the caller has a better estimate than the local clock.
    chain_time_ms: Option<u64>,
    #[serde(default)]
    since_ms: u64,
    #[serde(with = "hex")]
    proof: Vec<u8>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct HolderProof {
    hold_id: HoldId,
    #[serde(with = "hex")]
    proof: Vec<u8>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Acceptance {
    quote: String,
    customer: Address,
    deadline_s: u32,
    controls: ControlsView,
    /// The key of `signature`, if it is not the customer's address.
    signer: Option<Address>,
    signature: Option<Ed25519Signature>,
}

fn parse_json<'a, T: Deserialize<'a>>(input: &'a [u8]) -> Result<T, CallError> {
    serde_json::from_slice(input).map_err(CallError::from_input)
}

/// Returns the URI of the request with the fields `input`.
pub(crate) fn format_hold_request(chain_id: ChainId, assets: &[AssetRecord], input: &[u8]) -> Result<Value, CallError> {
    let RequestFields { transfer, time_ms, expires_in_s, hold_for_s } = parse_json(input)?;
    let (expiry_ms, hold_until_s) = compute_hold_times(time_ms, expires_in_s, hold_for_s)
        .ok_or_else(|| CallError::from_input("expiresInS must be 1 s to a day, and holdForS 1 s to below 91 days"))?;
    let Transfer { recipient, lane, asset, amount, .. } = build_transfer(assets, &transfer)?;
    let reference = parse_reference_text(&transfer.reference.unwrap_or_default()).map_err(CallError::from_input)?;
    let payment = PaymentRequest { recipient, lane, asset, amount, reference, expiry_ms: Some(expiry_ms) };
    Ok(HoldRequest::new(payment, hold_until_s).map_err(CallError::from_input)?.format_uri(chain_id, assets).into())
}

/// Returns the content of the request whose URI is the JSON string `input`.
pub(crate) fn parse_hold_request(chain_id: ChainId, assets: &[AssetRecord], input: &[u8]) -> Result<Value, CallError> {
    let request =
        HoldRequest::parse_uri(&parse_json::<String>(input)?, chain_id, assets).map_err(CallError::from_input)?;
    let (id, hold) = (request.compute_hold_id(), request.get_hold());
    Ok(json!({
        "holdId": id,
        "receiptId": id.to_terms_id(),
        "endReceiptId": id.to_end_id(),
        "transfer": describe_transfer(assets, &hold.transfer),
        "expiresMs": hold.request_expiry_s.map(|time_s| u64::from(time_s) * 1000),
        "holdUntilMs": u64::from(hold.expiry_s) * 1000,
    }))
}

pub(crate) fn verify_hold(
    client: &mut LightClient,
    assets: &[AssetRecord],
    input: &[u8],
    now_ms: u64,
) -> Result<Value, CallError> {
    let HoldProof { request, is_state_proof, chain_time_ms, since_ms, proof } = parse_json(input)?;
    let request = HoldRequest::parse_uri(&request, *client.get_chain_id(), assets).map_err(CallError::from_input)?;
    let verify_proof = if is_state_proof { verify_state_proof } else { verify_terms_proof };
    let min_time_ms = compute_min_time_ms(client, chain_time_ms.unwrap_or(now_ms)).max(since_ms);
    Ok(json!(verify_proof(client, request.get_hold(), &proof, now_ms, min_time_ms)?))
}

pub(crate) fn describe_holder(client: &mut LightClient, input: &[u8], now_ms: u64) -> Result<Value, CallError> {
    let HolderProof { hold_id, proof } = parse_json(input)?;
    let (block, holder) = verify_holder(client, hold_id, &proof, now_ms)?;
    Ok(
        json!({ "height": block.get_height(), "hash": block.get_id().hash, "timestamp_ms": block.get_timestamp_ms(), "holder": holder }),
    )
}

impl From<HoldProofError> for CallError {
    fn from(error: HoldProofError) -> Self {
        match error {
            HoldProofError::Verify(error) => error.into(),
            error => Self { message: error.to_string(), recovery: Some("change_gateway") },
        }
    }
}

/// Returns every leg and fee of the quote file `input`.
pub(crate) fn describe_quote(chain_id: ChainId, assets: &[AssetRecord], input: &[u8]) -> Result<Value, CallError> {
    Ok(json!(Quote::from_bytes(input, chain_id).map_err(CallError::from_input)?.to_view(assets)))
}

/// As [`crate::payment::build_payment`], for the customer of a quote.
pub(crate) fn build_exchange(chain_id: ChainId, assets: &[AssetRecord], input: &[u8]) -> Result<Value, CallError> {
    let Acceptance { quote, customer, deadline_s, controls, signer, signature } = parse_json(input)?;
    let quote: Quote = parse_json(quote.as_bytes())?;
    let checks = quote.check_customer(chain_id, customer).and_then(|()| quote.check_dealer(&controls));
    checks.map_err(CallError::from_input)?;
    if quote.derive_key().deadline_s != deadline_s {
        return Err(CallError::from_input(tilbury_offer::QuoteError::OtherKey));
    }
    let (id, terms) = (quote.compute_id(), quote.get_terms());
    let authorization = signature.map(|it| build_authorization(customer, signer.unwrap_or(customer), it));
    Ok(json!({
        "id": quote.list_receipt_ids()[usize::from(terms.payout.is_some())],
        "transfer": describe_transfer(assets, &terms.payment),
        "witness": { "id": id.to_receipt_id(quote.get_witness_position()), "body": hex::encode(encode(&quote.build_body())) },
        "message": id.to_message().as_slice(),
        "transaction": authorization.map(|it| hex::encode(encode(&quote.build_transaction(it)))),
    }))
}
