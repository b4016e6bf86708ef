//! What production code is handed in place of the real runtime.

use std::{
    convert::Infallible,
    fmt::Display,
    future::poll_fn,
    net::{IpAddr, SocketAddr},
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Network, Resolver, Spawner, Storage,
    Supervisor, deterministic,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use harbormint_runtime::{Monotonic, Uptime};
use rand_core::{TryCryptoRng, TryRng};

use super::{disk, machine::Process, network};

/// A task's view of its machine, with the clock that the real programs make for themselves.
pub type Context = Monotonic<Bare>;

/// The machine as commonware's real runtime shows one: its `Clock` is the wall clock.
pub struct Bare {
    inner: deterministic::Context,
    process: Arc<Process>,
}

impl Bare {
    pub(super) fn new(inner: deterministic::Context, process: Arc<Process>) -> Self {
        Self { inner, process }
    }

    /// The time since the simulation began, by no machine's clock.
    pub fn true_time(&self) -> Duration {
        self.inner.current().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
    }
}

impl Supervisor for Bare {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self::new(self.inner.child(label), self.process.clone())
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        Self::new(self.inner.with_attribute(key, value), self.process)
    }
}

impl Spawner for Bare {
    fn shared(self, _blocking: bool) -> Self {
        self
    }

    fn dedicated(self) -> Self {
        self
    }

    fn spawn<F, Fut, T>(self, f: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { inner, process } = self;
        inner.spawn(move |inner| {
            let mut task = Box::pin(f(Self::new(inner, process.clone())));
            poll_fn(move |cx| process.poll(task.as_mut(), cx))
        })
    }

    async fn stop(self, _value: i32, _timeout: Option<Duration>) -> Result<(), Error> {
        // The signal would reach every machine.
        Err(Error::Closed)
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl Metrics for Bare {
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

impl Clock for Bare {
    fn current(&self) -> SystemTime {
        let origin = self.process.skew.lock().origin;
        origin + self.uptime()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep(self.process.skew.lock().stretch(duration))
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.sleep(deadline.duration_since(self.current()).unwrap_or_default())
    }
}

impl Uptime for Bare {
    fn uptime(&self) -> Duration {
        self.process.read_clock(self.true_time())
    }
}

impl governor::clock::Clock for Bare {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for Bare {}

impl Network for Bare {
    type Listener = network::Listener;

    async fn bind(&self, socket: SocketAddr) -> Result<network::Listener, Error> {
        self.process.network.bind(self.process.machine, socket)
    }

    async fn dial(&self, socket: SocketAddr) -> Result<(network::Sink, network::Stream), Error> {
        self.process.network.dial(self.process.machine, socket).await
    }
}

impl Resolver for Bare {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        self.inner.resolve(host).await
    }
}

impl Storage for Bare {
    type Blob = disk::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(disk::Blob, u64, BlobVersion), Error> {
        self.process.disk.open(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.process.disk.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.process.disk.scan(partition)
    }
}

impl TryRng for Bare {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        self.inner.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        self.inner.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.inner.try_fill_bytes(bytes)
    }
}

impl TryCryptoRng for Bare {}
