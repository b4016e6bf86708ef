//! Carries the newest receipt over a restart.
//!
//! Guardians that have all gone back to backups cannot know it until somebody shows them a later
//! receipt, and such a restore is likely to restart the gateways too. No call waits for this file,
//! and a gateway that cannot use it serves all the same.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    path::{Path, PathBuf},
};

use harbormint_client::Quorum;
use harbormint_protocol::{Federation, ShownReceipt, decode, encode, limits::FRAME_BYTES_MAX};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};
use tracing::warn;

use crate::limits::{RECEIPT_READ_WAIT_MAX, RECEIPT_RETRY_GAP, RECEIPT_SAVE_GAP};

/// The receipt that an earlier run saved, if it is a true one of this federation.
///
/// After an error the file must not be written over. It may hold the only proof of a lost history.
pub async fn read(file: &Path, federation: &Federation) -> io::Result<Option<ShownReceipt>> {
    let path = file.to_owned();
    let bytes = match timeout(RECEIPT_READ_WAIT_MAX, spawn_blocking(move || load(&path))).await?? {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let shown = decode::<ShownReceipt>(&bytes).ok().filter(|shown| shown.verify(federation));
    if shown.is_none() {
        warn!(file = %file.display(), "no receipt of this federation can be read: starting without");
    }
    Ok(shown)
}

/// Saves the furthest receipt whenever it has moved on, for as long as the client runs.
pub async fn keep(file: PathBuf, quorum: Quorum) {
    let mut saved = None;
    while let Ok(furthest) = quorum.furthest_receipt().await {
        if let Some(shown) = furthest.filter(|shown| Some(shown.position()) > saved) {
            let (path, bytes) = (file.clone(), encode(&shown));
            match spawn_blocking(move || replace(&path, &bytes)).await {
                Ok(Ok(())) => saved = Some(shown.position()),
                Ok(Err(error)) => {
                    warn!(file = %file.display(), %error, "cannot save the newest receipt");
                    sleep(RECEIPT_RETRY_GAP).await;
                }
                Err(_) => return,
            }
        }
        sleep(RECEIPT_SAVE_GAP).await;
    }
}

/// No receipt is longer than the frame that shows it.
fn load(file: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(file)?.take(FRAME_BYTES_MAX as u64).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// A power cut leaves the old contents or the new.
fn replace(file: &Path, bytes: &[u8]) -> io::Result<()> {
    let file = std::path::absolute(file)?;
    let mut draft = file.clone().into_os_string();
    draft.push(".new");
    let mut written = File::create(&draft)?;
    written.write_all(bytes)?;
    written.sync_all()?;
    fs::rename(draft, &file)?;
    file.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}
