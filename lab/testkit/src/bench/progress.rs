//! Tells the person who waits what is going on, on standard error.

use std::{
    fmt::Display,
    sync::atomic::{AtomicU64, Ordering},
    time::Instant,
};

use indicatif::{HumanCount, ProgressBar, ProgressStyle};

use super::limits::LOG_LINE_INTERVAL_S;

/// One long step: a bar on a terminal, and a line every few seconds in a log.
pub struct Progress {
    step: &'static str,
    bar: ProgressBar,
    began: Instant,
    lines: AtomicU64,
}

/// Announces a step that has no measure.
pub fn say(what: impl Display) {
    eprintln!("{what}");
}

impl Progress {
    pub fn new(step: &'static str, total: u64) -> Self {
        let style = ProgressStyle::with_template("{prefix} {bar:24} {human_pos}/{human_len} {msg}");
        let bar = ProgressBar::new(total).with_style(style.expect("the template is valid"));
        Self { step, bar: bar.with_prefix(step), began: Instant::now(), lines: AtomicU64::new(0) }
    }

    pub fn advance(&self, done: u64) {
        self.bar.inc(done);
        let due = self.began.elapsed().as_secs() / LOG_LINE_INTERVAL_S;
        if self.bar.is_hidden() && self.lines.fetch_max(due, Ordering::Relaxed) < due {
            let (done, total) = (self.bar.position(), self.bar.length().unwrap_or(0));
            let (done, total) = (HumanCount(done), HumanCount(total));
            say(format_args!("{}: {done}/{total} {}", self.step, self.bar.message()));
        }
    }

    pub fn comment(&self, message: String) {
        self.bar.set_message(message);
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
        let (done, seconds) = (HumanCount(self.bar.position()), self.began.elapsed().as_secs_f64());
        say(format_args!("{}: {done} in {seconds:.1} s", self.step));
    }
}
