//! Repairs lost messages and restarts. What is younger than one status interval may be in transit, and is not repeated.

use tilbury_types::Statement;

use crate::quorum::Claim;
use crate::signature_scheme::StatementSignature;
use crate::timing::Timeouts;

/// Number of own votes and commit votes that are repeated: those of the last two sources.
const MAX_VOTE_COUNT: usize = 4;

#[derive(Debug)]
pub(crate) struct Retransmitter {
    interval_us: u64,
    /// The quorums that took effect within the last interval, with the time.
    recent_claims: Vec<(u64, Claim)>,
    /// This node's acks of its latest round, its latest lock, and its latest votes, each with the time of sending.
    acks: Vec<(u64, StatementSignature)>,
    lock: Option<(u64, StatementSignature)>,
    votes: Vec<(u64, StatementSignature)>,
}

impl Retransmitter {
    pub(crate) fn new(timeouts: Timeouts) -> Self {
        let (recent_claims, acks, lock, votes) = Default::default();
        Self { interval_us: timeouts.status_interval_us, recent_claims, acks, lock, votes }
    }

    pub(crate) fn record_quorum(&mut self, now_us: u64, claim: Claim) {
        self.recent_claims.retain(|(time_us, _)| now_us < time_us + self.interval_us);
        self.recent_claims.push((now_us, claim));
    }

    /// Returns whether a peer that lacks the quorum for `claim` has lost it.
    pub(crate) fn is_quorum_due(&self, now_us: u64, claim: &Claim) -> bool {
        !self.recent_claims.iter().any(|(time_us, recent)| recent == claim && now_us < time_us + self.interval_us)
    }

    pub(crate) fn record_signature(&mut self, now_us: u64, signed: StatementSignature) {
        match signed.statement {
            Statement::RoundAck(ack) => {
                self.acks.retain(|(_, earlier)| {
                    matches!(earlier.statement, Statement::RoundAck(other) if (other.term, other.round) == (ack.term, ack.round))
                });
                self.acks.push((now_us, signed));
            }
            Statement::Lock(_) => self.lock = Some((now_us, signed)),
            _ => {
                self.votes.push((now_us, signed));
                self.votes.drain(..self.votes.len().saturating_sub(MAX_VOTE_COUNT));
            }
        }
    }

    /// Returns the signatures that are due, and whose quorum this node still needs.
    pub(crate) fn list_signatures(&self, now_us: u64, is_needed: impl Fn(&Claim) -> bool) -> Vec<StatementSignature> {
        let due = self.acks.iter().chain(&self.lock).chain(&self.votes);
        let due = due.filter(|(time_us, _)| now_us >= time_us + self.interval_us).map(|(_, signed)| *signed);
        due.filter(|signed| Claim::from_statement(&signed.statement).as_ref().is_some_and(&is_needed)).collect()
    }
}
