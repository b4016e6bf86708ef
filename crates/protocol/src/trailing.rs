//! Borsh for a last field that takes no bytes while it has its default value.
//!
//! An earlier release, which lacks the field, reads and writes the default. It rejects any other
//! value, so it cannot overlook one.

use std::io::{Error, ErrorKind, Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};

/// For `#[borsh(serialize_with)]`.
pub fn serialize<T: BorshSerialize + Default + PartialEq>(
    value: &T,
    writer: &mut impl Write,
) -> Result<()> {
    if *value == T::default() { Ok(()) } else { value.serialize(writer) }
}

/// For `#[borsh(deserialize_with)]`. It takes all the bytes that are left.
pub fn deserialize<T: BorshDeserialize + Default + PartialEq>(reader: &mut impl Read) -> Result<T> {
    let mut rest = Vec::new();
    if reader.read_to_end(&mut rest)? == 0 {
        return Ok(T::default());
    }
    let value: T = borsh::from_slice(&rest)?;
    if value == T::default() { Err(Error::from(ErrorKind::InvalidData)) } else { Ok(value) }
}
