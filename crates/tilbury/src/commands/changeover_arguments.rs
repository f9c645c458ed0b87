//! The paths at which payers find an account's changeover file.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Context;
use tilbury_payer::Changeover;
use tilbury_types::{Address, Genesis};

use super::account_key::get_token_uri;
use super::trust_arguments::find_state_directory;

#[derive(clap::Args)]
pub(super) struct ChangeoverArguments {
    /// The file from `tilbury account change-over`, on a chain that release 0.5.0 has used. The default is the key's file
    /// with the suffix .changeover, or else a file beside the default --state.
    #[arg(long = "changeover", value_name = "FILE")]
    path: Option<PathBuf>,
}

/// Returns the changeover at `path`, or `None` if there is no such file.
pub(super) fn read_changeover(path: &Path) -> anyhow::Result<Option<Changeover>> {
    let read_file = || match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => anyhow::Ok(Some(Changeover::from_bytes(&result?)?)),
    };
    read_file().with_context(|| format!("cannot read the changeover {}", path.display()))
}

impl ChangeoverArguments {
    /// Returns the paths at which the changeover of `account` can be, in order of preference.
    pub(super) fn list_paths(&self, genesis: &Genesis, account: &Address, key_path: Option<&Path>) -> Vec<PathBuf> {
        if let Some(path) = &self.path {
            return vec![path.clone()];
        }
        // Resolving symbolic links gives all names of a key the same file.
        let key_path = key_path.filter(|path| get_token_uri(path).is_none()).and_then(|path| path.canonicalize().ok());
        let state_path =
            find_state_directory().map(|it| it.join(format!("{}.{account}.changeover", genesis.compute_chain_id())));
        key_path.map(|path| path.with_added_extension("changeover")).into_iter().chain(state_path).collect()
    }

    /// Returns the changeover of `account` on the chain of `genesis`, if it has one.
    pub(super) fn load_changeover(
        &self,
        genesis: &Genesis,
        account: &Address,
        key_path: Option<&Path>,
    ) -> anyhow::Result<Option<Changeover>> {
        let chain_id = genesis.compute_chain_id();
        if let Some(path) = &self.path {
            let changeover =
                read_changeover(path)?.with_context(|| format!("--changeover {} does not exist", path.display()))?;
            changeover.check_owner(&chain_id, account).with_context(|| format!("--changeover {}", path.display()))?;
            return Ok(Some(changeover));
        }
        for path in self.list_paths(genesis, account, key_path).iter().filter(|_| genesis.has_earlier_orders()) {
            // A key can have accounts on several chains, and sign for several accounts.
            if let Some(changeover) = read_changeover(path)?.filter(|it| it.check_owner(&chain_id, account).is_ok()) {
                return Ok(Some(changeover));
            }
        }
        Ok(None)
    }
}
