//! What a database can no longer assume once a checkpoint has ended its freeze: it can have followed an abandoned fork.

use rusqlite::Connection;

use super::effects::{record_unknown_acceptances, record_unknown_invoices};
use super::refunds::restart_refund_search;
use super::schema::write_confirmed_client;

/// Prepares `database` to continue from a checkpoint, inside an open transaction.
pub(super) fn record_recovery(database: &Connection) -> rusqlite::Result<()> {
    write_confirmed_client(database, None)?;
    // The continuing chain reuses the outgoing sequence numbers of the abandoned one, so the search for refunds starts again.
    restart_refund_search(database)?;
    database.execute_batch(
        "UPDATE refunds SET precedes_freeze = TRUE;
        UPDATE payments SET is_fully_refunded = FALSE WHERE sequence IN (SELECT payment_sequence FROM refunds);",
    )?;
    record_unknown_acceptances(database)?;
    record_unknown_invoices(database)
}
