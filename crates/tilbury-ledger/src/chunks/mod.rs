//! A snapshot as a set of chunks that verify singly. `docs/specification/sync.md` specifies the format.
//!
//! The chunks form a tree. The final header authenticates the *head*, and each verified chunk yields the [`ChunkSpec`]s of
//! its children. A spec accepts exactly one byte string, so every holder of a snapshot has the same chunks, and an invalid
//! chunk is always the fault of its sender.
//!
//! A chunk is a sequence of length-prefixed *parts*. The head's first part holds the state's values. Each tree and each
//! entry list has one *top part*. Those are packed into few chunks, the first of them into the head.

mod layout;
mod list_page;
mod loader;
mod subtree;
#[cfg(test)]
mod tests;
mod writer;

use borsh::BorshSerialize;
use sha2::{Digest, Sha256};
use tilbury_types::{Genesis, Hash, Header, encode};

use self::layout::Layout;
use self::list_page::ListPage;
pub use self::loader::ReadChunk;
pub(crate) use self::loader::{ChunkLoader, StoredList};
use self::subtree::Subtree;
pub(crate) use self::writer::ChunkWriter;
use crate::SnapshotError;
use crate::state::snapshot_sections::check_section;

/// Maximum size of the head's values: the summaries, three validator sets and the digests of the key table.
const MAX_VALUES_SIZE: usize = 3 << 20;
/// Size of a part's length prefix.
const LENGTH_SIZE: usize = size_of::<u32>();

/// Identifies one chunk of a snapshot, and holds the authenticated hashes that it must match.
#[derive(Clone, Debug)]
pub struct ChunkSpec {
    id: Hash,
    content: Content,
}

#[derive(Clone, Debug)]
enum Content {
    Head(Box<Header>),
    Parts(Vec<Part>),
}

#[derive(Clone, Debug)]
enum Part {
    Subtree(Subtree),
    ListPage(ListPage),
}

impl Part {
    fn compute_id(&self) -> Hash {
        match self {
            Self::Subtree(subtree) => subtree.compute_id(),
            Self::ListPage(page) => page.compute_id(),
        }
    }

    fn get_max_size(&self) -> usize {
        LENGTH_SIZE
            + match self {
                Self::Subtree(subtree) => subtree.get_max_size(),
                Self::ListPage(page) => page.get_size(),
            }
    }

    /// Returns the parts that `bytes` authenticate. Each is a chunk of its own.
    fn verify_bytes(&self, bytes: &[u8]) -> Result<Vec<Self>, SnapshotError> {
        Ok(match self {
            Self::Subtree(subtree) => subtree.verify_bytes(bytes)?.into_iter().map(Self::Subtree).collect(),
            Self::ListPage(page) => page.verify_bytes(bytes)?.into_iter().map(Self::ListPage).collect(),
        })
    }
}

impl ChunkSpec {
    /// Returns the spec of the first chunk of the snapshot for the final header `trusted`.
    pub fn for_head(trusted: &Header) -> Self {
        Self { id: trusted.compute_hash(), content: Content::Head(Box::new(trusted.clone())) }
    }

    fn from_parts(parts: Vec<Part>) -> Self {
        Self { id: compute_chunk_id(&parts), content: Content::Parts(parts) }
    }

    /// Returns the key by which stores and peers find the chunk. Chunks with equal IDs are equal, at any height.
    pub fn get_id(&self) -> Hash {
        self.id
    }

    /// Returns an upper bound of the chunk's size in bytes.
    pub fn get_max_size(&self) -> usize {
        match &self.content {
            Content::Head(_) => MAX_VALUES_SIZE + layout::MAX_INLINE_SIZE,
            Content::Parts(parts) => parts.iter().map(Part::get_max_size).sum(),
        }
    }

    /// Returns the ID and the size of the descendants that can be requested before this chunk is verified, in the order of
    /// their verification. The pages of a list form a chain, which would otherwise take one round trip per page.
    pub fn list_known_descendants(&self) -> Vec<(Hash, usize)> {
        let Content::Parts(parts) = &self.content else { return Vec::new() };
        let pages = parts.iter().filter_map(|part| if let Part::ListPage(page) = part { Some(page) } else { None });
        pages.flat_map(ListPage::iterate_earlier_pages).collect()
    }

    /// Verifies the untrusted `bytes`, and returns the specs of the chunk's children.
    ///
    /// # Errors
    /// Returns [`SnapshotError`] unless `bytes` are exactly this chunk.
    pub fn verify_chunk(&self, genesis: &Genesis, bytes: &[u8]) -> Result<Vec<Self>, SnapshotError> {
        let encodings = split_parts(bytes)?;
        match &self.content {
            Content::Parts(parts) => verify_parts(parts, &encodings),
            Content::Head(trusted) => {
                let layout = Layout::from_values(genesis, trusted, encodings[0])?;
                let children = verify_parts(&layout.inline_parts, &encodings[1..])?;
                Ok(layout.groups.into_iter().map(Self::from_parts).chain(children).collect())
            }
        }
    }
}

fn verify_parts(parts: &[Part], encodings: &[&[u8]]) -> Result<Vec<ChunkSpec>, SnapshotError> {
    check_section("part count", parts.len() == encodings.len())?;
    let mut children = Vec::new();
    for (part, bytes) in parts.iter().zip(encodings) {
        children.extend(part.verify_bytes(bytes)?.into_iter().map(|child| ChunkSpec::from_parts(vec![child])));
    }
    Ok(children)
}

fn compute_chunk_id(parts: &[Part]) -> Hash {
    match parts {
        [part] => part.compute_id(),
        _ => hash_id("group", &Vec::from_iter(parts.iter().map(Part::compute_id))),
    }
}

pub(crate) fn hash_id(kind: &str, fields: &impl BorshSerialize) -> Hash {
    Hash(Sha256::digest(encode(&(kind, fields))).into())
}

fn join_parts<'a>(encodings: impl IntoIterator<Item = &'a [u8]>) -> Vec<u8> {
    let mut bytes = Vec::new();
    encodings.into_iter().for_each(|encoding| tilbury_types::encode_into(&encoding, &mut bytes));
    bytes
}

/// Returns the encodings of the parts of a chunk, of which there is at least one.
fn split_parts(mut bytes: &[u8]) -> Result<Vec<&[u8]>, SnapshotError> {
    let mut encodings = Vec::new();
    while encodings.is_empty() || !bytes.is_empty() {
        let split = bytes.split_first_chunk::<LENGTH_SIZE>();
        let split = split.and_then(|(length, rest)| rest.split_at_checked(u32::from_le_bytes(*length) as usize));
        let (encoding, rest) = split.ok_or_else(|| SnapshotError::Read("a chunk ends inside a part".into()))?;
        encodings.push(encoding);
        bytes = rest;
    }
    Ok(encodings)
}
