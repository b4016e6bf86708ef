//! What all requests and polls share.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use harbormint_protocol::{Federation, Proof, Query, RequestId};
use tracing::warn;

use crate::{
    Conviction,
    backlog::Backlog,
    balance::Balance,
    doubt::Doubt,
    evidence::Evidence,
    metrics::Metrics,
    owed::Owed,
    pace::Pace,
    readiness::Service,
    receipts::Receipts,
    sessions::{Sessions, Set},
    shares::Gathered,
    signers::Signers,
};

pub struct Context {
    pub federation: Arc<Federation>,
    pub now: SystemTime,
    /// How long a caller waits.
    pub timeout: Duration,
    /// How long a request waits for busy guardians.
    pub hold: Duration,
    /// How long after an answer the remaining guardians are waited for.
    pub linger: Duration,
    pub sessions: Sessions,
    pub pace: Pace,
<<<<<<< HEAD
    pub service: Service,
    pub owed: Owed,
||||||| c2d3a44c
=======
    pub balance: Balance,
>>>>>>> refused
    pub signers: Signers,
    pub evidence: Evidence,
    pub receipts: Receipts,
    /// Each kind of work has workers of its own, so that a flood of forgeries delays no signature.
    pub combinations: Backlog<RequestId>,
    pub cross_checks: Backlog<Gathered>,
    pub doubts: Backlog<Doubt>,
    pub metrics: Metrics,
}

impl Context {
    pub fn has_quorum(&self) -> bool {
        self.sessions.reachable().len() >= self.federation.t()
    }

    /// Whether f+1 guardians turn requests away. While fewer do, the other lanes take their part.
    pub fn is_busy(&self) -> bool {
        self.federation.committee().includes_honest(self.pace.resting(self.now).len())
    }

    /// How long work queues at the guardians, or for our own workers if that is longer.
    pub fn queue_delay(&self) -> Duration {
        let own = self.combinations.delay(self.now).max(self.cross_checks.delay(self.now));
        own.max(self.quorum_queue_delay())
    }

    /// How long work queues in the least loaded quorum that can sign. f guardians cannot raise it.
    fn quorum_queue_delay(&self) -> Duration {
        let (connected, t) = (self.sessions.connected(), self.federation.t());
        let sound = connected.without(self.banned());
        let signers = if sound.len() >= t { sound } else { connected };
        let mut delays =
            Vec::from_iter(signers.iter().map(|it| self.sessions.queue_delay(it, self.now)));
        delays.sort_unstable();
        delays.get(t - 1).copied().unwrap_or_default()
    }

    /// Adapts the choice of signers and lanes to what has been measured in the time `elapsed`.
    pub fn review(&mut self, elapsed: Duration) {
        self.pace.review(self.quorum_queue_delay());
        let (connected, banned) = (self.sessions.connected(), self.banned());
        self.signers.review(elapsed, self.queue_delay(), connected.without(banned));
        let signers = |author| {
            let asked = self.signers.top_up(Set::from_iter([author]), author, connected, banned);
            asked.unwrap_or(connected)
        };
        let queue_delay = |guardian| self.sessions.queue_delay(guardian, self.now);
        self.balance.review(elapsed, connected.without(self.signers.late()), queue_delay, signers);
    }

    pub fn banned(&self) -> Set {
        self.evidence.banned(self.now)
    }

    /// Acts on a lie that this client was told.
    pub fn convict(&mut self, proof: Proof, lied_at: SystemTime) {
        let suspect = proof.lie().attestation.guardian();
        if self.banned().contains(suspect) && self.evidence.has_like(&proof) {
            return;
        }
        // Promise 7: we hold our own proofs to the test that everyone else will.
        if proof.culprit(&self.federation).is_some() {
            self.evidence.ban(suspect, self.now);
            self.publish(proof, lied_at);
        }
    }

    /// Keeps a sound proof and sends it to the guardians, if it is the first of its kind.
    pub fn publish(&mut self, proof: Proof, lied_at: SystemTime) {
        if self.evidence.has_like(&proof) {
            return;
        }
        let guardian = proof.lie().attestation.guardian();
        warn!(%guardian, offence = proof.offence(), "a guardian has lied");
        self.metrics.convictions.inc();
        for listener in self.sessions.connected().iter() {
            self.sessions.send(listener, Query::Accuse(Box::new(proof.clone())));
        }
        self.evidence.keep(Conviction { guardian, proof, lied_at, proved_at: self.now });
    }
}
