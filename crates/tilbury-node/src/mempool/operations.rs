//! The operations that wait for a block, and their verification.
//!
//! A signature check costs a pairing, so it runs on one thread, after the ledger's cheap checks, with a quota per peer.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tilbury_ledger::FinalizedState;
use tilbury_network::Channel;
use tilbury_types::{Evidence, MAX_SEAT_COUNT, NetworkKey, Operation};

use super::gossip::BulkMessage;
use super::verifier::STOP_POLL_INTERVAL;
use crate::context::Context;
use crate::{NodeError, SubmitError, telemetry};

/// Number of operations, verified or not, from which only the seats and the standby can add further ones.
const MAX_OPERATION_COUNT: usize = 8 * MAX_SEAT_COUNT as usize;
/// Maximum number of operations from one peer.
const MAX_PEER_OPERATION_COUNT: usize = 32;
/// Number of finalizations for which an operation that has no effect yet is kept.
const MAX_WAIT_COUNT: u32 = 16;
/// Maximum number of slots over which the validators spread their checkpoint signatures.
const MAX_CHECKPOINT_SPREAD_SLOTS: u64 = 12;

struct PooledOperation {
    operation: Operation,
    origin: NetworkKey,
    wait_count: u32,
}

#[derive(Default)]
pub(crate) struct OperationPool {
    verified: Vec<PooledOperation>,
    unverified: VecDeque<PooledOperation>,
}

impl OperationPool {
    /// Returns whether the pool holds `operation` and has verified it.
    pub(crate) fn contains(&self, operation: &Operation) -> bool {
        self.verified.iter().any(|pooled| pooled.operation == *operation)
    }

    /// Returns the verified operations in the order of their arrival.
    pub(crate) fn list_operations(&self) -> Vec<Operation> {
        self.verified.iter().map(|pooled| pooled.operation.clone()).collect()
    }

    /// Drops the operations that have no effect on `state` or its descendants.
    pub(crate) fn remove_obsolete(&mut self, state: &FinalizedState) {
        self.verified.retain_mut(|pooled| match state.check_operation(&pooled.operation) {
            Ok(()) => true,
            Err(rejection) => {
                pooled.wait_count += 1;
                rejection.is_retryable() && pooled.wait_count <= MAX_WAIT_COUNT
            }
        });
    }

    fn queue_operation(&mut self, origin: NetworkKey, is_candidate: bool, operation: Operation) {
        let origins = self.verified.iter().chain(&self.unverified).map(|pooled| pooled.origin);
        let has_capacity = origins.filter(|other| *other == origin).count() < MAX_PEER_OPERATION_COUNT
            && (is_candidate || self.verified.len() + self.unverified.len() < MAX_OPERATION_COUNT);
        if has_capacity && !self.contains(&operation) {
            self.unverified.push_back(PooledOperation { operation, origin, wait_count: 0 });
        }
    }
}

/// Returns `operation` if it can have an effect, or the evidence against it if it signs a false checkpoint.
fn screen_operation(state: &FinalizedState, operation: Operation) -> Option<Operation> {
    let Err(rejection) = state.check_operation(&operation) else { return Some(operation) };
    if matches!(operation, Operation::CheckpointSignature(_)) {
        let signed = operation.to_signed_statements().remove(0);
        let evidence = Operation::Evidence(Evidence::FalseCheckpoint(Box::new(signed)));
        if state.check_operation(&evidence).is_ok() {
            return Some(evidence);
        }
    }
    rejection.is_retryable().then_some(operation)
}

pub(super) fn receive_operation(context: &Context, origin: NetworkKey, operation: Operation) {
    if !context.is_validator() || context.peers.is_penalized(&origin) {
        return;
    }
    if let Some(operation) = context.get_finalized_state().and_then(|state| screen_operation(&state, operation)) {
        let is_candidate = context.peers.is_known(&origin);
        context.mempool.operations.lock().queue_operation(origin, is_candidate, operation);
        context.mempool.operation_signal.notify_one();
    }
}

pub(super) fn verify_operations(context: &Context) -> Result<(), NodeError> {
    let mempool = &context.mempool;
    while !context.stop_token.is_cancelled() {
        let mut pool = mempool.operations.lock();
        let Some(pooled) = pool.unverified.pop_front() else {
            mempool.operation_signal.wait_for(&mut pool, STOP_POLL_INTERVAL);
            continue;
        };
        if pool.contains(&pooled.operation) || context.peers.is_penalized(&pooled.origin) {
            continue;
        }
        drop(pool);
        match pooled.operation.verify(&context.chain_id) {
            Ok(()) => mempool.operations.lock().verified.push(pooled),
            Err(error) => {
                telemetry::report_invalid_message(pooled.origin, &error.to_string());
                context.peers.penalize_peer(pooled.origin);
            }
        }
    }
    Ok(())
}

fn broadcast_operation(context: &Context, operation: Operation) {
    context.network.broadcast(Channel::Bulk, BulkMessage::Operation(operation.clone().into()).to_payload());
    let own_key = context.status.borrow().network_key;
    receive_operation(context, own_key, operation);
}

/// Broadcasts an operation from this node's consensus, unless the chain has it already.
pub(crate) fn submit_own_operation(context: &Arc<Context>, operation: Operation) {
    // Every validator signs a checkpoint at the same moment, and each signature costs every validator a pairing. A
    // random delay keeps that work away from the votes of the handoff.
    let parameters = &context.genesis.parameters;
    let spread_slots = match operation {
        Operation::CheckpointSignature(_) => {
            ((parameters.epoch_length - parameters.switch_delay) / 10).min(MAX_CHECKPOINT_SPREAD_SLOTS)
        }
        _ => 0,
    };
    let delay = Duration::from_millis(rand::random_range(0..=spread_slots * parameters.slot_duration_ms));
    let task_context = context.clone();
    context.spawn_task(async move {
        tokio::time::sleep(delay).await;
        let rejection = task_context.get_finalized_state().and_then(|state| state.check_operation(&operation).err());
        if rejection.is_none_or(|rejection| rejection.is_retryable()) {
            broadcast_operation(&task_context, operation);
        }
    });
}

/// Verifies an operation from a client and broadcasts it.
pub(crate) async fn submit_client_operation(context: &Arc<Context>, operation: Operation) -> Result<(), SubmitError> {
    let state = context.get_finalized_state().ok_or(SubmitError::NotCaughtUp)?;
    state.check_operation(&operation).map_err(|rejection| SubmitError::InvalidEvidence(rejection.to_string()))?;
    let _permit = context.mempool.verification_permits.acquire().await;
    let context = context.clone();
    let verify_and_broadcast = move || {
        operation.verify(&context.chain_id).map_err(|error| SubmitError::InvalidEvidence(error.to_string()))?;
        broadcast_operation(&context, operation);
        Ok(())
    };
    tokio::task::spawn_blocking(verify_and_broadcast).await.unwrap_or(Err(SubmitError::NotCaughtUp))
}
