//! Canonical binary encoding.

use alloc::string::{String, ToString};
use alloc::vec::Vec;

use arrayvec::ArrayVec;
use borsh::io::{Error, ErrorKind, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};

/// The bytes are not the canonical encoding of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed encoding: {0}")]
pub struct DecodeError(pub String);

/// The text is not a hexadecimal string of the expected length.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{type_name} must be {digit_count} hexadecimal digits")]
pub struct HexError {
    /// Name of the parsed type.
    pub type_name: &'static str,
    /// Required number of digits.
    pub digit_count: usize,
}

/// Returns the canonical encoding of `value`.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    encode_into(value, &mut bytes);
    bytes
}

/// Appends the canonical encoding of `value` to `output`.
pub fn encode_into<T: BorshSerialize + ?Sized>(value: &T, output: &mut Vec<u8>) {
    value.serialize(output).expect("writing to a Vec does not fail");
}

/// Decodes a value that occupies all of `bytes`. Allocation is proportional to `bytes.len()`.
///
/// # Errors
/// Returns [`DecodeError`] for truncated input, trailing bytes or an unknown kind tag.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    borsh::from_slice(bytes).map_err(|error| DecodeError(error.to_string()))
}

/// Maximum length of [`ShortBytes`].
pub const MAX_SHORT_BYTES_LENGTH: usize = 64;

/// A byte string exceeds [`MAX_SHORT_BYTES_LENGTH`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("length {0} exceeds the limit of {MAX_SHORT_BYTES_LENGTH} bytes")]
pub struct ShortBytesError(pub usize);

/// A byte string that is stored inline and encoded with a one-byte length.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ShortBytes(ArrayVec<u8, MAX_SHORT_BYTES_LENGTH>);

impl ShortBytes {
    /// Copies `bytes`.
    ///
    /// # Errors
    /// Returns [`ShortBytesError`] if `bytes` is longer than [`MAX_SHORT_BYTES_LENGTH`].
    pub fn new(bytes: &[u8]) -> Result<Self, ShortBytesError> {
        ArrayVec::try_from(bytes).map(Self).map_err(|_| ShortBytesError(bytes.len()))
    }

    /// Returns the content.
    pub fn as_slice(&self) -> &[u8] {
        &self.0
    }
}

impl BorshSerialize for ShortBytes {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<(), Error> {
        writer.write_all(&[self.0.len() as u8])?;
        writer.write_all(&self.0)
    }
}

impl BorshDeserialize for ShortBytes {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self, Error> {
        let length = usize::from(u8::deserialize_reader(reader)?);
        if length > MAX_SHORT_BYTES_LENGTH {
            return Err(Error::new(ErrorKind::InvalidData, ShortBytesError(length).to_string()));
        }
        let mut bytes = ArrayVec::from([0; MAX_SHORT_BYTES_LENGTH]);
        bytes.truncate(length);
        reader.read_exact(&mut bytes)?;
        Ok(Self(bytes))
    }
}
