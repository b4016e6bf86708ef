//! One runtime made of another's tasks, and of any clock, disk and network.

use std::{
    fmt::Display,
    net::{IpAddr, SocketAddr},
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Network, Resolver, SinkOf, Spawner, Storage,
    StreamOf, Supervisor,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use rand_core::{TryCryptoRng, TryRng};

/// The runtime `E` with the clock `C`, the disk `D` and the network `N`. Its children inherit them.
///
/// A replacement implements only its own trait. All the forwarding is here.
pub struct Overlay<E, C = E, D = E, N = E> {
    inner: E,
    parts: Parts<C, D, N>,
}

struct Parts<C, D, N> {
    clock: Arc<C>,
    disk: Arc<D>,
    network: Arc<N>,
}

impl<E: Supervisor> Overlay<E> {
    /// `inner`, with nothing replaced yet.
    pub fn new(inner: E) -> Self {
        let own = Arc::new(inner.child("overlaid"));
        Self { inner, parts: Parts { clock: own.clone(), disk: own.clone(), network: own } }
    }
}

impl<E, C, D, N> Overlay<E, C, D, N> {
    /// Replaces the clock.
    pub fn with_clock<T: Clock>(self, clock: T) -> Overlay<E, T, D, N> {
        let Parts { disk, network, .. } = self.parts;
        Overlay { inner: self.inner, parts: Parts { clock: Arc::new(clock), disk, network } }
    }

    /// Replaces the disk.
    pub fn with_disk<T: Storage>(self, disk: T) -> Overlay<E, C, T, N> {
        let Parts { clock, network, .. } = self.parts;
        Overlay { inner: self.inner, parts: Parts { clock, disk: Arc::new(disk), network } }
    }

    /// Replaces the network, which also resolves names.
    pub fn with_network<T: Network>(self, network: T) -> Overlay<E, C, D, T> {
        let Parts { clock, disk, .. } = self.parts;
        Overlay { inner: self.inner, parts: Parts { clock, disk, network: Arc::new(network) } }
    }

    /// The clock.
    pub fn clock(&self) -> &C {
        &self.parts.clock
    }

    /// The runtime underneath.
    pub fn inner(&self) -> &E {
        &self.inner
    }
}

/// What every part of a runtime is.
trait Part: Send + Sync + 'static {}

impl<T: Send + Sync + 'static> Part for T {}

impl<E: Part, C: Clock, D: Part, N: Part> Clock for Overlay<E, C, D, N> {
    fn current(&self) -> SystemTime {
        self.parts.clock.current()
    }

    fn sleep(&self, time: Duration) -> impl Future<Output = ()> + Send + 'static + use<E, C, D, N> {
        self.parts.clock.sleep(time)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<E, C, D, N> {
        self.parts.clock.sleep_until(deadline)
    }
}

impl<E, C: Clock, D, N> governor::clock::Clock for Overlay<E, C, D, N> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.parts.clock.current()
    }
}

impl<E, C: Clock, D, N> governor::clock::ReasonablyRealtime for Overlay<E, C, D, N> {}

impl<E: Part, C: Part, D: Storage, N: Part> Storage for Overlay<E, C, D, N> {
    type Blob = D::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(D::Blob, u64, BlobVersion), Error> {
        self.parts.disk.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.parts.disk.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.parts.disk.scan(partition).await
    }
}

impl<E: Part, C: Part, D: Part, N: Network> Network for Overlay<E, C, D, N> {
    type Listener = N::Listener;

    async fn bind(&self, socket: SocketAddr) -> Result<N::Listener, Error> {
        self.parts.network.bind(socket).await
    }

    async fn dial(&self, socket: SocketAddr) -> Result<(SinkOf<N>, StreamOf<N>), Error> {
        self.parts.network.dial(socket).await
    }
}

impl<E: Part, C: Part, D: Part, N: Resolver> Resolver for Overlay<E, C, D, N> {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        self.parts.network.resolve(host).await
    }
}

impl<E: Supervisor, C: Part, D: Part, N: Part> Supervisor for Overlay<E, C, D, N> {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        let Parts { clock, disk, network } = &self.parts;
        let parts = Parts { clock: clock.clone(), disk: disk.clone(), network: network.clone() };
        Self { inner: self.inner.child(label), parts }
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        Self { inner: self.inner.with_attribute(key, value), ..self }
    }
}

impl<E: Spawner, C: Part, D: Part, N: Part> Spawner for Overlay<E, C, D, N> {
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
        let Self { inner, parts } = self;
        inner.spawn(move |inner| task(Self { inner, parts }))
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl<E: Metrics, C: Part, D: Part, N: Part> Metrics for Overlay<E, C, D, N> {
    fn register<L: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: L,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.inner.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.inner.encode()
    }
}

impl<E: TryRng, C, D, N> TryRng for Overlay<E, C, D, N> {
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

impl<E: TryCryptoRng, C, D, N> TryCryptoRng for Overlay<E, C, D, N> {}
