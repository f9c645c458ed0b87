//! A server's statement of which other servers can fail together with it.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// The header with the server's [`FailureDomain`], in every answer of a server that has one.
pub const FAILURE_DOMAIN_HEADER: &str = "tilbury-failure-domain";

const MAX_FAILURE_DOMAIN_LENGTH: usize = 64;

/// The name of a set of servers that can fail together, such as a region. Letter case does not matter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct FailureDomain(String);

/// The text is not the name of a failure domain.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("failure_domain is {0:?}, expected 1 to {MAX_FAILURE_DOMAIN_LENGTH} ASCII letters, digits, `-`, `_` or `.`")]
pub struct InvalidFailureDomain(String);

impl TryFrom<String> for FailureDomain {
    type Error = InvalidFailureDomain;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        let has_valid_characters = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
        if has_valid_characters && (1..=MAX_FAILURE_DOMAIN_LENGTH).contains(&name.len()) {
            Ok(Self(name.to_ascii_lowercase()))
        } else {
            Err(InvalidFailureDomain(name))
        }
    }
}

impl FromStr for FailureDomain {
    type Err = InvalidFailureDomain;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        name.to_owned().try_into()
    }
}

impl fmt::Display for FailureDomain {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_ignores_letter_case_and_must_fit_a_header() {
        assert_eq!("EU-West.2".parse::<FailureDomain>().unwrap().to_string(), "eu-west.2");
        for name in ["", "são-paulo", "a\r\nb: c", &"a".repeat(65)] {
            assert_eq!(name.parse::<FailureDomain>(), Err(InvalidFailureDomain(name.into())));
        }
    }
}
