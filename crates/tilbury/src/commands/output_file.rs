//! Keeps an output option from replacing a file that cannot be written again.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use serde_json::Value;
use tilbury_light::LightClient;

/// Number of bytes that identify a file. It exceeds the size of a trusted state and of a typical genesis document.
const MAX_INSPECTED_SIZE: u64 = 1 << 20;

/// Returns the file that `path` names, with links resolved. It need not exist.
pub(super) fn resolve_path(path: &Path) -> Option<PathBuf> {
    let path = std::path::absolute(path).ok()?;
    path.canonicalize().ok().or_else(|| Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?)))
}

fn identify_content(bytes: &[u8]) -> Option<&'static str> {
    let has_field = |name| serde_json::from_slice::<Value>(bytes).is_ok_and(|value| value.get(name).is_some());
    // A key of the partner ledger is 32 bytes in hexadecimal.
    let digits = bytes.trim_ascii().strip_prefix(b"0x").unwrap_or(bytes.trim_ascii());
    if bytes.starts_with(b"SQLite format 3\0") {
        Some("a journal or a database")
    } else if has_field("secret")
        || has_field("crypto")
        || (digits.len() == 64 && digits.iter().all(u8::is_ascii_hexdigit))
    {
        Some("a key")
    } else if bytes.starts_with(b"{") && bytes.windows(14).take(512).any(|it| it == b"\"earlier_keys\"") {
        // It can be larger than the inspected bytes, which are then no JSON.
        Some("a changeover")
    } else if has_field("allocations_hash") {
        Some("a genesis document")
    } else {
        LightClient::from_bytes(bytes).ok().map(|_| "a trusted state")
    }
}

/// Checks that `path`, the value of `option`, can receive a command's output. It must not hold a key, a database, a
/// genesis document or a trusted state, or be one of `inputs`, which are options with their values.
///
/// Call it before the process opens a database: closing a descriptor of that file would release SQLite's locks.
pub(super) fn check_output_path(option: &str, path: &Path, inputs: &[(&str, Option<&Path>)]) -> anyhow::Result<()> {
    let Some(resolved_path) = resolve_path(path) else {
        bail!("the directory of {option} {} does not exist", path.display())
    };
    for (input_option, input_path) in inputs {
        let is_input = input_path.and_then(resolve_path).is_some_and(|input_path| input_path == resolved_path);
        ensure!(!is_input, "{option} must not be the same file as {input_option}");
    }
    // A terminal or a bridge creates these beside its database, perhaps later.
    if resolved_path.extension().is_some_and(|extension| extension == "position" || extension == "webhook") {
        let database_path = resolved_path.with_extension("");
        ensure!(!database_path.is_file(), "{option} {} belongs to {}", path.display(), database_path.display());
    }
    if resolved_path.exists() {
        ensure!(resolved_path.is_file(), "{option} {} is not a regular file", path.display());
        let mut bytes = Vec::new();
        File::open(&resolved_path)?.take(MAX_INSPECTED_SIZE).read_to_end(&mut bytes)?;
        if let Some(content) = identify_content(&bytes) {
            bail!("{option} {} holds {content}, and is not replaced", path.display());
        }
    }
    Ok(())
}

/// Replaces `path`, the value of `option`, with `bytes` if [`check_output_path`] allows it.
pub(super) fn write_output_file(option: &str, path: &Path, bytes: &[u8]) -> anyhow::Result<()> {
    check_output_path(option, path, &[])?;
    Ok(tilbury_client::write_file_atomically(path, bytes)?)
}

/// Replaces `path`, the value of `option`, if `write_content` succeeds.
pub(super) fn replace_output_file<T>(
    option: &str,
    path: &Path,
    write_content: impl FnOnce(&File) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let mut is_content_error = false;
    let result =
        tilbury_files::replace_file_with(path, |file| write_content(file).inspect_err(|_| is_content_error = true));
    if is_content_error { result } else { result.with_context(|| format!("{option} {}", path.display())) }
}
