//! `tilbury replay`

mod period;
mod rows;
mod verifier;

use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use tilbury_archive::{Archive, ArchiveLocation, Series};
use tilbury_ledger::Ledger;
use tilbury_types::{BlockId, Genesis, Height};

use self::period::{check_coverage, locate_period};
use self::verifier::PeriodVerifier;
use super::assets::AssetList;
use super::governance::{ChainArguments, Demand};
use super::node::parse_block_id;
use super::output_file::{check_output_path, replace_output_file};
use super::time_arguments::PeriodArguments;
use crate::output::Output;

/// The longest outage of the object store that a run outlasts. S3 refuses a request whose signature is 15 minutes old.
const RETRY_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(600);

/// Verify all blocks and receipts of a period from an archive, and write every receipt as CSV.
///
/// The archive needs no trust. One final block, which a gateway proves or --trust-block names, commits to all earlier
/// ones. If any part of the period is missing or damaged, the command fails and writes nothing.
#[derive(clap::Args)]
#[command(mut_arg("urls", |argument| argument.required(false).required_unless_present("trust_block")))]
#[command(after_help = "Example:
  tilbury replay --genesis genesis.json --gateway http://127.0.0.1:7402 --archive s3://records/tilbury \\
      --since 2027-01-01 --until 2027-02-01 --output january.csv")]
pub(crate) struct Arguments {
    /// The archive: s3://BUCKET/PREFIX, or a directory.
    #[arg(long, value_name = "URL")]
    archive: String,
    /// The S3-compatible server. The default is AWS.
    #[arg(long, value_name = "URL")]
    endpoint: Option<String>,
    /// The bucket's region. The default is us-east-1.
    #[arg(long)]
    region: Option<String>,
    /// A private file with ACCESS_KEY_ID:SECRET_ACCESS_KEY. The default is $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY.
    #[arg(long, value_name = "FILE")]
    credentials_file: Option<PathBuf>,
    #[command(flatten)]
    chain: ChainArguments,
    /// An archived block that you know to be final, instead of --gateway. Without --until, the period ends with it.
    #[arg(long, value_name = "HEIGHT:HASH", value_parser = parse_block_id, conflicts_with = "urls")]
    trust_block: Option<BlockId>,
    #[command(flatten)]
    period: PeriodArguments,
    /// Do not read the blocks' signed transactions, which an archive lacks for the time before its first upload.
    #[arg(long)]
    receipts_only: bool,
    /// The genesis allocations. With them, the command also executes every block from genesis on, and compares the results.
    #[arg(long, value_name = "FILE", conflicts_with = "receipts_only")]
    allocations: Option<PathBuf>,
    /// The CSV file to write. Without it, the command only verifies.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

/// Returns the proven block at `height` and the finalized height, and updates `assets`.
fn fetch_final_block(
    chain: &ChainArguments,
    (genesis, assets): (&Genesis, &mut AssetList),
    height: Height,
    output: Output,
) -> anyhow::Result<(BlockId, Height)> {
    let state = chain.trust.load_state(genesis, &chain.gateways.create_pool()?)?;
    let mut client = state.create_client();
    let result = super::client_arguments::create_runtime()?.block_on(client.fetch_finality_proof(height));
    state.save_state(client.get_light_client(), output);
    let header = result.map_err(|error| state.explain_error(error))?.get_proven_header().clone();
    if header.get_rules().has_governance {
        chain.fetch_governance(genesis, assets, Demand::Required, output)?;
    }
    Ok((header.compute_id(), client.get_light_client().get_finalized_height()))
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let Arguments { archive: url, endpoint, region, credentials_file, chain, trust_block, allocations, .. } = arguments;
    let period_ms = arguments.period.get_period_ms()?.unwrap_or(0..u64::MAX);
    let inputs = [("--allocations", allocations.as_deref()), ("--credentials-file", credentials_file.as_deref())];
    arguments.output.iter().try_for_each(|path| check_output_path("--output", path, &inputs))?;
    let (genesis, mut assets) = chain.genesis.read_chain()?;
    let load_ledger = |path: &PathBuf| anyhow::Ok(Ledger::from_genesis_file(&genesis, File::open(path)?)?);
    let ledger =
        allocations.map(|path| load_ledger(&path).with_context(|| format!("--allocations {}", path.display())));
    let (ledger, chain_id, parameters) = (ledger.transpose()?, genesis.compute_chain_id(), genesis.parameters);
    let (location, runtime) =
        (ArchiveLocation { url, endpoint, region, credentials_file }, tokio::runtime::Runtime::new()?);
    // A wrong location fails here, without the long retries.
    location.check_directory()?;
    runtime.block_on(Archive::open(&location, &chain_id)?.list_coverage(Series::Receipts, Height(0)..=Height(0)))?;
    let archive = Archive::open_with_retries(&location, &chain_id, RETRY_TIMEOUT)?;

    let mut heights = runtime.block_on(locate_period(&archive, &parameters, &period_ms))?;
    heights.last_height = trust_block.map_or(heights.last_height, |block| block.height);
    anyhow::ensure!(heights.first_height <= heights.last_height, "--trust-block precedes the period");
    if ledger.is_some() {
        heights.first_height = Height(1);
    }
    runtime.block_on(check_coverage(&archive, Series::Receipts, heights))?;
    let reads_blocks = !arguments.receipts_only;
    if reads_blocks {
        runtime.block_on(check_coverage(&archive, Series::Blocks, heights))?;
    }
    let trusted_block = match trust_block {
        Some(block) => block,
        None => {
            let (block, finalized_height) =
                fetch_final_block(&chain, (&genesis, &mut assets), heights.last_height, output)?;
            if period_ms.end == u64::MAX {
                period::check_lag(block.height, finalized_height)?;
            }
            block
        }
    };

    let progress_bar = if output.is_json { ProgressBar::hidden() } else { ProgressBar::no_length() };
    progress_bar.set_style(ProgressStyle::with_template("{wide_bar} {pos}/{len} blocks verified, {elapsed}")?);
    let assets = arguments.output.is_some().then_some(assets.records);
    let verifier = Arc::new(PeriodVerifier { archive, chain_id, parameters, period_ms, reads_blocks, assets });
    let write_rows = |file: Option<&File>| {
        let result =
            runtime.block_on(verifier.verify_period(heights.first_height, trusted_block, ledger, file, &progress_bar));
        progress_bar.finish_and_clear();
        result
    };
    let summary = match &arguments.output {
        Some(path) => replace_output_file("--output", path, |file| write_rows(Some(file)))?,
        None => write_rows(None)?,
    };
    output.print_result(&summary, &summary)
}
