//! A clock that nobody can set.
//!
//! commonware's clock is the wall clock, and its libraries' timeouts and rate limiters read it. Set
//! back by an hour, it would stop them for an hour. They insist on the type `SystemTime`, so this
//! clock keeps the type: it reads the wall clock once, and counts on from there.

use std::time::{Duration, SystemTime};

use commonware_runtime::{Clock, Supervisor};

use crate::Overlay;

/// The runtime `E`, whose clock showed wall time at the start and has run evenly since.
pub type Monotonic<E> = Overlay<E, MonotonicClock<E>>;

/// A runtime that can also read its machine's monotonic clock, by which its `sleep` must go.
pub trait Uptime: Clock {
    /// The time since some fixed moment.
    fn uptime(&self) -> Duration;
}

/// The clock of a [`Monotonic`] runtime.
pub struct MonotonicClock<E> {
    machine: E,
    /// When the uptime was zero, by the wall clock as it stood at the start.
    origin: SystemTime,
}

/// Replaces `context`'s clock. Do it once for a process, so that all its times can be compared.
pub fn monotonic<E: Uptime + Supervisor>(context: E) -> Monotonic<E> {
    let origin = context.current() - context.uptime();
    let clock = MonotonicClock { machine: context.child("clock"), origin };
    Overlay::new(context).with_clock(clock)
}

impl<E: Uptime> Clock for MonotonicClock<E> {
    fn current(&self) -> SystemTime {
        self.origin + self.machine.uptime()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<E> {
        self.machine.sleep(duration)
    }

    fn sleep_until(&self, at: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<E> {
        self.sleep(at.duration_since(self.current()).unwrap_or_default())
    }
}

impl<E: Uptime> governor::clock::Clock for MonotonicClock<E> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<E: Uptime> governor::clock::ReasonablyRealtime for MonotonicClock<E> {}
