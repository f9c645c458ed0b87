//! The reasons for which a message is refused.

/// A message is refused as a whole.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MessageError {
    /// It exceeds a limit.
    #[error("the message has more than {limit} {unit}")]
    TooLarge {
        /// The limit.
        limit: usize,
        /// What the limit counts.
        unit: &'static str,
    },
    /// It is no well-formed XML, or has a document type declaration.
    #[error("line {line_number}: {cause}")]
    Malformed {
        /// The line at which the parser has stopped, from 1.
        line_number: usize,
        /// The cause.
        cause: String,
    },
    /// An element is missing, repeated or invalid.
    #[error("line {line_number}, {element_name}: {cause}")]
    Invalid {
        /// The line of the element, from 1.
        line_number: usize,
        /// The element's name.
        element_name: String,
        /// The cause.
        cause: String,
    },
}

pub(crate) type Result<T> = std::result::Result<T, MessageError>;
