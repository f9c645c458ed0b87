//! Reading and writing of the files of a run. Every error names the file.

use std::fs::{File, OpenOptions};
use std::io::{BufRead, BufReader, Read, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The version of plan files, result files and history files.
pub(crate) const FORMAT_VERSION: u16 = 1;

/// Returns the content of `path`.
pub(crate) fn read_file(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Parses the JSON document in `path`.
pub(crate) fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let bytes = read_file(path)?;
    let text = encoding_rs::UTF_8.decode(&bytes).0;
    serde_json::from_str(&text).with_context(|| format!("{} is not valid", path.display()))
}

/// Parses the JSON document in `path` after checking its `format_version`.
pub(crate) fn read_versioned_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    #[derive(serde::Deserialize)]
    struct Versioned {
        format_version: u16,
    }
    check_format_version(path, read_json::<Versioned>(path)?.format_version)?;
    read_json(path)
}

fn check_format_version(path: &Path, version: u16) -> Result<()> {
    ensure!(version == FORMAT_VERSION, "{} has format_version {version}, expected {FORMAT_VERSION}", path.display());
    Ok(())
}

/// Decodes the file that [`write_binary`] wrote to `path`.
pub(crate) fn read_binary<T: BorshDeserialize>(path: &Path) -> Result<T> {
    decode_versioned(path, &read_file(path)?)
}

/// Decodes the file that [`write_compressed`] wrote to `path`.
pub(crate) fn read_compressed<T: BorshDeserialize>(path: &Path) -> Result<T> {
    let mut bytes = Vec::new();
    let outcome = GzDecoder::new(read_file(path)?.as_slice()).read_to_end(&mut bytes);
    outcome.with_context(|| format!("{} is not valid", path.display()))?;
    decode_versioned(path, &bytes)
}

fn decode_versioned<T: BorshDeserialize>(path: &Path, bytes: &[u8]) -> Result<T> {
    let (version, content) = bytes.split_first_chunk().with_context(|| format!("{} is empty", path.display()))?;
    check_format_version(path, u16::from_le_bytes(*version))?;
    tilbury_types::decode(content).with_context(|| format!("{} is not valid", path.display()))
}

/// Replaces `path` with the format version and the encoding of `value`.
pub(crate) fn write_binary(path: &Path, value: &impl BorshSerialize) -> Result<()> {
    write_file(path, &tilbury_types::encode(&(FORMAT_VERSION, value)))
}

/// As [`write_binary`], with gzip.
pub(crate) fn write_compressed(path: &Path, value: &impl BorshSerialize) -> Result<()> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::default());
    encoder.write_all(&tilbury_types::encode(&(FORMAT_VERSION, value)))?;
    write_file(path, &encoder.finish()?)
}

/// Creates `path` through `write_content` unless it exists. After a power loss, it is complete or absent.
pub(crate) fn create_durable_file(path: &Path, write_content: impl FnOnce(&File) -> Result<()>) -> Result<()> {
    if path.exists() {
        return Ok(());
    }
    let temporary_path = path.with_added_extension("tmp");
    let create_file = || -> Result<()> {
        let file = File::create(&temporary_path)?;
        write_content(&file)?;
        file.sync_all()?;
        std::fs::rename(&temporary_path, path)?;
        Ok(File::open(path.with_file_name("."))?.sync_all()?)
    };
    create_file().with_context(|| format!("cannot create {}", path.display()))
}

/// Parses the JSON lines in `path`. It skips lines that do not parse, because SIGKILL can truncate a line.
pub(crate) fn read_json_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut values = Vec::new();
    for line in BufReader::new(file).split(b'\n') {
        values.extend(serde_json::from_slice(&line?).ok());
    }
    Ok(values)
}

/// Replaces `path` with `bytes` atomically, so that a concurrent reader never sees a part of them.
pub(crate) fn write_file(path: &Path, bytes: &[u8]) -> Result<()> {
    let temporary_path = path.with_added_extension("tmp");
    std::fs::write(&temporary_path, bytes)
        .and_then(|()| std::fs::rename(&temporary_path, path))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Replaces `path` with `value` as indented JSON.
pub(crate) fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write_file(path, (serde_json::to_string_pretty(value)? + "\n").as_bytes())
}

/// Opens `path` for appending, and creates it if it does not exist.
pub(crate) fn open_for_append(path: &Path) -> Result<File> {
    OpenOptions::new().create(true).append(true).open(path).with_context(|| format!("cannot open {}", path.display()))
}

/// Appends `value` to `path` as one line of JSON.
pub(crate) fn append_json_line(path: &Path, value: &impl Serialize) -> Result<()> {
    let line = serde_json::to_string(value)? + "\n";
    open_for_append(path)?.write_all(line.as_bytes()).with_context(|| format!("cannot write {}", path.display()))
}

/// Creates the directory `path` and its parents.
pub(crate) fn create_directory(path: &Path) -> Result<()> {
    std::fs::create_dir_all(path).with_context(|| format!("cannot create the directory {}", path.display()))
}

/// Creates the directory `path`, which must not exist or be empty.
pub(crate) fn create_empty_directory(path: &Path) -> Result<()> {
    create_directory(path)?;
    ensure!(path.read_dir()?.next().is_none(), "the directory {} is not empty", path.display());
    Ok(())
}
