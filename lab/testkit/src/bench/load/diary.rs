//! The record that a generator keeps for the history checker.

use std::time::Instant;

use harbormint_client::{Answer, Direction};
use harbormint_protocol::GuardianId;

use crate::history::{Event, Recorder};

/// A [`Recorder`] with its clock.
#[derive(Clone)]
pub struct Diary {
    pub recorder: Recorder,
    began: Instant,
}

impl Diary {
    pub fn new(recorder: Recorder) -> Self {
        Self { recorder, began: Instant::now() }
    }

    pub fn now_us(&self) -> u64 {
        self.began.elapsed().as_micros() as u64
    }

    pub fn note(&self, event: Event) {
        self.recorder.record(self.began.elapsed(), &event);
    }

    pub fn answer(&self, answer: &Answer) {
        self.note(answer.into());
    }

    pub fn frame(&self, guardian: GuardianId, direction: Direction, frame: &[u8]) {
        self.note(match direction {
            Direction::Sent => Event::FrameSent(guardian, frame.to_vec()),
            Direction::Received => Event::FrameReceived(guardian, frame.to_vec()),
        });
    }
}
