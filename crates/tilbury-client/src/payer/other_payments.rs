//! Everything that the sender has sent outside one batch, whichever signer, name or journal sent it.

use std::collections::HashMap;

use tilbury_types::{Action, ResultCode, TransactionId, encode};

use super::journal::{BatchRecord, ForeignReceipt, Journal};
use super::row::get_transfer;
use crate::StorageError;

/// An attempt of another batch, or a successful receipt that the journal cannot attribute.
#[derive(Clone)]
pub(super) struct OtherPayment {
    pub(super) id: TransactionId,
    pub(super) action: Action,
    /// The lowest sequence number that its receipt can have.
    pub(super) sequence: u64,
    /// Whether it has succeeded, or still can.
    pub(super) is_live: bool,
    /// It is `None` for a foreign receipt.
    pub(super) batch: Option<BatchRecord>,
}

/// Returns the bytes by which [`OtherPayments`] groups `action`: the recipient of a transfer, or the whole action.
pub(super) fn encode_group_key(action: &Action) -> Vec<u8> {
    get_transfer(action).map_or_else(|| encode(action), |transfer| transfer.recipient.0.into())
}

pub(super) struct OtherPayments<'a> {
    pub(super) journal: &'a Journal,
    pub(super) batch_name: &'a str,
    /// The successful foreign receipts, in ascending order.
    pub(super) foreign_receipts: Vec<ForeignReceipt>,
    foreign_groups: HashMap<Vec<u8>, Vec<OtherPayment>>,
}

impl<'a> OtherPayments<'a> {
    /// Loads the payments outside the batch `batch_name`, with the foreign receipts from `first_sequence` on.
    pub(super) fn load(
        journal: &'a Journal,
        batch_name: &'a str,
        first_sequence: Option<u64>,
    ) -> Result<Self, StorageError> {
        let mut foreign_receipts = first_sequence.map_or(Ok(Vec::new()), |it| journal.list_foreign_receipts(it))?;
        foreign_receipts.retain(|receipt| receipt.summary.code == ResultCode::SUCCESS);
        let mut foreign_groups = HashMap::<_, Vec<_>>::new();
        for receipt @ ForeignReceipt { summary, .. } in foreign_receipts.iter().rev() {
            if let Some(action) = receipt.to_action() {
                let group = foreign_groups.entry(encode_group_key(&action)).or_default();
                group.push(OtherPayment {
                    id: summary.id,
                    action,
                    sequence: summary.sequence,
                    is_live: true,
                    batch: None,
                });
            }
        }
        Ok(Self { journal, batch_name, foreign_receipts, foreign_groups })
    }

    /// Returns the payments with `group_key`: the journal's attempts and then the foreign receipts, each newest first.
    pub(super) fn list_payments(&self, group_key: &[u8]) -> Result<Vec<OtherPayment>, StorageError> {
        let attempts = self.journal.list_other_attempts(Some(self.batch_name), group_key)?.into_iter();
        let payments = attempts.map(|(batch, attempt)| OtherPayment {
            id: attempt.id,
            sequence: attempt.first_sequence,
            is_live: attempt.is_live(),
            action: attempt.transaction.body.action,
            batch: Some(batch),
        });
        Ok(payments.chain(self.foreign_groups.get(group_key).into_iter().flatten().cloned()).collect())
    }
}
