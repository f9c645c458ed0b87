//! Look-ups by ID that occupy all their threads.

use std::num::NonZeroUsize;
use std::time::Duration;

use futures_util::future::join_all;
use tilbury_api::paths;
use tilbury_gateway::GatewayConfig;

use crate::scripted_chain::{ScriptedChain, get_lane_stream, send_request};
use crate::subscriber::Subscriber;

/// Starts a chain whose one thread for look-ups blocks on the returned named pipe when it reads the receipts of block 4.
async fn start_chain_with_pipe() -> (ScriptedChain, std::path::PathBuf) {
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
    (chain, path)
}

#[tokio::test]
async fn lookup_that_has_waited_for_its_thread_is_answered_if_no_other_waits() {
    let (chain, path) = start_chain_with_pipe().await;
    let mut lookups = Vec::new();
    for block_index in [3, 10] {
        let id = chain.finalizations[block_index].0[0].receipts[0].id;
        lookups.push(tokio::spawn(send_request(chain.build_get(&paths::fill_path(paths::TRANSACTION, id)))));
        // This exceeds the time limit of the queue.
        tokio::time::sleep(Duration::from_millis(3500)).await;
    }
    let _pipe = std::fs::File::options().read(true).write(true).open(&path).unwrap();
    lookups.pop().unwrap().await.unwrap().unwrap();
}

#[tokio::test]
async fn blocked_lookups_delay_no_backlog_and_no_push() {
    let (mut chain, path) = start_chain_with_pipe().await;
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
