//! Who holds each seat. The founders are roster 0, and each seating makes the next.

use std::{
    io,
    sync::{Mutex, PoisonError},
};

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::{ed25519::PublicKey, tweak::BaseKey};

use crate::{
    Guardian, GuardianId, Line, Site,
    limits::{GUARDIANS_MAX, GUARDIANS_MIN},
};

/// One change of the roster.
///
/// Guardians are numbered by their keys. So to add or remove one renumbers those that sort after it,
/// while a replacement must have a key that sorts into the leaver's seat.
///
/// It is encoded as a list of the seats that are left and a list of newcomers, with at most one in each.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Seating {
    /// The newcomer takes this seat, and with it the leaver's key shares.
    Replace(GuardianId, Newcomer),
    /// The roster grows by one.
    Add(Newcomer),
    /// The roster shrinks by the guardian in this seat.
    Remove(GuardianId),
}

/// A guardian that is to join.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Newcomer {
    /// The organization that runs it.
    pub name: Line,
    /// See [`Guardian::identity`].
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
    /// The last one up to it that has added or removed a guardian, or else the founders.
    pub sized_by: RosterIndex,
}

impl Newcomer {
    /// As a roster lists it.
    pub fn guardian(&self) -> Guardian {
        self.site.guardian(self.name.to_string(), self.identity)
    }
}

impl Seating {
    /// The seat that is left, if any.
    pub fn leaver(&self) -> Option<GuardianId> {
        if let Self::Replace(seat, _) | Self::Remove(seat) = self { Some(*seat) } else { None }
    }

    /// Who comes, if anybody.
    pub fn newcomer(&self) -> Option<&Newcomer> {
        if let Self::Replace(_, it) | Self::Add(it) = self { Some(it) } else { None }
    }

    /// Whether the newcomer has this key.
    pub fn brings(&self, identity: &PublicKey) -> bool {
        self.newcomer().is_some_and(|it| it.identity == *identity)
    }

    /// Whether it changes the number of guardians, so that every keyset must be shared anew.
    pub fn resizes(&self) -> bool {
        !matches!(self, Self::Replace(..))
    }

    /// The roster that it makes of `roster`, if it fits that.
    pub fn apply(&self, roster: &[Guardian]) -> Option<Vec<Guardian>> {
        let mut next = roster.to_vec();
        if let Some(seat) = self.leaver() {
            (seat.index() < next.len()).then(|| next.remove(seat.index()))?;
        }
        if let Some(newcomer) = self.newcomer() {
            BaseKey::decode(newcomer.identity)?;
            let seat = next.binary_search_by_key(&newcomer.identity, |it| it.identity).err()?;
            self.leaver().is_none_or(|left| left.index() == seat).then_some(())?;
            next.insert(seat, newcomer.guardian());
        }
        (GUARDIANS_MIN..=GUARDIANS_MAX).contains(&next.len()).then_some(next)
    }
}

impl BorshSerialize for Seating {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.leaver().as_slice(), self.newcomer().as_slice()).serialize(writer)
    }
}

impl BorshDeserialize for Seating {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match (read_at_most_one(reader)?, read_at_most_one(reader)?) {
            (Some(seat), Some(newcomer)) => Ok(Self::Replace(seat, newcomer)),
            (None, Some(newcomer)) => Ok(Self::Add(newcomer)),
            (Some(seat), None) => Ok(Self::Remove(seat)),
            (None, None) => Err(io::Error::new(io::ErrorKind::InvalidData, "it changes no seat")),
        }
    }
}

fn read_at_most_one<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<Option<T>> {
    match u32::deserialize_reader(reader)? {
        0 => Ok(None),
        1 => T::deserialize_reader(reader).map(Some),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "it changes more than one seat")),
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
        let guardians = founders.to_vec();
        let first = Roster { guardians, number: 0, origin: None, sized_by: FOUNDERS };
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
        holders.all(|it| !seating.brings(&it.identity)).then_some(())?;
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
                sized_by: if seating.resizes() {
                    self.all.count()
                } else {
                    self.get(before).sized_by
                },
            }))
        })
    }
}
