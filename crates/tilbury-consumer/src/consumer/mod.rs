//! Exactly-once processing of a lane's payments.

mod chain_clock;
mod fork_check;
#[cfg(test)]
mod model;
mod notices;
mod recorder;
mod search;

use std::time::Duration;

use futures_util::future::{BoxFuture, OptionFuture};
use futures_util::{FutureExt, StreamExt};
use recorder::{Commit, Recorder};
use search::{Finding, HeadRequests, compare_start_state, request_heads, search_receipts};
use tilbury_api::{ErrorCode, ReceiptStream};
use tilbury_client::{
    ClientError, Event, EventKind, GatewayError, GatewayPool, QueryClient, StateStore, Subscription,
    SubscriptionConfig, get_unix_time_ms,
};
use tilbury_light::LightClient;
use tilbury_terminal::ownership::{LaneStatus, Ownership};
use tilbury_types::Term;
use tokio::time::{Instant, sleep_until};

use crate::database::ConsumerDatabase;
use crate::error::{ConsumerError, PositionError, StorageError};
use crate::payment::{PaymentHandler, PaymentRecord, can_extend_group};
use crate::queries::{check_gap, is_temporary, prove_first_sequence};
use crate::tables::consumer_row::{read_confirmed_client, read_pending_first_sequence, write_confirmed_client};
use crate::tables::ranges::{self, Range};
use crate::tables::{audit_record, recovery};

/// Time after which a consumer notices an invoice that another process has opened.
const DEMAND_INTERVAL: Duration = Duration::from_millis(200);
/// Minimum time between two searches for missing hold notices. A new terminal of an old account can lack some for good.
const NOTICE_SEARCH_INTERVAL: Duration = Duration::from_secs(60);
/// Time between two requests for a first payment or a gap that no gateway has served.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The verified input of one commit.
enum Input {
    /// Events of the subscription, and the error that followed them.
    Group(Vec<Event>, Option<ClientError>),
    Finding(Box<Finding>),
    /// An event of the hold notices.
    Notice(Box<Event>),
}

/// Applies each final payment of one lane to a [`PaymentHandler`] exactly once, across crashes.
///
/// Payments that no reachable gateway retains are recorded as a gap, and later ones flow. After every audit the consumer
/// asks all gateways for its gaps, and for the refunds of its parked payments. A handler that
/// [needs an assignment](PaymentHandler::NEEDS_ASSIGNMENT) waits at a gap instead.
pub struct Consumer<H> {
    recorder: Recorder<H>,
    subscription: Subscription,
    pool: GatewayPool,
    config: SubscriptionConfig,
    /// Whether the stored cursor is checked against abandoned forks and the operator's first sequence number.
    is_started: bool,
    /// The subscription is not polled before this time.
    resume_time: Instant,
    /// The first input, while it waits for [`Self::start_comparison`].
    first_input: Option<Input>,
    /// The trusted state of the previous process, until the first input starts [`Self::start_comparison`].
    start_client: Option<Box<QueryClient>>,
    start_comparison: Option<BoxFuture<'static, Option<QueryClient>>>,
    follows_notices: bool,
    /// The subscription to hold notices. It starts once the lane's has caught up, so that the validator sets are downloaded once.
    notices: Option<Box<Subscription>>,
    /// The term of the stored copy of the subscription's confirmed state.
    confirmed_term: Term,
    stream: ReceiptStream,
    gap_search: Option<BoxFuture<'static, Finding>>,
    refund_search: Option<BoxFuture<'static, Finding>>,
    notice_search: Option<BoxFuture<'static, Finding>>,
    next_notice_search_time: Instant,
    /// They tell a lagging gateway from a local clock that is ahead, if the first block is old. `None` before that block.
    head_requests: Option<HeadRequests>,
    /// Whether the subscription has delivered a payment or an audit, and so has the validator sets.
    has_verified_block: bool,
    /// An error that followed the payments of the last returned event.
    deferred_error: Option<ClientError>,
    is_always_expecting: bool,
    max_audit_interval: Option<Duration>,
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
        let urls: Vec<_> = pool.get_gateways().iter().map(ToString::to_string).collect();
        database.connection.execute("UPDATE consumer SET gateway_urls = ?", [urls.join("\n")])?;
        let recorder = Recorder::new(database, handler)?;
        let config = SubscriptionConfig { skips_gaps: true, refills_gaps: !H::NEEDS_ASSIGNMENT, ..config };
        let mut subscription =
            Subscription::new(pool.clone(), light_client, stream, recorder.read_next_sequence()?, config);
        match read_confirmed_client(&recorder.database.connection)? {
            Some(client) if client.check_usable(get_unix_time_ms()).is_ok() => {
                subscription.set_confirmed_client(client)
            }
            _ => write_confirmed_client(&recorder.database.connection, Some(subscription.get_confirmed_client()))?,
        }
        let mut consumer = Self {
            pool,
            config,
            is_started: !recovery::needs_fork_check(&recorder.database.connection)? && !recorder.needs_start_proof()?,
            resume_time: Instant::now(),
            first_input: None,
            start_client: Some(subscription.create_query_client().into()),
            start_comparison: None,
            follows_notices: false,
            notices: None,
            recorder,
            confirmed_term: subscription.get_confirmed_client().get_term(),
            subscription,
            stream,
            head_requests: None,
            has_verified_block: false,
            gap_search: None,
            refund_search: None,
            notice_search: None,
            next_notice_search_time: Instant::now(),
            deferred_error: None,
            is_always_expecting: false,
            max_audit_interval: None,
            next_demand_time: Instant::now(),
        };
        consumer.update_demand()?;
        Ok(consumer)
    }

    /// Makes the consumer expect a payment whatever its handler says, for a caller that waits for one itself.
    pub fn set_always_expecting(&mut self, is_always_expecting: bool) {
        self.is_always_expecting = is_always_expecting;
        self.next_demand_time = Instant::now();
    }

    /// Makes the consumer audit its lane at least every `interval`, on the connections that it has anyway. Otherwise one
    /// that expects no payment audits about once an hour.
    pub fn set_max_audit_interval(&mut self, interval: Duration) {
        self.max_audit_interval = Some(interval);
    }

    /// Makes the consumer store the notices of its lane's holds for a [`crate::HoldWebhook`].
    pub fn follow_hold_notices(&mut self) {
        self.follows_notices = true;
    }

    /// Stores the hold notices of all blocks below the finalized one, if the consumer follows them.
    ///
    /// # Errors
    /// As [`Self::process_event`].
    pub async fn finish_hold_notices(&mut self) -> Result<(), ConsumerError> {
        self.start_notices()?;
        let light_client = self.subscription.get_light_client();
        let (end_height, slot_duration_ms) =
            (light_client.get_finalized_height(), light_client.get_parameters().slot_duration_ms);
        let mut audit_delay = Duration::ZERO;
        while let Some(notices) = &mut self.notices {
            notices.set_expecting(true);
            notices.request_audit(std::mem::replace(&mut audit_delay, Duration::from_millis(slot_duration_ms)));
            let result = notices.receive_event().await;
            let kind = self.check_notice(result)?.kind;
            notices::commit_notices(&self.recorder.database, &kind)?;
            // A restricted gateway refuses the audit of a notice account, until the first hold has created it.
            let is_absent =
                matches!(&kind, EventKind::Disconnected(GatewayError::Refused(it)) if it.code == ErrorCode::Forbidden);
            if is_absent || kind.get_audit().is_some_and(|account| account.get_block().get_height() >= end_height) {
                break;
            }
        }
        self.start_notice_search()?;
        while let Some(search) = &mut self.notice_search {
            let finding = search.await;
            self.notice_search = None;
            self.commit_finding(finding)?;
        }
        Ok(())
    }

    fn start_notice_search(&mut self) -> Result<(), StorageError> {
        if let Some(stream) = notices::find_stream(&self.recorder.database)
            && self.follows_notices
            && self.notice_search.is_none()
        {
            let gaps = notices::read_gaps(&self.recorder.database.connection)?;
            self.notice_search = self.start_search(self.subscription.create_query_client(), stream, gaps);
            self.next_notice_search_time = Instant::now() + NOTICE_SEARCH_INTERVAL;
        }
        Ok(())
    }

    fn start_notices(&mut self) -> Result<(), StorageError> {
        if self.follows_notices && self.notices.is_none() && self.has_verified_block {
            self.notices = notices::subscribe_to_notices(
                &self.recorder.database,
                &self.subscription,
                self.pool.clone(),
                self.config,
            )?;
        }
        Ok(())
    }

    /// Returns the `result` of the notices' subscription, after comparing its trusted state with the lane's.
    fn check_notice(&mut self, result: Result<Event, ClientError>) -> Result<Event, ConsumerError> {
        let copy = self.notices.as_ref().map(|notices| notices.get_light_client().clone());
        copy.map_or(Ok(()), |copy| self.compare_state(&copy))?;
        Ok(result?)
    }

    /// Makes the consumer process no payment after `last_sequence`. Its subscription can pass them, and the next consumer of
    /// the database receives them again.
    pub fn set_last_sequence(&mut self, last_sequence: u64) {
        self.recorder.last_sequence = last_sequence;
    }

    /// Returns the database's cursor. Every payment below it is processed, skipped or in a gap.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the database is unreadable.
    pub fn read_next_sequence(&self) -> Result<u64, StorageError> {
        self.recorder.read_next_sequence()
    }

    /// Returns the subscription, whose trusted state equals the stored one.
    pub fn get_subscription(&self) -> &Subscription {
        &self.subscription
    }

    /// Returns the sequence numbers below the cursor that are not processed yet.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the database is unreadable.
    pub fn read_gaps(&self) -> Result<Vec<Range>, StorageError> {
        self.recorder.read_gaps()
    }

    /// Returns whether the consumer is asking the gateways for missing payments or for refunds. An event ends each step.
    pub fn is_searching(&self) -> bool {
        self.gap_search.is_some() || self.refund_search.is_some()
    }

    /// Waits for the next event, and returns it with the new records, after they are durable. The thread blocks during
    /// the commit. Cancelling the call loses no event.
    ///
    /// Events that have already arrived after an [`EventKind::Receipts`] join its commit, so that a busy lane needs few
    /// fsyncs. The result is then the last event, with the records of all.
    ///
    /// # Errors
    /// Returns [`ConsumerError`] if the trusted state is expired or frozen, the consumer could skip a payment, the lane is
    /// assigned to a successor, or the commit fails. Drop the consumer then.
    pub async fn process_event(&mut self) -> Result<(Event, Vec<PaymentRecord>), ConsumerError> {
        if let Some(error) = self.deferred_error.take() {
            return Err(error.into());
        }
        while !self.is_started {
            match Box::pin(self.prepare_cursor()).await {
                Err(ConsumerError::Client(error)) if is_temporary(&error) => {
                    tracing::warn!(%error, "cannot verify the first payment yet");
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
                result => result?,
            }
        }
        let input = self.receive_compared_input().await?;
        self.commit_input(input)
    }

    /// Leaves any abandoned fork, and proves the first payment if the database needs that. It is safe to cancel and to repeat.
    async fn prepare_cursor(&mut self) -> Result<(), ConsumerError> {
        let mut client = self.subscription.create_query_client();
        let result = self.commit_start(&mut client).await;
        self.compare_copy(&client).and(result)?;
        self.subscribe_at_cursor()?;
        self.is_started = true;
        Ok(())
    }

    async fn commit_start(&mut self, client: &mut QueryClient) -> Result<(), ConsumerError> {
        if recovery::needs_fork_check(&self.recorder.database.connection).map_err(StorageError::from)? {
            fork_check::leave_abandoned_fork(&mut self.recorder.database, client).await?;
        }
        if !self.recorder.needs_start_proof()? {
            return Ok(());
        }
        let stated_sequence =
            read_pending_first_sequence(&self.recorder.database.connection).map_err(StorageError::from)?;
        let first_sequence = prove_first_sequence(client, self.stream, stated_sequence).await?;
        // An active store can only have been told to give up a gap.
        if let Some(Ownership { status: LaneStatus::Active { .. }, .. }) = self.recorder.database.read_ownership()? {
            let next_sequence = self.recorder.read_next_sequence()?;
            check_gap(client, self.stream, next_sequence, first_sequence).await?;
        }
        Ok(self.recorder.database.commit_start::<H>(first_sequence, client.get_light_client().get_finalized())?)
    }

    /// Replaces the subscription with one that starts at the stored cursor.
    fn subscribe_at_cursor(&mut self) -> Result<(), StorageError> {
        let next_sequence = self.recorder.return_to_cursor()?;
        let light_client = self.subscription.get_light_client().clone();
        let confirmed_client = self.subscription.get_confirmed_client().clone();
        self.subscription = Subscription::new(self.pool.clone(), light_client, self.stream, next_sequence, self.config);
        self.subscription.set_confirmed_client(confirmed_client);
        self.next_demand_time = Instant::now();
        Ok(())
    }

    /// Returns the next input. The first one waits until its gateway has been compared with the state of the previous process.
    async fn receive_compared_input(&mut self) -> Result<Input, ConsumerError> {
        if self.first_input.is_none() {
            let input = self.receive_input().await?;
            let is_catching_up = |event: &Event| matches!(event.kind, EventKind::Advanced | EventKind::Disconnected(_));
            if matches!(&input, Input::Group(events, _) if events.iter().all(is_catching_up)) {
                return Ok(input);
            }
            let Some(start_client) = self.start_client.take() else { return Ok(input) };
            self.start_comparison =
                Some(compare_start_state(start_client, self.subscription.create_query_client()).boxed());
            self.first_input = Some(input);
        }
        if let Some(result) = OptionFuture::from(self.start_comparison.as_mut()).await {
            self.start_comparison = None;
            result.map_or(Ok(()), |frozen_client| self.compare_copy(&frozen_client))?;
        }
        Ok(self.first_input.take().expect("the input is stored above"))
    }

    fn commit_input(&mut self, input: Input) -> Result<(Event, Vec<PaymentRecord>), ConsumerError> {
        match input {
            Input::Group(events, error) => self.commit_group(events, error),
            Input::Finding(finding) => self.commit_finding(*finding),
            Input::Notice(event) => {
                notices::commit_notices(&self.recorder.database, &event.kind)?;
                Ok((Event::new(EventKind::Advanced, event.gateway_index), Vec::new()))
            }
        }
    }

    async fn receive_input(&mut self) -> Result<Input, ConsumerError> {
        loop {
            let is_resumed = Instant::now() >= self.resume_time;
            tokio::select! {
                biased;
                () = sleep_until(self.next_demand_time) => self.update_demand()?,
                Some(Some(client)) = OptionFuture::from(self.head_requests.as_mut().map(StreamExt::next)) => {
                    self.compare_copy(&client)?;
                    self.recorder.record_final_block(client.get_light_client().get_finalized());
                    if !self.has_pending_heads() {
                        self.subscription.request_audit(Duration::ZERO);
                    }
                }
                Some(finding) = OptionFuture::from(self.gap_search.as_mut()) => {
                    self.gap_search = None;
                    return Ok(Input::Finding(finding.into()));
                }
                Some(finding) = OptionFuture::from(self.refund_search.as_mut()) => {
                    self.refund_search = None;
                    return Ok(Input::Finding(finding.into()));
                }
                Some(finding) = OptionFuture::from(self.notice_search.as_mut()) => {
                    self.notice_search = None;
                    return Ok(Input::Finding(finding.into()));
                }
                () = sleep_until(self.resume_time), if !is_resumed => {}
                result = self.subscription.receive_event(), if is_resumed => {
                    let result = result.inspect(|event| self.start_head_requests(&event.kind));
                    return self.collect_group(result);
                }
                Some(result) = OptionFuture::from(self.notices.as_mut().map(|it| it.receive_event())) => {
                    return Ok(Input::Notice(self.check_notice(result)?.into()));
                }
            }
        }
    }

    /// Starts [`Self::head_requests`] once an event's `kind` shows that the subscription has caught up, so that they are small.
    fn start_head_requests(&mut self, kind: &EventKind) {
        let has_block = kind.get_audit().is_some() || matches!(kind, EventKind::Receipts(_));
        let is_needed = matches!(kind, EventKind::Stalled(..));
        self.has_verified_block |= has_block;
        if has_block && self.head_requests.is_none() {
            // A recent audit confirms the clock, so a later stall of the chain makes no terminal ask all gateways.
            self.head_requests = match is_needed {
                true => Some(request_heads(&self.subscription.create_query_client())),
                false => kind.get_audit().map(|_| HeadRequests::new()),
            };
        }
    }

    fn has_pending_heads(&self) -> bool {
        self.head_requests.as_ref().is_some_and(|requests| !requests.is_empty())
    }

    /// Stores the conflict and fails, if the state of `client` is frozen or contradicts that of the subscription.
    fn compare_copy(&mut self, client: &QueryClient) -> Result<(), ConsumerError> {
        self.compare_state(client.get_light_client())
    }

    fn compare_state(&mut self, copy: &LightClient) -> Result<(), ConsumerError> {
        let Err(error) = self.subscription.compare_copy(copy) else { return Ok(()) };
        self.recorder.database.save_light_client(self.subscription.get_light_client())?;
        Err(error.into())
    }

    /// Follows the application's tables, which other processes can change.
    fn update_demand(&mut self) -> Result<(), StorageError> {
        self.next_demand_time = Instant::now() + DEMAND_INTERVAL;
        audit_record::update_clock_error(&self.recorder.database.connection, self.pool.estimate_clock_error_ms())?;
        if self.recorder.update_clock_offset()? {
            self.subscription.request_audit(Duration::ZERO);
        }
        let (demand, chain_time_ms) = self.recorder.read_demand()?;
        self.start_notices()?;
        for subscription in self.notices.as_deref_mut().into_iter().chain([&mut self.subscription]) {
            subscription.set_expecting(self.is_always_expecting || demand.is_expecting);
        }
        if let Some(interval) = self.max_audit_interval {
            self.subscription.request_audit(interval);
        }
        // The first block after a deadline is final between one and three slots later. Audits get rarer if it is not.
        let slot_duration_ms = self.subscription.get_light_client().get_parameters().slot_duration_ms;
        if let Some(overdue_ms) = demand.deadline_ms.and_then(|it| chain_time_ms.checked_sub(it + slot_duration_ms)) {
            self.subscription.request_audit(Duration::from_millis(overdue_ms / 8));
        }
        Ok(())
    }

    fn collect_group(&mut self, first_result: Result<Event, ClientError>) -> Result<Input, ConsumerError> {
        let (mut events, mut next_result) = (Vec::new(), Some(first_result));
        while let Some(Ok(event)) = next_result.take_if(|result| result.is_ok()) {
            events.push(event);
            next_result = can_extend_group(&events).then(|| self.subscription.receive_event().now_or_never()).flatten();
        }
        if self.subscription.get_light_client().get_conflict().is_some()
            && let Some(Err(error)) = next_result
        {
            // The payments of `events` can be on either side of the conflict.
            self.recorder.database.save_light_client(self.subscription.get_light_client())?;
            return Err(error.into());
        }
        Ok(Input::Group(events, next_result.and_then(Result::err)))
    }

    fn commit_group(
        &mut self,
        mut events: Vec<Event>,
        error: Option<ClientError>,
    ) -> Result<(Event, Vec<PaymentRecord>), ConsumerError> {
        let (records, is_interrupted) = match events.first().map(|event| &event.kind) {
            Some(EventKind::Subscribed | EventKind::Disconnected(_)) => (Vec::new(), false),
            _ => self.commit_events(&events).map(|commit| (commit.records, commit.is_interrupted))?,
        };
        let Some(mut event) = events.pop() else {
            return Err(error.expect("the first result is an event or an error").into());
        };
        self.deferred_error = error;
        event.kind = match is_interrupted {
            true => self.handle_interruption(event.kind)?,
            false => self.report_event(event.kind)?,
        };
        Ok((event, records))
    }

    /// Returns to the stored cursor after the recorder has stopped within a group that ends with the event `kind`.
    fn handle_interruption(&mut self, kind: EventKind) -> Result<EventKind, StorageError> {
        let previous_ownership = self.recorder.get_unassigned_ownership();
        self.subscribe_at_cursor()?;
        // A change of the ownership is an earlier stop than the gap.
        if !matches!(kind, EventKind::Gap(_)) || previous_ownership != self.recorder.get_unassigned_ownership() {
            return Ok(EventKind::Advanced);
        }
        self.resume_time = Instant::now() + RETRY_INTERVAL;
        Ok(self.recorder.restrict_event(kind))
    }

    /// Returns what the subscription's committed event `kind` means for the database.
    fn report_event(&mut self, kind: EventKind) -> Result<EventKind, StorageError> {
        let is_audit = kind.get_audit().is_some();
        if let Some(Ownership { store_id, status }) = self.recorder.get_unassigned_ownership() {
            return match kind {
                _ if is_audit && status == LaneStatus::Replaced => {
                    Err(PositionError::Replaced { store_id, assignment_sequence: self.read_next_sequence()? }.into())
                }
                _ if is_audit => Ok(EventKind::Unassigned(store_id)),
                EventKind::Subscribed | EventKind::Receipts(_) => Ok(EventKind::Advanced),
                kind => Ok(kind),
            };
        }
        if is_audit {
            self.start_searches()?;
        }
        let is_complete = |consumer: &Self| -> Result<bool, StorageError> {
            Ok(consumer.recorder.is_complete()?
                && consumer.read_next_sequence()? == consumer.subscription.get_next_sequence())
        };
        Ok(match kind {
            EventKind::Audited(_) if !is_complete(self)? => EventKind::Advanced,
            kind => self.recorder.restrict_event(kind),
        })
    }

    fn commit_events(&mut self, events: &[Event]) -> Result<Commit, StorageError> {
        let confirmed_client = self.subscription.get_confirmed_client();
        if confirmed_client.get_term() != self.confirmed_term {
            write_confirmed_client(&self.recorder.database.connection, Some(confirmed_client))?;
            self.confirmed_term = confirmed_client.get_term();
        }
        self.recorder.clock_error_ms = self.pool.estimate_clock_error_ms();
        self.recorder.is_lag_possible = self.has_pending_heads() || self.pool.confirms_local_clock();
        self.recorder.commit_events(events, self.subscription.get_light_client(), self.subscription.get_next_sequence())
    }

    fn start_searches(&mut self) -> Result<(), StorageError> {
        if self.gap_search.is_none() {
            self.gap_search =
                self.start_search(self.subscription.create_query_client(), self.stream, self.read_gaps()?);
        }
        if self.refund_search.is_none() {
            let stream = ReceiptStream::Outgoing { address: self.stream.get_address() };
            self.refund_search =
                self.start_search(self.subscription.create_query_client(), stream, self.recorder.read_refund_gaps(0)?);
        }
        if Instant::now() >= self.next_notice_search_time {
            self.start_notice_search()?;
        }
        Ok(())
    }

    fn commit_finding(&mut self, finding: Finding) -> Result<(Event, Vec<PaymentRecord>), ConsumerError> {
        let Finding { client, stream, last_sequence, page } = finding;
        self.compare_copy(&client)?;
        let (page, gateway_index, mut records) = (page?, client.get_gateway_index(), Vec::new());
        let kind = match page.last() {
            last_block if Some(stream) == notices::find_stream(&self.recorder.database) => {
                if last_block.is_some() {
                    notices::commit_filled_page(&self.recorder.database, &page)?;
                    self.start_notice_search()?;
                }
                EventKind::Advanced
            }
            last_block if stream != self.stream => {
                self.recorder.commit_refunds(&page)?;
                let last_receipt = last_block.and_then(|block| block.get_receipts().last());
                let sequence = last_receipt.map_or(last_sequence, |receipt| receipt.outgoing_sequence);
                self.refund_search = self.start_search(client, stream, self.recorder.read_refund_gaps(sequence)?);
                EventKind::Advanced
            }
            // A gap that was recorded during the search has not been requested yet.
            None if self.read_gaps()?.last().is_some_and(|gap| *gap.end() > last_sequence) => EventKind::Advanced,
            None => EventKind::Incomplete(self.read_gaps()?),
            Some(last_block) => {
                records = self.recorder.commit_filled_page(&page)?;
                self.gap_search = self.start_search(client, stream, self.read_gaps()?);
                if self.gap_search.is_none() {
                    self.subscription.request_audit(Duration::ZERO);
                }
                EventKind::Receipts(last_block.clone())
            }
        };
        Ok((Event::new(kind, gateway_index), records))
    }

    fn start_search(
        &self,
        client: QueryClient,
        stream: ReceiptStream,
        ranges: Vec<Range>,
    ) -> Option<BoxFuture<'static, Finding>> {
        // Each audit adds a range of outgoing receipts, and each request has its own cross-check.
        let is_refund_search = stream == (ReceiptStream::Outgoing { address: self.stream.get_address() });
        let ranges = if is_refund_search { ranges::join_adjacent_ranges(&ranges) } else { ranges };
        let min_gateway_count = self.subscription.get_min_gateway_count();
        (!ranges.is_empty()).then(|| search_receipts(client, stream, ranges, min_gateway_count).boxed())
    }
}
