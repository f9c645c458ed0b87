//! The outcomes of payments, which outlast the gateways' receipts. All payments of a block end at the same moment, so those
//! that wait share one commit.

use std::collections::HashMap;
use std::sync::Arc;

use tilbury_service::Result;
use tokio::sync::{mpsc, oneshot};
use tokio_postgres::types::Type;

use super::pool::{Pool, describe_failure, format_column, parse_column};
use crate::payment::PaymentOutcome;

/// Maximum number of outcomes in one commit.
const MAX_BATCH_SIZE: usize = 4096;

/// Every replica locks rows in the same order, so that two commits cannot deadlock.
const STATEMENT: &str = "INSERT INTO tilbury_payment_outcomes AS stored
    SELECT DISTINCT ON (order_id) * FROM unnest($1, $2) AS batch (order_id, outcome) ORDER BY order_id
    ON CONFLICT (order_id) DO UPDATE SET outcome = stored.outcome RETURNING order_id, outcome";

struct QueuedOutcome {
    order_id: String,
    outcome: String,
    answer: oneshot::Sender<Result<String>>,
}

/// Its task ends when it is dropped.
pub(crate) struct OutcomeQueue(mpsc::Sender<QueuedOutcome>);

async fn commit_batch(pool: &Pool, batch: Vec<QueuedOutcome>) {
    let order_ids = Vec::from_iter(batch.iter().map(|entry| entry.order_id.as_str()));
    let outcomes = Vec::from_iter(batch.iter().map(|entry| entry.outcome.as_str()));
    let result = pool.run_statement(STATEMENT, &[(&order_ids, Type::TEXT_ARRAY), (&outcomes, Type::TEXT_ARRAY)]).await;
    let stored_outcomes: Result<HashMap<String, String>> =
        result.map(|rows| rows.iter().map(|row| (row.get(0), row.get(1))).collect());
    for QueuedOutcome { order_id, answer, .. } in batch {
        let outcome = stored_outcomes.as_ref().map_err(Clone::clone).and_then(|outcomes| {
            outcomes.get(&order_id).cloned().ok_or_else(|| describe_failure("a trigger has discarded the outcome"))
        });
        let _ = answer.send(outcome);
    }
}

impl OutcomeQueue {
    pub(super) fn start(pool: Arc<Pool>) -> Self {
        let (sender, mut receiver) = mpsc::channel(MAX_BATCH_SIZE);
        tokio::spawn(async move {
            let mut batch = Vec::new();
            while receiver.recv_many(&mut batch, MAX_BATCH_SIZE).await > 0 {
                commit_batch(&pool, std::mem::take(&mut batch)).await;
            }
        });
        Self(sender)
    }

    /// Stores `outcome` unless `order_id` has one, and returns the stored one.
    pub(crate) async fn store_outcome(&self, order_id: &str, outcome: &PaymentOutcome) -> Result<PaymentOutcome> {
        let (answer, receiver) = oneshot::channel();
        let _ = self.0.send(QueuedOutcome { order_id: order_id.into(), outcome: format_column(outcome), answer }).await;
        parse_column(&receiver.await.map_err(|_| describe_failure("the service is stopping"))??)
    }
}
