//! A new client compares the checkpoint files of its gateways.

use tilbury_client::{GatewayPool, QueryClient, QueryConfig, get_unix_time_ms};
use tilbury_light::{LightClient, Settings};
use tilbury_test_support::TEST_TIMEOUT;
use tilbury_test_support::mock_chain::MockChain;
use tilbury_test_support::mock_gateway::{Fault, MockGateway};
use tilbury_test_support::network::Server;
use tilbury_types::fixtures::derive_account_key;
use tilbury_types::{Hash, Header, Height};

/// Returns a server that answers every request with a checkpoint file of `header`.
fn serve_checkpoint(chain: &MockChain, header: Header) -> Server {
    let genesis = chain.lock().blocks.get_genesis().clone();
    let set = chain.lock().blocks.get_set(genesis.parameters.get_term(header.height)).clone();
    let client = LightClient::from_trusted_header(genesis.compute_chain_id(), genesis.parameters, header, set).unwrap();
    let file = client.export_checkpoint(&derive_account_key(0), get_unix_time_ms()).unwrap().to_bytes();
    Server::start(axum::Router::new().fallback(async move || file.clone()))
}

#[tokio::test(start_paused = true)]
async fn adopts_the_highest_checkpoint_only_if_it_follows_from_the_others() {
    let chain = MockChain::new();
    let gateway = MockGateway::start(&chain, Fault::None);
    let [lower_header, header] = [150, 190].map(|height| chain.lock().blocks.get_header(Height(height)).clone());
    let false_header = Header { receipts_root: Hash([1; 32]), ..header.clone() };
    let lower_server = serve_checkpoint(&chain, lower_header);
    for (header, expected_height) in [(header, Height(190)), (false_header, Height(0))] {
        let server = serve_checkpoint(&chain, header);
        let pool = GatewayPool::without_proxy([server.get_url(), lower_server.get_url(), gateway.get_url()]).unwrap();
        let settings = Settings { operator_key: Some(derive_account_key(0).get_address()), ..Settings::default() };
        let config = QueryConfig { response_timeout: TEST_TIMEOUT, ..QueryConfig::default() };
        let mut client = QueryClient::new(pool, chain.create_client().with_settings(settings), config);
        let result = client.import_checkpoint().await;
        assert_eq!(client.get_light_client().get_finalized_height(), expected_height, "{result:?}");
        assert!(result.err().is_none_or(|error| error.to_string().contains("may have leaked")));
    }
}
