//! The conversion of due rows into transactions, and of a transaction into the attempts of the batches that it continues.

use std::collections::HashMap;

use tilbury_types::{
    Action, Compound, IdempotencyKey, Instruction, KeyId, Leg, MAX_COMPOUND_SIZE, TransactionBody, decode, encode,
};

use super::Run;
use crate::journal::Attempt;
use crate::row::{BatchName, Row};
use crate::sender::Sender;
use crate::transaction_file::{find_revocation_key, to_compound};
use crate::validity::{choose_deadline, choose_invoice_expiry};

/// Upper bound of the encoded size of an instruction without its legs.
const INSTRUCTION_SIZE: usize = 32;
/// Upper bound of the encoded size of a compound transaction without its instructions.
const HEADER_SIZE: usize = 16 * 1024;

/// The rows of one instruction.
pub(super) struct Part {
    /// The index among the run's batches.
    pub(super) batch_index: usize,
    part_index: u32,
    /// The indices among the batch's rows.
    pub(super) row_indices: Vec<usize>,
}

/// Returns a random salt. Its highest bit keeps it from being a single-use one.
pub(super) fn generate_salt() -> u64 {
    rand::random::<u64>() | 1 << 63
}

impl Run<'_> {
    /// Divides the due rows into at most `max_count` transactions with the weight of `max_leg_count` transfers. Only refunds share a
    /// transaction, because the ledger does not tell a later transaction that one of several instructions was refused.
    pub(super) fn split_due_rows(&self, max_count: usize, max_leg_count: usize) -> Vec<Vec<Part>> {
        let (mut transactions, mut leg_count, mut size, mut is_shared) = (Vec::<Vec<Part>>::new(), 0, 0, false);
        for (batch_index, active) in self.batches.iter().enumerate() {
            let (is_refund, mut part_index) =
                (matches!(active.batch.name, BatchName::Refund { .. }), active.decision.part_index);
            for (position, &row_index) in active.decision.due_rows.iter().enumerate() {
                let row_size =
                    borsh::object_length(&active.batch.rows[row_index].leg).expect("a leg's size fits in usize");
                let weight = active.batch.rows[row_index].leg.get_weight();
                let is_full =
                    leg_count + weight > max_leg_count || size + INSTRUCTION_SIZE + row_size > MAX_COMPOUND_SIZE;
                if is_full || (position == 0 && !(is_refund && is_shared)) {
                    if transactions.len() == max_count {
                        return transactions;
                    }
                    transactions.push(Vec::new());
                    (leg_count, size, is_shared) = (0, HEADER_SIZE, is_refund);
                }
                let parts = transactions.last_mut().expect("the first row starts a transaction");
                match parts.last_mut().filter(|part| part.batch_index == batch_index) {
                    Some(part) => part.row_indices.push(row_index),
                    None => {
                        parts.push(Part { batch_index, part_index, row_indices: vec![row_index] });
                        (part_index, size) = (part_index + 1, size + INSTRUCTION_SIZE);
                    }
                }
                (leg_count, size) = (leg_count + weight, size + row_size);
            }
        }
        transactions
    }

    pub(super) fn list_part_rows(&self, part: &Part) -> Vec<&Row> {
        part.row_indices.iter().map(|index| &self.batches[part.batch_index].batch.rows[*index]).collect()
    }

    /// Returns the instructions of `parts` for a transaction that expires at `valid_until_ms`, and follows a final block
    /// at `block_time_ms`.
    pub(super) fn build_compound(&self, parts: &[Part], valid_until_ms: u64, block_time_ms: u64) -> Compound {
        let config = &self.sender.config;
        let build_instruction = |part: &Part| {
            let (batch, rows) = (&self.batches[part.batch_index].batch, self.list_part_rows(part));
            let build_leg = |row: &&Row| match (row.leg.clone(), &batch.name) {
                (Leg::Transfer(transfer), BatchName::Request(_)) => {
                    let expiry_s = choose_invoice_expiry(&transfer, config.expiry_ms, valid_until_ms, block_time_ms);
                    Leg::PayInvoice { transfer, expiry_s }
                }
                (leg, _) => leg,
            };
            let deadline_s = choose_deadline((&batch.name, config), &rows[0].leg, valid_until_ms);
            let key = batch.derive_key_id(part.part_index).map(|id| IdempotencyKey { id, deadline_s });
            Instruction { owner: None, key, legs: rows.iter().map(build_leg).collect() }
        };
        let is_atomic = matches!(self.batches[0].batch.name, BatchName::Deposit(_));
        Compound { is_atomic, instructions: parts.iter().map(build_instruction).collect(), ..Compound::default() }
    }

    /// Returns the next key of the first batch, which its cancellation would use.
    pub(super) fn derive_next_key_id(&self) -> Option<KeyId> {
        self.batches[0].batch.derive_key_id(self.batches[0].decision.part_index)
    }

    /// Returns whether the `unless_key` of `body` is one of the first batch that is not its next key.
    pub(super) fn has_used_unless_key(&self, body: &TransactionBody) -> bool {
        let unless_key = if let Action::Compound(compound) = &body.action { compound.unless_key } else { None };
        ![None, self.derive_next_key_id(), find_revocation_key(body)].contains(&unless_key)
    }

    /// Returns `compound` as a transaction. One action without a key gets the encoding that every version executes.
    pub(super) fn build_body(&self, compound: Compound, valid_until_ms: u64) -> TransactionBody {
        let Sender { journal, .. } = self.sender;
        let build_body =
            |salt, action| TransactionBody::new(&journal.chain_id, journal.sender, salt, valid_until_ms, action);
        let [Instruction { key: None, legs, .. }] = &compound.instructions[..] else {
            return build_body(0, compound.into());
        };
        // A leg has the encoding of its action.
        let (salt, is_plain) = (generate_salt(), legs.len() == 1 && compound.unless_key.is_none());
        match decode::<Action>(&encode(&legs[0])) {
            Ok(action @ (Action::Transfer(_) | Action::Staking(_) | Action::Governance(_))) if is_plain => {
                let offline_max_fee = compound.max_fees.first().map(|(_, max_fee)| *max_fee);
                TransactionBody { offline_max_fee, ..build_body(salt, action) }
            }
            _ => build_body(salt, compound.into()),
        }
    }

    /// Returns the attempts of `body`, whose receipts start at `first_sequence` or later. Returns `None` unless each of
    /// the sender's instructions is the next part of a batch and has only due rows, and no used key revokes it.
    pub(super) fn match_transaction(
        &self,
        body: &TransactionBody,
        first_sequence: u64,
    ) -> Option<Vec<(Part, Attempt)>> {
        let (journal, Compound { instructions, .. }) = (&self.sender.journal, to_compound(body));
        if self.has_used_unless_key(body) {
            return None;
        }
        let next_keys = self.batches.iter().map(|active| active.batch.derive_key_id(active.decision.part_index));
        let mut batch_indices: HashMap<_, usize> = next_keys.zip(0..).collect();
        let is_resendable = instructions.len() == 1 && (self.file.is_none() || instructions[0].key.is_none());
        let (transaction_id, mut position, mut attempts) = (body.compute_id(&journal.chain_id), 0, Vec::new());
        for Instruction { key, legs, .. } in instructions.into_iter().take_while(|it| it.owner.is_none()) {
            let batch_index = batch_indices.remove(&key.map(|key| key.id))?;
            let (active, id) = (&self.batches[batch_index], transaction_id.to_receipt_id(position));
            let legs: Vec<_> =
                legs.into_iter().map(|leg| leg.get_transfer().cloned().map_or(leg, Leg::Transfer)).collect();
            let mut open_counts = HashMap::<_, usize>::new();
            legs.iter().for_each(|leg| *open_counts.entry(encode(leg)).or_default() += 1);
            let take_leg = |index: &usize| {
                let count = open_counts.get_mut(&encode(&active.batch.rows[*index].leg)).filter(|count| **count > 0);
                count.map(|count| *count -= 1).is_some()
            };
            let row_indices: Vec<_> =
                active.decision.due_rows.iter().copied().filter(take_leg).take(legs.len()).collect();
            if row_indices.len() < legs.len() {
                return None;
            }
            let first_receipt_id = key.map_or(id, |key| journal.compute_first_receipt_id(key, legs.len()));
            position += legs.len();
            let attempt = Attempt {
                id,
                first_receipt_id,
                part_index: key.map(|_| active.decision.part_index),
                legs,
                valid_until_ms: body.valid_until_ms,
                first_sequence,
                expiry_height: None,
                body: is_resendable.then(|| body.clone()),
            };
            attempts.push((Part { batch_index, part_index: active.decision.part_index, row_indices }, attempt));
        }
        Some(attempts).filter(|attempts| !attempts.is_empty())
    }
}
