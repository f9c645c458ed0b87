//! `tilbury payments`

use std::path::{Path, PathBuf};

use serde_json::json;
use tilbury_api::AmountView;
use tilbury_consumer::{
    AssetTotals, Bridge, PaymentFilter, PaymentHandler, Terminal, Total, Webhook, prune_payment_records,
    read_abandoned_records, read_consumer_role, read_gaps, read_pruned_ranges, read_skipped_ranges,
};
use tilbury_types::{AssetId, AssetRecord};

use super::client_arguments::{GenesisArguments, RefundGatewayArguments, check_chain, create_runtime};
use super::record_view::{RecordView, print_gap};
use super::suspension::{allow_suspension, defer_suspension};
use super::time_arguments::{PeriodArguments, parse_time_ms};
use crate::output::Output;

/// List what a terminal or the bridge has released, recorded, paid or parked, after any gaps. It can be running.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tilbury payments --genesis genesis.json --state till.db
  tilbury payments --genesis genesis.json --state till.db --since 2027-01-31 --until 2027-02-01 --totals")]
pub(crate) struct Arguments {
    #[command(flatten)]
    genesis: GenesisArguments,
    /// The database of the terminal or the bridge.
    #[arg(long, value_name = "FILE")]
    state: PathBuf,
    /// The first sequence number to list.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u64).range(..1 << 62))]
    from_sequence: u64,
    #[command(flatten)]
    period: PeriodArguments,
    /// Print the totals of the selected payments in each asset instead. It asks the database's gateways for their refunds.
    #[arg(long)]
    totals: bool,
    #[command(flatten)]
    gateways: RefundGatewayArguments,
    /// List the balances of the bridge's partner ledger instead.
    #[arg(long, conflicts_with_all = ["from_sequence", "since", "until", "totals"])]
    partner_balances: bool,
    /// Delete the records of blocks before this time instead, except unresolved parked payments and those that the webhook
    /// has yet to deliver. Nothing is processed again.
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    #[arg(conflicts_with_all = ["from_sequence", "since", "until", "totals", "partner_balances"])]
    prune_before: Option<u64>,
    /// Delete the webhook's position instead, while the consumer is stopped. Pruning then waits for no delivery, and the next
    /// --webhook starts with the oldest stored payment.
    #[arg(long, conflicts_with_all = ["from_sequence", "since", "until", "totals", "partner_balances", "prune_before"])]
    reset_webhook: bool,
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    defer_suspension();
    let (genesis, assets) = arguments.genesis.read_chain()?;
    check_chain(&arguments.state, &genesis)?;
    let assets = assets.records;
    if arguments.reset_webhook {
        Webhook::reset_position(&arguments.state)?;
        output.print_result(&json!({ "event": "webhook_reset" }), "the webhook's position is deleted")
    } else if arguments.partner_balances {
        print_balances(&arguments.state, &assets, output)
    } else if read_consumer_role(&arguments.state)? == Bridge::ROLE {
        print_records::<Bridge>(&arguments, &assets, output)
    } else {
        print_records::<Terminal>(&arguments, &assets, output)
    }
}

fn print_records<H: PaymentHandler>(
    arguments: &Arguments,
    assets: &[AssetRecord],
    output: Output,
) -> anyhow::Result<()> {
    let path = &arguments.state;
    if let Some(before_ms) = arguments.prune_before {
        let count = prune_payment_records::<H>(path, before_ms)?;
        return output.print_result(&json!({ "pruned_count": count }), format_args!("{count} records are deleted"));
    }
    let filter =
        PaymentFilter { first_sequence: arguments.from_sequence, period_ms: arguments.period.get_period_ms()? };
    read_gaps(path)?.iter().try_for_each(|gap| print_gap(gap, output))?;
    // A period that has pruned payments is refused.
    let pruned_ranges = if filter.period_ms.is_none() { read_pruned_ranges(path)? } else { Vec::new() };
    for (event, ranges, fate) in [
        ("pruned", pruned_ranges, "processed"),
        ("skipped", read_skipped_ranges(path)?, "processed elsewhere or given up"),
    ] {
        for (first, last) in ranges.into_iter().map(|it| it.into_inner()).filter(|it| it.1 >= filter.first_sequence) {
            output.print_result(
                &json!({ "event": event, "first_sequence": first, "last_sequence": last }),
                format_args!("{event}: payments #{first} to #{last} were {fate}, and are not listed or counted"),
            )?;
        }
    }
    for record in read_abandoned_records(path)?.iter().filter(|record| filter.is_selected(&record.payment)) {
        let view = RecordView::new(H::ROLE, assets, record);
        output.print_result(
            &json!({ "event": "abandoned", "record": view }),
            format_args!("abandoned: only an abandoned fork has this payment, which is not counted: {view}"),
        )?;
    }
    if arguments.totals {
        let gateways = arguments.gateways.create_pool()?;
        let (all_totals, failure_cause) =
            create_runtime()?.block_on(filter.fetch_totals_from::<H>(path, gateways.as_ref()))?;
        return (all_totals.into_iter()).try_for_each(|(asset, totals)| {
            print_totals::<H>(assets, asset, totals, failure_cause.as_deref(), output)
        });
    }
    filter.visit_records::<H, _>(path, |record| {
        let view = RecordView::new(H::ROLE, assets, &record);
        // The output can wait for a pager.
        allow_suspension(|| output.print_result(&view, &view))
    })
}

/// `failure_cause` states why further refunds can exist.
fn print_totals<H: PaymentHandler>(
    assets: &[AssetRecord],
    asset: AssetId,
    totals: AssetTotals,
    failure_cause: Option<&str>,
    output: Output,
) -> anyhow::Result<()> {
    let code = AmountView::new(assets, asset, totals.parked.amount).asset;
    let (mut fields, mut parts) = (json!({ "event": "total", "asset": code }), Vec::new());
    let fulfilled_name = if H::ROLE == Terminal::ROLE { "released" } else { "paid" };
    for (name, Total { count, amount }) in
        [(fulfilled_name, totals.fulfilled), ("parked", totals.parked), ("refunded", totals.refunded)]
    {
        let value = AmountView::new(assets, asset, amount).value;
        let bound = if name == "refunded" && failure_cause.is_some() { " at least" } else { "" };
        parts.push(format!("{name}{bound} {value} in {count} payments"));
        (fields[format!("{name}_count")], fields[format!("{name}_amount")]) = (count.into(), value.into());
    }
    fields["refund_error"] = failure_cause.into();
    let remark = failure_cause.map(|cause| format!(" (further refunds can exist: {cause})")).unwrap_or_default();
    output.print_result(&fields, format_args!("{code}: {}{remark}", parts.join(", ")))
}

fn print_balances(path: &Path, assets: &[AssetRecord], output: Output) -> anyhow::Result<()> {
    Bridge::read_balances(path)?.into_iter().try_for_each(|balance| {
        let AmountView { asset, value } = AmountView::new(assets, balance.asset, balance.amount);
        let line = json!({ "partner_address": balance.partner_address, "asset": asset, "amount": value });
        allow_suspension(|| output.print_result(&line, format_args!("{}: {value} {asset}", balance.partner_address)))
    })
}
