//! The part of the journal that earlier audits have verified, in a file that only grows.
//!
//! After its header come groups of entries, each with a checksum. A group that is torn or damaged
//! ends the file, and is read from the reserve again.

use std::{
    fs::File,
    io::{self, BufReader, Read, Seek, SeekFrom, Write},
    path::Path,
};

use borsh::BorshDeserialize;
use harbormint_protocol::{Digest, FederationId, encode, hash};

use crate::entry::Entry;

const MAGIC: &[u8] = b"harbormint audit state 1\n";

/// Such a file, which no other audit can open meanwhile.
pub struct Saved {
    file: File,
    header_bytes: u64,
    /// How many entries it has.
    length: u64,
}

impl Saved {
    /// Opens the file or makes it, and shows `each` entry in it.
    pub fn open(path: &Path, mint: FederationId, mut each: impl FnMut(Entry)) -> io::Result<Self> {
        let mut file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.try_lock().map_err(|_| io::Error::other("another audit is using it"))?;
        let (header, mut found) = ([MAGIC, &mint.0].concat(), Vec::new());
        let mut end = header.len() as u64;
        (&file).take(end).read_to_end(&mut found)?;
        let missing = header.strip_prefix(&*found).ok_or_else(|| {
            io::Error::other("it is not the state of an audit of this mint, and was left as it is")
        })?;
        file.write_all(missing)?;

        let (mut groups, mut length) = (BufReader::new(&file), 0);
        while let Ok((entries, sum)) = <(Vec<Entry>, Digest)>::deserialize_reader(&mut groups)
            && sum == checksum(length, &entries)
        {
            (end, length) = (groups.stream_position()?, length + entries.len() as u64);
            entries.into_iter().for_each(&mut each);
        }
        let mut saved = Self { file, header_bytes: header.len() as u64, length };
        saved.cut(end)?;
        Ok(saved)
    }

    /// Adds the `entries` that follow the journal's first `after`, as far as they are in order.
    ///
    /// A payout that seems to have no receipt is judged anew by each audit, which may know of a later roster.
    pub fn add(&mut self, after: u64, entries: &[Entry]) -> io::Result<()> {
        let entries = &entries[..entries.iter().take_while(|it| it.is_in_order()).count()];
        if after == self.length && !entries.is_empty() {
            self.file.write_all(&encode(&(entries, checksum(after, entries))))?;
            self.length += entries.len() as u64;
        }
        Ok(())
    }

    pub fn clear(&mut self) -> io::Result<()> {
        self.length = 0;
        self.cut(self.header_bytes)
    }

    fn cut(&mut self, bytes: u64) -> io::Result<()> {
        self.file.set_len(bytes)?;
        self.file.seek(SeekFrom::End(0)).map(drop)
    }
}

fn checksum(after: u64, entries: &[Entry]) -> Digest {
    hash("harbormint/1/audit/state", &(after, entries))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use harbormint_protocol::Amount;

    use super::*;
    use crate::entry::Outflow;

    const MINT: FederationId = FederationId([1; 32]);

    fn entries(numbers: impl Iterator<Item = u8>) -> Vec<Entry> {
        numbers.map(|it| Entry { hash: Digest([it; 32]), outflow: None, inflow: None }).collect()
    }

    fn open(path: &Path) -> (Saved, Vec<Entry>) {
        let mut found = Vec::new();
        (Saved::open(path, MINT, |entry| found.push(entry)).unwrap(), found)
    }

    #[test]
    fn a_file_that_is_cut_or_damaged_anywhere_gives_only_true_entries_and_goes_on() {
        let folder = tempfile::tempdir().unwrap();
        let (path, all) = (folder.path().join("state"), entries(0..4));
        let mut saved = open(&path).0;
        saved.add(0, &all[..2]).and_then(|()| saved.add(2, &all[2..])).unwrap();
        drop(saved);
        let whole = fs::read(&path).unwrap();
        let cut = (0..=whole.len()).map(|end| whole[..end].to_vec());
        let damaged = (MAGIC.len() + 32..whole.len()).map(|at| {
            let mut bytes = whole.clone();
            bytes[at] ^= 1;
            bytes
        });
        for bytes in cut.chain(damaged) {
            fs::write(&path, &bytes).unwrap();
            let (mut saved, found) = open(&path);
            assert!(all.starts_with(&found) && (found == all) == (bytes == whole));
            saved.add(found.len() as u64, &all[found.len()..]).unwrap();
            drop(saved);
            assert_eq!(open(&path).1, all);
        }
    }

    #[test]
    fn nothing_is_saved_from_a_payout_without_a_receipt_on() {
        let folder = tempfile::tempdir().unwrap();
        let (path, mut all) = (folder.path().join("state"), entries(0..4));
        all[1].outflow = Some(Outflow::Unordered(Amount(1)));
        let mut saved = open(&path).0;
        saved.add(0, &all[..2]).and_then(|()| saved.add(2, &all[2..])).unwrap();
        drop(saved);
        assert_eq!(open(&path).1, all[..1]);
    }

    #[test]
    fn a_file_that_is_in_use_or_holds_something_else_is_left_alone() {
        let folder = tempfile::tempdir().unwrap();
        let (path, notes) = (folder.path().join("state"), folder.path().join("notes"));
        let saved = open(&path);
        assert!(Saved::open(&path, MINT, drop).is_err());
        drop(saved);
        assert!(Saved::open(&path, FederationId([2; 32]), drop).is_err());
        fs::write(&notes, "call Ada").unwrap();
        assert!(Saved::open(&notes, MINT, drop).is_err());
        assert_eq!(fs::read(&notes).unwrap(), b"call Ada");
    }
}
