//! A message as shards that each fit a packet, with parity shards that restore lost ones.
//!
//! A message has one *group* per four data shards, and data shard `i` belongs to group `i % group_count`. A group's
//! parity shard is the XOR of its data shards, so that of a message of one shard is a copy.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::frame::Route;
use crate::limits::MAX_DATAGRAM_MESSAGE_SIZE;

pub(crate) const MAX_SHARD_SIZE: usize = 1168;
/// Bytes that the encoding of a [`Shard`] adds to its content.
pub(crate) const SHARD_OVERHEAD: usize = 12;
const GROUP_LENGTH: usize = 4;
/// Maximum number of incomplete messages from one peer. A further one evicts the oldest.
const MAX_PARTIAL_MESSAGE_COUNT: usize = 16;
/// Number of a peer's latest messages whose further copies are recognized.
const DELIVERED_ID_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct MessageHeader {
    /// The connection whose receiver gets the message.
    pub(crate) route: Route,
    pub(crate) id: u32,
    pub(crate) size: u16,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Shard {
    pub(crate) message: MessageHeader,
    /// The data shards come first, and then the parity shards.
    pub(crate) index: u8,
    pub(crate) content: Bytes,
}

impl Shard {
    /// Returns a shard for the path itself. No message has shards with such an `index`, so earlier releases ignore it.
    pub(crate) fn new_control(index: u8, id: u32, content: Vec<u8>) -> Self {
        Self { message: MessageHeader { route: Route::Consensus, id, size: 0 }, index, content: content.into() }
    }

    /// Returns the size of its encoding.
    pub(crate) fn get_size(&self) -> usize {
        self.content.len() + SHARD_OVERHEAD
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Layout {
    pub(crate) data_count: usize,
    pub(crate) group_count: usize,
    pub(crate) shard_size: usize,
}

impl Layout {
    pub(crate) fn new(message_size: usize) -> Self {
        let data_count = message_size.div_ceil(MAX_SHARD_SIZE).max(1);
        Self {
            data_count,
            group_count: data_count.div_ceil(GROUP_LENGTH),
            shard_size: message_size.div_ceil(data_count),
        }
    }

    /// Returns the indices of the data shards of `group`, and then that of its parity shard.
    fn iterate_group(self, group: usize) -> impl Iterator<Item = usize> {
        (group..self.data_count).step_by(self.group_count).chain([self.data_count + group])
    }

    fn xor_shards<'a>(self, shards: impl Iterator<Item = &'a Bytes>) -> Bytes {
        let mut sum = vec![0; self.shard_size];
        shards.for_each(|shard| sum.iter_mut().zip(shard).for_each(|(sum, byte)| *sum ^= byte));
        sum.into()
    }
}

/// Returns the contents of the shards of `payload`, by index.
pub(crate) fn split_message(payload: &[u8]) -> Vec<Bytes> {
    let layout = Layout::new(payload.len());
    let mut padded = payload.to_vec();
    padded.resize(layout.data_count * layout.shard_size, 0);
    let mut padded = Bytes::from(padded);
    let data: Vec<_> = (0..layout.data_count).map(|_| padded.split_to(layout.shard_size)).collect();
    let compute_parity = |group| layout.xor_shards(layout.iterate_group(group).filter_map(|index| data.get(index)));
    data.iter().cloned().chain((0..layout.group_count).map(compute_parity)).collect()
}

#[derive(Debug)]
struct PartialMessage {
    header: MessageHeader,
    shards: Vec<Option<Bytes>>,
}

impl PartialMessage {
    /// Returns the payload if no group lacks more than one shard.
    fn restore_payload(&self, layout: Layout) -> Option<Bytes> {
        let count_missing = |group| layout.iterate_group(group).filter(|index| self.shards[*index].is_none()).count();
        if (0..layout.group_count).any(|group| count_missing(group) > 1) {
            return None;
        }
        let restore_shard = |index: usize| {
            layout.xor_shards(layout.iterate_group(index % layout.group_count).flat_map(|it| &self.shards[it]))
        };
        let get_shard = |index: usize| self.shards[index].clone().unwrap_or_else(|| restore_shard(index));
        let mut payload = (0..layout.data_count).map(get_shard).collect::<Vec<_>>().concat();
        payload.truncate(self.header.size.into());
        Some(payload.into())
    }
}

/// Joins one peer's shards into messages.
#[derive(Debug)]
pub(crate) struct Reassembler {
    partial_messages: VecDeque<PartialMessage>,
    /// Indexed by the ID modulo the length.
    delivered_ids: Vec<Option<u32>>,
}

impl Reassembler {
    pub(crate) fn new() -> Self {
        Self { partial_messages: VecDeque::new(), delivered_ids: vec![None; DELIVERED_ID_COUNT] }
    }

    /// Records that the message `id` is delivered, and returns whether this is the first time.
    pub(crate) fn mark_delivered(&mut self, id: u32) -> bool {
        self.partial_messages.retain(|partial| partial.header.id != id);
        self.delivered_ids[id as usize % DELIVERED_ID_COUNT].replace(id) != Some(id)
    }

    /// Returns the payload of the message that `shard` completes. It ignores a malformed shard.
    pub(crate) fn insert_shard(&mut self, Shard { message: header, index, content }: Shard) -> Option<Bytes> {
        let layout = Layout::new(header.size.into());
        let shard_count = layout.data_count + layout.group_count;
        if usize::from(header.size) > MAX_DATAGRAM_MESSAGE_SIZE
            || usize::from(index) >= shard_count
            || content.len() != layout.shard_size
            || self.delivered_ids[header.id as usize % DELIVERED_ID_COUNT] == Some(header.id)
        {
            return None;
        }
        if layout.data_count == 1 {
            return self.mark_delivered(header.id).then_some(content);
        }
        if self.partial_messages.iter().all(|partial| partial.header != header) {
            self.partial_messages.truncate(MAX_PARTIAL_MESSAGE_COUNT - 1);
            self.partial_messages.push_front(PartialMessage { header, shards: vec![None; shard_count] });
        }
        let partial = self.partial_messages.iter_mut().find(|partial| partial.header == header)?;
        partial.shards[usize::from(index)] = Some(content);
        partial.restore_payload(layout).filter(|_| self.mark_delivered(header.id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_shards(id: u32, payload: &[u8]) -> Vec<Shard> {
        let message = MessageHeader { route: Route::Bulk, id, size: payload.len() as u16 };
        (0..).zip(split_message(payload)).map(|(index, content)| Shard { message, index, content }).collect()
    }

    #[test]
    fn restores_a_message_once_from_shards_in_reverse_order_without_any_one() {
        for size in [0, 1, MAX_SHARD_SIZE, MAX_SHARD_SIZE + 1, 5 * MAX_SHARD_SIZE - 7, MAX_DATAGRAM_MESSAGE_SIZE] {
            let payload: Vec<u8> = (0..size).map(|index| (index % 251) as u8).collect();
            let shards = build_shards(0, &payload);
            assert!(shards.iter().all(|it| tilbury_types::encode(it).len() == it.content.len() + SHARD_OVERHEAD));
            for lost_index in 0..shards.len() as u8 {
                let mut reassembler = Reassembler::new();
                let arrivals = shards.iter().rev().filter(|shard| shard.index != lost_index);
                let payloads = arrivals.clone().chain(arrivals).filter_map(|it| reassembler.insert_shard(it.clone()));
                assert!(payloads.eq([&payload]), "size {size}, lost_index {lost_index}");
            }
        }
    }

    #[test]
    fn two_lost_shards_of_one_group_leave_a_message_incomplete_within_bounded_memory() {
        let mut reassembler = Reassembler::new();
        for shard in (0..100).flat_map(|id| build_shards(id, &[1; 4000]).into_iter().skip(2)) {
            assert_eq!(reassembler.insert_shard(shard), None);
        }
        assert_eq!(reassembler.partial_messages.len(), MAX_PARTIAL_MESSAGE_COUNT);
    }

    #[test]
    fn ignores_malformed_shards() {
        let (mut reassembler, shard) = (Reassembler::new(), build_shards(0, b"vote").remove(0));
        let malformed = [Shard { index: 2, ..shard.clone() }, Shard { content: "votes".into(), ..shard.clone() }];
        for shard in malformed.into_iter().chain(build_shards(0, &[0; MAX_DATAGRAM_MESSAGE_SIZE + 1])) {
            assert_eq!(reassembler.insert_shard(shard), None);
        }
        assert_eq!(reassembler.insert_shard(shard).unwrap(), "vote");
    }
}
