//! What can happen to a data folder.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

/// The runtime puts a header of this length before each file's contents.
pub const HEADER_BYTES: u64 = 4096;

/// The kinds of file that every guardian has once an epoch has passed.
pub const KINDS: [&str; 8] = [
    "checkpoints",
    "segments",
    "ordering-log",
    "ordering-synced",
    "ordering-votes",
    "ordering-standing",
    "ordering-peers",
    "federation",
];

/// Every file below `folder`, by name.
pub fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut files: Vec<_> =
        paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect();
    files.sort();
    files
}

/// The length of all files below `folder`, which may be in use.
pub fn bytes(folder: &Path) -> u64 {
    files(folder).iter().flat_map(fs::metadata).map(|file| file.len()).sum()
}

pub fn copy(from: &Path, to: &Path) {
    for file in files(from) {
        let copy = to.join(file.strip_prefix(from).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(file, copy).unwrap();
    }
}

/// A copy that is the true folder once it is back: a hard link keeps the anchor as it is.
pub fn image(from: &Path, to: &Path) {
    copy(from, to);
    for anchor in files(&from.join("anchor")) {
        let place = to.join(anchor.strip_prefix(from).unwrap());
        fs::remove_file(&place).and_then(|()| fs::hard_link(anchor, place)).unwrap();
    }
}

/// Flips every bit from `offset` on, at most `most` bytes, in place.
pub fn rot(path: &Path, offset: u64, most: usize) {
    let contents = fs::read(path).unwrap();
    let flipped: Vec<_> = contents[offset as usize..].iter().take(most).map(|byte| !byte).collect();
    assert!(!flipped.is_empty());
    File::options().write(true).open(path).unwrap().write_all_at(&flipped, offset).unwrap();
}
