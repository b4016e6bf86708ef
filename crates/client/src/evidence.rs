//! The proofs that the client holds, and the bans that follow from them.

use std::time::SystemTime;

use harbormint_protocol::{Attested, GuardianId, Proof, RequestId, Statement};
use tokio::sync::watch;

use crate::{Conviction, limits::BAN_DURATION, sessions::Set};

/// A statement whose signature is good, and when it arrived.
#[derive(Clone)]
pub struct Said {
    pub attested: Attested,
    pub at: SystemTime,
}

pub struct Evidence {
    /// One for each guardian and offence at most, so that no liar can crowd out another.
    convictions: watch::Sender<Vec<Conviction>>,
    banned_until: Vec<SystemTime>,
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
    pub fn new(n: usize, convictions: watch::Sender<Vec<Conviction>>) -> Self {
        Self { convictions, banned_until: vec![SystemTime::UNIX_EPOCH; n] }
    }

    /// Whether a proof like this one is held already.
    pub fn has_like(&self, proof: &Proof) -> bool {
        let guardian = proof.lie().attestation.guardian();
        let is_like =
            |c: &Conviction| c.guardian == guardian && c.proof.offence() == proof.offence();
        self.convictions.borrow().iter().any(is_like)
    }

    pub fn keep(&mut self, conviction: Conviction) {
        self.convictions.send_modify(|all| all.push(conviction));
    }

    pub fn proofs(&self) -> Vec<Proof> {
        self.convictions.borrow().iter().map(|conviction| conviction.proof.clone()).collect()
    }

    pub fn ban(&mut self, guardian: GuardianId, now: SystemTime) {
        self.banned_until[guardian.index()] = now + BAN_DURATION;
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
