//! The positions of consumers, through an edge.

use tilbury_api::paths;
use tilbury_terminal::position::{Position, PositionReply, SignedPosition};
use tilbury_types::{Lane, decode, encode};

use crate::lying_proxy::LyingProxy;
use crate::scripted_chain::{ScriptedChain, TIMEOUT, get_address, send_request};

pub(crate) fn sign_position(chain: &ScriptedChain, counter: u64) -> SignedPosition {
    Position { address: get_address(0), lane: Lane(0), counter, nonce: 0, next_sequence: 1 }
        .sign(&chain.genesis.compute_chain_id(), [1; 32])
}

async fn exchange_position(chain: &ScriptedChain, counter: u64) -> SignedPosition {
    let request = chain.build_binary_post(paths::POSITIONS, encode(&sign_position(chain, counter)));
    decode::<PositionReply>(&send_request(request).await.unwrap()).unwrap().latest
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
    std::fs::write(damaged.directory.path().join("positions.db"), [1; 4096]).unwrap();
    let request = damaged.build_binary_post(paths::POSITIONS, encode(&sign_position(&damaged, 1)));
    assert_eq!(send_request(request).await.unwrap_err().code, tilbury_api::ErrorCode::Internal);
    exchange_position(&healthy, 5).await;
    let proxy = LyingProxy::start(&healthy.address, |_, answer| vec![answer]);
    healthy.start_edge(&[&damaged.address, &proxy.address, &healthy.address.clone()]);
    proxy.set_paused(true);
    assert_eq!(exchange_position(&healthy, 3).await, sign_position(&healthy, 5));
}
