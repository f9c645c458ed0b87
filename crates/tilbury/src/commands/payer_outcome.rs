//! The results, error codes and exit codes of the commands that send transactions.

use serde_json::json;
use tilbury_payer::{Fate, PayError, Payer, RowResult};
use tilbury_payment_file::PaymentFileError;

use crate::output::Output;

/// The command has left nothing in flight, and has not tried its unpaid rows.
const REFUSED_EXIT_CODE: u8 = 1;
/// A row is proven not to be paid, and every other one has a result or was not sent.
const FAILED_EXIT_CODE: u8 = 3;
/// A row may be paid.
const UNKNOWN_EXIT_CODE: u8 = 4;

/// An error with a stable `code`.
#[derive(Debug)]
pub(super) struct OutcomeError {
    code: &'static str,
    exit_code: u8,
    message: String,
}

impl std::fmt::Display for OutcomeError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl std::error::Error for OutcomeError {}

impl OutcomeError {
    const INTERRUPTED_CODE: &str = "interrupted";

    /// Returns the error of a run that SIGINT or SIGTERM has ended.
    pub(super) fn from_interruption(is_dry_run: bool) -> Self {
        let message = "interrupted; run the same command again, which repeats nothing that was sent".into();
        Self {
            code: Self::INTERRUPTED_CODE,
            exit_code: if is_dry_run { REFUSED_EXIT_CODE } else { UNKNOWN_EXIT_CODE },
            message,
        }
    }

    pub(super) fn is_interruption(error: &anyhow::Error) -> bool {
        error.downcast_ref::<Self>().is_some_and(|error| error.code == Self::INTERRUPTED_CODE)
    }

    /// Converts `error`. `explain_error` supplies the message of a failed client.
    pub(super) fn from_pay_error(
        error: PayError,
        explain_error: impl FnOnce(tilbury_client::ClientError) -> anyhow::Error,
    ) -> Self {
        let exit_code = match error {
            PayError::Failed(..) | PayError::NeverExecuted(_) => FAILED_EXIT_CODE,
            _ if error.is_unresolved() => UNKNOWN_EXIT_CODE,
            _ => REFUSED_EXIT_CODE,
        };
        let code = error.get_code();
        let message = match error {
            PayError::Client(error) => format!("{:#}", explain_error(error)),
            error => error.to_string(),
        };
        Self { code, exit_code, message }
    }

    /// Returns the error of a run with `results`, of which one is not paid.
    pub(super) fn from_results(results: &[RowResult], message: String) -> Self {
        let has_status = |status: &&str| results.iter().any(|result| result.get_status() == *status);
        // A row stays unsent only while another transaction has no proven fate, or has expired.
        let code = ["unknown", "failed", "never_executed"].into_iter().find(has_status).unwrap_or("unknown");
        Self { code, exit_code: if code == "unknown" { UNKNOWN_EXIT_CODE } else { FAILED_EXIT_CODE }, message }
    }
}

/// Returns the stable code and the exit code of `error`, if it has ended a payer.
pub(crate) fn classify_error(error: &anyhow::Error) -> Option<(&'static str, u8)> {
    let code = match (error.downcast_ref::<OutcomeError>(), error.downcast_ref()) {
        (Some(error), _) => return Some((error.code, error.exit_code)),
        (_, Some(PaymentFileError::MissingTotal { .. })) => "missing_total",
        (_, Some(PaymentFileError::TotalMismatch { .. })) => "total_mismatch",
        (_, Some(_)) => "invalid_file",
        (None, None) => error.downcast_ref::<PayError>()?.get_code(),
    };
    Some((code, REFUSED_EXIT_CODE))
}

/// Calls `write_results`, and then records that the run of `payer` is reported. Until then, a rerun continues that run.
pub(super) fn report_run(
    mut payer: Payer,
    write_results: impl FnOnce(&Payer) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let message = "the result was not reported; run the same command again, which repeats nothing that was sent".into();
    (write_results(&payer).and_then(|()| Ok(payer.mark_reported()?)))
        .map_err(|error| error.context(OutcomeError { code: "unreported", exit_code: UNKNOWN_EXIT_CODE, message }))
}

/// Fails unless the `kind` of transaction with `result` has succeeded.
pub(super) fn check_result(kind: &str, result: RowResult) -> anyhow::Result<()> {
    let message = match (result.id, result.fate) {
        (_, Some(fate)) if fate.is_paid() => return Ok(()),
        (None, _) => "not sent: an earlier transaction of the batch has no proven fate yet".into(),
        (Some(id), Some(Fate::Executed { code, .. })) if kind == "transfer" => {
            format!("{kind} {id} failed with {code}")
        }
        (Some(id), Some(Fate::Executed { height, code })) => format!("{kind} {id} failed at height {height}: {code}"),
        (Some(id), Some(Fate::NeverExecuted { .. })) => format!("{kind} {id} expired without executing"),
        (Some(id), None) => format!(
            "{kind} {id} has no proven fate, and may have executed; run the same command again, with a --gateway that \
             retains the sender's receipts of that time"
        ),
    };
    Err(OutcomeError::from_results(&[result], message).into())
}

/// Prints the `results` of the actions that `payer` has executed, and fails unless all have succeeded.
pub(super) fn report_actions(payer: Payer, results: &[RowResult], output: Output) -> anyhow::Result<()> {
    let print_success = |result: &RowResult| {
        let Some((id, fate)) = result.id.zip(result.fate.filter(|fate| fate.is_paid())) else { return Ok(()) };
        let (height, origin) =
            (fate.get_height(), if result.is_from_earlier_run { " (sent by an earlier run)" } else { "" });
        output.print_result(
            &json!({ "id": id, "height": height, "is_from_earlier_run": result.is_from_earlier_run }),
            format_args!("Final at height {height}: {id}{origin}"),
        )
    };
    let print_count = || {
        let (final_count, row_count) =
            (results.iter().filter(|it| it.fate.is_some_and(Fate::is_paid)).count(), results.len());
        let fields = json!({ "row_count": row_count, "final_count": final_count });
        output.print_result(&fields, format_args!("{final_count} of {row_count} rows are final"))
    };
    // A deposit has two rows.
    report_run(payer, |_| if results.len() > 2 { print_count() } else { results.iter().try_for_each(print_success) })?;
    // Of an atomic transaction, the leg that has failed says more than those that were aborted.
    let is_aborted =
        |result: &&RowResult| result.fate.and_then(Fate::get_code) == Some(tilbury_types::ResultCode::ABORTED);
    let (aborted_results, other_results): (Vec<_>, Vec<_>) = results.iter().partition(is_aborted);
    other_results.into_iter().chain(aborted_results).try_for_each(|result| check_result("transaction", result))
}
