//! Someone who waits for the event loop.

use std::time::SystemTime;

use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::{Error, context::Context};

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

    /// Why there is no use in waiting any longer, if there is none.
    pub fn lost_hope(&mut self, context: &Context) -> Option<Error> {
        context.metrics.callers_seen.inc();
        let why = if self.result.is_closed() {
            "the caller has left"
        } else if context.now >= *self.deadline.get_or_insert(context.now + context.timeout) {
            "too few guardians answered in time"
        } else if !context.has_quorum() {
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
