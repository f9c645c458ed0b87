//! The conversion of typed text to the bytes of a reference.

use tilbury_types::{ShortBytes, ShortBytesError};

/// Text cannot be an invoice identifier or a partner address.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReferenceTextError {
    /// The text has a replacement character, which decoding puts in place of invalid bytes.
    #[error("is not UTF-8; save the file as CSV UTF-8")]
    Encoding,
    /// The text has a control character.
    #[error("contains a line break or another control character")]
    ControlCharacter,
    /// The text does not fit in a reference.
    #[error("is too long: {0}")]
    TooLong(ShortBytesError),
}

/// Returns `text` as UTF-8 in Normalization Form C, so that a payer and a terminal that see the same text have the same
/// bytes, whichever system composed its accents.
///
/// # Errors
/// Returns [`ReferenceTextError`] if `text` is damaged, has a control character or is too long.
pub fn parse_reference_text(text: &str) -> Result<ShortBytes, ReferenceTextError> {
    if text.contains(char::REPLACEMENT_CHARACTER) {
        return Err(ReferenceTextError::Encoding);
    }
    if text.contains(char::is_control) {
        return Err(ReferenceTextError::ControlCharacter);
    }
    #[cfg(feature = "normalization")]
    let text = String::from_iter(unicode_normalization::UnicodeNormalization::nfc(text));
    ShortBytes::new(text.as_bytes()).map_err(ReferenceTextError::TooLong)
}
