//! Someone who waits for the event loop.

use std::time::{Duration, SystemTime};

use commonware_runtime::telemetry::metrics::Counter;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::{Error, session::Sessions};

/// Where a call's result goes. It holds one of the slots that bound the number of calls.
pub struct Caller<T> {
    result: oneshot::Sender<Result<T, Error>>,
    /// From when the event loop first looks at the call.
    deadline: Option<SystemTime>,
    _slot: OwnedSemaphorePermit,
}

impl<T> Caller<T> {
    pub fn new(slot: OwnedSemaphorePermit) -> (Self, oneshot::Receiver<Result<T, Error>>) {
        let (result, receiver) = oneshot::channel();
        (Self { result, deadline: None, _slot: slot }, receiver)
    }

    pub fn tell(self, result: Result<T, Error>) {
        let Self { result: sender, _slot: slot, .. } = self;
        // Whoever hears the result may call again at once.
        drop(slot);
        // The caller may have left.
        let _ = sender.send(result);
    }
}

/// How long answers are waited for.
#[derive(Clone)]
pub struct Timeouts {
    /// How long a caller waits.
    pub call: Duration,
    /// How long after an answer the remaining guardians are waited for.
    pub linger: Duration,
    pub callers_seen: Counter,
}

impl Timeouts {
    /// Why there is no use in `caller` waiting any longer, if there is none.
    pub fn lost_hope<T>(
        &self,
        caller: &mut Caller<T>,
        sessions: &Sessions,
        now: SystemTime,
    ) -> Option<Error> {
        self.callers_seen.inc();
        let why = if caller.result.is_closed() {
            "the caller has left"
        } else if now >= *caller.deadline.get_or_insert(now + self.call) {
            "too few guardians answered in time"
        } else if !sessions.has_quorum() {
            "too few guardians can be reached"
        } else {
            return None;
        };
        Some(Error::Unknown(why.into()))
    }
}

/// Removes each item for which `fails` has an error, and tells its caller.
pub fn dismiss<I, T>(
    items: &mut Vec<I>,
    mut fails: impl FnMut(&mut I) -> Option<Error>,
    caller: impl Fn(I) -> Caller<T>,
) {
    for index in (0..items.len()).rev() {
        if let Some(error) = fails(&mut items[index]) {
            caller(items.swap_remove(index)).tell(Err(error));
        }
    }
}

/// Gives all `callers` the same result, cloning it only for the second and later.
pub fn tell_all<T: Clone>(mut callers: Vec<Caller<T>>, result: Result<T, Error>) {
    if let Some(last) = callers.pop() {
        callers.into_iter().for_each(|caller| caller.tell(result.clone()));
        last.tell(result);
    }
}
