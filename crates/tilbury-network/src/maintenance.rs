//! The periodic work for all peers.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tilbury_types::NetworkKey;
use tokio::time::{Instant, sleep};

use crate::dialer::run_dial;
use crate::error::ConnectionError;
use crate::frame::Route;
use crate::limits::MAINTENANCE_INTERVAL;
use crate::shared::{ENDPOINT_EXCHANGE_INTERVAL, Shared, build_endpoints_frame};

/// Sends heartbeats, closes silent sessions, starts dials and exchanges endpoints, with one timer for all peers.
pub(crate) async fn run_maintenance(shared: Arc<Shared>) {
    let mut next_exchange_time = Instant::now() + ENDPOINT_EXCHANGE_INTERVAL;
    loop {
        let (now, mut heartbeats) = (Instant::now(), Vec::new());
        for session in shared.list_sessions() {
            if session.has_timed_out(now) {
                shared.close_session(&session, &ConnectionError::Timeout);
            } else {
                session.send_heartbeats(now, &mut heartbeats);
                session.expire_segments(now);
            }
        }
        shared.datagram_queue.push_transmissions(heartbeats);
        detect_blocked_udp(&shared, now);
        detect_full_uplink(&shared, now);
        if now >= next_exchange_time {
            next_exchange_time = now + ENDPOINT_EXCHANGE_INTERVAL;
            exchange_endpoints(&shared, now);
        }
        let needs_dial = |peer: &NetworkKey| {
            *peer != shared.local_key && shared.peers.read().needs_dial(peer) && !shared.faults.is_blocked(peer)
        };
        for endpoint in shared.address_book.lock().start_due_dials(now, needs_dial) {
            shared.spawn_task(run_dial(shared.clone(), endpoint));
        }
        sleep(MAINTENANCE_INTERVAL).await;
    }
}

/// Logs when most peers stop confirming datagrams. A few such peers have the cause at their end.
fn detect_blocked_udp(shared: &Shared, now: Instant) {
    let sessions = &shared.peers.read().sessions;
    let blocked_count = sessions.values().filter(|session| session.is_udp_blocked(now)).count();
    let is_blocked = 2 * blocked_count > sessions.len();
    if shared.is_udp_blocked.swap(is_blocked, Ordering::Relaxed) != is_blocked && is_blocked {
        tracing::warn!(
            blocked_count,
            peer_count = sessions.len(),
            "UDP datagrams do not reach most peers, so this node uses TCP and packet loss delays its messages: unless \
             its link is saturated, allow UDP payloads of up to 1232 bytes to and from network.listen_address"
        );
    }
}

/// Only seeds and known peers count, because anyone can open other sessions and report what it likes.
fn detect_full_uplink(shared: &Shared, now: Instant) {
    let mut sessions = shared.list_sessions();
    sessions.retain(|it| it.budget.is_reserved.load(Ordering::Relaxed) && it.peer_version.decodes_version_6_messages());
    let full_count = sessions.iter().filter(|it| it.path.lock().shows_full_queue(now)).count();
    let backlog_count =
        sessions.iter().filter(|it| it.send_queues[Route::Bulk as usize].has_overdue_frame(now)).count();
    shared.uplink.lock().record_paths(sessions.len(), full_count, backlog_count, now);
}

fn exchange_endpoints(shared: &Shared, now: Instant) {
    let endpoints = shared.peers.read().list_endpoints();
    shared.address_book.lock().learn_endpoints(endpoints.clone(), now);
    let frame = build_endpoints_frame(endpoints);
    for session in shared.list_sessions().iter().filter(|session| session.restriction.is_none()) {
        session.send_frame(Route::Sync, frame.clone());
    }
}
