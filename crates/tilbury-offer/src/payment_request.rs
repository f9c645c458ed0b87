//! The URI with which a merchant asks for a payment.
//!
//! ```text
//! tilbury:ADDRESS?chain=CHAIN_ID&lane=0&asset=USD&amount=12.50&reference=INV-1&expires_ms=1800000000000
//! ```
//!
//! Values are percent-encoded UTF-8 (RFC 3986), so `+` is not a space. `lane` and `expires_ms` are optional. Any other
//! field is refused, because it could change what the merchant expects.

use std::collections::BTreeMap;
use std::fmt::Display;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use tilbury_api::{AmountView, parse_amount};
use tilbury_types::{
    Address, Amount, AssetId, AssetRecord, ChainId, Lane, MAX_LANE_COUNT, Reference, ShortBytes, Transfer,
    is_small_order_key,
};

use crate::{find_asset, parse_reference_text};

const SCHEME: &str = "tilbury";
pub(crate) const HOLD_FIELD_NAME: &str = "hold_until_s";
const FIELD_NAMES: [&str; 7] = ["chain", "lane", "asset", "amount", "reference", "expires_ms", HOLD_FIELD_NAME];
/// More than twice the length of the longest request that this code writes.
const MAX_URI_LENGTH: usize = 1024;
/// Every character except those that RFC 3986 calls unreserved.
const ESCAPED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// A merchant's request for the payment of one invoice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentRequest {
    /// The merchant's account.
    pub recipient: Address,
    /// The terminal's lane.
    pub lane: Lane,
    /// The invoice's asset.
    pub asset: AssetId,
    /// The invoice's amount.
    pub amount: Amount,
    /// The invoice's reference, as [`parse_reference_text`] returns it. It is not empty.
    pub reference: ShortBytes,
    /// Unix time of the latest block timestamp at which a payment settles the invoice.
    pub expiry_ms: Option<u64>,
}

/// Text is not a payment request for the expected chain.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PaymentRequestError {
    /// The text exceeds the limit.
    #[error("the request has {0} bytes, above the limit of {MAX_URI_LENGTH}")]
    TooLong(usize),
    /// The text has another scheme, or none.
    #[error("the request does not start with the scheme \"{SCHEME}:\"")]
    Scheme,
    /// A required field is absent or empty.
    #[error("field {0} is missing")]
    MissingField(&'static str),
    /// A field occurs twice.
    #[error("field {0} is repeated")]
    RepeatedField(&'static str),
    /// A field is not defined.
    #[error("field {0:?} is unknown")]
    UnknownField(String),
    /// A field's value is invalid.
    #[error("field {name} is invalid: {cause}")]
    InvalidField {
        /// The field.
        name: &'static str,
        /// What is wrong with its value.
        cause: String,
    },
    /// The request is for another chain.
    #[error("field chain is {chain_id}, expected {expected_chain_id}")]
    ForeignChain {
        /// The request's chain.
        chain_id: ChainId,
        /// The chain of the genesis document.
        expected_chain_id: ChainId,
    },
}

/// The encoded value of each field.
pub(crate) struct Fields<'a>(BTreeMap<&'static str, &'a str>);

impl<'a> Fields<'a> {
    pub(crate) fn split_uri(uri: &'a str) -> Result<Self, PaymentRequestError> {
        if uri.len() > MAX_URI_LENGTH {
            return Err(PaymentRequestError::TooLong(uri.len()));
        }
        let parts = uri.trim().split_once(':').filter(|(scheme, _)| scheme.eq_ignore_ascii_case(SCHEME));
        let (_, body) = parts.ok_or(PaymentRequestError::Scheme)?;
        let (address, query) = body.split_once('?').unwrap_or((body, ""));
        let mut fields = Self(BTreeMap::from([("address", address)]));
        for field in query.split('&').filter(|field| !field.is_empty()) {
            let (name, value) = field.split_once('=').unwrap_or((field, ""));
            let known_name = FIELD_NAMES.into_iter().find(|known_name| *known_name == name);
            let name = known_name.ok_or_else(|| PaymentRequestError::UnknownField(name.into()))?;
            if fields.0.insert(name, value).is_some() {
                return Err(PaymentRequestError::RepeatedField(name));
            }
        }
        Ok(fields)
    }

    fn parse_optional<T, E: Display>(
        &self,
        name: &'static str,
        parse_value: impl FnOnce(&str) -> Result<T, E>,
    ) -> Result<Option<T>, PaymentRequestError> {
        let parse_encoded = |encoded: &&str| {
            let is_escape =
                |rest: &str| rest.get(..2).is_some_and(|digits| digits.bytes().all(|byte| byte.is_ascii_hexdigit()));
            if encoded.contains('#') || !encoded.split('%').skip(1).all(is_escape) {
                return Err("it has a # or a % that is not percent-encoded".into());
            }
            let value = percent_decode_str(encoded).decode_utf8().map_err(|error| error.to_string())?;
            parse_value(&value).map_err(|error| error.to_string())
        };
        self.0
            .get(name)
            .map(parse_encoded)
            .transpose()
            .map_err(|cause| PaymentRequestError::InvalidField { name, cause })
    }

    pub(crate) fn parse_required<T, E: Display>(
        &self,
        name: &'static str,
        parse_value: impl FnOnce(&str) -> Result<T, E>,
    ) -> Result<T, PaymentRequestError> {
        let is_empty = self.0.get(name).is_some_and(|encoded| encoded.is_empty());
        let value = if is_empty { None } else { self.parse_optional(name, parse_value)? };
        value.ok_or(PaymentRequestError::MissingField(name))
    }
}

impl PaymentRequest {
    /// Returns the request's URI on the chain `chain_id`, which has `assets`.
    pub fn format_uri(&self, chain_id: ChainId, assets: &[AssetRecord]) -> String {
        self.format_uri_with_amount(chain_id, AmountView::new(assets, self.asset, self.amount))
    }

    pub(crate) fn format_uri_with_amount(&self, chain_id: ChainId, AmountView { asset, value }: AmountView) -> String {
        let Self { recipient, lane, .. } = self;
        let reference = percent_encode(self.reference.as_slice(), ESCAPED_CHARACTERS);
        let expiry = self.expiry_ms.map(|expiry_ms| format!("&expires_ms={expiry_ms}")).unwrap_or_default();
        format!(
            "{SCHEME}:{recipient}?chain={chain_id}&lane={lane}&asset={asset}&amount={value}&reference={reference}{expiry}"
        )
    }

    /// Parses `uri`, which must be a request in one of `assets` on `expected_chain_id`. It does not compare the expiry
    /// with a clock.
    ///
    /// # Errors
    /// Returns [`PaymentRequestError`], which names the field.
    pub fn parse_uri(
        uri: &str,
        expected_chain_id: ChainId,
        assets: &[AssetRecord],
    ) -> Result<Self, PaymentRequestError> {
        let fields = Fields::split_uri(uri)?;
        if fields.0.contains_key(HOLD_FIELD_NAME) {
            let cause = "this is a request for a hold, which `tilbury hold create --request` places".into();
            return Err(PaymentRequestError::InvalidField { name: HOLD_FIELD_NAME, cause });
        }
        Self::from_fields(&fields, expected_chain_id, assets)
    }

    pub(crate) fn from_fields(
        fields: &Fields,
        expected_chain_id: ChainId,
        assets: &[AssetRecord],
    ) -> Result<Self, PaymentRequestError> {
        let recipient = fields.parse_required("address", |text| match text.parse::<Address>() {
            Ok(address) if is_small_order_key(&address.0) => Err("anyone can sign for a small-order key".into()),
            result => result.map_err(|error| error.to_string()),
        })?;
        let chain_id = fields.parse_required("chain", str::parse)?;
        if chain_id != expected_chain_id {
            return Err(PaymentRequestError::ForeignChain { chain_id, expected_chain_id });
        }
        let lane = fields.parse_optional("lane", |text| {
            let lane = text.parse().ok().filter(|lane| *lane < MAX_LANE_COUNT);
            lane.map(Lane).ok_or_else(|| format!("{text:?} is not an integer below {MAX_LANE_COUNT}"))
        })?;
        let asset = fields.parse_required("asset", |code| {
            find_asset(assets, code).ok_or_else(|| format!("{code:?} is not an asset of this chain"))
        })?;
        let decimals = assets[usize::from(asset.0)].decimals;
        let amount = fields.parse_required("amount", |text| match parse_amount(text, decimals) {
            Ok(Amount(0)) => Err("it is zero".into()),
            // `1.000` could be a thousand.
            Ok(_) if text.split_once('.').is_some_and(|(_, fraction)| fraction.len() > decimals.into()) => {
                Err(format!("it has more than {decimals} decimal places"))
            }
            result => result.map_err(|error| error.to_string()),
        })?;
        let reference = fields.parse_required("reference", parse_reference_text)?;
        let expiry_ms = fields.parse_optional("expires_ms", str::parse)?;
        Ok(Self { recipient, lane: lane.unwrap_or(Lane(0)), asset, amount, reference, expiry_ms })
    }

    /// Returns the transfer that pays the request. It must not be valid after [`Self::expiry_ms`]; see
    /// `PayerConfig::expiry_ms`.
    pub fn to_transfer(&self) -> Transfer {
        let (recipient, lane, asset, amount) = (self.recipient, self.lane, self.asset, self.amount);
        Transfer { recipient, lane, asset, amount, reference: Reference::Invoice(self.reference.clone()) }
    }

    /// Returns the name of the batch that pays the invoice once, however its request is spelled or renewed.
    pub fn derive_batch_name(&self) -> String {
        let reference = percent_encode(self.reference.as_slice(), ESCAPED_CHARACTERS);
        format!("{SCHEME}:{}?lane={}&reference={reference}", self.recipient, self.lane)
    }
}
