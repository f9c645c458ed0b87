//! The subscribers of each stream, and the deliveries that are prepared and queued for them.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Instant;

use hashbrown::HashMap;
use parking_lot::{Mutex, RwLock};
use tilbury_api::{FinalityMode, ReceiptStream};
use tilbury_types::{Header, Height};
use tokio::sync::Notify;

use super::proof_format::ProofFormat;
use crate::receipt_block::ReceiptBlock;

/// Maximum number of blocks that wait for one subscriber.
const SUBSCRIBER_QUEUE_CAPACITY: usize = 8;
/// Number of receipts that are matched per acquisition of the lock, which new subscriptions wait for.
const MATCH_CHUNK_SIZE: usize = 1024;

/// All receipts of one stream in one block, encoded for all of that stream's subscribers of one format.
pub(super) struct Delivery {
    pub(super) header: Arc<Header>,
    pub(super) first_sequence: u64,
    pub(super) last_sequence: u64,
    pub(super) format: ProofFormat,
    /// The parts in `format`, all but the last of which are full. It is empty once the registry has evicted the delivery.
    pub(super) encoded_parts: RwLock<Vec<Vec<u8>>>,
}

/// The deliveries of one block.
pub(super) struct PreparedBlock {
    executed: Arc<dyn ReceiptBlock>,
    /// The groups up to this generation have been matched against the block.
    generation: u64,
    /// Each delivery with its stream and the generation of its group.
    deliveries: Vec<(ReceiptStream, u64, Arc<Delivery>)>,
}

impl PreparedBlock {
    pub(super) fn new(executed: Arc<dyn ReceiptBlock>) -> Self {
        Self { executed, generation: 0, deliveries: Vec::new() }
    }
}

/// The receipts of a block that one group gets.
struct GroupMatch {
    stream: ReceiptStream,
    generation: u64,
    format: ProofFormat,
    first_sequence: u64,
    indices: Vec<u32>,
}

/// The deliveries that wait for one subscriber. A channel would take 1.3 KB while it is empty.
#[derive(Default)]
struct DeliveryQueue {
    /// Each delivery with the time at which its block's proof arrived.
    deliveries: Mutex<VecDeque<(Arc<Delivery>, Instant)>>,
    /// The latest large delivery whose block is not final, but is a child of the finalized one.
    pending_delivery: Mutex<Option<Weak<Delivery>>>,
    arrival: Notify,
    /// The highest block whose delivery found the queue full, or zero.
    dropped_height: AtomicU64,
}

struct Subscriber {
    mode: FinalityMode,
    queue: Arc<DeliveryQueue>,
    queued_height: Height,
}

impl Subscriber {
    fn queue_delivery(&mut self, delivery: &Arc<Delivery>, proof_time: Instant) {
        let mut deliveries = self.queue.deliveries.lock();
        if deliveries.len() == SUBSCRIBER_QUEUE_CAPACITY {
            return self.queue.dropped_height.store(delivery.header.height.0, Ordering::Relaxed);
        }
        deliveries.push_back((delivery.clone(), proof_time));
        drop(deliveries);
        self.queued_height = delivery.header.height;
        self.queue.arrival.notify_one();
    }
}

/// The subscribers of one stream and one format.
#[derive(Default)]
struct SubscriberGroup {
    /// The number of groups created up to this one, or zero while it has no subscriber.
    generation: u64,
    subscribers: Vec<Subscriber>,
}

#[derive(Default)]
struct StreamTable {
    generation: u64,
    /// The groups of each stream, in the order of [`ProofFormat::ALL`]. At least one of them has a subscriber.
    entries: HashMap<ReceiptStream, [SubscriberGroup; 2]>,
}

impl StreamTable {
    /// Returns the subscribers for which a delivery was prepared, unless their group has been dissolved since.
    fn get_subscribers(&mut self, stream: &ReceiptStream, generation: u64) -> &mut [Subscriber] {
        let group = self.entries.get_mut(stream).into_iter().flatten().find(|group| group.generation == generation);
        group.map_or(&mut [], |group| &mut group.subscribers)
    }
}

/// What the registry has for a subscriber.
pub(super) enum Arrival {
    /// A delivery of a final block, and the time at which that block's proof arrived.
    Final(Arc<Delivery>, Instant),
    /// A delivery that arrives again as [`Self::Final`] if its block becomes final. The block owns it until then.
    Pending(Weak<Delivery>),
}

pub(crate) struct SubscriberRegistry {
    table: Mutex<StreamTable>,
    /// The deliveries of final blocks that subscribers may still hold, each with its size, oldest first.
    published: Mutex<VecDeque<(Weak<Delivery>, usize)>>,
    /// The limit of those, except the newest block's.
    max_unsent_size: usize,
}

/// A subscriber's end of the registry. Dropping it unsubscribes.
pub(super) struct Registration {
    queue: Arc<DeliveryQueue>,
    stream: ReceiptStream,
    registry: Arc<SubscriberRegistry>,
}

impl Registration {
    /// Returns the next delivery. Those of final blocks come first. It is safe to cancel.
    pub(super) async fn receive_delivery(&self) -> Arrival {
        loop {
            if let Some((delivery, proof_time)) = self.queue.deliveries.lock().pop_front() {
                return Arrival::Final(delivery, proof_time);
            }
            if let Some(delivery) = self.queue.pending_delivery.lock().take() {
                return Arrival::Pending(delivery);
            }
            self.queue.arrival.notified().await;
        }
    }

    pub(super) fn get_dropped_height(&self) -> Height {
        Height(self.queue.dropped_height.load(Ordering::Relaxed))
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let mut table = self.registry.table.lock();
        let groups = table.entries.get_mut(&self.stream).expect("a registered stream has an entry");
        for group in &mut *groups {
            group.subscribers.retain(|subscriber| !Arc::ptr_eq(&subscriber.queue, &self.queue));
            if group.subscribers.is_empty() {
                *group = SubscriberGroup::default();
            }
        }
        if groups.iter().all(|group| group.subscribers.is_empty()) {
            table.entries.remove(&self.stream);
        }
    }
}

impl SubscriberRegistry {
    pub(crate) fn new(max_unsent_size: usize) -> Arc<Self> {
        Arc::new(Self { table: Mutex::default(), published: Mutex::default(), max_unsent_size })
    }

    pub(super) fn register_subscriber(
        self: &Arc<Self>,
        stream: ReceiptStream,
        mode: FinalityMode,
        format: ProofFormat,
    ) -> Registration {
        let queue = Arc::<DeliveryQueue>::default();
        let subscriber = Subscriber { mode, queue: queue.clone(), queued_height: Height(0) };
        let StreamTable { generation, entries } = &mut *self.table.lock();
        let group = &mut entries.entry(stream).or_default()[format as usize];
        if group.subscribers.is_empty() {
            *generation += 1;
            *group = SubscriberGroup { generation: *generation, subscribers: Vec::with_capacity(1) };
        }
        group.subscribers.push(subscriber);
        Registration { queue, stream, registry: self.clone() }
    }

    /// Adds to `block` the deliveries of the streams that were subscribed since its last preparation.
    pub(super) fn prepare_deliveries(&self, block: &mut PreparedBlock) {
        let new_generations = block.generation + 1..=self.table.lock().generation;
        if new_generations.is_empty() {
            return;
        }
        block.generation = *new_generations.end();
        let receipts = block.executed.get_receipts();
        // The first transfers of a block have waited longest, so pushing them first keeps the fan-out time out of the
        // highest latencies. The matches are therefore in the order of their first receipts.
        let mut matches: Vec<GroupMatch> = Vec::new();
        let mut positions_by_generation: HashMap<u64, usize> = HashMap::new();
        for (first_index, chunk) in (0..).step_by(MATCH_CHUNK_SIZE).zip(receipts.chunks(MATCH_CHUNK_SIZE)) {
            let table = self.table.lock();
            for (index, receipt) in (first_index..).zip(chunk) {
                ReceiptStream::list_positions(receipt).for_each(|(stream, first_sequence)| {
                    let groups = table.entries.get(&stream).into_iter().flatten().zip(ProofFormat::ALL);
                    for (group, format) in groups.filter(|(group, _)| new_generations.contains(&group.generation)) {
                        let generation = group.generation;
                        let position = *positions_by_generation.entry(generation).or_insert_with(|| {
                            matches.push(GroupMatch {
                                stream,
                                generation,
                                format,
                                first_sequence,
                                indices: Vec::new(),
                            });
                            matches.len() - 1
                        });
                        matches[position].indices.push(index);
                    }
                });
            }
        }
        let header = Arc::new(block.executed.get_header().clone());
        for GroupMatch { stream, generation, format, first_sequence, indices } in matches {
            let encoded_parts = (indices.chunks(format.get_part_length()))
                .map(|part| format.encode_part(&*block.executed, part.iter().copied()))
                .collect();
            // An edge prepares blocks that no certificate has confirmed, whose receipts can have any value.
            let last_sequence = first_sequence.saturating_add(indices.len() as u64 - 1);
            let delivery = Delivery {
                header: header.clone(),
                first_sequence,
                last_sequence,
                format,
                encoded_parts: RwLock::new(encoded_parts),
            };
            block.deliveries.push((stream, generation, Arc::new(delivery)));
        }
    }

    /// Offers the large deliveries of `block`, a child of the finalized block, to be sent before it is final. One part fits a
    /// connection's window, so sending it early would gain nothing.
    pub(super) fn offer_pending_deliveries(&self, block: &PreparedBlock) {
        for (stream, generation, delivery) in &block.deliveries {
            if delivery.format == ProofFormat::Multiproof && delivery.encoded_parts.read().len() > 1 {
                for subscriber in self.table.lock().get_subscribers(stream, *generation) {
                    *subscriber.queue.pending_delivery.lock() = Some(Arc::downgrade(delivery));
                    subscriber.queue.arrival.notify_one();
                }
            }
        }
    }

    /// Queues the deliveries of `block`, whose proof of the kind `mode` arrived at `proof_time`.
    pub(super) fn publish_block(&self, block: &mut PreparedBlock, mode: FinalityMode, proof_time: Instant) {
        let (height, prepared_count) = (block.executed.get_id().height, block.deliveries.len());
        self.queue_deliveries(&block.deliveries, height, mode, proof_time);
        // Streams that were subscribed after the block's execution come second, so that they delay no other.
        self.prepare_deliveries(block);
        self.queue_deliveries(&block.deliveries[prepared_count..], height, mode, proof_time);
        if mode == FinalityMode::DirectChild {
            self.evict_deliveries(block);
        }
    }

    /// Frees the oldest deliveries that slow subscribers hold beyond the limit, and then records those of `block`.
    fn evict_deliveries(&self, block: &PreparedBlock) {
        let mut published = self.published.lock();
        published.retain(|(delivery, _)| delivery.strong_count() > 0);
        let mut unsent_size: usize = published.iter().map(|(_, size)| size).sum();
        while let Some((delivery, size)) = published.pop_front_if(|_| unsent_size > self.max_unsent_size) {
            delivery.upgrade().inspect(|delivery| delivery.encoded_parts.write().clear());
            unsent_size -= size;
        }
        let measure_delivery = |delivery: &Delivery| delivery.encoded_parts.read().iter().map(Vec::capacity).sum();
        published.extend(
            block.deliveries.iter().map(|(.., delivery)| (Arc::downgrade(delivery), measure_delivery(delivery))),
        );
    }

    fn queue_deliveries(
        &self,
        deliveries: &[(ReceiptStream, u64, Arc<Delivery>)],
        height: Height,
        mode: FinalityMode,
        proof_time: Instant,
    ) {
        for (stream, generation, delivery) in deliveries {
            for subscriber in self.table.lock().get_subscribers(stream, *generation) {
                let accepts_proof = mode == FinalityMode::DirectChild || subscriber.mode == mode;
                if accepts_proof && subscriber.queued_height < height {
                    subscriber.queue_delivery(delivery, proof_time);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tilbury_ledger::fixture::GenesisBuilder;
    use tilbury_types::merkle::MerkleTree;
    use tilbury_types::{Address, Amount, BlockId, Receipt, ReceiptDetail, ResultCode, TransactionId};

    use super::*;
    use crate::push::proof_format::ESTIMATED_RECEIPT_PROOF_SIZE;

    const STREAM: ReceiptStream = ReceiptStream::Outgoing { address: Address([1; 32]) };

    impl ReceiptBlock for (Header, Vec<Receipt>, MerkleTree) {
        fn get_id(&self) -> BlockId {
            self.0.compute_id()
        }

        fn get_header(&self) -> &Header {
            &self.0
        }

        fn get_receipts(&self) -> &[Receipt] {
            &self.1
        }

        fn get_tree(&self) -> &MerkleTree {
            &self.2
        }
    }

    /// Returns a block at `height` with the receipts `sequences` of [`STREAM`].
    fn build_block(height: u64, sequences: impl IntoIterator<Item = u64>) -> PreparedBlock {
        let build_receipt = |outgoing_sequence| Receipt {
            id: TransactionId::ZERO,
            sender: STREAM.get_address(),
            outgoing_sequence,
            fee: Amount(1),
            code: ResultCode::SUCCESS,
            detail: ReceiptDetail::Staking,
        };
        let receipts = Vec::from_iter(sequences.into_iter().map(build_receipt));
        let tree = MerkleTree::new(receipts.iter().map(Receipt::compute_leaf).collect());
        let header = Header { height: Height(height), ..GenesisBuilder::new(4, 0, 3).build().0.build_header() };
        PreparedBlock::new(Arc::new((header, receipts, tree)))
    }

    #[test]
    fn uncertified_block_can_have_any_sequence_numbers() {
        let (registry, mut block) = (SubscriberRegistry::new(0), build_block(1, [u64::MAX; 2]));
        let _registration = registry.register_subscriber(STREAM, FinalityMode::DirectChild, ProofFormat::Multiproof);
        registry.prepare_deliveries(&mut block);
        assert_eq!(block.deliveries.len(), 1);
    }

    #[test]
    fn slow_subscriber_holds_only_the_newest_deliveries_within_the_limit() {
        let registry = SubscriberRegistry::new(200 * ESTIMATED_RECEIPT_PROOF_SIZE);
        let registration = registry.register_subscriber(STREAM, FinalityMode::DirectChild, ProofFormat::SingleProofs);
        for height in 1..=6 {
            let mut block = build_block(height, 100 * height..100 * (height + 1));
            registry.publish_block(&mut block, FinalityMode::DirectChild, Instant::now());
        }
        let deliveries = registration.queue.deliveries.lock();
        let part_counts = deliveries.iter().map(|(delivery, _)| delivery.encoded_parts.read().len());
        assert_eq!(Vec::from_iter(part_counts), [0, 0, 0, 2, 2, 2]);
    }
}
