//! Whether the mint serves: what guardians say, less what this client's own requests have disproved.
//!
//! No guardian sees another's shares, or what another does with the requests that it is handed.

use std::time::SystemTime;

use harbormint_protocol::{GuardianId, Position, RequestId};
use tokio::sync::watch;

use crate::{
    limits::{BAN_DURATION, READY_SILENCE_MAX},
    pace::since,
    sessions::Set,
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
    /// Those that claimed room for a request that came to nothing.
    dropping: Set,
}

/// Holds what becomes of requests against the guardians' word.
pub struct Service {
    ready: watch::Sender<Ready>,
    issued_at: SystemTime,
    /// The highest position in a receipt, and when that came. An old request needs no admission.
    furthest: (Position, SystemTime),
    /// The accepted request that lacks shares, with the guardians whose sessions have ended since.
    stalled: Option<(RequestId, Set)>,
    dropped_at: Option<SystemTime>,
}

impl Ready {
    pub fn signers(&self) -> usize {
        self.signing.without(self.withholding).len()
    }

    /// More than `f` that claim room include an honest one.
    pub fn admitters(&self, f: usize) -> usize {
        let claims = self.admitting.len();
        if claims > f { claims } else { self.admitting.without(self.dropping).len() }
    }
}

impl Service {
    pub fn new(ready: watch::Sender<Ready>) -> Self {
        let never = SystemTime::UNIX_EPOCH;
        Self {
            ready,
            issued_at: never,
            furthest: (Position(0), never),
            stalled: None,
            dropped_at: None,
        }
    }

    pub fn claims_room(&self, guardian: GuardianId) -> bool {
        self.ready.borrow().admitting.contains(guardian)
    }

    /// A request has come to nothing at these guardians, which claimed room.
    pub fn dropped_by(&mut self, guardians: Set, now: SystemTime) {
        if !guardians.is_empty() && since(self.furthest.1, now) >= READY_SILENCE_MAX {
            self.dropped_at = Some(now);
            self.ready.send_modify(|it| {
                it.dropping = it.dropping.iter().chain(guardians.iter()).collect()
            });
        }
    }

    pub fn accepted(&mut self, position: Position, now: SystemTime) {
        if position > self.furthest.0 {
            self.furthest = (position, now);
            self.believe_claims();
        }
    }

    /// A gateway that is not ready may be sent no requests, and then only time can end a doubt.
    pub fn review(&mut self, now: SystemTime) {
        if self.dropped_at.is_some_and(|at| since(at, now) >= BAN_DURATION) {
            self.believe_claims();
        }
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

    /// A signed restart ends more than `f` sessions, and may void the stalled request and any position.
    pub fn lost_session(&mut self, guardian: GuardianId, f: usize) {
        self.furthest.0 = Position(0);
        if self.stalled.as_mut().is_some_and(|(_, lost)| lost.insert(guardian) && lost.len() > f) {
            self.end_stall();
        }
    }

    fn end_stall(&mut self) {
        if self.stalled.take().is_some() {
            self.ready.send_modify(|ready| ready.withholding = Set::default());
        }
    }

    fn believe_claims(&mut self) {
        if self.dropped_at.take().is_some() {
            self.ready.send_modify(|ready| ready.dropping = Set::default());
        }
    }
}
