//! The commands of payers and verifiers, run as processes.

mod cluster;
mod crashes;
mod offline;
mod payments;
mod workspace;
