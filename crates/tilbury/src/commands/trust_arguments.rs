//! The trusted state of the commands that run once: `transfer`, `balance` and `staking`.

use std::path::{Path, PathBuf};

use anyhow::Context;
use tilbury_client::{
    ClientError, GatewayPool, QueryClient, QueryConfig, StateFile, get_unix_time_ms, open_state_store,
    read_light_client,
};
use tilbury_light::{LightClient, Settings, VerifyError};
use tilbury_types::{Address, Genesis};

use super::client_arguments::{check_chain, explain_error, parse_operator};
use crate::output::Output;

#[derive(clap::Args)]
pub(super) struct TrustArguments {
    /// A state file from `tilbury light init`, which the command advances. The default is the chain's file in
    /// $XDG_STATE_HOME/tilbury or ~/.local/state/tilbury, which the command creates.
    #[arg(long, value_name = "FILE")]
    state: Option<PathBuf>,
    /// The account whose checkpoint, which gateways serve, starts the default state when it or the genesis block is
    /// older than the trusting period. The default is the previous one, or else the chain's authority.
    #[arg(long, value_name = "ADDRESS", conflicts_with = "state", value_parser = parse_operator)]
    operator: Option<Address>,
}

/// A copy of a stored state. No lock is held while the command runs, so commands can run at the same time.
pub(super) struct TrustedState {
    path: Option<PathBuf>,
    pool: GatewayPool,
    pub(super) light_client: LightClient,
}

/// Returns the directory of the files that commands keep by default, if the user has one.
pub(super) fn find_state_directory() -> Option<PathBuf> {
    let configured_directory = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    Some(configured_directory.or_else(|| Some(std::env::home_dir()?.join(".local/state")))?.join("tilbury"))
}

impl TrustArguments {
    pub(super) fn get_explicit_path(&self) -> Option<&Path> {
        self.state.as_deref()
    }

    /// Reads the state for the chain of `genesis`. A default state that has expired starts anew from a checkpoint.
    pub(super) fn load_state(&self, genesis: &Genesis, pool: &GatewayPool) -> anyhow::Result<TrustedState> {
        let chain_id = genesis.compute_chain_id();
        let default_path = || Some(find_state_directory()?.join(format!("{chain_id}.state")));
        let path = self.state.clone().or_else(default_path);
        let mut light_client = match path.as_ref().filter(|path| self.state.is_some() || path.exists()) {
            Some(path) => {
                check_chain(path, genesis)?;
                read_light_client(path)?
            }
            None => LightClient::from_genesis(genesis)?,
        };
        if self.state.is_none() {
            let settings = *light_client.get_settings();
            let operator_key = self.operator.or(settings.operator_key).unwrap_or(genesis.authority);
            if let Err(VerifyError::Expired { .. }) = light_client.check_usable(get_unix_time_ms()) {
                // The first request of a client whose genesis block has expired fetches the operator's checkpoint.
                light_client = LightClient::from_genesis(genesis)?;
            }
            light_client = light_client.with_settings(Settings { operator_key: Some(operator_key), ..settings });
        }
        Ok(TrustedState { path, pool: pool.clone(), light_client })
    }
}

impl TrustedState {
    pub(super) fn create_client(&self) -> QueryClient {
        QueryClient::new(self.pool.clone(), self.light_client.clone(), QueryConfig::default())
    }

    pub(super) fn explain_error(&self, error: ClientError) -> anyhow::Error {
        explain_error(error, self.path.as_deref())
    }

    /// Stores `light_client`, a later version of this state, unless the file is ahead. A conflict freezes the file. A
    /// failure is a warning, because it must not hide the result of a payment.
    pub(super) fn save_state(&self, light_client: &LightClient, output: Output) {
        let Some(path) = self.path.as_ref().filter(|_| *light_client != self.light_client) else { return };
        let light_client = light_client.clone().with_settings(*self.light_client.get_settings());
        let write_state = || {
            if !path.exists() {
                tilbury_files::create_directory(path.parent().context("the path has no directory")?)?;
                // Another command can have created the file first.
                if StateFile::create(path, &light_client).is_ok() {
                    return Ok(());
                }
            }
            let store = open_state_store(path)?;
            let mut stored = store.load_light_client()?;
            if stored.cross_check(&light_client).is_err() {
                store.save_light_client(&stored)?;
            } else if light_client.get_finalized_height() > stored.get_finalized_height() {
                store.save_light_client(&light_client)?;
            }
            anyhow::Ok(())
        };
        if let Err(error) = write_state() {
            output.print_warning(format_args!("the trusted state was not saved to {}: {error:#}", path.display()));
        }
    }
}
