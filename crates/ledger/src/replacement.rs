//! The ledger's part in changing the roster: it carries key shares to the next roster, and then
//! seats that. Until then the old roster serves as ever.
//!
//! | change | who gets shares | it is ready once |
//! |---|---|---|
//! | a guardian is replaced | the newcomer gets the seat's, in pieces | the newcomer says that it holds them |
//! | one is added or removed | all do, since each keyset is [reshared](crate::Rotations) | every guardian of the next roster has accepted each keyset's |
//!
//! A quorum would not do. Only its recipient can tell a false share, so a guardian that is silent may
//! be an honest one that has got none. If cheats then withheld theirs, fewer than t could sign or
//! repair, for good.
//!
//! A leaver may cheat beside f present cheats, and carry on the old era with guardians that have
//! missed the handover. So once the change is ready, guardians answer only while the reserve says
//! that their era is still open. Each *pledges* that in its lane, and the seating waits until too few
//! are left to make a quorum of an old era. `journal/pledges.md` has the argument.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::{Committee, ed25519::PublicKey};
use harbormint_protocol::{
    Chain, Change, Digest, Federation, GuardianId, KeysetId, Petition, Plea, Resharing,
    RotationTerms, SealedShares, Seating,
};

use crate::Rotations;

/// The change of the roster that is under way, and what earlier ones have left.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Replacements {
    /// It and a rotation exclude each other.
    pub current: Option<Replacement>,
    /// How each seat's holder has come by its shares, if it has replaced another since they were dealt.
    pub done: BTreeMap<GuardianId, Replacement>,
    /// The number of the era that the last seating has ended.
    pub ended_era: Option<u32>,
    /// From when a change is ready, until a link has seated it or called it off.
    pub(crate) is_pledged: bool,
    /// Those of the last change that was seated.
    pledges: BTreeMap<PublicKey, u32>,
}

/// One change of the roster. If a newcomer gets pieces, it is kept, and gives it its shares at each start.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Replacement {
    /// The amendment that orders it.
    pub order: Digest,
    /// The number of the roster that helps.
    pub roster: u32,
    /// Who comes, and who leaves.
    pub seating: Seating,
    /// The next roster's keys.
    pub next: Vec<PublicKey>,
    /// The rotation that follows.
    pub rotation: RotationTerms,
    /// Every keyset that has had outputs.
    pub keysets: Vec<KeysetId>,
    /// That of the newcomer's last petition.
    pub number: u64,
    /// Whom it has asked for the shares.
    pub helpers: Vec<GuardianId>,
    /// What each has answered, keyset by keyset.
    pub pieces: BTreeMap<GuardianId, Arc<Vec<SealedShares>>>,
    /// The last attempt at a resharing that the newcomer has accepted.
    pub accepted: Option<Digest>,
    /// Whether the next roster holds its shares.
    pub is_ready: bool,
    /// For each guardian that has pledged here or before a seating, the last roster that it did so in.
    pub pledges: BTreeMap<PublicKey, u32>,
}

/// Wherever these take a `federation`, it has the roster that helps.
impl Replacements {
    /// Whether the era with this number may have been handed over, for all that this ledger knows.
    pub fn may_have_ended(&self, era: u32) -> bool {
        self.is_pledged || self.ended_era == Some(era)
    }

    /// Begins the change that the amendment `order` names, unless it does not fit the roster.
    pub(crate) fn begin(
        &mut self,
        (federation, chain): (&Federation, &Chain),
        (order, seating, rotation): (Digest, &Seating, RotationTerms),
        rotations: &mut Rotations,
    ) {
        let Some(next) = seating.apply(federation.guardians()) else { return };
        let founded = federation.keyset_specs().iter().map(|it| it.id());
        let current = self.current.insert(Replacement {
            order,
            roster: chain.roster_number(),
            seating: seating.clone(),
            next: next.iter().map(|it| it.identity).collect(),
            rotation,
            keysets: founded.chain(chain.activated()).collect(),
            number: 0,
            helpers: Vec::new(),
            pieces: BTreeMap::new(),
            accepted: None,
            is_ready: false,
            pledges: self.pledges.clone(),
        });
        if seating.resizes() {
            current.reshare_next(rotations);
        }
    }

    pub(crate) fn hear(
        &mut self,
        federation: &Federation,
        petition: &Petition,
        rotations: &mut Rotations,
    ) {
        let Some(current) = self.current.as_mut().filter(|it| it.wants(petition)) else { return };
        current.number = petition.number;
        match &petition.plea {
            Plea::Ask(helpers) => (current.helpers, current.pieces) = (helpers.clone(), [].into()),
            Plea::Ready => (current.is_ready, self.is_pledged) = (true, true),
            Plea::Accept(attempt) => current.accepted = Some(*attempt),
            Plea::Complain(attempt, dealer, disclosure) => {
                let sharing = rotations.current.as_mut().map(|it| &mut it.sharing);
                if let Some(sharing) = sharing.filter(|it| it.attempt == *attempt) {
                    sharing.complain(federation, &petition.identity, (*dealer, *disclosure));
                }
            }
        }
    }

    /// The change that is to be carried for the one under way, if any is due.
    pub(crate) fn advance(
        &mut self,
        federation: &Federation,
        rotations: &mut Rotations,
    ) -> Option<Change> {
        let current = self.current.as_mut()?;
        if current.is_ready {
            let is_due = current.awaited(federation, &[]).is_empty();
            return is_due.then(|| Change::SeatGuardian(current.seating.clone().into()));
        }
        let (sharing, spec, voters) = rotations.agreed_resharing(federation.t())?;
        let is_accepted = current.stayers_without(federation, &voters).is_empty()
            && (current.seating.newcomer().is_none() || current.accepted == Some(sharing.attempt));
        let keyset = sharing.reshares.as_ref().filter(|_| is_accepted)?.keyset;
        rotations.reshared.insert(keyset, sharing.clone());
        current.reshare_next(rotations);
        self.is_pledged |= current.is_ready;
        Some(Change::ReshareKeyset(keyset, spec))
    }

    /// Ends `era` and the change under way. Returns the terms of the rotation that follows.
    pub(crate) fn seat(&mut self, era: u32, rotations: &mut Rotations) -> Option<RotationTerms> {
        (self.ended_era, self.is_pledged) = (Some(era), false);
        let done = self.current.take()?;
        self.pledges = done.pledges.clone();
        self.pledges.retain(|key, _| done.next.contains(key));
        let terms = done.rotation;
        if let Seating::Replace(seat, _) = done.seating {
            self.done.insert(seat, done);
        } else {
            rotations.sharings = std::mem::take(&mut rotations.reshared);
            self.done.clear();
        }
        Some(terms)
    }
}

impl Replacement {
    /// Whether it waits for the pledge of the guardian with this key.
    pub fn wants_pledge(&self, identity: &PublicKey) -> bool {
        self.is_ready
            && self.next.contains(identity)
            && self.pledges.get(identity) != Some(&self.roster)
    }

    /// The guardians that the seating would wait for, if those of `more` did their part. A resharing
    /// needs all that stay. For the pledges, some of the result may do.
    ///
    /// Of each roster so far, so many that stay must have pledged in it or later that the rest and the
    /// cheats are no quorum of it. Or else all that stay, and a false quorum has no honest guardian.
    /// A quorum of the next roster must pledge too, so that the mint need not wait for the newcomer.
    pub fn awaited(&self, federation: &Federation, more: &[GuardianId]) -> Vec<GuardianId> {
        let absent = self.stayers_without(federation, more);
        if self.seating.resizes() && !self.is_ready && !absent.is_empty() {
            return absent;
        }
        let next = Committee::of(self.next.len());
        let missing = |then: Federation| {
            let number = then.roster_number();
            let keys = then.guardians().iter().map(|it| it.identity);
            let stayers = keys.filter(|it| self.next.contains(it));
            let (aware, unaware): (Vec<_>, Vec<_>) = stayers
                .filter_map(|key| Some((federation.find(&key)?, self.pledges.get(&key))))
                .partition(|(seat, pledge)| more.contains(seat) || *pledge >= Some(&number));
            let outnumbers = aware.len() > then.f() + then.f().max(next.faults());
            let suffices = outnumbers && (number < self.roster || aware.len() >= next.quorum());
            (!suffices && !unaware.is_empty()).then(|| unaware.iter().map(|it| it.0).collect())
        };
        federation.under_each_roster().find_map(missing).unwrap_or_default()
    }

    /// Whether the ledger would act on `petition`.
    pub fn wants(&self, petition: &Petition) -> bool {
        let (is_later, resizes) = (petition.number > self.number, self.seating.resizes());
        let is_next = match petition.plea {
            Plea::Ask(_) => is_later && !resizes,
            // "Ready" must be about the pieces that are kept.
            Plea::Ready => petition.number == self.number && self.is_answered(),
            Plea::Accept(_) | Plea::Complain(..) => is_later && resizes,
        };
        petition.order == self.order
            && self.seating.brings(&petition.identity)
            && !self.is_ready
            && is_next
    }

    /// Whether all helpers have sent their pieces.
    pub fn is_answered(&self) -> bool {
        !self.helpers.is_empty() && self.pieces.len() == self.helpers.len()
    }

    pub(crate) fn pledge(&mut self, identity: PublicKey, order: Digest) {
        if order == self.order && self.wants_pledge(&identity) {
            self.pledges.insert(identity, self.roster);
        }
    }

    pub(crate) fn add(
        &mut self,
        helper: GuardianId,
        (order, number): (Digest, u64),
        pieces: &Arc<Vec<SealedShares>>,
    ) {
        let is_asked =
            (order, number) == (self.order, self.number) && self.helpers.contains(&helper);
        if is_asked && pieces.len() == self.keysets.len() {
            self.pieces.entry(helper).or_insert_with(|| pieces.clone());
        }
    }

    fn stayers_without(&self, federation: &Federation, those: &[GuardianId]) -> Vec<GuardianId> {
        let stayers = self.next.iter().filter_map(|key| federation.find(key));
        stayers.filter(|it| !those.contains(it)).collect()
    }

    /// Begins to reshare the next keyset. If none is left, the change is ready.
    fn reshare_next(&mut self, rotations: &mut Rotations) {
        match self.keysets.iter().find(|it| !rotations.reshared.contains_key(it)) {
            Some(&keyset) => {
                let resharing = Resharing { keyset, recipients: self.next.clone() };
                rotations.begin_resharing(self.rotation, (self.order, self.roster), resharing);
            }
            None => (rotations.current, self.is_ready) = (None, true),
        }
    }
}
