//! A proxy of the EVM node that edits or refuses requests.

use alloy::transports::http::reqwest::Client;
use serde_json::{Value, json};
use tilbury_relay::Partner;

use crate::node::EvmNode;
use crate::support::create_partner;

/// Returns the relayer's connection to `node`. `edit_request` can change each JSON-RPC request, and accepts or refuses it.
pub(crate) async fn connect_through_proxy(
    node: &EvmNode,
    edit_request: impl Fn(&mut Value) -> bool + Clone + Send + Sync + 'static,
) -> Partner {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let partner = create_partner(&format!("http://{}", listener.local_addr().unwrap()), &node.keys[1]);
    let (client, node_url) = (Client::builder().no_proxy().build().unwrap(), node.url.clone());
    let router = axum::Router::new().fallback(async move |body: String| {
        let mut request: Value = serde_json::from_str(&body).unwrap();
        if !edit_request(&mut request) {
            return json!({"jsonrpc": "2.0", "id": request["id"], "error": {"code": -32005, "message": "limit"}})
                .to_string();
        }
        client.post(node_url).json(&request).send().await.unwrap().text().await.unwrap()
    });
    tokio::spawn(axum::serve(listener, router).into_future());
    partner
}
