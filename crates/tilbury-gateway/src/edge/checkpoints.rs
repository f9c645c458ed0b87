//! Checkpoint files, on an edge. Gateways do not exchange them, so it writes to all, and reads the newest.

use tilbury_api::paths;
use tilbury_client::GatewayError;
use tilbury_light::CheckpointFile;
use tilbury_types::Address;

use super::gateway_link::{LAG_TIMEOUT, UpstreamRequest, UpstreamResponse};
use super::upstream::{RequestKind, Upstream};
use super::verifier::{CheckResult, ProofVerifier};
use crate::failure::Result;

/// Returns the values of the gateways that answer `request`, of which there is at least one. After the first, it waits for
/// at most [`LAG_TIMEOUT`].
async fn collect_answers<T>(
    upstream: &Upstream,
    kind: RequestKind,
    request: &UpstreamRequest,
    parse_body: impl Fn(&[u8]) -> CheckResult<T>,
) -> Result<Vec<T>> {
    let (mut values, arrival) = (Vec::new(), tokio::sync::Notify::new());
    let add_response = |response: UpstreamResponse| {
        values.push(parse_body(&response.body)?);
        arrival.notify_one();
        Ok(false)
    };
    let result = tokio::select! {
        result = upstream.ask_every_gateway(kind, request, add_response) => result,
        () = async { arrival.notified().await; tokio::time::sleep(LAG_TIMEOUT).await } => Ok(()),
    };
    if values.is_empty() {
        result?;
    }
    Ok(values)
}

/// Sends the publication `request` to every gateway. It succeeds if one has stored the file.
pub(super) async fn publish_checkpoint(upstream: &Upstream, request: &UpstreamRequest) -> Result<()> {
    collect_answers(upstream, RequestKind::Forwarded, request, |_| Ok(())).await.map(drop)
}

/// Returns the highest file with the signature of `operator` that a gateway serves.
pub(super) async fn fetch_checkpoint(
    verifier: &ProofVerifier,
    kind: RequestKind,
    operator: Address,
) -> Result<CheckpointFile> {
    let parse_file = |body: &[u8]| {
        let file = CheckpointFile::from_bytes(body).map_err(GatewayError::InvalidCheckpoint)?;
        file.verify_signature(&verifier.chain_id, &operator).map(|()| file).map_err(GatewayError::InvalidCheckpoint)
    };
    let request = UpstreamRequest::new_get(paths::fill_path(paths::CHECKPOINT, operator));
    let files = collect_answers(&verifier.upstream, kind, &request, parse_file).await?;
    Ok(files.into_iter().max_by_key(|file| file.get_header().height).expect("one gateway has answered"))
}
