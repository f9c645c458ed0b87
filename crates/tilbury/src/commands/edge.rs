//! `tilbury edge`: serves clients on behalf of gateways.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use tilbury_gateway::{Edge, EdgeConfig};

use super::node::{listen_for_stop_signals, read_secret_urls};

/// Serve the gateway API from two gateways, without a ledger or a disk, until SIGTERM or SIGINT.
///
/// Logs go to standard error, as JSON lines with --json. RUST_LOG sets their level; the default is `info`.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tilbury edge --config edge.toml\n\nedge.toml:\n  genesis_file = \"genesis.json\"\n  \
                        gateways = [\"http://gateway-1:7402\", \"http://gateway-2:7402\"]\n  listen_address = \"0.0.0.0:7402\"\n  \
                        access = \"open\""
)]
pub(crate) struct Arguments {
    /// The edge's TOML configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

fn read_config(path: &Path) -> anyhow::Result<EdgeConfig> {
    let text = std::fs::read_to_string(path)?;
    let mut config: EdgeConfig =
        toml::from_str(&text).map_err(|error| anyhow::anyhow!(tilbury_node::describe_toml_error(&text, error)))?;
    config.genesis_file = path.with_file_name(&config.genesis_file);
    config.tls.iter_mut().for_each(|tls| tls.resolve_paths(path.parent().unwrap_or(path)));
    config.access.iter_mut().for_each(|access| access.resolve_paths(path.parent().unwrap_or(path)));
    read_secret_urls(&mut config.gateways, path).context("invalid `gateways`")?;
    Ok(config)
}

pub(crate) fn run_command(Arguments { config: path }: Arguments) -> anyhow::Result<()> {
    let config = read_config(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let genesis = Arc::new(tilbury_node::read_genesis_file(&config.genesis_file)?);
    rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the open-file limit")?;
    if config.gateways.len() == 1 {
        tracing::warn!("`gateways` has one entry, so that gateway's failure disconnects every client");
    }
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut wait_for_stop_signal = listen_for_stop_signals()?;
        let mut edge = Edge::start(&config, genesis)?;
        tracing::info!(address = %edge.get_address(), "edge is listening");
        tokio::select! {
            error = edge.wait_for_failure() => Err(error.into()),
            () = wait_for_stop_signal() => Ok(()),
        }
    })
}
