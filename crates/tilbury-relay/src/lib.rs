//! The relayer of the bridge contract in `contracts/`. `docs/evm-bridge.md` is its manual.
//!
//! A relayer keeps no state, and nobody has to trust it. Each step reads the contract, asks a gateway for what the
//! contract lacks, and sends it only if a simulation succeeds. So a crash, a second relayer, a lying gateway and a
//! reorganization of the partner chain all need no handling of their own.

#![forbid(unsafe_code)]

mod administration;
pub mod calldata;
pub mod contract;
mod error;
mod partner;
mod planner;
mod relayer;

pub use administration::{BridgeConfig, deploy_bridge, set_asset, trust_header};
pub use error::RelayError;
pub use partner::{BridgeState, Partner, PartnerConfig};
pub use relayer::{Relayer, Step};
