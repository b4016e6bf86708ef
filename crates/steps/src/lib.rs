//! A trace of when requests pass each step of their way, from which the benchmark tells where the wait goes.
//!
//! It is off unless a process calls [`start`], and a probe then costs one load. It gains no speed.
//! Keep it off for a real mint: ids beside exact times help to link a member's requests. The
//! benchmark turns it on for its own servers. See journal/tracing-steps.md.

use std::{
    fs::File,
    io::{self, BufWriter, Write},
    num::NonZeroU64,
    sync::{OnceLock, mpsc},
    thread,
    time::{Duration, SystemTime},
};

use harbormint_protocol::{GuardianId, RequestId};
use serde::{Deserialize, Serialize};

/// The variable that turns the trace on. `64:FILE` appends one request in 64 to that file.
pub const VARIABLE: &str = "HARBORMINT_TRACE";

/// The trace is written this often, so that no probe wakes a thread or waits for a disk.
const WRITE_INTERVAL: Duration = Duration::from_millis(100);

/// Events that may wait for the disk. Further ones are lost.
const BACKLOG_MAX: usize = 1 << 14;

static TRACE: OnceLock<Trace> = OnceLock::new();

/// What has just happened, in the order of a request's way.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    /// A gateway has taken the request.
    Submitted,
    /// A guardian has been asked to order it. That guardian is its author.
    Offered,
    /// The author has verified it, and put it in a batch of its lane.
    Batched,
    /// Another guardian has verified that batch, so long after it came.
    Verified(Duration),
    /// The leader has proposed a block.
    Proposed,
    /// A guardian holds a block, and knows it to be final.
    Committed,
    /// A guardian's ledger has decided the request, in the block at this height.
    Decided(u64),
    /// A guardian is sending its acceptance and its shares.
    Sent,
    /// The gateway has this guardian's shares.
    Heard(GuardianId),
    /// The gateway has the whole answer.
    Answered,
}

/// One line of the file, as JSON.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    /// By the wall clock, which is all that processes have in common.
    pub time: SystemTime,
    /// What happened.
    pub step: Step,
    /// A block's height, or the first bytes of a request's id.
    pub subject: u64,
}

struct Trace {
    one_in: NonZeroU64,
    events: mpsc::SyncSender<Event>,
}

/// Turns the trace on for this process. `setting` is a value of [`VARIABLE`].
pub fn start(setting: &str) -> io::Result<()> {
    let trace = Trace::open(setting)?;
    TRACE.set(trace).map_err(|_| io::Error::other("the trace is on already"))
}

/// Notes that these requests have passed `step`. While the trace is off, `ids` is not read.
pub fn requests(step: Step, ids: impl IntoIterator<Item = RequestId>) {
    if let Some(trace) = TRACE.get() {
        trace.requests(step, ids);
    }
}

/// Notes that the block at `height` has passed `step`.
pub fn block(step: Step, height: u64) {
    if let Some(trace) = TRACE.get() {
        trace.note(step, height);
    }
}

impl Step {
    /// Whether its subject is a block, and not a request.
    pub fn is_of_block(self) -> bool {
        matches!(self, Self::Proposed | Self::Committed)
    }
}

impl Trace {
    fn open(setting: &str) -> io::Result<Self> {
        let parts = setting.split_once(':').and_then(|(n, path)| Some((n.parse().ok()?, path)));
        let (one_in, path) = parts.ok_or_else(|| io::Error::other("it must look like 64:FILE"))?;
        let file = File::options().create(true).append(true).open(path)?;
        let (events, waiting) = mpsc::sync_channel(BACKLOG_MAX);
        thread::Builder::new().name("trace".into()).spawn(move || write(&waiting, file))?;
        Ok(Self { one_in, events })
    }

    /// The id decides whether a request is in the sample, so all processes choose alike.
    fn requests(&self, step: Step, ids: impl IntoIterator<Item = RequestId>) {
        let subject = |id: RequestId| u64::from_le_bytes(*id.0.first_chunk().expect("it has 32"));
        let sample = ids.into_iter().map(subject).filter(|subject| *subject % self.one_in == 0);
        sample.for_each(|subject| self.note(step, subject));
    }

    #[expect(clippy::disallowed_methods, reason = "the times of several processes are compared")]
    fn note(&self, step: Step, subject: u64) {
        _ = self.events.try_send(Event { time: SystemTime::now(), step, subject });
    }
}

fn write(waiting: &mpsc::Receiver<Event>, file: File) -> io::Result<()> {
    let mut file = BufWriter::new(file);
    for first in waiting {
        thread::sleep(WRITE_INTERVAL);
        for event in [first].into_iter().chain(waiting.try_iter()) {
            serde_json::to_writer(&mut file, &event)?;
            file.write_all(b"\n")?;
        }
        file.flush()?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_sample_is_noted_and_nothing_is_read_while_it_is_off() {
        let (events, noted) = mpsc::sync_channel(BACKLOG_MAX);
        let trace = Trace { one_in: NonZeroU64::new(4).unwrap(), events };
        trace.requests(Step::Sent, (0..10).map(|byte| RequestId([byte; 32])));
        let first_bytes: Vec<_> = noted.try_iter().map(|event| event.subject as u8).collect();
        assert_eq!(first_bytes, [0, 4, 8]);

        requests(Step::Sent, std::iter::repeat_with(|| panic!("an id was computed")));
    }

    #[test]
    fn a_setting_needs_a_number_and_a_file() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("trace").display().to_string();
        assert!(Trace::open(&format!("64:{file}")).is_ok());
        for setting in [file.clone(), format!("0:{file}"), "64".into(), "64:".into()] {
            assert!(Trace::open(&setting).is_err(), "{setting}");
        }
    }
}
