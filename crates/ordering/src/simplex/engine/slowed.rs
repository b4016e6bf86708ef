//! The runtime that the engine is given: its clock follows a dial, and a disk error stops it.

use std::{
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_runtime::{BlobVersion, Clock, Error, Storage};
use harbormint_disk::Partition;
use harbormint_runtime::Overlay;
use tokio::sync::mpsc;

use super::clock::Dial;
use crate::{
    Runtime,
    limits::JOURNAL_OBSOLETE_SECTIONS_MAX,
    simplex::vote_log::{
        fail_stop::{FailStop, FailStopBlob},
        stock::Stock,
        vote_watermark::{VoteWatermark, view_of},
    },
};

/// The runtime `E`, but for its clock, and with a fail-stop disk.
pub(crate) type Slowed<E> = Overlay<E, DialledClock<E>, FailStopDisk<E>>;

pub(crate) struct DialledClock<E> {
    pub dial: Arc<Dial<E>>,
}

pub(crate) struct FailStopDisk<E: Runtime> {
    inner: E,
    stock: Arc<Stock<E>>,
    /// The views whose sections are still to be deleted, oldest first.
    obsolete: mpsc::Sender<u64>,
    fail_stop: FailStop,
    watermark: VoteWatermark<E::Blob>,
}

pub(crate) fn slowed<E: Runtime>(
    context: E,
    dial: Arc<Dial<E>>,
    fail_stop: FailStop,
    watermark: VoteWatermark<E::Blob>,
) -> Slowed<E> {
    let stock = Arc::new(Stock::new(context.child("sections")));
    // Each deletion takes an fsync of the folder, for which no vote should wait.
    let (obsolete, mut views) = mpsc::channel(JOURNAL_OBSOLETE_SECTIONS_MAX);
    let (pruner, stop) = (stock.clone(), fail_stop.clone());
    context.child("pruner").spawn(|_| async move {
        while let Some(view) = views.recv().await {
            let _ = stop.pass(pruner.remove(view).await).await;
        }
    });
    let disk = FailStopDisk { inner: context.child("disk"), stock, obsolete, fail_stop, watermark };
    Overlay::new(context).with_clock(DialledClock { dial }).with_disk(disk)
}

impl<E: Clock> Clock for DialledClock<E> {
    fn current(&self) -> SystemTime {
        self.dial.now()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<E> {
        self.dial.clone().sleep_until(self.dial.now() + duration)
    }

    fn sleep_until(&self, at: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<E> {
        self.dial.clone().sleep_until(at)
    }
}

impl<E: Clock> governor::clock::Clock for DialledClock<E> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.dial.now()
    }
}

impl<E: Clock> governor::clock::ReasonablyRealtime for DialledClock<E> {}

impl<E: Runtime> Storage for FailStopDisk<E> {
    type Blob = FailStopBlob<E::Blob>;

    async fn open_versioned(
        &self,
        _: &str,
        name: &[u8],
        _: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        let view = view_of(name).expect("the journal has been read once already");
        let (blob, length) = self.fail_stop.pass(self.stock.open(view).await).await?;
        let (fail_stop, watermark) = (self.fail_stop.clone(), self.watermark.clone());
        let version = *Partition::VOTES.versions().end();
        Ok((FailStopBlob { blob, fail_stop, view, watermark, length: 0.into() }, length, version))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let Some(view) = name.and_then(view_of) else {
            return self.fail_stop.pass(self.inner.remove(partition, name).await).await;
        };
        self.watermark.forget(view).await;
        self.fail_stop.pass(self.obsolete.send(view).await.map_err(|_| Error::Closed)).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        match self.inner.scan(partition).await {
            missing @ Err(Error::PartitionMissing(_)) => missing,
            names => {
                let mut names = self.fail_stop.pass(names).await?;
                names.retain(|name| Partition::VOTES.can_hold(name));
                Ok(names)
            }
        }
    }
}
