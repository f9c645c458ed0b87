//! Statements from gateways that lie, withhold or prune.

use std::ops::Range;
use std::time::Duration;

use tilbury_client::statement::{
    AssetSummary, PeriodEnd, Reconciliation, Statement, StatementContext, StatementError, StatementEvent,
    StatementRequest, Turnover, fetch_statement, fetch_statement_with,
};
use tilbury_client::{ClientError, GatewayError, QueryClient, QueryConfig};
use tilbury_types::fixtures::{FEE, INITIAL_BALANCE};
use tilbury_types::{AccountProof, AccountRecord, AssetId, Receipt, ReceiptDetail, ResultCode, TransactionId};

use tilbury_test_support::limit_time;
use tilbury_test_support::mock_chain::{MockChain, build_transfer, get_address};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};

/// The transfers in each of the three blocks of [`History`]. They exceed a page.
const BLOCK_SIZE: u64 = 300;
const BLOCK_COST: u64 = BLOCK_SIZE * (1 + FEE.0);

/// A chain on which account 0 has sent three blocks of transfers of one base unit.
struct History {
    chain: MockChain,
    block_times_ms: Vec<u64>,
    /// The account's proof after each block.
    proofs: Vec<AccountProof>,
}

impl History {
    fn create() -> Self {
        Self::create_on(MockChain::new())
    }

    fn create_on(chain: MockChain) -> Self {
        let (mut block_times_ms, mut proofs) = (Vec::new(), Vec::new());
        for _ in 0..3 {
            chain.execute_transfers((0..BLOCK_SIZE).map(|_| build_transfer(1, "")));
            let state = chain.lock();
            let slot = state.blocks.get_header(state.receipts.last().unwrap().0).slot;
            block_times_ms.push(state.blocks.get_genesis().parameters.get_slot_start_ms(slot));
            proofs.push(state.prove_account(get_address(0)));
        }
        Self { chain: chain.start_blocks(), block_times_ms, proofs }
    }

    fn get_second_block_period_ms(&self) -> Option<Range<u64>> {
        Some(self.block_times_ms[1]..self.block_times_ms[2])
    }

    async fn fetch_account(&self, gateways: &[MockGateway]) -> (QueryClient, tilbury_light::VerifiedAccount) {
        let (retry_timeout, response_timeout) = (Duration::ZERO, tilbury_test_support::TEST_TIMEOUT);
        let config = QueryConfig { retry_timeout, response_timeout, max_staleness: tilbury_test_support::TEST_TIMEOUT };
        let mut client = QueryClient::new(create_pool(gateways), self.chain.create_client(), config);
        // The mock's head can be in a term that its last catch-up page did not reach.
        let account = limit_time(async {
            loop {
                if let Ok((account, _)) = client.fetch_account(&get_address(0)).await {
                    break account;
                }
            }
        })
        .await;
        (client, account)
    }

    /// Returns the statement from one gateway per fault, and the sequence numbers of its entries.
    async fn fetch_statement(
        &self,
        faults: &[Fault],
        period_ms: Option<Range<u64>>,
        earlier_proof: Option<&AccountProof>,
    ) -> Result<(Statement, Vec<u64>), StatementError> {
        let gateways: Vec<_> = faults.iter().map(|fault| MockGateway::start(&self.chain, *fault)).collect();
        let (mut client, account) = self.fetch_account(&gateways).await;
        let request = StatementRequest { account, period_ms, earlier_proof: earlier_proof.cloned() };
        let mut sequences = Vec::new();
        let record_entry = |event: StatementEvent<'_>| {
            if let StatementEvent::Entry(entry) = event {
                sequences.push(entry.receipt.outgoing_sequence);
            }
            Ok(())
        };
        Ok((limit_time(fetch_statement(&mut client, request, record_entry)).await?, sequences))
    }
}

fn build_second_block_summary(reconciliation: Reconciliation) -> AssetSummary {
    AssetSummary {
        opening_balance: Some(INITIAL_BALANCE.0 - BLOCK_COST),
        turnover: Turnover { outgoing: BLOCK_SIZE.into(), fees: (BLOCK_SIZE * FEE.0).into(), ..Turnover::default() },
        closing_balance: Some(INITIAL_BALANCE.0 - 2 * BLOCK_COST),
        current_balance: INITIAL_BALANCE.0 - 3 * BLOCK_COST,
        reconciliation,
    }
}

#[tokio::test(start_paused = true)]
async fn lying_gateway_changes_nothing_beside_an_honest_one() {
    let history = History::create();
    for fault in [Fault::ForgedAmount, Fault::SkippedReceipt, Fault::WithheldReceipts, Fault::PrunedBelow(u64::MAX)] {
        let period_ms = history.get_second_block_period_ms();
        let (statement, sequences) = history.fetch_statement(&[fault, Fault::None], period_ms, None).await.unwrap();
        assert_eq!(statement.assets[&AssetId(0)], build_second_block_summary(Reconciliation::Unchecked), "{fault:?}");
        assert_eq!((sequences, statement.missing_ranges), (Vec::from_iter(301..=600), vec![]), "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn lying_gateway_alone_yields_no_statement() {
    let history = History::create();
    let fetch_error = async |fault| history.fetch_statement(&[fault], None, None).await.unwrap_err();
    let error = fetch_error(Fault::WithheldReceipts).await;
    assert!(matches!(error, StatementError::WithheldReceipt { sequence: 1, .. }), "{error}");
    let fetch_cause = async |fault| match fetch_error(fault).await {
        StatementError::Client(ClientError::Unavailable(mut failures)) => failures.remove(0).1,
        error => panic!("{error}"),
    };
    assert!(matches!(fetch_cause(Fault::ForgedAmount).await, GatewayError::InvalidProof(_)));
    assert!(matches!(fetch_cause(Fault::SkippedReceipt).await, GatewayError::OutOfSequence { sequence: 2, .. }));
}

#[tokio::test(start_paused = true)]
async fn pruned_receipts_make_only_dependent_balances_unknown() {
    let history = History::create_on(MockChain::with_idempotency_keys());
    let complete_summary = build_second_block_summary(Reconciliation::Unchecked);
    let (opening_balance, closing_balance) = (complete_summary.opening_balance, complete_summary.closing_balance);
    for (first_retained_sequence, expected_missing, expected_balances, expected_count) in [
        (300, None, (opening_balance, closing_balance), 300),
        (301, Some(1..=300), (None, closing_balance), 300),
        (400, Some(1..=399), (None, closing_balance), 201),
        (u64::MAX, Some(1..=900), (None, None), 0),
    ] {
        let (faults, period_ms) = ([Fault::PrunedBelow(first_retained_sequence)], history.get_second_block_period_ms());
        let (statement, sequences) = history.fetch_statement(&faults, period_ms, None).await.unwrap();
        let summary = statement.assets[&AssetId(0)];
        assert_eq!(
            ((summary.opening_balance, summary.closing_balance), sequences.len()),
            (expected_balances, expected_count)
        );
        assert_eq!(summary.reconciliation == Reconciliation::Incomplete, expected_missing.is_some());
        let missing_sequences: Vec<_> = statement.missing_ranges.into_iter().map(|range| range.sequences).collect();
        assert_eq!(missing_sequences, Vec::from_iter(expected_missing));
    }
}

#[tokio::test(start_paused = true)]
async fn earlier_proof_replaces_pruned_receipts_and_checks_the_balance() {
    let history = History::create();
    let fetch_result = async |proof| {
        history.fetch_statement(&[Fault::PrunedBelow(301)], history.get_second_block_period_ms(), Some(proof)).await
    };
    let (statement, _) = fetch_result(&history.proofs[0]).await.unwrap();
    assert_eq!(statement.assets[&AssetId(0)], build_second_block_summary(Reconciliation::Reconciled));
    assert!(matches!(fetch_result(&history.proofs[2]).await, Err(StatementError::LateEarlierProof { .. })));
    let forged_proof = AccountProof { path: history.proofs[1].path.clone(), ..history.proofs[0].clone() };
    assert!(matches!(fetch_result(&forged_proof).await, Err(StatementError::InvalidEarlierProof(_))));

    let (statement, _) = history.fetch_statement(&[Fault::None], None, None).await.unwrap();
    assert_eq!(statement.assets[&AssetId(0)].reconciliation, Reconciliation::Difference(INITIAL_BALANCE.0.into()));
    let result = history.fetch_statement(&[Fault::None], Some(u64::MAX - 1..u64::MAX), None).await;
    assert!(matches!(result, Err(StatementError::FuturePeriod { .. })));
}

#[tokio::test(start_paused = true)]
async fn chained_statement_passes_on_the_pruned_receipts_that_its_earlier_proof_counts() {
    let history = History::create();
    let gateways = [MockGateway::start(&history.chain, Fault::PrunedBelow(u64::MAX))];
    let (mut client, account) = history.fetch_account(&gateways).await;
    let (first_time_ms, last_time_ms) = (history.block_times_ms[0], account.get_block().get_timestamp_ms());
    let mut fetch_period = async |period_ms| {
        let (account, earlier_proof) = (account.clone(), Some(history.proofs[2].clone()));
        let request = StatementRequest { account, period_ms: Some(period_ms), earlier_proof };
        let previous_end = Some(PeriodEnd { time_ms: first_time_ms, counters: vec![(None, 0)] });
        let context = StatementContext { previous_end, ..StatementContext::default() };
        let statement = limit_time(fetch_statement_with(&mut client, request, context, |_| Ok(()))).await.unwrap();
        (statement.missing_ranges.len(), statement.end.counters[0].1)
    };
    assert_eq!(fetch_period(first_time_ms..history.block_times_ms[1]).await, (1, 0));
    assert_eq!(fetch_period(first_time_ms..last_time_ms).await, (1, 3 * BLOCK_SIZE));
    assert_eq!(fetch_period(last_time_ms..last_time_ms).await, (0, 3 * BLOCK_SIZE));
}

#[tokio::test(start_paused = true)]
async fn period_that_has_ended_needs_a_later_proof_and_a_future_one_ends_at_the_proof() {
    let history = History::create();
    let gateways = [MockGateway::start(&history.chain, Fault::None)];
    let (mut client, account) = history.fetch_account(&gateways).await;
    let proof_time_ms = account.get_block().get_timestamp_ms();
    tokio::time::sleep(Duration::from_millis((proof_time_ms + 2).saturating_sub(tilbury_client::get_unix_time_ms())))
        .await;
    let mut fetch_period = async |end_ms| {
        let request = StatementRequest { account: account.clone(), period_ms: Some(0..end_ms), earlier_proof: None };
        fetch_statement(&mut client, request, |_| Ok(())).await.map(|statement| statement.period_ms)
    };
    assert!(matches!(fetch_period(proof_time_ms + 1).await, Err(StatementError::UnfinishedPeriod { .. })));
    assert_eq!(fetch_period(2 * proof_time_ms).await.unwrap(), 0..proof_time_ms);
}

#[tokio::test(start_paused = true)]
async fn registration_before_the_period_makes_derived_balances_unknown_before_version_4() {
    for (chain, has_reward_receipts) in [(MockChain::new(), false), (MockChain::with_idempotency_keys(), true)] {
        let (id, sender, code) = (TransactionId([9; 32]), get_address(0), ResultCode::SUCCESS);
        let registration = Receipt { id, sender, outgoing_sequence: 1, fee: FEE, code, detail: ReceiptDetail::Staking };
        let record = AccountRecord {
            balances: vec![(AssetId(0), INITIAL_BALANCE)],
            outgoing_sequence: 1,
            ..AccountRecord::default()
        };
        chain.execute_holding_change(Some(registration), None);
        chain.lock().blocks.set_account(sender, record);
        chain.append_blocks(4);
        let start_ms = chain.lock().get_finalized_time_ms();
        chain.append_blocks(8);
        let history = History { chain, block_times_ms: Vec::new(), proofs: Vec::new() };
        let (statement, _) = history.fetch_statement(&[Fault::None], Some(start_ms..u64::MAX), None).await.unwrap();
        let expected_balance = has_reward_receipts.then_some(INITIAL_BALANCE.0);
        assert_eq!(statement.assets[&AssetId(0)].opening_balance, expected_balance);
    }
}

#[tokio::test(start_paused = true)]
async fn pruned_receipt_can_be_a_registration_before_version_4() {
    let history = History::create();
    let (faults, period_ms) = ([Fault::PrunedBelow(300)], history.get_second_block_period_ms());
    let summary = history.fetch_statement(&faults, period_ms, None).await.unwrap().0.assets[&AssetId(0)];
    assert_eq!((summary.opening_balance, summary.closing_balance), (None, None));
}
