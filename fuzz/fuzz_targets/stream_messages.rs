//! Input: a message that a multiplexed subscriber or an edge receives, or a list of `MultiplexedRequest`s.

#![no_main]

use tilbury_api::{
    AccountsRequest, BlockFeedMessage, MultiplexedReply, MultiplexedRequest, RecentBlock, StreamSelector, StreamTable,
};
use tilbury_fuzz::decode_canonically;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    decode_canonically::<AccountsRequest>(input);
    decode_canonically::<BlockFeedMessage>(input);
    decode_canonically::<MultiplexedReply>(input);
    decode_canonically::<RecentBlock>(input);
    let (mut table, mut restored) = (StreamTable::default(), StreamTable::default());
    for request in decode_canonically::<Vec<_>>(input).unwrap_or_default() {
        match request {
            MultiplexedRequest::Add(starts) => starts.into_iter().for_each(|it| table.add_streams(it)),
            MultiplexedRequest::Remove(items) => items.into_iter().for_each(|it| drop(table.remove_streams(it))),
            MultiplexedRequest::Audit(_) => {}
        }
    }
    table.list_starts().for_each(|start| restored.add_streams(start));
    for address in Vec::from_iter(table.list_addresses()) {
        assert!(restored.list_account_starts(address).eq(table.list_account_starts(address)));
        table.remove_streams(StreamSelector::Account(address));
    }
    assert_eq!(table.get_entry_count(), 0);
});
