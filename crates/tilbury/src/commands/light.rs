//! `tilbury light`

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde_json::{Value, json};
use tilbury_api::{AmountView, FinalityMode, ReceiptView, paths};
use tilbury_client::{
    ClientError, GatewayPool, QueryClient, QueryConfig, StateFile, describe_failures, get_unix_time_ms,
    limit_response_time, open_state_store, read_light_client, read_small_file, to_finality_rule, write_file_atomically,
};
use tilbury_light::{CheckpointFile, Conflict, LightClient, Recovery, Settings, Verified, VerifyError};
use tilbury_types::{Address, AssetRecord, Evidence, Proof, TransactionId, decode, encode};

use super::client_arguments::{
    GatewayArguments, GenesisArguments, create_finality_parser, create_runtime, explain_error,
};
use crate::output::Output;

/// The first field of an evidence file. The encoding of a `tilbury_light::Conflict` follows it.
const EVIDENCE_FORMAT_VERSION: u16 = 1;

/// Run a light client with a state file.
#[derive(clap::Args)]
#[command(after_help = "Example:
  tilbury light init --state light.state --genesis genesis.json
  tilbury light sync --state light.state --gateway http://127.0.0.1:8080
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
    /// Create a state file that trusts a genesis document, and optionally a later checkpoint.
    #[command(after_help = "Example:\n  tilbury light init --state light.state --genesis genesis.json")]
    Init {
        /// The state file to create.
        #[arg(long, value_name = "FILE")]
        state: PathBuf,
        #[command(flatten)]
        genesis: GenesisArguments,
        /// The address of the key whose checkpoint files can recover an expired or frozen state.
        #[arg(long, value_name = "ADDRESS")]
        operator: Option<Address>,
        /// A checkpoint file to start from. It is required once the genesis block is older than the trusting period.
        #[arg(long, value_name = "FILE", requires = "operator")]
        checkpoint: Option<PathBuf>,
        /// The certificates that count as proof of finality.
        #[arg(long, default_value = "direct-child", value_parser = create_finality_parser())]
        finality: FinalityMode,
    },
    /// Catch up to a current final block. An interrupted run resumes where it stopped.
    #[command(after_help = "Example:\n  tilbury light sync --state light.state --gateway http://127.0.0.1:8080")]
    Sync {
        #[command(flatten)]
        state: StateArguments,
        #[command(flatten)]
        gateways: GatewayArguments,
        /// Then ask every gateway for the same block. Freeze if one proves another, and fail if one proves none.
        #[arg(long)]
        cross_check: bool,
    },
    /// Verify a proof file offline. A valid proof of a higher block advances the state.
    #[command(after_help = "Example:\n  tilbury light verify --state light.state --genesis genesis.json payment.proof")]
    Verify {
        #[command(flatten)]
        state: StateArguments,
        /// The proof, as `--proof` writes it and the gateway's /v1/proofs endpoints serve it.
        proof: PathBuf,
        /// The genesis document. Without it, amounts are printed in base units and assets by index.
        #[arg(long, value_name = "FILE")]
        genesis: Option<PathBuf>,
    },
    /// Fetch, verify and save the proof of a transaction's receipt.
    #[command(after_help = "Example:
  tilbury light fetch-proof --state light.state --gateway http://127.0.0.1:8080 --output payment.proof 5f0c...")]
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
    },
    /// Show the trusted state.
    #[command(after_help = "Example:\n  tilbury light status --state light.state")]
    Status {
        #[command(flatten)]
        state: StateArguments,
    },
    /// Sign the trusted state as a checkpoint file, as the operator of other clients.
    #[command(after_help = "Example:
  tilbury light create-checkpoint --state light.state --key operator.key --output today.checkpoint")]
    CreateCheckpoint {
        #[command(flatten)]
        state: StateArguments,
        /// The account key file whose address the clients pinned with --operator.
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// The checkpoint file to write.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Recover an expired or frozen state. Payment counters do not change.
    #[command(after_help = "Example:\n  tilbury light import-checkpoint --state till.db today.checkpoint")]
    ImportCheckpoint {
        #[command(flatten)]
        state: StateArguments,
        /// The checkpoint file.
        checkpoint: PathBuf,
    },
    /// Write the two conflicting headers and their signatures that froze the state.
    #[command(after_help = "Example:\n  tilbury light export-evidence --state partner.db --output conflict.evidence")]
    ExportEvidence {
        #[command(flatten)]
        state: StateArguments,
        /// The evidence file to write.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// Also submit the signatures to this gateway, so that the chain slashes those who signed both.
        #[arg(long, value_name = "URL")]
        gateway: Option<String>,
    },
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    match arguments.command {
        Command::Init { state, genesis, operator, checkpoint, finality } => {
            let genesis = genesis.read_genesis()?;
            genesis.validate()?;
            let settings =
                Settings { finality_rule: to_finality_rule(finality), operator_key: operator, ..Settings::default() };
            let mut light_client = LightClient::from_genesis(&genesis)?.with_settings(settings);
            checkpoint.map_or(Ok(()), |path| import_checkpoint(&mut light_client, &path))?;
            light_client.check_usable(get_unix_time_ms()).context("pass --operator and --checkpoint")?;
            StateFile::create(&state, &light_client)?;
            print_state(&light_client, json!({}), output)
        }
        Command::Sync { state, gateways, cross_check } => state.sync_state(&gateways, cross_check, output),
        Command::Verify { state, proof, genesis } => state.verify_proof(&proof, genesis, output),
        Command::FetchProof { state, gateways, id, output: path } => {
            let mut client = state.open_client(&gateways)?;
            let (receipts, proof) = state.run_query(client.fetch_receipt(&id))?;
            write_file_atomically(&path, &encode(&proof))?;
            print_verified(&Verified::Receipts(receipts), &[], output)
        }
        Command::Status { state } => print_state(&read_light_client(&state.state)?, json!({}), output),
        Command::CreateCheckpoint { state, key, output: path } => {
            let (light_client, key) = (read_light_client(&state.state)?, tilbury_keys::read_account_key(&key)?);
            write_file_atomically(&path, &light_client.export_checkpoint(&key, get_unix_time_ms())?.to_bytes())?;
            print_state(&light_client, json!({ "operator": key.get_address() }), output)
        }
        Command::ImportCheckpoint { state, checkpoint } => {
            let store = open_state_store(&state.state)?;
            let mut light_client = store.load_light_client()?;
            import_checkpoint(&mut light_client, &checkpoint)?;
            store.save_light_client(&light_client)?;
            print_state(&light_client, json!({}), output)
        }
        Command::ExportEvidence { state, output: path, gateway } => {
            let light_client = read_light_client(&state.state)?;
            let conflict = light_client.get_conflict().context("the state is not frozen, and holds no evidence")?;
            export_evidence(conflict, &path, output)?;
            gateway.map_or(Ok(()), |url| submit_evidence(conflict, url))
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
            client.catch_up().await?;
            if is_cross_checked { client.cross_check_gateways().await } else { Ok(Vec::new()) }
        })?;
        print_state(client.get_light_client(), serde_json::to_value(client.get_statistics())?, output)?;
        anyhow::ensure!(failures.is_empty(), "cross-check failed: {}", describe_failures(&failures));
        Ok(())
    }

    fn verify_proof(&self, path: &Path, genesis_path: Option<PathBuf>, output: Output) -> anyhow::Result<()> {
        let proof: Proof =
            decode(&read_small_file(path)?).with_context(|| format!("{} is not a proof", path.display()))?;
        let store = open_state_store(&self.state)?;
        let mut light_client = store.load_light_client()?;
        let genesis = genesis_path.map(|genesis| GenesisArguments { genesis }.read_genesis()).transpose()?;
        let is_same_chain =
            genesis.as_ref().is_none_or(|genesis| genesis.compute_chain_id() == *light_client.get_chain_id());
        anyhow::ensure!(is_same_chain, "--genesis and --state are for different chains");
        let previous_state = light_client.clone();
        let result = light_client.verify_proof(&proof, get_unix_time_ms());
        if light_client != previous_state {
            store.save_light_client(&light_client)?;
        }
        let verified = result.map_err(|error| self.explain_refusal(error))?;
        print_verified(&verified, &genesis.map(|genesis| genesis.assets).unwrap_or_default(), output)
    }

    fn explain_refusal(&self, error: VerifyError) -> anyhow::Error {
        let advice = match error.get_recovery() {
            Recovery::ImportCheckpoint => return explain_error(ClientError::Unusable(error), Some(&self.state)),
            Recovery::CatchUp => "the proof is from a later term than the state; run `tilbury light sync`",
            Recovery::RequestAncestry => "the proof is from an earlier term than the state; fetch a current proof",
            Recovery::ChangeGateway => "the proof is invalid",
        };
        anyhow::Error::new(error).context(advice)
    }
}

fn import_checkpoint(light_client: &mut LightClient, path: &Path) -> anyhow::Result<()> {
    (CheckpointFile::from_bytes(&read_small_file(path)?))
        .and_then(|file| light_client.import_checkpoint(&file, get_unix_time_ms()))
        .with_context(|| format!("cannot import {}", path.display()))
}

fn submit_evidence(conflict: &Conflict, gateway_url: String) -> anyhow::Result<()> {
    let (pool, runtime, items) = (GatewayPool::new([gateway_url])?, create_runtime()?, conflict.to_evidence());
    anyhow::ensure!(!items.is_empty(), "the two signed statements break no slashing rule by themselves");
    items.iter().try_for_each(|evidence| {
        let request = pool.get_gateway(0).post_binary(paths::EVIDENCE, encode(evidence));
        let result = runtime.block_on(limit_response_time(QueryConfig::default().response_timeout, request));
        result.context("cannot submit the evidence")
    })
}

fn export_evidence(conflict: &Conflict, path: &Path, output: Output) -> anyhow::Result<()> {
    write_file_atomically(path, &encode(&(EVIDENCE_FORMAT_VERSION, conflict)))?;
    let [trusted, conflicting] = [&conflict.trusted, &conflict.conflicting].map(|claim| claim.header.compute_id());
    let offenders: BTreeSet<_> = conflict.to_evidence().iter().flat_map(Evidence::get_offenders).collect();
    let offender_lines: String = offenders.iter().map(|key| format!("\n  vote key {key} signed both")).collect();
    output.print_result(
        &json!({ "trusted": trusted, "conflicting": conflicting, "offenders": offenders }),
        format_args!(
            "block {} at height {} conflicts with block {} at height {}; wrote {}{offender_lines}",
            conflicting.hash,
            conflicting.height,
            trusted.hash,
            trusted.height,
            path.display()
        ),
    )
}

/// Prints the state of `light_client`. The JSON form extends the object `fields`.
fn print_state(light_client: &LightClient, mut fields: Value, output: Output) -> anyhow::Result<()> {
    let (block, term, now_ms) = (light_client.get_finalized().get_id(), light_client.get_term(), get_unix_time_ms());
    let condition = match light_client.check_usable(now_ms) {
        Ok(()) => "usable",
        Err(VerifyError::Expired { .. }) => "expired",
        Err(_) => "frozen",
    };
    fields["chain_id"] = json!(light_client.get_chain_id());
    fields["finalized_height"] = json!(block.height);
    fields["finalized_hash"] = json!(block.hash);
    fields["term"] = json!(term);
    fields["expiry_ms"] = json!(light_client.get_expiry_ms());
    fields["condition"] = json!(condition);
    let remaining_hours = light_client.get_expiry_ms().saturating_sub(now_ms) / 3_600_000;
    let period = if condition == "usable" { format!(" for {remaining_hours} more hours") } else { String::new() };
    output.print_result(
        &fields,
        format_args!("finalized height {} ({}), term {term}; {condition}{period}", block.height, block.hash),
    )
}

fn print_verified(verified: &Verified, assets: &[AssetRecord], output: Output) -> anyhow::Result<()> {
    let block = verified.get_block().get_id();
    let mut fields = json!({ "is_valid": true, "height": block.height, "block_hash": block.hash });
    let mut text = format!("valid: block {} at height {} is final", block.hash, block.height);
    match verified {
        Verified::Header(_) => {}
        Verified::Receipts(receipts) => {
            let views: Vec<_> =
                receipts.get_receipts().iter().map(|receipt| ReceiptView::new(assets, receipt)).collect();
            for ReceiptView { id, sender, result, transfer, .. } in &views {
                text += &format!("\n  transaction {id} from {sender}: {result}");
                if let Some(transfer) = transfer {
                    text += &format!(", {} {} to {}", transfer.amount.value, transfer.amount.asset, transfer.recipient);
                }
            }
            fields["receipts"] = json!(views);
        }
        Verified::Account(account) => {
            let balances = account.get_record().iter().flat_map(|record| &record.balances).copied().collect::<Vec<_>>();
            let views: Vec<_> =
                balances.into_iter().map(|(asset, amount)| AmountView::new(assets, asset, amount)).collect();
            text += &format!("\n  account {} before that block:", account.get_address());
            text.extend(views.iter().map(|view| format!(" {} {}", view.value, view.asset)));
            text += if views.is_empty() { " no funds" } else { "" };
            (fields["address"], fields["balances"]) = (json!(account.get_address()), json!(views));
        }
    }
    output.print_result(&fields, text)
}
