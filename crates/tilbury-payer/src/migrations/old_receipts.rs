//! The receipts before an account's first key that the journal cannot attribute to a batch.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use rayon::prelude::*;
use tilbury_client::StorageError;
use tilbury_types::{Address, Amount, GovernanceAction, Leg, StakingAction, TransactionId, Transfer, decode, encode};

use super::list_former_names;
use super::salts::SaltSearch;
use crate::batch::Batch;
use crate::error::PayError;
use crate::guard::Guard;
use crate::journal::{Journal, RunRecord, StoredReceipt};
use crate::match_key::{Fields, MatchKey, find_payee_key, list_index_keys, list_invoice_keys, list_match_keys};
use crate::repeats::Repeats;
use crate::row::{BatchName, build_issuer_leg, get_governance_action, get_refunded_id};
use crate::signer::Signer;

/// Number of the latest such receipts whose salts are always tested.
const RECENT_RECEIPT_COUNT: i64 = 64;

/// Those receipts as one signer sees them.
pub(crate) struct OldReceipts<'a> {
    journal: &'a Journal,
    secret: Option<[u8; 32]>,
    /// The sequence number of the account's first key.
    end_sequence: i64,
}

/// Returns the keys of the receipts that can be `leg` of the batch `name`, perhaps before an edit.
fn list_candidate_keys(name: &BatchName, leg: &Leg) -> Vec<MatchKey> {
    match (name, leg) {
        (BatchName::Deposit(_), Leg::Transfer(transfer)) => list_invoice_keys(transfer),
        (BatchName::Request(_), Leg::Transfer(transfer)) => vec![Fields::RecipientAndReference(transfer).compute_key()],
        (BatchName::Deposit(_) | BatchName::Refund { .. }, _) => list_match_keys(leg),
        (_, Leg::Transfer(transfer @ Transfer { amount: Amount(units), .. })) => {
            // Release 0.2.0 could read an amount wrongly by a factor of 1,000, and its reference too.
            let amounts = [units.checked_mul(1000), units.is_multiple_of(1000).then_some(units / 1000)];
            let transfers = amounts.into_iter().flatten().map(|it| Transfer { amount: Amount(it), ..transfer.clone() });
            let scaled_keys = transfers.map(|transfer| Fields::RecipientAndAmount(&transfer).compute_key());
            list_match_keys(leg).into_iter().chain(find_payee_key(leg)).chain(scaled_keys).collect()
        }
        (_, Leg::Staking(_)) => list_index_keys(None, true),
        _ => match get_governance_action(leg) {
            Some(GovernanceAction::Mint(..) | GovernanceAction::Burn(..)) => list_index_keys(Some(leg), true),
            _ => list_match_keys(leg),
        },
    }
}

impl<'a> OldReceipts<'a> {
    /// Returns `None` if `journal` has no such receipt.
    pub(crate) fn find(journal: &'a Journal, signer: &Signer) -> Result<Option<Self>, StorageError> {
        let secret = if let Signer::Key(key) = signer { Some(key.to_seed()) } else { None };
        let end_sequence = journal.find_upgrade_sequence()?.map_or(i64::MAX, |sequence| sequence as i64);
        let receipts = Self { journal, secret, end_sequence };
        Ok((!receipts.list_latest_receipts(1)?.is_empty() && Guard::SaltSearch.is_enabled()).then_some(receipts))
    }

    fn list_latest_receipts(&self, max_count: i64) -> Result<Vec<StoredReceipt>, StorageError> {
        let source =
            "history INDEXED BY history_by_run WHERE run_id IS NULL AND sequence < ? ORDER BY sequence DESC LIMIT ?";
        self.journal.select_receipts(source, [self.end_sequence, max_count])
    }

    fn list_matches(&self, key: MatchKey) -> Result<Vec<StoredReceipt>, StorageError> {
        let source =
            "match_keys CROSS JOIN history USING (sequence) WHERE match_key = ? AND sequence < ? AND run_id IS NULL";
        self.journal.select_receipts(source, (key.0, self.end_sequence))
    }

    /// Attributes the receipts that have the salts of `batch`, whose rows had `legs`. Returns whether there is one.
    ///
    /// A test costs about 1,000 hashes. So a receipt that matches no row is tested only if it is recent, if the batch
    /// is known to have run elsewhere, or for a cancellation, which has no row to match.
    pub(crate) fn attribute_receipts(&self, batch: &Batch, legs: &[&Leg]) -> Result<bool, StorageError> {
        let mut keys: BTreeSet<_> = legs.iter().flat_map(|leg| list_candidate_keys(&batch.name, leg)).collect();
        keys.extend(legs.iter().flat_map(|leg| list_index_keys(Some(leg), false)));
        let is_cancellation = matches!(legs, [Leg::Cancel { .. }]);
        let mut receipts = self.list_latest_receipts(if is_cancellation { i64::MAX } else { RECENT_RECEIPT_COUNT })?;
        for key in keys {
            receipts.extend(self.list_matches(key)?);
        }
        let former_names = Some(list_former_names(&batch.name)).filter(|names| !names.is_empty());
        let mut has_receipts = false;
        for name in former_names.unwrap_or_else(|| vec![batch.record.name.clone()]) {
            if self.test_receipts(&name, legs, &receipts)? {
                has_receipts = true;
                if batch.name.is_chosen() && !is_cancellation {
                    self.test_receipts(&name, legs, &self.list_latest_receipts(i64::MAX)?)?;
                }
            }
        }
        Ok(has_receipts)
    }

    /// Attributes those of `receipts` that belong to the batch `name` with `legs`. Returns whether there is one.
    fn test_receipts(&self, name: &str, legs: &[&Leg], receipts: &[StoredReceipt]) -> Result<bool, StorageError> {
        // A staking receipt does not say what its action was, and the salt of a refund does not name its batch.
        let staking_leg = legs.iter().copied().find(|leg| matches!(leg, Leg::Staking(_)));
        let mut groups = BTreeMap::<_, (&Leg, usize, HashMap<_, _>)>::new();
        for receipt in receipts {
            if let Some(leg) = receipt.leg.as_ref().or(staking_leg).filter(|leg| get_refunded_id(leg).is_none()) {
                groups
                    .entry(encode(leg))
                    .or_insert((leg, 0, HashMap::new()))
                    .2
                    .insert(receipt.id, receipt.timestamp_ms);
            }
        }
        legs.iter().for_each(|leg| groups.get_mut(&encode(leg)).into_iter().for_each(|group| group.1 += 1));
        let Journal { chain_id, sender, .. } = self.journal;
        let search = SaltSearch { chain_id, sender: *sender, secret: self.secret, batch_name: name };
        let recognized_receipts: Vec<_> = (groups.into_par_iter())
            .flat_map_iter(|(bytes, (leg, row_count, timestamps_ms))| {
                // A leg has the encoding of its action.
                let ids = decode(&bytes).map(|action| search.recognize_receipts(&action, row_count, timestamps_ms));
                ids.into_iter().flatten().map(move |id| (id, leg))
            })
            .collect();
        if recognized_receipts.is_empty() {
            return Ok(false);
        }
        self.journal.run_transaction(|| {
            self.journal.insert_run(&RunRecord { name: name.into(), is_named: true, ..RunRecord::default() })?;
            recognized_receipts.iter().try_for_each(|(id, leg)| self.journal.attribute_receipt(id, name, leg))?;
            Ok(true)
        })
    }

    /// Returns the sequence number below which a receipt can be a row like `leg` although its salt was not recognized.
    fn find_untested_sequence(&self, leg: &Leg) -> Result<i64, StorageError> {
        // The test of a staking receipt covers only the row's own action. The effects of the others do not accumulate.
        if let Leg::Staking(action) = leg {
            let is_cumulative =
                matches!(action, StakingAction::Admit(_) | StakingAction::Bond(_) | StakingAction::Unbond(_));
            return Ok(if is_cumulative { self.end_sequence } else { 0 });
        }
        self.find_secret_sequence()
    }

    /// Returns whether a successful receipt can have a salt that the signer cannot test.
    pub(crate) fn has_untested_payment(&self) -> Result<bool, StorageError> {
        let source =
            "history INDEXED BY history_by_run WHERE run_id IS NULL AND sequence < ? AND result_code = 0 LIMIT 1";
        Ok(!self.journal.select_receipts(source, [self.find_secret_sequence()?])?.is_empty())
    }

    /// Returns the sequence number below which a receipt can have a secret salt that the signer lacks.
    fn find_secret_sequence(&self) -> Result<i64, StorageError> {
        if self.secret.is_some() {
            return Ok(0);
        }
        // Only a key file that signs alone has secret salts.
        let is_old = |receipt: &StoredReceipt| (receipt.sequence as i64) < self.end_sequence;
        let change = self.journal.find_latest_match(Fields::SignerChange.compute_key(), is_old)?;
        let excludes_key = |receipt: &StoredReceipt| {
            matches!(receipt.leg.as_ref().and_then(get_governance_action), Some(GovernanceAction::SetSigners(set))
                if set.threshold > 1 || !set.keys.contains(&self.journal.sender))
        };
        Ok(change.filter(excludes_key).map_or(self.end_sequence, |receipt| receipt.sequence as i64 + 1))
    }

    /// Returns whether another signer's journal has sent the receipt `id`, and not for the batch `name`.
    fn belongs_to_other_batch(&self, name: &BatchName, id: &TransactionId) -> Result<bool, StorageError> {
        let own_names: Vec<_> = name.to_key_name().into_iter().chain(list_former_names(name)).collect();
        self.journal.other_journals.iter().try_fold(false, |is_found, journal| {
            Ok(is_found || journal.find_receipt_run(id)?.is_some_and(|run| !own_names.contains(&run.name)))
        })
    }

    /// Adds those `rows` of the batch `name`, each a line number and a leg, to `repeats` that match a receipt whose salt the
    /// signer cannot test. `None` confirms them instead, after which such a receipt stops only an equal row.
    pub(crate) fn check_rows(
        &self,
        name: &BatchName,
        rows: &[(u64, Leg)],
        mut repeats: Option<&mut Repeats>,
    ) -> Result<(), StorageError> {
        let Some((_, first_leg)) = rows.first() else { return Ok(()) };
        let (end_sequence, mut matches) = (self.find_untested_sequence(first_leg)?, HashMap::new());
        for &(line_number, ref leg) in rows.iter().filter(|_| end_sequence > 0) {
            let keys = list_candidate_keys(name, leg).into_iter().map(|key| (key, false));
            for key in keys.chain([(Fields::All(leg).compute_key(), true)]) {
                let id = match matches.get(&key) {
                    Some(id) => *id,
                    None => self.find_untested_match(name, key, end_sequence, repeats.is_none())?,
                };
                matches.insert(key, id);
                if let Some((id, repeats)) = id.zip(repeats.as_mut()) {
                    repeats.add_row(line_number, id, PayError::UnrecognizedReceipt { line_number, id });
                }
            }
        }
        Ok(())
    }

    /// Returns a receipt before `end_sequence` that has `key` and can belong to the batch `name`. It skips confirmed ones,
    /// unless the key `is_equal`. With `is_confirmed`, it confirms all of them instead.
    fn find_untested_match(
        &self,
        name: &BatchName,
        (key, is_equal): (MatchKey, bool),
        end_sequence: i64,
        is_confirmed: bool,
    ) -> Result<Option<TransactionId>, StorageError> {
        let source = "match_keys CROSS JOIN history USING (sequence) \
                      WHERE match_key = ? AND sequence < ? AND run_id IS NULL AND (? OR NOT is_confirmed)";
        for StoredReceipt { id, .. } in self.journal.select_receipts(source, (key.0, end_sequence, is_equal))? {
            if self.belongs_to_other_batch(name, &id)? {
                continue;
            }
            if !is_confirmed {
                return Ok(Some(id));
            }
            self.journal.database.execute("UPDATE history SET is_confirmed = TRUE WHERE id = ?", [id.0])?;
        }
        Ok(None)
    }
}

impl Journal {
    /// Returns the transaction with which release 0.3.0 has started to redeem the payment that `leg` refunds. It did so by unfreezing
    /// the address that equals the payment's ID. The issuer can have paid it out although no burn is recognized.
    pub(crate) fn find_refund_lock(&self, leg: &Leg) -> Result<Option<TransactionId>, StorageError> {
        let (Some(id), asset) = (get_refunded_id(leg), leg.get_fee_asset()) else { return Ok(None) };
        let key = Fields::All(&build_issuer_leg(asset, GovernanceAction::Unfreeze(asset, Address(id.0)))).compute_key();
        Ok(self.find_latest_match(key, |_| true)?.map(|lock| lock.id))
    }
}
