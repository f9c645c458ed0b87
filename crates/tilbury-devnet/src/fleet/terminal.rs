//! One terminal of the fleet, and the checks of what its subscription yields.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures_util::future::OptionFuture;
use tilbury_api::ServerMessage;
use tilbury_client::{ClientError, Event, EventKind, Subscription};
use tilbury_light::VerifiedReceipts;
use tilbury_types::{Height, Term, decode};
use tokio::sync::Semaphore;

use super::Recorder;
use super::connections::Connections;
use super::payments::PaymentCounter;
use super::sales::Sales;
use crate::clock::{get_time_us, sleep_until, to_unix_time_us};
use crate::history::HistoryRecord;
use crate::plan::ProcessName;
use crate::results::Promise;

/// When a terminal first connects.
pub(super) enum FirstConnection {
    /// Before the measurement. It holds a permit until it is subscribed.
    Initial(Arc<Semaphore>),
    /// At `connect_us`. Its catch-up counts from `reconnect_us`.
    Returning { connect_us: u64, reconnect_us: u64 },
}

pub(super) struct FleetTerminal {
    pub(super) index: u32,
    pub(super) counter: PaymentCounter,
    /// The height of its latest payment.
    pub(super) paid_height: Option<Height>,
    /// Whether it has verified no audit or payment since it lost a connection.
    pub(super) is_failing_over: bool,
    pub(super) connections: Connections,
    /// The cluster's index of each gateway in the subscription's pool.
    pub(super) gateway_indices: Vec<usize>,
    pub(super) subscription: Subscription,
    pub(super) sales: Sales,
    pub(super) recorder: Arc<Recorder>,
}

impl FleetTerminal {
    /// Connects as `first_connection` says, and records every event.
    pub(super) async fn run_subscription(mut self, first_connection: FirstConnection) {
        let (mut permit, reconnect_us) = match first_connection {
            FirstConnection::Initial(permits) => (permits.acquire_owned().await.ok(), None),
            FirstConnection::Returning { connect_us, reconnect_us } => {
                sleep_until(connect_us).await;
                (None, Some(reconnect_us))
            }
        };
        let (mut has_subscribed, mut position) = (false, (Height(0), Term(0)));
        loop {
            let event = match self.receive_event().await {
                Ok(event) => event,
                Err(error) => return self.add_violation(Promise::UnexpectedExit, format!("stopped: {error}")),
            };
            if self.connections.record_event(&event) {
                self.set_failing_over(true);
            }
            match &event.kind {
                EventKind::Subscribed if !has_subscribed => {
                    has_subscribed = true;
                    drop(permit.take());
                    self.record_first_subscription(&event, reconnect_us);
                }
                EventKind::Subscribed => {}
                EventKind::Disconnected(error) if has_subscribed => {
                    let name = ProcessName::Terminal(self.index);
                    self.recorder.record_disconnection(name, self.gateway_indices[event.gateway_index], error);
                }
                EventKind::Disconnected(_) => {}
                EventKind::Audited(_) => {
                    self.set_failing_over(false);
                    self.record_trusted_state(&event, &mut position);
                }
                EventKind::Receipts(receipts) => {
                    self.set_failing_over(false);
                    self.record_payments(&event, receipts);
                    self.record_trusted_state(&event, &mut position);
                }
                EventKind::Gap(gap) => {
                    self.add_violation(Promise::P5, format!("found no gateway with payments {gap:?}"))
                }
                _ => self.record_trusted_state(&event, &mut position),
            }
        }
    }

    /// Waits for the next event, and opens the invoices that become due meanwhile.
    async fn receive_event(&mut self) -> Result<Event, ClientError> {
        loop {
            let start_us = self.recorder.start_us.load(Ordering::Relaxed);
            let (is_open, change_us) = if start_us == 0 {
                (false, None)
            } else {
                self.sales.get_state(start_us, get_time_us(), self.counter.payment_count)
            };
            self.subscription.set_expecting(is_open);
            if !is_open {
                self.connections.close_second_connection();
            }
            tokio::select! {
                biased;
                result = self.subscription.receive_event() => return result,
                () = self.recorder.start_signal.cancelled(), if start_us == 0 => {}
                Some(()) = OptionFuture::from(change_us.map(sleep_until)) => {}
            }
        }
    }

    fn add_violation(&self, promise: Promise, message: String) {
        self.recorder.add_violation(ProcessName::Terminal(self.index), promise, message);
    }

    /// Records the start or the end of a failover, if `is_failing_over` is a change.
    fn set_failing_over(&mut self, is_failing_over: bool) {
        if std::mem::replace(&mut self.is_failing_over, is_failing_over) == is_failing_over {
            return;
        }
        let mut result = self.recorder.result.lock();
        if is_failing_over {
            result.unfinished_failover_count += 1;
        } else {
            result.unfinished_failover_count -= 1;
            *result.failover_counts.entry(get_time_us() / 1000).or_default() += 1;
        }
    }

    fn record_first_subscription(&self, event: &Event, reconnect_us: Option<u64>) {
        match reconnect_us {
            Some(reconnect_us) => {
                self.recorder
                    .result
                    .lock()
                    .reconnect_time
                    .record_interval(reconnect_us, to_unix_time_us(event.verified_time));
            }
            None => drop(self.recorder.subscribed_count.fetch_add(1, Ordering::Relaxed)),
        }
    }

    /// Records the message of `event`. `position` is the finalized height and the known term before it.
    fn record_trusted_state(&self, event: &Event, position: &mut (Height, Term)) {
        // The trusted state can include later messages already, which the history does not have yet.
        let finalized = self.subscription.get_light_client().get_finalized().get_id();
        let (finalized_height, previous_position) = (event.position.0, std::mem::replace(position, event.position));
        let lowest_height = finalized_height.min(finalized.height);
        if lowest_height < previous_position.0 {
            let message = format!("lowered its finalized height from {} to {lowest_height}", previous_position.0);
            self.add_violation(Promise::P1, message);
        }
        self.recorder.result.lock().deliveries.record_block(ProcessName::Terminal(self.index), finalized);
        // A stall can be reported after a heartbeat, which proves nothing.
        if !self.recorder.history.is_enabled() || matches!(decode(&event.message), Ok(ServerMessage::Heartbeat { .. }))
        {
            return;
        }
        if event.anchor != previous_position {
            let (terminal_index, (finalized_height, known_term)) = (self.index, event.anchor);
            self.recorder.history.append_record(&HistoryRecord::Anchored {
                terminal_index,
                finalized_height,
                known_term,
            });
        }
        self.recorder.history.append_record(&HistoryRecord::Verified {
            time_us: to_unix_time_us(event.verified_time),
            terminal_index: self.index,
            gateway_index: self.gateway_indices[event.gateway_index] as u32,
            finalized_height,
            message: &event.message,
        });
    }

    fn record_payments(&mut self, event: &Event, receipts: &VerifiedReceipts) {
        // The event's `verified_time` precedes the comparison of gateways, for which a release waits.
        let verified_us = get_time_us();
        let payments = Vec::from_iter(
            receipts.get_receipts().iter().filter_map(|it| self.counter.count_payment(it, &self.recorder)),
        );
        let (block, start_us) = (receipts.get_block(), self.recorder.start_us.load(Ordering::Relaxed));
        let received_us = to_unix_time_us(event.received_time);
        let (count, arrival_us) = (payments.len() as u64, received_us.saturating_sub(start_us));
        self.recorder.record_payments(ProcessName::Terminal(self.index), block, payments, verified_us);
        let mut result = self.recorder.result.lock();
        result.received_to_verified.record_intervals(received_us, verified_us, count);
        let arrival_key = (self.gateway_indices[event.gateway_index] as u32, block.get_height());
        let arrivals = result.arrivals.entry(arrival_key).or_default();
        arrivals.payment_count += count;
        arrivals.terminal_count += u64::from(self.paid_height.replace(block.get_height()) != Some(block.get_height()));
        arrivals.sum_us += count * arrival_us;
        arrivals.last_us = arrivals.last_us.max(arrival_us);
    }
}
