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
    /// Against each dealer that has sent this guardian false shares.
    own_complaints: BTreeMap<GuardianId, Disclosure>,
    heard: BTreeSet<(GuardianId, GuardianId)>,
    pub cheats: BTreeSet<GuardianId>,
    /// Those that the caller has not taken yet.
    pub proofs: Vec<FalseDealing>,
}

impl Inspection {
    /// Checks the public parts, and this guardian's shares.
    pub fn check_dealings(&mut self, sharing: &Sharing, keyring: &Keyring) {
        let (me, identity) = keyring.owner();
        // A newcomer cannot read what was dealt to its seat before.
        let then = keyring.federation.under_roster(sharing.roster);
        let Some(then) = &then.filter(|it| it.find(&identity.public()).is_some()) else { return };
        for dealing in &sharing.dealings {
            let (dealer, ephemeral) = (dealing.body.dealer, &dealing.body.ephemeral);
            if self.commitments.contains_key(&dealer) {
                continue;
            }
            // Its batch may have been taken on others' word, and a disclosure must not rest on that.
            let is_signed = dealing.verify(then);
            let public = is_signed.then(|| Commitments::of(dealing, then)).flatten();
            match public.as_ref().zip(SharedSecret::new(identity, ephemeral)) {
                Some((public, secret)) if public.cover(dealing, me, &secret) => {}
                Some(_) => {
                    let disclosure = Disclosure::new(identity, ephemeral);
                    self.own_complaints.extend(disclosure.map(|it| (dealer, it)));
                    let complaint = disclosure.map(|it| (me, it));
                    self.convict(FalseDealing { dealing: dealing.clone(), complaint });
                }
                None => self.convict(FalseDealing { dealing: dealing.clone(), complaint: None }),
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

    /// The complaints of guardian `me` that the ledger lacks.
    pub fn complaints(&self, sharing: &Sharing, me: GuardianId) -> Vec<Act> {
        let lacking =
            |(dealer, _): &(&GuardianId, _)| !sharing.complaints.contains_key(&(**dealer, me));
        self.own_complaints
            .iter()
            .filter(lacking)
            .map(|(it, proof)| Act::Complain(*it, *proof))
            .collect()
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
