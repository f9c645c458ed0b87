//! The questions that `signer recover` asks running nodes, and their answers.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_consensus::StatementSignature;
use tilbury_network::{Network, Request, RequestError, Responder};
use tilbury_storage::TermArchiveReader;
use tilbury_types::{Attestation, BlsPublicKey, DecodeError, HandoffProof, NetworkKey, Term, decode, encode};
use tokio::sync::mpsc;

/// Time in which a peer must answer. The answers are small.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);

/// Variants are kind tags: append new ones and never reorder them.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
enum PeerQuery {
    /// The [`SignatureReport`] for a vote key.
    Signatures(BlsPublicKey),
    /// The [`HandoffProof`] of a term's set.
    Handoff(Term),
}

/// What a node holds that bounds the lost watermarks of a vote key.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SignatureReport {
    pub(crate) statements: Vec<StatementSignature>,
    pub(crate) highest_attestation: Option<Attestation>,
}

/// A request that only consensus can answer, with an encoded [`SignatureReport`].
pub(crate) type SignatureQuery = (BlsPublicKey, Responder);

/// A peer did not answer, or its answer is malformed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum QueryError {
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

pub(crate) async fn request_signatures(
    network: &Network,
    peer: NetworkKey,
    vote_key: BlsPublicKey,
) -> Result<SignatureReport, QueryError> {
    send_query(network, peer, PeerQuery::Signatures(vote_key)).await
}

/// Returns the unverified proof of the set of `term` that `peer` holds.
pub(crate) async fn request_handoff(
    network: &Network,
    peer: NetworkKey,
    term: Term,
) -> Result<HandoffProof, QueryError> {
    send_query(network, peer, PeerQuery::Handoff(term)).await
}

async fn send_query<T: BorshDeserialize>(
    network: &Network,
    peer: NetworkKey,
    query: PeerQuery,
) -> Result<T, QueryError> {
    Ok(decode(&network.request(peer, encode(&query).into(), REQUEST_TIMEOUT).await?)?)
}

/// Answers `requests`, one at a time. Dropping a responder declines its request.
pub(crate) async fn serve_queries(
    terms: TermArchiveReader,
    mut requests: mpsc::UnboundedReceiver<Request>,
    signature_queries: mpsc::Sender<SignatureQuery>,
) {
    while let Some(Request { peer, payload, responder }) = requests.recv().await {
        match decode(&payload) {
            Ok(PeerQuery::Signatures(vote_key)) => drop(signature_queries.try_send((vote_key, responder))),
            Ok(PeerQuery::Handoff(term)) => {
                let terms = terms.clone();
                let election = tokio::task::spawn_blocking(move || terms.read_election(term).ok()?).await;
                if let Some(handoff) = election.ok().flatten().and_then(|election| election.handoff) {
                    responder.respond(encode(&handoff).into());
                }
            }
            Err(error) => crate::telemetry::report_invalid_message(peer, &error.to_string()),
        }
    }
}
