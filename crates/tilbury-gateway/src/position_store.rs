//! The latest position of each terminal and bridge that leaves one, as those of release 0.5.0 do (`tilbury_terminal::position`).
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
use tokio::sync::oneshot;

use crate::failure::{Failure, Result};
use crate::read_queue::ReadQueue;

/// Number of consumers above which the one that was silent for longest is deleted.
const MAX_ROW_COUNT: u64 = 1 << 21;
/// Number of consumers of one account above which a restricted gateway deletes one of that account. It is four per lane.
const MAX_ACCOUNT_ROW_COUNT: u64 = 1024;
/// A replaced row gets a new `rowid`, so the lowest is the least recently written.
const SCHEMA: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = NORMAL;
    PRAGMA journal_size_limit = 16777216;
    CREATE TABLE IF NOT EXISTS positions (
        lane_id BLOB NOT NULL, consumer_key BLOB NOT NULL, counter INTEGER NOT NULL, encoding BLOB NOT NULL,
        UNIQUE (lane_id, consumer_key)
    ) STRICT;";

type Request = (SignedPosition, oneshot::Sender<Result<PositionReply>>);

struct PositionTable {
    connection: Connection,
    row_count: u64,
    max_row_count: u64,
    /// It is `None` on an open gateway, where a stranger could use that limit to delete the positions of any account.
    max_account_row_count: Option<u64>,
}

impl PositionTable {
    fn new(connection: Connection, max_row_count: u64) -> rusqlite::Result<Self> {
        connection.execute_batch(SCHEMA)?;
        let row_count = connection.query_row("SELECT count(*) FROM positions", [], |row| row.get(0))?;
        Ok(Self { connection, row_count, max_row_count, max_account_row_count: None })
    }

    /// Stores `signed` unless its consumer has a valid position with at least that `counter`, and returns the latest.
    fn store_position(&mut self, chain_id: &ChainId, signed: &SignedPosition) -> rusqlite::Result<PositionReply> {
        let SignedPosition { position, consumer_key, .. } = signed;
        // The write follows a read in this transaction, so it does not wait for another process's lock.
        let transaction = self.connection.savepoint()?;
        let lane_id = encode(&(chain_id, position.address, position.lane));
        let key = params![lane_id, consumer_key];
        let select = "SELECT encoding FROM positions WHERE lane_id = ? AND consumer_key = ?";
        let encoding: Option<Vec<u8>> =
            transaction.prepare_cached(select)?.query_row(key, |row| row.get(0)).optional()?;
        let has_other_consumer = transaction
            .prepare_cached("SELECT 1 FROM positions WHERE lane_id = ? AND consumer_key != ?")?
            .exists(key)?;
        let is_new = encoding.is_none();
        let mut row_count = self.row_count + u64::from(is_new);
        let stored = encoding
            .and_then(|encoding| decode::<SignedPosition>(&encoding).ok())
            .filter(|stored| stored == signed || signed.is_superseded_by(stored, chain_id));
        let latest = stored.as_ref().unwrap_or(signed);
        let write_row = || {
            if let Some(max_count) = self.max_account_row_count.filter(|_| is_new) {
                let delete = "DELETE FROM positions WHERE rowid IN (\
                    SELECT rowid FROM positions WHERE lane_id BETWEEN ? AND ? ORDER BY rowid DESC LIMIT 1 OFFSET ?)";
                let [first_id, last_id] = [0, u16::MAX].map(|lane| encode(&(chain_id, position.address, lane)));
                row_count -=
                    transaction.prepare_cached(delete)?.execute(params![first_id, last_id, max_count - 1])? as u64;
            }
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

    /// Stores the positions of `requests` with one commit. After an error, each must be stored again.
    fn store_group(&mut self, chain_id: &ChainId, requests: &[Request]) -> rusqlite::Result<Vec<PositionReply>> {
        let row_count = self.row_count;
        self.connection.execute_batch("BEGIN")?;
        let replies =
            requests.iter().map(|(signed, _)| self.store_position(chain_id, signed)).collect::<rusqlite::Result<_>>();
        let result = replies.and_then(|replies| self.connection.execute_batch("COMMIT").map(|()| replies));
        if result.is_err() && !self.connection.is_autocommit() {
            self.row_count = row_count;
            self.connection.execute_batch("ROLLBACK")?;
        }
        result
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
    is_restricted: bool,
    /// The first job that runs commits all of them.
    pending_requests: Mutex<Vec<Request>>,
    queue: ReadQueue,
}

impl PositionStore {
    pub(crate) fn start(path: PathBuf, chain_id: ChainId, is_restricted: bool) -> std::io::Result<Arc<Self>> {
        let queue = ReadQueue::start("gateway-position", 1, || {})?;
        Ok(Arc::new(Self {
            path,
            chain_id,
            table: Mutex::new(None),
            is_restricted,
            pending_requests: Mutex::default(),
            queue,
        }))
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
        let (reply_sender, mut reply) = oneshot::channel();
        {
            let mut requests = self.pending_requests.lock();
            // Requests whose jobs were refused must not accumulate while a commit hangs.
            if requests.len() == requests.capacity() {
                requests.retain(|(_, reply_sender)| !reply_sender.is_closed());
            }
            requests.push((signed, reply_sender));
        }
        let result = self.queue.run_read(move || {
            store.write_pending_requests();
            Ok(())
        });
        let result = result.await;
        reply.try_recv().unwrap_or_else(|_| result.and(Err(Failure::new_internal("the position's commit has failed"))))
    }

    fn write_pending_requests(&self) {
        let mut requests = std::mem::take(&mut *self.pending_requests.lock());
        requests.retain(|(_, reply_sender)| !reply_sender.is_closed());
        if requests.is_empty() {
            return;
        }
        let replies = self.table.lock().as_mut().and_then(|table| table.store_group(&self.chain_id, &requests).ok());
        let mut replies = replies.into_iter().flatten();
        for (signed, reply_sender) in requests {
            // A single write opens or rebuilds the file, and reports its own error.
            let _ = reply_sender.send(replies.next().map_or_else(|| self.write_position(&signed), Ok));
        }
    }

    fn write_position(&self, signed: &SignedPosition) -> Result<PositionReply> {
        let (mut guard, path) = (self.table.lock(), self.path.display());
        let store_position = |table: &mut Option<PositionTable>| {
            let open_table = || PositionTable::new(Connection::open(&self.path)?, MAX_ROW_COUNT);
            let mut opened = table.take().map_or_else(open_table, Ok)?;
            opened.max_account_row_count = self.is_restricted.then_some(MAX_ACCOUNT_ROW_COUNT);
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
        let start_store = || PositionStore::start(directory.path().join("positions.db"), CHAIN_ID, false).unwrap();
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

    #[test]
    fn account_at_its_limit_deletes_only_its_own_positions() {
        let mut table = PositionTable::new(Connection::open_in_memory().unwrap(), 4).unwrap();
        table.max_account_row_count = Some(2);
        let sign_other_position = |counter| {
            Position { address: Address([3; 32]), ..sign_position(1, 0, counter, 0).position }.sign(&CHAIN_ID, [1; 32])
        };
        let mut store_counter = |signed| table.store_position(&CHAIN_ID, &signed).unwrap().latest.position.counter;
        store_counter(sign_other_position(7));
        for secret_byte in 1..=10 {
            store_counter(sign_position(secret_byte, u16::from(secret_byte) * 255, 7, 0));
        }
        assert_eq!(store_counter(sign_other_position(0)), 7);
        assert_eq!([10, 9, 8].map(|byte| store_counter(sign_position(byte, u16::from(byte) * 255, 0, 0))), [7, 7, 0]);
        assert_eq!(table.row_count, 3);
    }

    #[tokio::test]
    async fn concurrent_positions_get_their_own_replies_and_survive_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        for counter_factor in [1, 0] {
            let store = PositionStore::start(directory.path().join("positions.db"), CHAIN_ID, true).unwrap();
            store.exchange_position(sign_position(0, 0, 0, 0)).await.unwrap();
            let positions = (1..=50).map(|byte| sign_position(byte, 0, counter_factor * u64::from(byte), 0));
            let replies = futures_util::future::join_all(positions.map(|signed| store.exchange_position(signed))).await;
            assert!(replies.into_iter().map(|reply| reply.unwrap().latest.position.counter).eq(1..=50));
        }
    }
}
