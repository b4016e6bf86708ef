//! What guardians say to each other, apart from the engine's votes and certificates.
//!
//! Any message may be lost. Whoever lacks something asks for it again.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use harbormint_crypto::Committee;

use crate::{Cut, Digest, Milestone, SignedBatch, SignedHeader, Tip};

/// A large message, on the fourth channel. It yields to all others.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Bulk {
    /// The next batch in the sender's own lane.
    Push(SignedBatch, Spares),
    /// Answers [`Control::GetBatches`] or [`Control::GetStretch`], newest first. It may stop short.
    Batches(Vec<SignedBatch>),
    /// Answers [`Control::GetBlocks`], newest first. It may stop short.
    Blocks(Vec<Cut>),
}

impl Bulk {
    /// A push keeps its payload where it is. An answer's batches are copied, since one may outlast the rest.
    pub(crate) fn decode(bytes: &Bytes) -> Option<Self> {
        if !Self::is_push(bytes) {
            return borsh::from_slice(bytes).ok();
        }
        let mut rest = &bytes[1..];
        let (signed, len) = <(SignedHeader, u32)>::deserialize(&mut rest).ok()?;
        let (payload, spares) = rest.split_at_checked(len as usize)?;
        let batch = SignedBatch { signed, payload: bytes.slice_ref(payload) };
        Some(Self::Push(batch, borsh::from_slice(spares).ok()?))
    }

    /// Whether `bytes` claim to be a [`Bulk::Push`], without decoding a megabyte to find out.
    pub(crate) fn is_push(bytes: &[u8]) -> bool {
        bytes.first() == Some(&0)
    }

    /// How many batches `bytes` claim to hold, if they are [`Bulk::Batches`].
    pub(crate) fn batches_claimed(bytes: &[u8]) -> u32 {
        match *bytes {
            [1, a, b, c, d, ..] => u32::from_le_bytes([a, b, c, d]),
            _ => 0,
        }
    }
}

/// The peers that need not verify a batch, in the order in which they are to stand in.
///
/// All others are its *verifiers*. The list decides only who does the work, so it is not signed or stored.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Spares(pub Vec<u8>);

impl Spares {
    /// Those before `guardian`, with a bit for each, if it is one of them. Only the first f count.
    pub(crate) fn ahead_of(&self, guardian: u8, committee: Committee) -> Option<u32> {
        let place = self.0.iter().take(committee.faults()).position(|it| *it == guardian)?;
        let bits = self.0[..place].iter().filter_map(|it| 1_u32.checked_shl((*it).into()));
        Some(bits.fold(0, |all, bit| all | bit))
    }
}

/// A small message, on the fifth channel.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Control {
    /// The block behind the digest that the sender is about to propose.
    Proposal(Cut),
    /// Sent to all: many times a second, or once while the mint is quiet.
    Report(Report),
    /// Asks for a block and those before it.
    GetBlocks {
        /// The newest block wanted.
        digest: Digest,
        /// The height that the sender has already.
        above: u64,
    },
    /// Asks for a batch and those before it in its lane.
    GetBatches {
        /// Whose lane.
        author: u8,
        /// The newest batch wanted.
        tip: Tip,
        /// The sequence number that the sender has already.
        above: u64,
    },
    /// Asks, with a nonce, for the newest things that the sender has signed.
    Probe(u64),
    /// Answers [`Control::Probe`].
    Signed {
        /// The probe's nonce.
        nonce: u64,
        /// The asker's newest vote of each kind, in the engine's encoding.
        votes: Vec<Vec<u8>>,
        /// The asker's newest milestone.
        milestone: Option<Milestone>,
        /// The newest finalization, which may bear the asker's signature too.
        finalization: Option<Vec<u8>>,
    },
    /// The leader's vote as the sender got it, in a view where the recipient voted for another block.
    Dispute(Vec<u8>),
    /// How far the sender's disk goes, to be shown back to it in [`Control::Signed`].
    Milestone(Milestone),
    /// Like [`Control::GetBatches`], but for as many answers in a row as a block's part of a lane takes.
    GetStretch {
        /// Whose lane.
        author: u8,
        /// The newest batch wanted.
        tip: Tip,
        /// The sequence number that the sender has already.
        above: u64,
        /// If this is given, there is one answer, of one batch or at most this many bytes.
        bytes_max: Option<u32>,
    },
}

/// Where a guardian stands. Nothing here is proven, so safety never rests on fewer than f+1.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// It can serve the blocks above this height.
    pub pruned_height: u64,
    /// The height of its last committed block.
    pub committed_height: u64,
    /// How far it could order each lane now: it holds every batch up to there, and they are valid.
    pub tips: Vec<Tip>,
    /// The batches that it has verified itself since its last report, each with its author.
    pub attested: Vec<(u8, Tip)>,
    /// Whether it votes.
    pub voting: bool,
    /// Whether it finds itself fit to serve. That is shown to operators, and decides nothing.
    pub ready: bool,
    /// Whether its disk is too full for it to admit requests.
    pub is_short_of_disk: bool,
    /// Whether it is about to stop. It still votes, but nobody should count on it to lead or to check.
    pub is_leaving: bool,
    /// The term whose leader it wants replaced.
    pub complaint: Option<u64>,
    /// The peers that have fallen silent towards it, with a bit for each.
    pub missing: u32,
    /// The lanes whose pushes it would drop, with a bit for each. It is catching up.
    pub full: u32,
    /// What a view usually costs it, which is mostly fsyncs.
    pub view_ms: u16,
    /// How long its pushes queue on their way to a quorum.
    pub backlog_ms: u16,
    /// The last push that it got from each guardian, valid or not. Those left out have had none.
    pub acks: Vec<Ack>,
    /// Whether it needs views.
    pub activity: Activity,
}

/// How much a guardian needs views to go on, from least to most.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub enum Activity {
    /// Its timeouts stand still, and its next report may take a second.
    Idle,
    /// Its timeouts run, since somebody waits or has just done so.
    #[default]
    Watching,
    /// It holds something that is not ordered, is behind, or cannot vote yet.
    Waiting,
}

/// Names a push to its author: the start of its digest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ack([u8; 4]);

impl Ack {
    pub(crate) fn of(&Tip { digest: [a, b, c, d, ..], .. }: &Tip) -> Self {
        Self([a, b, c, d])
    }
}

pub(crate) fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("a vector takes any bytes")
}
