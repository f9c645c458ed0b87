//! Amounts as the schemas define them: at most 18 digits, of which 5 can follow the point, and a currency of 3 letters.

use tilbury_api::{AmountView, parse_amount};

use crate::element::Element;
use crate::error::Result;

const MAX_DIGIT_COUNT: usize = 18;
const MAX_FRACTION_DIGIT_COUNT: u8 = 5;

/// An amount cannot be written without rounding it, or its asset's code is no currency.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("ISO 20022 cannot express {} {}: it allows 18 digits, 5 decimal places, and currencies of 3 letters", .0.value, .0.asset)]
pub struct UnrepresentableAmount(pub AmountView);

fn is_currency(code: &str) -> bool {
    code.len() == 3 && code.bytes().all(|byte| byte.is_ascii_uppercase())
}

/// Returns the value of `amount` in a form that the schemas accept.
pub(crate) fn format_value(amount: &AmountView) -> std::result::Result<&str, UnrepresentableAmount> {
    let mut value = amount.value.as_str();
    let count_fraction_digits = |value: &str| value.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    // An asset can have more decimal places than the amount uses.
    while count_fraction_digits(value) > MAX_FRACTION_DIGIT_COUNT.into() && value.ends_with('0') {
        value = &value[..value.len() - 1];
    }
    let is_valid = is_currency(&amount.asset)
        && count_fraction_digits(value) <= MAX_FRACTION_DIGIT_COUNT.into()
        && value.bytes().filter(u8::is_ascii_digit).count() <= MAX_DIGIT_COUNT;
    if is_valid { Ok(value) } else { Err(UnrepresentableAmount(amount.clone())) }
}

/// Returns the decimal number in `element` as its text, and in units of its fifth decimal place.
fn read_decimal(element: &Element) -> Result<(String, u64)> {
    let text: String = element.parse_text()?;
    // XML Schema allows this sign, but no comma and no grouping.
    let text = text.strip_prefix('+').unwrap_or(&text);
    let units = parse_amount(text, MAX_FRACTION_DIGIT_COUNT).map_err(|_| {
        element.describe_error("it must be a number below 10^14 with at most 5 decimal places, such as 1250.75")
    })?;
    Ok((text.into(), units.0))
}

/// Returns the amount in `element`, which is above zero.
pub(crate) fn read_amount(element: &Element) -> Result<AmountView> {
    let asset = element.currency.as_ref().map(|code| code.trim().to_ascii_uppercase()).filter(|code| is_currency(code));
    let asset = asset.ok_or_else(|| element.describe_error("its attribute Ccy must have 3 letters"))?;
    let (value, units) = read_decimal(element)?;
    element.check_condition(units > 0, "it must be above 0")?;
    Ok(AmountView { asset, value })
}

/// Checks that `total` is the sum of `amounts`. If it has a currency, that must be the one of each.
pub(crate) fn check_total(total: &Element, amounts: &[&Element]) -> Result<()> {
    let currency = total.currency.is_some().then(|| read_amount(total)).transpose()?.map(|it| it.asset);
    let mut sum = 0;
    for amount in amounts {
        sum += u128::from(read_decimal(amount)?.1);
        if let Some(currency) = &currency {
            total.check_condition(*currency == read_amount(amount)?.asset, "a transaction has another currency")?;
        }
    }
    total.check_condition(sum == read_decimal(total)?.1.into(), "it differs from the sum of the transactions")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn value_is_never_rounded() {
        for (asset, value, expected) in [
            ("USD", "12.50", Some("12.50")),
            ("USD", "0.000010000", Some("0.00001")),
            ("USD", "0.000001", None),
            ("JPY", "999999999999999999", Some("999999999999999999")),
            ("JPY", "1000000000000000000", None),
            ("USDC", "1.00", None),
        ] {
            let amount = AmountView { asset: asset.into(), value: value.into() };
            assert_eq!(format_value(&amount).ok(), expected, "{value} {asset}");
        }
    }
}
