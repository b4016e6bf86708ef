//! What a client keeps of the eras: when the guardians that it knows took their seats.
//!
//! A link names no era. Without this a client could not tell the guardians who stayed from their
//! disk images, nor a restart that has lost a seating from one that came before it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Chain, Eras, Federation, LedgerHead, Motion, Seating, era::reserve_after, trailing};

/// A mint's eras up to a handover, or none.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Handovers(Eras);

/// All that a client has followed, as it saves that. Without handovers it has the bytes of a [`Chain`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Followed {
    /// Its links.
    pub chain: Chain,
    /// Those of its seatings, as far as a server has shown them.
    #[borsh(serialize_with = "trailing::serialize", deserialize_with = "trailing::deserialize")]
    pub handovers: Handovers,
}

/// What a server's eras say of a seating that the client has, and the server lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SeatingLoss {
    /// No restart can have lost it, so the guardians run from disk images.
    Unsigned,
    /// Operators have signed a restart that can have lost it. So could former guardians.
    Signed,
    /// The client's own reserve has countersigned a restart that has lost it.
    Countersigned,
}

impl Handovers {
    /// The valid steps of `eras` up to the last handover that is one of the seatings of `chain`.
    ///
    /// Former guardians can make up steps with a reserve of their own, so `chain` must know each reserve.
    pub(crate) fn of(eras: &Eras, chain: &Chain, federation: &Federation) -> Option<Self> {
        let is_known = |motion: &&Motion| match motion {
            Motion::ReplaceReserve(new) => chain.reserve_identities().any(|it| it == new.identity),
            _ => true,
        };
        let known = eras.motions().take_while(is_known).count();
        let fitting = handovers(eras).zip(chain.seatings());
        let fitting =
            fitting.take_while(|((place, theirs), ours)| *place < known && theirs == ours);
        let ((last, _), _) = fitting.last()?;
        Some(Self(Eras(eras.0[..=last].to_vec()))).filter(|it| it.0.verify(federation))
    }

    /// The steps.
    pub fn eras(&self) -> &Eras {
        &self.0
    }

    /// The number of the roster that the last one has seated.
    pub fn roster_number(&self) -> u32 {
        handovers(&self.0).count() as u32
    }

    /// Whether a ledger at `mark` has come to the last handover.
    ///
    /// A mark is of the era of its last change. A restart that accepts a loss may begin an era with a
    /// lower number, but at a far later position.
    pub fn are_reached_by(&self, mark: &LedgerHead) -> bool {
        self.0.restarts().enumerate().last().is_none_or(|(ended, handover)| {
            mark.era_number() as usize > ended
                || *mark == handover.ledger
                || mark.position.accepted_losses() > handover.ledger.position.accepted_losses()
        })
    }

    /// What the verified eras `theirs` say of the seating that ends the roster with the number `kept`.
    pub(crate) fn loss(&self, kept: u32, theirs: &Eras, ours: &Federation) -> SeatingLoss {
        let Some((lost, _)) = handovers(&self.0).nth(kept as usize) else {
            let may_be_later = theirs.last_restarted_roster() >= Some(kept);
            return if may_be_later { SeatingLoss::Signed } else { SeatingLoss::Unsigned };
        };
        let shared = self.0.motions().zip(theirs.motions()).take_while(|(a, b)| a == b).count();
        let is_current = self.roster_number() == ours.roster_number();
        if lost < shared && handovers(theirs).any(|(place, _)| place == lost) {
            return SeatingLoss::Unsigned;
        }
        let judge = |place| {
            let reserve = reserve_after(&theirs.0[..place], ours);
            let is_ours = is_current && reserve == ours.amendments().reserve_identity(ours);
            if is_ours { SeatingLoss::Countersigned } else { SeatingLoss::Signed }
        };
        let later = theirs.standing().into_iter().filter(|it| it.place >= shared);
        let restarts = later.filter(|it| it.seating.is_none());
        restarts.map(|it| judge(it.place)).max().unwrap_or(SeatingLoss::Unsigned)
    }
}

/// The seating of each that stands, with its place among the steps.
fn handovers(eras: &Eras) -> impl Iterator<Item = (usize, &Seating)> {
    eras.standing().into_iter().filter_map(|it| Some((it.place, it.seating?)))
}
