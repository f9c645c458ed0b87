//! `tilbury account`: the keys that sign for an account.

use tilbury_types::{Address, GovernanceAction, SignerSet};

use super::authority::RequestArguments;
use super::client_arguments::GatewayArguments;
use super::limited_key;
use crate::output::Output;

/// Share an account among several keys, add a key with limits, show who can sign for it, or take it over from release 0.5.0.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tilbury account show til1... --gateway http://127.0.0.1:7402")]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show an account's signers, limited keys, freezes and missing admissions, as one gateway reports them. They are not verified.
    #[command(after_help = "Example:\n  tilbury account show til1... --gateway http://127.0.0.1:7402")]
    Show {
        /// The account.
        address: Address,
        #[command(flatten)]
        gateways: GatewayArguments,
    },
    /// Replace the keys that sign for the account. It keeps its address, whose own key has no right unless it is listed.
    /// It also removes every limited key.
    #[command(after_help = "Example:
  tilbury account set-signers --threshold 2 --signer til1...,til1...,til1... \\
      --genesis genesis.json --gateway http://127.0.0.1:7402 --key treasury.key")]
    SetSigners {
        /// The number of signers that must sign a transaction.
        #[arg(long, value_name = "M")]
        threshold: u8,
        /// The address of a signer's key. Repeat it, or separate up to 10 with commas.
        #[arg(long = "signer", value_name = "ADDRESS", required = true, value_delimiter = ',')]
        signers: Vec<Address>,
        #[command(flatten)]
        request: Box<RequestArguments>,
    },
    /// Add a key that can only pay, within limits that the ledger enforces. For an existing key, it replaces the limits.
    #[command(after_help = "Example:
  tilbury account add-key til1... --limit USD:500:10000 --until 2027-04-01 --fee-asset USD \\
      --genesis genesis.json --gateway http://127.0.0.1:7402 --key treasury.key

To pay with that key, pass it as --key, and the account's address as --account.")]
    AddKey(Box<limited_key::AddArguments>),
    /// Remove a limited key. The holds that it has placed stay open.
    #[command(after_help = "Example:
  tilbury account remove-key til1... --fee-asset USD \\
      --genesis genesis.json --gateway http://127.0.0.1:7402 --key treasury.key")]
    RemoveKey(Box<limited_key::RemoveArguments>),
    /// Revoke the signed files of releases up to 0.5.0, and list the IDs that they have used, so that no payer repeats one.
    /// An account needs this once, before it pays under a name, unless its chain has started with protocol version 6.
    #[command(after_help = "Example:
  tilbury account change-over --confirm-stopped --accept-key-price \\
      --genesis genesis.json --gateway http://127.0.0.1:7402 --key payer.key")]
    ChangeOver(Box<super::changeover::Arguments>),
}

fn print_controls(address: Address, gateways: &GatewayArguments, output: Output) -> anyhow::Result<()> {
    let view = gateways.fetch_controls(address)?;
    let mut text = format!("{} of these keys must sign:", view.threshold);
    text.extend(view.signers.iter().map(|signer| format!("\n  {signer}")));
    text.extend(view.limited_keys.iter().map(limited_key::describe_key));
    text.extend(view.frozen_assets.iter().map(|code| format!("\nfrozen in {}", code.escape_debug())));
    text.extend(view.unadmitted_assets.iter().map(|code| format!("\nnot admitted to {}", code.escape_debug())));
    text += if view.is_removed { "\nremoved from the candidates" } else { "" };
    output.print_result(&view, text)
}

fn set_signers(request: &RequestArguments, signers: &SignerSet, output: Output) -> anyhow::Result<()> {
    let build_action =
        |_: &_, assets: &_, _| request.build_action(assets, GovernanceAction::SetSigners(signers.clone()));
    request.sender.execute_checked_action(output, build_action, |_, account| {
        // The replacement can be urgent, so a missing answer does not stop it.
        let view = request.sender.payer.chain.gateways.fetch_controls(account);
        for key in view.iter().flat_map(|view| &view.limited_keys) {
            output.print_warning(format_args!("this removes the limited key {}; add it again if it is yours", key.key));
        }
        Ok(())
    })
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    match arguments.command {
        Command::Show { address, gateways } => print_controls(address, &gateways, output),
        Command::AddKey(arguments) => limited_key::add_key(&arguments, output),
        Command::RemoveKey(arguments) => limited_key::remove_key(&arguments, output),
        Command::ChangeOver(arguments) => super::changeover::change_over(&arguments, output),
        Command::SetSigners { threshold, signers, request } => {
            set_signers(&request, &SignerSet::new(threshold, signers)?, output)
        }
    }
}
