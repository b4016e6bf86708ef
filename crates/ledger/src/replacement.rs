//! The ledger's part in replacing a guardian: it carries the seat's key shares to the newcomer, and
//! seats the newcomer once that says that it holds them. Until then the old roster serves as ever.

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
}

impl Replacement {
    pub(crate) fn new(
        federation: &Federation,
        chain: &Chain,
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
        }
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
