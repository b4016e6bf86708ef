//! What guardians put in order. A batch in a lane is an encoded `Vec<Entry>`.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::bls::Hint;

use crate::{AdoptionStep, AmendmentStep, Excerpt, Paid, Request, RequestId, Verified};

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
