use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use tilbury_client::{ClientError, GatewayPool, QueryClient, StorageError};
use tilbury_payer::{BatchName, Fate, Journal, PayError, Payer, PayerConfig, Progress, RowResult, format_results};
use tilbury_payment_file::PaymentRow;
use tilbury_types::fixtures::{INITIAL_BALANCE, derive_account_key};
use tilbury_types::{Compound, IdempotencyKey, KeyId, Leg, ResultCode, Transaction};

use tilbury_test_support::mock_chain::{MockChain, build_transfer, get_address};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_test_support::{limit_time, wait_until};

/// A sender with a journal. Each run opens the journal anew, as a new process does.
struct Sender {
    chain: MockChain,
    gateway: MockGateway,
    directory: tempfile::TempDir,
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

fn get_default_batch() -> BatchName {
    BatchName::Derived("payroll.csv".into())
}

/// Returns a chain on which account 0 has used its first key, for a transfer that has failed.
fn create_upgraded_chain() -> MockChain {
    let (chain, valid_until_ms) = (MockChain::with_idempotency_keys(), tilbury_client::get_unix_time_ms() + 60_000);
    let key = IdempotencyKey { id: KeyId::derive(b"first", 0), deadline_s: (valid_until_ms / 1000) as u32 };
    let action = Compound::new(Some(key), vec![Leg::Transfer(build_transfer(u64::MAX, "first"))]).into();
    let transaction =
        Transaction::sign(chain.create_client().get_chain_id(), &derive_account_key(0), 0, valid_until_ms, action);
    chain.lock().queued_transactions.push(transaction);
    // Further blocks at once would have slots ahead of the clock.
    chain.append_blocks(1);
    std::thread::sleep(Duration::from_millis(100));
    chain
}

impl Sender {
    fn start() -> Self {
        let chain = create_upgraded_chain().start_blocks();
        Self { gateway: MockGateway::start(&chain, Fault::None), chain, directory: tempfile::tempdir().unwrap() }
    }

    fn open_payer(&self, pool: GatewayPool, config: PayerConfig) -> Payer {
        let (light_client, assets) =
            (self.chain.create_client(), self.chain.lock().blocks.get_genesis().assets.clone());
        let journal =
            Journal::open(&self.directory.path().join("journal"), light_client.get_chain_id(), &get_address(0));
        Payer::new(pool, light_client, assets, derive_account_key(0), journal.unwrap(), config)
    }

    async fn pay_batch(&self, batch_name: BatchName, amounts: &[u64]) -> Result<Vec<RowResult>, PayError> {
        let mut payer = self.open_payer(create_pool([&self.gateway]), PayerConfig::default());
        limit_time(payer.pay_rows(&batch_name, &build_rows(amounts), drop)).await
    }

    async fn pay_amounts(&self, amounts: &[u64]) -> Result<Vec<RowResult>, PayError> {
        self.pay_batch(get_default_batch(), amounts).await
    }

    /// Starts a run, and drops it as soon as a gateway with `fault` has received its transactions.
    async fn crash_after_submission(&self, fault: Fault, amounts: &[u64], validity: Duration) {
        let (gateway, rows) = (MockGateway::start(&self.chain, fault), build_rows(amounts));
        let mut payer = self.open_payer(create_pool([&gateway]), PayerConfig { validity, ..Default::default() });
        let batch_name = get_default_batch();
        let is_submitted = || gateway.get_received_count() > 0;
        tokio::select! {
            biased;
            // This precedes every poll of the run, which could otherwise record a result between two checks of `wait_until`.
            () = poll_fn(|_| if is_submitted() { Poll::Ready(()) } else { Poll::Pending }) => {}
            () = wait_until(is_submitted) => {}
            result = payer.pay_rows(&batch_name, &rows, drop) => drop(result.unwrap()),
        }
    }
}

#[tokio::test]
async fn rerun_of_a_sorted_or_extended_file_pays_only_new_rows() {
    let sender = Sender::start();
    assert_eq!(list_statuses(&sender.pay_amounts(&[1, 2, 2]).await.unwrap()), [("paid", false); 3]);
    assert_eq!(list_statuses(&sender.pay_amounts(&[2, 1, 2]).await.unwrap()), [("paid", true); 3]);
    assert_eq!(list_statuses(&sender.pay_amounts(&[2]).await.unwrap()), [("paid", true)]);
    let results = sender.pay_amounts(&[3, 2, 1, 2, 2]).await.unwrap();
    assert_eq!(
        results.iter().map(|result| result.is_from_earlier_run).collect::<Vec<_>>(),
        [false, true, true, true, false]
    );
    assert_eq!(sender.chain.list_paid_amounts(), [1, 2, 2, 2, 3]);
}

#[tokio::test]
async fn refuses_an_edit_of_a_paid_row() {
    let sender = Sender::start();
    let paid_id = sender.pay_amounts(&[100, 200]).await.unwrap()[1].id.unwrap();
    let error = sender.pay_amounts(&[100, 250]).await.unwrap_err();
    assert!(matches!(error, PayError::EditedRow { line_number: 3, sent_id, .. } if sent_id == paid_id), "{error}");
    assert_eq!(sender.chain.list_paid_amounts(), [100, 200]);
}

#[tokio::test]
async fn refuses_a_copy_of_a_paid_file_unless_it_is_named_as_a_new_batch() {
    let sender = Sender::start();
    sender.pay_amounts(&[1, 2]).await.unwrap();
    let error = sender.pay_batch(BatchName::Derived("copy.csv".into()), &[9, 2]).await.unwrap_err();
    let PayError::Repeats(error, further_rows) = error else { panic!("{error}") };
    assert!(matches!(further_rows[..], [(3, _)]));
    assert!(
        matches!(*error, PayError::CopiedFile { line_number: 2, batch_name: Some(batch_name), .. } if batch_name == "payroll.csv")
    );
    sender.pay_batch(BatchName::Explicit("payroll.csv".into()), &[1, 2]).await.unwrap();
    assert_eq!(sender.chain.list_paid_amounts(), [1, 2]);
    sender.pay_batch(BatchName::Explicit("february".into()), &[1, 2]).await.unwrap();
    assert_eq!(sender.chain.list_paid_amounts(), [1, 1, 2, 2]);
}

#[tokio::test]
async fn rerun_after_a_crash_sends_the_same_transactions() {
    for fault in [Fault::None, Fault::DiscardedTransactions] {
        let sender = Sender::start();
        sender.crash_after_submission(fault, &[1, 2, 3], Duration::from_secs(120)).await;
        assert_eq!(list_statuses(&sender.pay_amounts(&[3, 2, 1]).await.unwrap()), [("paid", true); 3]);
        assert_eq!(sender.chain.list_paid_amounts(), [1, 2, 3]);
    }
}

#[tokio::test]
async fn edited_pending_row_is_paid_only_if_its_old_transaction_never_executed() {
    let sender = Sender::start();
    sender.crash_after_submission(Fault::DiscardedTransactions, &[1], Duration::from_secs(2)).await;
    assert_eq!(list_statuses(&sender.pay_amounts(&[5]).await.unwrap()), [("paid", false)]);
    assert_eq!(sender.chain.list_paid_amounts(), [5]);

    let sender = Sender::start();
    sender.crash_after_submission(Fault::None, &[1], Duration::from_secs(120)).await;
    assert!(matches!(sender.pay_amounts(&[5]).await, Err(PayError::EditedRow { line_number: 2, .. })));
    assert_eq!(sender.chain.list_paid_amounts(), [1]);
}

#[tokio::test]
async fn proves_that_a_discarded_transfer_never_executed_and_then_signs_it_again() {
    let sender = Sender::start();
    let gateway = MockGateway::start(&sender.chain, Fault::DiscardedTransactions);
    let config = PayerConfig { validity: Duration::from_secs(1), ..Default::default() };
    let results = sender
        .open_payer(create_pool([&gateway]), config)
        .pay_rows(&get_default_batch(), &build_rows(&[1]), drop)
        .await;
    assert_eq!(list_statuses(&results.unwrap()), [("never_executed", false)]);
    assert_eq!(list_statuses(&sender.pay_amounts(&[1]).await.unwrap()), [("paid", false)]);
    assert_eq!(sender.chain.list_paid_amounts(), [1]);
}

#[tokio::test]
async fn withheld_receipt_is_unknown_and_never_a_reason_to_pay_again() {
    let sender = Sender::start();
    let gateway = MockGateway::start(&sender.chain, Fault::WithheldReceipts);
    sender.crash_after_submission(Fault::None, &[1], Duration::from_secs(3)).await;
    let expiry_ms = tilbury_client::get_unix_time_ms() + 3000;
    wait_until(|| sender.chain.lock().get_finalized_time_ms() > expiry_ms).await;

    let config = PayerConfig { timeout: Duration::from_secs(2), ..Default::default() };
    let mut payer = sender.open_payer(create_pool([&gateway]), config);
    let error = payer.pay_rows(&get_default_batch(), &build_rows(&[1, 2]), drop).await.unwrap_err();
    assert_eq!((error.get_code(), error.is_unresolved(), gateway.get_received_count()), ("missing_receipts", true, 0));
    drop(payer);
    assert_eq!(list_statuses(&sender.pay_amounts(&[1, 2]).await.unwrap()), [("paid", true), ("paid", false)]);
    assert_eq!(sender.chain.list_paid_amounts(), [1, 2]);
}

#[tokio::test]
async fn pays_through_the_next_gateway_when_one_discards_transactions() {
    let sender = Sender::start();
    let gateway = MockGateway::start(&sender.chain, Fault::DiscardedTransactions);
    let mut payer = sender.open_payer(create_pool([&gateway, &sender.gateway]), PayerConfig::default());
    let (amounts, mut last_progress) = ((1..=1500).collect::<Vec<_>>(), None);
    let results =
        payer.pay_rows(&get_default_batch(), &build_rows(&amounts), |progress| last_progress = Some(progress)).await;
    assert_eq!(list_statuses(&results.unwrap()), [("paid", false); 1500]);
    assert_eq!(last_progress, Some(Progress::Proven { count: 1500, total_count: 1500 }));
    assert_eq!(sender.chain.list_paid_amounts(), amounts);
}

#[tokio::test]
async fn checks_the_balance_and_lets_a_failed_row_be_edited() {
    let (sender, amounts) = (Sender::start(), [100, INITIAL_BALANCE.0]);
    let expected = "insufficient_funds: the unpaid amounts and fees exceed the balance of 9999999.90 USD by 1.30";
    assert_eq!(sender.pay_amounts(&amounts).await.unwrap_err().to_string(), expected);
    assert_eq!(sender.gateway.get_received_count(), 0);

    let (config, rows) = (PayerConfig { is_balance_checked: false, ..Default::default() }, build_rows(&amounts));
    let results = sender
        .open_payer(create_pool([&sender.gateway]), config)
        .pay_rows(&get_default_batch(), &rows, drop)
        .await
        .unwrap();
    let Some(Fate::Executed { height, code: ResultCode::INSUFFICIENT_FUNDS }) = results[1].fate else {
        panic!("{results:?}")
    };
    let assets = sender.chain.lock().blocks.get_genesis().assets.clone();
    let (recipient, id) = (get_address(1), results[1].id.unwrap());
    let expected = format!(
        "\u{feff}line,recipient,lane,asset,amount,reference,status,result,height,transaction_id\n\
         3,{recipient},0,USD,10000000.00,'=A1,failed,insufficient_funds,{height},{id}\n"
    );
    assert_eq!(String::from_utf8(format_results(&assets, &rows[1..], &results[1..])).unwrap(), expected);

    assert_eq!(list_statuses(&sender.pay_amounts(&[100, 7]).await.unwrap()), [("paid", true), ("paid", false)]);
    assert_eq!(sender.chain.list_paid_amounts(), [7, 100]);
}

#[tokio::test]
async fn batch_belongs_to_one_run_and_the_journal_to_one_sender() {
    let sender = Sender::start();
    let gateway = MockGateway::start(&sender.chain, Fault::DiscardedTransactions);
    let mut payer = sender.open_payer(create_pool([&gateway]), PayerConfig::default());
    let (batch_name, rows) = (get_default_batch(), build_rows(&[1]));
    let run_other_batches = async {
        wait_until(|| gateway.get_received_count() > 0).await;
        assert!(matches!(sender.pay_amounts(&[1]).await, Err(PayError::BatchRunning(_))));
        sender.pay_batch(BatchName::Explicit("other".into()), &[2]).await.unwrap();
    };
    tokio::select! {
        result = payer.pay_rows(&batch_name, &rows, drop) => panic!("{result:?}"),
        () = run_other_batches => assert_eq!(sender.chain.list_paid_amounts(), [2]),
    }
    let chain_id = *sender.chain.create_client().get_chain_id();
    let journal = Journal::open(&sender.directory.path().join("journal"), &chain_id, &get_address(1));
    assert!(matches!(journal, Err(StorageError::Mismatch { name: "sender", .. })));
}

#[tokio::test]
async fn audit_of_a_stale_block_proves_that_a_transfer_never_executed() {
    let chain = create_upgraded_chain();
    chain.append_blocks(2);
    let gateway = MockGateway::start(&chain, Fault::DiscardedTransactions);
    let sender = Sender { gateway, chain, directory: tempfile::tempdir().unwrap() };
    let mut config = PayerConfig { validity: Duration::from_secs(2), ..Default::default() };
    (config.query.max_staleness, config.subscription.max_staleness) =
        (tilbury_test_support::TEST_TIMEOUT, Duration::ZERO);
    let (mut payer, batch_name, rows) =
        (sender.open_payer(create_pool([&sender.gateway]), config), get_default_batch(), build_rows(&[1]));
    let append_late_blocks = async {
        loop {
            tokio::time::sleep(Duration::from_millis(500)).await;
            sender.chain.append_blocks(1);
        }
    };
    tokio::select! {
        results = limit_time(payer.pay_rows(&batch_name, &rows, drop)) => {
            assert_eq!(list_statuses(&results.unwrap()), [("never_executed", false)]);
        }
        () = append_late_blocks => {}
    }
}

#[tokio::test]
async fn journal_of_an_abandoned_fork_stops_the_run_until_it_is_renamed() {
    let sender = Sender::start();
    let continuing_chain = sender.chain.create_fork();
    sender.pay_amounts(&[1]).await.unwrap();
    *sender.chain.lock() = continuing_chain.lock().clone();
    let result = sender.pay_amounts(&[1]).await;
    assert!(matches!(result, Err(PayError::OtherFork(_))), "{result:?}");
    std::fs::rename(sender.directory.path().join("journal"), sender.directory.path().join("abandoned")).unwrap();
    assert_eq!(list_statuses(&sender.pay_amounts(&[1]).await.unwrap()), [("paid", false)]);
    assert_eq!(sender.chain.list_paid_amounts(), [1]);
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

    let (light_client, assets) =
        (client.get_light_client().clone(), sender.chain.lock().blocks.get_genesis().assets.clone());
    let journal = Journal::open(&sender.directory.path().join("journal"), light_client.get_chain_id(), &get_address(0));
    let pool = create_pool([&sender.gateway]);
    let mut payer = Payer::new(pool, light_client, assets, derive_account_key(0), journal.unwrap(), config);
    let result = payer.pay_rows(&get_default_batch(), &build_rows(&[1]), drop).await;
    assert!(matches!(result, Err(PayError::Client(ClientError::Unusable(_)))), "{result:?}");
    let result = payer.check_rows(&get_default_batch(), &build_rows(&[1]), drop).await;
    assert!(matches!(result, Err(PayError::Client(ClientError::Unusable(_)))), "{result:?}");
}
