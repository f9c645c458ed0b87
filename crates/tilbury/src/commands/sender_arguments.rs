//! The arguments and the steps of every command that makes a transaction: signed at once, or for offline signers.

use std::cell::OnceCell;
use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use tilbury_light::LightClient;
use tilbury_payer::{
    BatchName, BatchOptions, MAX_OFFLINE_DAY_COUNT, OrderOptions, PayError, Payer, PayerConfig, Row, Signer,
    changes_balance,
};
use tilbury_types::{Address, Genesis, Leg};

use super::account_key::{AccountKey, build_signer, find_only_address};
use super::assets::AssetList;
use super::client_arguments::create_runtime;
use super::governance::Demand;
use super::output_file::{check_output_path, write_output_file};
use super::payer_arguments::{PayerArguments, PayerRun, RunEffect};
use super::payer_outcome::{OutcomeError, report_actions};
use super::time_arguments::parse_time_ms;
use super::transaction::print_file;
use crate::output::Output;

/// With the value 1, it has the effect of --new-order on each command of a script that has no --batch.
const NEW_ORDER_VARIABLE: &str = "TILBURY_NEW_ORDER";
/// Leaves a minute of the protocol's validity window for a local clock that is ahead.
const MAX_VALIDITY_S: u64 = tilbury_types::MAX_VALIDITY_MS / 1000 - 60;

#[derive(clap::Args)]
pub(super) struct SenderArguments {
    #[command(flatten)]
    pub(super) payer: PayerArguments,
    /// An account key: a file, or a pkcs11: URI. Repeat it for each signer of a shared --account. A limited key
    /// needs --account too.
    #[arg(long = "key", value_name = "FILE", required_unless_present = "unsigned")]
    pub(super) keys: Vec<PathBuf>,
    /// The sender. The default is the address of the only --key.
    #[arg(long, value_name = "ADDRESS")]
    account: Option<Address>,
    /// The order's ID, which the chain executes once, whichever machine retries it. A UUIDv7 can execute for ten minutes.
    /// Any other name lasts for ever, costs the asset's account price, and lets a retry send failed rows again.
    #[arg(long, value_name = "ID")]
    pub(super) batch: Option<String>,
    /// Make every run a new order, instead of naming one with --batch. TILBURY_NEW_ORDER=1 has the same effect.
    #[arg(long, conflicts_with = "batch")]
    pub(super) new_order: bool,
    /// The time after which this run's transactions cannot execute, such as 2027-02-01T12:00Z. A failure is then final.
    #[arg(long = "deadline", value_name = "TIME", value_parser = parse_deadline)]
    deadline_s: Option<u32>,
    /// Make failures final, so that no retry sends those rows again.
    #[arg(long)]
    no_retry: bool,
    /// The time for which a signed transaction can execute.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MAX_VALIDITY_S))]
    validity_s: u64,
    /// Confirm a fee and account price that together exceed 10 units, 1,000 base units and a tenth of the amount.
    #[arg(long, conflicts_with = "unsigned")]
    accept_high_fee: bool,
    /// Send nothing, and write the transactions to this file for `tilbury transaction sign`.
    #[arg(long, value_name = "FILE", requires = "account", conflicts_with_all = ["keys", "validity_s"])]
    pub(super) unsigned: Option<PathBuf>,
    /// The transactions of --unsigned expire at the Nth midnight UTC from now.
    #[arg(long, value_name = "N", default_value_t = 3, requires = "unsigned")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MAX_OFFLINE_DAY_COUNT))]
    valid_days: u64,
}

/// The arguments of a command that signs at once.
#[derive(clap::Args)]
#[command(mut_arg("unsigned", refuse_argument), mut_arg("valid_days", |argument| argument.hide(true)))]
pub(super) struct OnlineSenderArguments {
    #[command(flatten)]
    arguments: SenderArguments,
}

fn refuse_argument(argument: clap::Arg) -> clap::Arg {
    argument.hide(true).value_parser(|_: &str| Err::<PathBuf, _>("this command cannot be signed offline"))
}

impl std::ops::Deref for OnlineSenderArguments {
    type Target = SenderArguments;

    fn deref(&self) -> &SenderArguments {
        &self.arguments
    }
}

/// The sender of a command, on its chain.
pub(super) struct Sender<'a> {
    arguments: &'a SenderArguments,
    pub(super) genesis: Genesis,
    pub(super) assets: AssetList,
    pub(super) output: Output,
    /// The reason why nothing may be signed. A rerun still reports what an earlier run has sent.
    pub(super) refusal: Option<String>,
    /// As `refusal`, if receipts are missing that a check needs.
    pub(super) history_gap: Option<String>,
    keys: OnceCell<anyhow::Result<Vec<Arc<AccountKey>>>>,
}

fn parse_deadline(text: &str) -> anyhow::Result<u32> {
    ensure!(text.parse::<jiff::Timestamp>().is_ok(), "expected a time with an offset, such as 2027-02-01T12:00Z");
    u32::try_from(parse_time_ms(text)? / 1000).context("the time is after the year 2105")
}

impl SenderArguments {
    pub(super) fn load_sender(&self, output: Output) -> anyhow::Result<Sender<'_>> {
        // A script's unset variable would make every later payment a rerun of the first.
        ensure!(self.batch.as_ref().is_none_or(|name| !name.trim().is_empty()), "--batch is empty");
        let (genesis, assets) = self.payer.chain.genesis.read_chain()?;
        Ok(Sender { arguments: self, genesis, assets, output, refusal: None, history_gap: None, keys: OnceCell::new() })
    }

    /// Returns the name of a batch with `rows`. A repeated script or file must not move funds again by accident, so it needs
    /// --batch or --new-order. A person at a terminal sees the ID that the run generates.
    pub(super) fn choose_batch_name(&self, rows: &[Row], is_file: bool, output: Output) -> anyhow::Result<BatchName> {
        if let Some(name) = &self.batch {
            return Ok(BatchName::Explicit(name.clone()));
        }
        let is_interactive = std::io::stdin().is_terminal() && std::io::stderr().is_terminal() && !output.is_json;
        let is_new_order = self.new_order || std::env::var_os(NEW_ORDER_VARIABLE).is_some_and(|value| value == "1");
        // A signed transaction executes once, however often it is submitted.
        let needs_id = is_file || !(is_interactive || self.unsigned.is_some());
        if needs_id && !is_new_order && rows.iter().any(|row| changes_balance(&row.leg)) {
            bail!(OutcomeError::from_missing_id(
                "a script or a file needs --batch with an ID of this order, so that a retry cannot pay twice; pass --new-order \
                 instead to pay on every run. Finish a run of release 0.5.0 that had no --batch with that release"
            ));
        }
        Ok(BatchName::Unnamed)
    }

    pub(super) fn build_config(&self) -> PayerConfig {
        PayerConfig {
            accepts_high_fee: self.accept_high_fee,
            ..self.payer.build_config(Duration::from_secs(self.validity_s))
        }
    }

    pub(super) fn build_options(&self) -> BatchOptions {
        let order = OrderOptions {
            deadline_s: self.deadline_s,
            is_failure_final: self.no_retry || self.deadline_s.is_some(),
            checks_accounts: true,
        };
        BatchOptions { order, allows_repeats: self.payer.allow_repeat, ..BatchOptions::default() }
    }

    /// Checks that `path`, the value of `option`, is none of the command's inputs, of which `payment_file` is one.
    pub(super) fn check_output_path(
        &self,
        option: &str,
        path: &Path,
        payment_file: Option<&Path>,
    ) -> anyhow::Result<()> {
        let inputs = [("--file", payment_file), ("--state", self.payer.chain.trust.get_explicit_path())];
        check_output_path(option, path, &inputs)
    }

    /// Executes the action that `build_action` returns for the sender's account, and prints its result.
    pub(super) fn execute_action(
        &self,
        output: Output,
        build_action: impl Fn(&Genesis, &AssetList, Address) -> anyhow::Result<Leg>,
    ) -> anyhow::Result<()> {
        self.execute_checked_action(output, build_action, |_, _| Ok(()))
    }

    /// As [`Self::execute_action`], but signs nothing if `check_state` fails. An earlier run's action, which can have
    /// caused that state, is still reported.
    pub(super) fn execute_checked_action(
        &self,
        output: Output,
        build_action: impl Fn(&Genesis, &AssetList, Address) -> anyhow::Result<Leg>,
        check_state: impl FnOnce(&Genesis, Address) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut sender = self.load_sender(output)?;
        let account = sender.get_account()?;
        let action = sender.parse_input(|genesis, assets| build_action(genesis, assets, account))?;
        sender.refusal = check_state(&sender.genesis, account).err().map(|error| format!("{error:#}"));
        let rows = [action.into()];
        sender.complete_actions(self.choose_batch_name(&rows, false, output)?, &rows)
    }
}

impl Sender<'_> {
    /// Runs `parse_input` with the known assets, and with the chain's current ones if that fails.
    pub(super) fn parse_input<T>(
        &mut self,
        parse_input: impl Fn(&Genesis, &AssetList) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let Self { arguments, genesis, assets, output, .. } = self;
        arguments.payer.chain.parse_with_assets(genesis, assets, *output, |assets| parse_input(genesis, assets))
    }

    /// Gives a refusal of this sender the error of its cause.
    fn restore_cause(&self, error: PayError) -> PayError {
        match error {
            PayError::Refused(reason) if self.history_gap.as_ref() == Some(&reason) => PayError::HistoryGap(reason),
            error => error,
        }
    }

    /// Updates the assets if a gateway answers.
    pub(super) fn refresh_assets(&mut self, demand: Demand) {
        let _ = self.arguments.payer.chain.fetch_governance(&self.genesis, &mut self.assets, demand, self.output);
    }

    /// Returns the keys. Each is opened once, because a key or a PIN can come from a pipe.
    fn open_keys(&self) -> anyhow::Result<&[Arc<AccountKey>]> {
        let open_keys = || self.arguments.keys.iter().map(|name| AccountKey::open(name).map(Arc::new)).collect();
        self.keys.get_or_init(open_keys).as_deref().map_err(|error| anyhow!("{error:#}"))
    }

    pub(super) fn get_account(&self) -> anyhow::Result<Address> {
        match (self.arguments.account, self.open_keys()?) {
            (Some(account), _) => Ok(account),
            (None, [key]) => Ok(key.get_address()),
            _ => bail!("several --key options need --account"),
        }
    }

    /// Returns the signer, and why its keys cannot sign for the account now. With `--unsigned`, it has no keys.
    fn open_signer(&self) -> anyhow::Result<(Signer, Option<String>)> {
        let (account, mut keys, mut refusal) = (self.get_account()?, self.open_keys()?.to_vec(), None);
        let addresses: Vec<_> = keys.iter().map(|key| key.get_address()).collect();
        if keys.is_empty() {
            return Ok((Signer::Offline(account), None));
        }
        if addresses != [account] {
            match self.arguments.payer.select_signers(&self.genesis, account, &addresses) {
                Ok(signers) => keys.retain(|key| signers.contains(&key.get_address())),
                Err(error) => refusal = Some(format!("{error:#}")),
            }
        }
        Ok((build_signer(account, keys), refusal))
    }

    /// Passes the payer to `use_payer`, and returns its result and the trusted state.
    pub(super) fn run_payer<T>(
        &self,
        config: PayerConfig,
        effect: RunEffect,
        use_payer: impl AsyncFnOnce(&Payer) -> Result<T, PayError>,
    ) -> anyhow::Result<(T, LightClient)> {
        let (signer, signer_refusal) = self.open_signer()?;
        let refusals = [signer_refusal, self.refusal.clone(), self.history_gap.clone()];
        let key_path = if let [path] = &self.arguments.keys[..] { Some(path.as_path()) } else { None };
        let refusal = refusals.into_iter().flatten().next();
        let config = PayerConfig { limited_key: find_only_address(self.open_keys()?), ..config };
        let run = PayerRun { genesis: &self.genesis, signer, key_path, config, refusal, effect };
        let use_payer = async |payer: &Payer| use_payer(payer).await.map_err(|error| self.restore_cause(error));
        create_runtime()?.block_on(self.arguments.payer.run_payer(run, self.output, use_payer))
    }

    /// Writes `rows` to the file `path` of `--unsigned`.
    pub(super) fn write_unsigned_file(
        &mut self,
        path: &Path,
        options: BatchOptions,
        batch_name: &BatchName,
        rows: &[Row],
    ) -> anyhow::Result<()> {
        let SenderArguments { payer, valid_days, .. } = self.arguments;
        payer.chain.fetch_governance(&self.genesis, &mut self.assets, Demand::Required, self.output)?;
        let build_file = async |payer: &Payer| payer.build_file(batch_name, rows, options, *valid_days).await;
        // The signers confirm each transaction's maximum fee.
        let config = PayerConfig { accepts_high_fee: true, ..self.arguments.build_config() };
        let (file, _) = self.run_payer(config, RunEffect::None, build_file)?;
        ensure!(!file.transactions.is_empty(), "nothing needs a signature: the batch has sent every row");
        write_output_file("--unsigned", path, &file.to_bytes())?;
        print_file(&file, &self.assets, self.output)
    }

    /// Returns a refusal if the only key is a limited one, and `rows` are no payments. The ledger would skip or fail them.
    fn find_limited_key_refusal(&self, rows: &[Row]) -> anyhow::Result<Option<String>> {
        let account = self.get_account()?;
        if rows.iter().all(|row| row.leg.get_transfer().is_some_and(|transfer| transfer.recipient != account)) {
            return Ok(None);
        }
        let Some(key) = find_only_address(self.open_keys()?).filter(|key| *key != account) else { return Ok(None) };
        let claim = self.arguments.payer.chain.gateways.fetch_controls(account);
        let is_limited = claim.is_ok_and(|claim| claim.find_limited_key(&key).is_some());
        Ok(is_limited.then(|| format!("not_permitted: {key} is a limited key, and this needs the account's signers")))
    }

    /// Executes `rows` as the batch `batch_name`, and prints their results. With `--unsigned`, it writes that file.
    pub(super) fn complete_actions(&mut self, batch_name: BatchName, rows: &[Row]) -> anyhow::Result<()> {
        let options = self.arguments.build_options();
        if let Some(path) = &self.arguments.unsigned {
            self.arguments.check_output_path("--unsigned", path, None)?;
            return self.write_unsigned_file(path, options, &batch_name, rows);
        }
        self.refusal = self.refusal.take().or(self.find_limited_key_refusal(rows)?);
        let execute_rows = async |payer: &Payer| payer.execute_rows(&batch_name, rows, options).await.into_result();
        let (results, _) = self.run_payer(self.arguments.build_config(), get_effect(&batch_name), execute_rows)?;
        report_actions(&results, self.output)
    }
}

/// Returns what a run that sends the batch `name` can have caused.
pub(super) fn get_effect(name: &BatchName) -> RunEffect {
    if *name == BatchName::Unnamed { RunEffect::NewOrder } else { RunEffect::Retry }
}
