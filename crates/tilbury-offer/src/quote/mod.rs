//! Firm quotes: a dealer signs an atomic transaction first, and a customer completes it with the second signature.
//!
//! A quote carries terms, and each party builds the transaction from them. So a customer signs nothing but the legs
//! that it has seen, under the key of its own order. The dealer is the transaction's sender, and pays all fees.

mod view;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tilbury_api::ControlsView;
use tilbury_types::{
    Address, Amount, AssetId, Authorization, ChainId, Compound, Ed25519Signature, IdempotencyKey, Instruction, KeyId,
    KeyedReceiptId, Leg, MAX_OFFLINE_VALIDITY_MS, MAX_VALIDITY_MS, Transaction, TransactionBody, TransactionId,
    Transfer,
};
pub use view::{LegRole, LegView, QuoteView};

use crate::{hex_encoding, is_within_key_lifetime};

/// Leaves a minute of a validity window for a clock that is ahead of the chain.
const CLOCK_MARGIN_MS: u64 = 60_000;
/// Maximum time from the creation of a quote to its expiry.
pub const MAX_QUOTE_LIFETIME_MS: u64 = MAX_OFFLINE_VALIDITY_MS - CLOCK_MARGIN_MS;
/// Maximum length of [`QuoteTerms::order`] in bytes.
const MAX_ORDER_LENGTH: usize = 256;
const FORMAT_VERSION: u16 = 1;
/// The format of an offline quote. It differs only in its salt, without which the changeover of a party would revoke it.
const OFFLINE_FORMAT_VERSION: u16 = 2;

/// A quote cannot be created or accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum QuoteError {
    /// It is malformed, is for another chain, or lacks a valid signature.
    #[error("the quote is invalid: {0}")]
    InvalidQuote(String),
    /// It has expired, and no receipt of it was found.
    #[error("the quote expired at Unix time {0} ms; request a new one for the same order")]
    QuoteExpired(u64),
    /// The ledger has refused its key with this code, and executes a transaction only once.
    #[error("the ledger has refused the quote with {0}, so it cannot execute; request a new one for the same order")]
    #[strum(serialize = "quote_expired")]
    QuoteRefused(tilbury_types::ResultCode),
    /// The caller has not confirmed it.
    #[error("the quote was not confirmed, so nothing was signed; pass --yes to accept it")]
    NotConfirmed,
    /// Its key is not the one that the order's ID has.
    #[error(
        "the quote has another idempotency key than its order; ask for one of release 0.6.0 or later, or use a new order"
    )]
    #[strum(serialize = "conflict")]
    OtherKey,
    /// The order's key has this receipt, and the dealer's receipts prove that it is not of this quote.
    #[error("another quote has already executed this order, with the customer's transaction {0} and the result {1}")]
    #[strum(serialize = "conflict")]
    OtherQuote(TransactionId, tilbury_types::ResultCode),
}

fn check_condition(is_valid: bool, cause: impl Into<String>) -> Result<(), QuoteError> {
    if is_valid { Ok(()) } else { Err(QuoteError::InvalidQuote(cause.into())) }
}

/// What a dealer offers. All transfers execute, or none.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QuoteTerms {
    /// The only account that can accept the quote.
    pub customer: Address,
    /// The customer's idempotency key. Of all quotes with it, from any dealers, at most one executes.
    pub order: String,
    /// The customer's transfer: to the dealer, or to anyone if there is no `payout`.
    pub payment: Transfer,
    /// The dealer's transfer. Without one, the dealer only sponsors the fees.
    pub payout: Option<Transfer>,
    /// A further transfer of the customer, such as one to an agent.
    pub commission: Option<Transfer>,
    /// Unix time of the latest block timestamp at which the quote can execute.
    pub expiry_ms: u64,
    /// The `deadline_s` of the customer's key, which follows from `order`. Only a quote of release 0.4.0 or 0.5.0 can lack it.
    pub deadline_s: Option<u32>,
}

/// Everything from which a quote's transaction is built.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Offer {
    dealer: Address,
    terms: QuoteTerms,
    /// Set if the quote outlasts the validity window of an ordinary transaction.
    is_offline: bool,
    max_fees: Vec<(AssetId, Amount)>,
}

/// An offer with the dealer's signatures. Its JSON is a quote file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quote {
    format_version: u16,
    chain_id: ChainId,
    #[serde(with = "hex_encoding")]
    offer: Offer,
    signatures: BTreeMap<Address, Ed25519Signature>,
}

impl Quote {
    /// Returns the unsigned quote of `dealer` at the Unix time `now_ms`. `get_fees` returns the fee of a transfer, and
    /// the account price of its asset.
    ///
    /// # Errors
    /// Returns the error of `get_fees`, or [`QuoteError`] if the terms are invalid or have expired.
    pub fn new<E: From<QuoteError>>(
        chain_id: ChainId,
        dealer: Address,
        terms: QuoteTerms,
        now_ms: u64,
        get_fees: impl Fn(&Transfer) -> Result<(Amount, Amount), E>,
    ) -> Result<Self, E> {
        let is_offline = terms.expiry_ms > now_ms + MAX_VALIDITY_MS - CLOCK_MARGIN_MS;
        let offer = Offer { dealer, terms, is_offline, max_fees: Vec::new() };
        let format_version = if is_offline { OFFLINE_FORMAT_VERSION } else { FORMAT_VERSION };
        let mut quote = Self { format_version, chain_id, offer, signatures: BTreeMap::new() };
        let mut max_fees = BTreeMap::<_, Amount>::new();
        let has_permanent_key = quote.derive_key().is_permanent();
        for (index, (role, _, transfer)) in quote.iterate_legs().enumerate() {
            let (fee, account_price) = get_fees(transfer)?;
            let has_key_price = has_permanent_key && role == LegRole::Payment;
            let price_count = 1 + u64::from(index == 0 && is_offline) + u64::from(has_key_price);
            let prices = account_price.0.saturating_mul(price_count);
            let Amount(total) = max_fees.entry(transfer.asset).or_default();
            *total = total.saturating_add(fee.0).saturating_add(prices);
        }
        quote.offer.max_fees = Vec::from_iter(max_fees);
        quote.check_terms()?;
        Ok(quote.check_expiry(now_ms).map(|()| quote)?)
    }

    /// Parses the content of a quote file, and calls [`Self::verify`].
    ///
    /// # Errors
    /// Returns [`QuoteError::InvalidQuote`].
    pub fn from_bytes(bytes: &[u8], expected_chain_id: ChainId) -> Result<Self, QuoteError> {
        let quote: Self = serde_json::from_slice(bytes).map_err(|error| QuoteError::InvalidQuote(error.to_string()))?;
        quote.verify(expected_chain_id).map(|()| quote)
    }

    /// Returns the content of a quote file.
    pub fn to_bytes(&self) -> Vec<u8> {
        serde_json::to_vec_pretty(self).expect("every key is a string")
    }

    /// Checks the chain, the terms and each signature. Acceptance also checks that those are the dealer's.
    ///
    /// # Errors
    /// Returns [`QuoteError::InvalidQuote`].
    pub fn verify(&self, expected_chain_id: ChainId) -> Result<(), QuoteError> {
        let Self { format_version, chain_id, signatures, .. } = self;
        check_condition(
            [FORMAT_VERSION, OFFLINE_FORMAT_VERSION].contains(format_version),
            format!("format_version is {format_version}, expected {FORMAT_VERSION} or {OFFLINE_FORMAT_VERSION}"),
        )?;
        check_condition(
            *chain_id == expected_chain_id,
            format!("it is for chain {chain_id}, expected {expected_chain_id}"),
        )?;
        self.check_terms()?;
        check_condition(
            (1..=tilbury_types::MAX_SIGNER_COUNT).contains(&signatures.len()),
            "it needs 1 to 10 signatures",
        )?;
        let message = self.compute_id().to_message();
        let is_signed = signatures.iter().all(|(key, signature)| signature.is_valid(&key.0, &message));
        check_condition(is_signed, "a signature does not match, so the quote was changed after it was signed")
    }

    /// Returns the terms.
    pub fn get_terms(&self) -> &QuoteTerms {
        &self.offer.terms
    }

    /// Returns the ID of the quote's transaction.
    pub fn compute_id(&self) -> TransactionId {
        self.build_body().compute_id(&self.chain_id)
    }

    /// Iterates over the transfers in execution order, each with its role and the account that pays it.
    pub fn iterate_legs(&self) -> impl Iterator<Item = (LegRole, Address, &Transfer)> {
        let Offer { dealer, terms, .. } = &self.offer;
        let payout = terms.payout.as_ref().map(|transfer| (LegRole::Payout, *dealer, transfer));
        let commission = terms.commission.as_ref().map(|transfer| (LegRole::Commission, terms.customer, transfer));
        [payout, Some((LegRole::Payment, terms.customer, &terms.payment)), commission].into_iter().flatten()
    }

    /// Returns the customer's key. Without `deadline_s`, it outlasts every quote that was signed before this one has executed.
    pub fn derive_key(&self) -> IdempotencyKey {
        let QuoteTerms { order, expiry_ms, deadline_s, .. } = self.get_terms();
        let default_deadline_s = expiry_ms.saturating_add(MAX_OFFLINE_VALIDITY_MS).div_ceil(1000) as u32;
        let id = KeyId::derive(order.as_bytes(), 0);
        IdempotencyKey { id, deadline_s: deadline_s.unwrap_or(default_deadline_s) }
    }

    /// Returns what both parties sign.
    pub fn build_body(&self) -> TransactionBody {
        let Offer { dealer, terms, is_offline, max_fees } = self.offer.clone();
        let payout =
            terms.payout.map(|transfer| Instruction { owner: None, key: None, legs: vec![Leg::Transfer(transfer)] });
        let legs = [terms.payment].into_iter().chain(terms.commission).map(Leg::Transfer).collect();
        let payment = Instruction { owner: Some(terms.customer), key: Some(self.derive_key()), legs };
        let instructions = payout.into_iter().chain([payment]).collect();
        let compound = Compound { is_atomic: true, is_offline, max_fees, instructions, ..Compound::default() };
        let salt = if self.format_version == OFFLINE_FORMAT_VERSION { tilbury_types::to_changeover_salt(0) } else { 0 };
        TransactionBody::new(&self.chain_id, dealer, salt, terms.expiry_ms, compound.into())
    }

    /// Returns the account that pays the fees.
    pub fn get_dealer(&self) -> Address {
        self.offer.dealer
    }

    /// Adds the `authorization` of [`Self::compute_id`] by `account`.
    pub fn add_signatures(&mut self, account: Address, authorization: Authorization) {
        match authorization {
            Authorization::Ed25519(signature) => self.signatures.extend([(account, signature)]),
            Authorization::Multisignature(signatures) => self.signatures.extend(signatures),
        }
    }

    /// Returns the transaction that the customer's `authorization` completes.
    pub fn build_transaction(&self, authorization: Authorization) -> Transaction {
        let mut quote = self.clone();
        quote.add_signatures(self.get_terms().customer, authorization);
        Transaction {
            body: self.build_body(),
            authorization: Authorization::combine_signatures(quote.signatures.into_iter().collect()),
        }
    }

    /// Checks that the quote's own signatures authorize a dealer with `controls`. A key signs for every party
    /// whose signer it is, so the customer's could otherwise complete the authorization of a shared account.
    ///
    /// # Errors
    /// Returns [`QuoteError::InvalidQuote`].
    pub fn check_dealer(&self, controls: &ControlsView) -> Result<(), QuoteError> {
        let ControlsView { threshold, signers, .. } = controls;
        let has_threshold =
            self.signatures.len() >= (*threshold).into() && self.signatures.keys().all(|key| signers.contains(key));
        let has_limited_key = self.signatures.keys().all(|key| controls.find_limited_key(key).is_some());
        check_condition(has_threshold || has_limited_key, "its signatures do not authorize the dealer's account")
    }

    /// Checks that none of the quote's signatures counts for a customer with `controls`, because the dealer has agreed to no
    /// payment from that account.
    ///
    /// # Errors
    /// Returns [`QuoteError::InvalidQuote`].
    pub fn check_customer_signers(&self, controls: &ControlsView) -> Result<(), QuoteError> {
        self.signatures.keys().try_for_each(|key| {
            let cause =
                format!("the dealer's key {key} is a signer of the customer, so it would approve the payment too");
            check_condition(!controls.signers.contains(key) && controls.find_limited_key(key).is_none(), cause)
        })
    }

    /// Returns whether the only signature is that of the dealer's own address.
    pub fn is_signed_by_own_key(&self) -> bool {
        self.signatures.keys().eq([&self.offer.dealer])
    }

    /// Returns the position of the dealer's first receipt, whose ID only this quote yields. Another quote for the order
    /// can give the customer the same receipts.
    pub fn get_witness_position(&self) -> usize {
        if self.get_terms().payout.is_some() { 0 } else { self.iterate_legs().count() }
    }

    /// Returns the ID that the receipt of each of [`Self::iterate_legs`] has, unless the customer's key is refused.
    pub fn list_receipt_ids(&self) -> Vec<TransactionId> {
        let (terms, key) = (self.get_terms(), self.derive_key());
        let prefix = key.id.compute_receipt_prefix(&self.chain_id, &terms.customer);
        let leg_count = 1 + u16::from(terms.commission.is_some());
        let to_id = |leg_index| KeyedReceiptId { prefix, deadline_s: key.deadline_s, leg_count, leg_index }.to_id();
        terms.payout.iter().map(|_| self.compute_id()).chain((0..leg_count).map(to_id)).collect()
    }

    /// Calls [`Self::verify`], and checks that the quote is for an order of `account`.
    ///
    /// # Errors
    /// Returns [`QuoteError::InvalidQuote`].
    pub fn check_customer(&self, chain_id: ChainId, account: Address) -> Result<(), QuoteError> {
        self.verify(chain_id)?;
        let customer = self.get_terms().customer;
        check_condition(customer == account, format!("its customer is {customer}, not {account}"))
    }

    fn check_terms(&self) -> Result<(), QuoteError> {
        let (body, terms) = (self.build_body(), self.get_terms());
        let result = body.check_structure(&self.chain_id).and(body.check_keys());
        result.map_err(|error| QuoteError::InvalidQuote(error.to_string()))?;
        check_condition(terms.customer != self.offer.dealer, "the customer is the dealer")?;
        check_condition(self.iterate_legs().all(|(.., transfer)| transfer.amount.0 > 0), "an amount is zero")?;
        let is_named = !terms.order.trim().is_empty() && terms.order.len() <= MAX_ORDER_LENGTH;
        check_condition(is_named, format!("the name of the order must have 1 to {MAX_ORDER_LENGTH} bytes"))?;
        check_condition(!terms.order.starts_with("tilbury:"), "names that start with \"tilbury:\" are reserved")?;
        check_condition(terms.expiry_ms / 1000 <= self.derive_key().deadline_s.into(), "it expires after its deadline")
    }

    /// Checks that the quote can execute at the Unix time `now_ms`.
    ///
    /// # Errors
    /// Returns [`QuoteError`].
    pub fn check_expiry(&self, now_ms: u64) -> Result<(), QuoteError> {
        let expiry_ms = self.get_terms().expiry_ms;
        check_condition(expiry_ms <= now_ms + MAX_QUOTE_LIFETIME_MS, "its expiry is 7 days or more ahead")?;
        let key = self.derive_key();
        let is_accepted = key.is_permanent() || is_within_key_lifetime(key.deadline_s.into(), now_ms);
        check_condition(is_accepted, "its deadline is more than 15 days ahead")?;
        if expiry_ms > now_ms { Ok(()) } else { Err(QuoteError::QuoteExpired(expiry_ms)) }
    }
}
