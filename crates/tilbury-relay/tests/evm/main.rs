//! The contracts on a local EVM node. After `npm ci --prefix contracts`, run them with `-- --ignored`.

mod gas;
mod light_client;
mod node;
mod payouts;
mod support;
mod verdicts;
