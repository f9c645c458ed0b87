//! The webhook of `terminal` and `bridge`.

use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde_json::json;
use tilbury_api::{AmountView, ReferenceView};
use tilbury_consumer::{HoldWebhook, NoticeRecord, PaymentHandler, PaymentRecord, Webhook};
use tilbury_keys::resolve_secret_argument;
use tilbury_monitoring::WebhookLag;
use tilbury_types::{Genesis, HoldNotice, HoldStep};

use super::consumer_assets::ConsumerAssets;
use crate::output::Output;

#[derive(clap::Args)]
pub(super) struct WebhookArguments {
    /// Send each payment's JSON line to this URL, in order, until it answers with a 2xx status. @FILE reads the URL
    /// from a private file.
    #[arg(long, value_name = "URL", requires = "webhook_secret", value_parser = resolve_secret_argument)]
    webhook: Option<String>,
    /// The private file with the Base64 secret that signs those requests, such as from `openssl rand -base64 32`.
    #[arg(long, value_name = "FILE", requires = "webhook")]
    webhook_secret: Option<PathBuf>,
    /// Send up to N payments per request, as {"event":"batch","items":[{"webhook_id":...,"body":...}]}. No payment waits for a batch
    /// to fill.
    #[arg(long, value_name = "N", requires = "webhook")]
    webhook_batch: Option<NonZeroU16>,
    /// The last payment that version 0.2.0 or 0.3.0 has delivered, or 0. An error asks for it if the database cannot tell.
    #[arg(long, value_name = "SEQUENCE", requires = "webhook")]
    webhook_numeric_until: Option<u64>,
}

impl WebhookArguments {
    pub(super) fn is_enabled(&self) -> bool {
        self.webhook.is_some()
    }

    pub(super) fn open_webhook(&self, database_path: &Path, genesis: &Genesis) -> anyhow::Result<Option<Webhook>> {
        let Some((url, path)) = self.webhook.as_ref().zip(self.webhook_secret.as_ref()) else {
            return Ok(None);
        };
        let secret = tilbury_keys::read_secret_file(path).context("cannot read --webhook-secret")?;
        let mut webhook = Webhook::open(database_path, url, &secret)?;
        if genesis.is_exported() {
            webhook.set_exported_chain(genesis.compute_chain_id());
        }
        if let Some(max_length) = self.webhook_batch {
            webhook.enable_batches(max_length);
        }
        self.webhook_numeric_until.map_or(Ok(()), |sequence| webhook.set_last_numeric_sequence(sequence))?;
        Ok(Some(webhook))
    }
}

/// Delivers the records that are due, if there is a `webhook`.
pub(super) async fn deliver_records<H: PaymentHandler>(
    webhook: &mut Option<Webhook>,
    assets: &ConsumerAssets<'_>,
    output: Output,
) -> anyhow::Result<()> {
    let Some(webhook) = webhook else { return Ok(()) };
    let lag = &WebhookLag::register();
    let prepare_body = |record: PaymentRecord| async move {
        lag.record_pending_time(record.payment.timestamp_ms);
        assets.wait_for_asset(record.payment.transfer.asset).await;
        serde_json::to_string(&assets.create_view(H::ROLE, &record).into_webhook_body()).expect("every key is a string")
    };
    webhook.deliver_prepared_records::<H, _>(prepare_body, |message| output.print_warning(message)).await?;
    lag.record_pending_time(None);
    Ok(())
}

/// Delivers the stored steps of the lane's holds, if there is a `webhook`.
pub(super) async fn deliver_notices(
    webhook: &mut Option<HoldWebhook>,
    assets: &ConsumerAssets<'_>,
) -> anyhow::Result<()> {
    let Some(webhook) = webhook else { return Ok(()) };
    let prepare_body = async |NoticeRecord { notice, height, timestamp_ms }: &NoticeRecord| {
        let HoldNotice { hold_id, step, transfer, expiry_s, has_hash_lock } = notice;
        assets.wait_for_asset(transfer.asset).await;
        let AmountView { asset, value } =
            AmountView::new(&assets.list.borrow().records, transfer.asset, transfer.amount);
        let event = match step {
            HoldStep::Placed => "hold_placed",
            HoldStep::Captured => "hold_captured",
            HoldStep::Released => "hold_released",
            HoldStep::Expired => "hold_expired",
        };
        // A receiver that ignores `event` finds no `amount` and no `reference`, and so cannot take this for a payment.
        let body = json!({
            "event": event, "id": notice.to_id(), "hold_id": hold_id, "holder": transfer.recipient,
            "asset": asset, "authorized_amount": value,
            "hold_reference": ReferenceView::new(&transfer.reference).map(|view| view.text.unwrap_or(view.hex)),
            "expires_ms": u64::from(*expiry_s) * 1000, "has_hash_lock": has_hash_lock,
            "height": height, "timestamp_ms": timestamp_ms,
        });
        body.to_string()
    };
    let report_warning = |message| assets.output.print_warning(message);
    Ok(webhook.deliver_notices(prepare_body, report_warning).await?)
}
