//! Builds a state from stored chunks, on the worker threads.
//!
//! Building a tree or a list hashes it, and the result is compared with the authenticated digest. So no chunk is verified by
//! itself, and nothing is hashed twice.

use std::collections::VecDeque;
use std::io::{self, Cursor, Read};
use std::ops::Range;

use parking_lot::Mutex;
use tilbury_types::{Genesis, Hash, Header};

use super::layout::Layout;
use super::list_page::ListPage;
use super::subtree::{DecodedPart, Subtree, compute_leaf_path, get_slot_index};
use super::{ChunkSpec, compute_chunk_id, split_parts};
use crate::SnapshotError;
use crate::account::Account;
use crate::parallel::map_reading_tasks;
use crate::state::accounts::{AccountStore, ShardLoader, UnorderedLeaves};
use crate::state::entry_set::EntryList;
use crate::state::snapshot_sections::{ListDigest, SectionReader, StoredLeaf, check_section, read_list};
use crate::state::tree::{Located, Tree, TreeDigest};

/// Number of path bits that select a shard of the accounts.
const SHARD_DEPTH: usize = 8;

/// Returns a stored chunk by its ID. It is called on several threads.
pub type ReadChunk<'a> = &'a (dyn Fn(&Hash) -> io::Result<Vec<u8>> + Sync);

pub(crate) struct ChunkLoader<'a> {
    read_chunk: ReadChunk<'a>,
    values: Cursor<Vec<u8>>,
    /// The encodings of the remaining sections' top parts.
    top_parts: VecDeque<Vec<u8>>,
}

/// Passes the leaves of `subtrees` to `push_part` in ascending order of path, one chunk at a time.
fn read_parts<L: StoredLeaf>(
    read_chunk: ReadChunk<'_>,
    subtrees: &[Subtree],
    push_part: &mut impl FnMut(Vec<L>) -> Result<(), SnapshotError>,
) -> Result<(), SnapshotError> {
    for subtree in subtrees {
        let part = subtree.decode_part(split_parts(&read_chunk(&subtree.compute_id())?)?[0])?;
        push_part(part.leaves)?;
        read_parts(read_chunk, &part.children, push_part)?;
    }
    Ok(())
}

fn collect_leaves<L: StoredLeaf>(read_chunk: ReadChunk<'_>, subtrees: &[Subtree]) -> Result<Vec<L>, SnapshotError> {
    let mut leaves = Vec::new();
    let mut push_part = |part| {
        leaves.extend::<Vec<L>>(part);
        Ok(())
    };
    read_parts(read_chunk, subtrees, &mut push_part).map(|()| leaves)
}

/// Returns the indexes of those `items` whose first `depth` path bits are `prefix`. Their paths ascend.
fn find_prefix<T>(items: &[T], depth: usize, prefix: usize, get_path: impl Fn(&T) -> Hash) -> Range<usize> {
    let start = items.partition_point(|item| get_slot_index(&get_path(item), depth) < prefix);
    start..start + items[start..].partition_point(|item| get_slot_index(&get_path(item), depth) == prefix)
}

impl<'a> ChunkLoader<'a> {
    /// Reads the head and the top parts of the snapshot for `trusted`.
    pub(crate) fn open(genesis: &Genesis, trusted: &Header, read_chunk: ReadChunk<'a>) -> Result<Self, SnapshotError> {
        let head = read_chunk(&ChunkSpec::for_head(trusted).get_id())?;
        let encodings = split_parts(&head)?;
        let mut top_parts = VecDeque::from_iter(encodings[1..].iter().map(|encoding| encoding.to_vec()));
        for group in Layout::from_values(genesis, trusted, encodings[0])?.groups {
            top_parts.extend(split_parts(&read_chunk(&compute_chunk_id(&group))?)?.into_iter().map(<[u8]>::to_vec));
        }
        Ok(Self { read_chunk, values: Cursor::new(encodings[0].to_vec()), top_parts })
    }

    /// Builds the next section, which has the accounts with `digest`, and does not check it. `add_changes` appends the
    /// newer accounts of a shard to a list.
    pub(crate) fn build_accounts(
        &mut self,
        digest: TreeDigest,
        add_changes: impl Fn(usize, &mut Vec<Account>) -> io::Result<()> + Sync,
    ) -> Result<AccountStore, SnapshotError> {
        let (tree, read_chunk) = (Subtree::for_tree::<Account>("accounts", digest), self.read_chunk);
        let DecodedPart { leaves: top_accounts, children } = self.decode_top_part::<Account>(tree)?;
        // In a small tree, a slot spans several shards. The first of them decodes it, and each removes its own accounts.
        let range_depth = tree.map_or(0, |tree| tree.index_depth.min(SHARD_DEPTH));
        let ranges = Vec::from_iter((0..1 << range_depth).map(|_| Mutex::new(None)));
        AccountStore::from_shards(digest.leaf_count as usize, |shard_index| {
            let find_shard = |accounts: &[Account]| find_prefix(accounts, SHARD_DEPTH, shard_index, compute_leaf_path);
            let mut changes = top_accounts[find_shard(&top_accounts)].to_vec();
            add_changes(shard_index, &mut changes)?;
            let mut loader = ShardLoader::with_changes(digest.leaf_count as usize >> SHARD_DEPTH, changes);

            let range_index = shard_index >> (SHARD_DEPTH - range_depth);
            let slots = &children[find_prefix(&children, range_depth, range_index, |slot| slot.path)];
            if range_depth == SHARD_DEPTH {
                read_parts(read_chunk, slots, &mut |accounts| Ok(loader.push_sorted_part(accounts)?))?;
            } else {
                let mut range = ranges[range_index].lock();
                let range_accounts = match &mut *range {
                    Some(accounts) => accounts,
                    None => range.insert(collect_leaves(read_chunk, slots)?),
                };
                let accounts = range_accounts.drain(find_shard(range_accounts)).collect();
                range_accounts.shrink_to_fit();
                drop(range);
                loader.push_sorted_part(accounts)?;
            }
            Ok(loader.finish_shard(shard_index)?)
        })
    }

    /// Returns the next section, which has the lists with `digests`, without reading their earlier pages.
    pub(crate) fn locate_lists(
        &mut self,
        name: &'static str,
        digests: &[ListDigest],
    ) -> Result<Vec<StoredList<'a>>, SnapshotError> {
        let read_chunk = self.read_chunk;
        let locate_list = |&digest| Ok(StoredList { read_chunk, name, digest, last_encoding: self.take_top_part()? });
        digests.iter().map(locate_list).collect()
    }

    fn take_top_part(&mut self) -> Result<Vec<u8>, SnapshotError> {
        self.top_parts.pop_front().ok_or(SnapshotError::Mismatch("part count"))
    }

    fn decode_top_part<L: StoredLeaf>(&mut self, tree: Option<Subtree>) -> Result<DecodedPart<L>, SnapshotError> {
        match tree {
            Some(tree) => tree.decode_part(&self.take_top_part()?),
            None => Ok(DecodedPart { leaves: Vec::new(), children: Vec::new() }),
        }
    }
}

impl Read for ChunkLoader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.values.read(buffer)
    }
}

impl SectionReader for ChunkLoader<'_> {
    fn read_tree<L: StoredLeaf>(&mut self, name: &'static str, digest: TreeDigest) -> Result<Tree<L>, SnapshotError> {
        let DecodedPart { leaves, children } = self.decode_top_part(Subtree::for_tree::<L>(name, digest))?;
        let (read_chunk, mut tree) = (self.read_chunk, Tree::default());
        let mut located = Vec::with_capacity(digest.leaf_count as usize);
        let locate_child = |child: &Subtree| {
            collect_leaves(read_chunk, &[*child]).map(|leaves| Vec::from_iter(leaves.into_iter().map(Located::new)))
        };
        for result in map_reading_tasks(&children, digest.leaf_count as usize, locate_child) {
            located.extend(result?);
        }
        for leaves in [located, leaves.into_iter().map(Located::new).collect()] {
            check_section(name, leaves.is_sorted_by(|first, second| first.compare_paths(second).is_lt()))?;
            tree.update_sorted(&leaves);
        }
        check_section(name, tree.get_digest() == digest).map(|()| tree)
    }

    fn read_accounts(&mut self, digest: TreeDigest) -> Result<AccountStore, SnapshotError> {
        let store = self.build_accounts(digest, |_, _| Ok(()))?;
        check_section("accounts", store.get_newest().get_digest() == digest).map(|()| store)
    }

    fn read_lists(&mut self, name: &'static str, digests: &[ListDigest]) -> Result<Vec<EntryList>, SnapshotError> {
        let entry_count = digests.iter().map(|digest| digest.length as usize).sum();
        map_reading_tasks(self.locate_lists(name, digests)?, entry_count, |list| list.load_list()).into_iter().collect()
    }
}

/// An entry list of a snapshot.
pub(crate) struct StoredList<'a> {
    read_chunk: ReadChunk<'a>,
    name: &'static str,
    pub(crate) digest: ListDigest,
    last_encoding: Vec<u8>,
}

impl StoredList<'_> {
    /// Reads the pages, and checks the list against its digest.
    pub(crate) fn load_list(&self) -> Result<EntryList, SnapshotError> {
        let read_page = |(id, _)| Ok(split_parts(&(self.read_chunk)(&id)?).map_err(io::Error::other)?[0].to_vec());
        let last_page = ListPage::for_list(self.name, self.digest);
        let encodings = last_page.iterate_earlier_pages().rev().map(read_page).chain([Ok(self.last_encoding.clone())]);
        read_list(self.name, self.digest, &mut EntryStream { encodings, entries: Cursor::default() })
    }
}

impl From<UnorderedLeaves> for SnapshotError {
    fn from(_: UnorderedLeaves) -> Self {
        Self::Mismatch("accounts")
    }
}

/// The entries of consecutive pages.
struct EntryStream<I> {
    encodings: I,
    entries: Cursor<Vec<u8>>,
}

impl<I: Iterator<Item = io::Result<Vec<u8>>>> Read for EntryStream<I> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.entries.position() == self.entries.get_ref().len() as u64
            && let Some(encoding) = self.encodings.next()
        {
            self.entries = Cursor::new(ListPage::strip_midstate(&encoding?).to_vec());
        }
        self.entries.read(buffer)
    }
}
