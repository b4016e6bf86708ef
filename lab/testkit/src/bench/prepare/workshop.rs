//! Turns drafts into signed requests, with notes made from the dealt keys.

use std::sync::Arc;

use harbormint_crypto::{bls::SecretKey, ed25519::SigningKey};
use harbormint_protocol::{
    Account, Amount, Dealt, Denomination, KeysetId, Note, OwnedNote, Payout, Request, Serial, Tag,
    Terms, encode,
};
use rand::{Rng, RngExt};

use super::{
    Action, Job, Outputs, OutputsName, Prepared,
    pattern::{Pattern, worth},
    plan::{Draft, Origin, Plan},
};
use crate::bench::{seed::Seed, workload::Kind};

/// Makes one generator's requests.
pub struct Workshop<'a> {
    pub plan: Plan<'a>,
    pub dealt: &'a Dealt,
    /// The earlier keysets, with their whole keys.
    pub retired: &'a [(KeysetId, Vec<SecretKey>)],
    pub outputs: &'a Outputs,
}

/// The key of a member's account at the reserve.
pub fn member_key(seed: Seed, member: u64) -> SigningKey {
    seed.key("member", member)
}

/// The key behind a request's recovery tag.
pub fn tag_key(seed: Seed, name: OutputsName) -> SigningKey {
    seed.key("tag", name)
}

/// The key that claims a deposit.
pub fn claim_key(seed: Seed, name: OutputsName) -> SigningKey {
    seed.key("claim", name)
}

/// The key of one of the notes that a request hands in.
pub fn note_key(seed: Seed, origin: Origin, name: OutputsName, index: usize) -> SigningKey {
    if index == 0 { first_note_key(seed, origin) } else { seed.key("note", (name, index)) }
}

/// The key of a request's first note: the one that replays and races spend again.
pub(super) fn first_note_key(seed: Seed, origin: Origin) -> SigningKey {
    seed.key("first note", origin)
}

/// A request before it is signed, when it can still be spoiled.
struct Unsigned {
    notes: Vec<OwnedNote>,
    terms: Terms,
    name: OutputsName,
}

impl Workshop<'_> {
    pub fn job(&self, number: u64, at_s: f64) -> Job {
        let draft = self.plan.draft(number);
        let Draft { kind, member, entry, .. } = draft;
        Job { number, at_s, kind, member, entry, action: self.action(number, draft) }
    }

    fn action(&self, number: u64, draft: Draft) -> Action {
        let Draft { kind, member, origin, pattern, .. } = draft;
        let seed = self.seed();
        let earlier = match origin {
            Origin::Run { number, .. } => Some(number),
            Origin::Preloaded { .. } => None,
        };
        let name = |number, contender| OutputsName {
            generator: self.plan.generator,
            number,
            contender,
            is_real: self.plan.is_sampled(number),
        };
        let own = name(number, 0);
        let unsigned = |name| self.unsigned(name, origin, &pattern);
        let account = || Account(member_key(seed, member).public().0);
        let rng = &mut seed.rng("flaw", own);

        match kind {
            Kind::Reissue => Action::Spend(self.sign(unsigned(own))),
            Kind::LostAnswer => Action::SpendAndCollect(self.sign(unsigned(own))),
            Kind::Retry => {
                let original = earlier.expect("only requests of the run are retried");
                Action::Spend(self.sign(unsigned(name(original, 0))))
            }
            Kind::Redeem => {
                let mut request = unsigned(own);
                let amount = Amount(worth(&pattern.inputs));
                request.terms.outputs.clear();
                request.terms.payout = Some(Payout { account: account(), amount });
                Action::Spend(self.sign(request))
            }
            Kind::Deposit => {
                Action::Deposit { terms: self.terms(own, &pattern.outputs), outputs: own }
            }
            Kind::Check => Action::Check {
                hot: Serial::of(&first_note_key(seed, origin)),
                never_spent: Serial::of(&seed.key("never spent", own)),
            },
            Kind::Replay => Action::Replay { request: self.sign(unsigned(own)), after: earlier },
            Kind::Race => {
                let contenders = 0..self.plan.setup.workload.race.contenders;
                Action::Race(contenders.map(|c| self.sign(unsigned(name(number, c)))).collect())
            }
            Kind::Forged => Action::Invalid(self.bytes(self.forge(unsigned(own), rng))),
            Kind::Unbalanced => {
                Action::Invalid(self.bytes(unbalance(unsigned(own), account(), rng)))
            }
            Kind::Malformed => Action::Invalid(mangle(self.bytes(unsigned(own)), rng)),
        }
    }

    fn unsigned(&self, name: OutputsName, origin: Origin, pattern: &Pattern) -> Unsigned {
        let (keyset, mint_keys) = match self.plan.retired_keyset(origin) {
            Some(number) => (self.retired[number].0, &self.retired[number].1),
            None => (self.dealt.federation.active_keyset().id(), &self.dealt.mint_keys),
        };
        let note = |(index, denomination): (usize, &Denomination)| {
            let key = note_key(self.seed(), origin, name, index);
            let (denomination, serial) = (*denomination, Serial::of(&key));
            let signature = mint_keys[usize::from(denomination.exponent())].sign_message(&serial.0);
            OwnedNote { note: Note { keyset, denomination, serial, signature }, key }
        };
        let notes = pattern.inputs.iter().enumerate().map(note).collect();
        Unsigned { notes, terms: self.terms(name, &pattern.outputs), name }
    }

    fn terms(&self, name: OutputsName, denominations: &[Denomination]) -> Terms {
        Terms {
            tag: Tag::of(&tag_key(self.seed(), name)),
            keyset: self.dealt.federation.active_keyset().id(),
            outputs: self.outputs.make(name, denominations),
            payout: None,
        }
    }

    fn sign(&self, Unsigned { notes, terms, name }: Unsigned) -> Prepared {
        let tag = tag_key(self.seed(), name);
        let request = Request::spend(self.dealt.federation.id(), &notes, terms, &tag);
        Prepared { request: Arc::new(request), outputs: name }
    }

    fn bytes(&self, unsigned: Unsigned) -> Vec<u8> {
        encode(&self.sign(unsigned).request)
    }

    /// Gives one note the mint's signature on something else, which only a pairing can tell.
    fn forge(&self, mut request: Unsigned, rng: &mut impl Rng) -> Unsigned {
        let victim = &mut request.notes[0].note;
        let key = &self.dealt.mint_keys[usize::from(victim.denomination.exponent())];
        victim.signature = key.sign_message(&rng.random());
        let place = rng.random_range(..request.notes.len());
        request.notes.swap(0, place);
        request
    }

    fn seed(&self) -> Seed {
        self.plan.setup.seed
    }
}

fn unbalance(mut request: Unsigned, account: Account, rng: &mut impl Rng) -> Unsigned {
    let first = request.notes[0].clone();
    let output = &mut request.terms.outputs[0];
    let worth = output.denomination.amount();
    let mut double = || {
        let doubled = Denomination::new(output.denomination.exponent() + 1);
        output.denomination = doubled.expect("it is below 2^20");
    };
    match rng.random_range(0..3) {
        0 => double(),
        // It balances for whoever lets the sum wrap around.
        1 => {
            double();
            request.terms.payout = Some(Payout { account, amount: Amount(worth.0.wrapping_neg()) });
        }
        // It balances for whoever counts the note twice.
        _ => {
            let amount = first.note.denomination.amount();
            request.terms.payout = Some(Payout { account, amount });
            request.notes.push(first);
        }
    }
    request
}

fn mangle(mut bytes: Vec<u8>, rng: &mut impl Rng) -> Vec<u8> {
    match rng.random_range(0..4) {
        0 => bytes.truncate(rng.random_range(..bytes.len())),
        1 => bytes.push(0),
        // Four billion inputs, it says.
        2 => bytes[1..5].fill(0xff),
        _ => rng.fill_bytes(&mut bytes),
    }
    bytes
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use harbormint_protocol::{Rejection, verify_all};

    use super::*;
    use crate::bench::{Setup, prepare::outstanding, workload::tests::minimal};

    #[test]
    fn requests_are_what_their_kinds_say_and_the_opening_books_cover_them() {
        let mix = "deposit = 1\nredeem = 1\ncheck = 1\nretry = 1\nlost_answer = 1\nreplay = 1\n\
                   race = 1\nforged = 1\nunbalanced = 2\nmalformed = 1";
        let workload = minimal(mix).unwrap().at_rate(45.0).unwrap();
        let setup = Setup { workload, seed: Seed(1), generators: 2 };
        let rng = &mut setup.seed.rng("", ());
        let dealt = Dealt::new(4, rng, |_| ()).unwrap();
        let outputs = Outputs::new(setup.seed);
        let mut verdict = |request| verify_all(&dealt.federation, [request], rng).remove(0).err();

        let (mut sent, mut points) = (BTreeSet::new(), BTreeSet::new());
        let (mut notes, mut flaws) = (BTreeMap::new(), BTreeSet::new());
        let mut hidden = 0;
        for generator in 0..2 {
            let workshop = Workshop {
                plan: Plan::new(&setup, generator),
                dealt: &dealt,
                retired: &[],
                outputs: &outputs,
            };
            for number in 0..workshop.plan.arrivals().count() as u64 {
                let Job { kind, action, .. } = workshop.job(number, 0.0);
                let inputs = workshop.plan.draft(number).pattern.inputs;
                let requests = match action {
                    Action::Spend(request)
                    | Action::SpendAndCollect(request)
                    | Action::Replay { request, .. } => vec![request],
                    Action::Race(contenders) => contenders,
                    Action::Deposit { .. } | Action::Check { .. } => Vec::new(),
                    Action::Invalid(bytes) => {
                        let request = Request::decode(&bytes).map(Arc::new);
                        let flaw = request.map_or_else(Some, &mut verdict).unwrap();
                        flaws.insert((kind, flaw.code()));
                        hidden += worth(&inputs[usize::from(kind == Kind::Forged)..]);
                        Vec::new()
                    }
                };
                for (contender, Prepared { request, .. }) in requests.iter().enumerate() {
                    assert_eq!(verdict(request.clone()), None);
                    assert_eq!(sent.insert(encode(request)), kind != Kind::Retry);
                    for output in &request.terms.outputs {
                        assert_eq!(points.insert(output.blinded), kind != Kind::Retry);
                    }
                    for (index, note) in request.inputs.notes().iter().enumerate() {
                        let is_old = kind == Kind::Retry
                            || index == 0 && (kind == Kind::Replay || contender > 0);
                        assert_eq!(notes.insert(note.serial, *note), is_old.then_some(*note));
                    }
                }
            }
        }
        let seen: u64 = notes.values().map(|note| note.denomination.amount().0).sum();
        assert_eq!(outstanding(&setup), Amount(seen + hidden));
        let expected = [
            (Kind::Forged, Rejection::ForgedNote),
            (Kind::Unbalanced, Rejection::Unbalanced),
            (Kind::Unbalanced, Rejection::Overflow),
            (Kind::Unbalanced, Rejection::RepeatedInput),
            (Kind::Malformed, Rejection::Malformed),
        ];
        assert_eq!(flaws, expected.map(|(kind, flaw)| (kind, flaw.code())).into());
    }
}
