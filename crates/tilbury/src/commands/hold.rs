//! `tilbury hold`

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde_json::json;
use tilbury_api::describe_amount;
use tilbury_client::{HoldRequest, HoldState, HoldStatus, PaymentRequest, get_unix_time_ms};
use tilbury_consumer::generate_reference;
use tilbury_keys::{read_secret_file, resolve_secret_argument};
use tilbury_payer::{HoldEnd, HoldError, HoldResult, PayError, Payer, fetch_hold_for_end};
use tilbury_terminal::hold::{MAX_CAPTURE_PERIOD_S, MAX_REQUEST_LIFETIME_S, compute_hold_times};
use tilbury_types::{
    Hash, Hold, HoldId, MAX_HOLD_LIFETIME_S, PROTOCOL_VERSION_4, Reference, ShortBytes, Transfer, compute_hash_lock,
};

use super::assets::AssetList;
use super::cross_check_arguments::CrossCheckArguments;
use super::governance::{ChainArguments, Demand};
use super::invoice::print_with_qr_code;
use super::payer_arguments::RunEffect;
use super::payer_outcome::{OutcomeError, check_report};
use super::payment_arguments::PaymentArguments;
use super::sender_arguments::OnlineSenderArguments;
use super::time_arguments::format_time;
use crate::output::{ExitError, Output};

/// Number of digits of a generated secret. The recipient knows its hash, and must not be able to search for it.
const SECRET_DIGIT_COUNT: usize = 24;
/// Minimum of a secret's length times the base-2 logarithm of the size of its alphabet. That is 20 digits, or 14 letters.
const MIN_SECRET_BIT_COUNT: f64 = 64.0;
/// Leaves a minute of the longest lifetime for a local clock that is ahead.
const MAX_LIFETIME_S: i64 = MAX_HOLD_LIFETIME_S as i64 - 60;

/// Reserve an amount for a recipient, who captures a part of it or releases it before it expires.
///
/// Each action waits for its verified final receipt. Running it again repeats nothing.
#[derive(clap::Args)]
#[command(after_help = format_example(CREATE_EXAMPLE))]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

const CREATE_EXAMPLE: &str =
    "create --to til1... --amount 90 --asset USD --expires-in-s 3600 --batch pump-7731 --key payer.key";

#[derive(clap::Subcommand)]
enum Command {
    /// Place a hold on your account.
    #[command(after_help = format_example(CREATE_EXAMPLE))]
    Create(CreateArguments),
    /// As the recipient, take up to the amount of a hold. That frees the rest.
    #[command(after_help = format_example("capture --hold 9be1f0... --amount 61.20 --key merchant.key"))]
    Capture {
        /// The amount. The default is that of the hold.
        #[arg(long)]
        amount: Option<String>,
        /// The secret of the hash lock, or @FILE for a private file that holds it.
        #[arg(long, value_name = "TEXT", value_parser = parse_secret)]
        secret: Option<ShortBytes>,
        /// The preimage of the hash lock in hexadecimal, instead of --secret.
        #[arg(long, value_name = "HEX", value_parser = parse_preimage, conflicts_with = "secret")]
        preimage: Option<ShortBytes>,
        #[command(flatten)]
        end: EndArguments,
    },
    /// As the recipient, free the whole amount of a hold.
    #[command(after_help = format_example("release --hold 9be1f0... --key merchant.key"))]
    Release(EndArguments),
    /// Show whether a hold is open, captured, released or expired, verified against a final block.
    #[command(visible_alias = "status", after_help = format_example("show --hold 9be1f0..."))]
    Show {
        /// The hold's ID.
        #[arg(long, value_name = "ID")]
        hold: HoldId,
        #[command(flatten)]
        chain: ChainArguments,
    },
    /// As a terminal, print a request for a hold with its QR code. It needs no key.
    #[command(after_help = format_example("request --to til1... --amount 90 --asset USD --hold-for-s 3600 --wait"))]
    Request(RequestArguments),
}

#[derive(clap::Args)]
#[command(mut_args = allow_request)]
struct CreateArguments {
    /// A request from `tilbury hold request`, instead of --to and --batch.
    #[arg(long, value_name = "URI")]
    #[arg(conflicts_with_all = ["PaymentArguments", "expires_in_s", "hash_lock", "secret_file", "batch", "deadline_s"])]
    request: Option<String>,
    #[command(flatten)]
    payment: Option<PaymentArguments>,
    /// The time after which the amount is free again, below 92 days.
    #[arg(long, value_name = "SECONDS", required_unless_present = "request")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=MAX_LIFETIME_S))]
    expires_in_s: Option<u32>,
    /// A private file with the secret that a capture needs. If it does not exist, it is created with a random one.
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
    /// The SHA-256 of the preimage that a capture needs, instead of --secret-file.
    #[arg(long, value_name = "HEX", conflicts_with = "secret_file")]
    hash_lock: Option<Hash>,
    #[command(flatten)]
    sender: OnlineSenderArguments,
}

#[derive(clap::Args)]
struct EndArguments {
    /// The hold's ID. It ends once, so --batch has no effect.
    #[arg(long, value_name = "ID")]
    hold: HoldId,
    #[command(flatten)]
    sender: OnlineSenderArguments,
}

#[derive(clap::Args)]
struct RequestArguments {
    #[command(flatten)]
    payment: PaymentArguments,
    /// The time for which you can capture the hold, counted from the request's expiry.
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_CAPTURE_PERIOD_S)))]
    hold_for_s: u32,
    /// The time after which no block can place the hold.
    #[arg(long, value_name = "SECONDS", default_value_t = 120, value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_REQUEST_LIFETIME_S)))]
    expires_in_s: u32,
    /// Wait until the hold is verified. The exit code is 4 if the request expires first.
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    comparison: CrossCheckArguments,
    #[command(flatten)]
    chain: ChainArguments,
}

fn format_example(arguments: &str) -> String {
    format!("Example:\n  tilbury hold {arguments} \\\n      --genesis genesis.json --gateway http://127.0.0.1:7402")
}

fn allow_request(argument: clap::Arg) -> clap::Arg {
    match argument.get_id().as_str() {
        "to" | "amount" | "batch" => argument.required(false).required_unless_present("request"),
        _ => argument,
    }
}

fn parse_secret(argument: &str) -> anyhow::Result<ShortBytes> {
    Ok(ShortBytes::new(resolve_secret_argument(argument)?.trim().as_bytes())?)
}

fn parse_preimage(digits: &str) -> anyhow::Result<ShortBytes> {
    Ok(ShortBytes::new(&hex::decode(digits).map_err(anyhow::Error::msg)?)?)
}

/// The content of `--secret-file`.
struct SecretFile<'a> {
    path: &'a Path,
    secret: ShortBytes,
    /// Whether the secret is generated, and not yet in the file.
    is_new: bool,
}

impl<'a> SecretFile<'a> {
    fn load(path: &'a Path) -> anyhow::Result<Self> {
        let is_new = !path.exists();
        let secret = match is_new {
            true => ShortBytes::new(&[(); SECRET_DIGIT_COUNT].map(|()| rand::random_range(b'0'..=b'9')))?,
            false => ShortBytes::new(read_secret_file(path)?.trim().as_bytes())?,
        };
        ensure!(!secret.as_slice().is_empty(), "the secret is empty");
        Ok(Self { path, secret, is_new })
    }

    /// Refuses a short secret, and writes a new one. A rerun that sends nothing does neither.
    fn prepare_sending(&self) -> Result<(), PayError> {
        let bytes = self.secret.as_slice();
        let alphabet_size = if bytes.iter().any(u8::is_ascii_alphabetic) { 26.0 } else { 10.0_f64 };
        if alphabet_size.log2() * (bytes.len() as f64) < MIN_SECRET_BIT_COUNT {
            return Err(PayError::Refused(
                "--secret-file: the recipient can find this secret from its public hash. Use at least 20 random digits or 14 \
                 letters, or name a file that does not exist"
                    .into(),
            ));
        }
        if self.is_new {
            tilbury_files::create_file(self.path, &[bytes, b"\n"].concat(), tilbury_files::PRIVATE_MODE)
                .map_err(|error| PayError::Refused(format!("--secret-file: {error}")))?;
        }
        Ok(())
    }
}

/// Prints `state`. `is_from_earlier_run` is set if it is the result of an action.
fn print_state(
    state: &HoldState,
    is_from_earlier_run: Option<bool>,
    assets: &AssetList,
    output: Output,
) -> anyhow::Result<()> {
    let HoldState {
        id, holder, transfer: Transfer { recipient, lane, asset, amount, reference }, status, height, ..
    } = state;
    let (amount, mut fields) =
        (describe_amount(&assets.records, *asset, *amount), json!(state.to_view(&assets.records)));
    is_from_earlier_run.inspect(|is_earlier| fields["is_from_earlier_run"] = (*is_earlier).into());
    let origin = if is_from_earlier_run == Some(true) { ", before this run" } else { "" };
    let mut text = format!("{}: hold {id}, {amount} (verified at height {height}{origin})", status.get_name());
    text += &format!("\n  from {holder}\n  to   {recipient}, lane {lane}");
    if let Reference::Invoice(bytes) = reference {
        text += &format!(", reference {:?}", String::from_utf8_lossy(bytes.as_slice()));
    }
    match status {
        HoldStatus::Open { expiry_s, hash_lock } => {
            text += &format!("\n  until {}", format_time(u64::from(*expiry_s) * 1000));
            text.extend(hash_lock.map(|lock| format!(", under hash lock {lock}")));
        }
        HoldStatus::Captured => text += &format!("\n  as payment {}", id.to_end_id()),
        HoldStatus::Released | HoldStatus::Expired => {}
    }
    output.print_result(&fields, text)
}

/// Returns the state of the hold `id`, and a list that has its asset. With `accepts_recent`, an open hold can have ended since.
fn fetch_state(
    chain: &ChainArguments,
    id: HoldId,
    accepts_recent: bool,
    output: Output,
) -> anyhow::Result<(HoldState, AssetList)> {
    let (genesis, mut assets) = chain.genesis.read_chain()?;
    let result = chain.run_query(&genesis, output, async |client| {
        if accepts_recent { fetch_hold_for_end(client, id).await } else { client.fetch_hold(id).await }?.into_result()
    });
    let state = result.map_err(|error| match error.downcast() {
        Ok(error) => PayError::Client(std::sync::Arc::new(error)).into(),
        Err(error) => error,
    })?;
    let state = state.ok_or(PayError::from(HoldError::UnknownHold(id)))?;
    if usize::from(state.transfer.asset.0) >= assets.records.len() {
        chain.fetch_governance(&genesis, &mut assets, Demand::Required, output)?;
    }
    Ok((state, assets))
}

fn create_hold(arguments: &CreateArguments, output: Output) -> anyhow::Result<()> {
    let mut sender = arguments.sender.load_sender(output)?;
    let config = arguments.sender.build_config();
    let (HoldResult { state, is_from_earlier_run }, _) = if let Some(uri) = &arguments.request {
        let request = sender.parse_input(|genesis, assets| {
            HoldRequest::parse_uri(uri, genesis.compute_chain_id(), &assets.records).context("--request is refused")
        })?;
        sender.run_payer(config, RunEffect::Retry, async |payer: &Payer| payer.place_requested_hold(&request).await)?
    } else {
        let terms = arguments.payment.as_ref().zip(arguments.expires_in_s).zip(arguments.sender.batch.as_deref());
        let ((payment, lifetime_s), name) = terms.context("--to, --amount, --expires-in-s and --batch are required")?;
        let transfer = sender.parse_input(|_, assets| payment.parse_transfer(assets))?;
        let secret_file =
            arguments.secret_file.as_deref().map(SecretFile::load).transpose().context("--secret-file")?;
        let secret_lock = secret_file.as_ref().map(|file| compute_hash_lock(file.secret.as_slice()));
        let (expiry_s, hash_lock) =
            (get_unix_time_ms().div_ceil(1000) as u32 + lifetime_s, arguments.hash_lock.or(secret_lock));
        let hold = Hold { transfer, expiry_s, hash_lock, request_expiry_s: None };
        let prepare_sending = || secret_file.as_ref().map_or(Ok(()), SecretFile::prepare_sending);
        let options = arguments.sender.build_options().order;
        sender.run_payer(config, RunEffect::Retry, async |payer: &Payer| {
            let (order, result) = payer.place_hold(name, &hold, options, &prepare_sending).await?;
            result.ok_or(PayError::Failed(order.receipt.id, order.receipt.code))
        })?
    };
    check_report(print_state(&state, Some(is_from_earlier_run), &sender.assets, output))?;
    let is_open = matches!(state.status, HoldStatus::Open { .. });
    ensure!(is_open, PayError::from(HoldError::HoldEnded(state.id, state.status.get_name())));
    Ok(())
}

impl EndArguments {
    /// Captures the hold with the amount and the preimage of `capture`, or releases it without one.
    fn end_hold(&self, capture: Option<(Option<String>, ShortBytes)>, output: Output) -> anyhow::Result<()> {
        let sender = self.sender.load_sender(output)?;
        let (state, assets) =
            fetch_state(&self.sender.payer.chain, self.hold, true, output).map_err(|error| match error.downcast() {
                Ok(error) => OutcomeError::from_pay_error(error, RunEffect::Retry, Into::into).into(),
                Err(error) => error,
            })?;
        let end = match capture {
            Some((amount, preimage)) => {
                let amount = amount.map(|text| assets.parse_amount("--amount", state.transfer.asset, &text));
                HoldEnd::Capture { amount: amount.transpose()?, preimage }
            }
            None => HoldEnd::Release,
        };
        let end_hold = async |payer: &Payer| payer.end_hold(state, &end).await;
        let (result, _) = sender.run_payer(self.sender.build_config(), RunEffect::Retry, end_hold)?;
        print_state(&result.state, Some(result.is_from_earlier_run), &assets, output)
    }
}

fn request_hold(arguments: &RequestArguments, output: Output) -> anyhow::Result<()> {
    let RequestArguments { payment, hold_for_s, expires_in_s, wait, comparison, chain } = arguments;
    let pool = chain.gateways.create_pool()?;
    let (is_cross_checked, min_gateway_count) = comparison.check_flags(&pool)?;
    let (genesis, mut assets) = chain.genesis.read_chain()?;
    let (governance, _) = chain.run_query(&genesis, output, async |client| client.fetch_governance(false).await)?;
    let version = governance.get_state().protocol_version;
    ensure!(version >= PROTOCOL_VERSION_4, "holds need protocol version 4, and the chain has version {version}");
    assets.update_records(&governance.get_state().assets, output);
    let Transfer { recipient, lane, asset, amount, .. } = payment.parse_transfer(&assets)?;
    let reference = payment.reference.clone().unwrap_or_else(generate_reference);
    ensure!(!reference.as_slice().is_empty(), "--reference is empty");
    let time_ms = get_unix_time_ms().max(governance.get_block().get_timestamp_ms());
    let (expires_ms, hold_until_s) =
        compute_hold_times(time_ms, *expires_in_s, *hold_for_s).context("the local time is out of range")?;
    let payment = PaymentRequest { recipient, lane, asset, amount, reference, expiry_ms: Some(expires_ms) };
    let request = HoldRequest::new(payment, hold_until_s)?;
    let (id, uri) = (request.compute_hold_id(), request.format_uri(genesis.compute_chain_id(), &assets.records));
    let text = format!("request for hold {id}: {}", describe_amount(&assets.records, asset, amount));
    print_with_qr_code(json!({ "hold_id": id, "request": uri, "expires_ms": expires_ms }), &text, &uri, output)?;
    if *wait {
        let state = chain.run_query(&genesis, output, async |client| {
            let state = client.wait_for_hold(&request).await?;
            if is_cross_checked && state.is_some() {
                client.confirm_finalized_block(min_gateway_count.unwrap_or(pool.get_gateways().len() / 2 + 1)).await?;
            } else if state.is_some() {
                client.compare_finalized_block().await?;
            }
            Ok(state)
        })?;
        state.iter().try_for_each(|state| print_state(state, None, &assets, output))?;
        let is_open = state.is_some_and(|state| matches!(state.status, HoldStatus::Open { .. }));
        ensure!(is_open, ExitError { code: 4, message: "the request has ended without an open hold" });
    }
    Ok(())
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    match arguments.command {
        Command::Create(arguments) => create_hold(&arguments, output),
        Command::Capture { amount, secret, preimage, end } => {
            end.end_hold(Some((amount, secret.or(preimage).unwrap_or_default())), output)
        }
        Command::Release(end) => end.end_hold(None, output),
        Command::Show { hold, chain } => {
            let (state, assets) = fetch_state(&chain, hold, false, output)?;
            print_state(&state, None, &assets, output)
        }
        Command::Request(arguments) => request_hold(&arguments, output),
    }
}
