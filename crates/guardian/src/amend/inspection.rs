//! What a guardian finds when it checks the dealings and complaints of one sharing.

use std::collections::{BTreeMap, BTreeSet};

use harbormint_ceremony::rotation::{Commitments, FalseDealing};
use harbormint_crypto::agreement::SharedSecret;
use harbormint_ledger::Sharing;
use harbormint_protocol::{Act, Disclosure, GuardianId};

use super::Keyring;

/// Each dealing and complaint is checked once.
#[derive(Default)]
pub(super) struct Inspection {
    /// By dealer. `None` if the public part is false.
    commitments: BTreeMap<GuardianId, Option<Commitments>>,
    /// By each dealer that has sent this guardian false shares, and its own place among the recipients.
    own_complaints: BTreeMap<(GuardianId, GuardianId), Disclosure>,
    heard: BTreeSet<(GuardianId, GuardianId)>,
    pub cheats: BTreeSet<GuardianId>,
    /// Those that the caller has not taken yet.
    pub proofs: Vec<FalseDealing>,
}

impl Inspection {
    /// Checks the public parts, and this guardian's shares.
    pub fn check_dealings(&mut self, sharing: &Sharing, keyring: &Keyring) {
        let (_, identity) = keyring.owner();
        let Some(then) = &keyring.federation.under_roster(sharing.roster) else { return };
        // Nothing is dealt to a leaver, and a newcomer cannot read what was dealt to its seat before.
        let place = sharing.place_of(then, &identity.public());
        for dealing in &sharing.dealings {
            let (dealer, ephemeral) = (dealing.body.dealer, &dealing.body.ephemeral);
            if self.commitments.contains_key(&dealer) {
                continue;
            }
            // Its batch may have been taken on others' word, and a disclosure must not rest on that.
            let is_signed = dealing.verify(then);
            let public = is_signed.then(|| Commitments::of(dealing, then)).flatten();
            match (public.as_ref().zip(SharedSecret::new(identity, ephemeral)), place) {
                (Some(_), None) => {}
                (Some((public, secret)), Some(me)) if public.cover(dealing, me, &secret) => {}
                (Some(_), Some(me)) => {
                    let disclosure = Disclosure::new(identity, ephemeral);
                    self.own_complaints.extend(disclosure.map(|it| ((dealer, me), it)));
                    let complaint = disclosure.map(|it| (me, it));
                    self.convict(FalseDealing { dealing: dealing.clone(), complaint });
                }
                (None, _) => {
                    self.convict(FalseDealing { dealing: dealing.clone(), complaint: None })
                }
            }
            self.commitments.insert(dealer, public);
        }
    }

    pub fn hear_complaints(&mut self, sharing: &Sharing, keyring: &Keyring) {
        for (&(dealer, accuser), disclosure) in &sharing.complaints {
            let Some(dealing) = sharing.dealing(dealer).cloned() else { continue };
            let proof = FalseDealing { dealing, complaint: Some((accuser, *disclosure)) };
            if self.heard.insert((dealer, accuser)) && proof.culprit(&keyring.federation).is_some()
            {
                self.convict(proof);
            }
        }
    }

    /// This guardian's complaints that the ledger lacks.
    pub fn complaints(&self, sharing: &Sharing) -> Vec<Act> {
        let lacking =
            self.own_complaints.iter().filter(|it| !sharing.complaints.contains_key(it.0));
        lacking.map(|((dealer, _), proof)| Act::Complain(*dealer, *proof)).collect()
    }

    /// The public parts, once there are `t` and no dealer is known to have cheated.
    pub fn sound(&self, t: usize) -> Option<impl Iterator<Item = &Commitments> + Clone> {
        (self.cheats.is_empty() && self.commitments.len() == t)
            .then(|| self.commitments.values().flatten())
    }

    fn convict(&mut self, proof: FalseDealing) {
        if self.cheats.insert(proof.dealing.body.dealer) {
            self.proofs.push(proof);
        }
    }
}
