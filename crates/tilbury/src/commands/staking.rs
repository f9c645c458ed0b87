//! `tilbury staking`: admits, bonds and updates candidates on a running chain.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use serde_json::json;
use tilbury_api::{ValidatorsView, paths};
use tilbury_types::{Action, Address, Genesis, Hash, ProvenVoteKey, Registration, ResultCode, StakingAction};

use super::client_arguments::{GatewayArguments, GenesisArguments, TrustArguments, create_runtime, explain_error};
use super::operator_arguments::{EndpointArguments, parse_stake};
use crate::output::Output;

/// Admit a candidate, or change one's stake, keys or address. Each action waits for its verified final receipt.
#[derive(clap::Args)]
#[command(after_help = format_example("bond --amount 1000"))]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Args)]
struct SenderArguments {
    #[command(flatten)]
    genesis: GenesisArguments,
    #[command(flatten)]
    gateways: GatewayArguments,
    /// The owner's account key file; for `admit`, the authority's.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    trust: TrustArguments,
}

#[derive(clap::Args)]
struct AmountArguments {
    /// The amount of the chain's first asset.
    #[arg(long)]
    amount: String,
    #[command(flatten)]
    sender: SenderArguments,
}

#[derive(clap::Args)]
struct VoteKeyArguments {
    /// The file of a vote key that no candidate has used.
    #[arg(long, value_name = "FILE")]
    vote_key: PathBuf,
    #[command(flatten)]
    sender: SenderArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the candidates, as one gateway reports them. The list is not verified.
    #[command(after_help = "Example:\n  tilbury staking status --gateway http://127.0.0.1:7402")]
    Status(GatewayArguments),
    /// As the authority, allow an owner account to register.
    #[command(after_help = format_example("admit --owner til1..."))]
    Admit {
        /// The candidate's owner account.
        #[arg(long, value_name = "ADDRESS")]
        owner: Address,
        #[command(flatten)]
        sender: SenderArguments,
    },
    /// Register an admitted owner's node.
    #[command(after_help = format_example("register --vote-key vote.key --network-key network.key --address node.example.com:7400"))]
    Register {
        #[command(flatten)]
        key: VoteKeyArguments,
        #[command(flatten)]
        endpoint: EndpointArguments,
    },
    /// Move funds from the balance to the stake.
    #[command(after_help = format_example("bond --amount 1000"))]
    Bond(AmountArguments),
    /// Start to unbond stake. It stays slashable for the unbonding period after its last term.
    #[command(after_help = format_example("unbond --amount 1000"))]
    Unbond(AmountArguments),
    /// Move stake whose unbonding is complete to the balance.
    #[command(after_help = format_example("withdraw"))]
    Withdraw(SenderArguments),
    /// Make a jailed candidate electable again.
    #[command(after_help = format_example("unjail"))]
    Unjail(SenderArguments),
    /// Replace the vote key. Keep the old key's node running until the new key is seated.
    #[command(after_help = format_example("rotate-key --vote-key new-vote.key"))]
    RotateKey(VoteKeyArguments),
    /// Replace the network key and the address.
    #[command(after_help = format_example("set-endpoint --network-key network.key --address node.example.com:7400"))]
    SetEndpoint {
        #[command(flatten)]
        endpoint: EndpointArguments,
        #[command(flatten)]
        sender: SenderArguments,
    },
}

fn format_example(arguments: &str) -> String {
    format!(
        "Example:\n  tilbury staking {arguments} \\\n      --genesis genesis.json --gateway http://127.0.0.1:7402 --key owner.key"
    )
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    match arguments.command {
        Command::Status(gateways) => print_candidates(&gateways, output),
        Command::Admit { owner, sender } => sender.execute_action(output, |_, _| Ok(StakingAction::Admit(owner))),
        Command::Register { key, endpoint } => key.sender.execute_action(output, |genesis, owner| {
            let (key, endpoint) = (prove_vote_key(&key.vote_key, genesis, owner)?, endpoint.read_endpoint()?);
            Ok(StakingAction::Register(Box::new(Registration { key, endpoint })))
        }),
        Command::Bond(AmountArguments { amount, sender }) => {
            sender.execute_action(output, |genesis, _| parse_stake(genesis, &amount).map(StakingAction::Bond))
        }
        Command::Unbond(AmountArguments { amount, sender }) => {
            sender.execute_action(output, |genesis, _| parse_stake(genesis, &amount).map(StakingAction::Unbond))
        }
        Command::Withdraw(sender) => sender.execute_action(output, |_, _| Ok(StakingAction::Withdraw)),
        Command::Unjail(sender) => sender.execute_action(output, |_, _| Ok(StakingAction::Unjail)),
        Command::RotateKey(VoteKeyArguments { vote_key, sender }) => sender.execute_action(output, |genesis, owner| {
            Ok(StakingAction::RotateVoteKey(Box::new(prove_vote_key(&vote_key, genesis, owner)?)))
        }),
        Command::SetEndpoint { endpoint, sender } => {
            sender.execute_action(output, |_, _| Ok(StakingAction::SetEndpoint(Box::new(endpoint.read_endpoint()?))))
        }
    }
}

fn prove_vote_key(path: &Path, genesis: &Genesis, owner: &Address) -> anyhow::Result<ProvenVoteKey> {
    let key = tilbury_keys::read_vote_key(path)?;
    let possession_proof = key.prove_possession(&Hash(genesis.compute_chain_id().0), owner);
    Ok(ProvenVoteKey { vote_key: key.get_public_key(), possession_proof })
}

impl SenderArguments {
    fn execute_action(
        &self,
        output: Output,
        build_action: impl FnOnce(&Genesis, &Address) -> anyhow::Result<StakingAction>,
    ) -> anyhow::Result<()> {
        let (genesis, key) = (self.genesis.read_genesis()?, tilbury_keys::read_account_key(&self.key)?);
        let action = Action::Staking(build_action(&genesis, &key.get_address())?);
        let pool = self.gateways.create_pool()?;
        let mut client = self.trust.open_client(&genesis, pool.clone())?;
        let verified = (create_runtime()?.block_on(tilbury_client::execute_action(
            &mut client,
            &pool,
            &genesis.assets,
            &key,
            action,
        )))
        .map_err(|error| match error {
            tilbury_client::ActionError::Client(error) => explain_error(error, self.trust.state.as_deref()),
            other => other.into(),
        })?;
        let (receipt, height) = (&verified.get_receipts()[0], verified.get_block().get_height());
        ensure!(
            receipt.code == ResultCode::SUCCESS,
            "transaction {} failed at height {height}: {}",
            receipt.id,
            receipt.code
        );
        output.print_result(
            &json!({ "id": receipt.id, "height": height }),
            format_args!("Final at height {height}: {}", receipt.id),
        )
    }
}

fn print_candidates(gateways: &GatewayArguments, output: Output) -> anyhow::Result<()> {
    let gateway = gateways.create_pool()?.get_gateway(0).clone();
    let timeout = tilbury_client::QueryConfig::default().response_timeout;
    let request = async { tilbury_client::limit_response_time(timeout, gateway.fetch_json(paths::VALIDATORS)).await };
    let view: ValidatorsView = create_runtime()?.block_on(request)?;
    let mut text = format!("term {}, next election at height {}", view.term, view.next_election_height);
    for candidate in &view.candidates {
        let flags = [
            (view.seats.iter().any(|seat| seat.vote_key == candidate.vote_key), " seated"),
            (view.elected_seats.iter().any(|seat| seat.vote_key == candidate.vote_key), " elected"),
            (candidate.is_ready, " ready"),
            (candidate.is_jailed, " jailed"),
        ];
        let flags: String = flags.iter().filter(|flag| flag.0).map(|flag| flag.1).collect();
        let (bonded, unbonding) = (candidate.bonded_stake.escape_debug(), candidate.unbonding_stake.escape_debug());
        text += &format!("\n{} bonded {bonded} unbonding {unbonding}{flags}", candidate.owner);
    }
    output.print_result(&view, text)
}
