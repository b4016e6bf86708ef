//! Bounds what strangers' free calls add to the mirror and to the journal between two backups.

use std::collections::BTreeMap;

use harbormint_protocol::Account;
use harbormint_transport::Source;
use rusqlite::Result;

use crate::{backup, book::Book};

/// The free calls of one kind that are recorded between two backups. They take about 15 MB.
const CALLS_MAX: u32 = if cfg!(test) { 300 } else { 20_000 };
/// An address may have had up to this part of the room that is still free.
const SHARE_PARTS: u32 = 64;

/// A call that anybody may make for nothing.
#[derive(Clone, Copy)]
pub(crate) struct FreeCall {
    pub source: Source,
    pub member: Account,
    /// Whether its answer must outlast a disk image. Such calls have a room of their own.
    pub needs_mark: bool,
}

/// The room that this run has given since the [last backup](backup::last_record).
#[derive(Default)]
pub(super) struct Rooms {
    backup: u64,
    taken: [u32; 2],
    taken_by: BTreeMap<(Source, bool), u32>,
}

impl Rooms {
    fn take(&mut self, backup: u64, FreeCall { source, needs_mark, .. }: FreeCall) -> bool {
        if backup != self.backup {
            *self = Self { backup, ..Self::default() };
        }
        let taken = &mut self.taken[usize::from(needs_mark)];
        let own = self.taken_by.get(&(source, needs_mark)).copied().unwrap_or_default();
        let has_room = own * SHARE_PARTS < CALLS_MAX - *taken;
        if has_room {
            *taken += 1;
            self.taken_by.insert((source, needs_mark), own + 1);
        }
        has_room
    }
}

impl Book {
    /// Runs `call`, and adds a mark if it changes a row and needs one.
    ///
    /// A call that moves no money is neither mirrored nor marked once its address has had its share,
    /// unless its member has [a ration](crate::rations) left.
    pub fn for_free<T>(
        &mut self,
        free: FreeCall,
        call: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let Some(pending) = self.recorder.as_ref().map(|it| it.pending.clone()) else {
            return call(self);
        };
        let (bytes, length) = (pending.lock().len(), self.tables.length());
        let answer = call(self)?;
        let Some(recorder) = self.recorder.as_mut().filter(|_| pending.lock().len() > bytes) else {
            return Ok(answer);
        };
        let is_recorded = self.tables.length() > length
            || recorder.rooms.take(backup::last_record(&recorder.folder), free)
            || self.rations.take_own(free.member);
        // A mark stands for all of its commit.
        let is_marked = self.bases.of_marks(true) > recorder.committed_length();
        if !is_recorded {
            pending.lock().truncate(bytes);
        } else if free.needs_mark && !is_marked {
            let before = self.bases.of_marks(false);
            self.mark()?;
            self.bases.excuse_marks_since(before);
        }
        Ok(answer)
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use harbormint_protocol::{Amount, Nonce};
    use harbormint_reserve::{Adjustment, Direction, Terms};

    use super::*;
    use crate::{back_up, folder};

    const MEMBER: Account = Account([1; 32]);

    #[test]
    fn a_stranger_with_many_addresses_adds_few_lines_between_two_backups() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("reserve");
        let key = folder::identity(&path).unwrap();
        let (mut book, anchorage, ..) = folder::open(&path, key, Terms::PLAY).unwrap();
        let before = book.tables.length();
        for number in 0..CALLS_MAX {
            let source = IpAddr::from(number.to_be_bytes()).into();
            let free = FreeCall { source, member: Account([2; 32]), needs_mark: true };
            let write = |it: &mut Book| it.tables.write("REPLACE INTO opened VALUES (x'')", ());
            anchorage.transact(&mut book, |book| book.for_free(free, write)).unwrap();
        }
        let lines = book.tables.length() - before;
        harbormint_known_bug::fails(1047, "has added 300 lines", || {
            assert!(lines < u64::from(CALLS_MAX / 10), "the stranger has added {lines} lines");
        });
    }

    #[test]
    fn strangers_fill_only_so_much_of_the_mirror_and_the_journal_between_two_backups() {
        let root = tempfile::tempdir().unwrap();
        let (path, file) = (root.path().join("reserve"), root.path().join("backup"));
        let key = folder::identity(&path).unwrap();
        let (mut book, anchorage, ..) = folder::open(&path, key, Terms::PLAY).unwrap();
        let (direction, reference) = (Direction::Credit, Nonce([0; 32]));
        let credit = Adjustment { account: MEMBER, direction, amount: Amount(1), reference };
        anchorage.transact(&mut book, |book| book.adjust(credit, false)).unwrap().unwrap();
        // One commit, with a call from each of `sources`. Returns how many lines and calls it has recorded.
        let mut commit = |sources: &[u32], member, needs_mark| {
            let (length, mut recorded) = (book.tables.length(), 0);
            let calls = |book: &mut Book| {
                let pending = book.recorder.as_ref().unwrap().pending.clone();
                for number in sources {
                    let source = IpAddr::from(number.to_be_bytes()).into();
                    let bytes = pending.lock().len();
                    let write =
                        |it: &mut Book| it.tables.write("REPLACE INTO opened VALUES (x'')", ());
                    book.for_free(FreeCall { source, member, needs_mark }, write)?;
                    recorded += u32::from(pending.lock().len() > bytes);
                }
                Ok(())
            };
            anchorage.transact(&mut book, calls).unwrap();
            (book.tables.length() - length, recorded)
        };
        let (stranger, crowd) = (Account([2; 32]), Vec::from_iter(100..100 + 2 * CALLS_MAX));
        for _ in 0..2 {
            assert_eq!(commit(&crowd, stranger, false), (0, CALLS_MAX));
            assert_eq!(commit(&[1; 50], stranger, true), (1, 5));
            assert_eq!(commit(&[1], stranger, true), (0, 0));
            assert_eq!(commit(&[2], stranger, true), (1, 1));
            assert_eq!(commit(&crowd, stranger, true), (1, CALLS_MAX - 6));
            assert_eq!(commit(&[3], stranger, true), (0, 0));
            assert_eq!(commit(&[3], MEMBER, true), (1, 1));
            back_up(&path, &file).unwrap();
        }
    }
}
