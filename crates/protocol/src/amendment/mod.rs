//! Amendments: what t operators change after the founding.
//!
//! The federation's id, its file and its invites never change. Operators cast [`Ballot`]s, which the
//! ledger orders. Once t agree, every guardian endorses that amendment, and t endorsements make it a
//! [`Link`] of the [`Chain`] that all programs follow.
//!
//! Ballots alone would not do. Operators may change their minds, so two rivals can each have t
//! ballots. An honest guardian endorses only the one that the ledger has carried.

mod chain;
mod head;
mod line;
mod petition;
mod rotation;
mod signpost;
mod step;
mod wording;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
pub use chain::{Chain, Link};
use harbormint_crypto::ed25519::PublicKey;
pub use head::HeadReport;
pub use line::Line;
pub use petition::{Petition, Plea};
pub use rotation::{
    Act, Dealing, DealingBody, Proposal, Resharing, RotationStep, RotationTerms, SealedShares,
};
pub use signpost::Signpost;
pub use step::{AmendmentStep, Ballot, Endorsement, StagedVersion};

use crate::{
    Amount, Digest, GuardianId, KeysetId, KeysetSpec, NoteFee, Payout, Seating, hash,
    limits::{AMENDMENT_CHANGES_MAX, NOTE_FEE_MAX, NOTICE_S_MIN},
};

/// Changes that take effect together.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Amendment {
    /// The id of the amendment before it. For the first, the federation's id.
    pub previous: Digest,
    /// A later one overrides an earlier one.
    pub changes: Vec<Change>,
}

/// One thing that an amendment changes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Change {
    /// A guardian has new addresses.
    MoveGuardian(GuardianId, Site),
    /// The reserve has a new URL. Its key stays.
    MoveReserve(Line),
    /// Wallets are to use the gateway at this URL too.
    AddGateway(Line),
    /// Wallets are to stop using the gateway at this URL, even if their invite names it.
    RemoveGateway(Line),
    /// The mint takes no more deposits, for good. A later one only replaces the notice.
    WindDown(WindDown),
    /// The guardians are to make a keyset. They then carry the next three changes by themselves.
    RotateKeys(RotationTerms),
    /// Notes of this keyset are genuine. It takes no outputs yet, and may never.
    AnnounceKeyset(Arc<KeysetSpec>, NoteFee),
    /// Wallets are to ask for their new notes in this keyset.
    ActivateKeyset(KeysetId),
    /// All keysets before this one take no more outputs, for ever. Their notes stay good.
    RetireBefore(KeysetId),
    /// The reserve is to pay out this much of the fees, or all that there are if that is less.
    PayFees(Payout),
    /// A reserve with this key, at this URL, has taken over by a signed restart.
    ReplaceReserve(PublicKey, Line),
    /// The next roster is to get its key shares. Once it has them it is seated, and the keys are rotated.
    ChangeRoster(Box<Seating>, RotationTerms),
    /// The roster has changed. All later links are signed by the new one.
    SeatGuardian(Box<Seating>),
    /// These are the keyset's share keys once a guardian is added or removed, as has last been ordered.
    ReshareKeyset(KeysetId, Arc<KeysetSpec>),
}

/// Where a guardian is reached. See [`Guardian`](crate::Guardian).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "they are a guardian's")]
pub struct Site {
    pub peer_address: Line,
    pub client_address: Line,
    pub url: Line,
}

/// What members are told when a mint winds down.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WindDown {
    /// The operators' own words.
    pub notice: Line,
    /// The invite code of a mint that they recommend.
    pub successor: Option<Line>,
}

impl Amendment {
    /// What operators approve, and what the next amendment names.
    pub fn id(&self) -> Digest {
        hash("harbormint/1/amendment", self)
    }

    /// Whether a ballot may name it. A rotation's steps take the guardians' votes, a seating
    /// the newcomer's word, and a new reserve a restart.
    pub fn is_for_operators(&self) -> bool {
        let takes_more =
            |it: &Change| matches!(it, Change::ReplaceReserve(..) | Change::SeatGuardian(_));
        !self.is_about_keysets() && !self.changes.iter().any(takes_more)
    }

    /// Whether a ledger that has lost its link can take that in again. The shares of a rotation or
    /// of a newcomer are lost with it.
    pub fn can_be_taken_in(&self) -> bool {
        !self.is_about_keysets() && self.rotation().is_none() && self.seating().is_none()
    }

    fn is_about_keysets(&self) -> bool {
        use Change::{ActivateKeyset, AnnounceKeyset, ReshareKeyset, RetireBefore};
        self.changes.iter().any(|it| {
            matches!(
                it,
                AnnounceKeyset(..) | ActivateKeyset(_) | RetireBefore(_) | ReshareKeyset(..)
            )
        })
    }

    /// The change of the roster that it orders. A later order of new keys overrides that.
    pub fn replacement(&self) -> Option<&Seating> {
        self.changes.iter().rev().find_map(|change| match change {
            Change::ChangeRoster(seating, _) => Some(Some(&**seating)),
            Change::RotateKeys(_) => Some(None),
            _ => None,
        })?
    }

    /// The change of the roster that it makes.
    pub fn seating(&self) -> Option<&Seating> {
        if let [Change::SeatGuardian(seating)] = &self.changes[..] { Some(seating) } else { None }
    }

    /// The terms of the rotation that it orders.
    pub fn rotation(&self) -> Option<RotationTerms> {
        self.changes.iter().rev().find_map(|change| match change {
            Change::RotateKeys(terms) | Change::ChangeRoster(_, terms) => Some(*terms),
            _ => None,
        })
    }

    /// Whether it keeps to the limits, and names no guardian beyond the first `n`.
    pub fn is_well_formed(&self, n: usize) -> bool {
        let is_sound = |change: &Change| match change {
            Change::MoveGuardian(guardian, _) => guardian.index() < n,
            Change::RotateKeys(terms) | Change::ChangeRoster(_, terms) => {
                terms.note_fee.0.0 <= NOTE_FEE_MAX && terms.notice_s >= NOTICE_S_MIN
            }
            Change::PayFees(payout) => payout.amount > Amount::ZERO,
            _ => true,
        };
        (1..=AMENDMENT_CHANGES_MAX).contains(&self.changes.len())
            && self.changes.iter().all(is_sound)
            && (self.changes.len() == 1 || self.is_for_operators())
    }
}
