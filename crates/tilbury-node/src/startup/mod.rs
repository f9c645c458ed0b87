//! The start of a node: it restores and repairs its stored chain, and then starts its threads.

pub(crate) mod archive_repair;
pub(crate) mod loading_server;
#[cfg(test)]
mod power_loss_tests;
pub(crate) mod restore;
pub(crate) mod start;
mod state_files;
