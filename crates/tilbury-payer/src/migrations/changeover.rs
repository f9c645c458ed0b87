//! Collects the IDs that an account has used under releases up to 0.5.0, from its receipts and its journals.

use std::collections::{BTreeMap, HashSet};

use tilbury_orders::{Changeover, KeyDigest};
use tilbury_types::{
    Address, ChainId, KeyId, KeyedReceiptId, MAX_KEY_LIFETIME_S, ProtocolRules, ReceiptDetail, Reference, ResultCode,
    TransactionId,
};

use super::journal::EarlierJournal;
use crate::chain::{Chain, FinalReceipt, ReceiptPage};
use crate::error::PayError;
use crate::gateways::Payer;
use crate::row::format_refund_name;

/// Number of keys in a changeover. Its file then has 160 MB, and every payer of the account reads it at its start.
const MAX_KEY_COUNT: usize = 10_000_000;
/// Number of batch names in an error message, which must stay readable.
const MAX_PRINTED_NAME_COUNT: usize = 20;

/// What [`read_earlier_orders`] reads, and what the account's operator has stated.
#[derive(Default)]
pub struct ChangeoverSources {
    /// The account's journals, of any chain.
    pub journals: Vec<EarlierJournal>,
    /// The account's previous changeover, of any chain.
    pub previous: Option<Changeover>,
    /// The statement that no ID which the sources do not show will be used again.
    pub accepts_history_gap: bool,
    /// Whether to read no receipts, which implies that statement.
    pub skips_receipts: bool,
    /// The statement that no batch which a journal shows as unsent has a signed file that is still valid.
    pub accepts_unsent_batches: bool,
}

/// What a changeover needs of a receipt.
pub(super) struct EarlierReceipt {
    pub(super) sequence: u64,
    pub(super) id: TransactionId,
    pub(super) timestamp_ms: u64,
    pub(super) code: ResultCode,
    /// The payment that it refunds.
    pub(super) refunded_id: Option<TransactionId>,
    /// Whether a journal names its batch.
    pub(super) is_attributed: bool,
}

impl From<&FinalReceipt> for EarlierReceipt {
    fn from(FinalReceipt { receipt, timestamp_ms, .. }: &FinalReceipt) -> Self {
        let refunded_id = match &receipt.detail {
            ReceiptDetail::Transfer {
                transfer: tilbury_types::Transfer { reference: Reference::Refund(id), .. },
                ..
            } => Some(*id),
            _ => None,
        };
        Self {
            sequence: receipt.outgoing_sequence,
            id: receipt.id,
            timestamp_ms: *timestamp_ms,
            code: receipt.code,
            refunded_id,
            is_attributed: false,
        }
    }
}

impl EarlierReceipt {
    /// Returns the key that this receipt has used on the chain `chain_id`, if it is the first of a key that expires. One in
    /// 200 million IDs without a key passes for one, which only adds a digest that no order has.
    pub(super) fn find_key(&self, chain_id: &ChainId) -> Option<KeyDigest> {
        let id = KeyedReceiptId::from_id(&self.id);
        let lifetime_s = u64::from(id.deadline_s).checked_sub(self.timestamp_ms / 1000)?;
        let is_keyed = id.leg_index == 0 && id.leg_count > 0 && lifetime_s <= MAX_KEY_LIFETIME_S.into();
        is_keyed.then(|| KeyDigest::from_prefix(chain_id, &id.prefix))
    }
}

/// The keys found so far.
struct KeyCollector {
    account: Address,
    digests: Vec<KeyDigest>,
    /// The receipts whose batches a journal names.
    attributed_ids: HashSet<TransactionId>,
    has_seen_key: bool,
    /// The first successful receipt that can belong to a batch of a release without keys, whose name no source has.
    unattributed_sequence: Option<u64>,
    /// The names of the journals' unsent batches on the present chain, by their first key, until a receipt shows that key.
    unsent_batches: BTreeMap<KeyDigest, String>,
}

impl KeyCollector {
    /// Adds the keys that `receipt` of the chain `chain_id` shows.
    fn add_keys(&mut self, chain_id: &ChainId, receipt: &EarlierReceipt) {
        self.digests.extend(receipt.find_key(chain_id));
        // Releases 0.1.0 to 0.3.0 sent a refund without a key, and under any name.
        if let Some(original_id) =
            receipt.refunded_id.filter(|_| receipt.code == ResultCode::SUCCESS && !self.has_seen_key)
        {
            let key_id = KeyId::derive(format_refund_name(&original_id).as_bytes(), 0);
            self.digests.push(KeyDigest::from_key(&self.account, &key_id));
        }
    }

    /// Adds the account's next `receipt` on the present chain `chain_id`.
    fn add_receipt(&mut self, chain_id: &ChainId, receipt: &EarlierReceipt) {
        self.add_keys(chain_id, receipt);
        // The account's first key has closed it to the releases whose batches have none.
        if let Some(key) = receipt.find_key(chain_id) {
            self.has_seen_key = true;
            // Another machine, with another journal, can have submitted or cancelled the batch.
            self.unsent_batches.remove(&key);
        }
        if !self.has_seen_key && receipt.code == ResultCode::SUCCESS && !self.attributed_ids.contains(&receipt.id) {
            self.unattributed_sequence.get_or_insert(receipt.sequence);
        }
    }
}

fn describe_gap(cause: impl std::fmt::Display) -> PayError {
    PayError::HistoryGap(format!(
        "cannot list every earlier ID: {cause}. Add a --journal or a --gateway that has them, or pass --accept-history-gap \
         to confirm that no ID of that time will be used again"
    ))
}

fn describe_unsent_batches(batches: &BTreeMap<KeyDigest, String>) -> PayError {
    let names = Vec::from_iter(batches.values().take(MAX_PRINTED_NAME_COUNT));
    PayError::Refused(format!(
        "the journals have {} unsent batches, including {names:?}. A signed file of such a batch can execute for up to \
         seven days after its build, and no later release can revoke it. Submit or cancel each with release 0.5.0, or \
         pass --accept-unsent-batches to confirm that none has a signed file that is still valid",
        batches.len()
    ))
}

/// Returns the changeover of the account of `chain`. Its operator has stated that no earlier release can pay any more.
pub(crate) async fn collect_keys(chain: &impl Chain, sources: ChangeoverSources) -> Result<Changeover, PayError> {
    let settings = chain.get_account_settings();
    let chain_id = &settings.chain_id;
    let audit = chain.fetch_settled_audit().await?;
    // Until then, only release 0.5.0 can pay a name, and the list would lack the names that it pays later.
    if !ProtocolRules::for_version(audit.protocol_version).has_permanent_keys {
        return Err(PayError::EarlyChangeover(audit.protocol_version));
    }
    let mut collector = KeyCollector {
        account: settings.address,
        digests: sources.previous.iter().flat_map(Changeover::get_digests).copied().collect(),
        attributed_ids: HashSet::new(),
        has_seen_key: false,
        unattributed_sequence: None,
        unsent_batches: BTreeMap::new(),
    };
    for journal in &sources.journals {
        if let Some(expiry_ms) = journal.find_pending_expiry_ms()?.filter(|it| *it >= audit.timestamp_ms) {
            let remaining_s = (expiry_ms - audit.timestamp_ms).div_ceil(1000);
            return Err(PayError::Refused(format!(
                "a journal has a transaction without a result that can execute for another {remaining_s} s; wait until then, \
                 or finish or cancel its batch with release 0.5.0"
            )));
        }
        // A signed file executes only on the chain for which it was built.
        if journal.chain_id == *chain_id && !sources.accepts_unsent_batches {
            collector.unsent_batches.extend(journal.list_unsent_batches()?);
        }
        collector.digests.extend(journal.list_keys()?);
        journal.visit_receipts(0..=i64::MAX as u64, |receipt| {
            collector.add_keys(&journal.chain_id, &receipt);
            collector.attributed_ids.extend(receipt.is_attributed.then_some(receipt.id));
        })?;
    }
    let mut gap = settings.export_time_ms.map(|_| "this chain has no receipts from before its export".to_owned());
    let last_sequence = if sources.skips_receipts { 0 } else { audit.record.outgoing_sequence };
    let mut sequence = 1;
    while sequence <= last_sequence {
        // The gateways come first, because a journal can be that of another fork.
        let end_sequence = match chain.fetch_receipts(sequence, last_sequence).await? {
            ReceiptPage::Receipts(receipts) if !receipts.is_empty() => {
                receipts.iter().for_each(|receipt| collector.add_receipt(chain_id, &receipt.into()));
                sequence += receipts.len() as u64;
                sequence
            }
            ReceiptPage::Receipts(_) => sequence + 1,
            ReceiptPage::Pruned { first_retained_sequence } => {
                first_retained_sequence.clamp(sequence + 1, last_sequence + 1)
            }
        };
        // Each journal continues where another one ends.
        let own_journals = sources.journals.iter().filter(|journal| journal.chain_id == *chain_id);
        for journal in own_journals.clone().cycle().take(own_journals.count().pow(2)) {
            journal.visit_receipts(sequence..=end_sequence - 1, |receipt| {
                if receipt.sequence == sequence {
                    collector.add_receipt(chain_id, &receipt);
                    sequence += 1;
                }
            })?;
        }
        if sequence < end_sequence {
            gap.get_or_insert(format!(
                "no gateway and no journal has the account's receipts {sequence} to {}",
                end_sequence - 1
            ));
            sequence = end_sequence;
        }
        if collector.digests.len() > 2 * MAX_KEY_COUNT {
            break;
        }
    }
    if !collector.unsent_batches.is_empty() {
        return Err(describe_unsent_batches(&collector.unsent_batches));
    }
    let unattributed = collector.unattributed_sequence.map(|sequence| {
        format!("the account's receipt {sequence} precedes its first key, so it can belong to a batch of a release before 0.4.0")
    });
    if let Some(cause) = gap.or(unattributed).filter(|_| !sources.accepts_history_gap && !sources.skips_receipts) {
        return Err(describe_gap(cause));
    }
    let changeover = Changeover::new(*chain_id, settings.address, collector.digests);
    if changeover.get_digests().len() > MAX_KEY_COUNT || sequence <= last_sequence {
        return Err(PayError::Refused(format!(
            "the account has used more than {MAX_KEY_COUNT} keys; pass --skip-receipts to confirm that no earlier ID will be \
             used again"
        )));
    }
    Ok(changeover)
}

/// Returns the changeover of the account of `payer`. Call it only once no payer of an earlier release runs for that account,
/// and their transactions, signed files and quotes have expired.
///
/// # Errors
/// Returns [`PayError::HistoryGap`] if an earlier ID can be missing, and the operator has not accepted that. Returns
/// [`PayError::EarlyChangeover`] before protocol version 6, and [`PayError::Refused`] if a journal has an open batch.
pub async fn read_earlier_orders(payer: &Payer, sources: ChangeoverSources) -> Result<Changeover, PayError> {
    collect_keys(payer, sources).await
}
