//! Exactly-once processing of a lane's payments.
//!
//! A payment's effect, its record, the lane's counter and the light client's state are committed in one SQLite
//! transaction. After a crash at any point, either all of them are stored, or none is and the subscription yields the
//! payment again.

use std::path::Path;

use futures_util::FutureExt;
use rusqlite::{Connection, params};
use tilbury_api::ReceiptStream;
use tilbury_light::{LightClient, VerifiedReceipts};
use tilbury_types::{Address, BlockId, Hash, Height, Lane, Receipt, TransactionId, Transfer, decode, encode};

use crate::storage::{self, DatabaseKind, FileLock};
use crate::{ClientError, Event, EventKind, GatewayPool, StateStore, StorageError, Subscription, SubscriptionConfig};

/// Maximum number of events in one commit. An event has at most 64 payments.
const MAX_GROUP_EVENT_COUNT: usize = 64;

const SCHEMA: &str = "
    CREATE TABLE consumer (
        role TEXT NOT NULL, address BLOB NOT NULL, lane INTEGER NOT NULL,
        next_sequence INTEGER NOT NULL, light_client BLOB NOT NULL
    ) STRICT;
    CREATE TABLE payments (
        sequence INTEGER PRIMARY KEY, height INTEGER NOT NULL, block_hash BLOB NOT NULL,
        receipt BLOB NOT NULL, parked_reason TEXT
    ) STRICT;";

/// A final, successful transfer to the consumer's lane.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    /// The lane's incoming sequence number.
    pub sequence: u64,
    /// The transaction's ID.
    pub id: TransactionId,
    /// The payer.
    pub sender: Address,
    /// The asset, amount and reference.
    pub transfer: Transfer,
    /// The block that executed it.
    pub block: BlockId,
}

impl Payment {
    fn from_receipt(receipt: &Receipt, block: BlockId) -> Option<Self> {
        let (transfer, sequence) = receipt.get_payment()?;
        Some(Self { sequence, id: receipt.id, sender: receipt.sender, transfer: transfer.clone(), block })
    }
}

/// What a consumer did with a payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The terminal released the goods, or the bridge paid out.
    Fulfilled,
    /// The payment cannot be fulfilled for this reason, and is recorded for an operator. It blocks no later payment.
    Parked(String),
}

/// A payment with its durable outcome.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentRecord {
    /// The payment.
    pub payment: Payment,
    /// What the consumer did with it.
    pub outcome: Outcome,
}

/// The effect of a payment on an application's own tables.
pub trait PaymentHandler {
    /// The name of the application. A database belongs to one role.
    const ROLE: &str;
    /// The SQL that creates the application's tables.
    const SCHEMA: &str;

    /// Applies `payment` inside the open transaction of `database`. It must have no effect outside `database`.
    ///
    /// # Errors
    /// A database error rolls the transaction back and stops the consumer.
    fn handle_payment(&self, database: &Connection, payment: &Payment) -> rusqlite::Result<Outcome>;
}

/// The initial state of a consumer.
#[derive(Clone, Debug)]
pub struct ConsumerSetup {
    /// The trusted state.
    pub light_client: LightClient,
    /// The recipient's account.
    pub address: Address,
    /// The recipient's lane, which must have no other consumer.
    pub lane: Lane,
    /// The first sequence number to process: 1, unless an earlier consumer has processed the lane up to it.
    pub first_sequence: u64,
}

/// The SQLite database of a consumer, locked against other writers of its state.
pub struct ConsumerDatabase {
    connection: Connection,
    _lock: FileLock,
}

impl ConsumerDatabase {
    /// Opens the database at `path` for the application `H`. If it is new, `setup` initializes it.
    ///
    /// # Errors
    /// Returns [`StorageError`] if another process uses the database, or if it has another role, chain, account,
    /// lane or operator key.
    pub fn open_or_create<H: PaymentHandler>(path: &Path, setup: &ConsumerSetup) -> Result<Self, StorageError> {
        let lock = FileLock::try_acquire(path)?;
        let connection = storage::open_or_create_database(path, DatabaseKind::Consumer, |database| {
            database.execute_batch(SCHEMA)?;
            database.execute_batch(H::SCHEMA)?;
            let ConsumerSetup { light_client, address, lane, first_sequence } = setup;
            let values = params![H::ROLE, address.0, lane.0, first_sequence, light_client.to_bytes()];
            database.execute("INSERT INTO consumer VALUES (?, ?, ?, ?, ?)", values).map(drop)
        })?;
        check_role::<H>(&connection)?;
        let database = Self { connection, _lock: lock };
        let (address, lane, _) = database.read_position()?;
        let stored_client = database.load_light_client()?;
        storage::check_field("chain ID", stored_client.get_chain_id(), setup.light_client.get_chain_id())?;
        if let Some(operator_key) = setup.light_client.get_settings().operator_key {
            let stored_key = stored_client.get_settings().operator_key.map_or("none".into(), |key| key.to_string());
            storage::check_field("operator key", stored_key, operator_key.to_string())?;
        }
        storage::check_field("address", address, setup.address)?;
        storage::check_field("lane", lane, setup.lane)?;
        Ok(database)
    }

    pub(crate) fn open_existing(path: &Path) -> Result<Self, StorageError> {
        let lock = FileLock::try_acquire(path)?;
        Ok(Self { connection: storage::open_database(path, DatabaseKind::Consumer)?, _lock: lock })
    }

    fn read_position(&self) -> rusqlite::Result<(Address, Lane, u64)> {
        self.connection.query_row("SELECT address, lane, next_sequence FROM consumer", [], |row| {
            Ok((Address(row.get(0)?), Lane(row.get(1)?), row.get(2)?))
        })
    }
}

impl StateStore for ConsumerDatabase {
    fn load_light_client(&self) -> Result<LightClient, StorageError> {
        read_stored_client(&self.connection)
    }

    fn save_light_client(&self, light_client: &LightClient) -> Result<(), StorageError> {
        self.connection.prepare_cached("UPDATE consumer SET light_client = ?")?.execute([light_client.to_bytes()])?;
        Ok(())
    }
}

pub(crate) fn read_stored_client(database: &Connection) -> Result<LightClient, StorageError> {
    let bytes: Vec<u8> = database.query_row("SELECT light_client FROM consumer", [], |row| row.get(0))?;
    Ok(LightClient::from_bytes(&bytes)?)
}

fn check_role<H: PaymentHandler>(database: &Connection) -> Result<(), StorageError> {
    storage::check_field("role", read_role(database)?.as_str(), H::ROLE)
}

fn read_role(database: &Connection) -> rusqlite::Result<String> {
    database.query_row("SELECT role FROM consumer", [], |row| row.get(0))
}

/// Returns the [`PaymentHandler::ROLE`] of the database at `path`.
///
/// # Errors
/// Returns [`StorageError`] if `path` is not a readable database of a consumer.
pub fn read_consumer_role(path: &Path) -> Result<String, StorageError> {
    Ok(read_role(&storage::open_database(path, DatabaseKind::Consumer)?)?)
}

/// Opens the existing database of the application `H` without its lock, for access to the application's own tables.
pub(crate) fn open_shared_database<H: PaymentHandler>(path: &Path) -> Result<Connection, StorageError> {
    let connection = storage::open_database(path, DatabaseKind::Consumer)?;
    check_role::<H>(&connection)?;
    Ok(connection)
}

/// Returns at most `max_count` durable records of the application `H` at `path`, from the sequence number
/// `first_sequence` on. The consumer can be running.
///
/// # Errors
/// Returns [`StorageError`] if `path` is not a readable database of `H`.
pub fn read_payment_records<H: PaymentHandler>(
    path: &Path,
    first_sequence: u64,
    max_count: u32,
) -> Result<Vec<PaymentRecord>, StorageError> {
    let database = open_shared_database::<H>(path)?;
    let query = "SELECT height, block_hash, receipt, parked_reason FROM payments \
                 WHERE sequence >= ? ORDER BY sequence LIMIT ?";
    let mut statement = database.prepare(query)?;
    let records = statement.query_and_then(params![first_sequence, max_count], |row| {
        let block = BlockId { height: Height(row.get(0)?), hash: Hash(row.get(1)?) };
        let payment = Payment::from_receipt(&decode(&row.get::<_, Vec<u8>>(2)?)?, block);
        let outcome = row.get::<_, Option<String>>(3)?.map_or(Outcome::Fulfilled, Outcome::Parked);
        Ok(PaymentRecord { payment: payment.ok_or(StorageError::Corrupt("a receipt is not a payment"))?, outcome })
    })?;
    records.collect()
}

/// Applies each final payment of one lane to a [`PaymentHandler`] exactly once, across crashes.
pub struct Consumer<H> {
    database: ConsumerDatabase,
    subscription: Subscription,
    handler: H,
    /// An error that followed the payments of the last returned event.
    deferred_error: Option<ClientError>,
}

impl<H: PaymentHandler> Consumer<H> {
    /// Continues from the state in `database`.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the state cannot be read or belongs to another role.
    pub fn new(
        database: ConsumerDatabase,
        handler: H,
        pool: GatewayPool,
        config: SubscriptionConfig,
    ) -> Result<Self, StorageError> {
        check_role::<H>(&database.connection)?;
        let (address, lane, next_sequence) = database.read_position()?;
        let stream = ReceiptStream::Incoming { address, lane };
        let subscription = Subscription::new(pool, database.load_light_client()?, stream, next_sequence, config);
        Ok(Self { database, subscription, handler, deferred_error: None })
    }

    /// Returns the subscription, whose state equals the stored one.
    pub fn get_subscription(&self) -> &Subscription {
        &self.subscription
    }

    /// Waits for the next event, and returns it with the new records, after they are durable. The thread blocks during
    /// the commit. Cancelling the call loses no event.
    ///
    /// Events that have already arrived after an [`EventKind::Receipts`] join its commit, so that a busy lane needs few
    /// fsyncs. The result is then the last event, with the records of all.
    ///
    /// # Errors
    /// Returns [`ClientError`] if the trusted state is expired or frozen, or the commit fails. Drop the consumer then.
    pub async fn process_event(&mut self) -> Result<(Event, Vec<PaymentRecord>), ClientError> {
        if let Some(error) = self.deferred_error.take() {
            return Err(error);
        }
        let (mut events, mut next_result) = (Vec::new(), Some(self.subscription.receive_event().await));
        while let Some(Ok(event)) = next_result.take_if(|result| result.is_ok()) {
            let can_extend = matches!(event.kind, EventKind::Receipts(_)) && events.len() + 1 < MAX_GROUP_EVENT_COUNT;
            events.push(event);
            next_result = can_extend.then(|| self.subscription.receive_event().now_or_never()).flatten();
        }
        let records = match events.first().map(|event| &event.kind) {
            Some(EventKind::Subscribed | EventKind::Disconnected(_)) => Vec::new(),
            _ => self.commit_events(&events)?,
        };
        let error = next_result.and_then(Result::err);
        let Some(event) = events.pop() else { return Err(error.expect("the first result is an event or an error")) };
        self.deferred_error = error;
        Ok((event, records))
    }

    /// Stores the payments of `events` and the light client's state in one transaction.
    fn commit_events(&self, events: &[Event]) -> Result<Vec<PaymentRecord>, StorageError> {
        let transaction = storage::begin_write(&self.database.connection)?;
        let mut records = Vec::new();
        for event in events {
            if let EventKind::Receipts(verified) = &event.kind {
                records.append(&mut self.apply_payments(verified)?);
            }
        }
        // After a failed commit the subscription is ahead of the database, and this update matches no row.
        let update = "UPDATE consumer SET next_sequence = ?1 WHERE next_sequence = ?1 - ?2";
        let values = [self.subscription.get_next_sequence(), records.len() as u64];
        if transaction.prepare_cached(update)?.execute(values)? != 1 {
            return Err(StorageError::Corrupt("next_sequence differs from the subscription's"));
        }
        self.database.save_light_client(self.subscription.get_light_client())?;
        transaction.commit()?;
        Ok(records)
    }

    /// Applies the payments of `verified` inside the open transaction.
    fn apply_payments(&self, verified: &VerifiedReceipts) -> Result<Vec<PaymentRecord>, StorageError> {
        let (database, block) = (&self.database.connection, verified.get_block().get_id());
        let apply_receipt = |receipt: &Receipt| {
            let payment = Payment::from_receipt(receipt, block).expect("an incoming stream yields only payments");
            let outcome = self.handler.handle_payment(database, &payment)?;
            let parked_reason = match &outcome {
                Outcome::Fulfilled => None,
                Outcome::Parked(reason) => Some(reason),
            };
            let values = params![payment.sequence, block.height.0, block.hash.0, encode(receipt), parked_reason];
            database.prepare_cached("INSERT INTO payments VALUES (?, ?, ?, ?, ?)")?.execute(values)?;
            Ok(PaymentRecord { payment, outcome })
        };
        verified.get_receipts().iter().map(apply_receipt).collect()
    }
}
