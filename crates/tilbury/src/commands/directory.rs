//! `tilbury directory`: the signed list of the banks and dealers that pay each other.

use std::fmt::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::Deserialize;
use tilbury_bank::{Directory, Participant, Role};
use tilbury_client::get_unix_time_ms;
use tilbury_types::Address;

use super::account_key::AccountKey;
use super::client_arguments::{GenesisArguments, parse_operator};
use super::output_file::{check_output_path, write_output_file};
use super::time_arguments::{format_time, parse_time_ms};
use crate::output::Output;

/// Sign or show the directory of the banks and dealers that pay each other.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tilbury directory sign participants.toml --genesis genesis.json --key directory.key --until 2027-02-01 --output directory.json
  tilbury directory show directory.json --genesis genesis.json --directory-key til1…

participants.toml:
  serial = 1                # Raise it for each new directory.
  [[participants]]
  bic = \"ALPHUS33\"
  name = \"Alpha Bank\"
  role = \"bank\"             # or \"dealer\"
  account = \"til1…\"
  message_keys = [\"til1…\"]
  url = \"https://tilbury.alpha.example\"")]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// As the authority, sign a list of participants. It needs no gateway.
    Sign(SignArguments),
    /// Verify a signed directory, and print it.
    Show {
        /// The signed directory.
        file: PathBuf,
        #[command(flatten)]
        genesis: GenesisArguments,
        /// The address of the key with which the authority signs directories.
        #[arg(long, value_name = "ADDRESS", value_parser = parse_operator)]
        directory_key: Address,
    },
}

#[derive(clap::Args)]
struct SignArguments {
    /// The TOML file with the serial number and the participants.
    file: PathBuf,
    #[command(flatten)]
    genesis: GenesisArguments,
    /// The directory key: a file or a PKCS#11 URI.
    #[arg(long, value_name = "KEY")]
    key: PathBuf,
    /// The time from which services start no payment with this directory.
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    until: u64,
    /// The signed directory. An existing one is replaced if its serial number is lower.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ParticipantList {
    serial: u32,
    participants: Vec<Participant>,
}

fn read_text(path: &Path) -> anyhow::Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

fn sign_directory(arguments: &SignArguments) -> anyhow::Result<(Directory, Address)> {
    let SignArguments { file, genesis, key: key_path, until, output } = arguments;
    let inputs = [("the list", file), ("--genesis", &genesis.genesis), ("--key", key_path)];
    check_output_path("--output", output, &inputs.map(|(option, path)| (option, Some(path.as_path()))))?;
    ensure!(*until > get_unix_time_ms(), "--until {} is in the past", format_time(*until));
    let ParticipantList { serial, participants } =
        toml::from_str(&read_text(file)?).with_context(|| format!("{} is invalid", file.display()))?;
    let chain_id = genesis.read_genesis()?.compute_chain_id();
    let directory = Directory { chain_id, serial, expiry_ms: *until, participants };
    let key = AccountKey::open(key_path)?;
    let previous = read_text(output).ok().and_then(|it| Directory::verify_file(&it, key.get_address(), chain_id).ok());
    if let Some(previous) = previous.filter(|previous| *previous != directory) {
        ensure!(
            serial > previous.serial,
            "services would ignore serial {serial}, because {} has serial {}; raise it in {}",
            output.display(),
            previous.serial,
            file.display()
        );
    }
    let text = directory.sign_file(key.get_address(), |message| anyhow::Ok(key.sign_message(message)?))?;
    write_output_file("--output", output, text.as_bytes())?;
    Ok((directory, key.get_address()))
}

fn describe_directory(directory: &Directory, key: Address) -> String {
    let verb = if directory.expiry_ms > get_unix_time_ms() { "expires" } else { "has expired" };
    let mut text =
        format!("directory {} of key {key} {verb} at {}", directory.serial, format_time(directory.expiry_ms));
    for Participant { bic, name, role, account, url, .. } in &directory.participants {
        let role = if *role == Role::Bank { "bank" } else { "dealer" };
        write!(text, "\n  {bic} {role} {account} {url} {name}").expect("a string accepts any text");
    }
    text
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let (directory, key) = match arguments.command {
        Command::Sign(arguments) => sign_directory(&arguments)?,
        Command::Show { file, genesis, directory_key } => {
            let chain_id = genesis.read_genesis()?.compute_chain_id();
            let result = Directory::verify_file(&read_text(&file)?, directory_key, chain_id);
            (result.with_context(|| format!("{} is invalid", file.display()))?, directory_key)
        }
    };
    output.print_result(&directory, describe_directory(&directory, key))
}
