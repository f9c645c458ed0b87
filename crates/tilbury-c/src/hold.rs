//! The request for a hold, and its verification.

use std::ffi::{CStr, c_char};
use std::mem::MaybeUninit;

use tilbury_offer::{HoldRequest, PaymentRequest, parse_reference_text};
use tilbury_terminal::hold::{
    HoldProofError, HoldVerdict, compute_hold_times, compute_min_time_ms, verify_state_proof, verify_terms_proof,
};
use tilbury_types::{Address, Amount, AssetId, Lane, MAX_LANE_COUNT, state::is_valid_asset_definition};

use crate::boundary::{CallError, TilburyCode, read_input, require_argument, run_call};
use crate::client::TilburyClient;
use crate::values::TilburyAddress;
use crate::verification::run_verification;

/// The size of the longest request, with its terminator.
pub const TILBURY_MAX_REQUEST_SIZE: usize = 512;

/// What a terminal asks a customer to reserve. Equal values give the same request, so store them until the sale ends.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct TilburyHoldTerms {
    /// The merchant's account.
    pub recipient: TilburyAddress,
    /// The lane that gets the capture.
    pub lane: u16,
    /// The asset's index.
    pub asset: u16,
    /// The number of decimal places of that asset.
    pub asset_decimals: u8,
    /// The terminated code of that asset, such as `USD`.
    pub asset_code: [c_char; 16],
    /// The maximum of a capture, in base units.
    pub amount: u64,
    /// The terminated name of the sale, with 1 to 64 printable ASCII characters.
    pub reference: [c_char; 65],
    /// The Unix time at which the request is made.
    pub created_ms: u64,
    /// The time for which a customer can place the hold, up to a day.
    pub expires_in_s: u32,
    /// The time after that for which the merchant can capture it, below 91 days.
    pub hold_for_s: u32,
}

/// The terminated texts of a request.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct TilburyHoldRequest {
    /// The content of the QR code.
    pub uri: [c_char; TILBURY_MAX_REQUEST_SIZE],
    /// The hold's ID, for `/v1/proofs/hold/ID` and for a capture.
    pub hold_id: [c_char; 33],
    /// The ID of its terms receipt, for `/v1/proofs/payment/ID`.
    pub receipt_id: [c_char; 65],
}

/// What a proof shows of a requested hold.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TilburyHoldStatus {
    /// The proof does not decide it: continue to poll.
    Pending = 0,
    /// It is placed. Only the merchant can end it before its expiry.
    Placed = 1,
    /// It is not open, and cannot be placed any more.
    Expired = 2,
}

/// The result of a proof of a requested hold.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TilburyHoldVerdict {
    /// What is proven.
    pub status: TilburyHoldStatus,
    /// The customer, if the hold is placed.
    pub holder: TilburyAddress,
}

fn read_text(characters: &[c_char], name: &str) -> Result<String, CallError> {
    let bytes = Vec::from_iter(characters.iter().map(|character| character.to_ne_bytes()[0]));
    let text = CStr::from_bytes_until_nul(&bytes).ok().and_then(|text| text.to_str().ok());
    let text = text.filter(|text| text.is_ascii() && !text.is_empty()).map(String::from);
    text.ok_or_else(|| CallError::from_argument(format_args!("{name} is not terminated, non-empty ASCII text")))
}

fn write_text<const SIZE: usize>(text: &str) -> [c_char; SIZE] {
    assert!(text.len() < SIZE, "the text has {} bytes, above the limit of its array", text.len());
    std::array::from_fn(|index| c_char::from_ne_bytes([text.as_bytes().get(index).copied().unwrap_or(0)]))
}

fn build_request(terms: Option<&TilburyHoldTerms>) -> Result<HoldRequest, CallError> {
    let terms = require_argument(terms, "terms")?;
    let times = compute_hold_times(terms.created_ms, terms.expires_in_s, terms.hold_for_s);
    let (expiry_ms, hold_until_s) =
        (times.filter(|_| terms.amount > 0 && terms.lane < MAX_LANE_COUNT)).ok_or_else(|| {
            CallError::from_argument("amount, lane, created_ms, expires_in_s or hold_for_s is out of range")
        })?;
    let payment = PaymentRequest {
        recipient: Address(terms.recipient.bytes),
        lane: Lane(terms.lane),
        asset: AssetId(terms.asset),
        amount: Amount(terms.amount),
        reference: parse_reference_text(&read_text(&terms.reference, "reference")?)
            .map_err(CallError::from_argument)?,
        expiry_ms: Some(expiry_ms),
    };
    HoldRequest::new(payment, hold_until_s).map_err(CallError::from_argument)
}

/// Writes the `request` for a hold with `terms` on the chain of `client`.
#[unsafe(no_mangle)]
pub extern "C" fn tilbury_create_hold_request(
    client: Option<&TilburyClient>,
    terms: Option<&TilburyHoldTerms>,
    request: Option<&mut MaybeUninit<TilburyHoldRequest>>,
) -> TilburyCode {
    run_call(|| {
        let (hold_request, terms) = (build_request(terms)?, require_argument(terms, "terms")?);
        let (code, decimals) = (read_text(&terms.asset_code, "asset_code")?, terms.asset_decimals);
        if !is_valid_asset_definition(&code, decimals) {
            return Err(CallError::from_argument("asset_code or asset_decimals is invalid"));
        }
        let amount =
            tilbury_api::AmountView { asset: code, value: tilbury_api::format_amount(Amount(terms.amount), decimals) };
        let uri = hold_request
            .format_uri_with_amount(*require_argument(client, "client")?.light_client.get_chain_id(), amount);
        let id = hold_request.compute_hold_id();
        require_argument(request, "request")?.write(TilburyHoldRequest {
            uri: write_text(&uri),
            hold_id: write_text(&id.to_string()),
            receipt_id: write_text(&id.to_terms_id().to_string()),
        });
        Ok(())
    })
}

/// Verifies an answer of `/v1/proofs/hold/HOLD_ID` if `is_state_proof`, and otherwise one of
/// `/v1/proofs/payment/RECEIPT_ID`, and writes what it shows of the hold with `terms`.
///
/// The receipt is final as early as a payment. Only the state shows an older hold, and the request's expiry. A
/// placement is pending if the client has verified a later block, or its block is over 5 s and 4 slots before `now_ms`,
/// or can have been final at the first verification since the client was created or restored.
///
/// # Safety
/// `data` must point to `size` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tilbury_verify_hold(
    client: Option<&mut TilburyClient>,
    data: *const u8,
    size: usize,
    now_ms: u64,
    terms: Option<&TilburyHoldTerms>,
    is_state_proof: bool,
    verdict: Option<&mut MaybeUninit<TilburyHoldVerdict>>,
) -> TilburyCode {
    let new_block_time_ms = client.as_ref().map_or(0, |client| client.compute_first_new_block_time_ms(now_ms));
    run_verification(client, now_ms, |client| {
        let (request, verdict) = (build_request(terms)?, require_argument(verdict, "verdict")?);
        let verify_proof = if is_state_proof { verify_state_proof } else { verify_terms_proof };
        let proof = unsafe { read_input(data, size) }?;
        let min_time_ms = compute_min_time_ms(client, now_ms).max(new_block_time_ms);
        let (status, bytes) = match verify_proof(client, request.get_hold(), proof, now_ms, min_time_ms) {
            Ok(HoldVerdict::Pending) => (TilburyHoldStatus::Pending, [0; 32]),
            Ok(HoldVerdict::Placed(holder)) => (TilburyHoldStatus::Placed, holder.0),
            Ok(HoldVerdict::Expired) => (TilburyHoldStatus::Expired, [0; 32]),
            Err(HoldProofError::Verify(error)) => return Err(error.into()),
            Err(error) => return Err(CallError::from_gateway(error)),
        };
        verdict.write(TilburyHoldVerdict { status, holder: TilburyAddress { bytes } });
        Ok(())
    })
}
