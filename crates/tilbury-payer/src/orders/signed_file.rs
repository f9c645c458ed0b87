//! Submits the transactions of a signed file.
//!
//! The run that built it has chosen each part's rows from the receipts of the lower parts, and the ledger executes a key
//! once. So submitting is safe at any time, and the checks here only name the cause instead of waiting for a timeout.

use std::collections::HashMap;

use tilbury_orders::{Chain, EarlierOrders, Order, OrderError, OrderId, PartBuilder, PartPlan, Run, Submission};
use tilbury_types::{Compound, KeyId, MIN_PERMANENT_DEADLINE_S, Transaction, TransactionId, is_changeover_salt};

use super::batch::{Batch, BatchOptions, BatchReport};
use crate::error::PayError;
use crate::gateways::Payer;
use crate::row::BatchName;
use crate::transaction_file::{FileTransaction, TransactionFile, UPGRADE_NAME, find_revocation_key};

/// A transaction of the file, decoded once.
struct SignedTransaction<'a> {
    signed: &'a FileTransaction,
    id: TransactionId,
    compound: Compound,
}

/// One instruction of the file's account.
#[derive(Clone, Copy)]
struct SignedPart<'a> {
    transaction: &'a SignedTransaction<'a>,
    instruction_index: usize,
    /// The index of its first leg among those of the transaction.
    position: usize,
    /// The index of its first row among those of the file.
    first_row_index: usize,
}

impl SignedPart<'_> {
    fn get_instruction(&self) -> &tilbury_types::Instruction {
        &self.transaction.compound.instructions[self.instruction_index]
    }

    fn to_submission(self) -> Submission {
        let FileTransaction { body, .. } = self.transaction.signed;
        let authorization = self.transaction.signed.combine_signatures();
        Submission::Signed {
            transaction: Box::new(Transaction { body: body.clone(), authorization }),
            key: self.get_instruction().key,
            position: self.position,
            leg_count: self.get_instruction().legs.len(),
        }
    }
}

/// The instructions of the file's account that have rows.
struct SignedParts<'a> {
    by_key: HashMap<KeyId, SignedPart<'a>>,
    /// In the order of execution.
    keyless: Vec<SignedPart<'a>>,
    transactions: &'a [SignedTransaction<'a>],
}

impl<'a> SignedParts<'a> {
    fn new(transactions: &'a [SignedTransaction<'a>], sent_count: usize) -> Self {
        let mut parts = Self { by_key: HashMap::new(), keyless: Vec::new(), transactions };
        let mut first_row_index = sent_count;
        for transaction in transactions {
            let mut position = 0;
            for (instruction_index, instruction) in transaction.compound.instructions.iter().enumerate() {
                // Those that follow belong to joined files.
                if position >= transaction.signed.line_numbers.len() {
                    break;
                }
                let part = SignedPart { transaction, instruction_index, position, first_row_index };
                match instruction.key {
                    Some(key) => _ = parts.by_key.insert(key.id, part),
                    None => parts.keyless.push(part),
                }
                position += instruction.legs.len();
                first_row_index += instruction.legs.len();
            }
        }
        parts
    }
}

/// Selects the transaction that continues one order of the batch.
struct FileBuilder<'a> {
    batch: &'a Batch<'a>,
    parts: &'a SignedParts<'a>,
    order_index: usize,
}

impl FileBuilder<'_> {
    /// Returns the indices of the rows of `part` within the order, if it can execute after the parts of `plan`.
    fn match_rows(&self, plan: &PartPlan<'_>, part: &SignedPart<'_>) -> Option<Vec<usize>> {
        let order = &self.batch.orders[self.order_index];
        let row_range = part.first_row_index..part.first_row_index + part.get_instruction().legs.len();
        let indices: Vec<_> =
            row_range.map(|index| order.row_indices.binary_search(&index).ok()).collect::<Option<_>>()?;
        let due_indices = Vec::from_iter(plan.state.iterate_due_rows());
        // Another build of the batch can have used the key of the previous transaction.
        let previous = self.parts.transactions.iter().find(|it| Some(it.id) == part.transaction.compound.previous);
        let is_continuation = previous.filter(|it| self.order_index == 0 && !it.signed.is_upgrade()).is_none_or(|it| {
            plan.parts.last().is_some_and(|last| plan.state.matches_legs(&it.compound.instructions[0].legs, last))
        });
        let is_usable = match part.get_instruction().key.zip(order.id.as_ref()) {
            Some((key, id)) => {
                id.has_own_key(key.deadline_s) && plan.time_ms < part.transaction.signed.body.valid_until_ms
            }
            // Nothing connects a named file of release 0.2.0 or 0.3.0 with the other runs of its batch. The engine proves that
            // any other transaction without a key has expired.
            None => *self.batch.name == BatchName::Unnamed,
        };
        (is_continuation && is_usable && indices.iter().all(|it| due_indices.binary_search(it).is_ok()))
            .then_some(indices)
    }

    /// Fails if the ledger would skip or refuse `transaction` because of a key that is not its order's.
    async fn check_other_keys(&self, transaction: &SignedTransaction<'_>) -> Result<(), PayError> {
        let payer = self.batch.payer;
        if matches!(payer.0.account.earlier_orders, EarlierOrders::Listed(_))
            && !is_changeover_salt(transaction.signed.body.salt)
        {
            return Err(PayError::OutdatedFile(transaction.signed.line_numbers[0]));
        }
        if let Some(key_id) = find_revocation_key(&transaction.signed.body)
            && let Some(part) = payer.find_part(&key_id, true).await?
        {
            return Err(PayError::Order(OrderError::Cancelled(part[0].receipt.id)));
        }
        for (owner, key) in transaction.compound.instructions.iter().filter_map(|it| it.owner.zip(it.key)) {
            match payer.search_part(&owner, &key.id).await {
                Ok(None) => {}
                Ok(Some(part)) => return Err(PayError::BrokenExchange(owner, part[0].receipt.id)),
                // A restricted gateway refuses only a receipt that exists.
                Err(error) if error.is_forbidden() => return Err(PayError::RevokedExchange(owner)),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// Sends the transaction with which a file of release 0.4.0 or 0.5.0 can start, and on which the next one depends.
    async fn send_upgrade(&self) -> Result<(), PayError> {
        let Some(transaction) = self.parts.transactions.iter().find(|it| it.signed.is_upgrade()) else { return Ok(()) };
        let part = SignedPart { transaction, instruction_index: 0, position: 0, first_row_index: 0 };
        let deadline_s = part.get_instruction().key.expect("an upgrade has a key").deadline_s;
        let id = OrderId::with_deadline(UPGRADE_NAME, deadline_s);
        let legs = &part.get_instruction().legs;
        // Its deadline is also the index of its key.
        let order = Order { first_part_index: deadline_s, is_presigned: true, ..Order::from_legs(Some(&id), legs) };
        self.batch.payer.run_order(order, &mut UpgradeBuilder(part)).await.map(drop)
    }
}

struct UpgradeBuilder<'a>(SignedPart<'a>);

impl PartBuilder<PayError> for UpgradeBuilder<'_> {
    async fn build_part(&mut self, _: &PartPlan<'_>) -> Result<Option<(Submission, Vec<usize>)>, PayError> {
        Ok(Some((self.0.to_submission(), vec![0])))
    }
}

impl PartBuilder<PayError> for FileBuilder<'_> {
    async fn build_part(&mut self, plan: &PartPlan<'_>) -> Result<Option<(Submission, Vec<usize>)>, PayError> {
        let part = match plan.key {
            Some(key) => self.parts.by_key.get(&key.id),
            None => self.parts.keyless.get(plan.parts.len()),
        };
        if let Some((part, indices)) = part.and_then(|part| Some((part, self.match_rows(plan, part)?))) {
            self.check_other_keys(part.transaction).await?;
            self.send_upgrade().await?;
            return Ok(Some((part.to_submission(), indices)));
        }
        // A row that has failed is reported, and needs a new file.
        let row_indices = &self.batch.orders[self.order_index].row_indices;
        match plan.state.iterate_due_rows().find(|index| plan.state.get_receipt(*index).is_none()) {
            Some(index) => Err(PayError::OutdatedFile(self.batch.rows[row_indices[index]].line_number)),
            None => Ok(None),
        }
    }
}

impl Batch<'_> {
    /// Lets each order whose transaction is of release 0.4.0 or 0.5.0 accept that release's keys. Such a key outlives every
    /// file that was built before it executed. After the changeover, no such transaction may execute.
    fn accept_earlier_keys(&mut self, parts: &SignedParts<'_>) {
        // The receipts of a file without keys are found by the IDs of its transactions.
        if !parts.keyless.is_empty() {
            self.orders[0].id = None;
        }
        if matches!(self.payer.0.account.earlier_orders, EarlierOrders::Listed(_)) {
            return;
        }
        let deadlines_s: HashMap<_, _> = parts
            .by_key
            .values()
            .filter_map(|it| Some((it.first_row_index, it.get_instruction().key?.deadline_s)))
            .collect();
        for order in &mut self.orders {
            let deadline_s = order.row_indices.iter().find_map(|index| deadlines_s.get(index));
            if let Some((id, deadline_s)) = order.id.as_mut().zip(deadline_s)
                && !id.has_own_key(*deadline_s)
            {
                *id = OrderId::with_deadline(id.as_str(), MIN_PERMANENT_DEADLINE_S - 1);
            }
        }
    }

    async fn submit_parts(&self, runs: &mut [Run<'_, Payer>], parts: &SignedParts<'_>) -> Result<(), PayError> {
        for part in parts.keyless.iter().filter(|_| self.orders[0].id.is_none()) {
            let first_id = part.transaction.id.to_receipt_id(part.position);
            let leg_count = part.get_instruction().legs.len();
            match self.payer.search_keyless_part(&first_id, leg_count).await? {
                Some(receipts) if receipts[0].receipt.code.is_refusal() => {
                    return Err(PayError::Order(OrderError::RefusedByLedger(first_id, receipts[0].receipt.code)));
                }
                Some(receipts) => runs[0].apply_part(receipts),
                None => break,
            }
        }
        self.read_parts(runs, true).await?;
        self.check_conflicts(runs)?;
        if runs.iter().any(|run| run.has_due_rows() && run.get_parts().is_empty())
            && self.check_funds(&self.list_due_rows(runs)).await.is_err()
        {
            // The latest block can have the funds, or the rows themselves.
            self.read_settled_parts(runs).await?;
            self.check_funds(&self.list_due_rows(runs)).await?;
        }
        for (order_index, run) in runs.iter_mut().enumerate() {
            run.execute_rows(&mut FileBuilder { batch: self, parts, order_index }).await?;
            // The following transactions depend on one whose result is unknown.
            if run.list_results().iter().any(|result| result.outcome.is_none()) {
                break;
            }
        }
        self.check_joined_transaction(&runs[0], parts).await
    }

    /// Fails if the rows of a joined transaction have executed in another one, without those of the other accounts.
    async fn check_joined_transaction(&self, run: &Run<'_, Payer>, parts: &SignedParts<'_>) -> Result<(), PayError> {
        let account = self.payer.get_account();
        let Some(SignedTransaction { id, compound, .. }) = parts.transactions.last() else { return Ok(()) };
        let position = compound.iterate_legs().position(|(it, _)| it.get_owner(&account) != account);
        let paid_part = run.get_parts().last().filter(|part| part[0].receipt.code.is_effective());
        let Some((position, paid_part)) = position.zip(paid_part) else { return Ok(()) };
        // Only the joined transaction gives this account a receipt for another account's fee.
        let witness = self.payer.search_receipt(&id.to_receipt_id(compound.count_legs() + position)).await?;
        let is_refused = self.payer.search_receipt(id).await?.is_some_and(|it| it.receipt.code.is_refusal());
        match witness.is_some_and(|it| it.height == paid_part[0].height) && !is_refused {
            true => Ok(()),
            false => Err(PayError::BrokenExchange(account, paid_part[0].receipt.id)),
        }
    }
}

impl Payer {
    /// Sends those transactions of `file` that continue its batch. The report has each of [`TransactionFile::list_rows`].
    pub async fn execute_file(&self, file: &TransactionFile) -> BatchReport {
        let rows = file.list_rows_with_records();
        let transactions = Vec::from_iter(file.transactions.iter().map(|signed| SignedTransaction {
            signed,
            id: signed.body.compute_id(&file.chain_id),
            compound: signed.to_compound(),
        }));
        let parts = SignedParts::new(&transactions, file.sent_rows.len());
        // In a joined transaction, another account's row can bring the funds.
        let is_joined = transactions.iter().any(|it| it.compound.instructions.iter().any(|it| it.owner.is_some()));
        let options = BatchOptions { is_balance_checked: !is_joined, ..BatchOptions::default() };
        let mut batch = match Batch::new(self, &file.batch, &rows, options).await {
            Ok(batch) => batch,
            Err(error) => return BatchReport::from_error(file.list_rows().len(), error),
        };
        batch.is_presigned = true;
        batch.accept_earlier_keys(&parts);
        let mut runs = batch.start_runs();
        let result = batch.submit_parts(&mut runs, &parts).await;
        batch.build_report(&runs, result)
    }
}
