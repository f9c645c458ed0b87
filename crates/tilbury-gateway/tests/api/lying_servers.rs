//! Each lie, told by a gateway to a terminal, by an edge to a terminal, and by a gateway to an edge.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_api::*;
use tilbury_client::{EventKind, GatewayError, GatewayPool, Subscription, SubscriptionConfig};
use tilbury_light::{CatchUpPage, VerifyError};
use tilbury_types::*;

use crate::lying_proxy::{GatewayPair, LyingProxy, edit_payments, forge_fee, omit_first_receipt};
use crate::scripted_chain::{EPOCH_LENGTH, ScriptedChain, TIMEOUT, get_address, get_lane_stream, send_request};

/// A change of every answer's parts of one kind.
#[derive(Clone, Copy)]
enum Lie {
    Payment(fn(PaymentProof) -> Vec<PaymentProof>),
    Page(fn(&mut CatchUpPage)),
    /// A forged signature in each handoff.
    Handoff,
    /// A forged header in each proof of an account. A terminal ignores the certificate of a header that it has verified.
    Audit,
}

/// Each lie, and whether an error is the expected one of a terminal that gets it.
type Case = (Lie, fn(&GatewayError) -> bool);

const CASES: [Case; 10] = [
    (Lie::Payment(|_| Vec::new()), |it| matches!(it, GatewayError::Withheld { next_sequence: 1, .. })),
    (Lie::Payment(omit_first_receipt), |it| *it == GatewayError::OutOfSequence { sequence: 2, expected_sequence: 1 }),
    (Lie::Payment(|it| vec![it.clone(), it]), |it| {
        *it == GatewayError::OutOfSequence { sequence: 1, expected_sequence: 3 }
    }),
    (Lie::Payment(forge_fee), |it| {
        *it == GatewayError::InvalidProof(VerifyError::MultiproofMismatch { height: Height(1) })
    }),
    (Lie::Page(|page| drop(page.steps.remove(0))), is_invalid_proof),
    (Lie::Page(|page| page.steps.extend_from_within(..)), is_invalid_proof),
    (Lie::Page(|page| *page = CatchUpPage { steps: Vec::new(), head: None }), is_invalid_proof),
    (Lie::Page(|page| page.head.iter_mut().for_each(forge_certificate)), is_invalid_proof),
    (Lie::Handoff, is_invalid_proof),
    (Lie::Audit, is_invalid_proof),
];

fn is_invalid_proof(error: &GatewayError) -> bool {
    matches!(error, GatewayError::InvalidProof(_))
}

fn forge_certificate(proof: &mut FinalityProof) {
    let FinalityCertificate::DirectChild { child_hash, .. } = &mut proof.certificate else { panic!("{proof:?}") };
    child_hash.0[0] ^= 1;
}

fn forge_header(proof: &mut HeaderProof) {
    let (HeaderProof::Finality(FinalityProof { header, .. }) | HeaderProof::Ancestry(AncestryProof { header, .. })) =
        proof;
    header.receipts_root.0[0] ^= 1;
}

fn edit_encoding<T: BorshDeserialize + BorshSerialize>(bytes: &[u8], edit_value: impl FnOnce(&mut T)) -> Vec<Vec<u8>> {
    let mut value = decode(bytes).unwrap();
    edit_value(&mut value);
    vec![encode(&value)]
}

impl Lie {
    fn edit_message(self, mut message: ServerMessage) -> Vec<ServerMessage> {
        match (self, &mut message) {
            (Self::Page(edit_page), ServerMessage::CatchUp(bytes)) => {
                *bytes = edit_encoding(bytes, edit_page).remove(0)
            }
            (Self::Handoff, ServerMessage::Handoff(proof)) => forge_certificate(&mut proof.finality),
            (Self::Audit, ServerMessage::Account(proof)) => forge_header(&mut proof.header),
            _ => {}
        }
        vec![message]
    }

    fn edit_answer(self, path: &str, answer: Vec<u8>) -> Vec<Vec<u8>> {
        match (self, path) {
            (Self::Payment(edit_proof), paths::SUBSCRIPTION) => edit_payments(edit_proof)(path, answer),
            (_, paths::SUBSCRIPTION) => self.edit_message(decode(&answer).unwrap()).iter().map(encode).collect(),
            (Self::Payment(edit_proof), paths::RECEIPT_PROOFS) => edit_encoding(&answer, |page: &mut ReceiptPage| {
                page.proofs = page.proofs.drain(..).flat_map(edit_proof).collect()
            }),
            (Self::Page(edit_page), paths::CATCH_UP) => edit_encoding(&answer, edit_page),
            (Self::Audit, paths::ACCOUNT_PROOFS) => {
                edit_encoding(&answer, |proof: &mut AccountsProof| forge_header(&mut proof.header))
            }
            _ => match (self, decode(&answer)) {
                (Self::Payment(edit_proof), Ok(Proof::Payment(proof))) => {
                    edit_proof(proof).into_iter().map(|proof| encode(&Proof::Payment(proof))).collect()
                }
                (Self::Handoff, Ok(Proof::Handoff(mut proof))) => {
                    forge_certificate(&mut proof.finality);
                    vec![encode(&Proof::Handoff(proof))]
                }
                _ => vec![answer],
            },
        }
    }

    /// Returns a chain on which a new terminal needs the answer that this lie changes, and its number of payments.
    async fn start_chain(self) -> (ScriptedChain, u64) {
        let mut chain = ScriptedChain::start_recent();
        let block_count = if matches!(self, Self::Handoff) { 2 * EPOCH_LENGTH + 1 } else { 2 * EPOCH_LENGTH + 4 };
        chain.produce_blocks(block_count, 2).await;
        (chain, 2 * block_count)
    }
}

/// Verifies `payment_count` payments and an audit from the servers at `addresses`, and returns the causes of disconnections.
async fn run_terminal(chain: &ScriptedChain, addresses: &[&str], payment_count: u64) -> Vec<GatewayError> {
    let pool = GatewayPool::without_proxy(addresses.iter().map(|address| format!("http://{address}"))).unwrap();
    let config = SubscriptionConfig {
        max_staleness: Duration::MAX,
        silence_timeout: TIMEOUT,
        response_timeout: TIMEOUT,
        ..SubscriptionConfig::default()
    };
    let mut subscription = Subscription::new(pool, chain.create_light_client(), get_lane_stream(1), 1, config);
    let (mut sequences, mut errors) = (Vec::new(), Vec::new());
    loop {
        match tokio::time::timeout(TIMEOUT, subscription.receive_event()).await.unwrap().unwrap().kind {
            EventKind::Receipts(it) => sequences.extend(it.get_receipts().iter().map(|it| it.get_payment().unwrap().1)),
            EventKind::Disconnected(error) => errors.push(error),
            EventKind::Audited(_) => break,
            _ => {}
        }
        assert!(errors.len() < addresses.len(), "every server has failed: {errors:?}");
    }
    assert_eq!(sequences, Vec::from_iter(1..=payment_count));
    errors
}

async fn check_lies_of_server(is_edge: bool) {
    for (index, (lie, is_expected)) in CASES.into_iter().enumerate() {
        let (mut chain, payment_count) = lie.start_chain().await;
        if is_edge {
            chain.start_current_edge(&[&chain.address.clone()]).await;
        }
        let liar = LyingProxy::start(&chain.address, move |path, answer| lie.edit_answer(path, answer));
        let errors = run_terminal(&chain, &[&liar.address, &chain.address], payment_count).await;
        assert!(matches!(&errors[..], [error] if is_expected(error)), "case {index}: {errors:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lying_gateway_fools_no_terminal() {
    check_lies_of_server(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lying_edge_fools_no_terminal() {
    check_lies_of_server(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn edge_hides_the_lies_of_one_gateway() {
    for (index, (lie, _)) in CASES.into_iter().enumerate() {
        let (mut chain, payment_count) = lie.start_chain().await;
        let pair = GatewayPair::start_edge(&mut chain, move |path, answer| lie.edit_answer(path, answer)).await;
        assert_eq!(run_terminal(&chain, &[&chain.address], payment_count).await, []);
        assert!(pair.has_lied(), "case {index}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn edge_hides_false_answers_from_a_polling_client() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(EPOCH_LENGTH + 4, 1).await;
    let payment_path = paths::fill_path(paths::PAYMENT_PROOF, chain.finalizations[0].0[0].receipts[0].id);
    let page_path = format!("{}?address={}&lane=0&from_sequence=1", paths::RECEIPT_PROOFS, get_address(1));
    let (gateway_address, anchored_path) = (chain.address.clone(), format!("{page_path}&anchor_height=2"));
    let (forgery, omission) = (Lie::Payment(forge_fee), Lie::Payment(|_| Vec::new()));
    for (path, lie) in [(&payment_path, forgery), (&anchored_path, forgery), (&page_path, omission)] {
        chain.address.clone_from(&gateway_address);
        let expected = send_request(chain.build_get(path)).await.unwrap();
        let pair = GatewayPair::start_edge(&mut chain, move |path, answer| lie.edit_answer(path, answer)).await;
        assert!(send_request(chain.build_get(path)).await.unwrap() == expected && pair.has_lied(), "{path}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn edge_hides_a_false_refusal_of_a_transaction() {
    let mut chain = ScriptedChain::start();
    let refuse_first = |path: &str, answer: Vec<u8>| match path {
        paths::TRANSACTIONS => edit_encoding(&answer, |refusals: &mut Vec<Refusal>| {
            refusals.insert(0, Refusal { index: 0, error: ApiError::new(ErrorCode::Expired, "") })
        }),
        _ => vec![answer],
    };
    let pair = GatewayPair::start_edge(&mut chain, refuse_first).await;
    let mut transactions = chain.sign_payments(2);
    transactions[1].body.salt += 1;
    let body = send_request(chain.build_binary_post(paths::TRANSACTIONS, encode(&transactions))).await.unwrap();
    let refusals = Vec::from_iter(decode::<Vec<Refusal>>(&body).unwrap().iter().map(|it| (it.index, it.error.code)));
    assert_eq!((refusals, pair.has_lied()), (vec![(1, ErrorCode::InvalidSignature)], true));
}
