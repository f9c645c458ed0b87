//! The URI with which a merchant asks for a hold: that of a payment with an expiry, followed by `&hold_until_s=TIME`.
//!
//! A payer that predates holds refuses that field, and so does not pay the maximum instead.

use tilbury_api::AmountView;
use tilbury_types::{AssetRecord, ChainId, Hold, HoldId};

use crate::payment_request::{Fields, HOLD_FIELD_NAME};
use crate::{PaymentRequest, PaymentRequestError};

/// A merchant's request for one hold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HoldRequest {
    payment: PaymentRequest,
    hold: Hold,
}

impl HoldRequest {
    /// Returns the request to reserve `payment` until the Unix time `hold_until_s`.
    ///
    /// # Errors
    /// Returns [`PaymentRequestError`] if `payment` has no expiry, or one after `hold_until_s`.
    pub fn new(payment: PaymentRequest, hold_until_s: u32) -> Result<Self, PaymentRequestError> {
        let expiry_s = payment.expiry_ms.ok_or(PaymentRequestError::MissingField("expires_ms"))? / 1000;
        if expiry_s > hold_until_s.into() {
            let cause = "the hold would expire before its request".into();
            return Err(PaymentRequestError::InvalidField { name: HOLD_FIELD_NAME, cause });
        }
        let (transfer, request_expiry_s) = (payment.to_transfer(), Some(expiry_s as u32));
        Ok(Self { payment, hold: Hold { transfer, expiry_s: hold_until_s, hash_lock: None, request_expiry_s } })
    }

    /// As [`PaymentRequest::parse_uri`].
    ///
    /// # Errors
    /// Returns [`PaymentRequestError`], which names the field.
    pub fn parse_uri(
        uri: &str,
        expected_chain_id: ChainId,
        assets: &[AssetRecord],
    ) -> Result<Self, PaymentRequestError> {
        let fields = Fields::split_uri(uri)?;
        let payment = PaymentRequest::from_fields(&fields, expected_chain_id, assets)?;
        Self::new(payment, fields.parse_required(HOLD_FIELD_NAME, str::parse)?)
    }

    /// Returns the request's URI on the chain `chain_id`, which has `assets`.
    pub fn format_uri(&self, chain_id: ChainId, assets: &[AssetRecord]) -> String {
        self.format_uri_with_amount(chain_id, AmountView::new(assets, self.payment.asset, self.payment.amount))
    }

    /// As [`Self::format_uri`], for a caller that has no list of assets, and passes the request's `amount` as text.
    pub fn format_uri_with_amount(&self, chain_id: ChainId, amount: AmountView) -> String {
        format!("{}&{HOLD_FIELD_NAME}={}", self.payment.format_uri_with_amount(chain_id, amount), self.hold.expiry_s)
    }

    /// Returns the hold that answers the request. The ledger places it once, for the first customer.
    pub fn get_hold(&self) -> &Hold {
        &self.hold
    }

    /// Returns the ID that the hold will have.
    pub fn compute_hold_id(&self) -> HoldId {
        self.hold.compute_requested_id().expect("the constructor sets request_expiry_s")
    }
}
