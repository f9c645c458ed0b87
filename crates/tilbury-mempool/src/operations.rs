//! The operations that wait for a block.
//!
//! A signature check costs a pairing, so one runs at a time, after the ledger's cheap checks. Peers take turns, seats
//! first. Verified operations are bounded per signing key and not per peer, because anyone can create peers. So no peer
//! and no key can keep another key's operation out.

use std::collections::{BTreeMap, VecDeque};

use rand::RngExt;
use tilbury_ledger::FinalizedState;
use tilbury_types::{BlsPublicKey, Evidence, NetworkKey, Operation, OperationError, parse_heartbeat_nonce};

use crate::environment::Environment;
use crate::gossip::Gossip;
use crate::interface::{MempoolEffect, SubmitError};
use crate::verification::{OperationSource, SubmissionId, Task};

/// Maximum number of unverified operations from one peer.
const MAX_PEER_OPERATION_COUNT: usize = 32;
/// Maximum number of clients' items of evidence that wait for their verification.
const MAX_CLIENT_EVIDENCE_COUNT: usize = 32;
/// Maximum number of verified checkpoint signatures and fence nonces of one vote key.
const MAX_KEY_OPERATION_COUNT: usize = 8;
/// Number of finalizations for which an operation that has no effect yet is kept.
const MAX_WAIT_COUNT: u32 = 16;
/// Number of finalizations after which evidence that has not taken effect is broadcast again.
const EVIDENCE_REPEAT_INTERVAL: u32 = 8;
/// Maximum number of slots over which the validators spread their checkpoint signatures.
const MAX_CHECKPOINT_SPREAD_SLOTS: u64 = 12;

#[derive(Debug)]
struct VerifiedOperation {
    operation: Operation,
    /// See [`list_subjects`].
    subjects: Vec<BlsPublicKey>,
    wait_count: u32,
    /// Number of finalizations since its arrival.
    finalization_count: u32,
}

#[derive(Debug, Default)]
pub(crate) struct OperationPool {
    verified: Vec<VerifiedOperation>,
    unverified: BTreeMap<NetworkKey, VecDeque<Operation>>,
    /// The peer whose operation was verified last.
    last_peer: Option<NetworkKey>,
    is_verifying: bool,
    client_evidence: VecDeque<(SubmissionId, Operation)>,
    is_verifying_client: bool,
    /// This node's own operations, each with the time of its broadcast.
    delayed: Vec<(u64, Operation)>,
}

impl OperationPool {
    pub(crate) fn is_verified(&self, operation: &Operation) -> bool {
        self.verified.iter().any(|pooled| pooled.operation == *operation)
    }

    /// Returns the verified operations in the order of their arrival.
    pub(crate) fn list_operations(&self) -> Vec<Operation> {
        self.verified.iter().map(|pooled| pooled.operation.clone()).collect()
    }

    pub(crate) fn get_next_deadline_us(&self) -> Option<u64> {
        self.delayed.iter().map(|(due_us, _)| *due_us).min()
    }

    /// Returns whether `operation` is new, and one of its subjects is below its limit. Evidence has a limit of one.
    fn has_capacity(&self, operation: &Operation) -> bool {
        let is_evidence = |operation: &Operation| matches!(operation, Operation::Evidence(_));
        let max_count = if is_evidence(operation) { 1 } else { MAX_KEY_OPERATION_COUNT };
        let is_below_limit = |key: &BlsPublicKey| {
            let same_kind = self.verified.iter().filter(|it| is_evidence(&it.operation) == is_evidence(operation));
            same_kind.filter(|pooled| pooled.subjects.contains(key)).count() < max_count
        };
        !self.is_verified(operation) && list_subjects(operation).iter().any(is_below_limit)
    }

    fn add_verified(&mut self, environment: &Environment, operation: Operation) {
        let is_needed = environment.config.is_validator || matches!(operation, Operation::Evidence(_));
        if is_needed && self.has_capacity(&operation) {
            self.verified.push(VerifiedOperation {
                subjects: list_subjects(&operation),
                operation,
                wait_count: 0,
                finalization_count: 0,
            });
        }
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

    /// Must be called once per finalization. Validators keep evidence in memory only, and its sender may not repeat it.
    pub(crate) fn repeat_evidence(&mut self, environment: &mut Environment) {
        for pooled in self.verified.iter_mut().filter(|pooled| matches!(pooled.operation, Operation::Evidence(_))) {
            pooled.finalization_count += 1;
            if pooled.finalization_count.is_multiple_of(EVIDENCE_REPEAT_INTERVAL) {
                environment.broadcast_message(&Gossip::Operation(Box::new(pooled.operation.clone())));
            }
        }
    }

    /// Drops the unverified operations of the peers that are no longer connected.
    pub(crate) fn remove_disconnected(&mut self, environment: &Environment) {
        self.unverified.retain(|peer, _| environment.find_peer(peer).is_some());
    }

    pub(crate) fn receive_operation(&mut self, environment: &mut Environment, peer: NetworkKey, operation: Operation) {
        if environment.config.is_validator
            && !environment.is_penalized(&peer)
            && self.unverified.get(&peer).is_none_or(|queue| queue.len() < MAX_PEER_OPERATION_COUNT)
            && is_admissible(environment, &operation)
        {
            self.unverified.entry(peer).or_default().push_back(operation);
            self.start_verification(environment);
        }
    }

    fn start_verification(&mut self, environment: &mut Environment) {
        while !self.is_verifying {
            let is_seated = |peer: &NetworkKey| environment.find_peer(peer).is_some_and(|peer| peer.is_seated());
            let get_rank = |peer: &NetworkKey| (!is_seated(peer), Some(*peer) <= self.last_peer, *peer);
            let Some((_, _, peer)) = self.unverified.keys().map(get_rank).min() else { return };
            let mut queue = self.unverified.remove(&peer).unwrap_or_default();
            if let Some(operation) = queue.pop_front().filter(|operation| self.has_capacity(operation)) {
                (self.is_verifying, self.last_peer) = (true, Some(peer));
                environment.start_task(Task::Operations(OperationSource::Peer(peer), vec![operation]));
            }
            self.unverified.extend((!queue.is_empty()).then_some((peer, queue)));
        }
    }

    pub(crate) fn record_peer_result(
        &mut self,
        environment: &mut Environment,
        peer: NetworkKey,
        result: Result<Vec<Operation>, OperationError>,
    ) {
        match result {
            Ok(operations) => operations.into_iter().for_each(|operation| self.add_verified(environment, operation)),
            Err(_) => {
                environment.penalize_peer(peer);
                self.unverified.remove(&peer);
            }
        }
        self.is_verifying = false;
        self.start_verification(environment);
    }

    /// Schedules the broadcast of an operation from this node's consensus.
    pub(crate) fn submit_own_operation(&mut self, environment: &mut Environment, operation: Operation) {
        // Every validator signs a checkpoint at the same moment, and each signature costs every validator a pairing. A
        // random delay keeps that work away from the votes of the handoff.
        let parameters = *environment.get_parameters();
        let max_slots = ((parameters.epoch_length - parameters.switch_delay) / 10).min(MAX_CHECKPOINT_SPREAD_SLOTS);
        let spread_slots = match &operation {
            Operation::CheckpointSignature(_) => max_slots,
            Operation::FenceNonce { nonce, .. } if parse_heartbeat_nonce(nonce).is_some() => {
                if !is_admissible(environment, &operation) {
                    return;
                }
                max_slots / 2
            }
            _ => 0,
        };
        let delay_us = environment.random.random_range(0..=spread_slots * parameters.slot_duration_ms * 1000);
        if self.delayed.iter().all(|(_, delayed)| *delayed != operation) {
            self.delayed.push((environment.time.monotonic_us + delay_us, operation));
        }
    }

    /// Broadcasts this node's operations that are due, unless the chain has them already.
    pub(crate) fn broadcast_due(&mut self, environment: &mut Environment) {
        let now_us = environment.time.monotonic_us;
        for (_, operation) in self.delayed.extract_if(.., |(due_us, _)| *due_us <= now_us).collect::<Vec<_>>() {
            if is_admissible(environment, &operation) {
                self.broadcast_operation(environment, operation);
            }
        }
    }

    fn broadcast_operation(&mut self, environment: &mut Environment, operation: Operation) {
        environment.broadcast_message(&Gossip::Operation(Box::new(operation.clone())));
        self.add_verified(environment, operation);
    }

    /// Broadcasts a client's evidence if it is valid, and replies.
    pub(crate) fn record_client_result(
        &mut self,
        environment: &mut Environment,
        id: SubmissionId,
        result: Result<Vec<Operation>, OperationError>,
    ) {
        let reply = result.as_ref().map(drop).map_err(|error| SubmitError::InvalidEvidence(error.to_string()));
        result.into_iter().flatten().for_each(|operation| self.broadcast_operation(environment, operation));
        environment.effects.push(MempoolEffect::EvidenceReply(id, reply));
        self.is_verifying_client = false;
        self.start_client_verification(environment);
    }

    /// Queues the verification of a client's `evidence`, or refuses it if the queue is full or it would slash nobody.
    pub(crate) fn submit_evidence(&mut self, environment: &mut Environment, id: SubmissionId, evidence: Evidence) {
        let operation = Operation::Evidence(evidence);
        let error = if self.client_evidence.len() >= MAX_CLIENT_EVIDENCE_COUNT {
            SubmitError::Overloaded
        } else if let Err(rejection) = environment.get_view().state.check_operation(&operation) {
            SubmitError::InvalidEvidence(rejection.to_string())
        } else {
            self.client_evidence.push_back((id, operation));
            return self.start_client_verification(environment);
        };
        environment.effects.push(MempoolEffect::EvidenceReply(id, Err(error)));
    }

    fn start_client_verification(&mut self, environment: &mut Environment) {
        if let Some((id, operation)) = self.client_evidence.pop_front_if(|_| !self.is_verifying_client) {
            self.is_verifying_client = true;
            environment.start_task(Task::Operations(OperationSource::Client(id), vec![operation]));
        }
    }
}

/// Returns the keys that `operation` is about: the offenders of evidence, or else its signer.
fn list_subjects(operation: &Operation) -> Vec<BlsPublicKey> {
    match operation {
        Operation::Evidence(evidence) => evidence.get_offenders(),
        _ => operation.iterate_vote_keys().copied().collect(),
    }
}

/// Returns whether this node would propose `operation`, now or after the chain has advanced.
fn is_admissible(environment: &Environment, operation: &Operation) -> bool {
    environment.get_view().state.check_operation(operation).err().is_none_or(|rejection| rejection.is_retryable())
}
