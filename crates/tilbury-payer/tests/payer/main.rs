//! Tests of the payer against mock gateways, honest and lying, on loopback ports.

mod journal_format;
mod payer;
mod seeded_faults;
mod signing;
