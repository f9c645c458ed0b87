//! `tilbury authority`: the actions of the chain's authority, other than `staking admit`.

use anyhow::{anyhow, ensure};
use tilbury_api::{ControlsView, paths};
use tilbury_client::{QueryConfig, fetch_claim};
use tilbury_payment_file::parse_typed_amount;
use tilbury_types::{
    Address, Amount, AssetFees, AssetId, AssetRecord, Genesis, GovernanceAction, GovernanceRequest, Leg, NetworkKey,
    STAKING_ASSET, Setting, Term, VersionSchedule,
};

use super::assets::AssetList;
use super::client_arguments::create_runtime;
use super::election_limits::{LimitsArguments, find_next_limits};
use super::sender_arguments::SenderArguments;
use super::staking::fetch_validators;
use crate::output::Output;

/// As the authority, add an asset, remove a candidate, list a gateway, or change the chain's limits, version or authority.
///
/// Each action waits for its verified final receipt, and can be run again after an interruption.
#[derive(clap::Args)]
#[command(after_help = format_example("remove-candidate --owner til1..."))]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

/// The sender of a governance action that concerns no particular asset.
#[derive(clap::Args)]
pub(super) struct RequestArguments {
    /// The asset in which the sender pays the fee. The default is the chain's first.
    #[arg(long, value_name = "CODE")]
    fee_asset: Option<String>,
    #[command(flatten)]
    pub(super) sender: SenderArguments,
}

#[derive(clap::Args)]
pub(super) struct FeeArguments {
    /// The flat fee of a transaction, such as 0.01.
    #[arg(long, value_name = "AMOUNT")]
    fee: String,
    /// The surcharge of a transaction that creates an account, sets signers or is signed offline.
    #[arg(long, value_name = "AMOUNT")]
    account_price: String,
}

#[derive(clap::Args)]
struct GatewayListArguments {
    /// The node's public network key, which `tilbury key show` prints.
    #[arg(long, value_name = "HEX")]
    network_key: NetworkKey,
    #[command(flatten)]
    request: RequestArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Add an asset without a supply.
    #[command(after_help = format_example("add-asset --code EUR --decimals 2 --fee 0.01 --account-price 0.10 --issuer til1..."))]
    AddAsset {
        /// The ticker code: 1 to 12 uppercase letters or digits. It never changes.
        #[arg(long)]
        code: String,
        /// The number of decimal places. It never changes.
        #[arg(long, value_parser = clap::value_parser!(u8).range(..=18))]
        decimals: u8,
        /// The account that mints, burns and freezes the asset. Only it can pass that role on.
        #[arg(long, value_name = "ADDRESS")]
        issuer: Address,
        #[command(flatten)]
        fees: FeeArguments,
        #[command(flatten)]
        request: RequestArguments,
    },
    /// Exclude a candidate from elections, until `tilbury staking admit` admits it again. It keeps its stake.
    #[command(after_help = format_example("remove-candidate --owner til1..."))]
    RemoveCandidate {
        /// The candidate's owner account.
        #[arg(long, value_name = "ADDRESS")]
        owner: Address,
        /// Confirm that the candidate keeps its seat for now, because no election of this set can unseat a validator.
        #[arg(long)]
        allow_seated: bool,
        #[command(flatten)]
        request: RequestArguments,
    },
    /// Set the maximum number of signatures in a block.
    #[command(after_help = format_example("set-block-limit --limit 300000"))]
    SetBlockLimit {
        /// The number.
        #[arg(long)]
        limit: u32,
        #[command(flatten)]
        request: RequestArguments,
    },
    /// Set the number of idempotency keys that the payments in one asset can hold.
    #[command(after_help = format_example("set-key-quota --asset USD --quota 200000000"))]
    SetKeyQuota {
        /// The asset's code.
        #[arg(long, value_name = "CODE")]
        asset: String,
        /// The number. Without it, the asset gets an equal share of what no asset is assigned.
        #[arg(long, value_name = "N")]
        quota: Option<u32>,
        #[command(flatten)]
        request: RequestArguments,
    },
    /// Set the number of seats, the swap limit and the minimum stake from a term on. It replaces limits that are still scheduled.
    #[command(after_help = format_example("set-election-limits --term 90000 --seat-count 60 --minimum-stake 1000"))]
    SetElectionLimits {
        #[command(flatten)]
        limits: LimitsArguments,
        #[command(flatten)]
        request: RequestArguments,
    },
    /// Make every validator admit a gateway, or another node without a vote key, as a peer.
    #[command(after_help = format_example("list-gateway --network-key 3f9a..."))]
    ListGateway(GatewayListArguments),
    /// Remove a gateway from that list. Validators that do not list it themselves disconnect it.
    #[command(after_help = format_example("unlist-gateway --network-key 3f9a..."))]
    UnlistGateway(GatewayListArguments),
    /// Schedule a protocol version, which takes effect once a quorum runs it. The version in effect cancels the schedule.
    #[command(after_help = format_example("schedule-version --protocol-version 3 --term 90000"))]
    ScheduleVersion {
        /// The version.
        #[arg(long, value_name = "N")]
        protocol_version: u16,
        /// The earliest term in which it takes effect.
        #[arg(long, value_name = "N")]
        term: u64,
        #[command(flatten)]
        request: RequestArguments,
    },
    /// Pass the role of the authority to another account. Only that account can pass it back.
    #[command(after_help = format_example("hand-over --to til1..."))]
    HandOver {
        /// The new authority.
        #[arg(long, value_name = "ADDRESS")]
        to: Address,
        #[command(flatten)]
        request: RequestArguments,
    },
}

fn format_example(arguments: &str) -> String {
    format!(
        "Example:\n  tilbury authority {arguments} \\\n      --genesis genesis.json --gateway http://127.0.0.1:7402 --key authority.key"
    )
}

/// Returns `action` with its fee in `fee_asset`, if it is within the limits that do not depend on the state.
pub(super) fn build_request(fee_asset: AssetId, action: GovernanceAction) -> anyhow::Result<Leg> {
    action.check_structure()?;
    Ok(Leg::Governance(Box::new(GovernanceRequest { fee_asset, action })))
}

impl RequestArguments {
    pub(super) fn execute_request(&self, action: GovernanceAction, output: Output) -> anyhow::Result<()> {
        self.sender.execute_action(output, |_, assets, _| self.build_action(assets, action.clone()))
    }

    pub(super) fn build_action(&self, assets: &AssetList, action: GovernanceAction) -> anyhow::Result<Leg> {
        build_request(self.select_fee_asset(assets)?, action)
    }

    fn build_setting(&self, assets: &AssetList, setting: Setting) -> anyhow::Result<Leg> {
        setting.check_structure()?;
        Ok(Leg::Configure { fee_asset: self.select_fee_asset(assets)?, setting })
    }

    fn execute_setting(&self, setting: Setting, output: Output) -> anyhow::Result<()> {
        self.sender.execute_action(output, |_, assets, _| self.build_setting(assets, setting))
    }

    pub(super) fn select_fee_asset(&self, assets: &AssetList) -> anyhow::Result<AssetId> {
        self.fee_asset.as_deref().map_or(Ok(STAKING_ASSET), |code| assets.require_asset(Some(code)))
    }

    /// Refuses to remove `owner` if it would keep its seat. An election unseats at most a third of the set.
    fn check_removal(&self, genesis: &Genesis, owner: Address) -> anyhow::Result<()> {
        let view = fetch_validators(&self.sender.payer.chain.gateways)?;
        let max_swap_count = find_next_limits(genesis, &view)?.max_swap_count;
        // The seats of the candidates that are already removed can go first.
        let (pool, runtime, mut seat_count) = (self.sender.payer.chain.gateways.create_pool()?, create_runtime()?, 0);
        for candidate in view.candidates.iter().filter(|it| it.elected_seat.is_some()) {
            let path = paths::fill_path(paths::ACCOUNT_CONTROLS, candidate.owner);
            let controls: ControlsView = runtime.block_on(fetch_claim(pool.clone(), &path, QueryConfig::default()))?;
            seat_count += usize::from(!controls.is_removed || candidate.owner == owner);
            if seat_count == 3 {
                break;
            }
        }
        ensure!(
            (seat_count >= 3 && max_swap_count > 0)
                || !view.candidates.iter().any(|it| it.owner == owner && it.elected_seat.is_some()),
            "the candidate would keep its seat: an election unseats nobody while fewer than 3 seats are not removed, or \
             while max_swap_count, which is {max_swap_count}, is 0. Pass --allow-seated to record the removal"
        );
        Ok(())
    }
}

impl FeeArguments {
    pub(super) fn parse_fees(&self, asset: &AssetRecord) -> anyhow::Result<AssetFees> {
        let parse_fee = |option, text: &str| match tilbury_api::parse_amount(text, asset.decimals) {
            // The amount of a payment cannot be zero, but a fee can.
            Ok(Amount(0)) => Ok(Amount(0)),
            _ => parse_typed_amount(text, asset).map_err(|error| anyhow!("{option} {text:?} {error}")),
        };
        Ok(AssetFees {
            fee: parse_fee("--fee", &self.fee)?,
            account_price: parse_fee("--account-price", &self.account_price)?,
        })
    }
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let (request, action) = match arguments.command {
        Command::AddAsset { code, decimals, issuer, fees, request } => {
            let asset = AssetRecord { code, decimals, supply: Amount(0), fee: Amount(0), issuer };
            (request, GovernanceAction::AddAsset { fees: fees.parse_fees(&asset)?, code: asset.code, decimals, issuer })
        }
        Command::RemoveCandidate { owner, allow_seated: false, request } => {
            return request.sender.execute_checked_action(
                output,
                |_, assets, _| request.build_action(assets, GovernanceAction::RemoveCandidate(owner)),
                |genesis, _| request.check_removal(genesis, owner),
            );
        }
        Command::RemoveCandidate { owner, request, .. } => (request, GovernanceAction::RemoveCandidate(owner)),
        Command::SetBlockLimit { limit, request } => (request, GovernanceAction::SetBlockLimit(limit)),
        Command::SetKeyQuota { asset, quota, request } => {
            return request.sender.execute_action(output, |_, assets, _| {
                let (fee_asset, asset) = (request.select_fee_asset(assets)?, assets.require_asset(Some(&asset))?);
                Ok(Leg::SetKeyQuota { fee_asset, asset, quota })
            });
        }
        Command::SetElectionLimits { limits, request } => {
            return request.sender.execute_checked_action(
                output,
                |genesis, assets, _| {
                    request.build_setting(assets, Setting::ScheduleLimits(limits.build_schedule(genesis)?))
                },
                |genesis, _| limits.check_schedule(genesis, &fetch_validators(&request.sender.payer.chain.gateways)?),
            );
        }
        Command::ListGateway(GatewayListArguments { network_key, request }) => {
            return request.execute_setting(Setting::ListGateway(network_key), output);
        }
        Command::UnlistGateway(GatewayListArguments { network_key, request }) => {
            return request.execute_setting(Setting::UnlistGateway(network_key), output);
        }
        Command::ScheduleVersion { protocol_version: version, term, request } => {
            (request, GovernanceAction::ScheduleVersion(VersionSchedule { version, term: Term(term) }))
        }
        Command::HandOver { to, request } => (request, GovernanceAction::SetAuthority(to)),
    };
    request.execute_request(action, output)
}
