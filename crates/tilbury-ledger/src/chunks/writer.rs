//! Turns the sections of a state into chunks.

use std::borrow::Borrow;
use std::io::{self, Write};

use tilbury_types::{Hash, Header};

use super::layout::Layout;
use super::list_page::ListPage;
use super::subtree::Subtree;
use super::{ChunkSpec, Part, compute_chunk_id, join_parts};
use crate::state::entry_set::EntryList;
use crate::state::snapshot_sections::{ListDigest, SectionWriter, StoredLeaf};
use crate::state::tree::TreeDigest;

/// The section name of the writer's parts, which it does not verify.
const UNUSED_NAME: &str = "";

pub(crate) struct ChunkWriter<F> {
    write_chunk: F,
    values: Vec<u8>,
    layout: Layout,
    /// The joined encodings of the layout's inline parts.
    inline_bytes: Vec<u8>,
    /// The same for its last group.
    group_bytes: Vec<u8>,
}

impl<F: FnMut(Hash, &[u8]) -> io::Result<()>> ChunkWriter<F> {
    pub(crate) fn new(write_chunk: F) -> Self {
        let (values, layout, inline_bytes, group_bytes) = Default::default();
        Self { write_chunk, values, layout, inline_bytes, group_bytes }
    }

    fn push_top_part(&mut self, part: Part, encoding: &[u8]) -> io::Result<()> {
        if self.layout.push_part(part)
            && let [.., complete_group, _] = &self.layout.groups[..]
        {
            (self.write_chunk)(compute_chunk_id(complete_group), &std::mem::take(&mut self.group_bytes))?;
        }
        let bytes = if self.layout.groups.is_empty() { &mut self.inline_bytes } else { &mut self.group_bytes };
        bytes.extend(join_parts([encoding]));
        Ok(())
    }

    /// Writes the last group and the head of the snapshot for `header`.
    pub(crate) fn finish_chunks(mut self, header: &Header) -> io::Result<()> {
        if let Some(group) = self.layout.groups.last() {
            (self.write_chunk)(compute_chunk_id(group), &self.group_bytes)?;
        }
        let head = [join_parts([&self.values[..]]), self.inline_bytes].concat();
        (self.write_chunk)(ChunkSpec::for_head(header).get_id(), &head)
    }
}

impl<F> Write for ChunkWriter<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.values.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl<F: FnMut(Hash, &[u8]) -> io::Result<()>> SectionWriter for ChunkWriter<F> {
    fn write_leaves<L: StoredLeaf>(
        &mut self,
        digest: TreeDigest,
        leaves: impl Iterator<Item = impl Borrow<L>>,
        list_siblings: impl Fn(&L) -> Vec<Hash>,
    ) -> io::Result<()> {
        let Some(subtree) = Subtree::for_tree::<L>(UNUSED_NAME, digest) else { return Ok(()) };
        let write_part = &mut |id, encoding: &[u8]| (self.write_chunk)(id, &join_parts([encoding]));
        let encoding = subtree.encode_tree(leaves, &list_siblings, write_part)?;
        self.push_top_part(Part::Subtree(subtree), &encoding)
    }

    fn write_list(&mut self, list: &EntryList) -> io::Result<()> {
        let page = ListPage::for_list(UNUSED_NAME, ListDigest { length: list.get_length(), hash: list.get_hash() });
        let encoding = page.encode_list(list, |id, encoding| (self.write_chunk)(id, &join_parts([encoding])))?;
        self.push_top_part(Part::ListPage(page), &encoding)
    }
}
