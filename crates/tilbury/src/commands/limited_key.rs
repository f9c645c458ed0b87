//! `tilbury account add-key` and `remove-key`, and the text with which `account show` lists limited keys.

use anyhow::{Context, bail, ensure};
use tilbury_api::{LimitView, LimitedKeyView};
use tilbury_client::get_unix_time_ms;
use tilbury_types::{Address, AssetLimit, KeyLimits, Leg, LimitedKeyChange};

use super::assets::AssetList;
use super::authority::RequestArguments;
use super::time_arguments::{format_time, parse_time_ms};
use crate::output::Output;

#[derive(clap::Args)]
pub(super) struct AddArguments {
    /// The address of the limited key, which `tilbury key generate --kind account` prints.
    #[arg(value_name = "ADDRESS")]
    limited_key: Address,
    /// An asset, the highest cost of one payment, and the highest sum in any 24 hours, such as USD:500:10000. Both count fees.
    /// Repeat it for each asset that the key may use.
    #[arg(long = "limit", value_name = "CODE:PAYMENT:DAY", required = true)]
    limits: Vec<String>,
    /// The key's expiry: 2027-04-01 in the local time zone, or 2027-04-01T00:00Z.
    #[arg(long = "until", value_name = "TIME", value_parser = parse_time_ms)]
    until_ms: u64,
    #[command(flatten)]
    request: RequestArguments,
}

#[derive(clap::Args)]
pub(super) struct RemoveArguments {
    /// The address of the limited key.
    #[arg(value_name = "ADDRESS")]
    limited_key: Address,
    #[command(flatten)]
    request: RequestArguments,
}

fn parse_limit(assets: &AssetList, text: &str) -> anyhow::Result<AssetLimit> {
    let [code, max_payment, daily_limit] = Vec::from_iter(text.split(':').map(str::trim))[..] else {
        bail!("--limit is {text:?}, expected an asset and two amounts, such as USD:500:10000");
    };
    let asset = assets.require_asset(Some(code))?;
    let max_payment = assets.parse_amount("--limit", asset, max_payment)?;
    let daily_limit = assets.parse_amount("--limit", asset, daily_limit)?;
    // Swapped amounts would let one payment take what was meant for a day.
    ensure!(max_payment <= daily_limit, "--limit {text:?} has a maximum per payment above its limit per day");
    Ok(AssetLimit { asset, max_payment, daily_limit })
}

fn build_leg(
    request: &RequestArguments,
    assets: &AssetList,
    key: Address,
    limits: Option<KeyLimits>,
) -> anyhow::Result<Leg> {
    let change = LimitedKeyChange { fee_asset: request.select_fee_asset(assets)?, key, limits };
    change.check_structure()?;
    Ok(Leg::SetLimitedKey(Box::new(change)))
}

pub(super) fn add_key(arguments: &AddArguments, output: Output) -> anyhow::Result<()> {
    let AddArguments { limited_key, limits, until_ms, request } = arguments;
    let expiry_s = u32::try_from(until_ms / 1000).context("--until is after the year 2105")?;
    let build_action = |_: &_, assets: &AssetList, _| {
        let mut limits: Vec<_> = limits.iter().map(|text| parse_limit(assets, text)).collect::<Result<_, _>>()?;
        limits.sort_by_key(|limit| limit.asset);
        build_leg(request, assets, *limited_key, Some(KeyLimits { expiry_s, assets: limits }))
    };
    request.sender.execute_checked_action(output, build_action, |_, account| {
        ensure!(*limited_key != account, "a limited key must differ from the account's own; generate another key");
        ensure!(*until_ms > get_unix_time_ms(), "--until is {}, which has passed", format_time(*until_ms));
        Ok(())
    })
}

pub(super) fn remove_key(
    RemoveArguments { limited_key, request }: &RemoveArguments,
    output: Output,
) -> anyhow::Result<()> {
    request.sender.execute_action(output, |_, assets, _| build_leg(request, assets, *limited_key, None))
}

/// Returns the lines of `account show` for `key`, each after a line break.
pub(super) fn describe_key(LimitedKeyView { key, expiry_s, limits }: &LimitedKeyView) -> String {
    let mut text = format!("\nlimited key {key}, until {}", format_time(u64::from(*expiry_s) * 1000));
    for limit in limits {
        let LimitView { asset, max_payment, daily_limit, remaining } = limit;
        let line = format!("{asset}: {max_payment} per payment, {daily_limit} per day, {remaining} left");
        text += &format!("\n  {}", line.escape_debug());
    }
    text
}
