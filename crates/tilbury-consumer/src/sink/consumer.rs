//! Feeds the verified payments of a lane to a sink.

use std::time::Duration;

use futures_util::FutureExt;
use tilbury_api::ErrorCode;
use tilbury_client::{
    ClientError, Event, EventKind, GatewayPool, PositionError, QueryClient, StateStore, Subscription,
    SubscriptionConfig,
};
use tilbury_light::LightClient;
use tokio::task::JoinSet;

use super::{LaneId, PaymentSink, SinkCursor, SinkError, SinkSetup};
use crate::consumer::{MAX_GROUP_EVENT_COUNT, has_refusal, is_abandoned, list_payments};
use crate::{Payment, PaymentRecord, SinkMarker};

/// Time between two attempts at an unavailable sink, or at payments that no gateway has served.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Number of payments by which the cursor can lead before a new subscription is cheaper than verifying them.
const MAX_CURSOR_LEAD: u64 = 16_384;

/// Commits each final payment of one lane to a [`PaymentSink`] exactly once and in order, beside any number of other
/// consumers of that sink.
pub struct SinkConsumer<S> {
    sink: S,
    setup: SinkSetup,
    /// The arguments of [`Self::set_takeover`].
    takeover: Option<(SinkMarker, bool)>,
    is_new_sink: bool,
    claim_tasks: JoinSet<()>,
    lane_id: LaneId,
    store: Box<dyn StateStore>,
    /// The content of `store`.
    stored_client: LightClient,
    pool: GatewayPool,
    config: SubscriptionConfig,
    /// `None` until the cursor is known, and after it has turned out to be far from the subscription's position.
    subscription: Option<Subscription>,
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
        let (subscription, pending_events, cursor) = Default::default();
        Ok(Self {
            sink,
            setup,
            takeover: None,
            is_new_sink: false,
            claim_tasks: JoinSet::new(),
            lane_id,
            store,
            stored_client,
            pool,
            config,
            subscription,
            pending_events,
            cursor,
            last_sequence: u64::MAX,
            max_commit_length: usize::MAX,
        })
    }

    /// Makes the creation of the cursor stop the lane's previous [`crate::Bridge`] for good, through `marker`. That bridge must be
    /// on this machine, and exactly at [`SinkSetup::first_sequence`], unless the operator states that it `is_lost`.
    pub fn set_takeover(&mut self, marker: SinkMarker, is_lost: bool) {
        self.takeover = Some((marker, is_lost));
    }

    /// States that the sink replaces the lane's earlier consumer, which rules out [`SinkError::LostCursor`] and
    /// [`SinkError::Replaced`].
    pub fn set_new_sink(&mut self, is_new_sink: bool) {
        self.is_new_sink = is_new_sink;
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
    /// Returns [`SinkError`] if the sink is unusable, its cursor contradicts the setup or the chain, or the trusted state is
    /// expired or frozen. Drop the consumer then.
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
        let payments = self.list_pending_payments();
        let (records, cursor) = self.commit_next_payments(&payments).await?;
        self.cursor = Some(cursor);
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
        self.cursor = Some(cursor);
        Ok(())
    }

    /// Returns the cursor at which this process starts, unless the payment before it is from another fork.
    async fn prepare_cursor(&mut self, client: &mut QueryClient) -> Result<SinkCursor, SinkError> {
        let cursor;
        (cursor, self.claim_tasks) = self
            .setup
            .prepare_cursor(&mut self.sink, self.lane_id, client, self.takeover.as_ref(), self.is_new_sink)
            .await?;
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
        blocks.flat_map(list_payments).filter(|payment| payment.sequence <= self.last_sequence).collect()
    }

    /// Makes at most one commit of `payments`, from the sink's cursor on. Returns its records, and the cursor after that.
    async fn commit_next_payments(
        &mut self,
        payments: &[Payment],
    ) -> Result<(Vec<PaymentRecord>, SinkCursor), SinkError> {
        if let Some(cursor) = self.cursor.filter(|cursor| find_payment(payments, *cursor).is_some()) {
            self.compare_committed_payment(payments, cursor).await?;
        }
        // The first attempt assumes that no other consumer was faster.
        let mut first_index = self.cursor.and_then(|cursor| find_payment(payments, cursor)).unwrap_or(0);
        loop {
            if let Some(chunk) = payments[first_index..].chunks(self.max_commit_length).next()
                && let Some(result) = self.commit_chunk(chunk).await?
            {
                return Ok(result);
            }
            let cursor = self.read_cursor().await?;
            self.compare_committed_payment(payments, cursor).await?;
            match find_payment(payments, cursor) {
                Some(index) => first_index = index,
                None => return Ok((Vec::new(), cursor)),
            }
        }
    }

    /// Commits `chunk`, which is not empty, if the sink's cursor is at its first payment.
    async fn commit_chunk(&mut self, chunk: &[Payment]) -> Result<Option<(Vec<PaymentRecord>, SinkCursor)>, SinkError> {
        let last = &chunk[chunk.len() - 1];
        let cursor = SinkCursor { next_sequence: last.sequence + 1, height: last.block.height };
        let result = self.sink.commit_payments(self.lane_id, chunk[0].sequence, cursor, chunk).await;
        match result {
            Err(SinkError::Timeout(_)) => self.max_commit_length = chunk.len().div_ceil(2),
            Ok(Some(_)) if chunk.len() == self.max_commit_length => self.max_commit_length += chunk.len().div_ceil(8),
            _ => {}
        }
        let Some(outcomes) = result? else { return Ok(None) };
        let records = chunk.iter().zip(outcomes).map(|(payment, outcome)| PaymentRecord::new(payment.clone(), outcome));
        Ok(Some((records.collect(), cursor)))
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
        SinkError::Unavailable(_) | SinkError::Timeout(_) | SinkError::Client(ClientError::Unavailable(_)) => true,
        SinkError::Client(error) => error.find_temporary_checkpoint_error().is_some(),
        _ => false,
    }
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
    while events.len() < MAX_GROUP_EVENT_COUNT
        && matches!(events.last(), Some(Event { kind: EventKind::Receipts(_), .. }))
        && let Some(result) = subscription.receive_event().now_or_never()
    {
        events.push(result?);
    }
    Ok(())
}
