//! `tilbury issuer`: the actions of an asset's issuer.

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use tilbury_client::{ClientError, GatewayError, parse_reference_text};
use tilbury_payer::{BatchName, EarlierJournal, Row, build_deposit_rows};
use tilbury_payment_file::read_holders_without_columns;
use tilbury_types::{
    Address, Amount, AssetId, GovernanceAction, Lane, Leg, Reference, ShortBytes, TransactionId, Transfer,
};

use super::assets::AssetList;
use super::authority::{FeeArguments, build_request};
use super::client_arguments::{create_lane_parser, create_runtime};
use super::former_issuers::{Deposit, HISTORY_GAP_MESSAGE};
use super::governance::Demand;
use super::payer_arguments::RunEffect;
use super::payer_outcome::OutcomeError;
use super::sender_arguments::SenderArguments;
use crate::output::Output;

/// As an asset's issuer, take a deposit, redeem one, admit or freeze holders, or set the fees.
///
/// Each action waits for its verified final receipt, and can be run again after an interruption.
#[derive(clap::Args)]
#[command(after_help = format_example("deposit --asset EUR --amount 5000 --to til1... --reference WIRE-17"))]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Args)]
struct AssetArguments {
    /// The asset's code.
    #[arg(long, value_name = "CODE")]
    asset: String,
    #[command(flatten)]
    sender: SenderArguments,
}

#[derive(clap::Args)]
struct AmountArguments {
    /// The amount, such as 12.50.
    #[arg(long)]
    amount: String,
    #[command(flatten)]
    issuer: AssetArguments,
}

#[derive(clap::Args)]
struct HolderArguments {
    /// The holder's account.
    #[arg(long, value_name = "ADDRESS", required_unless_present = "file", conflicts_with = "file")]
    holder: Option<Address>,
    /// A text, CSV or .xlsx file with one holder's address per row. Other columns must be descriptive, such as `name`.
    #[arg(long, value_name = "FILE")]
    file: Option<PathBuf>,
    /// The sheet of --file, if several have content.
    #[arg(long, value_name = "NAME", requires = "file")]
    sheet: Option<String>,
    /// A column of --file that excludes no holder. Repeat it for each.
    #[arg(long = "ignore-column", value_name = "NAME", requires = "file")]
    ignored_names: Vec<String>,
    #[command(flatten)]
    issuer: AssetArguments,
}

#[derive(clap::Args)]
#[command(mut_arg("accept_history_gap", |argument| {
    argument.hide(false).help("Confirm that no former issuer has made this deposit, if the depositor's receipts are incomplete")
}))]
struct DepositArguments {
    /// The depositor's account.
    #[arg(long, value_name = "ADDRESS")]
    to: Address,
    /// The depositor's lane.
    #[arg(long, default_value = "0", value_parser = create_lane_parser())]
    lane: Lane,
    /// The deposit's unique identifier, such as that of the bank transfer. The depositor sees it.
    #[arg(long, value_name = "TEXT", value_parser = parse_reference_text, conflicts_with_all = ["batch", "deadline_s"])]
    reference: ShortBytes,
    /// The journal of a former issuer with release 0.5.0 or earlier, whose deposits are then refused. Repeat it for each.
    #[arg(long = "former-journal", value_name = "FILE")]
    former_journals: Vec<PathBuf>,
    #[command(flatten)]
    amount: AmountArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Mint an amount and pay it to a depositor, both or neither, once per --reference. The issuer pays that transfer's fee.
    #[command(after_help = format_example("deposit --asset EUR --amount 5000 --to til1... --reference WIRE-17"))]
    Deposit(DepositArguments),
    /// Burn the amount of a final payment to the issuer, once per payment.
    #[command(after_help = format_example("redeem --payment 3cd45b..."))]
    Redeem {
        /// The ID of the holder's transfer to the issuer.
        #[arg(long, value_name = "ID", conflicts_with_all = ["batch", "deadline_s"])]
        payment: TransactionId,
        #[command(flatten)]
        sender: SenderArguments,
    },
    /// Add an amount to the issuer's balance and to the supply.
    #[command(after_help = format_example("mint --asset EUR --amount 100 --batch fees-1"))]
    Mint(AmountArguments),
    /// Subtract an amount from the issuer's balance and from the supply.
    #[command(after_help = format_example("burn --asset EUR --amount 100 --batch correction-1"))]
    Burn(AmountArguments),
    /// Stop an account from sending and receiving the asset. It undoes no final payment.
    #[command(after_help = format_example("freeze --asset EUR --holder til1..."))]
    Freeze(HolderArguments),
    /// End a freeze.
    #[command(after_help = format_example("unfreeze --asset EUR --holder til1..."))]
    Unfreeze(HolderArguments),
    /// Let only the issuer and admitted holders send and receive the asset. Admit the present holders first.
    #[command(after_help = format_example("restrict --asset EUR"))]
    Restrict(AssetArguments),
    /// Let any account use the asset again. The admissions are kept.
    #[command(after_help = format_example("unrestrict --asset EUR"))]
    Unrestrict(AssetArguments),
    /// Admit holders, whether or not the asset is restricted yet.
    #[command(after_help = format_example("admit --asset EUR --file customers.csv"))]
    Admit(HolderArguments),
    /// Revoke admissions. A holder keeps its balance, and cannot use it while the asset is restricted.
    #[command(after_help = format_example("revoke --asset EUR --holder til1..."))]
    Revoke(HolderArguments),
    /// Set the asset's fees.
    #[command(after_help = format_example("set-fees --asset EUR --fee 0.02 --account-price 0.20"))]
    SetFees {
        #[command(flatten)]
        fees: FeeArguments,
        #[command(flatten)]
        issuer: AssetArguments,
    },
    /// Pass the role of the issuer to another account. Only that account can pass it back.
    #[command(after_help = format_example("hand-over --asset EUR --to til1..."))]
    HandOver {
        /// The new issuer.
        #[arg(long, value_name = "ADDRESS")]
        to: Address,
        #[command(flatten)]
        issuer: AssetArguments,
    },
}

fn format_example(arguments: &str) -> String {
    format!(
        "Example:\n  tilbury issuer {arguments} \\\n      --genesis genesis.json --gateway http://127.0.0.1:7402 --key issuer.key"
    )
}

impl AssetArguments {
    /// Executes the action that `build_action` returns for the asset. It is free, because the fee asset is the issuer's own.
    fn execute_action(
        &self,
        output: Output,
        build_action: impl Fn(&AssetList, AssetId) -> anyhow::Result<GovernanceAction>,
    ) -> anyhow::Result<()> {
        self.sender.execute_action(output, |_, assets, _| {
            let asset = assets.require_asset(Some(&self.asset))?;
            build_request(asset, build_action(assets, asset)?)
        })
    }

    fn set_restriction(&self, is_restricted: bool, output: Output) -> anyhow::Result<()> {
        self.sender.execute_action(output, |_, assets, _| {
            Ok(Leg::SetRestriction { asset: assets.require_asset(Some(&self.asset))?, is_restricted })
        })
    }
}

impl HolderArguments {
    /// Executes the result of `build_leg` for each holder.
    fn execute_legs(
        &self,
        output: Output,
        build_leg: fn(AssetId, Address) -> anyhow::Result<Leg>,
    ) -> anyhow::Result<()> {
        let (AssetArguments { asset, sender: arguments }, file) = (&self.issuer, self.file.as_deref());
        let read_file = |path| {
            anyhow::Ok(read_holders_without_columns(
                std::fs::File::open(path)?,
                self.sheet.as_deref(),
                &self.ignored_names,
            )?)
        };
        let holders = match file {
            Some(path) => read_file(path).with_context(|| format!("--file {}", path.display()))?,
            None => Vec::from_iter(self.holder.map(|holder| (1, holder))),
        };
        arguments.unsigned.iter().try_for_each(|path| arguments.check_output_path("--unsigned", path, file))?;
        let mut sender = arguments.load_sender(output)?;
        let asset = sender.parse_input(|_, assets| assets.require_asset(Some(asset)))?;
        let build_row = |(line_number, holder)| Ok(Row { line_number, leg: build_leg(asset, holder)? });
        let rows = holders.into_iter().map(build_row).collect::<anyhow::Result<Vec<_>>>()?;
        // Another account would pay the fee of every row.
        if rows.len() > 1 {
            let (account, index) = (sender.get_account()?, usize::from(asset.0));
            sender.refresh_assets(Demand::Required);
            let issuer = sender.assets.records[index].issuer;
            sender.refusal = (issuer != account).then(|| format!("not_issuer: the issuer of the asset is {issuer}"));
        }
        sender.complete_actions(arguments.choose_batch_name(&rows, file.is_some(), output)?, &rows)
    }
}

impl AmountArguments {
    fn parse_price(&self, assets: &AssetList) -> anyhow::Result<(AssetId, Amount)> {
        assets.parse_price(Some(&self.issuer.asset), &self.amount)
    }

    fn change_supply(
        &self,
        build_action: fn(AssetId, Amount) -> GovernanceAction,
        output: Output,
    ) -> anyhow::Result<()> {
        self.issuer.execute_action(output, |assets, asset| Ok(build_action(asset, self.parse_price(assets)?.1)))
    }
}

fn take_deposit(
    DepositArguments { to, lane, reference, former_journals, amount: arguments }: DepositArguments,
    output: Output,
) -> anyhow::Result<()> {
    // A script's unset variable would make every later deposit look like a rerun of the first.
    ensure!(!reference.as_slice().trim_ascii().is_empty(), "--reference is empty, and must identify the deposit");
    let mut sender = arguments.issuer.sender.load_sender(output)?;
    let (asset, amount) = sender.parse_input(|_, assets| arguments.parse_price(assets))?;
    let name = BatchName::Deposit(String::from_utf8_lossy(reference.as_slice()).into());
    let transfer = Transfer { recipient: to, lane, asset, amount, reference: Reference::Invoice(reference) };
    let payer_arguments = &arguments.issuer.sender.payer;
    if !payer_arguments.allow_repeat {
        let deposit = Deposit { issuer: sender.get_account()?, transfer: &transfer };
        match deposit.check_other_issuers(&payer_arguments.chain, &sender.genesis, output) {
            Ok(false) if !payer_arguments.accept_history_gap => sender.history_gap = Some(HISTORY_GAP_MESSAGE.into()),
            Ok(_) => {}
            Err(error) => sender.refusal = Some(format!("{error:#}")),
        }
        for path in &former_journals {
            if EarlierJournal::open(path)?.contains_batch(&name)? {
                let cause = format!("--former-journal {} has this deposit", path.display());
                sender.refusal = Some(format!("{cause}; pass --allow-repeat if it has not made it"));
            }
        }
    }
    sender.complete_actions(name, &build_deposit_rows(transfer))
}

fn redeem_payment(id: TransactionId, arguments: &SenderArguments, output: Output) -> anyhow::Result<()> {
    let (mut sender, chain) = (arguments.load_sender(output)?, &arguments.payer.chain);
    let (issuer, state) =
        (sender.get_account()?, chain.trust.load_state(&sender.genesis, &chain.gateways.create_pool()?)?);
    let result = create_runtime()?.block_on(state.create_client().fetch_receipt(&id));
    let (proven, _) = match result {
        // Without an answer, an earlier redemption can be in flight.
        Err(ClientError::Unavailable(failures))
            if !failures.iter().any(|it| matches!(it.1, GatewayError::Refused(_))) =>
        {
            let error = ClientError::Unavailable(failures).into();
            bail!(OutcomeError::from_pay_error(error, RunEffect::Retry, |error| state.explain_error(error)))
        }
        result => {
            result.map_err(|error| state.explain_error(error)).with_context(|| format!("payment {id} is not proven"))?
        }
    };
    let (payment, _) =
        proven.get_receipts()[0].get_payment().with_context(|| format!("{id} is not a successful payment"))?;
    ensure!(payment.recipient == issuer, "payment {id} went to {}, not to this issuer", payment.recipient);
    let burn = build_request(payment.asset, GovernanceAction::Burn(payment.asset, payment.amount))?;
    sender.complete_actions(BatchName::Refund { original_id: id, number: 1 }, &[burn.into()])
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    match arguments.command {
        Command::Deposit(arguments) => take_deposit(arguments, output),
        Command::Redeem { payment, sender } => redeem_payment(payment, &sender, output),
        Command::Mint(arguments) => arguments.change_supply(GovernanceAction::Mint, output),
        Command::Burn(arguments) => arguments.change_supply(GovernanceAction::Burn, output),
        Command::Freeze(holders) => {
            holders.execute_legs(output, |asset, holder| build_request(asset, GovernanceAction::Freeze(asset, holder)))
        }
        Command::Unfreeze(holders) => holders
            .execute_legs(output, |asset, holder| build_request(asset, GovernanceAction::Unfreeze(asset, holder))),
        Command::Restrict(issuer) => issuer.set_restriction(true, output),
        Command::Unrestrict(issuer) => issuer.set_restriction(false, output),
        Command::Admit(holders) => {
            holders.execute_legs(output, |asset, holder| Ok(Leg::SetAdmission { asset, holder, is_admitted: true }))
        }
        Command::Revoke(holders) => {
            holders.execute_legs(output, |asset, holder| Ok(Leg::SetAdmission { asset, holder, is_admitted: false }))
        }
        Command::SetFees { fees, issuer } => issuer.execute_action(output, |assets, asset| {
            Ok(GovernanceAction::SetFees(asset, fees.parse_fees(&assets.records[usize::from(asset.0)])?))
        }),
        Command::HandOver { to, issuer } => {
            issuer.execute_action(output, |_, asset| Ok(GovernanceAction::SetIssuer(asset, to)))
        }
    }
}
