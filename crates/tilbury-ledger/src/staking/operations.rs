//! Checkpoint signatures, fence nonces and slashing. The caller has verified the signatures.

use std::collections::BTreeSet;
use std::sync::Arc;

use tilbury_types::{
    Amount, BlsPublicKey, Checkpoint, CheckpointSignature, Evidence, Hash, Height, Operation, SignedStatement, Stake,
    Statement, Term, parse_heartbeat_nonce,
};

use super::Staking;
use super::records::{FenceNonceRecord, VoteKeyRecord};

/// An offense costs the owner one part in this many of its bonded and unbonding stake, rounded up.
const SLASH_DIVISOR: u64 = 10;
/// Maximum number of fence nonces of one key in a term. Operations pay no fee, so this bounds the growth of the state.
const MAX_TERM_FENCE_NONCE_COUNT: u8 = 4;

/// An operation would have no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OperationRejection {
    /// No candidate has registered a signer's key.
    #[error("vote key {0} is not registered")]
    UnknownKey(BlsPublicKey),
    /// The key is slashed or retired, or its owner has no stake.
    #[error("vote key {0} is slashed or retired, or its owner has no stake")]
    InactiveKey(BlsPublicKey),
    /// The checkpoint is for another term than the open one.
    #[error("checkpoint is for term {term}, but open_term is {open_term}")]
    OtherTerm {
        /// The checkpoint's term.
        term: Term,
        /// The term of the next block.
        open_term: Term,
    },
    /// The checkpoint differs from the chain's.
    #[error("checkpoint differs from this chain's checkpoint of term {0}")]
    CheckpointMismatch(Term),
    /// The chain already holds the signature or the nonce.
    #[error("operation is already on chain")]
    AlreadyApplied,
    /// The key has reached its limit of fence nonces in the open term.
    #[error("vote key has reached the limit of {MAX_TERM_FENCE_NONCE_COUNT} fence nonces in this term")]
    TooManyFenceNonces,
    /// The next block is not among the last ones before an election, or its protocol version has no heartbeats.
    #[error("the next block is outside the window for heartbeats")]
    OutsideHeartbeatWindow,
    /// The evidence shows no offense, or its offenders are already slashed or retired.
    #[error("evidence shows no offense by a key that is still slashable")]
    NoSlashableOffender,
    /// A block would apply the evidence, but nodes do not propose it.
    #[error(
        "the checkpoint's signers may be honest validators of another fork: those with a seat must hold at most a third \
         of the current set's stake, and those without one more than a third of its stake or of its seats"
    )]
    PossibleFork,
}

impl OperationRejection {
    /// Returns whether the progress of the chain alone can make the operation effective.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::OtherTerm { term, open_term } => term > open_term,
            Self::TooManyFenceNonces => true,
            _ => false,
        }
    }
}

impl Staking {
    /// Checks that `operation` has an effect in a block at `height` and `time_ms`, and that a node may propose it.
    pub(crate) fn check_operation(
        &self,
        operation: &Operation,
        height: Height,
        time_ms: u64,
    ) -> Result<(), OperationRejection> {
        match operation {
            Operation::CheckpointSignature(signature) => self.check_checkpoint_signature(signature, time_ms),
            Operation::FenceNonce { nonce, vote_key, .. } => match parse_heartbeat_nonce(nonce) {
                Some(term) => {
                    self.find_active_key(vote_key, time_ms).and_then(|_| self.check_heartbeat(vote_key, term, height))
                }
                None => self.check_fence_nonce(vote_key, nonce, time_ms),
            },
            Operation::Evidence(evidence @ Evidence::Conflict(_)) => self.find_offenders(evidence, time_ms).map(drop),
            Operation::Evidence(evidence @ Evidence::FalseCheckpoint(signed)) => {
                self.find_offenders(evidence, time_ms)?;
                self.is_retired_quorum(&signed.signers).then_some(()).ok_or(OperationRejection::PossibleFork)
            }
        }
    }

    /// Returns whether the registered `signers` can be the quorum of a former set that has lost control of the chain.
    ///
    /// Honest validators sign the checkpoints of their side of a fork, so a node accuses signers only where that deters.
    /// Dishonest keys with over a third of the seats' stake could block the evidence anyway. Fewer keys than a quorum
    /// deceive no client, and accepting those would let anyone split a certificate into its single signatures.
    fn is_retired_quorum(&self, signers: &[BlsPublicKey]) -> bool {
        // Slashed keys would risk nothing by joining honest ones. Withdrawn ones count, or forgers could leave in groups.
        let vote_keys = Vec::from_iter(signers.iter().filter(|key| !self.get_key_record(key).is_slashed));
        let set = &self.validator_set;
        let exceeds_third = |stake: u128| 3 * stake > u128::from(set.get_total_stake().0);
        let seated_stake = set.sum_stake(BTreeSet::from_iter(vote_keys.iter().filter_map(|key| set.find_seat(key))));
        let unseated_keys =
            vote_keys.iter().filter(|key| set.find_seat(key).is_none()).map(|key| self.get_key_record(key));
        // A key that has never had a seat deceives no client, and is no longer slashable once its owner replaces it.
        let retired_keys =
            unseated_keys.filter(|record| record.last_seated_term.is_some_and(|it| it < self.open_term.term));
        let owners = BTreeSet::from_iter(retired_keys.map(|record| record.owner));
        let max_weight = set.get_seats().iter().map(|seat| seat.stake).max().unwrap_or_default();
        let weights = owners.iter().map(|owner| self.get_candidate(owner).sum_slashable_stake().min(max_weight));
        // The former set can have had much smaller stakes.
        let is_large =
            3 * owners.len() > set.get_seats().len() || exceeds_third(weights.map(|it| u128::from(it.0)).sum());
        is_large && !exceeds_third(seated_stake.0.into())
    }

    /// Applies `operation` in a block at `height` and `time_ms`, and returns the slashed amount.
    pub(crate) fn apply_operation(
        &mut self,
        operation: &Operation,
        height: Height,
        time_ms: u64,
    ) -> Result<Amount, OperationRejection> {
        let term = self.open_term.term;
        match operation {
            Operation::CheckpointSignature(signature) => {
                self.check_checkpoint_signature(signature, time_ms)?;
                self.update_key_record(&signature.vote_key, |record| record.last_ready_term = Some(term));
                // The node of a key rotation signs checkpoints with the seated key too.
                if self.validator_set.find_seat(&signature.vote_key).is_none() {
                    self.record_activity(&signature.vote_key, height);
                }
                Ok(Amount(0))
            }
            Operation::FenceNonce { nonce, vote_key, .. }
                if self.rules.has_heartbeats && parse_heartbeat_nonce(nonce).is_some() =>
            {
                self.check_operation(operation, height, time_ms)?;
                self.record_activity(vote_key, height);
                Ok(Amount(0))
            }
            Operation::FenceNonce { nonce, vote_key, .. } => {
                self.check_fence_nonce(vote_key, nonce, time_ms)?;
                self.fence_nonces.insert(Arc::new(FenceNonceRecord { key_and_nonce: (*vote_key, *nonce) }));
                self.update_key_record(vote_key, |record| record.increment_fence_count(term));
                Ok(Amount(0))
            }
            Operation::Evidence(evidence) => {
                // Otherwise one dishonest proposer could slash the honest signers of an abandoned fork.
                if self.rules.slashes_only_retired_quorums {
                    self.check_operation(operation, height, time_ms)?;
                }
                let offenders = self.find_offenders(evidence, time_ms)?;
                Ok(Amount(offenders.iter().map(|vote_key| self.slash_key(vote_key).0).sum()))
            }
        }
    }

    /// Returns a sort key that puts last the operations of keys that no seat, candidate or election needs.
    ///
    /// An owner can accumulate such keys, and must not be able to fill the blocks' operation space with them.
    pub(crate) fn get_operation_priority(&self, operation: &Operation) -> u8 {
        let vote_key = match operation {
            Operation::Evidence(_) => return 0,
            Operation::CheckpointSignature(CheckpointSignature { vote_key, .. })
            | Operation::FenceNonce { vote_key, .. } => vote_key,
        };
        let is_in_use = |record: &Arc<VoteKeyRecord>| {
            let has_duty = self.rules.has_checkpoint_duty && record.has_checkpoint_duty(self.open_term.term);
            has_duty || record.last_seated_term >= Some(self.open_term.term) || self.is_current_key(record)
        };
        if self.vote_keys.get(vote_key).is_some_and(is_in_use) { 1 } else { 2 }
    }

    pub(super) fn is_current_key(&self, record: &VoteKeyRecord) -> bool {
        self.get_candidate(&record.owner).get_vote_key() == Some(record.vote_key)
    }

    /// A key is slashable once, while it is its owner's current key or until its last term is released.
    pub(super) fn is_slashable(&self, record: &VoteKeyRecord, time_ms: u64) -> bool {
        let is_unreleased = |last_term| !self.is_released(last_term, time_ms);
        !record.is_slashed && (self.is_current_key(record) || record.last_seated_term.is_some_and(is_unreleased))
    }

    fn find_key_record(&self, vote_key: &BlsPublicKey) -> Result<&VoteKeyRecord, OperationRejection> {
        self.vote_keys.get(vote_key).map(Arc::as_ref).ok_or(OperationRejection::UnknownKey(*vote_key))
    }

    fn find_active_key(&self, vote_key: &BlsPublicKey, time_ms: u64) -> Result<&VoteKeyRecord, OperationRejection> {
        let record = self.find_key_record(vote_key)?;
        let has_stake = self.get_candidate(&record.owner).sum_slashable_stake().0 > 0;
        (has_stake && self.is_slashable(record, time_ms))
            .then_some(record)
            .ok_or(OperationRejection::InactiveKey(*vote_key))
    }

    fn is_on_chain(&self, checkpoint: &Checkpoint) -> bool {
        self.terms.get(&checkpoint.term).is_some_and(|record| record.checkpoint == *checkpoint)
    }

    fn check_checkpoint_signature(&self, signed: &CheckpointSignature, time_ms: u64) -> Result<(), OperationRejection> {
        let record = self.find_active_key(&signed.vote_key, time_ms)?;
        let (term, open_term) = (signed.checkpoint.term, self.open_term.term);
        if term != open_term {
            Err(OperationRejection::OtherTerm { term, open_term })
        } else if !self.is_on_chain(&signed.checkpoint) {
            Err(OperationRejection::CheckpointMismatch(term))
        } else if record.last_ready_term == Some(term) {
            Err(OperationRejection::AlreadyApplied)
        } else {
            Ok(())
        }
    }

    fn check_fence_nonce(&self, vote_key: &BlsPublicKey, nonce: &Hash, time_ms: u64) -> Result<(), OperationRejection> {
        let record = self.find_active_key(vote_key, time_ms)?;
        if self.fence_nonces.get(&(*vote_key, *nonce)).is_some() {
            Err(OperationRejection::AlreadyApplied)
        } else if record.get_fence_count(self.open_term.term) >= MAX_TERM_FENCE_NONCE_COUNT {
            Err(OperationRejection::TooManyFenceNonces)
        } else {
            Ok(())
        }
    }

    /// Returns the slashable keys that `evidence` convicts: at least one.
    fn find_offenders(&self, evidence: &Evidence, time_ms: u64) -> Result<Vec<BlsPublicKey>, OperationRejection> {
        let statements: &[SignedStatement] = match evidence {
            Evidence::Conflict(pair)
                if !self.rules.has_rounds && !pair[0].statement.conflicts_with(&pair[1].statement) =>
            {
                return Err(OperationRejection::NoSlashableOffender);
            }
            Evidence::Conflict(pair) => &pair[..],
            Evidence::FalseCheckpoint(signed) => match &signed.statement {
                // A checkpoint of a later term is false too: its root cannot descend from a block that quotes it.
                Statement::Checkpoint(checkpoint) if !self.is_on_chain(checkpoint) => std::slice::from_ref(signed),
                _ => return Err(OperationRejection::NoSlashableOffender),
            },
        };
        // An unregistered key has no proof of possession, and could forge an aggregate that names honest keys.
        for vote_key in statements.iter().flat_map(|signed| &signed.signers) {
            self.find_key_record(vote_key)?;
        }
        let mut offenders = evidence.get_offenders();
        offenders.retain(|vote_key| self.is_slashable(self.get_key_record(vote_key), time_ms));
        if offenders.is_empty() { Err(OperationRejection::NoSlashableOffender) } else { Ok(offenders) }
    }

    /// Slashes and jails the owner of `vote_key`, and returns the slashed stake.
    fn slash_key(&mut self, vote_key: &BlsPublicKey) -> Stake {
        self.update_key_record(vote_key, |record| record.is_slashed = true);
        let mut candidate = self.get_candidate(&self.get_key_record(vote_key).owner).clone();
        let initial_stake = candidate.sum_slashable_stake();
        for stake in candidate.unbonding.iter_mut().map(|entry| &mut entry.stake).chain([&mut candidate.stake]) {
            stake.0 -= stake.0.div_ceil(SLASH_DIVISOR);
        }
        candidate.unbonding.retain(|entry| entry.stake.0 > 0);
        candidate.is_jailed = true;
        let slashed_stake = Stake(initial_stake.0 - candidate.sum_slashable_stake().0);
        self.store_candidate(candidate);
        slashed_stake
    }
}
