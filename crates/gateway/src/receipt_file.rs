//! Carries the newest receipt, and the links of amendments, over a restart.
//!
//! Guardians that have all gone back to backups cannot know it until somebody shows them a later
//! receipt, and such a restore is likely to restart the gateways too. No call waits for this file,
//! and a disk that is full or failing stops no gateway. A place that is wrong does, at the start.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Read, Write},
    mem,
    path::{Path, PathBuf},
    sync::Mutex,
};

use harbormint_client::Quorum;
use harbormint_protocol::{
    Digest, Federation, Followed, ShownReceipt, decode, encode, limits::FRAME_BYTES_MAX,
};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep, timeout},
};
use tracing::warn;

use crate::limits::{RECEIPT_READ_WAIT_MAX, RECEIPT_RETRY_GAP, RECEIPT_SAVE_GAP};

/// Fails if the file could never be kept here, as opposed to not just now.
pub async fn check(file: &Path) -> io::Result<()> {
    let path = file.to_owned();
    let tried =
        timeout(RECEIPT_READ_WAIT_MAX, spawn_blocking(move || in_turn(|| try_permit(&path)))).await;
    let Ok(Ok(Err(error))) = tried else { return Ok(()) };
    if !is_lasting(&error) {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "cannot keep the newest receipt in {}: {error}. Give --receipt-file a place that this \
         gateway may write, or `none` to do without this proof of a lost history",
        file.display()
    )))
}

/// Has `federation` follow the links that an earlier run saved, and returns the receipt that it saved.
///
/// That receipt is not judged here. If it does not verify, the links that it needs may only be missing.
/// After an error the file must not be written over. It may hold the only proof of a lost history.
pub async fn read(file: &Path, federation: &Federation) -> io::Result<Option<ShownReceipt>> {
    let (path, followed) = (links_file(file), federation.share());
    // A file that is missing or damaged costs only its links.
    let follow = spawn_blocking(move || {
        let saved = fs::read(path).ok().and_then(|bytes| decode::<Followed>(&bytes).ok());
        followed.resume(&saved.unwrap_or_default());
    });
    let path = file.to_owned();
    let (_, loaded) = tokio::join!(
        timeout(RECEIPT_READ_WAIT_MAX, follow),
        timeout(RECEIPT_READ_WAIT_MAX, spawn_blocking(move || load(&path)))
    );
    let bytes = match loaded?? {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let shown = decode::<ShownReceipt>(&bytes).ok();
    match &shown {
        Some(shown) => federation.hold_receipt(shown.clone()),
        None => warn!(file = %file.display(), "no receipt can be read: starting without"),
    }
    Ok(shown)
}

/// Holds the furthest receipt, and saves it and the links whenever they move on, for as long as the client runs.
///
/// The links go first, since they are needed to check the receipt.
pub async fn keep(file: Option<PathBuf>, quorum: Quorum) {
    let federation = quorum.federation();
    let mut files = file
        .map(|it| (Saved::new(links_file(&it), "amendments"), Saved::new(it, "newest receipt")));
    let (mut held, mut head) = (None, (Digest(federation.id().0), 0));
    while let Ok(furthest) = quorum.furthest_receipt().await {
        let is_news = |it: &ShownReceipt| Some(it.position()) > held && it.was_signed(federation);
        let news = furthest.filter(is_news);
        if let Some(shown) = &news {
            held = Some(shown.position());
            federation.hold_receipt(shown.clone());
        }
        if let Some((links, receipt)) = &mut files {
            let handovers = federation.handovers().roster_number();
            let latest = (federation.amendments().head(federation.id()), handovers);
            let has_moved = mem::replace(&mut head, latest) != latest;
            links.save(has_moved.then(|| encode(&federation.followed()))).await;
            receipt.save(news.as_ref().map(encode)).await;
        }
        sleep(RECEIPT_SAVE_GAP).await;
    }
}

fn links_file(receipt_file: &Path) -> PathBuf {
    receipt_file.with_added_extension("amendments")
}

/// A file, and what it has yet to be given.
struct Saved {
    file: PathBuf,
    /// What it holds, for the log.
    subject: &'static str,
    due: Option<Vec<u8>>,
    retry_at: Instant,
}

impl Saved {
    fn new(file: PathBuf, subject: &'static str) -> Self {
        Self { file, subject, due: None, retry_at: Instant::now() }
    }

    /// Writes `news`, or else what it could not write before.
    async fn save(&mut self, news: Option<Vec<u8>>) {
        self.due = news.or(self.due.take());
        let Some(bytes) = self.due.clone().filter(|_| self.retry_at <= Instant::now()) else {
            return;
        };
        let path = self.file.clone();
        let written = spawn_blocking(move || in_turn(|| replace(&path, &bytes))).await;
        match written.unwrap_or_else(|ended| Err(ended.into())) {
            Ok(()) => self.due = None,
            Err(error) => {
                warn!(file = %self.file.display(), %error, "cannot save the {}", self.subject);
                self.retry_at = Instant::now() + RECEIPT_RETRY_GAP;
            }
        }
    }
}

/// A check that a hung disk has outlasted goes on, and must not put its old receipt over a newer one.
fn in_turn<T>(work: impl FnOnce() -> T) -> T {
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    work()
}

/// No receipt is longer than the frame that shows it.
fn load(file: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(file)?.take(FRAME_BYTES_MAX as u64).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Whether the place is wrong. A disk that is full or failing has many errors, and may get better.
fn is_lasting(error: &io::Error) -> bool {
    use ErrorKind::*;
    /// A loop of links, for which `ErrorKind` has no stable name.
    const ELOOP: i32 = 40;
    let kinds = [
        InvalidFilename,
        IsADirectory,
        NotADirectory,
        NotFound,
        PermissionDenied,
        ReadOnlyFilesystem,
        ResourceBusy,
    ];
    kinds.contains(&error.kind()) || error.raw_os_error() == Some(ELOOP)
}

/// Leaves the file's contents as they are. Only replacing it shows that it can be replaced.
fn try_permit(file: &Path) -> io::Result<()> {
    use ErrorKind::{IsADirectory, NotFound, PermissionDenied};
    let file = &std::path::absolute(file)?;
    create_draft(file)?;
    remove_drafts(file);
    match load(file).map(|bytes| replace(file, &bytes)) {
        // A gateway that shares the file has removed our draft.
        Ok(Err(error)) if error.kind() == NotFound => Ok(()),
        Ok(replaced) => replaced,
        Err(error) if matches!(error.kind(), IsADirectory | PermissionDenied) => Err(error),
        Err(_) => Ok(()),
    }
}

/// A power cut leaves the old contents or the new.
fn replace(file: &Path, bytes: &[u8]) -> io::Result<()> {
    let file = std::path::absolute(file)?;
    let (draft, mut written) = create_draft(&file)?;
    let saved = written.write_all(bytes).and_then(|()| written.sync_all());
    saved.and_then(|()| fs::rename(&draft, &file)).inspect_err(|_| _ = fs::remove_file(&draft))?;
    file.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

const DRAFT: &str = ".new-";

/// Each has a name of its own, so that no link or other gateway has a hand in it.
fn create_draft(file: &Path) -> io::Result<(PathBuf, File)> {
    let mut draft = file.as_os_str().to_owned();
    draft.push(format!("{DRAFT}{:016x}", rand::random::<u64>()));
    File::create_new(&draft).map(|written| (draft.into(), written))
}

/// A gateway that is killed may leave one.
fn remove_drafts(file: &Path) {
    let start = format!("{}{DRAFT}", file.display());
    let entries = file.parent().and_then(|folder| fs::read_dir(folder).ok());
    for path in entries.into_iter().flatten().flatten().map(|entry| entry.path()) {
        if path
            .to_string_lossy()
            .strip_prefix(&start)
            .is_some_and(|rest| rest.len() == 16 && u64::from_str_radix(rest, 16).is_ok())
        {
            _ = fs::remove_file(path);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_link_in_a_drafts_place_nor_a_neighbour_empties_the_file() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("receipt");
        fs::write(&file, "proof").unwrap();
        std::os::unix::fs::symlink(&file, folder.path().join("receipt.new")).unwrap();
        try_permit(&file).unwrap();
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| (0..20).for_each(|_| try_permit(&file).unwrap()));
            }
        });
        assert_eq!(fs::read(&file).unwrap(), b"proof");
    }

    #[test]
    fn a_start_removes_old_drafts_and_nothing_that_only_looks_like_one() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("receipt");
        let (draft, _) = create_draft(&file).unwrap();
        let others = folder.path().join("receipt.new-gateway-number-2");
        fs::write(&others, "proof").unwrap();
        try_permit(&file).unwrap();
        assert!(!draft.exists());
        assert!(others.exists());
    }

    /// A pipe holds the check up until it is given the old receipt.
    #[test]
    fn a_slow_check_does_not_undo_a_later_save() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("receipt");
        assert!(std::process::Command::new("mkfifo").arg(&file).status().unwrap().success());
        std::thread::scope(|scope| {
            scope.spawn(|| in_turn(|| try_permit(&file)).unwrap());
            let mut pipe = File::options().write(true).open(&file).unwrap();
            scope.spawn(|| in_turn(|| replace(&file, b"new")).unwrap());
            std::thread::sleep(std::time::Duration::from_millis(500));
            pipe.write_all(b"old").unwrap();
        });
        assert_eq!(fs::read(&file).unwrap(), b"new");
    }

    #[test]
    fn no_error_of_a_full_or_failing_disk_is_a_wrong_permit() {
        // EIO, ENOSPC, EBADMSG, ETIMEDOUT, ESTALE, EUCLEAN and EDQUOT.
        for number in [5, 28, 74, 110, 116, 117, 122] {
            assert!(!is_lasting(&io::Error::from_raw_os_error(number)), "{number}");
        }
    }
}
