//! [`crate::Strategy::WithholdBatches`]: a block is certified whose batch only a minimal quorum has ever received.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::seq::SliceRandom;
use tilbury_consensus::Message;
use tilbury_mempool::Gossip;
use tilbury_replica::{NetworkEvent, ReplicaInput};
use tilbury_types::{Batch, BlockId, Hash, Priority, Statement};

use crate::checks::FinalChain;
use crate::cluster::{Cluster, Transmission};
use crate::keys::{ValidatorMask, to_network_key};
use crate::message::{Content, SentMessage};
use crate::workload::draw_transfer;
use crate::{MessageKind, Random};

/// Time between the first copy of a batch and its proposal, and between that and the second copy.
const STEP_US: u64 = 40_000;

#[derive(Default)]
pub(super) struct PrivateBatches {
    batches: BTreeMap<Hash, Arc<Batch>>,
    /// The blocks that name one of `batches`.
    blocks: Vec<BlockId>,
}

impl PrivateBatches {
    /// Gives the mempool of the Byzantine `node` a valid batch that no other node has.
    pub(super) fn add_batch(
        &mut self,
        cluster: &mut Cluster<'_>,
        chain: &FinalChain,
        node: usize,
        random: &mut Random,
    ) {
        let entry = draw_transfer(&chain.chain_id, cluster.get_now_ms(), random);
        let batch = Arc::new(Batch::new(vec![entry]).expect("the batch has one transaction"));
        self.batches.insert(batch.get_digest(), batch.clone());
        let event = NetworkEvent::Gossip(to_network_key(node), Gossip::Batch(batch));
        cluster.submit_input(node, ReplicaInput::Network(event));
    }

    /// Sends a Byzantine node's proposals of private batches, and its acks of those. Its silence
    /// otherwise makes the chain depend on the honest validators that have to fetch the batches.
    pub(super) fn route_message(
        &mut self,
        cluster: &mut Cluster<'_>,
        chain: &FinalChain,
        controlled: ValidatorMask,
        message: &SentMessage,
        random: &mut Random,
    ) {
        let is_sent = match &message.content {
            Content::Consensus(Message::Proposal(proposal)) if !self.blocks.contains(&proposal.content.block) => {
                let digests = proposal.block.iter().flat_map(|block| &block.body.batch_digests);
                let batches: Vec<_> = digests.filter_map(|digest| self.batches.get(digest)).collect();
                let set = chain.get_set(proposal.content.term);
                let (mut candidates, mut holders) = (set.validators.clone(), controlled);
                candidates.shuffle(random);
                while let Some(candidate) = candidates.pop().filter(|_| !set.is_quorum(holders)) {
                    holders = holders.with(candidate);
                }
                for holder in holders.iter().filter(|_| !batches.is_empty()) {
                    message.transmit_payload(cluster, holder, &message.payload, STEP_US);
                    for (batch, delay_us) in batches.iter().flat_map(|batch| [(batch, 0), (batch, 2 * STEP_US)]) {
                        send_batch(cluster, message, holder, batch, delay_us);
                    }
                }
                self.blocks.push(proposal.content.block);
                false
            }
            Content::Consensus(Message::Signature(signed)) => {
                matches!(signed.statement, Statement::RoundAck(ack) if self.blocks.contains(&ack.block))
            }
            _ => message.get_kind() == MessageKind::Sync,
        };
        for recipient in message.recipients.iter().filter(|_| is_sent) {
            message.transmit_payload(cluster, *recipient, &message.payload, 0);
        }
    }
}

fn send_batch(cluster: &mut Cluster<'_>, proposal: &SentMessage, recipient: usize, batch: &Arc<Batch>, delay_us: u64) {
    let payload = Gossip::Batch(batch.clone()).encode();
    let transmission = Transmission {
        sender: proposal.sender,
        recipient,
        priority: Priority::Gossip,
        kind: MessageKind::Gossip,
        size: payload.len(),
        send_us: proposal.send_us,
        expiry_us: u64::MAX,
        extra_delay_us: delay_us,
    };
    cluster.transmit_message(&transmission, &payload);
}
