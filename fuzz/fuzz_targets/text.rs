//! Input: the number of decimal places, then the text of an amount, an address, a hash, an access token or a read request.

#![no_main]

use tilbury_api::{AccessToken, ReadRequest, format_amount, parse_amount};
use tilbury_types::{Address, Hash};

/// Returns `text` with a decimal point and without leading and trailing zeros.
fn normalize_decimal(text: &str) -> String {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    format!("{whole}.{fraction}").trim_matches('0').to_owned()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&decimals, bytes)) = input.split_first() else { return };
    let Ok(text) = str::from_utf8(bytes) else { return };
    if let Ok(amount) = parse_amount(text, decimals) {
        assert_eq!(normalize_decimal(&format_amount(amount, decimals)), normalize_decimal(text));
    }
    if let Ok(address) = text.parse::<Address>() {
        assert_eq!(address.to_string(), text.to_ascii_lowercase());
    }
    if let Ok(token) = text.parse::<AccessToken>() {
        assert_eq!(token.to_string(), text);
    }
    if let Ok(request) = text.parse::<ReadRequest>() {
        assert_eq!(request.to_string(), text);
    }
    if let Ok(hash) = text.parse::<Hash>() {
        assert_eq!(hash.to_string(), text.to_ascii_lowercase());
    }
});
