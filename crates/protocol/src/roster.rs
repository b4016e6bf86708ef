//! Who holds each seat. The founders are roster 0, and each seating makes the next.

use std::{
    io,
    sync::{Mutex, PoisonError},
};

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::{ed25519::PublicKey, tweak::BaseKey};

use crate::{Guardian, GuardianId, Line, Site};

/// A newcomer, and the seat that it takes.
///
/// It is encoded as a list of the seats that are left and a list of newcomers, so that adding and
/// removing guardians will need no other format. This release reads only lists of one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seating {
    /// The leaver's number, and with it the coordinate of its key shares.
    pub seat: GuardianId,
    /// The organization that runs the newcomer.
    pub name: Line,
    /// The consensus engine numbers guardians by their keys, so it must sort into that seat.
    pub identity: PublicKey,
    /// Where it is reached.
    pub site: Site,
}

/// Every roster that a program has come across. It only grows, so readers may keep their references.
///
/// They form a tree, since a signed restart can lose a seating that a wallet has followed.
pub(crate) struct Rosters {
    all: boxcar::Vec<Roster>,
    adding: Mutex<()>,
}

/// Where [`Rosters`] has a roster.
pub(crate) type RosterIndex = usize;

pub(crate) const FOUNDERS: RosterIndex = 0;

pub(crate) struct Roster {
    pub guardians: Vec<Guardian>,
    /// How many came before it.
    pub number: u32,
    /// The one before it, and what has changed since.
    pub origin: Option<(RosterIndex, Seating)>,
}

impl Seating {
    /// The newcomer, as a roster lists it.
    pub fn guardian(&self) -> Guardian {
        self.site.guardian(self.name.to_string(), self.identity)
    }

    /// `roster` with the newcomer in its seat, if its key is sound and sorts there.
    fn apply(&self, roster: &[Guardian]) -> Option<Vec<Guardian>> {
        BaseKey::decode(self.identity)?;
        let mut next = roster.to_vec();
        *next.get_mut(self.seat.index())? = self.guardian();
        next.is_sorted_by(|a, b| a.identity < b.identity).then_some(next)
    }
}

impl BorshSerialize for Seating {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { seat, name, identity, site } = self;
        (&[seat][..], &[(name, identity, site)][..]).serialize(writer)
    }
}

impl BorshDeserialize for Seating {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (seat, (name, identity, site)) = (read_list_of_one(reader)?, read_list_of_one(reader)?);
        Ok(Self { seat, name, identity, site })
    }
}

fn read_list_of_one<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<T> {
    match u32::deserialize_reader(reader)? {
        1 => T::deserialize_reader(reader),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "the roster changes its size")),
    }
}

impl Site {
    pub(crate) fn guardian(&self, name: String, identity: PublicKey) -> Guardian {
        let [peer_address, client_address, url] =
            [&self.peer_address, &self.client_address, &self.url].map(Line::to_string);
        Guardian { name, identity, peer_address, client_address, url }
    }
}

impl Rosters {
    pub fn new(founders: &[Guardian]) -> Self {
        let first = Roster { guardians: founders.to_vec(), number: 0, origin: None };
        Self { all: boxcar::Vec::from_iter([first]), adding: Mutex::default() }
    }

    /// A copy with the same indices, in which the founders are at these addresses.
    pub fn copy(&self, founders: &[Guardian]) -> Self {
        let (copy, _turn) = (Self::new(founders), self.adding.lock());
        for (before, seating) in self.all.iter().filter_map(|(_, it)| it.origin.as_ref()) {
            copy.after(*before, seating).expect("only addresses differ");
        }
        copy
    }

    pub fn get(&self, index: RosterIndex) -> &Roster {
        &self.all[index]
    }

    /// That roster and all before it, newest first.
    pub fn back_from(&self, index: RosterIndex) -> impl Iterator<Item = RosterIndex> {
        std::iter::successors(Some(index), |it| Some(self.get(*it).origin.as_ref()?.0))
    }

    /// The guardians that `seating` would leave. No key comes back, so a key names one stay in a seat.
    pub fn preview(&self, before: RosterIndex, seating: &Seating) -> Option<Vec<Guardian>> {
        let mut holders = self.back_from(before).flat_map(|it| &self.get(it).guardians);
        holders.all(|it| it.identity != seating.identity).then_some(())?;
        seating.apply(&self.get(before).guardians)
    }

    /// The roster that `seating` leads to. It is kept for good, so t guardians must have signed that.
    pub fn after(&self, before: RosterIndex, seating: &Seating) -> Option<RosterIndex> {
        let _turn = self.adding.lock().unwrap_or_else(PoisonError::into_inner);
        let is_it = |(index, it): &(RosterIndex, Seating)| *index == before && it == seating;
        let known = self.all.iter().find(|(_, it)| it.origin.as_ref().is_some_and(is_it));
        known.map(|(index, _)| index).or_else(|| {
            Some(self.all.push(Roster {
                guardians: self.preview(before, seating)?,
                number: self.get(before).number + 1,
                origin: Some((before, seating.clone())),
            }))
        })
    }
}
