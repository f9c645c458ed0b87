//! Tests of a gateway through its sockets. The chain is scripted: it runs the real ledger and stores without consensus,
//! and a real light client verifies every proof.

mod access;
mod archive;
mod archive_forks;
mod archive_losses;
mod bad_input;
mod checkpoints;
mod commit_feed;
mod confidentiality;
mod edge;
mod edge_deliveries;
mod edge_denials;
mod faulty_gateways;
mod forks;
mod keys;
mod load_balancers;
mod lookup_floods;
mod lying_proxy;
mod lying_servers;
mod memory_limits;
mod multiplexing;
mod multiproofs;
mod positions;
mod proofs;
mod retention;
mod revocation;
mod scripted_chain;
mod slow_clients;
mod stalls;
mod status_page;
mod submission;
mod subscriber;
mod subscriptions;
mod terminal_list;
mod through_edge;
mod tls;
mod views;
mod websocket;

use scripted_chain::ScriptedChain;

/// Returns `chain` as the clients of a test reach it. [`through_edge`] runs the same tests with another definition.
fn expose_chain(chain: ScriptedChain) -> ScriptedChain {
    chain
}
