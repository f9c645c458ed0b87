//! Exactly-once processing of a lane's payments.

mod audit_record;
mod database;
mod marker;
#[cfg(test)]
mod model;
mod payment;
mod ranges;
mod recorder;
mod records;
mod refunds;
mod schema;
mod search;

use std::time::Duration;

pub(crate) use audit_record::AuditRecord;
pub use database::{ConsumerDatabase, ConsumerSetup};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, OptionFuture};
pub use payment::{Completeness, Demand, Outcome, Payment, PaymentHandler, PaymentRecord, Refund};
use ranges::Range;
pub(crate) use ranges::read_first_complete_sequence;
use recorder::Recorder;
pub(crate) use records::read_unrefunded_payments;
pub use records::{AssetTotals, PaymentFilter, Total, prune_payment_records, read_payment_records};
pub(crate) use schema::{open_shared_database, open_writable_database, read_stored_client};
pub use schema::{read_consumer_role, read_gaps, read_pruned_ranges};
use search::{Finding, search_receipts};
use tilbury_api::ReceiptStream;
use tilbury_light::VerifiedAccount;
use tokio::time::{Instant, sleep_until};

use crate::gateway::GatewayPool;
use crate::storage::StateStore;
use crate::subscription::{Event, EventKind, Subscription, SubscriptionConfig};
use crate::{ClientError, StorageError};

/// Maximum number of events in one commit. An event has at most 64 payments.
const MAX_GROUP_EVENT_COUNT: usize = 64;
/// Time after which a consumer notices an invoice that another process has opened.
const DEMAND_INTERVAL: Duration = Duration::from_millis(200);

/// Applies each final payment of one lane to a [`PaymentHandler`] exactly once, across crashes.
///
/// Payments that no reachable gateway retains are recorded as a gap, and later ones flow. After every audit the consumer
/// asks all gateways for its gaps, or else for the refunds of its parked payments.
pub struct Consumer<H> {
    recorder: Recorder<H>,
    subscription: Subscription,
    stream: ReceiptStream,
    search: Option<BoxFuture<'static, Finding>>,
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
        let (search, deferred_error, next_demand_time) = (None, None, Instant::now());
        let mut consumer = Self {
            recorder,
            subscription,
            stream,
            search,
            deferred_error,
            is_always_expecting: false,
            next_demand_time,
        };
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

    /// Returns whether the consumer is asking the gateways for missing payments or for refunds. An event ends each step.
    pub fn is_searching(&self) -> bool {
        self.search.is_some()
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
                Some(finding) = OptionFuture::from(self.search.as_mut()) => return self.commit_finding(finding),
                result = self.subscription.receive_event() => return self.commit_group(result),
            }
        }
    }

    /// Follows the application's tables, which other processes can change.
    fn update_demand(&mut self) -> Result<(), StorageError> {
        self.next_demand_time = Instant::now() + DEMAND_INTERVAL;
        let (demand, chain_time_ms) = self.recorder.read_demand()?;
        self.subscription.set_expecting(self.is_always_expecting || demand.is_expecting);
        // The first block after a deadline is final between one and three slots later. Audits get rarer if it is not.
        let slot_duration_ms = self.subscription.get_light_client().get_parameters().slot_duration_ms;
        if let Some(overdue_ms) = demand.deadline_ms.and_then(|it| chain_time_ms.checked_sub(it + slot_duration_ms)) {
            self.subscription.request_audit(Duration::from_millis(overdue_ms / 8));
        }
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
        if let EventKind::Audited(account) = &event.kind
            && !self.confirm_audit(account)?
        {
            event.kind = EventKind::Advanced;
        }
        Ok((event, records))
    }

    fn commit_events(&mut self, events: &[Event]) -> Result<Vec<PaymentRecord>, StorageError> {
        self.recorder.commit_events(events, self.subscription.get_light_client(), self.subscription.get_next_sequence())
    }

    /// Returns whether the audit `account` shows that no payment is missing. If not, starts the work that can change that.
    fn confirm_audit(&mut self, account: &VerifiedAccount) -> Result<bool, StorageError> {
        if !self.recorder.is_position_proven() {
            let slot_duration_ms = self.subscription.get_light_client().get_parameters().slot_duration_ms;
            self.subscription.request_audit(Duration::from_millis(slot_duration_ms));
            return Ok(false);
        }
        let is_complete = self.recorder.is_complete()?;
        if self.search.is_none() {
            let (stream, ranges) = if is_complete {
                let range = refunds::find_unexamined_range(&self.recorder.database.connection, account)?;
                (ReceiptStream::Outgoing { address: self.stream.get_address() }, Vec::from_iter(range))
            } else {
                (self.stream, self.read_gaps()?)
            };
            if !ranges.is_empty() {
                self.search = Some(search_receipts(self.subscription.create_query_client(), stream, ranges).boxed());
            }
        }
        Ok(is_complete)
    }

    fn commit_finding(&mut self, finding: Finding) -> Result<(Event, Vec<PaymentRecord>), ClientError> {
        let Finding { client, stream, last_sequence, is_pruned, page } = finding;
        self.search = None;
        if let Err(error) = self.subscription.compare_copy(client.get_light_client()) {
            self.commit_events(&[])?;
            return Err(error);
        }
        let (page, gateway_index) = (page?, client.get_gateway_index());
        let (mut records, mut ranges) = (Vec::new(), Vec::new());
        let kind = match page.last() {
            _ if stream != self.stream => {
                let last_receipt = page.last().and_then(|block| block.get_receipts().last());
                if let Some(sequence) =
                    last_receipt.map(|it| it.outgoing_sequence).or(is_pruned.then_some(last_sequence))
                {
                    self.recorder.commit_refunds(&page, sequence + 1)?;
                    ranges.extend((sequence < last_sequence).then_some(sequence + 1..=last_sequence));
                }
                EventKind::Advanced
            }
            None => EventKind::Incomplete(self.read_gaps()?),
            Some(last_block) => {
                (records, ranges) = (self.recorder.commit_filled_page(&page)?, self.read_gaps()?);
                if ranges.is_empty() {
                    self.subscription.request_audit(Duration::ZERO);
                }
                EventKind::Receipts(last_block.clone())
            }
        };
        if !ranges.is_empty() {
            self.search = Some(search_receipts(client, stream, ranges).boxed());
        }
        Ok((Event::new(kind, gateway_index), records))
    }
}
