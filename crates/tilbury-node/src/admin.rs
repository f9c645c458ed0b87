//! The admin HTTP server. It has no authentication and, outside test networks, changes nothing.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{get, put};
use axum::{Json, Router};
use tilbury_ledger::StakingView;
use tilbury_network::LinkConditions;
use tokio::net::TcpListener;

use crate::admin_api::*;
use crate::admin_listener::serve_connections;
use crate::context::Context;
use crate::{NodeError, telemetry};

/// Time without a new final block, in slots, above which a node is unhealthy.
const MAX_HEALTHY_STALL_SLOT_COUNT: u64 = 12;
/// Time between the merges of recorded histogram samples, which bounds their memory without scrapes.
const METRICS_UPKEEP_INTERVAL: Duration = Duration::from_secs(10);

type SharedContext = State<Arc<Context>>;

pub(crate) async fn start_admin_server(context: &Arc<Context>) -> Result<(), NodeError> {
    let address = context.config.admin.listen_address;
    let listener =
        TcpListener::bind(address).await.map_err(|error| NodeError::Listen { address, reason: error.to_string() })?;
    let mut router = Router::new()
        .route(STATUS_PATH, get(get_status))
        .route(STAKING_PATH, get(get_staking))
        .route(HEALTH_PATH, get(check_health))
        .route(READINESS_PATH, get(check_readiness))
        .route(METRICS_PATH, get(async |State(context): SharedContext| telemetry::render_metrics(&context)));
    if context.config.testing.is_some() {
        let put_conditions = async |State(context): SharedContext, Json(conditions): Json<TestConditions>| {
            apply_conditions(&context, &conditions);
        };
        router = router.route(TEST_CONDITIONS_PATH, put(put_conditions));
    }
    context.spawn_task(serve_connections(listener, router.with_state(context.clone())));
    context.spawn_task(async {
        loop {
            tokio::time::sleep(METRICS_UPKEEP_INTERVAL).await;
            telemetry::RECORDER.run_upkeep();
        }
    });
    Ok(())
}

pub(crate) fn apply_conditions(context: &Context, conditions: &TestConditions) {
    context.vote_delay_ms.store(conditions.vote_delay_ms, Ordering::Relaxed);
    let to_duration = |delay_ms: f64| Duration::try_from_secs_f64(delay_ms / 1000.0).unwrap_or_default();
    context.network.set_link_conditions(LinkConditions {
        delays: conditions.link_delays_ms.iter().map(|(peer, delay_ms)| (*peer, to_duration(*delay_ms))).collect(),
        blocked_peers: conditions.blocked_peers.iter().copied().collect(),
    });
}

async fn get_status(State(context): SharedContext) -> Json<NodeStatus> {
    Json(context.get_status())
}

async fn get_staking(State(context): SharedContext) -> Result<Json<StakingView>, (StatusCode, &'static str)> {
    let state = context.get_finalized_state().ok_or((StatusCode::SERVICE_UNAVAILABLE, "the ledger is loading\n"))?;
    Ok(Json(StakingView::clone(&state.get_staking_view())))
}

async fn check_health(State(context): SharedContext) -> (StatusCode, String) {
    let stall_ms = context.get_stall_duration().as_millis() as u64;
    if stall_ms <= MAX_HEALTHY_STALL_SLOT_COUNT * context.genesis.parameters.slot_duration_ms {
        return match context.status.borrow().is_caught_up {
            true => (StatusCode::OK, "healthy\n".into()),
            false => (StatusCode::SERVICE_UNAVAILABLE, "not caught up\n".into()),
        };
    }
    let reachability = if context.status.borrow().is_quorum_reachable { "a" } else { "no" };
    (
        StatusCode::SERVICE_UNAVAILABLE,
        format!("the finalized block is {stall_ms} ms old; {reachability} quorum is reachable\n"),
    )
}

async fn check_readiness(State(context): SharedContext) -> (StatusCode, &'static str) {
    match &*context.status.borrow() {
        NodeStatus { needs_trusted_block: true, is_caught_up: false, .. } => {
            (StatusCode::SERVICE_UNAVAILABLE, "expired state; set sync.trusted_block or sync.checkpoint_file\n")
        }
        NodeStatus { is_caught_up: false, .. } => (StatusCode::SERVICE_UNAVAILABLE, "not caught up\n"),
        NodeStatus { is_fenced: true, .. } => (StatusCode::SERVICE_UNAVAILABLE, "fenced\n"),
        NodeStatus { is_seat_reachable: false, .. } => (StatusCode::SERVICE_UNAVAILABLE, "no seat is reachable\n"),
        _ => (StatusCode::OK, "ready\n"),
    }
}
