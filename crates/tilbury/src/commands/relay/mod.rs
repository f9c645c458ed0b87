//! `tilbury relay`: deploys, administers and serves the bridge contract on an EVM chain.

mod history;

use std::fmt::Write;
use std::path::PathBuf;
use std::time::Duration;

use alloy::primitives::{Address as EvmAddress, TxHash};
use anyhow::{Context, anyhow, ensure};
use serde_json::{Value, json};
use tilbury_api::ReceiptStream;
use tilbury_client::{GatewayPool, create_http_client_builder};
use tilbury_consumer::read_light_client;
use tilbury_keys::{read_secret_file, resolve_secret_argument};
use tilbury_monitoring::LaneLag;
use tilbury_relay::{
    BridgeConfig, BridgeState, LaneHistory, ParkedPayment, Partner, PartnerConfig, RelayError, Relayer,
    check_first_sequence, deploy_bridge, fetch_earlier_payouts, fetch_first_sequence, is_retired, recover_bridge,
    retire_bridge, set_asset, start_bridge,
};
use tilbury_types::{Address, Lane};

use self::history::HistoryArguments;
use super::client_arguments::{GatewayArguments, GenesisArguments, create_lane_parser, create_runtime};
use super::metrics_arguments::MetricsArguments;
use crate::output::Output;

const WEI_PER_GWEI: u128 = 1_000_000_000;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const SAME_COMMAND: &str = "this command again";

/// Deploy and serve the contract that pays out a lane's final payments on an EVM chain.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tilbury relay run --rpc-url http://127.0.0.1:8545 --key relayer.key \
                        --contract 0x5FbDB2315678afecb367f032d93F642f64180aa3 --gateway http://127.0.0.1:7402")]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Carry payments, validator sets and conflicts to the contract, until the process is stopped. Anyone may run it.
    #[command(
        after_help = "Example:\n  tilbury relay run --rpc-url URL --key relayer.key --contract 0x... --gateway URL"
    )]
    Run {
        #[command(flatten)]
        target: ContractArguments,
        #[command(flatten)]
        gateways: GatewayArguments,
        /// Time between two steps that find nothing to do, or that fail.
        #[arg(long, default_value_t = 1000)]
        poll_interval_ms: u64,
        /// The gas limit up to which a payout is filled with payments. The default is the maximum of EIP-7825.
        #[arg(long, value_name = "GAS", default_value_t = tilbury_relay::DEFAULT_MAX_GAS)]
        #[arg(value_parser = clap::value_parser!(u64).range(1_000_000..))]
        max_gas: u64,
        #[command(flatten)]
        metrics: MetricsArguments,
    },
    /// Deploy a contract that trusts the finalized header of a light client. The key becomes its administrator.
    #[command(after_help = "Example:\n  tilbury relay deploy --rpc-url URL --key admin.key --state light.state \
                            --address til1... --first-sequence 1")]
    Deploy {
        #[command(flatten)]
        partner: PartnerArguments,
        #[command(flatten)]
        transaction: TransactionArguments,
        /// A state file that `tilbury light sync` has brought up to date.
        #[arg(long, value_name = "FILE")]
        state: PathBuf,
        /// The bridge's account on Tilbury.
        #[arg(long)]
        address: Address,
        /// The lane of that account. No other bridge may pay it out.
        #[arg(long, default_value = "0", value_parser = create_lane_parser())]
        lane: Lane,
        #[command(flatten)]
        start: StartArguments,
        #[command(flatten)]
        history: HistoryArguments,
        /// Confirm that no contract has paid the lane since --previous-contract was retired, by a wallet or by a failed run.
        #[arg(long)]
        allow_retired: bool,
        /// The length of a period of the rate limit.
        #[arg(long, default_value_t = 86_400, value_parser = clap::value_parser!(u64).range(1..))]
        period_s: u64,
    },
    /// Map an asset to an ERC-20 token, and set its rate limit. It needs the administrator's key.
    #[command(after_help = "Example:\n  tilbury relay set-asset --rpc-url URL --key admin.key --contract 0x... \
                            --genesis genesis.json --asset USD --token 0x... --limit 1000000")]
    SetAsset {
        #[command(flatten)]
        target: ContractArguments,
        #[command(flatten)]
        transaction: TransactionArguments,
        #[command(flatten)]
        genesis: GenesisArguments,
        /// The asset's code.
        #[arg(long)]
        asset: String,
        /// The token's contract.
        #[arg(long, value_parser = parse_evm_address)]
        token: EvmAddress,
        /// The most that is paid in any period. A single payment above three quarters of it is parked.
        #[arg(long, value_name = "AMOUNT")]
        limit: String,
    },
    /// Recover a frozen or expired contract from a light client's finalized header. It needs the administrator's key.
    #[command(
        after_help = "Example:\n  tilbury relay trust --rpc-url URL --key admin.key --contract 0x... --state light.state \
                      --no-fork"
    )]
    Trust {
        #[command(flatten)]
        target: ContractArguments,
        #[command(flatten)]
        transaction: TransactionArguments,
        /// A state file that follows the true chain.
        #[arg(long, value_name = "FILE")]
        state: PathBuf,
        /// Confirm that the contract's height is that of a false chain, which is longer than the true one.
        #[arg(long)]
        allow_lower_height: bool,
        #[command(flatten)]
        history: HistoryArguments,
    },
    /// Show what the contract trusts, its next sequence number, and its parked payments.
    #[command(after_help = "Example:\n  tilbury relay status --rpc-url URL --key relayer.key --contract 0x...")]
    Status {
        #[command(flatten)]
        target: ContractArguments,
    },
}

#[derive(clap::Args)]
struct PartnerArguments {
    /// The JSON-RPC URL of a node of the EVM chain, or @FILE to read a URL with an access key from a file.
    #[arg(long, value_name = "URL", value_parser = resolve_secret_argument)]
    rpc_url: String,
    /// A file with the hexadecimal private key of the account that pays for gas. Each process needs its own account.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The highest fee per gas.
    #[arg(long, default_value_t = 500)]
    max_fee_gwei: u64,
    /// Time after which a transaction that is not mined is replaced by one with a higher fee.
    #[arg(long, default_value_t = 60_000)]
    replacement_timeout_ms: u64,
}

#[derive(clap::Args)]
struct TransactionArguments {
    /// Time after which the outcome of a transaction that is not mined is reported as unknown.
    #[arg(long, default_value_t = 600)]
    timeout_s: u64,
    /// Continue the transaction of an interrupted or timed-out run with the same arguments, and send no second one.
    #[arg(long, value_name = "HASH")]
    resume: Option<TxHash>,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct StartArguments {
    /// The first payment to pay out: 1 for a new lane, and otherwise the one after the last that `tilbury bridge` paid.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    first_sequence: Option<u64>,
    /// The frozen contract that has paid the lane so far. The new one continues at its next payment.
    #[arg(long, value_name = "ADDRESS", value_parser = parse_evm_address)]
    previous_contract: Option<EvmAddress>,
}

#[derive(clap::Args)]
struct ContractArguments {
    #[command(flatten)]
    partner: PartnerArguments,
    /// The bridge contract.
    #[arg(long, value_parser = parse_evm_address)]
    contract: EvmAddress,
}

fn parse_evm_address(text: &str) -> anyhow::Result<EvmAddress> {
    Ok(if text == text.to_lowercase() { text.parse()? } else { EvmAddress::parse_checksummed(text, None)? })
}

impl PartnerArguments {
    fn create_partner(&self) -> anyhow::Result<Partner> {
        self.create_config().map(Partner::new)
    }

    fn create_config(&self) -> anyhow::Result<PartnerConfig> {
        let (path, signer) = (self.key.display(), read_secret_file(&self.key)?.trim().parse());
        let url = self.rpc_url.parse().context("--rpc-url is not a URL")?;
        Ok(PartnerConfig {
            client: create_http_client_builder(&url).timeout(REQUEST_TIMEOUT).build()?,
            url,
            signer: signer.map_err(|_| anyhow!("{path} does not hold a private key of 64 hexadecimal digits"))?,
            max_fee_per_gas: u128::from(self.max_fee_gwei) * WEI_PER_GWEI,
            replacement_timeout: Duration::from_millis(self.replacement_timeout_ms),
            confirmation_timeout: Duration::MAX,
        })
    }
}

impl TransactionArguments {
    fn create_partner(&self, arguments: &PartnerArguments) -> anyhow::Result<Partner> {
        let confirmation_timeout = Duration::from_secs(self.timeout_s);
        let mut partner = Partner::new(PartnerConfig { confirmation_timeout, ..arguments.create_config()? });
        if let Some(hash) = self.resume {
            partner.resume_transaction(hash);
        }
        Ok(partner)
    }
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    create_runtime()?.block_on(run_subcommand(arguments.command, output))
}

async fn run_subcommand(command: Command, output: Output) -> anyhow::Result<()> {
    let (partner, contract) = match command {
        Command::Run { target, gateways, poll_interval_ms, max_gas, metrics } => {
            metrics.start_exporter()?;
            let partner = target.partner.create_partner()?;
            partner.fetch_state(target.contract).await.context("cannot read the contract")?;
            let relayer = Relayer::new(partner, target.contract, gateways.create_pool()?).with_max_gas(max_gas);
            return run_relayer(relayer, Duration::from_millis(poll_interval_ms), output).await;
        }
        Command::Deploy { partner, transaction, state, address, lane, start, history, allow_retired, period_s } => {
            // The state's height bounds the earlier payments, so it is read before a key that can block.
            let (mut client, gateway_urls) = (read_light_client(&state)?, &history.gateway_urls);
            let mut partner = transaction.create_partner(&partner)?;
            let mut config =
                BridgeConfig { account: address, lane, first_sequence: start.first_sequence.unwrap_or(1), period_s };
            ensure!(
                history.fork_height.is_none() || start.previous_contract.is_some(),
                "--fork-height needs --previous-contract"
            );
            let mut lane_history = LaneHistory::default();
            if let Some(contract) = start.previous_contract {
                let sequences =
                    fetch_first_sequence(&partner, contract, (*client.get_chain_id(), address, lane)).await?;
                let stream = ReceiptStream::new(address, Some(lane));
                ensure!(
                    allow_retired || transaction.resume.is_some() || !is_retired(&partner, contract).await?,
                    "contract {contract} is already retired, so its lane may have moved: pass the latest contract as \
                     --previous-contract, or add --allow-retired if no contract has paid the lane since"
                );
                let fork_sequence = history
                    .locate_fork(&state, &mut client, stream, sequences.start, transaction.resume.is_some())
                    .await?;
                config.first_sequence = fork_sequence.unwrap_or(sequences.start);
                lane_history = LaneHistory {
                    review_end_sequence: sequences.end,
                    payouts: fetch_earlier_payouts(&partner, contract).await?,
                };
                (retire_bridge(&mut partner, contract).await.map_err(|error| add_resume_hint(error, SAME_COMMAND)))
                    .with_context(|| format!("contract {contract} is not retired, which needs its administrator"))?;
            } else if config.first_sequence > 1 {
                ensure!(
                    !gateway_urls.is_empty(),
                    "--first-sequence {} needs a --gateway that proves the earlier payments",
                    config.first_sequence
                );
                check_first_sequence(&config, &client, GatewayPool::new(gateway_urls)?).await?;
            }
            let contract =
                (deploy_bridge(&mut partner, client.get_chain_id(), client.get_parameters(), config, lane_history)
                    .await)
                    .map_err(|error| add_resume_hint(error, SAME_COMMAND))?;
            (start_bridge(&mut partner, contract, &client).await)
                .map_err(|error| add_resume_hint(error, SAME_COMMAND))
                .with_context(|| format!("contract {contract} is deployed, but its start, which `tilbury relay trust` can also make, is not confirmed"))?;
            (partner, contract)
        }
        Command::SetAsset { target, transaction, genesis, asset, token, limit } => {
            let (mut partner, (genesis, assets)) =
                (transaction.create_partner(&target.partner)?, genesis.read_chain()?);
            let chain_id = partner.fetch_state(target.contract).await?.chain_id;
            ensure!(chain_id == genesis.compute_chain_id(), "--genesis is not that of the contract's chain {chain_id}");
            let (asset, limit) = assets.parse_price(Some(&asset), &limit).context("invalid --asset or --limit")?;
            set_asset(
                &mut partner,
                target.contract,
                (asset, assets.records[usize::from(asset.0)].decimals),
                token,
                limit,
            )
            .await
            .map_err(|error| add_resume_hint(error, SAME_COMMAND))?;
            (partner, target.contract)
        }
        Command::Trust { target, transaction, state, allow_lower_height, history } => {
            let (mut partner, mut client) = (transaction.create_partner(&target.partner)?, read_light_client(&state)?);
            let BridgeState { account, lane, next_sequence, finalized, .. } =
                partner.fetch_state(target.contract).await?;
            let stream = ReceiptStream::new(account, Some(lane));
            let fork_sequence =
                history.locate_fork(&state, &mut client, stream, next_sequence, transaction.resume.is_some()).await?;
            let (height, contract_height) = (client.get_finalized_height(), finalized.height);
            ensure!(
                height >= contract_height || allow_lower_height,
                "--state has height {height}, below the contract's {contract_height}: run `tilbury light sync`, or \
                 pass --allow-lower-height if the contract has followed a false chain"
            );
            recover_bridge(&mut partner, target.contract, &client, fork_sequence)
                .await
                .map_err(|error| add_resume_hint(error, SAME_COMMAND))?;
            (partner, target.contract)
        }
        Command::Status { target } => {
            return print_status(&target.partner.create_partner()?, target.contract, output).await;
        }
    };
    let state = (partner.fetch_state(contract).await)
        .with_context(|| format!("the transaction has succeeded, but contract {contract} cannot be read"))?;
    let (view, text) = describe_state(contract, &state);
    output.print_result(&view, text)
}

/// Adds the command that continues the transaction to an error that reports an unknown outcome.
fn add_resume_hint(error: RelayError, command: &str) -> anyhow::Error {
    match &error {
        RelayError::UnknownOutcome { hashes, .. } if let Some(hash) = hashes.last() => {
            anyhow!("{error}; to continue, run {command} with --resume {hash}")
        }
        _ => error.into(),
    }
}

fn describe_state(contract: EvmAddress, state: &BridgeState) -> (Value, String) {
    let (status, height) = (state.get_unusable_cause().unwrap_or("usable"), state.finalized.height);
    let view = json!({
        "contract": contract, "status": status, "chain_id": state.chain_id, "address": state.account, "lane": state.lane,
        "finalized_height": height, "finalized_hash": state.finalized.hash, "next_sequence": state.next_sequence,
    });
    (view, format!("contract {contract} is {status} at height {height}; next payment {}", state.next_sequence))
}

async fn print_status(partner: &Partner, contract: EvmAddress, output: Output) -> anyhow::Result<()> {
    let state = partner.fetch_state(contract).await?;
    let payments = partner.fetch_parked_payments(contract, state.next_sequence).await?;
    let (mut view, mut text) = describe_state(contract, &state);
    write!(text, "; {} parked", payments.len())?;
    let mut payment_views = Vec::new();
    for ParkedPayment { sequence, recipient, asset, amount } in payments {
        let cause = partner.fetch_parking_cause(contract, sequence).await?;
        let verdict = cause.as_deref().unwrap_or("payable");
        write!(text, "\n  #{sequence}: {amount} base units of asset {} to {recipient}: {verdict}", asset.0)?;
        payment_views.push(json!({
            "sequence": sequence, "recipient": recipient, "asset_id": asset, "base_units": amount, "cause": cause,
        }));
    }
    view["parked"] = payment_views.into();
    output.print_result(&view, text)
}

async fn run_relayer(mut relayer: Relayer, poll_interval: Duration, output: Output) -> anyhow::Result<()> {
    let lag = LaneLag::register("relayer");
    loop {
        let result = relayer.run_step().await;
        if let Some(time_ms) = relayer.get_complete_time_ms() {
            lag.record_complete_time(time_ms);
        }
        match result {
            Ok(Some(step)) => {
                output.print_result(&step, step.to_string())?;
                continue;
            }
            Ok(None) => {}
            Err(cause) => tracing::warn!(%cause, "relay step failed"),
        }
        tokio::time::sleep(poll_interval).await;
    }
}
