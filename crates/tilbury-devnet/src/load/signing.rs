//! Signing of planned transfers ahead of their send time.

use std::collections::HashMap;
use std::sync::mpsc::SyncSender;

use rayon::prelude::*;
use tilbury_ledger::fixture::PAYMENT_ASSET;
use tilbury_types::{
    Action, Address, Amount, Authorization, ChainId, Compound, IdempotencyKey, KeyId, KeyedReceiptId, Lane, Leg,
    Transaction, TransactionBody, TransactionId, Transfer,
};

use super::bulk_signer::sign_messages;
use super::schedule::PlannedTransfer;
use crate::accounts::AccountKey;
use crate::plan::{BRIDGE_ACCOUNT, Plan};
use crate::results::compute_fingerprint;

/// Number of transfers that are signed in parallel and queued together.
pub(super) const CHUNK_LENGTH: usize = 1024;
/// Time from a transfer's intended send time to its `valid_until_ms`.
const VALIDITY_MS: u64 = 120_000;
/// Time from `valid_until_ms` to the deadline of a transfer's idempotency key.
const KEY_LIFETIME_S: u32 = 86_400;
/// Number of the most popular senders whose keys are derived only once. A derivation costs as much as six signatures.
const CACHED_KEY_COUNT: u32 = 1 << 16;
/// Number of transfers that one thread signs together.
const GROUP_LENGTH: usize = 256;

/// A planned transfer with its signed transaction.
pub(super) struct SignedTransfer {
    pub(super) planned: PlannedTransfer,
    /// Unique among all shards. It is the transaction's salt.
    pub(super) tag: u64,
    pub(super) transaction: Transaction,
    /// Another transaction with the same idempotency key, which the planned retries send.
    pub(super) retry_transaction: Option<Box<Transaction>>,
    /// The ID of its receipt.
    pub(super) id: TransactionId,
    pub(super) fingerprint: u64,
}

/// The keys and addresses that most transfers need.
pub(super) struct KeyCache {
    sender_keys: Vec<AccountKey>,
    recipients: HashMap<u32, Address>,
}

impl KeyCache {
    pub(super) fn new(plan: &Plan) -> Self {
        let senders = (0..CACHED_KEY_COUNT.min(plan.cluster.options.accounts)).into_par_iter();
        let terminal_accounts =
            (0..plan.workload.terminals).into_par_iter().map(|index| plan.get_terminal_account(index));
        let derive_entry = |account: u32| (account, AccountKey::derive(account).address);
        Self {
            sender_keys: senders.map(AccountKey::derive).collect(),
            recipients: terminal_accounts.chain([BRIDGE_ACCOUNT]).map(derive_entry).collect(),
        }
    }

    /// Signs `transfers` into `output` until either ends. The capacity of `output` limits how far ahead it runs.
    pub(super) fn sign_transfers(
        &self,
        plan: &Plan,
        start_time_ms: u64,
        transfers: impl Iterator<Item = (u64, PlannedTransfer)>,
        output: &SyncSender<Vec<SignedTransfer>>,
    ) {
        let chain_id = plan.cluster.genesis.compute_chain_id();
        let mut transfers = transfers.peekable();
        while transfers.peek().is_some() {
            let chunk: Vec<_> = transfers.by_ref().take(CHUNK_LENGTH).collect();
            let groups = chunk.into_par_iter().chunks(GROUP_LENGTH);
            let signed = groups
                .flat_map_iter(|group| self.sign_group(&chain_id, plan.workload.keyed_percent, start_time_ms, group));
            if output.send(signed.collect()).is_err() {
                return;
            }
        }
    }

    fn sign_group(
        &self,
        chain_id: &ChainId,
        keyed_percent: u64,
        start_time_ms: u64,
        group: Vec<(u64, PlannedTransfer)>,
    ) -> Vec<SignedTransfer> {
        let build_transfer = |(tag, planned): (u64, PlannedTransfer)| {
            let cached_key = self.sender_keys.get(planned.sender as usize).copied();
            let key = cached_key.unwrap_or_else(|| AccountKey::derive(planned.sender));
            let transfer = Transfer {
                recipient: self.recipients[&planned.recipient],
                lane: Lane(0),
                asset: PAYMENT_ASSET,
                amount: Amount(planned.amount),
                reference: planned.label.to_reference(planned.recipient == BRIDGE_ACCOUNT),
            };
            let valid_until_ms = start_time_ms + planned.label.at_us / 1000 + VALIDITY_MS;
            // The factor spreads the keyed transfers over the tags of every shard.
            let idempotency_key = (tag * 37 % 100 < keyed_percent).then(|| IdempotencyKey {
                id: KeyId((u128::from(start_time_ms) << 64 | u128::from(tag)).to_le_bytes()),
                deadline_s: (valid_until_ms / 1000) as u32 + KEY_LIFETIME_S,
            });
            let action = match idempotency_key {
                Some(_) => Compound::new(idempotency_key, vec![Leg::Transfer(transfer.clone())]).into(),
                None => Action::Transfer(transfer.clone()),
            };
            let body = TransactionBody::new(chain_id, key.address, tag, valid_until_ms, action);
            let transaction_id = body.compute_id(chain_id);
            let id = idempotency_key.map_or(transaction_id, |IdempotencyKey { id, deadline_s }| {
                let prefix = id.compute_receipt_prefix(chain_id, &key.address);
                KeyedReceiptId { prefix, deadline_s, leg_count: 1, leg_index: 0 }.to_id()
            });
            let is_signed_again = idempotency_key.is_some() && !planned.retry_times_us.is_empty();
            let retry_transaction = is_signed_again.then(|| sign_with_other_salt(chain_id, key, &body).into());
            let fingerprint = compute_fingerprint(&id, &key.address, &transfer);
            ((key, transaction_id.to_message()), (planned, body, retry_transaction, id, fingerprint))
        };
        let (messages, transfers): (Vec<_>, Vec<_>) = group.into_iter().map(build_transfer).unzip();
        let signed = transfers.into_iter().zip(sign_messages(&messages)).map(
            |((planned, body, retry_transaction, id, fingerprint), signature)| {
                let transaction = Transaction { body, authorization: Authorization::Ed25519(signature) };
                SignedTransfer { planned, tag: transaction.body.salt, transaction, retry_transaction, id, fingerprint }
            },
        );
        signed.collect()
    }
}

fn sign_with_other_salt(chain_id: &ChainId, key: AccountKey, body: &TransactionBody) -> Transaction {
    let body = TransactionBody { salt: !body.salt, ..body.clone() };
    let signature = sign_messages(&[(key, body.compute_id(chain_id).to_message())])[0];
    Transaction { body, authorization: Authorization::Ed25519(signature) }
}
