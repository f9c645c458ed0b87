//! Which errors of PostgreSQL a retry can resolve. The classes are those of appendix A of its manual.

use tokio_postgres::Error;

use crate::error_text::describe_error;
use crate::sink::interface::SinkError;

/// Converts `error`. If a statement `has_succeeded` with the same settings, a missing object means that it is being restored.
pub(super) fn convert_error(error: &Error, has_succeeded: bool) -> SinkError {
    let Some(database_error) = error.as_db_error() else { return SinkError::Unavailable(describe_error(error)) };
    let is_in_trigger = database_error.where_().is_some();
    select_variant(database_error.code().code(), has_succeeded, is_in_trigger)(describe_error(error))
}

fn select_variant(code: &str, has_succeeded: bool, is_in_trigger: bool) -> fn(String) -> SinkError {
    match (code.get(..2).unwrap_or_default(), code) {
        // The timeouts of a statement or a transaction, a lack of memory, and "program limit exceeded".
        (_, "57014" | "25P03" | "25P04" | "53200" | "54000") => SinkError::Timeout,
        // "data corrupted" and "index corrupted".
        (_, "XX001" | "XX002") => SinkError::Unusable,
        // "connection exception", "transaction rollback", "insufficient resources", "object not in prerequisite state",
        // "operator intervention", "system error", "snapshot failure", "configuration file error", and "internal error",
        // which a concurrent change of the catalog causes.
        ("08" | "40" | "53" | "55" | "57" | "58" | "72" | "F0" | "XX", _) => SinkError::Unavailable,
        // A primary that a failover has demoted is read-only.
        (_, "25006") => SinkError::Unavailable,
        // The role, the database, the schema or a privilege is missing.
        (_, "28000" | "3D000" | "3F000" | "42501") if has_succeeded => SinkError::Unavailable,
        // One of the sink's own tables is missing, or its primary key.
        (_, "42P01" | "42P10") if has_succeeded && !is_in_trigger => SinkError::Unavailable,
        // The other classes are those of a wrong password, invalid SQL or data, a violated constraint, and a failed routine.
        _ => SinkError::Unusable,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_errors_that_need_the_operator_end_a_bridge() {
        let (timeout, unavailable, unusable) = ("has timed out", "is unavailable", "cannot be used");
        for (code, has_succeeded, is_in_trigger, expected_text) in [
            ("25P04", true, false, timeout),
            ("3D000", true, false, unavailable),
            ("3D000", false, false, unusable),
            ("42501", true, true, unavailable),
            ("42501", false, false, unusable),
            ("42P01", true, false, unavailable),
            ("42P01", true, true, unusable),
            ("42P10", true, false, unavailable),
            ("28P01", true, false, unusable),
            ("P0001", true, true, unusable),
        ] {
            let message = select_variant(code, has_succeeded, is_in_trigger)(code.into()).to_string();
            assert!(message.contains(expected_text), "{message}");
        }
    }
}
