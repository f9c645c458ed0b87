//! What the tests of the client crates share: a mock chain, mock gateways, timeouts and rules that a model can disable.

#![allow(missing_docs, clippy::new_without_default, reason = "the mocks are test code")]

pub mod guard;
pub mod mock_chain;
pub mod mock_gateway;
pub mod network;

use std::time::Duration;

/// The limit for anything that a test waits for. It is far above the expected time.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// Awaits `future`, and panics after [`TEST_TIMEOUT`].
pub async fn limit_time<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TEST_TIMEOUT, future).await.expect("the test exceeded TEST_TIMEOUT")
}

/// Polls `condition` until it holds, and panics after [`TEST_TIMEOUT`].
pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    limit_time(async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
}
