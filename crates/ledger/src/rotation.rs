//! The ledger's part in rotating keys. It keeps what guardians post, and counts their votes. They
//! do all the curve arithmetic, and read the clocks.
//!
//! | stage | t votes for | and then |
//! |---|---|---|
//! | dealing | the keys that the first t dealings add up to | an amendment announces them |
//! | announced | activating | an amendment does, and the dealings are kept for ever |
//! | dealing or announced | barring a dealer | all deal again, without that one |
//! | active | retiring | an amendment retires the older keysets, and the rotation is over |
//!
//! Before a guardian is added or removed, each keyset is *reshared* in turn. That is a rotation
//! which ends with its first stage, and `replacement.rs` says when.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::PublicKey;
use harbormint_protocol::{
    Act, Change, Dealing, Digest, Disclosure, Federation, GuardianId, KeysetId, KeysetSpec,
    Proposal, Resharing, RotationStep, RotationTerms, SealedShares, hash,
};

/// The rotation under way, and what earlier ones have left.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rotations {
    /// A new order from the operators replaces it.
    pub current: Option<Rotation>,
    /// For each keyset that a rotation has activated, or that has been reshared for this roster's size.
    /// A guardian gets its shares from here at each start.
    pub sharings: BTreeMap<KeysetId, Sharing>,
    /// Those that take their place once a guardian is added or removed.
    pub(crate) reshared: BTreeMap<KeysetId, Sharing>,
}

/// One rotation.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rotation {
    /// What the operators have approved.
    pub terms: RotationTerms,
    /// How far it has come.
    pub stage: Stage,
    /// When that stage began, by the median of the voters' clocks, which no f cheats can move far.
    pub since_s: u64,
    /// The present attempt.
    pub sharing: Sharing,
    /// The dealers that have cheated in earlier attempts.
    pub barred: BTreeSet<GuardianId>,
    /// Each guardian's newest in this stage, with its clock.
    pub votes: BTreeMap<GuardianId, (Proposal, u64)>,
}

/// How far a [`Rotation`] has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the table above says it")]
pub enum Stage {
    Dealing,
    Announced(KeysetId),
    Active(KeysetId),
}

/// All that guardians have posted to share one keyset.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sharing {
    /// See [`RotationStep::attempt`].
    pub attempt: Digest,
    /// The number of the roster that deals.
    pub roster: u32,
    /// What each dealing must say that it reshares.
    pub reshares: Option<Resharing>,
    /// At most t, each of another dealer.
    pub dealings: Vec<Arc<Dealing>>,
    /// The first against each dealer by each recipient, unchecked.
    pub complaints: BTreeMap<(GuardianId, GuardianId), Disclosure>,
    /// Each guardian's newest.
    pub repairs: BTreeMap<GuardianId, Repair>,
}

/// The repair of one guardian's shares.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Repair {
    /// The number of the roster that helps.
    pub roster: u32,
    /// Whom it has asked.
    pub helpers: Vec<GuardianId>,
    /// What they have answered.
    pub pieces: BTreeMap<GuardianId, Arc<SealedShares>>,
}

impl Rotations {
    /// Takes a step from the lane of `author`, who is on the roster of `federation`.
    pub(crate) fn apply(
        &mut self,
        author: GuardianId,
        step: &RotationStep,
        federation: &Federation,
    ) {
        let (t, roster) = (federation.t(), federation.roster_number());
        let is_meant = |sharing: &Sharing| sharing.attempt == step.attempt;
        let kept = self.sharings.values_mut().find(|it| is_meant(it));
        let current = self.current.as_mut().filter(|it| is_meant(&it.sharing));
        match (&step.act, kept, current) {
            (Act::Deal(dealing), None, Some(Rotation { sharing, barred, .. })) => {
                let may_deal = (dealing.body.dealer, dealing.body.roster)
                    == (author, sharing.roster)
                    && dealing.body.reshares == sharing.reshares
                    && !barred.contains(&author);
                if may_deal && sharing.dealings.len() < t && sharing.dealing(author).is_none() {
                    sharing.dealings.push(dealing.clone());
                }
            }
            (Act::Vote(proposal, at_s), _, Some(rotation)) => {
                rotation.votes.insert(author, (proposal.clone(), *at_s));
            }
            (Act::Complain(dealer, disclosure), Some(sharing), _)
            | (Act::Complain(dealer, disclosure), None, Some(Rotation { sharing, .. })) => {
                if let Some(accuser) = federation.guardian(author) {
                    sharing.complain(federation, &accuser.identity, (*dealer, *disclosure));
                }
            }
            (Act::AskForRepair(helpers), Some(sharing), _) if !helpers.contains(&author) => {
                let repair = Repair { roster, helpers: helpers.clone(), pieces: BTreeMap::new() };
                sharing.repairs.insert(author, repair);
            }
            (Act::Help(asker, helpers, piece), Some(sharing), _) if helpers.contains(&author) => {
                if let Some(repair) = sharing.repairs.get_mut(asker)
                    && (&repair.helpers, repair.roster) == (helpers, roster)
                {
                    repair.pieces.entry(author).or_insert_with(|| piece.clone());
                }
            }
            _ => {}
        }
    }

    /// Begins the rotation that the amendment with this id orders.
    pub(crate) fn begin(&mut self, terms: RotationTerms, amendment: Digest, roster: u32) {
        self.current = Some(Rotation::new(terms, (amendment, roster, None), BTreeSet::new()));
    }

    /// Begins to reshare a keyset for the change of roster that `order` names. Barred dealers stay so.
    pub(crate) fn begin_resharing(
        &mut self,
        terms: RotationTerms,
        (order, roster): (Digest, u32),
        resharing: Resharing,
    ) {
        let attempt = hash("harbormint/1/resharing", &(order, resharing.keyset));
        let barred = self.current.take().map(|it| it.barred).unwrap_or_default();
        self.current = Some(Rotation::new(terms, (attempt, roster, Some(resharing)), barred));
    }

    /// The resharing under way, if `t` have voted for one sum of it, with that sum and its voters.
    pub(crate) fn agreed_resharing(
        &self,
        t: usize,
    ) -> Option<(&Sharing, Arc<KeysetSpec>, Vec<GuardianId>)> {
        let rotation = self.current.as_ref().filter(|it| it.sharing.reshares.is_some())?;
        let (agreed, _) = rotation.agreed(t)?;
        let voters = rotation.votes.iter().filter(|(_, (it, _))| *it == agreed);
        let voters = voters.map(|(voter, _)| *voter).collect();
        let Proposal::Announce(spec) = agreed else { return None };
        Some((&rotation.sharing, spec, voters))
    }

    /// Acts on a proposal that has `t` votes. Returns the change that is to be carried for it.
    pub(crate) fn advance(&mut self, t: usize) -> Option<Change> {
        let rotation = self.current.as_mut()?;
        let (proposal, at_s) = rotation.agreed(t)?;
        let (stage, change) = match (rotation.stage, proposal) {
            (Stage::Dealing | Stage::Announced(_), Proposal::Bar(dealer)) => {
                rotation.barred.insert(dealer);
                rotation.begin_again();
                return None;
            }
            (Stage::Dealing, Proposal::DealAgain) => {
                rotation.begin_again();
                return None;
            }
            (Stage::Dealing, Proposal::Announce(spec)) if rotation.sharing.reshares.is_none() => {
                (Stage::Announced(spec.id()), Change::AnnounceKeyset(spec, rotation.terms.note_fee))
            }
            (Stage::Announced(keyset), Proposal::Activate) => {
                self.sharings.insert(keyset, rotation.sharing.clone());
                (Stage::Active(keyset), Change::ActivateKeyset(keyset))
            }
            (Stage::Active(keyset), Proposal::Retire) => {
                self.current = None;
                return Some(Change::RetireBefore(keyset));
            }
            _ => return None,
        };
        (rotation.stage, rotation.since_s) = (stage, at_s);
        rotation.votes.clear();
        Some(change)
    }
}

impl Rotation {
    /// No dealing is used again, or cheats could know the difference between two keys.
    fn begin_again(&mut self) {
        let attempt = hash("harbormint/1/attempt", &self.sharing.attempt);
        let sharing = (attempt, self.sharing.roster, self.sharing.reshares.take());
        *self = Self::new(self.terms, sharing, std::mem::take(&mut self.barred));
    }

    fn new(
        terms: RotationTerms,
        (attempt, roster, reshares): (Digest, u32, Option<Resharing>),
        barred: BTreeSet<GuardianId>,
    ) -> Self {
        let (dealings, complaints, repairs, votes) = Default::default();
        let sharing = Sharing { attempt, roster, reshares, dealings, complaints, repairs };
        Self { terms, stage: Stage::Dealing, since_s: 0, sharing, barred, votes }
    }

    fn agreed(&self, t: usize) -> Option<(Proposal, u64)> {
        self.votes.values().find_map(|(proposal, _)| {
            let in_favour = self.votes.values().filter(|(other, _)| other == proposal);
            let mut clocks = Vec::from_iter(in_favour.map(|(_, at_s)| *at_s));
            clocks.sort_unstable();
            (clocks.len() >= t).then(|| (proposal.clone(), clocks[clocks.len() / 2]))
        })
    }
}

impl Sharing {
    /// The number among its recipients of the one with this key. `federation` has the dealers' size.
    pub fn place_of(&self, federation: &Federation, identity: &PublicKey) -> Option<GuardianId> {
        let recipients = Resharing::recipients(&self.reshares, federation);
        recipients.iter().position(|it| it == identity).map(|it| GuardianId(it as u8))
    }

    pub(crate) fn complain(
        &mut self,
        federation: &Federation,
        accuser: &PublicKey,
        (dealer, disclosure): (GuardianId, Disclosure),
    ) {
        if let Some(place) = self.place_of(federation, accuser) {
            self.complaints.entry((dealer, place)).or_insert(disclosure);
        }
    }

    /// The dealing of `dealer`, if it is one of those that count.
    pub fn dealing(&self, dealer: GuardianId) -> Option<&Arc<Dealing>> {
        self.dealings.iter().find(|it| it.body.dealer == dealer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_false_clocks_of_five_do_not_set_the_time() {
        let terms = RotationTerms { note_fee: Default::default(), notice_s: 3, overlap_s: 0 };
        let mut rotation = Rotation::new(terms, (Digest([0; 32]), 0, None), BTreeSet::new());
        for (guardian, clock_s) in (0..).zip([0, 502, 0, 500, 501]) {
            rotation.votes.insert(GuardianId(guardian), (Proposal::Activate, clock_s));
        }
        assert_eq!(rotation.agreed(5), Some((Proposal::Activate, 500)));
    }
}
