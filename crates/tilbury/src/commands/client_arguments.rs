//! Arguments and error reporting that the commands of payers and verifiers share.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use tilbury_api::{ControlsView, FinalityMode, paths};
use tilbury_client::{ClientError, GatewayPool, QueryConfig, fetch_claim, read_small_file};
use tilbury_consumer::read_light_client;
use tilbury_keys::resolve_secret_argument;
use tilbury_light::VerifyError;
use tilbury_types::{Address, Genesis, Lane, MAX_LANE_COUNT, is_small_order_key};

use super::assets::AssetList;

#[derive(clap::Args)]
pub(super) struct GenesisArguments {
    /// The chain's genesis document, from a source that you trust.
    #[arg(long, value_name = "FILE")]
    pub(super) genesis: PathBuf,
    /// The list of assets from `tilbury governance --export-assets`. The default is the one that commands on this
    /// machine have last verified.
    #[arg(long, value_name = "FILE")]
    pub(super) assets: Option<PathBuf>,
}

impl GenesisArguments {
    /// Returns the genesis document, and the assets that are known without a gateway.
    pub(super) fn read_chain(&self) -> anyhow::Result<(Genesis, AssetList)> {
        let genesis = self.read_genesis()?;
        AssetList::load(&genesis, self.assets.as_deref()).map(|assets| (genesis, assets))
    }

    pub(super) fn read_genesis(&self) -> anyhow::Result<Genesis> {
        serde_json::from_slice(&read_small_file(&self.genesis)?)
            .with_context(|| format!("{} is not a genesis document", self.genesis.display()))
    }
}

#[derive(clap::Args)]
pub(super) struct GatewayArguments {
    /// A gateway's http or https URL, or @FILE for a private file that holds one with USER:PASSWORD@. Repeat it, or
    /// separate values with commas, for failover.
    #[arg(long = "gateway", value_name = "URL", required = true, value_delimiter = ',')]
    #[arg(value_parser = resolve_secret_argument)]
    urls: Vec<String>,
}

impl GatewayArguments {
    /// Returns one gateway's claim about the keys and the freezes of the account `address`.
    pub(super) fn fetch_controls(&self, address: Address) -> anyhow::Result<ControlsView> {
        let path = paths::fill_path(paths::ACCOUNT_CONTROLS, address);
        Ok(create_runtime()?.block_on(fetch_claim(self.create_pool()?, &path, QueryConfig::default()))?)
    }

    pub(super) fn create_pool(&self) -> anyhow::Result<GatewayPool> {
        Ok(GatewayPool::new(&self.urls)?)
    }
}

#[derive(clap::Args)]
pub(super) struct RefundGatewayArguments {
    /// A gateway to ask instead of those in the database, which stores no credentials: its URL, or @FILE for
    /// a private file that holds one with NAME:TOKEN@. Repeat it, or separate values with commas.
    #[arg(long = "gateway", value_name = "URL", value_delimiter = ',', value_parser = resolve_secret_argument)]
    urls: Vec<String>,
}

impl RefundGatewayArguments {
    pub(super) fn create_pool(&self) -> anyhow::Result<Option<GatewayPool>> {
        Ok((!self.urls.is_empty()).then(|| GatewayPool::new(&self.urls)).transpose()?)
    }
}

/// Parses the address of a key that signs checkpoint files or access tokens.
pub(super) fn parse_operator(text: &str) -> anyhow::Result<Address> {
    let address: Address = text.parse()?;
    ensure!(!is_small_order_key(&address.0), "anyone can sign for this address, because its key has a small order");
    Ok(address)
}

/// Checks that the state file or database `path` belongs to the chain of `genesis`, whose assets give amounts their value.
pub(super) fn check_chain(path: &Path, genesis: &Genesis) -> anyhow::Result<()> {
    let (chain_id, expected_chain_id) = (*read_light_client(path)?.get_chain_id(), genesis.compute_chain_id());
    ensure!(
        chain_id == expected_chain_id,
        "{} is for chain {chain_id}, but --genesis is that of chain {expected_chain_id} ({:?})",
        path.display(),
        genesis.network_name
    );
    Ok(())
}

pub(super) fn create_runtime() -> anyhow::Result<tokio::runtime::Runtime> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?)
}

pub(super) fn create_finality_parser() -> impl TypedValueParser<Value = FinalityMode> {
    PossibleValuesParser::new(["direct-child", "commit"]).try_map(|name| name.parse::<FinalityMode>())
}

pub(super) fn create_lane_parser() -> impl TypedValueParser<Value = Lane> {
    clap::value_parser!(u16).range(..i64::from(MAX_LANE_COUNT)).map(Lane)
}

/// Adds the recovery commands to an `error` that reports the expired or frozen state at `state_path`.
pub(super) fn explain_error(error: ClientError, state_path: Option<&Path>) -> anyhow::Error {
    let ClientError::Unusable(cause) = &error else {
        return error.into();
    };
    let Some(state) = state_path.map(Path::display) else {
        return anyhow!(
            "{cause}. Create a state file with `tilbury light init --checkpoint FILE`, and pass it as --state"
        );
    };
    let import_command = format!("`tilbury light import-checkpoint --state {state} --gateway URL`");
    match cause {
        VerifyError::Expired { .. } => anyhow!("{cause}. Run {import_command}"),
        _ => {
            anyhow!("{cause}. Run `tilbury light export-evidence --state {state} --output FILE`, then {import_command}")
        }
    }
}
