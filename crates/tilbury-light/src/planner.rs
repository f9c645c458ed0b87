//! The gateway's side of catch-up: choosing few steps from a client's set to the head.
//!
//! From each set the planner takes the furthest checkpoint that a quorum of that set signed, and otherwise the handoff
//! proof, which always exists. Its output needs no trust, and a suboptimal choice costs only bytes.
//!
//! Members that withhold a checkpoint signature lose their seats at that term's election. So where a set's steps end
//! early, one of the next two sets reaches far, and the planner goes there by handoffs.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use tilbury_types::{
    BlsError, BlsPublicKey, BlsSignature, CHECKPOINT_DUTY_TERM_COUNT, ChainParameters, CheckpointCertificate,
    FinalityProof, HandoffProof, Header, QuorumSignature, SeatIndex, SetDifference, SignerBitmap, Stake, Term,
    ValidatorSet, encode,
};

use crate::{CatchUpPage, CatchUpStep, MAX_PAGE_SIZE};

/// Bytes of a page that are reserved for its head and its framing. A head with the longest ancestry path fits.
const HEAD_RESERVE_SIZE: usize = 3 * 1024;
/// Number of latest checkpoints that are tried before the search. The very latest may still be collecting signatures.
const RECENT_CHECKPOINT_COUNT: u64 = 3;
/// Number of handoffs from the last checkpoint that a set signed to the first set without its withholding members.
const LOOKAHEAD_TERM_COUNT: u64 = 2;
/// Maximum total encoded size of the cached steps.
const MAX_CACHE_SIZE: usize = 16 * 1024 * 1024;

/// A term's root with the checkpoint signatures that the chain holds for it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedRoot {
    /// The root's header.
    pub root: Header,
    /// Valid signatures of the term's checkpoint, by signer.
    pub signatures: BTreeMap<BlsPublicKey, BlsSignature>,
}

/// Read access to the finalized chain's record of each term. `None` means that the record is not stored.
pub trait TermSource {
    /// A storage failure.
    type Error;

    /// Returns the set of `term`.
    ///
    /// # Errors
    /// Returns a storage failure.
    fn read_validator_set(&self, term: Term) -> Result<Option<Arc<ValidatorSet>>, Self::Error>;

    /// Returns the proof, by the set of `term - 1`, of the set of `term`.
    ///
    /// # Errors
    /// Returns a storage failure.
    fn read_handoff(&self, term: Term) -> Result<Option<HandoffProof>, Self::Error>;

    /// Returns the root of `term` and its checkpoint signatures.
    ///
    /// # Errors
    /// Returns a storage failure.
    fn read_signed_root(&self, term: Term) -> Result<Option<SignedRoot>, Self::Error>;
}

/// The planner cannot build a page.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError<E> {
    /// The client is ahead of this gateway.
    #[error("known_term {known_term} is more than one term after head_term {head_term}")]
    ClientAhead {
        /// The requested term.
        known_term: Term,
        /// The term that signed the gateway's head.
        head_term: Term,
    },
    /// A record is not stored, as during a backfill.
    #[error("the validator set or the handoff proof of term {0} is not stored")]
    MissingTerm(Term),
    /// A stored checkpoint signature is not a curve point.
    #[error("a stored checkpoint signature is corrupt: {0}")]
    CorruptSignature(BlsError),
    /// The source failed.
    #[error("reading a term failed: {0}")]
    Source(E),
}

/// Steps from one set towards the head's term.
#[derive(Clone, Debug)]
struct Route {
    steps: Vec<CatchUpStep>,
    encoded_size: usize,
    reached_term: Term,
}

impl Route {
    /// Appends `step`, which leads to the set of `term`, if it fits in a page. Returns whether it did.
    fn try_append(&mut self, step: CatchUpStep, term: Term) -> bool {
        let encoded_size = self.encoded_size + encode(&step).len();
        let fits = encoded_size <= MAX_PAGE_SIZE - HEAD_RESERVE_SIZE;
        if fits {
            self.steps.push(step);
            (self.encoded_size, self.reached_term) = (encoded_size, term);
        }
        fits
    }
}

/// Builds catch-up pages, and caches the steps per trusted set until the head enters another term.
#[derive(Debug)]
pub struct CatchUpPlanner {
    parameters: ChainParameters,
    cached_head_term: Term,
    cached_routes: BTreeMap<Term, Route>,
    cache_size: usize,
}

impl CatchUpPlanner {
    /// Creates a planner with an empty cache.
    pub fn new(parameters: ChainParameters) -> Self {
        Self { parameters, cached_head_term: Term(0), cached_routes: BTreeMap::new(), cache_size: 0 }
    }

    /// Returns the next page for a client whose newest set is that of `known_term`.
    ///
    /// `head` proves the highest final block. The last page also has the handoff to the term after the head's, if
    /// `source` holds it.
    ///
    /// # Errors
    /// Returns [`PlanError`] if the client is ahead of `head`, or `source` fails or lacks a needed term.
    pub fn plan_page<S: TermSource>(
        &mut self,
        source: &S,
        known_term: Term,
        head: &FinalityProof,
    ) -> Result<CatchUpPage, PlanError<S::Error>> {
        let head_term = head.get_signer_term(&self.parameters);
        if known_term > head_term.next() {
            return Err(PlanError::ClientAhead { known_term, head_term });
        }
        let mut route = self.get_route(source, known_term, head_term)?;
        let mut is_complete = route.reached_term >= head_term;
        if route.reached_term == head_term
            && let Some(handoff) = source.read_handoff(head_term.next()).map_err(PlanError::Source)?
        {
            is_complete = route.try_append(CatchUpStep::Handoff(handoff), head_term.next());
        }
        Ok(CatchUpPage { steps: route.steps, head: is_complete.then(|| head.clone()) })
    }

    fn get_route<S: TermSource>(
        &mut self,
        source: &S,
        known_term: Term,
        head_term: Term,
    ) -> Result<Route, PlanError<S::Error>> {
        if head_term != self.cached_head_term || self.cache_size > MAX_CACHE_SIZE - MAX_PAGE_SIZE {
            *self = Self { cached_head_term: head_term, ..Self::new(self.parameters) };
        }
        if let Some(route) = self.cached_routes.get(&known_term) {
            return Ok(route.clone());
        }
        let route = RouteSearch { source, head_term, signed_roots: BTreeMap::new() }.plan_route(known_term)?;
        self.cache_size += route.encoded_size;
        self.cached_routes.insert(known_term, route.clone());
        Ok(route)
    }
}

/// The search for one page's steps.
struct RouteSearch<'a, S> {
    source: &'a S,
    head_term: Term,
    /// The roots read so far: at most two per doubling of the gap and per step.
    signed_roots: BTreeMap<Term, Option<SignedRoot>>,
}

impl<S: TermSource> RouteSearch<'_, S> {
    fn plan_route(mut self, known_term: Term) -> Result<Route, PlanError<S::Error>> {
        let mut route = Route { steps: Vec::new(), encoded_size: 0, reached_term: known_term };
        while route.reached_term < self.head_term {
            let (step, term) = self.plan_step(route.reached_term)?;
            if !route.try_append(step, term) {
                break;
            }
        }
        Ok(route)
    }

    /// Returns the best step that the set of `signer_term` signed, and the term to which it leads.
    fn plan_step(&mut self, signer_term: Term) -> Result<(CatchUpStep, Term), PlanError<S::Error>> {
        let signer_set = self.read_set(signer_term)?;
        let term = self.select_next_term(signer_term, &signer_set)?;
        if term == signer_term.next() {
            let handoff = self.source.read_handoff(term).map_err(PlanError::Source)?;
            return Ok((CatchUpStep::Handoff(handoff.ok_or(PlanError::MissingTerm(term))?), term));
        }
        let difference = SetDifference::compute(signer_set.get_seats(), self.read_set(term)?.get_seats());
        let signed_root = self.read_signed_root(term)?.ok_or(PlanError::MissingTerm(term))?;
        let quorum = select_quorum(&signer_set, signed_root).ok_or(PlanError::MissingTerm(term))?;
        let signature = QuorumSignature {
            signers: SignerBitmap::from_signers(signer_set.get_seats().len(), quorum.iter().map(|entry| entry.0)),
            aggregate: BlsSignature::aggregate(quorum.iter().map(|entry| entry.1))
                .map_err(PlanError::CorruptSignature)?,
        };
        let certificate = CheckpointCertificate { signer_term, root: signed_root.root.clone(), difference, signature };
        Ok((CatchUpStep::Checkpoint(certificate), term))
    }

    /// Returns the furthest term for `signer_set`, or the next term if that step is short and a close set has a long one.
    fn select_next_term(&mut self, signer_term: Term, signer_set: &ValidatorSet) -> Result<Term, PlanError<S::Error>> {
        let recent_term = self.head_term.0.saturating_sub(RECENT_CHECKPOINT_COUNT - 1);
        let is_long = |first: Term, last: Term| last.0 >= recent_term.min(first.0 + CHECKPOINT_DUTY_TERM_COUNT);
        let furthest_term = self.find_furthest_term(signer_term, signer_set)?;
        if furthest_term > signer_term.next() && !is_long(signer_term, furthest_term) {
            for term in (1..=LOOKAHEAD_TERM_COUNT).map(|offset| Term(signer_term.0 + offset)) {
                let set = self.read_set(term)?;
                if is_long(term, self.find_furthest_term(term, &set)?) {
                    return Ok(signer_term.next());
                }
            }
        }
        Ok(furthest_term)
    }

    /// Returns a late term whose checkpoint a quorum of `signer_set` signed, or else the term after `signer_term`.
    ///
    /// Members leave over time, so a set's quorum usually lasts up to some term. An exponential search followed by a
    /// binary search finds that term in a number of reads that is logarithmic in the length of the step.
    fn find_furthest_term(
        &mut self,
        signer_term: Term,
        signer_set: &ValidatorSet,
    ) -> Result<Term, PlanError<S::Error>> {
        let mut reachable = signer_term.0 + 1;
        let mut unreachable = self.head_term.0.saturating_sub(RECENT_CHECKPOINT_COUNT - 1).max(reachable + 1);
        for term in (unreachable..=self.head_term.0).rev().map(Term) {
            if self.has_quorum(term, signer_set)? {
                return Ok(term);
            }
        }
        let mut stride = 1;
        while unreachable - reachable > 1 {
            let probe = reachable + stride.min((unreachable - reachable) / 2);
            if self.has_quorum(Term(probe), signer_set)? {
                (reachable, stride) = (probe, stride.saturating_mul(2));
            } else {
                unreachable = probe;
            }
        }
        Ok(Term(reachable))
    }

    fn has_quorum(&mut self, term: Term, signer_set: &ValidatorSet) -> Result<bool, PlanError<S::Error>> {
        Ok(self.read_signed_root(term)?.is_some_and(|signed_root| select_quorum(signer_set, signed_root).is_some()))
    }

    fn read_set(&self, term: Term) -> Result<Arc<ValidatorSet>, PlanError<S::Error>> {
        self.source.read_validator_set(term).map_err(PlanError::Source)?.ok_or(PlanError::MissingTerm(term))
    }

    fn read_signed_root(&mut self, term: Term) -> Result<Option<&SignedRoot>, PlanError<S::Error>> {
        if !self.signed_roots.contains_key(&term) {
            self.signed_roots.insert(term, self.source.read_signed_root(term).map_err(PlanError::Source)?);
        }
        Ok(self.signed_roots[&term].as_ref())
    }
}

/// Returns the shortest prefix, in seat order, of the members that signed `signed_root` that holds a quorum.
fn select_quorum<'a>(set: &ValidatorSet, signed_root: &'a SignedRoot) -> Option<Vec<(SeatIndex, &'a BlsSignature)>> {
    let (mut quorum, mut signed_stake) = (Vec::new(), Stake(0));
    for (index, seat) in (0..).map(SeatIndex).zip(set.get_seats()) {
        if let Some(signature) = signed_root.signatures.get(&seat.vote_key) {
            quorum.push((index, signature));
            signed_stake.0 += seat.stake.0;
            if set.is_quorum(signed_stake) {
                return Some(quorum);
            }
        }
    }
    None
}
