//! A verified subscription to the payments of a lane, or to the receipts of a sender.
//!
//! The subscription yields each receipt once, in sequence order, and only after its proof has been verified. A gateway
//! that closes, is silent, is behind another, sends an invalid proof, or skips, repeats or withholds a receipt is replaced
//! by the next one. The subscription holds its state in memory. To act exactly once across crashes, store
//! [`Subscription::get_light_client`] and [`Subscription::get_next_sequence`] atomically with the action, as
//! `Terminal` and `Bridge` do.
//!
//! It has one or two sources, each with its own connection and failover. The *active* source notices a failure within
//! seconds. The *standing* source costs almost no traffic. While a receipt is expected both are open, at different
//! gateways, and the first proof to arrive counts; otherwise only the standing one is (`journal/second-subscription.md`).
//!
//! Meanwhile it follows each gateway's commit feed, which shows a fork or a late gateway without a request.
//!
//! All work in progress is a field of the subscription, not of a caller's future, so cancelling a call cancels nothing.

mod audit;
mod block_feed;
mod config;
mod confirmation;
mod cursor;
mod event;
mod failback;
mod fork_check;
mod multiplexed;
mod pending_receipts;
mod placement;
mod polling;
mod session;
mod source;
mod stall;
mod websocket;

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

pub use block_feed::BlockFeed;
pub use config::{SubscriptionConfig, to_finality_rule};
use confirmation::{ConfirmationQueue, ConfirmationRule};
use cursor::get_position;
pub use cursor::{AcceptedMessage, Cursor};
pub use event::{Event, EventKind};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
pub use multiplexed::{MultiplexedConfig, MultiplexedEvent, MultiplexedSubscription, StreamReceipts};
use placement::Placement;
use source::Source;
use tilbury_api::ReceiptStream;
use tilbury_light::{LightClient, Settings};

use crate::gateway::{CommitFeed, GatewayPool, is_ahead};
use crate::query::QueryClient;
use crate::{ClientError, get_unix_time_ms};

/// A verified stream of receipts with gateway failover. It runs inside its caller's task.
pub struct Subscription {
    /// The newest trusted state of any source, and the first receipt that no source has verified.
    cursor: Cursor,
    pool: GatewayPool,
    config: SubscriptionConfig,
    active: Option<Box<Source>>,
    standing: Option<Box<Source>>,
    placement: Placement,
    /// They are open while the active source is, if receipts are compared or the source can move.
    commit_feeds: Vec<Arc<CommitFeed>>,
    /// The gateway of the latest event that was not a failure.
    gateway_index: usize,
    /// Yields a copy of the light client, which another gateway's proof can have frozen, and whether all confirmed it.
    cross_check: Option<BoxFuture<'static, (LightClient, bool)>>,
    /// The latest state that a cross-check confirmed, or else the first one.
    confirmed_client: Box<LightClient>,
    /// It exists if the settings call for a comparison, and the pool has a second gateway.
    confirmations: Option<ConfirmationQueue>,
}

impl Subscription {
    /// Creates a subscription to `stream` from `next_sequence`, which is 1 for the first receipt. It expects a receipt,
    /// and connects in the first call of [`Subscription::receive_event`]. A `light_client` that has an operator key and
    /// trusts only an expired genesis block starts from the checkpoint file that the gateways serve.
    pub fn new(
        pool: GatewayPool,
        light_client: LightClient,
        stream: ReceiptStream,
        next_sequence: u64,
        config: SubscriptionConfig,
    ) -> Self {
        let settings = Settings { finality_rule: to_finality_rule(config.finality), ..*light_client.get_settings() };
        let cursor = Cursor::new(light_client.with_settings(settings), stream, next_sequence);
        let standing_config = config.to_standing_config(cursor.light_client.get_parameters());
        let standing =
            config.has_standing_connection.then(|| Source::new(pool.clone(), &cursor, standing_config).into());
        let gateway_index = config.gateway_index % pool.get_gateways().len();
        let confirmed_client = Box::new(cursor.light_client.clone());
        let min_gateway_count = config.min_gateway_count.unwrap_or(pool.get_gateways().len() / 2 + 1);
        let rule = match config.is_cross_checked {
            true => Some(ConfirmationRule::MinGatewayCount(min_gateway_count)),
            false => config.comparison_timeout.map(ConfirmationRule::Timeout),
        };
        let confirmations = rule.filter(|_| pool.get_gateways().len() > 1).map(ConfirmationQueue::new);
        let mut subscription = Self {
            placement: Placement::new(pool.clone(), *cursor.light_client.get_parameters(), config.gateway_index),
            cursor,
            commit_feeds: Vec::new(),
            pool,
            config,
            active: None,
            standing,
            gateway_index,
            cross_check: None,
            confirmed_client,
            confirmations,
        };
        subscription.set_expecting(true);
        subscription
    }

    /// Returns the trusted state after all yielded events, and after those that wait for the comparison of gateways.
    pub fn get_light_client(&self) -> &LightClient {
        &self.cursor.light_client
    }

    /// Returns the gateways.
    pub fn get_pool(&self) -> &GatewayPool {
        &self.pool
    }

    /// Returns the sequence number of the first receipt that has not been yielded.
    pub fn get_next_sequence(&self) -> u64 {
        self.confirmations.as_ref().and_then(ConfirmationQueue::get_next_sequence).unwrap_or(self.cursor.next_sequence)
    }

    /// Returns the state from which a cross-check verifies a gateway whose fork has elected other sets.
    pub fn get_confirmed_client(&self) -> &LightClient {
        &self.confirmed_client
    }

    /// Continues with the result of [`Self::get_confirmed_client`] in an earlier process.
    pub fn set_confirmed_client(&mut self, light_client: LightClient) {
        *self.confirmed_client = light_client;
    }

    /// Returns the number of gateways that must prove a block, if receipts wait for a cross-check.
    pub fn get_min_gateway_count(&self) -> Option<usize> {
        match self.confirmations.as_ref()?.rule {
            ConfirmationRule::MinGatewayCount(count) => Some(count),
            ConfirmationRule::Timeout(_) => None,
        }
    }

    /// States whether someone waits for a receipt, as while an invoice is open. Receipts arrive in either case. Without
    /// [`SubscriptionConfig::has_standing_connection`], it has no effect.
    pub fn set_expecting(&mut self, is_expecting: bool) {
        self.standing.iter_mut().for_each(|standing| standing.set_expecting(is_expecting));
        if !is_expecting && self.standing.is_some() {
            self.active = None;
            self.commit_feeds.clear();
        } else if self.active.is_none() {
            match &self.standing {
                Some(standing) => {
                    let gateway_index = self.placement.choose_gateway(standing.get_gateway_index());
                    self.move_active_source(gateway_index);
                }
                None => self.active = Some(Source::new(self.pool.clone(), &self.cursor, self.config).into()),
            }
        }
    }

    /// Replaces the active source with one at `gateway_index`. The standing source delivers receipts meanwhile.
    fn move_active_source(&mut self, gateway_index: usize) {
        let config = SubscriptionConfig { gateway_index, ..self.config };
        let active = self.active.insert(Source::new(self.pool.clone(), &self.cursor, config).into());
        active.select_preferred_gateway();
        self.standing.iter().for_each(|standing| active.avoid_gateway(standing.get_gateway_index()));
    }

    /// Makes each open connection send an audit within `delay`. Every new connection starts with one anyway.
    pub fn request_audit(&mut self, delay: Duration) {
        self.active.iter_mut().chain(&mut self.standing).for_each(|source| source.request_audit(delay));
    }

    /// Returns a client with a copy of the trusted state, which asks each gateway once, starting with the current one.
    pub fn create_query_client(&self) -> QueryClient {
        let client = self.cursor.create_query_client(&self.pool, self.gateway_index, self.config);
        client.with_earlier_client(self.confirmed_client.clone())
    }

    /// Freezes the trusted state if `copy`, which followed another gateway, contradicts it.
    pub fn compare_copy(&mut self, copy: &LightClient) -> Result<(), ClientError> {
        self.cursor.light_client.cross_check(copy).map_err(ClientError::Unusable)
    }

    /// Waits for the next event. Cancelling the call loses no event, and interrupts no connection attempt.
    ///
    /// # Errors
    /// Returns [`ClientError`] if the trusted state has expired or is frozen. Store a frozen state: it holds the
    /// evidence. Gateway failures are events, not errors.
    pub async fn receive_event(&mut self) -> Result<Event, ClientError> {
        let event = std::future::poll_fn(|context| self.poll_event(context)).await?;
        match &event.kind {
            EventKind::Disconnected(error) => self.placement.record_failure(event.gateway_index, error),
            _ => self.gateway_index = event.gateway_index,
        }
        if self.cross_check.is_none() {
            self.start_cross_check(&event);
        }
        if let (Some(_), Some(standing)) = (&self.active, &mut self.standing) {
            standing.request_sets(self.cursor.light_client.get_term());
        }
        Ok(event)
    }

    /// Starts the comparisons that `event` calls for. They run beside the stream, so they have no total deadline.
    fn start_cross_check(&mut self, event: &Event) {
        // While a receipt is expected, these comparisons find out which gateways are fast enough to be awaited.
        let measures_gateways = self.config.comparison_timeout.is_some() && self.active.is_some();
        let is_periodic = event.kind.get_audit().is_some() && (self.config.is_cross_checked || measures_gateways);
        let latest_block = match &event.kind {
            EventKind::Receipts(verified) => Some(verified.get_block())
                .filter(|block| self.list_sources().any(|source| source.get_light_client().get_finalized() == *block)),
            kind => kind.get_audit().map(|account| account.get_block()),
        };
        // Merging a source's state compares only headers that are close to each other.
        let is_behind = latest_block
            .is_some_and(|block| is_ahead(self.cursor.light_client.get_finalized_height(), block.get_height()));
        if self.pool.get_gateways().len() > 1 && (is_periodic || is_behind) {
            let (mut client, source_index) = (self.create_query_client(), event.gateway_index);
            let compare_gateways = async move {
                let is_selected = |index| if index == source_index { is_behind } else { is_periodic };
                let claim = client.get_light_client().get_finalized_claim();
                let is_confirmed = client.cross_check_claim(&claim, is_selected).await;
                (client.get_light_client().clone(), is_periodic && is_confirmed)
            };
            self.cross_check = Some(compare_gateways.boxed());
        }
    }

    fn list_sources(&self) -> impl Iterator<Item = &Source> {
        self.active.as_deref().into_iter().chain(self.standing.as_deref())
    }

    fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<Result<Event, ClientError>> {
        if let Some(Poll::Ready((copy, is_confirmed))) = self.cross_check.as_mut().map(|it| it.poll_unpin(context)) {
            self.cross_check = None;
            self.compare_copy(&copy)?;
            if is_confirmed || self.confirmed_client.check_usable(get_unix_time_ms()).is_err() {
                *self.confirmed_client = copy;
            }
        }
        if self.cursor.light_client.get_conflict().is_some() {
            self.cursor.light_client.check_usable(get_unix_time_ms()).map_err(ClientError::Unusable)?;
        }
        loop {
            if let Some(queue) = &mut self.confirmations {
                let result = queue.poll_event(context, &mut self.cursor.light_client).map_err(ClientError::Unusable);
                if result.is_ready() || queue.is_full() {
                    return result;
                }
            }
            let next_sequence = self.cursor.next_sequence;
            let (event, is_active) = std::task::ready!(self.poll_sources(context))?;
            let source = if is_active { &self.active } else { &self.standing };
            let (Some(queue), Some(source)) = (&mut self.confirmations, source) else { return Poll::Ready(Ok(event)) };
            let client =
                QueryClient::new(self.pool.clone(), source.get_light_client().clone(), self.config.to_query_config());
            queue.push_event(event, next_sequence, client.with_earlier_client(self.confirmed_client.clone()));
        }
    }

    /// Keeps the commit feeds open while a receipt is expected, and moves the active source if they call for it.
    fn follow_gateways(&mut self, context: &mut Context<'_>) {
        let Some(active) = self.active.as_ref().filter(|_| self.pool.get_gateways().len() > 1) else { return };
        if self.commit_feeds.is_empty() && (self.confirmations.is_some() || self.standing.is_some()) {
            self.commit_feeds = self.pool.open_commit_feeds(*self.cursor.light_client.get_chain_id());
        }
        let Some(standing) = &self.standing else { return };
        let (mut active_index, standing_index) = (active.get_gateway_index(), standing.get_gateway_index());
        while let Poll::Ready(index) = self.placement.poll_better_gateway(context, active_index, standing_index) {
            self.move_active_source(index);
            active_index = index;
        }
    }

    /// Polls for the next event of either source, and whether that is the active one.
    fn poll_sources(&mut self, context: &mut Context<'_>) -> Poll<Result<(Event, bool), ClientError>> {
        self.follow_gateways(context);
        if let Some(active) = &mut self.active
            && let Poll::Ready(result) = poll_source(active, context, &mut self.cursor)
        {
            return Poll::Ready(Ok((result?, true)));
        }
        let Some(standing) = &mut self.standing else { return Poll::Pending };
        let mut event = std::task::ready!(poll_source(standing, context, &mut self.cursor))?;
        match (&event.kind, &mut self.active) {
            // The active source reports a stall of the chain, and its end, sooner.
            (EventKind::Stalled(..), Some(_)) => event.kind = EventKind::Advanced,
            // Two connections to one gateway would both be slow.
            (EventKind::Subscribed, Some(active)) if self.pool.get_gateways().len() > 1 => {
                active.avoid_gateway(event.gateway_index);
                if active.uses_gateway(event.gateway_index) {
                    self.active = None;
                    self.set_expecting(true);
                }
            }
            _ => {}
        }
        Poll::Ready(Ok((event, false)))
    }
}

/// Polls `source` for an event, and advances `cursor` by it.
fn poll_source(
    source: &mut Source,
    context: &mut Context<'_>,
    cursor: &mut Cursor,
) -> Poll<Result<Event, ClientError>> {
    loop {
        let result = std::task::ready!(source.poll_event(context, cursor));
        let merge_result = cursor.merge_light_client(source.get_light_client());
        match (result, merge_result) {
            // The source's own copy of the state can expire while the other source keeps the shared one current.
            (Err(ClientError::Unusable(_)), Ok(())) if cursor.light_client.check_usable(get_unix_time_ms()).is_ok() => {
            }
            (Err(error), _) => return Poll::Ready(Err(error)),
            (Ok(_), Err(error)) => return Poll::Ready(Err(ClientError::Unusable(error))),
            (Ok(event), Ok(())) => {
                cursor.next_sequence = cursor.next_sequence.max(source.get_next_sequence());
                return Poll::Ready(Ok(Event { position: get_position(&cursor.light_client), ..event }));
            }
        }
    }
}
