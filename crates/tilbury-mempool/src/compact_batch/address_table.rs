//! The distinct addresses of a compact batch. They precede its transactions, so that all are looked up together.
//!
//! The encoding is their count as a varint, then one bit for each that says whether it is abbreviated, and then each
//! address as its [`ShortPath`] or its 32 bytes.

use tilbury_ledger::{AccountCutoff, FinalizedState, ShortPath};
use tilbury_types::{Address, Height};

use super::ExpansionError;
use super::buffers::Buffers;

/// Number of blocks that an account must have existed for before it is abbreviated. A peer that lacks it is so far behind
/// that it has no use for new batches.
const MIN_ACCOUNT_AGE_BLOCKS: u64 = 200;

/// Tracks which accounts are old enough to be abbreviated.
#[derive(Debug, Default)]
pub(crate) struct OldAccounts {
    old_cutoff: Option<AccountCutoff>,
    /// It replaces `old_cutoff` once its height is far enough behind.
    next_cutoff: Option<(Height, AccountCutoff)>,
}

impl OldAccounts {
    /// Must be called with the finalized states of one ledger in order. A snapshot needs a new instance.
    pub(crate) fn record_state(&mut self, state: &FinalizedState) {
        let height = state.get_header().height;
        if self.next_cutoff.as_ref().is_some_and(|(start, _)| height.0 <= start.0 + MIN_ACCOUNT_AGE_BLOCKS) {
            return;
        }
        let previous = self.next_cutoff.replace((height, state.get_account_cutoff()));
        self.old_cutoff = match previous {
            Some((_, cutoff)) => Some(cutoff),
            // Every node has the accounts of the genesis block.
            None => (height == Height(0)).then(|| state.get_account_cutoff()),
        };
    }

    /// Returns the short path of each of `addresses` that has one. `state` is the latest recorded one.
    pub(crate) fn abbreviate_addresses(&self, state: &FinalizedState, addresses: &[Address]) -> Vec<Option<ShortPath>> {
        match &self.old_cutoff {
            Some(cutoff) => state.abbreviate_addresses(addresses, cutoff),
            None => vec![None; addresses.len()],
        }
    }
}

pub(super) fn write_address_table(buffers: &mut Buffers, addresses: &[Address], short_paths: &[Option<ShortPath>]) {
    buffers.write_varint(addresses.len() as u64);
    let pack_bits = |group: &[Option<_>]| group.iter().rfold(0, |bits, path| bits << 1 | u8::from(path.is_some()));
    buffers.output.extend(short_paths.chunks(8).map(pack_bits));
    for (address, short_path) in addresses.iter().zip(short_paths) {
        buffers.output.extend_from_slice(short_path.as_ref().map_or(&address.0[..], |path| &path.0));
    }
}

/// Reads the table at the start of the input, and resolves its short paths in `state`.
pub(super) fn read_address_table(
    buffers: &mut Buffers,
    state: Option<&FinalizedState>,
) -> Result<Vec<Address>, ExpansionError> {
    let ParsedTable { mut addresses, short_paths, abbreviated_indices } =
        parse_table(buffers).ok_or(ExpansionError::Malformed)?;
    if !short_paths.is_empty() {
        let resolved = state.ok_or(ExpansionError::UnknownAccount)?.resolve_short_paths(&short_paths);
        for (index, address) in abbreviated_indices.into_iter().zip(resolved) {
            addresses[index] = address.ok_or(ExpansionError::UnknownAccount)?;
        }
    }
    Ok(addresses)
}

struct ParsedTable {
    /// The abbreviated ones are zero.
    addresses: Vec<Address>,
    short_paths: Vec<ShortPath>,
    /// The index in `addresses` of each of `short_paths`.
    abbreviated_indices: Vec<usize>,
}

fn parse_table(buffers: &mut Buffers) -> Option<ParsedTable> {
    let max_count = buffers.input.len() / size_of::<ShortPath>();
    let count = usize::try_from(buffers.take_varint()?).ok().filter(|count| *count <= max_count)?;
    let bits = buffers.input.split_off(..count.div_ceil(8))?;
    let mut table = ParsedTable {
        addresses: vec![Address([0; 32]); count],
        short_paths: Vec::with_capacity(count),
        abbreviated_indices: Vec::with_capacity(count),
    };
    for index in 0..count {
        if bits[index / 8] >> (index % 8) & 1 == 1 {
            table.short_paths.push(ShortPath(*buffers.take_array()?));
            table.abbreviated_indices.push(index);
        } else {
            table.addresses[index] = Address(*buffers.take_array()?);
        }
    }
    Some(table)
}
