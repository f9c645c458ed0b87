//! The receipts on a gateway: the newest blocks in memory, the store of the blocks that it executed, and one store per imported range of heights.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use itertools::Itertools;
use parking_lot::RwLock;
use tilbury_api::{ExportQuery, ExportedBlock, HeightRange, ReceiptStream};
use tilbury_archive::ReceiptSelector;
use tilbury_storage::StorageError;
use tilbury_types::{Height, Receipt, TransactionId};

use crate::receipts::disk_budget::DiskBudget;
use crate::receipts::store::{BlockReceiptProofs, ReceiptReader, ReceiptSource};
use crate::recent_blocks::{IndexedBlock, RecentBlocks};

type Result<T> = std::result::Result<T, StorageError>;

pub(crate) struct LocalReceipts {
    pub(crate) recent: RecentBlocks,
    pub(crate) executed: ReceiptSource,
    pub(crate) imported: RwLock<Vec<ReceiptSource>>,
    /// No limit counts or deletes these.
    pub(crate) unarchived: RwLock<Vec<ReceiptSource>>,
    /// The limit of all other stores' logs together.
    max_size: Option<u64>,
    /// Whether the logs have exceeded `max_size` in this process. Older receipts then do not fit.
    pub(crate) has_exceeded_size: AtomicBool,
    pub(crate) budget: DiskBudget,
    /// Only `max_size` deletes the blocks from this height on.
    pub(crate) first_unarchived_height: AtomicU64,
    /// No import of the missing blocks up to this height is in progress or due.
    pub(crate) last_unavailable_height: AtomicU64,
}

impl LocalReceipts {
    pub(crate) fn new(
        recent: RecentBlocks,
        executed: ReceiptSource,
        max_size: Option<u64>,
        budget: DiskBudget,
    ) -> Self {
        Self {
            recent,
            executed,
            imported: RwLock::default(),
            unarchived: RwLock::default(),
            max_size,
            has_exceeded_size: false.into(),
            budget,
            first_unarchived_height: u64::MAX.into(),
            last_unavailable_height: 0.into(),
        }
    }

    pub(crate) fn get_first_unarchived_height(&self) -> Height {
        Height(self.first_unarchived_height.load(Ordering::Relaxed))
    }

    fn list_prunable_sources(&self) -> Vec<ReceiptSource> {
        [&self.executed].into_iter().chain(&*self.imported.read()).cloned().collect()
    }

    fn list_sources(&self) -> Vec<ReceiptSource> {
        [self.list_prunable_sources(), self.unarchived.read().clone()].concat()
    }

    pub(crate) fn sum_log_sizes(&self) -> u64 {
        self.list_prunable_sources().iter().map(ReceiptSource::get_log_size).sum()
    }

    /// If the logs exceed their limit, records that, and returns the store that must shrink: the one with the oldest deletable block.
    pub(crate) fn find_excess_source(&self) -> Option<ReceiptSource> {
        self.max_size.filter(|limit| self.sum_log_sizes() > *limit)?;
        self.has_exceeded_size.store(true, Ordering::Relaxed);
        self.find_oldest_source().map(|(_, source)| source)
    }

    /// If the logs exceed their share of the disk, returns the store that should delete its oldest archived receipts.
    pub(crate) fn find_source_above_budget(&self) -> Option<ReceiptSource> {
        (self.sum_log_sizes() > self.budget.measure_log_budget()).then(|| Some(self.find_oldest_source()?.1))?
    }

    /// Returns the lowest height that can be deleted, and its store. The executed store keeps its newest segment.
    pub(crate) fn find_oldest_source(&self) -> Option<(Height, ReceiptSource)> {
        let sources = self.list_prunable_sources().into_iter().skip(usize::from(!self.executed.has_sealed_segment()));
        let starts = sources.filter_map(|source| Some((source.list_ranges().first()?.first_height, source)));
        starts.min_by_key(|(height, _)| *height)
    }

    /// Returns a reader of the blocks up to `max_height`.
    pub(crate) fn create_reader(&self, max_height: Height) -> LocalReader {
        // A block becomes stored before it leaves the memory, so this order misses none.
        let recent = self.recent.list_blocks(max_height);
        let unstored = recent.iter().filter(|block| !block.is_stored()).cloned().collect();
        let stores = self.list_sources().iter().map(|source| source.create_reader(max_height)).collect();
        let heights = recent.iter().rev().map(|block| block.get_height().0).zip((0..=max_height.0).rev());
        let covered_count = heights.take_while(|(height, expected)| height == expected).count() as u64;
        LocalReader {
            recent,
            first_recent_height: Height(max_height.0.saturating_add(1) - covered_count),
            unstored,
            stores,
            unconfirmed_height: Height(0),
        }
    }

    /// Returns the maximal ranges of consecutive stored heights, in ascending order.
    pub(crate) fn list_stored_ranges(&self) -> Vec<HeightRange> {
        let ranges = self.list_sources().iter().flat_map(ReceiptSource::list_ranges).sorted_unstable();
        let join_ranges = |lower: HeightRange, upper: HeightRange| match upper.first_height <= lower.last_height.next()
        {
            true => Ok(HeightRange { last_height: lower.last_height.max(upper.last_height), ..lower }),
            false => Err((lower, upper)),
        };
        ranges.coalesce(join_ranges).collect()
    }

    /// Returns the heights that no store has, below a stored block or up to `stored_height`, in ascending order.
    pub(crate) fn list_missing_ranges(&self, stored_height: Height) -> Vec<HeightRange> {
        let (mut missing_ranges, mut first_height) = (Vec::new(), Height(1));
        for range in self.list_stored_ranges() {
            if first_height < range.first_height {
                missing_ranges.push(HeightRange { first_height, last_height: Height(range.first_height.0 - 1) });
            }
            first_height = range.last_height.next();
        }
        missing_ranges.extend(
            (first_height <= stored_height).then_some(HeightRange { first_height, last_height: stored_height }),
        );
        missing_ranges
    }

    /// Returns one page from the first stored receipt at or after the position of `query`.
    pub(crate) fn export_page(&self, query: ExportQuery) -> Result<Vec<ExportedBlock>> {
        let sources = self.list_sources();
        let ranges = sources.iter().flat_map(|source| source.list_ranges().into_iter().map(move |it| (it, source)));
        let candidates = ranges.filter(|(range, _)| range.last_height >= query.from_height);
        match candidates.min_by_key(|(range, _)| *range) {
            Some((range, source)) if range.first_height > query.from_height => source.export_page(range, 0),
            Some((range, source)) => {
                source.export_page(HeightRange { first_height: query.from_height, ..range }, query.from_index)
            }
            None => Ok(Vec::new()),
        }
    }
}

/// Has the methods of [`ReceiptReader`], for all stores of a gateway.
pub(crate) struct LocalReader {
    recent: Vec<Arc<IndexedBlock>>,
    /// `recent` has every block from this height on.
    first_recent_height: Height,
    /// Those of `recent` that `stores` may lack.
    unstored: Vec<Arc<IndexedBlock>>,
    pub(crate) stores: Vec<ReceiptReader>,
    /// See [`crate::receipts::fork_check::ForkCheck::compare_headers`].
    pub(crate) unconfirmed_height: Height,
}

impl LocalReader {
    /// Returns the first result of `read` for the stores, which lack the newest blocks.
    pub(crate) fn find_first<T>(
        &mut self,
        read: impl Fn(&mut ReceiptReader) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        self.stores.iter_mut().find_map(|reader| read(reader).transpose()).transpose()
    }

    /// Overlaps the cache misses of searching the blocks in memory for `selectors`.
    pub(crate) fn warm_recent(&self, selectors: &[ReceiptSelector]) {
        let mut remaining = selectors.to_vec();
        for block in self.recent.iter().rev() {
            if remaining.len() < 2 {
                return;
            }
            block.warm_receipts(&mut remaining);
        }
    }

    fn find_recent(&self, selector: ReceiptSelector) -> Option<(&IndexedBlock, u32)> {
        self.recent.iter().rev().find_map(|block| Some((&**block, block.find_receipt(selector)?)))
    }

    pub(crate) fn find_receipt(
        &mut self,
        id: &TransactionId,
        from_height: Height,
    ) -> Result<Option<(Height, Receipt)>> {
        match self.find_recent(id.into()) {
            Some((block, index)) => Ok(Some((block.get_height(), block.get_receipt(index).clone()))),
            // An absent ID would cost a search of every index run from `from_height` on.
            None if from_height >= self.first_recent_height => Ok(None),
            None => self.find_first(|reader| reader.find_receipt(id, from_height)),
        }
    }

    /// Searches only the blocks in memory.
    pub(crate) fn prove_recent(&self, selector: ReceiptSelector) -> Option<BlockReceiptProofs> {
        self.find_recent(selector).map(|(block, index)| block.prove_receipts(&[index]))
    }

    pub(crate) fn prove_receipt(&mut self, selector: ReceiptSelector) -> Result<Option<BlockReceiptProofs>> {
        match (self.prove_recent(selector), selector) {
            (Some(block), _) => Ok(Some(block)),
            (None, ReceiptSelector::Id(_)) => self.find_first(|reader| reader.prove_receipt(selector)),
            // A key can execute again after its deadline, and the stores are in no order of height.
            (None, ReceiptSelector::Key(_)) => {
                let proofs = self.stores.iter_mut().map(|reader| reader.prove_receipt(selector));
                Ok(proofs.collect::<Result<Vec<_>>>()?.into_iter().flatten().max_by_key(|block| block.height))
            }
        }
    }

    pub(crate) fn prove_stream(
        &mut self,
        stream: &ReceiptStream,
        sequences: RangeInclusive<u64>,
        mut from_height: Height,
    ) -> Result<Vec<BlockReceiptProofs>> {
        let ((mut next_sequence, last_sequence), mut blocks) = (sequences.into_inner(), Vec::new());
        // The readers are asked in turn, until each one lacks `next_sequence`.
        let mut miss_count = 0;
        for index in (0..self.stores.len()).cycle() {
            if miss_count == self.stores.len() {
                break;
            }
            for block in self.stores[index].prove_stream(stream, next_sequence..=last_sequence, from_height)? {
                next_sequence += block.receipts.len() as u64;
                (from_height, miss_count) = (block.height, 0);
                blocks.push(block);
            }
            miss_count += 1;
        }
        for block in &self.unstored {
            let indices = block.find_stream(stream, next_sequence..=last_sequence);
            next_sequence += indices.len() as u64;
            blocks.extend((!indices.is_empty()).then(|| block.prove_receipts(&indices)));
        }
        Ok(blocks)
    }
}

/// Returns the lowest of `values` that satisfies the monotonic `is_match`, or `values.end` if none does.
pub(crate) fn find_first_match(mut values: Range<u64>, mut is_match: impl FnMut(u64) -> Result<bool>) -> Result<u64> {
    while !values.is_empty() {
        let value = values.start.midpoint(values.end);
        if is_match(value)? { values.end = value } else { values.start = value + 1 }
    }
    Ok(values.start)
}

#[cfg(test)]
mod tests {
    use tilbury_ledger::Ledger;
    use tilbury_ledger::fixture::{GenesisBuilder, PAYMENT_ASSET, derive_account_key};
    use tilbury_types::*;

    use super::*;
    use crate::GatewayConfig;
    use crate::receipts::store::{BlockReceipts, ReceiptStore};

    /// Executes ten blocks in which account 0 pays accounts 1, 2 and 1.
    fn execute_blocks() -> Vec<Arc<IndexedBlock>> {
        let (genesis, allocations) = GenesisBuilder::new(4, 0, 3).build();
        let (mut ledger, chain_id) =
            (Ledger::from_genesis(&genesis, &allocations).unwrap(), genesis.compute_chain_id());
        let mut parent = genesis.build_header().compute_id();
        let execute_block = |slot: u64| {
            let sign_entry = |(salt, account_index)| {
                let (recipient, reference) = (derive_account_key(account_index).get_address(), Reference::None);
                let transfer =
                    Transfer { recipient, lane: Lane(0), asset: PAYMENT_ASSET, amount: Amount(1), reference };
                let transaction =
                    Transaction::sign(&chain_id, &derive_account_key(0), salt, 60_000, Action::Transfer(transfer));
                BatchEntry::new(&chain_id, transaction).unwrap()
            };
            let batch = Arc::new(Batch::new((3 * slot..).zip([1, 2, 1]).map(sign_entry).collect()).unwrap());
            let (protocol_version, proposer, attestations) = (PROTOCOL_VERSION_1, SeatIndex(0), Vec::new());
            let template =
                BlockTemplate { protocol_version, parent, slot: Slot(slot), source: parent, proposer, attestations };
            let executed = ledger.build_block(template, Vec::new(), &[batch]).unwrap().1;
            parent = executed.id;
            IndexedBlock::new(executed)
        };
        (1..=10).map(execute_block).collect()
    }

    #[test]
    fn answers_do_not_depend_on_how_many_blocks_are_stored() {
        let (blocks, directory) = (execute_blocks(), tempfile::TempDir::new().unwrap());
        let retention = GatewayConfig::default().get_retention(&ChainParameters::new(0, 4));
        let mut store = ReceiptStore::open(directory.path(), retention).unwrap();
        let budget = DiskBudget::new(directory.path(), retention);
        let local = LocalReceipts::new(Default::default(), store.get_source().clone(), None, budget);
        blocks.iter().for_each(|block| local.recent.add_block(block.clone()));
        let stream = ReceiptStream::Incoming { address: derive_account_key(1).get_address(), lane: Lane(0) };
        let read_answers = || {
            let mut reader = local.create_reader(Height(5));
            let proofs = Vec::from_iter(
                blocks.iter().map(|it| reader.prove_receipt(ReceiptSelector::Id(it.get_receipt(1).id)).unwrap()),
            );
            (proofs, [2..=7, 4..=99].map(|sequences| reader.prove_stream(&stream, sequences, Height(0)).unwrap()))
        };
        let expected = read_answers();
        assert_eq!(expected.0.iter().flatten().count(), 5);
        let count_receipts = |page: &Vec<BlockReceiptProofs>| Vec::from_iter(page.iter().map(|it| it.receipts.len()));
        assert_eq!(expected.1.each_ref().map(count_receipts), [[1, 2, 2, 1], [1, 2, 2, 2]]);
        for block in &blocks {
            let (receipts, tree) = (block.executed.get_receipts(), block.executed.get_tree());
            store.append_block(BlockReceipts { height: block.get_height(), timestamp_ms: 0, receipts, tree }).unwrap();
            block.mark_stored();
            local.recent.prune_blocks();
            assert_eq!(read_answers(), expected);
            for block in &blocks {
                let found = local.create_reader(Height(10)).find_receipt(&block.get_receipt(0).id, block.get_height());
                assert_eq!(found.unwrap(), Some((block.get_height(), block.get_receipt(0).clone())));
            }
        }
        assert_eq!(local.recent.list_blocks(Height(10)).len(), 8);
    }
}
