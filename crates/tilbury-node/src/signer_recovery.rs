//! `signer recover`: rebuilds a lost signer file from what the reachable nodes hold.
//!
//! The result is safe only if no vote of the key exists that all responders lack. A key that votes in conflict with
//! such a vote counts as one Byzantine fault, so recovery is an operator's explicit command.
//!
//! Only verified data counts. A peer whose report cannot be verified counts as one that did not answer, so a lie does
//! no more than silence. The command refuses only without a quorum of verified reports, or on proof of a later term.

use std::fmt::Display;
use std::time::Duration;

use futures_util::future::join_all;
use serde::Serialize;
use tilbury_consensus::SignerState;
use tilbury_light::LightClient;
use tilbury_network::Network;
use tilbury_sync::{BlsVerifier, TermRoot};
use tilbury_types::{
    Attestation, BlsPublicKey, CommitVote, NetworkKey, SignedStatement, Statement, Term, Vote, encode,
};

use crate::clock::get_time_ms;
use crate::peer_queries::{SignatureReport, request_handoff, request_signatures};
use crate::{ChainStores, ChainWriter, NodeConfig, NodeError, read_genesis_file, signer, start};

/// Maximum number of statements in a report. An honest node holds three for each of its few open terms.
const MAX_STATEMENT_COUNT: usize = 64;

/// The outcome of [`recover_signer`].
#[derive(Clone, Debug, Serialize)]
pub struct RecoveryReport {
    /// The new content of the signer file.
    pub state: SignerState,
    /// Number of nodes whose answers were verified.
    pub responder_count: usize,
    /// The peers whose answers could not be verified.
    pub ignored_peers: Vec<NetworkKey>,
}

/// Raises the watermarks to the highest attestation and own statements that peers hold, and ends the fence.
///
/// The node must be stopped, after it has followed the chain to the current term. Peers are dialed for
/// `connection_time`.
///
/// # Errors
/// Returns [`NodeError::SignerRecovery`] unless the verified responders and this key hold a quorum of the latest term,
/// or if a peer proves a term whose set this node lacks.
pub async fn recover_signer(config: &NodeConfig, connection_time: Duration) -> Result<RecoveryReport, NodeError> {
    let genesis = read_genesis_file(&config.genesis_file)?;
    let chain_id = genesis.compute_chain_id();
    let vote_key = signer::read_vote_key(config)?.get_public_key();
    let (mut signer_file, state) = signer::open_signer(config)?;
    let (ChainWriter { stores, .. }, _) =
        ChainWriter::open(&config.data_directory, &genesis, config.storage.segment_bytes)?;
    let network_key = tilbury_keys::read_network_key(&config.network_key_file)?;
    let runtime = tokio::runtime::Handle::current();
    let (network, mut receivers) = start::start_network(&runtime, config, chain_id, &network_key, None)?;
    network.set_known_peers(genesis.validators.iter().map(|entry| entry.registration.endpoint.clone()).collect());

    let (peer_table, mut peer_vote_keys) = (crate::peers::PeerTable::default(), Vec::new());
    let record_hellos = async {
        while let Some(event) = receivers.events.recv().await {
            if let tilbury_network::Event::Connected(hello) = event {
                peer_vote_keys.push((hello.peer, peer_table.verify_hello(&chain_id, &hello)));
            }
        }
    };
    let query_peers = async {
        tokio::time::sleep(connection_time).await;
        collect_reports(&network, vote_key).await
    };
    let reports = tokio::select! {
        reports = query_peers => reports,
        () = record_hellos => return Err(NodeError::Stopped),
    };

    let root_term = Term(stores.terms.get_root_count() - 1);
    let root = stores.read_header(genesis.parameters.get_root_height(root_term))?;
    let term_root = TermRoot { root, set: stores.read_validator_set(root_term)? };
    let light_client = BlsVerifier::new(chain_id, genesis.parameters).create_client(&term_root);
    let verifier = ReportVerifier { stores: &stores, network: &network, light_client, vote_key };
    let results = join_all(reports.iter().map(|(peer, report)| verifier.verify_report(*peer, report))).await;
    let (mut statements, mut responder_keys, mut ignored_peers) = (Vec::new(), vec![vote_key], Vec::new());
    let mut latest_term = root_term;
    for ((peer, report), result) in reports.iter().zip(results) {
        match result {
            Ok(()) => {
                statements.extend(report.statements.iter().map(|own| own.statement));
                if let Some(attestation) = &report.highest_attestation {
                    statements.push(Statement::Vote(attestation.vote));
                    latest_term = latest_term.max(attestation.vote.term);
                }
                responder_keys.extend(peer_vote_keys.iter().filter(|it| it.0 == *peer).filter_map(|it| it.1));
            }
            Err(ReportError::Unverifiable(reason)) => {
                tracing::warn!(%peer, reason, "ignoring a peer's answer");
                ignored_peers.push(*peer);
            }
            Err(ReportError::Fatal(error)) => return Err(error),
        }
    }
    (root_term.0..=latest_term.0).try_for_each(|term| check_responder_quorum(&stores, Term(term), &responder_keys))?;
    let mut state = state.unwrap_or_default();
    state.recover(&statements, genesis.parameters.get_slot(get_time_ms()));
    signer_file.write(&encode(&state))?;
    Ok(RecoveryReport { state, responder_count: reports.len() - ignored_peers.len(), ignored_peers })
}

async fn collect_reports(network: &Network, vote_key: BlsPublicKey) -> Vec<(NetworkKey, SignatureReport)> {
    let request_report = async |peer| Some((peer, request_signatures(network, peer, vote_key).await.ok()?));
    join_all(network.get_peers().into_iter().map(request_report)).await.into_iter().flatten().collect()
}

fn check_responder_quorum(stores: &ChainStores, term: Term, responder_keys: &[BlsPublicKey]) -> Result<(), NodeError> {
    let set = stores.read_validator_set(term)?;
    let responders = set.get_seats().iter().filter(|seat| responder_keys.contains(&seat.vote_key));
    let stake = tilbury_types::Stake(responders.map(|seat| seat.stake.0).sum());
    if set.is_quorum(stake) {
        return Ok(());
    }
    Err(NodeError::SignerRecovery(format!(
        "validators with stake {stake} of {} in term {term} answered, which is no quorum; start more nodes, or run \
         this node until it has caught up",
        set.get_total_stake()
    )))
}

enum ReportError {
    /// The peer counts as one that did not answer.
    Unverifiable(String),
    /// The recovery ends.
    Fatal(NodeError),
}

impl ReportError {
    fn from_peer(reason: impl ToString) -> Self {
        Self::Unverifiable(reason.to_string())
    }

    fn from_local(error: impl Into<NodeError>) -> Self {
        Self::Fatal(error.into())
    }
}

struct ReportVerifier<'a> {
    stores: &'a ChainStores,
    network: &'a Network,
    /// At the latest root in `stores`.
    light_client: LightClient,
    vote_key: BlsPublicKey,
}

impl ReportVerifier<'_> {
    /// Verifies every signature of `report`, and that none is from a term whose set this node lacks.
    async fn verify_report(&self, peer: NetworkKey, report: &SignatureReport) -> Result<(), ReportError> {
        let (chain_id, unknown_term) = (self.light_client.get_chain_id(), Term(self.stores.terms.get_election_count()));
        let build_refusal = |term: Term| {
            ReportError::Fatal(NodeError::SignerRecovery(format!(
                "peer {peer} proves term {term}, which this node has not reached; run it until it has caught up"
            )))
        };
        let statement_count = report.statements.len();
        if statement_count > MAX_STATEMENT_COUNT {
            return Err(ReportError::from_peer(format!("{statement_count} statements exceed {MAX_STATEMENT_COUNT}")));
        }
        for own in &report.statements {
            let signed = SignedStatement::new(own.statement, self.vote_key, own.signature);
            signed.verify(chain_id).map_err(ReportError::from_peer)?;
            if let Statement::Vote(Vote { term, .. }) | Statement::Commit(CommitVote { term, .. }) = own.statement
                && term >= unknown_term
            {
                return Err(build_refusal(term));
            }
        }
        let Some(Attestation { vote, signature }) = &report.highest_attestation else { return Ok(()) };
        if vote.term >= unknown_term {
            self.verify_peer_handoff(peer, unknown_term).await?;
            return Err(build_refusal(unknown_term));
        }
        let set = self.stores.read_validator_set(vote.term).map_err(ReportError::from_local)?;
        set.verify_quorum(chain_id, &Statement::Vote(*vote), signature).map(drop).map_err(ReportError::from_peer)
    }

    /// Verifies the proof that `peer` holds of the set of `term`, which must be the first that this node lacks.
    async fn verify_peer_handoff(&self, peer: NetworkKey, term: Term) -> Result<(), ReportError> {
        let build_error = |reason: &dyn Display| ReportError::from_peer(format!("term {term} is unproven: {reason}"));
        let peer_handoff = request_handoff(self.network, peer, term).await.map_err(|error| build_error(&error))?;
        let mut light_client = self.light_client.clone();
        let stored_election = self.stores.terms.read_election(light_client.get_term().next());
        let stored_handoff = stored_election.map_err(ReportError::from_local)?.and_then(|election| election.handoff);
        for handoff in stored_handoff.iter().chain([&peer_handoff]) {
            light_client.verify_handoff(handoff, get_time_ms()).map_err(|error| build_error(&error))?;
        }
        let is_proven = light_client.get_known_term() >= term;
        is_proven.then_some(()).ok_or_else(|| build_error(&"the handoff is for an earlier term"))
    }
}
