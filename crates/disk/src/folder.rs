//! The data folder as a whole, and the little that must be done behind the runtime's back.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Read, Write},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use commonware_cryptography::Crc32;
use commonware_runtime::Storage;

use crate::{Error, Partition};

/// What the runtime puts before the contents of each file.
const HEADER_BYTES: u64 = 4096;

/// How much of that is fields. The rest is zeros.
const HEADER_FIELDS_BYTES: usize = 12;

/// The most that one bad sector makes unreadable.
pub const SECTOR_BYTES: usize = 4096;

/// What the system says of a sector that the disk cannot read.
const EIO: i32 = 5;

/// Where a data folder lies. The default is for a simulated disk, whose files have no headers.
///
/// The runtime will not open a file whose header it cannot parse, so only a path leads to its bytes.
#[derive(Clone, Debug, Default)]
pub struct Folder {
    root: Option<PathBuf>,
    pub(crate) simulated_id: u64,
}

impl Folder {
    /// The folder that the runtime was given as its storage directory.
    pub fn at(path: impl Into<PathBuf>) -> Self {
        Self { root: Some(path.into()), simulated_id: 0 }
    }

    /// A simulated disk. A file that comes from one with another `id` is a copy.
    pub fn simulated(id: u64) -> Self {
        Self { root: None, simulated_id: id }
    }

    /// Where it lies, unless it is simulated.
    pub fn path(&self) -> Option<&Path> {
        self.root.as_deref()
    }

    /// Fails if any file is of another version. Call it before anything is written or repaired, so
    /// that a folder which is refused stays as it was.
    pub async fn check_versions(&self, disk: &impl Storage) -> Result<(), Error> {
        for partition in Partition::ALL {
            for name in partition.names_with_strays(disk).await? {
                // Another version may have other names, but its files have the runtime's header.
                let file = partition.path(&name);
                let is_stray = !partition.can_hold(&name) && !self.begins_as_header(&file);
                if is_stray || !self.has_header(file)? {
                    continue;
                }
                match partition.open(disk, &name).await {
                    // Damage is left to the code that can repair the file.
                    Ok(_) | Err(Error::Damaged { .. }) => {}
                    // A released folder, whose marker is replaced once all has been checked.
                    Err(Error::Version { found: 1, .. }) if *partition == Partition::OWNER => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(())
    }

    /// Readies the files of a folder that has been accepted: makes them durable, and repairs headers
    /// and the small files whose readers take no error for damage.
    pub async fn prepare(&self, disk: &impl Storage) -> Result<(), Error> {
        let Some(root) = &self.root else { return Ok(()) };
        for &partition in Partition::ALL {
            for name in partition.names(disk).await? {
                // After a mere kill, files may hold what was never fsynced. The runtime flushes only
                // the folder's own file system, and skips the fsync of a file that it has not written.
                self.at_path(&partition.path(&name), |path| {
                    let is_elsewhere = fs::metadata(path)?.dev() != fs::metadata(root)?.dev();
                    if is_elsewhere { File::open(path)?.sync_all() } else { Ok(()) }
                })?;
                let file = partition.path(&name);
                let is_suspect = matches!(partition, Partition::WATERMARK | Partition::PEERS)
                    || self.at_path(&file, read_header).is_err();
                if is_suspect && self.has_bad_sector(&file) {
                    // Zeros at a log's end could pass for a torn write, so its reader must meet the error.
                    if partition == Partition::LOG
                        && self.at_path(&file, |path| read_from(path, HEADER_BYTES)).is_err()
                    {
                        continue;
                    }
                    tracing::warn!("{file} has a bad sector: writing the file anew");
                    self.quarantine().keep_unread(disk, partition, &name).await?;
                    self.transcribe(&file, &file, partition.version)?;
                }
                self.repair_header(disk, partition, &name).await?;
            }
        }
        Ok(())
    }

    /// A header holds nothing but the partition's version, so one that is still recognisable is
    /// written anew. The headers of two versions differ in several bytes, so neither passes for the other.
    async fn repair_header(
        &self,
        disk: &impl Storage,
        partition: Partition<'_>,
        name: &[u8],
    ) -> Result<(), Error> {
        let (file, sound) = (partition.path(name), header(partition.version));
        let found = self.at_path(&file, read_header)?;
        let wrong = found.iter().zip(&sound[..HEADER_FIELDS_BYTES]).filter(|(a, b)| a != b).count();
        if found == sound || found.len() < sound.len() || wrong > 1 {
            return Ok(());
        }
        tracing::warn!("the header of {file} is damaged: writing it anew");
        self.quarantine().keep_copy_of_closed(disk, partition, name).await?;
        self.at_path(&file, |path| {
            let opened = File::options().write(true).open(path)?;
            opened.write_all_at(&sound, 0)?;
            opened.sync_all()
        })
    }

    /// Whether a new file beside `file` can be read. If so, `file`'s errors are its own.
    pub(crate) fn reads_beside(&self, file: &str) -> bool {
        let try_one = |path: &Path| {
            // The runtime passes over a file with such a name.
            let trial = path.with_added_extension("trial");
            fs::write(&trial, [0; 2 * HEADER_BYTES as usize])?;
            let read = read_from(&trial, 0);
            fs::remove_file(trial).and(read)
        };
        self.at_path(file, try_one).is_ok()
    }

    /// Whether reading `file` fails again as it does on a bad sector, on a disk that works otherwise.
    pub(crate) fn has_bad_sector(&self, file: &str) -> bool {
        let read = self.root.as_ref().map(|root| read_from(&root.join(file), 0));
        matches!(read, Some(Err(error)) if error.raw_os_error() == Some(EIO))
            && self.reads_beside(file)
    }

    /// Durably gives `file` the name that `name_for` makes of its length and its inode's number.
    pub(crate) fn rename(
        &self,
        file: &str,
        give: fn(&Path, &Path) -> io::Result<()>,
        name_for: impl FnOnce(u64, u64) -> String,
    ) -> Result<String, Error> {
        let (from, found) =
            self.at_path(file, |path| Ok((path.to_owned(), fs::metadata(path)?)))?;
        let name = name_for(found.len(), found.ino());
        self.at_path(&name, |to| {
            to.parent().map_or(Ok(()), fs::create_dir_all)?;
            give(&from, to)?;
            let mut folders = to.ancestors().skip(1).take(2).chain(from.parent());
            folders.try_for_each(|path| File::open(path)?.sync_all())
        })?;
        Ok(name)
    }

    /// Makes `copy`, at one stroke, a sound header and the contents of `file`, which it may replace.
    ///
    /// A sector that cannot be read becomes zeros, which the file's reader finds like any other rot.
    pub(crate) fn transcribe(&self, file: &str, copy: &str, version: u16) -> Result<(), Error> {
        let from = self.at_path(file, |path| File::open(path))?;
        self.at_path(copy, |to| {
            // The runtime passes over a file with such a name.
            let draft = to.with_added_extension("new");
            write_transcript(&from, &draft, version)
                .and_then(|()| fs::rename(&draft, to))
                .inspect_err(|_| drop(fs::remove_file(&draft)))?;
            to.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
        })
    }

    /// The length and hash of all of `file`, its header included.
    pub(crate) fn hash(&self, file: &str) -> Result<(u64, blake3::Hash), Error> {
        self.at_path(file, |path| {
            let mut hasher = blake3::Hasher::new();
            hasher.update_reader(File::open(path)?)?;
            Ok((hasher.count(), hasher.finalize()))
        })
    }

    /// Makes `copy` a durable copy of `file`, its header included.
    pub(crate) fn copy(&self, file: &str, copy: &str) -> Result<(), Error> {
        let from = self.at_path(file, |path| Ok(path.to_owned()))?;
        self.at_path(copy, |to| {
            to.parent().map_or(Ok(()), fs::create_dir_all)?;
            fs::copy(from, to)?;
            // The copy, its partition, and the data folder.
            to.ancestors().take(3).try_for_each(|path| File::open(path)?.sync_all())
        })
    }

    fn begins_as_header(&self, file: &str) -> bool {
        let Some(root) = &self.root else { return true };
        let mut magic = [0; 3];
        File::open(root.join(file)).and_then(|mut opened| opened.read_exact(&mut magic)).is_ok()
            && magic == *b"CWI"
    }

    /// Looks at a file's header for the two cases that the runtime would get wrong.
    ///
    /// It stamps our version on a file whose header a crash has left unwritten, so such a file must
    /// not be opened yet. And it takes a header of a later layout for damage. But a header names
    /// its layout twice, by a letter and by a number, and no flipped bit changes both.
    fn has_header(&self, file: String) -> Result<bool, Error> {
        let Some(root) = &self.root else { return Ok(true) };
        let header = match read_header(&root.join(&file)) {
            Err(_) if self.has_bad_sector(&file) => return Ok(false),
            header => header.map_err(|cause| Error::unreadable(&file, cause))?,
        };
        match header[..] {
            [b'C', b'W', b'I', letter, 0, 2..=255, ..] if letter != b'K' => {
                Err(Error::Layout { file })
            }
            _ => Ok(header.len() as u64 == HEADER_BYTES && header.iter().any(|byte| *byte != 0)),
        }
    }

    fn at_path<T>(
        &self,
        file: &str,
        work: impl FnOnce(&Path) -> io::Result<T>,
    ) -> Result<T, Error> {
        let root =
            self.root.as_ref().ok_or_else(|| Error::failed(file, "its header is damaged"))?;
        work(&root.join(file)).map_err(|cause| Error::failed(file, cause))
    }
}

/// The runtime's header: its magic number and layout, our version, and a CRC-32 of those.
fn header(version: u16) -> Vec<u8> {
    let mut header = [&b"CWIK\0\x01"[..], &version.to_be_bytes()].concat();
    header.extend(Crc32::checksum(&header).to_be_bytes());
    header.resize(HEADER_BYTES as usize, 0);
    header
}

fn write_transcript(from: &File, to: &Path, version: u16) -> io::Result<()> {
    let (len, mut writer) = (from.metadata()?.len(), BufWriter::new(File::create(to)?));
    writer.write_all(&header(version))?;
    for offset in (HEADER_BYTES..len).step_by(SECTOR_BYTES) {
        let sector = &mut [0; SECTOR_BYTES][..SECTOR_BYTES.min((len - offset) as usize)];
        match from.read_exact_at(sector, offset) {
            Err(error) if error.raw_os_error() == Some(EIO) => sector.fill(0),
            read => read?,
        }
        writer.write_all(sector)?;
    }
    writer.into_inner()?.sync_all()
}

fn read_header(path: &Path) -> io::Result<Vec<u8>> {
    let mut header = Vec::new();
    File::open(path)?.take(HEADER_BYTES).read_to_end(&mut header).map(|_| header)
}

fn read_from(path: &Path, mut offset: u64) -> io::Result<()> {
    let (file, mut buffer) = (File::open(path)?, vec![0; 1 << 20]);
    while let len @ 1.. = file.read_at(&mut buffer, offset)? {
        offset += len as u64;
    }
    Ok(())
}
