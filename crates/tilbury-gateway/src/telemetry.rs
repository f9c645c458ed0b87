//! The descriptions of the gateway's metrics, and the gauges that are sampled. `docs/operate/gateway.md` lists them.

use metrics::{describe_counter, describe_gauge, describe_histogram, gauge};

use crate::node_backend::NodeBackend;
use crate::service::ApiService;

/// Registers the help texts. The node must have installed its recorder.
pub(crate) fn describe_metrics() {
    for (name, help) in [
        ("push_seconds", "Time from a certificate's arrival to the end of a subscriber's write."),
        ("prepare_block_seconds", "Time to encode a block's receipts for its subscribers."),
        ("store_block_seconds", "Time to append a block to the receipt store."),
        ("request_seconds", "Time to answer an HTTP request."),
    ] {
        describe_histogram!(format!("tilbury_gateway_{name}"), help);
    }
    for (name, help) in [
        ("refusals_total", "Refused requests and ended subscriptions."),
        ("accepted_transactions_total", "Submitted transactions that were passed to peers."),
        ("refused_transactions_total", "Submitted transactions that were refused."),
        ("upstream_requests_total", "An edge's requests to its gateways."),
        ("pushed_bytes_total", "Bytes sent to subscribers."),
        ("slow_subscriber_replays_total", "Overflows of a subscriber's queue."),
        ("imported_blocks_total", "Blocks whose receipts were imported from another gateway."),
    ] {
        describe_counter!(format!("tilbury_gateway_{name}"), help);
    }
    metrics::counter!("tilbury_gateway_imported_blocks_total").increment(0);
    for (name, help) in [
        ("connections", "Open client connections."),
        ("delivery_delay_seconds", "Time in which this gateway's batches reach a third of the stake."),
        ("upstream_gateways", "The gateways that an edge follows, and that are caught up."),
        ("subscriptions", "Open subscriptions."),
        ("buffered_bytes", "Memory held by request bodies, and by answers that clients have not read."),
        ("free_disk_bytes", "Free space of the file system of the receipts, or of a local archive."),
        ("finalized_height", "The highest block that the gateway can prove final."),
        ("first_receipt_height", "The height from which the gateway has the receipts of every block."),
        ("missing_receipt_blocks", "Blocks within the retention period whose receipts the gateway lacks."),
        ("checkpoint_age_ratio", "Age of an operator's newest checkpoint, as a fraction of the trusting period."),
    ] {
        describe_gauge!(format!("tilbury_gateway_{name}"), help);
    }
    describe_gauge!(
        "tilbury_gateway_archive_pending_blocks",
        "Blocks of complete local segments that the archive lacks."
    );
    describe_counter!("tilbury_gateway_archive_failures_total", "Failed listings, uploads and merges of the archive.");
    describe_counter!("tilbury_gateway_archive_requests_total", "Requests to the archive's object store.");
    describe_counter!(
        "tilbury_gateway_archive_uploaded_bytes_total",
        "Bytes of the objects that this gateway has created."
    );
}

/// Sets the gauges of the service and of its backend.
pub(crate) fn sample_gauges(ApiService { limits, backend, .. }: &ApiService) {
    gauge!("tilbury_gateway_connections").set(limits.connections.get_used_count() as f64);
    gauge!("tilbury_gateway_subscriptions").set(limits.get_subscriber_count() as f64);
    let delay_ms = backend.get_delivery_delay_ms().unwrap_or(0);
    gauge!("tilbury_gateway_delivery_delay_seconds").set(f64::from(delay_ms) / 1000.0);
    let pools = [&limits.request_buffers, &limits.read_buffers, &limits.write_buffers];
    gauge!("tilbury_gateway_buffered_bytes").set(pools.iter().map(|pool| pool.get_used_size() as f64).sum::<f64>());
    backend.sample_gauges();
}

pub(crate) fn sample_store_gauges(NodeBackend { genesis, prover, checkpoints, .. }: &NodeBackend) {
    gauge!("tilbury_gateway_first_receipt_height").set(prover.get_first_receipt_height().0 as f64);
    let parameters = &genesis.parameters;
    for (operator, slot) in checkpoints.list_start_slots(&*prover.node, genesis.authority) {
        let age_ms =
            slot.map_or(0, |slot| tilbury_node::get_time_ms().saturating_sub(parameters.get_slot_start_ms(slot)));
        gauge!("tilbury_gateway_checkpoint_age_ratio", "operator" => operator.to_string())
            .set(age_ms as f64 / parameters.trusting_period_ms as f64);
    }
}
