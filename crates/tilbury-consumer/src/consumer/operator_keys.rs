//! The operator keys that a database has replaced. One of them can have leaked, and still be in a service file.

use rusqlite::Connection;
use tilbury_light::{LightClient, Settings};
use tilbury_types::Address;

use super::database::ConsumerDatabase;
use super::schema::{read_light_client, write_light_client};
use tilbury_client::StorageError;
use tilbury_client::database::begin_write;

/// Returns the key of `stored_client`, if `light_client` has another.
pub(super) fn find_replaced_key(stored_client: &LightClient, light_client: &LightClient) -> Option<Address> {
    stored_client.get_settings().operator_key.filter(|key| Some(*key) != light_client.get_settings().operator_key)
}

pub(super) fn record_replaced_key(database: &Connection, key: Address) -> rusqlite::Result<()> {
    database.execute("INSERT OR IGNORE INTO replaced_operator_keys VALUES (?)", [key.0]).map(drop)
}

impl ConsumerDatabase {
    /// Makes `key` the operator key, unless another key has replaced it before. Returns whether it is the operator key.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the database is not writable.
    pub fn pin_operator_key(&self, key: Address) -> Result<bool, StorageError> {
        let transaction = begin_write(&self.connection)?;
        let stored_client = read_light_client(&transaction)?;
        let settings = Settings { operator_key: Some(key), ..*stored_client.get_settings() };
        let light_client = stored_client.clone().with_settings(settings);
        if let Some(replaced_key) = find_replaced_key(&stored_client, &light_client) {
            if transaction.prepare("SELECT 1 FROM replaced_operator_keys WHERE address = ?")?.exists([key.0])? {
                return Ok(false);
            }
            record_replaced_key(&transaction, replaced_key)?;
        }
        write_light_client(&transaction, &light_client)?;
        Ok(transaction.commit().map(|()| true)?)
    }
}
