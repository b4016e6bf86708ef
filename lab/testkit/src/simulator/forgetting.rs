//! The votes that a guardian loses with its disk, and the only double votes that this excuses.

use std::collections::BTreeSet;

use harbormint_ordering::Milestone;
use harbormint_protocol::GuardianId;

use super::runtime::{Disk, Image};

const JOURNAL: &str = "ordering-votes";
const PEERS: &str = "ordering-peers";

/// A vote's encoding ends with its signature.
const SIGNATURE_BYTES: usize = 64;

/// What a guardian has saved of a peer: its newest vote of each kind, with the view.
type LastSigned = ([Option<(u64, Vec<u8>)>; 3], Option<Milestone>);

/// One loss of a disk.
pub(super) struct Forgetting {
    pub guardian: GuardianId,
    /// The peers that had fsynced one of the lost votes, and have kept their own disks since.
    pub witnesses: BTreeSet<GuardianId>,
    /// The files of its vote journal.
    before: Vec<Vec<u8>>,
    after: Vec<Vec<u8>>,
}

impl Forgetting {
    /// `seated` has each guardian with its disk, before that of `guardian` gives way to `image`.
    pub fn new(
        guardian: GuardianId,
        image: &Image,
        seated: &[(GuardianId, &Disk)],
    ) -> Option<Self> {
        let seat = seated.iter().position(|(it, _)| *it == guardian)?;
        let (before, after) = (seated[seat].1.image().files_of(JOURNAL), image.files_of(JOURNAL));
        let mut this = Self { guardian, witnesses: BTreeSet::new(), before, after };
        let shows_a_lost_vote = |file: &Vec<u8>| {
            let read = <([u8; 32], Vec<LastSigned>) as borsh::BorshDeserialize>::deserialize;
            let saved = read(&mut &file[..]).map(|(_, all)| all).unwrap_or_default();
            let mut votes = saved.get(seat).into_iter().flat_map(|(votes, _)| votes).flatten();
            votes.any(|(_, vote)| this.has_lost(vote))
        };
        let peers = seated.iter().filter(|(it, _)| *it != guardian);
        let witnesses = peers.filter(|(_, it)| it.safe_files(PEERS).iter().any(shows_a_lost_vote));
        this.witnesses = witnesses.map(|(it, _)| *it).collect();
        if !this.witnesses.is_empty() {
            tracing::info!(%guardian, "peers had saved a vote that a guardian has lost");
        }
        Some(this)
    }

    /// Whether one of these `votes` was lost, and at most `f` honest peers could have said so.
    ///
    /// A quorum may then have answered the guardian just as after a crash, so it had to vote.
    pub fn excuses(&self, votes: &[impl AsRef<[u8]>], honest: &[GuardianId], f: usize) -> bool {
        votes.iter().any(|vote| self.has_lost(vote.as_ref()))
            && self.witnesses.iter().filter(|it| honest.contains(it)).count() <= f
    }

    fn has_lost(&self, vote: &[u8]) -> bool {
        let Some(signature) = vote.last_chunk::<SIGNATURE_BYTES>() else { return false };
        // The journal's pages may part a signature, but not both of its halves.
        let is_in = |files: &[Vec<u8>]| {
            let mut places = files.iter().flat_map(|file| file.windows(SIGNATURE_BYTES / 2));
            places.any(|bytes| signature.chunks(SIGNATURE_BYTES / 2).any(|half| half == bytes))
        };
        is_in(&self.before) && !is_in(&self.after)
    }
}
