//! Boils events down to what the checks need, keeping only what is really signed.

use std::{collections::HashMap, sync::Arc};

use harbormint_crypto::{
    bls::{Combiner, Divisor, EncodedPoint},
    ed25519::Signed,
};
use harbormint_protocol::{
    Acceptance, Attestation, Attested, Certificate, Conflict, Deposit, Fact, Federation,
    GuardianId, Header, Inputs, LedgerHead, Nonce, Outcome, Payout, Query, Reply, Request,
    RequestId, Shares, Statement, decode, encode,
};

use super::{
    Guardians, Key, Moment, Roster, Size, bit,
    cheats::Spell,
    key,
    sent::{Sample, Sent, record_key},
};
use crate::history::{Books, Event, RecordError, record::Chunk};

macro_rules! facts {
    ($($(#[$doc:meta])* $field:ident: $item:ty,)*) => {
        /// What a record holds. Who cheated is not known until all of it has been read.
        #[derive(Default)]
        pub struct Facts {
            $($(#[$doc])* pub $field: Vec<$item>,)*
        }

        impl Facts {
            pub fn join(mut all: Vec<Self>) -> Self {
                let mut joined = Self::default();
                $(
                    joined.$field.reserve_exact(all.iter().map(|one| one.$field.len()).sum());
                    for one in &mut all {
                        joined.$field.extend(std::mem::take(&mut one.$field));
                    }
                )*
                joined
            }
        }
    };
}

facts! {
    spent_before: Key,
    sent: Sent,
    sightings: Sighting,
    /// The shares of requests in the sample, and under `None` their blind signatures.
    sampled_points: ((RequestId, Option<Sharer>, Vec<EncodedPoint>), Moment),
    /// Every blind signature.
    issued_points: Key,
    marks: (GuardianId, Moment, LedgerHead),
    /// A guardian had signed something about this position by then.
    progress: (GuardianId, Moment, u64),
    asked: (Nonce, Moment),
    readings: Reading,
    beliefs: Belief,
    /// A guardian said that it had seen this transfer.
    deposits_attested: (GuardianId, Moment, Deposit),
    /// Each receipt, with its position and the number of the newest roster that signed it.
    receipts: (RequestId, u64, u32),
    /// The same number for each copy of a deposit.
    deposits_certified: (RequestId, u32),
    /// What was not properly signed, from a guardian or else as a client believed it.
    unsigned: (Option<(GuardianId, Moment)>, String),
    convictions: (GuardianId, &'static str),
    spells: Spell,
    lost_disks: (GuardianId, Moment),
    /// Each part has its own copy of the journal.
    reserve_in: (u16, Deposit),
    reserve_out: (u16, RequestId, Payout),
    closings: (Header, Moment, Books),
}

/// A guardian, and the [roster](Size::roster) whose keys check its shares.
pub type Sharer = (GuardianId, u16);

/// Something that was learnt about a request.
pub struct Sighting {
    pub id: RequestId,
    pub at: Moment,
    pub signers: Guardians,
    /// That of the signers' roster.
    pub size: Size,
    pub said: Said,
}

pub enum Said {
    /// `in_record` if it was part of a read, from which no receipt can be made.
    Accepted {
        position: u64,
        payout: Option<Box<Payout>>,
        in_record: bool,
    },
    Refused(Conflict),
    Shares(Points),
    Signatures(Points),
    GaveUp,
}

/// Stands for a list of shares or signatures.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Points {
    pub count: u32,
    digest: Key,
}

/// One guardian's answer to a read.
pub struct Reading {
    pub guardian: GuardianId,
    pub seen: Moment,
    pub nonce: Nonce,
    pub position: u64,
    pub notes: Vec<(Key, bool)>,
    pub tags: Vec<(Key, Option<(RequestId, Key)>)>,
}

/// What a client made of a read.
pub struct Belief {
    pub asked: Moment,
    pub answered: Moment,
    pub notes: Vec<(Key, bool)>,
}

struct Reader<'a> {
    federation: &'a Federation,
    rosters: &'a [Roster],
    /// That of the last signature that it has verified, or else the newest.
    roster: &'a Roster,
    sample: Sample,
    now: Moment,
    /// Many answers come out of one bulletin, whose signature need be verified only once.
    bulletins: HashMap<Signed, bool>,
    facts: Facts,
}

impl Facts {
    pub fn read(
        rosters: &[Roster],
        part: u16,
        sample: Sample,
        chunk: &Chunk,
    ) -> Result<Self, RecordError> {
        let now = Moment { part, time_us: 0 };
        let (roster, federation) = (&rosters[0], &rosters[0].federation);
        let mut reader = Reader {
            federation,
            rosters,
            roster,
            sample,
            now,
            bulletins: HashMap::new(),
            facts: Self::default(),
        };
        chunk.for_each(|time_us, event| {
            reader.now.time_us = time_us;
            reader.event(event);
        })?;
        Ok(reader.facts)
    }
}

impl<'a> Reader<'a> {
    fn event(&mut self, event: Event) {
        let (facts, now) = (&mut self.facts, self.now);
        match event {
            Event::SpentBefore(serials) => {
                facts.spent_before.extend(serials.iter().map(|s| key(&s.0)))
            }
            Event::Sent { bytes, suspect } => {
                if let Ok(request) = decode(&bytes) {
                    self.request(request, suspect);
                }
            }
            Event::Outcome { outcome, signatures } => self.outcome(&outcome, signatures),
            Event::Call { .. } | Event::Response { .. } => {}
            Event::GaveUp(id) => self.sight(id, 0, Said::GaveUp),
            Event::Read { asked_us, believed, answers } => {
                let asked = Moment { time_us: asked_us, ..now };
                let notes =
                    believed.iter().map(|(serial, spent)| (key(&serial.0), *spent)).collect();
                facts.beliefs.push(Belief { asked, answered: now, notes });
                for answer in &answers {
                    self.facts.asked.extend(nonce(&answer.statement).map(|nonce| (nonce, asked)));
                    self.attested(answer);
                }
            }
            Event::FrameSent(_, frame) => {
                decode::<Vec<Query>>(&frame).into_iter().flatten().for_each(|q| self.query(q));
            }
            Event::FrameReceived(from, frame) => self.reply(from, &frame),
            Event::Proof(proof) => {
                let culprit = |it: &Roster| Some(it.guardian(proof.culprit(&it.federation)?));
                let culprit = self.rosters.iter().find_map(culprit);
                facts.convictions.extend(culprit.map(|it| (it, proof.offence())));
            }
            Event::Convicted(guardian) => {
                facts.convictions.push((guardian, "evidence from ordering"))
            }
            Event::Cheats(guardian) => {
                facts.spells.push(Spell { guardian, part: now.part, times_us: 0..=u64::MAX })
            }
            Event::CheatsBetween { guardian, from_us, until_us } => {
                facts.spells.push(Spell { guardian, part: now.part, times_us: from_us..=until_us })
            }
            Event::LostDisk(guardian) => facts.lost_disks.push((guardian, now)),
            Event::ReserveIn(deposit) => facts.reserve_in.push((now.part, deposit)),
            Event::ReserveOut(id, payout) => facts.reserve_out.push((now.part, id, payout)),
            Event::Closing { attested, books } => {
                if self.attested(&attested) {
                    self.facts.closings.push((self.named(attested.attestation.header), now, books));
                }
            }
        }
    }

    fn request(&mut self, request: Arc<Request>, suspect: bool) {
        let mut sent = Sent::new(self.federation, request.clone(), self.now, suspect, self.sample);
        if let Inputs::Deposit(deposit) = &request.inputs {
            match self.signers(deposit) {
                Some(_) => self.facts.deposits_certified.push((sent.id, self.roster.number())),
                None => sent.flaw = Some("has a deposit that no quorum attested"),
            }
        }
        self.facts.sent.push(sent);
    }

    fn query(&mut self, query: Query) {
        match query {
            Query::Submit(request) | Query::Inquire(request) => self.request(request, false),
            Query::Check { nonce, .. } | Query::Find { nonce, .. } => {
                self.facts.asked.push((nonce, self.now));
            }
            _ => {}
        }
    }

    fn outcome(&mut self, outcome: &Outcome, signatures: Vec<EncodedPoint>) {
        let id = outcome.id();
        let (signers, statement) = match outcome {
            Outcome::Accepted(c) => (self.signers(c), c.fact.statement()),
            Outcome::Refused(c) => (self.signers(c), c.fact.statement()),
        };
        if let (Some(_), Statement::Accepted(it)) = (signers, &statement) {
            self.facts.receipts.push((id, it.position.0, self.roster.number()));
        }
        match signers {
            Some(signers) => self.statement(signers, &statement),
            None => {
                self.facts.unsigned.push((None, format!("no quorum signed the outcome of {id}")))
            }
        }
        if !signatures.is_empty() {
            self.facts.issued_points.extend(signatures.iter().map(|point| key(&point.0)));
            self.sight(id, 0, Said::Signatures(Points::of(&signatures)));
            if self.sample.has(id) {
                self.facts.sampled_points.push(((id, None, signatures), self.now));
            }
        }
    }

    fn reply(&mut self, from: GuardianId, frame: &[u8]) {
        let bulletin = match decode(frame) {
            Ok(Reply::Notices(_)) => return,
            Ok(Reply::Bulletin(mut bulletin)) => bulletin.unabridge().and_then(|_| {
                self.rosters
                    .iter()
                    .find_map(|it| Some((it, bulletin.clone().open(&it.federation)?)))
            }),
            Err(_) => None,
        };
        let Some((roster, bulletin)) = bulletin else {
            let what = format!("a frame from guardian {from}");
            return self.facts.unsigned.push((Some((from, self.now)), what));
        };
        self.roster = roster;
        let header = self.named(bulletin.header());
        self.header(header);
        for statement in bulletin.statements() {
            self.beyond_header(header, statement);
            self.statement(bit(header.guardian), statement);
        }
    }

    fn attested(&mut self, Attested { statement, attestation }: &Attested) -> bool {
        let (guardian, is_signed) =
            (attestation.guardian(), self.is_signed(attestation, statement));
        if is_signed {
            self.statement(bit(self.roster.guardian(guardian)), statement);
        } else {
            self.facts
                .unsigned
                .push((None, format!("an answer in the name of guardian {guardian}")));
        }
        is_signed
    }

    /// Who signed `certificate`, if t of one roster did. `self.roster` is then the newest such.
    fn signers<F: Fact>(&mut self, certificate: &Certificate<F>) -> Option<Guardians> {
        let statement = certificate.fact.statement();
        self.rosters.iter().find_map(|roster| {
            let all = certificate.attestations.iter();
            let good = all.filter(|it| self.is_signed_in(roster, it, &statement));
            let signers = good.fold(0, |all, it| all | bit(roster.guardian(it.guardian())));
            (signers.count_ones() as usize >= roster.size.quorum()).then_some(signers)
        })
    }

    fn is_signed(&mut self, attestation: &Attestation, statement: &Statement) -> bool {
        self.rosters.iter().any(|roster| self.is_signed_in(roster, attestation, statement))
    }

    fn is_signed_in(
        &mut self,
        roster: &'a Roster,
        attestation: &Attestation,
        statement: &Statement,
    ) -> bool {
        let Some(signed) = attestation.signed(&roster.federation, statement) else { return false };
        let mut is_new = false;
        let is_valid = *self.bulletins.entry(signed).or_insert_with(|| {
            is_new = true;
            signed.key.verify(&signed.message, &signed.signature)
        });
        if is_valid {
            self.roster = roster;
            let header = self.named(attestation.header);
            if is_new {
                self.header(header);
            }
            self.beyond_header(header, statement);
        }
        is_valid
    }

    /// The header that it has just verified, with the signer's join number for its seat.
    fn named(&self, header: Header) -> Header {
        Header { guardian: self.roster.guardian(header.guardian), ..header }
    }

    fn header(&mut self, Header { guardian, mark }: Header) {
        self.facts.marks.push((guardian, self.now, mark));
        self.facts.progress.push((guardian, self.now, mark.position.0));
    }

    /// A statement may speak of a later position than the header over it.
    fn beyond_header(&mut self, header: Header, statement: &Statement) {
        let position = match statement {
            Statement::Accepted(acceptance) => acceptance.position,
            Statement::Checked(reading) => reading.position,
            Statement::Found(reading) => reading.position,
            _ => return,
        };
        if position > header.mark.position {
            self.facts.progress.push((header.guardian, self.now, position.0));
        }
    }

    /// Only acceptances and refusals come with more than one signer.
    fn statement(&mut self, signers: Guardians, statement: &Statement) {
        let (guardian, seen) = (GuardianId(signers.trailing_zeros() as u8), self.now);
        let reading =
            |nonce, position, notes, tags| Reading { guardian, seen, nonce, position, notes, tags };
        match statement {
            Statement::Accepted(acceptance) => self.acceptance(signers, acceptance, false),
            Statement::Refused(refusal) => {
                self.sight(refusal.id, signers, Said::Refused(refusal.conflict));
            }
            Statement::Shares(shares) => {
                self.sight(shares.id, signers, Said::Shares(Points::of(&shares.shares)));
                if self.sample.has(shares.id) {
                    let sharer = (guardian, self.roster.size.roster);
                    let points = (shares.id, Some(sharer), shares.shares.clone());
                    self.facts.sampled_points.push((points, seen));
                }
            }
            // As plain shares, so that a guardian's two forms are held against each other.
            Statement::Divided(Shares { id, shares }) => {
                let n = self.roster.federation.n();
                let times = Combiner::for_divided(&[0], n, Divisor::new(n)).expect("one is enough");
                let plain = times.combine_all(&shares.chunks(1).collect::<Vec<_>>()).into_iter();
                let shares = plain.zip(shares).map(|(plain, bad)| plain.unwrap_or(*bad)).collect();
                self.statement(signers, &Statement::Shares(Shares { id: *id, shares }));
            }
            Statement::Deposited(deposit) => {
                self.facts.deposits_attested.push((guardian, seen, *deposit))
            }
            Statement::Checked(read) => {
                let notes = read.items.iter().map(|(serial, spent)| (key(&serial.0), *spent));
                self.facts.readings.push(reading(
                    read.nonce,
                    read.position.0,
                    notes.collect(),
                    vec![],
                ));
            }
            Statement::Found(read) => {
                let mut tags = Vec::new();
                for (tag, record) in &read.items {
                    let found = record.as_ref().map(|r| {
                        self.acceptance(signers, &r.acceptance, true);
                        (r.acceptance.id, record_key(r.inputs_digest, r.keyset, &r.denominations))
                    });
                    tags.push((key(&tag.0), found));
                }
                self.facts.readings.push(reading(read.nonce, read.position.0, vec![], tags));
            }
            // No recorded member asks for restore notices or memos.
            Statement::Listed(_) | Statement::Recalled(_) => {}
            // It says nothing of the ledger.
            Statement::Open(_) => {}
        }
    }

    fn acceptance(&mut self, signers: Guardians, acceptance: &Acceptance, in_record: bool) {
        let (position, payout) = (acceptance.position.0, acceptance.payout.map(Box::new));
        self.sight(acceptance.id, signers, Said::Accepted { position, payout, in_record });
    }

    fn sight(&mut self, id: RequestId, signers: Guardians, said: Said) {
        self.facts.sightings.push(Sighting {
            id,
            at: self.now,
            signers,
            size: self.roster.size,
            said,
        });
    }
}

impl Points {
    fn of(points: &[EncodedPoint]) -> Self {
        Self { count: points.len() as u32, digest: key(&encode(points)) }
    }
}

fn nonce(statement: &Statement) -> Option<Nonce> {
    match statement {
        Statement::Checked(reading) => Some(reading.nonce),
        Statement::Found(reading) => Some(reading.nonce),
        _ => None,
    }
}
