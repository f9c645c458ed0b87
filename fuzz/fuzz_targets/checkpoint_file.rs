//! Input: the index of a light client, then patches of its delegated checkpoint file, each a 16-bit offset and a new byte.

#![no_main]

use tilbury_fuzz::{CLIENTS, select_item};
use tilbury_light::{CheckpointFile, DelegationChain, VerifyError};
use tilbury_types::{Ed25519SecretKey, Slot};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some(((client, now_ms), patches)) = select_item(&CLIENTS, input) else { return };
    let [operator, delegate] = [1, 2].map(|byte| Ed25519SecretKey::from_seed([byte; 32]));
    let (chain_id, mut delegations) = (client.get_chain_id(), DelegationChain::new(operator.get_address()));
    let sign_delegation = |message: &[u8]| Ok::<_, VerifyError>(operator.sign(message));
    delegations.add_delegate(chain_id, delegate.get_address(), Slot(u64::MAX), sign_delegation).unwrap();
    let sign_file = |message: &[u8]| Ok::<_, VerifyError>(delegate.sign(message));
    let Ok(original) = client.export_with_signer(Some(delegations), *now_ms, sign_file) else { return };
    let mut bytes = original.to_bytes();
    for &[low, high, value] in patches.as_chunks().0 {
        let offset = usize::from(u16::from_le_bytes([low, high])) % bytes.len();
        bytes[offset] = value;
    }
    if let Ok(file) = CheckpointFile::from_bytes(&bytes) {
        assert_eq!(file.to_bytes(), bytes);
        assert_eq!(file.verify_signature(chain_id, &operator.get_address()).is_ok(), file == original);
    }
});
