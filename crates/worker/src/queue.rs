//! The orders that wait for a core, and which of them make the next job.
//!
//! Each job pays for its pairings and inversions, however small it is. So orders of all lanes and
//! sessions are pooled. A full job starts as soon as a core is free. One that is not full starts
//! only after a *gap* since the last, which keeps those fixed costs to a small part of one core. A
//! quiet mint's requests are further apart than that, and never wait.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::{
    job::{Outcome, Task},
    limits::{JOB_GAP_MAX, JOB_GAP_MIN, JOB_GAP_TIMES, SIGNING_OVERTAKEN_MAX, SPARE_WAIT_MAX},
};

/// Where work comes from. That decides its place in line, and what it may share a job with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// A batch in another guardian's lane. A forgery convicts its author.
    Lane,
    /// The same, in place of a guardian whose word is late. That word may yet come and make the
    /// work needless, so it takes only the room that is left. Otherwise lateness would breed work.
    Spare,
    /// Requests of sessions that have reserved what a forgery would cost the rest of a job.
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
    pub begun: Begun,
}

/// Counts a caller's entries that have gone to a worker. It is too late to cancel those.
#[derive(Clone, Default)]
pub struct Begun(pub(crate) Arc<AtomicUsize>);

/// The orders of one job.
pub(crate) struct Packed {
    pub orders: Vec<Order>,
    /// When the oldest of its lanes' batches came, if it has any that we are first in line for.
    pub lane_since: Option<SystemTime>,
}

#[derive(Default)]
pub(crate) struct Queue {
    verifying: Line,
    signing: Line,
    spare: Line,
    strangers: Line,
    /// How many other jobs have gone first since the last one that began with signing.
    overtaken: usize,
    /// A pooled job that is not full does not start before this.
    gap_ends: Option<SystemTime>,
}

/// Orders, each with the time at which it came.
#[derive(Default)]
struct Line(VecDeque<(SystemTime, Order)>);

impl Begun {
    /// How many there are by now.
    pub fn entries(&self) -> usize {
        self.0.load(Relaxed)
    }
}

impl Queue {
    pub fn push(&mut self, order: Order, now: SystemTime) {
        let line = match order.class {
            Class::Lane | Class::Admit => &mut self.verifying,
            Class::Sign => &mut self.signing,
            Class::Spare => &mut self.spare,
            Class::Stranger => &mut self.strangers,
        };
        line.0.push_back((now, order));
    }

    /// The next job, if one is due. It is full with `full` notes. Jobs have lately taken `usual`.
    ///
    /// A large block brings hundreds of signing jobs at once. Verifying must not wait behind them,
    /// or the votes come late, the leader is blamed, and the next block is larger still. But neither
    /// must a flood of things to verify stop the signing.
    pub fn next(&mut self, now: SystemTime, full: usize, usual: Duration) -> Option<Packed> {
        // A word that is this late is withheld, and its lane stands still until we have verified.
        while self.spare.oldest().is_some_and(|since| since + SPARE_WAIT_MAX <= now) {
            self.verifying.0.extend(self.spare.0.pop_front().map(|(_, order)| (now, order)));
        }
        let is_due = self.has_pooled() && (self.has_weight(full) || self.gap_ends <= Some(now));
        let is_signing_first =
            is_due && self.overtaken >= SIGNING_OVERTAKEN_MAX && self.signing.oldest().is_some();
        let rival = self.verifying.oldest().filter(|_| is_due);
        let stranger = self.strangers.oldest().filter(|since| rival.is_none_or(|it| *since < it));

        let (lines, target) = if is_signing_first {
            (vec![&mut self.signing, &mut self.verifying, &mut self.spare], full)
        } else if stranger.is_some() {
            (vec![&mut self.strangers], 1)
        } else if is_due {
            (vec![&mut self.verifying, &mut self.signing, &mut self.spare], full)
        } else {
            return None;
        };
        let job = pack(lines, target);
        // The caller of the only order may have left since `is_due` looked, on another thread.
        let first = job.orders.first()?.class;
        if first != Class::Stranger {
            self.gap_ends = Some(now + (usual * JOB_GAP_TIMES).clamp(JOB_GAP_MIN, JOB_GAP_MAX));
        }
        let is_overtaken = first != Class::Sign && self.signing.oldest().is_some();
        self.overtaken = if is_overtaken { self.overtaken + 1 } else { 0 };
        Some(job)
    }

    /// When a job will be due, if [`Self::next`] has just given none.
    pub fn due(&mut self) -> Option<SystemTime> {
        self.gap_ends.filter(|_| self.has_pooled())
    }

    /// When the oldest order came. A spare's is meant to wait, and does not count.
    pub fn oldest(&mut self) -> Option<SystemTime> {
        let lines = [&mut self.verifying, &mut self.signing, &mut self.strangers];
        lines.into_iter().filter_map(Line::oldest).min()
    }

    fn has_pooled(&mut self) -> bool {
        let lines = [&mut self.verifying, &mut self.signing, &mut self.spare];
        lines.into_iter().any(|line| line.oldest().is_some())
    }

    fn has_weight(&self, least: usize) -> bool {
        let orders = [&self.verifying, &self.signing, &self.spare].into_iter().flat_map(|it| &it.0);
        let mut weight = 0;
        orders.filter(|(_, order)| !order.answer.is_closed()).any(|(_, order)| {
            weight += order.weight;
            weight >= least
        })
    }
}

impl Line {
    /// Drops the orders at its head that nobody waits for any more. Skipping them is how a guardian
    /// that has fallen behind gets back.
    fn oldest(&mut self) -> Option<SystemTime> {
        while self.0.pop_front_if(|(_, order)| order.answer.is_closed()).is_some() {}
        self.0.front().map(|(since, _)| *since)
    }
}

/// The oldest orders of one line after another, until they weigh `target`.
fn pack(lines: Vec<&mut Line>, target: usize) -> Packed {
    let (mut job, mut weight) = (Packed { orders: Vec::new(), lane_since: None }, 0);
    for line in lines {
        while weight < target
            && let Some((since, order)) = line.0.pop_front()
        {
            // The caller has seen that the first is wanted, and its own caller may leave at any time.
            if job.orders.is_empty() || !order.answer.is_closed() {
                job.lane_since = job.lane_since.or((order.class == Class::Lane).then_some(since));
                weight += order.weight;
                job.orders.push(order);
            }
        }
    }
    job
}

#[cfg(test)]
mod tests {
    use std::{
        pin::pin,
        sync::Mutex,
        task::{Context, Wake, Waker},
    };

    use tokio::sync::Semaphore;

    use super::{Class::*, *};

    const START: SystemTime = SystemTime::UNIX_EPOCH;
    const FULL: usize = 1000;

    #[derive(Default)]
    struct Callers(Queue, Vec<oneshot::Receiver<Vec<Outcome>>>);

    impl Callers {
        fn order(&mut self, orders: &[(Class, usize)]) {
            for &(class, weight) in orders {
                let (answer, outcomes) = oneshot::channel();
                let (tasks, _turn, begun) = Default::default();
                self.0.push(Order { class, tasks, weight, answer, _turn, begun }, START);
                self.1.push(outcomes);
            }
        }

        /// The classes in each job that is due.
        fn jobs(&mut self, after: Duration) -> Vec<Vec<Class>> {
            let jobs = std::iter::from_fn(|| self.0.next(START + after, FULL, Duration::ZERO));
            jobs.map(|job| job.orders.iter().map(|order| order.class).collect()).collect()
        }
    }

    #[test]
    fn a_lone_order_and_a_full_job_start_at_once_and_the_rest_after_a_gap() {
        let mut callers = Callers::default();
        callers.order(&[(Admit, 1)]);
        assert_eq!(callers.jobs(Duration::ZERO), [[Admit]]);
        assert_eq!(callers.0.due(), None);
        callers.order(&[(Admit, FULL / 2), (Sign, FULL / 4)]);
        assert!(callers.jobs(Duration::ZERO).is_empty());
        callers.order(&[(Lane, FULL / 4), (Sign, 1)]);
        assert_eq!(callers.jobs(Duration::ZERO), [[Admit, Lane, Sign]]);
        assert_eq!(callers.0.due(), Some(START + JOB_GAP_MIN));
        assert_eq!(callers.jobs(JOB_GAP_MIN), [[Sign]]);
    }

    #[test]
    fn the_gap_follows_the_length_of_jobs_within_its_bounds() {
        for (usual, gap) in
            [(JOB_GAP_MAX / 8, JOB_GAP_MAX / 8 * JOB_GAP_TIMES), (JOB_GAP_MAX, JOB_GAP_MAX)]
        {
            let mut callers = Callers::default();
            callers.order(&[(Lane, FULL), (Lane, 1)]);
            assert!(callers.0.next(START, FULL, usual).is_some());
            assert_eq!(callers.0.due(), Some(START + gap));
        }
    }

    #[test]
    fn a_stranger_shares_no_job_and_waits_for_no_gap() {
        let mut callers = Callers::default();
        callers.order(&[(Lane, FULL), (Stranger, 1), (Stranger, 1), (Admit, 1)]);
        assert_eq!(callers.jobs(Duration::ZERO), [[Lane], [Stranger], [Stranger]]);
    }

    #[test]
    fn neither_signing_nor_verifying_can_starve_the_other() {
        for verifying in [Lane, Stranger] {
            let mut callers = Callers::default();
            callers.order(&[[(Sign, FULL); 3].as_slice(), &[(verifying, FULL); 5]].concat());
            let (v, s) = ([verifying], [Sign]);
            assert_eq!(callers.jobs(Duration::ZERO), [v, v, s, v, v, s, v, s]);
        }
    }

    #[test]
    fn a_spare_goes_last_until_it_has_waited_long() {
        let mut callers = Callers::default();
        callers.order(&[(Spare, FULL), (Sign, FULL), (Lane, FULL)]);
        assert_eq!(callers.jobs(Duration::ZERO), [[Lane], [Sign], [Spare]]);
        callers.order(&[(Spare, FULL), (Sign, FULL), (Lane, FULL)]);
        assert_eq!(callers.jobs(SPARE_WAIT_MAX), [[Lane], [Spare], [Sign]]);
    }

    #[test]
    fn work_that_nobody_waits_for_is_dropped_and_fills_no_job() {
        let mut callers = Callers::default();
        callers.order(&[(Lane, FULL), (Lane, 1), (Spare, FULL), (Admit, FULL), (Sign, 1)]);
        callers.1.drain(2..4);
        assert_eq!(callers.jobs(Duration::ZERO), [[Lane]]);
        assert_eq!(callers.jobs(JOB_GAP_MIN), [[Lane, Sign]]);
        assert_eq!(callers.0.oldest(), None);
    }

    /// Another thread's part is played by a waker. Between two looks at the only order to verify, the
    /// queue drops an abandoned order to sign. That gives back a turn, and so runs the waker.
    #[test]
    fn no_job_starts_if_its_only_caller_leaves_while_it_is_being_chosen() {
        struct Leave(Mutex<Vec<oneshot::Receiver<Vec<Outcome>>>>);
        impl Wake for Leave {
            fn wake(self: Arc<Self>) {
                self.0.lock().unwrap().clear();
            }
        }

        let mut callers = Callers::default();
        callers.order(&[(Lane, 1)]);
        let (Callers(mut queue, waiting), turns) = (callers, Arc::new(Semaphore::new(1)));
        let _turn = Some(Arc::new(turns.clone().try_acquire_owned().unwrap()));
        let ((answer, _), (tasks, begun)) = (oneshot::channel(), Default::default());
        queue.push(Order { class: Sign, tasks, weight: 1, answer, _turn, begun }, START);
        queue.overtaken = SIGNING_OVERTAKEN_MAX;
        let leave = Arc::new(Leave(Mutex::new(waiting)));
        let (waker, next_turn) = (Waker::from(leave.clone()), pin!(turns.acquire()));
        assert!(next_turn.poll(&mut Context::from_waker(&waker)).is_pending());

        assert!(queue.next(START, FULL, Duration::ZERO).is_none());
        assert!(leave.0.lock().unwrap().is_empty());
        assert_eq!((queue.oldest(), queue.due()), (None, None));
    }
}
