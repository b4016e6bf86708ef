//! The amendments that are in force, and what they come to.

use std::borrow::Cow;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::PublicKey;

use super::{Amendment, Change, Endorsement, WindDown};
use crate::{
    Digest, Federation, FederationId, Guardian, GuardianId, KeysetId, KeysetSpec, Seating,
};

/// An amendment with the endorsements of t guardians: its receipt.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    /// What the ledger has carried.
    pub amendment: Amendment,
    /// In ascending order of the guardians.
    pub endorsements: Vec<Endorsement>,
}

/// Links, each of which names the one before. [`Federation::follow`] checks them.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chain(pub Vec<Link>);

impl Link {
    /// Whether t guardians have endorsed it, and every endorsement is good.
    pub fn verify(&self, federation: &Federation) -> bool {
        let (id, all) = (self.amendment.id(), &self.endorsements);
        self.amendment.is_well_formed(federation.n())
            && all.len() >= federation.t()
            && all.is_sorted_by(|a, b| a.guardian < b.guardian)
            && all.iter().all(|endorsement| endorsement.verify(federation, id))
    }
}

impl Chain {
    /// What the next amendment of this mint must name.
    pub fn head(&self, mint: FederationId) -> Digest {
        self.0.last().map_or(Digest(mint.0), |link| link.amendment.id())
    }

    /// Whether it has all the links of a chain whose [head](Self::head) is `head`.
    pub fn passes(&self, mint: FederationId, head: Digest) -> bool {
        head == self.head(mint) || self.0.iter().any(|link| link.amendment.previous == head)
    }

    /// Its links up to the one that makes `head`, if it [passes](Self::passes) that.
    pub fn up_to(&self, mint: FederationId, head: Digest) -> Option<Self> {
        let kept = self.0.iter().take_while(|link| link.amendment.previous != head);
        self.passes(mint, head).then(|| Self(kept.cloned().collect()))
    }

    /// The amendment with this number. The first has number 1.
    pub fn link(&self, number: u64) -> Option<&Link> {
        self.0.get(usize::try_from(number.checked_sub(1)?).ok()?)
    }

    /// Its changes of the roster, oldest first.
    pub fn seatings(&self) -> impl Iterator<Item = &Seating> {
        self.0.iter().filter_map(|link| link.amendment.seating())
    }

    /// The number of the roster that signs its next link.
    pub fn roster_number(&self) -> u32 {
        self.seatings().count() as u32
    }

    /// The least era that a ledger with these links has in its mark. Each seating ends one, and the next
    /// link has changed the mark.
    pub(crate) fn era_min(&self) -> usize {
        self.0.iter().rev().skip(1).filter_map(|link| link.amendment.seating()).count()
    }

    /// The id of the amendment by which this newcomer is to be seated, unless a later one has ended that.
    pub fn pending_replacement(&self, newcomer: &PublicKey) -> Option<Digest> {
        let last = self.0.iter().map(|it| &it.amendment).rfind(|it| it.rotation().is_some())?;
        last.replacement().filter(|it| it.brings(newcomer)).map(|_| last.id())
    }

    /// See [`Federation::listing`].
    pub(crate) fn listing(
        &self,
        identity: &PublicKey,
        founders: &[Guardian],
    ) -> Option<(GuardianId, Guardian)> {
        let find = |roster: &[Guardian]| {
            let mut seats = (0..).map(GuardianId).zip(roster);
            seats.find(|(_, it)| it.identity == *identity).map(|(seat, it)| (seat, it.clone()))
        };
        let (mut roster, mut listing) = (Cow::Borrowed(founders), find(founders));
        for change in self.changes() {
            match (change, &mut listing) {
                (Change::ChangeRoster(it, _), _) if it.brings(identity) => {
                    listing = it.apply(&roster).and_then(|next| find(&next)).or(listing)
                }
                (Change::SeatGuardian(it), _) => roster = it.apply(&roster)?.into(),
                (Change::MoveGuardian(moved, site), Some((_, it)))
                    if roster.get(moved.index()).is_some_and(|it| it.identity == *identity) =>
                {
                    *it = site.guardian(it.name.clone(), it.identity)
                }
                _ => {}
            }
        }
        listing
    }

    /// Where the reserve has last moved to.
    pub fn reserve_url(&self) -> Option<&str> {
        self.changes().rev().find_map(|change| match change {
            Change::MoveReserve(url) | Change::ReplaceReserve(_, url) => Some(&**url),
            _ => None,
        })
    }

    /// The keys of the reserves that have taken over, oldest first.
    pub fn reserve_identities(&self) -> impl Iterator<Item = PublicKey> {
        self.changes().filter_map(|change| match change {
            Change::ReplaceReserve(identity, _) => Some(*identity),
            _ => None,
        })
    }

    /// The key of the last reserve that it knows of.
    pub fn reserve_identity(&self, federation: &Federation) -> PublicKey {
        self.reserve_identities().last().unwrap_or(federation.charter().reserve.identity)
    }

    /// The gateways of a wallet whose invite named `first`.
    pub fn gateways(&self, first: &[String]) -> Vec<String> {
        let is_same = |a: &str, b: &str| a.trim_end_matches('/') == b.trim_end_matches('/');
        let mut gateways = first.to_vec();
        for change in self.changes() {
            match change {
                Change::AddGateway(url) if !gateways.iter().any(|it| is_same(it, url)) => {
                    gateways.push(url.to_string());
                }
                Change::RemoveGateway(url) => gateways.retain(|it| !is_same(it, url)),
                _ => {}
            }
        }
        gateways
    }

    /// The newest notice, if the mint is winding down.
    pub fn wind_down(&self) -> Option<&WindDown> {
        self.changes().rev().find_map(|change| match change {
            Change::WindDown(wind_down) => Some(wind_down),
            _ => None,
        })
    }

    /// The keysets that it announces, oldest first.
    pub fn announced(&self) -> impl Iterator<Item = &KeysetSpec> {
        self.changes().filter_map(|change| match change {
            Change::AnnounceKeyset(spec, _) => Some(&**spec),
            _ => None,
        })
    }

    /// The keysets that it activates, oldest first.
    pub fn activated(&self) -> impl Iterator<Item = KeysetId> {
        self.changes().filter_map(|change| match change {
            Change::ActivateKeyset(id) => Some(*id),
            _ => None,
        })
    }

    /// All that it changes, oldest first.
    pub fn changes(&self) -> impl DoubleEndedIterator<Item = &Change> {
        self.0.iter().flat_map(|link| &link.amendment.changes)
    }
}
