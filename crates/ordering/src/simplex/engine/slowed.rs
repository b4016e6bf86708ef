//! The runtime that the engine is given: its clock follows a dial, and its disk has a fuse.

use std::{
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_runtime::{BlobVersion, Clock, Error, Storage};
use harbormint_disk::Partition;
use harbormint_runtime::Overlay;

use super::clock::Dial;
use crate::{
    Runtime,
    simplex::vote_log::{
        fuse::{Fuse, Fused},
        stock::Stock,
        vote_watermark::{VoteWatermark, view_of},
    },
};

/// The runtime `E`, but for its clock, and with a fuse on its disk.
pub(crate) type Slowed<E> = Overlay<E, DialledClock<E>, FusedDisk<E>>;

pub(crate) struct DialledClock<E> {
    pub dial: Arc<Dial<E>>,
}

pub(crate) struct FusedDisk<E: Runtime> {
    inner: E,
    stock: Stock<E>,
    fuse: Fuse,
    watermark: VoteWatermark<E::Blob>,
}

pub(crate) fn slowed<E: Runtime>(
    context: E,
    dial: Arc<Dial<E>>,
    fuse: Fuse,
    watermark: VoteWatermark<E::Blob>,
) -> Slowed<E> {
    let stock = Stock::new(context.child("sections"));
    let disk = FusedDisk { inner: context.child("disk"), stock, fuse, watermark };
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

impl<E: Runtime> Storage for FusedDisk<E> {
    type Blob = Fused<E::Blob>;

    async fn open_versioned(
        &self,
        _: &str,
        name: &[u8],
        _: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        let view = view_of(name).expect("the journal has been read once already");
        let (blob, length) = self.fuse.pass(self.stock.open(view).await).await?;
        let (fuse, watermark) = (self.fuse.clone(), self.watermark.clone());
        let version = *Partition::VOTES.versions().end();
        Ok((Fused { blob, fuse, view, watermark, length: 0.into() }, length, version))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        if let Some(view) = name.and_then(view_of) {
            self.watermark.forget(view).await;
            self.fuse.pass(self.stock.prune(view).await).await?;
        }
        self.fuse.pass(self.inner.remove(partition, name).await).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        match self.inner.scan(partition).await {
            missing @ Err(Error::PartitionMissing(_)) => missing,
            names => {
                let mut names = self.fuse.pass(names).await?;
                names.retain(|name| Partition::VOTES.can_hold(name));
                Ok(names)
            }
        }
    }
}
