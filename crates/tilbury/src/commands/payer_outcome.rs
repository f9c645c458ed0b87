//! The results, error codes and exit codes of the commands that send transactions.

use serde_json::json;
use tilbury_payer::{OrderError, PayError, RowOutcome, RowResult};
use tilbury_payment_file::PaymentFileError;

use super::payer_arguments::RunEffect;
use crate::output::Output;

/// The command has left nothing in flight. An earlier run can still have paid.
const REFUSED_EXIT_CODE: u8 = 1;
/// A row is proven not to be paid, and every other one has a result or was not sent.
const FAILED_EXIT_CODE: u8 = 3;
/// A row may be paid.
const UNKNOWN_EXIT_CODE: u8 = 4;

/// What a user does about an unknown result. Repeating a command without --batch would make a new order.
const RETRY_ADVICE: &str = "retry it under the same ID, which repeats nothing that was sent";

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
    pub(super) fn from_interruption(effect: RunEffect) -> Self {
        let exit_code = if effect == RunEffect::None { REFUSED_EXIT_CODE } else { UNKNOWN_EXIT_CODE };
        Self { code: Self::INTERRUPTED_CODE, exit_code, message: format!("interrupted; {RETRY_ADVICE}") }
    }

    /// Returns the refusal of a command that lacks an ID, with `message`.
    pub(super) fn from_missing_id(message: &str) -> Self {
        Self { code: "missing_id", exit_code: REFUSED_EXIT_CODE, message: message.into() }
    }

    pub(super) fn is_interruption(error: &anyhow::Error) -> bool {
        error.downcast_ref::<Self>().is_some_and(|error| error.code == Self::INTERRUPTED_CODE)
    }

    /// Converts `error`. `explain_error` supplies the message of a failed client.
    pub(super) fn from_pay_error(
        error: PayError,
        effect: RunEffect,
        explain_error: impl FnOnce(tilbury_client::ClientError) -> anyhow::Error,
    ) -> Self {
        let exit_code = match error {
            PayError::Failed(..) | PayError::Order(OrderError::Expired(_)) => FAILED_EXIT_CODE,
            // Only the chain knows whether an earlier run has a transaction in flight.
            PayError::Client(ref cause) if effect == RunEffect::Retry && !cause.is_forbidden() => UNKNOWN_EXIT_CODE,
            _ if error.is_unresolved() => UNKNOWN_EXIT_CODE,
            _ => REFUSED_EXIT_CODE,
        };
        let code = error.get_code();
        let message = match error {
            PayError::Client(error) => match std::sync::Arc::try_unwrap(error) {
                Ok(error) => format!("{:#}", explain_error(error)),
                Err(error) => error.to_string(),
            },
            error => error.to_string(),
        };
        Self { code, exit_code, message }
    }

    /// Returns the error of a run with `results`, of which one is not paid.
    pub(super) fn from_results(results: &[RowResult], message: String) -> Self {
        let has_status = |status: &&str| results.iter().any(|result| result.get_status() == *status);
        // A row stays unsent only while another transaction has no proven outcome.
        let code = ["unknown", "failed", "expired"].into_iter().find(has_status).unwrap_or("unknown");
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

/// Gives the `result` of writing a run's results the exit code of an unknown one, because its reader lacks them.
pub(super) fn check_report(result: anyhow::Result<()>) -> anyhow::Result<()> {
    let message = format!("the result was not reported; {RETRY_ADVICE}");
    result.map_err(|error| error.context(OutcomeError { code: "unreported", exit_code: UNKNOWN_EXIT_CODE, message }))
}

/// Fails unless the `kind` of transaction with `result` has succeeded.
pub(super) fn check_result(kind: &str, result: RowResult) -> anyhow::Result<()> {
    let message = match (result.id, result.outcome) {
        _ if result.is_paid() => return Ok(()),
        (Some(id), Some(RowOutcome::Executed { code, is_final, .. })) if kind == "transfer" => {
            let note =
                if is_final { "" } else { "; a retry sends it again, so cancel it before you pay in another way" };
            format!("{kind} {id} failed with {code}{note}")
        }
        (Some(id), Some(RowOutcome::Executed { height, code, .. })) => {
            format!("{kind} {id} failed at height {height}: {code}")
        }
        (_, Some(_)) => format!("the {kind} has expired without executing"),
        (Some(id), None) => format!("{kind} {id} has no proven outcome, and may have executed; {RETRY_ADVICE}"),
        (None, None) => format!("the {kind} has no proven outcome; {RETRY_ADVICE}"),
    };
    Err(OutcomeError::from_results(&[result], message).into())
}

/// Prints the `results` of actions, and fails unless all have succeeded.
pub(super) fn report_actions(results: &[RowResult], output: Output) -> anyhow::Result<()> {
    let print_success = |result: &RowResult| {
        let Some((id, outcome)) = result.id.zip(result.outcome).filter(|_| result.is_paid()) else { return Ok(()) };
        let height = outcome.get_height();
        let origin = if result.is_from_earlier_run { " (sent by an earlier run)" } else { "" };
        output.print_result(
            &json!({ "id": id, "height": height, "is_from_earlier_run": result.is_from_earlier_run }),
            format_args!("Final at height {height}: {id}{origin}"),
        )
    };
    let print_count = || {
        let final_count = results.iter().filter(|it| it.is_paid()).count();
        let row_count = results.len();
        let fields = json!({ "row_count": row_count, "final_count": final_count });
        output.print_result(&fields, format_args!("{final_count} of {row_count} rows are final"))
    };
    // A deposit has two rows.
    check_report(if results.len() > 2 { print_count() } else { results.iter().try_for_each(print_success) })?;
    // Of an atomic transaction, the leg that has failed says more than those that were aborted.
    let is_aborted =
        |result: &&RowResult| result.outcome.and_then(RowOutcome::get_code) == Some(tilbury_types::ResultCode::ABORTED);
    let (aborted_results, other_results): (Vec<_>, Vec<_>) = results.iter().partition(is_aborted);
    other_results.into_iter().chain(aborted_results).try_for_each(|result| check_result("transaction", result))
}
