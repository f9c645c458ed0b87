//! Feeds the verified payments of a lane to a sink.

use std::time::Duration;

use futures_util::FutureExt;
use tilbury_api::ErrorCode;
use tilbury_client::{
    ClientError, Event, EventKind, GatewayPool, QueryClient, StateStore, Subscription, SubscriptionConfig,
};
use tilbury_light::LightClient;
use tilbury_terminal::ownership::{AssignmentSearch, LaneStatus, Ownership};

use super::interface::{PaymentSink, SinkCursor, SinkError};
use super::setup::SinkSetup;
use crate::error::PositionError;
use crate::guard::Guard;
use crate::payment::{LaneId, Payment, PaymentRecord, can_extend_group, list_payments, report_foreign_payments};
use crate::queries::{self, has_refusal, is_abandoned};

/// Time between two attempts at an unavailable sink, or at payments that no gateway has served.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Number of payments by which the cursor can lead before a new subscription is cheaper than verifying them.
const MAX_CURSOR_LEAD: u64 = 16_384;

/// Commits each final payment of one lane to a [`PaymentSink`] exactly once and in order, beside any number of other
/// consumers of that sink. It commits only the payments that the lane's account has assigned to the sink.
pub struct SinkConsumer<S> {
    sink: S,
    setup: SinkSetup,
    lane_id: LaneId,
    store: Box<dyn StateStore>,
    /// The content of `store`.
    stored_client: LightClient,
    pool: GatewayPool,
    config: SubscriptionConfig,
    /// `None` until the cursor is known, and after it has turned out to be far from the subscription's position.
    subscription: Option<Subscription>,
    /// It exists while the sink waits for an assignment. The subscription then runs ahead of the cursor.
    search: Option<AssignmentSearch>,
    /// The events that the subscription has yielded, and whose payments the sink may lack.
    pending_events: Vec<Event>,
    /// The sink's cursor when it was last read or written.
    cursor: Option<SinkCursor>,
    last_sequence: u64,
    /// Maximum number of payments in a commit. A timeout halves it, and each full commit raises it by an eighth.
    max_commit_length: usize,
}

impl<S: PaymentSink> SinkConsumer<S> {
    /// Creates a consumer with the trusted state in `store`. It connects in the first call of [`Self::process_event`].
    ///
    /// # Errors
    /// Returns [`SinkError::Client`] if `store` is unreadable.
    pub fn new(
        sink: S,
        setup: SinkSetup,
        store: Box<dyn StateStore>,
        pool: GatewayPool,
        config: SubscriptionConfig,
    ) -> Result<Self, SinkError> {
        let stored_client = store.load_light_client()?;
        let lane_id = LaneId { chain_id: *stored_client.get_chain_id(), address: setup.address, lane: setup.lane };
        let config = SubscriptionConfig { skips_gaps: true, ..config };
        Ok(Self {
            sink,
            setup,
            lane_id,
            store,
            stored_client,
            pool,
            config,
            subscription: None,
            search: None,
            pending_events: Vec::new(),
            cursor: None,
            last_sequence: u64::MAX,
            max_commit_length: usize::MAX,
        })
    }

    /// Makes the consumer commit no payment after `last_sequence`.
    pub fn set_last_sequence(&mut self, last_sequence: u64) {
        self.last_sequence = last_sequence;
    }

    /// Returns the sink's cursor as of the latest event.
    pub fn get_cursor(&self) -> Option<SinkCursor> {
        self.cursor
    }

    /// Waits for the next event, and returns it with the records that this call is known to have committed. The sink has the
    /// complete list. Cancelling the call loses no payment.
    ///
    /// The cursor never passes an [`EventKind::Gap`]: the consumer requests its payments again, until a gateway serves them.
    ///
    /// # Errors
    /// Returns [`SinkError`] if the sink is unusable, its cursor contradicts the setup or the chain, the lane is assigned to a
    /// successor, or the trusted state is expired or frozen. Drop the consumer then.
    pub async fn process_event(&mut self) -> Result<(Event, Vec<PaymentRecord>), SinkError> {
        loop {
            match self.try_process_event().await {
                Err(error) if is_temporary(&error) => {
                    tracing::warn!(%error, "retrying");
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
                result => return result,
            }
        }
    }

    async fn try_process_event(&mut self) -> Result<(Event, Vec<PaymentRecord>), SinkError> {
        let Some(subscription) = &mut self.subscription else {
            self.subscribe_at_cursor().await?;
            return Ok((Event::new(EventKind::Advanced, 0), Vec::new()));
        };
        let result = receive_group(subscription, &mut self.pending_events).await;
        let (light_client, next_sequence) = (subscription.get_light_client().clone(), subscription.get_next_sequence());
        // A frozen state holds the evidence, and the pending payments can be on either side of its conflict.
        self.save_light_client(light_client)?;
        result?;
        if let Some(search) = self.search {
            return Ok((self.continue_search(search).await?, Vec::new()));
        }
        let mut payments = self.list_pending_payments();
        payments.retain(|payment| payment.sequence <= self.last_sequence);
        let (records, cursor) = self.commit_next_payments(&payments).await?;
        self.cursor = Some(cursor);
        if !is_active(cursor) {
            return Ok((self.unsubscribe(), records));
        }
        if find_payment(&payments, cursor).is_some() {
            return Ok((Event::new(EventKind::Advanced, self.pending_events[0].gateway_index), records));
        }
        let mut event = self.pending_events.drain(..).next_back().expect("a group has an event");
        if !(next_sequence..next_sequence + MAX_CURSOR_LEAD).contains(&cursor.next_sequence) {
            self.subscription = None;
        }
        event.kind = self.restrict_event(event.kind, cursor)?;
        Ok((event, records))
    }

    /// Makes the next call start from the sink's cursor, and returns an event for the present one.
    fn unsubscribe(&mut self) -> Event {
        self.subscription = None;
        let gateway_index = self.pending_events.drain(..).next_back().map_or(0, |event| event.gateway_index);
        Event::new(EventKind::Advanced, gateway_index)
    }

    /// Continues `search` with the pending events, and activates the sink at its assignment.
    async fn continue_search(&mut self, mut search: AssignmentSearch) -> Result<Event, SinkError> {
        let cursor = self.cursor.expect("a search starts at a cursor");
        let store_id = search.get_ownership().store_id;
        let is_examined = |assigned_store: &_| *assigned_store == store_id || Guard::Inheritance.is_enabled();
        for payment in self.list_pending_payments() {
            let assigned_store = if Guard::Assignment.is_enabled() {
                payment.get_assigned_store().filter(is_examined)
            } else {
                Some(store_id)
            };
            let Some(activation) = search.examine_payment(assigned_store) else { continue };
            if search.has_disputed_backlog() {
                // Another process can have adopted the backlog meanwhile.
                if self.read_cursor().await? != cursor {
                    return Ok(self.unsubscribe());
                }
                let assignment_sequence = payment.sequence;
                return Err(PositionError::DisputedBacklog {
                    next_sequence: cursor.next_sequence,
                    assignment_sequence,
                }
                .into());
            }
            let new_cursor = SinkCursor {
                next_sequence: activation.next_sequence,
                height: payment.block.height.max(cursor.height),
                ownership: Some(activation.ownership),
            };
            let is_committed = self.sink.commit_payments(self.lane_id, cursor, new_cursor, &[]).await?.is_some();
            if is_committed && new_cursor.next_sequence > cursor.next_sequence {
                report_foreign_payments(cursor.next_sequence, new_cursor.next_sequence);
            }
            return Ok(self.unsubscribe());
        }
        let is_audit = self.pending_events.last().is_some_and(|event| event.kind.get_audit().is_some());
        // Another process or a restore can have changed the cursor.
        if is_audit && self.read_cursor().await? != cursor {
            return Ok(self.unsubscribe());
        }
        self.search = Some(search);
        let mut event = self.pending_events.drain(..).next_back().expect("a group has an event");
        let status = search.get_ownership().status;
        event.kind = match event.kind {
            _ if is_audit && status == LaneStatus::Replaced => {
                return Err(PositionError::Replaced { store_id, assignment_sequence: cursor.next_sequence }.into());
            }
            _ if is_audit => EventKind::Unassigned(store_id),
            EventKind::Subscribed | EventKind::Receipts(_) => EventKind::Advanced,
            // The gap can have an assignment.
            EventKind::Gap(range) if Guard::BridgeGap.is_enabled() => {
                self.subscription = None;
                EventKind::Gap(range)
            }
            kind => kind,
        };
        Ok(event)
    }

    fn save_light_client(&mut self, light_client: LightClient) -> Result<(), SinkError> {
        if light_client != self.stored_client {
            self.store.save_light_client(&light_client)?;
            self.stored_client = light_client;
        }
        Ok(())
    }

    async fn subscribe_at_cursor(&mut self) -> Result<(), SinkError> {
        let cursor = if self.cursor.is_some() {
            tokio::time::sleep(RETRY_INTERVAL).await;
            self.read_cursor().await?
        } else {
            let mut client = QueryClient::new(self.pool.clone(), self.stored_client.clone(), Default::default());
            let result = self.prepare_cursor(&mut client).await;
            // A subscription compares forks from its first state, so only a conflict is worth storing here.
            if client.get_light_client().get_conflict().is_some() {
                self.save_light_client(client.get_light_client().clone())?;
            }
            result?
        };
        let (pool, light_client, stream) = (self.pool.clone(), self.stored_client.clone(), self.setup.get_stream());
        self.subscription = Some(Subscription::new(pool, light_client, stream, cursor.next_sequence, self.config));
        self.search = cursor.ownership.ok_or(SinkError::NeedsUpgrade)?.start_search(cursor.next_sequence);
        self.cursor = Some(cursor);
        Ok(())
    }

    /// Returns the cursor at which this process starts, unless the payment before it is from another fork.
    async fn prepare_cursor(&mut self, client: &mut QueryClient) -> Result<SinkCursor, SinkError> {
        let cursor = self.setup.prepare_cursor(&mut self.sink, self.lane_id, client).await?;
        let sequence = cursor.next_sequence - 1;
        let Some(block) = self.sink.read_block(self.lane_id, sequence).await? else { return Ok(cursor) };
        // A stalled chain proves an old block too.
        *client = QueryClient::new(self.pool.clone(), client.get_light_client().clone(), self.config.to_query_config());
        match is_abandoned(client, block).await {
            Ok(true) => Err(SinkError::ForkedPayment(sequence)),
            Err(error) if !has_refusal(&error, ErrorCode::Pruned) => Err(error.into()),
            _ => Ok(cursor),
        }
    }

    /// Fails if another consumer has committed the last of `payments` below `cursor` from another block.
    async fn compare_committed_payment(&mut self, payments: &[Payment], cursor: SinkCursor) -> Result<(), SinkError> {
        let Some(payment) = payments.iter().rfind(|payment| payment.sequence < cursor.next_sequence) else {
            return Ok(());
        };
        match self.sink.read_block(self.lane_id, payment.sequence).await? {
            Some(block) if block != payment.block => Err(SinkError::ForkedPayment(payment.sequence)),
            _ => Ok(()),
        }
    }

    async fn read_cursor(&mut self) -> Result<SinkCursor, SinkError> {
        let cursor = self.sink.read_cursor(self.lane_id).await?;
        cursor.ok_or_else(|| SinkError::Unusable("the lane's cursor has been deleted".into()))
    }

    fn list_pending_payments(&self) -> Vec<Payment> {
        let blocks = self.pending_events.iter().filter_map(|event| match &event.kind {
            EventKind::Receipts(verified) => Some(verified),
            _ => None,
        });
        blocks.flat_map(list_payments).collect()
    }

    /// Makes at most one commit of `payments`, from the sink's cursor on. Returns its records, and the cursor after that.
    async fn commit_next_payments(
        &mut self,
        payments: &[Payment],
    ) -> Result<(Vec<PaymentRecord>, SinkCursor), SinkError> {
        // The first attempt assumes that no other consumer was faster.
        let mut cursor = self.cursor.expect("a subscription starts at a cursor");
        let mut is_read = false;
        loop {
            if is_read || find_payment(payments, cursor).is_some() {
                self.compare_committed_payment(payments, cursor).await?;
            }
            match find_payment(payments, cursor).filter(|_| is_active(cursor)) {
                Some(index) => {
                    if let Some(result) = self.commit_chunk(cursor, &payments[index..]).await? {
                        return Ok(result);
                    }
                }
                None if is_read => return Ok((Vec::new(), cursor)),
                None => {}
            }
            cursor = self.read_cursor().await?;
            is_read = true;
        }
    }

    /// Commits the first of `payments` and some that follow it, if the sink still has the active `cursor`, which is at that payment.
    async fn commit_chunk(
        &mut self,
        cursor: SinkCursor,
        payments: &[Payment],
    ) -> Result<Option<(Vec<PaymentRecord>, SinkCursor)>, SinkError> {
        let ownership = cursor.ownership.ok_or(SinkError::NeedsUpgrade)?;
        let is_own = |payment: &&Payment| {
            !(ownership.is_replaced_by(payment.sequence, payment.get_assigned_store()) && Guard::Successor.is_enabled())
        };
        let chunk = &payments[..payments.iter().take(self.max_commit_length).take_while(is_own).count()];
        let new_cursor = match chunk.last() {
            Some(last) => SinkCursor { next_sequence: last.sequence + 1, height: last.block.height, ..cursor },
            None => SinkCursor { ownership: Some(ownership.with_status(LaneStatus::Replaced)), ..cursor },
        };
        let result = self.sink.commit_payments(self.lane_id, cursor, new_cursor, chunk).await;
        match result {
            Err(SinkError::Timeout(_)) => self.max_commit_length = chunk.len().div_ceil(2).max(1),
            Ok(Some(_)) if chunk.len() == self.max_commit_length => self.max_commit_length += chunk.len().div_ceil(8),
            _ => {}
        }
        let Some(outcomes) = result? else { return Ok(None) };
        let records = chunk.iter().zip(outcomes).map(|(payment, outcome)| PaymentRecord::new(payment.clone(), outcome));
        Ok(Some((records.collect(), new_cursor)))
    }

    /// Returns what the subscription's event `kind` means for a sink at `cursor`.
    fn restrict_event(&self, kind: EventKind, cursor: SinkCursor) -> Result<EventKind, PositionError> {
        let next_sequence = cursor.next_sequence;
        if let Some(account) = kind.get_audit() {
            let proven_count = self.setup.get_stream().get_counter(account.get_record());
            // An account's state excludes its own block.
            if proven_count + 1 < next_sequence && account.get_block().get_height() > cursor.height {
                return Err(PositionError::CounterAhead { proven_count, next_sequence });
            } else if proven_count >= next_sequence {
                return Ok(EventKind::Advanced);
            }
        }
        Ok(match kind {
            EventKind::Gap(range) if range.contains(&next_sequence) => EventKind::Gap(next_sequence..=*range.end()),
            EventKind::Gap(_) => EventKind::Advanced,
            kind => kind,
        })
    }
}

fn is_temporary(error: &SinkError) -> bool {
    match error {
        SinkError::Unavailable(_) | SinkError::Timeout(_) => true,
        SinkError::Client(error) => queries::is_temporary(error),
        _ => false,
    }
}

fn is_active(cursor: SinkCursor) -> bool {
    matches!(cursor.ownership, Some(Ownership { status: LaneStatus::Active { .. }, .. }))
}

/// Returns the index of the payment at `cursor` in `payments`.
fn find_payment(payments: &[Payment], cursor: SinkCursor) -> Option<usize> {
    payments.binary_search_by_key(&cursor.next_sequence, |payment| payment.sequence).ok()
}

/// Waits until `events` has an event, and adds those that have already arrived after its payments.
async fn receive_group(subscription: &mut Subscription, events: &mut Vec<Event>) -> Result<(), ClientError> {
    if events.is_empty() {
        events.push(subscription.receive_event().await?);
    }
    while can_extend_group(events)
        && let Some(result) = subscription.receive_event().now_or_never()
    {
        events.push(result?);
    }
    Ok(())
}
