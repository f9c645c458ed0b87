//! A signer that takes longer than its transaction is valid.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tilbury_client::get_unix_time_ms;
use tilbury_payer::{OrderId, OrderOptions, Payer, PayerConfig, PayerSetup, SignFunction, Signer};
use tilbury_test_support::limit_time;
use tilbury_test_support::mock_chain::{MockChain, build_transfer};
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};
use tilbury_types::fixtures::derive_account_key;
use tilbury_types::{Authorization, Leg, ResultCode};

const VALIDITY: Duration = Duration::from_secs(2);

#[tokio::test]
async fn transaction_that_expires_at_its_signer_is_signed_again_and_pays_once() {
    // A command signs in the order's own run, and a service in the task of the shared transaction.
    for timeout in [Some(tilbury_test_support::TEST_TIMEOUT), None] {
        let chain = MockChain::with_idempotency_keys().start_blocks();
        let gateway = MockGateway::start(&chain, Fault::None);
        let signature_count = Arc::new(AtomicUsize::new(0));
        let (shared_chain, shared_count) = (chain.clone(), signature_count.clone());
        let sign_id: SignFunction = Box::new(move |id| {
            let expiry_ms = get_unix_time_ms() + VALIDITY.as_millis() as u64;
            let is_first = shared_count.fetch_add(1, Ordering::Relaxed) == 0;
            while is_first && shared_chain.lock().get_finalized_time_ms() <= expiry_ms {
                std::thread::sleep(Duration::from_millis(10));
            }
            Ok(Authorization::Ed25519(derive_account_key(0).sign(&id.to_message())))
        });
        let signer = Signer::External { account: derive_account_key(0).get_address(), sign_id };
        let config = PayerConfig { validity: VALIDITY, timeout, ..PayerConfig::default() };
        let setup = PayerSetup::new(chain.lock().blocks.get_genesis(), signer, None, config);
        let (payer, driver) = Payer::connect(create_pool([&gateway]), chain.create_client(), setup).await.unwrap();
        let id = OrderId::generate(get_unix_time_ms(), &[0; 10]);
        let order = payer.execute_order(id.as_str(), Leg::Transfer(build_transfer(5, "a")), OrderOptions::default());
        let receipt = tokio::select! {
            error = driver => panic!("{error}"),
            result = limit_time(order) => result.unwrap().receipt,
        };
        assert_eq!((receipt.code, chain.list_paid_amounts()), (ResultCode::SUCCESS, vec![5]));
        assert!(signature_count.load(Ordering::Relaxed) > 1);
    }
}
