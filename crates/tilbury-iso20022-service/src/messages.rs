//! Executes the transactions of a pacs.008 or a pacs.004, and answers with a pacs.002.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::rejection::BytesRejection;
use axum::extract::{FromRequest, Request, State};
use axum::http::StatusCode;
use futures_util::FutureExt;
use futures_util::future::join_all;
use tilbury_bank::{Bank, Bic, check_details};
use tilbury_client::get_unix_time_ms;
use tilbury_iso20022::{
    CreditTransfer, MAX_MESSAGE_SIZE, Message, MessageError, PaymentReturn, ReadContext, TransactionIds,
    TransactionResult, TransactionStatus, Transactions, read_message, write_status_report,
};
use tilbury_service::{Result, ReturnRequest, ServiceError, parse_amount, resolve_asset};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use crate::response::{Xml, generate_header, run_blocking};

/// Number of transactions that can wait for their outcomes. The service's own limits count a message as one request.
const MAX_PENDING_COUNT: usize = 20_000;
/// Number of messages that are parsed at once. The tree of one can take ten times its size.
const MAX_PARSER_COUNT: usize = 4;
/// The share of the service's timeout after which a report is sent, so that one slow receiver hides no other outcome.
const REPORT_TIMEOUT_FACTOR: f64 = 0.9;

#[derive(Clone)]
pub(crate) struct MessageState {
    bank: Bank,
    report_timeout: Duration,
    parser_permits: Arc<Semaphore>,
    transaction_permits: Arc<Semaphore>,
}

impl MessageState {
    pub(crate) fn new(bank: Bank, request_timeout: Duration) -> Self {
        Self {
            bank,
            report_timeout: request_timeout.mul_f64(REPORT_TIMEOUT_FACTOR),
            parser_permits: Semaphore::new(MAX_PARSER_COUNT).into(),
            transaction_permits: Semaphore::new(MAX_PENDING_COUNT).into(),
        }
    }

    async fn parse_message(&self, body: std::result::Result<Bytes, BytesRejection>) -> Result<Message> {
        let describe_error = |error: MessageError| match error {
            MessageError::TooLarge { .. } => ServiceError::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", error),
            _ => ServiceError::from_invalid_input(error),
        };
        let bytes = body.map_err(|error| match error.status() {
            StatusCode::PAYLOAD_TOO_LARGE => {
                describe_error(MessageError::TooLarge { limit: MAX_MESSAGE_SIZE, unit: "bytes" })
            }
            _ => ServiceError::from_invalid_input(error.body_text()),
        })?;
        let permit = self.parser_permits.clone().acquire_owned().await;
        let bic = self.bank.get_bic().clone();
        let result = run_blocking(move || {
            let _permit = permit;
            read_message(&bytes, ReadContext { bic: &bic, time_ms: get_unix_time_ms() })
        });
        result.await.map_err(describe_error)
    }

    /// Runs `execute_transaction` for all of `transactions` at once, and returns the HTTP status with their statuses.
    async fn execute_all<T, F: Future<Output = Result<TransactionResult>>>(
        &self,
        transactions: Vec<(TransactionIds, T)>,
        deadline: Instant,
        execute_transaction: impl Fn(T) -> F,
    ) -> Result<(StatusCode, Vec<TransactionStatus>)> {
        let _permits = self.transaction_permits.try_acquire_many(transactions.len() as u32).map_err(|_| {
            let message = format!("the messages have more than {MAX_PENDING_COUNT} pending transactions");
            ServiceError::new(StatusCode::TOO_MANY_REQUESTS, "rate_limited", message)
        })?;
        let (all_ids, transactions): (Vec<_>, Vec<_>) = transactions.into_iter().unzip();
        let results = join_all(transactions.into_iter().map(|it| timeout_at(deadline, execute_transaction(it)))).await;
        let describe_timeout = |_| {
            let message = "no outcome is proven yet; repeat the message";
            Err(ServiceError::new(StatusCode::GATEWAY_TIMEOUT, "unknown", message))
        };
        let results = Vec::from_iter(results.into_iter().map(|result| result.unwrap_or_else(describe_timeout)));
        // A client repeats the message while any transaction is pending, even if another one is refused.
        let errors = results.iter().filter_map(|result| result.as_ref().err());
        let status = errors.max_by_key(|error| is_temporary(error)).map_or(StatusCode::OK, ServiceError::get_status);
        let to_status =
            |(ids, result): (_, Result<_>)| TransactionStatus { ids, result: result.unwrap_or_else(to_result) };
        Ok((status, all_ids.into_iter().zip(results).map(to_status).collect()))
    }
}

fn is_temporary(error: &ServiceError) -> bool {
    error.get_status().is_server_error() || error.get_status() == StatusCode::TOO_MANY_REQUESTS
}

fn to_result(error: ServiceError) -> TransactionResult {
    let (code, message) = (error.get_code(), error.to_string());
    match is_temporary(&error) {
        true => TransactionResult::Pending { code, message },
        false => TransactionResult::Refused { code, message },
    }
}

/// Returns `bic`, or its institution if it is a branch that the directory does not list.
fn find_participant(bank: &Bank, bic: &Bic) -> Bic {
    if bank.is_listed(bic) { bic.clone() } else { bic.to_institution() }
}

async fn send_transfer(bank: &Bank, CreditTransfer { uetr, mut payment }: CreditTransfer) -> Result<TransactionResult> {
    let participant = find_participant(bank, &payment.creditor_agent);
    if participant != payment.creditor_agent {
        let branch = std::mem::replace(&mut payment.creditor_agent, participant);
        let path = "CdtrAgt/FinInstnId/BICFI".parse().expect("the path is a valid text");
        payment.details.insert(path, branch.as_str().parse().expect("a BIC is a valid text"));
        check_details(&payment.details).map_err(ServiceError::from_invalid_input)?;
    }
    let asset = payment.amount.asset.clone();
    Ok(TransactionResult::Payment(bank.send_payment(uetr, payment).await?, asset))
}

async fn send_return(bank: &Bank, request: PaymentReturn) -> Result<TransactionResult> {
    let PaymentReturn { ids, debtor_agent, amount, reason } = request;
    let credit = bank.find_credit(&find_participant(bank, &debtor_agent), ids.uetr).await?;
    let asset = resolve_asset(bank.get_payer(), &amount.asset).await?;
    let units = parse_amount(bank.get_payer(), asset, &amount.value)?;
    if credit.receipt.get_payment().is_none_or(|(transfer, _)| (transfer.asset, transfer.amount) != (asset, units)) {
        return Err(ServiceError::from_invalid_input("RtrdIntrBkSttlmAmt must be the whole amount of the payment"));
    }
    bank.return_transfer(&credit.receipt.id, ReturnRequest { reason, to: None }).await.map(TransactionResult::Returned)
}

/// Executes each transaction of a pacs.008 or a pacs.004 once. The status is 200 only if each has the status ACSC or RJCT.
/// Otherwise it is that of one that has not, and the body is the same report, or an error if no transaction was tried.
#[utoipa::path(post, path = "/v1/bank/iso20022", request_body(content = String, content_type = "application/xml"),
    responses((status = 200, description = "A pacs.002.001.10", body = String, content_type = "application/xml")))]
pub(crate) async fn execute_message(State(state): State<MessageState>, request: Request) -> Result<(StatusCode, Xml)> {
    // The service's timeout includes the upload, so this one does too.
    let deadline = Instant::now() + state.report_timeout;
    let body = Bytes::from_request(request, &()).await;
    let Message { original, transactions } = state.parse_message(body).await?;
    let bank = &state.bank;
    // Erasing the futures' types keeps the router's `Send` check within the compiler's default recursion limit.
    let (status, statuses) = match transactions {
        Transactions::Transfers(transfers) => {
            let items = transfers.into_iter().map(|it| (TransactionIds::from_payment(it.uetr, &it.payment), it));
            state.execute_all(items.collect(), deadline, |transfer| send_transfer(bank, transfer).boxed()).await?
        }
        Transactions::Returns(returns) => {
            let items = returns.into_iter().map(|it| (it.ids.clone(), it));
            state.execute_all(items.collect(), deadline, |request| send_return(bank, request).boxed()).await?
        }
    };
    Ok((status, Xml(write_status_report(&generate_header(), &original, &statuses))))
}
