//! Parsing of amounts as spreadsheets display them. An amount with two possible values is an error.

use tilbury_api::{AmountError, parse_amount};
use tilbury_types::{Amount, AssetRecord};

use super::currency::strip_currency;

/// Characters that can separate digit groups, but never the fraction.
const GROUP_ONLY_SEPARATORS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '’'];

/// The character between the integer part and the fraction of an amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DecimalSeparator {
    /// As in `1,234.50`.
    Point,
    /// As in `1.234,50`.
    Comma,
}

/// A cell is not an amount of its asset.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AmountCellError {
    /// The text is not a number with an optional code or symbol of its asset.
    #[error("is not a positive decimal amount of {0}")]
    Malformed(String),
    /// The text has different values with a decimal point and with a decimal comma.
    #[error("is ambiguous, because its separator can mark thousands or decimals; set --decimal-separator")]
    Ambiguous,
    /// As [`Self::Ambiguous`], for an amount that is not in a file.
    #[error(
        "is ambiguous, because its separator can mark thousands or decimals; write it without digit \
         groups and with at most {0} decimal places"
    )]
    AmbiguousArgument(u8),
    /// A separator follows the letters of a currency, as in `Ksh.500`.
    #[error(
        "has a separator that can end the currency's abbreviation or start a fraction; remove it, or write 0 before it"
    )]
    AbbreviationPoint,
    /// The text is in scientific notation, to which a spreadsheet rounds a long number.
    #[error("is in scientific notation, which can be rounded; format the column as a number with all its digits")]
    Scientific,
    /// The amount is not a whole number of base units.
    #[error("has more than the {1} decimal places of {0}")]
    TooPrecise(String, u8),
    /// The amount is zero or does not fit in 64 bits.
    #[error("is zero or exceeds the maximum amount")]
    OutOfRange,
}

/// The digits of a number, without separators.
#[derive(PartialEq)]
struct Digits<'a> {
    integer: String,
    fraction: &'a str,
}

/// Splits `number` on the assumption that its decimal separator is `separator`.
fn split_digits(number: &str, separator: DecimalSeparator) -> Option<Digits<'_>> {
    let (decimal_character, group_character) = match separator {
        DecimalSeparator::Point => ('.', ','),
        DecimalSeparator::Comma => (',', '.'),
    };
    let (integer, fraction) = number.split_once(decimal_character).unwrap_or((number, ""));
    let group_character = integer.chars().find(|c| GROUP_ONLY_SEPARATORS.contains(c)).unwrap_or(group_character);
    let groups: Vec<&str> = integer.split(group_character).collect();
    let is_grouping_valid = match groups.as_slice() {
        // Indian notation has inner groups of two digits.
        [first, inner @ .., last] => {
            (1..=3).contains(&first.len())
                && !first.starts_with('0')
                && [2, 3].iter().any(|length| inner.iter().all(|group| group.len() == *length))
                && last.len() == 3
        }
        _ => !(integer.is_empty() && fraction.is_empty()),
    };
    let integer = groups.concat();
    let has_only_digits = integer.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit());
    (is_grouping_valid && has_only_digits).then_some(Digits { integer, fraction })
}

/// Returns the decimal separator of `text` and its number of decimal places, if it is a number with only one of the two.
pub(super) fn detect_separator(text: &str, asset: &AssetRecord) -> Option<(DecimalSeparator, usize)> {
    let number = strip_currency(text, asset);
    match (split_digits(number, DecimalSeparator::Point), split_digits(number, DecimalSeparator::Comma)) {
        (Some(digits), None) => Some((DecimalSeparator::Point, digits.fraction.len())),
        (None, Some(digits)) => Some((DecimalSeparator::Comma, digits.fraction.len())),
        _ => None,
    }
}

/// Rounds `number`, which a workbook has stored, to the precision of `asset` if that changes it by at most a
/// ten-thousandth of a base unit. A subtraction leaves such errors: 4321.10 - 4233.33 is 87.7700000000004.
pub(super) fn remove_float_error(number: &str, asset: &AssetRecord) -> String {
    let decimals = usize::from(asset.decimals);
    let excess_digits = number.split_once('.').and_then(|(_, fraction)| fraction.get(decimals..decimals + 4));
    match (excess_digits, number.parse::<f64>()) {
        (Some("0000" | "9999"), Ok(value)) => format!("{value:.decimals$}"),
        _ => number.into(),
    }
}

/// Returns whether `text` is zero, in digits or as the dash of an accounting format.
pub(super) fn is_zero_amount(text: &str, asset: &AssetRecord) -> bool {
    let number = strip_currency(text, asset);
    number == "-" || (number.contains('0') && matches!(number.trim_matches('0'), "" | "." | ","))
}

/// Parses `text` as an amount of `asset`. Without a `separator`, both separators must give the same value.
pub(super) fn parse_amount_cell(
    text: &str,
    asset: &AssetRecord,
    separator: Option<DecimalSeparator>,
) -> Result<Amount, AmountCellError> {
    let number = strip_currency(text, asset);
    if number.starts_with(['.', ','])
        && text.strip_suffix(number).is_some_and(|it| it.trim_end().ends_with(char::is_alphabetic))
    {
        return Err(AmountCellError::AbbreviationPoint);
    }
    if number.contains(['e', 'E']) && number.replace(',', ".").parse::<f64>().is_ok() {
        return Err(AmountCellError::Scientific);
    }
    let [point_digits, comma_digits] = [DecimalSeparator::Point, DecimalSeparator::Comma]
        .map(|candidate| split_digits(number, candidate).filter(|_| separator.is_none_or(|known| known == candidate)));
    let Digits { integer, fraction } = match (point_digits, comma_digits) {
        // An asset without decimals is not displayed with three, but a point is also what programs write.
        (Some(grouped), Some(_)) if asset.decimals == 0 && number.contains(',') => grouped,
        (Some(first), Some(second)) if first != second => return Err(AmountCellError::Ambiguous),
        (first, second) => first.or(second).ok_or_else(|| AmountCellError::Malformed(asset.code.clone()))?,
    };
    match parse_amount(&format!("{integer}.{fraction}"), asset.decimals) {
        Ok(amount) if amount.0 > 0 => Ok(amount),
        Err(AmountError::TooPrecise { .. }) => Err(AmountCellError::TooPrecise(asset.code.clone(), asset.decimals)),
        _ => Err(AmountCellError::OutOfRange),
    }
}

/// Parses `text`, which a user typed as one amount of `asset`. It has the notations of a payment file. A point before
/// three digits is a decimal point only if `asset` has that many decimal places.
///
/// # Errors
/// Returns [`AmountCellError`] if `text` is not a positive amount with one possible value.
pub fn parse_typed_amount(text: &str, asset: &AssetRecord) -> Result<Amount, AmountCellError> {
    let separator = (asset.decimals >= 3 && !text.contains(',')).then_some(DecimalSeparator::Point);
    parse_amount_cell(text, asset, separator).map_err(|error| match error {
        AmountCellError::Ambiguous => AmountCellError::AmbiguousArgument(asset.decimals),
        error => error,
    })
}

#[cfg(test)]
mod tests {
    use tilbury_types::Address;

    use super::*;

    fn parse_dollars(text: &str, separator: Option<DecimalSeparator>) -> Result<u64, AmountCellError> {
        let asset = AssetRecord {
            code: "USD".into(),
            decimals: 2,
            supply: Amount(0),
            fee: Amount(0),
            issuer: Address([0; 32]),
        };
        parse_amount_cell(text, &asset, separator).map(|amount| amount.0)
    }

    #[test]
    fn accepts_unambiguous_notations() {
        let spellings = ["1234.5", "1234,50", "1,234.50", "1.234,50", "1 234,50", "1'234.50", "1234.5000"];
        for text in spellings.into_iter().chain(["$1,234.50", "1234.50 USD", "USD 1234.50", "01234.50"]) {
            assert_eq!(parse_dollars(text, None), Ok(123_450), "{text}");
        }
        assert_eq!(parse_dollars("1,23,456.00", None), Ok(12_345_600));
        assert_eq!(parse_dollars("1.234.567", None), Ok(123_456_700));
        assert_eq!(parse_dollars(".5", None), Ok(50));
        assert_eq!(parse_dollars("0.500", None), Ok(50));
        assert_eq!(parse_dollars("184467440737095516.15", None), Ok(u64::MAX));
    }

    #[test]
    fn ambiguous_amount_needs_a_separator() {
        assert_eq!(parse_dollars("1,200", None), Err(AmountCellError::Ambiguous));
        assert_eq!(parse_dollars("1.200", None), Err(AmountCellError::Ambiguous));
        assert_eq!(parse_dollars("1,200", Some(DecimalSeparator::Point)), Ok(120_000));
        assert_eq!(parse_dollars("1,200", Some(DecimalSeparator::Comma)), Ok(120));
    }

    #[test]
    fn rejects_amounts_that_would_need_a_guess() {
        for text in ["", ".", "-5", "(5)", "5-", "+5", "€5", "5 EUR", "1,2,3", "12 34", "1.2.3", "5%", "５"] {
            assert_eq!(parse_dollars(text, None), Err(AmountCellError::Malformed("USD".into())), "{text}");
        }
        assert_eq!(parse_dollars("1.23457E+11", None), Err(AmountCellError::Scientific));
        assert_eq!(parse_dollars("0.125", None), Err(AmountCellError::TooPrecise("USD".into(), 2)));
        assert_eq!(parse_dollars("0.00", None), Err(AmountCellError::OutOfRange));
        assert_eq!(parse_dollars("184467440737095516.16", None), Err(AmountCellError::OutOfRange));
    }
}
