//! A batch, and everything that a journal knows of it.

use std::collections::{BTreeMap, HashSet};

use tilbury_client::StorageError;
use tilbury_types::{KeyId, KeyedReceiptId, Leg, ResultCode, TransactionId};

use crate::chain::Chain;
use crate::comparison::iterate_signer_journals;
use crate::error::PayError;
use crate::journal::{Attempt, Journal, RunRecord, StoredReceipt};
use crate::migrations;
use crate::row::{BatchName, Row};

/// Number of consecutive absent parts after which a batch is taken to end. Only pruning leaves a part absent before a
/// stored one.
pub(crate) const MAX_ABSENT_PART_COUNT: u32 = 64;

/// The rows that share a name, and with it a series of idempotency keys.
pub(crate) struct Batch {
    pub(crate) name: BatchName,
    pub(crate) rows: Vec<Row>,
    /// The journal's record at the start of the run.
    pub(crate) record: RunRecord,
}

/// The proven receipts of a batch, and its transactions without any.
#[derive(Default)]
pub(crate) struct BatchState {
    /// In the order of execution.
    pub(crate) receipts: Vec<StoredReceipt>,
    pub(crate) attempts: Vec<Attempt>,
    /// The index after the last part that has receipts.
    pub(crate) part_count: u32,
    /// A receipt of each deadline with which rows have executed.
    pub(crate) deadlines_s: BTreeMap<u32, StoredReceipt>,
    /// The deadlines that callers have passed to the runs of this machine.
    pub(crate) caller_deadlines_s: Vec<u32>,
    /// A receipt of a part whose other receipts are not all stored.
    pub(crate) incomplete_part: Option<TransactionId>,
    /// A receipt of the last part whose predecessor is absent.
    pub(crate) detached_part: Option<StoredReceipt>,
    /// The index of the first part that is absent or incomplete.
    pub(crate) complete_part_count: u32,
}

impl Batch {
    pub(crate) fn derive_key_id(&self, part_index: u32) -> Option<KeyId> {
        self.record.is_named.then(|| KeyId::derive(self.record.name.as_bytes(), part_index))
    }

    /// Returns whether the batch needs a compound transaction.
    pub(crate) fn needs_compound(&self) -> bool {
        let has_action = |row: &Row| matches!(row.leg, Leg::Transfer(_) | Leg::Staking(_) | Leg::Governance(_));
        self.record.is_named || self.rows.len() > 1 || !self.rows.iter().all(has_action)
    }

    /// Returns the names under which a journal can have the batch's attempts.
    pub(crate) fn list_run_names(&self) -> Vec<String> {
        [self.record.name.clone()].into_iter().chain(migrations::list_former_names(&self.name)).collect()
    }

    /// Stores the parts from `part_index` on that a gateway serves by their keys. An absent part proves nothing.
    pub(crate) async fn fetch_parts(
        &self,
        chain: &mut impl Chain,
        journal: &Journal,
        mut part_index: u32,
    ) -> Result<(), PayError> {
        while let Some(key_id) = self.derive_key_id(part_index)
            && let Some(receipts) = chain.fetch_key_receipts(&journal.sender, &key_id).await?
        {
            journal.insert_receipts(&receipts)?;
            part_index += 1;
        }
        Ok(())
    }

    /// Reads the batch's state from `journal`, with what earlier releases have sent.
    pub(crate) fn load_state(&self, journal: &Journal) -> Result<BatchState, StorageError> {
        journal.run_transaction(|| {
            let mut state = BatchState::load(journal, &self.record)?;
            migrations::add_former_records(journal, &self.name, &mut state)?;
            for journal in iterate_signer_journals(journal) {
                state.caller_deadlines_s.extend(journal.list_caller_deadlines(&self.record.name)?);
            }
            let mut ids = HashSet::new();
            state.receipts.retain(|receipt| ids.insert(receipt.id));
            state.receipts.sort_by_key(|receipt| receipt.sequence);
            Ok(state)
        })
    }
}

impl BatchState {
    /// Returns the deadline of the key with which the row of `receipt` has executed, or `None` if it had no key.
    pub(crate) fn find_deadline_s(&self, receipt: &StoredReceipt) -> Option<u32> {
        Some(KeyedReceiptId::from_id(&receipt.id).deadline_s).filter(|it| self.deadlines_s.contains_key(it))
    }

    /// Reads what `journal` has under the name of `run`. The receipts are unordered.
    pub(crate) fn load(journal: &Journal, run: &RunRecord) -> Result<Self, StorageError> {
        let (receipts, attempts) = (journal.list_unkeyed_receipts(&run.name)?, journal.load_attempts(&run.name)?);
        let (mut state, mut part_index) = (Self { receipts, attempts, ..Self::default() }, 0);
        while run.is_named && part_index < state.part_count + MAX_ABSENT_PART_COUNT {
            let key_id = KeyId::derive(run.name.as_bytes(), part_index);
            let prefix = journal.compute_receipt_prefix(key_id);
            let receipts = journal.list_keyed_receipts(&prefix, u32::MAX)?;
            part_index += 1;
            // A key can execute again after its deadline.
            let parse_id = |receipt: &StoredReceipt| KeyedReceiptId::from_id(&receipt.id);
            for part in receipts.chunk_by(|first, second| parse_id(first).deadline_s == parse_id(second).deadline_s) {
                let KeyedReceiptId { deadline_s, leg_count, .. } = parse_id(&part[0]);
                if part_index > state.part_count + 1 {
                    state.detached_part = Some(part[0].clone());
                }
                state.part_count = part_index;
                state
                    .deadlines_s
                    .extend((part[0].code != ResultCode::CANCELLED).then(|| (deadline_s, part[0].clone())));
                if part.len() != usize::from(leg_count) {
                    state.incomplete_part = Some(part[0].id);
                } else if part_index == state.complete_part_count + 1 {
                    state.complete_part_count = part_index;
                }
            }
            state.receipts.extend(receipts);
        }
        Ok(state)
    }
}
