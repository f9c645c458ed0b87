//! `tilbury light init`, `create-checkpoint` and `import-checkpoint`

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::ArgGroup;
use serde_json::json;
use tilbury_api::FinalityMode;
use tilbury_client::{
    GatewayPool, QueryClient, QueryConfig, StateFile, describe_failures, get_unix_time_ms, read_small_file,
    to_finality_rule, write_file_atomically,
};
use tilbury_consumer::{is_database, is_operator_key_replaced, open_state_store, read_light_client};
use tilbury_keys::resolve_secret_argument;
use tilbury_light::{CheckpointFile, DelegationChain, LightClient, Settings};
use tilbury_types::{Address, BlockId, Hash, Height};

use super::delegation::{check_expiry, read_delegations};
use super::report::print_state;
use crate::commands::account_key::AccountKey;
use crate::commands::assets::remove_default_list;
use crate::commands::client_arguments::{
    GenesisArguments, check_chain, create_finality_parser, create_runtime, explain_error, parse_operator,
};
use crate::commands::output_file::write_output_file;
use crate::commands::trust_arguments::get_replacement_marker_path;
use crate::output::Output;

/// Create a state file that trusts a genesis document, and optionally a later checkpoint.
#[derive(clap::Args)]
#[command(after_help = "Example:
  tilbury light init --state light.state --genesis genesis.json --gateway http://127.0.0.1:7402")]
pub(super) struct InitArguments {
    /// The state file to create.
    #[arg(long, value_name = "FILE")]
    state: PathBuf,
    #[command(flatten)]
    genesis: GenesisArguments,
    /// The address of the key whose checkpoint files start and recover the state. The default is the genesis document's
    /// authority.
    #[arg(long, value_name = "ADDRESS", value_parser = parse_operator)]
    operator: Option<Address>,
    /// A checkpoint file to start from.
    #[arg(long, value_name = "FILE", conflicts_with = "gateways")]
    checkpoint: Option<PathBuf>,
    /// Gateways to ask for the operator's checkpoint, if the genesis block is older than the trusting period.
    #[arg(long = "gateway", value_name = "URL", value_delimiter = ',', value_parser = resolve_secret_argument)]
    gateways: Vec<String>,
    /// The certificates that count as proof of finality.
    #[arg(long, default_value = "direct-child", value_parser = create_finality_parser())]
    finality: FinalityMode,
}

impl InitArguments {
    pub(super) fn create_state(self, output: Output) -> anyhow::Result<()> {
        let genesis = self.genesis.read_genesis()?;
        genesis.validate()?;
        let (finality_rule, operator_key) =
            (to_finality_rule(self.finality), self.operator.or(Some(genesis.authority)));
        let settings = Settings { finality_rule, operator_key, ..Settings::default() };
        let mut light_client = LightClient::from_genesis(&genesis)?.with_settings(settings);
        if let Some(path) = &self.checkpoint {
            import_file(&mut light_client, path)?;
        } else if !self.gateways.is_empty() && light_client.check_usable(get_unix_time_ms()).is_err() {
            import_from_gateways(&mut light_client, &self.gateways)?;
        }
        light_client.check_usable(get_unix_time_ms()).context("pass --gateway or --checkpoint")?;
        StateFile::create(&self.state, &light_client)?;
        print_state(&light_client, json!({}), output)
    }
}

/// Sign a checkpoint file, as the operator of other clients.
#[derive(clap::Args)]
#[command(
    group(ArgGroup::new("source").required(true).args(["state", "height"])),
    group(ArgGroup::new("destination").required(true).multiple(true).args(["output", "publish"])),
    after_help = "Example:
  tilbury light create-checkpoint --key operator.key --state light.state --gateway http://127.0.0.1:7402 --publish
  tilbury light create-checkpoint --key operator.key --genesis genesis.json --height 912 --hash 5f0c... \\
    --gateway http://127.0.0.1:7402 --publish"
)]
pub(super) struct CreateArguments {
    /// The key file or pkcs11: URI of the clients' operator: the authority's, unless they pinned another with --operator.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// A file from `tilbury light delegate`. --key is then that of its delegate.
    #[arg(long, value_name = "FILE")]
    delegation: Option<PathBuf>,
    /// The trusted state to sign. With --gateway, it catches up first.
    #[arg(long, value_name = "FILE")]
    state: Option<PathBuf>,
    /// Instead of a state: the height of a recent final block, as a node that you trust shows it.
    #[arg(long, value_name = "N", requires_all = ["hash", "genesis", "gateways"])]
    height: Option<u64>,
    /// The hash of that block.
    #[arg(long, requires = "height")]
    hash: Option<Hash>,
    /// The chain's genesis document.
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// A gateway's http or https URL. Repeat it, or separate URLs with commas.
    #[arg(long = "gateway", value_name = "URL", value_delimiter = ',', value_parser = resolve_secret_argument)]
    gateways: Vec<String>,
    /// Send the file to every --gateway, which then serves it to clients.
    #[arg(long, requires = "gateways")]
    publish: bool,
    /// The checkpoint file to write.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

impl CreateArguments {
    pub(super) fn create_checkpoint(self, output: Output) -> anyhow::Result<()> {
        let key = AccountKey::open(&self.key)?;
        let delegations = self.delegation.as_deref().map(|path| read_delegations(path, &key)).transpose()?;
        let operator = delegations.as_ref().map_or(key.get_address(), DelegationChain::get_operator_key);
        let light_client = self.load_trusted_state()?;
        if let Some(delegations) = &delegations {
            check_expiry(delegations, &light_client)?;
        }
        let sign_message = |message: &[u8]| anyhow::Ok(key.sign_message(message)?);
        let file = light_client.export_with_signer(delegations, get_unix_time_ms(), sign_message)?;
        file.verify_signature(light_client.get_chain_id(), &operator)?;
        if let Some(path) = &self.output {
            write_output_file("--output", path, &file.to_bytes())?;
        }
        if self.publish {
            let mut client = create_client(&self.gateways, &light_client)?;
            let failures = create_runtime()?.block_on(client.publish_checkpoint(&operator, &file));
            ensure!(failures.is_empty(), "not every gateway stored the file: {}", describe_failures(&failures));
        }
        print_state(&light_client, json!({ "operator": operator }), output)
    }

    fn load_trusted_state(&self) -> anyhow::Result<LightClient> {
        let genesis = self
            .genesis
            .clone()
            .map(|genesis| GenesisArguments { genesis, assets: None }.read_genesis())
            .transpose()?;
        if let (Some(genesis), Some(height), Some(hash)) = (&genesis, self.height, self.hash) {
            let mut client = create_client(&self.gateways, &LightClient::from_genesis(genesis)?)?;
            let block = BlockId { height: Height(height), hash };
            return Ok(create_runtime()?.block_on(client.fetch_trusted_block(block))?);
        }
        let path = self.state.as_deref().expect("clap requires --state or --height");
        genesis.map_or(Ok(()), |genesis| check_chain(path, &genesis))?;
        if self.gateways.is_empty() {
            return Ok(read_light_client(path)?);
        }
        let pool = GatewayPool::new(&self.gateways)?;
        let mut client = QueryClient::with_store(pool, open_state_store(path)?, QueryConfig::default())?;
        (create_runtime()?.block_on(client.catch_up()).map_err(|error| explain_error(error, Some(path))))
            .context("cannot advance --state; --height and --hash need none")?;
        Ok(client.get_light_client().clone())
    }
}

/// Recover an expired or frozen state. Payment counters do not change.
#[derive(clap::Args)]
#[command(
    group(ArgGroup::new("source").required(true).args(["checkpoint", "gateways"])),
    after_help = "Example:
  tilbury light import-checkpoint --state till.db --gateway http://127.0.0.1:7402
  tilbury light import-checkpoint --state till.db today.checkpoint"
)]
pub(super) struct ImportArguments {
    /// The state file, or the database of a stopped terminal or bridge.
    #[arg(long, value_name = "FILE")]
    state: PathBuf,
    /// The checkpoint file.
    checkpoint: Option<PathBuf>,
    /// Instead of a file: gateways to ask for the operator's latest one.
    #[arg(long = "gateway", value_name = "URL", value_delimiter = ',', value_parser = resolve_secret_argument)]
    gateways: Vec<String>,
    /// The operator key to pin. It replaces a pinned one, as after a change of the authority.
    #[arg(long, value_name = "ADDRESS", value_parser = parse_operator)]
    operator: Option<Address>,
    /// Pin --operator although another key has replaced it in this state. Never pass it for a key that has leaked.
    #[arg(long, requires = "operator")]
    allow_replaced_operator: bool,
    /// The chain's genesis document, whose authority is the operator of a state that has none.
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
}

impl ImportArguments {
    pub(super) fn recover_state(self, output: Output) -> anyhow::Result<()> {
        let genesis =
            self.genesis.map(|genesis| GenesisArguments { genesis, assets: None }.read_genesis()).transpose()?;
        genesis.as_ref().map_or(Ok(()), |genesis| check_chain(&self.state, genesis))?;
        let store = open_state_store(&self.state)?;
        let stored_client = store.load_light_client()?;
        let (settings, is_frozen) = (*stored_client.get_settings(), stored_client.get_conflict().is_some());
        let operator_key = (self.operator.or(settings.operator_key).or(genesis.map(|genesis| genesis.authority)))
            .context("the state has no operator key; pass --genesis for the chain's authority, or --operator")?;
        let replaced_key = settings.operator_key.filter(|key| *key != operator_key);
        let (is_database, marker_path) =
            (is_database(&self.state)?, get_replacement_marker_path(&self.state, operator_key));
        let was_replaced = if is_database {
            replaced_key.is_some() && is_operator_key_replaced(&self.state, operator_key)?
        } else {
            marker_path.exists()
        };
        ensure!(
            !was_replaced || self.allow_replaced_operator,
            "another key has replaced the operator key {operator_key} in --state. Pass the current key with --operator, or \
             add --allow-replaced-operator if the replacement was a mistake"
        );
        let mut light_client = stored_client.with_settings(Settings { operator_key: Some(operator_key), ..settings });
        match &self.checkpoint {
            Some(path) => import_file(&mut light_client, path)?,
            None => import_from_gateways(&mut light_client, &self.gateways)?,
        }
        if is_frozen {
            // The abandoned fork can have given an index to another asset.
            remove_default_list(light_client.get_chain_id())?;
        }
        // A database records the replaced key itself.
        if let Some(key) = replaced_key.filter(|_| !is_database) {
            write_file_atomically(&get_replacement_marker_path(&self.state, key), &[])?;
        }
        store.save_light_client(&light_client)?;
        if was_replaced && !is_database {
            std::fs::remove_file(marker_path)?;
        }
        print_state(&light_client, json!({}), output)
    }
}

fn create_client(urls: &[String], light_client: &LightClient) -> anyhow::Result<QueryClient> {
    Ok(QueryClient::new(GatewayPool::new(urls)?, light_client.clone(), QueryConfig::default()))
}

fn import_from_gateways(light_client: &mut LightClient, urls: &[String]) -> anyhow::Result<()> {
    let mut client = create_client(urls, light_client)?;
    create_runtime()?.block_on(client.import_checkpoint())?;
    light_client.clone_from(client.get_light_client());
    Ok(())
}

fn import_file(light_client: &mut LightClient, path: &Path) -> anyhow::Result<()> {
    (CheckpointFile::from_bytes(&read_small_file(path)?))
        .and_then(|file| light_client.import_checkpoint(&file, get_unix_time_ms()))
        .with_context(|| format!("cannot import {}", path.display()))
}
