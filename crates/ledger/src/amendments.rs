//! How the ledger carries amendments: one at a time, and each with one successor.
//!
//! | entry | counts if | and then |
//! |---|---|---|
//! | a ballot | its number is above that operator's last | it replaces that. t for one amendment that extends the chain carry it |
//! | an endorsement | it is of the carried amendment | t of them make it the next link |
//! | a step of a rotation | see `rotation.rs` | t votes for its next stage carry the amendment for that |
//! | a staged program | see `programs.rs` | nothing is carried, since wallets need not know |
//! | a succession | it replaces the chain's reserve, and nothing is carried | it carries the amendment for that |
//! | a lost link | it extends the chain, and nothing is carried | it is the next link. What its carrying did is not done again |
//!
//! Carrying takes a position, so the gate's witnesses keep it from being lost and carried anew.

use std::{collections::BTreeMap, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_protocol::{
    Amendment, AmendmentStep, Ballot, Chain, Change, Federation, GuardianId, Link, Succession,
};

use crate::{Programs, Rotations, Section, Trailer};

/// The amendments in force, and those on their way.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Amendments {
    /// Those in force.
    pub chain: Chain,
    /// The next one, with too few endorsements so far. Nothing can stop it.
    pub carried: Option<Link>,
    /// Each operator's newest.
    pub ballots: BTreeMap<GuardianId, Ballot>,
    /// The making of keysets. It has its own section of the trailer.
    #[borsh(skip)]
    pub rotations: Rotations,
    /// The staged programs. They have their own section too.
    #[borsh(skip)]
    pub programs: Programs,
}

impl Amendments {
    /// Whether `ballot` would replace its operator's last.
    pub fn is_news(&self, ballot: &Ballot) -> bool {
        self.ballots.get(&ballot.guardian).is_none_or(|last| last.number < ballot.number)
    }

    /// The amendments that could come next, each with the operators who are in favour.
    pub fn pending(&self, federation: &Federation) -> Vec<(&Amendment, Vec<GuardianId>)> {
        let head = self.chain.head(federation.id());
        let mut pending = BTreeMap::new();
        for (guardian, ballot) in &self.ballots {
            if let Some(amendment) = ballot.amendment.as_ref().filter(|it| it.previous == head) {
                pending.entry(amendment.id()).or_insert((amendment, Vec::new())).1.push(*guardian);
            }
        }
        pending.into_values().collect()
    }

    /// Whether `succession` would be carried now.
    pub fn is_next_succession(&self, federation: &Federation, succession: &Succession) -> bool {
        self.carried.is_none() && succession.previous == self.chain.reserve_identity(federation)
    }

    /// Whether the checkpoints have room for another keyset.
    pub fn may_rotate(&self, federation: &Federation) -> bool {
        self.chain.announced().count() < federation.rotations_max()
    }

    pub(crate) fn write_trailer(&self, trailer: &mut Trailer) {
        trailer.put(Section::Amendments, self);
        trailer.put(Section::Rotations, &self.rotations);
        trailer.put(Section::Programs, &self.programs);
    }

    pub(crate) fn read_trailer(trailer: &mut Trailer) -> io::Result<Self> {
        let rotations = trailer.take(Section::Rotations)?;
        let programs = trailer.take(Section::Programs)?;
        Ok(Self { rotations, programs, ..trailer.take(Section::Amendments)? })
    }

    /// Returns the amendment that `step` has carried, if any.
    pub(crate) fn apply(
        this: &mut Arc<Self>,
        federation: &Federation,
        lane: GuardianId,
        step: &AmendmentStep,
    ) -> Option<Amendment> {
        // A ballot or endorsement that changes nothing costs no copy.
        match step {
            AmendmentStep::Ballot(ballot) => {
                this.is_news(ballot).then_some(())?;
                Arc::make_mut(this).ballots.insert(ballot.guardian, ballot.clone());
            }
            AmendmentStep::Endorsement(id, endorsement) => {
                let carried = this.carried.as_ref().filter(|it| it.amendment.id() == *id)?;
                let all = &carried.endorsements;
                let place =
                    all.binary_search_by_key(&endorsement.guardian, |it| it.guardian).err()?;
                let Self { chain, carried, .. } = Arc::make_mut(this);
                chain.0.extend(carried.take_if(|link| {
                    link.endorsements.insert(place, *endorsement);
                    link.endorsements.len() >= federation.t()
                }));
            }
            AmendmentStep::Rotation(step) => {
                Arc::make_mut(this).rotations.apply(lane, step, federation.t())
            }
            AmendmentStep::Staged(after, version) => {
                Arc::make_mut(this).programs.apply(lane, *after, version.as_ref(), federation.t());
                return None;
            }
            AmendmentStep::Lost(link) => {
                let is_next = link.amendment.previous == this.chain.head(federation.id());
                (is_next && this.carried.is_none()).then_some(())?;
                Arc::make_mut(this).chain.0.push(link.clone());
                return Some(link.amendment.clone());
            }
            AmendmentStep::Succession(step) => {
                let it = step.succession().filter(|it| this.is_next_succession(federation, it))?;
                let changes = vec![Change::ReplaceReserve(it.identity, it.url.clone())];
                let amendment = Amendment { previous: this.chain.head(federation.id()), changes };
                let link = Link { amendment: amendment.clone(), endorsements: Vec::new() };
                Arc::make_mut(this).carried = Some(link);
                return Some(amendment);
            }
        }
        Arc::make_mut(this).carry(federation)
    }

    fn carry(&mut self, federation: &Federation) -> Option<Amendment> {
        self.carried.is_none().then_some(())?;
        let approved = self.pending(federation).into_iter().find(|(amendment, in_favour)| {
            in_favour.len() >= federation.t()
                && (amendment.rotation().is_none() || self.may_rotate(federation))
        });
        let amendment = match approved {
            Some((amendment, _)) => amendment.clone(),
            None => {
                let changes = vec![self.rotations.advance(federation.t())?];
                Amendment { previous: self.chain.head(federation.id()), changes }
            }
        };
        if let Some(terms) = amendment.rotation() {
            self.rotations.begin(terms, amendment.id());
        }
        self.carried = Some(Link { amendment: amendment.clone(), endorsements: Vec::new() });
        Some(amendment)
    }
}
