//! Payers that ask for the proof of a payment, and compare it with what they sent.

use std::sync::Arc;

use anyhow::{Context, Result};
use tilbury_client::{GatewayPool, QueryClient, QueryConfig, SearchScope};
use tilbury_light::LightClient;
use tilbury_types::{Height, Receipt, ResultCode};

use super::generator::FIRST_NEW_ACCOUNT;
use super::receipts::{ExpectedReceipt, LOOKUP_INTERVAL};
use super::signing::SignedTransaction;
use super::tracker::Tracker;
use crate::clock::get_time_us;
use crate::results::{Promise, compute_fingerprint};

/// Number of concurrent queries of a shard. Each client verifies a certificate once per block. A query takes about 0.25 s,
/// and each of ten shards has about 200 per second at 500,000 transfers per second.
const CLIENT_COUNT: usize = 64;

/// Runs the queries that `tracker` queues at the gateways of `pool`. It never returns.
pub(super) async fn run_status_queries(tracker: Arc<Tracker>, pool: GatewayPool, light_client: LightClient) {
    let mut tasks = tokio::task::JoinSet::new();
    for client_index in 0..CLIENT_COUNT {
        let mut client = QueryClient::new(pool.clone(), light_client.clone(), QueryConfig::default());
        client.select_gateway(client_index % pool.get_gateways().len());
        tasks.spawn(run_client(tracker.clone(), client));
    }
    tasks.join_all().await;
}

async fn run_client(tracker: Arc<Tracker>, mut client: QueryClient) {
    loop {
        let Some(transaction) = tracker.take_status_query() else {
            tokio::time::sleep(LOOKUP_INTERVAL).await;
            continue;
        };
        let start_us = get_time_us();
        let outcome = compare_proofs(&mut client, &transaction).await;
        tracker.finish_status_query(|result| match outcome {
            Ok(true) => result.status_query_time.record_interval(start_us, get_time_us()),
            Ok(false) => {
                let id = transaction.receipts[0].id;
                let message = format!("the proofs of transfer {id} differ from the transaction that was sent");
                result.violations.add_violation(Promise::WrongAnswer, message);
            }
            Err(error) => {
                eprintln!("the status query of {} failed: {error:#}", transaction.receipts[0].id);
                result.failed_status_query_count += 1;
            }
        });
    }
}

fn is_expected(receipt: &Receipt, expected: &ExpectedReceipt) -> bool {
    let fingerprint = receipt.get_payment().map(|(it, _)| compute_fingerprint(&receipt.id, &receipt.sender, it));
    receipt.id == expected.id
        && expected.code.is_none_or(|code| code == receipt.code)
        && (receipt.code != ResultCode::SUCCESS || fingerprint == Some(expected.fingerprint))
}

/// Returns whether the proven receipts of `transaction` are the expected ones, and it paid a new account at most once.
async fn compare_proofs(client: &mut QueryClient, transaction: &SignedTransaction) -> Result<bool> {
    let receipts = match &transaction.key_id {
        Some(key_id) => {
            // The key has executed, so no denial counts.
            let scope = SearchScope::in_block(Height(u64::MAX));
            let receipts =
                client.fetch_key_receipts(&transaction.transaction.body.sender, key_id, scope).await?.into_result()?;
            receipts.context("no gateway has the receipts of the key")?.iterate_receipts().cloned().collect()
        }
        None => client.fetch_receipt(&transaction.receipts[0].id).await?.0.get_receipts().to_vec(),
    };
    let mut is_correct = receipts.iter().zip(&transaction.receipts).all(|(it, expected)| is_expected(it, expected));
    if transaction.planned.legs[0].recipient >= FIRST_NEW_ACCOUNT
        && let Some((transfer, _)) = receipts[0].get_payment()
    {
        // The proven state can be the one before the payment's block.
        let (account, _) = client.fetch_account(&transfer.recipient).await?;
        is_correct &= account.get_record().is_none_or(|record| record.get_balance(transfer.asset) == transfer.amount);
    }
    Ok(is_correct)
}
