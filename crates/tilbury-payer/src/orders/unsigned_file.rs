//! Builds the transactions that offline signers sign.

use tilbury_orders::ReceiptSource;
use tilbury_types::{Compound, Instruction, MAX_OFFLINE_VALIDITY_MS, ProtocolRules, TransactionId, to_changeover_salt};

use super::batch::{Batch, BatchOptions};
use super::builder::{count_fitting_legs, count_key_prices, generate_salt};
use crate::error::PayError;
use crate::funds::DueRow;
use crate::gateways::Payer;
use crate::row::{BatchName, Row, append_refund_records};
use crate::transaction_file::{FileTransaction, TransactionFile, derive_revocation_key};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;
/// Maximum number of midnights UTC after which an offline transaction expires.
pub const MAX_OFFLINE_DAY_COUNT: u64 = MAX_OFFLINE_VALIDITY_MS / DAY_MS;

/// Appends transactions to a file.
struct FileWriter<'a> {
    payer: &'a Payer,
    file: TransactionFile,
    salt: u64,
    valid_until_ms: u64,
}

impl FileWriter<'_> {
    /// Appends `compound`, whose legs are those of `rows`, and returns its ID.
    fn append_transaction(&mut self, compound: Compound, rows: &[&Row]) -> Result<TransactionId, PayError> {
        let count_prices = |it: &Instruction| {
            let key = it.key;
            (0..it.legs.len()).map(move |index| if index == 0 { count_key_prices(key) } else { 0 })
        };
        let price_counts = compound.instructions.iter().flat_map(count_prices);
        let due_rows = Vec::from_iter(rows.iter().zip(price_counts).map(|(row, price_count)| DueRow {
            line_number: row.line_number,
            leg: &row.leg,
            price_count,
        }));
        let max_fees = self.payer.get_fees().choose_max_fees(&due_rows)?;
        let body = self.payer.build_body(
            Compound { is_offline: true, max_fees, ..compound },
            self.salt,
            self.valid_until_ms,
        )?;
        let id = body.compute_id(&self.file.chain_id);
        let line_numbers = rows.iter().map(|row| row.line_number).collect();
        self.file.transactions.push(FileTransaction { line_numbers, body, signatures: [].into() });
        Ok(id)
    }
}

impl Payer {
    /// Returns the unpaid `rows` of the batch `name` as unsigned offline transactions, each of which executes only after
    /// the one before it. They expire after `day_count` midnights UTC, from 1 to [`MAX_OFFLINE_DAY_COUNT`].
    ///
    /// # Errors
    /// As [`Self::check_rows`], but it does not check the balance.
    pub async fn build_file(
        &self,
        name: &BatchName,
        rows: &[Row],
        options: BatchOptions,
        day_count: u64,
    ) -> Result<TransactionFile, PayError> {
        // A file without a name cannot be built again.
        let rows = &*if *name == BatchName::Unnamed {
            rows.into()
        } else {
            append_refund_records(self.get_account(), name, rows)
        };
        let batch = Batch::new(self, name, rows, options).await?;
        let mut runs = batch.start_runs();
        batch.prepare_settled_runs(&mut runs, false).await?;
        if runs.iter().any(|run| run.has_due_rows() && !run.can_send()) {
            return Err(PayError::Refused("the order's ID has expired, so no transaction of it can execute".into()));
        }
        let audit = self.get_audit();
        let first_order = &batch.orders[0];
        let midnight_ms = (audit.timestamp_ms / DAY_MS + day_count.min(MAX_OFFLINE_DAY_COUNT)) * DAY_MS;
        let id_end_ms = first_order.id.as_ref().and_then(|id| id.get_deadline_s()).map(|it| u64::from(it) * 1000);
        // A transaction executes once, even if the ledger refuses its key. That raises the account's counter, so the next
        // build differs. Two builds without a payment between them are equal, so their signatures can be combined.
        let salt = match first_order.id {
            Some(_) => to_changeover_salt(audit.record.outgoing_sequence),
            None => generate_salt(),
        };
        let has_keys = ProtocolRules::for_version(audit.protocol_version).has_compound_transactions;
        let revocation_key = (first_order.id.is_none() && has_keys).then(|| derive_revocation_key(salt));
        let mut writer = FileWriter {
            payer: self,
            file: TransactionFile::new(
                self.0.account.chain_id,
                self.get_account(),
                name.clone(),
                audit.record.outgoing_sequence + 1,
            ),
            salt,
            valid_until_ms: options.order.get_limit_ms().into_iter().chain(id_end_ms).fold(midnight_ms, u64::min),
        };
        let has_due_actions = batch.has_due_actions(&runs);
        let mut due_rows = Vec::new();
        for (order, run) in batch.orders.iter().zip(&runs) {
            let due_indices = Vec::from_iter(run.get_state().iterate_due_rows().filter(|_| has_due_actions));
            let sent_indices = (0..order.legs.len()).filter(|index| due_indices.binary_search(index).is_err());
            writer.file.sent_rows.extend(sent_indices.map(|index| rows[order.row_indices[index]].clone()));
            due_rows.push(Vec::from_iter(due_indices.iter().map(|index| &rows[order.row_indices[*index]])));
        }

        let max_leg_count = self.get_fees().max_leg_count;
        let is_atomic = matches!(name, BatchName::Deposit(_));
        let is_failure_final = first_order.refund.is_some() || options.order.is_failure_final;
        let mut previous = None;
        let mut part_index = runs[0].get_next_part_index();
        let mut remaining_rows = &due_rows[0][..];
        while let Some(first_row) = remaining_rows.first() {
            let fitting_count = count_fitting_legs(remaining_rows.iter().map(|row| &row.leg), max_leg_count);
            let part_rows;
            (part_rows, remaining_rows) =
                remaining_rows.split_at(if is_atomic { remaining_rows.len() } else { fitting_count });
            let key = first_order.id.as_ref().map(|id| id.build_key(part_index, &first_row.leg, is_failure_final));
            let legs = part_rows.iter().map(|row| row.leg.clone()).collect();
            let compound = Compound { is_atomic, previous, unless_key: revocation_key, ..Compound::new(key, legs) };
            previous = Some(writer.append_transaction(compound, part_rows)?).filter(|_| has_keys);
            part_index += 1;
        }

        // The refunds have their own keys. A cancellation uses that of an earlier transaction, or else `unless_key`.
        let unless_key = first_order.id.as_ref().map(|id| id.derive_key_id(part_index)).or(revocation_key);
        let refunds = batch.orders.iter().zip(&due_rows).skip(1);
        let refunds = Vec::from_iter(refunds.filter_map(|(order, rows)| order.id.as_ref().zip(rows.first().copied())));
        let mut remaining_refunds = &refunds[..];
        while !remaining_refunds.is_empty() {
            let fitting_count = count_fitting_legs(remaining_refunds.iter().map(|(_, row)| &row.leg), max_leg_count);
            let transaction_refunds;
            (transaction_refunds, remaining_refunds) = remaining_refunds.split_at(fitting_count);
            let instructions = Vec::from_iter(transaction_refunds.iter().map(|(id, row)| Instruction {
                owner: None,
                key: Some(id.build_key(0, &row.leg, true)),
                legs: vec![row.leg.clone()],
            }));
            let refund_rows = Vec::from_iter(transaction_refunds.iter().map(|(_, row)| *row));
            writer.append_transaction(
                Compound { previous, unless_key, instructions, ..Compound::default() },
                &refund_rows,
            )?;
        }
        if let Some((id, row)) =
            first_order.id.as_ref().zip(due_rows[0].first()).or(refunds.first().map(|it| (it.0, &it.1)))
        {
            self.report_key_price(id, &row.leg);
        }
        Ok(writer.file)
    }
}
