//! Tests of the SDK against mock gateways, honest and lying, in memory and in virtual time.
//! Only the tests of TLS and of HAProxy use sockets.

mod catch_up;
mod checkpoints;
mod commit_feeds;
mod cross_check;
mod denials;
mod failover;
mod fork_changes;
mod hedging;
mod load_balancers;
mod multiplexing;
mod payment_request;
mod placement;
mod present_state;
mod query_model;
mod reconnection;
mod statement;
mod submitter;
mod subscription;
