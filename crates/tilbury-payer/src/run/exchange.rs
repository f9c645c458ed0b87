//! The checks of a joined transaction. The run knows only the batch of its first account.

use tilbury_client::StorageError;
use tilbury_types::{Compound, TransactionId};

use super::Run;
use crate::chain::Chain;
use crate::error::PayError;
use crate::history::History;
use crate::transaction_file::FileTransaction;

impl Run<'_> {
    fn find_joined_transaction(&self) -> Option<(&FileTransaction, Compound)> {
        let signed = self.file?.transactions.last()?;
        let compound = signed.to_compound();
        compound.instructions.iter().any(|instruction| instruction.owner.is_some()).then_some((signed, compound))
    }

    /// Refuses a joined transaction if a gateway proves that another party has used its key. That key can have had a
    /// shorter deadline, after which the ledger would accept it again.
    pub(super) async fn check_other_parties(&self, chain: &mut impl Chain) -> Result<(), PayError> {
        for instruction in self.find_joined_transaction().into_iter().flat_map(|(_, compound)| compound.instructions) {
            let Some((owner, key)) = instruction.owner.zip(instruction.key) else { continue };
            match chain.fetch_key_receipts(&owner, &key.id).await {
                Ok(None) => {}
                Ok(Some(receipts)) => return Err(PayError::BrokenExchange(owner, receipts[0].receipt.id)),
                // A restricted gateway refuses only a receipt that exists.
                Err(error) if error.is_forbidden() => return Err(PayError::RevokedExchange(owner)),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// Fails if the batch's rows have executed in another transaction than the joined one.
    pub(super) async fn check_exchange_result(
        &mut self,
        chain: &mut impl Chain,
        history: &mut History,
    ) -> Result<(), PayError> {
        if self.find_broken_exchange()?.is_some() {
            *history = History::fetch_audit(chain, true).await?;
            self.read_receipts(chain, history).await?;
        }
        self.find_broken_exchange()?.map_or(Ok(()), |id| Err(PayError::BrokenExchange(self.sender.journal.sender, id)))
    }

    /// Returns the receipt that has paid a row of the joined transaction, unless the journal shows that it belongs to that.
    pub(super) fn find_broken_exchange(&self) -> Result<Option<TransactionId>, StorageError> {
        let (journal, results) = (&self.sender.journal, self.list_results());
        let mut joined_results = results.iter().skip(self.file.map_or(0, |file| file.sent_rows.len()));
        let executed_id = joined_results.find(|it| it.fate.is_some_and(|fate| fate.is_paid())).and_then(|it| it.id);
        let Some(((signed, compound), executed_id)) =
            self.find_joined_transaction().zip(executed_id.filter(|_| !self.has_due_rows()))
        else {
            return Ok(None);
        };
        // Only the joined transaction has the receipt of another account's fee.
        let (id, leg_count) = (signed.body.compute_id(&journal.chain_id), compound.count_legs());
        let position = compound.iterate_legs().position(|(it, _)| it.get_owner(&journal.sender) != journal.sender);
        let last = compound.instructions.last().expect("a joined transaction has instructions");
        let witness_id = match (position, last.key) {
            (Some(position), _) => id.to_receipt_id(leg_count + position),
            (None, Some(key)) => journal.compute_first_receipt_id(key, last.legs.len()),
            (None, None) => id.to_receipt_id(leg_count - 1),
        };
        let find_height = |id| journal.find_receipt(id).map(|receipt| receipt.map(|it| it.height));
        let is_refused = journal.find_receipt(&id)?.is_some_and(|receipt| receipt.code.is_refusal());
        Ok((is_refused || find_height(&witness_id)? != find_height(&executed_id)?).then_some(executed_id))
    }
}
