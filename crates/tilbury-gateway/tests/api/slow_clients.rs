//! Clients that hold a gateway's memory by sending or reading a body slowly.

use futures_util::future::select_all;
use tilbury_api::{BlockContents, MAX_REQUEST_BODY_SIZE, SubmitResponse, paths};
use tilbury_types::{Transaction, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use crate::scripted_chain::{ScriptedChain, send_request};

/// The limit of `docs/gateway.md` on request bodies, and on block contents.
const MAX_BUFFERED_SIZE: usize = 256 << 20;

async fn read_status_line(connection: &mut TcpStream) -> String {
    let mut status_line = [0; 12];
    connection.read_exact(&mut status_line).await.unwrap();
    String::from_utf8_lossy(&status_line).into()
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
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(16 << 10).unwrap();
        let mut connection = socket.connect(chain.address.parse().unwrap()).await.unwrap();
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
