//! The output of `tilbury transfer`.

use std::path::Path;

use anyhow::{Context, ensure};
use serde_json::json;
use tilbury_api::{AmountView, ReferenceView};
use tilbury_client::write_file_atomically;
use tilbury_payer::{BatchReport, RowOutcome, RowResult, format_results};
use tilbury_payment_file::PaymentRow;
use tilbury_types::{AssetRecord, Reference, Transfer};

use crate::commands::payer_outcome::{OutcomeError, check_report};
use crate::output::Output;

/// Prints the `result` of a single payment.
pub(super) fn print_result(result: RowResult, output: Output) -> anyhow::Result<()> {
    if result == RowResult::NOT_SENT {
        return Ok(());
    }
    let line = json!({
        "status": result.get_status(),
        "id": result.id,
        "height": result.outcome.map(RowOutcome::get_height),
        "result": result.outcome.and_then(RowOutcome::get_code).map(|code| code.to_string()),
        "is_final": result.outcome.is_some_and(RowOutcome::is_final),
        "is_from_earlier_run": result.is_from_earlier_run,
    });
    let id_text = result.id.map(|id| format!(" {id}")).unwrap_or_default();
    let at_height =
        result.outcome.map(|it| format!(", verified final at height {}", it.get_height())).unwrap_or_default();
    let origin = if result.is_from_earlier_run { " (sent by an earlier run)" } else { "" };
    output.print_result(&line, format_args!("{}: transfer{id_text}{at_height}{origin}", result.get_status()))
}

/// Prints those of `rows` that a run would pay, and counts those that are paid.
pub(super) fn print_dry_run(
    assets: &[AssetRecord],
    rows: &[PaymentRow],
    results: &[RowResult],
    output: Output,
) -> anyhow::Result<()> {
    let mut paid_earlier_count = 0;
    for (row, result) in rows.iter().zip(results) {
        if result.is_paid() {
            paid_earlier_count += 1;
        } else if result.outcome.is_some_and(RowOutcome::is_final) {
            output.print_warning(format_args!("line {} has {}", row.line_number, result.get_status()));
        } else {
            print_payment(assets, &row.transfer, output)?;
        }
    }
    if paid_earlier_count == 0 {
        return Ok(());
    }
    let row_count = rows.len();
    output.print_result(
        &json!({ "row_count": row_count, "paid_earlier_count": paid_earlier_count, "unknown_count": 0 }),
        format_args!("{paid_earlier_count} of {row_count} rows are already paid; those are not listed"),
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

/// Writes the results of `rows` to `path` if the run with `report` has ended with an error, and some rows are paid.
pub(in crate::commands) fn write_partial_results(
    report: &BatchReport,
    assets: &[AssetRecord],
    rows: &[PaymentRow],
    path: &Path,
    output: Output,
) {
    let results = &report.results;
    let paid_count = results.iter().filter(|result| result.is_paid()).count();
    // A refused edit of a paid file must not replace that file's results.
    let is_edit = report.error.as_ref().is_some_and(|error| error.get_code() == "conflict");
    let has_sent = results.iter().any(|result| result.id.is_some() && !result.is_from_earlier_run);
    if report.error.is_none() || paid_count == 0 || (is_edit && !has_sent) {
        return;
    }
    let written = write_file_atomically(path, &format_results(assets, rows, results));
    let note = written.map_or_else(|error| error.to_string(), |()| format!("see {}", path.display()));
    output.print_warning(format_args!("{paid_count} of {} rows are paid; {note}", rows.len()));
}

/// Writes the `results` of `rows`, prints their counts, and fails unless every row is paid.
pub(in crate::commands) fn report_file(
    assets: &[AssetRecord],
    rows: &[PaymentRow],
    results: &[RowResult],
    path: &Path,
    output: Output,
) -> anyhow::Result<()> {
    let count_rows = |status| results.iter().filter(|result| result.get_status() == status).count();
    let [paid_count, failed_count, expired_count, unknown_count, not_sent_count] =
        ["paid", "failed", "expired", "unknown", "not_sent"].map(count_rows);
    let paid_earlier_count = results.iter().filter(|row| row.is_from_earlier_run && row.is_paid()).count();
    let (row_count, results_path) = (results.len(), path.display());
    let line = json!({
        "row_count": row_count, "paid_count": paid_count, "paid_earlier_count": paid_earlier_count,
        "failed_count": failed_count, "expired_count": expired_count, "unknown_count": unknown_count,
        "not_sent_count": not_sent_count, "results": results_path.to_string(),
    });
    let earlier_note = match paid_earlier_count {
        0 => String::new(),
        _ if rows.iter().any(|row| matches!(row.transfer.reference, Reference::Refund(_))) => {
            format!(", {paid_earlier_count} of them by an earlier run (a further refund needs --refund-number)")
        }
        _ => format!(", {paid_earlier_count} of them by an earlier run (--batch with a new name pays them again)"),
    };
    check_report(
        write_file_atomically(path, &format_results(assets, rows, results)).context("cannot write the results"),
    )?;
    let text = format_args!("{paid_count} of {row_count} rows are paid{earlier_note}; see {results_path}");
    check_report(output.print_result(&line, text))?;
    let message = format!(
        "{failed_count} rows failed, {expired_count} expired, {unknown_count} have no proven outcome yet and \
         {not_sent_count} were not sent; a retry under the same ID pays no row twice"
    );
    ensure!(paid_count == row_count, OutcomeError::from_results(results, message));
    Ok(())
}
