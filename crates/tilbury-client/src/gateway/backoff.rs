//! The delays between the retries of a request.

use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBackoff, ExponentialBuilder};

/// Returns an endless sequence of delays that double from `min_delay` to `max_delay`. Each is multiplied by a random
/// factor from 1 to 2, which spreads the requests of many clients.
pub fn create_backoff(min_delay: Duration, max_delay: Duration) -> ExponentialBackoff {
    let builder = ExponentialBuilder::new().with_min_delay(min_delay).with_max_delay(max_delay);
    builder.with_jitter().without_max_times().build()
}
