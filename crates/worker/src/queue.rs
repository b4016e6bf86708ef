//! The orders that wait for a core, and which of them make the next job.

use std::{collections::VecDeque, sync::Arc, time::SystemTime};

use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::{
    job::{Outcome, Task},
    limits::{JOB_GAP, JOB_NOTES_TARGET, SIGNING_OVERTAKEN_MAX},
};

/// Where work comes from. That decides its place in line, and what it may share a job with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// A batch in another guardian's lane. A forgery convicts its author.
    Lane,
    /// Requests of sessions that have staked what a forgery would cost the rest of a job.
    Admit,
    /// Requests of any other session. They are a job by themselves.
    Stranger,
    /// Outputs of requests that are known to be sound.
    Sign,
}

/// Tasks that a caller waits for. They stay together, and are at most about one job.
pub(crate) struct Order {
    pub class: Class,
    pub tasks: Vec<Task>,
    pub weight: usize,
    pub answer: oneshot::Sender<Vec<Outcome>>,
    /// The caller's count of what it has waiting.
    pub _turn: Option<Arc<OwnedSemaphorePermit>>,
}

#[derive(Default)]
pub(crate) struct Queue {
    /// Orders that share jobs.
    pooled: Line,
    alone: Line,
    signing: Line,
    /// How many other jobs have gone first since the last signing job.
    overtaken: usize,
    /// A pooled job that is not full does not start before this.
    rests_until: Option<SystemTime>,
}

/// Orders, each with the time at which it came.
#[derive(Default)]
struct Line(VecDeque<(SystemTime, Order)>);

impl Queue {
    pub fn push(&mut self, order: Order, now: SystemTime) {
        let line = match order.class {
            Class::Lane => &mut self.pooled,
            Class::Admit | Class::Stranger => &mut self.alone,
            Class::Sign => &mut self.signing,
        };
        line.0.push_back((now, order));
    }

    /// The orders of the next job, if one is due.
    ///
    /// A large block brings hundreds of signing jobs at once. Verifying must not wait behind them,
    /// or the votes come late, the leader is blamed, and the next block is larger still. But neither
    /// must a flood of things to verify stop the signing.
    pub fn next(&mut self, now: SystemTime) -> Option<Vec<Order>> {
        let is_due = self.pooled.is_full() || self.rests_until.is_none_or(|it| it <= now);
        let (pooled, alone) = (self.pooled.oldest().filter(|_| is_due), self.alone.oldest());
        if self.signing.oldest().is_some() {
            if self.overtaken == SIGNING_OVERTAKEN_MAX || pooled.or(alone).is_none() {
                self.overtaken = 0;
                return Some(self.signing.take(1));
            }
            self.overtaken += 1;
        }
        if alone.is_some_and(|alone| pooled.is_none_or(|pooled| alone < pooled)) {
            return Some(self.alone.take(1));
        }
        pooled?;
        self.rests_until = Some(now + JOB_GAP);
        Some(self.pooled.take(JOB_NOTES_TARGET))
    }

    /// When a job will be due, if [`Self::next`] has just given none.
    pub fn due(&mut self) -> Option<SystemTime> {
        self.pooled.oldest().and(self.rests_until)
    }

    pub fn oldest(&mut self) -> Option<SystemTime> {
        [&mut self.pooled, &mut self.alone, &mut self.signing]
            .into_iter()
            .filter_map(Line::oldest)
            .min()
    }

    pub fn oldest_signing(&mut self) -> Option<SystemTime> {
        self.signing.oldest()
    }
}

impl Line {
    /// Drops the orders at its head that nobody waits for any more. Skipping them is how a guardian
    /// that has fallen behind gets back.
    fn oldest(&mut self) -> Option<SystemTime> {
        while self.0.pop_front_if(|(_, order)| order.answer.is_closed()).is_some() {}
        self.0.front().map(|(since, _)| *since)
    }

    fn is_full(&self) -> bool {
        let mut weight = 0;
        self.0.iter().filter(|(_, order)| !order.answer.is_closed()).any(|(_, order)| {
            weight += order.weight;
            weight >= JOB_NOTES_TARGET
        })
    }

    /// The oldest orders, until they weigh `target`.
    fn take(&mut self, target: usize) -> Vec<Order> {
        let (mut orders, mut weight) = (Vec::new(), 0);
        while weight < target && self.oldest().is_some() {
            orders.extend(self.0.pop_front().map(|(_, order)| order));
            weight += orders.last().map_or(0, |order: &Order| order.weight);
        }
        orders
    }
}
