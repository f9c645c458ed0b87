//! The latest position of each terminal and bridge (`tilbury_terminal::position`).
//!
//! Nothing else depends on this file, and every consumer writes its row again at its next start or payment. So it is opened at
//! the first request, a failure refuses only that request, a corrupt file is rebuilt, and a commit does not wait for the disk.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rusqlite::ErrorCode::{DatabaseBusy, DatabaseCorrupt, NotADatabase};
use rusqlite::{Connection, OptionalExtension, params};
use tilbury_api::ErrorCode;
use tilbury_terminal::position::{PositionReply, SignedPosition};
use tilbury_types::{ChainId, decode, encode};

use crate::failure::{Failure, Result};
use crate::read_queue::ReadQueue;

/// Number of consumers above which the one that was silent for longest is deleted.
const MAX_ROW_COUNT: u64 = 1 << 21;
/// A replaced row gets a new `rowid`, so the lowest is the least recently written.
const SCHEMA: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = NORMAL;
    CREATE TABLE IF NOT EXISTS positions (
        lane_id BLOB NOT NULL, consumer_key BLOB NOT NULL, counter INTEGER NOT NULL, encoding BLOB NOT NULL,
        UNIQUE (lane_id, consumer_key)
    ) STRICT;";

struct PositionTable {
    connection: Connection,
    row_count: u64,
    max_row_count: u64,
}

impl PositionTable {
    fn new(connection: Connection, max_row_count: u64) -> rusqlite::Result<Self> {
        connection.execute_batch(SCHEMA)?;
        let row_count = connection.query_row("SELECT count(*) FROM positions", [], |row| row.get(0))?;
        Ok(Self { connection, row_count, max_row_count })
    }

    /// Stores `signed` unless its consumer has a valid position with at least that `counter`, and returns the latest.
    fn store_position(&mut self, chain_id: &ChainId, signed: &SignedPosition) -> rusqlite::Result<PositionReply> {
        let SignedPosition { position, consumer_key, .. } = signed;
        // The write follows a read in this transaction, so it does not wait for another process's lock.
        let (transaction, lane_id) =
            (self.connection.transaction()?, encode(&(chain_id, position.address, position.lane)));
        let key = params![lane_id, consumer_key];
        let select = "SELECT encoding FROM positions WHERE lane_id = ? AND consumer_key = ?";
        let encoding: Option<Vec<u8>> =
            transaction.prepare_cached(select)?.query_row(key, |row| row.get(0)).optional()?;
        let has_other_consumer = transaction
            .prepare_cached("SELECT 1 FROM positions WHERE lane_id = ? AND consumer_key != ?")?
            .exists(key)?;
        let row_count = self.row_count + u64::from(encoding.is_none());
        let stored = encoding
            .and_then(|encoding| decode::<SignedPosition>(&encoding).ok())
            .filter(|stored| stored == signed || signed.is_superseded_by(stored, chain_id));
        let latest = stored.as_ref().unwrap_or(signed);
        let write_row = || {
            if row_count > self.max_row_count {
                transaction.execute("DELETE FROM positions WHERE rowid = (SELECT min(rowid) FROM positions)", [])?;
            }
            let values = params![lane_id, consumer_key, latest.position.counter, encode(latest)];
            transaction.prepare_cached("REPLACE INTO positions VALUES (?, ?, ?, ?)")?.execute(values)?;
            transaction.commit()
        };
        match write_row() {
            Ok(()) => self.row_count = row_count.min(self.max_row_count),
            // The write would only have postponed the row's deletion.
            Err(_) if stored.is_some() => {}
            Err(error) => return Err(error),
        }
        Ok(PositionReply { latest: latest.clone(), has_other_consumer })
    }
}

/// Replaces the corrupt database at `path` with one that has its rows before the first damaged page and after the last.
fn rebuild_database(path: &Path) -> std::result::Result<(), Box<dyn std::error::Error>> {
    let remove_file = |suffix| match std::fs::remove_file(path.with_extension(suffix)) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        result => result,
    };
    ["new", "new-wal", "new-shm"].into_iter().try_for_each(remove_file)?;
    let (source, mut table) =
        (Connection::open(path)?, PositionTable::new(Connection::open(path.with_extension("new"))?, MAX_ROW_COUNT)?);
    let transaction = table.connection.transaction()?;
    for order in ["ASC", "DESC"] {
        let columns = "rowid, lane_id, consumer_key, counter, encoding";
        let Ok(mut select) = source.prepare(&format!("SELECT {columns} FROM positions ORDER BY rowid {order}")) else {
            break;
        };
        let mut insert =
            transaction.prepare(&format!("INSERT OR IGNORE INTO positions ({columns}) VALUES (?, ?, ?, ?, ?)"))?;
        let rows = select.query_map([], |row| <(i64, Vec<u8>, Vec<u8>, i64, Vec<u8>)>::try_from(row))?;
        rows.flatten().try_for_each(|row| insert.execute(row).map(drop))?;
    }
    transaction.commit()?;
    table.connection.close().map_err(|(_, error)| error)?;
    drop(source);
    ["db-wal", "db-shm"].into_iter().try_for_each(remove_file)?;
    Ok(std::fs::rename(path.with_extension("new"), path)?)
}

pub(crate) struct PositionStore {
    path: PathBuf,
    chain_id: ChainId,
    table: Mutex<Option<PositionTable>>,
    queue: ReadQueue,
}

impl PositionStore {
    pub(crate) fn start(path: PathBuf, chain_id: ChainId) -> std::io::Result<Arc<Self>> {
        let queue = ReadQueue::start("gateway-position", 1, || {})?;
        Ok(Arc::new(Self { path, chain_id, table: Mutex::new(None), queue }))
    }

    pub(crate) async fn exchange_position(self: &Arc<Self>, signed: SignedPosition) -> Result<PositionReply> {
        if i64::try_from(signed.position.counter).is_err() {
            return Err(Failure::new(ErrorCode::MalformedRequest, "counter must be below 2^63"));
        }
        if !signed.is_valid(&self.chain_id) {
            return Err(Failure::new(
                ErrorCode::InvalidSignature,
                "consumer_key has not signed the position for this chain",
            ));
        }
        let store = self.clone();
        self.queue.run_read(move || store.write_position(&signed)).await
    }

    fn write_position(&self, signed: &SignedPosition) -> Result<PositionReply> {
        let (mut guard, path) = (self.table.lock(), self.path.display());
        let store_position = |table: &mut Option<PositionTable>| {
            let open_table = || PositionTable::new(Connection::open(&self.path)?, MAX_ROW_COUNT);
            let opened = table.take().map_or_else(open_table, Ok)?;
            table.insert(opened).store_position(&self.chain_id, signed)
        };
        let mut result = store_position(&mut guard);
        if let Err(error) = &result
            && matches!(error.sqlite_error_code(), Some(DatabaseCorrupt | NotADatabase))
        {
            tracing::warn!(%path, %error, "rebuilding the positions of consumers; those on damaged pages are lost");
            *guard = None;
            rebuild_database(&self.path).map_err(|error| Failure::new_internal(format!("{path}: {error}")))?;
            result = store_position(&mut guard);
        }
        result.map_err(|error| match error.sqlite_error_code() {
            // A consumer takes `internal` for a gateway without positions, and would act without leaving its own.
            Some(DatabaseBusy) => {
                tracing::warn!(%path, "another process has locked the positions of consumers");
                Failure::new(ErrorCode::Overloaded, "another process has locked this gateway's positions.db")
            }
            _ => Failure::new_internal(format!("{path}: {error}")),
        })
    }
}

#[cfg(test)]
mod tests {
    use tilbury_terminal::position::Position;
    use tilbury_types::{Address, Lane};

    use super::*;

    const CHAIN_ID: ChainId = ChainId([1; 32]);

    fn sign_position(secret_byte: u8, lane: u16, counter: u64, nonce: u64) -> SignedPosition {
        Position { address: Address([2; 32]), lane: Lane(lane), counter, nonce, next_sequence: 1 }
            .sign(&CHAIN_ID, [secret_byte; 32])
    }

    #[tokio::test]
    async fn first_position_with_the_highest_counter_survives_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let start_store = || PositionStore::start(directory.path().join("positions.db"), CHAIN_ID).unwrap();
        let latest = sign_position(1, 0, 5, 0);
        let forged = SignedPosition { position: sign_position(1, 0, 9, 0).position, ..latest.clone() };
        assert_eq!(start_store().exchange_position(forged).await.unwrap_err().0.code, ErrorCode::InvalidSignature);
        for signed in [latest.clone(), sign_position(1, 0, 4, 0), sign_position(1, 0, 5, 1)] {
            let reply = start_store().exchange_position(signed).await.unwrap();
            assert_eq!(reply, PositionReply { latest: latest.clone(), has_other_consumer: false });
        }
        for (lane, is_expected) in [(1, false), (0, true)] {
            let reply = start_store().exchange_position(sign_position(2, lane, 0, 0)).await.unwrap();
            assert_eq!(reply.has_other_consumer, is_expected);
        }
    }

    #[test]
    fn full_table_deletes_the_least_recently_written_position() {
        let mut table = PositionTable::new(Connection::open_in_memory().unwrap(), 2).unwrap();
        let mut store_counter = |secret_byte, counter| {
            table.store_position(&CHAIN_ID, &sign_position(secret_byte, 0, counter, 0)).unwrap().latest.position.counter
        };
        let counters =
            [(1, 7), (2, 7), (1, 7), (3, 7), (1, 0), (2, 0)].map(|(byte, counter)| store_counter(byte, counter));
        assert_eq!(counters, [7, 7, 7, 7, 7, 0]);
    }
}
