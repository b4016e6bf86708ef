//! Keeps any one warning or error from filling the disk, whoever can provoke it.

use std::{
    collections::BTreeMap,
    sync::{Mutex, PoisonError},
    time::{Duration, Instant},
};

use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

/// One place in the code may log so many lines at once,
const BURST: u32 = 1_000;

/// and then one in each such time. Further ones are lost.
const GAP: Duration = Duration::from_secs(1);

/// For each place in the code, the time at which it has its whole burst again.
#[derive(Default)]
pub struct Repeats(Mutex<BTreeMap<&'static str, Instant>>);

impl Repeats {
    fn allows(&self, place: &'static str, now: Instant) -> bool {
        let mut places = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let rested_at = places.entry(place).or_insert(now);
        let is_allowed = *rested_at < now + BURST * GAP;
        if is_allowed {
            *rested_at = now.max(*rested_at) + GAP;
        }
        is_allowed
    }
}

impl<S: Subscriber> Layer<S> for Repeats {
    /// Whoever asks for the lower levels wants all their lines.
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        *event.metadata().level() > Level::WARN
            || self.allows(event.metadata().name(), Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_that_floods_is_thinned_out_and_silences_no_other() {
        let (repeats, start) = (Repeats::default(), Instant::now());
        let logged = |place, gaps: u32| {
            (0..2 * BURST).filter(|_| repeats.allows(place, start + gaps * GAP)).count() as u32
        };
        assert_eq!([logged("a", 0), logged("b", 0), logged("a", 3)], [BURST, BURST, 3]);
        assert_eq!(logged("a", 5 * BURST), BURST);
    }
}
