//! A payment between the customers of two institutions, and its outcome. The fields and their lengths are those of the
//! credit transfer of ISO 20022, pacs.008.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tilbury_api::AmountView;
use tilbury_service::ReasonCode;
use tilbury_types::TransactionId;
use utoipa::ToSchema;

use crate::identifiers::{
    Bic, Country, Date, Iban, Phone, Text4, Text16, Text34, Text35, Text70, Text140, Text2048, Uetr,
};

/// What identifies a customer's account at its institution.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AccountId {
    /// An IBAN.
    Iban(Iban),
    /// A phone number, as an alias.
    Phone(Phone),
    /// An email address, as an alias.
    Email(Text140),
    /// Any other account number.
    Other(Text34),
}

/// The address of a customer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PostalAddress {
    /// The street's name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub street: Option<Text70>,
    /// The number in the street.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub building_number: Option<Text16>,
    /// The postal code.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub post_code: Option<Text16>,
    /// The town.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub town: Option<Text35>,
    /// The state or province.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<Text35>,
    /// The country.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub country: Option<Country>,
    /// At most seven lines of text, for what has no field.
    #[serde(default, skip_serializing_if = "Vec::is_empty", deserialize_with = "deserialize_lines")]
    pub lines: Vec<Text70>,
}

/// Maximum length of [`PostalAddress::lines`].
pub const MAX_ADDRESS_LINE_COUNT: usize = 7;

fn deserialize_lines<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Vec<Text70>, D::Error> {
    let lines = Vec::deserialize(deserializer)?;
    match lines.len() {
        0..=MAX_ADDRESS_LINE_COUNT => Ok(lines),
        length => Err(serde::de::Error::invalid_length(length, &"at most 7 lines")),
    }
}

/// The date and place of a customer's birth.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Birth {
    /// The date.
    pub date: Date,
    /// The town.
    pub town: Text35,
    /// The country.
    pub country: Country,
}

/// The customer who pays, or who is paid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Party {
    /// The full name.
    pub name: Text140,
    /// The account at the customer's institution.
    pub account: AccountId,
    /// The address.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub address: Option<PostalAddress>,
    /// The birth.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub birth: Option<Birth>,
    /// A national identity number, or a customer number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub identifier: Option<Text35>,
}

/// How the sender pays in another asset than the creditor gets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Exchange {
    /// The participant that is asked for a quote.
    pub dealer: Bic,
    /// The asset in which the sender pays, and the highest price that it accepts.
    pub max_price: AmountView,
}

/// The content of a payment. A UETR has one content for ever.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Payment {
    /// The customer who pays.
    pub debtor: Party,
    /// The customer who is paid.
    pub creditor: Party,
    /// The creditor's institution.
    pub creditor_agent: Bic,
    /// What that institution receives.
    pub amount: AmountView,
    /// Without one, the sender pays `amount` itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub exchange: Option<Exchange>,
    /// The debtor's own reference.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub end_to_end_id: Option<Text35>,
    /// The instructing system's reference.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub instruction_id: Option<Text35>,
    /// The reference of the debtor's institution.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transaction_id: Option<Text35>,
    /// A purpose code of ISO 20022, such as `SALA`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub purpose: Option<Text4>,
    /// The text for the creditor.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub remittance: Option<Text140>,
    /// Further texts, by their paths in a pacs.008, such as `UltmtDbtr/Nm`. There are at most 100, with 8 KiB in all.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty", deserialize_with = "deserialize_details")]
    pub details: BTreeMap<Text140, Text2048>,
}

/// Checks that `details` leave room for the rest of a proposal.
///
/// # Errors
/// Returns the message that names the limits of [`Payment::details`].
pub fn check_details(details: &BTreeMap<Text140, Text2048>) -> Result<(), &'static str> {
    let size: usize = details.iter().map(|(path, text)| path.as_str().len() + text.as_str().len()).sum();
    let is_valid = details.len() <= 100 && size <= 8 * 1024;
    if is_valid { Ok(()) } else { Err("a payment can have at most 100 further details, with 8 KiB in all") }
}

fn deserialize_details<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<BTreeMap<Text140, Text2048>, D::Error> {
    let details = BTreeMap::deserialize(deserializer)?;
    check_details(&details).map(|()| details).map_err(serde::de::Error::custom)
}

/// How a payment has ended. Only `paid` has moved the amount, and no status ever changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PaymentStatus {
    /// The creditor's institution has the amount, with the reference of a proposal that it has accepted.
    Paid,
    /// That institution has signed a rejection.
    Rejected,
    /// The ledger has executed the transfer without effect.
    Failed,
    /// A cancellation has used the payment's order ID.
    Cancelled,
    /// The account's receipts prove that the order ID has expired unused.
    Expired,
}

/// The final result of a payment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentOutcome {
    /// The payment.
    pub uetr: Uetr,
    /// The result.
    pub status: PaymentStatus,
    /// The reason of the receiver's rejection, or of a cancellation for lack of a quote.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<ReasonCode>,
    /// With `failed`, the ledger's cause, such as `insufficient_funds`. With `aborted`, the dealer's transfer has failed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub result: Option<String>,
    /// With `paid`, what has left the sender's account, without the fee.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub debit: Option<AmountView>,
    /// The receipt of the sender's account, if the order has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub receipt_id: Option<TransactionId>,
    /// The Unix time of that receipt's block.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timestamp_ms: Option<u64>,
}

impl PaymentOutcome {
    /// Returns the outcome with `status` and no receipt.
    pub(crate) fn new(uetr: Uetr, status: PaymentStatus, reason: Option<ReasonCode>) -> Self {
        Self { uetr, status, reason, result: None, debit: None, receipt_id: None, timestamp_ms: None }
    }
}

/// What a received transfer means. It is decided once per receipt, and is the same at every replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Entry {
    /// It pays a proposal that this institution has accepted, and no other receipt does. Credit the creditor.
    Credit {
        /// The payment, among those of `debtor_agent`.
        uetr: Uetr,
        /// The debtor's institution.
        debtor_agent: Bic,
        /// The accepted content.
        payment: Payment,
    },
    /// It returns a payment of this institution, and no other receipt does. Credit the debtor with the payment's `amount`.
    Return {
        /// The payment.
        uetr: Uetr,
        /// The reason that the creditor's institution has given.
        reason: ReasonCode,
        /// The payment's content.
        payment: Payment,
    },
    /// It belongs to no customer, as far as this service knows.
    Unmatched,
}
