//! `tilbury light`

mod checkpoint;
mod delegation;
mod evidence;
mod report;
mod verify;

use std::path::PathBuf;

use anyhow::Context;
use serde_json::json;
use tilbury_client::{ClientError, QueryClient, QueryConfig, describe_failures};
use tilbury_consumer::{open_state_store, read_light_client};
use tilbury_keys::resolve_secret_argument;
use tilbury_light::Verified;
use tilbury_types::{TransactionId, encode};

use self::evidence::{export_evidence, submit_evidence};
use self::report::{print_state, print_verified};
use super::client_arguments::{GatewayArguments, create_runtime, explain_error};
use crate::commands::output_file::write_output_file;
use crate::output::Output;

/// Run a light client with a state file.
#[derive(clap::Args)]
#[command(after_help = "Example:
  tilbury light init --state light.state --genesis genesis.json
  tilbury light sync --state light.state --gateway http://127.0.0.1:7402
  tilbury light verify --state light.state payment.proof")]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Args)]
struct StateArguments {
    /// The state file, or the database of a terminal or a bridge. A command that changes it needs them stopped.
    #[arg(long, value_name = "FILE")]
    state: PathBuf,
}

#[derive(clap::Subcommand)]
enum Command {
    Init(checkpoint::InitArguments),
    /// Catch up to a current final block. An interrupted run resumes where it stopped.
    #[command(after_help = "Example:\n  tilbury light sync --state light.state --gateway http://127.0.0.1:7402")]
    Sync {
        #[command(flatten)]
        state: StateArguments,
        #[command(flatten)]
        gateways: GatewayArguments,
        /// Then ask every gateway for the same block. Freeze if one proves another, and fail if one proves none.
        #[arg(long)]
        cross_check: bool,
    },
    Verify(verify::Arguments),
    /// Fetch, verify and save the proof of a transaction's receipt.
    #[command(after_help = "Example:
  tilbury light fetch-proof --state light.state --gateway http://127.0.0.1:7402 --output payment.proof 5f0c...")]
    FetchProof {
        #[command(flatten)]
        state: StateArguments,
        #[command(flatten)]
        gateways: GatewayArguments,
        /// The transaction.
        id: TransactionId,
        /// The proof file to write.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// Exit with 0 also if the transaction is not a payment that was made.
        #[arg(long)]
        any_proof: bool,
    },
    /// Show the trusted state.
    #[command(after_help = "Example:\n  tilbury light status --state light.state")]
    Status {
        #[command(flatten)]
        state: StateArguments,
    },
    CreateCheckpoint(checkpoint::CreateArguments),
    Delegate(delegation::Arguments),
    ImportCheckpoint(checkpoint::ImportArguments),
    /// Write the two conflicting headers and their signatures that froze the state.
    #[command(after_help = "Example:\n  tilbury light export-evidence --state partner.db --output conflict.evidence")]
    ExportEvidence {
        #[command(flatten)]
        state: StateArguments,
        /// The evidence file to write.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// Also submit the signatures to this gateway, so that the chain slashes those who signed both.
        #[arg(long, value_name = "URL", value_parser = resolve_secret_argument)]
        gateway: Option<String>,
        /// Also have the chain slash every signer of a checkpoint that it does not have. Pass it only if retired keys forged
        /// that checkpoint: after a fork, honest validators have signed the other chain's.
        #[arg(long, requires = "gateway")]
        slash_checkpoint_signers: bool,
    },
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    match arguments.command {
        Command::Init(arguments) => arguments.create_state(output),
        Command::Sync { state, gateways, cross_check } => state.sync_state(&gateways, cross_check, output),
        Command::Verify(arguments) => arguments.verify_proof(output),
        Command::FetchProof { state, gateways, id, output: path, any_proof } => {
            let mut client = state.open_client(&gateways)?;
            let (receipts, proof) = state.run_query(client.fetch_receipt(&id))?;
            write_output_file("--output", &path, &encode(&proof))?;
            print_verified(&Verified::Receipts(receipts), &[], None, any_proof, output)
        }
        Command::Status { state } => print_state(&read_light_client(&state.state)?, json!({}), output),
        Command::CreateCheckpoint(arguments) => arguments.create_checkpoint(output),
        Command::Delegate(arguments) => arguments.write_delegation(output),
        Command::ImportCheckpoint(arguments) => arguments.recover_state(output),
        Command::ExportEvidence { state, output: path, gateway, slash_checkpoint_signers } => {
            let light_client = read_light_client(&state.state)?;
            let conflict = light_client.get_conflict().context("the state is not frozen, and holds no evidence")?;
            export_evidence(conflict, &path, output)?;
            gateway.map_or(Ok(()), |url| submit_evidence(conflict, url, slash_checkpoint_signers))
        }
    }
}

impl StateArguments {
    fn open_client(&self, gateways: &GatewayArguments) -> anyhow::Result<QueryClient> {
        Ok(QueryClient::with_store(gateways.create_pool()?, open_state_store(&self.state)?, QueryConfig::default())?)
    }

    fn run_query<T>(&self, query: impl Future<Output = Result<T, ClientError>>) -> anyhow::Result<T> {
        create_runtime()?.block_on(query).map_err(|error| explain_error(error, Some(&self.state)))
    }

    fn sync_state(&self, gateways: &GatewayArguments, is_cross_checked: bool, output: Output) -> anyhow::Result<()> {
        let mut client = self.open_client(gateways)?;
        let failures = self.run_query(async {
            let result = match client.catch_up().await {
                Ok(()) if is_cross_checked => client.cross_check_gateways().await,
                result => result.map(|()| Vec::new()),
            };
            client.collect_evidence().await.and(result)
        })?;
        print_state(client.get_light_client(), serde_json::to_value(client.get_statistics())?, output)?;
        anyhow::ensure!(failures.is_empty(), "cross-check failed: {}", describe_failures(&failures));
        Ok(())
    }
}
