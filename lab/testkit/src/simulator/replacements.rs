//! A change of the roster from its order to its seating, with the newcomer's part in it.

use std::time::Duration;

use harbormint_crypto::ed25519::SigningKey;
use harbormint_guardian::{inherit, judge};
use harbormint_protocol::{
    Change, Dealt, Digest, Federation, GuardianId, Newcomer, Petition, Plea, RotationTerms, Seating,
};
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use super::{
    cluster::Cluster,
    scenario::{RosterChange, addresses},
};

const HELP_PATIENCE: Duration = Duration::from_secs(8);

pub(super) struct Reseating {
    /// The newcomer's, if there is one.
    key: Option<SigningKey>,
    seating: Seating,
    /// The guardian whose machine starts, stops or changes hands.
    guardian: GuardianId,
    /// The number of the roster that it ends.
    roster: u32,
    /// The last one, and when it was made.
    petition: Option<(Petition, Duration)>,
    rng: ChaCha8Rng,
}

impl Reseating {
    /// A newcomer takes over the leaver's machine, and so its addresses, or else an unused one.
    pub fn draw(cluster: &Cluster, change: RosterChange) -> Self {
        let (federation, roster) = (&*cluster.federation, cluster.federation.roster_number());
        let mut rng = ChaCha8Rng::seed_from_u64(u64::from(roster) + 1);
        let (key, seating) = match change {
            RosterChange::Replace(seat) => {
                let (key, seating) = Dealt::newcomer(federation, seat, &mut rng);
                (Some(key), seating)
            }
            RosterChange::Add(guardian) => {
                let seat = GuardianId(rng.random_range(0..federation.n() as u8));
                let (key, seating) = Dealt::newcomer(federation, seat, &mut rng);
                let mut newcomer: Newcomer = seating.newcomer().expect("it has one").clone();
                [newcomer.site.peer_address, newcomer.site.client_address] =
                    addresses(guardian.index()).map(|it| it.parse().expect("it is a line"));
                (Some(key), Seating::Add(newcomer))
            }
            RosterChange::Remove(seat) => (None, Seating::Remove(seat)),
        };
        let guardian = match change {
            RosterChange::Add(guardian) => guardian,
            RosterChange::Replace(seat) | RosterChange::Remove(seat) => {
                cluster.seated[seat.index()]
            }
        };
        Self { key, seating, guardian, roster, petition: None, rng }
    }

    /// The amendment that has ordered it, if any has yet.
    pub fn order_in(&self, federation: &Federation) -> Option<Digest> {
        let chain = federation.amendments();
        let last = chain.0.iter().map(|it| &it.amendment).rfind(|it| it.rotation().is_some())?;
        let since = chain.0.iter().take_while(|it| it.amendment != *last);
        let roster = since.filter(|it| it.amendment.seating().is_some()).count() as u32;
        (roster == self.roster && last.replacement() == Some(&self.seating)).then(|| last.id())
    }

    /// The seat of a cheat whose vote for a resharing or whose pledge is needed, once all honest guardians have given theirs.
    pub fn obstructor(&self, cluster: &Cluster) -> Option<GuardianId> {
        let ledger = cluster.setup(cluster.honest().next()?).controls.monitor().amendments();
        let federation = cluster.federation.under_roster(self.roster)?;
        // A first replacement needs no cheat's pledge if t honest guardians stay.
        let needs_no_cheat = self.roster == 0
            && !self.seating.resizes()
            && cluster.honest().filter(|it| *it != self.guardian).count() >= federation.t();
        let silent = match ledger.replacements.current.as_ref().filter(|it| it.is_ready) {
            Some(_) if needs_no_cheat => return None,
            Some(ready) => ready.awaited(&federation, &[]),
            None => {
                let sharing =
                    ledger.rotations.current.as_ref().filter(|_| self.seating.resizes())?;
                let stayers =
                    federation.guardian_ids().filter(|it| self.seating.leaver() != Some(*it));
                stayers.filter(|it| !sharing.votes.contains_key(it)).collect()
            }
        };
        let is_honest =
            |seat: &GuardianId| cluster.honest().any(|it| it == cluster.seated[seat.index()]);
        silent.first().copied().filter(|_| !silent.iter().any(is_honest))
    }

    pub fn order(&self, rotation: RotationTerms) -> Change {
        Change::ChangeRoster(self.seating.clone().into(), rotation)
    }

    /// Has the newcomer petition the guardians. Returns whether the machines are those of the next roster.
    pub fn advance(&mut self, cluster: &mut Cluster, now: Duration) -> bool {
        let view = |it| cluster.setup(it).federation.clone();
        let next = cluster.honest().map(view).find(|it| it.roster_number() > self.roster);
        if let Some(next) = next {
            cluster.reseat(&next, self.guardian, self.key.clone());
            return true;
        }
        let (Some(key), Some(order)) = (&self.key, self.order_in(&cluster.federation)) else {
            return false;
        };
        let federation = &cluster.federation.under_roster(self.roster).expect("it has had that");
        let controls = || cluster.guardians().map(|it| &cluster.setup(it).controls);
        let ledgers = Vec::from_iter(controls().map(|it| it.monitor().amendments()));
        let (number, last) = match &self.petition {
            Some((petition, at)) => (petition.number, Some((&petition.plea, *at))),
            None => (0, None),
        };
        let mut answers = ledgers.iter().filter_map(|it| it.replacements.current.as_ref());
        let next = match last {
            _ if self.seating.resizes() => {
                // A ledger that is behind shows an attempt that it has judged before.
                let heights =
                    cluster.honest().filter_map(|it| Some((cluster.status(it)?.height, it)));
                let furthest = heights.max().map(|(_, it)| cluster.setup(it).controls.monitor());
                let rotation = furthest.and_then(|it| it.amendments().rotations.current.clone());
                let judged = match last {
                    Some((Plea::Accept(attempt) | Plea::Complain(attempt, ..), _)) => {
                        Some(*attempt)
                    }
                    _ => None,
                };
                let sharing = rotation.map(|it| it.sharing).filter(|it| Some(it.attempt) != judged);
                sharing.and_then(|it| judge(federation, &it, key)).map(|it| (number + 1, it))
            }
            Some((Plea::Ready, _)) => None,
            _ if answers
                .any(|it| it.number == number && inherit(federation, it, key).is_some()) =>
            {
                Some((number, Plea::Ready))
            }
            Some((_, at)) if now < at + HELP_PATIENCE => None,
            _ => {
                // As the real one does, it leaves out a helper that has not answered.
                let asked = ledgers.iter().filter_map(|it| it.replacements.current.as_ref());
                let fullest =
                    asked.filter(|it| it.number == number).max_by_key(|it| it.pieces.len());
                let silent =
                    fullest.and_then(|it| it.helpers.iter().find(|id| !it.pieces.contains_key(id)));
                let others = federation.guardian_ids().filter(|it| Some(it) != silent);
                let mut helpers = others.sample(&mut self.rng, federation.t());
                helpers.sort_unstable();
                Some((number + 1, Plea::Ask(helpers)))
            }
        };
        if let Some((number, plea)) = next {
            self.petition = Some((Petition::sign(key, order, number, plea), now));
        }
        for ((petition, _), guardian) in self.petition.iter().cycle().zip(controls()) {
            guardian.petition(petition.clone());
        }
        false
    }
}
