//! Look-ups by ID that occupy all their threads.

use std::num::NonZeroUsize;
use std::time::Duration;

use futures_util::future::join_all;
use tilbury_api::paths;
use tilbury_gateway::GatewayConfig;

use crate::scripted_chain::{ScriptedChain, get_lane_stream, send_request};
use crate::subscriber::Subscriber;

#[tokio::test]
async fn blocked_lookups_delay_no_backlog_and_no_push() {
    let config = GatewayConfig {
        archive: true,
        segment_bytes: 1,
        worker_thread_count: NonZeroUsize::new(1),
        ..Default::default()
    };
    let mut chain = ScriptedChain::start_with(config);
    chain.produce_blocks(20, 1).await;
    // Opening a named pipe blocks, as a read of an overloaded disk does.
    let path = tilbury_storage::get_numbered_path(&chain.directory.path().join("receipts"), 3, "log");
    std::fs::remove_file(&path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    let id = chain.finalizations[3].0[0].receipts[0].id;
    let requests = [paths::TRANSACTION, paths::PAYMENT_PROOF].map(|path| chain.build_get(&paths::fill_path(path, id)));
    let mut lookups = tokio::spawn(join_all(requests.map(send_request)));
    assert!(tokio::time::timeout(Duration::from_millis(300), &mut lookups).await.is_err());

    let mut subscriber = Subscriber::connect(&chain, get_lane_stream(1), 10).await;
    subscriber.verify_through(20).await;
    chain.produce_blocks(1, 1).await;
    subscriber.verify_through(21).await;
    assert!(!lookups.is_finished());
    let _pipe = std::fs::File::options().read(true).write(true).open(&path).unwrap();
    assert!(lookups.await.unwrap().iter().all(Result::is_err));
}
