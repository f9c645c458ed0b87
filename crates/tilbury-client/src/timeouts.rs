//! The SDK's timeouts, retry delays and polling intervals. The submitter's flow control has its own, which follow the
//! measured round trip.
//!
//! `docs/reference/connections.md` states those that a user can observe.

use std::time::Duration;

use tilbury_terminal::audit::DEFAULT_MAX_STALENESS_MS;

// One request.

/// Default time in which a gateway must answer one request, or accept a subscription.
pub(crate) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
/// Default time for which a query retries after every gateway has failed once.
pub(crate) const RETRY_TIMEOUT: Duration = Duration::from_secs(5);
/// Time without any answer after which a gateway counts as silent.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);
/// The last part of [`SILENCE_TIMEOUT`], in which the gateways are asked for their status.
pub(crate) const SILENCE_PROBE_TIMEOUT: Duration = Duration::from_millis(750);
/// Time after which an idle connection is closed. It is below the usual idle timeouts of proxies, 50 s and 60 s.
pub(crate) const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(45);
/// Time without an answer after which the idle connections can be dead. A busy client stays below it, and so repeats no
/// request to an overloaded gateway.
pub(crate) const MIN_DOUBTFUL_IDLE_TIME: Duration = Duration::from_secs(1);
/// Time beyond the round trip after which a request on such a connection is repeated on a new one.
pub(crate) const REUSE_ALLOWANCE: Duration = Duration::from_millis(500);
/// Time for which a host name's lookup is awaited if its last addresses are known.
pub(crate) const RESOLUTION_ALLOWANCE: Duration = Duration::from_millis(250);
/// Age up to which those addresses are used. RFC 8767 suggests one to three days.
pub(crate) const MAX_ADDRESS_AGE: Duration = Duration::from_secs(3 * 24 * 60 * 60);
/// Delay between the connection attempts to a host's addresses, as RFC 8305 recommends.
pub(crate) const CONNECTION_ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// Default limit of the age of a gateway's latest final block.
pub const DEFAULT_MAX_STALENESS: Duration = Duration::from_millis(DEFAULT_MAX_STALENESS_MS);

// Failover.

/// Minimum time between the starts of two attempts, so that instant refusals cause no busy loop.
pub(crate) const MIN_ATTEMPT_INTERVAL: Duration = Duration::from_millis(20);
/// First delay after every gateway has failed, before jitter. It doubles with each round.
pub(crate) const MIN_ROUND_DELAY: Duration = Duration::from_millis(100);
/// Limit of that delay.
pub(crate) const MAX_ROUND_DELAY: Duration = Duration::from_millis(1500);
/// Limit of that delay for a client that tolerates a long silence.
pub(crate) const MAX_IDLE_ROUND_DELAY: Duration = Duration::from_secs(15);
/// Delay after status 429 without `Retry-After`, and the range of the jitter that is added to every such delay. Their
/// sum is the time in which a gateway's rate limit recovers completely.
pub(crate) const THROTTLE_DELAY: Duration = Duration::from_millis(500);
/// Limit of `Retry-After`, so that one response cannot disable a gateway for long.
pub(crate) const MAX_THROTTLE_DELAY: Duration = Duration::from_secs(60);
/// Shortest mean time between checks of a preferred gateway that has failed once.
pub(crate) const FAILBACK_DELAY: Duration = Duration::from_secs(4);
/// Time without a failure after which that delay is [`FAILBACK_DELAY`] again.
pub(crate) const FAILBACK_RESET_TIME: Duration = Duration::from_secs(2 * 60 * 60);
/// Time after which a connection attempt that follows an outage is joined by a new one.
pub(crate) const REDIAL_INTERVAL: Duration = Duration::from_secs(3);

// Queries.

/// Time between requests for a block that is about to become final.
pub(crate) const BLOCK_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The highest [`crate::QueryConfig::max_staleness`] that prolongs the wait for a block.
pub(crate) const MAX_WAIT_STALENESS: Duration = Duration::from_secs(60);
/// The longest delay between two requests of a search to one gateway, before jitter.
pub(crate) const MAX_SEARCH_RETRY_DELAY: Duration = Duration::from_millis(400);
/// Time between two rounds of requests for receipts that some gateways have pruned.
pub(crate) const PRUNED_ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// Time between two requests to one gateway for the receipt of a requested hold.
pub(crate) const HOLD_RECEIPT_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Time between two state proofs, which show a hold whose receipt is withheld, and the request's expiry.
pub(crate) const HOLD_STATE_POLL_INTERVAL: Duration = Duration::from_secs(1);

// The comparison of a block with the other gateways.

/// The longest delay that the other gateways add to a sale by default.
pub(crate) const COMPARISON_TIMEOUT: Duration = Duration::from_millis(500);
/// Time beyond its round trip for which a timely gateway's announcement of a block is awaited.
pub(crate) const ANNOUNCEMENT_ALLOWANCE: Duration = Duration::from_millis(20);
/// Time for which a gateway counts as late after the last sign of it. It keeps connections from moving back and forth.
pub(crate) const LATENESS_DURATION: Duration = Duration::from_secs(4);
/// First delay before a commit feed connects again, before jitter. It doubles.
pub(crate) const MIN_FEED_RETRY_DELAY: Duration = Duration::from_millis(250);
/// Limit of that delay. A gateway that has returned is left out of comparisons until the next attempt.
pub(crate) const MAX_FEED_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The delay after a gateway has answered that it has no commit feed.
pub(crate) const MISSING_FEED_RETRY_DELAY: Duration = Duration::from_secs(60);
/// First delay before a gateway that has not proven the block is asked again, before jitter. It doubles.
pub(crate) const MIN_COMPARISON_RETRY_DELAY: Duration = Duration::from_millis(500);
/// Limit of that delay.
pub(crate) const MAX_COMPARISON_RETRY_DELAY: Duration = Duration::from_secs(4);

// Subscriptions.

/// Default mean time between two audits of a stream, which bounds how long a gateway can withhold a receipt.
pub(crate) const AUDIT_INTERVAL: Duration = Duration::from_secs(10);
/// The same for a terminal. With its jitter, it lets an invoice count as unknown within 10 s of the last audit.
pub(crate) const CONSUMER_AUDIT_INTERVAL: Duration = Duration::from_secs(6);
/// The same for the standing connection. With its jitter, the time between two audits is below an hour.
pub(crate) const STANDING_AUDIT_INTERVAL: Duration = Duration::from_secs(45 * 60);
/// It makes the gateway send a heartbeat on that connection every 40 s, within the usual idle timeouts of proxies: 50 s
/// and 60 s.
pub(crate) const STANDING_SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// Time between two checks whether another gateway suits the active connection better.
pub(crate) const PLACEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// Without WebSockets, the shortest time between a request that yields no receipt and the next one.
pub(crate) const MIN_STREAM_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The part of the heartbeat interval that is left for such a request.
pub(crate) const POLL_REQUEST_ALLOWANCE: Duration = Duration::from_millis(750);
/// Delay after an attempt to fetch a multiplexed stream's missed receipts has yielded nothing.
pub(crate) const RECOVERY_RETRY_DELAY: Duration = Duration::from_secs(1);
/// In a stall, the first delay between two probes of one gateway, before jitter, for each gateway of the pool.
pub(crate) const MIN_STALL_PROBE_DELAY: Duration = Duration::from_millis(500);
/// Limit of that delay.
pub(crate) const MAX_STALL_PROBE_DELAY: Duration = Duration::from_secs(8);
/// Mean delay between two probes of a gateway whose commit feed shows the same stall.
pub(crate) const FOLLOWED_STALL_PROBE_DELAY: Duration = Duration::from_secs(60);
/// Longest time from the end of a stall to the audit that proves it. All clients see that end at the same time.
pub(crate) const MAX_RESUMPTION_DELAY: Duration = Duration::from_secs(10);

// Logs.

/// Time between two warnings that a gateway has refused transactions because of a quota.
pub(crate) const QUOTA_WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// Time between two warnings that too few gateways have proven one block.
pub(crate) const COMPARISON_WARNING_INTERVAL: Duration = Duration::from_secs(60);
