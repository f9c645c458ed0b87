//! Nodes that make false claims to a syncing peer, and refuse slowly.

use std::collections::BTreeMap;

use bytes::Bytes;
use tilbury_sync::{Inventory, Request, SnapshotOffer, SyncMessage};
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
                if let Ok(SnapshotOffer { proof, .. }) = decode(bytes) =>
            {
                self.latest_proof = Some(proof);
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
            (Request::Inventory, SyncMessage::Fragment { bytes, .. }) => {
                let Inventory { finalized_height, .. } = decode(bytes).expect("an inventory has one fragment");
                Some(encode(&self.build_inventory(requester, finalized_height, claim)))
            }
            (Request::Offer { height }, _) if claim != FalseClaim::WithheldOffer => {
                self.latest_proof.clone().map(|mut proof| {
                    (proof.header.height, proof.ancestor) = (height, None);
                    encode(&SnapshotOffer { proof, size: 1 })
                })
            }
            _ => None,
        };
        let delay_us = if bytes.is_some() { 0 } else { REFUSAL_DELAY_US };
        Some((encode(&SyncMessage::split_response(*id, bytes.as_deref())[0]).into(), delay_us))
    }

    fn build_inventory(&self, requester: usize, finalized_height: Height, claim: FalseClaim) -> Inventory {
        let snapshot_height = match claim {
            FalseClaim::AllBlocks => {
                return Inventory { first_height: Height(1), finalized_height, snapshot_heights: Vec::new() };
            }
            // A gateway prefers the lowest snapshot that helps it.
            FalseClaim::WithheldOffer | FalseClaim::OldSnapshot => {
                Height(self.needed_heights.get(&requester).map_or(1, |height| height.0) + 3)
            }
            FalseClaim::FutureSnapshot => Height(finalized_height.0 + FUTURE_BLOCK_COUNT),
        };
        Inventory {
            first_height: snapshot_height,
            finalized_height: finalized_height.max(snapshot_height),
            snapshot_heights: vec![snapshot_height],
        }
    }
}
