//! Input: the `offer` of a quote file, whose signature is zero.

#![no_main]

use serde_json::json;
use tilbury_fuzz::CHAIN;
use tilbury_payer::Quote;
use tilbury_types::Ed25519Signature;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let signatures = json!({ CHAIN.genesis.authority.to_string(): Ed25519Signature::ZERO });
    let file =
        json!({ "format_version": 1, "chain_id": CHAIN.id, "offer": hex::encode(input), "signatures": signatures });
    let Ok(quote) = serde_json::from_value::<Quote>(file.clone()) else { return };
    assert_eq!(json!(quote), file);
    assert!(quote.verify(CHAIN.id).is_err());
    assert_eq!(quote.to_view(&CHAIN.genesis.assets).legs.len(), quote.iterate_legs().count());
});
