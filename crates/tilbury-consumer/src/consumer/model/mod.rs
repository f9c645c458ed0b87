//! The seeded model-based tests. They run the consumer's own verification, recorder and database files against a chain
//! with real proofs, in virtual time.
//!
//! `CONSUMER_SEED_COUNT` selects another number of seeds.

mod bridges;
mod chain;
mod clocks;
mod process;
mod sales;
mod seeds;
mod sinks;
mod till;
