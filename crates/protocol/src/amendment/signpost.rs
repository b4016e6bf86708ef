//! How a guardian that has moved, or joined later, is found by one that lacks the amendments.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::PublicKey;

use super::{Chain, Change, Link};
use crate::Federation;

/// A link that has given a guardian its address, after the seatings that it takes to check that.
///
/// It says only where to ask for links. Anybody can replay one that a restart has lost, so it is not followed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signpost(Vec<Link>);

impl Signpost {
    /// To where `chain` has the guardian with this key. `None` if no link has put it there.
    pub fn to(identity: &PublicKey, chain: &Chain, federation: &Federation) -> Option<Self> {
        let (_, listed) = chain.listing(identity, &federation.charter().guardians)?;
        let last = chain.0.iter().rposition(|link| urls(link).any(|it| it == listed.url))?;
        let seatings = chain.0[..last].iter().filter(|it| it.amendment.seating().is_some());
        Some(Self(seatings.chain([&chain.0[last]]).cloned().collect()))
    }

    /// The pages that it points to, if t guardians have endorsed each of its links.
    pub fn urls(&self, federation: &Federation) -> Option<Vec<&str>> {
        let (last, seatings) = self.0.split_last()?;
        // Former guardians can make up any number of seatings, so only a copy keeps the rosters.
        let founders = federation.clone().after_chain(&Chain::default());
        let signers = seatings.iter().try_fold(founders, |signers, link| {
            signers.after_seating(link.amendment.seating().filter(|_| link.verify(&signers))?)
        })?;
        last.verify(&signers).then(|| urls(last).collect())
    }
}

fn urls(link: &Link) -> impl Iterator<Item = &str> {
    link.amendment.changes.iter().filter_map(|change| match change {
        Change::MoveGuardian(_, site) => Some(&*site.url),
        Change::SeatGuardian(seating) => Some(&*seating.newcomer()?.site.url),
        _ => None,
    })
}
