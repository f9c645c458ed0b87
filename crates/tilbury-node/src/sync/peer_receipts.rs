//! Requests pages of receipts from peers on behalf of this node's gateway, which verifies them.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tilbury_network::{Message, Network};
use tilbury_sync::{FRAGMENT_SIZE, Request, SyncMessage};
use tilbury_types::{Height, NetworkKey, decode};
use tokio::sync::mpsc;

use crate::clock::get_monotonic_us;

/// Time without a new fragment after which a request has failed. A peer of version 0.3.0 never answers.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
/// It distinguishes the IDs of these requests from those of [`tilbury_sync::ChainSync`], which follow the clock.
const ID_FLAG: u64 = 1 << 63;

/// The receiver of each open request, by peer and ID.
type OpenRequests = HashMap<(NetworkKey, u64), mpsc::UnboundedSender<Message>>;

/// A client of the receipts of peer gateways. Clones share their requests.
#[derive(Clone)]
pub struct PeerReceiptClient {
    network: Network,
    requests: Arc<Mutex<OpenRequests>>,
}

impl PeerReceiptClient {
    pub(crate) fn new(network: Network) -> Self {
        Self { network, requests: Arc::default() }
    }

    /// Takes the responses to this client out of `messages`, and passes all others to `sync`.
    pub(crate) async fn route_messages(
        self,
        mut messages: mpsc::UnboundedReceiver<Message>,
        sync: mpsc::UnboundedSender<Message>,
    ) {
        while let Some(message) = messages.recv().await {
            let id = SyncMessage::read_response_id(&message.payload);
            let receiver = id.and_then(|id| self.requests.lock().get(&(message.peer, id)).cloned());
            drop(receiver.as_ref().unwrap_or(&sync).send(message));
        }
    }

    /// Returns the connected peers.
    pub fn list_peers(&self) -> Vec<NetworkKey> {
        self.network.get_peers()
    }

    /// Returns the unverified response of `peer` to [`Request::Receipts`], or `None` if it has no gateway, cannot read
    /// that page or is silent. It is safe to cancel.
    pub async fn fetch_page(&self, peer: NetworkKey, first_height: Height, first_index: u32) -> Option<Vec<u8>> {
        self.fetch_response(peer, Request::Receipts { first_height, first_index }).await
    }

    /// As [`Self::fetch_page`], for any `request`.
    pub(super) async fn fetch_response(&self, peer: NetworkKey, request: Request) -> Option<Vec<u8>> {
        let id = rand::random::<u64>() | ID_FLAG;
        let (sender, mut messages) = mpsc::unbounded_channel();
        {
            let mut requests = self.requests.lock();
            requests.retain(|_, sender| !sender.is_closed());
            requests.insert((peer, id), sender);
        }
        let outbound = SyncMessage::Request { id, request }.to_outbound(peer);
        self.network.send_messages(get_monotonic_us(), [(outbound, Duration::ZERO)]);
        let mut fragments = BTreeMap::new();
        for _ in 0..request.get_max_fragment_count() {
            let message = tokio::time::timeout(SILENCE_TIMEOUT, messages.recv()).await.ok()??;
            let SyncMessage::Fragment { index, count, bytes, .. } = decode(&message.payload).ok()? else { return None };
            fragments.insert(index, Some(bytes).filter(|bytes| bytes.len() <= FRAGMENT_SIZE)?);
            if fragments.len() == usize::from(count) {
                return Some(Vec::from_iter(fragments.into_values()).concat());
            }
        }
        None
    }
}
