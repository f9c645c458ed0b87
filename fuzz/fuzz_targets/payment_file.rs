//! Input: a payment file or a holder file.

#![no_main]

use tilbury_fuzz::CHAIN;
use tilbury_payment_file::{ReadOptions, read_holder_file, read_payment_file};
use tilbury_types::{AssetId, MAX_LANE_COUNT};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    assert!(read_holder_file(input, None).unwrap_or_default().is_sorted_by(|first, second| first.0 < second.0));
    let options = ReadOptions { default_asset: Some(AssetId(1)), decimal_separator: None };
    match read_payment_file(input, &CHAIN.genesis.assets, options) {
        Ok(file) => {
            assert!(file.rows.is_sorted_by(|first, second| first.line_number < second.line_number));
            assert!(file.rows.iter().all(|row| row.transfer.amount.0 > 0 && row.transfer.lane.0 < MAX_LANE_COUNT));
        }
        Err(error) => assert_ne!(error.to_string(), ""),
    }
});
