//! Tests of the SDK against mock gateways, honest and lying, on loopback ports.

mod catch_up;
mod checkpoints;
mod cross_check;
mod denials;
mod failover;
mod fork_changes;
mod hedging;
mod load_balancers;
mod multiplexing;
mod payment_request;
mod present_state;
mod query_model;
mod reconnection;
mod statement;
mod submitter;
mod subscription;
