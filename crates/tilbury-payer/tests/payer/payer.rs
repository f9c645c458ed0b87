//! A payer with real connections to mock gateways.

use std::time::Duration;

use tilbury_client::{ClientError, GatewayPool, QueryClient, get_unix_time_ms};
use tilbury_payer::{
    BatchName, BatchOptions, OrderError, OrderId, PayError, Payer, PayerConfig, PayerSetup, Row, RowOutcome, RowResult,
    format_results,
};
use tilbury_payment_file::PaymentRow;
use tilbury_test_support::mock_chain::{MockChain, build_transfer};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::{limit_time, wait_until};
use tilbury_types::ResultCode;
use tilbury_types::fixtures::{INITIAL_BALANCE, derive_account_key};

/// An account with one order, whose ID is timed. Each run has a new payer, as a new process does.
struct Sender {
    chain: MockChain,
    gateway: MockGateway,
    name: BatchName,
}

fn build_rows(amounts: &[u64]) -> Vec<PaymentRow> {
    let numbered_amounts = (2..).zip(amounts);
    numbered_amounts
        .map(|(line_number, amount)| PaymentRow { line_number, transfer: build_transfer(*amount, "=A1") })
        .collect()
}

fn list_statuses(results: &[RowResult]) -> Vec<(&str, bool)> {
    results.iter().map(|result| (result.get_status(), result.is_from_earlier_run)).collect()
}

fn build_setup(chain: &MockChain, config: PayerConfig) -> PayerSetup {
    PayerSetup::new(chain.lock().blocks.get_genesis(), derive_account_key(0).into(), None, config)
}

impl Sender {
    fn start() -> Self {
        let chain = MockChain::with_idempotency_keys().start_blocks();
        let name = BatchName::Explicit(OrderId::generate(get_unix_time_ms(), &[0; 10]).as_str().into());
        Self { gateway: MockGateway::start(&chain, Fault::None), chain, name }
    }

    async fn run_payer(
        &self,
        pool: GatewayPool,
        timeout: Duration,
        options: BatchOptions,
        amounts: &[u64],
    ) -> Result<Vec<RowResult>, PayError> {
        let setup = build_setup(&self.chain, PayerConfig { timeout: Some(timeout), ..PayerConfig::default() });
        let (payer, driver) = Payer::connect(pool, self.chain.create_client(), setup).await?;
        let rows = Vec::from_iter(build_rows(amounts).iter().map(Row::from));
        tokio::select! {
            error = driver => Err(error.into()),
            report = limit_time(payer.execute_rows(&self.name, &rows, options)) => report.into_result(),
        }
    }

    async fn pay_amounts_through(&self, pool: GatewayPool, amounts: &[u64]) -> Result<Vec<RowResult>, PayError> {
        self.run_payer(pool, tilbury_test_support::TEST_TIMEOUT, BatchOptions::default(), amounts).await
    }

    async fn pay_amounts(&self, amounts: &[u64]) -> Result<Vec<RowResult>, PayError> {
        self.pay_amounts_through(create_pool([&self.gateway]), amounts).await
    }

    /// Starts a run, and drops it once a gateway with `fault` has received its transaction.
    async fn crash_after_submission(&self, fault: Fault, amounts: &[u64]) {
        let gateway = MockGateway::start(&self.chain, fault);
        tokio::select! {
            () = wait_until(|| gateway.get_received_count() > 0) => {}
            result = self.pay_amounts_through(create_pool([&gateway]), amounts) => drop(result.unwrap()),
        }
    }
}

#[tokio::test]
async fn rerun_of_a_sorted_or_extended_file_pays_only_new_rows() {
    let sender = Sender::start();
    assert_eq!(list_statuses(&sender.pay_amounts(&[1, 2]).await.unwrap()), [("paid", false); 2]);
    let results = sender.pay_amounts(&[3, 2, 1, 1]).await.unwrap();
    assert_eq!(list_statuses(&results), [("paid", false), ("paid", true), ("paid", true), ("paid", false)]);
    assert_eq!(sender.chain.list_paid_amounts(), [1, 1, 2, 3]);
}

#[tokio::test]
async fn refuses_an_edit_of_a_paid_row() {
    let sender = Sender::start();
    let id = sender.pay_amounts(&[1, 2]).await.unwrap()[1].id;
    let result = sender.pay_amounts(&[1, 3]).await;
    assert!(
        matches!(result, Err(PayError::Order(OrderError::OtherContent(other_id))) if Some(other_id) == id),
        "{result:?}"
    );
    assert_eq!(sender.chain.list_paid_amounts(), [1, 2]);
}

#[tokio::test]
async fn rerun_after_a_crash_pays_each_row_once_whether_or_not_its_transaction_was_lost() {
    for fault in [Fault::None, Fault::DiscardedTransactions] {
        let sender = Sender::start();
        sender.crash_after_submission(fault, &[1, 2]).await;
        assert!(sender.pay_amounts(&[1, 2]).await.unwrap().iter().all(RowResult::is_paid));
        assert_eq!(sender.chain.list_paid_amounts(), [1, 2]);
    }
}

#[tokio::test]
async fn withheld_receipt_is_never_a_reason_to_pay_again() {
    let sender = Sender::start();
    sender.pay_amounts(&[1]).await.unwrap();
    let gateway = MockGateway::start(&sender.chain, Fault::WithheldReceipts);
    match sender.run_payer(create_pool([&gateway]), Duration::from_secs(3), BatchOptions::default(), &[1, 2]).await {
        Ok(results) => assert!(results.iter().all(|it| it.outcome.is_none_or(RowOutcome::is_paid)), "{results:?}"),
        Err(error) => assert!(error.is_unresolved() || matches!(error, PayError::Client(_)), "{error}"),
    }
    assert!(sender.pay_amounts(&[1, 2]).await.unwrap().iter().all(RowResult::is_paid));
    assert_eq!(sender.chain.list_paid_amounts(), [1, 2]);
}

#[tokio::test]
async fn row_of_an_unanswered_attempt_is_unknown_after_a_smaller_attempt() {
    let sender = Sender::start();
    let gateway = MockGateway::start(&sender.chain, Fault::DiscardedTransactions);
    let (validity, timeout) = (Duration::from_secs(1), Some(Duration::from_secs(5)));
    let setup = build_setup(&sender.chain, PayerConfig { validity, timeout, ..PayerConfig::default() });
    let (payer, driver) = Payer::connect(create_pool([&gateway]), sender.chain.create_client(), setup).await.unwrap();
    let rows = Vec::from_iter(build_rows(&[1; 400]).iter().map(Row::from));
    let report = tokio::select! {
        error = driver => panic!("{error}"),
        report = limit_time(payer.execute_rows(&sender.name, &rows, BatchOptions::default())) => report,
    };
    assert_eq!(list_statuses(&report.results), [("unknown", false); 400]);
}

#[tokio::test]
async fn pays_through_the_next_gateway_when_one_discards_transactions() {
    let sender = Sender::start();
    let gateway = MockGateway::start(&sender.chain, Fault::DiscardedTransactions);
    let amounts = Vec::from_iter(1..=1500);
    let results = sender.pay_amounts_through(create_pool([&gateway, &sender.gateway]), &amounts).await;
    assert_eq!(list_statuses(&results.unwrap()), [("paid", false); 1500]);
    assert_eq!(sender.chain.list_paid_amounts(), amounts);
}

#[tokio::test]
async fn checks_the_balance_and_reports_a_failed_row_in_the_results_file() {
    let sender = Sender::start();
    let amounts = [100, INITIAL_BALANCE.0];
    let expected = "insufficient_funds: the unpaid amounts and fees exceed the balance of 10000000.00 USD by 1.20";
    assert_eq!(sender.pay_amounts(&amounts).await.unwrap_err().to_string(), expected);
    assert_eq!(sender.gateway.get_received_count(), 0);
    let options = BatchOptions { is_balance_checked: false, ..BatchOptions::default() };
    let results = sender
        .run_payer(create_pool([&sender.gateway]), tilbury_test_support::TEST_TIMEOUT, options, &amounts)
        .await
        .unwrap();
    let Some(RowOutcome::Executed { height, code: ResultCode::INSUFFICIENT_FUNDS, is_final: true }) =
        results[1].outcome
    else {
        panic!("{results:?}")
    };
    let assets = sender.chain.lock().blocks.get_genesis().assets.clone();
    let text = String::from_utf8(format_results(&assets, &build_rows(&amounts), &results)).unwrap();
    let expected_end = format!(",'=A1,failed,insufficient_funds,{height},{}", results[1].id.unwrap());
    assert!(text.trim_end().ends_with(&expected_end), "{text}");
}

#[tokio::test]
async fn frozen_payer_reports_no_row_as_paid() {
    let sender = Sender::start();
    let fork = sender.chain.create_fork();
    sender.pay_amounts(&[1]).await.unwrap();
    let forks = [fork.create_fork(), fork];
    forks.iter().zip([2, 3]).for_each(|(chain, amount)| chain.execute_transfers([build_transfer(amount, "a")]));
    let gateways = forks.each_ref().map(|chain| MockGateway::start(chain, Fault::None));
    let mut config = PayerConfig::default();
    config.query.max_staleness = tilbury_test_support::TEST_TIMEOUT;
    let mut client = QueryClient::new(create_pool(&gateways), sender.chain.create_client(), config.query);
    client.catch_up().await.unwrap();
    assert!(client.cross_check_gateways().await.is_err());
    let setup = build_setup(&sender.chain, config);
    let result = Payer::connect(create_pool([&sender.gateway]), client.get_light_client().clone(), setup).await;
    assert!(matches!(result, Err(ClientError::Unusable(_))));
}
