//! The arguments and the steps of every command that signs a transaction.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail};
use tilbury_client::payer::{BatchName, Journal, PayError, Payer, PayerConfig, Progress};
use tilbury_types::{Ed25519SecretKey, Genesis};
use tokio::signal::unix::{SignalKind, signal};

use super::client_arguments::{GatewayArguments, GenesisArguments};
use super::output_file::check_output_path;
use super::trust_arguments::{TrustArguments, find_state_directory};
use crate::output::Output;

/// Leaves a minute of the protocol's validity window for a local clock that is ahead.
const MAX_VALIDITY_S: u64 = tilbury_types::MAX_VALIDITY_MS / 1000 - 60;

#[derive(clap::Args)]
pub(super) struct SenderArguments {
    #[command(flatten)]
    pub(super) genesis: GenesisArguments,
    #[command(flatten)]
    pub(super) gateways: GatewayArguments,
    /// The sender's account key file.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// An idempotency key: a run with the same name repeats nothing that an earlier one did, on any machine. Without
    /// a name, a run only continues the latest one if that is the same command and stopped without a result.
    #[arg(long, value_name = "NAME")]
    batch: Option<String>,
    /// The sender's journal. The default is the key file's path with the suffix .journal.
    #[arg(long, value_name = "FILE")]
    journal: Option<PathBuf>,
    #[command(flatten)]
    trust: TrustArguments,
    /// The time for which a signed transaction can execute.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MAX_VALIDITY_S))]
    validity_s: u64,
    /// The time without a new receipt after which unproven transactions are reported as unknown. The default is twice
    /// --validity-s plus 30.
    #[arg(long, value_name = "SECONDS")]
    timeout_s: Option<u32>,
    /// Confirm that rows are to be sent although another batch may have paid them.
    #[arg(long)]
    allow_repeat: bool,
    /// Confirm that the sender's pruned receipts, which the journal lacks, need no comparison. The journal keeps this.
    #[arg(long)]
    accept_history_gap: bool,
}

impl SenderArguments {
    pub(super) fn read_key(&self) -> anyhow::Result<Ed25519SecretKey> {
        Ok(tilbury_keys::read_account_key(&self.key)?)
    }

    pub(super) fn get_explicit_batch(&self) -> Option<BatchName> {
        self.batch.clone().map(BatchName::Explicit)
    }

    pub(super) fn build_config(&self) -> PayerConfig {
        PayerConfig {
            validity: Duration::from_secs(self.validity_s),
            timeout: Duration::from_secs(self.timeout_s.map_or(2 * self.validity_s + 30, u64::from)),
            allows_repeats: self.allow_repeat,
            accepts_history_gap: self.accept_history_gap,
            ..PayerConfig::default()
        }
    }

    /// Resolving symbolic links gives every name of the key file the same journal.
    fn get_journal_path(&self) -> Option<PathBuf> {
        self.journal.clone().or_else(|| Some(self.key.canonicalize().ok()?.with_added_extension("journal")))
    }

    /// Checks that `path`, the value of `option`, is none of the command's inputs, of which `payment_file` is one.
    pub(super) fn check_output_path(
        &self,
        option: &str,
        path: &Path,
        payment_file: Option<&Path>,
    ) -> anyhow::Result<()> {
        let journal_path = self.get_journal_path();
        let inputs = [
            ("--file", payment_file),
            ("--journal", journal_path.as_deref()),
            ("--state", self.trust.get_explicit_path()),
        ];
        check_output_path(option, path, &inputs)
    }

    /// Opens the journal. Without `is_created`, a journal that does not exist is held in memory.
    fn open_journal(&self, genesis: &Genesis, key: &Ed25519SecretKey, is_created: bool) -> anyhow::Result<Journal> {
        let (chain_id, sender) = (genesis.compute_chain_id(), key.get_address());
        let fallback_path =
            find_state_directory().map(|directory| directory.join(format!("{chain_id}.{sender}.journal")));
        // A key can be in a pipe or on a read-only volume.
        let is_read_only = |path: &PathBuf| {
            let error =
                path.parent().filter(|_| !path.exists()).and_then(|directory| tempfile::tempfile_in(directory).err());
            error.is_some_and(|error| {
                matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem)
            })
        };
        let preferred_path = self.get_journal_path().filter(|path| self.journal.is_some() || !is_read_only(path));
        let path = preferred_path.clone().or(fallback_path).context("--key needs --journal")?;
        if !is_created && !path.exists() {
            return Ok(Journal::open_in_memory(&chain_id)?);
        }
        if let (None, Some(directory)) = (preferred_path, path.parent()) {
            tilbury_files::create_directory(directory)
                .with_context(|| format!("cannot create {}", directory.display()))?;
        }
        Journal::open(&path, &chain_id, &sender).with_context(|| format!("cannot open --journal {}", path.display()))
    }

    /// Passes the payer for `key` to `use_payer`, and saves the trusted state afterwards. With `is_dry_run`, it creates
    /// no journal.
    ///
    /// SIGINT and SIGTERM end the run between two commits of the journal, so that its one file is complete.
    pub(super) async fn run_payer<T>(
        &self,
        genesis: &Genesis,
        key: Ed25519SecretKey,
        (config, is_dry_run): (PayerConfig, bool),
        output: Output,
        use_payer: impl AsyncFnOnce(&mut Payer) -> Result<T, PayError>,
    ) -> anyhow::Result<T> {
        let pool = self.gateways.create_pool()?;
        let state = self.trust.load_state(genesis, &pool)?;
        let (mut interrupts, mut terminations) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let journal = self.open_journal(genesis, &key, !is_dry_run)?;
        let mut payer = Payer::new(pool, state.light_client.clone(), genesis.assets.clone(), key, journal, config);
        let result = tokio::select! {
            biased;
            _ = interrupts.recv() => None,
            _ = terminations.recv() => None,
            result = use_payer(&mut payer) => Some(result),
        };
        state.save_state(payer.get_light_client(), output);
        match result {
            Some(Err(PayError::Client(error))) => Err(state.explain_error(error)),
            Some(result) => Ok(result?),
            None => bail!("interrupted; run the same command again, which repeats nothing that was sent"),
        }
    }
}

/// Prints what a user must know of `progress`, other than the counts.
pub(super) fn print_progress(progress: Progress, output: Output) {
    match progress {
        Progress::Signed(ids) if ids.len() == 1 && !output.is_json => eprintln!("sending transaction {}", ids[0]),
        Progress::Signed(_) | Progress::Proven { .. } => {}
        Progress::Pruned(ids) => output.print_warning(format_args!(
            "the fate of {} expired transactions, such as {}, cannot be proven, because every gateway has pruned the \
             sender's receipts of that time. Add a --gateway that retains them, or ask the recipients, and pay what they \
             lack as a new batch with --allow-repeat",
            ids.len(),
            ids[0]
        )),
        Progress::Warning(message) => output.print_warning(message),
    }
}
