//! The verdict on whether a guardian and the mint serve, and its wording for operators.

use harbormint_protocol::Notice;
use serde::{Deserialize, Serialize};

use super::Phase;

/// Whether a guardian and the mint serve, as that guardian sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Readiness {
    /// What keeps this guardian from serving, if anything does.
    pub obstacle: Option<Obstacle>,
    /// What keeps the mint from serving, unless ordering works.
    pub outage: Option<Outage>,
    /// The counts behind both.
    pub census: Census,
}

/// Why one guardian does not serve. Of several reasons, the earliest here is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    /// Its [`Phase`] says why.
    NotLive,
    /// Blocks are final, and its ledger stands still.
    NotApplying,
    /// It hears fewer than t guardians that vote, and none of its batches is ordered.
    NoQuorum,
    /// It votes for no new block until a checkpoint is certified.
    WindowFull,
    /// Its batches wait, and none is ordered.
    NotOrdered,
    /// Its disk does not answer, or takes no writes.
    DiskStuck,
    /// More than f peers are far ahead of its ledger.
    Behind,
    /// It turns new requests away, since its disk is nearly full.
    ShortOfDisk,
    /// It turns new requests away, since no more than f guardians have room on their disks.
    PeersShortOfDisk,
    /// It turns new requests away for another shortage, and its ledger stands still.
    TurningAway,
    /// Its tasks stand still, the one that judges among them.
    Frozen,
}

/// Why the mint is not known to serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outage {
    /// This guardian has only just started, admits no request, or hears nobody but up to f, who
    /// could all be cheats.
    Unknown,
    /// Fewer than t guardians are heard and vote.
    NoQuorum,
    /// Fewer than t guardians sign checkpoints, and the log may grow no further.
    NotCertifying,
    /// A quorum says that it votes, and yet batches wait.
    NotOrdering,
    /// Fewer than t guardians are free of obstacles.
    TooFewReady,
    /// An overdraft has closed the keyset, so no note is issued.
    KeysetClosed,
}

/// How many guardians are in each state, this one included. Each state is within the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    /// In the roster.
    pub guardians: usize,
    /// Heard lately.
    pub heard: usize,
    /// Voting, by their own word.
    pub voting: usize,
    /// Able to sign, by their own word.
    pub ready: usize,
    /// How many it takes.
    pub quorum: usize,
}

impl Obstacle {
    /// Whether a guardian does its part for the requests that others admit.
    pub(crate) fn lets_sign(obstacle: Option<Self>) -> bool {
        matches!(
            obstacle,
            None | Some(Self::ShortOfDisk | Self::PeersShortOfDisk | Self::TurningAway)
        )
    }
}

impl Census {
    /// Whether no more than f peers are heard.
    pub(crate) fn is_isolated(&self) -> bool {
        self.heard + self.quorum <= self.guardians + 1
    }
}

impl Readiness {
    /// That of a guardian that has observed nothing yet.
    pub(crate) fn at_start(guardians: usize, quorum: usize) -> Self {
        let census = Census { guardians, heard: 1, voting: 0, ready: 0, quorum };
        Self { obstacle: Some(Obstacle::NotLive), outage: Some(Outage::Unknown), census }
    }

    /// Whether this guardian and the mint both serve.
    pub fn is_ready(&self) -> bool {
        self.obstacle.is_none() && self.outage.is_none()
    }

    /// What a guardian tells gateways, which count for themselves.
    pub(crate) fn notice(&self, knows_only_signs: bool) -> Notice {
        let signs = Obstacle::lets_sign(self.obstacle) && self.outage != Some(Outage::KeysetClosed);
        match signs && self.obstacle.is_some() && knows_only_signs {
            true => Notice::OnlySigns,
            false => Notice::Ready(signs),
        }
    }

    /// The state of a guardian in `phase` and of its mint, with the likely reasons, for an operator.
    pub fn explain(&self, phase: &Phase) -> String {
        let own = match (self.obstacle, self.outage) {
            _ if *phase != Phase::Live => format!("This guardian is {phase}. "),
            (Some(Obstacle::NotApplying), _) => "This guardian does not apply the blocks that are \
                final: its disk may be stuck, or a segment under repair. If guardians are being changed, \
                it waits for the reserve. "
                .into(),
            (Some(Obstacle::Frozen), _) => {
                "This guardian's tasks stand still: its disk may be stuck. ".into()
            }
            (Some(Obstacle::DiskStuck), _) => {
                "This guardian's disk is stuck, or takes no writes. ".into()
            }
            (Some(Obstacle::Behind), _) => "This guardian is catching up with the others. ".into(),
            (Some(Obstacle::ShortOfDisk), _) => {
                "This guardian turns requests away: its disk is nearly full. Make room on it. "
                    .into()
            }
            (Some(Obstacle::PeersShortOfDisk), _) => {
                "This guardian turns requests away: too many others' disks are nearly full. ".into()
            }
            (Some(Obstacle::TurningAway), _) => "This guardian turns requests away: \
                `harbormint_shortages_total` has the cause. "
                .into(),
            (Some(Obstacle::WindowFull), None) => {
                "This guardian does not vote: it has not heard of \
                the checkpoints that the others have certified. "
                    .into()
            }
            (Some(Obstacle::NotOrdered), None) => "This guardian's batches are not ordered: what \
                it sends may not reach the others. "
                .into(),
            _ => String::new(),
        };
        own + &self.explain_outage()
    }

    fn explain_outage(&self) -> String {
        let Census { guardians, heard, voting, ready, quorum } = self.census;
        let no_quorum = format!(
            "No quorum is in reach: {voting} of {guardians} guardians vote, and it takes {quorum}."
        );
        match self.outage {
            None => "Ordering works.".into(),
            Some(Outage::Unknown) if self.obstacle == Some(Obstacle::NoQuorum) => format!(
                "{no_quorum} This one hears too few to know whether ordering works: it may be \
                 cut off."
            ),
            Some(Outage::Unknown) if ready >= quorum => {
                "If the others do so too, the mint serves nobody.".into()
            }
            Some(Outage::KeysetClosed) => "More was spent than was issued, so a keyset is closed: \
                see \"An overdraft\" in docs/recovering.md."
                .into(),
            Some(Outage::Unknown) => "It is not known yet whether ordering works.".into(),
            Some(Outage::NoQuorum) if heard > voting => {
                format!("{no_quorum} {} more are starting or recovering.", heard - voting)
            }
            Some(Outage::NoQuorum) => no_quorum,
            Some(Outage::NotCertifying) => format!(
                "The mint has paused, so that no disk fills: fewer than {quorum} guardians sign \
                 checkpoints, though {voting} of {guardians} vote. It goes on once those that are \
                 down or behind have signed."
            ),
            Some(Outage::NotOrdering) => format!(
                "The mint is stalled: requests wait and none is ordered, though {voting} of \
                 {guardians} guardians say that they vote. Votes may be lost or crowded out, or \
                 disks stuck."
            ),
            Some(Outage::TooFewReady) => format!(
                "The mint is stalled: {ready} of {guardians} guardians are ready, and it takes \
                 {quorum}. The unready ones are catching up, cannot apply blocks, or hear no quorum."
            ),
        }
    }
}
