//! `tilbury staking`: admits, bonds and updates candidates on a running chain.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use tilbury_api::{LimitsView, ValidatorsView, format_amount, parse_amount, paths};
use tilbury_client::QueryConfig;
use tilbury_types::{Address, Amount, Genesis, Hash, Leg, ProvenVoteKey, Registration, Stake, StakingAction};

use super::client_arguments::{GatewayArguments, create_runtime};
use super::election_limits::find_next_limits;
use super::operator_arguments::{EndpointArguments, parse_stake};
use super::sender_arguments::SenderArguments;
use crate::output::Output;

/// Admit a candidate, or change one's stake, keys or address. Each action waits for its verified final receipt.
///
/// --key is the owner's account key; for `admit`, the authority's. An interrupted action can be run again.
#[derive(clap::Args)]
#[command(after_help = format_example("bond --amount 1000"))]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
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
    Unbond {
        #[command(flatten)]
        arguments: AmountArguments,
        /// Confirm that the remaining stake is below the chain's minimum_stake, so that the candidate loses its seat.
        #[arg(long)]
        allow_below_minimum: bool,
    },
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
        Command::Admit { owner, sender } => sender.execute_staking(output, |_, _| Ok(StakingAction::Admit(owner))),
        Command::Register { key, endpoint } => key.sender.execute_staking(output, |genesis, owner| {
            let (key, endpoint) = (prove_vote_key(&key.vote_key, genesis, owner)?, endpoint.read_endpoint()?);
            Ok(StakingAction::Register(Box::new(Registration { key, endpoint })))
        }),
        Command::Bond(AmountArguments { amount, sender }) => {
            sender.execute_staking(output, |genesis, _| parse_stake(genesis, &amount).map(StakingAction::Bond))
        }
        Command::Unbond { arguments: AmountArguments { amount, sender }, allow_below_minimum } => sender
            .execute_checked_action(
                output,
                |genesis, _, _| Ok(Leg::Staking(StakingAction::Unbond(parse_stake(genesis, &amount)?))),
                |genesis, owner| match allow_below_minimum {
                    true => Ok(()),
                    false => check_remaining_stake(
                        &sender.payer.chain.gateways,
                        genesis,
                        &owner,
                        parse_stake(genesis, &amount)?,
                    ),
                },
            ),
        Command::Withdraw(sender) => sender.execute_staking(output, |_, _| Ok(StakingAction::Withdraw)),
        Command::Unjail(sender) => sender.execute_staking(output, |_, _| Ok(StakingAction::Unjail)),
        Command::RotateKey(VoteKeyArguments { vote_key, sender }) => sender
            .execute_staking(output, |genesis, owner| {
                Ok(StakingAction::RotateVoteKey(Box::new(prove_vote_key(&vote_key, genesis, owner)?)))
            }),
        Command::SetEndpoint { endpoint, sender } => {
            sender.execute_staking(output, |_, _| Ok(StakingAction::SetEndpoint(Box::new(endpoint.read_endpoint()?))))
        }
    }
}

fn prove_vote_key(path: &Path, genesis: &Genesis, owner: &Address) -> anyhow::Result<ProvenVoteKey> {
    let key = tilbury_keys::read_vote_key(path)?;
    let possession_proof = key.prove_possession(&Hash(genesis.compute_chain_id().0), owner);
    Ok(ProvenVoteKey { vote_key: key.get_public_key(), possession_proof })
}

impl SenderArguments {
    fn execute_staking(
        &self,
        output: Output,
        build_action: impl Fn(&Genesis, &Address) -> anyhow::Result<StakingAction>,
    ) -> anyhow::Result<()> {
        self.execute_action(output, |genesis, _, owner| build_action(genesis, &owner).map(Leg::Staking))
    }
}

pub(super) fn fetch_validators(gateways: &GatewayArguments) -> anyhow::Result<ValidatorsView> {
    Ok(create_runtime()?.block_on(tilbury_client::fetch_claim(
        gateways.create_pool()?,
        paths::VALIDATORS,
        QueryConfig::default(),
    ))?)
}

/// Refuses to unbond `stake` if that leaves `owner` with a stake that cannot hold a seat. Unbonding all of it is how a
/// candidate leaves.
pub(super) fn check_remaining_stake(
    gateways: &GatewayArguments,
    genesis: &Genesis,
    owner: &Address,
    stake: Stake,
) -> anyhow::Result<()> {
    let (view, asset) = (fetch_validators(gateways)?, &genesis.assets[0]);
    let minimum = find_next_limits(genesis, &view)?.minimum_stake.0;
    let Some(candidate) = view.candidates.iter().find(|candidate| candidate.owner == *owner) else { return Ok(()) };
    let bonded = parse_amount(&candidate.bonded_stake, asset.decimals)?.0;
    let remaining = bonded.saturating_sub(stake.0);
    let [remaining_text, minimum_text] = [remaining, minimum].map(|units| format_amount(Amount(units), asset.decimals));
    ensure!(
        bonded < minimum || !(1..minimum).contains(&remaining),
        "the remaining stake of {remaining_text} {} would be below minimum_stake {minimum_text}, so the candidate \
         could hold no seat after the next election; pass --allow-below-minimum to confirm",
        asset.code
    );
    Ok(())
}

fn print_candidates(gateways: &GatewayArguments, output: Output) -> anyhow::Result<()> {
    let view = fetch_validators(gateways)?;
    let mut text = format!("term {}, next election at height {}", view.term, view.next_election_height);
    for LimitsView { term, seat_count, max_swap_count, minimum_stake } in &view.limits {
        let minimum = minimum_stake.escape_debug();
        text +=
            &format!("\nlimits of term {term}: {seat_count} seats, {max_swap_count} swaps, minimum stake {minimum}");
    }
    text.extend(view.listed_gateways.iter().map(|network_key| format!("\nlisted gateway {network_key}")));
    for candidate in &view.candidates {
        let flags = [
            (candidate.seat.is_some(), " seated"),
            (candidate.elected_seat.is_some(), " elected"),
            (candidate.is_ready, " ready"),
            (candidate.is_jailed, " jailed"),
            (candidate.is_removed, " removed"),
            (candidate.lacks_retired_key, " lacks-retired-key"),
        ];
        let flags: String = flags.iter().filter(|flag| flag.0).map(|flag| flag.1).collect();
        let (bonded, unbonding) = (candidate.bonded_stake.escape_debug(), candidate.unbonding_stake.escape_debug());
        text += &format!("\n{} bonded {bonded} unbonding {unbonding}{flags}", candidate.owner);
    }
    output.print_result(&view, text)
}
