//! The arguments and the steps of every command that runs a payer.

use std::io::{IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::bail;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;
use tilbury_api::{ControlsView, paths};
use tilbury_client::{QueryConfig, fetch_claim};
use tilbury_light::LightClient;
use tilbury_payer::{PayError, Payer, PayerConfig, PayerSetup, Progress, Signer};
use tilbury_types::{Address, Genesis};
use tokio::signal::unix::{SignalKind, signal};

use super::changeover_arguments::ChangeoverArguments;
use super::client_arguments::create_runtime;
use super::governance::ChainArguments;
use super::payer_outcome::OutcomeError;
use crate::output::Output;

#[derive(clap::Args)]
pub(super) struct PayerArguments {
    #[command(flatten)]
    pub(super) chain: ChainArguments,
    #[command(flatten)]
    pub(super) changeover: ChangeoverArguments,
    /// The time without a new receipt after which unproven transactions are reported as unknown. The default is twice
    /// --validity-s plus 30.
    #[arg(long, value_name = "SECONDS")]
    timeout_s: Option<u32>,
    /// Send a failed row or a deposit although another transaction can have paid it.
    #[arg(long)]
    pub(super) allow_repeat: bool,
    /// The option of `issuer deposit`. Scripts of release 0.5.0 can pass it to any command, where it has no effect.
    #[arg(long, hide = true)]
    pub(super) accept_history_gap: bool,
    /// The option of `account change-over`. Any other command refuses it with the upgrade step.
    #[arg(long = "journal", value_name = "FILE", hide = true, value_parser = refuse_journal)]
    pub(super) journals: Vec<PathBuf>,
}

/// A script that relies on a journal of release 0.5.0 must not run as if that still prevented a repetition.
fn refuse_journal(_: &str) -> Result<PathBuf, &'static str> {
    Err(
        "payers keep no journal since release 0.6.0. Pass the file once to `tilbury account change-over`, give each order \
         an ID with --batch, and remove --journal",
    )
}

/// What one run of a payer needs.
pub(super) struct PayerRun<'a> {
    pub(super) genesis: &'a Genesis,
    pub(super) signer: Signer,
    /// The account's only key file, beside which its changeover can be.
    pub(super) key_path: Option<&'a Path>,
    pub(super) config: PayerConfig,
    /// See [`PayerSetup::refusal`].
    pub(super) refusal: Option<String>,
    pub(super) effect: RunEffect,
}

/// What a run can have caused when it ends without a result. It selects the exit code.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RunEffect {
    /// It sends nothing.
    None,
    /// It sends an order that no earlier run can have sent.
    NewOrder,
    /// It can be the retry of an order that is paid or in flight.
    Retry,
    /// It sends no payment, and writes the account's changeover instead of reading it.
    Changeover,
}

impl PayerArguments {
    pub(super) fn build_config(&self, validity: Duration) -> PayerConfig {
        PayerConfig {
            validity,
            timeout: Some(Duration::from_secs(self.timeout_s.map_or(2 * validity.as_secs() + 30, u64::from))),
            // The command prints the price, and an account of an earlier release has confirmed it in its changeover.
            accepts_key_price: true,
            ..PayerConfig::default()
        }
    }

    /// Returns those of `keys` that are signers of `account`, and fails if they are too few, because the chain would
    /// skip their transactions. It relies on a gateway's claim, and returns all of `keys` without one.
    pub(super) fn select_signers(
        &self,
        genesis: &Genesis,
        account: Address,
        keys: &[Address],
    ) -> anyhow::Result<Vec<Address>> {
        let (pool, runtime) = (self.chain.gateways.create_pool()?, create_runtime()?);
        let path = paths::fill_path(paths::ACCOUNT_CONTROLS, account);
        let select_signers = || {
            let claim = runtime.block_on(fetch_claim(pool.clone(), &path, QueryConfig::default()));
            let Ok(ControlsView { threshold, signers, limited_keys, .. }) = claim else { return Ok(keys.to_vec()) };
            let (present, absent): (Vec<_>, Vec<_>) = signers.iter().partition(|signer| keys.contains(signer));
            if present.len() < threshold.into() {
                if let Some(limited_key) = limited_keys.iter().find(|it| keys.contains(&it.key)) {
                    return Ok(vec![limited_key.key]);
                }
                let absent: Vec<_> = absent.iter().map(Address::to_string).collect();
                bail!(
                    "account {account} needs {threshold} of its signers, but signature_count is {}; these have not signed: {}",
                    present.len(),
                    absent.join(", ")
                );
            }
            Ok(present)
        };
        select_signers().or_else(|_| {
            // The signers can have changed in a block that this gateway is just finalizing.
            std::thread::sleep(Duration::from_millis(genesis.parameters.slot_duration_ms));
            select_signers()
        })
    }

    /// Passes the payer of `run` to `use_payer`, and saves the trusted state afterwards. Returns that state too.
    pub(super) async fn run_payer<T>(
        &self,
        run: PayerRun<'_>,
        output: Output,
        use_payer: impl AsyncFnOnce(&Payer) -> Result<T, PayError>,
    ) -> anyhow::Result<(T, LightClient)> {
        let PayerRun { genesis, signer, key_path, config, refusal, effect } = run;
        self.timeout_s.inspect(|seconds| tilbury_files::set_lock_timeout(Duration::from_secs((*seconds).into())));
        let pool = self.chain.gateways.create_pool()?;
        let state = self.chain.trust.load_state(genesis, &pool)?;
        let mut interrupts = signal(SignalKind::interrupt())?;
        let mut terminations = signal(SignalKind::terminate())?;
        let changeover = match effect {
            RunEffect::Changeover => None,
            _ => self.changeover.load_changeover(genesis, &signer.get_address(), key_path)?,
        };
        let display = ProgressDisplay::new(output);
        let setup = PayerSetup {
            refusal,
            listener: Some(Arc::new(move |progress| display.show_progress(progress))),
            ..PayerSetup::new(genesis, signer, changeover, config)
        };
        let mut connected_payer = None;
        let run_orders = async {
            let (payer, driver) = Payer::connect(pool, state.light_client.clone(), setup).await?;
            tokio::select! {
                biased;
                error = driver => Err(error.into()),
                result = use_payer(connected_payer.insert(payer)) => result,
            }
        };
        let result = tokio::select! {
            biased;
            _ = interrupts.recv() => None,
            _ = terminations.recv() => None,
            result = run_orders => Some(result),
        };
        let light_client = connected_payer.as_ref().map_or_else(|| state.light_client.clone(), Payer::get_light_client);
        state.save_state(&light_client, output);
        // Once the payer is connected, a failure of the trusted state can interrupt a transaction in flight.
        let effect = if effect == RunEffect::NewOrder && connected_payer.is_some() { RunEffect::Retry } else { effect };
        match result {
            Some(Ok(value)) => Ok((value, light_client)),
            Some(Err(error)) => bail!(OutcomeError::from_pay_error(error, effect, |error| state.explain_error(error))),
            None => bail!(OutcomeError::from_interruption(effect)),
        }
    }
}

/// Shows a payer's notifications. The number of rows with a result is a bar on a terminal, and otherwise a line between two parts.
struct ProgressDisplay {
    bar: ProgressBar,
    output: Output,
    printed_count: AtomicUsize,
}

impl ProgressDisplay {
    fn new(output: Output) -> Self {
        let style =
            ProgressStyle::with_template("{wide_bar} {pos}/{len} proven, {elapsed}").expect("the template is valid");
        let has_bar = !output.is_json && std::io::stderr().is_terminal();
        let bar = if has_bar { ProgressBar::no_length() } else { ProgressBar::hidden() };
        Self { bar: bar.with_style(style).with_finish(ProgressFinish::AndClear), output, printed_count: 0.into() }
    }

    fn print_line(&self, fields: serde_json::Value, text: String) {
        let line = if self.output.is_json { fields.to_string() } else { text };
        let _ = writeln!(std::io::stderr(), "{line}");
    }

    fn show_progress(&self, progress: Progress) {
        let print_line = |fields, text| match self.bar.length() {
            Some(_) => self.bar.suspend(|| self.print_line(fields, text)),
            None => self.print_line(fields, text),
        };
        match progress {
            Progress::Generated(id) => {
                print_line(json!({ "order_id": id }), format!("new order; to retry it, pass --batch {id}"));
            }
            Progress::KeyPrice(price) => {
                let text =
                    format!("the chain remembers this name for ever, which costs {price} per transaction or refund");
                print_line(json!({ "key_price": price }), text);
            }
            // A deposit has two rows.
            Progress::Signed { first_id, row_count: 1 | 2 } if !self.output.is_json => {
                print_line(json!(null), format!("sending transaction {first_id}"));
            }
            Progress::Signed { .. } => {}
            Progress::Proven { count, total_count } if count == total_count => self.bar.finish_and_clear(),
            Progress::Proven { count, total_count } if self.bar.is_hidden() => {
                if count > self.printed_count.fetch_max(count, Ordering::Relaxed) {
                    let fields = json!({ "progress": { "proven_count": count, "row_count": total_count } });
                    print_line(fields, format!("{count} of {total_count} rows are proven"));
                }
            }
            Progress::Proven { count, total_count } => {
                self.bar.set_length(total_count as u64);
                self.bar.set_position(count as u64);
            }
            Progress::Warning(message) => self.output.print_warning(message),
        }
    }
}
