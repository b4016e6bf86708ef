//! Where damaged files are kept, since a damaged file may still be the best copy that is left.
//!
//! A file of `segments/` goes to `damaged-segments/`, and so on. The runtime cannot rename, so the
//! file is copied, the copy is fsynced, and only then is the file removed. The copy's name is the
//! file's, followed by its length and hash. So a move that was cut short is done again in the same
//! place, and no copy is ever written over by other bytes.

use std::{fmt, fs, io, path::Path};

use commonware_runtime::{Blob, Storage, WriteOptions};

use crate::{Error, Folder, Partition, Size};

/// A quarantine that holds this much takes no more, and the guardian stops instead.
///
/// Ordering logs have as much again to themselves. A cheat can make one very long, and nothing can
/// prove it replaced. So it must neither crowd out other files, nor be crowded out by them.
const BOUND: Size = Size { files: 4096, bytes: 4 << 30 };

/// One read, write and fsync of a copy. A journal's fsync may have to wait behind as much.
const COPY_BYTES: usize = 4 << 20;

/// What a copy's name has after the file's own: 8 bytes of length, and 8 of hash.
const SUFFIX_BYTES: usize = 16;

/// The `damaged-*` partitions of a data folder. Nothing is remembered of them, so an operator may
/// empty them at any time.
#[derive(Clone, Debug)]
pub struct Quarantine {
    folder: Folder,
    bound: Size,
}

/// A file in the quarantine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Where it came from.
    pub partition: Partition<'static>,
    /// Its name there.
    pub name: Vec<u8>,
    suffix: [u8; SUFFIX_BYTES],
}

impl Folder {
    /// Its quarantine.
    pub fn quarantine(&self) -> Quarantine {
        Quarantine { folder: self.clone(), bound: BOUND }
    }
}

impl Quarantine {
    /// The same with another bound.
    pub fn with_bound(self, bound: Size) -> Self {
        Self { bound, ..self }
    }

    /// Moves a file aside. It must exist, and not be open.
    pub async fn take(
        &self,
        disk: &impl Storage,
        partition: Partition<'_>,
        name: &[u8],
    ) -> Result<(), Error> {
        self.keep_copy_of_closed(disk, partition, name).await?;
        partition.remove(disk, name).await
    }

    /// Keeps a copy of a file that is not open, even if its header is damaged.
    pub(crate) async fn keep_copy_of_closed(
        &self,
        disk: &impl Storage,
        partition: Partition<'_>,
        name: &[u8],
    ) -> Result<(), Error> {
        self.check_room(partition.path(name), &self.counted_with(disk, partition).await?)?;
        self.copy_closed(disk, partition, name).await
    }

    /// Takes a failed read for damage if it fails again, and for this file alone: that is how most
    /// disks report rot. An error that passes, or that any file would meet, stays what it is.
    pub fn judge(&self, error: Error) -> Error {
        match error {
            Error::Unreadable { file, cause } if self.folder.has_bad_sector(&file) => {
                Error::Damaged { file, cause }
            }
            error => error,
        }
    }

    /// Whether a new file beside this one can be read.
    pub fn reads_beside(&self, partition: Partition<'_>, name: &[u8]) -> bool {
        self.folder.reads_beside(&partition.path(name))
    }

    /// Moves aside a file that cannot be copied, since it cannot be read. It may be open.
    pub fn take_unread(&self, partition: Partition<'_>, name: &[u8]) -> Result<(), Error> {
        self.name_unread(partition, name, |from, to| fs::rename(from, to))
    }

    /// Keeps such a file under a second name, so that no crash finds it missing while it is replaced.
    pub(crate) async fn keep_unread(
        &self,
        disk: &impl Storage,
        partition: Partition<'_>,
        name: &[u8],
    ) -> Result<(), Error> {
        self.check_room(partition.path(name), &self.counted_with(disk, partition).await?)?;
        self.name_unread(partition, name, |from, to| {
            if to.exists() { Ok(()) } else { fs::hard_link(from, to) }
        })
    }

    fn name_unread(
        &self,
        partition: Partition<'_>,
        name: &[u8],
        give: fn(&Path, &Path) -> io::Result<()>,
    ) -> Result<(), Error> {
        let (file, copies) =
            (partition.path(name), Partition { name: &aside(partition), ..partition });
        let name_for = |len: u64, inode: u64| {
            copies.path(&[name, &len.to_be_bytes(), &inode.to_be_bytes()].concat())
        };
        self.folder.rename(&file, give, name_for).map(|copy| report(&file, &copy))
    }

    /// Opens a file that its user can do without. If its header is damaged, an empty one replaces it.
    pub async fn open_or_replace<E: Storage>(
        &self,
        disk: &E,
        partition: Partition<'_>,
        name: &[u8],
    ) -> Result<(E::Blob, u64), Error> {
        match partition.open(disk, name).await.map_err(|error| self.judge(error)) {
            Err(Error::Damaged { .. }) => self.take(disk, partition, name).await?,
            opened => return opened,
        }
        partition.open(disk, name).await
    }

    /// Moves aside all files of a partition, which make sense only together. None may be open.
    ///
    /// It takes all or none, so they may carry the quarantine past its bound.
    pub async fn take_all(
        &self,
        disk: &impl Storage,
        partition: Partition<'_>,
    ) -> Result<(), Error> {
        let names = partition.names(disk).await?;
        if names.is_empty() {
            return Ok(());
        }
        self.check_room(partition.name.into(), &self.counted_with(disk, partition).await?)?;
        for name in &names {
            self.copy_closed(disk, partition, name).await?;
        }
        // One by one, since the folder may hold other things too.
        for name in &names {
            partition.remove(disk, name).await?;
        }
        Ok(())
    }

    /// [`Self::take_all`] for sound files. On a real disk it renames them, which takes neither time nor room.
    pub async fn move_all(
        &self,
        disk: &impl Storage,
        partition: Partition<'_>,
    ) -> Result<(), Error> {
        if self.folder.path().is_none() {
            return self.take_all(disk, partition).await;
        }
        partition.names(disk).await?.iter().try_for_each(|name| self.take_unread(partition, name))
    }

    /// Keeps a copy of an open file of `len` bytes, which the caller may then cut or replace.
    pub async fn keep_copy(
        &self,
        disk: &impl Storage,
        partition: Partition<'_>,
        name: &[u8],
        (blob, len): (&impl Blob, u64),
    ) -> Result<(), Error> {
        self.check_room(partition.path(name), &self.counted_with(disk, partition).await?)?;
        copy_open(disk, partition, name, blob, len).await
    }

    /// Keeps copies of all open `files` of a partition, which stay in use and may grow. Each comes
    /// with its name and its fsynced length.
    ///
    /// It keeps all or none, so they may carry the quarantine past its bound. Earlier copies of
    /// the same files are not counted but replaced, so to do it again takes no more room.
    pub async fn keep_copies(
        &self,
        disk: &impl Storage,
        partition: Partition<'_>,
        files: &[(impl AsRef<[u8]>, &impl Blob, u64)],
    ) -> Result<(), Error> {
        let (mut others, mut shorter) = (Vec::new(), Vec::new());
        for entry in self.counted_with(disk, partition).await? {
            match files.iter().find(|(name, ..)| name.as_ref() == entry.name) {
                Some(&(_, blob, len)) if entry.is_prefix_of(partition, blob, len).await? => {
                    shorter.extend((entry.bytes() < len).then_some(entry));
                }
                _ => others.push(entry),
            }
        }
        self.check_room(partition.name.into(), &others)?;
        for (name, blob, len) in files {
            copy_open(disk, partition, name.as_ref(), *blob, *len).await?;
        }
        let copies = Partition { name: &aside(partition), ..partition };
        for entry in shorter {
            copies.remove(disk, &entry.copy_name()).await?;
        }
        Ok(())
    }

    /// All that it holds. Operators work in its folders, and what they leave there is passed over.
    pub async fn entries(&self, disk: &impl Storage) -> Result<Vec<Entry>, Error> {
        let mut entries = Vec::new();
        for &partition in Partition::ALL {
            let aside = Partition { name: &aside(partition), ..partition };
            let copies = aside.names(disk).await?;
            let parts = copies.iter().filter_map(|copy| copy.split_last_chunk());
            let parts = parts.filter(|(name, _)| partition.can_hold(name));
            entries.extend(parts.map(|(name, &suffix)| Entry {
                partition,
                name: name.to_vec(),
                suffix,
            }));
        }
        Ok(entries)
    }

    /// Opens the copies of the file `name`, with their lengths.
    ///
    /// One with a ruined header stays as it is, and is read through a transcript that has no name.
    pub async fn open_copies<E: Storage>(
        &self,
        disk: &E,
        partition: Partition<'_>,
        name: &[u8],
    ) -> Result<Vec<(E::Blob, u64)>, Error> {
        let (copies, mut opened) = (Partition { name: &aside(partition), ..partition }, Vec::new());
        for copy in copies.names(disk).await? {
            if copy.strip_prefix(name).is_some_and(|suffix| suffix.len() == SUFFIX_BYTES) {
                let (mut blob, transcript) =
                    (copies.open(disk, &copy).await, [&copy[..], b"~"].concat());
                if let Err(Error::Damaged { file, .. } | Error::Unreadable { file, .. }) = &blob
                    && self
                        .folder
                        .transcribe(file, &copies.path(&transcript), partition.version)
                        .is_ok()
                {
                    blob = copies.open(disk, &transcript).await;
                    copies.remove(disk, &transcript).await?;
                }
                opened.extend(blob.ok());
            }
        }
        Ok(opened)
    }

    /// Deletes the largest of `replaced` until the quarantine is at most half full, logs apart. The
    /// caller must know that none of them is the last copy of anything, so none is of a log.
    pub async fn make_room(
        &self,
        disk: &impl Storage,
        mut replaced: Vec<Entry>,
    ) -> Result<(), Error> {
        let mut held = Size::of(&self.counted_with(disk, Partition::SEGMENTS).await?);
        replaced.sort_by_key(Entry::bytes);
        while self.is_over_half(held)
            && let Some(entry) = replaced.pop()
        {
            let copies = Partition { name: &aside(entry.partition), ..entry.partition };
            let copy = entry.copy_name();
            copies.remove(disk, &copy).await?;
            tracing::warn!(copy = %copies.path(&copy), "deleted a damaged file that is replaced");
            held.files = held.files.saturating_sub(1);
            held.bytes = held.bytes.saturating_sub(entry.bytes());
        }
        Ok(())
    }

    fn is_over_half(&self, held: Size) -> bool {
        held.files > self.bound.files / 2 || held.bytes > self.bound.bytes / 2
    }

    /// The entries that share a bound with the files of `partition`.
    async fn counted_with(
        &self,
        disk: &impl Storage,
        partition: Partition<'_>,
    ) -> Result<Vec<Entry>, Error> {
        let mut entries = self.entries(disk).await?;
        entries.retain(|it| (it.partition == Partition::LOG) == (partition == Partition::LOG));
        Ok(entries)
    }

    fn check_room(&self, file: String, entries: &[Entry]) -> Result<(), Error> {
        let held = Size::of(entries);
        if held.files >= self.bound.files || held.bytes >= self.bound.bytes {
            return Err(Error::QuarantineFull { file, held });
        }
        Ok(())
    }

    async fn copy_closed(
        &self,
        disk: &impl Storage,
        partition: Partition<'_>,
        name: &[u8],
    ) -> Result<(), Error> {
        match partition.open(disk, name).await {
            Ok((blob, len)) => match copy_open(disk, partition, name, &blob, len).await {
                Err(Error::Unreadable { file, .. }) if self.folder.has_bad_sector(&file) => {
                    self.take_unread(partition, name)
                }
                copied => copied,
            },
            Err(Error::Unreadable { file, .. }) if self.folder.has_bad_sector(&file) => {
                self.take_unread(partition, name)
            }
            Err(Error::Damaged { file, .. }) => {
                let (len, hash) = self.folder.hash(&file)?;
                let copies = Partition { name: &aside(partition), ..partition };
                let copy = copies.path(&copy_name(name, len, hash));
                self.folder.copy(&file, &copy).map(|()| report(&file, &copy))
            }
            Err(error) => Err(error),
        }
    }
}

impl Default for Quarantine {
    /// That of a simulated disk.
    fn default() -> Self {
        Folder::default().quarantine()
    }
}

impl Entry {
    fn bytes(&self) -> u64 {
        u64::from_be_bytes(*self.suffix.first_chunk().expect("the length comes first"))
    }

    fn copy_name(&self) -> Vec<u8> {
        [&self.name[..], &self.suffix].concat()
    }

    /// Whether the open file of the same name, of `len` bytes, begins with what was copied.
    async fn is_prefix_of(
        &self,
        partition: Partition<'_>,
        blob: &impl Blob,
        len: u64,
    ) -> Result<bool, Error> {
        Ok(self.partition == partition
            && self.bytes() <= len
            && self.copy_name() == name_copy_of(partition, &self.name, blob, self.bytes()).await?)
    }
}

impl Size {
    /// How much `entries` are.
    pub fn of(entries: &[Entry]) -> Self {
        let bytes = entries.iter().map(Entry::bytes).fold(0, u64::saturating_add);
        Self { files: entries.len() as u64, bytes }
    }
}

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} files of {} MiB", self.files, self.bytes.div_ceil(1 << 20))
    }
}

async fn copy_open(
    disk: &impl Storage,
    partition: Partition<'_>,
    name: &[u8],
    blob: &impl Blob,
    len: u64,
) -> Result<(), Error> {
    let copies = Partition { name: &aside(partition), ..partition };
    let copy = name_copy_of(partition, name, blob, len).await?;
    let failed = |cause| copies.error(&copy, cause);

    // What an earlier try left has no byte that the file itself lacks.
    copies.remove(disk, &copy).await?;
    let (target, _) = copies.open(disk, &copy).await?;
    for offset in (0..len).step_by(COPY_BYTES) {
        let part = partition.read(name, blob, offset, part_len(offset, len)).await?;
        target.write_at(offset, part, WriteOptions::default()).await.map_err(failed)?;
        target.sync().await.map_err(failed)?;
    }
    report(&partition.path(name), &copies.path(&copy));
    Ok(())
}

/// The name for a copy of the first `len` bytes of an open file.
async fn name_copy_of(
    partition: Partition<'_>,
    name: &[u8],
    blob: &impl Blob,
    len: u64,
) -> Result<Vec<u8>, Error> {
    let mut hasher = blake3::Hasher::new();
    for offset in (0..len).step_by(COPY_BYTES) {
        hasher.update(&partition.read(name, blob, offset, part_len(offset, len)).await?);
    }
    Ok(copy_name(name, len, hasher.finalize()))
}

fn part_len(offset: u64, len: u64) -> usize {
    (len - offset).min(COPY_BYTES as u64) as usize
}

fn aside(partition: Partition<'_>) -> String {
    format!("damaged-{}", partition.name)
}

fn copy_name(name: &[u8], len: u64, hash: blake3::Hash) -> Vec<u8> {
    [name, &len.to_be_bytes(), &hash.as_bytes()[..8]].concat()
}

fn report(file: &str, copy: &str) {
    tracing::error!(%file, %copy, "moved a file aside: see docs/recovering.md before you delete it. If the mint stays closed, run \
         `harbormint recover`");
}
