//! The lanes that terminals have subscribed to since the server's start, for the operator of a fleet.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::Serialize;
use tilbury_types::{Address, Lane};

/// Number of lanes at which those without a subscription are forgotten.
const MAX_LANE_COUNT: usize = 1 << 20;

/// The latest handshake or message of any subscriber of a lane.
#[derive(Clone, Serialize)]
pub(crate) struct Contact {
    pub(crate) last_contact_ms: u64,
    pub(crate) ip_address: IpAddr,
    pub(crate) customer: Option<Box<str>>,
}

/// A lane's entry. The list and each of the lane's subscriptions hold one reference.
pub(crate) type SharedContact = Arc<Mutex<Contact>>;

#[derive(Serialize)]
struct TerminalView {
    address: Address,
    lane: Lane,
    subscription_count: usize,
    #[serde(flatten)]
    contact: Contact,
}

#[derive(Default)]
pub(crate) struct TerminalList(Mutex<HashMap<(Address, Lane), SharedContact>>);

impl TerminalList {
    /// Records `contact`, and returns the entry that the new subscription must hold and update.
    pub(crate) fn register_subscription(&self, address: Address, lane: Lane, contact: Contact) -> SharedContact {
        let mut lanes = self.0.lock();
        if lanes.len().is_multiple_of(MAX_LANE_COUNT) {
            lanes.retain(|_, entry| Arc::strong_count(entry) > 1);
        }
        let entry = lanes.entry((address, lane)).and_modify(|entry| *entry.lock() = contact.clone());
        entry.or_insert_with(|| Arc::new(Mutex::new(contact))).clone()
    }

    /// Returns the JSON list of all lanes, the longest silent one first.
    pub(crate) fn render_json(&self) -> String {
        let mut views = Vec::from_iter(self.0.lock().iter().map(|(&(address, lane), entry)| TerminalView {
            address,
            lane,
            subscription_count: Arc::strong_count(entry) - 1,
            contact: entry.lock().clone(),
        }));
        views.sort_unstable_by_key(|view| view.contact.last_contact_ms);
        serde_json::to_string(&views).expect("a view has only string keys")
    }
}
