//! The output of `tilbury transfer`.

use std::path::Path;

use anyhow::{Context, bail, ensure};
use serde_json::json;
use tilbury_api::{AmountView, ReferenceView};
use tilbury_payer::{Fate, Payer, RowResult};
use tilbury_payment_file::PaymentRow;
use tilbury_types::{AssetRecord, ResultCode, Transfer};

use crate::commands::sender_arguments::mark_reported;
use crate::output::Output;

/// Prints the `result` of a single payment.
pub(super) fn print_result(result: RowResult, output: Output) -> anyhow::Result<()> {
    let id = result.id.context("not sent: an earlier transfer of the batch has no proven fate yet")?;
    let line = json!({
        "status": result.get_status(),
        "id": id,
        "height": result.fate.map(Fate::get_height),
        "result": result.fate.and_then(Fate::get_code).map(|code| code.to_string()),
        "is_from_earlier_run": result.is_from_earlier_run,
    });
    let at_height = result.fate.map(|fate| format!(", verified final at height {}", fate.get_height()));
    let origin = if result.is_from_earlier_run { " (sent by an earlier run)" } else { "" };
    output.print_result(
        &line,
        format_args!("{}: transfer {id}{}{origin}", result.get_status(), at_height.unwrap_or_default()),
    )
}

/// Fails unless the single payment with `result` is paid.
pub(super) fn check_result(result: RowResult) -> anyhow::Result<()> {
    let id = result.id.context("not sent")?;
    match result.fate {
        Some(fate) if fate.is_paid() => Ok(()),
        Some(Fate::Executed { code: ResultCode::SALT_USED, .. }) => {
            bail!("transfer {id} failed with salt_used, so another transaction has made the payment or excludes it")
        }
        Some(Fate::Executed { code, .. }) => bail!("transfer {id} failed with {code}, and is not paid"),
        Some(Fate::NeverExecuted { .. }) => bail!("transfer {id} expired without executing, and is not paid"),
        None => bail!("transfer {id} has no proven fate, and may be paid; check it with `tilbury light fetch-proof`"),
    }
}

/// Prints those of `rows` that a run would pay, and counts the others, which have been sent.
pub(super) fn print_dry_run(
    assets: &[AssetRecord],
    rows: &[PaymentRow],
    results: &[RowResult],
    output: Output,
) -> anyhow::Result<()> {
    let (mut paid_earlier_count, mut unknown_count) = (0, 0);
    for (row, result) in rows.iter().zip(results) {
        match result.get_status() {
            "paid" => paid_earlier_count += 1,
            "unknown" => unknown_count += 1,
            _ => print_payment(assets, &row.transfer, output)?,
        }
    }
    if paid_earlier_count + unknown_count == 0 {
        return Ok(());
    }
    let row_count = rows.len();
    output.print_result(
        &json!({ "row_count": row_count, "paid_earlier_count": paid_earlier_count, "unknown_count": unknown_count }),
        format_args!(
            "{paid_earlier_count} of {row_count} rows are already paid, and {unknown_count} were sent and have no proven \
             fate yet; those are not listed"
        ),
    )
}

fn print_payment(assets: &[AssetRecord], transfer: &Transfer, output: Output) -> anyhow::Result<()> {
    let Transfer { recipient, lane, asset, amount, reference } = transfer;
    let (AmountView { asset, value }, reference) =
        (AmountView::new(assets, *asset, *amount), ReferenceView::new(reference));
    let purpose =
        reference.as_ref().map(|view| format!(", {} {:?}", view.kind, view.text.as_ref().unwrap_or(&view.hex)));
    output.print_result(
        &json!({ "recipient": recipient, "lane": lane, "asset": asset, "amount": value, "reference": reference }),
        format_args!("{value} {asset} to {recipient}, lane {lane}{}", purpose.unwrap_or_default()),
    )
}

/// Prints the counts of the `results` of the file that `payer` has run, and fails unless every row is paid.
pub(in crate::commands) fn report_file(
    payer: Payer,
    results: &[RowResult],
    results_path: &Path,
    output: Output,
) -> anyhow::Result<()> {
    let count_rows = |status| results.iter().filter(|result| result.get_status() == status).count();
    let [paid_count, failed_count, never_executed_count, unknown_count, not_sent_count] =
        ["paid", "failed", "never_executed", "unknown", "not_sent"].map(count_rows);
    let paid_earlier_count =
        results.iter().filter(|row| row.is_from_earlier_run && row.fate.is_some_and(Fate::is_paid)).count();
    let (row_count, results_path) = (results.len(), results_path.display());
    let line = json!({
        "row_count": row_count, "paid_count": paid_count, "paid_earlier_count": paid_earlier_count,
        "failed_count": failed_count, "never_executed_count": never_executed_count, "unknown_count": unknown_count,
        "not_sent_count": not_sent_count, "results": results_path.to_string(),
    });
    let earlier_note = match paid_earlier_count {
        0 => String::new(),
        _ => format!(", {paid_earlier_count} of them by an earlier run (--batch with a new name pays them again)"),
    };
    output.print_result(
        &line,
        format_args!("{paid_count} of {row_count} rows are paid{earlier_note}; see {results_path}"),
    )?;
    mark_reported(payer)?;
    ensure!(
        paid_count == row_count,
        "{failed_count} rows failed, {never_executed_count} never executed, {unknown_count} have no proven \
         fate yet and {not_sent_count} were not sent; run the command again, which pays no row twice"
    );
    Ok(())
}
