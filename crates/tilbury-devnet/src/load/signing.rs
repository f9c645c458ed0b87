//! Signing of planned transactions ahead of their send time.

use rayon::prelude::*;
use tilbury_types::{
    Action, Address, Amount, Authorization, ChainId, Compound, FINAL_DEADLINE_S, IdempotencyKey, KeyId, KeyedReceiptId,
    Lane, Leg, TIMED_ID_LIFETIME_S, Transaction, TransactionBody, TransactionId, Transfer,
};

use super::bulk_signer::sign_messages;
use super::key_cache::KeyCache;
use super::receipts::ExpectedReceipt;
use super::schedule::{KeyLifetime, LegKind, PlannedTransaction};
use crate::accounts::AccountKey;
use crate::plan::{BRIDGE_ACCOUNT, Plan};
use crate::results::compute_fingerprint;

/// Number of legs that are signed in parallel and queued together.
pub(super) const CHUNK_LEG_COUNT: usize = 1024;
/// Time from a transaction's intended send time to its `valid_until_ms`.
pub(super) const VALIDITY_MS: u64 = 120_000;
/// Time from the expiry of an expired invoice to `valid_until_ms`.
const EXPIRED_INVOICE_AGE_S: u32 = 3600;
/// Number of transactions that one thread signs together.
const GROUP_LENGTH: usize = 256;

/// A planned transaction with its signature.
pub(super) struct SignedTransaction {
    pub(super) planned: PlannedTransaction,
    /// Unique among all shards. It is the transaction's salt.
    pub(super) tag: u64,
    pub(super) transaction: Transaction,
    /// Another transaction with the same idempotency key, which the planned retries send.
    pub(super) retry_transaction: Option<Box<Transaction>>,
    pub(super) key_id: Option<KeyId>,
    /// One for each leg.
    pub(super) receipts: Vec<ExpectedReceipt>,
}

pub(super) struct Signer {
    key_cache: KeyCache,
    chain_id: ChainId,
}

impl Signer {
    /// `replay_accounts` are derived now, because a key that is not cached costs six signatures.
    pub(super) fn new(plan: &Plan, replay_accounts: &[u32]) -> Self {
        Self { key_cache: KeyCache::new(plan, replay_accounts), chain_id: plan.cluster.genesis.compute_chain_id() }
    }

    /// Signs the tagged `transactions` of a measurement that starts at `start_time_ms`, one chunk per iteration.
    pub(super) fn sign_chunks(
        &self,
        start_time_ms: u64,
        mut transactions: impl Iterator<Item = (u64, PlannedTransaction)>,
    ) -> impl Iterator<Item = Vec<SignedTransaction>> {
        std::iter::from_fn(move || {
            let (mut chunk, mut leg_count) = (Vec::new(), 0);
            while leg_count < CHUNK_LEG_COUNT
                && let Some((tag, planned)) = transactions.next()
            {
                leg_count += planned.legs.len();
                chunk.push((tag, planned));
            }
            let groups = chunk.into_par_iter().chunks(GROUP_LENGTH);
            (leg_count > 0).then(|| groups.flat_map_iter(|group| self.sign_group(start_time_ms, group)).collect())
        })
    }

    /// Signs the tagged transactions of `group` on this thread.
    pub(super) fn sign_group(
        &self,
        start_time_ms: u64,
        group: Vec<(u64, PlannedTransaction)>,
    ) -> Vec<SignedTransaction> {
        let chain_id = &self.chain_id;
        let accounts = group
            .iter()
            .flat_map(|(_, planned)| [planned.sender].into_iter().chain(planned.legs.iter().map(|leg| leg.recipient)));
        let mut keys = self.key_cache.derive_keys(&Vec::from_iter(accounts)).into_iter();
        let build_body = |(tag, planned): (u64, PlannedTransaction)| {
            let key = keys.next().expect("each sender has a key");
            let send_time_ms = start_time_ms + planned.at_us / 1000;
            let valid_until_ms = send_time_ms + VALIDITY_MS;
            let expiry_s = (valid_until_ms / 1000) as u32;
            let legs = build_legs(&planned, tag, expiry_s, keys.by_ref().map(|key| key.address));
            let idempotency_key = planned.key_lifetime.map(|lifetime| IdempotencyKey {
                id: KeyId((u128::from(start_time_ms) << 64 | u128::from(tag)).to_le_bytes()),
                deadline_s: match lifetime {
                    KeyLifetime::Timed => (send_time_ms / 1000) as u32 + TIMED_ID_LIFETIME_S,
                    KeyLifetime::Permanent => FINAL_DEADLINE_S,
                },
            });
            let action = match (idempotency_key, legs.as_slice()) {
                (None, [Leg::Transfer(transfer)]) => Action::Transfer(transfer.clone()),
                _ => Compound::new(idempotency_key, legs.clone()).into(),
            };
            let body = TransactionBody::new(chain_id, key.address, tag, valid_until_ms, action);
            let transaction_id = body.compute_id(chain_id);
            let keyed_id = idempotency_key.map(|IdempotencyKey { id, deadline_s }| {
                let prefix = id.compute_receipt_prefix(chain_id, &key.address);
                KeyedReceiptId { prefix, deadline_s, leg_count: legs.len() as u16, leg_index: 0 }
            });
            let receipts = list_receipts(&planned, &key.address, &legs, |leg_index| match keyed_id {
                Some(keyed_id) => KeyedReceiptId { leg_index: leg_index as u16, ..keyed_id }.to_id(),
                None => transaction_id.to_receipt_id(leg_index),
            });
            ((key, transaction_id.to_message()), (planned, body, idempotency_key.map(|it| it.id), receipts))
        };
        let (messages, bodies): (Vec<_>, Vec<_>) = group.into_iter().map(build_body).unzip();
        let signed = bodies.into_iter().zip(sign_messages(&messages)).zip(&messages).map(
            |(((planned, body, key_id, receipts), signature), (key, _))| {
                let is_signed_again = key_id.is_some() && !planned.retry_times_us.is_empty();
                let retry_transaction = is_signed_again.then(|| sign_with_other_salt(chain_id, *key, &body).into());
                let transaction = Transaction { body, authorization: Authorization::Ed25519(signature) };
                let tag = transaction.body.salt;
                SignedTransaction { planned, tag, transaction, retry_transaction, key_id, receipts }
            },
        );
        signed.collect()
    }
}

fn build_legs(
    planned: &PlannedTransaction,
    tag: u64,
    expiry_s: u32,
    recipients: impl Iterator<Item = Address>,
) -> Vec<Leg> {
    let legs = (0..).zip(&planned.legs).zip(recipients).map(|((leg_index, leg), recipient)| {
        // Only invoices of the same microsecond need different numbers, and their tags are close to each other.
        let invoice_number = (leg.kind != LegKind::Transfer).then_some(leg_index << 32 | u64::from(tag as u32));
        let reference = planned.get_label(leg).to_reference(leg.recipient == BRIDGE_ACCOUNT, invoice_number);
        let transfer = Transfer { recipient, lane: Lane(0), asset: leg.asset, amount: Amount(leg.amount), reference };
        match leg.kind {
            LegKind::Transfer => Leg::Transfer(transfer),
            LegKind::Invoice => Leg::PayInvoice { transfer, expiry_s },
            LegKind::ExpiredInvoice => {
                Leg::PayInvoice { transfer, expiry_s: expiry_s.saturating_sub(EXPIRED_INVOICE_AGE_S) }
            }
        }
    });
    legs.collect()
}

fn list_receipts(
    planned: &PlannedTransaction,
    sender: &Address,
    legs: &[Leg],
    compute_id: impl Fn(usize) -> TransactionId,
) -> Vec<ExpectedReceipt> {
    let transfers = legs.iter().filter_map(Leg::get_transfer);
    let receipts = planned.legs.iter().zip(transfers).zip((0..).map(compute_id)).map(|((leg, transfer), id)| {
        let fingerprint = compute_fingerprint(&id, sender, transfer);
        ExpectedReceipt { id, label: planned.get_label(leg), code: leg.expected_code, fingerprint }
    });
    receipts.collect()
}

fn sign_with_other_salt(chain_id: &ChainId, key: AccountKey, body: &TransactionBody) -> Transaction {
    let body = TransactionBody { salt: !body.salt, ..body.clone() };
    let signature = sign_messages(&[(key, body.compute_id(chain_id).to_message())])[0];
    Transaction { body, authorization: Authorization::Ed25519(signature) }
}
