//! A block with the certificate that makes it final.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_codec::{Decode as _, Encode as _};
use commonware_consensus::{
    simplex::{scheme::ed25519::Scheme, types},
    types::{Epoch, Round, View},
};
use commonware_cryptography::{
    blake3,
    certificate::Verifier as _,
    ed25519::{PrivateKey, PublicKey},
};
use commonware_parallel::Sequential;
use commonware_utils::{non_empty, ordered::Set};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{Era, Federation};
use harbormint_transport::keys::{self, PeerKey};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng as _;

use crate::{
    BlockRef, Cut, Frontier,
    block::hash,
    limits::{GUARDIANS_MAX, certificate_bytes_max},
    votes::{Finalization, vote_domain},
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
    federation.guardians().iter().map(|it| keys::to_peer(&it.identity)).collect()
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

/// The finalization in `block`, if a quorum has signed it for that very block.
pub(crate) fn finalization_of(
    block: &FinalBlock,
    namespace: &[u8; 32],
    roster: &[PublicKey],
) -> Option<Finalization> {
    let scheme = Scheme::verifier(&vote_domain(namespace), Set::try_from(roster.to_vec()).ok()?);
    let bytes = Bytes::copy_from_slice(&block.finalization);
    let finalization = Finalization::decode_cfg(bytes, &scheme.certificate_codec_config()).ok()?;
    // The weights of the batch check follow from all that it checks, so no forger can know them first.
    let rng = &mut ChaCha20Rng::from_seed(hash("harbormint ordering weights", &(namespace, block)));
    let is_its_own = finalization.proposal.payload.0 == block.cut.digest();
    (is_its_own && finalization.verify(rng, &scheme, &Sequential)).then_some(finalization)
}

/// What `signers` would make of `cut` in the view of its height. `None` unless they are a quorum.
fn sign_finalization(
    cut: &Cut,
    namespace: &[u8; 32],
    roster: &[PublicKey],
    signers: impl Iterator<Item = PrivateKey>,
) -> Option<Finalization> {
    let (domain, roster) = (vote_domain(namespace), Set::try_from(roster.to_vec()).ok()?);
    let round = Round::new(Epoch::zero(), View::new(cut.height));
    let parent = View::new(cut.height.checked_sub(1)?);
    let proposal = types::Proposal::new(round, parent, blake3::Digest(cut.digest()));
    let schemes = signers.filter_map(|key| Scheme::signer(&domain, roster.clone(), key));
    let votes =
        Vec::from_iter(schemes.filter_map(|it| types::Finalize::sign(&it, proposal.clone())));
    votes.first()?;
    let scheme = Scheme::verifier(&domain, roster.clone());
    Finalization::from_owned_finalizes(&scheme, non_empty![@votes.into_iter()], &Sequential).ok()
}
