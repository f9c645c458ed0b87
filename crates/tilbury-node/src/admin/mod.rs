//! The admin HTTP server. Only the list of terminals has authentication. Outside test networks, it changes nothing.

pub(crate) mod api;
pub(crate) mod listener;
pub(crate) mod seat_health;
pub(crate) mod terminals;

use std::net::SocketAddr;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{get, put};
use axum::{Json, Router};
use tilbury_ledger::StakingView;
use tokio::net::TcpListener;

use crate::admin::api::*;
use crate::admin::listener::serve_connections;
use crate::faults::InjectedFaults;
use crate::{GatewayCheck, NodeError, NodeHandle, telemetry};

/// Time between the merges of recorded histogram samples, which bounds their memory without scrapes.
const METRICS_UPKEEP_INTERVAL: Duration = Duration::from_secs(10);

type NodeState = State<NodeHandle>;

pub(crate) async fn bind_listener(address: SocketAddr) -> Result<TcpListener, NodeError> {
    TcpListener::bind(address).await.map_err(|error| NodeError::Listen { address, reason: error.to_string() })
}

/// Serves the API of `node`. `faults` is present only on a test network.
pub(crate) fn start_admin_server(
    node: &NodeHandle,
    listener: TcpListener,
    gateway_callbacks: Option<(GatewayCheck, terminals::TerminalExport)>,
    terminal_access: terminals::TerminalAccess,
    faults: Option<InjectedFaults>,
) {
    let (gateway_check, list_terminals) = gateway_callbacks.unzip();
    let mut router = list_terminals
        .map_or_else(Router::new, |export| terminals::build_terminals_route(export, terminal_access))
        .route(STATUS_PATH, get(get_status))
        .route(STAKING_PATH, get(get_staking))
        .route(tilbury_api::paths::SEATS, get(async |State(node): NodeState| Json(node.list_seat_health())))
        .route(HEALTH_PATH, get(check_health))
        .route(READINESS_PATH, get(move |node| check_readiness(node, gateway_check)))
        .route(METRICS_PATH, get(async |State(node): NodeState| telemetry::render_metrics(&node)));
    if let Some(faults) = faults {
        let put_conditions = async move |State(node): NodeState, Json(conditions): Json<TestConditions>| {
            faults.set_conditions(&node.network, conditions);
        };
        router = router.route(TEST_CONDITIONS_PATH, put(put_conditions));
    }
    node.supervisor.spawn_task(serve_connections(listener, router.with_state(node.clone())));
    node.supervisor.spawn_task(async {
        loop {
            tokio::time::sleep(METRICS_UPKEEP_INTERVAL).await;
            telemetry::RECORDER.run_upkeep();
        }
    });
}

async fn get_status(State(node): NodeState) -> Json<NodeStatus> {
    let status = node.get_status();
    Json(NodeStatus { is_caught_up: status.is_caught_up && !node.is_isolated(), ..status })
}

async fn get_staking(State(node): NodeState) -> Result<Json<StakingView>, (StatusCode, &'static str)> {
    let state = node.view.get_finalized_state().ok_or((StatusCode::SERVICE_UNAVAILABLE, "the ledger is loading\n"))?;
    Ok(Json(StakingView::clone(&state.get_staking_view())))
}

async fn check_health(State(node): NodeState) -> (StatusCode, String) {
    let stall_ms = node.view.get_stall_duration().as_millis() as u64;
    if !node.view.is_stalled() {
        return match node.view.get_status().is_caught_up {
            true => (StatusCode::OK, "healthy\n".into()),
            false => (StatusCode::SERVICE_UNAVAILABLE, "not caught up\n".into()),
        };
    }
    let reachability = if node.view.get_status().is_quorum_reachable { "a" } else { "no" };
    (
        StatusCode::SERVICE_UNAVAILABLE,
        format!("the finalized block is {stall_ms} ms old; {reachability} quorum is reachable\n"),
    )
}

async fn check_readiness(State(node): NodeState, gateway_check: Option<GatewayCheck>) -> (StatusCode, String) {
    let (status, message) = check_participation(&node, gateway_check);
    match node.stores.blocks.get_missing_range().filter(|_| status.is_success()) {
        Some(range) => (
            StatusCode::SERVICE_UNAVAILABLE,
            format!("the archive lacks blocks {} to {}\n", range.start(), range.end()),
        ),
        None => (status, message.into()),
    }
}

fn check_participation(node: &NodeHandle, gateway_check: Option<GatewayCheck>) -> (StatusCode, &'static str) {
    let consensus = node.view.sample.lock().map(|sample| sample.consensus);
    let is_suspended = consensus.is_some_and(|status| status.is_suspended);
    match node.view.get_status() {
        NodeStatus { needs_trusted_block: true, .. } => {
            (StatusCode::SERVICE_UNAVAILABLE, "expired state; set sync.trusted_block or sync.checkpoint_file\n")
        }
        NodeStatus { finalized, .. } if finalized.height < node.view.trusted_height => {
            (StatusCode::SERVICE_UNAVAILABLE, "not caught up; waiting for the trusted block\n")
        }
        _ if consensus.is_some_and(|status| status.needs_confirmation) => (
            StatusCode::SERVICE_UNAVAILABLE,
            "unconfirmed state; check the clock, and start every seat. If that does not help, run `node --trust-block`\n",
        ),
        NodeStatus { is_caught_up: false, is_seat_reachable: false, vote_key: None, .. } if consensus.is_some() => {
            (StatusCode::SERVICE_UNAVAILABLE, "not caught up; no seat is reachable, or none lists this gateway\n")
        }
        NodeStatus { is_caught_up: false, .. } => (StatusCode::SERVICE_UNAVAILABLE, "not caught up\n"),
        NodeStatus { is_fenced: true, .. } => (StatusCode::SERVICE_UNAVAILABLE, "fenced\n"),
        _ if consensus.is_some_and(|status| status.is_behind_watermark) => {
            (StatusCode::SERVICE_UNAVAILABLE, "not caught up; waiting for the certificate of the signer's round\n")
        }
        NodeStatus { is_seat_reachable: false, .. } => (StatusCode::SERVICE_UNAVAILABLE, "no seat is reachable\n"),
        _ if is_suspended => (StatusCode::SERVICE_UNAVAILABLE, "suspended; no quorum is connected\n"),
        NodeStatus { finalized, .. } if gateway_check.is_some_and(|is_serving| !is_serving(finalized.height)) => {
            (StatusCode::SERVICE_UNAVAILABLE, "not caught up; the gateway does not serve clients yet\n")
        }
        _ => (StatusCode::OK, "ready\n"),
    }
}
