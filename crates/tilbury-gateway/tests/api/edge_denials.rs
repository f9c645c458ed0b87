//! An edge denies a receipt, or reports state, only as far as the answers of its gateways show.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tilbury_api::*;
use tilbury_client::{
    ClientError, EventKind, GatewayError, GatewayPool, QueryClient, ReceiptsResult, Subscription, SubscriptionConfig,
};
use tilbury_gateway::GatewayConfig;
use tilbury_types::*;

use crate::checkpoints::{publish_checkpoint, sign_checkpoint};
use crate::edge::wait_for_height;
use crate::lying_proxy::LyingProxy;
use crate::scripted_chain::{EPOCH_LENGTH, ScriptedChain, TIMEOUT, get_address, get_lane_stream, send_request};

/// Makes an edge of `first` and `second_address` the server of `first`, and waits until it follows the latter.
pub(crate) async fn start_edge_of_pair(first: &mut ScriptedChain, second_address: &str) {
    first.node.is_seat_reachable.store(false, Ordering::Relaxed);
    first.start_current_edge(&[&first.address.clone(), second_address]).await;
    first.node.is_seat_reachable.store(true, Ordering::Relaxed);
}

/// Returns the edge of a gateway that lacks the first payment, the gateway that has it, and the requests for that payment.
async fn start_unequal_gateways() -> (ScriptedChain, ScriptedChain, [String; 4]) {
    let (mut chain, mut holder) = (ScriptedChain::start(), ScriptedChain::start());
    chain.skip_blocks(1, 1).await;
    chain.produce_blocks(11, 1).await;
    holder.produce_blocks(12, 1).await;
    start_edge_of_pair(&mut chain, &holder.address).await;
    let (id, stream) = (holder.finalizations[0].0[0].receipts[0].id, format!("address={}&lane=0", get_address(1)));
    let paths = [
        paths::fill_path(paths::TRANSACTION, id),
        paths::fill_path(paths::PAYMENT_PROOF, id),
        format!("{}?{stream}&from_sequence=1", paths::RECEIPT_PROOFS),
        format!("{}?{stream}", paths::STREAM_RANGE),
    ];
    (chain, holder, paths)
}

#[tokio::test(flavor = "multi_thread")]
async fn receipt_is_not_denied_while_its_only_holder_is_down() {
    let (chain, mut holder, paths) = start_unequal_gateways().await;
    holder.stop_gateway().await;
    chain.wait_for_status(|status| status.first_receipt_height == Height(2)).await;
    for path in paths {
        assert_eq!(chain.get_error_code(&path).await, ErrorCode::NotCaughtUp, "{path}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn backlog_whose_only_holder_is_down_stops_no_other_stream() {
    let (mut chain, mut holder, _) = start_unequal_gateways().await;
    holder.stop_gateway().await;
    chain.wait_for_status(|status| status.first_receipt_height == Height(2)).await;
    crate::archive::assert_other_stream_is_delivered(&mut chain).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_client_that_refills_gaps_passes_one_while_a_gateway_is_down() {
    let mut chain = ScriptedChain::start_recent();
    let mut holder = ScriptedChain::start_with_genesis(GatewayConfig::default(), |it| it.clone_from(&chain.genesis));
    chain.skip_blocks(1, 1).await;
    chain.produce_blocks(3, 1).await;
    holder.produce_blocks(4, 1).await;
    start_edge_of_pair(&mut chain, &holder.address).await;
    holder.stop_gateway().await;
    chain.wait_for_status(|status| status.first_receipt_height == Height(2)).await;
    // The first block leaves the edge's memory.
    chain.produce_blocks(2 * EPOCH_LENGTH, 0).await;
    wait_for_height(&chain, 4 + 2 * EPOCH_LENGTH).await;

    let (pool, stream) =
        (GatewayPool::without_proxy([format!("http://{}", chain.address)]).unwrap(), get_lane_stream(1));
    let config = SubscriptionConfig {
        max_staleness: Duration::MAX,
        silence_timeout: TIMEOUT,
        response_timeout: TIMEOUT,
        skips_gaps: true,
        refills_gaps: true,
        ..SubscriptionConfig::default()
    };
    let mut client = QueryClient::new(pool.clone(), chain.create_light_client(), config.to_query_config());
    let expected = ReceiptsResult::Pruned { first_retained_sequence: 2 };
    assert_eq!(client.fetch_reachable_receipts(stream, 1, None).await.unwrap(), expected);
    assert!(matches!(client.fetch_receipts(stream, 1, None).await, Err(ClientError::Unavailable(_))));

    for refills_gaps in [false, true] {
        let config = SubscriptionConfig { refills_gaps, ..config };
        let mut subscription = Subscription::new(pool.clone(), chain.create_light_client(), stream, 1, config);
        loop {
            match tokio::time::timeout(TIMEOUT, subscription.receive_event()).await.unwrap().unwrap().kind {
                EventKind::Gap(range) => break assert_eq!((refills_gaps, range), (true, 1..=1)),
                EventKind::Disconnected(GatewayError::Refused(error)) if error.code != ErrorCode::Pruned => {
                    break assert_eq!((refills_gaps, error.code), (false, ErrorCode::NotCaughtUp));
                }
                _ => {}
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn complete_gateway_answers_alone() {
    let (mut chain, _holder, paths) = start_unequal_gateways().await;
    chain.stop_gateway().await;
    for path in paths {
        send_request(chain.build_get(&path)).await.expect(&path);
    }
    let [status_path, proof_path] =
        [paths::TRANSACTION, paths::PAYMENT_PROOF].map(|route| paths::fill_path(route, TransactionId::ZERO));
    assert_eq!(chain.get_json::<TransactionStatus>(&status_path).await, TransactionStatus::Unknown);
    assert_eq!(chain.get_error_code(&proof_path).await, ErrorCode::NotFound);
}

#[tokio::test(flavor = "multi_thread")]
async fn key_lookup_states_its_heights_and_is_completed_by_the_other_gateway() {
    let (mut chain, start_s) = crate::keys::start_chain();
    let mut holder = ScriptedChain::start_with_genesis(GatewayConfig::default(), |it| it.clone_from(&chain.genesis));
    (holder.protocol_version, chain.sends_events) = (chain.protocol_version, false);
    for chain in [&mut chain, &mut holder] {
        crate::keys::execute_keyed(chain, "used", start_s + 600, 1).await;
        chain.sends_events = true;
        chain.produce_blocks(11, 0).await;
    }
    let look_up_keys = async |chain: &ScriptedChain| {
        let to_prefix = |name: &str| {
            KeyId::derive(name.as_bytes(), 0).compute_receipt_prefix(&chain.genesis.compute_chain_id(), &get_address(0))
        };
        let request = chain.build_binary_post(paths::KEY_LOOKUP, encode(&["used", "unused"].map(to_prefix).to_vec()));
        let response = request.send().await.unwrap();
        let heights = response.headers().get("tilbury-searched-heights").map(|it| it.to_str().unwrap().to_owned());
        (decode::<Vec<TransactionState>>(&response.bytes().await.unwrap()).unwrap(), heights.unwrap_or_default())
    };
    assert_eq!(look_up_keys(&chain).await, (vec![TransactionState::Unknown; 2], "2-12".into()));
    start_edge_of_pair(&mut chain, &holder.address).await;
    let used = TransactionState::Final { height: Height(1), code: ResultCode::SUCCESS };
    assert_eq!(look_up_keys(&chain).await, (vec![used, TransactionState::Unknown], "1-12".into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn faster_gateway_that_is_behind_answers_no_request_for_state() {
    let (mut behind, mut current) = (ScriptedChain::start(), ScriptedChain::start());
    behind.produce_blocks(2, 1).await;
    current.produce_blocks(4, 1).await;
    let distant = LyingProxy::start(&current.address, |path, answer| {
        if path.starts_with("/v1/accounts") {
            tokio::task::block_in_place(|| std::thread::sleep(Duration::from_millis(200)));
        }
        vec![answer]
    });
    behind.start_edge(&[&behind.address.clone(), &distant.address]);
    wait_for_height(&behind, 4).await;
    let path = paths::fill_path(paths::ACCOUNT, get_address(1));
    assert_eq!(behind.get_json::<AccountView>(&path).await, current.get_json(&path).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn edge_publishes_a_checkpoint_on_every_gateway_and_serves_the_newest() {
    let config = GatewayConfig { checkpoint_operators: vec![get_address(2)], ..GatewayConfig::default() };
    let (mut chain, mut second) = (ScriptedChain::start_with(config.clone()), ScriptedChain::start_with(config));
    let (path, mut files) = (paths::fill_path(paths::CHECKPOINT, get_address(2)), Vec::new());
    for _ in 0..2 {
        chain.produce_blocks(1, 0).await;
        second.produce_blocks(1, 0).await;
        files.push(sign_checkpoint(&chain, 2));
    }
    let first_request = chain.build_get(&path);
    start_edge_of_pair(&mut chain, &second.address).await;
    publish_checkpoint(&chain, 2, &files[0]).await.unwrap();
    for request in [first_request, second.build_get(&path)] {
        assert_eq!(send_request(request).await.as_ref(), Ok(&files[0]));
    }
    publish_checkpoint(&second, 2, &files[1]).await.unwrap();
    assert_eq!(send_request(chain.build_get(&path)).await.as_ref(), Ok(&files[1]));
}

#[tokio::test(flavor = "multi_thread")]
async fn edge_publishes_a_checkpoint_on_a_gateway_that_trails_by_a_block() {
    let config = GatewayConfig { checkpoint_operators: vec![get_address(2)], ..GatewayConfig::default() };
    let (mut chain, mut second) = (ScriptedChain::start_with(config.clone()), ScriptedChain::start_with(config));
    chain.produce_blocks(2, 0).await;
    second.produce_blocks(1, 0).await;
    second.execute_block(&[]).await;
    let (path, file) = (paths::fill_path(paths::CHECKPOINT, get_address(2)), sign_checkpoint(&chain, 2));
    start_edge_of_pair(&mut chain, &second.address).await;
    let finalization = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        second.finalize_blocks(1).await;
    };
    tokio::join!(publish_checkpoint(&chain, 2, &file), finalization).0.unwrap();
    assert_eq!(send_request(second.build_get(&path)).await, Ok(file));
}
