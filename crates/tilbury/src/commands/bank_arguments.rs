//! The options with which `tilbury serve` is the service of a bank or a dealer.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use tilbury_bank::{BankConfig, Bic};
use tilbury_keys::resolve_secret_argument;
use tilbury_types::Address;

use super::client_arguments::parse_operator;

#[derive(clap::Args)]
#[command(next_help_heading = "Payments between banks")]
pub(super) struct BankArguments {
    /// Take part as this institution of the directory. Each return pays the account price, so it needs --accept-key-price.
    #[arg(long, value_name = "BIC", requires_all =
        ["directory", "directory_key", "message_key", "database", "hook", "hook_secret", "accept_key_price"])]
    bic: Option<Bic>,
    /// The file of `tilbury directory sign`. The service notices when it is replaced.
    #[arg(long, value_name = "FILE", requires = "bic")]
    directory: Option<PathBuf>,
    /// The address of the key with which the authority signs directories.
    #[arg(long, value_name = "ADDRESS", requires = "bic", value_parser = parse_operator)]
    directory_key: Option<Address>,
    /// The file of the key that signs messages to other participants. It is of the kind `account`, and needs no funds.
    #[arg(long, value_name = "FILE", requires = "bic")]
    message_key: Option<PathBuf>,
    /// The postgres:// URL of the database that all replicas share, or @FILE for a private file with it.
    #[arg(long, value_name = "URL", requires = "bic", value_parser = resolve_secret_argument)]
    database: Option<String>,
    /// The URL, or @FILE, of your back end that answers look-ups, screens payments, or sets a dealer's prices.
    #[arg(long, value_name = "URL", requires = "bic", value_parser = resolve_secret_argument)]
    hook: Option<String>,
    /// The private file with the Base64 secret that signs those requests, such as from `openssl rand -base64 32`.
    #[arg(long, value_name = "FILE", requires = "bic")]
    hook_secret: Option<PathBuf>,
    /// The loopback address to which your proxy with TLS forwards the directory's URL.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7411", requires = "bic")]
    pub(super) participant_listen: SocketAddr,
}

impl BankArguments {
    /// Returns the settings of a participant whose back end connects to `listen`, or `None` without `--bic`.
    pub(super) fn read_config(&self, listen: SocketAddr) -> anyhow::Result<Option<BankConfig>> {
        let Self {
            bic: Some(bic),
            directory: Some(directory_path),
            directory_key: Some(directory_key),
            message_key: Some(key_path),
            database: Some(database_url),
            hook: Some(hook_url),
            hook_secret: Some(secret_path),
            participant_listen,
        } = self
        else {
            return Ok(None);
        };
        for (option, address) in [("--listen", listen), ("--participant-listen", *participant_listen)] {
            ensure!(
                address.ip().is_loopback(),
                "with --bic, requests have personal data, so {option} must be a loopback address, not {address}; reach it \
                 through a proxy with TLS"
            );
        }
        Ok(Some(BankConfig {
            bic: bic.clone(),
            message_key: tilbury_keys::read_account_key(key_path).context("cannot read --message-key")?,
            directory_path: directory_path.clone(),
            directory_key: *directory_key,
            database_url: database_url.clone(),
            hook_url: hook_url.clone(),
            hook_secret: tilbury_keys::read_secret_file(secret_path).context("cannot read --hook-secret")?,
        }))
    }
}
