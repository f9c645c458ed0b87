//! An account's proven payments and fees for a period, with balances that are derived backwards from an account proof.
//!
//! The proof counts the receipts of each of the account's streams, so a gateway can neither omit nor add one. Rewards,
//! genesis allocations and the amounts of staking actions have no receipt. An earlier balance exposes their sum.

mod entry;
mod rewards;
mod stream_reader;
mod totals;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
pub use entry::{EntryKind, StatementEntry};
pub use stream_reader::MissingRange;
use stream_reader::{StreamReader, count_earlier_receipts};
use tilbury_api::ReceiptStream;
use tilbury_light::{VerifiedAccount, VerifyError};
use tilbury_types::{AccountProof, Address, AssetId, HeaderProof, Height, Lane, Receipt};
use tokio::sync::Semaphore;
use totals::Totals;
pub use totals::{AssetSummary, Reconciliation, Turnover};

use crate::{ClientError, QueryClient, get_unix_time_ms};

/// Maximum number of simultaneous requests for pages.
const MAX_REQUEST_COUNT: usize = 8;
/// Number of pages that are requested ahead of their use. The streams share it, and each has at least one.
const PREFETCH_PAGE_COUNT: usize = 32;

/// What a statement covers.
#[derive(Clone, Debug)]
pub struct StatementRequest {
    /// The account, from [`QueryClient::fetch_settled_account`].
    pub account: VerifiedAccount,
    /// The Unix times of the listed blocks. By default they reach from `earlier_proof`, or genesis, to `account`.
    /// A start of 0 and an end in the future have those defaults too.
    pub period_ms: Option<Range<u64>>,
    /// A proof of the account from the start of the period or before it, against which the balances are checked.
    pub earlier_proof: Option<AccountProof>,
}

/// Where a statement ended. The next one continues there, even if the account proof is later.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PeriodEnd {
    /// The first Unix time that the statement excludes.
    pub time_ms: u64,
    /// The number of receipts that are proven to precede that time, by lane. `None` is the account's own transactions.
    pub counters: Vec<(Option<Lane>, u64)>,
}

/// What a caller of [`fetch_statement_with`] knows besides the proofs.
#[derive(Clone, Debug, Default)]
pub struct StatementContext {
    /// The end of the statement whose account proof is [`StatementRequest::earlier_proof`].
    pub previous_end: Option<PeriodEnd>,
    /// Whether the account owns a validator of the genesis document. Its own receipts show a later registration.
    pub is_validator_owner: bool,
    /// Whether the account is or was the issuer of the staking asset, which receives slashed stake without a receipt.
    pub is_staking_issuer: bool,
}

/// What [`fetch_statement`] passes to its caller while it runs.
#[derive(Clone, Copy, Debug)]
pub enum StatementEvent<'a> {
    /// The next entry, by height. Within a block, the lanes in ascending order precede the account's own transactions.
    Entry(StatementEntry<'a>),
    /// The progress, in receipts. Those after the period count too.
    Progress {
        /// Number of verified receipts.
        count: u64,
        /// Number of receipts to verify.
        total_count: u64,
    },
}

/// The summary of a statement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Statement {
    /// The covered Unix times. They end at the block of the account proof at the latest.
    pub period_ms: Range<u64>,
    /// The end of the period, for [`StatementContext::previous_end`].
    pub end: PeriodEnd,
    /// Number of entries.
    pub entry_count: u64,
    /// Each asset that the account holds or has moved.
    pub assets: BTreeMap<AssetId, AssetSummary>,
    /// The required receipts that no gateway served.
    pub missing_ranges: Vec<MissingRange>,
}

/// The reason why there is no statement.
#[derive(Debug, thiserror::Error)]
pub enum StatementError {
    /// The trusted state is unusable, or every gateway failed.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// The gateways deny a receipt that the account proof counts.
    #[error("no gateway serves receipt {sequence} of {stream:?}, which the account proof counts")]
    WithheldReceipt {
        /// The receipt's stream.
        stream: ReceiptStream,
        /// Its sequence number.
        sequence: u64,
    },
    /// `earlier_proof` is not a proof of this account on this chain.
    #[error("the earlier proof is invalid: {0}")]
    InvalidEarlierProof(VerifyError),
    /// `earlier_proof` is from after the start of the period.
    #[error("the earlier proof has timestamp_ms {timestamp_ms}, after the period's start_ms {start_ms}")]
    LateEarlierProof {
        /// The time of the proof's block.
        timestamp_ms: u64,
        /// The start of the period.
        start_ms: u64,
    },
    /// The period starts after the block of the account proof.
    #[error("the period has start_ms {start_ms}, after the latest final block's timestamp_ms {timestamp_ms}")]
    FuturePeriod {
        /// The start of the period.
        start_ms: u64,
        /// The time of the block.
        timestamp_ms: u64,
    },
    /// The period has ended after the block of the account proof, which therefore does not count its last receipts.
    #[error("the period has ended at end_ms {end_ms}, after the account proof's timestamp_ms {timestamp_ms}")]
    UnfinishedPeriod {
        /// The end of the period.
        end_ms: u64,
        /// The time of the block.
        timestamp_ms: u64,
    },
    /// The caller's `handle_event` failed.
    #[error(transparent)]
    Output(#[from] std::io::Error),
}

/// Passes each entry of the statement to `handle_event`, and returns the summary. Memory use does not depend on the
/// number of entries. Pages are verified in spawned tasks, so a multi-threaded runtime is faster.
///
/// # Errors
/// Returns [`StatementError`]. The entries before an error are proven, but incomplete.
pub async fn fetch_statement(
    client: &mut QueryClient,
    request: StatementRequest,
    handle_event: impl FnMut(StatementEvent<'_>) -> std::io::Result<()>,
) -> Result<Statement, StatementError> {
    fetch_statement_with(client, request, StatementContext::default(), handle_event).await
}

/// As [`fetch_statement`], with what the caller knows of the account.
///
/// # Errors
/// As [`fetch_statement`].
pub async fn fetch_statement_with(
    client: &mut QueryClient,
    StatementRequest { account, period_ms, earlier_proof }: StatementRequest,
    mut context: StatementContext,
    mut handle_event: impl FnMut(StatementEvent<'_>) -> std::io::Result<()>,
) -> Result<Statement, StatementError> {
    let earlier_account = match earlier_proof {
        Some(proof) => Some(verify_earlier_proof(client, proof, account.get_address()).await?),
        None => None,
    };
    let earlier_time_ms = earlier_account.as_ref().map(|account| account.get_block().get_timestamp_ms());
    let proof_time_ms = account.get_block().get_timestamp_ms();
    if let Some(start_ms) = earlier_time_ms.filter(|time_ms| *time_ms > proof_time_ms) {
        return Err(StatementError::FuturePeriod { start_ms, timestamp_ms: proof_time_ms });
    }
    let previous_end = context.previous_end.as_ref().filter(|end| Some(end.time_ms) < earlier_time_ms);
    let first_time_ms = previous_end.map(|end| end.time_ms).or(earlier_time_ms).unwrap_or(0);
    let period_ms = limit_period(period_ms.unwrap_or(0..u64::MAX), first_time_ms, proof_time_ms)?;
    // Every receipt that the earlier proof counts precedes its block, even if it is pruned.
    let previous_end = previous_end.filter(|_| Some(period_ms.start) < earlier_time_ms);
    let mut ranges = Vec::new();
    let lanes = account.get_record().into_iter().flat_map(|record| &record.incoming_sequences);
    for lane in lanes.map(|(lane, _)| Some(*lane)).chain([None]) {
        let stream = ReceiptStream::new(account.get_address(), lane);
        let counter = stream.get_counter(account.get_record());
        let skipped_count = match &earlier_account {
            Some(earlier_account) => {
                let find_counter = |end: &PeriodEnd| end.counters.iter().find(|it| it.0 == lane).map_or(0, |it| it.1);
                stream.get_counter(earlier_account.get_record()).min(previous_end.map_or(counter, find_counter))
            }
            None => count_earlier_receipts(client, stream, counter, period_ms.start).await?,
        };
        ranges.push((stream, skipped_count + 1..counter + 1));
    }
    let mut counters: Vec<_> =
        ranges.iter().map(|(stream, sequences)| (stream.get_lane(), sequences.start - 1)).collect();
    // Between two proofs, a reward shows as a difference.
    if !context.is_validator_owner && earlier_time_ms.is_none_or(|time_ms| period_ms.start < time_ms) {
        let outgoing_count = counters.last().map_or(0, |(_, count)| *count);
        context.is_validator_owner =
            rewards::can_hide_rewards(client, &account, outgoing_count, period_ms.start).await?;
    }
    let total_count = ranges.iter().map(|(_, sequences)| sequences.end - sequences.start).sum();
    // Before its first receipt, an account holds only what has no receipt.
    let earlier_record = match earlier_account {
        Some(earlier_account) => Some(earlier_account.get_record().cloned().unwrap_or_default()),
        None => ranges.iter().all(|(_, sequences)| sequences.start == 1).then(Default::default),
    };

    let (permits, page_count) =
        (Arc::new(Semaphore::new(MAX_REQUEST_COUNT)), PREFETCH_PAGE_COUNT.div_ceil(ranges.len()));
    let create_reader = |(stream, sequences)| StreamReader::new(client, stream, sequences, page_count, permits.clone());
    let mut readers: Vec<_> = ranges.into_iter().map(create_reader).collect();
    let (mut totals, mut count, mut entry_count) =
        (Totals::new(period_ms.clone(), (earlier_time_ms, proof_time_ms), &context), 0, 0);
    // The next receipts of each reader, in the order of the statement.
    let mut heads: BTreeMap<(Height, usize), _> = BTreeMap::new();
    let mut pending_indices = 0..readers.len();
    loop {
        for index in pending_indices {
            if let Some(receipts) = readers[index].read_receipts(client).await? {
                heads.insert((receipts.get_block().get_height(), index), receipts);
            }
        }
        handle_event(StatementEvent::Progress { count, total_count })?;
        let Some(((_, index), receipts)) = heads.pop_first() else { break };
        for receipt in receipts.get_receipts() {
            let entry = StatementEntry::new(readers[index].get_stream(), receipts.get_block(), receipt);
            totals.add_entry(&entry);
            if entry.block.get_timestamp_ms() < period_ms.end {
                counters[index].1 = readers[index].get_stream().get_sequence(receipt).unwrap_or_default();
            }
            if period_ms.contains(&entry.block.get_timestamp_ms()) {
                entry_count += 1;
                handle_event(StatementEvent::Entry(entry))?;
            }
            count += 1;
        }
        pending_indices = index..index + 1;
    }

    let mut missing_ranges = Vec::new();
    for (reader, (_, counter)) in readers.into_iter().zip(&mut counters) {
        let earlier_counter = reader.get_stream().get_counter(earlier_record.as_ref());
        let earlier_time_ms = earlier_time_ms.unwrap_or(0);
        if earlier_time_ms <= period_ms.end {
            *counter = earlier_counter.max(*counter);
        }
        for mut range in reader.into_missing_ranges(proof_time_ms) {
            if *range.sequences.end() <= earlier_counter {
                range.latest_time_ms = range.latest_time_ms.min(earlier_time_ms.saturating_sub(1));
            }
            missing_ranges.push(range);
        }
    }
    let record = account.get_record().cloned().unwrap_or_default();
    let assets = totals.summarize_assets(&record, earlier_record.as_ref(), &missing_ranges);
    Ok(Statement {
        end: PeriodEnd { time_ms: period_ms.end, counters },
        period_ms,
        entry_count,
        assets,
        missing_ranges,
    })
}

/// The result of [`find_payment`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PaymentSearch {
    /// The first retained payment that matches.
    Found(Box<Receipt>),
    /// No payment matches.
    Absent,
    /// No retained payment matches, and others are pruned.
    Pruned,
}

/// Searches the payments to `lane` of `account` for one that `is_match`.
///
/// # Errors
/// Returns [`StatementError`] if the gateways fail, or withhold a receipt.
pub async fn find_payment(
    client: &mut QueryClient,
    account: &VerifiedAccount,
    lane: Lane,
    is_match: impl Fn(&Receipt) -> bool,
) -> Result<PaymentSearch, StatementError> {
    let (stream, permits) =
        (ReceiptStream::new(account.get_address(), Some(lane)), Arc::new(Semaphore::new(MAX_REQUEST_COUNT)));
    let sequences = 1..stream.get_counter(account.get_record()) + 1;
    let mut reader = StreamReader::new(client, stream, sequences, PREFETCH_PAGE_COUNT, permits);
    while let Some(receipts) = reader.read_receipts(client).await? {
        if let Some(receipt) = receipts.get_receipts().iter().find(|receipt| is_match(receipt)) {
            return Ok(PaymentSearch::Found(Box::new(receipt.clone())));
        }
    }
    let is_complete = reader.into_missing_ranges(account.get_block().get_timestamp_ms()).next().is_none();
    Ok(if is_complete { PaymentSearch::Absent } else { PaymentSearch::Pruned })
}

/// Verifies `proof` through a current proof of its block, because the client may no longer trust its signers.
async fn verify_earlier_proof(
    client: &mut QueryClient,
    proof: AccountProof,
    address: Address,
) -> Result<VerifiedAccount, StatementError> {
    let header = HeaderProof::Finality(client.fetch_finality_proof(proof.header.get_proven_header().height).await?);
    (client.get_light_client().clone().verify_account(&AccountProof { header, ..proof }, &address, get_unix_time_ms()))
        .map_err(StatementError::InvalidEarlierProof)
}

/// Returns `period_ms`, which must lie between `earlier_time_ms` and `timestamp_ms`. An open start moves there, and so
/// does an end that is still ahead.
fn limit_period(period_ms: Range<u64>, earlier_time_ms: u64, timestamp_ms: u64) -> Result<Range<u64>, StatementError> {
    let start_ms = if period_ms.start == 0 { earlier_time_ms.min(period_ms.end) } else { period_ms.start };
    if earlier_time_ms > start_ms {
        Err(StatementError::LateEarlierProof { timestamp_ms: earlier_time_ms, start_ms })
    } else if start_ms > timestamp_ms {
        Err(StatementError::FuturePeriod { start_ms, timestamp_ms })
    } else if (timestamp_ms + 1..=get_unix_time_ms()).contains(&period_ms.end) {
        Err(StatementError::UnfinishedPeriod { end_ms: period_ms.end, timestamp_ms })
    } else {
        Ok(start_ms..period_ms.end.clamp(start_ms, timestamp_ms))
    }
}
