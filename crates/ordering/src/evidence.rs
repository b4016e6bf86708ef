//! Proof that a guardian cheated, which anyone can check offline.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_cryptography::ed25519::PublicKey;
use harbormint_protocol::{Era, FederationId};

use crate::{SignedHeader, votes::double_voter};

/// Signed messages that no honest guardian produces.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    /// Two batches for one place in one lane.
    ForkedLane(Box<[SignedHeader; 2]>),
    /// Two votes in one view that contradict each other, in the engine's encoding.
    ///
    /// This shows cheating, or a disk rolled back by so little that no peer could tell.
    DoubleVote([Bytes; 2]),
    /// A batch that the validator refused.
    InvalidBatch {
        /// The author's signature, which covers the payload's hash.
        header: Box<SignedHeader>,
        /// What was refused.
        payload: Bytes,
    },
    /// A [`DoubleVote`](Self::DoubleVote) in an era after the first.
    LaterDoubleVote(Era, [Bytes; 2]),
}

/// What a piece of [`Evidence`] proves.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum Verdict {
    /// This guardian contradicted itself.
    Guilty(u8),
    /// This guardian signed this payload, as it does every honest one. It is guilty only if the
    /// caller's own validator refuses the payload.
    GuiltyIfInvalid {
        /// The guardian that signed.
        author: u8,
        /// What to validate.
        payload: Bytes,
    },
}

impl Evidence {
    /// Names the era of the votes, so that they can be checked with the federation file alone.
    pub(crate) fn in_era(self, era: Era) -> Self {
        match self {
            Self::DoubleVote(votes) if era != Era::FIRST => Self::LaterDoubleVote(era, votes),
            other => other,
        }
    }

    /// Checks the evidence against a federation's namespace and sorted roster. `None` means that
    /// it proves nothing.
    pub fn verify(&self, namespace: &[u8; 32], roster: &[PublicKey]) -> Option<Verdict> {
        match self {
            Self::ForkedLane(pair) => {
                let [a, b] = pair.map(|signed| signed.header);
                let forked =
                    (a.author, a.lane, a.sequence) == (b.author, b.lane, b.sequence) && a != b;
                let signed = pair.iter().all(|signed| signed.is_authentic(namespace, roster));
                (forked && signed).then_some(Verdict::Guilty(a.author))
            }
            Self::DoubleVote(votes) => double_voter(namespace, roster, votes).map(Verdict::Guilty),
            Self::LaterDoubleVote(era, votes) => {
                let namespace = era.namespace(FederationId(*namespace));
                double_voter(&namespace, roster, votes).map(Verdict::Guilty)
            }
            Self::InvalidBatch { header, payload } => {
                // Honest guardians sign empty batches, which no validator is ever shown.
                let signed = !payload.is_empty()
                    && blake3::hash(payload) == header.header.payload
                    && header.is_authentic(namespace, roster);
                let author = header.header.author;
                signed.then(|| Verdict::GuiltyIfInvalid { author, payload: payload.clone() })
            }
        }
    }
}
