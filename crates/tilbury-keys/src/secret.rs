//! The one reader of secrets: keys, PINs, webhook secrets and URLs with credentials.
//!
//! A process that has read a secret is not dumpable. No error message contains any part of a secret.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

const MAX_SECRET_SIZE: usize = 65_536;

/// The content of each pipe by path, because a pipe delivers it only once.
static PIPE_CONTENTS: Mutex<BTreeMap<PathBuf, String>> = Mutex::new(BTreeMap::new());

/// A file with a secret cannot be read.
#[derive(Debug, thiserror::Error)]
#[error("secret file {}: {cause}", path.display())]
pub struct SecretFileError {
    /// The file.
    pub path: PathBuf,
    /// What is wrong with it.
    pub cause: SecretFileCause,
}

/// The cause of a [`SecretFileError`].
#[derive(Debug, thiserror::Error)]
pub enum SecretFileCause {
    /// A system call failed, or the content is not UTF-8.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The file has this mode, which exposes it.
    #[error("mode is {0:o}, which gives other users access; set it with chmod 600")]
    Permissions(u32),
    /// The file is larger than any secret.
    #[error("size exceeds the limit of {MAX_SECRET_SIZE} bytes")]
    TooLarge,
}

/// Returns the text in the file or pipe `path`, without a byte order mark and without trailing line endings.
///
/// # Errors
/// Returns [`SecretFileError`] if the file is unreadable, too large or accessible to other users.
pub fn read_secret_file(path: &Path) -> Result<String, SecretFileError> {
    read_text(path).map_err(|cause| SecretFileError { path: path.into(), cause })
}

/// Returns the content of `FILE` if `argument` is `@FILE`, and otherwise `argument` itself. It is the value parser of
/// every argument that can hold a credential, because other users can read a process's arguments.
///
/// # Errors
/// As [`read_secret_file`].
pub fn resolve_secret_argument(argument: &str) -> Result<String, SecretFileError> {
    argument.strip_prefix('@').map_or_else(|| Ok(argument.into()), |path| read_secret_file(Path::new(path)))
}

pub(crate) fn read_text(path: &Path) -> Result<String, SecretFileCause> {
    disable_memory_dumps();
    let mut pipe_contents = PIPE_CONTENTS.lock().expect("reading a file does not panic");
    if let Some(text) = pipe_contents.get(path) {
        return Ok(text.clone());
    }
    let file = File::open(path)?;
    let metadata = file.metadata()?;
    if metadata.is_dir() {
        return Err(io::Error::from(io::ErrorKind::IsADirectory).into());
    }
    check_mode(metadata.mode() & 0o777, metadata.uid())?;
    let mut text = String::new();
    if file.take(MAX_SECRET_SIZE as u64 + 1).read_to_string(&mut text)? > MAX_SECRET_SIZE {
        return Err(SecretFileCause::TooLarge);
    }
    let text = text.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']).to_owned();
    if !metadata.is_file() {
        pipe_contents.insert(path.into(), text.clone());
    }
    Ok(text)
}

/// Only root can share a secret with a group, and only read-only. Kubernetes does so for `fsGroup`, and the ACL of a
/// systemd credential appears in the mode as the group's read permission.
fn check_mode(mode: u32, owner_id: u32) -> Result<(), SecretFileCause> {
    if mode & 0o077 == 0 || (mode, owner_id) == (0o440, 0) { Ok(()) } else { Err(SecretFileCause::Permissions(mode)) }
}

/// Prevents core dumps. On Linux it also prevents `ptrace` by the user's other processes, and dumps to a
/// `core_pattern` pipe, which ignores `RLIMIT_CORE`.
pub(crate) fn disable_memory_dumps() {
    use rustix::process;
    #[cfg(target_os = "linux")]
    let result = process::set_dumpable_behavior(process::DumpableBehavior::NotDumpable);
    #[cfg(not(target_os = "linux"))]
    let result = process::setrlimit(process::Resource::Core, process::Rlimit { current: Some(0), maximum: Some(0) });
    result.expect("disabling core dumps needs no privilege");
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::fd::AsRawFd;

    use super::*;

    fn create_secret_file(content: &[u8]) -> tempfile::NamedTempFile {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        file.write_all(content).unwrap();
        file
    }

    #[test]
    fn only_root_can_share_a_secret_with_a_group() {
        for (mode, owner_id, is_accepted) in [
            (0o600, 1000, true),
            (0o440, 1000, false),
            (0o440, 0, true),
            (0o640, 0, false),
            (0o660, 0, false),
            (0o644, 0, false),
            (0o602, 0, false),
        ] {
            assert_eq!(check_mode(mode, owner_id).is_ok(), is_accepted, "mode {mode:o}, owner {owner_id}");
        }
    }

    #[test]
    fn pipe_can_be_read_repeatedly() {
        let (reader, mut writer) = io::pipe().unwrap();
        writer.write_all(b"secret\n").unwrap();
        drop(writer);
        let path = PathBuf::from(format!("/dev/fd/{}", reader.as_raw_fd()));
        assert_eq!([(); 2].map(|()| read_secret_file(&path).unwrap()), ["secret"; 2]);
    }

    #[test]
    fn argument_names_a_file_as_an_editor_saves_it() {
        let file = create_secret_file("\u{feff}https://shop:password@example.com\r\n".as_bytes());
        let argument = format!("@{}", file.path().display());
        assert_eq!(resolve_secret_argument(&argument).unwrap(), "https://shop:password@example.com");
        assert_eq!(resolve_secret_argument("http://shop@example.com").unwrap(), "http://shop@example.com");
    }

    #[test]
    fn rejects_oversized_file() {
        let file = create_secret_file(&vec![b'a'; MAX_SECRET_SIZE + 1]);
        assert!(matches!(read_secret_file(file.path()).unwrap_err().cause, SecretFileCause::TooLarge));
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn process_with_a_secret_is_not_dumpable() {
        read_secret_file(create_secret_file(b"secret").path()).unwrap();
        assert_eq!(rustix::process::dumpable_behavior().unwrap(), rustix::process::DumpableBehavior::NotDumpable);
    }
}
