//! Settings whose files can be replaced while the server runs.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};

use itertools::Itertools;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};

use crate::ServerConfigError;

/// Converts the content of each file, in the order of their paths, or returns the cause of the failure.
type Parser<T> = fn(&[Vec<u8>]) -> Result<T, String>;

/// The value of the latest valid contents of some files.
pub(crate) struct WatchedFiles<T> {
    paths: Vec<PathBuf>,
    parse_contents: Parser<T>,
    /// The result of the latest read. Modification times would miss a replaced link or a restored copy.
    contents: Mutex<Result<Vec<Vec<u8>>, ServerConfigError>>,
    value: RwLock<T>,
    /// Adds the valid parts of invalid contents to the value.
    pub(crate) apply_valid_parts: fn(&mut T, &[Vec<u8>]),
    /// Whether the latest contents are unreadable or invalid.
    has_failed: AtomicBool,
}

fn read_files(paths: &[PathBuf]) -> Result<Vec<Vec<u8>>, ServerConfigError> {
    let read_file = |path: &PathBuf| {
        std::fs::read(path).map_err(|error| ServerConfigError::File(path.display().to_string(), error.to_string()))
    };
    paths.iter().map(read_file).collect()
}

fn format_paths(paths: &[PathBuf]) -> String {
    paths.iter().map(|path| path.display()).join(" and ")
}

impl<T> WatchedFiles<T> {
    pub(crate) fn open(paths: Vec<PathBuf>, parse_contents: Parser<T>) -> Result<Self, ServerConfigError> {
        let contents = read_files(&paths)?;
        let value = parse_contents(&contents).map_err(|cause| ServerConfigError::File(format_paths(&paths), cause))?;
        let (contents, value) = (Mutex::new(Ok(contents)), RwLock::new(value));
        Ok(Self { paths, parse_contents, contents, value, apply_valid_parts: |_, _| {}, has_failed: false.into() })
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.has_failed.load(Ordering::Relaxed)
    }

    pub(crate) fn get_value(&self) -> RwLockReadGuard<'_, T> {
        self.value.read()
    }

    /// Reads the files, and adopts their contents if those are new and valid. It logs each change once.
    pub(crate) fn reload_files(&self) {
        let contents = read_files(&self.paths);
        if std::mem::replace(&mut *self.contents.lock(), contents.clone()) == contents {
            return;
        }
        let files = format_paths(&self.paths);
        let result = contents.map_err(|error| error.to_string()).and_then(|contents| {
            (self.parse_contents)(&contents)
                .inspect_err(|_| (self.apply_valid_parts)(&mut self.value.write(), &contents))
        });
        self.has_failed.store(result.is_err(), Ordering::Relaxed);
        match result {
            Ok(value) => {
                *self.value.write() = value;
                tracing::info!(files, "reloaded the changed files");
            }
            Err(cause) => {
                tracing::warn!(files, cause, "the changed files are unusable, so their earlier contents apply")
            }
        }
    }
}
