//! The arguments, the main loop and the output that `terminal` and `bridge` share.

use std::fmt;
use std::path::PathBuf;

use anyhow::Context;
use serde::Serialize;
use serde_json::json;
use tilbury_api::{AmountView, FinalityMode, ReferenceView};
use tilbury_client::{
    Consumer, ConsumerDatabase, ConsumerSetup, EventKind, GatewayPool, Outcome, PaymentHandler, PaymentRecord,
    SubscriptionConfig, Terminal, read_payment_records,
};
use tilbury_light::{LightClient, Settings, VerifiedAccount};
use tilbury_types::{Address, AssetRecord, Genesis, Hash, Height, Lane, TransactionId};

use super::client_arguments::{
    GatewayArguments, GenesisArguments, create_finality_parser, create_lane_parser, create_runtime, explain_error,
};
use crate::output::Output;

#[derive(clap::Args)]
pub(super) struct ConsumerArguments {
    #[command(flatten)]
    pub(super) genesis: GenesisArguments,
    #[command(flatten)]
    gateways: GatewayArguments,
    /// The SQLite database with the trusted state, the lane's counter and every outcome. The first run creates it.
    #[arg(long, value_name = "FILE")]
    pub(super) state: PathBuf,
    /// The account that receives the payments.
    #[arg(long)]
    pub(super) address: Address,
    /// The account's lane. Each lane must have one consumer.
    #[arg(long, default_value = "0", value_parser = create_lane_parser())]
    pub(super) lane: Lane,
    /// The certificates that count as proof of finality.
    #[arg(long, default_value = "direct-child", value_parser = create_finality_parser())]
    finality: FinalityMode,
    /// With each audit, ask a second gateway for the same block, and freeze if it proves another.
    #[arg(long)]
    cross_check: bool,
    /// The address of the key whose checkpoint files can recover an expired or frozen state. The first run pins it.
    #[arg(long, value_name = "ADDRESS")]
    operator: Option<Address>,
    /// First run only: the first sequence number to process, if another consumer has processed the earlier ones.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..1 << 62))]
    first_sequence: u64,
    /// Exit once the payment with this sequence number is processed.
    #[arg(long, value_name = "N")]
    until_sequence: Option<u64>,
    /// Exit once the lane's counter in a current final block proves that no payment is missing.
    #[arg(long)]
    until_current: bool,
}

impl ConsumerArguments {
    /// Opens or creates the database of the application `H`.
    pub(super) fn open_database<H: PaymentHandler>(&self, genesis: &Genesis) -> anyhow::Result<ConsumerDatabase> {
        let settings = Settings { operator_key: self.operator, ..Settings::default() };
        let light_client = LightClient::from_genesis(genesis)?.with_settings(settings);
        let Self { address, lane, first_sequence, .. } = *self;
        ConsumerDatabase::open_or_create::<H>(
            &self.state,
            &ConsumerSetup { light_client, address, lane, first_sequence },
        )
        .with_context(|| format!("cannot open --state {}", self.state.display()))
    }

    /// Processes payments, and prints each outcome after it is durable.
    pub(super) fn run_consumer<H: PaymentHandler>(
        &self,
        genesis: &Genesis,
        database: ConsumerDatabase,
        handler: H,
        output: Output,
    ) -> anyhow::Result<()> {
        let pool = self.gateways.create_pool()?;
        anyhow::ensure!(!self.cross_check || pool.get_gateways().len() > 1, "--cross-check needs a second --gateway");
        let config =
            SubscriptionConfig { finality: self.finality, is_cross_checked: self.cross_check, ..Default::default() };
        // A cross-check that gets no proof is reported in the log.
        crate::logging::run_with_logging(output, || {
            let consumer = Consumer::new(database, handler, pool.clone(), config)?;
            create_runtime()?.block_on(self.process_events(consumer, &pool, &genesis.assets, output))
        })
    }

    async fn process_events<H: PaymentHandler>(
        &self,
        mut consumer: Consumer<H>,
        pool: &GatewayPool,
        assets: &[AssetRecord],
        output: Output,
    ) -> anyhow::Result<()> {
        let mut is_current = false;
        while self.until_sequence.is_none_or(|last| consumer.get_subscription().get_next_sequence() <= last) {
            let (event, records) =
                consumer.process_event().await.map_err(|error| explain_error(error, Some(&self.state)))?;
            for record in &records {
                let view = RecordView::new(H::ROLE, assets, record);
                output.print_result(&view, &view)?;
            }
            let gateway = pool.get_gateway(event.gateway_index).to_string();
            let next_sequence = consumer.get_subscription().get_next_sequence();
            match event.kind {
                EventKind::Subscribed => output.print_result(
                    &json!({ "event": "subscribed", "gateway": gateway, "next_sequence": next_sequence }),
                    format_args!("subscribed at {gateway}; the next payment is #{next_sequence}"),
                )?,
                EventKind::Disconnected(error) => {
                    is_current = false;
                    let line = json!({ "event": "disconnected", "gateway": gateway, "reason": error.to_string() });
                    output.print_result(&line, format_args!("disconnected from {gateway}: {error}"))?;
                }
                EventKind::Audited(account) if !is_current => {
                    is_current = true;
                    self.warn_if_counter_is_behind::<H>(&account, next_sequence - 1, output)?;
                    let height = account.get_block().get_height();
                    output.print_result(
                        &json!({ "event": "current", "height": height, "next_sequence": next_sequence }),
                        format_args!("current: no payment before height {height} is missing"),
                    )?;
                    if self.until_current {
                        break;
                    }
                }
                EventKind::Audited(_) | EventKind::Receipts(_) | EventKind::Advanced => {}
            }
        }
        Ok(())
    }

    /// Warns if `account` proves that the payment `last_sequence`, which the database holds, is not on this chain.
    fn warn_if_counter_is_behind<H: PaymentHandler>(
        &self,
        account: &VerifiedAccount,
        last_sequence: u64,
        output: Output,
    ) -> anyhow::Result<()> {
        let counter = account.get_record().map_or(0, |record| record.get_incoming_sequence(self.lane));
        // The counter includes only the payments below the account's block.
        let is_counted = |record: &PaymentRecord| record.payment.block.height < account.get_block().get_height();
        if counter < last_sequence && read_payment_records::<H>(&self.state, last_sequence, 1)?.iter().any(is_counted) {
            output.print_warning(format_args!(
                "the lane's counter is {counter}, but this database has processed payment #{last_sequence} of another \
                 chain, so it skips the payments up to that number; see \"Frozen bridge\" in the runbook"
            ));
        }
        Ok(())
    }
}

/// The printed form of a [`PaymentRecord`].
#[derive(Serialize)]
pub(super) struct RecordView<'a> {
    event: &'static str,
    sequence: u64,
    id: TransactionId,
    sender: Address,
    asset: String,
    amount: String,
    reference: Option<String>,
    height: Height,
    block_hash: Hash,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'a str>,
}

impl<'a> RecordView<'a> {
    pub(super) fn new(role: &str, assets: &[AssetRecord], record: &'a PaymentRecord) -> Self {
        let PaymentRecord { payment, outcome } = record;
        let (event, reason) = match outcome {
            Outcome::Fulfilled if role == Terminal::ROLE => ("released", None),
            Outcome::Fulfilled => ("paid", None),
            Outcome::Parked(reason) => ("parked", Some(reason.as_str())),
        };
        let AmountView { asset, value } = AmountView::new(assets, payment.transfer.asset, payment.transfer.amount);
        Self {
            event,
            sequence: payment.sequence,
            id: payment.id,
            sender: payment.sender,
            asset,
            amount: value,
            reference: ReferenceView::new(&payment.transfer.reference).map(|view| view.text.unwrap_or(view.hex)),
            height: payment.block.height,
            block_hash: payment.block.hash,
            reason,
        }
    }
}

impl fmt::Display for RecordView<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { event, sequence, sender, asset, amount, height, .. } = self;
        write!(formatter, "{event} #{sequence}: {amount} {asset} from {sender} at height {height}")?;
        if let Some(reference) = &self.reference {
            // The payer chooses the reference, so its control characters are escaped.
            write!(formatter, ", reference {reference:?}")?;
        }
        self.reason.map_or(Ok(()), |reason| write!(formatter, " ({reason})"))
    }
}
