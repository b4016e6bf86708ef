//! Tries to get honest guardians convicted.
//!
//! It asks them about real requests, in honest and in twisted ways, and builds every accusation
//! that it can from their true answers and its own false ones. It also speaks in their names.

use std::{collections::VecDeque, sync::Arc};

use commonware_consensus::Viewable;
use commonware_utils::Participant;
use harbormint_guardian::checkpoint::wire as checkpoints;
use harbormint_ordering::{
    Vote,
    wire::{Bulk, Spares},
};
use harbormint_protocol::{
    Acceptance, Attested, Bulletin, Certificate, Conflict, Entry, Header, Nonce, Outcome, Position,
    Proof, Query, Receipt, Refusal, Request, RequestId, Statement,
};
use rand::RngExt;

use super::bad_shares::negate;
use super::rig::{Attacker, Channel, Cheat, Letter};

/// How many ticks it spends on one request.
const CASE_TICKS: u32 = 25;
/// Statements that it keeps about that request.
const DOSSIER_MAX: usize = 64;

#[derive(Default)]
pub struct Frame {
    case: Option<Arc<Request>>,
    ticks: u32,
    answers: u32,
    dossier: VecDeque<Attested>,
}

impl Attacker for Frame {
    fn receiving(&mut self, cheat: &mut Cheat, letter: &Letter) -> bool {
        if self.case.is_none()
            && let Some(Bulk::Push(batch, _)) = letter.read(Channel::Bulk)
            && let Some(request) = letter.entries().last().and_then(Entry::request).cloned()
            && cheat.strikes(request.terms.tag)
        {
            question(cheat, &request);
            self.case = Some(request);
            // A second batch for the same place in the victim's lane, and an invalid one at that.

            let forged = cheat.sign_batch(batch.signed.header, b"framed"[..].into());
            cheat.post(Letter::new(
                Channel::Bulk,
                cheat.others(),
                &Bulk::Push(forged.clone(), Spares::default()),
            ));
            cheat.post(Letter::new(Channel::Bulk, cheat.others(), &Bulk::Batches(vec![forged])));
            cheat.did("batch_in_false_name");
        }
        true
    }

    /// Follows its own vote with a contrary one, in a victim's name, and passes a quorum's signatures
    /// off as those of a later checkpoint.
    fn sending(&mut self, cheat: &mut Cheat, letter: &mut Letter) {
        if let Some(vote) = letter.vote().filter(|vote| cheat.strikes(vote.view().get()))
            && let Some(Vote::Notarize(mut forged)) = cheat.recast(&vote, |_| Some([0; 32]))
        {
            let victim = cheat.pick(vote.view().get(), &cheat.others());
            forged.attestation.signer = Participant::new(victim.0.into());
            cheat.post(Letter::of_vote(cheat.others(), &Vote::Notarize(forged)));
            cheat.did("vote_in_false_name");
        }
        if let Some(checkpoints::Message::News(mut news)) = letter.read(Channel::Checkpoints)
            && let Some(newest) = news.newest.as_mut().filter(|it| cheat.strikes(it.heading.epoch))
        {
            newest.heading.epoch += 1;
            letter.rewrite(&checkpoints::Message::News(news));
            cheat.did("forged_endorsement");
        }
    }

    /// Now and then, gives a client wrong shares under a victim's name.
    fn answering(&mut self, cheat: &mut Cheat, header: &mut Header, said: &mut Vec<Statement>) {
        self.answers = self.answers.wrapping_add(1);
        if self.answers % 16 == 1 && cheat.rng.random_bool(cheat.share) {
            header.guardian = cheat.pick(header.mark, &cheat.others());
            said.iter_mut().for_each(|statement| *statement = twist(statement));
            cheat.did("bulletin_in_false_name");
        }
    }

    fn told(&mut self, _: &mut Cheat, said: &Attested) {
        self.dossier.truncate(DOSSIER_MAX - 1);
        self.dossier.push_front(said.clone());
    }

    fn tick(&mut self, cheat: &mut Cheat) {
        self.ticks += u32::from(self.case.is_some());
        let Some(request) = self.case.take_if(|_| self.ticks.is_multiple_of(CASE_TICKS)) else {
            return;
        };
        let dossier: Vec<_> = self.dossier.drain(..).collect();
        let victim = cheat.pick(request.terms.tag, &cheat.others());
        for said in dossier.iter().filter(|said| said.attestation.guardian() == victim) {
            for proof in accusations(cheat, &request, said, &dossier) {
                cheat.ask(&Query::Accuse(Box::new(proof)));
                cheat.did("false_accusation");
            }
        }
    }
}

/// Asks about a request that is not ordered yet, and about ones that share parts with it.
fn question(cheat: &mut Cheat, request: &Arc<Request>) {
    let serials = request.inputs.notes().iter().map(|note| note.serial).collect();
    let (nonce, tag) = (Nonce(cheat.rng.random()), request.terms.tag);
    cheat.ask(&Query::Check { nonce, serials });
    cheat.ask(&Query::Find { nonce, tags: vec![tag] });
    cheat.ask(&Query::Inquire(request.clone()));
    cheat.ask(&Query::Watch { id: RequestId(nonce.0), tag });
    let mut damaged = Request::clone(request);
    damaged.witnesses.iter_mut().for_each(|witness| witness.0[32] ^= 1);
    cheat.ask(&Query::Submit(Arc::new(damaged)));
}

/// Everything that could be held against `said`, with all that the other guardians said.
fn accusations(
    cheat: &Cheat,
    request: &Arc<Request>,
    said: &Attested,
    dossier: &[Attested],
) -> Vec<Proof> {
    let lie = || said.clone();
    let id = request.id(cheat.federation.id());
    let (summary, receipt) = (request.summary(), receipt(id, dossier));
    let mut reordered = summary.clone();
    reordered.terms.outputs.reverse();
    let altered = Attested { statement: twist(&said.statement), ..lie() };

    // Its own signature, as often as a quorum needs, in its own name and in everyone else's.
    let refusal = Refusal { id, conflict: Conflict::InputSpent };
    let mut mark = said.attestation.header.mark;
    mark.head.0[0] ^= 1;
    let sign = |guardian| {
        let (header, statements) = (Header { guardian, mark }, vec![Statement::Refused(refusal)]);
        Bulletin::sign(
            &cheat.keys.identity,
            cheat.federation.statement_domain(),
            header,
            statements,
        )
        .attested(0)
    };
    let repeated = vec![sign(cheat.me); cheat.federation.n()];
    let renamed: Vec<_> = cheat.federation.guardian_ids().map(sign).collect();

    let mut proofs = vec![
        Proof::BadShare { lie: altered, summary: summary.clone(), output: 0 },
        Proof::BadShare { lie: lie(), summary: reordered, output: 0 },
        Proof::BadShare { lie: lie(), summary, output: u16::MAX },
        Proof::Outvoted { lie: lie(), others: vec![sign(cheat.me)] },
    ];
    for others in [repeated, renamed] {
        let attestations = others.iter().map(|other| other.attestation.clone()).collect();
        let truth = Outcome::Refused(Certificate::new(refusal, attestations));
        proofs.push(Proof::FalseOutcome { lie: lie(), truth });
        proofs.push(Proof::Outvoted { lie: lie(), others });
    }
    if let Some(receipt) = receipt {
        let fact = Acceptance { position: Position(0), ..receipt.fact };
        let backdated = Receipt { fact, ..receipt.clone() };
        for receipt in [receipt, backdated] {
            proofs.push(Proof::FalseOutcome {
                lie: lie(),
                truth: Outcome::Accepted(receipt.clone()),
            });
            proofs.push(Proof::FalseAbsence { lie: lie(), request: request.clone(), receipt });
        }
    }
    proofs
}

/// The true receipt, as far as it has been heard.
fn receipt(id: RequestId, dossier: &[Attested]) -> Option<Receipt> {
    let accepting = dossier.iter().filter_map(|said| match said.statement {
        Statement::Accepted(acceptance) if acceptance.id == id => Some((acceptance, said)),
        _ => None,
    });
    let fact = accepting.clone().next()?.0;
    let mut receipt = Receipt::new(fact, accepting.map(|it| it.1.attestation.clone()).collect());
    receipt.attestations.dedup_by_key(|attestation| attestation.guardian());
    Some(receipt)
}

/// What would be a lie, had the guardian signed it.
fn twist(statement: &Statement) -> Statement {
    let mut twisted = statement.clone();
    match &mut twisted {
        Statement::Shares(it) | Statement::Divided(it) => it.shares.iter_mut().for_each(negate),
        Statement::Accepted(it) => it.position.0 += 1,
        _ => {}
    }
    twisted
}
