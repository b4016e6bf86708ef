//! Finds out whether the eras that guardians name have begun. No other proof spans two eras.

use std::time::{Duration, SystemTime};

use harbormint_protocol::{
    Attestation, Attested, Certificate, Committee, GuardianId, Nonce, OpenEra, Proof, Query,
};

use super::Said;
use crate::{limits::since, session::Sessions, set::Set};

pub struct Eras {
    guardians: Vec<Named>,
    /// The latest era that t guardians have called open, or an honest one has named.
    begun: u32,
    convicted: Set,
}

/// What one guardian has named.
#[derive(Default)]
struct Named {
    latest: Option<u32>,
    /// Its statement of the highest era, of those that have not been challenged.
    boldest: Option<Said>,
    /// It is never replaced, or a cheat could stay ahead by naming ever later eras.
    challenge: Option<Challenge>,
}

/// A statement about whose era all guardians are asked.
struct Challenge {
    said: Said,
    nonce: Nonce,
    asked_at: SystemTime,
    /// Each guardian's latest.
    answers: Vec<Option<(OpenEra, Attestation)>>,
}

impl Eras {
    pub fn new(n: usize) -> Self {
        let guardians = (0..n).map(|_| Named::default()).collect();
        Self { guardians, begun: 0, convicted: Set::default() }
    }

    /// Notes the era of a bulletin, and challenges whoever has been ahead of an honest guardian.
    pub fn note(&mut self, attested: &Attested, sessions: &mut Sessions, now: SystemTime) {
        let (committee, n) = (sessions.committee(), self.guardians.len());
        let (named, number) =
            (&mut self.guardians[attested.attestation.guardian().index()], era(attested));
        named.latest = Some(number);
        if number > named.boldest.as_ref().map_or(self.begun, |said| era(&said.attested)) {
            named.boldest = Some(Said { attested: attested.clone(), at: now });
        }
        let alike = self.guardians.iter().filter(|it| it.latest >= Some(number));
        if number > self.begun && committee.includes_honest(alike.count()) {
            self.begun = number;
        }
        let suspects = (0..).map(GuardianId).take(n).filter(|it| self.is_suspect(*it, committee));
        for suspect in Set::from_iter(suspects).without(self.convicted).iter() {
            let named = &mut self.guardians[suspect.index()];
            named.challenge =
                named.boldest.take().map(|said| Challenge::start(said, n, sessions, now));
        }
    }

    /// Asks a guardian all that is undecided, in a new session.
    pub fn ask(&self, guardian: GuardianId, sessions: &mut Sessions) {
        self.challenges().for_each(|it| sessions.send(guardian, Query::Era(it.nonce)));
    }

    /// Counts an answer to a challenge, of which it takes `t`. A proof comes with the time of its lie.
    pub fn hear(
        &mut self,
        open: OpenEra,
        attestation: Attestation,
        t: usize,
    ) -> Option<(Proof, SystemTime)> {
        let mut slots = self.guardians.iter_mut().map(|named| &mut named.challenge);
        let slot = slots.find(|it| it.as_ref().is_some_and(|it| it.nonce == open.nonce))?;
        let truth = slot.as_mut()?.count(open, attestation, t)?;
        let Said { attested: lie, at } = slot.take().expect("it has just counted").said;
        self.begun = self.begun.max(open.number);
        (self.begun < era(&lie)).then(|| {
            self.convicted.insert(lie.attestation.guardian());
            (Proof::FalseEra { lie, truth }, at)
        })
    }

    /// Whether a proof may be about to come.
    pub fn is_waiting(&self, linger: Duration, now: SystemTime) -> bool {
        self.challenges().any(|it| since(it.asked_at, now) < linger)
    }

    fn is_suspect(&self, guardian: GuardianId, committee: Committee) -> bool {
        let Named { boldest: Some(said), challenge: None, .. } = &self.guardians[guardian.index()]
        else {
            return false;
        };
        let behind =
            self.guardians.iter().filter_map(|it| it.latest).filter(|it| *it < era(&said.attested));
        era(&said.attested) > self.begun && committee.includes_honest(behind.count())
    }

    fn challenges(&self) -> impl Iterator<Item = &Challenge> {
        self.guardians.iter().filter_map(|named| named.challenge.as_ref())
    }
}

impl Challenge {
    fn start(said: Said, n: usize, sessions: &mut Sessions, now: SystemTime) -> Self {
        let nonce = said.attested.challenge();
        sessions.send_all(&Query::Era(nonce));
        Self { said, nonce, asked_at: now, answers: vec![None; n] }
    }

    /// The certificate, once `t` have given this answer.
    fn count(
        &mut self,
        open: OpenEra,
        attestation: Attestation,
        t: usize,
    ) -> Option<Certificate<OpenEra>> {
        let guardian = attestation.guardian();
        self.answers[guardian.index()] = Some((open, attestation));
        let alike = self.answers.iter().flatten().filter(|(answer, _)| *answer == open);
        (alike.clone().count() >= t)
            .then(|| Certificate::new(open, alike.map(|(_, it)| it.clone()).collect()))
    }
}

fn era(attested: &Attested) -> u32 {
    attested.attestation.header.mark.era_number()
}
