//! The rules of readiness, in two steps.
//!
//! First a guardian looks for an [`Obstacle`] of its own. It has none if it is live, hears a quorum
//! that votes or sees its batches ordered all the same, and no work has waited [`STALL_TIMEOUT`]
//! without any of it getting done. The work is its own batches and the blocks that are final, so no
//! f cheats can invent it or hide it. It tells its peers the result. Then it counts: ordering works
//! if t guardians have no obstacle.
//!
//! So n-f sound guardians read as working whatever the rest say. If ordering stops, every honest
//! guardian meets an obstacle, and f liars are not t. Whether a guardian can sign never depends on
//! a peer's result, so an outage cannot keep itself alive.
//!
//! No guardian sees another's shares, so none can tell that the mint is open. Only a gateway can.
//!
//! A guardian that only turns new requests away still signs those that its peers admit, so they
//! count it. But it cannot tell whether any of them admits, and does not say that ordering works.

use std::time::SystemTime;

use harbormint_ordering::Heard;
use harbormint_protocol::{Notice, Position};
use serde::{Deserialize, Serialize};

use crate::{
    Phase,
    limits::{PEER_LAG_BLOCKS_MAX, PEER_SILENCE_MAX, STALL_TIMEOUT},
};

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

/// What a guardian sees at one moment.
pub(super) struct Observation {
    pub is_live: bool,
    pub is_voting: bool,
    /// The oldest of its own batches that is not ordered.
    pub awaited_batch: Option<u64>,
    /// When the last one was.
    pub ordered_at: Option<SystemTime>,
    pub is_window_full: bool,
    pub is_disk_stuck: bool,
    pub is_short_of_disk: bool,
    /// Whether a new request would be turned away, for any shortage.
    pub is_turning_away: bool,
    pub is_keyset_closed: bool,
    pub finalized_height: u64,
    /// The last block applied, and the position, which moves within a long block too.
    pub applied: (u64, Position),
    /// The last report of each peer that has made one.
    pub peers: Vec<Heard>,
}

/// Turns a series of observations into verdicts.
pub(super) struct Judge {
    guardians: usize,
    quorum: usize,
    started: SystemTime,
    ordering: Queue<u64>,
    certifying: Queue<()>,
    applying: Queue<(u64, Position)>,
    admitting: Queue<Position>,
}

/// What is first in a queue of work, and since when. A long queue that moves is no stall.
struct Queue<T>(Option<(T, SystemTime)>);

impl Judge {
    pub fn new(guardians: usize, quorum: usize, now: SystemTime) -> Self {
        let (ordering, certifying, applying) = (Queue(None), Queue(None), Queue(None));
        Self {
            guardians,
            quorum,
            started: now,
            ordering,
            certifying,
            applying,
            admitting: Queue(None),
        }
    }

    pub fn observe(&mut self, seen: &Observation, now: SystemTime) -> Readiness {
        let Self { guardians, quorum, .. } = *self;
        let age = |since| now.duration_since(since).unwrap_or_default();
        let heard = seen.peers.iter().filter(|peer| age(peer.at) <= PEER_SILENCE_MAX);
        let voters = heard.clone().filter(|peer| peer.voting);
        let voting = voters.clone().count() + usize::from(seen.is_voting);

        // Each ordered batch shows a quorum of voters, some of which may be behind a cut link.
        let is_ordering = seen.ordered_at.is_some_and(|at| age(at) <= STALL_TIMEOUT);
        let unheard = if is_ordering { quorum.saturating_sub(voting) } else { 0 };
        let has_quorum = voting + unheard >= quorum;

        // A gateway believes that requests are admitted only if more than f guardians say so. Fewer
        // must then admit none, or it would be unready while the mint serves. Neither f liars nor
        // silence can make a guardian stop.
        let faults = guardians - quorum;
        let short = heard.clone().filter(|peer| peer.is_short_of_disk).count();
        let roomy = voters.clone().filter(|peer| peer.ready && !peer.is_short_of_disk).count() + 1;
        let is_room_scarce = short > faults && roomy <= faults;

        let unapplied = (seen.applied.0 < seen.finalized_height).then_some(seen.applied);
        let is_apply_stalled = self.applying.is_stalled(unapplied, now);
        let is_order_stalled = self.ordering.is_stalled(seen.awaited_batch, now);
        let is_paused = self.certifying.is_stalled(seen.is_window_full.then_some(()), now);
        let is_shut =
            self.admitting.is_stalled(seen.is_turning_away.then_some(seen.applied.1), now);
        let ahead = heard.clone().filter(|peer| peer.height > seen.applied.0 + PEER_LAG_BLOCKS_MAX);
        let obstacle = if !(seen.is_live && seen.is_voting) {
            Some(Obstacle::NotLive)
        } else if is_apply_stalled {
            Some(Obstacle::NotApplying)
        } else if !has_quorum {
            Some(Obstacle::NoQuorum)
        } else if is_paused {
            Some(Obstacle::WindowFull)
        } else if is_order_stalled {
            Some(Obstacle::NotOrdered)
        } else if seen.is_disk_stuck {
            Some(Obstacle::DiskStuck)
        } else if ahead.count() > faults {
            Some(Obstacle::Behind)
        } else if seen.is_short_of_disk {
            Some(Obstacle::ShortOfDisk)
        } else if is_room_scarce {
            Some(Obstacle::PeersShortOfDisk)
        } else {
            is_shut.then_some(Obstacle::TurningAway)
        };

        let signs = Obstacle::lets_sign(obstacle);
        let ready = voters.filter(|peer| peer.ready).count() + usize::from(signs);
        let census = Census { guardians, heard: heard.count() + 1, voting, ready, quorum };
        let outage = if seen.is_keyset_closed {
            Some(Outage::KeysetClosed)
        } else if ready + unheard >= quorum {
            (signs && obstacle.is_some()).then_some(Outage::Unknown)
        } else if age(self.started) < PEER_SILENCE_MAX || census.is_isolated() {
            Some(Outage::Unknown)
        } else if !has_quorum {
            Some(Outage::NoQuorum)
        } else if is_paused {
            Some(Outage::NotCertifying)
        } else if obstacle == Some(Obstacle::NotOrdered) {
            Some(Outage::NotOrdering)
        } else {
            Some(Outage::TooFewReady)
        };
        Readiness { obstacle, outage, census }
    }
}

impl<T: PartialEq> Queue<T> {
    fn is_stalled(&mut self, first: Option<T>, now: SystemTime) -> bool {
        if self.0.as_ref().map(|(known, _)| known) != first.as_ref() {
            self.0 = first.map(|first| (first, now));
        }
        self.0.as_ref().is_some_and(|(_, since)| now >= *since + STALL_TIMEOUT)
    }
}

impl Obstacle {
    /// Whether a guardian does its part for the requests that others admit.
    pub(super) fn lets_sign(obstacle: Option<Self>) -> bool {
        matches!(
            obstacle,
            None | Some(Self::ShortOfDisk | Self::PeersShortOfDisk | Self::TurningAway)
        )
    }
}

impl Census {
    /// Whether no more than f peers are heard.
    fn is_isolated(&self) -> bool {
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
                final: its disk may be stuck, or a segment under repair. "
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
                see \"An overdraft\" in the guide for operators."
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
