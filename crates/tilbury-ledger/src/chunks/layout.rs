//! Packs the top parts into chunks. The packing depends only on authenticated lengths, so writer and reader agree on it.

use std::io::{self, Read};

use tilbury_types::{Genesis, Header};

use super::Part;
use super::list_page::ListPage;
use super::subtree::{ESTIMATED_LEAF_SIZE, Subtree};
use crate::SnapshotError;
use crate::account::Account;
use crate::state::accounts::AccountStore;
use crate::state::entry_set::EntryList;
use crate::state::snapshot_reader::read_state;
use crate::state::snapshot_sections::{ListDigest, MAX_LEAF_SIZE, SectionReader, StoredLeaf};
use crate::state::tree::{Tree, TreeDigest};

/// Maximum estimated size of the top parts in the head. A small state thus has one chunk.
const INLINE_SIZE: usize = 32 << 10;
/// Upper bound of their actual size.
pub(super) const MAX_INLINE_SIZE: usize = 2 * INLINE_SIZE / ESTIMATED_LEAF_SIZE * MAX_LEAF_SIZE;
/// Maximum estimated size of any other chunk of several top parts.
const GROUP_SIZE: usize = 512 << 10;

/// The top parts of a snapshot, in the order of its sections.
#[derive(Debug, Default)]
pub(super) struct Layout {
    pub(super) inline_parts: Vec<Part>,
    pub(super) groups: Vec<Vec<Part>>,
    /// The estimated size of the last group, or else of `inline_parts`.
    last_size: usize,
}

impl Layout {
    /// Verifies the head's `values` against `trusted`, and returns the layout of the sections that they name.
    pub(super) fn from_values(genesis: &Genesis, trusted: &Header, values: &[u8]) -> Result<Self, SnapshotError> {
        let mut reader = LayoutReader { values, layout: Self::default() };
        read_state(genesis, &mut reader, trusted)?;
        Ok(reader.layout)
    }

    /// Appends `part`, and returns whether it starts a group.
    pub(super) fn push_part(&mut self, part: Part) -> bool {
        let size = match &part {
            Part::Subtree(subtree) => subtree.estimate_size(),
            Part::ListPage(page) => page.get_size(),
        };
        let starts_group = self.last_size + size > if self.groups.is_empty() { INLINE_SIZE } else { GROUP_SIZE };
        if starts_group {
            self.groups.push(Vec::new());
            self.last_size = 0;
        }
        self.last_size += size;
        self.groups.last_mut().unwrap_or(&mut self.inline_parts).push(part);
        starts_group
    }
}

/// Records the top part of each section, and returns the section as empty.
struct LayoutReader<'a> {
    values: &'a [u8],
    layout: Layout,
}

impl Read for LayoutReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.values.read(buffer)
    }
}

impl SectionReader for LayoutReader<'_> {
    fn read_tree<L: StoredLeaf>(&mut self, name: &'static str, digest: TreeDigest) -> Result<Tree<L>, SnapshotError> {
        if let Some(subtree) = Subtree::for_tree::<L>(name, digest) {
            self.layout.push_part(Part::Subtree(subtree));
        }
        Ok(Tree::default())
    }

    fn read_accounts(&mut self, digest: TreeDigest) -> Result<AccountStore, SnapshotError> {
        self.read_tree::<Account>("accounts", digest).map(|_| AccountStore::with_capacity(0))
    }

    fn read_lists(&mut self, name: &'static str, digests: &[ListDigest]) -> Result<Vec<EntryList>, SnapshotError> {
        for digest in digests {
            self.layout.push_part(Part::ListPage(ListPage::for_list(name, *digest)));
        }
        Ok(vec![EntryList::default(); digests.len()])
    }
}
