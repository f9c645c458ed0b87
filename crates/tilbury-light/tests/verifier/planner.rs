//! The steps that a gateway chooses.

use std::cell::Cell;
use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tilbury_light::test_chain::{Churn, TEST_STAKE, TestChain};
use tilbury_light::{CatchUpPlanner, CatchUpStep, MAX_PAGE_SIZE, PlanError, SignedRoot, TermSource};
use tilbury_types::{BlsPublicKey, HandoffProof, Height, Term, ValidatorSet, encode};

use crate::support::*;

/// A chain whose archive lacks some records.
struct PartialSource {
    chain: TestChain,
    /// The terms that have checkpoint signatures.
    signed_terms: RangeInclusive<u64>,
    /// A key, and the first term whose checkpoint it does not sign.
    withholding: Option<(BlsPublicKey, Term)>,
    first_stored_term: Term,
    root_read_count: Cell<usize>,
}

impl PartialSource {
    fn new(epoch_count: u64, signed_terms: RangeInclusive<u64>) -> Self {
        let chain = build_short_epoch_chain(Churn::Pool, 3, epoch_count);
        Self { chain, signed_terms, withholding: None, first_stored_term: Term(0), root_read_count: Cell::new(0) }
    }

    /// Returns the term to which each step from genesis leads, after checking that a client accepts the page.
    fn plan_terms(&self) -> Vec<u64> {
        let parameters = self.chain.get_genesis().parameters;
        let page = CatchUpPlanner::new(parameters).plan_page(self, Term(0), &prove_head(&self.chain)).unwrap();
        assert!(self.chain.create_client().verify_page(&page, self.chain.get_time_ms()).unwrap().is_complete);
        let heights = page.steps.iter().map(|step| match step {
            CatchUpStep::Handoff(proof) => proof.finality.header.height,
            CatchUpStep::Checkpoint(certificate) => certificate.root.height,
        });
        heights.map(|height| parameters.get_elected_term(height).0).collect()
    }
}

impl TermSource for PartialSource {
    type Error = Infallible;

    fn read_validator_set(&self, term: Term) -> Result<Option<Arc<ValidatorSet>>, Infallible> {
        Ok(self.chain.read_validator_set(term)?.filter(|_| term >= self.first_stored_term))
    }

    fn read_handoff(&self, term: Term) -> Result<Option<HandoffProof>, Infallible> {
        self.chain.read_handoff(term)
    }

    fn read_signed_root(&self, term: Term) -> Result<Option<SignedRoot>, Infallible> {
        self.root_read_count.set(self.root_read_count.get() + 1);
        let mut signed_root = self.chain.read_signed_root(term)?;
        signed_root.iter_mut().for_each(|root| {
            root.signatures.retain(|key, _| {
                self.signed_terms.contains(&term.0)
                    && self
                        .withholding
                        .is_none_or(|(withholding_key, first_term)| *key != withholding_key || term < first_term)
            })
        });
        Ok(signed_root)
    }
}

#[test]
fn crosses_three_days_of_pool_churn_in_one_step() {
    let chain = build_short_epoch_chain(Churn::Pool, 45, 1731);
    let page = plan_page(&chain, Term(0));
    assert_eq!((page.steps.len(), encode(&page).len()), (1, 3580));
    let mut client = chain.create_client();
    assert!(client.verify_page(&page, chain.get_time_ms()).unwrap().is_complete);
    assert_eq!(client.get_term(), Term(1731));
}

#[test]
fn uses_a_handoff_while_the_latest_checkpoint_collects_signatures() {
    assert_eq!(PartialSource::new(100, 0..=99).plan_terms(), [99, 100]);
}

#[test]
fn finds_the_last_signed_checkpoint_in_logarithmic_reads() {
    for last_signed_term in 2..=40 {
        let expected_terms: Vec<_> = (last_signed_term..=40).collect();
        assert_eq!(PartialSource::new(40, 0..=last_signed_term).plan_terms(), expected_terms);
    }
    let source = PartialSource::new(1000, 0..=990);
    assert_eq!(source.plan_terms(), Vec::from_iter(990..=1000));
    assert!(source.root_read_count.get() <= 30, "{} reads", source.root_read_count.get());
}

/// Every set but one needs the signature of validator 0, which signs no checkpoint after that of term 5.
#[test]
fn takes_up_to_two_handoffs_to_a_set_without_withholding_members() {
    for (honest_term, expected_terms) in [(1, vec![1, 9]), (2, vec![1, 2, 9]), (3, vec![5, 6, 7, 8, 9])] {
        let mut chain = build_short_epoch_chain(Churn::Pool, 3, 0);
        let withholding_key = chain.get_set(Term(0)).get_seats()[0].vote_key;
        for term in 1..=9 {
            let first_member = if term == honest_term { 3 } else { 0 };
            chain.set_next_members([first_member, 1, 2].map(|index| (index, TEST_STAKE)).into());
            chain.extend_to(Height(6 * term + 4));
        }
        let withholding = Some((withholding_key, Term(6)));
        assert_eq!(PartialSource { chain, withholding, ..PartialSource::new(0, 0..=9) }.plan_terms(), expected_terms);
    }
}

#[test]
fn falls_back_to_handoffs_in_bounded_pages() {
    let chain = build_short_epoch_chain(Churn::Replace, 45, 50);
    let (mut client, mut step_counts) = (chain.create_client(), Vec::new());
    loop {
        let page = plan_page(&chain, client.get_known_term());
        assert!(encode(&page).len() <= MAX_PAGE_SIZE);
        step_counts.push(page.steps.len());
        if client.verify_page(&page, chain.get_time_ms()).unwrap().is_complete {
            break;
        }
    }
    assert_eq!(step_counts, [33, 17]);
}

#[test]
fn serves_every_client_at_every_head() {
    for churn in [Churn::Pool, Churn::Replace] {
        let mut chain = build_short_epoch_chain(churn, 3, 0);
        let parameters = chain.get_genesis().parameters;
        let (mut planner, mut clients) = (CatchUpPlanner::new(parameters), vec![chain.create_client()]);
        for _ in 0..20 {
            chain.append_block(Vec::new());
            let head = prove_head(&chain);
            let caught_up_clients = clients.iter().cloned().map(|mut client| {
                let page = planner.plan_page(&chain, client.get_known_term(), &head).unwrap();
                assert!(client.verify_page(&page, chain.get_time_ms()).unwrap().is_complete);
                assert_eq!(client.get_finalized().get_header(), &head.header);
                assert_eq!(client.get_known_term(), parameters.get_elected_term(head.header.height));
                client
            });
            clients.extend(caught_up_clients.collect::<Vec<_>>().pop());
        }
    }
}

#[test]
fn caches_steps_until_the_head_enters_another_term() {
    let mut source = PartialSource::new(10, 0..=11);
    let mut planner = CatchUpPlanner::new(source.chain.get_genesis().parameters);
    for (head_height, expected_read_count) in [(64, 1), (65, 1), (69, 1), (70, 2)] {
        source.chain.extend_to(Height(head_height));
        planner.plan_page(&source, Term(0), &prove_head(&source.chain)).unwrap();
        assert_eq!(source.root_read_count.get(), expected_read_count);
    }
}

#[test]
fn reports_missing_terms_and_clients_that_are_ahead() {
    let source = PartialSource { first_stored_term: Term(3), ..PartialSource::new(10, 0..=10) };
    let (mut planner, head) = (CatchUpPlanner::new(source.chain.get_genesis().parameters), prove_head(&source.chain));
    assert_eq!(planner.plan_page(&source, Term(2), &head), Err(PlanError::MissingTerm(Term(2))));
    for known_term in [Term(12), Term(u64::MAX)] {
        let expected_error = PlanError::ClientAhead { known_term, head_term: Term(10) };
        assert_eq!(planner.plan_page(&source, known_term, &head), Err(expected_error));
    }
}
