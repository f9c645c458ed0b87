//! The positions of a multiplexed subscription. Its server and its client apply the same rules to their own tables.

use std::collections::HashMap;

use tilbury_types::{AccountRecord, Address, Lane};

use crate::{ReceiptStream, StreamSelector, StreamStart};

#[derive(Clone, Debug, Default)]
struct AccountEntry {
    /// The next sequence number of each stream, in ascending order of [`ReceiptStream::get_lane`].
    positions: Vec<(Option<Lane>, u64)>,
    /// Whether each lane that `positions` lacks is followed from sequence number 1.
    has_all_lanes: bool,
}

impl AccountEntry {
    fn find_position(&self, lane: Option<Lane>) -> Result<usize, usize> {
        self.positions.binary_search_by_key(&lane, |position| position.0)
    }

    fn get_next_sequence(&self, lane: Option<Lane>) -> Option<u64> {
        let stored_sequence = self.find_position(lane).ok().map(|index| self.positions[index].1);
        stored_sequence.or((self.has_all_lanes && lane.is_some()).then_some(1))
    }

    /// Returns the number of positions that it added.
    fn set_next_sequence(&mut self, lane: Option<Lane>, sequence: u64) -> usize {
        let position = self.find_position(lane);
        match position {
            Ok(index) => self.positions[index].1 = sequence,
            Err(index) => self.positions.insert(index, (lane, sequence)),
        }
        position.is_err().into()
    }
}

/// The followed streams, each with the sequence number of its next receipt.
#[derive(Clone, Debug, Default)]
pub struct StreamTable {
    accounts: HashMap<Address, AccountEntry>,
    position_count: usize,
}

impl StreamTable {
    /// Follows the streams of `start` that it does not follow yet.
    pub fn add_streams(&mut self, start: StreamStart) {
        let entry = self.accounts.entry(start.get_address()).or_default();
        match start {
            StreamStart::AllLanes(_) => entry.has_all_lanes = true,
            StreamStart::Stream { stream, from_sequence } => {
                let sequence = entry.get_next_sequence(stream.get_lane()).unwrap_or(from_sequence.max(1));
                self.position_count += entry.set_next_sequence(stream.get_lane(), sequence);
            }
        }
    }

    /// Stops following the streams of `selector`. Returns those that were added by name, or have had a receipt.
    pub fn remove_streams(&mut self, selector: StreamSelector) -> Vec<ReceiptStream> {
        let (address, selected_lane) = match selector {
            StreamSelector::Stream(stream) => (stream.get_address(), Some(stream.get_lane())),
            StreamSelector::Account(address) => (address, None),
        };
        let Some(AccountEntry { positions, has_all_lanes }) = self.accounts.get_mut(&address) else {
            return Vec::new();
        };
        *has_all_lanes &= selected_lane.is_some();
        let is_removed =
            |lane: Option<Lane>| selected_lane.is_none_or(|it| it == lane) && !(*has_all_lanes && lane.is_some());
        let removed = positions.extract_if(.., |(lane, _)| is_removed(*lane));
        let streams = Vec::from_iter(removed.map(|(lane, _)| ReceiptStream::new(address, lane)));
        self.position_count -= streams.len();
        if positions.is_empty() && !*has_all_lanes {
            self.accounts.remove(&address);
        }
        streams
    }

    /// Returns the sequence number of the next receipt of `stream`, or `None` if it is not followed.
    pub fn get_next_sequence(&self, stream: &ReceiptStream) -> Option<u64> {
        self.accounts.get(&stream.get_address())?.get_next_sequence(stream.get_lane())
    }

    /// Moves `stream` past `sequences` if they start at its next receipt. Returns the earlier [`Self::get_next_sequence`].
    pub fn advance_stream(&mut self, stream: &ReceiptStream, sequences: std::ops::RangeInclusive<u64>) -> Option<u64> {
        let entry = self.accounts.get_mut(&stream.get_address())?;
        let next_sequence = entry.get_next_sequence(stream.get_lane())?;
        if next_sequence == *sequences.start() {
            self.position_count += entry.set_next_sequence(stream.get_lane(), sequences.end().saturating_add(1));
        }
        Some(next_sequence)
    }

    /// Iterates over the followed streams of `address` whose next receipt `record` counts, each with that counter.
    pub fn list_incomplete_streams(
        &self,
        address: Address,
        record: Option<&AccountRecord>,
    ) -> impl Iterator<Item = (ReceiptStream, u64)> {
        let lanes = record.into_iter().flat_map(|record| &record.incoming_sequences).map(|it| (Some(it.0), it.1));
        let counters = lanes.chain(record.map(|record| (None, record.outgoing_sequence)));
        let counters = counters.map(move |(lane, counter)| (ReceiptStream::new(address, lane), counter));
        counters.filter(|(stream, counter)| self.get_next_sequence(stream).is_some_and(|sequence| sequence <= *counter))
    }

    /// Iterates over the accounts that have a followed stream.
    pub fn list_addresses(&self) -> impl ExactSizeIterator<Item = Address> {
        self.accounts.keys().copied()
    }

    /// Iterates over the starts that restore this table, in the order in which they must be added.
    pub fn list_starts(&self) -> impl Iterator<Item = StreamStart> {
        self.list_addresses().flat_map(|address| self.list_account_starts(address))
    }

    /// As [`Self::list_starts`], for the streams of `address`.
    pub fn list_account_starts(&self, address: Address) -> impl Iterator<Item = StreamStart> {
        let to_start = move |&(lane, from_sequence)| StreamStart::Stream {
            stream: ReceiptStream::new(address, lane),
            from_sequence,
        };
        self.accounts.get(&address).into_iter().flat_map(move |entry| {
            entry.positions.iter().map(to_start).chain(entry.has_all_lanes.then_some(StreamStart::AllLanes(address)))
        })
    }

    /// Returns the number of accounts plus that of their stored positions, to which its memory is proportional.
    pub fn get_entry_count(&self) -> usize {
        self.accounts.len() + self.position_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADDRESS: Address = Address([7; 32]);

    fn get_stream(lane: u16) -> ReceiptStream {
        ReceiptStream::Incoming { address: ADDRESS, lane: Lane(lane) }
    }

    fn create_table() -> StreamTable {
        let mut table = StreamTable::default();
        table.add_streams(StreamStart::Stream { stream: get_stream(3), from_sequence: 5 });
        table.add_streams(StreamStart::AllLanes(ADDRESS));
        table
    }

    #[test]
    fn only_the_next_receipt_moves_a_stream() {
        let mut table = create_table();
        for lane in [3, 4] {
            table.add_streams(StreamStart::Stream { stream: get_stream(lane), from_sequence: 2 });
        }
        let results = [4, 6, 5, 5].map(|sequence| table.advance_stream(&get_stream(3), sequence..=sequence));
        assert_eq!(results, [5, 5, 5, 6].map(Some));
        assert_eq!(table.advance_stream(&get_stream(4), 1..=1), Some(1));
        assert_eq!(table.advance_stream(&ReceiptStream::Outgoing { address: ADDRESS }, 1..=1), None);
        let mut restored = StreamTable::default();
        table.list_starts().for_each(|start| restored.add_streams(start));
        assert_eq!([3, 4, 9].map(|lane| restored.get_next_sequence(&get_stream(lane))), [6, 2, 1].map(Some));
    }

    #[test]
    fn removal_of_one_lane_does_not_restart_it_under_all_lanes() {
        let mut table = create_table();
        assert_eq!(table.remove_streams(StreamSelector::Stream(get_stream(3))), []);
        assert_eq!(table.get_next_sequence(&get_stream(3)), Some(5));
        assert_eq!(table.remove_streams(StreamSelector::Account(ADDRESS)), [get_stream(3)]);
        assert_eq!((table.get_next_sequence(&get_stream(3)), table.get_entry_count()), (None, 0));
    }
}
