//! Work that blocks must stay off the async threads.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::thread::{self, ThreadId};

use commonware_runtime::{BlobVersion, Error, Runner as _, Storage, Supervisor};
use commonware_utils::sync::Mutex;
use harbormint_disk::{Partition, Quarantine};
use harbormint_runtime::{Config, Context, Overlay, Runner};
use harbormint_store::{Files, transfer};

use crate::build;
use crate::federation::config;
use crate::pipe::dead_end;

/// A disk that notes which threads open a segment in the quarantine.
struct Watched(Context, Arc<Mutex<Vec<ThreadId>>>);

/// Bug 589. Whoever opens a copy may have to write all of it again, with calls that block.
#[test]
fn a_fetch_opens_no_copy_in_the_quarantine_on_its_own_thread() {
    let disk = tempfile::tempdir().unwrap();
    let runner = || Runner::new(Config::new().with_storage_directory(disk.path()));
    let file =
        runner().start(async |context| build(&Files::open(context).await.unwrap(), 0..10).await);
    runner().start(async |context| {
        Quarantine::default().take(&context, Partition::SEGMENTS, &file.hash).await.unwrap();
        let openers = Arc::default();
        let watched = Watched(context.child("disk"), Arc::clone(&openers));
        let context = Overlay::new(context).with_disk(watched);
        let files = Files::open(context.child("files")).await.unwrap();
        transfer::start(context, files, config(&[]), dead_end()).fetch(&[file]).await.unwrap();

        let openers = openers.lock();
        assert!(!openers.is_empty() && !openers.contains(&thread::current().id()), "{openers:?}");
    });
}

impl Storage for Watched {
    type Blob = <Context as Storage>::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        if partition == "damaged-segments" {
            self.1.lock().push(thread::current().id());
        }
        self.0.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.0.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.0.scan(partition).await
    }
}
