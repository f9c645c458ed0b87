//! Input: a message of the mempool or of a sync, or a catalog of snapshots.

#![no_main]

use tilbury_fuzz::{CHAIN, decode_canonically};
use tilbury_mempool::Gossip;
use tilbury_sync::{Catalog, SyncMessage};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(message) = Gossip::decode(&CHAIN.id, None, input) {
        let encoding = message.encode();
        // A batch has many compact encodings, and is identified by its canonical one.
        assert!(Gossip::reads_accounts(input) || encoding == input);
        assert_eq!(Gossip::decode(&CHAIN.id, None, &encoding), Ok(message));
    }
    decode_canonically::<Catalog>(input);
    if let Some(message) = decode_canonically::<SyncMessage>(input) {
        assert_eq!(SyncMessage::read_response_id(input).is_none(), matches!(message, SyncMessage::Request { .. }));
    }
});
