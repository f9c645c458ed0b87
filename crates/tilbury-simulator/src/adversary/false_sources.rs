//! Nodes that make false claims to a syncing peer, and refuse slowly.

use std::collections::BTreeMap;

use bytes::Bytes;
use tilbury_sync::{Catalog, Request, SnapshotOffer, SyncMessage};
use tilbury_types::{FinalityProof, Height, decode, encode};

use crate::FalseClaim;
use crate::message::{Content, SentMessage};

/// Delay of a refusal. It is just below the sync's timeout.
const REFUSAL_DELAY_US: u64 = 3_500_000;
/// Number of blocks by which a false snapshot is above its sender's finalized block.
const FUTURE_BLOCK_COUNT: u64 = 1000;

#[derive(Default)]
pub(super) struct FalseSources {
    /// The unanswered requests to false sources, by requester and ID.
    requests: BTreeMap<(usize, u64), Request>,
    /// By node: the first height of the latest range that it has requested from anybody.
    needed_heights: BTreeMap<usize, Height>,
    /// The proof in the latest offer of any node, from which false offers are made.
    latest_proof: Option<FinalityProof>,
}

impl FalseSources {
    /// Records what the `message` of any node reveals. `is_for_false_source` describes its recipient.
    pub(super) fn observe_message(&mut self, message: &SentMessage, is_for_false_source: bool) {
        match &message.content {
            Content::Sync(SyncMessage::Request { id, request }) => {
                self.requests.extend(is_for_false_source.then_some(((message.sender, *id), *request)));
                if let Request::Range { first_height, .. } = request {
                    self.needed_heights.insert(message.sender, *first_height);
                }
            }
            Content::Sync(SyncMessage::Fragment { bytes, .. })
                if let Some(offer) = decode::<Catalog>(bytes).ok().and_then(|mut it| it.offers.pop()) =>
            {
                self.latest_proof = Some(offer.proof);
            }
            _ => {}
        }
    }

    /// Returns the payload that replaces `message` under `claim`, and its delay, if `message` starts a sync response.
    pub(super) fn replace_response(&mut self, message: &SentMessage, claim: FalseClaim) -> Option<(Bytes, u64)> {
        let Content::Sync(response @ (SyncMessage::Fragment { id, .. } | SyncMessage::Unavailable { id })) =
            &message.content
        else {
            return None;
        };
        let requester = message.recipients[0];
        let bytes = match (self.requests.remove(&(requester, *id))?, response) {
            (Request::Catalog, SyncMessage::Fragment { bytes, .. }) => Some(encode(&self.falsify_catalog(
                requester,
                decode(bytes).expect("a catalog has one fragment"),
                claim,
            ))),
            (Request::Chunk { .. }, SyncMessage::Fragment { bytes, .. }) if claim == FalseClaim::ForgedChunks => {
                let (last_byte, other_bytes) = bytes.split_last()?;
                Some([other_bytes, &[last_byte ^ 1]].concat())
            }
            _ => None,
        };
        let delay_us = if bytes.is_some() { 0 } else { REFUSAL_DELAY_US };
        Some((encode(&SyncMessage::split_response(*id, bytes.as_deref())[0]).into(), delay_us))
    }

    fn falsify_catalog(&self, requester: usize, catalog: Catalog, claim: FalseClaim) -> Catalog {
        let height = match claim {
            FalseClaim::AllBlocks => return Catalog { first_height: Height(1), offers: Vec::new(), ..catalog },
            FalseClaim::WithheldChunks | FalseClaim::ForgedChunks => return catalog,
            // A gateway prefers the lowest snapshot that helps it.
            FalseClaim::OldSnapshot => Height(self.needed_heights.get(&requester).map_or(1, |height| height.0) + 3),
            FalseClaim::FutureSnapshot => Height(catalog.finalized_height.0 + FUTURE_BLOCK_COUNT),
        };
        let to_offer = |mut proof: FinalityProof| {
            (proof.header.height, proof.ancestor) = (height, None);
            SnapshotOffer { proof, size: 1 }
        };
        let offers = Vec::from_iter(self.latest_proof.clone().map(to_offer));
        Catalog { first_height: height, finalized_height: catalog.finalized_height.max(height), offers }
    }
}
