//! The requirements of RFC 6455 on a server, for both WebSocket paths.

use futures_util::{SinkExt, StreamExt};
use tilbury_api::paths;
use tokio::io::AsyncWriteExt;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::CloseFrame;

use crate::scripted_chain::{ScriptedChain, TIMEOUT, get_address};
use crate::subscriber::{Socket, open_socket};

fn list_socket_paths() -> [String; 2] {
    let query = format!("address={}&from_sequence=1&term=0&height=0", get_address(1));
    [format!("{}?{query}", paths::SUBSCRIPTION), paths::SUBMISSION_STREAM.into()]
}

async fn receive_control_message(socket: &mut Socket) -> Message {
    let mut messages = socket.map(Result::unwrap).filter(|message| std::future::ready(!message.is_binary()));
    tokio::time::timeout(TIMEOUT, messages.next()).await.unwrap().unwrap()
}

pub(crate) async fn receive_close_code(socket: &mut Socket) -> u16 {
    match receive_control_message(socket).await {
        Message::Close(Some(frame)) => frame.code.into(),
        message => panic!("expected a close frame with a status, received {message:?}"),
    }
}

#[tokio::test]
async fn ping_and_close_frames_are_answered() {
    let chain = ScriptedChain::start();
    for path in list_socket_paths() {
        let mut socket = open_socket(&chain, &path).await.unwrap();
        socket.send(Message::Ping("data".into())).await.unwrap();
        assert_eq!(receive_control_message(&mut socket).await, Message::Pong("data".into()));
        socket.close(Some(CloseFrame { code: 1001.into(), reason: "".into() })).await.unwrap();
        assert_eq!(receive_close_code(&mut socket).await, 1001, "{path}");
    }
}

#[tokio::test]
async fn invalid_frames_end_the_connection_with_their_status() {
    let chain = ScriptedChain::start();
    let cases: [(&str, &[u8], u16); 6] = [
        ("no mask", &[0x82, 0x01, 0], 1002),
        ("reserved bit", &[0xc2, 0x80, 0, 0, 0, 0], 1002),
        ("fragmented ping", &[0x09, 0x80, 0, 0, 0, 0], 1002),
        ("continuation without a start", &[0x80, 0x80, 0, 0, 0, 0], 1002),
        ("text that is not UTF-8", &[0x81, 0x81, 0, 0, 0, 0, 0xff], 1007),
        ("4 GiB", &[0x82, 0xff, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0], 1009),
    ];
    for (path, (name, frame, expected_code)) in itertools::iproduct!(list_socket_paths(), cases) {
        let mut socket = open_socket(&chain, &path).await.unwrap();
        socket.get_mut().write_all(frame).await.unwrap();
        assert_eq!(receive_close_code(&mut socket).await, expected_code, "{name} at {path}");
    }
}

#[tokio::test]
async fn invalid_handshake_is_refused_with_the_supported_version() {
    let chain = ScriptedChain::start();
    let cases = [("8", "dGhlIHNhbXBsZSBub25jZQ=="), ("13", "c2hvcnQ=")];
    for (path, (version, key)) in itertools::iproduct!(list_socket_paths(), cases) {
        let request = (chain.build_get(&path).header("connection", "upgrade").header("upgrade", "websocket"))
            .header("sec-websocket-version", version)
            .header("sec-websocket-key", key);
        let response = request.send().await.unwrap();
        assert_eq!(response.status(), 400);
        assert_eq!(response.headers()["sec-websocket-version"], "13");
    }
}
