//! Whether the mint serves: what guardians say, less what this client's own requests have disproved.
//!
//! No guardian sees another's shares.

use std::time::SystemTime;

use harbormint_protocol::{GuardianId, RequestId};
use tokio::sync::watch;

use crate::{
    limits::{READY_SILENCE_MAX, since},
    set::Set,
};

/// Which guardians are ready.
#[derive(Default)]
pub struct Ready {
    /// By their own word.
    pub signing: Set,
    /// Those of them that say that they take new requests.
    pub admitting: Set,
    /// Those for want of whose shares no note is issued.
    withholding: Set,
}

/// Holds what becomes of requests against the guardians' word.
pub struct Service {
    ready: watch::Sender<Ready>,
    issued_at: SystemTime,
    /// The accepted request that lacks shares, with the guardians whose sessions have ended since.
    stalled: Option<(RequestId, Set)>,
}

impl Ready {
    pub fn signers(&self) -> usize {
        self.signing.without(self.withholding).len()
    }
}

impl Service {
    pub fn new(ready: watch::Sender<Ready>) -> Self {
        Self { ready, issued_at: SystemTime::UNIX_EPOCH, stalled: None }
    }

    /// A request that was accepted at `decided_at` cannot be answered without some of the `awaited`.
    pub fn lacks_shares(
        &mut self,
        id: RequestId,
        awaited: Set,
        decided_at: SystemTime,
        now: SystemTime,
    ) {
        if self.stalled.is_none()
            && since(decided_at.max(self.issued_at), now) >= READY_SILENCE_MAX
            && !self.ready.borrow().signing.among(awaited).is_empty()
        {
            self.stalled = Some((id, Set::default()));
            self.ready.send_modify(|ready| ready.withholding = awaited);
        }
    }

    /// Such a request is pursued without callers too, since its shares will show that the mint is back.
    pub fn is_stalled(&self, id: RequestId) -> bool {
        self.stalled.is_some_and(|(stalled, _)| stalled == id)
    }

    pub fn issued(&mut self, now: SystemTime) {
        self.issued_at = now;
        self.end_stall();
    }

    /// A signed restart ends more than `f` sessions, and may void the stalled request.
    pub fn lost_session(&mut self, guardian: GuardianId, f: usize) {
        if self.stalled.as_mut().is_some_and(|(_, lost)| lost.insert(guardian) && lost.len() > f) {
            self.end_stall();
        }
    }

    fn end_stall(&mut self) {
        if self.stalled.take().is_some() {
            self.ready.send_modify(|ready| ready.withholding = Set::default());
        }
    }
}
