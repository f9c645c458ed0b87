//! Restricted gateways and edges.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::SinkExt;
use futures_util::future::join_all;
use tilbury_api::*;
use tilbury_client::get_unix_time_ms;
use tilbury_gateway::{AccessConfig, Edge, EdgeConfig, Gateway, GatewayConfig, RestrictedAccess};
use tilbury_ledger::fixture::{PAYMENT_ASSET, derive_account_key};
use tilbury_types::{
    Amount, ChainId, Compound, Hold, IdempotencyKey, KeyId, KeyedReceiptId, Lane, Leg, Reference, Transaction,
    Transfer, decode, encode,
};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::client::ClientRequestBuilder;

use crate::scripted_chain::{ScriptedChain, get_address, get_lane_stream, send_request};
use crate::subscriber::{Socket, receive_bytes};

pub(crate) const OPERATOR: usize = 9;
pub(crate) const SENDER: usize = 0;
const RECIPIENT: usize = 1;
pub(crate) const THIRD_PARTY: usize = 2;

pub(crate) fn build_grant(chain: &ScriptedChain, account_index: usize) -> AccessGrant {
    AccessGrant {
        chain_id: chain.genesis.compute_chain_id(),
        customer: format!("customer-{account_index}"),
        expires_ms: u64::MAX,
        transfers_per_second: 1000,
        is_peer: false,
        accounts: [get_address(account_index)].into(),
    }
}

pub(crate) fn sign_grant(signer_index: usize, grant: AccessGrant) -> String {
    let sign_message = |message: &[u8]| Ok::<_, Infallible>(derive_account_key(signer_index).sign(message));
    AccessToken::sign(grant, get_address(signer_index), sign_message).unwrap().to_string()
}

pub(crate) fn issue_token(chain: &ScriptedChain, account_index: usize) -> String {
    sign_grant(OPERATOR, build_grant(chain, account_index))
}

/// Returns a token of format 2 for the customer `customer_index`, to which the own keys of `account_indices` have consented.
pub(crate) fn issue_bound_token(chain: &ScriptedChain, customer_index: usize, account_indices: &[usize]) -> String {
    let consents = account_indices.iter().map(|index| (get_address(*index), [get_address(*index)].into())).collect();
    let grant = tilbury_api::BoundGrant::new(build_grant(chain, customer_index), &consents, 1);
    let sign_message = |message: &[u8]| Ok::<_, Infallible>(derive_account_key(OPERATOR).sign(message));
    tilbury_api::SignedText::sign(grant, get_address(OPERATOR), sign_message).unwrap().to_string()
}

fn issue_peer_token(chain: &ScriptedChain) -> String {
    sign_grant(OPERATOR, AccessGrant { is_peer: true, transfers_per_second: 0, ..build_grant(chain, OPERATOR) })
}

/// Starts a restricted gateway with two blocks, and with `has_edge` a restricted edge in front of it.
pub(crate) async fn start_chain(has_edge: bool, prepare_chain: impl AsyncFnOnce(&mut ScriptedChain)) -> ScriptedChain {
    let (mut chain, _) = crate::keys::start_chain();
    prepare_chain(&mut chain).await;
    let revocation_file = chain.directory.path().join("revoked.txt");
    std::fs::write(&revocation_file, "").unwrap();
    let access = RestrictedAccess { operators: vec![get_address(OPERATOR)], revocation_file: Some(revocation_file) };
    chain.config.access = Some(AccessConfig::Restricted(access));
    chain.restart_gateway().await;
    chain.produce_blocks(2, 1).await;
    if has_edge {
        chain.start_edge(&[&format!("edge:{}@{}", issue_peer_token(&chain), chain.address)]);
    }
    chain
}

pub(crate) fn build_transfer() -> Transfer {
    let (recipient, reference) = (get_address(RECIPIENT), Reference::None);
    Transfer { recipient, lane: Lane(0), asset: PAYMENT_ASSET, amount: Amount(5), reference }
}

pub(crate) fn sign_legs(chain: &mut ScriptedChain, key: Option<IdempotencyKey>, legs: Vec<Leg>) -> Transaction {
    chain.sign_action(derive_account_key(SENDER), Compound::new(key, legs).into())
}

pub(crate) async fn open_socket(chain: &ScriptedChain, path: &str, token: &str) -> Socket {
    let request = ClientRequestBuilder::new(format!("ws://{}{path}", chain.address).parse().unwrap());
    tokio_tungstenite::connect_async(request.with_header("authorization", format!("Bearer {token}"))).await.unwrap().0
}

/// Returns the error that ends a subscription with heartbeats of 100 ms. Nothing else may precede it.
pub(crate) async fn receive_error(socket: &mut Socket) -> ApiError {
    for _ in 0..200 {
        match decode(&receive_bytes(socket).await).unwrap() {
            ServerMessage::Heartbeat { .. } => {}
            ServerMessage::Error(error) => return error,
            message => panic!("unexpected {message:?}"),
        }
    }
    panic!("the subscription has not ended");
}

/// The tokens to which a route serves a request about the payments from [`SENDER`] to [`RECIPIENT`].
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Audience {
    Anyone,
    Customers,
    Parties,
    Sender,
    Peers,
}

async fn check_every_route(has_edge: bool) {
    let mut ids = None;
    let mut chain = start_chain(has_edge, async |chain| {
        let deadline_s = (get_unix_time_ms() / 1000) as u32;
        let key = IdempotencyKey { id: KeyId::derive(b"order", 0), deadline_s };
        let hold = Hold { transfer: build_transfer(), expiry_s: deadline_s, hash_lock: None, request_expiry_s: None };
        let prefix = key.id.compute_receipt_prefix(&chain.genesis.compute_chain_id(), &get_address(SENDER));
        let id = KeyedReceiptId { prefix, deadline_s, leg_count: 1, leg_index: 0 }.to_id();
        ids = Some((id, prefix, hold.compute_id(&id)));
        let transaction = sign_legs(chain, Some(key), vec![Leg::Hold(hold.into())]);
        chain.execute_block(&[transaction]).await;
        chain.finalize_blocks(1).await;
    })
    .await;
    chain.execute_block(&[]).await;
    let ((id, prefix, hold_id), address) = (ids.unwrap(), get_address(SENDER));
    let (grant, peer_token) = (build_grant(&chain, SENDER), issue_peer_token(&chain));
    let forge_signature = |message: &[u8]| Ok::<_, Infallible>(derive_account_key(SENDER).sign(message));
    let clients = [
        (None, Audience::Anyone),
        (Some("password".into()), Audience::Anyone),
        (Some(sign_grant(SENDER, grant.clone())), Audience::Anyone),
        (
            Some(AccessToken::sign(grant.clone(), get_address(OPERATOR), forge_signature).unwrap().to_string()),
            Audience::Anyone,
        ),
        (Some(sign_grant(OPERATOR, AccessGrant { expires_ms: get_unix_time_ms(), ..grant.clone() })), Audience::Anyone),
        (Some(sign_grant(OPERATOR, AccessGrant { chain_id: ChainId([0; 32]), ..grant })), Audience::Anyone),
        (Some(peer_token.clone()), Audience::Peers),
        (Some(issue_token(&chain, SENDER)), Audience::Sender),
        (Some(issue_token(&chain, RECIPIENT)), Audience::Parties),
        (Some(issue_token(&chain, THIRD_PARTY)), Audience::Customers),
    ];
    let document = send_request(chain.build_get(paths::OPENAPI).bearer_auth(peer_token)).await.unwrap();
    let document: serde_json::Value = serde_json::from_slice(&document).unwrap();
    assert!(document["paths"].as_object().unwrap().len() > 30);
    for (route, operations) in document["paths"].as_object().unwrap() {
        let fill_route = |value: &dyn std::fmt::Display| paths::fill_path(route, value);
        let (audience, path) = match route.as_str() {
            paths::READINESS => (Audience::Anyone, route.clone()),
            paths::STATUS
            | paths::GENESIS
            | paths::VALIDATORS
            | paths::SEATS
            | paths::VALIDATOR_SET
            | paths::GOVERNANCE
            | paths::GOVERNANCE_PROOF
            | paths::BLOCK
            | paths::FINALITY_PROOF
            | paths::ANCESTRY_PROOF
            | paths::HANDOFF_PROOF
            | paths::CATCH_UP
            | paths::COMMIT_FEED
            | paths::EVIDENCE
            | paths::TRANSACTIONS
            | paths::SUBMISSION_STREAM
            | paths::TRANSACTION_LOOKUP
            | paths::KEY_LOOKUP
            | paths::MULTIPLEXED_SUBSCRIPTION => (Audience::Customers, fill_route(&1)),
            paths::CHECKPOINT | paths::ACCOUNT_CONTROLS => (Audience::Customers, fill_route(&address)),
            paths::TRANSACTION | paths::PAYMENT_PROOF => (Audience::Parties, fill_route(&id)),
            paths::KEY_PROOF => (Audience::Parties, fill_route(&prefix)),
            paths::HOLD_PROOF => (Audience::Parties, fill_route(&hold_id)),
            paths::ACCOUNT | paths::ACCOUNT_PROOF | paths::ACCOUNT_PROOFS | paths::HOLDER_PROOF | paths::POSITIONS => {
                (Audience::Sender, fill_route(&address))
            }
            paths::STREAM_RANGE => (Audience::Sender, format!("{route}?address={address}")),
            paths::RECEIPT_PROOFS => (Audience::Sender, format!("{route}?address={address}&from_sequence=1")),
            paths::SUBSCRIPTION => {
                (Audience::Sender, format!("{route}?address={address}&from_sequence=1&term=0&height=0"))
            }
            paths::RECENT_BLOCK => (Audience::Peers, fill_route(&chain.unfinalized_blocks[0].id.hash)),
            _ => (Audience::Peers, fill_route(&1)),
        };
        for (method, operation) in operations.as_object().unwrap() {
            let is_websocket = operation["responses"].get("101").is_some();
            let check_client = async |(token, level): &(Option<String>, Audience)| {
                let body = encode(&AccountsRequest { min_height: Default::default(), addresses: vec![address] });
                let body =
                    if route == paths::POSITIONS { encode(&crate::positions::sign_position(&chain, 1)) } else { body };
                let mut request =
                    if method == "post" { chain.build_binary_post(&path, body) } else { chain.build_get(&path) };
                if is_websocket {
                    request = request.header("connection", "upgrade").header("upgrade", "websocket");
                    request = request
                        .header("sec-websocket-version", "13")
                        .header("sec-websocket-key", "AAAAAAAAAAAAAAAAAAAAAA==");
                }
                if token.is_some() {
                    request = request.basic_auth("name", token.as_ref());
                }
                let status = request.send().await.unwrap().status().as_u16();
                let is_expected = match audience {
                    _ if *level < audience => status == if *level == Audience::Anyone { 401 } else { 403 },
                    Audience::Customers | Audience::Peers => ![401, 403].contains(&status) && status < 500,
                    _ => status == if is_websocket { 101 } else { 200 },
                };
                assert!(is_expected, "{method} {path} has status {status} for a client of level {}", *level as u8);
            };
            // An edge answers equal concurrent reads with one response of its gateway.
            join_all(clients.iter().cycle().take(3 * clients.len()).map(&check_client)).await;
        }
    }

    let fetch_as = async |account_index, path: &str| {
        send_request(chain.build_get(path).bearer_auth(issue_token(&chain, account_index))).await
    };
    for (account_index, is_hidden) in [(SENDER, false), (RECIPIENT, true)] {
        let body = fetch_as(account_index, &paths::fill_path(paths::ACCOUNT_CONTROLS, address)).await.unwrap();
        let view: ControlsView = serde_json::from_slice(&body).unwrap();
        assert_eq!([view.hides_amounts, view.held.is_empty(), view.available.is_empty()], [is_hidden; 3]);
        assert_eq!(view.signers, [address]);
    }
    let absent_hold = paths::fill_path(paths::HOLD_PROOF, tilbury_types::HoldId::derive(&id.to_receipt_id(7)));
    assert_eq!(fetch_as(THIRD_PARTY, &absent_hold).await.unwrap_err().code, ErrorCode::Forbidden);
    let two_addresses = format!("{}?address={}&address={address}", paths::STREAM_RANGE, get_address(THIRD_PARTY));
    assert_eq!(fetch_as(THIRD_PARTY, &two_addresses).await.unwrap_err().code, ErrorCode::MalformedRequest);
}

#[tokio::test]
async fn every_route_of_a_gateway_serves_only_its_audience() {
    check_every_route(false).await;
}

#[tokio::test]
async fn every_route_of_an_edge_serves_only_its_audience() {
    check_every_route(true).await;
}

#[tokio::test]
async fn transaction_in_the_query_gives_no_access_to_others_than_its_parties() {
    let mut chain = start_chain(false, async |_| {}).await;
    let transaction = sign_legs(&mut chain, None, vec![Leg::Transfer(build_transfer()); 2]);
    let unrelated = chain.sign_action(derive_account_key(THIRD_PARTY), transaction.body.action.clone());
    let path = paths::fill_path(paths::PAYMENT_PROOF, chain.get_id(&transaction));
    chain.execute_block(std::slice::from_ref(&transaction)).await;
    chain.finalize_blocks(1).await;
    for body in [transaction.body, unrelated.body] {
        let request = chain.build_get(&format!("{path}?transaction={}", hex::encode(encode(&body))));
        let error = send_request(request.bearer_auth(issue_token(&chain, THIRD_PARTY))).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::Forbidden);
    }
}

#[tokio::test]
async fn multiplexed_subscription_follows_and_audits_only_the_accounts_of_its_token() {
    for has_edge in [false, true] {
        let chain = start_chain(has_edge, async |_| {}).await;
        let path = format!("{}?term=0&height=0&heartbeat_ms=100", paths::MULTIPLEXED_SUBSCRIPTION);
        let addresses = [THIRD_PARTY, RECIPIENT].map(get_address);
        let wide_token =
            sign_grant(OPERATOR, AccessGrant { accounts: addresses.into(), ..build_grant(&chain, RECIPIENT) });
        for request in [
            MultiplexedRequest::Add(addresses.map(StreamStart::AllLanes).into()),
            MultiplexedRequest::Add(vec![StreamStart::Stream { stream: get_lane_stream(RECIPIENT), from_sequence: 1 }]),
            MultiplexedRequest::Audit(addresses.into()),
        ] {
            let mut socket = open_socket(&chain, &path, &issue_token(&chain, THIRD_PARTY)).await;
            socket.send(Message::binary(encode(&request))).await.unwrap();
            assert_eq!(receive_error(&mut socket).await.code, ErrorCode::Forbidden);

            let mut socket = open_socket(&chain, &path, &wide_token).await;
            socket.send(Message::binary(encode(&request))).await.unwrap();
            loop {
                match decode(&receive_bytes(&mut socket).await) {
                    Ok(ServerMessage::Heartbeat { .. }) => {}
                    Ok(ServerMessage::Error(error)) => panic!("{error}"),
                    _ => break,
                }
            }
        }
    }
}

#[tokio::test]
async fn expiry_and_revocation_end_open_subscriptions() {
    let chain = start_chain(true, async |_| {}).await;
    let query = format!("address={}&from_sequence=1&term=0&height=0&heartbeat_ms=100", get_address(THIRD_PARTY));
    let (path, grant) = (format!("{}?{query}", paths::SUBSCRIPTION), build_grant(&chain, THIRD_PARTY));
    let short_token = sign_grant(OPERATOR, AccessGrant { expires_ms: get_unix_time_ms() + 5000, ..grant.clone() });
    let mut expiring = open_socket(&chain, &path, &short_token).await;
    let mut revoked = open_socket(&chain, &path, &sign_grant(OPERATOR, grant.clone())).await;
    let content = format!("\u{feff}# lost terminals\r\n\r\n{} # till 4\r\n", grant.compute_id());
    std::fs::write(chain.directory.path().join("revoked.txt"), content).unwrap();
    for (socket, expected_cause) in [(&mut revoked, "has revoked it"), (&mut expiring, "it expired")] {
        let error = receive_error(socket).await;
        assert!(error.code == ErrorCode::Unauthorized && error.message.contains(expected_cause), "{error}");
    }
}

#[tokio::test]
async fn quota_counts_the_legs_of_all_tokens_of_a_customer_and_refuses_no_other_customer() {
    for has_edge in [false, true] {
        let mut chain = start_chain(has_edge, async |_| {}).await;
        let large = sign_legs(&mut chain, None, vec![Leg::Transfer(build_transfer()); 60]);
        let transactions = [vec![large], chain.sign_payments(2)].concat();
        let issue_with_rate = |account_index, customer: &str, transfers_per_second| {
            sign_grant(
                OPERATOR,
                AccessGrant { customer: customer.into(), transfers_per_second, ..build_grant(&chain, account_index) },
            )
        };
        let list_refusals = async |token: &str, transactions: &[Transaction]| {
            let request =
                chain.build_binary_post(paths::TRANSACTIONS, encode(&transactions.to_vec())).bearer_auth(token);
            let refusals: Vec<Refusal> = decode(&send_request(request).await.unwrap()).unwrap();
            Vec::from_iter(refusals.iter().map(|refusal| (refusal.index, refusal.error.code)))
        };
        let expected = [1, 2].map(|index| (index, ErrorCode::RateLimited));
        assert_eq!(list_refusals(&issue_with_rate(SENDER, "first", 1), &transactions).await, expected);
        let mut socket = open_socket(&chain, paths::SUBMISSION_STREAM, &issue_with_rate(RECIPIENT, "first", 1)).await;
        socket.send(Message::binary(encode(&(1u64, transactions[2..].to_vec())))).await.unwrap();
        let reply: SubmitReply = decode(&receive_bytes(&mut socket).await).unwrap();
        assert_eq!(reply.result.unwrap()[0].error.code, ErrorCode::RateLimited);
        assert_eq!(
            list_refusals(&issue_with_rate(SENDER, "reader", 0), &transactions[2..]).await,
            [(0, ErrorCode::Forbidden)]
        );
        assert_eq!(chain.node.accepted_transactions.lock().len(), 1);

        let token = issue_with_rate(SENDER, "second", 1);
        for _ in 0..2 {
            assert_eq!(list_refusals(&token, &transactions[1..]).await, [(1, ErrorCode::RateLimited)]);
            tokio::time::sleep(Duration::from_millis(1100)).await;
        }
    }
}

#[tokio::test]
async fn request_flood_refuses_no_other_customer_at_the_same_address() {
    for has_edge in [false, true] {
        let chain =
            start_chain(has_edge, async |chain| chain.config.max_requests_per_second = 1.try_into().unwrap()).await;
        let fetch_account = |index| {
            let request = chain.build_get(&paths::fill_path(paths::ACCOUNT, get_address(index)));
            send_request(request.bearer_auth(issue_token(&chain, index)))
        };
        let results = join_all([SENDER; 30].into_iter().chain([RECIPIENT, THIRD_PARTY]).map(fetch_account)).await;
        assert!(
            results[..30].iter().any(|result| matches!(result, Err(error) if error.code == ErrorCode::RateLimited))
        );
        assert!(results[30..].iter().all(Result::is_ok));
    }
}

#[test]
fn public_listener_needs_a_choice_of_access_before_it_writes_a_file() {
    let (genesis, directory) = (ScriptedChain::start().genesis.clone(), tempfile::tempdir().unwrap());
    let listen_address = ([0, 0, 0, 0], 0).into();
    let open_gateway = |access| {
        Gateway::open(GatewayConfig { listen_address, access, ..Default::default() }, genesis.clone(), directory.path())
    };
    let edge = Edge::start(&EdgeConfig { listen_address, ..Default::default() }, genesis.clone());
    for error in [open_gateway(None).err().unwrap().to_string(), edge.err().unwrap().to_string()] {
        assert!(error.contains("`access` is required"), "{error}");
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    assert!(open_gateway(Some(AccessConfig::Open)).is_ok());
}
