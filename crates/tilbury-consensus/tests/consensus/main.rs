//! Tests of the state machine in small virtual clusters.

mod ack_policy_report;
mod cluster;
mod colluders;
mod driver;
mod faulty_peers;
mod fencing;
mod holds;
mod progress;
mod rules;
