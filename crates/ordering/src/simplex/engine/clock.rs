//! A clock for the engine that we can slow down, or stop.
//!
//! Simplex's timeouts are fixed when it is made. Rather than restart it to change them, we give it
//! a runtime whose time passes at the pace we choose.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_macros::select;
use commonware_p2p::{LimitedSender, Recipients};
use commonware_runtime::Clock;
use commonware_utils::sync::Mutex;
use tokio::sync::Notify;

/// The engine sleeps until the end of time when it has nothing to do, and that cannot be multiplied.
const NAP_MAX: Duration = Duration::from_secs(3600);

/// Sets the pace of the engine's time.
pub(crate) struct Dial<E> {
    real: E,
    pace: Mutex<Pace>,
    turned: Notify,
}

/// Since the real time `real`, when it showed `shown`, the clock has run `slowdown` times slower.
/// With none, it has stood still.
#[derive(Clone, Copy)]
struct Pace {
    real: SystemTime,
    shown: SystemTime,
    slowdown: Option<u32>,
}

impl<E: Clock> Dial<E> {
    pub fn new(real: E) -> Arc<Self> {
        let now = real.current();
        let pace = Mutex::new(Pace { real: now, shown: now, slowdown: Some(1) });
        Arc::new(Self { real, pace, turned: Notify::new() })
    }

    /// Makes every timeout, running ones too, last `slowdown` times as long as configured, or for ever.
    pub fn set_slowdown(&self, slowdown: Option<u32>) {
        if self.pace.lock().slowdown != slowdown {
            self.turn(Duration::ZERO, slowdown);
        }
    }

    /// Moves the clock forward, so that the timeouts within `skipped` fire now.
    pub fn skip(&self, skipped: Duration) {
        let slowdown = self.pace.lock().slowdown;
        self.turn(skipped, slowdown);
    }

    fn turn(&self, skipped: Duration, slowdown: Option<u32>) {
        let shown = self.now() + skipped;
        *self.pace.lock() = Pace { real: self.real.current(), shown, slowdown };
        self.turned.notify_waiters();
    }

    pub fn now(&self) -> SystemTime {
        let pace = *self.pace.lock();
        let passed = crate::elapsed(pace.real, self.real.current());
        pace.shown + pace.slowdown.map_or(Duration::ZERO, |slowdown| passed / slowdown)
    }

    pub async fn sleep_until(self: Arc<Self>, deadline: SystemTime) {
        loop {
            let turned = self.turned.notified();
            let left = crate::elapsed(self.now(), deadline);
            if left.is_zero() {
                return;
            }
            let nap = self.pace.lock().slowdown.map_or(NAP_MAX, |it| left.min(NAP_MAX) * it);
            select! {
                () = turned => {},
                () = self.real.sleep(nap) => {},
            }
        }
    }
}

/// A sender whose "try again at" is on the engine's clock, and not on the real one.
///
/// The two drift apart without bound. An engine that is ahead would try again in a loop that never
/// yields, and one that is behind would wait for as long as it is behind.
pub(crate) struct Retimed<S, E>(pub S, pub Arc<Dial<E>>);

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
            let wait =
                crate::elapsed(dial.real.current(), real) / dial.pace.lock().slowdown.unwrap_or(1);
            dial.now() + wait.max(Duration::from_millis(1))
        })
    }
}
