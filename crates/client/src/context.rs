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
    doubt::Doubt,
    evidence::Evidence,
    limits::BACKLOG_DELAY_TOLERATED,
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
    pub service: Service,
    pub owed: Owed,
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

    /// Whether more calls would only wait. f guardians cannot make it so.
    pub fn is_strained(&self) -> bool {
        // Every quorum then has a busy guardian in it.
        let free = self.sessions.connected().without(self.pace.resting(self.now));
        let free = free.without(self.sessions.congested(self.now));
        let backlog_delay =
            self.combinations.delay(self.now).max(self.cross_checks.delay(self.now));
        let t = self.federation.t();
        (self.sessions.connected().len() >= t && free.len() < t)
            || backlog_delay > BACKLOG_DELAY_TOLERATED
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
