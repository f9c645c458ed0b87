//! A shorter encoding of a batch, for the links between nodes. The receiver restores the canonical bytes, so no digest,
//! block or file depends on it.
//!
//! The encoding is the [`address_table`], the canonical transaction count, the chain prefix, and then each transaction
//! after a number. If that is not zero, it is the size of the canonical transaction, which follows. Otherwise the
//! transaction consists of payments with one signature, and its fields follow in their canonical order:
//!
//! | field | compact form |
//! |---|---|
//! | an address | the number 0 for the first unused address of the table, or n to repeat the nth |
//! | an integer or a tag | the zigzag number of its difference from a likely value |
//! | a constant | nothing |
//! | anything else | unchanged |
//!
//! A number is one bit if it is zero, and otherwise that bit and a varint.
//!
//! [`convert_payments`] describes the fields once for both directions. Each conversion is lossless by itself, so a
//! mistake in that description can only make an encoding longer.

mod address_table;
mod buffers;

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use tilbury_ledger::{FinalizedState, ShortPath};
use tilbury_types::{Address, Batch, MAX_BATCH_SIZE};

pub(crate) use self::address_table::OldAccounts;
use self::address_table::{read_address_table, write_address_table};
use self::buffers::Buffers;

/// Maximum ratio of the canonical size to the compact one. A peer's queue and its share of the decoder's time are
/// limited by the size of its messages. Real batches have a ratio of about 1.8, and a payroll has up to 5.5.
const MAX_EXPANSION_FACTOR: usize = 6;

/// The tags of `Action` and `Leg`, and of `Reference`.
const TRANSFER_TAG: u8 = 0;
const COMPOUND_TAG: u8 = 3;
const PAY_INVOICE_TAG: u8 = 3;
const NO_REFERENCE_TAG: u8 = 0;
const REFUND_TAG: u8 = 3;
/// The start of a compound without options: no flags, one instruction, and no other owner.
const PLAIN_COMPOUND_HEADER: [u8; 4] = [0, 1, 0, 0];
/// The tag of `Authorization::Ed25519`.
const SINGLE_SIGNATURE_TAG: u8 = 0;

/// The asset after the staking asset.
const FIRST_PAYMENT_ASSET: u64 = 1;

type ChainPrefix = [u8; 4];
type AddressBytes = [u8; 32];

/// The reason why a compact batch has no canonical bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ExpansionError {
    Malformed,
    /// This node has no account for one of its short paths.
    UnknownAccount,
}

/// Returns the compact encoding of `batch`, or `None` if that would exceed [`MAX_EXPANSION_FACTOR`].
/// `abbreviate_addresses` returns one result for each address.
pub(crate) fn compact_batch(
    batch: &Batch,
    abbreviate_addresses: impl FnOnce(&[Address]) -> Vec<Option<ShortPath>>,
) -> Option<Vec<u8>> {
    encode_batch(batch, abbreviate_addresses).filter(|it| batch.as_bytes().len() <= MAX_EXPANSION_FACTOR * it.len())
}

fn encode_batch(
    batch: &Batch,
    abbreviate_addresses: impl FnOnce(&[Address]) -> Vec<Option<ShortPath>>,
) -> Option<Vec<u8>> {
    let entries = batch.get_entries();
    let mut encoder = Encoder {
        buffers: Buffers::new(batch.as_bytes(), batch.as_bytes().len()),
        address_numbers: HashMap::with_capacity(2 * entries.len()),
        addresses: Vec::new(),
    };
    // The first transaction starts with the chain prefix, as all do.
    encoder.buffers.copy_bytes(size_of::<u32>())?;
    let chain_prefix = encoder.buffers.copy_array()?;
    let mut time_ms = 0;
    for entry in entries {
        let checkpoint = encoder.buffers.create_checkpoint();
        let address_count = encoder.addresses.len();
        encoder.buffers.input = entry.as_bytes();
        encoder.buffers.write_number(0);
        match convert_payments(&mut encoder, &chain_prefix, time_ms) {
            Some(valid_until_ms) if encoder.buffers.input.is_empty() => time_ms = valid_until_ms,
            _ => {
                // The decoder does not see the addresses of the discarded bytes.
                for address in encoder.addresses.drain(address_count..) {
                    encoder.address_numbers.remove(address);
                }
                encoder.buffers.restore_checkpoint(checkpoint);
                encoder.buffers.write_number(entry.as_bytes().len() as u64);
                encoder.buffers.output.extend_from_slice(entry.as_bytes());
            }
        }
    }
    let addresses = Vec::from_iter(encoder.addresses.iter().map(|bytes| Address(**bytes)));
    let mut buffers = Buffers::new(&[], batch.as_bytes().len());
    write_address_table(&mut buffers, &addresses, &abbreviate_addresses(&addresses));
    let mut compact = buffers.output;
    compact.extend_from_slice(&encoder.buffers.output);
    Some(compact)
}

/// Returns the bytes that the untrusted `compact` encodes, with the accounts of `state`. They still have to be decoded, and
/// a short path can have resolved to the wrong address.
pub(crate) fn expand_batch(compact: &[u8], state: Option<&FinalizedState>) -> Result<Vec<u8>, ExpansionError> {
    let max_size = MAX_BATCH_SIZE.min(MAX_EXPANSION_FACTOR * compact.len());
    let mut buffers = Buffers::new(compact, 0);
    let addresses = read_address_table(&mut buffers, state)?;
    buffers.output.reserve(max_size.min(2 * compact.len()));
    expand_transactions(Decoder { buffers, addresses, used_address_count: 0, max_size })
        .ok_or(ExpansionError::Malformed)
}

fn expand_transactions(mut decoder: Decoder) -> Option<Vec<u8>> {
    decoder.buffers.copy_bytes(size_of::<u32>())?;
    let chain_prefix = *decoder.buffers.take_array()?;
    let mut time_ms = 0;
    while !decoder.buffers.input.is_empty() {
        match decoder.buffers.take_number()? {
            0 => time_ms = convert_payments(&mut decoder, &chain_prefix, time_ms)?,
            size => decoder.buffers.copy_bytes(size.try_into().ok()?)?,
        }
    }
    let mut bytes = decoder.buffers.output;
    // The pool keeps this allocation for as long as the batch.
    bytes.shrink_to_fit();
    (bytes.len() <= decoder.max_size).then_some(bytes)
}

/// Converts one transaction, and returns its `valid_until_ms`. It returns `None` for any transaction other than a
/// transfer, or a compound of transfers and invoice payments without options, with one signature.
fn convert_payments<'a>(
    converter: &mut impl Converter<'a>,
    chain_prefix: &ChainPrefix,
    previous_time_ms: u64,
) -> Option<u64> {
    converter.convert_constant(chain_prefix)?;
    converter.convert_address()?;
    let _salt: [u8; 8] = converter.copy_array()?;
    let valid_until_ms = converter.convert_integer::<8>(previous_time_ms)?;
    let valid_until_s = valid_until_ms / 1000;
    match converter.convert_tag(COMPOUND_TAG)? {
        TRANSFER_TAG => convert_transfer(converter)?,
        COMPOUND_TAG => {
            converter.convert_constant(&PLAIN_COMPOUND_HEADER)?;
            let has_key = converter.convert_tag(true.into())? != 0;
            if has_key {
                let _key_id: [u8; 16] = converter.copy_array()?;
                let _deadline_s = converter.convert_integer::<4>(valid_until_s)?;
            }
            let leg_count = converter.convert_integer::<2>(1)?;
            for _ in 0..leg_count {
                let tag @ (TRANSFER_TAG | PAY_INVOICE_TAG) = converter.convert_tag(TRANSFER_TAG)? else { return None };
                convert_transfer(converter)?;
                if tag == PAY_INVOICE_TAG {
                    let _expiry_s = converter.convert_integer::<4>(valid_until_s)?;
                }
            }
        }
        _ => return None,
    }
    converter.convert_constant(&[SINGLE_SIGNATURE_TAG])?;
    let _signature: [u8; 64] = converter.copy_array()?;
    Some(valid_until_ms)
}

fn convert_transfer<'a>(converter: &mut impl Converter<'a>) -> Option<()> {
    converter.convert_address()?;
    let _lane = converter.convert_integer::<2>(0)?;
    let _asset = converter.convert_integer::<2>(FIRST_PAYMENT_ASSET)?;
    let _amount = converter.convert_integer::<8>(0)?;
    let reference_size = match converter.convert_tag(NO_REFERENCE_TAG)? {
        NO_REFERENCE_TAG => 0,
        REFUND_TAG => 32,
        _ => u8::from_le_bytes(converter.copy_array()?),
    };
    converter.get_buffers().copy_bytes(reference_size.into())
}

/// Moves one field from the input to the output, in the other form. Each method returns `None` if the input does not fit.
trait Converter<'a> {
    fn get_buffers(&mut self) -> &mut Buffers<'a>;
    fn convert_constant<const SIZE: usize>(&mut self, constant: &[u8; SIZE]) -> Option<()>;
    fn convert_address(&mut self) -> Option<()>;
    /// Returns the value of an integer whose canonical form has `SIZE` bytes, and which is probably close to `base`.
    fn convert_integer<const SIZE: usize>(&mut self, base: u64) -> Option<u64>;

    fn convert_tag(&mut self, likely_tag: u8) -> Option<u8> {
        self.convert_integer::<1>(likely_tag.into()).map(|value| value as u8)
    }

    fn copy_array<const SIZE: usize>(&mut self) -> Option<[u8; SIZE]> {
        self.get_buffers().copy_array()
    }
}

struct Encoder<'a> {
    buffers: Buffers<'a>,
    /// The address table.
    addresses: Vec<&'a AddressBytes>,
    /// One more than the index of each of `addresses`.
    address_numbers: HashMap<&'a AddressBytes, u64>,
}

impl<'a> Converter<'a> for Encoder<'a> {
    fn get_buffers(&mut self) -> &mut Buffers<'a> {
        &mut self.buffers
    }

    fn convert_constant<const SIZE: usize>(&mut self, constant: &[u8; SIZE]) -> Option<()> {
        (self.buffers.take_array()? == constant).then_some(())
    }

    fn convert_address(&mut self) -> Option<()> {
        let address = self.buffers.take_array()?;
        match self.address_numbers.entry(address) {
            Entry::Occupied(entry) => self.buffers.write_number(*entry.get()),
            Entry::Vacant(entry) => {
                self.addresses.push(address);
                entry.insert(self.addresses.len() as u64);
                self.buffers.write_number(0);
            }
        }
        Some(())
    }

    fn convert_integer<const SIZE: usize>(&mut self, base: u64) -> Option<u64> {
        let mut bytes = [0; 8];
        bytes[..SIZE].copy_from_slice(self.buffers.take_array::<SIZE>()?);
        let value = u64::from_le_bytes(bytes);
        let difference = value.wrapping_sub(base).cast_signed();
        self.buffers.write_number(((difference << 1) ^ (difference >> 63)).cast_unsigned());
        Some(value)
    }
}

struct Decoder<'a> {
    buffers: Buffers<'a>,
    /// The address table, and the number of its addresses that the input has used.
    addresses: Vec<Address>,
    used_address_count: usize,
    max_size: usize,
}

impl<'a> Converter<'a> for Decoder<'a> {
    fn get_buffers(&mut self) -> &mut Buffers<'a> {
        &mut self.buffers
    }

    fn convert_constant<const SIZE: usize>(&mut self, constant: &[u8; SIZE]) -> Option<()> {
        self.buffers.output.extend_from_slice(constant);
        Some(())
    }

    fn convert_address(&mut self) -> Option<()> {
        let address = match self.buffers.take_number()? {
            0 => {
                self.used_address_count += 1;
                self.addresses.get(self.used_address_count - 1)?
            }
            number => self.addresses.get(usize::try_from(number - 1).ok()?)?,
        };
        self.buffers.output.extend_from_slice(&address.0);
        // Every transaction and every leg has an address, so this bounds the output of all loops.
        (self.buffers.output.len() <= self.max_size).then_some(())
    }

    fn convert_integer<const SIZE: usize>(&mut self, base: u64) -> Option<u64> {
        let zigzag = self.buffers.take_number()?;
        let value = base.wrapping_add((zigzag >> 1) ^ (zigzag & 1).wrapping_neg());
        self.buffers.output.extend_from_slice(&value.to_le_bytes()[..SIZE]);
        Some(value)
    }
}

#[cfg(test)]
mod tests;
