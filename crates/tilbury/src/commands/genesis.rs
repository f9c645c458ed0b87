//! `tilbury genesis`: the ceremony that starts a chain.

mod progress;

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde_json::json;
use tilbury_api::{ReceiptView, format_amount};
use tilbury_ceremony::{Ceremony, verify_genesis, write_exported_state};
use tilbury_client::read_small_file;
use tilbury_files::replace_file_with;
use tilbury_ledger::InitialState;
use tilbury_node::{NodeConfig, export_state};
use tilbury_types::{
    Amount, AssetRecord, Genesis, GenesisValidator, Height, REWARD_ADDRESS, Receipt, ReceiptDetail, ResultCode, Stake,
};

use self::progress::StepProgress;
use super::account_key::AccountKey;
use super::client_arguments::GenesisArguments;
use super::operator_arguments::{EndpointArguments, parse_stake};
use super::output_file::{check_output_path, write_output_file};
use crate::output::Output;

/// Sign a registration for a new chain, assemble the genesis document, verify one, or export a state for one.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tilbury genesis assemble --ceremony ceremony.toml --output-directory . registrations/*.json"
)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Sign this operator's registration for the parameters and balances of a ceremony. The result is public.
    #[command(after_help = "Example:
  tilbury genesis register --ceremony ceremony.toml --owner-key owner.key --vote-key vote.key \\
      --network-key network.key --address node.example.com:7400 --stake 1000 --output registration.json")]
    Register {
        /// The ceremony file.
        #[arg(long, value_name = "FILE")]
        ceremony: PathBuf,
        /// The file or pkcs11: URI of the account key that owns the stake.
        #[arg(long, value_name = "FILE")]
        owner_key: PathBuf,
        /// The node's vote key file.
        #[arg(long, value_name = "FILE")]
        vote_key: PathBuf,
        #[command(flatten)]
        endpoint: EndpointArguments,
        /// The bonded amount of the first asset, which genesis creates.
        #[arg(long, value_name = "AMOUNT")]
        stake: String,
        /// The registration file to write.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Write genesis.json and allocations.bin. Everyone with the same inputs gets the same chain ID.
    #[command(
        after_help = "Example:\n  tilbury genesis assemble --ceremony ceremony.toml --output-directory . registrations/*.json"
    )]
    Assemble {
        /// The ceremony file.
        #[arg(long, value_name = "FILE")]
        ceremony: PathBuf,
        /// The directory of the two files. Those of another chain are kept as NAME.replaced-N.
        #[arg(long, value_name = "DIRECTORY")]
        output_directory: PathBuf,
        /// The operators' registration files.
        #[arg(required = true, value_name = "REGISTRATION")]
        registrations: Vec<PathBuf>,
    },
    /// Check every signature, parameter and balance, and print the chain ID, assets, parameters and validators.
    #[command(after_help = "Example:\n  tilbury genesis verify --genesis genesis.json --allocations allocations.bin")]
    Verify {
        #[command(flatten)]
        genesis: GenesisArguments,
        /// The allocations file.
        #[arg(long, value_name = "FILE")]
        allocations: PathBuf,
    },
    /// Write the final state of a stopped node, from which a ceremony can start a new chain.
    #[command(after_help = "Example:\n  tilbury genesis export --config node.toml --output exported-state.bin")]
    Export {
        /// The node's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The last block whose transactions count. The default is the node's last final, committed or decided block.
        #[arg(long)]
        height: Option<u64>,
        /// Export even if blocks that this node has not finalized hold payments. No chain will prove those final, so their
        /// recipients must settle them by hand from OUTPUT.unfinalized.jsonl.
        #[arg(long)]
        allow_unfinalized: bool,
        /// The file to write, which a ceremony file names as `exported_state_file`.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    match arguments.action {
        Action::Register { ceremony, owner_key, vote_key, endpoint, stake, output: path } => {
            let draft = read_ceremony(&ceremony, output)?.draft;
            let stake = parse_stake(&draft, &stake)?;
            ensure!(stake >= draft.parameters.minimum_stake, "--stake is below the ceremony's minimum_stake");
            let (owner_key, vote_key) = (AccountKey::open(&owner_key)?, tilbury_keys::read_vote_key(&vote_key)?);
            let (owner, endpoint) = (owner_key.get_address(), endpoint.read_endpoint()?);
            let mut validator = GenesisValidator::new_unsigned(&draft.ceremony_id, owner, &vote_key, endpoint, stake);
            validator.owner_signature = owner_key.sign_message(&validator.to_message(&draft.ceremony_id))?;
            write_output_file("--output", &path, &serde_json::to_vec_pretty(&validator)?)?;
            let text = format!("Wrote {} for ceremony {}", path.display(), draft.ceremony_id);
            output.print_result(&json!({ "ceremony_id": draft.ceremony_id, "owner": validator.owner }), text)
        }
        Action::Assemble { ceremony, output_directory, registrations } => {
            let ceremony = read_ceremony(&ceremony, output)?;
            let read_file =
                |path: &PathBuf| read_registration(path, &ceremony).with_context(|| path.display().to_string());
            let progress = StepProgress::start("checking and writing the balances", output);
            let genesis = ceremony.assemble_genesis(registrations.iter().map(read_file).collect::<Result<_, _>>()?)?;
            std::fs::create_dir_all(&output_directory).with_context(|| output_directory.display().to_string())?;
            write_with_backup(
                &output_directory.join("allocations.bin"),
                |file| ceremony.initial_state.write_to(file),
                output,
            )?;
            let text = serde_json::to_vec_pretty(&genesis)?;
            write_with_backup(&output_directory.join("genesis.json"), |file| file.write_all(&text), output)?;
            drop(progress);
            print_summary(&genesis, output)
        }
        Action::Verify { genesis, allocations: path } => {
            let genesis = genesis.read_genesis()?;
            let progress = StepProgress::start("checking the balances", output);
            let read_file = || anyhow::Ok(InitialState::read_from(File::open(&path)?)?);
            verify_genesis(&genesis, &read_file().with_context(|| path.display().to_string())?)?;
            drop(progress);
            print_summary(&genesis, output)
        }
        Action::Export { config, height, allow_unfinalized, output: path } => {
            write_export(&config, height.map(Height), allow_unfinalized, &path, output)
        }
    }
}

fn read_ceremony(path: &Path, output: Output) -> anyhow::Result<Ceremony> {
    let progress = StepProgress::start("reading the balances", output);
    Ok(Ceremony::read_file(path, |fraction| progress.set_fraction(fraction))?)
}

/// Fails when the written bytes are not the next ones of the file.
struct ComparingWriter(BufReader<File>);

impl Write for ComparingWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut stored_bytes = vec![0; bytes.len()];
        self.0.read_exact(&mut stored_bytes)?;
        if stored_bytes == bytes { Ok(bytes.len()) } else { Err(io::ErrorKind::InvalidData.into()) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Writes `path` with `write_content`, and keeps a copy of any other content. Another chain's nodes and proofs need that file.
fn write_with_backup(
    path: &Path,
    write_content: impl Fn(&mut dyn Write) -> io::Result<()>,
    output: Output,
) -> anyhow::Result<()> {
    let has_same_content = || -> io::Result<bool> {
        let mut writer = ComparingWriter(BufReader::new(File::open(path)?));
        Ok(write_content(&mut writer).is_ok() && writer.0.read(&mut [0])? == 0)
    };
    if path.is_file() && !has_same_content().with_context(|| path.display().to_string())? {
        let mut backup_paths = (1u64..).map(|number| path.with_added_extension(format!("replaced-{number}")));
        let backup_path = backup_paths.find(|path| !path.exists()).expect("a directory is finite");
        replace_file_with(&backup_path, |mut file| io::copy(&mut File::open(path)?, &mut file))
            .with_context(|| backup_path.display().to_string())?;
        output.print_warning(format!(
            "{} is replaced; its previous content is in {}",
            path.display(),
            backup_path.display()
        ));
    }
    replace_file_with(path, |mut file| write_content(&mut file)).with_context(|| path.display().to_string())
}

fn write_export(
    config_path: &Path,
    height: Option<Height>,
    allow_unfinalized: bool,
    path: &Path,
    output: Output,
) -> anyhow::Result<()> {
    let config = NodeConfig::read_file(config_path)?;
    let inputs = [("--config", Some(config_path)), ("allocations_file", config.allocations_file.as_deref())];
    check_output_path("--output", path, &inputs)?;
    let progress = StepProgress::start("loading the state", output);
    let (state, unfinalized_receipts) = export_state(&config, height)?;
    drop(progress);
    let list_path = path.with_added_extension("unfinalized.jsonl");
    write_unfinalized_receipts(&list_path, &state.assets, &unfinalized_receipts, output)?;
    let payment_count = unfinalized_receipts.iter().filter(|receipt| is_payment(receipt)).count();
    ensure!(
        allow_unfinalized || payment_count == 0,
        "nothing is exported: the state includes {payment_count} payments that no chain will prove final, so their payers \
         are debited, and terminals and bridges may never process them. Export from a node that has finalized block {}, if \
         there is one. Otherwise have the recipients in {} settle them by hand, and pass --allow-unfinalized",
        state.block.height,
        list_path.display()
    );
    let progress = StepProgress::start("writing the state", output);
    let state_hash = replace_file_with(path, |file| write_exported_state(&state, file))
        .with_context(|| path.display().to_string())?;
    drop(progress);
    let (block, balance_count) = (state.block, state.initial_state.allocations.len());
    let text = format!(
        "Wrote {} with {balance_count} balances after block {} ({}). Compare its hash with other operators: {state_hash}",
        path.display(),
        block.height,
        block.hash
    );
    let result = json!({
        "chain_id": state.chain_id, "block": block, "balance_count": balance_count, "state_hash": state_hash,
        "unfinalized_receipt_count": unfinalized_receipts.len(),
    });
    output.print_result(&result, text)
}

fn is_payment(receipt: &Receipt) -> bool {
    receipt.code == ResultCode::SUCCESS
        && receipt.sender != REWARD_ADDRESS
        && matches!(receipt.detail, ReceiptDetail::Transfer { .. })
}

/// Replaces `path` with one line per receipt. The exported balances include these, but no chain will prove them final.
fn write_unfinalized_receipts(
    path: &Path,
    assets: &[AssetRecord],
    receipts: &[Receipt],
    output: Output,
) -> anyhow::Result<()> {
    let mut lines = Vec::new();
    for receipt in receipts {
        serde_json::to_writer(&mut lines, &ReceiptView::new(assets, receipt))?;
        lines.push(b'\n');
    }
    write_output_file("--output", path, &lines)?;
    if !receipts.is_empty() {
        output.print_warning(format!(
            "the state includes {} transactions that this node has not finalized, so terminals and bridges may not have \
             received them. Give each recipient its lines of {}",
            receipts.len(),
            path.display()
        ));
    }
    Ok(())
}

fn read_registration(path: &Path, ceremony: &Ceremony) -> anyhow::Result<GenesisValidator> {
    let validator: GenesisValidator = serde_json::from_slice(&read_small_file(path)?)?;
    validator.verify(&ceremony.draft.ceremony_id)?;
    Ok(validator)
}

/// Prints everything that a participant agrees to by using `genesis`.
fn print_summary(genesis: &Genesis, output: Output) -> anyhow::Result<()> {
    let Genesis { network_name, is_test_network, ceremony_id, parameters, authority, assets, validators, .. } = genesis;
    let (chain_id, kind) = (genesis.compute_chain_id(), if *is_test_network { " (test network)" } else { "" });
    let mut lines = vec![
        format!("chain ID    {chain_id}"),
        format!("ceremony ID {ceremony_id}"),
        format!("network     {}{kind}", network_name.escape_debug()),
        format!("authority   {authority}"),
    ];
    let mut asset_views = Vec::new();
    for AssetRecord { code, decimals, supply, fee, issuer } in assets {
        let [supply, fee] = [supply, fee].map(|amount| format_amount(*amount, *decimals));
        lines.push(format!("asset       {code}: {decimals} decimals, supply {supply}, fee {fee}, issuer {issuer}"));
        asset_views.push(json!({ "code": code, "decimals": decimals, "supply": supply, "fee": fee, "issuer": issuer }));
    }
    let format_stake = |stake: Stake| format_amount(Amount(stake.0), assets[0].decimals);
    let mut parameter_view = serde_json::to_value(parameters)?;
    parameter_view["minimum_stake"] = format_stake(parameters.minimum_stake).into();
    let parameter_entries = parameter_view.as_object().into_iter().flatten();
    lines.extend(parameter_entries.map(|(name, value)| format!("parameter   {name} = {value}")));
    for (index, GenesisValidator { owner, stake, registration, .. }) in validators.iter().enumerate() {
        let role = if index < parameters.seat_count.into() { "seated " } else { "standby" };
        let address = registration.endpoint.address.escape_debug();
        lines.push(format!("{role} {owner} {} {} {address}", format_stake(*stake), assets[0].code));
    }
    let summary = json!({
        "chain_id": chain_id, "ceremony_id": ceremony_id, "network_name": network_name,
        "is_test_network": is_test_network, "authority": authority, "assets": asset_views,
        "parameters": parameter_view, "validators": validators,
    });
    output.print_result(&summary, lines.join("\n"))
}
