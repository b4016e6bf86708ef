//! What guardians put in order.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::bls::Hint;

use crate::{
    AdoptionStep, AmendmentStep, Digest, Excerpt, Federation, Paid, Request, RequestId, Verified,
    hash, trailing,
};

/// The payload of a batch in a lane, which its author signs.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneBatch {
    /// In the order to apply them.
    pub entries: Vec<Entry>,
    /// The roster against which the author has checked the guardians' signatures in them. The founders
    /// take no bytes, so a batch of a release that knew no other roster names them.
    #[borsh(serialize_with = "trailing::serialize", deserialize_with = "trailing::deserialize")]
    roster: Option<Digest>,
}

impl LaneBatch {
    /// A batch of entries that have been checked against the present roster of `federation`.
    pub fn new(entries: Vec<Entry>, federation: &Federation) -> Self {
        Self { entries, roster: roster_name(federation) }
    }

    /// `federation` under the roster that the batch names, if that is its present one or an earlier one.
    pub fn under_its_roster(&self, federation: &Federation) -> Option<Federation> {
        federation.under_each_roster().find(|then| roster_name(then) == self.roster)
    }
}

/// A hash of the roster and of all before it. Its number would not do: a signed restart can lose a
/// seating, and the next roster then has the number of the lost one.
fn roster_name(federation: &Federation) -> Option<Digest> {
    let keys = |then: Federation| Vec::from_iter(then.guardians().iter().map(|it| it.identity));
    let rosters = || Vec::from_iter(federation.under_each_roster().map(keys));
    (federation.roster_number() > 0).then(|| hash("harbormint/1/roster", &rosters()))
}

/// One thing to be applied to the ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Entry {
    /// A member's request.
    Request(#[borsh(deserialize_with = "read_shared")] Arc<Request>) = 0,
    /// The reserve's word that payouts are made. It counts only in a ledger that has no pin yet.
    Paid(Paid) = 1,
    /// A step of an amendment.
    Amendment(Arc<AmendmentStep>) = 4,
    /// The reserve's word that moves the reserve cursor, or that says what the reserve cursor covers.
    Excerpt(Arc<Excerpt>) = 5,
    /// A step in going on with a reserve that has gone back.
    Adoption(Arc<AdoptionStep>) = 6,
    /// A member's request, with the hints that the lane's author computed in verifying it. They save
    /// other verifiers time, and have no bearing on whether it is valid.
    Hinted(#[borsh(deserialize_with = "read_shared")] Arc<Request>, Arc<[Hint]>) = 8,
    /// From its block on, the ledger files a key for each block. Only the first changes anything.
    BlockKeys = 10,
}

/// Borsh would allocate twice.
fn read_shared(reader: &mut impl io::Read) -> io::Result<Arc<Request>> {
    Request::deserialize_reader(reader).map(Arc::new)
}

impl Entry {
    /// The request, if it is one.
    pub fn request(&self) -> Option<&Arc<Request>> {
        match self {
            Self::Request(request) | Self::Hinted(request, _) => Some(request),
            _ => None,
        }
    }

    /// The request's hints. There may be any number.
    pub fn hints(&self) -> &[Hint] {
        if let Self::Hinted(_, hints) = self { hints } else { &[] }
    }
}

/// An [`Entry`] whose signatures are known to be good.
#[derive(Clone, Debug)]
pub enum VerifiedEntry {
    /// A member's request.
    Request(Arc<Verified>),
    /// The payouts of these requests have been made.
    Paid(Arc<[RequestId]>),
    /// See [`Entry::Amendment`].
    Amendment(Arc<AmendmentStep>),
    /// See [`Entry::Excerpt`].
    Excerpt(Arc<Excerpt>),
    /// See [`Entry::Adoption`].
    Adoption(Arc<AdoptionStep>),
    /// See [`Entry::BlockKeys`].
    BlockKeys,
}

impl VerifiedEntry {
    /// The request, if it is one.
    pub fn request(&self) -> Option<&Arc<Verified>> {
        match self {
            Self::Request(verified) => Some(verified),
            _ => None,
        }
    }
}
