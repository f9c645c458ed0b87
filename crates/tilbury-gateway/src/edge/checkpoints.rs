//! Checkpoint files, on an edge. Gateways do not exchange them, so it writes to all, and reads the newest.

use tilbury_api::paths;
use tilbury_client::GatewayError;
use tilbury_light::CheckpointFile;
use tilbury_types::Address;

use super::gateway_link::{LAG_TIMEOUT, UpstreamRequest};
use super::upstream::{RequestKind, Upstream};
use super::verifier::ProofVerifier;
use crate::failure::Result;

/// Sends the publication `request` to every gateway. It succeeds if one has stored the file.
pub(super) async fn publish_checkpoint(upstream: &Upstream, mut request: UpstreamRequest) -> Result<()> {
    // A gateway refuses a file whose block it has not finalized.
    if let Ok(file) = CheckpointFile::from_bytes(&request.body) {
        request.min_height = file.get_header().height.min(upstream.tips.get_finalized_height());
    }
    upstream.ask_reachable_gateways(RequestKind::Forwarded, &request, LAG_TIMEOUT, |_| Ok(())).await.map(drop)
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
    let files = verifier.upstream.ask_reachable_gateways(kind, &request, LAG_TIMEOUT, parse_file).await?;
    Ok(files.into_iter().max_by_key(|file| file.get_header().height).expect("one gateway has answered"))
}
