//! A clock for the engine that we can slow down.
//!
//! Simplex's timeouts are fixed when it is made. Rather than restart it to change them, we give it
//! a runtime whose time passes at the pace we choose.

use std::{
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_macros::select;
use commonware_p2p::{LimitedSender, Recipients};
use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Spawner, Storage, Supervisor,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use commonware_utils::sync::Mutex;
use rand_core::{TryCryptoRng, TryRng};
use tokio::sync::Notify;

use super::fuse::{Fuse, Fused};

/// The engine sleeps until the end of time when it has nothing to do, and that cannot be multiplied.
const NAP_MAX: Duration = Duration::from_secs(3600);

/// Sets the pace of the engine's time.
pub(super) struct Dial<E> {
    real: E,
    pace: Mutex<Pace>,
    turned: Notify,
}

/// Since the real time `real`, when it showed `shown`, the clock has run `slowdown` times slower.
#[derive(Clone, Copy)]
struct Pace {
    real: SystemTime,
    shown: SystemTime,
    slowdown: u32,
}

impl<E: Clock> Dial<E> {
    pub fn new(real: E) -> Arc<Self> {
        let now = real.current();
        let pace = Mutex::new(Pace { real: now, shown: now, slowdown: 1 });
        Arc::new(Self { real, pace, turned: Notify::new() })
    }

    /// Makes every timeout, running ones too, last `slowdown` times as long as configured.
    pub fn set_slowdown(&self, slowdown: u32) {
        if self.pace.lock().slowdown != slowdown {
            self.turn(Duration::ZERO, slowdown);
        }
    }

    /// Moves the clock forward, so that the timeouts within `skipped` fire now.
    pub fn skip(&self, skipped: Duration) {
        let slowdown = self.pace.lock().slowdown;
        self.turn(skipped, slowdown);
    }

    fn turn(&self, skipped: Duration, slowdown: u32) {
        let shown = self.now() + skipped;
        *self.pace.lock() = Pace { real: self.real.current(), shown, slowdown };
        self.turned.notify_waiters();
    }

    fn now(&self) -> SystemTime {
        let pace = *self.pace.lock();
        pace.shown + crate::elapsed(pace.real, self.real.current()) / pace.slowdown
    }

    async fn sleep_until(self: Arc<Self>, deadline: SystemTime) {
        loop {
            let turned = self.turned.notified();
            let left = crate::elapsed(self.now(), deadline);
            if left.is_zero() {
                return;
            }
            let slowdown = self.pace.lock().slowdown;
            select! {
                () = turned => {},
                () = self.real.sleep(left.min(NAP_MAX) * slowdown) => {},
            }
        }
    }
}

/// A sender whose "try again at" is on the engine's clock, and not on the real one.
///
/// The two drift apart without bound. An engine that is ahead would try again in a loop that never
/// yields, and one that is behind would wait for as long as it is behind.
pub(super) struct Retimed<S, E>(pub S, pub Arc<Dial<E>>);

impl<S: Clone, E> Clone for Retimed<S, E> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), self.1.clone())
    }
}

impl<S: LimitedSender, E: Clock> LimitedSender for Retimed<S, E> {
    type PublicKey = S::PublicKey;
    type Checked<'a> = S::Checked<'a>;

    fn check(&mut self, to: Recipients<S::PublicKey>) -> Result<S::Checked<'_>, SystemTime> {
        let Self(sender, dial) = self;
        sender.check(to).map_err(|real| {
            let wait = crate::elapsed(dial.real.current(), real) / dial.pace.lock().slowdown;
            dial.now() + wait.max(Duration::from_millis(1))
        })
    }
}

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
