//! The output of `tilbury transfer`.

use std::io::{IsTerminal, Write};
use std::path::Path;

use anyhow::{Context, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;
use tilbury_api::{AmountView, ReferenceView};
use tilbury_client::write_file_atomically;
use tilbury_payer::{Fate, Payer, Progress, RowResult, format_results};
use tilbury_payment_file::PaymentRow;
use tilbury_types::{AssetRecord, Reference, Transfer};

use crate::commands::payer_arguments::print_progress;
use crate::commands::payer_outcome::{OutcomeError, report_run};
use crate::output::Output;

/// Shows how many rows have a result: as a bar on a terminal, and otherwise as a line between two parts.
pub(in crate::commands) struct ProgressDisplay {
    bar: ProgressBar,
    output: Output,
    printed_count: usize,
}

impl ProgressDisplay {
    pub(in crate::commands) fn new(row_count: usize, output: Output) -> Self {
        let has_bar = row_count > 1 && !output.is_json && std::io::stderr().is_terminal();
        let style =
            ProgressStyle::with_template("{wide_bar} {pos}/{len} proven, {elapsed}").expect("the template is valid");
        let bar = if has_bar { ProgressBar::new(row_count as u64) } else { ProgressBar::hidden() };
        Self { bar: bar.with_style(style).with_finish(ProgressFinish::AndClear), output, printed_count: 0 }
    }

    pub(in crate::commands) fn show_progress(&mut self, progress: Progress) {
        let Progress::Proven { count, total_count } = progress else {
            return self.bar.suspend(|| print_progress(progress, self.output));
        };
        self.bar.set_position(count as u64);
        if self.bar.is_hidden() && count < total_count && count > std::mem::replace(&mut self.printed_count, count) {
            let line = match self.output.is_json {
                true => json!({ "progress": { "proven_count": count, "row_count": total_count } }).to_string(),
                false => format!("{count} of {total_count} rows are proven"),
            };
            let _ = writeln!(std::io::stderr(), "{line}");
        }
    }
}

/// Prints the `result` of a single payment.
pub(super) fn print_result(result: RowResult, output: Output) -> anyhow::Result<()> {
    let Some(id) = result.id else { return Ok(()) };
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

/// Prints those of `rows` that a run would pay, and counts the others, which have been sent.
pub(super) fn print_dry_run(
    assets: &[AssetRecord],
    rows: &[PaymentRow],
    results: &[RowResult],
    is_failure_final: bool,
    output: Output,
) -> anyhow::Result<()> {
    let (mut paid_earlier_count, mut unknown_count) = (0, 0);
    for (row, result) in rows.iter().zip(results) {
        match result.get_status() {
            "paid" => paid_earlier_count += 1,
            "unknown" => unknown_count += 1,
            "failed" if is_failure_final => output.print_warning(format_args!("line {} has failed", row.line_number)),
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

/// Writes the results of `rows` to `path` if the run of `payer` has ended with an error after some were paid.
pub(in crate::commands) fn write_partial_results(
    payer: &Payer,
    (assets, rows): (&[AssetRecord], &[PaymentRow]),
    path: &Path,
    output: Output,
) {
    let Some(results) = payer.get_partial_results() else { return };
    let paid_count = results.iter().filter(|result| result.fate.is_some_and(Fate::is_paid)).count();
    let written = write_file_atomically(path, &format_results(assets, rows, results));
    let note = written.map_or_else(|error| error.to_string(), |()| format!("see {}", path.display()));
    output.print_warning(format_args!("{paid_count} of {} rows are paid; {note}", rows.len()));
}

/// Writes the `results` of the `rows` that `payer` has run, prints their counts, and fails unless every row is paid.
pub(in crate::commands) fn report_file(
    payer: Payer,
    (assets, rows, results): (&[AssetRecord], &[PaymentRow], &[RowResult]),
    path: &Path,
    output: Output,
) -> anyhow::Result<()> {
    let count_rows = |status| results.iter().filter(|result| result.get_status() == status).count();
    let [paid_count, failed_count, never_executed_count, unknown_count, not_sent_count] =
        ["paid", "failed", "never_executed", "unknown", "not_sent"].map(count_rows);
    let paid_earlier_count =
        results.iter().filter(|row| row.is_from_earlier_run && row.fate.is_some_and(Fate::is_paid)).count();
    let (row_count, results_path) = (results.len(), path.display());
    let line = json!({
        "row_count": row_count, "paid_count": paid_count, "paid_earlier_count": paid_earlier_count,
        "failed_count": failed_count, "never_executed_count": never_executed_count, "unknown_count": unknown_count,
        "not_sent_count": not_sent_count, "results": results_path.to_string(),
    });
    let earlier_note = match paid_earlier_count {
        0 => String::new(),
        _ if rows.iter().any(|row| matches!(row.transfer.reference, Reference::Refund(_))) => {
            format!(", {paid_earlier_count} of them by an earlier run (a further refund needs --refund-number)")
        }
        _ => format!(", {paid_earlier_count} of them by an earlier run (--batch with a new name pays them again)"),
    };
    report_run(payer, |_| {
        write_file_atomically(path, &format_results(assets, rows, results)).context("cannot write the results")?;
        output.print_result(
            &line,
            format_args!("{paid_count} of {row_count} rows are paid{earlier_note}; see {results_path}"),
        )
    })?;
    let message = format!(
        "{failed_count} rows failed, {never_executed_count} never executed, {unknown_count} have no proven \
         fate yet and {not_sent_count} were not sent; run the command again, which pays no row twice"
    );
    ensure!(paid_count == row_count, OutcomeError::from_results(results, message));
    Ok(())
}
