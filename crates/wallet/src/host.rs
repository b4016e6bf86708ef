//! Where a wallet gets the time and its random numbers, so that a test can replay a run.

use std::{sync::Arc, time::SystemTime};

use parking_lot::Mutex;
use rand::{
    RngExt, SeedableRng,
    distr::{Distribution, StandardUniform},
    rngs::StdRng,
};

/// The clock and the random numbers of the wallets that it opens. By default they are the system's.
///
/// It covers all that a wallet writes down. The nonces of questions change no outcome, and are not covered.
#[derive(Clone, Default)]
pub struct Host(Option<Arc<Simulated>>);

struct Simulated {
    rng: Mutex<StdRng>,
    clock: Box<dyn Fn() -> u64 + Send + Sync>,
}

impl Host {
    /// For tests only: whoever knows `seed` can predict the wallet's salts. `clock` gives Unix seconds.
    pub fn simulated(seed: u64, clock: impl Fn() -> u64 + Send + Sync + 'static) -> Self {
        let rng = Mutex::new(StdRng::seed_from_u64(seed));
        Self(Some(Arc::new(Simulated { rng, clock: Box::new(clock) })))
    }

    /// The next random value.
    pub fn random<T>(&self) -> T
    where
        StandardUniform: Distribution<T>,
    {
        self.0.as_ref().map_or_else(rand::random, |it| it.rng.lock().random())
    }

    pub(crate) fn now_s(&self) -> u64 {
        self.0.as_ref().map_or_else(now_s, |it| (it.clock)())
    }
}

/// Unix time, as the history and the expiry of requests have it.
#[expect(clippy::disallowed_methods, reason = "people and payees go by wall time")]
pub fn now_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
