//! Text fields with one canonical form, so that two spellings of a payment have equal content. No error repeats its input,
//! which can be personal data.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use uuid::Uuid;

/// A text field is malformed, as this message describes.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct FieldError(String);

fn check_field(is_valid: bool, message: impl fmt::Display) -> Result<(), FieldError> {
    if is_valid { Ok(()) } else { Err(FieldError(message.to_string())) }
}

/// Defines a string whose only constructor is `$normalize`.
macro_rules! define_text_field {
    ($(#[$attribute:meta])* $name:ident, $normalize:expr) => {
        $(#[$attribute])*
        #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
        #[serde(try_from = "String")]
        pub struct $name(String);

        impl $name {
            /// Returns the canonical text.
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl FromStr for $name {
            type Err = FieldError;

            fn from_str(text: &str) -> Result<Self, FieldError> {
                $normalize(text.trim()).map(Self)
            }
        }

        impl TryFrom<String> for $name {
            type Error = FieldError;

            fn try_from(text: String) -> Result<Self, FieldError> {
                text.parse()
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(&self.0)
            }
        }
    };
}

fn normalize_text<const MAX_LENGTH: usize>(text: &str) -> Result<String, FieldError> {
    // XML cannot hold the last two, so a payment with one could not become an ISO 20022 message.
    let is_forbidden = |character: char| character.is_control() || matches!(character, '\u{fffe}' | '\u{ffff}');
    let is_valid = (1..=MAX_LENGTH).contains(&text.chars().count()) && !text.contains(is_forbidden);
    check_field(is_valid, format_args!("the text must have 1 to {MAX_LENGTH} characters, and no control character"))?;
    Ok(text.into())
}

fn normalize_bic(text: &str) -> Result<String, FieldError> {
    let bic = text.to_ascii_uppercase();
    let is_valid = matches!(bic.len(), 8 | 11)
        && bic.bytes().all(|byte| byte.is_ascii_alphanumeric())
        && bic.as_bytes()[4..6].iter().all(u8::is_ascii_alphabetic);
    check_field(is_valid, "a BIC must have 8 or 11 letters or digits, with a country as the fifth and sixth")?;
    // ISO 9362: the branch XXX is the institution itself.
    Ok(if &bic[8..] == "XXX" { bic[..8].into() } else { bic })
}

fn normalize_iban(text: &str) -> Result<String, FieldError> {
    let iban = text.replace(char::is_whitespace, "").to_ascii_uppercase();
    let is_well_formed = (5..=34).contains(&iban.len())
        && iban.bytes().all(|byte| byte.is_ascii_alphanumeric())
        && iban.as_bytes()[..2].iter().all(u8::is_ascii_alphabetic)
        && iban.as_bytes()[2..4].iter().all(u8::is_ascii_digit);
    check_field(is_well_formed, "an IBAN must have a country, 2 check digits, and 1 to 30 letters or digits")?;
    // ISO 13616: with its first four characters last, and A to Z as 10 to 35, the number is 1 modulo 97.
    let values = iban[4..].chars().chain(iban[..4].chars()).filter_map(|character| character.to_digit(36));
    let remainder = values.fold(0, |remainder, value| (remainder * if value < 10 { 10 } else { 100 } + value) % 97);
    check_field(remainder == 1, "the IBAN's check digits do not match")?;
    Ok(iban)
}

fn normalize_phone(text: &str) -> Result<String, FieldError> {
    // In "+44 (0)20", the zero is not a part of the number, and in other spellings a digit in parentheses is.
    check_field(!text.contains("(0)"), "a phone number must not contain the national prefix (0)")?;
    let phone = text.replace(|character: char| character.is_whitespace() || "-().".contains(character), "");
    let digits = phone.strip_prefix('+').unwrap_or_default();
    let is_valid = (7..=15).contains(&digits.len()) && digits.bytes().all(|byte| byte.is_ascii_digit());
    check_field(is_valid, "a phone number must have a + and 7 to 15 digits, with its country code")?;
    Ok(phone)
}

fn normalize_country(text: &str) -> Result<String, FieldError> {
    let is_valid = text.len() == 2 && text.bytes().all(|byte| byte.is_ascii_alphabetic());
    check_field(is_valid, "a country must have the 2 letters of ISO 3166")?;
    Ok(text.to_ascii_uppercase())
}

fn normalize_date(text: &str) -> Result<String, FieldError> {
    let date = text.parse::<jiff::civil::Date>().ok().filter(|date| date.year() > 0);
    date.map(|date| date.to_string()).ok_or_else(|| FieldError("a date must have the form 1990-12-31".into()))
}

define_text_field!(
    /// The business identifier code of an institution, such as `ALPHUS33`.
    Bic, normalize_bic
);
define_text_field!(
    /// An international bank account number with matching check digits.
    Iban, normalize_iban
);
define_text_field!(
    /// A phone number in the form of E.164, such as `+4915100000001`.
    Phone, normalize_phone
);
define_text_field!(
    /// A country code of ISO 3166, such as `DE`.
    Country, normalize_country
);
define_text_field!(
    /// A date, such as `1990-12-31`.
    Date, normalize_date
);
define_text_field!(
    /// 1 to 4 characters.
    Text4, normalize_text::<4>
);
define_text_field!(
    /// 1 to 16 characters.
    Text16, normalize_text::<16>
);
define_text_field!(
    /// 1 to 34 characters.
    Text34, normalize_text::<34>
);
define_text_field!(
    /// 1 to 35 characters.
    Text35, normalize_text::<35>
);
define_text_field!(
    /// 1 to 70 characters.
    Text70, normalize_text::<70>
);
define_text_field!(
    /// 1 to 140 characters.
    Text140, normalize_text::<140>
);
define_text_field!(
    /// 1 to 2,048 characters.
    Text2048, normalize_text::<2048>
);

impl Bic {
    /// Returns the BIC of the institution, without any branch.
    #[must_use]
    pub fn to_institution(&self) -> Self {
        Self(self.0[..8].into())
    }
}

/// The unique end-to-end transaction reference of a payment: any UUID, which its sender chooses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String", into = "String")]
#[schema(value_type = String)]
pub struct Uetr(pub Uuid);

impl FromStr for Uetr {
    type Err = FieldError;

    fn from_str(text: &str) -> Result<Self, FieldError> {
        Uuid::try_parse(text.trim()).map(Self).map_err(|_| FieldError("a UETR must be a UUID".into()))
    }
}

impl TryFrom<String> for Uetr {
    type Error = FieldError;

    fn try_from(text: String) -> Result<Self, FieldError> {
        text.parse()
    }
}

impl fmt::Display for Uetr {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl From<Uetr> for String {
    fn from(uetr: Uetr) -> Self {
        uetr.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spellings_of_one_value_are_equal() {
        assert_eq!(" alphus33xxx".parse::<Bic>().unwrap().as_str(), "ALPHUS33");
        assert_eq!("ALPHUS33NYC".parse::<Bic>().unwrap().as_str(), "ALPHUS33NYC");
        assert_eq!("gb82 west 1234 5698 7654 32".parse::<Iban>().unwrap().as_str(), "GB82WEST12345698765432");
        assert_eq!("+1 (202) 555-0143".parse::<Phone>().unwrap().as_str(), "+12025550143");
        assert_eq!("EB6305C9-1F7F-49DE-AED0-16487C27B42D".parse::<Uetr>(), "eb6305c91f7f49deaed016487c27b42d".parse());
    }

    #[test]
    fn malformed_values_are_refused() {
        for text in ["ALPHUS3", "ALPH1S33", "ALPHUSé", "ALPHUS33XX"] {
            assert!(text.parse::<Bic>().is_err(), "{text}");
        }
        for text in ["GB83WEST12345698765432", "GB82WEST12345698765423", "Gé82", "8282WEST"] {
            assert!(text.parse::<Iban>().is_err(), "{text}");
        }
        for text in ["0151 00000001", "+44 (0)20 7946 0000", "+49151x0000001", "+123456"] {
            assert!(text.parse::<Phone>().is_err(), "{text}");
        }
        for text in [" ", "a\nb", "abcde", "\u{ffff}"] {
            assert!(text.parse::<Text4>().is_err(), "{text}");
        }
        assert!("äöüß".parse::<Text4>().is_ok());
    }
}
