//! The reason of a rejection or a return.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A code of four capital letters or digits, as in the external code sets of ISO 20022. Free text could name a person.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String", into = "String")]
#[schema(value_type = String, example = "AC04")]
pub struct ReasonCode([u8; 4]);

impl ReasonCode {
    /// "Specific transaction/message amount is greater than allowed maximum."
    pub const AMOUNT_NOT_ALLOWED: Self = Self(*b"AM02");

    /// "Reason has not been specified by agent."
    pub const NOT_SPECIFIED: Self = Self(*b"MS03");

    /// Returns the code with the ASCII characters `bytes`, if they are capital letters or digits.
    pub fn from_bytes(bytes: [u8; 4]) -> Option<Self> {
        bytes.iter().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit()).then_some(Self(bytes))
    }

    /// Returns the ASCII characters.
    pub fn to_bytes(self) -> [u8; 4] {
        self.0
    }
}

impl FromStr for ReasonCode {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = text.trim().to_ascii_uppercase().as_bytes().try_into().ok();
        bytes.and_then(Self::from_bytes).ok_or("a reason must have 4 letters or digits, such as AC04")
    }
}

impl TryFrom<String> for ReasonCode {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl fmt::Display for ReasonCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(str::from_utf8(&self.0).expect("a code is ASCII"))
    }
}

impl From<ReasonCode> for String {
    fn from(code: ReasonCode) -> Self {
        code.to_string()
    }
}
