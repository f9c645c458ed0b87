//! Exactly-once processing of a lane's payments.

mod database;
mod marker;
#[cfg(test)]
mod model;
mod payment;
mod ranges;
mod recorder;
mod schema;

use std::time::Duration;

pub use database::{ConsumerDatabase, ConsumerSetup};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, OptionFuture};
pub use payment::{Outcome, Payment, PaymentHandler, PaymentRecord};
use ranges::Range;
use recorder::Recorder;
pub(crate) use schema::{open_shared_database, read_stored_client};
pub use schema::{read_consumer_role, read_gaps, read_payment_records};
use tilbury_api::ReceiptStream;
use tilbury_light::VerifiedReceipts;
use tokio::time::{Instant, sleep_until};

use crate::gateway::GatewayPool;
use crate::query::{QueryClient, ReceiptsResult};
use crate::storage::StateStore;
use crate::subscription::{Event, EventKind, Subscription, SubscriptionConfig};
use crate::{ClientError, StorageError};

/// Maximum number of events in one commit. An event has at most 64 payments.
const MAX_GROUP_EVENT_COUNT: usize = 64;
/// Time after which a consumer notices an invoice that another process has opened.
const DEMAND_INTERVAL: Duration = Duration::from_millis(200);

/// The result of a search for missing payments, and the client that verified it.
type Fill = (QueryClient, Result<Vec<VerifiedReceipts>, ClientError>);

/// Applies each final payment of one lane to a [`PaymentHandler`] exactly once, across crashes.
///
/// Payments that no reachable gateway retains are recorded as a gap, and later ones flow. After every audit the consumer
/// asks all gateways for its gaps.
pub struct Consumer<H> {
    recorder: Recorder<H>,
    subscription: Subscription,
    stream: ReceiptStream,
    fill: Option<BoxFuture<'static, Fill>>,
    /// An error that followed the payments of the last returned event.
    deferred_error: Option<ClientError>,
    is_always_expecting: bool,
    next_demand_time: Instant,
}

impl<H: PaymentHandler> Consumer<H> {
    /// Continues from the state in `database`.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the state cannot be read or belongs to another role.
    pub fn new(
        database: ConsumerDatabase,
        handler: H,
        pool: GatewayPool,
        config: SubscriptionConfig,
    ) -> Result<Self, StorageError> {
        let stream = ReceiptStream::Incoming { address: database.address, lane: database.lane };
        let light_client = database.load_light_client()?;
        let (recorder, next_sequence) = Recorder::new(database, handler)?;
        let config = SubscriptionConfig { skips_gaps: true, ..config };
        let subscription = Subscription::new(pool, light_client, stream, next_sequence, config);
        let (fill, deferred_error, next_demand_time) = (None, None, Instant::now());
        let mut consumer =
            Self { recorder, subscription, stream, fill, deferred_error, is_always_expecting: false, next_demand_time };
        consumer.update_demand()?;
        Ok(consumer)
    }

    /// Makes the consumer expect a payment whatever its handler says, for a caller that waits for one itself.
    pub fn set_always_expecting(&mut self, is_always_expecting: bool) {
        (self.is_always_expecting, self.next_demand_time) = (is_always_expecting, Instant::now());
    }

    /// Returns the subscription, whose state equals the stored one.
    pub fn get_subscription(&self) -> &Subscription {
        &self.subscription
    }

    /// Returns the sequence numbers below the subscription's next that are not processed yet.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the database is unreadable.
    pub fn read_gaps(&self) -> Result<Vec<Range>, StorageError> {
        self.recorder.read_gaps()
    }

    /// Waits for the next event, and returns it with the new records, after they are durable. The thread blocks during
    /// the commit. Cancelling the call loses no event.
    ///
    /// Events that have already arrived after an [`EventKind::Receipts`] join its commit, so that a busy lane needs few
    /// fsyncs. The result is then the last event, with the records of all.
    ///
    /// # Errors
    /// Returns [`ClientError`] if the trusted state is expired or frozen, the consumer could repeat or skip a payment,
    /// or the commit fails. Drop the consumer then.
    pub async fn process_event(&mut self) -> Result<(Event, Vec<PaymentRecord>), ClientError> {
        if let Some(error) = self.deferred_error.take() {
            return Err(error);
        }
        loop {
            tokio::select! {
                biased;
                () = sleep_until(self.next_demand_time) => self.update_demand()?,
                Some(fill) = OptionFuture::from(self.fill.as_mut()) => return self.commit_fill(fill),
                result = self.subscription.receive_event() => return self.commit_group(result),
            }
        }
    }

    /// Follows the application's tables, which other processes can change.
    fn update_demand(&mut self) -> Result<(), StorageError> {
        self.next_demand_time = Instant::now() + DEMAND_INTERVAL;
        self.subscription.set_expecting(self.is_always_expecting || self.recorder.is_expecting_payment()?);
        Ok(())
    }

    fn commit_group(
        &mut self,
        first_result: Result<Event, ClientError>,
    ) -> Result<(Event, Vec<PaymentRecord>), ClientError> {
        let (mut events, mut next_result) = (Vec::new(), Some(first_result));
        while let Some(Ok(event)) = next_result.take_if(|result| result.is_ok()) {
            let can_extend = matches!(event.kind, EventKind::Receipts(_)) && events.len() + 1 < MAX_GROUP_EVENT_COUNT;
            events.push(event);
            next_result = can_extend.then(|| self.subscription.receive_event().now_or_never()).flatten();
        }
        let records = match events.first().map(|event| &event.kind) {
            Some(EventKind::Subscribed | EventKind::Disconnected(_)) => Vec::new(),
            _ => self.commit_events(&events)?,
        };
        let error = next_result.and_then(Result::err);
        let Some(mut event) = events.pop() else {
            return Err(error.expect("the first result is an event or an error"));
        };
        self.deferred_error = error;
        if matches!(event.kind, EventKind::Audited(_)) && !self.confirm_audit()? {
            event.kind = EventKind::Advanced;
        }
        Ok((event, records))
    }

    fn commit_events(&mut self, events: &[Event]) -> Result<Vec<PaymentRecord>, StorageError> {
        self.recorder.commit_events(events, self.subscription.get_light_client(), self.subscription.get_next_sequence())
    }

    /// Returns whether the last audit shows that no payment is missing. If not, starts the work that can change that.
    fn confirm_audit(&mut self) -> Result<bool, StorageError> {
        if !self.recorder.is_position_proven() {
            let slot_duration_ms = self.subscription.get_light_client().get_parameters().slot_duration_ms;
            self.subscription.request_audit(Duration::from_millis(slot_duration_ms));
            return Ok(false);
        }
        let is_complete = self.recorder.is_complete()?;
        if !is_complete && self.fill.is_none() {
            let client = self.subscription.create_query_client();
            self.fill = Some(fetch_missing(client, self.stream, self.read_gaps()?).boxed());
        }
        Ok(is_complete)
    }

    fn commit_fill(&mut self, (client, result): Fill) -> Result<(Event, Vec<PaymentRecord>), ClientError> {
        self.fill = None;
        if let Err(error) = self.subscription.compare_copy(client.get_light_client()) {
            self.commit_events(&[])?;
            return Err(error);
        }
        let (page, gateway_index) = (result?, client.get_gateway_index());
        let Some(last_block) = page.last().cloned() else {
            return Ok((Event::new(EventKind::Incomplete(self.read_gaps()?), gateway_index), Vec::new()));
        };
        let records = self.recorder.commit_filled_page(&page)?;
        match self.read_gaps()? {
            gaps if gaps.is_empty() => self.subscription.request_audit(Duration::ZERO),
            gaps => self.fill = Some(fetch_missing(client, self.stream, gaps).boxed()),
        }
        Ok((Event::new(EventKind::Receipts(last_block), gateway_index), records))
    }
}

/// Returns the first page within `gaps` that any gateway has, or an empty one.
async fn fetch_missing(mut client: QueryClient, stream: ReceiptStream, gaps: Vec<Range>) -> Fill {
    for gap in gaps {
        let mut from_sequence = *gap.start();
        while gap.contains(&from_sequence) {
            from_sequence = match client.fetch_receipts(stream, from_sequence, Some(*gap.end())).await {
                Ok(ReceiptsResult::Page(page)) if !page.is_empty() => return (client, Ok(page)),
                Ok(ReceiptsResult::Pruned { first_retained_sequence }) => first_retained_sequence,
                Ok(ReceiptsResult::Page(_)) | Err(ClientError::Unavailable(_)) => break,
                Err(error) => return (client, Err(error)),
            };
        }
    }
    (client, Ok(Vec::new()))
}
