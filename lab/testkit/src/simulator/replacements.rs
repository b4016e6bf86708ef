//! A newcomer's part until it has its seat.

use std::time::Duration;

use harbormint_crypto::ed25519::SigningKey;
use harbormint_guardian::inherit;
use harbormint_protocol::{
    Change, Dealt, Federation, GuardianId, Petition, RotationTerms, Seating,
};
use rand::{SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use super::cluster::Cluster;

const HELP_PATIENCE: Duration = Duration::from_secs(8);

pub(super) struct Newcomer {
    key: SigningKey,
    seating: Seating,
    /// The number of the roster that it ends.
    roster: u32,
    /// The last one, and when it was made.
    petition: Option<(Petition, Duration)>,
    rng: ChaCha8Rng,
}

impl Newcomer {
    /// It takes over the leaver's machine, and so its addresses.
    pub fn draw(federation: &Federation, seat: GuardianId) -> Self {
        let roster = federation.roster_number();
        let mut rng = ChaCha8Rng::seed_from_u64(u64::from(roster) + 1);
        let (key, seating) = Dealt::newcomer(federation, seat, &mut rng);
        Self { key, seating, roster, petition: None, rng }
    }

    pub fn is_ordered(&self, federation: &Federation) -> bool {
        federation.listing(&self.key.public()).is_some()
    }

    pub fn order(&self, rotation: RotationTerms) -> Change {
        Change::ReplaceGuardian(self.seating.clone().into(), rotation)
    }

    /// Petitions the guardians. Returns whether it has taken over the machine.
    pub fn advance(&mut self, cluster: &mut Cluster, now: Duration) -> bool {
        if cluster.honest().any(|it| cluster.setup(it).federation.roster_number() > self.roster) {
            cluster.replace(self.seating.seat, self.key.clone());
            return true;
        }
        let (federation, key) = (&cluster.federation, &self.key);
        let Some(order) = federation.amendments().pending_replacement(&key.public()) else {
            return false;
        };
        let controls = || federation.guardian_ids().map(|it| &cluster.setup(it).controls);
        let number = self.petition.as_ref().map_or(0, |(it, _)| it.number);
        let mut answers = controls()
            .filter_map(|it| it.monitor().amendments().replacements.current.clone())
            .filter(|it| it.number == number);
        match &self.petition {
            Some((Petition { helpers: None, .. }, _)) => {}
            _ if answers.any(|it| inherit(federation, &it, key).is_some()) => {
                self.petition = Some((Petition::sign(key, order, number, None), now));
            }
            Some((_, at)) if now < *at + HELP_PATIENCE => {}
            _ => {
                let mut helpers = federation.guardian_ids().sample(&mut self.rng, federation.t());
                helpers.sort_unstable();
                self.petition = Some((Petition::sign(key, order, number + 1, Some(helpers)), now));
            }
        }
        for ((petition, _), guardian) in self.petition.iter().cycle().zip(controls()) {
            guardian.petition(petition.clone());
        }
        false
    }
}
