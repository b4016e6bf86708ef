//! Decides a guardian's next steps in rotating keys, from the ledger and the time. No I/O.

use std::{collections::BTreeMap, sync::Arc};

use harbormint_ceremony::rotation::{self, FalseDealing, Repair};
use harbormint_ledger::{Rotation, Rotations, Sharing, Stage};
use harbormint_protocol::{
    Act, Dealing, Digest, GuardianId, KeysetId, KeysetSpec, Proposal, RotationStep,
};
use rand_core::CryptoRng;

use super::{Keyring, inspection::Inspection};
use crate::limits::REPAIR_TIMEOUT_S;

/// The vote with which a guardian notes in the ledger when it first saw a stage that has a wait.
/// Once the keyset is announced the ledger does not act on it, in any release.
const SIGHTING: Proposal = Proposal::DealAgain;

/// All that it remembers can be worked out again, so a restart loses nothing.
pub(super) struct Rotator {
    keyring: Arc<Keyring>,
    attempts: BTreeMap<Digest, Attempt>,
}

/// What is to be done now.
#[derive(Default)]
pub(super) struct Due {
    /// The steps that the ledger lacks.
    pub steps: Vec<RotationStep>,
    /// Each is given once.
    pub proofs: Vec<FalseDealing>,
    /// When there is more to do, even if the ledger stays as it is.
    pub again_at_s: Option<u64>,
}

#[derive(Default)]
struct Attempt {
    inspection: Inspection,
    dealing: Option<Arc<Dealing>>,
    /// The inner one is `None` if the sum is no valid keyset.
    sum: Option<Option<Arc<KeysetSpec>>>,
    vote: Option<(Proposal, u64)>,
    /// The stage, and when this guardian first saw it.
    seen: Option<(Stage, u64)>,
    ask_again_at_s: u64,
}

impl Rotator {
    pub fn new(keyring: Arc<Keyring>) -> Self {
        Self { keyring, attempts: BTreeMap::new() }
    }

    /// It takes tens of milliseconds for each new dealing.
    pub fn due(&mut self, ledger: &Rotations, now_s: u64, rng: &mut impl CryptoRng) -> Due {
        let (keyring, mut due) = (&*self.keyring, Due::default());
        let mut earlier = std::mem::take(&mut self.attempts);
        let (me, _) = keyring.owner();
        let making = ledger.current.iter().filter(|it| {
            !matches!(it.stage, Stage::Active(_))
                && it.sharing.roster == keyring.federation.roster_number()
        });
        let kept = ledger.sharings.iter().map(|(keyset, sharing)| (Some(*keyset), sharing));
        for (keyset, sharing) in kept.chain(making.map(|it| (None, &it.sharing))) {
            let mut attempt = earlier.remove(&sharing.attempt).unwrap_or_default();
            let is_held = keyset.is_some_and(|it| keyring.holds(it));
            if !is_held {
                attempt.inspection.check_dealings(sharing, keyring);
            }
            attempt.inspection.hear_complaints(sharing, keyring);
            due.proofs.append(&mut attempt.inspection.proofs);

            let mut acts = attempt.inspection.complaints(sharing);
            match keyset {
                Some(keyset) if is_held => acts.extend(help(keyring, keyset, sharing)),
                Some(_) => {
                    acts.extend(attempt.ask_for_repair(keyring, sharing, now_s, rng));
                    due.again_at(attempt.ask_again_at_s);
                }
                None => {}
            }
            let current =
                ledger.current.as_ref().filter(|it| it.sharing.attempt == sharing.attempt);
            if let Some(rotation) = current {
                acts.extend(attempt.deal(keyring, rotation, rng));
                match attempt.proposal(keyring, rotation, now_s) {
                    Some((proposal, from_s)) if now_s < from_s => {
                        due.again_at(from_s);
                        acts.extend(attempt.sighting(rotation, me, &proposal));
                    }
                    Some((proposal, _)) => acts.extend(attempt.vote(rotation, me, proposal, now_s)),
                    None => {}
                }
            }
            let step = |act| RotationStep { attempt: sharing.attempt, act };
            due.steps.extend(acts.into_iter().map(step));
            self.attempts.insert(sharing.attempt, attempt);
        }
        due
    }
}

impl Due {
    fn again_at(&mut self, at_s: u64) {
        self.again_at_s = Some(self.again_at_s.map_or(at_s, |it| it.min(at_s)));
    }
}

impl Attempt {
    fn deal(
        &mut self,
        keyring: &Keyring,
        Rotation { sharing, barred, .. }: &Rotation,
        rng: &mut impl CryptoRng,
    ) -> Option<Act> {
        let (federation, owner @ (me, _)) = (&keyring.federation, keyring.owner());
        let is_wanted = sharing.dealings.len() < federation.t() && sharing.dealing(me).is_none();
        (is_wanted && !barred.contains(&me)).then_some(())?;
        if self.dealing.is_none() {
            let dealing = match &sharing.reshares {
                None => rotation::deal(federation, sharing.attempt, owner, rng),
                Some(resharing) => {
                    let own = (&keyring.shares(resharing.keyset)?[..], resharing);
                    rotation::reshare(federation, sharing.attempt, owner, own, rng)
                }
            };
            self.dealing = dealing.map(Arc::new);
        }
        self.dealing.clone().map(Act::Deal)
    }

    /// What this guardian is in favour of, and from when.
    fn proposal(
        &mut self,
        keyring: &Keyring,
        rotation: &Rotation,
        now_s: u64,
    ) -> Option<(Proposal, u64)> {
        let (federation, terms) = (&keyring.federation, rotation.terms);
        // A clock that is behind the others' must not make the wait any longer.
        self.seen.take_if(|(stage, at_s)| *stage != rotation.stage || *at_s > now_s);
        let seen_s = self.seen.get_or_insert((rotation.stage, now_s)).1;
        let after = |next: Proposal, wait_s: u32| {
            let seen_by_honest = seen_by_honest(rotation, federation.f(), (&next, wait_s));
            let since_s = seen_by_honest.map_or(seen_s, |it| it.min(seen_s));
            Some((next, since_s.saturating_add(wait_s.into())))
        };
        match (rotation.stage, self.inspection.cheats.first()) {
            (Stage::Active(_), _) => after(Proposal::Retire, terms.overlap_s),
            // A repair could need the cheats' help, so keys that are not yet in use are made again.
            (_, Some(cheat)) => Some((Proposal::Bar(*cheat), 0)),
            (Stage::Announced(_), None) => after(Proposal::Activate, terms.notice_s),
            (Stage::Dealing, None) => {
                let sound = self.inspection.sound(federation.t())?;
                let sum = self.sum.get_or_insert_with(|| {
                    let sum = rotation::keyset(sound);
                    let is_usable = match rotation.sharing.reshares {
                        None => federation.could_add(&sum),
                        Some(_) => sum.has_only_keys(),
                    };
                    is_usable.then(|| Arc::new(sum))
                });
                // No cheat can aim at a useless sum. It takes honest dealers that repeat their secrets.
                Some((sum.clone().map_or(Proposal::DealAgain, Proposal::Announce), 0))
            }
        }
    }

    /// Notes when the wait for `next` began, so that a restart does not begin it again.
    fn sighting(&self, rotation: &Rotation, me: GuardianId, next: &Proposal) -> Option<Act> {
        let is_noted = |(cast, at_s): &(Proposal, u64)| {
            cast == next || *cast == SIGHTING && *at_s >= rotation.since_s
        };
        let (_, seen_s) = self.seen.filter(|_| !rotation.votes.get(&me).is_some_and(is_noted))?;
        Some(Act::Vote(SIGHTING, seen_s.max(rotation.since_s)))
    }

    fn vote(
        &mut self,
        rotation: &Rotation,
        me: GuardianId,
        proposal: Proposal,
        now_s: u64,
    ) -> Option<Act> {
        rotation.votes.get(&me).is_none_or(|(cast, _)| *cast != proposal).then_some(())?;
        self.vote.take_if(|(last, _)| *last != proposal);
        let (proposal, at_s) = self.vote.get_or_insert((proposal, now_s)).clone();
        Some(Act::Vote(proposal, at_s))
    }

    /// Nothing shows which helper's piece was false, so each request draws its helpers anew.
    fn ask_for_repair(
        &mut self,
        keyring: &Keyring,
        sharing: &Sharing,
        now_s: u64,
        rng: &mut impl CryptoRng,
    ) -> Option<Act> {
        (now_s >= self.ask_again_at_s).then_some(())?;
        self.ask_again_at_s = now_s + REPAIR_TIMEOUT_S;
        tracing::warn!("a dealer has sent false key shares: asking other guardians to repair them");
        let (federation, (me, _)) = (&keyring.federation, keyring.owner());
        let last = sharing.repairs.get(&me);
        let was_silent = |it| {
            last.is_some_and(|last| last.helpers.contains(&it) && !last.pieces.contains_key(&it))
        };
        let mut helpers = Vec::from_iter(federation.guardian_ids().filter(|it| *it != me));
        let cheats = &self.inspection.cheats;
        helpers.sort_by_cached_key(|it| (was_silent(*it), cheats.contains(it), rng.next_u32()));
        helpers.truncate(federation.t());
        helpers.sort_unstable();
        Some(Act::AskForRepair(helpers))
    }
}

/// When an honest guardian had seen the present stage, by the votes since it began.
///
/// The stage's `since_s` will not do. It is from the votes that began it, which an outage may have held up.
fn seen_by_honest(rotation: &Rotation, f: usize, (next, wait_s): (&Proposal, u32)) -> Option<u64> {
    let seen = rotation.votes.values().filter_map(|(cast, at_s)| match cast {
        // An earlier one is of the stage before.
        _ if *cast == SIGHTING => Some(*at_s).filter(|it| *it >= rotation.since_s),
        _ => (cast == next).then(|| at_s.saturating_sub(wait_s.into())),
    });
    let mut seen = Vec::from_iter(seen);
    seen.sort_unstable();
    seen.get(f).copied()
}

/// This guardian's pieces of the repairs that wait for them.
fn help(keyring: &Keyring, keyset: KeysetId, sharing: &Sharing) -> impl Iterator<Item = Act> {
    let (federation, owner @ (me, _)) = (&*keyring.federation, keyring.owner());
    sharing.repairs.iter().filter_map(move |(&asker, asked)| {
        let helpers = &asked.helpers;
        (helpers.contains(&me) && !asked.pieces.contains_key(&me)).then_some(())?;
        let recipient = federation
            .guardian(asker)
            .filter(|_| asked.roster == federation.roster_number())?
            .identity;
        let repair = Repair { federation, keyset, asker, recipient, helpers };
        let piece = repair.piece(owner, &keyring.shares(keyset)?)?;
        Some(Act::Help(asker, helpers.clone(), Arc::new(piece)))
    })
}
