//! Input: a key file, or a PKCS#11 URI. No other key than that of the seeds may be decrypted.

#![no_main]

use std::io::Write;
use std::sync::LazyLock;

use serde_json::Value;
use tempfile::NamedTempFile;
use tilbury_keys::token::TokenKey;
use tilbury_keys::{SecretKey, add_passphrase_file};

/// The product of the cost parameters up to which a key derivation is fast enough to run.
const MAX_FAST_COST: f64 = 256.0;
/// The product above which the reader must refuse the file without a key derivation.
const MAX_ACCEPTED_COST: f64 = (1 << 23) as f64;
/// The Ed25519 seed that `write-corpus` encrypts.
const SEED: [u8; 32] = [7; 32];

static PASSPHRASE_FILE: LazyLock<NamedTempFile> = LazyLock::new(|| write_file(b"passphrase"));

fn write_file(content: &[u8]) -> NamedTempFile {
    let mut file = NamedTempFile::new().unwrap();
    file.write_all(content).unwrap();
    file
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(path) = str::from_utf8(input)
        && path.starts_with("pkcs11:")
        && !path.contains('?')
    {
        // The PIN's file is read first, and its name is empty. So no module is loaded.
        return assert!(TokenKey::open(&format!("{path}?module-path=absent&pin-source=file:")).is_err());
    }
    let Ok(document) = serde_json::from_slice::<Value>(input) else { return };
    let parameters = &document["crypto"]["kdf"]["params"];
    let get_factor = |name: &str| parameters[name].as_f64().unwrap_or(1.0);
    let costs = [get_factor("n") * get_factor("r") * get_factor("p"), get_factor("c")];
    if costs.iter().any(|cost| (MAX_FAST_COST..=MAX_ACCEPTED_COST).contains(cost)) {
        return;
    }
    add_passphrase_file(PASSPHRASE_FILE.path());
    match SecretKey::read_file(write_file(document.to_string().as_bytes()).path()) {
        Ok(_) if document["crypto"].is_null() => {}
        Ok(SecretKey::Account(key) | SecretKey::Network(key)) => assert_eq!(key.to_seed(), SEED),
        Ok(SecretKey::Vote(_)) => panic!("a vote key has no public key of 32 bytes"),
        Err(error) => assert!(!error.to_string().contains(&hex::encode(SEED))),
    }
});
