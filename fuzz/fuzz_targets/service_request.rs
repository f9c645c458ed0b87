//! Input: the index of a route of `tilbury serve`, its path parameter, a line feed, and a body in which `DEADLINE` stands for a
//! valid time. The gateway discards every transaction, so no order executes. A panic in the service's tasks ends the process too.

#![no_main]

use std::num::NonZeroU32;
use std::sync::LazyLock;
use std::time::Duration;

use reqwest::{Client, Method};
use serde_json::Value;
use tilbury_fuzz::select_item;
use tilbury_payer::{Payer, PayerConfig, PayerSetup};
use tilbury_service::{ServiceConfig, serve_requests};
use tilbury_test_support::mock_chain::MockChain;
use tilbury_test_support::mock_gateway::{Fault, MockGateway};
use tilbury_types::fixtures::derive_account_key;
use tokio::runtime::Runtime;

const TOKEN: &str = "token";
const ROUTES: [(Method, &str); 13] = [
    (Method::PUT, "payouts/{}"),
    (Method::PUT, "payouts/{}/cancellation"),
    (Method::POST, "quotes"),
    (Method::POST, "quote-reviews"),
    (Method::PUT, "exchanges/{}"),
    (Method::PUT, "authorizations/{}"),
    (Method::PUT, "holds/{}/capture"),
    (Method::PUT, "receipts/{}/refunds/1"),
    (Method::POST, "feed"),
    (Method::GET, "payouts/{}"),
    (Method::GET, "holds/{}"),
    (Method::GET, "receipts/{}"),
    (Method::GET, "accounts/{}"),
];

/// The runtime, a client, the service's URL and its gateway.
static SERVICE: LazyLock<(Runtime, Client, String, MockGateway)> = LazyLock::new(|| {
    let (chain, runtime) = (MockChain::with_idempotency_keys().start_blocks(), Runtime::new().unwrap());
    let gateway = MockGateway::start(&chain, Fault::DiscardedTransactions);
    let address = runtime.block_on(async {
        let pool = tilbury_client::GatewayPool::without_proxy([gateway.get_url()]).unwrap();
        let signer = derive_account_key(0).into();
        let setup = PayerSetup::new(chain.lock().blocks.get_genesis(), signer, None, PayerConfig::default());
        let connection = Payer::connect(pool, chain.create_client(), setup);
        let (client, driver) = connection.await.unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, timeout) = (listener.local_addr().unwrap(), Duration::from_millis(5));
        let config = ServiceConfig {
            token: TOKEN.into(),
            read_only_token: None,
            max_request_rate: NonZeroU32::MAX,
            max_pending_count: 100,
            timeout,
        };
        tokio::spawn(driver);
        tokio::spawn(serve_requests(listener, client, config, Default::default()));
        address
    });
    (runtime, Client::builder().no_proxy().build().unwrap(), format!("http://{address}/v1"), gateway)
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some(((method, route), input)) = select_item(&ROUTES, input) else { return };
    let Some(index) = input.iter().position(|byte| *byte == b'\n') else { return };
    let parameter = String::from_iter(input[..index].iter().map(|byte| format!("%{byte:02x}")));
    let deadline = jiff::Timestamp::now() + Duration::from_secs(3600);
    let body = String::from_utf8_lossy(&input[index + 1..]).replace("DEADLINE", &deadline.to_string());
    let (runtime, client, url, _) = &*SERVICE;
    let request = client.request(method.clone(), format!("{url}/{}", route.replace("{}", &parameter)));
    runtime.block_on(async {
        let response = request.bearer_auth(TOKEN).body(body).send().await.unwrap();
        if response.status().is_success() {
            return assert_ne!(*method, Method::PUT, "an order has an outcome without a receipt");
        }
        let error: Value = serde_json::from_slice(&response.bytes().await.unwrap()).unwrap();
        assert!(error["code"].is_string() && error["error"].is_string(), "{error}");
    });
});
