//! Integers of a genesis document that can exceed what JSON parsers represent exactly (RFC 7493, section 2.2).

use core::fmt;
use core::str::FromStr;

use serde::de::{Deserializer, Error, Unexpected, Visitor};

/// Reads an integer that is written as a number or as a string of digits.
pub(crate) fn deserialize_integer<'de, D: Deserializer<'de>, T: FromStr>(deserializer: D) -> Result<T, D::Error> {
    struct IntegerVisitor<T>(core::marker::PhantomData<T>);

    impl<T: FromStr> Visitor<'_> for IntegerVisitor<T> {
        type Value = T;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("an unsigned 64-bit integer, as a number or a string")
        }

        fn visit_str<E: Error>(self, text: &str) -> Result<T, E> {
            text.parse().map_err(|_| E::invalid_value(Unexpected::Str(text), &self))
        }

        fn visit_i64<E: Error>(self, value: i64) -> Result<T, E> {
            self.visit_str(&alloc::format!("{value}"))
        }

        fn visit_u64<E: Error>(self, value: u64) -> Result<T, E> {
            self.visit_str(&alloc::format!("{value}"))
        }
    }

    deserializer.deserialize_any(IntegerVisitor(core::marker::PhantomData))
}
