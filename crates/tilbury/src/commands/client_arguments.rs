//! Arguments and error reporting that the commands of payers and verifiers share.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use tilbury_api::FinalityMode;
use tilbury_client::payment_file::{PaymentRow, ReadOptions, parse_typed_amount, read_payment_file_ignoring};
use tilbury_client::{ClientError, GatewayPool, find_asset, read_light_client, read_small_file};
use tilbury_light::VerifyError;
use tilbury_types::{Address, Amount, AssetId, Genesis, Lane, MAX_LANE_COUNT, is_small_order_key};

#[derive(clap::Args)]
pub(super) struct GenesisArguments {
    /// The chain's genesis document, from a source that you trust.
    #[arg(long, value_name = "FILE")]
    pub(super) genesis: PathBuf,
}

impl GenesisArguments {
    pub(super) fn read_genesis(&self) -> anyhow::Result<Genesis> {
        serde_json::from_slice(&read_small_file(&self.genesis)?)
            .with_context(|| format!("{} is not a genesis document", self.genesis.display()))
    }
}

#[derive(clap::Args)]
pub(super) struct GatewayArguments {
    /// A gateway's http or https URL, with USER:PASSWORD@ if it needs them. Repeat it, or separate URLs with commas, for
    /// failover.
    #[arg(long = "gateway", value_name = "URL", required = true, value_delimiter = ',')]
    urls: Vec<String>,
}

impl GatewayArguments {
    pub(super) fn create_pool(&self) -> anyhow::Result<GatewayPool> {
        Ok(GatewayPool::new(&self.urls)?)
    }
}

/// Parses the address of a key that signs checkpoint files.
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

/// Returns the asset with `code` or, without a `code`, the chain's only asset. Returns `None` if it has several.
pub(super) fn select_asset(genesis: &Genesis, code: Option<&str>) -> anyhow::Result<Option<AssetId>> {
    let Some(code) = code else {
        return Ok((genesis.assets.len() == 1).then_some(AssetId(0)));
    };
    let asset = find_asset(&genesis.assets, code);
    asset.map(Some).ok_or_else(|| anyhow!("--asset {code:?} is not one of {}", list_asset_codes(genesis)))
}

/// Returns the asset of [`select_asset`] with the base units of the decimal `amount`.
pub(super) fn parse_price(genesis: &Genesis, code: Option<&str>, amount: &str) -> anyhow::Result<(AssetId, Amount)> {
    let asset = select_asset(genesis, code)?.with_context(|| {
        format!("--asset is required, because the chain has the assets {}", list_asset_codes(genesis))
    })?;
    let base_units = parse_typed_amount(amount, &genesis.assets[usize::from(asset.0)]);
    Ok((asset, base_units.map_err(|error| anyhow!("--amount {amount:?} {error}"))?))
}

fn list_asset_codes(genesis: &Genesis) -> String {
    genesis.assets.iter().map(|asset| asset.code.as_str()).collect::<Vec<_>>().join(", ")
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

#[derive(clap::Args)]
pub(super) struct ColumnArguments {
    /// A column of the CSV file that does not change any payment. Repeat it for each. Descriptive columns, such as name
    /// and note, do not need it.
    #[arg(long = "ignore-column", value_name = "NAME")]
    ignored_names: Vec<String>,
}

impl ColumnArguments {
    /// Reads the payment file at `path`.
    pub(super) fn read_payment_rows(
        &self,
        path: &Path,
        genesis: &Genesis,
        options: ReadOptions,
    ) -> anyhow::Result<Vec<PaymentRow>> {
        let read_file = || read_payment_file_ignoring(File::open(path)?, &genesis.assets, options, &self.ignored_names);
        Ok(read_file().with_context(|| path.display().to_string())?.rows)
    }
}
