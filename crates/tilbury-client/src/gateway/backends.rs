//! One URL can be a load balancer, whose backends retain different receipts (`journal/load-balancers.md`).
//!
//! A client can neither list nor address the backends. It samples them by repeating a request on new connections.

use std::collections::HashMap;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tilbury_api::{ReceiptPage, ReceiptStream, RetentionScope, StreamRange, paths};
use tilbury_types::Height;

use super::format_stream;
use super::{Gateway, limit_response_time};
use crate::GatewayError;

/// Number of requests that sample the backends. Round-robin reaches that many; a random choice misses one of four
/// backends with a probability of 0.01%.
pub const SAMPLE_COUNT: usize = 32;
/// A balancer that prefers the backend with the fewest connections spreads only concurrent requests.
pub const CONCURRENT_SAMPLE_COUNT: usize = 8;
const MAX_CACHED_POSITION_COUNT: usize = 1024;

/// For each stream position that no sampled backend retained, the lowest later one that any did. A consumer requests
/// its gaps after every audit, and each repetition then samples one backend.
pub(super) type PrunedPositions = Mutex<HashMap<(ReceiptStream, u64, RetentionScope), u64>>;

/// The answer of all backends of one URL.
pub(crate) enum Retained<T> {
    Page(T),
    /// No backend retains a receipt from the requested one to the one before `first_sequence`.
    Pruned {
        first_sequence: u64,
    },
}

impl Gateway {
    /// As [`Self::fetch_receipt_page`], from any backend that retains `from_sequence`. Each step has its own `timeout`.
    pub(crate) async fn fetch_retained_page(
        &self,
        stream: ReceiptStream,
        from_sequence: u64,
        to_sequence: Option<u64>,
        anchor_height: Height,
        scope: RetentionScope,
        timeout: Duration,
    ) -> Result<Retained<ReceiptPage>, GatewayError> {
        let fetch_page = || self.fetch_receipt_page(stream, from_sequence, to_sequence, anchor_height, scope, timeout);
        let refusal = match fetch_page().await {
            Err(error) if error.is_pruned() => error,
            result => return result.map(Retained::Page),
        };
        let first_sequence = self.find_retained_sequence(stream, from_sequence, scope, timeout).await?;
        if first_sequence > from_sequence {
            return Ok(Retained::Pruned { first_sequence });
        }
        // Each refusal closes the connections, and the connection that succeeds serves the following pages.
        let reach_backend = async {
            for _ in 0..SAMPLE_COUNT {
                match fetch_page().await {
                    Err(error) if error.is_pruned() => {}
                    result => return result.map(Retained::Page),
                }
            }
            Err(refusal)
        };
        limit_response_time(timeout, reach_backend).await
    }

    /// Returns the lowest sequence number from `from_sequence` on that a backend claims to retain.
    async fn find_retained_sequence(
        &self,
        stream: ReceiptStream,
        from_sequence: u64,
        scope: RetentionScope,
        timeout: Duration,
    ) -> Result<u64, GatewayError> {
        let (path, position) =
            (&format!("{}?{}", paths::STREAM_RANGE, format_stream(stream)), (stream, from_sequence, scope));
        let sample_backend = || async move {
            let range: StreamRange = limit_response_time(timeout, self.probe_json(path, scope)).await?;
            Ok::<_, GatewayError>(range.find_retained_sequence(from_sequence))
        };
        let mut first_sequence = sample_backend().await?;
        let cached_sequence = self.pruned_positions.lock().get(&position).copied();
        if let Some(cached_sequence) = cached_sequence {
            return Ok(first_sequence.min(cached_sequence));
        }
        let samples =
            stream::repeat_with(sample_backend).take(SAMPLE_COUNT - 1).buffer_unordered(CONCURRENT_SAMPLE_COUNT);
        let mut samples = std::pin::pin!(samples);
        let mut failure = None;
        while first_sequence > from_sequence {
            let Some(sample) = samples.next().await else {
                // A backend that has failed can retain the receipt.
                failure.map_or(Ok(()), Err)?;
                let mut positions = self.pruned_positions.lock();
                if positions.len() >= MAX_CACHED_POSITION_COUNT {
                    positions.clear();
                }
                positions.insert(position, first_sequence);
                break;
            };
            match sample {
                Ok(sequence) => first_sequence = first_sequence.min(sequence),
                Err(error) => failure = Some(error),
            }
        }
        Ok(first_sequence)
    }
}
