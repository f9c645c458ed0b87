//! `tilbury statement`

mod proof_file;
mod views;
mod writer;

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, bail};
use indicatif::{ProgressBar, ProgressStyle};
pub(super) use proof_file::decode_proof_file;
use proof_file::{encode_proof_file, read_account_proof};
use tilbury_client::statement::{
    StatementContext, StatementError, StatementEvent, StatementRequest, fetch_statement_with,
};
use tilbury_client::{ClientError, QueryClient, get_unix_time_ms};
use tilbury_light::VerifiedAccount;
use tilbury_types::{Address, Proof};
use views::{EntryView, SummaryView};
use writer::{Format, StatementWriter};

use super::governance::{ChainArguments, Demand};
use super::output_file::{check_output_path, replace_output_file};
use super::time_arguments::PeriodArguments;
use crate::output::{ExitError, Output};

/// Threads that verify pages. More do not help, because one thread writes the file.
const WORKER_THREAD_COUNT: usize = 4;
/// Time by which the end of the period can be ahead of the local clock for the command to wait for it.
const MAX_WAIT_MS: u64 = 10_000;

/// Write an account's proven payments and fees for a period, with its opening and closing balances.
///
/// The exit code is 3 if no gateway retains some of the receipts. The file then lists their sequence numbers.
#[derive(clap::Args)]
#[command(after_help = "Example:
  tilbury statement --genesis genesis.json --gateway http://127.0.0.1:7402 til1... \\
      --since 2027-01-04 --until 2027-01-11 --output week-1.csv")]
pub(crate) struct Arguments {
    /// The account.
    address: Address,
    #[command(flatten)]
    chain: ChainArguments,
    #[command(flatten)]
    period: PeriodArguments,
    /// The file to write. Its extension, .csv or .json, selects the format.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Write the current account proof and the end of the period to this file, for a later --earlier-proof.
    #[arg(long, value_name = "FILE")]
    proof: Option<PathBuf>,
    /// Check the balances against this account proof, from --since or before. Without --since, the period starts at it,
    /// or where the statement that saved it ended.
    #[arg(long, value_name = "FILE")]
    earlier_proof: Option<PathBuf>,
}

/// Returns a proof of `address`. If the period has just ended at `end_ms`, it waits until its last block is final.
async fn fetch_closing_account(
    client: &mut QueryClient,
    address: &Address,
    end_ms: u64,
) -> Result<(VerifiedAccount, Proof), ClientError> {
    loop {
        let (account, proof) = client.fetch_settled_account(address).await?;
        if account.get_block().get_timestamp_ms() >= end_ms || end_ms > get_unix_time_ms() + MAX_WAIT_MS {
            return Ok((account, proof));
        }
    }
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let Arguments { address, chain, period, output: path, proof: proof_path, earlier_proof: earlier_path } = arguments;
    let (format, period_ms) = (Format::from_path(&path)?, period.get_period_ms()?);
    let earlier_input = ("--earlier-proof", earlier_path.as_deref());
    check_output_path("--output", &path, &[earlier_input, ("--proof", proof_path.as_deref())])?;
    proof_path.iter().try_for_each(|path| check_output_path("--proof", path, &[earlier_input]))?;
    let (earlier_proof, previous_end) = earlier_path.as_deref().map(read_account_proof).transpose()?.unzip();
    let ((genesis, mut assets), pool) = (chain.genesis.read_chain()?, chain.gateways.create_pool()?);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(WORKER_THREAD_COUNT).enable_all().build()?;

    let state = chain.trust.load_state(&genesis, &pool)?;
    let mut client = state.create_client();
    let end_ms = period_ms.as_ref().map_or(u64::MAX, |period_ms| period_ms.end);
    let result = runtime.block_on(fetch_closing_account(&mut client, &address, end_ms));
    state.save_state(client.get_light_client(), output);
    let (account, proof) = result.map_err(|error| state.explain_error(error))?;
    // A version 1 chain has no such proof, and no new assets.
    if account.get_block().get_header().get_rules().has_governance
        && chain.fetch_governance(&genesis, &mut assets, Demand::Optional, output).is_err()
    {
        chain.fetch_governance(&genesis, &mut assets, Demand::Required, output)?;
    }
    let context = StatementContext {
        previous_end: previous_end.flatten(),
        is_validator_owner: genesis.validators.iter().any(|validator| validator.owner == address),
        is_staking_issuer: [&genesis.assets, &assets.records].iter().any(|records| records[0].issuer == address),
    };

    let progress_bar = if output.is_json { ProgressBar::hidden() } else { ProgressBar::no_length() };
    progress_bar.set_style(ProgressStyle::with_template("{wide_bar} {pos}/{len} receipts verified, {elapsed}")?);
    let request = StatementRequest { account: account.clone(), period_ms, earlier_proof };
    let explain_error = |error| match error {
        StatementError::Client(error) => state.explain_error(error),
        StatementError::Output(error) => anyhow::Error::new(error).context(format!("--output {}", path.display())),
        error => error.into(),
    };
    let write_statement = |client: &mut QueryClient, file: &File| {
        let mut writer = StatementWriter::start(file, format)?;
        let handle_event = |event: StatementEvent<'_>| match event {
            StatementEvent::Entry(entry) => writer.write_entry(EntryView::new(&assets.records, &entry)),
            StatementEvent::Progress { count, total_count } => {
                progress_bar.update(|state| state.set_len(total_count));
                progress_bar.set_position(count);
                Ok(())
            }
        };
        let statement = runtime.block_on(fetch_statement_with(client, request, context, handle_event))?;
        let summary = SummaryView::new(&assets.records, &account, &statement);
        writer.finish(&summary)?;
        file.sync_all()?;
        Ok((summary, statement.end))
    };
    // Every other step precedes the replacement of the files, so a failure leaves them unchanged.
    let write_files = |proof_file: Option<&File>| {
        replace_output_file("--output", &path, |file| {
            let result = write_statement(&mut client, file);
            progress_bar.finish_and_clear();
            state.save_state(client.get_light_client(), output);
            let (summary, end) = result.map_err(explain_error)?;
            if (end.time_ms + 1..u64::MAX).contains(&end_ms) {
                output.print_warning(format_args!(
                    "--until is in the future, so the statement ends at {}",
                    summary.until
                ));
            }
            if let Some(mut file) = proof_file {
                let end = Some(&end).filter(|end| end.time_ms < account.get_block().get_timestamp_ms());
                file.write_all(&encode_proof_file(&proof, end)).and_then(|()| file.sync_all()).context("--proof")?;
            }
            output.print_result(&summary, &summary).context("standard output")?;
            Ok(summary)
        })
    };
    let summary = match &proof_path {
        Some(proof_path) => replace_output_file("--proof", proof_path, |file| write_files(Some(file)))?,
        None => write_files(None)?,
    };
    if !summary.missing_ranges.is_empty() {
        bail!(ExitError { code: 3, message: "the statement is incomplete, because gateways have pruned receipts" });
    }
    Ok(())
}
