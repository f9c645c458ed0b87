//! `tilbury transfer`

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;
use tilbury_api::{AmountView, FinalityMode, ReferenceView};
use tilbury_client::payer::{
    BatchName, Fate, Journal, PayError, Payer, PayerConfig, Progress, RowResult, format_results,
};
use tilbury_client::payment_file::{DecimalSeparator, PaymentRow, ReadOptions};
use tilbury_client::{
    QueryClient, QueryConfig, SubscriptionConfig, open_state_store, parse_reference_text, write_file_atomically,
};
use tilbury_light::LightClient;
use tilbury_types::{Address, Genesis, Lane, Reference, ShortBytes, TransactionId, Transfer, encode};

use super::client_arguments::{
    ColumnArguments, GatewayArguments, GenesisArguments, TrustArguments, create_finality_parser, create_lane_parser,
    create_runtime, explain_error, parse_price, select_asset,
};
use crate::output::Output;

/// Leaves a minute of the protocol's validity window for a local clock that is ahead.
const MAX_VALIDITY_S: u64 = tilbury_types::MAX_VALIDITY_MS / 1000 - 60;

/// Send one payment or a CSV file of payments, and prove the fate of each. It fails unless every payment is final.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tilbury transfer --genesis genesis.json --gateway http://127.0.0.1:8080 --key payer.key --to til1... --amount 12.50
  tilbury transfer --genesis genesis.json --gateway http://127.0.0.1:8080 --key payer.key --file payroll.csv

A file has a header with the columns recipient and amount, and optionally asset, lane, and one of reference,
partner_address and refund per row. After a crash or a timeout, run the same command again: no row is paid twice.")]
pub(crate) struct Arguments {
    #[command(flatten)]
    genesis: GenesisArguments,
    #[command(flatten)]
    gateways: GatewayArguments,
    /// The sender's account key file.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The asset's code, for rows without one too. It is optional if the chain has one asset.
    #[arg(long, value_name = "CODE")]
    asset: Option<String>,
    /// A name under which the journal records the payments, so that a rerun does not repeat them. The default for
    /// --file is its absolute path. A single payment without a name is not recorded.
    #[arg(long, value_name = "NAME")]
    batch: Option<String>,
    /// The sender's journal. The default is the key file's path with the suffix .journal.
    #[arg(long, value_name = "FILE")]
    journal: Option<PathBuf>,
    #[command(flatten)]
    trust: TrustArguments,
    /// The certificates that count as proof of finality.
    #[arg(long, default_value = "direct-child", value_parser = create_finality_parser())]
    finality: FinalityMode,
    /// The time for which a signed transfer can execute.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MAX_VALIDITY_S))]
    validity_s: u64,
    /// The time after which unproven transfers are reported as unknown. The default is twice --validity-s plus 30.
    #[arg(long, value_name = "SECONDS")]
    timeout_s: Option<u32>,
    /// Send even if the proven balance does not cover every payment. Each failed payment costs its fee.
    #[arg(long)]
    skip_balance_check: bool,
    /// Check and print the payments, and send nothing.
    #[arg(long)]
    dry_run: bool,

    /// The recipient.
    #[arg(
        long,
        value_name = "ADDRESS",
        required_unless_present = "file",
        requires = "amount",
        help_heading = "One payment"
    )]
    to: Option<Address>,
    /// The amount, such as 12.50. The sender pays the asset's fee in addition.
    #[arg(long, help_heading = "One payment")]
    amount: Option<String>,
    /// The recipient's lane.
    #[arg(long, default_value = "0", value_parser = create_lane_parser(), help_heading = "One payment")]
    lane: Lane,
    /// The recipient's invoice identifier.
    #[arg(long, visible_alias = "invoice", value_name = "TEXT", value_parser = parse_reference_text)]
    #[arg(group = "purpose", help_heading = "One payment")]
    reference: Option<ShortBytes>,
    /// The account on the partner ledger that the bridge pays.
    #[arg(long, value_name = "TEXT", value_parser = parse_reference_text)]
    #[arg(group = "purpose", help_heading = "One payment")]
    partner_address: Option<ShortBytes>,
    /// The transfer that this one refunds.
    #[arg(long, value_name = "ID", group = "purpose", help_heading = "One payment")]
    refund: Option<TransactionId>,
    /// Write the payment proof to this file, for `tilbury light verify`.
    #[arg(long, value_name = "FILE", help_heading = "One payment")]
    proof: Option<PathBuf>,

    /// A CSV file with one payment per row.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["to", "amount", "lane", "purpose", "proof"])]
    #[arg(help_heading = "A file")]
    file: Option<PathBuf>,
    /// The CSV file that receives each row's fate. The default is --file with the extension .results.csv.
    #[arg(long, value_name = "FILE", conflicts_with = "to", help_heading = "A file")]
    results: Option<PathBuf>,
    /// The decimal separator of the amounts. It is needed only if they are ambiguous, as 1,250 is.
    #[arg(long, conflicts_with = "to", value_parser = create_separator_parser(), help_heading = "A file")]
    decimal_separator: Option<DecimalSeparator>,
    #[command(flatten, next_help_heading = "A file")]
    columns: ColumnArguments,
}

fn create_separator_parser() -> impl TypedValueParser<Value = DecimalSeparator> {
    PossibleValuesParser::new(["point", "comma"])
        .map(|name| if name == "point" { DecimalSeparator::Point } else { DecimalSeparator::Comma })
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let genesis = arguments.genesis.read_genesis()?;
    let rows = arguments.read_rows(&genesis)?;
    if arguments.dry_run {
        return rows.iter().try_for_each(|row| print_payment(&genesis, &row.transfer, output));
    }
    let runtime = create_runtime()?;
    let Some(file) = &arguments.file else {
        let (results, light_client) = runtime.block_on(arguments.pay_rows(&genesis, &rows, output))?;
        return runtime.block_on(arguments.report_payment(results[0], light_client, output));
    };
    let results_path = arguments.results.clone().unwrap_or_else(|| file.with_extension("results.csv"));
    ensure!(
        results_path.canonicalize().ok() != file.canonicalize().ok(),
        "--results must not be the same file as --file"
    );
    let (results, _) = runtime.block_on(arguments.pay_rows(&genesis, &rows, output))?;
    write_file_atomically(&results_path, &format_results(&genesis.assets, &rows, &results))
        .context("cannot write the results; a rerun with another --results writes them, and pays no row twice")?;
    report_file(&results, &results_path, output)
}

impl Arguments {
    fn read_rows(&self, genesis: &Genesis) -> anyhow::Result<Vec<PaymentRow>> {
        if let Some(path) = &self.file {
            let default_asset = select_asset(genesis, self.asset.as_deref())?;
            let options = ReadOptions { default_asset, decimal_separator: self.decimal_separator };
            return self.columns.read_payment_rows(path, genesis, options);
        }
        let (recipient, amount) = self.to.zip(self.amount.as_deref()).context("--to and --amount are required")?;
        let (asset, amount) = parse_price(genesis, self.asset.as_deref(), amount)?;
        let reference = match (&self.reference, &self.partner_address, self.refund) {
            (Some(bytes), ..) => Reference::Invoice(bytes.clone()),
            (_, Some(bytes), _) => Reference::PartnerAddress(bytes.clone()),
            (.., refund) => refund.map_or(Reference::None, Reference::Refund),
        };
        Ok(vec![PaymentRow {
            line_number: 1,
            transfer: Transfer { recipient, lane: self.lane, asset, amount, reference },
        }])
    }

    fn open_journal(&self, genesis: &Genesis, sender: &Address) -> anyhow::Result<(Journal, BatchName)> {
        let chain_id = genesis.compute_chain_id();
        let batch_name = match (&self.batch, &self.file) {
            (Some(name), _) => BatchName::Explicit(name.clone()),
            (None, Some(file)) => {
                let path = file.canonicalize().with_context(|| format!("{} needs --batch", file.display()))?;
                BatchName::Derived(path.display().to_string())
            }
            (None, None) => {
                ensure!(self.journal.is_none(), "--journal needs --batch for a single payment");
                return Ok((Journal::open_in_memory(&chain_id)?, BatchName::Explicit(String::new())));
            }
        };
        // Resolving symbolic links gives every name of the key file the same journal.
        let path = match &self.journal {
            Some(path) => path.clone(),
            None => self.key.canonicalize().context("--key needs --journal")?.with_added_extension("journal"),
        };
        let journal = Journal::open(&path, &chain_id, sender);
        Ok((journal.with_context(|| format!("cannot open --journal {}", path.display()))?, batch_name))
    }

    async fn pay_rows(
        &self,
        genesis: &Genesis,
        rows: &[PaymentRow],
        output: Output,
    ) -> anyhow::Result<(Vec<RowResult>, LightClient)> {
        let (key, pool) = (tilbury_keys::read_account_key(&self.key)?, self.gateways.create_pool()?);
        let (journal, batch_name) = self.open_journal(genesis, &key.get_address())?;
        let state_path = self.trust.state.as_deref();
        let mut client = self.trust.open_client(genesis, pool.clone())?;
        if state_path.is_some() {
            client.catch_up().await.map_err(|error| explain_error(error, state_path))?;
        }
        let config = PayerConfig {
            validity: Duration::from_secs(self.validity_s),
            timeout: Duration::from_secs(self.timeout_s.map_or(2 * self.validity_s + 30, u64::from)),
            is_balance_checked: !self.skip_balance_check,
            query: QueryConfig::default(),
            subscription: SubscriptionConfig { finality: self.finality, ..Default::default() },
        };
        let mut payer =
            Payer::new(pool, client.get_light_client().clone(), genesis.assets.clone(), key, journal, config);
        // Other payers can use the state file while this one waits for its proofs.
        drop(client);
        let progress_bar =
            if self.file.is_some() && !output.is_json { ProgressBar::no_length() } else { ProgressBar::hidden() };
        progress_bar.set_style(ProgressStyle::with_template("{wide_bar} {pos}/{len} proven, {elapsed}")?);
        let result = payer.pay_rows(&batch_name, rows, |progress| show_progress(progress, &progress_bar, output)).await;
        progress_bar.finish_and_clear();
        match result {
            Ok(results) => Ok((results, payer.get_light_client().clone())),
            Err(PayError::Client(error)) => {
                state_path.map_or(Ok(()), |path| store_conflict(path, payer.get_light_client()))?;
                Err(explain_error(error, state_path))
            }
            Err(error) => Err(error.into()),
        }
    }

    async fn report_payment(&self, result: RowResult, light_client: LightClient, output: Output) -> anyhow::Result<()> {
        let id = result.id.context("not sent: an earlier transfer of the batch has no proven fate yet")?;
        let line = json!({
            "status": result.get_status(),
            "id": id,
            "height": result.fate.map(Fate::get_height),
            "result": result.fate.and_then(Fate::get_code).map(|code| code.to_string()),
            "is_from_earlier_run": result.is_from_earlier_run,
        });
        let at_height = result.fate.map(|fate| format!(", verified final at height {}", fate.get_height()));
        let origin = if result.is_from_earlier_run { " (sent by an earlier run)" } else { "" };
        output.print_result(
            &line,
            format_args!("{}: transfer {id}{}{origin}", result.get_status(), at_height.unwrap_or_default()),
        )?;
        if let (Some(path), Some(Fate::Executed { .. })) = (&self.proof, result.fate) {
            let mut client = QueryClient::new(self.gateways.create_pool()?, light_client, QueryConfig::default());
            let write_proof =
                async { anyhow::Ok(write_file_atomically(path, &encode(&client.fetch_receipt(&id).await?.1))?) };
            write_proof.await.context("the transfer has executed, but its --proof was not written")?;
        }
        match result.fate {
            Some(fate) if fate.is_paid() => Ok(()),
            Some(Fate::Executed { code, .. }) => bail!("transfer {id} failed with {code}, and is not paid"),
            Some(Fate::NeverExecuted { .. }) => bail!("transfer {id} expired without executing, and is not paid"),
            None => bail!("transfer {id} timed out, and may be paid; check it with `tilbury light fetch-proof`"),
        }
    }
}

/// Freezes the state at `path` if `light_client`, which started as its copy, has found a conflict.
fn store_conflict(path: &Path, light_client: &LightClient) -> anyhow::Result<()> {
    let store = open_state_store(path)?;
    let mut stored_client = store.load_light_client()?;
    if stored_client.cross_check(light_client).is_err() {
        store.save_light_client(&stored_client)?;
    }
    Ok(())
}

fn show_progress(progress: Progress, progress_bar: &ProgressBar, output: Output) {
    match progress {
        Progress::Signed(ids) if ids.len() == 1 && !output.is_json => {
            progress_bar.suspend(|| eprintln!("sending transfer {}", ids[0]));
        }
        Progress::Signed(_) => {}
        Progress::Proven { count, total_count } => {
            progress_bar.set_length(total_count as u64);
            progress_bar.set_position(count as u64);
        }
        Progress::Warning(message) => progress_bar.suspend(|| output.print_warning(message)),
    }
}

fn print_payment(genesis: &Genesis, transfer: &Transfer, output: Output) -> anyhow::Result<()> {
    let Transfer { recipient, lane, asset, amount, reference } = transfer;
    let (AmountView { asset, value }, reference) =
        (AmountView::new(&genesis.assets, *asset, *amount), ReferenceView::new(reference));
    let purpose =
        reference.as_ref().map(|view| format!(", {} {:?}", view.kind, view.text.as_ref().unwrap_or(&view.hex)));
    output.print_result(
        &json!({ "recipient": recipient, "lane": lane, "asset": asset, "amount": value, "reference": reference }),
        format_args!("{value} {asset} to {recipient}, lane {lane}{}", purpose.unwrap_or_default()),
    )
}

fn report_file(results: &[RowResult], results_path: &Path, output: Output) -> anyhow::Result<()> {
    let count_rows = |status| results.iter().filter(|result| result.get_status() == status).count();
    let [paid_count, failed_count, never_executed_count, unknown_count, not_sent_count] =
        ["paid", "failed", "never_executed", "unknown", "not_sent"].map(count_rows);
    let paid_earlier_count =
        results.iter().filter(|row| row.is_from_earlier_run && row.fate.is_some_and(Fate::is_paid)).count();
    let (row_count, results_path) = (results.len(), results_path.display());
    let line = json!({
        "row_count": row_count, "paid_count": paid_count, "paid_earlier_count": paid_earlier_count,
        "failed_count": failed_count, "never_executed_count": never_executed_count, "unknown_count": unknown_count,
        "not_sent_count": not_sent_count, "results": results_path.to_string(),
    });
    let earlier_note = match paid_earlier_count {
        0 => String::new(),
        _ => format!(", {paid_earlier_count} of them by an earlier run (--batch with a new name pays them again)"),
    };
    output.print_result(
        &line,
        format_args!("{paid_count} of {row_count} rows are paid{earlier_note}; see {results_path}"),
    )?;
    ensure!(
        paid_count == row_count,
        "{failed_count} rows failed, {never_executed_count} never executed, {unknown_count} have no proven \
         fate yet and {not_sent_count} were not sent; run the command again, which pays no row twice"
    );
    Ok(())
}
