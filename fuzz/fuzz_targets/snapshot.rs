//! Input: the height of the trusted header, then a snapshot. Only the true snapshot may load.

#![no_main]

use tilbury_fuzz::{CHAIN, LEDGERS, select_item};
use tilbury_ledger::Ledger;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((ledger, bytes)) = select_item(&LEDGERS, input) else { return };
    if Ledger::from_snapshot(&CHAIN.genesis, bytes, ledger.get_finalized_header()).is_ok() {
        let mut expected_bytes = Vec::new();
        ledger.take_snapshot().unwrap().write_to(&mut expected_bytes).unwrap();
        assert_eq!(bytes, expected_bytes);
    }
});
