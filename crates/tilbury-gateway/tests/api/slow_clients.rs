//! Clients that hold a gateway's memory or connections by sending or reading slowly.

use std::num::NonZeroUsize;

use futures_util::future::select_all;
use futures_util::{SinkExt, StreamExt};
use tilbury_api::{BlockContents, MAX_REQUEST_BODY_SIZE, SubmitResponse, paths};
use tilbury_gateway::GatewayConfig;
use tilbury_types::{Transaction, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};

use crate::scripted_chain::{ScriptedChain, TIMEOUT, get_address, get_lane_stream, send_request};
use crate::subscriber::{Subscriber, open_socket, receive_bytes};

/// The limit of `docs/operate/gateway.md` on request bodies, and on block contents.
const MAX_BUFFERED_SIZE: usize = 256 << 20;

async fn read_status_line(connection: &mut TcpStream) -> String {
    let mut status_line = [0; 12];
    connection.read_exact(&mut status_line).await.unwrap();
    String::from_utf8_lossy(&status_line).into()
}

async fn connect_with_small_buffer(chain: &ScriptedChain) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(16 << 10).unwrap();
    socket.connect(chain.address.parse().unwrap()).await.unwrap()
}

/// Submits `transaction` in a body of the maximum size, and asserts that it is accepted.
async fn assert_largest_submission_is_accepted(chain: &ScriptedChain, transaction: &Transaction) {
    let mut body = serde_json::json!({ "transactions": [hex::encode(encode(transaction))] }).to_string().into_bytes();
    body.resize(MAX_REQUEST_BODY_SIZE, b' ');
    let response = send_request(chain.build_post(paths::TRANSACTIONS, body)).await.unwrap();
    assert!(serde_json::from_slice::<SubmitResponse>(&response).unwrap().results[0].is_accepted);
}

#[tokio::test]
async fn incomplete_uploads_from_the_same_address_block_no_submission() {
    let mut chain = ScriptedChain::start();
    let head = format!("POST {} HTTP/1.1\r\ncontent-length: {MAX_REQUEST_BODY_SIZE}\r\n\r\n", paths::TRANSACTIONS);
    let incomplete_request = [head.as_bytes(), &vec![b' '; MAX_REQUEST_BODY_SIZE - 1]].concat();
    let mut connections = Vec::new();
    for _ in 0..=MAX_BUFFERED_SIZE / MAX_REQUEST_BODY_SIZE {
        let mut connection = TcpStream::connect(&chain.address).await.unwrap();
        // The write fails if the gateway refuses this upload.
        let _ = connection.write_all(&incomplete_request).await;
        connections.push(connection);
    }
    // This refusal shows that the uploads have reached the limit.
    let responses = connections.iter_mut().map(|connection| Box::pin(read_status_line(connection)));
    assert_eq!(select_all(responses).await.0, "HTTP/1.1 503");
    let transaction = chain.sign_payments(1).remove(0);
    assert_largest_submission_is_accepted(&chain, &transaction).await;
}

#[tokio::test]
async fn unread_block_contents_block_no_submission_and_no_download() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(1, 16_000).await;
    let path = paths::fill_path(paths::BLOCK_CONTENTS, 1);
    let expected_bytes = encode(&chain.get_binary::<BlockContents>(&path).await);
    let mut connections = Vec::new();
    for _ in 0..MAX_BUFFERED_SIZE / expected_bytes.len() {
        let mut connection = connect_with_small_buffer(&chain).await;
        connection.write_all(format!("GET {path} HTTP/1.1\r\nconnection: close\r\n\r\n").as_bytes()).await.unwrap();
        assert_eq!(read_status_line(&mut connection).await, "HTTP/1.1 200");
        connections.push(connection);
    }
    let transaction = chain.sign_payments(1).remove(0);
    assert_largest_submission_is_accepted(&chain, &transaction).await;
    assert!(send_request(chain.build_get(&path)).await.unwrap() == expected_bytes);

    // The evicted response ends before its declared length, and the next one is complete.
    for (connection, is_complete) in connections.iter_mut().zip([false, true]) {
        let mut response = Vec::new();
        connection.read_to_end(&mut response).await.unwrap();
        assert!(String::from_utf8_lossy(&response).contains(&format!("content-length: {}\r\n", expected_bytes.len())));
        assert_eq!(response.ends_with(&expected_bytes), is_complete);
    }
}

#[tokio::test]
async fn unread_backlogs_stay_within_the_shared_limit() {
    let max_buffered_bytes = NonZeroUsize::new(256 << 10).unwrap();
    let mut chain = ScriptedChain::start_with(GatewayConfig { max_buffered_bytes, ..GatewayConfig::default() });
    chain.produce_blocks(1, 4000).await;
    let query = format!("address={}&lane=0&from_sequence=1&term=0&height=0", get_address(1));
    let url = format!("ws://{}{}?{query}", chain.address, paths::SUBSCRIPTION);
    let mut sockets = Vec::new();
    for _ in 0..64 {
        sockets.push(tokio_tungstenite::client_async(&url, connect_with_small_buffer(&chain).await).await.unwrap().0);
    }
    chain.wait_for_status(|status| status.subscriber_count <= 32).await;
    // The write timeout would end all of them. Eviction spares the newest ones, which can still read their backlog.
    let mut complete_count = 0;
    for mut socket in sockets {
        let mut size = 0;
        while let Some(Ok(message)) = futures_util::StreamExt::next(&mut socket).await {
            size += message.len();
            if size > 1 << 20 {
                complete_count += 1;
                break;
            }
        }
    }
    assert!((1..=32).contains(&complete_count), "{complete_count} subscribers were kept");
    Subscriber::connect(&chain, get_lane_stream(1), 1).await.verify_through(4000).await;
}

#[tokio::test]
async fn leaked_idle_connections_exclude_no_client_and_end_no_subscription() {
    let max_connections = NonZeroUsize::new(8).unwrap();
    let mut chain = ScriptedChain::start_with(GatewayConfig { max_connections, ..GatewayConfig::default() });
    let mut subscriber = Subscriber::connect(&chain, get_lane_stream(1), 1).await;
    let mut connections = Vec::new();
    for _ in 1..max_connections.get() {
        let mut connection = TcpStream::connect(&chain.address).await.unwrap();
        connection.write_all(format!("GET {} HTTP/1.1\r\n\r\n", paths::STATUS).as_bytes()).await.unwrap();
        assert_eq!(read_status_line(&mut connection).await, "HTTP/1.1 200");
        connections.push(connection);
    }
    // The idle timeout is twice `TIMEOUT`. A refusal that takes over a second closes its connection without an answer.
    let is_served = async || chain.build_get(paths::STATUS).send().await.is_ok_and(|it| it.status().is_success());
    let request_status = async { while !is_served().await {} };
    tokio::time::timeout(TIMEOUT, request_status).await.unwrap();
    connections[0].read_to_end(&mut Vec::new()).await.unwrap();
    chain.produce_blocks(1, 1).await;
    subscriber.verify_through(1).await;
}

#[tokio::test]
async fn incomplete_stream_messages_count_against_the_limit() {
    assert_one_stream_is_evicted(false).await;
}

#[tokio::test]
async fn read_buffers_of_idle_streams_count_against_the_limit() {
    assert_one_stream_is_evicted(true).await;
}

async fn assert_one_stream_is_evicted(is_message_complete: bool) {
    let max_buffered_bytes = NonZeroUsize::new(1_500_000).unwrap();
    let chain = ScriptedChain::start_with(GatewayConfig { max_buffered_bytes, ..GatewayConfig::default() });
    let mut sockets = Vec::new();
    for _ in 0..4 {
        let mut socket = open_socket(&chain, paths::SUBMISSION_STREAM).await.unwrap();
        let fragment = Frame::message(vec![0; 500_000], OpCode::Data(Data::Binary), is_message_complete);
        // The write can fail if the gateway evicts this message.
        let _ = socket.send(Message::Frame(fragment)).await;
        if is_message_complete {
            receive_bytes(&mut socket).await;
        }
        sockets.push(socket);
    }
    let closure = select_all(sockets.iter_mut().map(StreamExt::next));
    assert!(matches!(tokio::time::timeout(TIMEOUT, closure).await.expect("no stream is closed").0, Some(Err(_))));
}

#[tokio::test]
async fn new_connection_replaces_an_upload_without_a_body() {
    let chain = ScriptedChain::start_with(GatewayConfig { max_connections: NonZeroUsize::MIN, ..Default::default() });
    let mut upload = TcpStream::connect(&chain.address).await.unwrap();
    let head = format!("POST {} HTTP/1.1\r\ncontent-length: 1\r\n\r\n", paths::TRANSACTIONS);
    upload.write_all(head.as_bytes()).await.unwrap();
    let request_status = async { while send_request(chain.build_get(paths::STATUS)).await.is_err() {} };
    tokio::time::timeout(TIMEOUT, request_status).await.unwrap();
    assert!(upload.read_u8().await.is_err(), "the upload has lasted until its timeout");
}
