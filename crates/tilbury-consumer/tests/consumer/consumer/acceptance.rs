//! The search for refunds that an acceptance and the totals make in place of the terminal.

use std::path::PathBuf;
use std::time::Duration;

use tempfile::TempDir;
use tilbury_client::SubscriptionConfig;
use tilbury_client::internal::SIMULATED_TIMES_MS;
use tilbury_consumer::{
    Checkout, Consumer, ConsumerDatabase, ConsumerSetup, InvoiceError, InvoiceState, PaymentFilter, StorageError,
    Terminal, read_light_client,
};
use tilbury_types::{Reference, ShortBytes, Transfer};

use super::{build_invoice, build_setup, process_until_audit};
use tilbury_test_support::TEST_TIMEOUT;
use tilbury_test_support::mock_chain::{ChainState, MockChain, build_transfer, get_address};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};

/// A till with an open invoice and a parked payment. Each gateway serves its own copy of `chain`.
struct Till {
    chain: MockChain,
    served_chains: Vec<MockChain>,
    _gateways: Vec<MockGateway>,
    terminal: Option<Consumer<Terminal>>,
    checkout: Checkout,
    reference: ShortBytes,
    refund: Transfer,
    path: PathBuf,
    _directory: TempDir,
}

impl Till {
    async fn create(gateway_count: usize) -> Self {
        let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
        let (path, invoice) = (directory.path().join("till.db"), build_invoice("A", 5));
        // Only account 0 has funds, so it is both the payer and the till.
        let transfer = Transfer { recipient: get_address(0), ..build_transfer(5, "mistyped") };
        chain.execute_transfers([transfer.clone()]);
        let served_chains: Vec<_> = (0..gateway_count).map(|_| chain.create_fork()).collect();
        let gateways: Vec<_> = served_chains.iter().map(|chain| MockGateway::start(chain, Fault::None)).collect();
        let setup = ConsumerSetup { address: get_address(0), ..build_setup(&chain) };
        let database = ConsumerDatabase::open_or_create::<Terminal>(&path, &setup).unwrap();
        let config = SubscriptionConfig { max_staleness: TEST_TIMEOUT, ..Default::default() };
        let mut terminal = Consumer::new(database, Terminal::default(), create_pool(&gateways), config).unwrap();
        let payment_id = process_until_audit(&mut terminal).await.unwrap()[0].payment.id;
        let checkout = Checkout::open(&path).unwrap();
        checkout.open_invoice(&invoice, None).unwrap();
        let (refund, reference) =
            (Transfer { reference: Reference::Refund(payment_id), ..transfer }, invoice.reference);
        Self {
            chain,
            served_chains,
            _gateways: gateways,
            terminal: Some(terminal),
            checkout,
            reference,
            refund,
            path,
            _directory: directory,
        }
    }

    /// Appends blocks that are `slot_count` slots apart, and returns the state after each.
    fn record_states(&self, slot_count: u64) -> Vec<ChainState> {
        let append_block = |_| {
            self.chain.lock().blocks.append_edited_block(Vec::new(), |header| header.slot.0 += slot_count);
            self.chain.lock().clone()
        };
        (0..10).map(append_block).collect()
    }

    /// Makes the gateway `index` serve one of `states` after another, for 100 s.
    fn serve_states(&self, index: usize, states: Vec<ChainState>) {
        let served_chain = self.served_chains[index].clone();
        *served_chain.lock() = states[0].clone();
        std::thread::spawn(move || {
            for (index, state) in states.into_iter().enumerate() {
                *served_chain.lock() = state;
                std::thread::sleep(Duration::from_millis(100 << index));
            }
        });
    }

    /// Makes the gateway `index` serve the present chain, with a block in every slot.
    fn serve_current_chain(&self, index: usize) {
        *self.served_chains[index].lock() = self.chain.lock().clone();
        self.served_chains[index].clone().start_blocks();
    }

    fn refund_payment(&self) {
        self.chain.execute_transfers([self.refund.clone()]);
        assert_eq!(self.chain.list_paid_amounts(), [5, 5]);
    }

    async fn stop_and_accept(&mut self) -> Option<InvoiceError> {
        self.terminal = None;
        get_error(self.checkout.audit_and_accept_payments(&self.reference, &[1]).await)
    }
}

fn get_error(result: Result<InvoiceState, StorageError>) -> Option<InvoiceError> {
    result.err().map(|error| if let StorageError::Invoice(error) = error { error } else { panic!("{error}") })
}

#[tokio::test]
async fn stopped_till_accepts_no_proof_of_a_block_that_precedes_the_call() {
    let mut till = Till::create(1).await;
    let earlier_states = till.record_states(0);
    till.refund_payment();
    till.serve_states(0, earlier_states);
    assert_eq!(till.stop_and_accept().await, Some(InvoiceError::NoCurrentAudit(1)));
}

#[tokio::test]
async fn clock_of_a_lagging_gateway_shows_a_stopped_till_that_its_own_is_behind() {
    let mut till = Till::create(1).await;
    let earlier_states = till.record_states(0);
    till.refund_payment();
    till.serve_states(0, earlier_states);
    let database = tilbury_consumer::rusqlite::Connection::open(&till.path).unwrap();
    database.execute("UPDATE consumer SET audit_block_time_ms = 0, audit_local_time_ms = 0", []).unwrap();
    SIMULATED_TIMES_MS.set(Some((tilbury_client::get_unix_time_ms() - 30_000, 0)));
    let error = till.stop_and_accept().await;
    SIMULATED_TIMES_MS.set(None);
    assert_eq!(error, Some(InvoiceError::NoCurrentAudit(1)));
}

#[tokio::test]
async fn acceptance_at_a_running_till_waits_for_the_time_of_its_gateways() {
    let mut till = Till::create(1).await;
    let database = tilbury_consumer::rusqlite::Connection::open(&till.path).unwrap();
    database.execute_batch("UPDATE clock_error SET error_ms = -30000; DELETE FROM refund_gaps").unwrap();
    let mut acceptance = std::pin::pin!(till.checkout.audit_and_accept_payments(&till.reference, &[1]));
    for (lead_ms, is_ready) in [(0, false), (30_000, true)] {
        let poll_acceptance = |context: &mut std::task::Context| {
            database
                .execute("UPDATE consumer SET audit_block_time_ms = requested_audit_time_ms + ?", [lead_ms])
                .unwrap();
            acceptance.as_mut().poll(context)
        };
        let timeout = if is_ready { TEST_TIMEOUT } else { std::time::Duration::from_millis(500) };
        let result = tokio::time::timeout(timeout, std::future::poll_fn(poll_acceptance)).await;
        assert_eq!(result.map(|state| state.unwrap().status.is_outcome()).ok(), is_ready.then_some(true));
    }
}

#[tokio::test]
async fn second_gateway_shows_a_refund_to_a_stopped_till_whose_clock_is_behind() {
    for is_refunded in [true, false] {
        let mut till = Till::create(2).await;
        // The chain is now 30 s ahead of the clock.
        till.record_states(120);
        let earlier_states = till.record_states(0);
        if is_refunded {
            till.refund_payment();
        }
        till.serve_states(0, earlier_states);
        till.serve_current_chain(1);
        assert_eq!(till.stop_and_accept().await, is_refunded.then_some(InvoiceError::Unacceptable(1)));
    }
}

#[tokio::test]
async fn stopped_till_freezes_if_the_refund_is_on_a_shorter_fork() {
    let mut till = Till::create(2).await;
    till.served_chains[1].execute_transfers([till.refund.clone()]);
    till.chain.append_blocks(10);
    till.serve_current_chain(0);
    assert_eq!(till.stop_and_accept().await, Some(InvoiceError::Frozen));
    assert!(read_light_client(&till.path).unwrap().get_conflict().is_some());
}

#[tokio::test]
async fn blocking_acceptance_on_the_thread_of_the_terminal_finds_a_recent_refund() {
    for is_refunded in [true, false] {
        let till = Till::create(1).await;
        if is_refunded {
            till.refund_payment();
        }
        till.serve_current_chain(0);
        let error = get_error(till.checkout.accept_payments(&till.reference, &[1]));
        assert_eq!(error, is_refunded.then_some(InvoiceError::Unacceptable(1)));
    }
}

#[tokio::test]
async fn totals_count_refunds_across_pages_and_report_an_incomplete_search() {
    let (chain, directory) = (MockChain::start(), tempfile::tempdir().unwrap());
    let (path, gateway) = (directory.path().join("till.db"), MockGateway::start(&chain, Fault::None));
    let setup = ConsumerSetup { address: get_address(0), ..build_setup(&chain) };
    let database = ConsumerDatabase::open_or_create::<Terminal>(&path, &setup).unwrap();
    let config = SubscriptionConfig { max_staleness: TEST_TIMEOUT, ..Default::default() };
    let mut terminal = Consumer::new(database, Terminal::default(), create_pool([&gateway]), config).unwrap();
    let sales = ["A", "B"].map(|reference| {
        let request = Checkout::open(&path).unwrap().open_invoice(&build_invoice(reference, 5), None).unwrap();
        Transfer {
            recipient: get_address(0),
            reference: Reference::Invoice(request.reference),
            ..build_transfer(5, "")
        }
    });
    chain.execute_transfers(vec![build_transfer(1, ""); 2]);
    chain.execute_transfers(sales);
    let records = process_until_audit(&mut terminal).await.unwrap();
    let build_refund = |sale_index: usize, recipient_index, amount| Transfer {
        recipient: get_address(recipient_index),
        reference: Reference::Refund(records[sale_index].payment.id),
        ..build_transfer(amount, "")
    };
    chain.execute_transfers([build_refund(0, 1, 4), build_refund(0, 0, 1)]);
    let fetch_totals = async || {
        let (mut all_totals, failure_cause) = PaymentFilter::default().fetch_totals::<Terminal>(&path).await.unwrap();
        let totals = all_totals.pop_first().unwrap().1;
        assert_eq!(totals.fulfilled.amount.0, 10);
        (totals.refunded.amount.0, failure_cause.is_none())
    };
    gateway.set_fault(Fault::PrunedBelow(2));
    assert_eq!(fetch_totals().await, (1, true));

    gateway.set_fault(Fault::None);
    chain.execute_transfers(std::iter::repeat_n(build_transfer(1, ""), 255).chain([build_refund(1, 0, 2)]));
    assert_eq!(fetch_totals().await, (3, true));
    gateway.set_fault(Fault::PrunedBelow(10));
    assert_eq!(fetch_totals().await, (2, false));
    drop(gateway);
    assert_eq!(fetch_totals().await, (0, false));
}

#[tokio::test]
async fn acceptance_ignores_the_outgoing_receipts_after_its_audit() {
    let mut till = Till::create(1).await;
    let database = tilbury_consumer::rusqlite::Connection::open(&till.path).unwrap();
    // The terminal has audited the account, and examined each outgoing receipt but the newest.
    let script = "UPDATE consumer SET audit_block_time_ms = requested_audit_time_ms, next_outgoing_sequence = next_outgoing_sequence + 1;
        DELETE FROM refund_gaps;
        INSERT INTO refund_gaps SELECT next_outgoing_sequence - 1, next_outgoing_sequence - 1, 1 << 40 FROM consumer";
    let mut acceptance = std::pin::pin!(till.checkout.audit_and_accept_payments(&till.reference, &[1]));
    let poll_acceptance = |context: &mut std::task::Context| {
        database.execute_batch(script).unwrap();
        acceptance.as_mut().poll(context)
    };
    assert!(std::future::poll_fn(poll_acceptance).await.unwrap().status.is_outcome());
}
