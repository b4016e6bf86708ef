//! Counts what a run really reached, from what the code logs.
//!
//! Every log line of ours is a branch worth knowing about, so production code needs no other
//! marks. The simulator logs its own faults in the same way.

use std::{
    collections::BTreeMap,
    fmt::{self, Write as _},
    sync::{Arc, OnceLock},
    time::Duration,
};

use commonware_utils::sync::Mutex;
use tracing::{
    Event, Level, Metadata, Subscriber,
    field::{Field, Visit},
    span,
    subscriber::Interest,
};

use super::runtime::running_machine;

/// How often each line was logged, by crate and message.
pub type Coverage = BTreeMap<(&'static str, String), u64>;

/// Listens to one run, on that run's thread.
pub(super) struct Listener {
    pub coverage: Mutex<Coverage>,
    /// Prints every line up to this level, whoever logs it.
    pub print: Option<Level>,
    pub clock: OnceLock<Clock>,
}

/// The simulated time, for as long as the run lasts.
pub(super) type Clock = Box<dyn Fn() -> Option<Duration> + Send + Sync>;

#[derive(Default)]
struct Line {
    message: String,
    fields: String,
}

impl Listener {
    pub fn new(print: Option<Level>) -> Arc<Self> {
        Arc::new(Self { coverage: Mutex::default(), print, clock: OnceLock::new() })
    }

    fn prints(&self, metadata: &Metadata) -> bool {
        self.print.is_some_and(|level| *metadata.level() <= level)
    }
}

impl Subscriber for Listener {
    fn register_callsite(&self, _: &'static Metadata<'static>) -> Interest {
        Interest::sometimes()
    }

    fn enabled(&self, metadata: &Metadata) -> bool {
        metadata.is_event() && (self.prints(metadata) || counted_crate(metadata).is_some())
    }

    fn event(&self, event: &Event) {
        let (metadata, mut line) = (event.metadata(), Line::default());
        event.record(&mut line);
        if self.prints(metadata) {
            let time = self.clock.get().and_then(|clock| clock()).unwrap_or_default().as_secs_f64();
            let machine = running_machine().map_or("-".into(), |machine| machine.to_string());
            let (level, target) = (metadata.level(), metadata.target());
            println!("{time:9.4} {machine:>2} {level:5} {target}: {}{}", line.message, line.fields);
        }
        if let Some(name) = counted_crate(metadata) {
            *self.coverage.lock().entry((name, without_numbers(&line.message))).or_default() += 1;
        }
    }

    fn new_span(&self, _: &span::Attributes) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record) {}

    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}

    fn enter(&self, _: &span::Id) {}

    fn exit(&self, _: &span::Id) {}
}

impl Visit for Line {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        // Writing to a string cannot fail.
        _ = match field.name() {
            "message" => write!(self.message, "{value:?}"),
            name => write!(self.fields, " {name}={value:?}"),
        };
    }
}

fn counted_crate<'a>(metadata: &Metadata<'a>) -> Option<&'a str> {
    let name = metadata.target().strip_prefix("harbormint_")?.split("::").next();
    name.filter(|_| *metadata.level() <= Level::DEBUG)
}

/// So that "3 blocks to go" and "4 blocks to go" count as one line.
fn without_numbers(message: &str) -> String {
    let words = message.split(' ').map(|word| if word.parse::<u64>().is_ok() { "N" } else { word });
    words.collect::<Vec<_>>().join(" ")
}
