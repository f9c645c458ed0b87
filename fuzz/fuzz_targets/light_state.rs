//! Input: the index of a light client, then patches of its stored state, each a 16-bit offset and a new byte.

#![no_main]

use tilbury_fuzz::{CLIENTS, select_item};
use tilbury_light::LightClient;
use tilbury_types::{Domain, Hash, hash_bytes};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some(((initial, now_ms), patches)) = select_item(&CLIENTS, input) else { return };
    let mut bytes = initial.to_bytes();
    let content_size = bytes.len() - size_of::<Hash>();
    for &[low, high, value] in patches.as_chunks().0 {
        bytes[usize::from(u16::from_le_bytes([low, high])) % content_size] = value;
    }
    if let Ok(client) = LightClient::from_bytes(&bytes) {
        assert_eq!(client, *initial);
    }
    // With a matching checksum, the patches reach the decoder of the fields.
    let checksum = hash_bytes(Domain::LightClientState, &[&bytes[..content_size]]);
    bytes[content_size..].copy_from_slice(&checksum.0);
    if let Ok(mut client) = LightClient::from_bytes(&bytes) {
        assert_eq!(client.to_bytes(), bytes);
        let _ = client.check_usable(*now_ms);
        let _ = client.cross_check(initial);
    }
});
