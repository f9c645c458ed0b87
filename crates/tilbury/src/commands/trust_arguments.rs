//! The trusted state of the commands that run once: `transfer`, `balance` and `staking`.

use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, bail, ensure};
use tilbury_client::{
    ClientError, GatewayPool, QueryClient, QueryConfig, StateFile, StateStore, get_unix_time_ms, write_file_atomically,
};
use tilbury_consumer::{open_state_store, read_light_client};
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
    /// older than the trusting period. It replaces the previous one for good. The default is the chain's authority.
    #[arg(long, value_name = "ADDRESS", conflicts_with = "state", value_parser = parse_operator)]
    operator: Option<Address>,
}

/// A copy of a stored state. No lock is held while the command runs, so commands can run at the same time.
pub(super) struct TrustedState {
    path: Option<PathBuf>,
    pool: GatewayPool,
    pub(super) light_client: LightClient,
    /// Why `--operator` was not stored. The first [`Self::save_state`] prints it.
    warning: Mutex<Option<String>>,
}

/// Returns the directory of the files that commands keep by default, if the user has one.
pub(super) fn find_state_directory() -> Option<PathBuf> {
    let configured_directory = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    Some(configured_directory.or_else(|| Some(std::env::home_dir()?.join(".local/state")))?.join("tilbury"))
}

/// Returns a client that trusts only `genesis`, and the checkpoints of the default state's operator key unless that is replaced.
pub(super) fn create_genesis_client(genesis: &Genesis) -> anyhow::Result<LightClient> {
    let path = find_state_directory().map(|directory| directory.join(format!("{}.state", genesis.compute_chain_id())));
    let stored = path.as_deref().filter(|path| path.exists()).map(read_light_client).transpose()?;
    let key = stored.and_then(|it| it.get_settings().operator_key).unwrap_or(genesis.authority);
    let is_replaced = path.is_some_and(|path| get_replacement_marker_path(&path, key).exists());
    let settings = Settings { operator_key: (!is_replaced).then_some(key), ..Settings::default() };
    Ok(LightClient::from_genesis(genesis)?.with_settings(settings))
}

/// Opens the state at `path`, which is `initial_client` if the file does not exist.
fn open_or_create_store(path: &Path, initial_client: &LightClient) -> anyhow::Result<Box<dyn StateStore>> {
    if !path.exists() {
        tilbury_files::create_directory(path.parent().context("the path has no directory")?)?;
        // Another command can have created the file first.
        match StateFile::create(path, initial_client) {
            Err(_) if path.exists() => {}
            result => return Ok(Box::new(result?)),
        }
    }
    Ok(open_state_store(path)?)
}

/// Returns the empty file which records that another operator key has replaced `key` in the state file at `path`.
pub(super) fn get_replacement_marker_path(path: &Path, key: Address) -> PathBuf {
    path.with_extension(format!("{key}.replaced"))
}

/// Records in an empty file that `key` is pinned in the default state at `path`, and marks every other key with such a file as
/// replaced. These files outlive a deletion of the state, and an import of a checkpoint under another key.
fn record_pinned_key(path: &Path, key: Address) -> anyhow::Result<()> {
    if get_replacement_marker_path(path, key).exists() {
        return Ok(());
    }
    let pinned_path = path.with_extension(format!("{key}.pinned"));
    for entry in std::fs::read_dir(path.parent().context("the path has no directory")?)? {
        let other_path = entry?.path();
        let is_for_state = other_path.with_extension("").with_extension("state") == path;
        if is_for_state && other_path != pinned_path && other_path.extension().is_some_and(|it| it == "pinned") {
            write_file_atomically(&other_path.with_extension("replaced"), &[])?;
            std::fs::remove_file(other_path)?;
        }
    }
    if pinned_path.exists() { Ok(()) } else { Ok(write_file_atomically(&pinned_path, &[])?) }
}

/// Makes `key` the operator key of the default state at `path`. The previous one can have leaked, and still be in a script.
pub(super) fn pin_operator_key(path: &Path, genesis: &Genesis, key: Address) -> anyhow::Result<()> {
    let store = open_or_create_store(path, &LightClient::from_genesis(genesis)?)?;
    let stored = store.load_light_client()?;
    let settings = *stored.get_settings();
    settings.operator_key.map_or(Ok(()), |pinned_key| record_pinned_key(path, pinned_key))?;
    // Another command can have replaced `key` before this one got the lock.
    if settings.operator_key == Some(key) || get_replacement_marker_path(path, key).exists() {
        return Ok(());
    }
    let replaced_key = settings.operator_key.unwrap_or(genesis.authority);
    if replaced_key != key {
        write_file_atomically(&get_replacement_marker_path(path, replaced_key), &[])?;
    }
    store.save_light_client(&stored.with_settings(Settings { operator_key: Some(key), ..settings }))?;
    record_pinned_key(path, key)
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
        let (mut operator, mut warning) = (self.operator, None);
        if let (Some(path), Some(key)) = (&path, operator) {
            let marker_path = get_replacement_marker_path(path, key);
            let result = if marker_path.exists() { Ok(()) } else { pin_operator_key(path, genesis, key) };
            if marker_path.exists() {
                operator = None;
                warning = Some(format!(
                    "--operator {key} is not used, because another command has replaced that key. If it is still the \
                     operator's, delete {} and pass it again",
                    marker_path.display()
                ));
            } else if let Err(error) = result {
                warning = Some(format!("--operator was not saved to {}: {error:#}", path.display()));
            }
        }
        let mut light_client = match path.as_ref().filter(|path| self.state.is_some() || path.exists()) {
            Some(path) => {
                check_chain(path, genesis)?;
                read_light_client(path)?
            }
            None => LightClient::from_genesis(genesis)?,
        };
        if self.state.is_none() {
            let settings = *light_client.get_settings();
            let operator_key = operator.or(settings.operator_key).unwrap_or(genesis.authority);
            // The marker outlives a deleted state file, whose key is then the authority's again.
            let marker_path =
                path.as_ref().map(|path| get_replacement_marker_path(path, operator_key)).filter(|path| path.exists());
            if light_client.has_impossible_height()
                || matches!(light_client.check_usable(get_unix_time_ms()), Err(VerifyError::Expired { .. }))
            {
                // Either key can be the one that has leaked.
                ensure!(operator == self.operator, "the state needs a checkpoint, and {}", warning.unwrap_or_default());
                if let Some(marker_path) = &marker_path {
                    bail!(
                        "the state needs a checkpoint, and its operator key {operator_key} has been replaced. Pass the \
                         current key with --operator, or delete {} if that key is still the operator's",
                        marker_path.display()
                    );
                }
                // The first request of a client whose genesis block has expired fetches the operator's checkpoint.
                light_client = LightClient::from_genesis(genesis)?;
            }
            let operator_key = marker_path.is_none().then_some(operator_key);
            light_client = light_client.with_settings(Settings { operator_key, ..settings });
        }
        Ok(TrustedState { path, pool: pool.clone(), light_client, warning: Mutex::new(warning) })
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
        if let Some(warning) = self.warning.lock().ok().and_then(|mut warning| warning.take()) {
            output.print_warning(warning);
        }
        let Some(path) = self.path.as_ref().filter(|_| *light_client != self.light_client) else { return };
        let light_client = light_client.clone().with_settings(*self.light_client.get_settings());
        let write_state = || {
            let store = open_or_create_store(path, &light_client)?;
            let mut stored = store.load_light_client()?;
            if !stored.has_impossible_height() && stored.cross_check(&light_client).is_err() {
                store.save_light_client(&stored)?;
            } else if stored.has_impossible_height()
                || light_client.get_finalized_height() > stored.get_finalized_height()
            {
                // Another command can have replaced the operator key meanwhile.
                let settings = *light_client.get_settings();
                let operator_key = stored.get_settings().operator_key.or(settings.operator_key);
                store.save_light_client(&light_client.clone().with_settings(Settings { operator_key, ..settings }))?;
            }
            anyhow::Ok(())
        };
        if let Err(error) = write_state() {
            output.print_warning(format_args!("the trusted state was not saved to {}: {error:#}", path.display()));
        }
    }
}

#[cfg(test)]
mod tests {
    use tilbury_light::test_chain::{Churn, TestChain};
    use tilbury_types::{ChainParameters, Height};

    use super::*;

    #[test]
    fn command_that_ends_later_keeps_a_new_operator_key() {
        let mut chain = TestChain::new(ChainParameters::new(1_800_000_000_000, 4), Churn::Pool);
        chain.extend_to(Height(3));
        let (directory, [old_key, new_key]) = (tempfile::tempdir().unwrap(), [1, 2].map(|byte| Address([byte; 32])));
        let path = directory.path().join("chain.state");
        pin_operator_key(&path, chain.get_genesis(), old_key).unwrap();
        let arguments = TrustArguments { state: Some(path.clone()), operator: None };
        let state =
            arguments.load_state(chain.get_genesis(), &GatewayPool::new(["http://127.0.0.1:1"]).unwrap()).unwrap();
        pin_operator_key(&path, chain.get_genesis(), new_key).unwrap();
        let mut light_client = state.light_client.clone();
        light_client.verify_finality(&chain.prove_finality(Height(2)), chain.get_time_ms()).unwrap();
        state.save_state(&light_client, Output { is_json: false });
        let stored = read_light_client(&path).unwrap();
        assert_eq!((stored.get_finalized_height(), stored.get_settings().operator_key), (Height(2), Some(new_key)));
    }
}
