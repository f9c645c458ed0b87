//! Tests of the SDK against mock gateways, honest and lying, on loopback ports.

mod catch_up;
mod consumer;
mod group_commit;
mod hedging;
mod journal_format;
mod mock_chain;
mod mock_gateway;
mod payer;
mod payment_file;
mod payment_request;
mod reconnection;
mod released_files;
mod statement;
mod submitter;
mod subscription;
mod workbook;

use std::time::Duration;

/// The limit for anything that a test waits for. It is far above the expected time.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

async fn limit_time<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TEST_TIMEOUT, future).await.expect("the test exceeded TEST_TIMEOUT")
}

async fn wait_until(mut condition: impl FnMut() -> bool) {
    limit_time(async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
}
