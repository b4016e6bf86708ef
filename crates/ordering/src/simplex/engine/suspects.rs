//! Decides whether a peer is to blame for a vote or certificate that does not verify.
//!
//! Those name no era, so a true one of another era looks just like a false one. Either way its sender
//! is ignored for a while. It is named only once it has shown that it is in this era, by committing
//! a new block with this guardian, or once it goes on for longer than it takes to learn of an era.

use std::{collections::BTreeMap, sync::Arc};

use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::sync::Mutex;
use harbormint_transport::policer::Muter;

use crate::wire::Report;

/// A sound peer may be late to begin this era, and then early to begin the next.
const MUTINGS_EXCUSED: u64 = 2;

#[derive(Clone)]
pub(crate) struct Suspects {
    /// For the engine's votes, certificates and resolver.
    muters: [Muter; 3],
    charges: Arc<Mutex<BTreeMap<PublicKey, Charge>>>,
    /// How often each peer has been muted afresh. Nothing that it reports takes that back.
    mutings: Arc<Mutex<BTreeMap<PublicKey, u64>>>,
}

struct Charge {
    offence: &'static str,
    /// Our height at its first report since.
    our_height: Option<u64>,
    /// The first height above that which it has reported.
    its_height: Option<u64>,
}

impl Suspects {
    pub fn new(muters: [Muter; 3]) -> Self {
        Self { muters, charges: Arc::default(), mutings: Arc::default() }
    }

    /// Whether the engine hears neither proposals nor votes of `guardian` for now.
    pub fn is_muted(&self, guardian: u8) -> bool {
        let [votes, ..] = &self.muters;
        votes.is_muted(guardian.into())
    }

    /// The engine does not say on which of its channels a peer has offended.
    pub fn charge_for_engine(&self, peer: PublicKey) {
        self.charge(&self.muters, peer, "a false or contradictory vote or certificate");
    }

    pub fn charge_for_finalization(&self, peer: PublicKey) {
        let [_, certificates, _] = &self.muters;
        self.charge(
            std::slice::from_ref(certificates),
            peer,
            "a finalization that no quorum signed",
        );
    }

    /// Weighs a report that `peer`, with the number `guardian`, sent while we were at `height`.
    pub fn hear(&self, (guardian, peer): (u8, &PublicKey), report: &Report, height: u64) {
        let ([_, certificates, _], mut charges) = (&self.muters, self.charges.lock());
        let Some(charge) = charges.get_mut(peer) else { return };
        if report.committed_height > *charge.our_height.get_or_insert(height) {
            charge.its_height.get_or_insert(report.committed_height);
        }
        // A guardian that moves on to another era starts again, and does not vote at first.
        if !report.voting {
            charges.remove(peer);
        } else if charge.its_height.is_some_and(|it| it <= height)
            && certificates.is_muted(guardian.into())
        {
            certificates.policer().blame(peer, charge.offence);
            charges.remove(peer);
        }
    }

    fn charge(&self, muters: &[Muter], peer: PublicKey, offence: &'static str) {
        let newly = muters.iter().filter(|muter| muter.ignore(&peer)).count();
        let mut charges = self.charges.lock();
        if newly == muters.len() {
            let mut mutings = self.mutings.lock();
            let count = mutings.entry(peer.clone()).or_default();
            *count += 1;
            if *count > MUTINGS_EXCUSED || charges.contains_key(&peer) {
                self.muters[0].policer().blame(&peer, offence);
            }
        }
        charges.entry(peer).or_insert(Charge { offence, our_height: None, its_height: None });
    }
}
