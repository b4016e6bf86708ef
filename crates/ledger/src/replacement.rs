//! The ledger's part in replacing a guardian: it carries the seat's key shares to the newcomer, and
//! seats the newcomer once that says that it holds them. Until then the old roster serves as ever.
//!
//! A leaver may cheat beside f present cheats, and carry on the old era with guardians that have
//! missed the handover. So once the newcomer is ready, guardians answer only while the reserve says
//! that their era is still open. Each *pledges* that in its lane, and the seating waits until too few
//! are left to make a quorum of an old era. `journal/pledges.md` has the argument.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_protocol::{
    Chain, Digest, Federation, GuardianId, KeysetId, Petition, RotationTerms, SealedShares, Seating,
};

/// The replacement under way, and those whose newcomers have their seats.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Replacements {
    /// It and a rotation exclude each other.
    pub current: Option<Replacement>,
    /// How each seat's holder has come by it, unless it is a founder.
    pub done: BTreeMap<GuardianId, Replacement>,
    /// The number of the era that the last seating has ended.
    pub ended_era: Option<u32>,
    /// From a newcomer's word that it is ready, until a link has seated it or called that off.
    pub(crate) is_pledged: bool,
}

/// One replacement. It is kept afterwards, since the newcomer gets its shares from here at each start.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Replacement {
    /// The amendment that orders it.
    pub order: Digest,
    /// The number of the roster that helps.
    pub roster: u32,
    /// Who comes.
    pub seating: Seating,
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
    /// Whether the newcomer holds the shares.
    pub is_ready: bool,
    /// For each seat whose holder has pledged here or before a seating, the last roster that it did so in.
    pub pledges: BTreeMap<GuardianId, u32>,
}

impl Replacements {
    /// Whether the era with this number may have been handed over, for all that this ledger knows.
    pub fn may_have_ended(&self, era: u32) -> bool {
        self.is_pledged || self.ended_era == Some(era)
    }

    /// The pledges that the last seating has left standing.
    fn pledges(&self) -> BTreeMap<GuardianId, u32> {
        let Some(last) = self.done.values().max_by_key(|it| it.roster) else { return [].into() };
        let mut pledges = last.pledges.clone();
        pledges.remove(&last.seating.seat);
        pledges
    }
}

impl Replacement {
    pub(crate) fn new(
        federation: &Federation,
        (chain, earlier): (&Chain, &Replacements),
        order: Digest,
        seating: &Seating,
        rotation: RotationTerms,
    ) -> Self {
        let founded = federation.keyset_specs().iter().map(|it| it.id());
        Self {
            order,
            roster: chain.roster_number(),
            seating: seating.clone(),
            rotation,
            keysets: founded.chain(chain.activated()).collect(),
            number: 0,
            helpers: Vec::new(),
            pieces: BTreeMap::new(),
            is_ready: false,
            pledges: earlier.pledges(),
        }
    }

    /// Whether it waits for the pledge of the guardian in `seat`.
    pub fn wants_pledge(&self, seat: GuardianId) -> bool {
        self.is_ready && seat != self.seating.seat && self.pledges.get(&seat) != Some(&self.roster)
    }

    /// The guardians for whose pledges the seating would wait, if those of `more` came. Some of them may do.
    ///
    /// Of each roster so far, 2f+1 guardians that stay must have pledged in it or later, or else all
    /// that stay. The rest and f cheats are then no quorum of it, or they need no honest guardian.
    /// `federation` has the roster that helps.
    pub fn awaited(&self, federation: &Federation, more: &[GuardianId]) -> Vec<GuardianId> {
        let missing = |then: Federation| {
            let holder = |it: &Federation, seat| it.guardian(seat).map(|it| it.identity);
            let stays = |seat: &GuardianId| {
                *seat != self.seating.seat && holder(&then, *seat) == holder(federation, *seat)
            };
            let knows = |seat: &GuardianId| {
                more.contains(seat) || self.pledges.get(seat) >= Some(&then.roster_number())
            };
            let (aware, unaware): (Vec<_>, Vec<_>) =
                then.guardian_ids().filter(stays).partition(knows);
            (aware.len() <= 2 * then.f() && !unaware.is_empty()).then_some(unaware)
        };
        federation.under_each_roster().find_map(missing).unwrap_or_default()
    }

    /// Whether the ledger would act on `petition`.
    pub fn wants(&self, petition: &Petition) -> bool {
        let is_next = match petition.helpers {
            Some(_) => petition.number > self.number,
            // "Ready" must be about the pieces that are kept.
            None => petition.number == self.number && self.is_answered(),
        };
        (petition.order, petition.identity) == (self.order, self.seating.identity)
            && !self.is_ready
            && is_next
    }

    /// Whether all helpers have sent their pieces.
    pub fn is_answered(&self) -> bool {
        !self.helpers.is_empty() && self.pieces.len() == self.helpers.len()
    }

    pub(crate) fn hear(&mut self, petition: &Petition) {
        match &petition.helpers {
            _ if !self.wants(petition) => {}
            Some(helpers) => {
                (self.number, self.helpers) = (petition.number, helpers.clone());
                self.pieces.clear();
            }
            None => self.is_ready = true,
        }
    }

    pub(crate) fn pledge(&mut self, seat: GuardianId, order: Digest) {
        if order == self.order && self.wants_pledge(seat) {
            self.pledges.insert(seat, self.roster);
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
}
