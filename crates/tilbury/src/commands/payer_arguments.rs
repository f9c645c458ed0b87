//! The arguments and the steps of every command that runs a payer.

use std::collections::HashSet;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail};
use tilbury_api::{ControlsView, paths};
use tilbury_client::{QueryConfig, StorageError, fetch_claim};
use tilbury_payer::{Journal, PayError, Payer, PayerConfig, Progress, Signer};
use tilbury_types::{Address, ChainId, Genesis};
use tokio::signal::unix::{SignalKind, signal};

use super::assets::AssetList;
use super::client_arguments::create_runtime;
use super::governance::ChainArguments;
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
    /// Confirm that the pruned receipts of the sender or a depositor need no comparison. The journal keeps this.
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
    pub(super) config: PayerConfig,
    /// Whether the journal is neither created nor migrated.
    pub(super) is_dry_run: bool,
    /// The argument of [`Payer::refuse_signing`].
    pub(super) refusal: Option<String>,
}

/// SIGINT or SIGTERM has ended a run.
#[derive(Debug)]
pub(super) struct Interruption;

impl std::fmt::Display for Interruption {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("interrupted; run the same command again, which repeats nothing that was sent")
    }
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

    fn open_journal(&self, setup: &PayerSetup) -> anyhow::Result<Journal> {
        let (chain_id, sender) = (setup.genesis.compute_chain_id(), setup.signer.get_address());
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
        let preferred_path =
            self.journal.clone().or_else(|| setup.journal_path.clone().filter(|path| !is_read_only(path)));
        let path = preferred_path.clone().or(fallback_path.clone()).context("this sender needs --journal")?;
        let (path, other_paths) = find_journals(path, &chain_id, &sender);
        if let (None, Some(directory), false) = (preferred_path, path.parent(), setup.is_dry_run) {
            tilbury_files::create_directory(directory)
                .with_context(|| format!("cannot create {}", directory.display()))?;
        }
        let open_journal = if setup.is_dry_run { Journal::open_unchanged } else { Journal::open };
        let mut journal = open_journal(&path, &chain_id, &sender)
            .with_context(|| format!("cannot open --journal {}", path.display()))?;
        for path in other_paths {
            (journal.attach_other_chain(&path, &sender))
                .with_context(|| format!("cannot read {}, the journal of another chain", path.display()))?;
        }
        let Some(default_path) = fallback_path else { return Ok(journal) };
        let is_key_file = matches!(setup.signer, Signer::Key(_));
        let get_link_directory = |is_key_file| {
            let name = if is_key_file { "key-journals" } else { "signer-journals" };
            default_path.with_file_name(name).join(sender.to_string())
        };
        if !setup.is_dry_run {
            // A journal outside the state directory also works if that is not writable.
            let _ = journal.create_link(&get_link_directory(is_key_file));
        }
        journal.attach_link_directory(get_link_directory(!is_key_file), &sender);
        for other_path in list_unlinked_journals(setup, &path, default_path) {
            match journal.attach_other_chain(&other_path, &sender) {
                // Another key has replaced the linked one, or the journal is just being created.
                Err(StorageError::Mismatch { name: "sender", .. } | StorageError::Corrupt("it has no tables")) => {}
                result => {
                    result.with_context(|| format!("cannot read {}, another signer's journal", other_path.display()))?
                }
            }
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
        let mut payer = Payer::new(
            pool,
            state.light_client.clone(),
            setup.assets.records.clone(),
            setup.signer,
            journal,
            setup.config,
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
            Some(Err(PayError::Client(error))) => Err(state.explain_error(error)),
            Some(result) => Ok((result?, payer)),
            None => bail!(Interruption),
        }
    }
}

/// Returns the journals other than `path`, on any chain, that the other kind of signer than that of `setup` can have
/// without [`Journal::create_link`]: `default_path` of the signers other than a key file, and the links of earlier builds.
fn list_unlinked_journals(setup: &PayerSetup, path: &Path, default_path: PathBuf) -> Vec<PathBuf> {
    let link_paths = ["key-journals", "key-journals/explicit"]
        .map(|name| default_path.with_file_name(name).join(default_path.file_name().unwrap_or_default()));
    let (is_key_file, path) = (matches!(setup.signer, Signer::Key(_)), path.canonicalize().ok());
    let (chain_id, sender) = (setup.genesis.compute_chain_id(), setup.signer.get_address());
    let (mut paths, mut visited_paths) = (Vec::new(), HashSet::<PathBuf>::from_iter(path));
    for base_path in if is_key_file { vec![default_path] } else { link_paths.into() } {
        let (current_path, other_paths) = find_journals(base_path, &chain_id, &sender);
        paths.extend(other_paths.into_iter().chain([current_path]));
    }
    paths.retain(|other_path| other_path.canonicalize().is_ok_and(|it| visited_paths.insert(it)));
    paths
}

/// Returns the journal of `sender` on the chain `chain_id`, and those beside it that it has on other chains. The journal
/// is `path`, with the chain ID as an extension if `path` belongs to another chain.
fn find_journals(path: PathBuf, chain_id: &ChainId, sender: &Address) -> (PathBuf, Vec<PathBuf>) {
    let get_name = |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let (prefix, suffix) = (format!("{}.", get_name(&path)), format!(".{sender}.journal"));
    let is_of_other_chain = |path: &PathBuf| {
        let name = get_name(path);
        let id_text = name.strip_prefix(&prefix).or(name.strip_suffix(&suffix));
        id_text.and_then(|text| text.parse::<ChainId>().ok()).is_some_and(|id| id != *chain_id)
    };
    let entries = std::path::absolute(&path).ok().and_then(|path| path.parent()?.read_dir().ok());
    let mut other_paths: Vec<_> =
        entries.into_iter().flatten().flatten().map(|it| it.path()).filter(is_of_other_chain).collect();
    let is_other_chain = Journal::read_chain_id(&path).is_ok_and(|id| id != *chain_id);
    let extended_path = path.with_added_extension(chain_id.to_string());
    other_paths.extend(is_other_chain.then(|| path.clone()));
    (if is_other_chain || extended_path.exists() { extended_path } else { path }, other_paths)
}

/// Prints what a user must know of `progress`, other than the counts.
pub(super) fn print_progress(progress: Progress, output: Output) {
    match progress {
        Progress::Signed(ids) if ids.len() == 1 && !output.is_json => _ = writeln!(std::io::stderr(), "sending transaction {}", ids[0]),
        Progress::Signed(_) | Progress::Proven { .. } => {}
        Progress::Pruned(ids) => output.print_warning(format_args!(
            "the fate of {} expired transactions, such as {}, cannot be proven, because no reachable gateway has the \
             sender's receipts of that time. Add a --gateway that retains them, or ask the recipients, and pay what they \
             lack with a new --batch name and --allow-repeat",
            ids.len(),
            ids[0]
        )),
        Progress::Warning(message) => output.print_warning(message),
    }
}
