//! Carries a value of the mint's protocol inside JSON, as the hex of its bytes.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_protocol::{decode, encode};
use serde::{Deserializer, Serializer, de::Error};

pub fn serialize<S: Serializer>(value: &impl BorshSerialize, to: S) -> Result<S::Ok, S::Error> {
    hex::serialize(encode(value), to)
}

pub fn deserialize<'de, T: BorshDeserialize, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    let bytes: Vec<u8> = hex::deserialize(from)?;
    decode(&bytes).map_err(D::Error::custom)
}
