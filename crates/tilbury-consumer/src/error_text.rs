//! The text of errors from other libraries.

/// Returns the message of `error`, followed by those of its sources.
pub(crate) fn describe_error(error: &dyn std::error::Error) -> String {
    let messages = std::iter::successors(Some(error), |error| error.source()).map(ToString::to_string);
    messages.collect::<Vec<_>>().join(": ")
}
