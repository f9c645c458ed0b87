//! One request to one peer, and the fragments of its response.

use std::collections::BTreeMap;

use tilbury_types::NetworkKey;

use crate::protocol::{FRAGMENT_SIZE, Request};

#[derive(Debug)]
pub(super) struct Attempt {
    pub(super) query_id: u64,
    pub(super) peer: NetworkKey,
    pub(super) sent_us: u64,
    /// The number of bytes that its peer had sent before.
    pub(super) initial_size: u64,
    /// Whether its peer has timed out since. A late response is still accepted.
    pub(super) is_overdue: bool,
    pub(super) is_chunk: bool,
    max_fragment_count: u16,
    fragment_count: Option<u16>,
    fragments: BTreeMap<u16, Vec<u8>>,
}

impl Attempt {
    pub(super) fn new(query_id: u64, peer: NetworkKey, sent_us: u64, initial_size: u64, request: &Request) -> Self {
        let fragments = BTreeMap::new();
        Self {
            query_id,
            peer,
            sent_us,
            initial_size,
            is_overdue: false,
            is_chunk: matches!(request, Request::Chunk { .. }),
            max_fragment_count: request.get_max_fragment_count(),
            fragment_count: None,
            fragments,
        }
    }

    /// Returns whether the fragment is new and well-formed. Only such a fragment counts as progress.
    pub(super) fn add_fragment(&mut self, index: u16, count: u16, bytes: Vec<u8>) -> bool {
        let is_valid = index < count
            && count <= self.max_fragment_count
            && *self.fragment_count.get_or_insert(count) == count
            && (bytes.len() == FRAGMENT_SIZE || (index + 1 == count && bytes.len() < FRAGMENT_SIZE));
        is_valid && self.fragments.insert(index, bytes).is_none()
    }

    pub(super) fn is_complete(&self) -> bool {
        self.fragment_count == Some(self.fragments.len() as u16)
    }

    pub(super) fn is_half_received(&self) -> bool {
        self.fragment_count.is_some_and(|count| 2 * self.fragments.len() >= count.into())
    }

    pub(super) fn get_size(&self) -> u64 {
        self.fragments.values().map(|bytes| bytes.len() as u64).sum()
    }

    pub(super) fn into_fragments(self) -> Vec<Vec<u8>> {
        self.fragments.into_values().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_new_full_fragments_within_the_limit() {
        let request = Request::for_chunk(Default::default(), tilbury_types::Hash::ZERO, 2 * FRAGMENT_SIZE);
        let mut attempt = Attempt::new(0, NetworkKey::ZERO, 0, 0, &request);
        let full = FRAGMENT_SIZE;
        let cases = [(0, 3, full), (2, 2, 1), (0, 2, 1), (1, 2, full + 1), (1, 2, 1), (1, 2, 1), (0, 1, 1)];
        let results = cases.map(|(index, count, size)| attempt.add_fragment(index, count, vec![0; size]));
        assert_eq!((results, attempt.is_complete()), ([false, false, false, false, true, false, false], false));
        assert!(attempt.add_fragment(0, 2, vec![0; full]) && attempt.is_complete());
        assert_eq!(attempt.into_fragments().iter().map(Vec::len).collect::<Vec<_>>(), [full, 1]);
    }
}
