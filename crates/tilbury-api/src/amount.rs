//! Exact decimal text form of amounts.

use tilbury_types::Amount;

/// Text is not an amount of an asset.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AmountError {
    /// The text is not ASCII digits with at most one decimal point.
    #[error("amount {0:?} must be digits with an optional decimal point, such as 1250.75")]
    Malformed(String),
    /// The value is not a whole number of base units.
    #[error("amount {text:?} has more than the asset's {decimals} decimal places")]
    TooPrecise {
        /// The parsed text.
        text: String,
        /// The asset's precision.
        decimals: u8,
    },
    /// The number of base units does not fit in 64 bits.
    #[error("amount {text:?} exceeds the maximum of {maximum}")]
    TooLarge {
        /// The parsed text.
        text: String,
        /// The largest amount of the asset.
        maximum: String,
    },
}

/// Returns `amount` with exactly `decimals` decimal places.
pub fn format_amount(amount: Amount, decimals: u8) -> String {
    let decimals = usize::from(decimals);
    let mut text = format!("{:0width$}", amount.0, width = decimals + 1);
    if decimals > 0 {
        text.insert(text.len() - decimals, '.');
    }
    text
}

/// Parses `text` as an amount of an asset with `decimals` decimal places. It never rounds.
///
/// # Errors
/// Returns [`AmountError`] for a sign, exponent, space or digit grouping, for a non-zero digit beyond `decimals`, and
/// on overflow.
pub fn parse_amount(text: &str, decimals: u8) -> Result<Amount, AmountError> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let has_digits = !(whole.is_empty() && fraction.is_empty());
    if !(has_digits && whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit())) {
        return Err(AmountError::Malformed(text.to_owned()));
    }
    let (fraction, width) = (fraction.trim_end_matches('0'), usize::from(decimals));
    if fraction.len() > width {
        return Err(AmountError::TooPrecise { text: text.to_owned(), decimals });
    }
    (format!("0{whole}{fraction:0<width$}").parse()).map_err(|_| AmountError::TooLarge {
        text: text.to_owned(),
        maximum: format_amount(Amount(u64::MAX), decimals),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn formats_with_the_precision_of_the_asset() {
        for (units, decimals, expected) in [
            (0, 2, "0.00"),
            (5, 2, "0.05"),
            (125_075, 2, "1250.75"),
            (7, 0, "7"),
            (u64::MAX, 18, "18.446744073709551615"),
        ] {
            assert_eq!(format_amount(Amount(units), decimals), expected);
            assert_eq!(parse_amount(expected, decimals), Ok(Amount(units)));
        }
    }

    #[test]
    fn parses_equivalent_spellings() {
        for text in ["0.5", ".5", "00.50", "0.5000"] {
            assert_eq!(parse_amount(text, 2), Ok(Amount(50)), "{text}");
        }
        assert_eq!(parse_amount("12.", 2), Ok(Amount(1200)));
        assert_eq!(parse_amount(".0", 0), Ok(Amount(0)));
    }

    #[test]
    fn rejects_text_that_is_not_exact() {
        for text in ["", ".", "-1", "+1", "1e3", "1,000", "1.2.3", " 1", "１"] {
            assert_eq!(parse_amount(text, 2), Err(AmountError::Malformed(text.to_owned())));
        }
        assert_eq!(parse_amount("0.001", 2), Err(AmountError::TooPrecise { text: "0.001".to_owned(), decimals: 2 }));
        let (text, maximum) = ("184467440737095516.16".to_owned(), "184467440737095516.15".to_owned());
        assert_eq!(parse_amount(&text, 2), Err(AmountError::TooLarge { text, maximum }));
    }
}
