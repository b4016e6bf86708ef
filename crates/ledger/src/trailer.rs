//! The end of a checkpoint, which holds all state that the first checkpoints did not have.
//!
//! A guardian that replays its blocks makes each checkpoint again, and must get the bytes that it
//! signed before, perhaps with an earlier release. So a section is left out while it has its default
//! value, and the trailer while it has no section. `docs/formats.md` numbers the sections.

use std::{collections::BTreeMap, io};

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_protocol::encode;

/// Encoded sections. It reads to the end of its input, so nothing may follow it in an encoding.
#[derive(Debug, Default)]
pub struct Trailer(BTreeMap<u8, Vec<u8>>);

/// What a section holds.
#[derive(Clone, Copy, Debug)]
pub enum Section {
    /// The end of the list of restore notices.
    RestoreNotices = 0,
    /// The reserve cursor on the reserve's journal.
    ReserveCursor = 1,
    /// The keysets that are only announced, and those that are retired.
    Keysets = 2,
    /// The amendments, and the operators' ballots.
    Amendments = 3,
    /// The guardians' steps in rotations of keys.
    Rotations = 5,
    /// The first block that has a key in the ledger, and the newest keys.
    BlockKeys = 6,
    /// The key shares on their way to newcomers.
    Replacements = 8,
    /// The programs that operators have staged.
    Programs = 9,
}

const VERSION: u8 = 1;

impl Trailer {
    /// Adds a section, unless `value` is the default.
    pub fn put<T: BorshSerialize + Default + PartialEq>(&mut self, section: Section, value: &T) {
        if *value != T::default() {
            self.0.insert(section as u8, encode(value));
        }
    }

    /// Takes a section out, or gives the default if there is none.
    pub fn take<T: BorshDeserialize + Default + PartialEq>(
        &mut self,
        section: Section,
    ) -> io::Result<T> {
        let Some(bytes) = self.0.remove(&(section as u8)) else { return Ok(T::default()) };
        let value = borsh::from_slice(&bytes)?;
        require(value != T::default(), "an empty section")?;
        Ok(value)
    }

    /// Fails if a section has not been taken. State that this release does not know must not be dropped.
    pub fn finish(self) -> io::Result<()> {
        require(self.0.is_empty(), "a section of a later release")
    }
}

impl BorshSerialize for Trailer {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.0.is_empty() { Ok(()) } else { (VERSION, &self.0).serialize(writer) }
    }
}

impl BorshDeserialize for Trailer {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut version = [0];
        if reader.read(&mut version)? == 0 {
            return Ok(Self::default());
        }
        require(version == [VERSION], "a later version")?;
        // For a `Vec<u8>`, Borsh would set aside up to 1 MiB on the word of its length.
        let sections = Vec::<(u8, Vec<[u8; 1]>)>::deserialize_reader(reader)?;
        require(!sections.is_empty(), "no section")?;
        require(sections.is_sorted_by(|a, b| a.0 < b.0), "sections out of order")?;
        Ok(Self(
            sections.into_iter().map(|(number, bytes)| (number, bytes.into_flattened())).collect(),
        ))
    }
}

fn require(holds: bool, fault: &str) -> io::Result<()> {
    let error = || io::Error::new(io::ErrorKind::InvalidData, format!("the trailer has {fault}"));
    holds.then_some(()).ok_or_else(error)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(value: u8) -> Vec<u8> {
        let mut trailer = Trailer::default();
        trailer.put(Section::RestoreNotices, &value);
        encode(&trailer)
    }

    fn read(bytes: &[u8]) -> Option<u8> {
        let mut trailer: Trailer = borsh::from_slice(bytes).ok()?;
        let value = trailer.take(Section::RestoreNotices).ok()?;
        trailer.finish().ok().map(|()| value)
    }

    #[test]
    fn an_empty_trailer_has_no_bytes() {
        assert_eq!((write(0), read(&[])), (vec![], Some(0)));
    }

    #[test]
    fn a_value_has_one_encoding() {
        let bytes = [1, 1, 0, 0, 0, 0, 1, 0, 0, 0, 7];
        assert_eq!((write(7), read(&bytes)), (bytes.to_vec(), Some(7)));
        type Sections<'a> = &'a [(u8, &'a [u8])];
        let others: [(u8, Sections); 6] = [
            (2, &[(0, &[7])]),
            (1, &[]),
            (1, &[(0, &[0])]),
            (1, &[(0, &[7, 7])]),
            (1, &[(0, &[7]), (0, &[7])]),
            (1, &[(0, &[7]), (200, &[7])]),
        ];
        for other in others {
            assert_eq!(read(&encode(&other)), None, "{other:?}");
        }
    }
}
