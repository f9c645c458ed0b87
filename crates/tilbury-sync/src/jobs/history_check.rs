//! Checks a page of the headers and terms that precede a snapshot.

use tilbury_storage::{TermElection, TermRecord};
use tilbury_types::{BlsPublicKey, BlsSignature, Checkpoint, Header, Height, Term};

use super::chain_checks::{CheckResult, Checker, InvalidResponse, check_connection, check_count};
use crate::protocol::{HISTORY_PAGE_LENGTH, HistoryPage, MAX_SIGNATURE_COUNT};
use crate::query::{HistoryQuery, Response};

pub(super) fn check_history(checker: &Checker, query: &HistoryQuery, page: HistoryPage) -> CheckResult<Response> {
    let HistoryPage { handoffs, signatures, headers, end_link, anchor_link } = page;
    let handoff_count = (query.last_term.0 - query.first_term.0) as usize;
    check_count("handoffs", handoffs.len(), handoffs.len() == handoff_count)?;
    check_count("signature lists", signatures.len(), signatures.len() == handoff_count + 1)?;
    let mut signer_terms = handoffs.iter().map(|handoff| handoff.finality.get_signer_term(checker.parameters).0);
    if !signer_terms.by_ref().eq(query.first_term.0..query.last_term.0) {
        return Err(InvalidResponse::WrongItem("handoff").into());
    }

    let first_root = checker.read_term_root(query.first_term)?;
    let last_proof = query.last_proof.as_deref();
    let Ok(sets) = checker.verifier.verify_proofs(&first_root, &handoffs, last_proof) else {
        checker.verifier.verify_proofs(&first_root, &handoffs, None)?;
        return Ok(Response::InvalidOffer);
    };
    let end_proof = last_proof.or(handoffs.last().map(|handoff| &handoff.finality));
    let end = end_proof.expect("a query has a proof or asks for a handoff").get_proven_header().compute_id();
    let missing_count = end.height.next().0.saturating_sub(query.first_height.0);
    check_count("headers", headers.len(), headers.len() as u64 == missing_count.min(HISTORY_PAGE_LENGTH))?;
    let chain = PageChain { checker, first_height: query.first_height, headers: &headers };
    checker.check_continuation(&chain.read_header(Height(query.first_height.0 - 1))?, &headers)?;
    query.anchor.into_iter().try_for_each(|anchor| check_connection(&headers, anchor, anchor_link.as_ref()))?;
    match check_connection(&headers, end, end_link.as_ref()) {
        Err(_) if last_proof.is_some() => return Ok(Response::DisputedOffer),
        result => result?,
    }
    if missing_count > HISTORY_PAGE_LENGTH {
        return Ok(Response::History { headers, terms: Vec::new(), is_last: false });
    }

    if last_proof.is_some() && chain.read_header(end.height)?.compute_id() != end {
        return Ok(Response::InvalidOffer);
    }
    // Retired keys can sign a handoff to a set that never served, and let that set sign a true header.
    for proven in handoffs.iter().map(|handoff| handoff.finality.get_proven_header()) {
        if chain.read_header(proven.height)? != *proven {
            return Err(InvalidResponse::ForeignHeader(proven.height).into());
        }
    }
    // The store holds the election of the first term, and ignores this copy.
    let elections = [(&first_root.set, None)].into_iter().chain(sets.iter().zip(handoffs.into_iter().map(Some)));
    let mut terms = Vec::with_capacity(handoff_count + 1);
    for ((term, (set, handoff)), signatures) in (query.first_term.0..).map(Term).zip(elections).zip(signatures) {
        let root_height = checker.parameters.get_root_height(term);
        let root = (root_height <= end.height).then(|| chain.read_header(root_height)).transpose()?;
        let signed_root = root.as_ref().filter(|root| root.slot >= query.min_signed_slot);
        let signatures = signed_root.map_or_else(Vec::new, |root| filter_signatures(checker, term, root, signatures));
        let election = TermElection { seats: set.get_seats().to_vec(), handoff };
        terms.push((term, TermRecord { election, root, signatures }));
    }
    Ok(Response::History { headers, terms, is_last: last_proof.is_some() })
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

/// The stored headers, continued by those of a page.
struct PageChain<'a> {
    checker: &'a Checker<'a>,
    first_height: Height,
    headers: &'a [Header],
}

impl PageChain<'_> {
    fn read_header(&self, height: Height) -> CheckResult<Header> {
        let header = match height.0.checked_sub(self.first_height.0) {
            Some(index) => self.headers.get(index as usize).cloned(),
            None => self.checker.read_header(height)?,
        };
        Ok(header.ok_or(InvalidResponse::ForeignHeader(height))?)
    }
}
