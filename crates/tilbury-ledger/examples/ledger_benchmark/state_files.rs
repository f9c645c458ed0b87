//! A snapshot and its deltas in a directory, from which another process can measure a restart.

use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tilbury_ledger::{Ledger, ReadChunk, Snapshot, StateDelta};
use tilbury_storage::{BulkReader, SnapshotStore};
use tilbury_types::{Genesis, Hash, Header, decode, encode};

use crate::Timings;

/// The distance of a node's deltas under load.
const DELTA_INTERVAL_BLOCKS: u64 = 16;

pub(crate) struct StateFiles {
    store: SnapshotStore,
    /// Holds the genesis document as JSON, and `headers`.
    headers_path: PathBuf,
    /// The header of the snapshot, and then that of each delta.
    headers: Vec<Header>,
    previous: Option<Snapshot>,
}

impl StateFiles {
    pub(crate) fn open(directory: &Path) -> Result<Self> {
        let (store, headers_path) = (SnapshotStore::open(directory)?, directory.join("headers"));
        Ok(Self { store, headers_path, headers: Vec::new(), previous: None })
    }

    /// Writes the first `target` as a snapshot, and later ones as deltas when they are due.
    pub(crate) fn write_state(&mut self, genesis: &Genesis, target: Snapshot, timings: &mut Timings) -> Result<()> {
        let height = target.get_header().height;
        if height.0 % DELTA_INTERVAL_BLOCKS != 1 {
            return Ok(());
        }
        self.headers.push(target.get_header().clone());
        let base = self.previous.replace(target.clone());
        let (stage_name, mut writer) = match base {
            Some(_) => ("write delta", self.store.create_delta_writer(height)?),
            None => ("write snapshot", self.store.create_writer(height)?),
        };
        let append_chunk = |id, bytes: &[u8]| writer.append_chunk(id, bytes).map_err(io::Error::other);
        timings.measure_stage(stage_name, || match base {
            Some(base) => StateDelta { base, target }.write_chunks(append_chunk),
            None => target.write_chunks(append_chunk),
        })??;
        writer.publish()?;
        Ok(std::fs::write(&self.headers_path, encode(&(serde_json::to_string(genesis)?, &self.headers)))?)
    }

    pub(crate) fn load_ledger(&self) -> Result<Ledger> {
        let (genesis, headers): (String, Vec<Header>) = decode(&std::fs::read(&self.headers_path)?)?;
        let deltas = headers[1..].iter().map(|header| self.store.open_delta(header.height));
        let files = [self.store.open_reader(headers[0].height)].into_iter().chain(deltas);
        let files = files.map(|file| file?.context("a file is missing")).collect::<Result<Vec<_>>>()?;
        let delta_size: u64 = files[1..].iter().map(|file| file.get_size()).sum();
        println!("snapshot: {} bytes; {} deltas: {delta_size} bytes", files[0].get_size(), files.len() - 1);
        let files = Vec::from_iter(files.into_iter().map(BulkReader::new));
        let readers = Vec::from_iter(files.iter().map(|file| {
            |id: &Hash| file.read_chunk(id).map_err(io::Error::other)?.ok_or(io::ErrorKind::NotFound.into())
        }));
        let readers = Vec::from_iter(readers.iter().map(|reader| reader as ReadChunk<'_>));
        let (snapshot, trusted) = ((readers[0], &headers[0]), &headers[headers.len() - 1]);
        Ok(Ledger::from_deltas(&serde_json::from_str(&genesis)?, snapshot, &readers[1..], trusted)?)
    }
}
