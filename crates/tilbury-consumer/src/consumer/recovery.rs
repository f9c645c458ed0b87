//! What a database can no longer assume once a checkpoint has ended its freeze: it can have followed an abandoned fork.

use rusqlite::Connection;
use tilbury_light::LightClient;

use super::effects::{record_unknown_acceptances, record_unknown_invoices};
use super::schema::write_confirmed_client;

/// Prepares `database` to continue from `recovered_client`, inside an open transaction.
pub(super) fn record_recovery(database: &Connection, recovered_client: &LightClient) -> rusqlite::Result<()> {
    write_confirmed_client(database, None)?;
    // The continuing chain reuses the outgoing sequence numbers of the abandoned one, so the search for refunds starts again.
    database.execute_batch(
        "UPDATE consumer SET next_outgoing_sequence = 1, audit_block_time_ms = 0, audit_local_time_ms = 0;
        DELETE FROM refund_gaps;
        DELETE FROM unmatched_refunds;",
    )?;
    // That search finds the true refunds again. Those of older payments stay, because gateways can have pruned them.
    let time_ms = recovered_client.get_finalized().get_timestamp_ms();
    let retained_since_ms = time_ms.saturating_sub(recovered_client.get_parameters().trusting_period_ms);
    let update =
        "UPDATE payments SET refund_id = NULL, refund_amount = NULL WHERE refund_id NOT NULL AND timestamp_ms > ?";
    database.execute(update, [retained_since_ms])?;
    record_unknown_acceptances(database)?;
    record_unknown_invoices(database)
}
