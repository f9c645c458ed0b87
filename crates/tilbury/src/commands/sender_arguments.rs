//! The arguments and the steps of every command that makes a transaction: signed at once, or for offline signers.

use std::cell::OnceCell;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{bail, ensure};
use serde_json::json;
use tilbury_client::payer::{
    BatchName, Fate, MAX_OFFLINE_DAY_COUNT, OfflineTerms, PayError, Payer, PayerConfig, RowResult, Signer,
    TransactionFile,
};
use tilbury_types::{Action, Address, Genesis, ResultCode};

use super::account_key::{AccountKey, build_signer, get_token_uri};
use super::assets::AssetList;
use super::client_arguments::create_runtime;
use super::governance::Demand;
use super::output_file::{check_output_path, write_output_file};
use super::payer_arguments::{PayerArguments, PayerSetup, print_progress};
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
    /// An idempotency key: a run with the same name repeats nothing that an earlier one did, on any machine. Without
    /// a name, a run only continues the latest one if that is the same command and stopped without a result.
    #[arg(long, value_name = "NAME")]
    batch: Option<String>,
    /// The time for which a signed transaction can execute.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MAX_VALIDITY_S))]
    validity_s: u64,
    /// Send nothing, and write the transactions to this file for `tilbury transaction sign`.
    #[arg(long, value_name = "FILE", requires = "account", conflicts_with_all = ["keys", "validity_s"])]
    pub(super) unsigned: Option<PathBuf>,
    /// The transactions of --unsigned expire at the Nth midnight UTC from now.
    #[arg(long, value_name = "N", default_value_t = 3, requires = "unsigned")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MAX_OFFLINE_DAY_COUNT))]
    valid_days: u64,
}

/// The sender of a command, on its chain.
pub(super) struct Sender<'a> {
    arguments: &'a SenderArguments,
    pub(super) genesis: Genesis,
    pub(super) assets: AssetList,
    pub(super) output: Output,
    keys: OnceCell<Vec<Arc<AccountKey>>>,
}

impl SenderArguments {
    pub(super) fn load_sender(&self, output: Output) -> anyhow::Result<Sender<'_>> {
        let (genesis, assets) = self.payer.chain.genesis.read_chain()?;
        Ok(Sender { arguments: self, genesis, assets, output, keys: OnceCell::new() })
    }

    pub(super) fn get_explicit_batch(&self) -> Option<BatchName> {
        self.batch.clone().map(BatchName::Explicit)
    }

    pub(super) fn build_config(&self) -> PayerConfig {
        self.payer.build_config(Duration::from_secs(self.validity_s))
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
        build_action: impl Fn(&Genesis, &AssetList, Address) -> anyhow::Result<Action>,
    ) -> anyhow::Result<()> {
        let mut sender = self.load_sender(output)?;
        let account = sender.get_account()?;
        let action = sender.parse_input(|genesis, assets| build_action(genesis, assets, account))?;
        sender.complete_action(self.get_explicit_batch().unwrap_or(BatchName::Unnamed), action)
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

    /// Updates the assets if a gateway answers. Returns whether a fee or an issuer has changed.
    pub(super) fn refresh_assets(&mut self, demand: Demand) -> bool {
        let terms: Vec<_> = self.assets.records.iter().map(|asset| (asset.fee, asset.issuer)).collect();
        let _ = self.arguments.payer.chain.fetch_governance(&self.genesis, &mut self.assets, demand, self.output);
        self.assets.records.iter().zip(terms).any(|(asset, terms)| (asset.fee, asset.issuer) != terms)
    }

    /// Runs `send_rows`, and again if it finds the balance insufficient by fees that are out of date.
    pub(super) fn send_with_current_fees<T>(
        &mut self,
        send_rows: impl Fn(&Self) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        send_rows(self).or_else(|error| {
            let is_underfunded = matches!(error.downcast_ref(), Some(PayError::InsufficientBalance { .. }));
            if is_underfunded && self.refresh_assets(Demand::Settled) { send_rows(self) } else { Err(error) }
        })
    }

    /// Returns the keys. Each is opened once, because a key or a PIN can come from a pipe.
    fn open_keys(&self) -> anyhow::Result<&[Arc<AccountKey>]> {
        if let Some(keys) = self.keys.get() {
            return Ok(keys);
        }
        let keys =
            self.arguments.keys.iter().map(|name| AccountKey::open(name).map(Arc::new)).collect::<Result<_, _>>()?;
        Ok(self.keys.get_or_init(|| keys))
    }

    pub(super) fn get_account(&self) -> anyhow::Result<Address> {
        match (self.arguments.account, self.open_keys()?) {
            (Some(account), _) => Ok(account),
            (None, [key]) => Ok(key.get_address()),
            _ => bail!("several --key options need --account"),
        }
    }

    /// With `--unsigned`, the signer has no keys.
    fn open_signer(&self) -> anyhow::Result<Signer> {
        let (account, mut keys) = (self.get_account()?, self.open_keys()?.to_vec());
        let addresses: Vec<_> = keys.iter().map(|key| key.get_address()).collect();
        if keys.is_empty() {
            return Ok(Signer::Offline(TransactionFile::new(self.genesis.compute_chain_id(), account)));
        }
        if addresses != [account] {
            let signers = self.arguments.payer.select_signers(&self.genesis, account, &addresses)?;
            keys.retain(|key| signers.contains(&key.get_address()));
        }
        Ok(build_signer(account, keys))
    }

    /// Passes the payer to `use_payer`. With `is_dry_run`, it creates no journal.
    pub(super) fn run_payer<T>(
        &self,
        (config, is_dry_run): (PayerConfig, bool),
        use_payer: impl AsyncFnOnce(&mut Payer) -> Result<T, PayError>,
    ) -> anyhow::Result<T> {
        let signer = self.open_signer()?;
        let journal_path = self.arguments.get_key_journal_path().filter(|_| matches!(signer, Signer::Key(_)));
        let setup =
            PayerSetup { genesis: &self.genesis, assets: &self.assets, signer, journal_path, config, is_dry_run };
        create_runtime()?.block_on(self.arguments.payer.run_payer(setup, self.output, use_payer))
    }

    /// Writes `rows`, each a line number and an action, to the file `path` of `--unsigned`.
    pub(super) fn write_unsigned_file(
        &mut self,
        path: &Path,
        batch_name: BatchName,
        rows: Vec<(u64, Action)>,
    ) -> anyhow::Result<()> {
        let SenderArguments { payer, valid_days, .. } = self.arguments;
        let (governance, _) =
            payer.chain.fetch_governance(&self.genesis, &mut self.assets, Demand::Required, self.output)?;
        let terms = OfflineTerms { day_count: *valid_days, governance: governance.get_state().clone() };
        let build_file = async |payer: &mut Payer| payer.build_file(batch_name, rows, &terms).await;
        let file = self.run_payer((self.arguments.build_config(), false), build_file)?;
        ensure!(file.iterate_unsent_rows().next().is_some(), "nothing needs a signature: the batch has sent every row");
        write_output_file("--unsigned", path, &file.to_bytes())?;
        print_file(&file, &self.assets, self.output)
    }

    /// Executes `action` as the only row of `batch_name`, and prints its result. With `--unsigned`, it writes that file.
    pub(super) fn complete_action(&mut self, batch_name: BatchName, action: Action) -> anyhow::Result<()> {
        if let Some(path) = &self.arguments.unsigned {
            self.arguments.check_output_path("--unsigned", path, None)?;
            return self.write_unsigned_file(path, batch_name, vec![(1, action)]);
        }
        let output = self.output;
        let result = self.send_with_current_fees(|sender| {
            sender.run_payer((sender.arguments.build_config(), false), async |payer: &mut Payer| {
                payer.execute_action(&batch_name, action.clone(), |progress| print_progress(progress, output)).await
            })
        });
        print_action_result(result?, output)
    }
}

/// Prints the `result` of an action that has succeeded, and fails for any other.
pub(super) fn print_action_result(result: RowResult, output: Output) -> anyhow::Result<()> {
    let RowResult { id: Some(id), fate, is_from_earlier_run } = result else {
        bail!("not sent: an earlier transaction of the batch has no proven fate yet");
    };
    let origin = if is_from_earlier_run { " (sent by an earlier run)" } else { "" };
    match fate {
        Some(Fate::Executed { height, code: ResultCode::SUCCESS }) => output.print_result(
            &json!({ "id": id, "height": height, "is_from_earlier_run": is_from_earlier_run }),
            format_args!("Final at height {height}: {id}{origin}"),
        ),
        Some(Fate::Executed { height, code }) => bail!("transaction {id} failed at height {height}: {code}"),
        Some(Fate::NeverExecuted { .. }) => bail!("transaction {id} expired without executing"),
        None => bail!("transaction {id} has no proven fate, and may have executed"),
    }
}
