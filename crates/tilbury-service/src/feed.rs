//! The verified receipts of many accounts, as one stream of JSON lines. The caller stores the positions.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Fuse, FusedFuture};
use serde::{Deserialize, Serialize};
use tilbury_api::{ReceiptStream, StreamStart};
use tilbury_client::{MultiplexedConfig, MultiplexedEvent, MultiplexedSubscription};
use tilbury_payer::{FinalReceipt, Payer};
use tilbury_types::Address;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use utoipa::ToSchema;

use crate::error::{Result, ServiceError};
use crate::extension::ReceiptAnnotator;
use crate::input::Body;
use crate::positions::{Position, check_positions, fetch_present_time_ms};
use crate::views::Outcome;

/// Maximum number of open feeds. Each has its own connection to a gateway.
pub(crate) const MAX_FEED_COUNT: usize = 64;
/// Maximum size of a [`FeedRequest`], which suffices for 100,000 accounts with two positions each.
pub(crate) const MAX_REQUEST_SIZE: usize = 32 * 1024 * 1024;
/// The time between two events `current` of a few accounts.
const MIN_AUDIT_INTERVAL: Duration = Duration::from_secs(1);
/// It limits the audits of many accounts to about 1 MB/s.
const AUDIT_INTERVAL_PER_ACCOUNT: Duration = Duration::from_millis(1);

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct FeedRequest {
    /// The accounts whose lanes and outgoing receipts the feed has.
    #[schema(value_type = Vec<String>)]
    accounts: Vec<Address>,
    /// The last processed receipt of each stream. A stream without a position starts with its first receipt.
    #[serde(default)]
    positions: Vec<Position>,
    /// Whether the feed ends with its first event `current` after the time of the request.
    #[serde(default)]
    until_current: bool,
}

/// One line of a feed.
#[derive(Serialize, ToSchema)]
#[serde(tag = "event", rename_all = "snake_case")]
enum FeedEvent {
    /// The next receipt of a stream. Store `position` atomically with its effect.
    Receipt {
        position: Position,
        #[serde(flatten)]
        outcome: Box<Outcome>,
        /// At a bank's service, the `Entry` of each payment that its account has received.
        #[serde(skip_serializing_if = "Option::is_none")]
        #[schema(value_type = Option<Object>)]
        entry: Option<serde_json::Value>,
    },
    /// No gateway retains the receipts from `first_sequence` up to `position`. The stream continues after them.
    Gap { first_sequence: u64, position: Position },
    /// It is proven that the feed has had every receipt before this block.
    Current { height: u64, timestamp_ms: u64 },
    /// A gateway has failed, or finality has stalled. The feed continues.
    Warning { warning: String },
    /// The feed ends.
    Error(ServiceError),
}

struct Feed {
    client: Payer,
    annotator: Option<Arc<dyn ReceiptAnnotator>>,
    subscription: MultiplexedSubscription,
    /// The feed ends when it is complete up to this Unix time.
    end_time_ms: u64,
    /// No event `current` precedes its success.
    /// It yields `end_time_ms`.
    position_check: Fuse<BoxFuture<'static, Result<u64>>>,
    _permit: OwnedSemaphorePermit,
}

/// Returns the event of each of `receipts`, which are given with their stream and their sequence number in it.
async fn describe_receipts(
    client: &Payer,
    annotator: Option<&dyn ReceiptAnnotator>,
    receipts: Vec<(ReceiptStream, u64, FinalReceipt)>,
) -> Result<Vec<FeedEvent>> {
    let is_own_lane =
        |stream: &ReceiptStream| stream.get_address() == client.get_account() && stream.get_lane().is_some();
    let mut entries = Vec::new().into_iter();
    if let Some(annotator) = annotator {
        let own_receipts = receipts.iter().filter(|(stream, ..)| is_own_lane(stream));
        let own_receipts = Vec::from_iter(own_receipts.map(|(.., receipt)| receipt.clone()));
        entries = annotator.annotate_receipts(&own_receipts).await?.into_iter();
    }
    let mut events = Vec::new();
    for (stream, sequence, receipt) in receipts {
        let outcome = Outcome::describe_receipt(client, &receipt).await?.0.into();
        let entry = if is_own_lane(&stream) { entries.next().flatten() } else { None };
        events.push(FeedEvent::Receipt { position: Position::new(stream, sequence), outcome, entry });
    }
    Ok(events)
}

impl Feed {
    async fn receive_events(&mut self) -> Result<Vec<FeedEvent>> {
        let event = tokio::select! {
            result = &mut self.position_check => {
                self.end_time_ms = result?;
                return Ok(Vec::new());
            }
            event = self.subscription.receive_event() => event,
        };
        self.client.merge_light_client(self.subscription.get_light_client())?;
        Ok(vec![match event? {
            MultiplexedEvent::Receipts(receipts) => {
                let block = receipts.get_block();
                let receipts = receipts
                    .iterate_receipts()
                    .map(|(stream, sequence, receipt)| (stream, sequence, FinalReceipt::new(receipt.clone(), block)));
                return describe_receipts(&self.client, self.annotator.as_deref(), receipts.collect()).await;
            }
            MultiplexedEvent::Audited(_) if !self.position_check.is_terminated() => return Ok(Vec::new()),
            MultiplexedEvent::Audited(block) => {
                FeedEvent::Current { height: block.get_height().0, timestamp_ms: block.get_timestamp_ms() }
            }
            MultiplexedEvent::Gap(stream, range) => {
                FeedEvent::Gap { first_sequence: *range.start(), position: Position::new(stream, *range.end()) }
            }
            MultiplexedEvent::Stalled(error) | MultiplexedEvent::Disconnected(_, error) => {
                FeedEvent::Warning { warning: error.to_string() }
            }
        }])
    }

    /// Returns the next lines, and the feed unless they are its last.
    async fn read_lines(mut self: Box<Self>) -> (Vec<u8>, Option<Box<Self>>) {
        let (mut lines, mut is_last) = (Vec::new(), false);
        for event in self.receive_events().await.unwrap_or_else(|error| vec![FeedEvent::Error(error)]) {
            serde_json::to_writer(&mut lines, &event).expect("every key is a string");
            lines.push(b'\n');
            is_last = match event {
                FeedEvent::Current { timestamp_ms, .. } => timestamp_ms >= self.end_time_ms,
                event => matches!(event, FeedEvent::Error(_)),
            };
        }
        (lines, (!is_last).then_some(self))
    }
}

/// Returns the starts of the streams of `request`, in the order in which they apply.
fn list_starts(FeedRequest { mut accounts, mut positions, .. }: FeedRequest) -> Result<Vec<StreamStart>> {
    accounts.sort_unstable();
    // Of several positions of a stream, the highest counts.
    positions.sort_unstable_by_key(|position| std::cmp::Reverse(position.sequence));
    if accounts.is_empty() {
        return Err(ServiceError::from_invalid_input("accounts is empty"));
    }
    if let Some(Position { account, .. }) = positions.iter().find(|it| accounts.binary_search(&it.account).is_err()) {
        return Err(ServiceError::from_invalid_input(format_args!("positions has {account}, but accounts does not")));
    }
    let resumed_streams = positions
        .into_iter()
        .map(|it| StreamStart::Stream { stream: it.to_stream(), from_sequence: it.sequence.saturating_add(1) });
    let other_streams = accounts.into_iter().flat_map(|address| {
        [
            StreamStart::AllLanes(address),
            StreamStart::Stream { stream: ReceiptStream::Outgoing { address }, from_sequence: 1 },
        ]
    });
    Ok(resumed_streams.chain(other_streams).collect())
}

/// Streams every receipt of the accounts after the given positions, each once, and each stream in order.
#[utoipa::path(post, path = "/v1/feed", request_body = FeedRequest,
    responses((status = 200, description = "One event per line", body = FeedEvent, content_type = "application/x-ndjson")))]
pub(crate) async fn open_feed(
    State(client): State<Payer>,
    Extension(permits): Extension<Arc<Semaphore>>,
    Extension(annotator): Extension<Option<Arc<dyn ReceiptAnnotator>>>,
    Body(request): Body<FeedRequest>,
) -> Result<impl IntoResponse> {
    let _permit = permits.try_acquire_owned().map_err(|_| {
        ServiceError::new(
            StatusCode::TOO_MANY_REQUESTS,
            "rate_limited",
            format_args!("{MAX_FEED_COUNT} feeds are open"),
        )
    })?;
    let (own_client, positions, until_current) = (client.clone(), request.positions.clone(), request.until_current);
    let position_check = async move {
        check_positions(&own_client, positions).await?;
        Ok(if until_current { fetch_present_time_ms(&own_client).await } else { u64::MAX })
    };
    let (position_check, end_time_ms) = (position_check.boxed().fuse(), u64::MAX);
    let audit_interval = MIN_AUDIT_INTERVAL.max(AUDIT_INTERVAL_PER_ACCOUNT * request.accounts.len() as u32);
    let config = MultiplexedConfig { audit_interval, ..MultiplexedConfig::default() };
    let mut subscription = MultiplexedSubscription::new(client.get_pool().clone(), client.get_light_client(), config);
    subscription.add_streams(list_starts(request)?);
    let feed = Some(Box::new(Feed { client, annotator, subscription, end_time_ms, position_check, _permit }));
    let lines = futures_util::stream::unfold(feed, |feed| async move {
        let (lines, feed) = feed?.read_lines().await;
        Some((Ok::<_, Infallible>(lines), feed))
    });
    // Without the second header, nginx forwards nothing until its buffer is full.
    let headers =
        [(header::CONTENT_TYPE, "application/x-ndjson"), (header::HeaderName::from_static("x-accel-buffering"), "no")];
    Ok((headers, axum::body::Body::from_stream(lines)))
}
