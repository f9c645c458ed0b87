//! Account addresses and their checksummed text form.

use alloc::string::{String, ToString};
use alloc::vec::Vec;
use core::fmt;
use core::str::FromStr;

use arrayvec::ArrayString;
use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};
use borsh::{BorshDeserialize, BorshSerialize};

const ADDRESS_PREFIX: Hrp = Hrp::parse_unchecked("til");
/// The prefix, the separator, 52 characters of payload and 6 of checksum.
const ADDRESS_TEXT_LENGTH: usize = 62;

/// An account's Ed25519 public key. Its text form is Bech32m with the prefix `til`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Address(pub [u8; 32]);

/// The text is not an address.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    /// The text is not Bech32m, or its checksum does not match.
    #[error("address is not valid Bech32m: {0}")]
    Encoding(String),
    /// The prefix is not `til`.
    #[error("address prefix is {0:?}, expected \"til\"")]
    Prefix(String),
    /// The payload is not exactly 32 bytes with zero padding.
    #[error("address payload is not the encoding of 32 bytes")]
    Payload,
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // The encoder writes one character at a time, and a JSON serializer would escape each write separately.
        let mut text = ArrayString::<ADDRESS_TEXT_LENGTH>::new();
        bech32::encode_lower_to_fmt::<Bech32m, _>(&mut text, ADDRESS_PREFIX, &self.0).map_err(|_| fmt::Error)?;
        formatter.write_str(&text)
    }
}

impl FromStr for Address {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        let parsed =
            CheckedHrpstring::new::<Bech32m>(text).map_err(|error| AddressError::Encoding(error.to_string()))?;
        if parsed.hrp() != ADDRESS_PREFIX {
            return Err(AddressError::Prefix(parsed.hrp().to_string()));
        }
        // `byte_iter` discards the padding, which must be at most four zero bits.
        parsed.validate_segwit_padding().map_err(|_| AddressError::Payload)?;
        Vec::from_iter(parsed.byte_iter()).try_into().map(Self).map_err(|_| AddressError::Payload)
    }
}

implement_text_form!(Address);
