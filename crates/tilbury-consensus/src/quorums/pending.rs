//! Verified quorums that wait for their block or their term. A quorum that waits delays no other.

use std::collections::BTreeMap;

use tilbury_types::NetworkKey;

use crate::blocks::{BlockTree, Branch, Demand, Need};
use crate::quorum::{Claim, Progress, Quorum, RoundId};
use crate::verification::Verified;

/// Of each kind, this many of the lowest and of the highest quorums wait. The lowest ones can take effect first, and
/// the highest ones lead to the blocks that peers still serve.
const RETAINED_COUNT_PER_END: usize = 4;
/// The same for the quorums of rejected blocks, which have a limit of their own. They only save repeated executions.
const REJECTED_COUNT_PER_END: usize = 16;

/// Whether a quorum can take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Readiness {
    Ready,
    Waiting,
    Obsolete,
}

impl Readiness {
    /// Returns the readiness of a quorum for `claim` at a node with `progress` and `tree`.
    fn new(claim: &Claim, progress: &Progress, tree: &BlockTree, is_recovering: bool) -> Self {
        if is_recovering && progress.lacks_outdated_certificate(claim) {
            return Self::Ready;
        }
        if !progress.lacks(&tree.parameters, claim) {
            return Self::Obsolete;
        }
        let highest_term = match claim {
            Claim::Certificate(_) | Claim::Justification(_) => progress.round.term,
            Claim::Decision(lock) => lock.term,
            // The attestation of a final root is needed only in order to record it.
            Claim::Attestation(vote) if vote.term < tree.get_open_term() => return Self::Ready,
            Claim::Attestation(_) | Claim::Commit(_) => tree.get_open_term(),
        };
        // A quorum for an unusable block waits until it is obsolete, so that it is not verified again.
        let is_usable = !matches!(claim, Claim::Justification(vote) if !tree.is_version_1_block(vote.target));
        let is_ready = is_usable && tree.is_executed(claim.get_block()) && claim.get_term() <= highest_term;
        if is_ready { Self::Ready } else { Self::Waiting }
    }
}

#[derive(Debug)]
struct PendingQuorum {
    quorum: Verified<Quorum>,
    /// The peer that sent it, and so holds its block.
    sender: Option<NetworkKey>,
    /// Whether its block was invalid or not a descendant of the finalized block, when the limit was last applied.
    is_rejected: bool,
}

#[derive(Debug, Default)]
pub(crate) struct PendingQuorums(BTreeMap<Claim, PendingQuorum>);

impl PendingQuorums {
    pub(crate) fn iterate_claims(&self) -> impl Iterator<Item = &Claim> {
        self.0.keys()
    }

    pub(crate) fn list_needs(&self) -> impl Iterator<Item = Need> {
        self.0.iter().map(|(claim, pending)| Need {
            block: claim.get_block(),
            demand: Demand::Execute,
            holder: pending.sender,
        })
    }

    /// Returns whether a certificate ends `round` once its block is executed, for which nothing has to be fetched.
    pub(crate) fn has_executable_certificate(&self, round: RoundId, tree: &BlockTree) -> bool {
        self.0.keys().any(|claim| {
            matches!(claim, Claim::Certificate(ack) if ack.term == round.term
                && RoundId::from_statement(ack) >= round
                && tree.get_branch(ack.block) == Branch::Available)
        })
    }

    pub(crate) fn find_quorum(&self, claim: &Claim) -> Option<&Verified<Quorum>> {
        self.0.get(claim).map(|pending| &pending.quorum)
    }

    /// Returns whether a quorum for `claim` is not held yet, and would take effect or be retained.
    pub(crate) fn has_room_for(&self, claim: &Claim, tree: &BlockTree) -> bool {
        let branch = tree.get_branch(claim.get_block());
        !self.0.contains_key(claim)
            && (branch == Branch::Executed || self.is_near_an_end(claim, branch == Branch::Rejected))
    }

    fn is_near_an_end(&self, claim: &Claim, is_rejected: bool) -> bool {
        let others = self.0.iter().filter(|(other, it)| other.has_same_kind(claim) && it.is_rejected == is_rejected);
        let count_others = |order| others.clone().filter(|(other, _)| other.cmp(&claim) == order).count();
        let limit = if is_rejected { REJECTED_COUNT_PER_END } else { RETAINED_COUNT_PER_END };
        count_others(std::cmp::Ordering::Less).min(count_others(std::cmp::Ordering::Greater)) < limit
    }

    pub(crate) fn insert(&mut self, quorum: Verified<Quorum>, sender: Option<NetworkKey>) {
        self.0.entry(quorum.claim).or_insert(PendingQuorum { quorum, sender, is_rejected: false });
    }

    /// Drops the obsolete quorums, and takes the first that is ready: a certificate before its round's decision, and
    /// lower attestations before higher ones. If none is ready, it applies the limit.
    ///
    /// With `is_recovering`, a certificate for a block below the finalized one is ready too.
    pub(crate) fn take_ready(
        &mut self,
        progress: &Progress,
        tree: &BlockTree,
        is_recovering: bool,
    ) -> Option<Verified<Quorum>> {
        let mut ready_claim = None;
        self.0.retain(|claim, pending| {
            pending.is_rejected = tree.get_branch(claim.get_block()) == Branch::Rejected;
            let readiness = Readiness::new(claim, progress, tree, is_recovering);
            ready_claim = ready_claim.or((readiness == Readiness::Ready).then_some(*claim));
            readiness != Readiness::Obsolete
        });
        if let Some(claim) = ready_claim {
            return self.0.remove(&claim).map(|pending| pending.quorum);
        }
        let excess_quorums = self.0.iter().filter(|(claim, pending)| !self.is_near_an_end(claim, pending.is_rejected));
        let excess_claims: Vec<Claim> = excess_quorums.map(|(claim, _)| *claim).collect();
        self.0.retain(|claim, _| !excess_claims.contains(claim));
        None
    }
}
