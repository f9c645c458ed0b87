//! `tilbury invoice`

use std::io::IsTerminal;
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, ensure};
use qrcode::render::unicode::Dense1x2;
use qrcode::{EcLevel, QrCode};
use serde_json::{Value, json};
use tilbury_api::AmountView;
use tilbury_client::{PaymentRequest, parse_reference_text};
use tilbury_consumer::{
    Checkout, Invoice, InvoiceState, InvoiceStatus, PaymentHandler, Settlement, Terminal, generate_reference,
    split_reference,
};
use tilbury_types::{AssetRecord, ChainId, ShortBytes};

use super::client_arguments::{GenesisArguments, RefundGatewayArguments, check_chain, create_runtime};
use super::record_view::RecordView;
use super::suspension::{allow_suspension, defer_suspension};
use super::time_arguments::format_time;
use crate::output::{ExitError, Output};

/// Time for which `--status` waits for a locked database.
const STATUS_TIMEOUT: Duration = Duration::from_secs(10);
/// Time beyond `--timeout-s` for opening the database and the invoice.
const MAX_OPENING_TIME: Duration = Duration::from_secs(5);
const TIMEOUT_ERROR: ExitError =
    ExitError { code: 5, message: "the invoice has no outcome after --timeout-s, and can still be paid" };
const RECORDED_ERROR: ExitError = ExitError {
    code: 6,
    message: "the invoice is paid, and its goods may have been handed over; check your records, and see `tilbury sale`",
};

/// Open, follow or end an invoice of a terminal, which can be running.
#[derive(clap::Args)]
#[command(
    group(clap::ArgGroup::new("action").args(["amount", "status", "cancel", "accept"])),
    after_help = "Examples:
  tilbury invoice --genesis genesis.json --state till.db --amount 12.50 --asset USD --expires-in-s 120 --wait
  tilbury invoice --genesis genesis.json --state till.db --reference INV-1 --status

With --wait, the exit code is 0 if you can hand over the goods, 3 if the invoice is cancelled, 4 if it has expired, 5 after
--timeout-s, and 6 if it is paid and its goods may have been handed over. --accept also exits with 0 or 6."
)]
pub(crate) struct Arguments {
    #[command(flatten)]
    genesis: GenesisArguments,
    /// The terminal's database.
    #[arg(long, value_name = "FILE")]
    state: PathBuf,
    /// The invoice's name, of at most 50 bytes. The payment request adds a nonce to it. A new invoice without it gets a unique one.
    #[arg(long, value_name = "TEXT", value_parser = parse_reference_text, required_unless_present = "amount")]
    reference: Option<ShortBytes>,
    /// Open an invoice with this price, such as 12.50, and print its payment request.
    #[arg(long, required_unless_present_any = ["action", "wait"])]
    amount: Option<String>,
    /// The asset's code. It is optional if the genesis document has one asset.
    #[arg(long, value_name = "CODE", requires = "amount")]
    asset: Option<String>,
    /// The time after which no block can pay the new invoice. The default is 15 minutes, and the limit 14 days.
    #[arg(long, value_name = "SECONDS", requires = "amount", value_parser = clap::value_parser!(u64).range(1..))]
    expires_in_s: Option<u64>,
    /// Add no nonce, for a payer who types the reference. The payment is then only recorded, and the default expiry is 14 days.
    #[arg(long, requires = "amount")]
    no_nonce: bool,
    /// Print the stored status, such as open, paid, recorded, cancelled, expired or unknown.
    #[arg(long, conflicts_with = "wait")]
    status: bool,
    /// Cancel the invoice. It fails if a payment came first.
    #[arg(long, conflicts_with = "wait")]
    cancel: bool,
    /// Settle the invoice with parked payments that cover its price: those with these sequence numbers, or else all with
    /// its reference. A proof from the terminal's gateways must show that they have not been refunded.
    #[arg(long, value_name = "N", num_args = 0.., value_delimiter = ',', conflicts_with = "wait")]
    accept: Option<Vec<u64>>,
    #[command(flatten)]
    gateways: RefundGatewayArguments,
    /// Wait until the invoice is paid, cancelled or expired, and print each change of its status.
    #[arg(long)]
    wait: bool,
    /// The time after which --wait ends without an outcome. The invoice stays open.
    #[arg(long, value_name = "SECONDS", requires = "wait")]
    timeout_s: Option<u32>,
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    defer_suspension();
    // Every access to the database blocks while a terminal hangs within a commit, so another thread keeps the time.
    let timeout = match arguments.timeout_s {
        Some(seconds) => Duration::from_secs(seconds.into()) + MAX_OPENING_TIME,
        None if arguments.status => STATUS_TIMEOUT,
        None => return run_action(arguments, output),
    };
    let (status_reference, (sender, receiver)) =
        (arguments.reference.clone().filter(|_| arguments.status), mpsc::channel());
    std::thread::spawn(move || sender.send(run_action(arguments, output)));
    match (receiver.recv_timeout(timeout), status_reference) {
        (Err(RecvTimeoutError::Timeout), Some(reference)) => {
            let reference = String::from_utf8_lossy(reference.as_slice());
            output.print_result(
                &json!({ "reference": reference, "status": InvoiceStatus::Unknown.get_name() }),
                format_args!(
                    "unknown: invoice {reference:?}; it may be paid, because another process locks the database"
                ),
            )
        }
        (Err(RecvTimeoutError::Timeout), None) => Err(TIMEOUT_ERROR.into()),
        (result, _) => result?,
    }
}

fn run_action(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let ((genesis, assets), state) = (arguments.genesis.read_chain()?, arguments.state.display());
    ensure!(arguments.state.exists(), "--state {state} does not exist; the first run of `terminal` creates it");
    check_chain(&arguments.state, &genesis)?;
    let mut checkout = Checkout::open(&arguments.state)?.with_gateways(arguments.gateways.create_pool()?);
    let printer = Printer { chain_id: genesis.compute_chain_id(), assets: &assets.records, output };
    let reference = arguments.reference.unwrap_or_else(generate_reference);
    if let Some(amount) = &arguments.amount {
        ensure!(!reference.as_slice().is_empty(), "--reference is empty");
        let (asset, amount) = assets.parse_price(arguments.asset.as_deref(), amount)?;
        let invoice = Invoice { reference: reference.clone(), asset, amount };
        let open_invoice =
            if arguments.no_nonce { Checkout::open_invoice_without_nonce } else { Checkout::open_invoice };
        printer.print_request(&open_invoice(&checkout, &invoice, arguments.expires_in_s.map(Duration::from_secs))?)?;
    }
    if arguments.cancel {
        printer.print_state(&checkout.cancel_invoice(&reference)?)
    } else if let Some(sequences) = &arguments.accept {
        let state = create_runtime()?.block_on(checkout.audit_and_accept_payments(&reference, sequences))?;
        printer.print_state(&state)?;
        ensure!(matches!(state.status, InvoiceStatus::Paid { .. }), RECORDED_ERROR);
        Ok(())
    } else if arguments.status {
        printer.print_state(&create_runtime()?.block_on(checkout.wait_for_first_audit(&reference))?)
    } else if arguments.wait {
        let timeout = arguments.timeout_s.map_or(Duration::MAX, |seconds| Duration::from_secs(seconds.into()));
        let wait = async { tokio::time::timeout(timeout, wait_for_outcome(&mut checkout, &reference, &printer)).await };
        let (code, message) = match create_runtime()?.block_on(wait).ok().transpose()? {
            Some(InvoiceStatus::Paid { .. }) => return Ok(()),
            Some(InvoiceStatus::Recorded { .. }) => return Err(RECORDED_ERROR.into()),
            Some(InvoiceStatus::Cancelled) => (3, "the invoice is cancelled"),
            Some(_) => (4, "the invoice has expired unpaid"),
            None => return Err(TIMEOUT_ERROR.into()),
        };
        Err(ExitError { code, message }.into())
    } else {
        Ok(())
    }
}

async fn wait_for_outcome(
    checkout: &mut Checkout,
    reference: &ShortBytes,
    printer: &Printer<'_>,
) -> anyhow::Result<InvoiceStatus> {
    let mut state = checkout.wait_for_first_audit(reference).await?;
    loop {
        if let InvoiceStatus::Paid { sequence }
        | InvoiceStatus::Recorded { sequence, settlement: Settlement::Pending } = state.status
        {
            // The stored status can be that of a backup, so only a process that has run since the opening decides.
            state.status = match checkout.confirm_release(reference)? {
                true => InvoiceStatus::Paid { sequence },
                false => InvoiceStatus::Recorded { sequence, settlement: Settlement::Pending },
            };
        }
        printer.print_state(&state)?;
        if state.status.is_outcome() {
            return Ok(state.status);
        }
        let (name, parked_count) = (state.status.get_name(), state.parked_payments.len());
        let has_changed = |state: &InvoiceState| {
            allow_suspension(|| {});
            (state.status.get_name(), state.parked_payments.len()) != (name, parked_count)
        };
        state = checkout.wait_until(reference, has_changed).await?;
    }
}

/// Prints `fields` or `text`, with the request `uri` and its QR code.
pub(super) fn print_with_qr_code(mut fields: Value, text: &str, uri: &str, output: Output) -> anyhow::Result<()> {
    let code = QrCode::with_error_correction_level(uri, EcLevel::L).context("the request does not fit in a QR code")?;
    // The characters are the light modules, as on a dark screen. On a terminal, the colors make it one.
    let image = code.render::<Dense1x2>().dark_color(Dense1x2::Light).light_color(Dense1x2::Dark).build();
    let [start, end] = if std::io::stdout().is_terminal() { ["\x1b[97;40m", "\x1b[0m"] } else { [""; 2] };
    let lines: String = image.lines().flat_map(|line| ["\n", start, line, end]).collect();
    fields["qr_code"] = image.into();
    output.print_result(&fields, format_args!("{text}\n{uri}{lines}"))
}

struct Printer<'a> {
    chain_id: ChainId,
    assets: &'a [AssetRecord],
    output: Output,
}

impl Printer<'_> {
    /// Returns the JSON fields and the text of an invoice's terms.
    fn describe_request(&self, request: &PaymentRequest) -> (Value, String) {
        let payment_reference = String::from_utf8_lossy(request.reference.as_slice());
        let reference = String::from_utf8_lossy(split_reference(request.reference.as_slice()).0);
        let AmountView { asset, value } = AmountView::new(self.assets, request.asset, request.amount);
        let expiry = request.expiry_ms.map(|time_ms| format!(", until {}", format_time(time_ms))).unwrap_or_default();
        let text = format!("invoice {reference:?}: {value} {asset}{expiry}");
        let uri = request.format_uri(self.chain_id, self.assets);
        let fields = json!({
            "reference": reference, "payment_reference": payment_reference, "asset": asset, "amount": value,
            "expires_ms": request.expiry_ms, "request": uri,
        });
        (fields, text)
    }

    fn print_request(&self, request: &PaymentRequest) -> anyhow::Result<()> {
        let ((fields, text), uri) = (self.describe_request(request), request.format_uri(self.chain_id, self.assets));
        print_with_qr_code(fields, &text, &uri, self.output)
    }

    fn print_state(&self, state: &InvoiceState) -> anyhow::Result<()> {
        let (mut fields, terms) = self.describe_request(&state.request);
        let detail = match state.status {
            InvoiceStatus::Open { unpaid_until_ms } => {
                fields["unpaid_until_ms"] = unpaid_until_ms.into();
                format!("; no payment before {}", format_time(unpaid_until_ms))
            }
            InvoiceStatus::Paid { sequence } | InvoiceStatus::Recorded { sequence, .. } => {
                fields["sequence"] = sequence.into();
                format!("; by payment #{sequence}")
            }
            InvoiceStatus::Unknown => "; it may be paid, because the terminal has no current proof".into(),
            InvoiceStatus::Cancelled | InvoiceStatus::Expired => String::new(),
        };
        let to_view = |record| RecordView::new(Terminal::ROLE, self.assets, record);
        let views: Vec<_> = state.parked_payments.iter().map(to_view).collect();
        let parked_lines = views.iter().map(|view| format!("\n  {view}")).collect::<Vec<_>>().concat();
        (fields["status"], fields["parked_payments"]) = (state.status.get_name().into(), json!(views));
        self.output.print_result(&fields, format_args!("{}: {terms}{detail}{parked_lines}", state.status.get_name()))
    }
}
