//! The Serde form of a value as its hexadecimal Borsh encoding.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::de::Error;
use serde::{Deserializer, Serializer};
use tilbury_types::{decode, encode};

pub fn serialize<S: Serializer>(value: &impl BorshSerialize, serializer: S) -> Result<S::Ok, S::Error> {
    hex::serialize(encode(value), serializer)
}

pub fn deserialize<'a, D: Deserializer<'a>, T: BorshDeserialize>(deserializer: D) -> Result<T, D::Error> {
    decode(&hex::deserialize::<_, Vec<u8>>(deserializer)?).map_err(D::Error::custom)
}
