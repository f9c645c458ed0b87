//! Tests of the SDK against mock gateways, honest and lying, on loopback ports.

mod catch_up;
mod failover;
mod hedging;
mod load_balancers;
mod payment_request;
mod reconnection;
mod statement;
mod submitter;
mod subscription;
