//! The latest acks, locks, votes and commit votes of each seat, grouped by statement.
//!
//! Signatures are attributed by their connection and verified only as an aggregate. A seat that exceeds a limit evicts
//! only its own statements.

use std::collections::BTreeMap;

use tilbury_types::{BlockId, BlsSignature, RoundBlock, SeatIndex, Stake, Term};

use crate::quorum::{Claim, RoundId};
use crate::terms::TermSet;

/// Number of rounds for which a seat's acks and locks are kept.
const ROUND_COUNT: usize = 2;
/// Number of source heights for which a seat's votes and commit votes are kept.
const SOURCE_COUNT: usize = 4;
/// A validator acks at most two proposals and one certified block per seat in a round, unless it restarts.
pub(crate) const MAX_ACK_COUNT_PER_SEAT: usize = 3;

#[derive(Debug, Default)]
struct Tally {
    stake: Stake,
    signatures: Vec<(SeatIndex, BlsSignature)>,
}

/// A seat's statements of one term, by round or by source height. Each list is in order of last receipt.
#[derive(Debug, Default)]
struct SeatClaims {
    by_round: BTreeMap<u64, Vec<Claim>>,
    by_source: BTreeMap<u64, Vec<Claim>>,
}

impl SeatClaims {
    /// Adds `claim`, and returns the claims that exceed a limit afterwards. They may include `claim`.
    fn insert(&mut self, claim: Claim, seat_count: usize) -> Vec<Claim> {
        let (groups, position, group_limit) = match claim {
            Claim::Certificate(content) | Claim::Decision(content) => {
                (&mut self.by_round, content.round.0, ROUND_COUNT)
            }
            _ => (&mut self.by_source, claim.get_block().height.0, SOURCE_COUNT),
        };
        let kind_limit = if matches!(claim, Claim::Certificate(_)) { MAX_ACK_COUNT_PER_SEAT * seat_count } else { 1 };
        let group = groups.entry(position).or_default();
        group.retain(|held| *held != claim);
        group.push(claim);
        let mut kind_indexes = (0..group.len()).filter(|index| group[*index].has_same_kind(&claim));
        let oldest_index = kind_indexes.next().expect("the group holds the new claim");
        let mut evicted =
            if kind_indexes.count() >= kind_limit { vec![group.remove(oldest_index)] } else { Vec::new() };
        if groups.len() > group_limit {
            evicted.extend(groups.pop_first().into_iter().flat_map(|(_, group)| group));
        }
        evicted
    }
}

#[derive(Debug, Default)]
pub(crate) struct SignaturePool {
    tallies: BTreeMap<Claim, Tally>,
    seats: BTreeMap<(Term, SeatIndex), SeatClaims>,
}

impl SignaturePool {
    /// Adds the signature of `seat`, which is in `set`, the set of the claim's term. Returns whether it is new.
    pub(crate) fn insert(&mut self, set: &TermSet, seat: SeatIndex, claim: Claim, signature: BlsSignature) -> bool {
        let (is_new, stake) = (!self.has_signed(seat, &claim), set.set.sum_stake([seat]));
        if is_new {
            let tally = self.tallies.entry(claim).or_default();
            tally.signatures.push((seat, signature));
            tally.stake.0 += stake.0;
        }
        let evicted = self.seats.entry((claim.get_term(), seat)).or_default().insert(claim, set.get_seat_count());
        evicted.iter().for_each(|claim| self.subtract_signature(seat, stake, claim));
        is_new && !evicted.contains(&claim)
    }

    /// Removes the signatures of `seat` in `term`, whose set is `set`.
    pub(crate) fn remove_seat(&mut self, set: &TermSet, term: Term, seat: SeatIndex) {
        let SeatClaims { by_round, by_source } = self.seats.remove(&(term, seat)).unwrap_or_default();
        for claim in by_round.values().chain(by_source.values()).flatten() {
            self.subtract_signature(seat, set.set.sum_stake([seat]), claim);
        }
    }

    fn subtract_signature(&mut self, seat: SeatIndex, stake: Stake, claim: &Claim) {
        let tally = self.tallies.get_mut(claim).expect("every claim of a seat has a tally");
        tally.signatures.retain(|(signer, _)| *signer != seat);
        tally.stake.0 -= stake.0;
        if tally.signatures.is_empty() {
            self.tallies.remove(claim);
        }
    }

    /// Drops the terms before the predecessor of `open_term`.
    pub(crate) fn prune(&mut self, open_term: Term) {
        self.tallies.retain(|claim, _| claim.get_term().next() >= open_term);
        self.seats.retain(|(term, _), _| term.next() >= open_term);
    }

    pub(crate) fn get_stake(&self, claim: &Claim) -> Stake {
        self.tallies.get(claim).map_or(Stake(0), |tally| tally.stake)
    }

    pub(crate) fn get_signatures(&self, claim: &Claim) -> &[(SeatIndex, BlsSignature)] {
        self.tallies.get(claim).map_or(&[], |tally| &tally.signatures)
    }

    pub(crate) fn has_signed(&self, seat: SeatIndex, claim: &Claim) -> bool {
        self.get_signatures(claim).iter().any(|(signer, _)| *signer == seat)
    }

    /// Iterates over the blocks that any seat has acked in `round`.
    pub(crate) fn iterate_acked_blocks(&self, round: RoundId) -> impl Iterator<Item = BlockId> {
        let lowest_block = BlockId { height: Default::default(), hash: tilbury_types::Hash::ZERO };
        let claims = self.tallies.range(Claim::Certificate(round.with_block(lowest_block))..).map(|(claim, _)| claim);
        claims.map_while(move |claim| match claim {
            Claim::Certificate(ack) if RoundId::from_statement(ack) == round => Some(ack.block),
            _ => None,
        })
    }

    /// Returns whether `ack` is among the last two acks of its round that some seat has sent. Following only those
    /// bounds the fetches that a seat can cause.
    pub(crate) fn is_recent_ack(&self, ack: RoundBlock) -> bool {
        let claim = Claim::Certificate(ack);
        self.get_signatures(&claim).iter().any(|(seat, _)| {
            self.seats[&(ack.term, *seat)].by_round[&ack.round.0].iter().rev().take(2).any(|held| *held == claim)
        })
    }
}
