//! `signer recover`: rebuilds a lost signer file from what the reachable nodes hold.
//!
//! The result is safe only if no vote of the key exists that all responders lack. A key that votes in conflict with
//! such a vote counts as one Byzantine fault, so recovery is an operator's explicit command.

use std::time::Duration;

use futures_util::future::join_all;
use serde::Serialize;
use tilbury_consensus::SignerState;
use tilbury_network::Network;
use tilbury_types::{BlsPublicKey, ChainId, NetworkKey, SignedStatement, Statement, Term, encode};

use crate::clock::get_time_ms;
use crate::sync::{SignatureReport, request_signatures};
use crate::{ChainStores, ChainWriter, NodeConfig, NodeError, read_genesis_file, signer, start};

/// The outcome of [`recover_signer`].
#[derive(Clone, Debug, Serialize)]
pub struct RecoveryReport {
    /// The new content of the signer file.
    pub state: SignerState,
    /// Number of nodes that answered.
    pub responder_count: usize,
}

/// Raises the watermarks to the highest attestation and own statements that peers hold, and ends the fence.
///
/// The node must be stopped, after it has followed the chain to the current term. Peers are dialed for
/// `connection_time`.
///
/// # Errors
/// Returns [`NodeError::SignerRecovery`] unless the responders and this key hold a quorum of the latest term.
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
                peer_vote_keys.push((hello.peer, peer_table.verify_hello(&chain_id, hello.peer, &hello.payload)));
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

    let has_responded = |peer: &NetworkKey| reports.iter().any(|report| report.0 == *peer);
    let responder_keys = peer_vote_keys.iter().filter(|entry| has_responded(&entry.0)).filter_map(|entry| entry.1);
    check_responder_quorum(&stores, &responder_keys.chain([vote_key]).collect::<Vec<_>>())?;
    let mut statements = Vec::new();
    for (peer, report) in &reports {
        statements.extend(verify_report(&stores, &chain_id, vote_key, peer, report)?);
    }
    let mut state = state.unwrap_or_default();
    state.recover(&statements, genesis.parameters.get_slot(get_time_ms()));
    signer_file.write(&encode(&state))?;
    Ok(RecoveryReport { state, responder_count: reports.len() })
}

async fn collect_reports(network: &Network, vote_key: BlsPublicKey) -> Vec<(NetworkKey, SignatureReport)> {
    let request_report = async |peer| Some((peer, request_signatures(network, peer, vote_key).await.ok()?));
    join_all(network.get_peers().into_iter().map(request_report)).await.into_iter().flatten().collect()
}

fn check_responder_quorum(stores: &ChainStores, responder_keys: &[BlsPublicKey]) -> Result<(), NodeError> {
    let term = Term(stores.terms.get_root_count() - 1);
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

/// Returns the statements of `report` whose signatures are valid.
fn verify_report(
    stores: &ChainStores,
    chain_id: &ChainId,
    vote_key: BlsPublicKey,
    peer: &NetworkKey,
    report: &SignatureReport,
) -> Result<Vec<Statement>, NodeError> {
    let own_statements = (report.statements.iter())
        .filter(|own| SignedStatement::new(own.statement, vote_key, own.signature).verify(chain_id).is_ok());
    let mut statements: Vec<Statement> = own_statements.map(|own| own.statement).collect();
    if let Some(attestation) = &report.highest_attestation {
        let (term, statement) = (attestation.vote.term, Statement::Vote(attestation.vote));
        if term.0 >= stores.terms.get_election_count() {
            let reason = format!(
                "peer {peer} reports term {term}, which this node has not reached; run it until it has caught up"
            );
            return Err(NodeError::SignerRecovery(reason));
        }
        if stores.read_validator_set(term)?.verify_quorum(chain_id, &statement, &attestation.signature).is_ok() {
            statements.push(statement);
        }
    }
    Ok(statements)
}
