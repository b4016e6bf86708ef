//! How the ledger carries amendments: one at a time, and each with one successor.
//!
//! | entry | counts if | and then |
//! |---|---|---|
//! | a ballot | its number is above that operator's last | it replaces that. t for one amendment that extends the chain carry it |
//! | an endorsement | it is of the carried amendment | t of them make it the next link |
//! | a step of a rotation | see `rotation.rs` | t votes for its next stage carry the amendment for that |
//! | a petition, pieces or a pledge | see `replacement.rs` | enough pledges carry the seating |
//! | a staged program | see `programs.rs` | nothing is carried, since wallets need not know |
//! | a succession | it replaces the chain's reserve, and nothing is carried | it carries the amendment for that |
//! | a lost link | it extends the chain, and nothing is carried | it is the next link. What its carrying did is not done again |
//!
//! Carrying takes a position, so the gate's witnesses keep it from being lost and carried anew.

use std::{collections::BTreeMap, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_protocol::{
    Amendment, AmendmentStep, Ballot, Chain, Change, Digest, Federation, GuardianId, Link, Seating,
    Succession,
    limits::{ROTATIONS_BYTES_MAX, dealings_bytes, keyset_bytes},
};

use crate::{Programs, Replacements, Rotations, Section, Trailer};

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
    /// The replacing of guardians. It has its own section too.
    #[borsh(skip)]
    pub replacements: Replacements,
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

    /// Whether a seating that ends the roster with this number is in force, or carried.
    pub fn will_leave_roster(&self, number: u32) -> bool {
        let is_carried = self.carried.as_ref().is_some_and(|it| it.amendment.seating().is_some());
        self.chain.roster_number() + u32::from(is_carried) > number
    }

    /// Whether the checkpoints have room for the keys that `amendment` orders, new or reshared.
    ///
    /// A change of size must leave room for a further rotation, so that a guardian can still be replaced.
    pub fn has_room_for(&self, federation: &Federation, amendment: &Amendment) -> bool {
        let keys_bytes = |change: &Change| match change {
            Change::AnnounceKeyset(spec, _) | Change::ReshareKeyset(_, spec) => {
                keyset_bytes(spec.denominations.first().map_or(0, |it| it.shares.len()))
            }
            _ => 0,
        };
        // Only keysets that have been active keep their dealings, and the file's have none until they are reshared.
        let (n, founded) = (federation.n(), federation.keyset_specs().len());
        let used = founded + self.chain.activated().count();
        let dealt = if federation.has_resized() { used } else { used - founded };
        let taken = dealt * dealings_bytes(n) + self.chain.changes().map(keys_bytes).sum::<usize>();
        let (sharings, n) = match amendment.replacement() {
            _ if amendment.rotation().is_none() => return true,
            Some(Seating::Add(_)) => (used + 2, n + 1),
            Some(Seating::Remove(_)) => (used + 2, n - 1),
            Some(Seating::Replace(..)) | None => (1, n),
        };
        taken + sharings * (dealings_bytes(n) + keyset_bytes(n)) <= ROTATIONS_BYTES_MAX
    }

    pub(crate) fn write_trailer(&self, trailer: &mut Trailer) {
        trailer.put(Section::Amendments, self);
        trailer.put(Section::Rotations, &self.rotations);
        trailer.put(Section::Replacements, &self.replacements);
        trailer.put(Section::Programs, &self.programs);
    }

    pub(crate) fn read_trailer(trailer: &mut Trailer) -> io::Result<Self> {
        let rotations = trailer.take(Section::Rotations)?;
        let replacements = trailer.take(Section::Replacements)?;
        let programs = trailer.take(Section::Programs)?;
        Ok(Self { rotations, replacements, programs, ..trailer.take(Section::Amendments)? })
    }

    /// Returns the amendment that `step` has carried, if any.
    pub(crate) fn apply(
        this: &mut Arc<Self>,
        federation: &Federation,
        (lane, step): (GuardianId, &AmendmentStep),
        era: u32,
    ) -> Option<Amendment> {
        // What the rest of an era's last block holds was checked against the old roster.
        (this.replacements.ended_era != Some(era)).then_some(())?;
        let federation = &federation.after_chain(&this.chain);
        // A batch may have been vouched for before a change of roster, and be ordered after it.
        let is_signed = || federation.roster_number() == 0 || step.verify(federation);
        // A ballot or endorsement that changes nothing costs no copy.
        match step {
            AmendmentStep::Ballot(ballot) => {
                (this.is_news(ballot) && is_signed()).then_some(())?;
                Arc::make_mut(this).ballots.insert(ballot.guardian, ballot.clone());
            }
            AmendmentStep::Endorsement(id, endorsement) => {
                let carried = this.carried.as_ref().filter(|it| it.amendment.id() == *id)?;
                let all = &carried.endorsements;
                let place =
                    all.binary_search_by_key(&endorsement.guardian, |it| it.guardian).err()?;
                is_signed().then_some(())?;
                let this = Arc::make_mut(this);
                let link = this.carried.take_if(|link| {
                    link.endorsements.insert(place, *endorsement);
                    link.endorsements.len() >= federation.t()
                });
                let is_seating = link.as_ref().is_some_and(|it| it.amendment.seating().is_some());
                // Ballots may be old, but t endorsements show that the true ledger has called it off.
                let replacements = &mut this.replacements;
                replacements.is_pledged &=
                    link.is_none() || replacements.current.as_ref().is_some_and(|it| it.is_ready);
                this.chain.0.extend(link);
                if is_seating {
                    this.seat(federation, *id, era);
                    return None;
                }
            }
            AmendmentStep::Rotation(step) => {
                Arc::make_mut(this).rotations.apply(lane, step, federation)
            }
            AmendmentStep::Petition(petition) => {
                let Self { replacements, rotations, .. } = Arc::make_mut(this);
                replacements.hear(federation, petition, rotations)
            }
            AmendmentStep::Pledge(order) => {
                let author = federation.guardian(lane)?.identity;
                Arc::make_mut(this).replacements.current.as_mut()?.pledge(author, *order)
            }
            AmendmentStep::Pieces(order, number, pieces) => {
                let current = Arc::make_mut(this).replacements.current.as_mut()?;
                current.add(lane, (*order, *number), pieces)
            }
            AmendmentStep::Staged(after, staged) => {
                Arc::make_mut(this).programs.apply(federation, (lane, *after), staged.as_ref());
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
            in_favour.len() >= federation.t() && self.has_room_for(federation, amendment)
        });
        let amendment = match approved {
            Some((amendment, _)) => amendment.clone(),
            None => {
                let due = self.replacements.advance(federation, &mut self.rotations);
                let changes = vec![due.or_else(|| self.rotations.advance(federation.t()))?];
                Amendment { previous: self.chain.head(federation.id()), changes }
            }
        };
        if let Some(terms) = amendment.rotation() {
            // The later order counts. A change of roster has its own rotation, after the seating.
            let Self { chain, replacements, rotations, .. } = self;
            (replacements.current, rotations.current, rotations.reshared) = Default::default();
            match amendment.replacement() {
                Some(it) => {
                    replacements.begin((federation, chain), (amendment.id(), it, terms), rotations)
                }
                None => rotations.begin(terms, amendment.id(), chain.roster_number()),
            }
        }
        self.carried = Some(Link { amendment: amendment.clone(), endorsements: Vec::new() });
        Some(amendment)
    }

    /// Ends `era`, whose last link is the seating with this id.
    fn seat(&mut self, federation: &Federation, seating: Digest, era: u32) {
        // The leaver's ballot must not bind the newcomer, and another newcomer may no longer fit.
        let next = federation.after_chain(&self.chain);
        self.ballots.retain(|_, it| it.verify(&next));
        // Guardians say again what they have staged, perhaps under other numbers.
        self.programs.staged.clear();
        if let Some(terms) = self.replacements.seat(era, &mut self.rotations) {
            self.rotations.begin(terms, seating, self.chain.roster_number());
        }
    }
}
