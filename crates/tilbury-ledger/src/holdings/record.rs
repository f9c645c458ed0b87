//! The leaves of the holdings table.

use std::io::{self, Read, Write};
use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{Hash, HoldingKey, HoldingValue, hash_holding_record};

use crate::state::tree::Leaf;

/// A record, or the removal of one. A tree stores no removals.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct HoldingRecord {
    pub(super) key: HoldingKey,
    value: Option<Arc<HoldingValue>>,
}

/// Moves `value` to the heap. All flags share one allocation, because each admitted holder has one.
pub(super) fn share_value(value: HoldingValue) -> Arc<HoldingValue> {
    static FLAG: LazyLock<Arc<HoldingValue>> = LazyLock::new(|| Arc::new(HoldingValue::Flag));
    if value == HoldingValue::Flag { Arc::clone(&FLAG) } else { Arc::new(value) }
}

impl HoldingRecord {
    pub(super) fn new(key: HoldingKey, value: Option<Arc<HoldingValue>>) -> Self {
        Self { key, value }
    }

    pub(super) fn get_value(&self) -> &HoldingValue {
        self.value.as_ref().expect("a stored record is no removal")
    }
}

impl BorshSerialize for HoldingRecord {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.key, self.get_value()).serialize(writer)
    }
}

impl BorshDeserialize for HoldingRecord {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        BorshDeserialize::deserialize_reader(reader).map(|(key, value)| Self::new(key, Some(share_value(value))))
    }
}

impl Leaf for HoldingRecord {
    type Key = HoldingKey;

    fn get_key(&self) -> &HoldingKey {
        &self.key
    }

    fn compute_path(key: &HoldingKey) -> Hash {
        key.compute_path()
    }

    fn compute_hash(&self) -> Hash {
        hash_holding_record(&self.key, self.get_value())
    }

    fn is_removal(&self) -> bool {
        self.value.is_none()
    }

    fn to_removal(&self) -> Option<Self> {
        Some(Self::new(self.key, None))
    }
}
