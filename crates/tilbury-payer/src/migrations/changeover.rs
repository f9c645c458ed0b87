//! Collects the IDs that an account has used under releases up to 0.5.0, from its receipts and its journals.

use std::collections::HashSet;

use tilbury_orders::{Audit, Chain, Changeover, FinalReceipt, KeyDigest, OrderError, ReceiptPage, ReceiptSource};
use tilbury_types::{
    Address, AssetId, CHANGEOVER_NAME, ChainId, Height, KeyId, KeyedReceiptId, Leg, MAX_KEY_LIFETIME_S,
    MAX_VALIDITY_MS, ProtocolRules, ReceiptDetail, Reference, ResultCode, TransactionId,
};

use super::journal::EarlierJournal;
use crate::error::PayError;
use crate::gateways::Payer;
use crate::row::{BatchName, Row, format_refund_name};

/// Number of keys in a changeover. Its file then has 160 MB, and every payer of the account reads it at its start.
const MAX_KEY_COUNT: usize = 10_000_000;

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
        self.has_seen_key |= receipt.find_key(chain_id).is_some();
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

/// Fails unless `audit` has the protocol version that a changeover needs.
fn check_version(audit: &Audit) -> Result<(), PayError> {
    // Until then, only release 0.5.0 can pay a name, and the list would lack the names that it pays later.
    match ProtocolRules::for_version(audit.protocol_version).has_changeover_key {
        true => Ok(()),
        false => Err(PayError::EarlyChangeover(audit.protocol_version)),
    }
}

/// Returns the changeover of the account of `chain`, with its receipts up to the block at `revocation_height`. That block
/// has revoked the signed files of earlier releases, and the operator has stated that their payers have stopped.
pub(crate) async fn collect_keys(
    chain: &impl Chain<Error = PayError>,
    sources: ChangeoverSources,
    revocation_height: Height,
) -> Result<Changeover, PayError> {
    let settings = chain.get_account_settings();
    let chain_id = &settings.chain_id;
    let mut audit = chain.fetch_settled_audit().await?;
    while audit.height <= revocation_height {
        audit = chain.fetch_settled_audit().await?;
    }
    check_version(&audit)?;
    let mut collector = KeyCollector {
        account: settings.address,
        digests: sources.previous.iter().flat_map(Changeover::get_digests).copied().collect(),
        attributed_ids: HashSet::new(),
        has_seen_key: false,
        unattributed_sequence: None,
    };
    // A transaction that expires later is an offline one, and is revoked.
    let online_expiries_ms = audit.timestamp_ms..=audit.timestamp_ms + MAX_VALIDITY_MS;
    for journal in &sources.journals {
        if let Some(expiry_ms) = journal.find_pending_expiry_ms(online_expiries_ms.clone())? {
            let remaining_s = (expiry_ms - audit.timestamp_ms).div_ceil(1000);
            return Err(PayError::Refused(format!(
                "a journal has a transaction without a result that can execute for another {remaining_s} s; wait until then, \
                 or finish or cancel its batch with release 0.5.0"
            )));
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

/// Returns the name and the row of the order that revokes an account's signed files of earlier releases. Its fee is in
/// `fee_asset`, with the default of [`Payer::cancel_batch`].
///
/// # Errors
/// Returns [`PayError::EarlyChangeover`] before protocol version 6.
pub async fn build_changeover_order(payer: &Payer, fee_asset: Option<AssetId>) -> Result<(BatchName, Row), PayError> {
    check_version(&*payer.fetch_settled_audit().await?)?;
    let fee_asset = fee_asset.unwrap_or_else(|| payer.choose_fee_asset());
    Ok((BatchName::Explicit(CHANGEOVER_NAME.into()), Leg::Cancel { fee_asset }.into()))
}

/// Executes the order of [`build_changeover_order`] unless it has executed, and returns the changeover of the account of
/// `payer`. Call it only once no payer of an earlier release runs for that account, and their online transactions have expired.
///
/// # Errors
/// Returns [`PayError::HistoryGap`] if an earlier ID can be missing, and the operator has not accepted that. Returns
/// [`PayError::Refused`] if a journal has a transaction in flight, and the [`PayError`] of that order.
pub async fn read_earlier_orders(
    payer: &Payer,
    sources: ChangeoverSources,
    fee_asset: Option<AssetId>,
) -> Result<Changeover, PayError> {
    build_changeover_order(payer, fee_asset).await?;
    let revocation_height = match payer.cancel_batch(CHANGEOVER_NAME, fee_asset).await {
        Ok(cancellation) => cancellation.result.outcome.ok_or(PayError::Order(OrderError::TimedOut))?.get_height(),
        // An earlier changeover has used the key, and its receipt is among those that the operator accepts as missing.
        Err(PayError::Order(OrderError::KeyUsed)) if sources.accepts_history_gap || sources.skips_receipts => Height(0),
        Err(PayError::Order(OrderError::KeyUsed)) => {
            return Err(describe_gap("no gateway has the receipt of the account's first changeover"));
        }
        Err(error) => return Err(error),
    };
    collect_keys(payer, sources, revocation_height).await
}
