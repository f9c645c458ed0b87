//! Compound transactions: instructions of one or more owners, with many legs, under one set of signatures.

use alloc::string::ToString;
use alloc::vec;
use alloc::vec::Vec;

use borsh::io::{self, ErrorKind, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::authorization::check_key;
use crate::{
    Address, Amount, AssetId, CompoundError, IdempotencyKey, KeyId, Leg, MAX_COMPOUND_SIZE, MAX_LEG_COUNT,
    MAX_PARTY_COUNT, TransactionError, TransactionId,
};

const ATOMIC_FLAG: u8 = 1;
pub(crate) const OFFLINE_FLAG: u8 = 2;
const PREVIOUS_FLAG: u8 = 4;
const MAX_FEES_FLAG: u8 = 8;
const UNLESS_KEY_FLAG: u8 = 16;

/// The legs of one owner that share an idempotency key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Instruction {
    /// The account that the legs act for, or `None` for the transaction's sender.
    pub owner: Option<Address>,
    /// The key. Without one, only the transaction's ID prevents a second execution.
    pub key: Option<IdempotencyKey>,
    /// At least one leg, in execution order.
    pub legs: Vec<Leg>,
}

impl Instruction {
    /// Returns the account that the legs act for, in a transaction of `sender`.
    pub fn get_owner(&self, sender: &Address) -> Address {
        self.owner.unwrap_or(*sender)
    }
}

/// The action of a compound transaction, whose sender pays all fees. It needs protocol version 4.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Compound {
    /// Whether all legs take effect or none.
    pub is_atomic: bool,
    /// Whether the transaction can be valid for up to [`crate::MAX_OFFLINE_VALIDITY_MS`].
    pub is_offline: bool,
    /// An offline transaction with the same `valid_until_ms`. This one is skipped until that has run without a refusal.
    pub previous: Option<TransactionId>,
    /// A key of the sender that revokes this offline transaction: it is skipped while the key table has that key.
    pub unless_key: Option<KeyId>,
    /// The highest total fee in each listed asset, in ascending order of asset. An offline transaction lists all its assets.
    pub max_fees: Vec<(AssetId, Amount)>,
    /// At least one instruction, in execution order.
    pub instructions: Vec<Instruction>,
}

impl Compound {
    /// Returns the action that consists of one instruction of the sender.
    pub fn new(key: Option<IdempotencyKey>, legs: Vec<Leg>) -> Self {
        Self { instructions: vec![Instruction { owner: None, key, legs }], ..Self::default() }
    }

    /// Returns the number of legs of all instructions.
    pub fn count_legs(&self) -> usize {
        self.instructions.iter().map(|instruction| instruction.legs.len()).sum()
    }

    /// Returns the sum of [`Leg::get_weight`] over all legs.
    pub fn sum_weights(&self) -> usize {
        self.iterate_legs().map(|(_, leg)| leg.get_weight()).sum()
    }

    /// Iterates over all legs in execution order, each with its instruction.
    pub fn iterate_legs(&self) -> impl Iterator<Item = (&Instruction, &Leg)> {
        self.instructions.iter().flat_map(|instruction| instruction.legs.iter().map(move |leg| (instruction, leg)))
    }

    /// Returns `sender` and then each other owner once, in order of appearance.
    pub fn list_parties(&self, sender: &Address) -> Vec<Address> {
        let mut parties = vec![*sender];
        for owner in self.instructions.iter().filter_map(|instruction| instruction.owner) {
            // One party above the limit shows that the transaction is malformed, and bounds the search.
            if parties.len() <= MAX_PARTY_COUNT && !parties.contains(&owner) {
                parties.push(owner);
            }
        }
        parties
    }

    /// Returns the highest total fee in `asset`, or `None` if it has no limit.
    pub fn get_max_fee(&self, asset: AssetId) -> Option<Amount> {
        let index = self.max_fees.binary_search_by_key(&asset, |(asset, _)| *asset).ok()?;
        Some(self.max_fees[index].1)
    }

    pub(crate) fn check_structure(&self, sender: &Address) -> Result<(), TransactionError> {
        let check_condition = |is_valid: bool, error: CompoundError| is_valid.then_some(()).ok_or(error);
        let leg_count = self.count_legs();
        check_condition((1..=MAX_LEG_COUNT).contains(&leg_count), CompoundError::LegCount(leg_count))?;
        let weight = self.sum_weights();
        check_condition(weight <= MAX_LEG_COUNT, CompoundError::LegWeight(weight))?;
        check_condition(self.instructions.iter().all(|it| !it.legs.is_empty()), CompoundError::EmptyInstruction)?;
        check_condition(self.list_parties(sender).len() <= MAX_PARTY_COUNT, CompoundError::TooManyParties)?;
        check_condition(self.is_offline || self.previous.is_none(), CompoundError::PreviousWithoutOffline)?;
        check_condition(self.is_offline || self.unless_key.is_none(), CompoundError::UnlessKeyWithoutOffline)?;
        check_condition(self.max_fees.len() <= leg_count, CompoundError::TooManyMaxFees(self.max_fees.len()))?;
        let is_ascending = self.max_fees.is_sorted_by(|first, second| first.0 < second.0);
        check_condition(is_ascending, CompoundError::UnorderedMaxFees)?;
        for (instruction, leg) in self.iterate_legs() {
            leg.check_structure()?;
            check_condition(leg_count == 1 || leg.is_combinable(), CompoundError::UncombinableLeg)?;
            let can_cancel = instruction.key.is_some() && instruction.legs.len() == 1;
            check_condition(can_cancel || !matches!(leg, Leg::Cancel { .. }), CompoundError::InvalidCancellation)?;
            let asset = leg.get_fee_asset();
            check_condition(
                !self.is_offline || self.get_max_fee(asset).is_some(),
                CompoundError::MissingMaxFee(asset),
            )?;
        }
        let size = borsh::object_length(self).expect("the size of a value in memory fits in usize");
        Ok(check_condition(size <= MAX_COMPOUND_SIZE, CompoundError::TooLarge(size))?)
    }

    pub(crate) fn check_keys(&self) -> Result<(), TransactionError> {
        self.instructions.iter().filter_map(|it| it.owner).try_for_each(|owner| check_key("owner", &owner.0))?;
        self.iterate_legs().try_for_each(|(_, leg)| leg.check_keys())
    }

    fn compute_flags(&self) -> u8 {
        u8::from(self.is_atomic) * ATOMIC_FLAG
            + u8::from(self.is_offline) * OFFLINE_FLAG
            + u8::from(self.previous.is_some()) * PREVIOUS_FLAG
            + u8::from(!self.max_fees.is_empty()) * MAX_FEES_FLAG
            + u8::from(self.unless_key.is_some()) * UNLESS_KEY_FLAG
    }
}

/// Writes `items` after a `u16` count. The count saturates only for a list that `check_structure` refuses.
fn write_list<T: BorshSerialize>(items: &[T], writer: &mut impl Write) -> io::Result<()> {
    u16::try_from(items.len()).unwrap_or(u16::MAX).serialize(writer)?;
    items.iter().try_for_each(|item| item.serialize(writer))
}

fn read_list<T, R: Read>(reader: &mut R, mut read_item: impl FnMut(&mut R) -> io::Result<T>) -> io::Result<Vec<T>> {
    let count = u16::deserialize_reader(reader)?;
    // The count is untrusted, so only the usual list of one item is allocated exactly.
    let mut items = Vec::with_capacity(count.min(1).into());
    (0..count).try_for_each(|_| read_item(reader).map(|item| items.push(item))).map(|()| items)
}

impl BorshSerialize for Instruction {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.owner, self.key).serialize(writer)?;
        write_list(&self.legs, writer)
    }
}

impl BorshSerialize for Compound {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.compute_flags().serialize(writer)?;
        self.previous.map_or(Ok(()), |previous| previous.serialize(writer))?;
        if !self.max_fees.is_empty() {
            write_list(&self.max_fees, writer)?;
        }
        self.unless_key.map_or(Ok(()), |key_id| key_id.serialize(writer))?;
        write_list(&self.instructions, writer)
    }
}

impl BorshDeserialize for Compound {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let flags = u8::deserialize_reader(reader)?;
        let has_flag = |flag| flags & flag != 0;
        let previous = has_flag(PREVIOUS_FLAG).then(|| TransactionId::deserialize_reader(reader)).transpose()?;
        let max_fees =
            if has_flag(MAX_FEES_FLAG) { read_list(reader, BorshDeserialize::deserialize_reader)? } else { Vec::new() };
        let unless_key = has_flag(UNLESS_KEY_FLAG).then(|| KeyId::deserialize_reader(reader)).transpose()?;
        // A decoded leg can be 60 times as large as its encoding, so the limit applies before the allocation.
        let mut leg_count = 0;
        let mut read_leg = |reader: &mut R| {
            leg_count += 1;
            if leg_count > MAX_LEG_COUNT {
                return Err(io::Error::new(ErrorKind::InvalidData, CompoundError::LegCount(leg_count).to_string()));
            }
            Leg::deserialize_reader(reader)
        };
        let instructions = read_list(reader, |reader| {
            let (owner, key) = BorshDeserialize::deserialize_reader(reader)?;
            Ok(Instruction { owner, key, legs: read_list(reader, &mut read_leg)? })
        })?;
        let (is_atomic, is_offline) = (has_flag(ATOMIC_FLAG), has_flag(OFFLINE_FLAG));
        let compound = Self { is_atomic, is_offline, previous, unless_key, max_fees, instructions };
        if compound.compute_flags() != flags {
            return Err(io::Error::new(ErrorKind::InvalidData, "flags have an unknown bit or announce empty max_fees"));
        }
        Ok(compound)
    }
}
