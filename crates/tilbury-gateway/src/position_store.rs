//! The latest position of each terminal and bridge (`tilbury_terminal::position`).
//!
//! Nothing else depends on this file, and every consumer writes its row again at its next start or payment. So it is opened at
//! the first request, a failure refuses only that request, and a commit does not wait for the disk.

use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use rusqlite::{Connection, params};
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

    /// Stores `signed` unless its consumer has a position with at least that `counter`. Returns the encoding of the consumer's
    /// position after that, and whether its lane has another consumer.
    fn store_position(&mut self, chain_id: &ChainId, signed: &SignedPosition) -> rusqlite::Result<(Vec<u8>, bool)> {
        let SignedPosition { position, consumer_key, .. } = signed;
        let (transaction, lane_id) =
            (self.connection.transaction()?, encode(&(chain_id, position.address, position.lane)));
        let key = params![lane_id, consumer_key];
        let select = "SELECT counter, encoding FROM positions WHERE lane_id = ? AND consumer_key = ?";
        let stored_row: Option<(u64, Vec<u8>)> =
            transaction.prepare_cached(select)?.query_map(key, |row| row.try_into())?.next().transpose()?;
        let row_count = self.row_count + u64::from(stored_row.is_none());
        let (counter, encoding) =
            stored_row.filter(|row| row.0 >= position.counter).unwrap_or_else(|| (position.counter, encode(signed)));
        if row_count > self.max_row_count {
            transaction.execute("DELETE FROM positions WHERE rowid = (SELECT min(rowid) FROM positions)", [])?;
        }
        let values = params![lane_id, consumer_key, counter, encoding];
        transaction.prepare_cached("REPLACE INTO positions VALUES (?, ?, ?, ?)")?.execute(values)?;
        let has_other_consumer = transaction
            .prepare_cached("SELECT 1 FROM positions WHERE lane_id = ? AND consumer_key != ?")?
            .exists(key)?;
        transaction.commit()?;
        self.row_count = row_count.min(self.max_row_count);
        Ok((encoding, has_other_consumer))
    }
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
        let to_failure = |error| Failure::new_internal(format!("{}: {error}", self.path.display()));
        let open_table = || PositionTable::new(Connection::open(&self.path)?, MAX_ROW_COUNT);
        let mut guard = self.table.lock();
        let table = guard.take().map_or_else(open_table, Ok).map_err(to_failure)?;
        let (encoding, has_other_consumer) =
            guard.insert(table).store_position(&self.chain_id, signed).map_err(to_failure)?;
        Ok(PositionReply { latest: decode(&encoding).map_err(Failure::new_internal)?, has_other_consumer })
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
            let (encoding, _) = table.store_position(&CHAIN_ID, &sign_position(secret_byte, 0, counter, 0)).unwrap();
            decode::<SignedPosition>(&encoding).unwrap().position.counter
        };
        let counters =
            [(1, 7), (2, 7), (1, 7), (3, 7), (1, 0), (2, 0)].map(|(byte, counter)| store_counter(byte, counter));
        assert_eq!(counters, [7, 7, 7, 7, 7, 0]);
    }
}
