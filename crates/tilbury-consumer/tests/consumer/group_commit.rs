//! Exactly-once processing when the payments of several events share one commit.

use std::path::{Path, PathBuf};

use tempfile::TempDir;
use tilbury_api::ServerMessage;
use tilbury_client::{ClientError, EventKind, GatewayError};
use tilbury_consumer::rusqlite::{self, Connection};
use tilbury_consumer::{
    Bridge, Consumer, ConsumerError, Outcome, Payment, PaymentHandler, PaymentRecord, StorageError, Terminal,
    read_light_client, read_payment_records,
};
use tilbury_light::VerifyError;
use tilbury_types::Transfer;

use crate::consumer::{build_invoice, build_payout, list_outcomes, open_consumer, process_until_audit};
use tilbury_test_support::limit_time;
use tilbury_test_support::mock_chain::{MockChain, build_transfer};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};

/// Each block causes one event.
const BLOCK_COUNT: u64 = 3;
const BLOCK_PAYMENT_COUNT: u64 = 2;
const PAYMENT_COUNT: u64 = BLOCK_COUNT * BLOCK_PAYMENT_COUNT;

/// A handler with payments whose effects show a repeated or skipped sequence number.
trait TestHandler: PaymentHandler + Default {
    /// The outcome of each payment, as [`list_outcomes`] names it.
    const OUTCOME: &str;

    fn build_payment(sequence: u64) -> Transfer;

    /// Fills the handler's tables in the new database at `path`.
    fn initialize_tables(_path: &Path) {}

    /// Asserts that the handler's tables hold the effect of each of the first `payment_count` payments once.
    fn assert_effects(path: &Path, payment_count: u64);
}

impl TestHandler for Bridge {
    const OUTCOME: &str = "fulfilled";

    fn build_payment(sequence: u64) -> Transfer {
        build_payout(1 << (sequence - 1), b"A")
    }

    fn assert_effects(path: &Path, payment_count: u64) {
        let total_amount: u64 = Bridge::read_balances(path).unwrap().iter().map(|balance| balance.amount.0).sum();
        assert_eq!(total_amount, (1 << payment_count) - 1);
    }
}

impl TestHandler for Terminal {
    const OUTCOME: &str = "recorded";

    fn build_payment(sequence: u64) -> Transfer {
        build_transfer(100, &sequence.to_string())
    }

    fn initialize_tables(path: &Path) {
        let invoices: Vec<_> = (1..=PAYMENT_COUNT).map(|sequence| build_invoice(&sequence.to_string(), 100)).collect();
        Terminal::add_unpaid_invoices(path, &invoices).unwrap();
    }

    fn assert_effects(path: &Path, payment_count: u64) {
        let database = Connection::open(path).unwrap();
        let query = "SELECT payment_sequence FROM invoices WHERE payment_sequence IS NOT NULL ORDER BY reference";
        let mut statement = database.prepare(query).unwrap();
        let sequences: Vec<u64> = statement.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect();
        assert_eq!(sequences, Vec::from_iter(1..=payment_count));
    }
}

/// Calls `hook` with the sequence number after `H` has applied a payment, inside the open transaction.
struct HookedHandler<H, F> {
    handler: H,
    hook: F,
}

impl<H: PaymentHandler, F: Fn(u64) -> rusqlite::Result<()>> PaymentHandler for HookedHandler<H, F> {
    const ROLE: &str = H::ROLE;
    const SCHEMA: &str = H::SCHEMA;
    const NEEDS_ASSIGNMENT: bool = H::NEEDS_ASSIGNMENT;

    fn handle_payment(&self, database: &Connection, payment: &Payment) -> rusqlite::Result<Outcome> {
        let outcome = self.handler.handle_payment(database, payment)?;
        (self.hook)(payment.sequence).map(|()| outcome)
    }
}

/// A chain with [`PAYMENT_COUNT`] final payments, and its gateway.
struct Fixture {
    chain: MockChain,
    /// A chain that has other blocks at the heights of the payments.
    fork: MockChain,
    gateway: MockGateway,
    directory: TempDir,
}

impl Fixture {
    fn create<H: TestHandler>() -> Self {
        let chain = MockChain::new();
        let fork = chain.create_fork();
        for block_index in 0..BLOCK_COUNT {
            let sequences = (1..=BLOCK_PAYMENT_COUNT).map(|offset| block_index * BLOCK_PAYMENT_COUNT + offset);
            chain.execute_transfers(sequences.map(H::build_payment));
            fork.execute_transfers([]);
        }
        let gateway = MockGateway::start(&chain, Fault::None);
        Self { chain, fork, gateway, directory: tempfile::tempdir().unwrap() }
    }

    /// Creates the database `name` for `H`, and returns its path.
    fn create_database<H: TestHandler>(&self, name: &str) -> PathBuf {
        let path = self.directory.path().join(name);
        drop(self.open_consumer(&path, H::default()));
        H::initialize_tables(&path);
        path
    }

    fn open_consumer<H: PaymentHandler>(&self, path: &Path, handler: H) -> Consumer<H> {
        open_consumer(path, &self.chain, create_pool([&self.gateway]), handler)
    }

    /// Opens a consumer that receives all payments in one group.
    fn open_grouping_consumer<H: PaymentHandler>(&self, path: &Path, handler: H) -> Consumer<H> {
        self.gateway.coalesce_next_backlog(|_| {});
        self.open_consumer(path, handler)
    }

    /// Asserts that the database at `path` is empty, and that a restarted consumer then applies each payment once.
    async fn assert_rollback_and_recovery<H: TestHandler>(&self, path: &Path) {
        assert_stored_payments::<H>(path, 0);
        let records = process_until_audit(&mut self.open_consumer(path, H::default())).await.unwrap();
        assert_eq!(records, assert_stored_payments::<H>(path, PAYMENT_COUNT));
    }
}

/// Asserts that the database at `path` holds exactly the first `payment_count` payments, and returns their records.
#[track_caller]
fn assert_stored_payments<H: TestHandler>(path: &Path, payment_count: u64) -> Vec<PaymentRecord> {
    let records = read_payment_records::<H>(path, 1, u32::MAX).unwrap();
    assert_eq!(list_outcomes(&records), Vec::from_iter((1..=payment_count).map(|sequence| (sequence, H::OUTCOME))));
    H::assert_effects(path, payment_count);
    let database = Connection::open(path).unwrap();
    assert_eq!(database.query_row("SELECT next_sequence FROM consumer", [], |row| row.get(0)), Ok(payment_count + 1));
    records
}

/// Returns the last event and the records of the first commit that has payments.
async fn process_first_group<H: PaymentHandler>(
    consumer: &mut Consumer<H>,
) -> Result<(EventKind, Vec<PaymentRecord>), ConsumerError> {
    limit_time(async {
        loop {
            let (event, records) = consumer.process_event().await?;
            if !records.is_empty() {
                return Ok((event.kind, records));
            }
        }
    })
    .await
}

/// Returns the index of the last block's payments in `messages`.
fn find_last_payment_index(messages: &[ServerMessage]) -> usize {
    messages.iter().rposition(|message| matches!(message, ServerMessage::Payment(_))).unwrap()
}

async fn check_handler_errors<H: TestHandler>() {
    let fixture = Fixture::create::<H>();
    for failing_sequence in 1..=PAYMENT_COUNT {
        let path = fixture.create_database::<H>(&format!("{failing_sequence}.db"));
        let hook = |sequence| if sequence == failing_sequence { Err(rusqlite::Error::InvalidQuery) } else { Ok(()) };
        let mut consumer = fixture.open_grouping_consumer(&path, HookedHandler { handler: H::default(), hook });
        let result = process_first_group(&mut consumer).await;
        assert!(matches!(result, Err(ConsumerError::Storage(StorageError::Database(_)))), "{result:?}");
        // A caller that ignores the error must not move the stored counter past the group.
        let result = process_until_audit(&mut consumer).await;
        assert!(matches!(result, Err(ConsumerError::Storage(StorageError::Corrupt(_)))), "{result:?}");
        drop(consumer);
        fixture.assert_rollback_and_recovery::<H>(&path).await;
    }
}

#[tokio::test]
async fn handler_error_at_any_payment_rolls_back_the_whole_group() {
    check_handler_errors::<Bridge>().await;
    check_handler_errors::<Terminal>().await;
}

async fn check_state_write_errors<H: TestHandler>() {
    let fixture = Fixture::create::<H>();
    for column in ["next_sequence", "light_client"] {
        let path = fixture.create_database::<H>(&format!("{column}.db"));
        let database = Connection::open(&path).unwrap();
        let create_trigger = format!(
            "CREATE TRIGGER fail_update BEFORE UPDATE OF {column} ON consumer WHEN EXISTS (SELECT * FROM payments)
             BEGIN SELECT RAISE(ABORT, 'injected error'); END"
        );
        database.execute_batch(&create_trigger).unwrap();
        let result = process_first_group(&mut fixture.open_grouping_consumer(&path, H::default())).await;
        assert!(matches!(result, Err(ConsumerError::Storage(StorageError::Database(_)))), "{result:?}");
        database.execute_batch("DROP TRIGGER fail_update").unwrap();
        fixture.assert_rollback_and_recovery::<H>(&path).await;
    }
}

#[tokio::test]
async fn failed_write_of_the_counter_or_the_light_client_rolls_back_the_whole_group() {
    check_state_write_errors::<Bridge>().await;
    check_state_write_errors::<Terminal>().await;
}

/// Copies the file of the open database at `path`, which must be complete by itself.
fn copy_database(path: &Path, copy_path: &Path) {
    std::fs::copy(path, copy_path).unwrap();
}

async fn check_crashes<H: TestHandler>() {
    let fixture = Fixture::create::<H>();
    let path = fixture.create_database::<H>("original.db");
    let get_copy_path = |sequence| path.with_file_name(format!("{sequence}.db"));
    let hook = |sequence| {
        copy_database(&path, &get_copy_path(sequence));
        Ok(())
    };
    let mut consumer = fixture.open_grouping_consumer(&path, HookedHandler { handler: H::default(), hook });
    let (_, records) = process_first_group(&mut consumer).await.unwrap();
    let committed_path = path.with_file_name("committed.db");
    copy_database(&path, &committed_path);

    for sequence in 1..=PAYMENT_COUNT {
        fixture.assert_rollback_and_recovery::<H>(&get_copy_path(sequence)).await;
    }
    assert_eq!(read_light_client(&committed_path).unwrap(), *consumer.get_subscription().get_light_client());
    assert_eq!(process_until_audit(&mut fixture.open_consumer(&committed_path, H::default())).await.unwrap(), []);
    assert_eq!(records, assert_stored_payments::<H>(&committed_path, PAYMENT_COUNT));
}

#[tokio::test]
async fn crash_within_a_group_stores_none_of_it_and_crash_after_it_repeats_none() {
    check_crashes::<Bridge>().await;
    check_crashes::<Terminal>().await;
}

async fn check_repeated_receipts<H: TestHandler>() {
    let fixture = Fixture::create::<H>();
    let path = fixture.create_database::<H>("consumer.db");
    fixture.gateway.coalesce_next_backlog(|messages| {
        let index = find_last_payment_index(messages);
        messages.insert(index, messages[index - 1].clone());
    });
    let mut consumer = fixture.open_consumer(&path, H::default());
    let (last_event, mut records) = process_first_group(&mut consumer).await.unwrap();
    let expected_error = GatewayError::OutOfSequence { sequence: 3, expected_sequence: 5 };
    assert_eq!(last_event, EventKind::Disconnected(expected_error));
    assert_eq!(records, assert_stored_payments::<H>(&path, PAYMENT_COUNT - BLOCK_PAYMENT_COUNT));
    records.extend(process_until_audit(&mut consumer).await.unwrap());
    assert_eq!(records, assert_stored_payments::<H>(&path, PAYMENT_COUNT));
}

#[tokio::test]
async fn gateway_failure_within_a_group_commits_the_earlier_payments_once() {
    check_repeated_receipts::<Bridge>().await;
    check_repeated_receipts::<Terminal>().await;
}

async fn check_conflict<H: TestHandler>() {
    let fixture = Fixture::create::<H>();
    let path = fixture.create_database::<H>("consumer.db");
    let finalized_height = fixture.chain.lock().get_finalized_height();
    let conflicting_proof = ServerMessage::Finality(fixture.fork.lock().prove_block(finalized_height));
    let insert_proof = |messages: &mut Vec<_>| messages.insert(find_last_payment_index(messages), conflicting_proof);
    fixture.gateway.coalesce_next_backlog(insert_proof);
    let mut consumer = fixture.open_consumer(&path, H::default());
    let result = process_first_group(&mut consumer).await;
    assert!(read_light_client(&path).unwrap().get_conflict().is_some());
    assert!(
        matches!(result, Err(ConsumerError::Client(ClientError::Unusable(VerifyError::ConflictDetected { .. })))),
        "{result:?}"
    );
    assert_stored_payments::<H>(&path, 0);
}

#[tokio::test]
async fn conflict_within_a_group_stores_the_conflict_and_no_payment() {
    check_conflict::<Bridge>().await;
    check_conflict::<Terminal>().await;
}
