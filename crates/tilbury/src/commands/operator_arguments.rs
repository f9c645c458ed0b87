//! Arguments that the genesis and staking commands share.

use std::path::PathBuf;

use anyhow::{Context, anyhow};
use tilbury_payment_file::parse_typed_amount;
use tilbury_types::{Endpoint, Genesis, Stake};

#[derive(clap::Args)]
pub(super) struct EndpointArguments {
    /// The node's network key file.
    #[arg(long, value_name = "FILE")]
    network_key: PathBuf,
    /// The address at which peers reach the node.
    #[arg(long, value_name = "HOST:PORT", value_parser = tilbury_network::parse_peer_address)]
    address: String,
}

impl EndpointArguments {
    pub(super) fn read_endpoint(&self) -> anyhow::Result<Endpoint> {
        let network_key = tilbury_keys::read_network_key(&self.network_key)?.get_network_key();
        Ok(Endpoint { network_key, address: self.address.clone() })
    }
}

/// Parses a decimal amount of the staking asset of `genesis`.
pub(super) fn parse_stake(genesis: &Genesis, text: &str) -> anyhow::Result<Stake> {
    let asset = genesis.assets.first().context("the genesis document has no asset")?;
    Ok(Stake(parse_typed_amount(text, asset).map_err(|error| anyhow!("amount {text:?} {error}"))?.0))
}
