//! Sessions straight to the guardians, for the contenders of races and for closing the books.

use std::{
    path::PathBuf,
    sync::{Arc, mpsc},
    thread,
};

use anyhow::{Context, Result};
use commonware_runtime::{Runner as _, Supervisor};
use commonware_utils::sync::Mutex;
use harbormint_client::{Config, Direction, Quorum};
use harbormint_protocol::{Attested, Federation, GuardianId, Reply, decode, limits::GUARDIANS_MAX};
use harbormint_runtime as runtime;
use tokio::sync::oneshot;

use super::diary::Diary;

/// The product's own client, on a runtime of its own. Every frame goes into the record.
pub struct Direct {
    pub quorum: Quorum,
    last_frames: Arc<Mutex<Vec<Vec<u8>>>>,
    /// The runtime ends when this is dropped.
    _running: oneshot::Sender<()>,
}

impl Direct {
    /// The runtime insists on a `folder`, and leaves it empty.
    pub fn start(federation: Arc<Federation>, diary: Diary, folder: PathBuf) -> Result<Self> {
        let last_frames = Arc::new(Mutex::new(vec![Vec::new(); GUARDIANS_MAX]));
        let frames = last_frames.clone();
        let tap = move |guardian: GuardianId, direction, frame: &[u8]| {
            diary.frame(guardian, direction, frame);
            if direction == Direction::Received {
                frame.clone_into(&mut frames.lock()[guardian.index()]);
            }
        };
        let workers = thread::available_parallelism()?;
        let config = Config { tap: Some(Arc::new(tap)), workers, ..Config::new(federation) };

        let ((sender, started), (_running, stopped)) = (mpsc::sync_channel(1), oneshot::channel());
        thread::Builder::new().name("direct".into()).spawn(move || {
            let settings = runtime::Config::new().with_storage_directory(folder);
            runtime::Runner::new(settings).start(|context| async move {
                _ = sender.send(Quorum::start(context.child("quorum"), config));
                _ = stopped.await;
            });
        })?;
        Ok(Self {
            quorum: started.recv().context("the client did not start")?,
            last_frames,
            _running,
        })
    }

    /// A statement from the last frame that `guardian` sent, if that was a bulletin of its own.
    pub fn last_word(&self, guardian: GuardianId) -> Option<Attested> {
        let Ok(Reply::Bulletin(bulletin)) = decode(&self.last_frames.lock()[guardian.index()])
        else {
            return None;
        };
        let bulletin = bulletin.open(self.quorum.federation())?;
        (bulletin.header().guardian == guardian).then(|| bulletin.attested(0))
    }
}
