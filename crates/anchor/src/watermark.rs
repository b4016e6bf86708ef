//! How many commits a server has answered from, kept outside its database.
//!
//! SQLite takes a flipped bit in its log for a torn write, and a missing log for an empty one. It then
//! drops commits without a word, so a reserve would give a transfer a second verdict, and a shop would
//! pay a refund again.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
};

/// The file, which holds the number as text.
pub struct Watermark {
    file: File,
    commits: u64,
}

impl Watermark {
    /// The file's name, in the database's folder.
    pub const NAME: &str = "commits";

    /// What the file holds. It always has one length, so that a write is never torn.
    pub fn text(commits: u64) -> String {
        format!("{commits:020}\n")
    }

    /// Fails if the file is missing or damaged.
    pub fn open(folder: &Path) -> io::Result<Self> {
        let path = folder.join(Self::NAME);
        let open = || {
            let commits = fs::read_to_string(&path)?.trim().parse().map_err(io::Error::other)?;
            let file = File::options().write(true).open(&path)?;
            // A run that was killed may have left it in the page cache.
            file.sync_data().map(|()| Self { file, commits })
        };
        open().map_err(|error| {
            let path = path.display();
            io::Error::other(format!(
                "cannot use {path}, which tells whether the database is whole: {error}"
            ))
        })
    }

    /// A database that holds fewer has lost some.
    pub fn commits(&self) -> u64 {
        self.commits
    }

    /// Comes after these commits are on disk, and before anything is answered from them.
    pub fn raise(&mut self, commits: u64) -> io::Result<()> {
        if commits > self.commits {
            self.file.write_all_at(Self::text(commits).as_bytes(), 0)?;
            self.file.sync_data()?;
            self.commits = commits;
        }
        Ok(())
    }
}
