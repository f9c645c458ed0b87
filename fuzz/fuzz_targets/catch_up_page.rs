//! Input: the index of a light client, then a `CatchUpPage`.

#![no_main]

use tilbury_fuzz::{CLIENTS, assert_valid_transition, select_item};
use tilbury_light::CatchUpPage;
use tilbury_types::encode;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some(((initial, now_ms), bytes)) = select_item(&CLIENTS, input) else { return };
    let Ok(page) = CatchUpPage::from_bytes(bytes) else { return };
    assert_eq!(encode(&page), bytes);
    let mut client = initial.clone();
    let result = client.verify_page(&page, *now_ms);
    assert_valid_transition(initial, &client, result.is_ok());
    assert!(result.is_err() || page.head.is_some() || client.get_known_term() > initial.get_known_term());
});
