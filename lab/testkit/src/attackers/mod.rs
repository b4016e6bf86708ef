//! Guardians and gateways that cheat.
//!
//! A cheat is the production guardian inside a `rig`, which holds the same keys and stands between
//! it and everyone else. Each other file here is one attacker: it is shown what passes through the
//! rig, and may change it, drop it or send more. With no attack on, everything passes unchanged.
//!
//! [`run`] starts a cheat on any runtime, and its [`Switches`] turn each [`Attack`] on and off.
//! [`serve`] does the same for a process, which takes its [`Orders`] from a file.

mod abstain;
mod appease;
mod bad_checkpoints;
mod bad_segments;
mod bad_shares;
mod censor;
mod dawdle;
mod equivocate;
mod false_outcomes;
mod flood;
mod flood_certificates;
mod flood_redemptions;
mod forged_batches;
mod frame;
mod juggle;
mod lying_gateway;
mod process;
mod replay;
mod rig;
mod stale_reads;
mod steal;
mod stuff;
mod switches;
mod withhold_checkpoints;
mod withhold_shares;
mod withhold_verdicts;

use std::fmt;

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

pub use self::{
    flood_redemptions::REDEMPTIONS_PER_S,
    lying_gateway::{GatewayLie, LyingGateway},
    process::{read_deeds, read_first_lie, redemptions_file, serve, write_orders},
    rig::run,
    switches::{Deeds, Orders, Switches},
};
use bad_shares::{BadShares, Style};
use rig::Attacker;

/// A way for a guardian to cheat. Its *share* is the fraction of chances that it takes, unless
/// said otherwise.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Attack {
    /// Returns valid points that are wrong shares: plainly wrong, or as in the next two.
    BadShares,
    /// Returns two wrong shares of one request, whose errors cancel in a sum.
    CancellingShares,
    /// Returns wrong shares whose errors cancel against another such cheat's, when interpolated.
    ColludingShares,
    /// Orders requests and attests them, but returns no shares.
    WithholdShares,
    /// Drops the requests that it is handed. As leader, it leaves out that share of the lanes.
    Censor,
    /// As leader, proposes only just before the timeout. The share scales the pause.
    Dawdle,
    /// Sends conflicting batches, proposals and votes to different peers.
    Equivocate,
    /// Answers reads from the empty ledger, sometimes saying so and sometimes not.
    StaleReads,
    /// Signs outcomes and heads that are not the ledger's.
    FalseOutcomes,
    /// Redirects or damages the requests that it sees, and tries to have its copy ordered first.
    Steal,
    /// Puts requests with forged notes in its lane, and as leader proposes them.
    ForgedBatches,
    /// Serves wrong, slow or endless data to a guardian that catches up.
    BadSegments,
    /// Sends what can never be ordered, to fill its peers' memory. The share scales the size.
    Flood,
    /// Fills its lane with valid copies of old requests. The share scales the size.
    Replay,
    /// Accuses honest guardians, and speaks in their names.
    Frame,
    /// Signs only false checkpoints, and shows the endorsements that only it can make too late.
    BadCheckpoints,
    /// Gives nobody a checkpoint's bytes.
    WithholdCheckpoints,
    /// Sends votes and certificates that fail only the signature check. The share scales the rate.
    FloodCertificates,
    /// Fills its lane with valid redemptions, if it was given any. The share scales the rate.
    FloodRedemptions,
    /// As leader, shows each guardian a block that claims to order everything.
    Appease,
    /// As leader, has guardians fetch junk for blocks that only they see. The share scales the size.
    Stuff,
    /// As leader, keeps f guardians from fetching a notarized block, and votes no more.
    Juggle,
    /// Votes only as leader, and then orders nobody's batches.
    Abstain,
    /// Votes, but tells nobody that another guardian's batches are valid.
    WithholdVerdicts,
}

impl Attack {
    /// Every attack but [`Self::WithholdVerdicts`], and the [`Self::STALLING`] and
    /// [`Self::SATURATING`] ones.
    pub const ALL: [Self; 17] = [
        Self::BadShares,
        Self::CancellingShares,
        Self::ColludingShares,
        Self::WithholdShares,
        Self::Censor,
        Self::Dawdle,
        Self::Equivocate,
        Self::StaleReads,
        Self::FalseOutcomes,
        Self::Steal,
        Self::ForgedBatches,
        Self::BadSegments,
        Self::Flood,
        Self::Replay,
        Self::Frame,
        Self::BadCheckpoints,
        Self::WithholdCheckpoints,
    ];

    /// The attacks on ordering's progress, which take many seconds to show anything.
    pub const STALLING: [Self; 4] = [Self::Appease, Self::Stuff, Self::Juggle, Self::Abstain];

    /// The attacks that use up real cores or a real reserve, which simulated time does not show.
    pub const SATURATING: [Self; 2] = [Self::FloodCertificates, Self::FloodRedemptions];

    /// Whether there is a proof for what it signs. The others must never lead to a conviction.
    pub fn is_provable(self) -> bool {
        use Attack::*;
        let as_donor = matches!(self, BadSegments | WithholdCheckpoints);
        !as_donor
            && !Self::SATURATING.contains(&self)
            && !matches!(
                self,
                WithholdShares
                    | WithholdVerdicts
                    | Censor
                    | Dawdle
                    | Replay
                    | Frame
                    | Juggle
                    | Abstain
            )
    }

    fn attacker(self) -> Box<dyn Attacker> {
        match self {
            Self::BadShares => {
                Box::new(BadShares(&[Style::Negated, Style::Cancelling, Style::Colluding]))
            }
            Self::CancellingShares => Box::new(BadShares(&[Style::Cancelling])),
            Self::ColludingShares => Box::new(BadShares(&[Style::Colluding])),
            Self::WithholdShares => Box::new(withhold_shares::WithholdShares),
            Self::Censor => Box::new(censor::Censor),
            Self::Dawdle => Box::new(dawdle::Dawdle::default()),
            Self::Equivocate => Box::new(equivocate::Equivocate::default()),
            Self::StaleReads => Box::new(stale_reads::StaleReads),
            Self::FalseOutcomes => Box::new(false_outcomes::FalseOutcomes),
            Self::Steal => Box::new(steal::Steal::default()),
            Self::ForgedBatches => Box::new(forged_batches::ForgedBatches::default()),
            Self::BadSegments => Box::new(bad_segments::BadSegments::default()),
            Self::Flood => Box::new(flood::Flood::default()),
            Self::Replay => Box::new(replay::Replay::default()),
            Self::Frame => Box::new(frame::Frame::default()),
            Self::BadCheckpoints => Box::new(bad_checkpoints::BadCheckpoints::default()),
            Self::WithholdCheckpoints => Box::new(withhold_checkpoints::WithholdCheckpoints),
            Self::FloodCertificates => Box::new(flood_certificates::FloodCertificates::default()),
            Self::FloodRedemptions => Box::new(flood_redemptions::FloodRedemptions::default()),
            Self::Appease => Box::new(appease::Appease::default()),
            Self::Stuff => Box::new(stuff::Stuff::default()),
            Self::Juggle => Box::new(juggle::Juggle::default()),
            Self::WithholdVerdicts => Box::new(withhold_verdicts::WithholdVerdicts::default()),
            Self::Abstain => Box::new(abstain::Abstain),
        }
    }
}

impl fmt::Display for Attack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, f)
    }
}
