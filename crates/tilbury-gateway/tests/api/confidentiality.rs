//! What a customer's token, or a proxy, must not reveal about other customers.

use futures_util::SinkExt;
use tilbury_api::*;
use tilbury_client::get_unix_time_ms;
use tilbury_types::state::StatePath;
use tilbury_types::*;
use tokio_tungstenite::tungstenite::Message;

use crate::access::*;
use crate::scripted_chain::{ScriptedChain, get_address, send_request};
use crate::subscriber::receive_bytes;

fn build_path(chain: &ScriptedChain, account_index: usize) -> StatePath {
    chain.node.state.lock().0.prove_account(&get_address(account_index)).unwrap().1
}

/// Returns whether the answer to the request of account `account_index` for itself on `route` contains `secret`.
async fn reveals_bytes(chain: &ScriptedChain, account_index: usize, route: &str, secret: &[u8]) -> bool {
    let request = chain.build_get(&paths::fill_path(route, get_address(account_index)));
    let body = send_request(request.bearer_auth(issue_token(chain, account_index))).await.unwrap_or_default();
    body.windows(secret.len()).any(|bytes| bytes == secret)
}

#[tokio::test]
async fn proof_of_absence_with_a_foreign_record_is_withheld_on_every_route() {
    for has_edge in [false, true] {
        let chain = start_chain(has_edge, async |_| {}).await;
        let index = (100..).find(|index| build_path(&chain, *index).leaf.is_some()).unwrap();
        let (address, token) = (get_address(index), issue_token(&chain, index));
        let body = encode(&AccountsRequest { min_height: Height(0), addresses: vec![address] });
        for request in [
            chain.build_get(&paths::fill_path(paths::ACCOUNT_PROOF, address)),
            chain.build_binary_post(paths::ACCOUNT_PROOFS, body),
        ] {
            assert_eq!(
                send_request(request.bearer_auth(&token)).await.map_err(|it| it.code),
                Err(ErrorCode::Forbidden)
            );
        }
        for (path, audit) in [
            (format!("{}?address={address}&from_sequence=1&", paths::SUBSCRIPTION), encode(&ClientMessage::Audit)),
            (format!("{}?", paths::MULTIPLEXED_SUBSCRIPTION), encode(&MultiplexedRequest::Audit(vec![address]))),
        ] {
            let mut socket = open_socket(&chain, &format!("{path}term=0&height=0&heartbeat_ms=100"), &token).await;
            receive_bytes(&mut socket).await;
            socket.send(Message::binary(audit)).await.unwrap();
            assert_eq!(receive_error(&mut socket).await.code, ErrorCode::Forbidden);
        }
    }
}

#[tokio::test]
async fn restricted_server_forbids_shared_caches() {
    for has_edge in [false, true] {
        let chain = start_chain(has_edge, async |_| {}).await;
        let request = chain.build_get(&paths::fill_path(paths::BLOCK, 1)).bearer_auth(issue_token(&chain, SENDER));
        assert_eq!(request.send().await.unwrap().headers()["cache-control"], "private, max-age=3600");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn edge_forwards_no_path_that_a_proxy_can_decode_into_another_route() {
    let mut chain = ScriptedChain::start();
    let (proxy, path) =
        (crate::lying_proxy::LyingProxy::start(&chain.address, |_, it| vec![it]), "/v1/blocks/1%2Fcontents");
    proxy.set_answer(path.into(), b"the block".into());
    chain.start_edge(&[&proxy.address]);
    assert_eq!(chain.get_error_code(path).await, ErrorCode::MalformedRequest);
}

#[tokio::test]
#[should_panic(expected = "known issue: a proof has the unsalted hash")]
async fn known_issue_sibling_hash_is_that_of_a_foreign_record() {
    let chain = start_chain(false, async |chain| {
        let transfers = Vec::from_iter((10..40).map(|index| chain.sign_transfer(SENDER, index, 1, "")));
        chain.execute_block(&transfers).await;
        chain.finalize_blocks(1).await;
    })
    .await;
    let paths = Vec::from_iter((10..40).map(|index| (index, build_path(&chain, index))));
    for ((index, path), (_, other_path)) in itertools::iproduct!(&paths, &paths) {
        let hash = other_path.leaf.as_ref().unwrap().compute_hash();
        let is_revealed =
            path.siblings.contains(&hash) && reveals_bytes(&chain, *index, paths::ACCOUNT_PROOF, &hash.0).await;
        assert!(!is_revealed, "known issue: a proof has the unsalted hash of another account's record");
    }
}

async fn place_hold(chain: &mut ScriptedChain) {
    let expiry_s = (get_unix_time_ms() / 1000) as u32;
    let hold = Hold { transfer: build_transfer(), expiry_s, hash_lock: None, request_expiry_s: None };
    let transaction = sign_legs(chain, None, vec![Leg::Hold(hold.into())]);
    chain.execute_block(&[transaction]).await;
    chain.finalize_blocks(1).await;
}

/// Returns the index of an account without holds whose proof ends at a record of [`place_hold`].
fn find_neighbour_of_hold(chain: &ScriptedChain) -> usize {
    let state = chain.node.state.lock().0.clone();
    (100..).find(|index| state.prove_holding(&HoldingKey::Holder(get_address(*index))).unwrap().leaf.is_some()).unwrap()
}

#[tokio::test]
async fn proof_that_an_account_has_no_hold_is_withheld_if_it_has_a_foreign_record() {
    for has_edge in [false, true] {
        let chain = start_chain(has_edge, place_hold).await;
        let state = chain.node.state.lock().0.clone();
        for index in [SENDER, find_neighbour_of_hold(&chain)].into_iter().chain(100..132) {
            let key = HoldingKey::Holder(get_address(index));
            let expected = match state.prove_holding(&key).unwrap().leaf {
                _ if index == SENDER => Ok(Some(key)),
                Some(_) => Err(ErrorCode::Forbidden),
                None => Ok(None),
            };
            for token in [issue_token(&chain, index), issue_bound_token(&chain, index, &[index])] {
                let request = chain.build_get(&paths::fill_path(paths::HOLDER_PROOF, get_address(index)));
                let result = send_request(request.bearer_auth(token)).await;
                let decode_key = |body: Vec<u8>| decode::<HoldingProof>(&body).unwrap().path.leaf.map(|(key, _)| key);
                assert_eq!(result.map(decode_key).map_err(|error| error.code), expected);
            }
        }
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: any token learns the result")]
async fn known_issue_guessed_key_has_its_result_revealed() {
    let deadline_s = (get_unix_time_ms() / 1000) as u32;
    let chain =
        start_chain(false, async |chain| crate::keys::execute_keyed(chain, "payroll", deadline_s, 1).await).await;
    let prefix =
        KeyId::derive(b"payroll", 0).compute_receipt_prefix(&chain.genesis.compute_chain_id(), &get_address(SENDER));
    let request = chain.build_binary_post(paths::KEY_LOOKUP, encode(&vec![prefix]));
    let answer = send_request(request.bearer_auth(issue_token(&chain, THIRD_PARTY))).await;
    let result = encode(&vec![TransactionState::Final { height: Height(1), code: ResultCode::SUCCESS }]);
    assert!(answer != Ok(result), "known issue: any token learns the result of another account's idempotency key");
}
