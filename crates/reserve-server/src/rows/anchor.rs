//! A second anchor, which shows a backup that lacks only rows to be [a copy](crate::copies).
//!
//! Members' answers wait for rows, so the book's thread syncs no file for it. The next anchor is made
//! in advance, a commit with a row records it, and the old one is removed afterwards.

use std::{
    convert::Infallible,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use harbormint_anchor::Anchor;
use harbormint_protocol::encode;
use rusqlite::Result;
use tokio::{
    sync::{mpsc, oneshot},
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::book::Book;

/// The least time between two anchors, and the longest that a spare waits for a call to take it along.
const INTERVAL: Duration = Duration::from_secs(1);

/// An anchor that is on disk, and whom to tell once its record is too.
pub(crate) type Spare = (Anchor, oneshot::Sender<()>);

/// The subfolder that holds the rows' anchor.
#[derive(Clone)]
pub(crate) struct RowsAnchorage(pub PathBuf);

impl RowsAnchorage {
    pub fn open(parent: &Path) -> io::Result<Self> {
        let folder = parent.join("rows");
        fs::create_dir_all(&folder)?;
        File::open(parent)?.sync_all().map(|()| Self(folder))
    }

    pub fn create(&self) -> io::Result<Anchor> {
        Anchor::create(&self.0, "../../lock")
    }

    /// Keeps one spare ready until the disk fails. `wake` has the book look for it.
    pub async fn supply(
        self,
        spares: mpsc::Sender<Spare>,
        wake: impl Fn(),
    ) -> io::Result<Infallible> {
        loop {
            let (here, folder) = (self.clone(), self.0.clone());
            let anchor = spawn_blocking(move || here.create()).await??;
            let (tell, mut told) = oneshot::channel();
            _ = spares.send((anchor.clone(), tell)).await;
            let recorded = match timeout(INTERVAL, &mut told).await {
                Ok(recorded) => recorded,
                Err(_) => {
                    wake();
                    told.await
                }
            };
            if recorded.is_err() {
                // The book has failed, and its thread tells why.
                return std::future::pending().await;
            }
            spawn_blocking(move || anchor.remove_others(&folder)).await??;
            sleep(INTERVAL).await;
        }
    }
}

impl Book {
    /// Records the spare, if one is ready and a row has come since the last.
    pub fn take_spare(
        &mut self,
        spares: &mut mpsc::Receiver<Spare>,
    ) -> Result<Option<oneshot::Sender<()>>> {
        let spare = self.has_new_rows.then(|| spares.try_recv().ok()).flatten();
        spare.map(|(anchor, tell)| self.anchor_rows(&anchor).map(|()| tell)).transpose()
    }

    pub fn anchor_rows(&mut self, anchor: &Anchor) -> Result<()> {
        self.has_new_rows = false;
        self.tables.write("REPLACE INTO rows_anchor VALUES (1, ?)", [encode(anchor)])
    }
}
