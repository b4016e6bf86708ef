//! How many of a long task's questions are under way, and when the task gives up.
//!
//! Questions that are asked together share a party's rate limit. If each fended for itself, one of thousands
//! would be turned away until its timeout. So fewer are asked at a time while the party says "try later", and
//! none is given up while others get their answers.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

use tokio::sync::Semaphore;

use crate::{Error, limits::QUESTIONS_AT_ONCE_MAX};

pub(crate) struct Pace {
    /// It has `width` permits in all.
    turns: Semaphore,
    width: AtomicUsize,
    answers: AtomicU64,
}

impl Pace {
    pub fn new() -> Self {
        let width = QUESTIONS_AT_ONCE_MAX;
        Self { turns: Semaphore::new(width), width: width.into(), answers: 0.into() }
    }

    /// Asks in its turn. The `question` sets `was_busy` if it is told to try later.
    pub async fn ask<A, F: Future<Output = Result<A, Error>>>(
        &self,
        was_busy: &AtomicBool,
        question: impl Fn() -> F,
    ) -> Result<A, Error> {
        let turn = self.turns.acquire().await.expect("nothing closes it");
        let answer = loop {
            let answers_before = self.answers.load(Relaxed);
            match question().await {
                Err(Error::NoAnswer { .. })
                    if was_busy.load(Relaxed) && self.answers.load(Relaxed) > answers_before => {}
                outcome => break outcome?,
            }
        };
        self.answers.fetch_add(1, Relaxed);
        if !was_busy.load(Relaxed) && self.resize(|width| width + 1) {
            self.turns.add_permits(1);
        } else if was_busy.load(Relaxed) && self.resize(|width| width - 1) {
            turn.forget();
        }
        Ok(answer)
    }

    /// Returns whether the new width is within bounds, and so is taken.
    fn resize(&self, change: fn(usize) -> usize) -> bool {
        let bounded = |it| Some(change(it)).filter(|it| (1..=QUESTIONS_AT_ONCE_MAX).contains(it));
        self.width.fetch_update(Relaxed, Relaxed, bounded).is_ok()
    }
}
