//! Whole payers, with their look-ups, packer, tracker and row builder, against gateways whose faults follow a seed.
//!
//! Commands and services run the same orders at the same time, in virtual time, and are killed. The seed fixes the faults
//! and the orders, but not the payers' own jitter.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tilbury_api::ErrorCode;
use tilbury_client::get_unix_time_ms;
use tilbury_payer::{BatchName, BatchOptions, OrderId, OrderOptions, Payer, PayerConfig, PayerSetup, Row};
use tilbury_test_support::mock_chain::{MockChain, build_transfer};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_types::fixtures::derive_account_key;
use tilbury_types::{Leg, ResultCode, TransactionId};
use tokio::time::{sleep, timeout};

const SEED_COUNT: u64 = 24;
const ROUND_COUNT: usize = 3;
const PAYOUT_COUNT: u64 = 4;
const FILE_AMOUNTS: [u64; 3] = [101, 102, 103];
const FAULTS: [Fault; 9] = [
    Fault::None,
    Fault::Unavailable,
    Fault::Hung,
    Fault::Silent,
    Fault::WithheldReceipts,
    Fault::ForgedAmount,
    Fault::DiscardedTransactions,
    Fault::RefusedTransactions(ErrorCode::KeyUsed),
    Fault::RefusedTransactions(ErrorCode::Overloaded),
];

/// The amount, which identifies a row, and the receipt with which a run has reported it as paid.
type PaidRow = (u64, TransactionId);

struct Fixture {
    chain: MockChain,
    gateways: [MockGateway; 2],
    start_time_ms: u64,
}

impl Fixture {
    fn derive_id(&self, index: u64) -> String {
        OrderId::generate(self.start_time_ms, &[index as u8; 10]).as_str().into()
    }

    /// Passes a new payer to `use_payer`, and kills it after `lifetime`.
    async fn run_payer(
        &self,
        config: PayerConfig,
        lifetime: Duration,
        use_payer: impl AsyncFnOnce(&Payer) -> Vec<PaidRow>,
    ) -> Vec<PaidRow> {
        let setup = PayerSetup::new(self.chain.lock().blocks.get_genesis(), derive_account_key(0).into(), None, config);
        let run = async {
            let (payer, driver) =
                Payer::connect(create_pool(&self.gateways), self.chain.create_client(), setup).await.ok()?;
            tokio::select! {
                error = driver => panic!("{error}"),
                rows = use_payer(&payer) => Some(rows),
            }
        };
        timeout(lifetime, run).await.ok().flatten().unwrap_or_default()
    }

    async fn run_service(&self, lifetime: Duration) -> Vec<PaidRow> {
        let pay_all = async |payer: &Payer| {
            let pay_order = async |amount: u64| {
                let leg = Leg::Transfer(build_transfer(amount, "payout"));
                let receipt =
                    payer.execute_order(&self.derive_id(amount), leg, OrderOptions::default()).await.ok()?.receipt;
                assert_eq!(receipt.code, ResultCode::SUCCESS);
                Some((amount, receipt.id))
            };
            // Each order arrives twice, as from a back end that retries early.
            join_all((1..=PAYOUT_COUNT).chain(1..=PAYOUT_COUNT).map(pay_order)).await.into_iter().flatten().collect()
        };
        self.run_payer(PayerConfig { validity: Duration::from_secs(8), ..PayerConfig::default() }, lifetime, pay_all)
            .await
    }

    async fn run_command(&self, lifetime: Duration, amounts: [u64; 3]) -> Vec<PaidRow> {
        let pay_file = async |payer: &Payer| {
            let rows = amounts.map(|amount| Row::from(Leg::Transfer(build_transfer(amount, "row"))));
            let report =
                payer.execute_rows(&BatchName::Explicit(self.derive_id(0)), &rows, BatchOptions::default()).await;
            assert!(report.results.iter().all(|result| result.outcome.is_none() || result.is_paid()), "{report:?}");
            amounts
                .into_iter()
                .zip(report.results)
                .filter(|(_, it)| it.is_paid())
                .map(|(amount, it)| (amount, it.id.unwrap()))
                .collect()
        };
        let config = PayerConfig {
            validity: Duration::from_secs(8),
            timeout: Some(Duration::from_secs(20)),
            ..PayerConfig::default()
        };
        self.run_payer(config, lifetime, pay_file).await
    }

    async fn change_faults(&self, random: &mut StdRng) -> ! {
        loop {
            let gateway = self.gateways.choose(random).unwrap();
            gateway.set_fault(*FAULTS.choose(random).unwrap());
            gateway.set_lag(if random.random_bool(0.2) { 3 } else { 0 });
            sleep(Duration::from_millis(random.random_range(10..2000))).await;
        }
    }
}

/// The mock chain executes each key once, as the ledger does.
async fn check_seed(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let chain = MockChain::with_idempotency_keys().start_blocks();
    let gateways = [(); 2].map(|()| MockGateway::start(&chain, Fault::None));
    let fixture = Fixture { chain, gateways, start_time_ms: get_unix_time_ms() };
    let mut reported_rows = BTreeSet::new();
    for _ in 0..ROUND_COUNT {
        let lifetimes = [(); 4].map(|()| Duration::from_millis(*[40, 300, 3000, 12_000].choose(&mut random).unwrap()));
        let mut sorted_amounts = FILE_AMOUNTS;
        sorted_amounts.shuffle(&mut random);
        let runs = async {
            tokio::join!(
                fixture.run_service(lifetimes[0]),
                fixture.run_service(lifetimes[1]),
                fixture.run_command(lifetimes[2], FILE_AMOUNTS),
                fixture.run_command(lifetimes[3], sorted_amounts)
            )
        };
        tokio::select! {
            rows = runs => reported_rows.extend([rows.0, rows.1, rows.2, rows.3].concat()),
            never = fixture.change_faults(&mut random) => never,
        }
    }
    for gateway in &fixture.gateways {
        gateway.set_fault(Fault::None);
        gateway.set_lag(0);
    }
    let lifetime = Duration::from_secs(60);
    let final_rows = BTreeSet::from_iter(
        [fixture.run_service(lifetime).await, fixture.run_command(lifetime, FILE_AMOUNTS).await].concat(),
    );
    let expected_amounts = Vec::from_iter((1..=PAYOUT_COUNT).chain(FILE_AMOUNTS));
    assert_eq!(fixture.chain.list_paid_amounts(), expected_amounts, "seed {seed}");
    let state = fixture.chain.lock();
    let chain_rows =
        state.receipts.iter().filter_map(|(.., receipt)| Some((receipt.get_payment()?.0.amount.0, receipt.id)));
    assert_eq!(final_rows, chain_rows.collect(), "seed {seed}");
    assert!(reported_rows.is_subset(&final_rows), "seed {seed}: {reported_rows:?}");
}

#[tokio::test(start_paused = true)]
async fn each_row_is_paid_once_and_reported_with_its_receipt() {
    for seed in 0..SEED_COUNT {
        check_seed(seed).await;
    }
}
