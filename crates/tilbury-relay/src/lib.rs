//! The relayer of the bridge contract in `contracts/`. `docs/receive/evm-bridge.md` is its manual.
//!
//! A relayer stores nothing, and nobody has to trust it. Each step reads the contract, verifies the gateways' chains from
//! its trusted state, and sends what it lacks if a simulation succeeds. So a crash, a second relayer and a
//! reorganization of the partner chain need no handling of their own.

#![forbid(unsafe_code)]

mod administration;
mod batch_size;
pub mod calldata;
pub mod contract;
mod error;
mod first_sequence;
mod fork;
mod lane_move;
mod parked;
mod partner;
mod planner;
mod progress;
mod relayer;
mod retries;
mod step;
mod views;

pub use administration::{
    BridgeConfig, LaneHistory, deploy_bridge, recover_bridge, set_asset, start_bridge, trust_header,
};
pub use batch_size::DEFAULT_MAX_GAS;
pub use error::RelayError;
pub use first_sequence::{FirstSequenceError, check_first_sequence, fetch_first_sequence, find_fork_sequence};
pub use lane_move::{fetch_earlier_payouts, is_retired, retire_bridge};
pub use parked::ParkedPayment;
pub use partner::{BridgeState, Partner, PartnerConfig};
pub use relayer::Relayer;
pub use step::{Parking, Step};
