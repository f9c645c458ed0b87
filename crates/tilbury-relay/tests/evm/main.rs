//! The contracts on a local EVM node. After `npm ci --prefix contracts`, run them with `-- --ignored`.

mod gas;
mod lane_model;
mod light_client;
mod mock_gateway;
mod node;
mod node_proxy;
mod parked;
mod payouts;
mod recovery;
mod relayer;
mod support;
mod transactions;
mod verdicts;
