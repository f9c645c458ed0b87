//! Writes a delta. Its cost grows with the changes, and not with the state.

use std::any::Any;
use std::borrow::Borrow;
use std::io::{self, Write};

use borsh::BorshSerialize;
use tilbury_types::{Hash, encode, encode_into};

use super::{HEAD_ID, Head, MAX_CHUNK_SIZE, PartId, StateDelta};
use crate::state::entry_set::EntryList;
use crate::state::snapshot_sections::{SectionWriter, StoredLeaf};
use crate::state::tree::{Tree, TreeDigest};

pub(super) fn write_delta(
    StateDelta { base, target }: &StateDelta,
    write_chunk: impl FnMut(Hash, &[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let mut writer = DeltaWriter { write_chunk, head: Head::default(), base_tables: Vec::new(), table_index: None };
    base.write_sections(&mut writer)?;
    writer.head = Head { base_height: base.get_header().height, ..Head::default() };
    writer.table_index = Some(0);
    target.write_sections(&mut writer)?;

    let (older, newer) = (base.get_state(), target.get_state());
    for shard_index in 0..=u8::MAX {
        let accounts = newer.accounts.list_changed_accounts(&older.accounts, shard_index.into());
        writer.write_items(PartId::Accounts(shard_index), &accounts)?;
    }
    for (older_list, list) in newer.replay.pair_lists(&older.replay).chain(newer.keys.pair_lists(&older.keys)) {
        writer.write_appended_entries(older_list, list)?;
    }
    (writer.write_chunk)(HEAD_ID, &encode(&writer.head))
}

/// Visits the sections of the older state to collect its tables, and then those of the newer one.
struct DeltaWriter<F> {
    write_chunk: F,
    head: Head,
    /// Each is a [`Tree`].
    base_tables: Vec<Box<dyn Any>>,
    /// The index of the newer state's next table, or `None` during the older state.
    table_index: Option<u8>,
}

impl<F: FnMut(Hash, &[u8]) -> io::Result<()>> DeltaWriter<F> {
    fn write_part(&mut self, id: PartId, bytes: &[u8]) -> io::Result<()> {
        for (index, chunk) in (0..).zip(bytes.chunks(MAX_CHUNK_SIZE)) {
            (self.write_chunk)(id.compute_chunk_id(index), chunk)?;
            self.head.chunk_counts.insert(id, index + 1);
        }
        Ok(())
    }

    fn write_items(&mut self, id: PartId, items: &[impl BorshSerialize]) -> io::Result<()> {
        let mut bytes = Vec::new();
        items.iter().for_each(|item| encode_into(item, &mut bytes));
        self.write_part(id, &bytes)
    }

    fn write_appended_entries(&mut self, older: Option<&EntryList>, list: &EntryList) -> io::Result<()> {
        let (id, older_length) = (PartId::List(list.get_hash()), older.map_or(0, EntryList::get_length));
        // Two buckets can have equal entries.
        if older_length == list.get_length() || self.head.chunk_counts.contains_key(&id) {
            return Ok(());
        }
        let mut bytes = encode(&older.map(EntryList::get_hash));
        list.encode_chunks(older_length).for_each(|entries| bytes.extend_from_slice(entries.as_flattened()));
        self.write_part(id, &bytes)
    }
}

impl<F> Write for DeltaWriter<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.head.values.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// [`write_delta`] compares the accounts and the lists itself.
impl<F: FnMut(Hash, &[u8]) -> io::Result<()>> SectionWriter for DeltaWriter<F> {
    fn write_tree<L: StoredLeaf>(&mut self, tree: &Tree<L>) -> io::Result<()> {
        let Some(index) = self.table_index else {
            self.base_tables.push(Box::new(tree.clone()));
            return Ok(());
        };
        self.table_index = Some(index + 1);
        let older: &Tree<L> =
            self.base_tables[usize::from(index)].downcast_ref().expect("all states have the same tables");
        self.write_items(
            PartId::Table(index),
            &tree.list_changes(&older.clone(), |old, new| encode(old) == encode(new)),
        )
    }

    fn write_leaves<L: StoredLeaf>(
        &mut self,
        _: TreeDigest,
        _: impl Iterator<Item = impl Borrow<L>>,
        _: impl Fn(&L) -> Vec<Hash>,
    ) -> io::Result<()> {
        Ok(())
    }

    fn write_list(&mut self, _: &EntryList) -> io::Result<()> {
        Ok(())
    }
}
