//! A block with the certificate that makes it final.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::Encode as _;
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{Era, Federation};
use harbormint_transport::keys::{self, PeerKey};

use crate::{
    BlockRef, Cut, Frontier,
    limits::{GUARDIANS_MAX, certificate_bytes_max},
    simplex::{finalization_of, sign_finalization},
};

/// Shows anyone who has the federation file that a block is final, and with it all its ancestors.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalBlock {
    /// The era whose engine finalized it.
    pub era: Era,
    /// The block.
    pub cut: Cut,
    /// The finalize votes of t guardians for the block's digest, in the engine's encoding.
    #[borsh(deserialize_with = "read_finalization")]
    pub finalization: Vec<u8>,
}

impl FinalBlock {
    /// Finalizes a made-up block with dealt identity keys. `None` unless they are a quorum's.
    pub fn sign<'a>(
        federation: &Federation,
        era: Era,
        cut: Cut,
        identities: impl IntoIterator<Item = &'a SigningKey>,
    ) -> Option<Self> {
        let (namespace, roster) = (era.namespace(federation.id()), roster(federation).ok()?);
        let signers = identities.into_iter().map(keys::signer);
        let finalization = sign_finalization(&cut, &namespace, &roster, signers)?;
        Some(Self { era, cut, finalization: finalization.encode().to_vec() })
    }

    /// Whether t guardians of `federation` have finalized this very block in this era.
    pub fn verify(&self, federation: &Federation) -> bool {
        let namespace = self.era.namespace(federation.id());
        roster(federation).is_ok_and(|roster| finalization_of(self, &namespace, &roster).is_some())
    }

    /// The block's height.
    pub fn height(&self) -> u64 {
        self.cut.height
    }

    /// Names the block.
    pub fn block(&self) -> BlockRef {
        BlockRef { height: self.cut.height, digest: self.cut.digest() }
    }

    /// Where the chain stands after the block.
    pub fn frontier(&self) -> Frontier {
        self.cut.frontier()
    }
}

/// The guardians' identity keys, as [`Config::roster`](crate::Config::roster) takes them.
pub fn roster(federation: &Federation) -> Result<Vec<PeerKey>, harbormint_transport::Error> {
    federation.charter().guardians.iter().map(|it| keys::to_peer(&it.identity)).collect()
}

/// Borsh would set aside up to 1 MiB for a byte string, whatever follows its length.
fn read_finalization(reader: &mut impl io::Read) -> io::Result<Vec<u8>> {
    let len = u32::deserialize_reader(reader)? as usize;
    if len > certificate_bytes_max(GUARDIANS_MAX) {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut bytes = vec![0; len];
    reader.read_exact(&mut bytes).map(|()| bytes)
}
