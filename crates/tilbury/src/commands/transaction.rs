//! `tilbury transaction`: reads, joins, signs, combines and submits the files that `--unsigned` writes.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, anyhow, bail, ensure};
use serde_json::json;
use tilbury_api::{describe_amount, describe_leg};
use tilbury_payer::{BatchName, FileTransaction, Payer, PayerConfig, Row, RowResult, Signer, TransactionFile};
use tilbury_payment_file::PaymentRow;
use tilbury_types::{Address, Amount, AssetId, AssetRecord, Genesis, IdempotencyKey, KeyId, Leg, StakingAction};

use super::account_key::AccountKey;
use super::assets::AssetList;
use super::client_arguments::{GenesisArguments, create_runtime};
use super::former_issuers::{Deposit, HISTORY_GAP_MESSAGE};
use super::governance::Demand;
use super::output_file::{check_output_path, write_output_file};
use super::payer_arguments::{PayerArguments, PayerRun, RunEffect};
use super::payer_outcome::{check_report, report_actions};
use super::staking::check_remaining_stake;
use super::time_arguments::format_time;
use super::transfer::{report_file, write_partial_results};
use crate::output::Output;

/// Maximum size of a transaction file. A row has at most 400 bytes, or 1 kB in the first format.
const MAX_FILE_SIZE: u64 = 1 << 30;
/// The last second of the year 9999, above which a time has no RFC 3339 form.
const MAX_TIME_MS: u64 = 253_402_300_799_000;

/// Inspect, join, sign, combine or submit a file of transactions that another command has written with --unsigned.
#[derive(clap::Args)]
#[command(after_help = "Example:
  tilbury transfer --genesis genesis.json --gateway URL --account til1... --file payroll.csv --batch 2027-01 --unsigned payroll.json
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
    /// The name of your batch. The file is refused unless the cancellation of that batch revokes each leg of --account.
    #[arg(long, value_name = "NAME", requires = "account")]
    batch: Option<String>,
    /// The account of --batch.
    #[arg(long, value_name = "ADDRESS", requires = "batch")]
    account: Option<Address>,
    /// The index of the next idempotency key of --batch, which your own --unsigned command has printed.
    #[arg(long, value_name = "N", default_value_t = 0, requires = "batch")]
    key_index: u32,
    #[command(flatten)]
    genesis: GenesisArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show in plain words what a signature would consent to, and who has signed. It needs no network.
    #[command(after_help = "Example:\n  tilbury transaction inspect payroll.json --genesis genesis.json")]
    Inspect(FileArguments),
    /// Make one transaction of several accounts' unsigned files. It executes all of their rows or none.
    #[command(
        after_help = "Example:\n  tilbury transaction join dealer.json customer.json --output exchange.json --genesis genesis.json"
    )]
    Join {
        #[command(flatten)]
        arguments: FileArguments,
        /// The other files. The account of the first file pays their fees.
        #[arg(required = true)]
        others: Vec<PathBuf>,
        /// The new file, which the signers of every account must sign.
        #[arg(long = "output", value_name = "FILE")]
        output_path: PathBuf,
    },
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

/// The description of a batch, and the index of each of its keys.
type NamedKeys = (String, HashMap<KeyId, u32>);

/// Describes what keeps an instruction with `key` from executing: twice, or after the cancellation of one of `batches`.
fn describe_key(key: Option<IdempotencyKey>, unless_key: Option<KeyId>, batches: &[NamedKeys]) -> String {
    let describe_id = |id: KeyId| {
        let text = batches.iter().find_map(|(name, indices)| Some(format!("{} of {name}", indices.get(&id)?)));
        text.unwrap_or_else(|| hex::encode(id.0))
    };
    let text = match key {
        Some(key) if key.is_permanent() => format!("idempotency key {}, for ever", describe_id(key.id)),
        Some(IdempotencyKey { id, deadline_s }) => {
            format!("idempotency key {}, until {}", describe_id(id), format_time(u64::from(deadline_s) * 1000))
        }
        None if unless_key.is_some() => "no idempotency key".into(),
        None => "no idempotency key, so `batch cancel` cannot revoke this".into(),
    };
    text + &unless_key.map(|id| format!("; the use of key {} revokes it", describe_id(id))).unwrap_or_default()
}

/// Prints every leg and the terms of `transaction`, and adds its transfers to `totals`.
fn print_transaction(
    (file, transaction): (&TransactionFile, &FileTransaction),
    batches: &[NamedKeys],
    assets: &[AssetRecord],
    totals: &mut BTreeMap<AssetId, u128>,
    output: Output,
) -> anyhow::Result<()> {
    let (id, compound) = (transaction.body.compute_id(&file.chain_id), transaction.to_compound());
    let max_fees: Vec<_> = compound.max_fees.iter().map(|(asset, fee)| describe_amount(assets, *asset, *fee)).collect();
    let expiry = UNIX_EPOCH + Duration::from_millis(transaction.body.valid_until_ms.min(MAX_TIME_MS));
    let (max_fee, valid_until) = (max_fees.join(" and "), humantime::format_rfc3339_seconds(expiry).to_string());
    let leg_count = compound.count_legs();
    let terms = match (leg_count, compound.is_atomic) {
        (1, _) => format!("; fee at most {max_fee}; valid until {valid_until}"),
        (_, is_atomic) => format!(
            "\nthese {leg_count} execute {}; fees at most {max_fee}; valid until {valid_until}",
            if is_atomic { "together or not at all" } else { "separately" }
        ),
    };
    let mut previous_instruction = None;
    for (index, (instruction, leg)) in compound.iterate_legs().enumerate() {
        let key = describe_key(instruction.key, compound.unless_key, batches);
        let is_first = previous_instruction.replace(instruction).is_none_or(|it| !std::ptr::eq(it, instruction));
        let (line_number, owner) = (transaction.line_numbers.get(index), instruction.get_owner(&file.account));
        let action = match transaction.is_upgrade() {
            true => "upgrade the account to idempotency keys, which stops its payers of earlier releases".into(),
            false => describe_leg(assets, leg),
        };
        let line = json!({
            "line": line_number, "id": id, "account": owner, "action": action, "is_atomic": compound.is_atomic,
            "max_fee": max_fee, "valid_until": valid_until, "key": key,
        });
        let subject = line_number.map_or_else(|| format!("account {owner}"), |number| format!("line {number}"));
        let heading =
            if is_first && !transaction.is_upgrade() { format!("account {owner} has {key}\n") } else { String::new() };
        output.print_result(
            &line,
            format_args!("{heading}{subject}: {action}{}", if index + 1 == leg_count { &terms } else { "" }),
        )?;
        if let Some(transfer) = leg.get_transfer() {
            *totals.entry(transfer.asset).or_default() += u128::from(transfer.amount.0);
        }
    }
    Ok(())
}

/// Prints everything in `file` that needs signatures, then its sums and its signers.
pub(super) fn print_file(file: &TransactionFile, assets: &AssetList, output: Output) -> anyhow::Result<()> {
    print_named_file(file, None, assets, output)
}

/// As [`print_file`]. It also names the keys of the batch `own_name`, which can be another account's.
fn print_named_file(
    file: &TransactionFile,
    own_name: Option<&str>,
    assets: &AssetList,
    output: Output,
) -> anyhow::Result<()> {
    let (assets, mut totals) = (&assets.records, BTreeMap::new());
    let revocation_name = file.find_revocation_name();
    let describe_batch = |batch: BatchName| match &batch {
        BatchName::Explicit(name) => Some((format!("batch {name:?}"), file.derive_key_indices(&batch))),
        _ => None,
    };
    let names = own_name.map(String::from).into_iter().chain(revocation_name.clone()).map(BatchName::Explicit);
    let names = names.chain([file.batch.clone()]);
    let batches: Vec<_> = names.filter_map(describe_batch).collect();
    file.transactions.iter().try_for_each(|it| print_transaction((file, it), &batches, assets, &mut totals, output))?;
    let describe_total = |(asset, total): (AssetId, u128)| match u64::try_from(total) {
        Ok(total) => describe_amount(assets, asset, Amount(total)),
        Err(_) => format!("more than {}", describe_amount(assets, asset, Amount(u64::MAX))),
    };
    let totals: Vec<_> = totals.into_iter().map(describe_total).collect();
    let (account, signers) = (file.account, file.list_signers());
    let (count, sent_count) = (file.transactions.len(), file.sent_rows.len());
    let mut text = format!("{count} transactions of account {account}");
    text += &if totals.is_empty() { String::new() } else { format!(", which pay {}", totals.join(" and ")) };
    text += &if sent_count == 0 { String::new() } else { format!("; {sent_count} other rows were sent earlier") };
    if file.list_parties().len() > 1 {
        text += "\na signature counts for each of these accounts whose signer its key is";
    }
    text.extend(revocation_name.iter().map(|name| format!("\n`tilbury batch cancel --batch {name}` revokes them")));
    let names: Vec<_> = signers.iter().map(Address::to_string).collect();
    text += &format!("\nsigned by {}", if names.is_empty() { "nobody".into() } else { names.join(", ") });
    let summary = json!({
        "account": account, "transaction_count": count, "sent_count": sent_count, "totals": totals, "signers": signers,
        "revocation_name": revocation_name,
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
        self.check_batch(&original)?;
        let mut file = original.clone();
        update(&mut file, &genesis)?;
        if file != original {
            write_output_file("the transaction file", &self.file, &file.to_bytes())?;
        }
        print_named_file(&file, self.batch.as_deref(), &assets, output)
    }

    fn check_batch(&self, file: &TransactionFile) -> anyhow::Result<()> {
        if let Some((account, name)) = self.account.zip(self.batch.as_deref()) {
            ensure!(
                file.is_revocable(&account, name, self.key_index),
                "account {account} has no leg, or one that does not depend on key {} of the batch {name:?}. If that batch has \
                 executed parts, pass the index that your own --unsigned command has printed as --key-index",
                self.key_index
            );
        }
        Ok(())
    }
}

fn submit_file(path: &Path, payer: &PayerArguments, allows_low_stake: bool, output: Output) -> anyhow::Result<()> {
    let (genesis, mut assets) = payer.chain.genesis.read_chain()?;
    let (mut file, results_path) = (read_file(path, &genesis)?, path.with_extension("results.csv"));
    check_output_path("the results file", &results_path, &[])?;
    // The signers and the stake can have changed since the file was built, also through the file itself.
    let check_stake = |row: Row| match row.leg {
        Leg::Staking(StakingAction::Unbond(stake)) if !allows_low_stake => {
            check_remaining_stake(&payer.chain.gateways, &genesis, &file.account, stake)
        }
        _ => Ok(()),
    };
    let select_signers = |party| Ok((party, payer.select_signers(&genesis, party, &file.list_signers())?));
    let result = (file.list_rows().into_iter().try_for_each(check_stake))
        .and_then(|()| file.list_parties().into_iter().map(select_signers).collect());
    let mut refusal = result.map(|signers| file.retain_signers(&signers)).err().map(|error| format!("{error:#}"));
    // An outage is reported by the payer, whose exit code says that an earlier submission can be in flight.
    let governance = payer.chain.fetch_governance(&genesis, &mut assets, Demand::Required, output);
    let rows = file.list_rows();
    if let Some(row) = rows.iter().find(|row| usize::from(row.leg.get_fee_asset().0) >= assets.records.len()) {
        governance?;
        bail!("line {}: asset {} does not exist", row.line_number, row.leg.get_fee_asset());
    }
    // The signers have confirmed the maximum fees.
    let config = PayerConfig { accepts_high_fee: true, ..payer.build_config(PayerConfig::default().validity) };
    let is_unconfirmed_deposit = matches!(file.batch, BatchName::Deposit(_)) && !payer.allow_repeat;
    // The issuer can have changed since the build.
    if let Some(transfer) = rows.iter().find_map(|row| row.leg.get_transfer()).filter(|_| is_unconfirmed_deposit) {
        match (Deposit { issuer: file.account, transfer }).check_other_issuers(&payer.chain, &genesis, output) {
            Ok(false) if !payer.accept_history_gap => refusal = refusal.or(Some(HISTORY_GAP_MESSAGE.into())),
            Ok(_) => {}
            Err(error) => refusal = refusal.or(Some(format!("{error:#}"))),
        }
    }
    let signer = Signer::Offline(file.account);
    let run = PayerRun { genesis: &genesis, signer, key_path: None, config, refusal, effect: RunEffect::Retry };
    let to_payment =
        |row: &Row| Some(PaymentRow { line_number: row.line_number, transfer: row.leg.get_transfer()?.clone() });
    let payments = rows.iter().map(to_payment).collect::<Option<Vec<_>>>().filter(|rows| rows.len() > 1);
    let execute_file = async |payer: &Payer| {
        let report = payer.execute_file(&file).await;
        payments.iter().for_each(|rows| write_partial_results(&report, &assets.records, rows, &results_path, output));
        report.into_result()
    };
    let (results, _) = create_runtime()?.block_on(payer.run_payer(run, output, execute_file))?;
    if let [RowResult { id, outcome: Some(outcome), .. }] = results[..]
        && matches!(rows[0].leg, Leg::Cancel { .. })
    {
        let line = json!({ "status": "cancelled", "id": id, "height": outcome.get_height() });
        return check_report(
            output.print_result(&line, "the revocation is final; run `tilbury account change-over` again"),
        );
    }
    let Some(payments) = payments else {
        return report_actions(&results, output);
    };
    let mut entries: Vec<_> = payments.into_iter().zip(results).collect();
    entries.sort_by_key(|(row, _)| row.line_number);
    let (payments, results): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
    let result = report_file(&assets.records, &payments, &results, &results_path, output);
    match results.iter().any(|row| row.outcome.is_some() && !row.is_paid()) {
        true => result.context("a row that has failed or expired needs a new --unsigned file"),
        false => result,
    }
}

fn join_files(arguments: &FileArguments, others: &[PathBuf], output_path: &Path, output: Output) -> anyhow::Result<()> {
    let (genesis, assets) = arguments.genesis.read_chain()?;
    let mut file = read_file(&arguments.file, &genesis)?;
    for path in others {
        file.join_file(&read_file(path, &genesis)?).with_context(|| format!("cannot join {}", path.display()))?;
    }
    arguments.check_batch(&file)?;
    write_output_file("--output", output_path, &file.to_bytes())?;
    print_named_file(&file, arguments.batch.as_deref(), &assets, output)
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    match arguments.command {
        Command::Inspect(arguments) => arguments.update_file(output, |_, _| Ok(())),
        Command::Join { arguments, others, output_path } => join_files(&arguments, &others, &output_path, output),
        Command::Sign { arguments, key } => arguments.update_file(output, |file, _| {
            let key = AccountKey::open(&key)?;
            file.sign_transactions(key.get_address(), |message| Ok(key.sign_message(message)?))
                .map_err(|error| anyhow!(error))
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
