//! The runtime that the engine is given. All but its clock and its disk is passed straight through.

use std::{
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Spawner, Storage, Supervisor,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use rand_core::{TryCryptoRng, TryRng};

use super::{
    clock::Dial,
    fuse::{Fuse, Fused},
};

/// The runtime `E`, but for its clock, and with a fuse on its disk.
pub(super) struct Slowed<E> {
    pub inner: E,
    pub dial: Arc<Dial<E>>,
    pub fuse: Fuse,
}

impl<E: Clock> Clock for Slowed<E> {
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

impl<E: Clock> governor::clock::Clock for Slowed<E> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.dial.now()
    }
}

impl<E: Clock> governor::clock::ReasonablyRealtime for Slowed<E> {}

impl<E: Supervisor> Supervisor for Slowed<E> {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self { inner: self.inner.child(label), dial: self.dial.clone(), fuse: self.fuse.clone() }
    }

    fn with_attribute(self, key: &'static str, value: impl std::fmt::Display) -> Self {
        Self { inner: self.inner.with_attribute(key, value), ..self }
    }
}

impl<E: Spawner> Spawner for Slowed<E> {
    fn shared(self, blocking: bool) -> Self {
        Self { inner: self.inner.shared(blocking), ..self }
    }

    fn dedicated(self) -> Self {
        Self { inner: self.inner.dedicated(), ..self }
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { inner, dial, fuse } = self;
        inner.spawn(move |inner| task(Self { inner, dial, fuse }))
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl<E: Metrics> Metrics for Slowed<E> {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.inner.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.inner.encode()
    }
}

impl<E: Storage> Storage for Slowed<E> {
    type Blob = Fused<E::Blob>;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        let opened = self.inner.open_versioned(partition, name, versions).await;
        let (blob, length, version) = self.fuse.pass(opened).await?;
        Ok((Fused(blob, self.fuse.clone()), length, version))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        match self.inner.remove(partition, name).await {
            missing @ Err(Error::BlobMissing(..) | Error::PartitionMissing(_)) => missing,
            removed => self.fuse.pass(removed).await,
        }
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.inner.scan(partition).await
    }
}

impl<E: TryRng> TryRng for Slowed<E> {
    type Error = E::Error;

    fn try_next_u32(&mut self) -> Result<u32, E::Error> {
        self.inner.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, E::Error> {
        self.inner.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), E::Error> {
        self.inner.try_fill_bytes(bytes)
    }
}

impl<E: TryCryptoRng> TryCryptoRng for Slowed<E> {}
