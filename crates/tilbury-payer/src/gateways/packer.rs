//! Turns the parts that arrive together into transactions.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use tilbury_orders::{AttemptResult, Submission};
use tilbury_types::{Compound, Instruction, KeyId, ReceiptPrefix, Transaction, TransactionBody};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Payer;
use super::queues::QueuedPart;
use super::submission::{SentTransaction, SharedSubmitter};
use crate::orders::generate_salt;

/// Minimum time between two partly filled transactions. A part after a longer gap is sent at once.
const PACKING_INTERVAL: Duration = Duration::from_millis(10);
const MAX_PART_COUNT: usize = 1024;

/// A part that shares its transaction.
struct PackedPart {
    instruction: Instruction,
    prefix: ReceiptPrefix,
    valid_until_ms: u64,
}

impl Payer {
    pub(super) async fn pack_submissions(&self, mut queue: mpsc::UnboundedReceiver<QueuedPart>) -> Infallible {
        let submitter = SharedSubmitter::start(self);
        let mut tasks = JoinSet::new();
        loop {
            let mut entries = Vec::new();
            let max_count = self.get_fees().max_leg_count.min(MAX_PART_COUNT);
            let is_full = queue.recv_many(&mut entries, max_count).await == max_count;
            // The ledger skips a whole transaction if the account cannot pay its fees in one asset.
            let mut groups = BTreeMap::<_, Vec<_>>::new();
            for QueuedPart { submission, prefix, gateway_index } in entries {
                match submission {
                    Submission::Packed { key, leg, valid_until_ms, unless_key } => {
                        let group = groups
                            .entry((leg.get_weight(), leg.get_fee_asset(), unless_key, gateway_index))
                            .or_default();
                        let instruction = Instruction { owner: None, key: Some(key), legs: vec![leg] };
                        group.push(PackedPart { instruction, prefix, valid_until_ms });
                    }
                    Submission::Signed { transaction, key, position, leg_count } => {
                        let unkeyed_id = transaction.body.compute_id(&self.0.account.chain_id).to_receipt_id(position);
                        self.0.tracker.record_attempt(prefix, unkeyed_id, leg_count);
                        let sent = SentTransaction {
                            transaction: *transaction,
                            unkeyed_ids: vec![unkeyed_id],
                            keyless_leg_count: key.is_none().then_some(leg_count),
                            gateway_index,
                        };
                        tasks.spawn(self.clone().send_transaction(sent, submitter.clone()));
                    }
                }
            }
            for ((weight, _, unless_key, gateway_index), mut parts) in groups {
                while !parts.is_empty() {
                    let transaction_parts = parts.drain(..parts.len().min((max_count / weight).max(1))).collect();
                    tasks.spawn(self.clone().send_parts(
                        transaction_parts,
                        unless_key,
                        gateway_index,
                        submitter.clone(),
                    ));
                }
            }
            while tasks.try_join_next().is_some() {}
            if !is_full {
                sleep(PACKING_INTERVAL).await;
            }
        }
    }

    async fn send_parts(
        self,
        parts: Vec<PackedPart>,
        unless_key: Option<KeyId>,
        gateway_index: usize,
        submitter: SharedSubmitter,
    ) {
        let tilbury_orders::Account { chain_id, address, .. } = &self.0.account;
        // The other parts are sent again if the transaction expires with its earliest one.
        let valid_until_ms = parts.iter().map(|part| part.valid_until_ms).min().expect("a transaction has a part");
        let (prefixes, instructions): (Vec<_>, _) = parts.into_iter().map(|it| (it.prefix, it.instruction)).unzip();
        // Only the offline form has an `unless_key`.
        let mut compound =
            Compound { instructions, unless_key, is_offline: unless_key.is_some(), ..Compound::default() };
        self.get_fees().limit_fees(&mut compound);
        let body = TransactionBody::new(chain_id, *address, generate_salt(), valid_until_ms, compound.into());
        let id = body.compute_id(chain_id);
        let unkeyed_ids = Vec::from_iter((0..prefixes.len()).map(|position| id.to_receipt_id(position)));
        for (prefix, unkeyed_id) in prefixes.into_iter().zip(&unkeyed_ids) {
            self.0.tracker.record_attempt(prefix, *unkeyed_id, 1);
        }
        match self.sign_id(id).await {
            Ok(authorization) => {
                let transaction = Transaction { body, authorization };
                let sent = SentTransaction { transaction, unkeyed_ids, keyless_leg_count: None, gateway_index };
                self.send_transaction(sent, submitter).await;
            }
            Err(error) => self.0.tracker.end_sent_attempts(&unkeyed_ids, &AttemptResult::NotSent(error.to_string())),
        }
    }
}
