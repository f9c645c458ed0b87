//! Arguments that the genesis and staking commands share.

use std::path::PathBuf;

use anyhow::{Context, anyhow, ensure};
use tilbury_client::payment_file::parse_typed_amount;
use tilbury_types::{Endpoint, Genesis, Stake};

#[derive(clap::Args)]
pub(super) struct EndpointArguments {
    /// The node's network key file.
    #[arg(long, value_name = "FILE")]
    network_key: PathBuf,
    /// The address at which peers reach the node.
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
}

impl EndpointArguments {
    pub(super) fn read_endpoint(&self) -> anyhow::Result<Endpoint> {
        let has_port =
            self.address.rsplit_once(':').is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
        ensure!(has_port, "--address {:?} is not of the form HOST:PORT", self.address);
        let network_key = tilbury_keys::read_network_key(&self.network_key)?.get_network_key();
        Ok(Endpoint { network_key, address: self.address.clone() })
    }
}

/// Parses a decimal amount of the staking asset of `genesis`.
pub(super) fn parse_stake(genesis: &Genesis, text: &str) -> anyhow::Result<Stake> {
    let asset = genesis.assets.first().context("the genesis document has no asset")?;
    Ok(Stake(parse_typed_amount(text, asset).map_err(|error| anyhow!("amount {text:?} {error}"))?.0))
}
