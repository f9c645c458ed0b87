//! Detects the end of a peer's response. Its end marker can overtake its batches, so the marker counts them.

use std::collections::BTreeMap;

use tilbury_types::NetworkKey;

use crate::environment::Environment;

#[derive(Debug, Default)]
struct Response {
    received_count: u32,
    announced_count: Option<u32>,
}

#[derive(Debug, Default)]
pub(crate) struct OpenResponses(BTreeMap<NetworkKey, Response>);

impl OpenResponses {
    pub(crate) fn record_request(&mut self, environment: &Environment, peer: NetworkKey) {
        self.0.retain(|peer, _| environment.find_peer(peer).is_some());
        self.0.insert(peer, Response::default());
    }

    /// Records a batch of `peer`, or its end marker with `announced_count`. Returns whether the response is complete.
    pub(crate) fn record_part(&mut self, peer: &NetworkKey, announced_count: Option<u32>) -> bool {
        let Some(response) = self.0.get_mut(peer) else { return false };
        match announced_count {
            Some(_) => response.announced_count = announced_count,
            None => response.received_count = response.received_count.saturating_add(1),
        }
        response.announced_count.is_some_and(|count| count <= response.received_count) && self.0.remove(peer).is_some()
    }
}
