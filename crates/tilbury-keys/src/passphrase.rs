//! The passphrases of a process. They come from files or pipes, and otherwise from the terminal.

use std::collections::BTreeMap;
use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use crate::keystore::{Keystore, normalize_passphrase};
use crate::{KeyFileCause, SecretKey, read_secret_file};

struct Keyring {
    passphrase_files: Vec<PathBuf>,
    /// The last passphrase from the terminal that has decrypted a key.
    typed_passphrase: Option<String>,
    /// By the text of their files, because a node reads its vote key several times.
    decrypted_keys: BTreeMap<String, SecretKey>,
}

fn lock_keyring() -> MutexGuard<'static, Keyring> {
    static KEYRING: Mutex<Keyring> =
        Mutex::new(Keyring { passphrase_files: Vec::new(), typed_passphrase: None, decrypted_keys: BTreeMap::new() });
    KEYRING.lock().expect("decryption does not panic")
}

/// Makes this process try the passphrase in `path` for every encrypted key. The file is read only then.
pub fn add_passphrase_file(path: &Path) {
    let files = &mut lock_keyring().passphrase_files;
    files.retain(|other| other != path);
    files.push(path.into());
}

/// Returns the key in the keystore `text`, which is the content of `path`.
pub(crate) fn unlock_keystore(path: &Path, text: String) -> Result<SecretKey, KeyFileCause> {
    let mut keyring = lock_keyring();
    if let Some(key) = keyring.decrypted_keys.get(&text) {
        return Ok(key.clone());
    }
    let keystore = serde_json::from_str(&text).map_err(|_| KeyFileCause::Malformed)?;
    let key = match keyring.passphrase_files.is_empty() {
        true => keyring.decrypt_with_prompt(path, &keystore)?,
        false => keyring.decrypt_with_files(&keystore)?,
    };
    keyring.decrypted_keys.insert(text, key.clone());
    Ok(key)
}

impl Keyring {
    fn decrypt_with_files(&self, keystore: &Keystore) -> Result<SecretKey, KeyFileCause> {
        for path in &self.passphrase_files {
            if let Some(key) = keystore.decrypt_key(&read_secret_file(path)?)? {
                return Ok(key);
            }
        }
        Err(KeyFileCause::WrongPassphrase)
    }

    fn decrypt_with_prompt(&mut self, path: &Path, keystore: &Keystore) -> Result<SecretKey, KeyFileCause> {
        if let Some(passphrase) = &self.typed_passphrase
            && let Some(key) = keystore.decrypt_key(passphrase)?
        {
            return Ok(key);
        }
        if !std::io::stderr().is_terminal() {
            return Err(KeyFileCause::MissingPassphrase);
        }
        let passphrase = rpassword::prompt_password(format!("Passphrase of {}: ", path.display()))?;
        let key = keystore.decrypt_key(&passphrase)?.ok_or(KeyFileCause::WrongPassphrase)?;
        self.typed_passphrase = Some(passphrase);
        Ok(key)
    }
}

/// Returns whether `path` is a key file that is encrypted with `passphrase`.
pub fn has_passphrase(path: &Path, passphrase: &str) -> bool {
    let keystore = read_secret_file(path).ok().and_then(|text| serde_json::from_str::<Keystore>(&text).ok());
    keystore.is_some_and(|keystore| matches!(keystore.decrypt_key(passphrase), Ok(Some(_))))
}

/// Returns the passphrase for a new key file: that of the last passphrase file, or else, if `may_prompt`, one that is
/// typed twice. It is `None` without either, or if nothing was typed.
///
/// # Errors
/// Returns [`KeyFileCause`] if that file is unreadable or empty, or the typed passphrases differ.
pub fn read_new_passphrase(may_prompt: bool) -> Result<Option<String>, KeyFileCause> {
    let passphrase = match lock_keyring().passphrase_files.last() {
        Some(path) => read_secret_file(path)?,
        None if may_prompt && std::io::stderr().is_terminal() => {
            let passphrase = rpassword::prompt_password("New passphrase: ")?;
            if passphrase.is_empty() {
                return Ok(None);
            }
            let repetition = rpassword::prompt_password("Repeat it: ")?;
            Some(passphrase).filter(|it| *it == repetition).ok_or(KeyFileCause::PassphraseMismatch)?
        }
        None => return Ok(None),
    };
    if normalize_passphrase(&passphrase).is_empty() { Err(KeyFileCause::EmptyPassphrase) } else { Ok(Some(passphrase)) }
}
