//! Checks pages of headers, of terms and of handoffs.

use std::sync::Arc;

use tilbury_storage::{TermElection, TermRecord};
use tilbury_types::{
    BlockId, BlsPublicKey, BlsSignature, Checkpoint, FinalityProof, HandoffProof, Hash, Header, Height, Seat, Slot,
    Term, ValidatorSet,
};

use super::chain_checks::{CheckResult, Checker, InvalidResponse, check_connection, check_count, check_parents};
use crate::protocol::{HeaderPage, MAX_SIGNATURE_COUNT, TermPage};
use crate::query::{HandoffQuery, Response};
use crate::verifier::TrustedTerm;

pub(super) fn check_headers(heights: (Height, Height), anchor: BlockId, page: HeaderPage) -> CheckResult<Response> {
    let HeaderPage { frontier, headers, anchor_link } = page;
    check_count("headers", headers.len(), headers.len() as u64 == heights.1.next().0 - heights.0.0)?;
    let first = &headers[0];
    let is_frontier_valid = frontier.is_well_formed()
        && frontier.get_leaf_count() == first.height.0
        && (first.height == Height(0) || frontier.compute_root() == first.history_root);
    if first.height != heights.0 || !is_frontier_valid {
        return Err(InvalidResponse::WrongItem("first header").into());
    }
    check_parents(first, &headers[1..])?;
    check_connection(&headers, anchor, anchor_link.as_ref())?;
    Ok(Response::Headers { frontier, headers })
}

/// Checks that the sets of the terms from `first_term` to before `last_term` are the signers of `handoffs`.
fn check_signer_terms(
    checker: &Checker,
    handoffs: &[HandoffProof],
    (first_term, last_term): (Term, Term),
) -> CheckResult<()> {
    let signer_terms = handoffs.iter().map(|handoff| handoff.finality.get_signer_term(checker.parameters).0);
    if signer_terms.eq(first_term.0..last_term.0) { Ok(()) } else { Err(InvalidResponse::WrongItem("handoff").into()) }
}

/// Returns the set of `seats`, which must have `hash`.
pub(super) fn check_set(seats: Vec<Seat>, hash: Hash) -> CheckResult<Arc<ValidatorSet>> {
    let set = ValidatorSet::new(seats).ok().filter(|set| set.get_hash() == hash);
    Ok(Arc::new(set.ok_or(InvalidResponse::WrongItem("validator set"))?))
}

/// The store holds the headers from the root of the first term to that of the last.
pub(super) fn check_terms(
    checker: &Checker,
    terms: (Term, Term),
    min_signed_slot: Slot,
    TermPage { seats, handoffs, signatures }: TermPage,
) -> CheckResult<Response> {
    check_signer_terms(checker, &handoffs, terms)?;
    check_count("signature lists", signatures.len(), signatures.len() == handoffs.len().max(1))?;
    let read_header = |height| -> CheckResult<Header> {
        Ok(checker.read_header(height)?.ok_or(InvalidResponse::ForeignHeader(height))?)
    };
    let header = read_header(checker.parameters.get_root_height(terms.0))?;
    let first = TrustedTerm { set: check_set(seats, header.elected_set_hash)?, header };
    let sets = checker.verifier.verify_proofs(&first, &handoffs, None)?;
    // Retired keys can sign a handoff to a set that never served.
    for proven in handoffs.iter().map(|handoff| handoff.finality.get_proven_header()) {
        if read_header(proven.height)? != *proven {
            return Err(InvalidResponse::ForeignHeader(proven.height).into());
        }
    }
    let elections = [(&first.set, None)].into_iter().chain(sets.iter().zip(handoffs.into_iter().map(Some)));
    let (mut records, mut signatures) = (Vec::new(), signatures.into_iter());
    for (term, (set, handoff)) in (terms.0.0..).map(Term).zip(elections) {
        let election = TermElection { seats: set.get_seats().to_vec(), handoff };
        let mut record = TermRecord { election, root: None, signatures: Vec::new() };
        if let Some(signatures) = signatures.next() {
            let root = read_header(checker.parameters.get_root_height(term))?;
            if root.slot >= min_signed_slot {
                record.signatures = filter_signatures(checker, term, &root, signatures);
            }
            record.root = Some(root);
        }
        records.push(record);
    }
    Ok(Response::Terms { first_term: terms.0, records })
}

/// Returns `signatures` if all are valid, and none otherwise. A peer could omit them anyway, and an honest one may hold
/// invalid ones that an earlier release stored unverified.
fn filter_signatures(
    checker: &Checker,
    term: Term,
    root: &Header,
    signatures: Vec<(BlsPublicKey, BlsSignature)>,
) -> Vec<(BlsPublicKey, BlsSignature)> {
    let is_valid = signatures.is_empty()
        || (signatures.len() <= MAX_SIGNATURE_COUNT
            && checker.verifier.verify_checkpoint_signatures(Checkpoint::from_root(term, root), &signatures));
    if !is_valid {
        tracing::warn!(%term, "a peer's checkpoint signatures are invalid, and are not stored");
    }
    if is_valid { signatures } else { Vec::new() }
}

pub(super) fn check_handoffs(
    checker: &Checker,
    query: &HandoffQuery,
    handoffs: Vec<HandoffProof>,
) -> CheckResult<Response> {
    check_signer_terms(checker, &handoffs, (query.first_term, query.last_term))?;
    let first = query.trusted.clone().map_or_else(|| checker.read_trusted_term(query.first_term), Ok)?;
    let sets = checker.verifier.verify_proofs(&first, &handoffs, None)?;
    let Some(proof) = query.last_proofs.first() else {
        let (trusted, _) = find_last_trusted_term(checker, (first, query.first_term), &handoffs, &sets);
        return Ok(Response::TrustedTerm(Box::new(trusted)));
    };
    // The last two handoffs lead from a verified set to that of the proofs, so a false proof costs few signatures.
    let skipped_count = handoffs.len().saturating_sub(2);
    let (start, start_term) =
        find_last_trusted_term(checker, (first, query.first_term), &handoffs[..skipped_count], &sets);
    let last_handoffs = &handoffs[(start_term.0 - query.first_term.0) as usize..];
    let is_valid =
        |proof: &Arc<FinalityProof>| checker.verifier.verify_proofs(&start, last_handoffs, Some(proof)).is_ok();
    let valid_index = agrees_with_store(checker, proof)?.then(|| query.last_proofs.iter().position(is_valid)).flatten();
    Ok(Response::OfferVerdict { valid_index })
}

/// Returns the header that the last of the verified `handoffs` proves, with its open term. They start at `first`, and prove `sets`.
fn find_last_trusted_term(
    checker: &Checker,
    (first, first_term): (TrustedTerm, Term),
    handoffs: &[HandoffProof],
    sets: &[Arc<ValidatorSet>],
) -> (TrustedTerm, Term) {
    let Some(header) = handoffs.last().map(|handoff| handoff.finality.get_proven_header()) else {
        return (first, first_term);
    };
    // A handoff can prove any block from the election on, so the open term after one handoff can be the first.
    let term = checker.parameters.get_open_term(header.height);
    let set = (term.0 - first_term.0).checked_sub(1).map_or(first.set, |index| sets[index as usize].clone());
    (TrustedTerm { header: header.clone(), set }, term)
}

fn agrees_with_store(checker: &Checker, proof: &FinalityProof) -> CheckResult<bool> {
    let proven = proof.get_proven_header();
    Ok(checker.read_header(proven.height)?.is_none_or(|stored| stored == *proven))
}
