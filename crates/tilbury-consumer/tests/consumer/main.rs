//! Tests of terminals, bridges and webhooks against mock gateways, honest and lying, on loopback ports.

mod consumer;
mod group_commit;
mod released_files;
