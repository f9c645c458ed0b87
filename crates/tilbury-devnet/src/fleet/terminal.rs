//! One terminal of the fleet, and the checks of what its subscription yields.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures_util::future::OptionFuture;
use tilbury_api::ServerMessage;
use tilbury_client::{ClientError, Event, EventKind, GatewayError, Subscription};
use tilbury_light::VerifiedReceipts;
use tilbury_types::{Address, Height, Term, decode};

use super::Recorder;
use super::sales::Sales;
use crate::clock::{get_time_us, sleep_until, to_unix_time_us};
use crate::history::HistoryRecord;
use crate::label::TransferLabel;
use crate::plan::ProcessName;
use crate::results::{Promise, compute_fingerprint};

/// Number of disconnections whose cause a shard writes to its log.
const MAX_LOGGED_DISCONNECTION_COUNT: u64 = 100;

pub(super) struct FleetTerminal {
    pub(super) index: u32,
    pub(super) address: Address,
    /// The cluster's index of each gateway in the subscription's pool.
    pub(super) gateway_indices: Vec<usize>,
    pub(super) subscription: Subscription,
    pub(super) sales: Sales,
    pub(super) recorder: Arc<Recorder>,
}

impl FleetTerminal {
    /// Connects at `connect_us` and records every event. A reconnecting terminal passes the time from which its
    /// catch-up counts as `reconnect_us`.
    pub(super) async fn run_subscription(mut self, connect_us: u64, reconnect_us: Option<u64>) {
        sleep_until(connect_us).await;
        let (mut has_subscribed, mut payment_count, mut position) = (false, 0, (Height(0), Term(0)));
        loop {
            let event = match self.receive_event(payment_count).await {
                Ok(event) => event,
                Err(error) => return self.add_violation(Promise::UnexpectedExit, format!("stopped: {error}")),
            };
            match &event.kind {
                EventKind::Subscribed if !has_subscribed => {
                    has_subscribed = true;
                    self.record_first_subscription(&event, reconnect_us);
                }
                EventKind::Subscribed => {}
                EventKind::Disconnected(error) if has_subscribed => self.record_disconnection(&event, error),
                EventKind::Disconnected(_) => {}
                EventKind::Receipts(receipts) => {
                    self.record_payments(&event, receipts, &mut payment_count);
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
    async fn receive_event(&mut self, payment_count: u64) -> Result<Event, ClientError> {
        loop {
            let start_us = self.recorder.start_us.load(Ordering::Relaxed);
            let (is_open, change_us) = if start_us == 0 {
                (false, None)
            } else {
                self.sales.get_state(start_us, get_time_us(), payment_count)
            };
            self.subscription.set_expecting(is_open);
            tokio::select! {
                biased;
                result = self.subscription.receive_event() => return result,
                () = self.recorder.start_signal.cancelled(), if start_us == 0 => {}
                Some(()) = OptionFuture::from(change_us.map(sleep_until)) => {}
            }
        }
    }

    fn add_violation(&self, promise: Promise, message: String) {
        let name = ProcessName::Terminal(self.index);
        self.recorder.result.lock().deliveries.violations.add_violation(promise, format_args!("{name} {message}"));
    }

    fn record_disconnection(&self, event: &Event, error: &GatewayError) {
        let disconnection_count = &mut self.recorder.result.lock().disconnection_count;
        *disconnection_count += 1;
        if *disconnection_count <= MAX_LOGGED_DISCONNECTION_COUNT {
            eprintln!("terminal {} left gateway {}: {error}", self.index, self.gateway_indices[event.gateway_index]);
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
        let light_client = self.subscription.get_light_client();
        let finalized = light_client.get_finalized().get_id();
        let previous_position = std::mem::replace(position, (finalized.height, light_client.get_known_term()));
        if finalized.height < previous_position.0 {
            let message = format!("lowered its finalized height from {} to {}", previous_position.0, finalized.height);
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
            finalized_height: finalized.height,
            message: &event.message,
        });
    }

    fn record_payments(&self, event: &Event, receipts: &VerifiedReceipts, payment_count: &mut u64) {
        let mut payments = Vec::with_capacity(receipts.get_receipts().len());
        for receipt in receipts.get_receipts() {
            *payment_count += 1;
            let payment = receipt
                .get_payment()
                .filter(|(it, sequence)| it.recipient == self.address && sequence == payment_count);
            match payment
                .and_then(|(transfer, _)| Some((transfer, TransferLabel::from_reference(&transfer.reference)?)))
            {
                Some((transfer, label)) => {
                    payments.push((label, compute_fingerprint(&receipt.id, &receipt.sender, transfer)))
                }
                None => self.add_violation(Promise::P5, format!("received {receipt:?} as its payment {payment_count}")),
            }
        }
        let (block, start_us) = (receipts.get_block(), self.recorder.start_us.load(Ordering::Relaxed));
        let (received_us, verified_us) = (to_unix_time_us(event.received_time), to_unix_time_us(event.verified_time));
        let (count, arrival_us) = (payments.len() as u64, received_us.saturating_sub(start_us));
        let (result, mut latency) = (&mut *self.recorder.result.lock(), self.recorder.latency.lock());
        for (label, fingerprint) in payments {
            result.deliveries.record_payment(label, fingerprint, start_us, verified_us);
            result.submit_to_slot.record_interval(start_us + label.at_us, block.get_timestamp_ms() * 1000);
            latency.record_interval(start_us + label.at_us, verified_us);
        }
        result.deliveries.record_block(ProcessName::Terminal(self.index), block.get_id());
        result.received_to_verified.record_intervals(received_us, verified_us, count);
        let arrival_key = (self.gateway_indices[event.gateway_index] as u32, block.get_height());
        let arrivals = result.arrivals.entry(arrival_key).or_default();
        arrivals.payment_count += count;
        arrivals.sum_us += count * arrival_us;
        arrivals.last_us = arrivals.last_us.max(arrival_us);
    }
}
