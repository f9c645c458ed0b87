//! The holdings table: open holds, the amounts that they reserve, restricted assets and admitted holders.
//!
//! All collections are persistent, so a clone is O(1), and reverting a block or an atomic transaction drops one.
//! A block's changes are buffered, and [`Holdings::commit_changes`] hashes them together.

mod admissions;
mod holds;
mod record;

use std::collections::BTreeMap;
use std::sync::Arc;

use rpds::{HashTrieMapSync, RedBlackTreeSetSync};
use tilbury_types::{AssetId, Hash, HoldId, HoldingKey, HoldingPath, HoldingValue};

use self::admissions::AssetSet;
pub(crate) use self::record::HoldingRecord;
use crate::parallel::sort_by_key;
use crate::state::tree::{Located, Tree};

/// The open holds of one asset, in order of expiry and ID.
type ExpiryQueue = RedBlackTreeSetSync<(u32, HoldId)>;

/// The table after a block, or during one.
#[derive(Clone, Debug, Default)]
pub(crate) struct Holdings {
    tree: Tree<HoldingRecord>,
    /// The values that replace those of `tree`. `None` removes a record.
    changes: HashTrieMapSync<HoldingKey, Option<Arc<HoldingValue>>>,
    /// An index of the holds. The state does not commit to it.
    expiry_queues: Arc<BTreeMap<AssetId, ExpiryQueue>>,
    /// An index of the restrictions, which every transfer reads.
    restricted_assets: AssetSet,
}

impl Holdings {
    /// Builds the indexes of the authenticated `tree`.
    pub(crate) fn from_tree(tree: Tree<HoldingRecord>) -> Self {
        let (mut restricted_assets, mut holds) = (AssetSet::default(), Vec::new());
        for record in tree.iter() {
            match (record.key, record.get_value()) {
                (HoldingKey::Hold(id), HoldingValue::Hold(open)) => {
                    holds.push((open.hold.transfer.asset, (open.hold.expiry_s, id)))
                }
                (HoldingKey::Restriction(asset), _) => restricted_assets.set_member(asset, true),
                _ => {}
            }
        }
        // Insertions in ascending order follow one path, which stays in the CPU cache.
        sort_by_key(&mut holds, |hold| *hold);
        let groups = holds.chunk_by(|first, second| first.0 == second.0);
        let queues = groups.map(|group| (group[0].0, group.iter().map(|(_, item)| *item).collect()));
        Self { tree, expiry_queues: Arc::new(queues.collect()), restricted_assets, ..Self::default() }
    }

    /// Returns the records as of the last [`Self::commit_changes`].
    pub(crate) fn get_tree(&self) -> &Tree<HoldingRecord> {
        &self.tree
    }

    /// Returns the records from which [`Self::from_carried`] builds this table.
    pub(crate) fn export_records(&self) -> Vec<HoldingRecord> {
        self.tree.iter().filter(|record| !matches!(record.key, HoldingKey::Holder(_))).cloned().collect()
    }

    /// Returns the table of a chain with `asset_count` assets, or `None` if `records` are not those of an export.
    pub(crate) fn from_carried(records: &[HoldingRecord], asset_count: usize) -> Option<Self> {
        let (mut holdings, is_known) = (Self::default(), |asset: AssetId| usize::from(asset.0) < asset_count);
        for record in records {
            match (record.key, record.get_value()) {
                (HoldingKey::Hold(id), HoldingValue::Hold(open)) if is_known(open.hold.transfer.asset) => {
                    holdings.insert_hold(id, open.as_ref().clone())?;
                }
                (HoldingKey::Restriction(asset), HoldingValue::Flag) if is_known(asset) => {
                    holdings.set_restriction(asset, true);
                }
                (HoldingKey::Admission(asset, holder), HoldingValue::Flag) if is_known(asset) => {
                    holdings.set_admission(asset, holder, true);
                }
                _ => return None,
            }
        }
        holdings.commit_changes();
        Some(holdings)
    }

    /// Applies the buffered changes to the tree.
    pub(crate) fn commit_changes(&mut self) {
        let changes = std::mem::take(&mut self.changes);
        let mut records =
            Vec::from_iter(changes.iter().map(|(key, value)| Located::new(HoldingRecord::new(*key, value.clone()))));
        records.sort_unstable_by(Located::compare_paths);
        self.tree.update_sorted(&records);
    }

    /// Returns the path of `key` in a state whose summaries have `inner_hash`.
    pub(crate) fn prove_record(&self, key: &HoldingKey, inner_hash: Hash) -> HoldingPath {
        let (record, siblings) = self.tree.prove(key);
        HoldingPath { leaf: record.map(|record| (record.key, record.get_value().clone())), siblings, inner_hash }
    }

    fn get_value(&self, key: &HoldingKey) -> Option<&HoldingValue> {
        match self.changes.get(key) {
            Some(value) => value.as_deref(),
            None => self.tree.get(key).map(HoldingRecord::get_value),
        }
    }

    fn set_value(&mut self, key: HoldingKey, value: Option<HoldingValue>) {
        self.changes.insert_mut(key, value.map(record::share_value));
    }
}
