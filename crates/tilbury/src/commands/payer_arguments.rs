//! The arguments and the steps of every command that runs a payer.

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail};
use tilbury_api::{ControlsView, paths};
use tilbury_client::{QueryConfig, fetch_claim};
use tilbury_payer::{Journal, JournalLocation, PayError, Payer, PayerConfig, Progress, Signer};
use tilbury_types::{Address, Genesis};
use tokio::signal::unix::{SignalKind, signal};

use super::assets::AssetList;
use super::client_arguments::create_runtime;
use super::governance::ChainArguments;
use super::payer_outcome::OutcomeError;
use super::trust_arguments::find_state_directory;
use crate::output::Output;

#[derive(clap::Args)]
pub(super) struct PayerArguments {
    #[command(flatten)]
    pub(super) chain: ChainArguments,
    /// The sender's journal. The default is the path of the account's own key file with the suffix .journal, or else a
    /// file beside the default --state.
    #[arg(long, value_name = "FILE")]
    pub(super) journal: Option<PathBuf>,
    /// The time without a new receipt after which unproven transactions are reported as unknown. The default is twice
    /// --validity-s plus 30.
    #[arg(long, value_name = "SECONDS")]
    timeout_s: Option<u32>,
    /// Confirm that rows are to be sent although another batch may have paid them.
    #[arg(long)]
    allow_repeat: bool,
    /// Confirm that receipts which are pruned, or precede an export, have not paid this batch. The journal keeps this for it.
    #[arg(long)]
    accept_history_gap: bool,
}

/// What one run of a payer needs.
pub(super) struct PayerSetup<'a> {
    pub(super) genesis: &'a Genesis,
    pub(super) assets: &'a AssetList,
    pub(super) signer: Signer,
    /// The default of `--journal`.
    pub(super) journal_path: Option<PathBuf>,
    /// The journals of an asset's former issuers.
    pub(super) former_journal_paths: &'a [PathBuf],
    pub(super) config: PayerConfig,
    /// Whether the journal is neither created nor migrated.
    pub(super) is_dry_run: bool,
    /// The argument of [`Payer::refuse_signing`].
    pub(super) refusal: Option<String>,
}

impl PayerArguments {
    pub(super) fn build_config(&self, validity: Duration) -> PayerConfig {
        PayerConfig {
            validity,
            timeout: Duration::from_secs(self.timeout_s.map_or(2 * validity.as_secs() + 30, u64::from)),
            allows_repeats: self.allow_repeat,
            accepts_history_gap: self.accept_history_gap,
            defers_report: true,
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
            let Ok(ControlsView { threshold, signers, .. }) = claim else { return Ok(keys.to_vec()) };
            let (present, absent): (Vec<_>, Vec<_>) = signers.iter().partition(|signer| keys.contains(signer));
            if present.len() < threshold.into() {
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

    pub(super) fn open_journal(&self, setup: &PayerSetup) -> anyhow::Result<Journal> {
        let (chain_id, sender) = (setup.genesis.compute_chain_id(), setup.signer.get_address());
        let location = JournalLocation {
            explicit_path: self.journal.clone(),
            key_journal_path: setup.journal_path.clone(),
            state_directory: find_state_directory(),
            is_key_file: matches!(setup.signer, Signer::Key(_)),
        };
        let mut journal = match location.open_journal(&chain_id, &sender, setup.is_dry_run) {
            Err(_) if setup.config.deadline_s.is_some() && self.journal.is_none() => {
                Journal::open_in_memory(&chain_id, &sender)?
            }
            result => result.context("cannot open the journal")?,
        };
        for path in setup.former_journal_paths {
            journal.attach_journal(path).with_context(|| format!("cannot read --former-journal {}", path.display()))?;
        }
        Ok(journal)
    }

    /// Passes the payer of `setup` to `use_payer`, and saves the trusted state afterwards. Returns the payer too,
    /// for [`Payer::mark_reported`].
    ///
    /// SIGINT and SIGTERM end the run between two commits of the journal, so that its one file is complete.
    pub(super) async fn run_payer<T>(
        &self,
        setup: PayerSetup<'_>,
        output: Output,
        use_payer: impl AsyncFnOnce(&mut Payer) -> Result<T, PayError>,
    ) -> anyhow::Result<(T, Payer)> {
        self.timeout_s.inspect(|seconds| tilbury_files::set_lock_timeout(Duration::from_secs((*seconds).into())));
        let pool = self.chain.gateways.create_pool()?;
        let state = self.chain.trust.load_state(setup.genesis, &pool)?;
        let (mut interrupts, mut terminations) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let journal = self.open_journal(&setup)?;
        let export_time_ms = setup.genesis.is_exported().then_some(setup.genesis.parameters.genesis_time_ms);
        let mut payer = Payer::new(
            pool,
            state.light_client.clone(),
            setup.assets.records.clone(),
            setup.signer,
            journal,
            PayerConfig { export_time_ms, ..setup.config },
        );
        setup.refusal.into_iter().for_each(|reason| payer.refuse_signing(reason));
        let result = tokio::select! {
            biased;
            _ = interrupts.recv() => None,
            _ = terminations.recv() => None,
            result = use_payer(&mut payer) => Some(result),
        };
        state.save_state(payer.get_light_client(), output);
        match result {
            Some(Ok(value)) => Ok((value, payer)),
            Some(Err(error)) => bail!(OutcomeError::from_pay_error(error, |error| state.explain_error(error))),
            None => bail!(OutcomeError::from_interruption(setup.is_dry_run)),
        }
    }
}

/// Prints what a user must know of `progress`, other than the counts.
pub(super) fn print_progress(progress: Progress, output: Output) {
    match progress {
        // A deposit has two rows.
        Progress::Signed(ids) if ids.len() <= 2 && !output.is_json => {
            ids.iter().for_each(|id| _ = writeln!(std::io::stderr(), "sending transaction {id}"));
        }
        Progress::Signed(_) | Progress::Proven { .. } => {}
        Progress::Warning(message) => output.print_warning(message),
    }
}
