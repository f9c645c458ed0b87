//! Forms quorums, and passes each to the component that it concerns once its block is executed.

use tilbury_types::{
    Attestation, BlockId, CommitVote, FinalityCertificate, FinalityProof, FinalizedTip, NetworkKey, Operation,
    SeatIndex, Statement, Term,
};

use super::Consensus;
use super::base_round::BaseRound;
use crate::blocks::{Branch, Entry, build_finality_proof};
use crate::interface::Effect;
use crate::message::Message;
use crate::quorum::{Claim, Quorum, RoundId};
use crate::rounds::Rounds;
use crate::verification::Verified;
use crate::votes::CheckpointSubmitter;

impl Consensus {
    /// Iterates over the quorums of the state record, in the order in which a peer can verify them.
    pub fn iterate_record(&self) -> impl Iterator<Item = &Quorum> {
        let justification = self.base_round.as_ref().and_then(BaseRound::get_justification);
        let quorums = self.votes.iterate_quorums(&self.tree).chain(justification).chain(self.rounds.get_certificate());
        quorums.map(|quorum| &**quorum)
    }

    pub(super) fn is_quorum_needed(&self, claim: &Claim) -> bool {
        let progress = self.get_progress();
        let is_lacking = progress.lacks(&self.tree.parameters, claim)
            || (progress.lacks_outdated_certificate(claim) && self.is_recovering_from_final_block());
        is_lacking && self.pending.has_room_for(claim, &self.tree)
    }

    /// Gateways serve commit certificates. A validator saves the pairing unless one would raise its source.
    pub(super) fn is_worth_aggregating(&self, claim: &Claim) -> bool {
        !matches!(claim, Claim::Commit(_))
            || self.signer.get_vote_key().is_none()
            || self.votes.needs_commit_certificate()
    }

    /// Aggregates the pooled signatures of `claim` if they are a needed quorum. Returns whether one has formed.
    pub(super) fn aggregate_quorum(&mut self, claim: Claim) -> bool {
        loop {
            let set = &self.terms.get_set(claim.get_term()).set;
            if !(set.is_quorum(self.pool.get_stake(&claim))
                && self.is_worth_aggregating(&claim)
                && self.is_quorum_needed(&claim))
            {
                return false;
            }
            match self.verifier.aggregate_quorum(set, claim, self.pool.get_signatures(&claim)) {
                Ok(quorum) => {
                    self.hold_quorum(quorum, None);
                    return true;
                }
                Err(invalid_seats) => self.exclude_seats(claim.get_term(), invalid_seats),
            }
        }
    }

    /// Adds the votes that arrived after each attestation. Fees follow the signers that headers record, so distant
    /// seats would otherwise earn less.
    pub(super) fn add_late_votes(&mut self, attestations: &[Attestation]) {
        let held = self.votes.iterate_attestations().map(|(height, quorum)| (height, quorum.clone()));
        let selected =
            held.filter(|(_, quorum)| attestations.iter().any(|other| Claim::Attestation(other.vote) == quorum.claim));
        for (height, quorum) in selected.collect::<Vec<_>>() {
            let (term, mut late_votes) = (quorum.claim.get_term(), self.pool.get_signatures(&quorum.claim).to_vec());
            late_votes.retain(|(seat, _)| !quorum.signature.signers.contains(*seat));
            match self.verifier.extend_quorum(&self.terms.get_set(term).set, &quorum, &late_votes) {
                Ok(extended) => self.votes.record_attestation(height, extended),
                Err(invalid_seats) => self.exclude_seats(term, invalid_seats),
            }
        }
    }

    fn exclude_seats(&mut self, term: Term, seats: Vec<SeatIndex>) {
        let set = self.terms.get_set(term);
        for seat in seats {
            self.verifier.exclude_key(set.get_vote_key(seat));
            self.pool.remove_seat(set, term, seat);
            self.counters.invalid_message_count += 1;
        }
    }

    /// Adds `quorum` to those that wait. `sender` holds its block.
    pub(super) fn hold_quorum(&mut self, quorum: Verified<Quorum>, sender: Option<NetworkKey>) {
        self.observe_signers(&quorum);
        self.pending.insert(quorum, sender);
    }

    /// Shows the signers of `quorum` to the fence and to the search for evidence.
    fn observe_signers(&mut self, quorum: &Verified<Quorum>) {
        let Some(set) = self.terms.find_set(quorum.claim.get_term()) else { return };
        let statement = quorum.claim.to_statement();
        if set.own_seat.is_some_and(|seat| quorum.signature.signers.contains(seat)) {
            self.signer.observe_own(&statement);
        }
        let evidence = self.witness.observe_quorum(&set.set, &statement, &quorum.signature);
        self.submit_evidence(evidence);
    }

    /// Submits `evidence`, and ignores the seats whose signatures the search for it has found invalid.
    pub(super) fn submit_evidence(&mut self, evidence: impl IntoIterator<Item = Operation>) {
        for vote_key in self.witness.take_invalid_senders() {
            self.verifier.exclude_key(vote_key);
            self.counters.invalid_message_count += 1;
        }
        for operation in evidence {
            self.counters.evidence_count += 1;
            self.effects.push(Effect::SubmitOperation(operation));
        }
    }

    /// Applies every quorum that is ready.
    pub(super) fn apply_quorums(&mut self) {
        loop {
            self.enter_decided_term();
            if let Some(block) =
                self.tree.find_ancestor(self.votes.get_decided(), self.votes.get_committed().height.next())
            {
                self.aggregate_quorum(Claim::Commit(CommitVote { term: self.tree.get_open_term(), block }));
            }
            self.aggregate_deferred_certificates();
            let (progress, is_recovering) = (self.get_progress(), self.is_recovering_from_final_block());
            let Some(quorum) = self.pending.take_ready(&progress, &self.tree, is_recovering) else { return };
            self.retransmitter.record_quorum(self.time.monotonic_us, quorum.claim);
            let (decided, claim) = (self.votes.get_decided(), quorum.claim);
            match claim {
                Claim::Certificate(_) => self.finish_round(quorum),
                Claim::Decision(_) => self.votes.record_decision(&self.tree, quorum),
                Claim::Attestation(_) => self.apply_attestation(quorum),
                Claim::Commit(_) => self.apply_commit(quorum),
                Claim::Justification(_) => {
                    let base_round = self.base_round.as_mut().expect("only a base round lacks a justification");
                    base_round.record_justification(quorum);
                }
            }
            match claim {
                _ if self.votes.get_decided() == decided => {}
                Claim::Decision(lock) => self.rounds.count_age_from(RoundId::from_statement(&lock)),
                _ => self.rounds.reset_age(),
            }
        }
    }

    /// Aggregates the round's acks that reached a quorum while the limit of waiting certificates excluded them. Their
    /// retransmissions are not new to the pool.
    fn aggregate_deferred_certificates(&mut self) {
        let round = self.rounds.get_id();
        let set = &self.terms.get_set(round.term).set;
        let claims = self.pool.iterate_acked_blocks(round).map(|block| Claim::Certificate(round.with_block(block)));
        for claim in Vec::from_iter(claims.filter(|claim| set.is_quorum(self.pool.get_stake(claim)))) {
            self.aggregate_quorum(claim);
        }
    }

    fn finish_round(&mut self, certificate: Verified<Quorum>) {
        let Claim::Certificate(ack) = certificate.claim else { unreachable!("the caller has matched the claim") };
        // The set of a restored certificate can have been unknown until now.
        self.observe_signers(&certificate);
        let ends_base_round = self.base_round.take().is_some() && RoundId::from_statement(&ack) == self.rounds.get_id();
        if self.terms.get_set(ack.term).own_seat.is_some() {
            if !ends_base_round {
                self.sign_statement(Statement::Lock(ack));
            }
            self.effects.push(Effect::Broadcast(Message::Quorum(Quorum::clone(&certificate))));
        }
        if self.tree.iter().any(|entry| entry.id.height == ack.block.height && entry.id != ack.block) {
            self.effects.push(Effect::RestoreBranch(ack.block.hash));
        }
        self.rounds.finish_round(certificate);
        self.counters.round_count += 1;
        self.counters.fallback_round_count += u64::from(self.rounds.is_fallback());
    }

    /// Leaves the old term's rounds once its last block is decided.
    fn enter_decided_term(&mut self) {
        let decided = self.votes.get_decided();
        let term = self.tree.parameters.get_term(decided.height.next());
        if term > self.rounds.get_id().term {
            let root = self.tree.find_root(decided, term).expect("the ancestors of the decided block are held");
            self.tree.find_elected_set(root.compute_id()).into_iter().for_each(|set| self.terms.insert(term, set));
            self.rounds.enter_term(Rounds::new(&self.chain_id, term, root, self.terms.get_set(term).get_seat_count()));
            self.base_round = BaseRound::new(&self.tree, term, root);
            self.counters.round_count += 1;
        }
    }

    fn apply_commit(&mut self, certificate: Verified<Quorum>) {
        if self.signer.get_vote_key().is_none() {
            let header = self.tree.find_header(certificate.claim.get_block()).expect("the block is executed").clone();
            let certificate = FinalityCertificate::Commit(certificate.signature.clone());
            self.writer.hold_commit(FinalityProof { header, certificate, ancestor: None });
        }
        self.votes.record_commit(&self.tree, certificate);
    }

    fn apply_attestation(&mut self, quorum: Verified<Quorum>) {
        let attestation = quorum.to_attestation().expect("the caller has matched the claim");
        let height =
            attestation.vote.get_finalized_height(&self.tree.parameters).expect("only a direct link is needed");
        self.votes.record_attestation(height, quorum);
        if height <= self.tree.get_finalized().height {
            return;
        }
        let block = self.tree.find_ancestor(attestation.vote.source, height).expect("the source is executed");
        let elected_set = self.tree.find_elected_set(block).expect("the source's ancestors are executed");
        self.terms.insert(self.tree.parameters.get_elected_term(height.next()), elected_set);
        let (final_entries, dropped_hashes) = self.tree.finalize(block);
        let blocks: Vec<BlockId> = final_entries.iter().map(|entry| entry.id).collect();
        self.effects.push(Effect::Finalize { blocks, proof: build_finality_proof(&self.tree, &attestation) });
        self.discard_blocks(dropped_hashes);
        final_entries.iter().for_each(|entry| self.observe_final_block(entry));
        self.follow_finalized_block();
    }

    fn observe_final_block(&mut self, entry: &Entry) {
        for operation in &entry.block.body.operations {
            self.checkpoint.record_final_operation(operation);
            self.signer.observe_final_operation(operation, entry.id.height);
        }
        for attestation in &entry.block.attestations {
            let Some(set) = self.terms.find_set(attestation.vote.term) else { continue };
            self.participation.record_attestation(set, attestation);
            self.counters.missed_vote_count +=
                u64::from(set.own_seat.is_some_and(|seat| !attestation.signature.signers.contains(seat)));
        }
    }

    /// Takes the sets and the attestation of `tip`, to which the tree has moved.
    pub(super) fn adopt_tip(&mut self, tip: &FinalizedTip) {
        let (parameters, open_term, height) = (self.tree.parameters, self.tree.get_open_term(), tip.header.height);
        if let Some((term, set)) = open_term.previous().zip(tip.previous_validator_set.as_ref()) {
            self.terms.insert(term, set);
        }
        self.terms.insert(open_term, &tip.child_validator_set);
        self.terms.insert(parameters.get_elected_term(height.next()), &tip.child_elected_set);
        if let Some(quorum) = tip.proof.as_ref().and_then(|proof| Quorum::from_proof(&parameters, proof)) {
            let quorum = Verified::from_log(quorum);
            self.observe_signers(&quorum);
            // The last version 1 votes can have this proof's target as their source, and no other record may be left.
            if let Claim::Attestation(vote) = quorum.claim
                && !tip.header.get_rules().has_rounds
            {
                let justification = Quorum { claim: Claim::Justification(vote), signature: quorum.signature.clone() };
                self.pending.insert(Verified::from_log(justification), None);
            }
            if matches!(quorum.claim, Claim::Attestation(vote) if vote.get_finalized_height(&parameters) == Some(height))
            {
                self.votes.record_attestation(height, quorum);
            }
        }
        self.follow_finalized_block();
    }

    fn follow_finalized_block(&mut self) {
        let (open_term, decided) = (self.tree.get_open_term(), self.votes.get_decided());
        self.votes.apply_finalization(&self.tree);
        if self.votes.get_decided() != decided {
            self.rounds.reset_age();
        }
        self.enter_decided_term();
        if self.checkpoint.get_term() != open_term {
            self.terms.prune(open_term);
            self.pool.prune(open_term);
            self.participation.prune(&self.terms);
            self.witness.retain_keys(|vote_key| self.terms.is_seated(Some(*vote_key)));
            self.verifier.clear_exclusions();
            self.checkpoint = CheckpointSubmitter::new(&self.tree, &self.signer, &self.retired_keys);
            tracing::info!(term = %open_term, seat = ?self.terms.get_set(open_term).own_seat, "term opened");
        }
    }

    /// Returns whether the blocks of the restored state record are still being executed, or those of the current one
    /// after a sync. Until then the record would be older than the one on disk, or name blocks that the log lacks.
    pub(super) fn is_record_incomplete(&self) -> bool {
        let is_unexecuted = |quorum: &Quorum| {
            !matches!(quorum.claim, Claim::Attestation(_))
                && matches!(self.tree.get_branch(quorum.claim.get_block()), Branch::WithoutBatches | Branch::Available)
        };
        self.iterate_waiting_record().chain(self.iterate_record()).any(is_unexecuted)
    }

    /// Iterates over the quorums of the restored state record that have not taken effect yet.
    pub(super) fn iterate_waiting_record(&self) -> impl Iterator<Item = &Quorum> {
        self.writer.get_record().quorums.iter().filter(|quorum| self.pending.find_quorum(&quorum.claim).is_some())
    }
}
