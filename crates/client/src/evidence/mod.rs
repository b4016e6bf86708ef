//! The proofs that the client holds, and the bans that follow from them.

pub mod eras;
pub mod heads;
pub mod receipts;

use std::{sync::Arc, time::SystemTime};

use commonware_runtime::telemetry::metrics::Counter;
use harbormint_protocol::{Attested, Federation, GuardianId, Proof, Query, RequestId, Statement};
use tokio::sync::watch;
use tracing::warn;

use crate::{
    Conviction,
    limits::{BAN_DURATION, PROBATION},
    session::Sessions,
    set::Set,
};

/// A statement whose signature is good, and when it arrived.
#[derive(Clone)]
pub struct Said {
    pub attested: Attested,
    pub at: SystemTime,
}

pub struct Evidence {
    federation: Arc<Federation>,
    /// One for each guardian and offence at most, so that no liar can crowd out another.
    convictions: watch::Sender<Vec<Conviction>>,
    banned_until: Vec<SystemTime>,
    published: Counter,
    /// The number of the roster that the convictions are of.
    roster: u32,
}

impl Said {
    pub fn guardian(&self) -> GuardianId {
        self.attested.attestation.guardian()
    }

    pub fn statement(&self) -> &Statement {
        &self.attested.statement
    }

    /// The request that it is about, if any.
    pub fn request(&self) -> Option<RequestId> {
        match self.statement() {
            Statement::Accepted(acceptance) => Some(acceptance.id),
            Statement::Refused(refusal) => Some(refusal.id),
            Statement::Divided(shares) => Some(shares.id),
            _ => None,
        }
    }
}

impl Evidence {
    pub fn new(
        federation: Arc<Federation>,
        convictions: watch::Sender<Vec<Conviction>>,
        published: Counter,
    ) -> Self {
        let banned_until = vec![SystemTime::UNIX_EPOCH; federation.n()];
        Self {
            roster: federation.roster_number(),
            federation,
            convictions,
            banned_until,
            published,
        }
    }

    /// A proof convicts a key, so it must neither ban the seat's next holder nor stand in for one against it.
    pub fn forget_leavers(&mut self) {
        let now = self.federation.roster_number();
        if std::mem::replace(&mut self.roster, now) != now {
            self.convictions.send_modify(|all| {
                for void in all.extract_if(.., |it| it.proof.culprit(&self.federation).is_none()) {
                    self.banned_until[void.guardian.index()] = SystemTime::UNIX_EPOCH;
                }
            });
        }
    }

    /// Acts on a lie that this client was told.
    pub fn convict(
        &mut self,
        proof: Proof,
        lied_at: SystemTime,
        sessions: &mut Sessions,
        now: SystemTime,
    ) {
        self.forget_leavers();
        let suspect = proof.lie().attestation.guardian();
        if self.ignored(now).contains(suspect) && self.has_like(&proof) {
            return;
        }
        // Promise 7: we hold our own proofs to the test that everyone else will.
        if proof.culprit(&self.federation).is_some() {
            self.ban(suspect, now);
            self.publish(proof, lied_at, sessions, now);
        }
    }

    /// Keeps a sound proof and sends it to the guardians, if it is the first of its kind.
    pub fn publish(
        &mut self,
        proof: Proof,
        lied_at: SystemTime,
        sessions: &mut Sessions,
        now: SystemTime,
    ) {
        if self.has_like(&proof) {
            return;
        }
        let guardian = proof.lie().attestation.guardian();
        warn!(%guardian, offence = proof.offence(), "a guardian has lied");
        self.published.inc();
        sessions.send_all(&Query::Accuse(Box::new(proof.clone())));
        let conviction = Conviction { guardian, proof, lied_at, proved_at: now };
        self.convictions.send_modify(|all| all.push(conviction));
    }

    /// Whether a proof like this one is held already.
    fn has_like(&self, proof: &Proof) -> bool {
        let guardian = proof.lie().attestation.guardian();
        let is_like =
            |c: &Conviction| c.guardian == guardian && c.proof.offence() == proof.offence();
        self.convictions.borrow().iter().any(is_like)
    }

    pub fn proofs(&self) -> Vec<Proof> {
        self.convictions.borrow().iter().map(|conviction| conviction.proof.clone()).collect()
    }

    pub fn ban(&mut self, guardian: GuardianId, now: SystemTime) {
        self.banned_until[guardian.index()] = now + BAN_DURATION;
    }

    /// Those of the banned whose [`PROBATION`] has not begun.
    pub fn ignored(&self, now: SystemTime) -> Set {
        self.banned(now + PROBATION)
    }

    pub fn banned(&self, now: SystemTime) -> Set {
        let numbered = (0..).map(GuardianId).zip(&self.banned_until);
        numbered.filter(|(_, until)| now < **until).map(|(guardian, _)| guardian).collect()
    }
}

/// Proofs against those that f+1 others contradict, now that `latest` has spoken.
///
/// `all` are by different guardians, in ascending order. Each proof comes with the time of its lie.
pub fn outvoted(latest: GuardianId, all: &[&Said], f: usize) -> Vec<(Proof, SystemTime)> {
    let against = |one: &Said| -> Vec<&Said> {
        all.iter().copied().filter(|other| other.attested.contradicts(&one.attested)).collect()
    };
    let Some(latest) = all.iter().copied().find(|said| said.guardian() == latest) else {
        return Vec::new();
    };
    let prove = |suspect: &Said| {
        let others = against(suspect);
        let others = others.get(..=f)?.iter().map(|other| other.attested.clone()).collect();
        Some((Proof::Outvoted { lie: suspect.attested.clone(), others }, suspect.at))
    };
    against(latest).into_iter().chain([latest]).filter_map(prove).collect()
}
