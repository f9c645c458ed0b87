//! A terminal whose only gateway has lagged since its start.

use std::time::Duration;

use tilbury_client::{SubscriptionConfig, get_unix_time_ms};
use tilbury_consumer::rusqlite::Connection;
use tilbury_consumer::{Consumer, ConsumerDatabase, Terminal};
use tilbury_test_support::limit_time;
use tilbury_test_support::mock_chain::MockChain;
use tilbury_test_support::mock_gateway::{Fault, MockGateway, create_pool};

const LAG_MS: u64 = 60_000;

/// Finalizes a block that is [`LAG_MS`] old.
fn append_old_blocks(chain: &MockChain) {
    let blocks = &mut chain.lock().blocks;
    let slot = blocks.get_genesis().parameters.get_slot(get_unix_time_ms() - LAG_MS);
    for _ in 0..2 {
        blocks.append_edited_block(Vec::new(), |header| header.slot = header.slot.max(slot));
    }
}

#[tokio::test(start_paused = true)]
async fn lag_of_a_gateway_is_not_taken_for_an_error_of_the_local_clock() {
    let (chain, directory) = (MockChain::new(), tempfile::tempdir().unwrap());
    let (gateway, path) = (MockGateway::start(&chain, Fault::None), directory.path().join("till.db"));
    let database = ConsumerDatabase::open_or_create::<Terminal>(&path, &super::build_setup(&chain)).unwrap();
    let config = SubscriptionConfig { audit_interval: Some(Duration::from_millis(300)), ..Default::default() };
    let handler = Terminal { accepts_any_invoice: true };
    let mut terminal = Consumer::new(database, handler, create_pool([&gateway]), config).unwrap();
    for _ in 0..16 {
        append_old_blocks(&chain);
        limit_time(async { while terminal.process_event().await.unwrap().0.kind.get_audit().is_none() {} }).await;
    }
    // An invoice's expiry is the local time minus this offset, plus its lifetime.
    let offset_ms =
        Connection::open(path).unwrap().query_row("SELECT clock_offset_ms FROM consumer", [], |row| row.get(0));
    assert_eq!(offset_ms, Ok(0_i64));
}
