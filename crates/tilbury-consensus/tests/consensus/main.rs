//! Tests of the state machine in small virtual clusters.

mod cluster;
mod driver;
mod progress;
