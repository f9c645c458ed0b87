//! Builds a state from a snapshot and a chain of deltas.
//!
//! It reads the snapshot's sections and keeps them. Then it reads the sections that the last delta's values name, each from
//! the snapshot's and the changes. Only the result counts, and it is compared with the authenticated digests.

use std::any::Any;
use std::collections::{HashMap, VecDeque};
use std::io::{self, Read};

use borsh::BorshDeserialize;
use tilbury_types::{Genesis, Hash, Header};

use super::{HEAD_ID, Head, PartId};
use crate::SnapshotError;
use crate::chunks::{ChunkLoader, ReadChunk, StoredList};
use crate::parallel::map_reading_tasks;
use crate::state::State;
use crate::state::accounts::AccountStore;
use crate::state::entry_set::EntryList;
use crate::state::snapshot_reader::read_state;
use crate::state::snapshot_sections::{ListDigest, SectionReader, StoredLeaf, check_section};
use crate::state::tree::{Tree, TreeDigest};

/// Reads the state that `trusted` commits to. `deltas` lead to it from the `snapshot` for `snapshot_header`.
pub(crate) fn load_state(
    genesis: &Genesis,
    (snapshot, snapshot_header): (ReadChunk<'_>, &Header),
    deltas: &[ReadChunk<'_>],
    trusted: &Header,
) -> Result<(State, AccountStore), SnapshotError> {
    let mut snapshot = ChunkLoader::open(genesis, snapshot_header, snapshot)?;
    let open_delta = |&read_chunk: &ReadChunk<'_>| borsh::from_slice::<Head>(&read_chunk(&HEAD_ID)?);
    let heads = deltas.iter().map(open_delta).collect::<io::Result<Vec<_>>>()?;
    let deltas = &Vec::from_iter(deltas.iter().zip(heads).map(|(&read_chunk, head)| Delta { read_chunk, head }))[..];
    let Some(last_delta) = deltas.last() else { return read_state(genesis, &mut snapshot, trusted) };
    let mut base_reader = BaseReader { snapshot, deltas, sections: Sections::default() };
    read_state(genesis, &mut base_reader, snapshot_header)?;
    let (values, sections) = (&last_delta.head.values[..], base_reader.sections);
    read_state(genesis, &mut TargetReader { values, deltas, sections, table_index: 0 }, trusted)
}

struct Delta<'a> {
    read_chunk: ReadChunk<'a>,
    head: Head,
}

impl Delta<'_> {
    fn read_part(&self, id: PartId) -> io::Result<Option<Vec<u8>>> {
        let Some(chunk_count) = self.head.chunk_counts.get(&id) else { return Ok(None) };
        let mut bytes = (self.read_chunk)(&id.compute_chunk_id(0))?;
        for index in 1..*chunk_count {
            bytes.extend((self.read_chunk)(&id.compute_chunk_id(index))?);
        }
        Ok(Some(bytes))
    }
}

/// Appends the items of the part `id` of each of `deltas` to `items`.
fn collect_items<T: BorshDeserialize>(deltas: &[Delta<'_>], id: PartId, items: &mut Vec<T>) -> io::Result<()> {
    for delta in deltas {
        let mut bytes = &delta.read_part(id)?.unwrap_or_default()[..];
        while !bytes.is_empty() {
            items.push(T::deserialize(&mut bytes)?);
        }
    }
    Ok(())
}

#[derive(Default)]
struct Sections<'a> {
    /// The snapshot's [`Tree`]s.
    tables: VecDeque<Box<dyn Any>>,
    /// The accounts with all changes. They are the largest section, so they are built only once.
    accounts: Option<AccountStore>,
    /// The snapshot's lists, by hash. Most have expired by the last delta, so only those that it continues are read.
    lists: HashMap<Hash, StoredList<'a>>,
}

/// Keeps each section of the snapshot, and returns it as empty.
struct BaseReader<'a> {
    snapshot: ChunkLoader<'a>,
    deltas: &'a [Delta<'a>],
    sections: Sections<'a>,
}

impl Read for BaseReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.snapshot.read(buffer)
    }
}

impl SectionReader for BaseReader<'_> {
    fn read_tree<L: StoredLeaf>(&mut self, name: &'static str, digest: TreeDigest) -> Result<Tree<L>, SnapshotError> {
        self.sections.tables.push_back(Box::new(self.snapshot.read_tree::<L>(name, digest)?));
        Ok(Tree::default())
    }

    fn read_accounts(&mut self, digest: TreeDigest) -> Result<AccountStore, SnapshotError> {
        let deltas = self.deltas;
        let add_changes = |index, accounts: &mut _| collect_items(deltas, PartId::Accounts(index as u8), accounts);
        self.sections.accounts = Some(self.snapshot.build_accounts(digest, add_changes)?);
        Ok(AccountStore::with_capacity(0))
    }

    fn read_lists(&mut self, name: &'static str, digests: &[ListDigest]) -> Result<Vec<EntryList>, SnapshotError> {
        let lists = self.snapshot.locate_lists(name, digests)?;
        self.sections.lists.extend(lists.into_iter().map(|list| (list.digest.hash, list)));
        Ok(vec![EntryList::default(); digests.len()])
    }
}

struct TargetReader<'a> {
    values: &'a [u8],
    deltas: &'a [Delta<'a>],
    sections: Sections<'a>,
    table_index: u8,
}

impl Read for TargetReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.values.read(buffer)
    }
}

/// Returns the list with `hash`: it follows that list's parts back to its creation or to one of `base_lists`.
fn build_list(
    hash: Hash,
    deltas: &[Delta<'_>],
    base_lists: &HashMap<Hash, StoredList<'_>>,
) -> Result<EntryList, SnapshotError> {
    let (mut next_hash, mut suffixes) = (Some(hash), Vec::new());
    for delta in deltas.iter().rev() {
        let Some(hash) = next_hash else { break };
        if let Some(bytes) = delta.read_part(PartId::List(hash))? {
            let mut entries = &bytes[..];
            next_hash = BorshDeserialize::deserialize(&mut entries)?;
            suffixes.push((bytes.len() - entries.len(), bytes));
        }
    }
    let base_list = next_hash.and_then(|hash| base_lists.get(&hash));
    let mut list = base_list.map(StoredList::load_list).transpose()?.unwrap_or_default();
    suffixes.iter().rev().for_each(|(offset, bytes)| list.append_encoded(bytes[*offset..].as_chunks().0));
    Ok(list)
}

impl SectionReader for TargetReader<'_> {
    fn read_tree<L: StoredLeaf>(&mut self, name: &'static str, digest: TreeDigest) -> Result<Tree<L>, SnapshotError> {
        // A snapshot of an earlier protocol version lacks the last tables.
        let base_table = self.sections.tables.pop_front();
        let mut tree: Tree<L> =
            base_table.map(|it| *it.downcast().expect("the tables have one order")).unwrap_or_default();
        let mut changes = Vec::new();
        collect_items(self.deltas, PartId::Table(self.table_index), &mut changes)?;
        self.table_index += 1;
        tree.apply_changes(changes);
        check_section(name, tree.get_digest() == digest).map(|()| tree)
    }

    fn read_accounts(&mut self, digest: TreeDigest) -> Result<AccountStore, SnapshotError> {
        let store = self.sections.accounts.take().expect("a state has one section of accounts");
        check_section("accounts", store.get_newest().get_digest() == digest).map(|()| store)
    }

    fn read_lists(&mut self, name: &'static str, digests: &[ListDigest]) -> Result<Vec<EntryList>, SnapshotError> {
        let (deltas, base_lists) = (self.deltas, &self.sections.lists);
        let load_list = |digest: &ListDigest| {
            let list = build_list(digest.hash, deltas, base_lists)?;
            check_section(name, list.get_hash() == digest.hash).map(|()| list)
        };
        map_reading_tasks(digests, digests.iter().map(|digest| digest.length as usize).sum(), load_list)
            .into_iter()
            .collect()
    }
}
