//! A webhook's receiver that verifies each signature, and fails half of its requests.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};

use axum::http::{HeaderMap, StatusCode};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hmac::{Hmac, KeyInit, Mac};
use serde_json::Value;

/// The content of the secret's file.
pub(crate) const WEBHOOK_SECRET: &str = "whsec_BwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcH\n";

#[derive(Default)]
struct State {
    request_count: usize,
    payments: Vec<Value>,
    processed_ids: HashSet<String>,
}

pub(crate) struct WebhookReceiver {
    pub(crate) url: String,
    state: Arc<Mutex<State>>,
    _runtime: tokio::runtime::Runtime,
}

/// Of four requests, the first fails before the receiver has acted, and the third afterwards.
fn handle_request(state: &mut State, headers: &HeaderMap, body: &str) -> StatusCode {
    let [id, timestamp, signature] =
        ["id", "timestamp", "signature"].map(|it| headers[format!("webhook-{it}")].to_str().unwrap());
    let signer =
        Hmac::<sha2::Sha256>::new_from_slice(&[7; 24]).unwrap().chain_update(format!("{id}.{timestamp}.{body}"));
    signer.verify_slice(&BASE64_STANDARD.decode(signature.strip_prefix("v1,").unwrap()).unwrap()).unwrap();
    state.request_count += 1;
    if state.request_count % 4 != 1 && state.processed_ids.insert(id.into()) {
        state.payments.push(serde_json::from_str(body).unwrap());
    }
    [StatusCode::OK, StatusCode::FOUND, StatusCode::NO_CONTENT, StatusCode::BAD_GATEWAY][state.request_count % 4]
}

impl WebhookReceiver {
    pub(crate) fn start() -> Self {
        let (runtime, state) = (tokio::runtime::Runtime::new().unwrap(), Arc::new(Mutex::new(State::default())));
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let (url, handler_state) = (format!("http://{}/", listener.local_addr().unwrap()), state.clone());
        let handler = async move |headers: HeaderMap, body: String| {
            handle_request(&mut handler_state.lock().unwrap(), &headers, &body)
        };
        runtime
            .spawn(axum::serve(listener, axum::Router::new().route("/", axum::routing::post(handler))).into_future());
        Self { url, state, _runtime: runtime }
    }

    /// Returns the number of requests, and the payments on which the receiver has acted.
    pub(crate) fn read_state(&self) -> (usize, Vec<Value>) {
        let state = self.state.lock().unwrap();
        (state.request_count, state.payments.clone())
    }
}
