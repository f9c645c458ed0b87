//! The tests of the client API again, with an edge in front of the gateway.

#![expect(clippy::duplicate_mod, reason = "each module is compiled with two definitions of `expose_chain`")]

#[path = "commit_feed.rs"]
mod commit_feed;
#[path = "multiplexing.rs"]
mod multiplexing;
#[path = "multiproofs.rs"]
mod multiproofs;
#[path = "submission.rs"]
mod submission;
#[path = "subscriptions.rs"]
mod subscriptions;

use crate::scripted_chain::ScriptedChain;

fn expose_chain(mut chain: ScriptedChain) -> ScriptedChain {
    chain.start_edge(&[&chain.address.clone()]);
    chain.waits_for_edge = true;
    chain
}
