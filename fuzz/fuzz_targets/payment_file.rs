//! Input: a payment file or a holder file.

#![no_main]

use tilbury_fuzz::check_payment_file;
use tilbury_payment_file::read_holder_file;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    assert!(read_holder_file(input, None).unwrap_or_default().is_sorted_by(|first, second| first.0 < second.0));
    check_payment_file(input);
});
