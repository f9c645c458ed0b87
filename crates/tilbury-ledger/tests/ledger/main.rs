//! Tests of the ledger through its public API.

mod blocks;
mod chunks;
mod deltas;
mod election;
mod forks;
mod genesis;
mod governance;
mod governance_properties;
mod limited_keys;
mod operations;
mod parts;
mod properties;
mod settings;
mod snapshot;
mod staking;
mod test_chain;
mod transfers;
mod vectors;
mod version_2;
mod version_3;
mod version_4;
mod version_5;
mod version_6;
mod version_switch;
