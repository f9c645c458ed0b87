//! `tilbury governance`, and the proof through which other commands learn new assets and fees.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use tilbury_api::{AssetView, GovernanceView};
use tilbury_client::{ClientError, GatewayError, QueryClient, QueryConfig, get_unix_time_ms};
use tilbury_light::VerifiedGovernance;
use tilbury_types::{Genesis, Proof, encode};

use super::assets::AssetList;
use super::client_arguments::{GatewayArguments, GenesisArguments, create_runtime};
use super::output_file::write_output_file;
use super::trust_arguments::{TrustArguments, create_genesis_client};
use crate::output::Output;

/// A chain, and the gateways and the trusted state through which a command reads it.
#[derive(clap::Args)]
pub(super) struct ChainArguments {
    #[command(flatten)]
    pub(super) genesis: GenesisArguments,
    #[command(flatten)]
    pub(super) gateways: GatewayArguments,
    #[command(flatten)]
    pub(super) trust: TrustArguments,
}

/// Show the authority, the protocol version, and each asset's supply, fees and issuer, verified against a final block.
///
/// It also stores the list of assets, from which commands without a gateway know those that genesis lacks.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tilbury governance --genesis genesis.json --gateway http://127.0.0.1:7402")]
pub(crate) struct Arguments {
    #[command(flatten)]
    chain: ChainArguments,
    /// Write the proof to this file, for `tilbury light verify`.
    #[arg(long, value_name = "FILE")]
    proof: Option<PathBuf>,
    /// Write the list of assets and its proof to this file, for --assets on an offline machine.
    #[arg(long, value_name = "FILE")]
    export_assets: Option<PathBuf>,
}

/// How much a command depends on a proof of the governance state.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Demand {
    /// It needs the effects of every final block.
    Required,
    /// It continues without a proof.
    Optional,
}

impl ChainArguments {
    /// Returns the proven governance state, and updates `assets` from it.
    pub(super) fn fetch_governance(
        &self,
        genesis: &Genesis,
        assets: &mut AssetList,
        demand: Demand,
        output: Output,
    ) -> anyhow::Result<(VerifiedGovernance, Proof)> {
        let pool = self.gateways.create_pool()?;
        let (state, mut config) = (self.trust.load_state(genesis, &pool)?, QueryConfig::default());
        if demand == Demand::Optional {
            config.retry_timeout = Duration::ZERO;
        }
        let mut client = QueryClient::new(pool, state.light_client.clone(), config);
        let result = create_runtime()?.block_on(client.fetch_governance(demand == Demand::Required));
        state.save_state(client.get_light_client(), output);
        let result = result.inspect_err(|error| report_stall(error, &client, output));
        let (governance, proof) = result.map_err(|error| state.explain_error(error))?;
        assets.update_records(&governance.get_state().assets, output);
        Ok((governance, proof))
    }

    /// Passes a client with the trusted state to `query`, and saves that state afterwards.
    pub(super) fn run_query<T>(
        &self,
        genesis: &Genesis,
        output: Output,
        query: impl AsyncFnOnce(&mut QueryClient) -> Result<T, ClientError>,
    ) -> anyhow::Result<T> {
        let state = self.trust.load_state(genesis, &self.gateways.create_pool()?)?;
        let mut client = state.create_client();
        let result = create_runtime()?.block_on(query(&mut client));
        state.save_state(client.get_light_client(), output);
        result.inspect_err(|error| report_stall(error, &client, output)).map_err(|error| state.explain_error(error))
    }

    /// Runs `parse_input`, and again after a failure if the chain has assets that `assets` lacked.
    pub(super) fn parse_with_assets<T>(
        &self,
        genesis: &Genesis,
        assets: &mut AssetList,
        output: Output,
        parse_input: impl Fn(&AssetList) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        parse_input(assets).or_else(|error| {
            let known_count = assets.records.len();
            if let Err(cause) = self.fetch_governance(genesis, assets, Demand::Required, output) {
                output.print_warning(format_args!(
                    "the chain can have assets that this machine does not know: {cause:#}"
                ));
            }
            if assets.records.len() > known_count { parse_input(assets) } else { Err(error) }
        })
    }
}

/// States how old the verified state of `client` is, if `error` says that no gateway has proven a later block.
fn report_stall(error: &ClientError, client: &QueryClient, output: Output) {
    if let ClientError::Unavailable(failures) = error
        && failures.iter().any(|(_, error)| matches!(error, GatewayError::Stale { .. }))
    {
        let block = client.get_light_client().get_finalized();
        let (height, age_s) = (block.get_height(), get_unix_time_ms().saturating_sub(block.get_timestamp_ms()) / 1000);
        output.print_warning(format_args!("the latest verified block has height {height}, and is {age_s} s old"));
    }
}

/// Returns the view of `governance`, and its text.
pub(super) fn describe_governance(governance: &VerifiedGovernance) -> (GovernanceView, String) {
    let view =
        GovernanceView::new(governance.get_block().get_height().previous().unwrap_or_default(), governance.get_state());
    let GovernanceView { height, protocol_version, authority, block_limit, .. } = view;
    let mut text = format!("verified, after height {height}\nauthority {authority}\nblock limit {block_limit}");
    text += &format!("\nprotocol version {protocol_version}");
    if let Some((version, term)) = view.scheduled_version.zip(view.scheduled_term) {
        text += &format!("; version {version} is scheduled for term {term}");
    }
    for AssetView { code, supply, fee, account_price, issuer, .. } in &view.assets {
        text += &format!("\n{code}: supply {supply}, fee {fee}, account price {account_price}, issuer {issuer}");
    }
    (view, text)
}

pub(crate) fn run_command(
    Arguments { chain, proof: proof_path, export_assets }: Arguments,
    output: Output,
) -> anyhow::Result<()> {
    let (genesis, mut assets) = chain.genesis.read_chain()?;
    let (governance, proof) = chain.fetch_governance(&genesis, &mut assets, Demand::Required, output)?;
    proof_path.iter().try_for_each(|path| write_output_file("--proof", path, &encode(&proof)))?;
    if let Some(path) = export_assets {
        let genesis_client = create_genesis_client(&genesis)?;
        let fetch_proof =
            async |client: &mut QueryClient| client.fetch_portable_proof(&genesis_client, assets.records.len()).await;
        // The genesis document proves its own assets.
        let has_later_assets = assets.records.len() > genesis.assets.len();
        let proof = has_later_assets.then(|| chain.run_query(&genesis, output, fetch_proof)).transpose();
        let proof =
            proof.context("--export-assets needs a proof from the genesis block or from a current checkpoint")?;
        write_output_file("--export-assets", &path, &assets.to_bytes(proof.as_ref()))?;
    }
    let (view, text) = describe_governance(&governance);
    output.print_result(&view, text)
}
