//! The positions of consumers, on a gateway and through an edge.

use tilbury_api::{ErrorCode, paths};
use tilbury_terminal::position::{Position, PositionReply, SignedPosition};
use tilbury_types::{Lane, decode, encode};

use crate::lying_proxy::LyingProxy;
use crate::scripted_chain::{ScriptedChain, TIMEOUT, get_address, send_request};

pub(crate) fn sign_position(chain: &ScriptedChain, counter: u64) -> SignedPosition {
    Position { address: get_address(0), lane: Lane(0), counter, nonce: 0, next_sequence: 1 }
        .sign(&chain.genesis.compute_chain_id(), [1; 32])
}

async fn send_position(chain: &ScriptedChain, signed: &SignedPosition) -> Result<SignedPosition, ErrorCode> {
    let response = send_request(chain.build_binary_post(paths::POSITIONS, encode(signed))).await;
    Ok(decode::<PositionReply>(&response.map_err(|error| error.code)?).unwrap().latest)
}

async fn exchange_position(chain: &ScriptedChain, counter: u64) -> SignedPosition {
    send_position(chain, &sign_position(chain, counter)).await.unwrap()
}

fn open_database(chain: &ScriptedChain) -> rusqlite::Connection {
    rusqlite::Connection::open(chain.directory.path().join("positions.db")).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn edge_stores_a_position_at_every_gateway_and_returns_the_latest_valid_one() {
    let (first, mut second) = (ScriptedChain::start(), ScriptedChain::start());
    exchange_position(&second, 5).await;
    let proxy = LyingProxy::start(&first.address, |path, answer| match decode::<PositionReply>(&answer) {
        Ok(mut reply) if path == paths::POSITIONS => {
            reply.latest.position.counter = 99;
            vec![encode(&reply)]
        }
        _ => vec![answer],
    });
    second.start_edge(&[&proxy.address, &second.address.clone()]);
    assert_eq!(exchange_position(&second, 3).await, sign_position(&second, 5));
    // The edge does not wait for a slow gateway, and still sends it the position.
    let wait_for_position = async { while exchange_position(&first, 1).await != sign_position(&first, 3) {} };
    tokio::time::timeout(TIMEOUT, wait_for_position).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn failing_or_paused_gateway_hides_no_position_from_an_edge() {
    let (damaged, mut healthy) = (ScriptedChain::start(), ScriptedChain::start());
    std::fs::create_dir(damaged.directory.path().join("positions.db")).unwrap();
    assert_eq!(send_position(&damaged, &sign_position(&damaged, 1)).await, Err(ErrorCode::Internal));
    exchange_position(&healthy, 5).await;
    let proxy = LyingProxy::start(&healthy.address, |_, answer| vec![answer]);
    healthy.start_edge(&[&damaged.address, &proxy.address, &healthy.address.clone()]);
    proxy.set_paused(true);
    assert_eq!(exchange_position(&healthy, 3).await, sign_position(&healthy, 5));
}

#[tokio::test(flavor = "multi_thread")]
async fn edge_that_needs_all_replies_fails_with_one_of_its_gateways() {
    let (damaged, mut healthy) = (ScriptedChain::start(), ScriptedChain::start());
    std::fs::create_dir(damaged.directory.path().join("positions.db")).unwrap();
    healthy.start_edge(&[&damaged.address, &healthy.address.clone()]);
    assert_eq!(exchange_position(&healthy, 3).await, sign_position(&healthy, 3));

    let path = format!("{}?all_replies=true", paths::POSITIONS);
    let result = send_request(healthy.build_binary_post(&path, encode(&sign_position(&healthy, 3)))).await;
    assert_eq!(result.map_err(|error| error.code), Err(ErrorCode::NotCaughtUp));
}

#[tokio::test(flavor = "multi_thread")]
async fn edge_that_needs_all_replies_returns_the_latest_position() {
    let (first, mut second) = (ScriptedChain::start(), ScriptedChain::start());
    exchange_position(&first, 5).await;
    second.start_edge(&[&first.address, &second.address.clone()]);
    let path = format!("{}?all_replies=true", paths::POSITIONS);
    let response = send_request(second.build_binary_post(&path, encode(&sign_position(&second, 3)))).await;
    assert_eq!(decode::<PositionReply>(&response.unwrap()).unwrap().latest, sign_position(&second, 5));
}

/// A consumer takes `internal` for a gateway without positions, and repeats a request that is `overloaded`.
#[tokio::test]
async fn locked_database_hides_no_position() {
    let chain = ScriptedChain::start();
    exchange_position(&chain, 5).await;
    let database = open_database(&chain);
    database.execute_batch("BEGIN IMMEDIATE").unwrap();
    for counter in [3, 5] {
        assert_eq!(exchange_position(&chain, counter).await, sign_position(&chain, 5));
    }
    assert_eq!(send_position(&chain, &sign_position(&chain, 6)).await, Err(ErrorCode::Overloaded));
    drop(database);
    exchange_position(&chain, 6).await;
    assert_eq!(exchange_position(&chain, 3).await, sign_position(&chain, 6));
}

#[tokio::test]
async fn file_that_is_no_database_is_replaced() {
    let chain = ScriptedChain::start();
    std::fs::write(chain.directory.path().join("positions.db"), [1; 4096]).unwrap();
    exchange_position(&chain, 5).await;
    assert_eq!(exchange_position(&chain, 3).await, sign_position(&chain, 5));
}

#[tokio::test]
async fn damaged_row_is_replaced() {
    let chain = ScriptedChain::start();
    let mut forged = sign_position(&chain, 5);
    forged.position.counter = 1 << 40;
    exchange_position(&chain, 5).await;
    for (counter, encoding) in [(6, vec![1; 7]), (7, encode(&forged))] {
        open_database(&chain).execute("UPDATE positions SET counter = 1 << 40, encoding = ?", [encoding]).unwrap();
        assert_eq!(exchange_position(&chain, counter).await, sign_position(&chain, counter));
        assert_eq!(exchange_position(&chain, 3).await, sign_position(&chain, counter));
    }
}

#[tokio::test]
async fn damaged_page_loses_only_its_positions() {
    const LANE_COUNT: u16 = 100;
    let (source, chain) = (ScriptedChain::start(), ScriptedChain::start());
    let sign_for_lane = |lane, counter| {
        Position { lane: Lane(lane), ..sign_position(&chain, counter).position }
            .sign(&chain.genesis.compute_chain_id(), [1; 32])
    };
    for lane in 0..LANE_COUNT {
        send_position(&source, &sign_for_lane(lane, 5)).await.unwrap();
    }
    let path = chain.directory.path().join("positions.db");
    open_database(&source).execute("VACUUM INTO ?", [path.to_str()]).unwrap();
    let (mut content, encoding) = (std::fs::read(&path).unwrap(), encode(&sign_for_lane(LANE_COUNT / 2, 5)));
    let has_position = |page: &[u8], encoding: &[u8]| page.windows(encoding.len()).any(|bytes| bytes == encoding);
    let page = content.chunks_mut(4096).find(|page| has_position(page, &encoding)).unwrap();
    let is_lost = Vec::from_iter((0..LANE_COUNT).map(|lane| has_position(page, &encode(&sign_for_lane(lane, 5)))));
    page.fill(0xff);
    std::fs::write(&path, content).unwrap();
    for (lane, is_lost) in (0..).zip(is_lost) {
        let expected = sign_for_lane(lane, if is_lost { 3 } else { 5 });
        for counter in [3, 2] {
            assert_eq!(send_position(&chain, &sign_for_lane(lane, counter)).await.as_ref(), Ok(&expected));
        }
    }
}

/// Anyone can sign a lane's claim, whose secret is public. The proxy answers as a gateway that alone was up during a takeover.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: one of three gateways")]
async fn known_issue_one_gateway_of_an_edge_forges_a_claim() {
    let mut chain = ScriptedChain::start();
    let reply = encode(&PositionReply { latest: sign_position(&chain, 9), has_other_consumer: false });
    let faulty = LyingProxy::start(&chain.address, |_, answer| vec![answer]);
    faulty.set_answer(paths::POSITIONS.into(), reply);
    let address = chain.address.clone();
    chain.start_edge(&[&faulty.address, &address, &address]);
    // An edge does not wait for a slow gateway.
    for _ in 0..10 {
        let counter = exchange_position(&chain, 1).await.position.counter;
        assert!(counter == 1, "known issue: one of three gateways has raised the counter to {counter}");
    }
}
