//! Checks the transactions that clients submit, and refuses them under overload.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tilbury_ledger::FinalizedState;
use tilbury_types::{BatchEntry, Transaction, TransactionBody, TransactionError, TransactionId};

use crate::SubmitError;
use crate::clock::get_time_ms;
use crate::context::Context;
use tilbury_mempool::are_signatures_valid;

/// Number of transactions up to which verification is quicker than a switch to another thread is worth.
const MAX_INLINE_COUNT: usize = 16;
/// Number of transactions that are verified together. Submissions take turns at this granularity.
const CHUNK_SIZE: usize = 512;

type SubmitResult = Result<TransactionId, SubmitError>;

pub(crate) async fn submit_transactions(context: &Arc<Context>, transactions: Vec<Transaction>) -> Vec<SubmitResult> {
    if transactions.len() <= MAX_INLINE_COUNT {
        return admit_chunk(context, transactions);
    }
    let mut results = Vec::with_capacity(transactions.len());
    let mut transactions = transactions.into_iter();
    while transactions.len() > 0 {
        let chunk: Vec<_> = transactions.by_ref().take(CHUNK_SIZE).collect();
        let (chunk_length, task_context) = (chunk.len(), context.clone());
        let _permit = context.mempool.verification_permits.acquire().await;
        let chunk_results = tokio::task::spawn_blocking(move || admit_chunk(&task_context, chunk)).await;
        // The task fails only if the runtime is shutting down.
        results.extend(chunk_results.unwrap_or_else(|_| vec![Err(SubmitError::NotCaughtUp); chunk_length]));
    }
    results
}

fn admit_chunk(context: &Context, transactions: Vec<Transaction>) -> Vec<SubmitResult> {
    let block_count = context.genesis.parameters.max_block_transaction_count as usize;
    let backlog_count = context.mempool.backlog_count.load(Ordering::Relaxed);
    if !context.status.borrow().is_caught_up {
        return vec![Err(SubmitError::NotCaughtUp); transactions.len()];
    }
    // At full blocks the backlog peaks at one block plus what arrives while that block travels and executes.
    if backlog_count >= 2 * block_count {
        return vec![Err(SubmitError::Overloaded); transactions.len()];
    }
    // A transaction without the funds for its fee takes block space for free. The finalized state is a few blocks old,
    // so it decides only when space is scarce, and the refusal is one that clients retry.
    let funded_state = context.get_finalized_state().filter(|_| backlog_count >= block_count);
    let check_funds = |entry: BatchEntry| match &funded_state {
        Some(state) if !can_pay_fee(context, state, &entry.get_transaction().body) => Err(SubmitError::Overloaded),
        _ => Ok(entry),
    };
    let entries: Vec<_> =
        verify_transactions(context, transactions).into_iter().map(|entry| check_funds(entry?)).collect();
    let mut admission = context.mempool.admission.lock();
    let mut admit_entry = |entry: BatchEntry| {
        let id = *entry.get_id();
        admission.push_entry(entry).map(|()| id).map_err(|_| SubmitError::Overloaded)
    };
    entries.into_iter().map(|entry| entry.and_then(&mut admit_entry)).collect()
}

fn can_pay_fee(context: &Context, state: &FinalizedState, body: &TransactionBody) -> bool {
    let asset = body.action.get_fee_asset();
    let fee = context.genesis.assets.get(usize::from(asset.0)).map(|record| record.fee);
    fee.is_some_and(|fee| state.get_account(&body.sender).unwrap_or_default().get_balance(asset) >= fee)
}

fn verify_transactions(context: &Context, transactions: Vec<Transaction>) -> Vec<Result<BatchEntry, TransactionError>> {
    let now_ms = get_time_ms();
    let check_transaction = |transaction: Transaction| {
        let entry = BatchEntry::new(&context.chain_id, transaction)?;
        entry.get_transaction().body.check_keys()?;
        entry.get_transaction().body.check_window(now_ms).map(|()| entry)
    };
    let entries: Vec<_> = transactions.into_iter().map(check_transaction).collect();
    if entries.len() > 1 && are_signatures_valid(&Vec::from_iter(entries.iter().flatten())) {
        return entries;
    }
    entries.into_iter().map(|entry| entry.and_then(|entry| entry.verify_signature().map(|()| entry))).collect()
}
