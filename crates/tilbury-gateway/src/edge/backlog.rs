//! The backlog of a stream, on an edge. Most are empty or within the blocks in memory, and need no page from a gateway.

use tilbury_api::{FinalityMode, MAX_PAGE_RECEIPT_COUNT, ReceiptStream, RetentionScope};
use tilbury_client::internal::format_receipts_path;
use tilbury_types::{HeaderProof, Height, PaymentProof};

use super::expected_proofs::ExpectedPage;
use super::gateway_link::{UpstreamRequest, UpstreamResponse};
use super::proofs::UpstreamProofs;
use super::upstream::{RequestKind, Upstream};
use crate::backend::BacklogPage;
use crate::failure::Result;

/// The arguments of [`crate::backend::Backend::read_backlog_page`].
#[derive(Clone, Copy)]
pub(super) struct BacklogQuery {
    pub(super) stream: ReceiptStream,
    pub(super) from_sequence: u64,
    pub(super) anchor_height: Height,
    pub(super) scope: RetentionScope,
}

fn create_empty_page(finalized_height: Height) -> BacklogPage {
    BacklogPage { proofs: Vec::new(), unproven_height: None, finalized_height, is_last: true }
}

impl BacklogQuery {
    pub(super) async fn read_page(self, upstream: &Upstream, proofs: &UpstreamProofs) -> Result<BacklogPage> {
        let (page, searched_count) = self.search_memory(upstream, proofs).await?;
        let (tip_height, address) = (page.finalized_height, self.stream.get_address());
        if !page.proofs.is_empty() || page.unproven_height.is_some() || searched_count == tip_height.0 {
            return Ok(page);
        }
        let (proof, paths) = proofs.prove_accounts(vec![address]).await?;
        let counter = self.stream.get_counter(paths[0].get_record(&address));
        // The counter includes every block below its header.
        let is_covered = proof.get_proven_header().height.0 + searched_count > tip_height.0;
        if counter < self.from_sequence && is_covered {
            return Ok(page);
        } else if self.anchor_height > tip_height.next() {
            return Ok(BacklogPage { unproven_height: Some(tip_height), ..page });
        }
        let path = format_receipts_path(self.stream, self.from_sequence, None, self.anchor_height);
        let request = UpstreamRequest { retention_scope: self.scope, ..UpstreamRequest::new_get(path) };
        let parse_page = |response: UpstreamResponse| async move {
            let (stream, from_sequence, anchor_height) = (self.stream, self.from_sequence, Some(self.anchor_height));
            ExpectedPage { stream, from_sequence, anchor_height, tip_height }.verify_page(proofs, &response.body).await
        };
        let mut proofs = upstream.send_request(RequestKind::Backlog, &request, parse_page).await?;
        let (is_last, get_height) = (proofs.is_empty(), |proof: &PaymentProof| proof.header.get_proven_header().height);
        let unproven_height = proofs.last().map(get_height).filter(|height| *height > self.anchor_height);
        proofs.retain(|proof| get_height(proof) <= self.anchor_height);
        Ok(BacklogPage { proofs, unproven_height, finalized_height: tip_height, is_last })
    }

    /// Returns the page that the final blocks in memory have, and their number. It is empty if they lack its first receipt.
    async fn search_memory(self, upstream: &Upstream, proofs: &UpstreamProofs) -> Result<(BacklogPage, u64)> {
        let (tip_height, blocks) = upstream.tips.list_proven_blocks(FinalityMode::DirectChild);
        let last_sequence = self.from_sequence.saturating_add(MAX_PAGE_RECEIPT_COUNT as u64 - 1);
        let (mut page, mut next_sequence) = (create_empty_page(tip_height), self.from_sequence);
        for block in &blocks {
            block.wait_for_stream_index().await;
            let indices = block.find_stream(&self.stream, next_sequence..=last_sequence);
            next_sequence += indices.len() as u64;
            if indices.is_empty() {
                continue;
            } else if block.get_height() > self.anchor_height || self.anchor_height > tip_height.next() {
                page.unproven_height = Some(block.get_height());
                continue;
            }
            let header = HeaderProof::Ancestry(
                (*proofs.verifier.prove_ancestry(block.get_height(), self.anchor_height).await?).clone(),
            );
            let proven = block.prove_receipts(&indices);
            page.proofs.push(PaymentProof { header, receipt_count: proven.receipt_count, receipts: proven.receipts });
        }
        page.is_last = next_sequence <= last_sequence;
        Ok((page, blocks.len() as u64))
    }
}
