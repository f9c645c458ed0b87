//! The single rows of the tables `consumer` and `webhook`.

use rusqlite::Connection;
use tilbury_light::LightClient;
use tilbury_terminal::ownership::Ownership;
use tilbury_types::{Address, Lane};

use crate::error::StorageError;
use crate::payment::{LaneId, PaymentHandler};
use crate::sqlite::check_field;

pub(crate) fn read_lane_id(database: &Connection) -> Result<LaneId, StorageError> {
    let (address, lane) = database.query_row("SELECT address, lane FROM consumer", [], |row| row.try_into())?;
    Ok(LaneId { chain_id: *read_light_client(database)?.get_chain_id(), address: Address(address), lane: Lane(lane) })
}

pub(crate) fn write_light_client(database: &Connection, light_client: &LightClient) -> Result<(), StorageError> {
    Ok(database.prepare_cached("UPDATE consumer SET light_client = ?")?.execute([light_client.to_bytes()]).map(drop)?)
}

pub(crate) fn read_light_client(database: &Connection) -> Result<LightClient, StorageError> {
    let bytes: Vec<u8> = database.query_row("SELECT light_client FROM consumer", [], |row| row.get(0))?;
    Ok(LightClient::from_bytes(&bytes)?)
}

pub(crate) fn write_confirmed_client(
    database: &Connection,
    light_client: Option<&LightClient>,
) -> rusqlite::Result<()> {
    database
        .execute("UPDATE consumer SET confirmed_light_client = ?", [light_client.map(LightClient::to_bytes)])
        .map(drop)
}

pub(crate) fn read_confirmed_client(database: &Connection) -> Result<Option<LightClient>, StorageError> {
    let bytes: Option<Vec<u8>> =
        database.query_row("SELECT confirmed_light_client FROM consumer", [], |row| row.get(0))?;
    Ok(bytes.as_deref().map(LightClient::from_bytes).transpose()?)
}

pub(crate) fn check_role<H: PaymentHandler>(database: &Connection) -> Result<(), StorageError> {
    check_field("role", read_role(database)?.as_str(), H::ROLE)
}

pub(crate) fn read_role(database: &Connection) -> rusqlite::Result<String> {
    database.query_row("SELECT role FROM consumer", [], |row| row.get(0))
}

/// Returns the ownership of a database that needs an assignment, once it has a first payment.
pub(crate) fn read_ownership(database: &Connection) -> Result<Option<Ownership>, StorageError> {
    let text: Option<String> =
        database.prepare_cached("SELECT ownership FROM consumer")?.query_row([], |row| row.get(0))?;
    text.map(|text| text.parse()).transpose().map_err(|_| StorageError::Corrupt("the ownership of the lane is invalid"))
}

pub(crate) fn write_ownership(database: &Connection, ownership: Ownership) -> rusqlite::Result<()> {
    database.execute("UPDATE consumer SET ownership = ?", [ownership.to_string()]).map(drop)
}

/// Returns the operator's first sequence number, while no proof has shown that the payments before it exist.
pub(crate) fn read_pending_first_sequence(database: &Connection) -> rusqlite::Result<Option<u64>> {
    database.prepare_cached("SELECT nullif(pending_first_sequence, 0) FROM consumer")?.query_row([], |row| row.get(0))
}

pub(crate) fn write_pending_first_sequence(database: &Connection, first_sequence: Option<u64>) -> rusqlite::Result<()> {
    database.execute("UPDATE consumer SET pending_first_sequence = coalesce(?, 0)", [first_sequence]).map(drop)
}

/// Returns the first payment of `database` that may not have been delivered, or `None` if it has no webhook.
pub(crate) fn read_webhook_position(database: &Connection) -> rusqlite::Result<Option<u64>> {
    database.query_row("SELECT next_sequence FROM webhook", [], |row| row.get(0))
}

/// Stores the operator key of `stored_client` as replaced, if `light_client` has another. It can have leaked, and still be in a
/// service file.
pub(crate) fn record_replaced_key(
    database: &Connection,
    stored_client: &LightClient,
    light_client: &LightClient,
) -> rusqlite::Result<()> {
    let new_key = light_client.get_settings().operator_key;
    if let Some(key) = stored_client.get_settings().operator_key.filter(|key| Some(*key) != new_key) {
        database.execute("INSERT OR IGNORE INTO replaced_operator_keys VALUES (?)", [key.0])?;
    }
    Ok(())
}

pub(crate) fn is_key_replaced(database: &Connection, key: Address) -> rusqlite::Result<bool> {
    database.prepare("SELECT 1 FROM replaced_operator_keys WHERE address = ?")?.exists([key.0])
}
