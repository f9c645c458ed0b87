//! Decides when `signer recover` may end the fence. A key that continues from an old block forks the chain, so every
//! sign of a later one prevents it.

use tilbury_types::{Height, NetworkKey, SeatIndex, Statement};

use super::Consensus;
use crate::message::PeerStatus;
use crate::quorum::RoundId;
use crate::recovery::{CompletedRecovery, RecoveryObstacle, RecoveryOutcome, RecoveryRequest};
use crate::rounds::OwnAck;
use crate::signer::{RoundWatermark, SigningStatus};

#[derive(Default)]
pub(super) struct RunningRecovery {
    request: RecoveryRequest,
    was_fenced: bool,
    /// The time from which the request's `final_block` overrides silent nodes and unproven claims.
    override_us: Option<u64>,
    /// The highest claims, each with its peer. They outlast the peer's connection.
    finalized_claim: Option<(Height, NetworkKey)>,
    decided_claim: Option<(Height, NetworkKey)>,
    round_claim: Option<(RoundId, NetworkKey)>,
}

fn find_claimant<T: Ord>(claim: Option<(T, NetworkKey)>, own_value: T) -> Option<NetworkKey> {
    claim.and_then(|(value, peer)| (value > own_value).then_some(peer))
}

impl Consensus {
    /// Requests the end of the fence, for `signer recover`. It must precede the first input.
    pub fn request_recovery(&mut self, request: RecoveryRequest) {
        self.signer.request_recovery(request.connection_time_us);
        self.recovery = Some(RunningRecovery { request, ..RunningRecovery::default() });
    }

    /// Returns the state of the requested recovery as of the last input.
    pub fn get_recovery_outcome(&self) -> Option<&RecoveryOutcome> {
        self.recovery_outcome.as_ref()
    }

    pub(super) fn advance_recovery(&mut self) {
        let Some(mut recovery) = self.recovery.take() else { return };
        recovery.was_fenced |= self.signer.get_status() == SigningStatus::Fenced;
        for (peer, &PeerStatus { progress, stored_round, .. }) in self.peers.iterate_statuses() {
            recovery.finalized_claim = recovery.finalized_claim.max(Some((progress.finalized_height, peer)));
            recovery.decided_claim = recovery.decided_claim.max(Some((progress.decided_height, peer)));
            // After the loss of its log, a peer's quorums can be of a term whose set this node does not know.
            let round = stored_round.into_iter().fold(progress.round, RoundId::max);
            recovery.round_claim = recovery.round_claim.max(Some((round, peer)));
        }
        let outcome = self.check_recovery(&mut recovery);
        if matches!(outcome, Ok(_) | Err(RecoveryObstacle::NotFenced)) {
            let votes: Vec<_> =
                self.iterate_record().filter_map(|quorum| Some(quorum.to_attestation()?.vote)).collect();
            let is_transition_term = self.tree.is_transition_root(self.tree.get_root());
            self.signer.recover(self.tree.get_finalized().height, is_transition_term.then_some(&votes));
        } else {
            self.recovery = Some(recovery);
        }
        self.recovery_outcome = Some(outcome);
    }

    fn check_recovery(&self, recovery: &mut RunningRecovery) -> RecoveryOutcome {
        let (completed, silent_peers) = self.summarize_answers();
        if self.signer.is_recovery_due() && self.signer.get_status() != SigningStatus::Fenced {
            return if recovery.was_fenced { Ok(completed) } else { Err(RecoveryObstacle::NotFenced) };
        }
        self.check_verified_state()?;
        let progress = self.get_progress();
        let claimant = find_claimant(recovery.finalized_claim, progress.finalized_height)
            .or(find_claimant(recovery.decided_claim, progress.decided_height))
            .or(find_claimant(recovery.round_claim, progress.round));
        if let Some(block) = recovery.request.final_block
            && block != completed.finalized
        {
            return Err(RecoveryObstacle::OtherFinalBlock(progress.finalized_height));
        }
        let obstacle = if !(completed.silent_seats.is_empty() && silent_peers.is_empty()) {
            Some(RecoveryObstacle::SilentNodes { seats: completed.silent_seats.clone(), peers: silent_peers })
        } else {
            claimant
                .map(RecoveryObstacle::UnprovenClaim)
                .or((completed.peer_count == 0).then_some(RecoveryObstacle::NoPeer))
        };
        // The operator's word covers neither signatures nor committed blocks, so honest peers still get time to show them.
        let now_us = self.time.monotonic_us;
        let override_us = *recovery.override_us.get_or_insert(now_us + self.timeouts.get_staleness_us());
        if let Some(obstacle) = obstacle.filter(|_| recovery.request.final_block.is_none() || now_us < override_us) {
            return Err(obstacle);
        }
        let RoundId { term, round } = progress.round;
        // The blocks above the final one are lost with the certificates, and one of them can be committed.
        let may_certify_final_block = recovery.request.final_block.is_some() && self.lacks_certificates();
        let can_run_round =
            (self.base_round.is_some() || self.tree.is_executed(self.rounds.get_parent()) || may_certify_final_block)
                && self.signer.get_state().round_watermark <= Some(RoundWatermark { term, round });
        if can_run_round { Ok(completed) } else { Err(RecoveryObstacle::MissingCertificate(progress.round)) }
    }

    /// Returns whether the node has no certificate for its final block or a later one. A sync supplies none.
    fn lacks_certificates(&self) -> bool {
        self.rounds.get_parent().height < self.tree.get_finalized().height
    }

    /// Returns whether a recovery with a `final_block` is running, or no block has become final since a recovery.
    pub(super) fn is_recovering_from_final_block(&self) -> bool {
        match &self.recovery {
            Some(recovery) => recovery.request.final_block.is_some(),
            None => self.signer.get_state().recovered_height == self.tree.get_finalized().height.next(),
        }
    }

    /// On a signer that was recovered without a current certificate, acks the final block in the round after the latest
    /// certificate, or in the term's first one. A quorum of these acks opens the next round with that block as its parent.
    /// Any other signer's watermark is above that round.
    pub(super) fn ack_recovered_block(&mut self) {
        let (round, block) = (self.rounds.get_id(), self.tree.get_finalized());
        if self.lacks_certificates()
            && self.is_recovering_from_final_block()
            && self.terms.get_set(round.term).own_seat.is_some()
            && self.sign_statement(Statement::RoundAck(round.with_block(block)))
        {
            self.rounds.record_ack(OwnAck { block, rank: None, is_timely: false });
        }
    }

    /// Checks what no operator can override.
    fn check_verified_state(&self) -> Result<(), RecoveryObstacle> {
        let proven_height = self.sync.get_proven_height(&self.build_sync_view());
        let waiting_claim = self
            .pending
            .iterate_claims()
            .find(|claim| claim.is_deciding() && claim.get_block().height > self.votes.get_decided().height);
        if self.sync.evidence.is_untrusted {
            Err(RecoveryObstacle::UntrustedState)
        } else if proven_height > self.tree.get_finalized().height {
            Err(RecoveryObstacle::MissingBlock(proven_height))
        } else if let Some(claim) = waiting_claim {
            Err(RecoveryObstacle::MissingBlock(claim.get_block().height))
        } else if self.signer.is_recovery_due() {
            Ok(())
        } else {
            Err(RecoveryObstacle::NoQuorum { term: self.tree.get_open_term(), peer_count: self.peers.iter().count() })
        }
    }

    /// Also returns the silent peers. A peer has answered if it has shown the key's statements and a recent status.
    fn summarize_answers(&self) -> (CompletedRecovery, Vec<NetworkKey>) {
        let (responders, silent_peers): (Vec<_>, Vec<_>) = self.peers.iter().partition(|(key, peer)| {
            self.signer.has_answer(key) && self.peers.find_claimed_height(self.time.monotonic_us, peer).is_some()
        });
        let set = self.terms.get_set(self.tree.get_open_term());
        let is_silent = |seat: &SeatIndex| {
            set.own_seat != Some(*seat)
                && responders.iter().all(|(_, peer)| peer.vote_key != Some(set.get_vote_key(*seat)))
        };
        let silent_seats = (0..).map(SeatIndex).take(set.get_seat_count()).filter(is_silent).collect();
        let completed =
            CompletedRecovery { finalized: self.tree.get_finalized(), peer_count: responders.len(), silent_seats };
        (completed, silent_peers.into_iter().map(|(key, _)| key).collect())
    }
}
