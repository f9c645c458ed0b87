//! `tilbury key`: creates secret key files and shows their public keys.

use std::io::IsTerminal;
use std::path::PathBuf;

use anyhow::Context;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use tilbury_keys::token::TokenKey;
use tilbury_keys::{KeyKind, SecretKey, read_new_passphrase};

use super::account_key::get_token_uri;
use crate::output::Output;

/// Create or encrypt a secret key file, or show its public key.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tilbury key generate --kind account --output owner.key")]
pub(crate) struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create a key file that only its owner can read, and print the public key.
    ///
    /// It is encrypted with --passphrase-file, or with a passphrase that you type.
    #[command(after_help = "Example:\n  tilbury key generate --kind vote --output vote.key")]
    Generate {
        /// `account` for payers, merchants and validator owners; `vote` and `network` for nodes.
        #[arg(long, value_parser = create_kind_parser())]
        kind: KeyKind,
        /// The file to create, or the pkcs11: URI of an account key. An existing key is never replaced.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// Without --passphrase-file, write the secret in plaintext. TILBURY_UNENCRYPTED_KEYS=1 has the same effect.
        #[arg(long)]
        unencrypted: bool,
    },
    /// Write an encrypted copy of a key file, or a copy with another passphrase.
    ///
    /// The copy has the last --passphrase-file, or a passphrase that you type.
    #[command(after_help = "Example:\n  tilbury key encrypt vote.key --output encrypted-vote.key")]
    Encrypt {
        /// The key file, which stays unchanged.
        file: PathBuf,
        /// The file to create. An existing key is never replaced.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Print the public key of a key file. For an account key, this is the address.
    #[command(after_help = "Example:\n  tilbury key show owner.key")]
    Show {
        /// The key file, or the pkcs11: URI of an account key.
        file: PathBuf,
    },
}

fn create_kind_parser() -> impl TypedValueParser<Value = KeyKind> {
    PossibleValuesParser::new(["account", "vote", "network"]).try_map(|name| serde_json::from_value(name.into()))
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let print_key = |kind, public_key: String| {
        output.print_result(&serde_json::json!({ "kind": kind, "public_key": public_key }), &public_key)
    };
    let (Action::Generate { output: name, .. } | Action::Encrypt { file: name, .. } | Action::Show { file: name }) =
        &arguments.action;
    if let Some(uri) = get_token_uri(name) {
        let key = match arguments.action {
            Action::Generate { kind: KeyKind::Account, .. } => TokenKey::generate(uri)?,
            Action::Generate { .. } => anyhow::bail!("only --kind account can be in a PKCS#11 token"),
            Action::Encrypt { .. } => anyhow::bail!("a key cannot leave a PKCS#11 token"),
            Action::Show { .. } => TokenKey::open(uri)?,
        };
        return print_key(KeyKind::Account, key.get_address().to_string());
    }
    let key = match arguments.action {
        Action::Generate { kind, output: path, unencrypted } => {
            let key = SecretKey::generate(kind);
            let allows_plaintext =
                unencrypted || std::env::var_os("TILBURY_UNENCRYPTED_KEYS").is_some_and(|it| it == "1");
            let may_prompt = !allows_plaintext && !output.is_json && std::io::stdin().is_terminal();
            match read_new_passphrase(may_prompt)? {
                Some(passphrase) => key.write_encrypted_file(&path, &passphrase)?,
                None if allows_plaintext => key.write_file(&path)?,
                None => anyhow::bail!(
                    "the new key needs a passphrase; pass --passphrase-file, or --unencrypted for a plaintext file"
                ),
            }
            key
        }
        Action::Encrypt { file, output: path } => {
            let key = SecretKey::read_file(&file)?;
            let passphrase = read_new_passphrase(true)?.context("type a new passphrase, or pass --passphrase-file")?;
            let is_unchanged = !path.exists() && tilbury_keys::has_passphrase(&file, &passphrase);
            anyhow::ensure!(
                !is_unchanged,
                "the key already has this passphrase; the new one is the last --passphrase-file"
            );
            key.write_encrypted_file(&path, &passphrase)?;
            key
        }
        Action::Show { file } => SecretKey::read_file(&file)?,
    };
    let public_key = match &key {
        SecretKey::Account(key) => key.get_address().to_string(),
        SecretKey::Vote(key) => key.get_public_key().to_string(),
        SecretKey::Network(key) => key.get_network_key().to_string(),
    };
    print_key(key.get_kind(), public_key)
}
