//! The lines that `terminal` and `bridge` print for the events of their lane, and the lag that those events prove.

use serde_json::json;
use tilbury_client::{Event, EventKind};
use tilbury_consumer::{Bridge, Outcome, PaymentHandler, PaymentRecord};
use tilbury_light::VerifiedAccount;
use tilbury_monitoring::LaneLag;
use tilbury_types::{AssetId, Lane, StoreId};
use tokio::sync::watch;

use super::consumer_assets::ConsumerAssets;
use super::record_view::print_gap;

/// The last state that was printed.
#[derive(Clone, PartialEq)]
enum LaneState {
    Unknown,
    Current,
    Stalled,
    Unassigned,
}

/// Returns what the operator of the store `store_id` must do so that it pays the payments of `lane`.
pub(super) fn describe_missing_assignment(lane: Lane, store_id: StoreId) -> String {
    format!(
        "this store pays nothing until its account runs `tilbury lane assign --lane {lane} --store {store_id} --asset CODE`. Upgrade \
         any other bridge of that lane first: release 0.5.0 ignores assignments, and keeps paying. If this store must also \
         pay earlier payments, as those of a lost store, first restart it with --adopt --first-sequence N"
    )
}

pub(super) struct EventPrinter<'a> {
    role: &'static str,
    lane: Lane,
    assets: &'a ConsumerAssets<'a>,
    /// Announces that the stored payments may have changed, and their highest asset so far.
    change_sender: watch::Sender<AssetId>,
    state: LaneState,
    /// The first number of the last gap that was printed. A sink reports a gap at each attempt.
    reported_gap_sequence: u64,
    reported_lanes: Vec<(Lane, u64)>,
    has_explained_recording: bool,
    lag: LaneLag,
}

impl<'a> EventPrinter<'a> {
    pub(super) fn new(
        role: &'static str,
        lane: Lane,
        assets: &'a ConsumerAssets<'a>,
        change_sender: watch::Sender<AssetId>,
    ) -> Self {
        Self {
            role,
            lane,
            assets,
            change_sender,
            state: LaneState::Unknown,
            reported_gap_sequence: 0,
            reported_lanes: Vec::new(),
            has_explained_recording: false,
            lag: LaneLag::register(role),
        }
    }

    pub(super) fn is_current(&self) -> bool {
        self.state == LaneState::Current
    }

    /// Prints `records`, and then `event`, after which the lane continues at `next_sequence`.
    pub(super) fn print_event(
        &mut self,
        event: &Event,
        records: &[PaymentRecord],
        next_sequence: u64,
    ) -> anyhow::Result<()> {
        let output = self.assets.output;
        // No outcome waits for the list of assets, so the first payment in an unknown asset is printed in base units.
        output.print_results(records.iter().map(|record| self.assets.create_view(self.role, record)))?;
        // A program that reads only `released` lines would otherwise miss such payments without a trace in the log.
        if let Some(record) = records.iter().find(|record| record.outcome == Outcome::Recorded)
            && !std::mem::replace(&mut self.has_explained_recording, true)
        {
            output.print_warning(format_args!(
                "payment #{} is `recorded`, not `released`, because it is not for a sale that was opened during this run. Act \
                 on such payments once per `id`, or settle them with `tilbury sale`",
                record.payment.sequence
            ));
        }
        let assets = records.iter().map(|record| record.payment.transfer.asset);
        self.change_sender.send_modify(|max_asset| *max_asset = assets.fold(*max_asset, Ord::max));
        if let Some(account) = event.kind.get_audit().filter(|_| self.role == Bridge::ROLE) {
            self.report_other_lanes(account)?;
        }
        // A payment proves nothing about the others: one can be withheld, or in a gap.
        if let EventKind::Audited(account) = &event.kind {
            self.lag.record_complete_time(account.get_block().get_timestamp_ms());
        }
        let gateway = self.assets.pool.get_gateway(event.gateway_index).to_string();
        match &event.kind {
            EventKind::Subscribed => output.print_result(
                &json!({ "event": "subscribed", "gateway": gateway, "next_sequence": next_sequence }),
                format_args!("subscribed at {gateway}; the next payment is #{next_sequence}"),
            ),
            EventKind::Disconnected(error) => {
                self.state = LaneState::Unknown;
                let line = json!({ "event": "disconnected", "gateway": gateway, "reason": error.to_string() });
                output.print_result(&line, format_args!("disconnected from {gateway}: {error}"))
            }
            EventKind::Stalled(error, _) if self.state != LaneState::Stalled => {
                self.state = LaneState::Stalled;
                let line = json!({ "event": "stalled", "gateway": gateway, "reason": error.to_string() });
                output.print_result(&line, format_args!("stalled at {gateway}: {error}"))
            }
            EventKind::Gap(gap) if *gap.start() != self.reported_gap_sequence => {
                (self.state, self.reported_gap_sequence) = (LaneState::Unknown, *gap.start());
                print_gap(gap, output)
            }
            EventKind::Unassigned(store_id) if self.state != LaneState::Unassigned => {
                self.state = LaneState::Unassigned;
                output.print_warning(describe_missing_assignment(self.lane, *store_id));
                output.print_result(
                    &json!({ "event": "unassigned", "store_id": store_id, "next_sequence": next_sequence }),
                    format_args!("unassigned: the ID of this store is {store_id}"),
                )
            }
            EventKind::Audited(account) if !self.is_current() => {
                self.state = LaneState::Current;
                let (height, lane) = (account.get_block().get_height(), self.lane);
                output.print_result(
                    &json!({ "event": "current", "height": height, "next_sequence": next_sequence }),
                    format_args!("current: no payment to lane {lane} before height {height} is missing"),
                )
            }
            _ => Ok(()),
        }
    }

    /// Reports each other lane whose counter in `account` has changed. Payers choose the lane, and nobody pays those payments
    /// out unless that lane has a bridge too.
    fn report_other_lanes(&mut self, account: &VerifiedAccount) -> anyhow::Result<()> {
        let lanes = account.get_record().map(|record| record.incoming_sequences.clone()).unwrap_or_default();
        for (lane, count) in lanes.iter().filter(|entry| entry.0 != self.lane && !self.reported_lanes.contains(entry)) {
            self.assets.output.print_result(
                &json!({ "event": "unwatched_lane", "lane": lane, "payment_count": count }),
                format_args!("lane {lane} has {count} payments, which this bridge does not pay out"),
            )?;
        }
        self.reported_lanes = lanes;
        Ok(())
    }
}
