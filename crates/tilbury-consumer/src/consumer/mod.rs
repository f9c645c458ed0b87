//! Exactly-once processing of a lane's payments.

mod audit_record;
mod chain_clock;
mod database;
mod effects;
#[cfg(test)]
mod model;
mod notices;
mod operator_keys;
mod payment;
mod position;
mod ranges;
mod recorder;
mod records;
mod recovery;
mod refunds;
mod schema;
mod search;
mod shared_writer;
mod skipped;
mod start;

use std::time::Duration;

pub(crate) use audit_record::{read_audit_record, read_clock_error_ms, request_later_audit};
pub use database::{ConsumerDatabase, ConsumerSetup};
pub use effects::add_to_checksum;
pub(crate) use effects::{is_acceptance_unknown, raise_revision};
use futures_util::future::{BoxFuture, OptionFuture, try_join};
use futures_util::{FutureExt, StreamExt};
pub(crate) use payment::list_payments;
pub use payment::{Completeness, Demand, Outcome, Payment, PaymentHandler, PaymentRecord, Refund, RepeatRule};
pub(crate) use position::Progress;
pub(crate) use position::identity::is_bound_to_file;
pub(crate) use position::marker::{MarkerRecord, read_marker_directory};
pub(crate) use position::publisher::PositionPublisher;
use position::succession::Succession;
pub(crate) use position::succession::{Claim, ClaimRegister, report_unauthenticated_claim};
pub use position::takeover::SinkMarker;
use ranges::Range;
pub(crate) use ranges::{
    MISSING, SKIPPED, insert_range, read_first_complete_sequence, read_first_unprocessed_sequence,
    read_last_skipped_sequence, read_ranges,
};
use recorder::Recorder;
pub use records::{
    AssetTotals, PaymentFilter, Total, prune_payment_records, read_abandoned_records, read_payment_records,
};
pub(crate) use records::{read_record_page, read_refundable_payments, read_unrefunded_payments};
pub(crate) use recovery::{has_refusal, is_abandoned};
pub(crate) use refunds::{
    create_query_client, is_refund_of, read_next_outgoing_sequence, read_refund_gaps, restart_refund_search,
    update_refunded_flag,
};
pub(crate) use schema::{
    check_role, has_invoices, open_any_database, open_shared_database, read_lane_id, read_light_client,
    read_stored_client,
};
use schema::{read_confirmed_client, write_confirmed_client};
pub use schema::{read_consumer_role, read_gaps, read_pruned_ranges, read_skipped_ranges};
use search::{Finding, HeadRequests, compare_start_state, request_heads, search_receipts, wait_for_later_block};
pub(crate) use shared_writer::{ConsumerState, commit_repeatable_write, commit_shared_write, store_conflict};
use skipped::SkippedPayments;
use tilbury_api::{ErrorCode, ReceiptStream};
use tilbury_light::{LightClient, VerifiedHeader, VerifiedReceipts};
use tilbury_types::Term;
use tokio::time::{Instant, sleep_until};

use tilbury_client::{
    ClientError, Event, EventKind, GatewayError, GatewayPool, PositionError, QueryClient, StateStore, StorageError,
    Subscription, SubscriptionConfig, get_unix_time_ms,
};

/// Maximum number of events in one commit. An event has at most 64 payments.
pub(crate) const MAX_GROUP_EVENT_COUNT: usize = 64;
/// Time after which a consumer notices an invoice that another process has opened.
const DEMAND_INTERVAL: Duration = Duration::from_millis(200);
/// Minimum time between two searches for missing hold notices. A new terminal of an old account can lack some for good.
const NOTICE_SEARCH_INTERVAL: Duration = Duration::from_secs(60);

/// An event, the client that has waited for a later block, and that block unless the chain has stalled.
type DelayedEvent = (Event, QueryClient, Result<Option<VerifiedHeader>, ClientError>);

/// The verified input of one commit.
enum Input {
    /// Events of the subscription, and the error that followed them.
    Group(Vec<Event>, Option<ClientError>),
    Finding(Box<Finding>),
    /// An event of the hold notices.
    Notice(Box<Event>),
}

/// An input, the client that has fetched the skipped payments that it can repeat, and those payments.
type DelayedInput = (Input, QueryClient, Result<SkippedPayments, ClientError>);

/// Applies each final payment of one lane to a [`PaymentHandler`] exactly once, across crashes.
///
/// Payments that no reachable gateway retains are recorded as a gap, and later ones flow. After every audit the consumer
/// asks all gateways for its gaps, and for the refunds of its parked payments.
pub struct Consumer<H> {
    recorder: Recorder<H>,
    subscription: Subscription,
    pool: GatewayPool,
    config: SubscriptionConfig,
    publisher: PositionPublisher,
    succession: Succession,
    /// The next input, while it waits for [`Self::publisher`].
    unpublished_input: Option<Input>,
    /// Whether the last records can be of an abandoned fork.
    needs_fork_check: bool,
    /// The trusted state of the previous process, until the first input starts [`Self::start_comparison`].
    start_client: Option<Box<QueryClient>>,
    start_comparison: Option<BoxFuture<'static, Option<QueryClient>>>,
    follows_notices: bool,
    /// The subscription to hold notices. It starts once the position is proven, so that the validator sets are downloaded once.
    notices: Option<Box<Subscription>>,
    /// The term of the stored copy of the subscription's confirmed state.
    confirmed_term: Term,
    stream: ReceiptStream,
    gap_search: Option<BoxFuture<'static, Finding>>,
    refund_search: Option<BoxFuture<'static, Finding>>,
    notice_search: Option<BoxFuture<'static, Finding>>,
    next_notice_search_time: Instant,
    /// Yields the subscription's latest event, which is not committed yet, once a later block has dated it.
    delayed_event: Option<BoxFuture<'static, DelayedEvent>>,
    /// They date the first start of a new or copied database, and any start at a gateway whose block is old.
    /// `None` before they are sent.
    head_requests: Option<HeadRequests>,
    /// The event with the first payment, while it waits for [`Self::head_requests`].
    undated_payment: Option<Event>,
    /// Yields the next input, once the skipped payments that it can repeat are fetched.
    delayed_input: Option<BoxFuture<'static, DelayedInput>>,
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
        let urls: Vec<_> = pool.get_gateways().iter().map(ToString::to_string).collect();
        database.connection.execute("UPDATE consumer SET gateway_urls = ?", [urls.join("\n")])?;
        let (recorder, next_sequence) = Recorder::new(database, handler)?;
        let config = SubscriptionConfig { skips_gaps: true, refills_gaps: true, ..config };
        let mut subscription = Subscription::new(pool.clone(), light_client, stream, next_sequence, config);
        match read_confirmed_client(&recorder.database.connection)? {
            Some(client) if client.check_usable(get_unix_time_ms()).is_ok() => {
                subscription.set_confirmed_client(client)
            }
            _ => write_confirmed_client(&recorder.database.connection, Some(subscription.get_confirmed_client()))?,
        }
        let (deferred_error, next_demand_time) = (None, Instant::now());
        let mut consumer = Self {
            publisher: PositionPublisher::new(&recorder.database.connection, pool.clone(), config)?,
            succession: Succession::new(&recorder.database.connection, pool.clone(), config)?,
            needs_fork_check: recovery::needs_fork_check(&recorder.database.connection)?,
            pool,
            config,
            unpublished_input: None,
            start_client: Some(subscription.create_query_client().into()),
            start_comparison: None,
            follows_notices: false,
            notices: None,
            recorder,
            confirmed_term: subscription.get_confirmed_client().get_term(),
            subscription,
            stream,
            delayed_event: None,
            head_requests: None,
            undated_payment: None,
            delayed_input: None,
            gap_search: None,
            refund_search: None,
            notice_search: None,
            next_notice_search_time: Instant::now(),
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

    /// Makes the consumer store the notices of its lane's holds for a [`crate::HoldWebhook`].
    pub fn follow_hold_notices(&mut self) {
        self.follows_notices = true;
    }

    /// Stores the hold notices of all blocks below the finalized one, if the consumer follows them.
    ///
    /// # Errors
    /// As [`Self::process_event`].
    pub async fn finish_hold_notices(&mut self) -> Result<(), ClientError> {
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
        if self.follows_notices && self.notices.is_none() && self.recorder.is_position_proven() {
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
    fn check_notice(&mut self, result: Result<Event, ClientError>) -> Result<Event, ClientError> {
        let copy = self.notices.as_ref().map(|notices| notices.get_light_client().clone());
        copy.map_or(Ok(()), |copy| self.compare_state(&copy)).and(result)
    }

    /// Returns whether the database is new or a copy, and no final block follows its start yet. A block's timestamp can precede
    /// its proposal, so meanwhile a new payment can look older than the database, and stop the consumer.
    pub fn is_starting(&self) -> bool {
        self.recorder.is_first_start() && !self.recorder.is_position_proven()
    }

    /// Makes the consumer process no payment after `last_sequence`. Its subscription can pass them, and the next consumer of
    /// the database receives them again.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the database is unreadable.
    pub fn set_last_sequence(&mut self, last_sequence: u64) -> Result<(), StorageError> {
        self.recorder.set_last_sequence(last_sequence)
    }

    /// Returns the subscription, whose trusted state equals the stored one.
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
        self.gap_search.is_some() || self.refund_search.is_some()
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
        if self.needs_fork_check {
            Box::pin(self.leave_abandoned_fork()).await?;
        }
        let delayed_input = match &mut self.delayed_input {
            Some(delayed_input) => delayed_input,
            None => {
                let input = self.receive_published_input().await?;
                let ranges = self.recorder.list_unexamined_ranges(&self.list_blocks(&input))?;
                if ranges.is_empty() {
                    return self.commit_input(input);
                }
                let delayed_input = self.fetch_skipped_payments(input, ranges);
                self.delayed_input.insert(delayed_input)
            }
        };
        let (input, client, result) = delayed_input.await;
        self.delayed_input = None;
        self.compare_copy(&client)?;
        self.recorder.skipped_payments = result?;
        self.commit_input(input)
    }

    async fn leave_abandoned_fork(&mut self) -> Result<(), ClientError> {
        let mut client = self.subscription.create_query_client();
        let result = recovery::leave_abandoned_fork(&mut self.recorder.database, &mut client).await;
        self.compare_copy(&client).and(result)?;
        if self.recorder.follow_rewind()? {
            let (database, light_client) =
                (&self.recorder.database.connection, self.subscription.get_light_client().clone());
            let next_sequence = read_first_unprocessed_sequence(database).map_err(StorageError::from)?;
            self.subscription =
                Subscription::new(self.pool.clone(), light_client, self.stream, next_sequence, self.config);
            self.publisher = PositionPublisher::new(database, self.pool.clone(), self.config)?;
        }
        self.needs_fork_check = false;
        Ok(())
    }

    /// Returns the next input, once a gateway knows that this database processes its payments.
    async fn receive_published_input(&mut self) -> Result<Input, ClientError> {
        if self.unpublished_input.is_none() {
            let input = self.receive_input().await?;
            // No gateway may be reachable, and such an input has no effect.
            let is_failure = |event: &Event| matches!(event.kind, EventKind::Disconnected(_));
            if matches!(&input, Input::Group(events, _) if events.iter().all(is_failure)) {
                return Ok(input);
            }
            // A published payment that the commit refuses would count as processed for every other copy of the database.
            if let Input::Group(events, _) = &input {
                self.recorder.check_payments(events, self.subscription.get_light_client())?;
            }
            let is_advance = |event: &Event| event.kind == EventKind::Advanced;
            let is_catching_up = matches!(&input, Input::Group(events, _) if events.iter().all(is_advance));
            let compare_states = |client| compare_start_state(client, self.subscription.create_query_client()).boxed();
            self.start_comparison = self.start_client.take_if(|_| !is_catching_up).map(compare_states);
            self.unpublished_input = Some(input);
        }
        let next_sequence =
            self.unpublished_input.as_ref().and_then(|it| self.recorder.find_next_sequence(&self.list_blocks(it)));
        if let Some(result) = OptionFuture::from(self.start_comparison.as_mut()).await {
            self.start_comparison = None;
            result.map_or(Ok(()), |frozen_client| self.compare_copy(&frozen_client))?;
        }
        let is_start_valid = match &self.unpublished_input {
            Some(Input::Group(events, _)) => self.recorder.confirms_first_sequence(events),
            _ => self.recorder.is_position_proven(),
        };
        let (database, handler) = (&mut self.recorder.database.connection, &self.recorder.handler);
        // The checks overlap, so that a silent gateway delays a start once. A rollback has the more specific error.
        let check_claim = self.succession.wait_for_check().map(Ok);
        try_join(self.publisher.check_position(database), check_claim).await?;
        self.succession
            .prepare_commit(database, |database| Ok(is_start_valid && handler.read_demand(database)?.is_expecting))
            .await?;
        self.publisher.prepare_commit(database, next_sequence).await?;
        Ok(self.unpublished_input.take().expect("the input is stored above"))
    }

    /// Returns the lane's payments in `input`.
    fn list_blocks<'a>(&self, input: &'a Input) -> Vec<&'a VerifiedReceipts> {
        let get_block =
            |event: &'a Event| if let EventKind::Receipts(block) = &event.kind { Some(block) } else { None };
        match input {
            Input::Group(events, _) => events.iter().filter_map(get_block).collect(),
            Input::Finding(finding) => {
                finding.page.iter().flatten().filter(|_| finding.stream == self.stream).collect()
            }
            Input::Notice(_) => Vec::new(),
        }
    }

    fn fetch_skipped_payments(&mut self, input: Input, ranges: Vec<Range>) -> BoxFuture<'static, DelayedInput> {
        let mut client = self.subscription.create_query_client().with_default_retries();
        let (mut payments, stream) = (std::mem::take(&mut self.recorder.skipped_payments), self.stream);
        Box::pin(async move {
            for range in ranges {
                if let Err(error) = payments.fetch_range(&mut client, stream, range).await {
                    return (input, client, Err(error));
                }
            }
            (input, client, Ok(payments))
        })
    }

    fn commit_input(&mut self, input: Input) -> Result<(Event, Vec<PaymentRecord>), ClientError> {
        match input {
            Input::Group(events, error) => self.commit_group(events, error),
            Input::Finding(finding) => self.commit_finding(*finding),
            Input::Notice(event) => {
                notices::commit_notices(&self.recorder.database, &event.kind)?;
                Ok((Event::new(EventKind::Advanced, event.gateway_index), Vec::new()))
            }
        }
    }

    async fn receive_input(&mut self) -> Result<Input, ClientError> {
        loop {
            if !self.has_pending_heads()
                && let Some(event) = self.undated_payment.take()
            {
                if !self.recorder.needs_later_block(&event.kind)? {
                    return self.collect_group(Ok(event));
                }
                self.delay_event(event);
            }
            let is_delaying = self.delayed_event.is_some() || self.undated_payment.is_some();
            tokio::select! {
                biased;
                () = sleep_until(self.next_demand_time) => self.update_demand()?,
                Some(Some(client)) = OptionFuture::from(self.head_requests.as_mut().map(StreamExt::next)) => {
                    self.compare_copy(&client)?;
                    self.record_later_block(Some(client.get_light_client().get_finalized().clone()))?;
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
                Some(result) = OptionFuture::from(self.delayed_event.as_mut()) => {
                    self.delayed_event = None;
                    let (event, client, result) = result;
                    self.compare_copy(&client)?;
                    self.record_later_block(result?)?;
                    return self.collect_group(Ok(event));
                }
                result = self.subscription.receive_event(), if !is_delaying => {
                    self.recorder.clock_error_ms = self.pool.estimate_clock_error_ms();
                    match result.inspect(|event| self.start_head_requests(&event.kind)) {
                        Ok(event) if self.needs_heads(&event.kind) => self.undated_payment = Some(event),
                        Ok(event) if self.recorder.needs_later_block(&event.kind)? => self.delay_event(event),
                        Ok(event) if self.recorder.refutes_position(&event.kind) => self.delay_audit(event),
                        result => return self.collect_group(result),
                    }
                }
                Some(result) = OptionFuture::from(self.notices.as_mut().map(|it| it.receive_event())), if !is_delaying => {
                    return Ok(Input::Notice(self.check_notice(result)?.into()));
                }
            }
        }
    }

    /// Starts [`Self::head_requests`] once an event's `kind` shows that the subscription has caught up, so that they are small.
    fn start_head_requests(&mut self, kind: &EventKind) {
        let has_block = kind.get_audit().is_some() || matches!(kind, EventKind::Receipts(_));
        let is_needed = self.recorder.is_first_start() || matches!(kind, EventKind::Stalled(..));
        if has_block && self.head_requests.is_none() {
            // A recent audit dates the process, so a later stall of the chain makes no terminal ask all gateways.
            self.head_requests = match is_needed {
                true => Some(request_heads(&self.subscription.create_query_client())),
                false => kind.get_audit().map(|_| HeadRequests::new()),
            };
        }
    }

    fn has_pending_heads(&self) -> bool {
        self.head_requests.as_ref().is_some_and(|requests| !requests.is_empty())
    }

    /// Returns whether the event `kind` is a first payment that a pending head request can still date before this database.
    fn needs_heads(&self, kind: &EventKind) -> bool {
        matches!(kind, EventKind::Receipts(_)) && self.recorder.is_first_start() && self.has_pending_heads()
    }

    fn delay_event(&mut self, event: Event) {
        let mut client = self.subscription.create_query_client();
        self.delayed_event = Some(Box::pin(async {
            let result = wait_for_later_block(&mut client).await;
            (event, client, result)
        }));
    }

    /// Holds the audit `event` until the highest finalized block of all gateways has dated the start of this process. By a
    /// local clock that is behind, a lagging gateway's block from before that start appears to follow it.
    fn delay_audit(&mut self, event: Event) {
        let (mut client, address) = (self.subscription.create_query_client(), self.stream.get_address());
        self.delayed_event = Some(Box::pin(async move {
            // Only the state of `client` is needed, which also has any conflict. If no gateway answers, the audit decides.
            let _ = client.fetch_later_account(&address, 0, Duration::ZERO).await;
            let block = client.get_light_client().get_finalized().clone();
            (event, client, Ok(Some(block)))
        }));
    }

    /// Dates the start of this process by `block`, which is `None` in a stall.
    fn record_later_block(&mut self, block: Option<VerifiedHeader>) -> Result<(), StorageError> {
        let next_sequence = ranges::read_next_sequence(&self.recorder.database.connection)?;
        Ok(self.recorder.record_later_block(&block.ok_or(PositionError::Unconfirmed { next_sequence })?)?)
    }

    /// Stores the conflict and fails, if the state of `client` is frozen or contradicts that of the subscription.
    fn compare_copy(&mut self, client: &QueryClient) -> Result<(), ClientError> {
        self.compare_state(client.get_light_client())
    }

    fn compare_state(&mut self, copy: &LightClient) -> Result<(), ClientError> {
        let Err(error) = self.subscription.compare_copy(copy) else { return Ok(()) };
        self.recorder.database.save_light_client(self.subscription.get_light_client())?;
        Err(error)
    }

    /// Follows the application's tables, which other processes can change.
    fn update_demand(&mut self) -> Result<(), StorageError> {
        self.next_demand_time = Instant::now() + DEMAND_INTERVAL;
        audit_record::update_clock_error(&self.recorder.database.connection, self.pool.estimate_clock_error_ms())?;
        if self.recorder.update_clock_offset()? {
            self.subscription.request_audit(Duration::ZERO);
        }
        let (demand, chain_time_ms) = self.recorder.read_demand()?;
        self.publisher.poll_gateways(&self.recorder.database.connection)?;
        self.start_notices()?;
        for subscription in self.notices.as_deref_mut().into_iter().chain([&mut self.subscription]) {
            subscription.set_expecting(self.is_always_expecting || demand.is_expecting);
        }
        // The first block after a deadline is final between one and three slots later. Audits get rarer if it is not.
        let slot_duration_ms = self.subscription.get_light_client().get_parameters().slot_duration_ms;
        if let Some(overdue_ms) = demand.deadline_ms.and_then(|it| chain_time_ms.checked_sub(it + slot_duration_ms)) {
            self.subscription.request_audit(Duration::from_millis(overdue_ms / 8));
        }
        Ok(())
    }

    fn collect_group(&mut self, first_result: Result<Event, ClientError>) -> Result<Input, ClientError> {
        let (mut events, mut next_result) = (Vec::new(), Some(first_result));
        while let Some(Ok(event)) = next_result.take_if(|result| result.is_ok()) {
            let can_extend = matches!(event.kind, EventKind::Receipts(_)) && events.len() + 1 < MAX_GROUP_EVENT_COUNT;
            events.push(event);
            next_result = can_extend.then(|| self.subscription.receive_event().now_or_never()).flatten();
        }
        if self.subscription.get_light_client().get_conflict().is_some()
            && let Some(Err(error)) = next_result
        {
            // The payments of `events` can be on either side of the conflict.
            self.recorder.database.save_light_client(self.subscription.get_light_client())?;
            return Err(error);
        }
        Ok(Input::Group(events, next_result.and_then(Result::err)))
    }

    fn commit_group(
        &mut self,
        mut events: Vec<Event>,
        error: Option<ClientError>,
    ) -> Result<(Event, Vec<PaymentRecord>), ClientError> {
        let records = match events.first().map(|event| &event.kind) {
            Some(EventKind::Subscribed | EventKind::Disconnected(_)) => Vec::new(),
            _ => self.commit_events(&events)?,
        };
        let Some(mut event) = events.pop() else {
            return Err(error.expect("the first result is an event or an error"));
        };
        self.deferred_error = error;
        if event.kind.get_audit().is_some() && self.recorder.is_position_proven() {
            self.start_searches()?;
        }
        event.kind = match event.kind {
            EventKind::Audited(_) if !self.confirm_audit()? => EventKind::Advanced,
            kind => self.recorder.restrict_event(kind),
        };
        Ok((event, records))
    }

    fn commit_events(&mut self, events: &[Event]) -> Result<Vec<PaymentRecord>, StorageError> {
        let confirmed_client = self.subscription.get_confirmed_client();
        if confirmed_client.get_term() != self.confirmed_term {
            write_confirmed_client(&self.recorder.database.connection, Some(confirmed_client))?;
            self.confirmed_term = confirmed_client.get_term();
        }
        self.recorder.clock_error_ms = self.pool.estimate_clock_error_ms();
        self.recorder.has_pending_heads = self.has_pending_heads();
        self.recorder.is_local_clock_confirmed = self.subscription.get_pool().confirms_local_clock();
        self.recorder.commit_events(events, self.subscription.get_light_client(), self.subscription.get_next_sequence())
    }

    /// Returns whether the latest audit shows that no payment is missing.
    fn confirm_audit(&mut self) -> Result<bool, StorageError> {
        if !self.recorder.is_position_proven() {
            let slot_duration_ms = self.subscription.get_light_client().get_parameters().slot_duration_ms;
            self.subscription.request_audit(Duration::from_millis(slot_duration_ms));
        }
        let next_sequence = ranges::read_next_sequence(&self.recorder.database.connection)?;
        Ok(self.recorder.is_complete()? && next_sequence == self.subscription.get_next_sequence())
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

    fn commit_finding(&mut self, finding: Finding) -> Result<(Event, Vec<PaymentRecord>), ClientError> {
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
