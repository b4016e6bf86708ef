//! The whole state at the end of an epoch, named by hash and signed by t guardians.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::{Signature, SigningKey};
use harbormint_ledger::{Books, Trailer};
use harbormint_protocol::{Digest, Federation, GuardianId, Position, decode, encode, hash};
use harbormint_refs::{block::Frontier, manifest::Manifest};

/// All that a guardian needs to carry on from the end of an epoch. It is the same at every guardian.
///
/// Its encoding ends in a [`Trailer`], so it comes last in whatever holds it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    /// How many epochs have ended.
    pub epoch: u64,
    /// The epoch's last block.
    pub frontier: Frontier,
    /// Totals, unpaid payouts and the head of the history.
    pub books: Books,
    /// The files that hold the spent set and the records.
    pub manifest: Manifest,
}

/// What guardians sign: a checkpoint's hash, and enough about it to decide whether to fetch it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heading {
    /// The checkpoint's epoch.
    pub epoch: u64,
    /// The height of its frontier.
    pub height: u64,
    /// The position of its books.
    pub position: Position,
    /// The length of its encoding.
    pub len: u64,
    /// The hash of its encoding.
    pub digest: Digest,
}

/// A heading with the signatures of guardians, each of which had the state on its disk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Endorsement {
    /// What they signed.
    pub heading: Heading,
    /// In ascending order of the guardians' numbers.
    pub signatures: Vec<(GuardianId, Signature)>,
}

/// A checkpoint with its endorsement.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certified {
    /// Who vouches for it.
    pub endorsement: Endorsement,
    /// The state.
    pub checkpoint: Checkpoint,
}

impl Checkpoint {
    /// Where every federation starts. It needs no signatures.
    pub fn genesis(federation: &Federation) -> Self {
        Self {
            epoch: 0,
            frontier: Frontier::origin(federation.id().0, 0, federation.n()),
            books: Books::new(federation.id()),
            manifest: Manifest::default(),
        }
    }

    /// A made-up past, for a benchmark. `epoch` counts from 1, and no blocks lead from one to the next.
    pub fn opening(federation: &Federation, epoch: u64, books: Books, manifest: Manifest) -> Self {
        let seed = hash("harbormint/1/opening-anchor", &(&books, &manifest));
        Self {
            epoch,
            frontier: Frontier::origin(seed.0, epoch << 20, federation.n()),
            books,
            manifest,
        }
    }

    /// Signs with dealt identity keys, given in roster order.
    pub fn certify(self, federation: &Federation, identities: &[SigningKey]) -> Certified {
        let heading = self.heading();
        let sign = |(id, key): (_, &SigningKey)| (id, key.sign(&heading.message(federation)));
        let signatures = federation.guardian_ids().zip(identities).map(sign).collect();
        Certified { endorsement: Endorsement { heading, signatures }, checkpoint: self }
    }

    /// What is signed.
    pub fn heading(&self) -> Heading {
        let bytes = encode(self);
        Heading {
            epoch: self.epoch,
            height: self.frontier.height(),
            position: self.books.mark().position,
            len: bytes.len() as u64,
            digest: digest(&bytes),
        }
    }
}

impl BorshSerialize for Checkpoint {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { epoch, frontier, books, manifest } = self;
        let mut trailer = Trailer::default();
        books.write_trailer(&mut trailer);
        (epoch, frontier, books, manifest, trailer).serialize(writer)
    }
}

impl BorshDeserialize for Checkpoint {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (epoch, frontier, mut books, manifest, mut trailer) =
            <(u64, Frontier, Books, Manifest, Trailer)>::deserialize_reader(reader)?;
        books.read_trailer(&mut trailer)?;
        trailer.finish()?;
        Ok(Self { epoch, frontier, books, manifest })
    }
}

impl Heading {
    /// The hash that a guardian's identity key signs.
    pub fn message(&self, federation: &Federation) -> [u8; 32] {
        hash("harbormint/1/checkpoint-heading", &(federation.id(), self)).0
    }

    /// Whether `guardian` signed this.
    pub fn is_signed(
        &self,
        federation: &Federation,
        guardian: GuardianId,
        signature: &Signature,
    ) -> bool {
        federation
            .guardian(guardian)
            .is_some_and(|g| g.identity.verify(&self.message(federation), signature))
    }

    /// The checkpoint in `bytes`, if it is the one that this names.
    pub fn open(&self, bytes: &[u8]) -> Option<Checkpoint> {
        (digest(bytes) == self.digest).then(|| decode(bytes).ok())?
    }
}

impl Endorsement {
    /// Whether t guardians signed the heading.
    pub fn verify(&self, federation: &Federation) -> bool {
        self.has_signers(federation, federation.t())
    }

    /// Whether at least so many signed it.
    pub fn has_signers(&self, federation: &Federation, signers_min: usize) -> bool {
        let Self { heading, signatures } = self;
        signatures.len() >= signers_min
            && signatures.is_sorted_by(|a, b| a.0 < b.0)
            && signatures
                .iter()
                .all(|(id, signature)| heading.is_signed(federation, *id, signature))
    }
}

impl Certified {
    /// Whether t guardians signed this very checkpoint.
    pub fn verify(&self, federation: &Federation) -> bool {
        self.checkpoint.heading() == self.endorsement.heading && self.endorsement.verify(federation)
    }
}

/// The hash of a checkpoint's encoding.
pub fn digest(bytes: &[u8]) -> Digest {
    hash("harbormint/1/checkpoint", bytes)
}
