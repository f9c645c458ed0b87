//! The arguments and the steps of every command that makes a transaction: signed at once, or for offline signers.

use std::cell::OnceCell;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use tilbury_client::ClientError;
use tilbury_payer::{
    BatchName, MAX_OFFLINE_DAY_COUNT, PayError, Payer, PayerConfig, PrunedDeposits, Row, RunStartId, Signer,
};
use tilbury_types::{Address, Genesis, Leg, TransactionId};

use super::account_key::{AccountKey, build_signer, get_token_uri};
use super::assets::AssetList;
use super::client_arguments::create_runtime;
use super::governance::Demand;
use super::output_file::{check_output_path, write_output_file};
use super::payer_arguments::{PayerArguments, PayerSetup, print_progress};
use super::payer_outcome::{OutcomeError, report_actions};
use super::time_arguments::parse_time_ms;
use super::transaction::print_file;
use crate::output::Output;

/// Leaves a minute of the protocol's validity window for a local clock that is ahead.
const MAX_VALIDITY_S: u64 = tilbury_types::MAX_VALIDITY_MS / 1000 - 60;

#[derive(clap::Args)]
pub(super) struct SenderArguments {
    #[command(flatten)]
    pub(super) payer: PayerArguments,
    /// An account key: a file, or a pkcs11: URI. Repeat it for each signer of a shared --account.
    #[arg(long = "key", value_name = "FILE", required_unless_present = "unsigned")]
    keys: Vec<PathBuf>,
    /// The sender. The default is the address of the only --key.
    #[arg(long, value_name = "ADDRESS")]
    account: Option<Address>,
    /// An idempotency key: a run with the same name repeats nothing that has succeeded, on any machine, and sends what
    /// has failed or expired again. Without a name, a run only continues the latest one if that is the same command and
    /// stopped without a result.
    #[arg(long, value_name = "NAME")]
    pub(super) batch: Option<String>,
    /// The time until which the batch can execute, such as 2027-02-01T12:00Z, at most 15 days ahead. A failure is then final.
    /// With --batch, the run needs no journal, and compares with no other batch. Store it with the order, and pass the same
    /// time on every attempt.
    #[arg(long = "deadline", value_name = "TIME", value_parser = parse_deadline)]
    deadline_s: Option<u32>,
    /// Report a row that an earlier run of the batch has proven as failed, instead of sending it again.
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
    /// As `refusal`, if the input was read with definitions of assets that no gateway has proven.
    asset_error: Option<anyhow::Error>,
    /// The value of [`PayerConfig::pruned_deposits`].
    pub(super) pruned_deposits: Option<PrunedDeposits>,
    /// The value of [`PayerSetup::former_journal_paths`].
    pub(super) former_journal_paths: &'a [PathBuf],
    keys: OnceCell<anyhow::Result<Vec<Arc<AccountKey>>>>,
}

fn parse_deadline(text: &str) -> anyhow::Result<u32> {
    // Machines in two time zones would give one batch two deadlines.
    ensure!(text.parse::<jiff::Timestamp>().is_ok(), "expected a time with an offset, such as 2027-02-01T12:00Z");
    u32::try_from(parse_time_ms(text)? / 1000).context("the time is more than 15 days ahead")
}

impl SenderArguments {
    pub(super) fn load_sender(&self, output: Output) -> anyhow::Result<Sender<'_>> {
        // A script's unset variable would make every later payment a rerun of the first.
        ensure!(self.batch.as_ref().is_none_or(|name| !name.trim().is_empty()), "--batch is empty");
        let (genesis, assets) = self.payer.chain.genesis.read_chain()?;
        Ok(Sender {
            arguments: self,
            genesis,
            assets,
            output,
            refusal: None,
            asset_error: None,
            pruned_deposits: None,
            former_journal_paths: &[],
            keys: OnceCell::new(),
        })
    }

    pub(super) fn get_explicit_batch(&self) -> Option<BatchName> {
        self.batch.clone().map(BatchName::Explicit)
    }

    pub(super) fn build_config(&self) -> PayerConfig {
        PayerConfig {
            accepts_high_fee: self.accept_high_fee,
            deadline_s: self.deadline_s,
            is_failure_final: self.no_retry,
            ..self.payer.build_config(Duration::from_secs(self.validity_s))
        }
    }

    /// Returns the journal beside the only key file. Resolving symbolic links gives all its names the same journal.
    fn get_key_journal_path(&self) -> Option<PathBuf> {
        let [key] = &self.keys[..] else { return None };
        Some(key.canonicalize().ok().filter(|_| get_token_uri(key).is_none())?.with_added_extension("journal"))
    }

    /// Checks that `path`, the value of `option`, is none of the command's inputs, of which `payment_file` is one.
    pub(super) fn check_output_path(
        &self,
        option: &str,
        path: &Path,
        payment_file: Option<&Path>,
    ) -> anyhow::Result<()> {
        let journal_path = self.payer.journal.clone().or_else(|| self.get_key_journal_path());
        let inputs = [
            ("--file", payment_file),
            ("--journal", journal_path.as_deref()),
            ("--state", self.payer.chain.trust.get_explicit_path()),
        ];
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
        sender.complete_actions(self.get_explicit_batch().unwrap_or(BatchName::Unnamed), &[action.into()])
    }
}

impl Sender<'_> {
    /// Runs `parse_input` with the known assets, and with the chain's current ones if that fails.
    pub(super) fn parse_input<T>(
        &mut self,
        parse_input: impl Fn(&Genesis, &AssetList) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        self.verify_assets();
        let Self { arguments, genesis, assets, output, .. } = self;
        arguments.payer.chain.parse_with_assets(genesis, assets, *output, |assets| parse_input(genesis, assets))
    }

    /// Replaces the list of `--assets` with the proven one, because its precisions give the amounts their value.
    fn verify_assets(&mut self) {
        if self.assets.is_unverified && self.asset_error.is_none() {
            let chain = &self.arguments.payer.chain;
            let result = chain.fetch_governance(&self.genesis, &mut self.assets, Demand::Required, self.output);
            self.asset_error = result.context("--assets cannot be verified").err();
        }
    }

    fn get_asset_refusal(&self) -> Option<String> {
        self.asset_error.as_ref().map(|error| format!("{error:#}"))
    }

    /// Makes the refusal for unverified assets retryable, if its cause is that no gateway has answered.
    fn restore_asset_error(&self, error: PayError) -> PayError {
        match (&error, self.asset_error.as_ref().and_then(|cause| cause.downcast_ref())) {
            (PayError::Refused(reason), Some(ClientError::Unavailable(failures)))
                if self.get_asset_refusal().as_ref() == Some(reason) =>
            {
                ClientError::Unavailable(failures.clone()).into()
            }
            _ => error,
        }
    }

    /// Updates the assets if a gateway answers.
    pub(super) fn refresh_assets(&mut self, demand: Demand) {
        self.verify_assets();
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

    fn build_setup(&self, signer: Signer, config: PayerConfig) -> PayerSetup<'_> {
        PayerSetup {
            genesis: &self.genesis,
            assets: &self.assets,
            journal_path: self.arguments.get_key_journal_path().filter(|_| matches!(signer, Signer::Key(_))),
            signer,
            former_journal_paths: self.former_journal_paths,
            config: PayerConfig { pruned_deposits: self.pruned_deposits, ..config },
            is_dry_run: false,
            refusal: None,
        }
    }

    /// Calls [`tilbury_payer::Journal::record_start`], and asks no gateway.
    pub(super) fn record_start(&self, config: PayerConfig, batch_name: &BatchName) -> anyhow::Result<RunStartId> {
        let (account, keys) = (self.get_account()?, self.open_keys()?);
        let signer = if keys.is_empty() { Signer::Offline(account) } else { build_signer(account, keys.to_vec()) };
        Ok(self.arguments.payer.open_journal(&self.build_setup(signer, config))?.record_start(batch_name)?)
    }

    /// Passes the payer to `use_payer`. With `is_dry_run`, it creates no journal.
    pub(super) fn run_payer<T>(
        &self,
        (config, is_dry_run): (PayerConfig, bool),
        use_payer: impl AsyncFnOnce(&mut Payer) -> Result<T, PayError>,
    ) -> anyhow::Result<(T, Payer)> {
        let (signer, refusal) = self.open_signer()?;
        let refusal = refusal.or_else(|| self.get_asset_refusal()).or_else(|| self.refusal.clone());
        let setup = PayerSetup { is_dry_run, refusal, ..self.build_setup(signer, config) };
        let use_payer = async |payer: &mut Payer| use_payer(payer).await.map_err(|it| self.restore_asset_error(it));
        create_runtime()?.block_on(self.arguments.payer.run_payer(setup, self.output, use_payer))
    }

    /// Gives `error`, which precedes the run of a payer, the exit code of an unknown result if `find_transaction` finds one in
    /// the journal.
    pub(super) fn mark_unresolved(
        &self,
        error: anyhow::Error,
        find_transaction: impl FnOnce(&Payer) -> Result<Option<TransactionId>, PayError>,
    ) -> anyhow::Error {
        match self.run_payer((self.arguments.build_config(), true), async |payer| find_transaction(payer)) {
            Ok((Some(id), _)) => error.context(OutcomeError::from_pay_error(PayError::UnknownFate(id), Into::into)),
            _ => error,
        }
    }

    /// Writes `rows` to the file `path` of `--unsigned`.
    pub(super) fn write_unsigned_file(
        &mut self,
        path: &Path,
        config: PayerConfig,
        batch_name: BatchName,
        rows: &[Row],
    ) -> anyhow::Result<()> {
        let SenderArguments { payer, valid_days, .. } = self.arguments;
        let known_count = self.assets.records.len();
        payer.chain.fetch_governance(&self.genesis, &mut self.assets, Demand::Required, self.output)?;
        if let Some(asset) = self.assets.records.get(known_count).filter(|_| config.requires_all_assets) {
            bail!(PayError::OutdatedAssets(asset.code.clone()));
        }
        let build_file = async |payer: &mut Payer| payer.build_file(batch_name, rows, *valid_days).await;
        let (file, _) = self.run_payer((config, false), build_file)?;
        ensure!(!file.transactions.is_empty(), "nothing needs a signature: the batch has sent every row");
        write_output_file("--unsigned", path, &file.to_bytes())?;
        print_file(&file, &self.assets, self.output)
    }

    /// Executes `rows` as the batch `batch_name`, and prints their results. With `--unsigned`, it writes that file.
    pub(super) fn complete_actions(&mut self, batch_name: BatchName, rows: &[Row]) -> anyhow::Result<()> {
        if let Some(path) = &self.arguments.unsigned {
            self.arguments.check_output_path("--unsigned", path, None)?;
            return self.write_unsigned_file(path, self.arguments.build_config(), batch_name, rows);
        }
        let output = self.output;
        let execute_rows =
            async |payer: &mut Payer| payer.execute_rows(&batch_name, rows, |it| print_progress(it, output)).await;
        let (results, payer) = self.run_payer((self.arguments.build_config(), false), execute_rows)?;
        report_actions(payer, &results, output)
    }
}
