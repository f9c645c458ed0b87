//! `tilbury transaction`: reads, signs, combines and submits the files that `--unsigned` writes.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, anyhow, bail, ensure};
use serde_json::json;
use tilbury_api::{describe_action, describe_amount};
use tilbury_payer::{FileRow, Payer, PayerConfig, Signer, TransactionFile, format_results};
use tilbury_payment_file::PaymentRow;
use tilbury_types::{Action, Address, Amount, AssetId, Genesis, StakingAction};

use super::account_key::AccountKey;
use super::assets::AssetList;
use super::client_arguments::{GenesisArguments, create_runtime};
use super::governance::Demand;
use super::output_file::{check_output_path, write_output_file};
use super::payer_arguments::{PayerArguments, PayerSetup, print_progress};
use super::sender_arguments::report_actions;
use super::staking::check_remaining_stake;
use super::transfer::report_file;
use crate::output::Output;

/// Maximum size of a transaction file. A row with three signatures has about 1 kB.
const MAX_FILE_SIZE: u64 = 1 << 30;
/// The last second of the year 9999, above which a time has no RFC 3339 form.
const MAX_TIME_MS: u64 = 253_402_300_799_000;

/// Inspect, sign, combine or submit a file of transactions that another command has written with --unsigned.
#[derive(clap::Args)]
#[command(after_help = "Example:
  tilbury transfer --genesis genesis.json --gateway URL --account til1... --file payroll.csv --unsigned payroll.json
  tilbury transaction inspect payroll.json --genesis genesis.json
  tilbury transaction sign payroll.json --genesis genesis.json --key alice.key
  tilbury transaction submit payroll.json --genesis genesis.json --gateway URL")]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Args)]
struct FileArguments {
    /// The transaction file.
    file: PathBuf,
    #[command(flatten)]
    genesis: GenesisArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show in plain words what a signature would consent to, and who has signed. It needs no network.
    #[command(after_help = "Example:\n  tilbury transaction inspect payroll.json --genesis genesis.json")]
    Inspect(FileArguments),
    /// Add one key's signatures to the file. It needs no network.
    #[command(after_help = "Example:\n  tilbury transaction sign payroll.json --genesis genesis.json --key alice.key")]
    Sign {
        #[command(flatten)]
        arguments: FileArguments,
        /// A signer's account key: a file, or a pkcs11: URI.
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
    },
    /// Add the signatures of copies that were signed separately to the file.
    #[command(
        after_help = "Example:\n  tilbury transaction combine payroll.json alice.json bob.json --genesis genesis.json"
    )]
    Combine {
        #[command(flatten)]
        arguments: FileArguments,
        /// The signed copies.
        #[arg(required = true)]
        copies: Vec<PathBuf>,
    },
    /// Send the signed transactions, and prove the fate of each. A second run, on any machine, repeats nothing.
    #[command(
        after_help = "Example:\n  tilbury transaction submit payroll.json --genesis genesis.json --gateway http://127.0.0.1:7402"
    )]
    Submit {
        /// The transaction file. The fates of several payments are written beside it, with the extension .results.csv.
        file: PathBuf,
        /// Confirm an unbonding that leaves a stake below the chain's minimum_stake, so that the candidate loses its seat.
        #[arg(long)]
        allow_below_minimum: bool,
        #[command(flatten)]
        payer: PayerArguments,
    },
}

fn read_file(path: &Path, genesis: &Genesis) -> anyhow::Result<TransactionFile> {
    let read_content = || {
        ensure!(path.metadata()?.len() <= MAX_FILE_SIZE, "it is larger than {MAX_FILE_SIZE} bytes");
        Ok(TransactionFile::from_bytes(&std::fs::read(path)?, genesis.compute_chain_id())?)
    };
    read_content().with_context(|| format!("cannot use {}", path.display()))
}

/// Prints every field of the rows of `file` that need signatures, then their sums and their signers.
pub(super) fn print_file(file: &TransactionFile, assets: &AssetList, output: Output) -> anyhow::Result<()> {
    let (assets, mut totals) = (&assets.records, BTreeMap::<AssetId, u128>::new());
    for FileRow { line_number, body, .. } in file.iterate_unsent_rows() {
        let (id, action) = (body.compute_id(&file.chain_id), describe_action(assets, &body.action));
        let max_fee = describe_amount(assets, body.action.get_fee_asset(), body.offline_max_fee.unwrap_or_default());
        let expiry = UNIX_EPOCH + Duration::from_millis(body.valid_until_ms.min(MAX_TIME_MS));
        let valid_until = humantime::format_rfc3339_seconds(expiry).to_string();
        output.print_result(
            &json!({ "line": line_number, "id": id, "action": action, "max_fee": max_fee, "valid_until": valid_until }),
            format_args!("line {line_number}: {action}; fee at most {max_fee}; valid until {valid_until}"),
        )?;
        if let Action::Transfer(transfer) = &body.action {
            *totals.entry(transfer.asset).or_default() += u128::from(transfer.amount.0);
        }
    }
    let describe_total = |(asset, total): (AssetId, u128)| match u64::try_from(total) {
        Ok(total) => describe_amount(assets, asset, Amount(total)),
        Err(_) => format!("more than {}", describe_amount(assets, asset, Amount(u64::MAX))),
    };
    let totals: Vec<_> = totals.into_iter().map(describe_total).collect();
    let (account, signers, count) = (file.account, file.list_signers(), file.iterate_unsent_rows().count());
    let sent_count = file.rows.len() - count;
    let mut text = format!("{count} transactions of account {account}");
    text += &if totals.is_empty() { String::new() } else { format!(", which pay {}", totals.join(" and ")) };
    text += &if sent_count == 0 { String::new() } else { format!("; {sent_count} other rows were sent earlier") };
    let names: Vec<_> = signers.iter().map(Address::to_string).collect();
    text += &format!("\nsigned by {}", if names.is_empty() { "nobody".into() } else { names.join(", ") });
    let summary = json!({
        "account": account, "transaction_count": count, "sent_count": sent_count, "totals": totals, "signers": signers,
    });
    output.print_result(&summary, text)
}

impl FileArguments {
    /// Applies `update` to the file, writes it if it has changed, and prints it.
    fn update_file(
        &self,
        output: Output,
        update: impl FnOnce(&mut TransactionFile, &Genesis) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (genesis, assets) = self.genesis.read_chain()?;
        let original = read_file(&self.file, &genesis)?;
        let mut file = original.clone();
        update(&mut file, &genesis)?;
        if file != original {
            write_output_file("the transaction file", &self.file, &file.to_bytes())?;
        }
        print_file(&file, &assets, output)
    }
}

fn submit_file(path: &Path, payer: &PayerArguments, allows_low_stake: bool, output: Output) -> anyhow::Result<()> {
    let (genesis, mut assets) = payer.chain.genesis.read_chain()?;
    let (mut file, results_path) = (read_file(path, &genesis)?, path.with_extension("results.csv"));
    check_output_path("the results file", &results_path, &[("--journal", payer.journal.as_deref())])?;
    // The signers and the stake can have changed since the file was built, also through the file itself.
    let check_stake = |row: &FileRow| match row.body.action {
        Action::Staking(StakingAction::Unbond(stake)) if !allows_low_stake => {
            check_remaining_stake(&payer.chain.gateways, &genesis, &file.account, stake)
        }
        _ => Ok(()),
    };
    let result = file.iterate_unsent_rows().try_for_each(check_stake);
    let (signers, refusal) =
        match result.and_then(|()| payer.select_signers(&genesis, file.account, &file.list_signers())) {
            Ok(signers) => (signers, None),
            Err(error) => (Vec::new(), Some(format!("{error:#}"))),
        };
    file.retain_signers(&signers);
    payer.chain.fetch_governance(&genesis, &mut assets, Demand::Required, output)?;
    if let Some(row) =
        file.rows.iter().find(|row| usize::from(row.body.action.get_fee_asset().0) >= assets.records.len())
    {
        bail!("line {}: asset {} does not exist", row.line_number, row.body.action.get_fee_asset());
    }
    let (signer, config) = (Signer::Offline(file.clone()), payer.build_config(PayerConfig::default().validity));
    let setup = PayerSetup {
        genesis: &genesis,
        assets: &assets,
        signer,
        journal_path: None,
        config,
        is_dry_run: false,
        refusal,
    };
    let execute_file = async |payer: &mut Payer| payer.execute_file(&file, |it| print_progress(it, output)).await;
    let (results, payer) = create_runtime()?.block_on(payer.run_payer(setup, output, execute_file))?;
    let to_payment = |FileRow { line_number, body, .. }: &FileRow| match &body.action {
        Action::Transfer(transfer) => Some(PaymentRow { line_number: *line_number, transfer: transfer.clone() }),
        _ => None,
    };
    match file.rows.iter().map(to_payment).collect::<Option<Vec<_>>>().filter(|rows| rows.len() > 1) {
        Some(rows) => {
            tilbury_client::write_file_atomically(&results_path, &format_results(&assets.records, &rows, &results))?;
            let result = report_file(payer, &results, &results_path, output);
            match results.iter().any(|row| row.fate.is_some_and(|fate| !fate.is_paid())) {
                true => result.context("a row that has failed or expired needs a new --unsigned file"),
                false => result,
            }
        }
        None => report_actions(payer, &results, output),
    }
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    match arguments.command {
        Command::Inspect(arguments) => arguments.update_file(output, |_, _| Ok(())),
        Command::Sign { arguments, key } => arguments.update_file(output, |file, _| {
            let key = AccountKey::open(&key)?;
            file.sign_rows(key.get_address(), |message| key.sign_message(message)).map_err(|error| anyhow!(error))
        }),
        Command::Combine { arguments, copies } => arguments.update_file(output, |file, genesis| {
            copies.iter().try_for_each(|path| {
                file.merge_signatures(read_file(path, genesis)?)
                    .with_context(|| format!("cannot add {}", path.display()))
            })
        }),
        Command::Submit { file, allow_below_minimum, payer } => submit_file(&file, &payer, allow_below_minimum, output),
    }
}
