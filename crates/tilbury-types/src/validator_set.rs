//! Validator sets, the quorum rule, and differences between sets.

use alloc::vec::Vec;

use borsh::io::{Error, ErrorKind, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::bls::PublicKeyPoint;
use crate::hash::Hash;
use crate::mutation::{self, Mutation};
use crate::{BlsError, BlsPublicKey, BlsSignature, ChainId, Domain, SeatIndex, Stake, Statement, hash_value};

/// Maximum size of a validator set.
pub const MAX_SEAT_COUNT: u16 = 512;

/// One member of a validator set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize, serde::Deserialize)]
pub struct Seat {
    /// The key that signs this seat's statements.
    pub vote_key: BlsPublicKey,
    /// The seat's voting weight.
    pub stake: Stake,
}

/// Seat `i` signed if bit `i % 8` of byte `i / 8` is set. The length is `ceil(seat_count / 8)` bytes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct SignerBitmap(pub Vec<u8>);

impl SignerBitmap {
    /// Returns the bitmap of `signers` in a set of `seat_count` seats. Every signer must be below `seat_count`.
    pub fn from_signers(seat_count: usize, signers: impl IntoIterator<Item = SeatIndex>) -> Self {
        let mut bytes = alloc::vec![0; seat_count.div_ceil(8)];
        signers.into_iter().for_each(|seat| bytes[usize::from(seat.0 / 8)] |= 1 << (seat.0 % 8));
        Self(bytes)
    }

    /// Returns whether `seat` signed.
    pub fn contains(&self, seat: SeatIndex) -> bool {
        self.0.get(usize::from(seat.0 / 8)).is_some_and(|byte| byte >> (seat.0 % 8) & 1 == 1)
    }

    /// Iterates over the signers in seat order.
    pub fn iter(&self) -> impl Iterator<Item = SeatIndex> + '_ {
        (0..=u16::MAX).take(self.0.len().saturating_mul(8)).map(SeatIndex).filter(|seat| self.contains(*seat))
    }
}

/// An aggregate signature and the seats that it claims as signers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QuorumSignature {
    /// The signers.
    pub signers: SignerBitmap,
    /// The sum of their signatures.
    pub aggregate: BlsSignature,
}

/// A [`QuorumSignature`] is not valid for a validator set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QuorumError {
    /// The bitmap has the wrong length or a bit past the last seat.
    #[error("signer bitmap does not match a set of {seat_count} seats")]
    MalformedBitmap {
        /// Size of the set.
        seat_count: usize,
    },
    /// The signers hold at most two thirds of the stake.
    #[error("signed_stake {signed_stake} is not above two thirds of total_stake {total_stake}")]
    InsufficientStake {
        /// Stake of the signers.
        signed_stake: Stake,
        /// Stake of the set.
        total_stake: Stake,
    },
    /// The aggregate signature is invalid.
    #[error(transparent)]
    Signature(#[from] BlsError),
}

/// A list of seats is not a validator set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ValidatorSetError {
    /// The set is empty or too large.
    #[error("seat count {0} is not from 1 to {MAX_SEAT_COUNT}")]
    SeatCount(usize),
    /// A stake is zero, or the total overflows.
    #[error("stake of seat {0} is zero or overflows the total")]
    InvalidStake(SeatIndex),
    /// Two seats have the same key.
    #[error("vote key {0} occupies two seats")]
    DuplicateKey(BlsPublicKey),
    /// A key is not a curve point, or is the identity.
    #[error("vote key of seat {0} is not a non-identity curve point")]
    InvalidKey(SeatIndex),
    /// A difference is unordered, changes nothing at a seat, or leaves a seat undefined.
    #[error("set difference is not canonical")]
    NonCanonicalDifference,
}

/// The seats in which a set differs from a base set.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SetDifference {
    /// Size of the resulting set.
    pub seat_count: u16,
    /// The seats that differ, in ascending order.
    pub changes: Vec<(SeatIndex, Seat)>,
}

/// A non-empty list of seats with distinct keys and positive stakes. It encodes as its seats.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ValidatorSet {
    seats: Vec<Seat>,
    points: Vec<PublicKeyPoint>,
    total_stake: Stake,
    hash: Hash,
}

impl ValidatorSet {
    /// Builds a set from `seats`. Keys are not subgroup-checked: registration does that.
    ///
    /// # Errors
    /// Returns [`ValidatorSetError`] for an invalid size, stake or key, or a repeated key.
    pub fn new(seats: Vec<Seat>) -> Result<Self, ValidatorSetError> {
        Self::build(seats, None)
    }

    /// Builds a set from `seats`, reusing the decompressed keys of the unchanged seats of `self`.
    ///
    /// # Errors
    /// As [`ValidatorSet::new`].
    pub fn with_seats(&self, seats: Vec<Seat>) -> Result<Self, ValidatorSetError> {
        Self::build(seats, Some(self))
    }

    fn build(seats: Vec<Seat>, base: Option<&Self>) -> Result<Self, ValidatorSetError> {
        if !(1..=usize::from(MAX_SEAT_COUNT)).contains(&seats.len()) {
            return Err(ValidatorSetError::SeatCount(seats.len()));
        }
        let mut sorted_keys: Vec<_> = seats.iter().map(|seat| &seat.vote_key).collect();
        sorted_keys.sort_unstable();
        if let Some(pair) = sorted_keys.windows(2).find(|pair| pair[0] == pair[1]) {
            return Err(ValidatorSetError::DuplicateKey(*pair[0]));
        }
        let mut total_stake = Stake(0);
        let mut points = Vec::with_capacity(seats.len());
        for (index, seat) in (0..).map(SeatIndex).zip(&seats) {
            total_stake = (total_stake.checked_add(seat.stake).filter(|_| seat.stake.0 > 0))
                .ok_or(ValidatorSetError::InvalidStake(index))?;
            let unchanged_base =
                base.filter(|base| base.get_seat(index).is_some_and(|old| old.vote_key == seat.vote_key));
            points.push(match unchanged_base {
                Some(base) => base.points[usize::from(index.0)],
                None => seat.vote_key.decompress().map_err(|_| ValidatorSetError::InvalidKey(index))?,
            });
        }
        Ok(Self { hash: hash_value(Domain::ValidatorSet, &seats), seats, points, total_stake })
    }

    /// Returns the seats in order.
    pub fn get_seats(&self) -> &[Seat] {
        &self.seats
    }

    /// Returns the seat at `index`.
    pub fn get_seat(&self, index: SeatIndex) -> Option<&Seat> {
        self.seats.get(usize::from(index.0))
    }

    /// Returns the decompressed key of the seat at `index`.
    pub fn get_point(&self, index: SeatIndex) -> Option<&PublicKeyPoint> {
        self.points.get(usize::from(index.0))
    }

    /// Returns the seat that `vote_key` occupies.
    pub fn find_seat(&self, vote_key: &BlsPublicKey) -> Option<SeatIndex> {
        self.seats.iter().position(|seat| seat.vote_key == *vote_key).map(|index| SeatIndex(index as u16))
    }

    /// Returns the hash of the keys and stakes in seat order.
    pub fn get_hash(&self) -> Hash {
        self.hash
    }

    /// Returns the sum of all stakes.
    pub fn get_total_stake(&self) -> Stake {
        self.total_stake
    }

    /// Returns the sum of the stakes of `seats`, which must be distinct. An index past the last seat counts as zero.
    pub fn sum_stake(&self, seats: impl IntoIterator<Item = SeatIndex>) -> Stake {
        Stake(seats.into_iter().filter_map(|index| self.get_seat(index)).map(|seat| seat.stake.0).sum())
    }

    /// Returns whether `stake` is strictly more than two thirds of the total.
    pub fn is_quorum(&self, stake: Stake) -> bool {
        is_quorum(stake, self.total_stake)
    }

    /// Checks that `signers` is a well-formed bitmap whose seats hold a quorum, and returns their keys.
    ///
    /// # Errors
    /// Returns [`QuorumError::MalformedBitmap`] or [`QuorumError::InsufficientStake`].
    pub fn check_quorum<'a>(
        &'a self,
        signers: &'a SignerBitmap,
    ) -> Result<impl Iterator<Item = &'a PublicKeyPoint>, QuorumError> {
        let seat_count = self.seats.len();
        if signers.0.len() != seat_count.div_ceil(8) || signers.iter().any(|seat| self.get_seat(seat).is_none()) {
            return Err(QuorumError::MalformedBitmap { seat_count });
        }
        let signed_stake = self.sum_stake(signers.iter());
        if !self.is_quorum(signed_stake) {
            return Err(QuorumError::InsufficientStake { signed_stake, total_stake: self.total_stake });
        }
        Ok(signers.iter().filter_map(|seat| self.get_point(seat)))
    }

    /// Verifies that a quorum of this set signed `statement` on the chain `chain_id`.
    ///
    /// # Errors
    /// Returns [`QuorumError`] if the bitmap, the signers' stake or the signature is invalid.
    pub fn verify_quorum(
        &self,
        chain_id: &ChainId,
        statement: &Statement,
        signature: &QuorumSignature,
    ) -> Result<(), QuorumError> {
        let signer_keys = self.check_quorum(&signature.signers)?;
        Ok(signature.aggregate.verify(&statement.to_message(chain_id), signer_keys)?)
    }

    /// Returns the set that `difference` describes relative to this set.
    ///
    /// # Errors
    /// Returns [`ValidatorSetError`] if `difference` is not canonical or the result is not a valid set.
    pub fn apply_difference(&self, difference: &SetDifference) -> Result<Self, ValidatorSetError> {
        let mut seats: Vec<Seat> = self.seats.iter().take(difference.seat_count.into()).copied().collect();
        for (index, seat) in &difference.changes {
            match seats.get_mut(usize::from(index.0)) {
                Some(replaced_seat) => *replaced_seat = *seat,
                None => seats.push(*seat),
            }
        }
        if SetDifference::compute(&self.seats, &seats) != *difference {
            return Err(ValidatorSetError::NonCanonicalDifference);
        }
        self.with_seats(seats)
    }
}

impl SetDifference {
    /// Returns the canonical difference from `base` to `target`.
    pub fn compute(base: &[Seat], target: &[Seat]) -> Self {
        let changes = (0..=u16::MAX)
            .zip(target)
            .filter(|(index, seat)| base.get(usize::from(*index)) != Some(seat))
            .map(|(index, seat)| (SeatIndex(index), *seat));
        Self { seat_count: target.len() as u16, changes: changes.collect() }
    }
}

/// The quorum rule: returns whether `stake` is strictly more than two thirds of `total_stake`.
pub fn is_quorum(stake: Stake, total_stake: Stake) -> bool {
    let (scaled_stake, threshold) = (u128::from(stake.0) * 3, u128::from(total_stake.0) * 2);
    scaled_stake > threshold || (mutation::is_enabled(Mutation::QuorumAtTwoThirds) && scaled_stake == threshold)
}

impl BorshSerialize for ValidatorSet {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<(), Error> {
        self.seats.serialize(writer)
    }
}

impl BorshDeserialize for ValidatorSet {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self, Error> {
        Self::new(Vec::deserialize_reader(reader)?)
            .map_err(|error| Error::new(ErrorKind::InvalidData, alloc::string::ToString::to_string(&error)))
    }
}

/// Returns the highest limit of the `stakes` under which all seats but any one are a quorum.
///
/// It is the largest stake if no limit is needed, or if there are fewer than four seats, where none suffices.
pub fn compute_weight_cap(stakes: &[Stake]) -> Stake {
    let is_sufficient =
        |cap: u64| stakes.iter().map(|stake| u128::from(stake.0.min(cap))).sum::<u128>() > 3 * u128::from(cap);
    let largest_stake = stakes.iter().copied().max().unwrap_or_default();
    if stakes.len() < 4 || is_sufficient(largest_stake.0) {
        return largest_stake;
    }
    // The capped total is concave in the cap, so the sufficient caps are an interval that starts at 1.
    let (mut sufficient_cap, mut insufficient_cap) = (1, largest_stake.0);
    while insufficient_cap - sufficient_cap > 1 {
        let cap = sufficient_cap.midpoint(insufficient_cap);
        *(if is_sufficient(cap) { &mut sufficient_cap } else { &mut insufficient_cap }) = cap;
    }
    Stake(sufficient_cap)
}
