//! The guardians' fresh word on their last amendment. It lets a client drop links that a signed restart has lost.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::SigningKey;

use super::Endorsement;
use crate::{Digest, Federation, FederationId, GuardianId, Nonce, hash};

/// One guardian's statement of the [head](crate::Chain::head) of the amendments in its ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeadReport {
    head: Digest,
    endorsement: Endorsement,
}

impl HeadReport {
    /// Answers `nonce` as `guardian`, whose key is `identity`.
    pub fn sign(
        identity: &SigningKey,
        (mint, guardian): (FederationId, GuardianId),
        nonce: Nonce,
        head: Digest,
    ) -> Self {
        Self {
            head,
            endorsement: Endorsement::sign(identity, mint, guardian, subject(nonce, head)),
        }
    }

    /// The head that t different guardians state in answer to `nonce`, if there is one.
    ///
    /// A keyset that has signed a note is in the ledgers of t guardians, so no such head lies before it.
    pub fn agreed(reports: &[Self], federation: &Federation, nonce: Nonce) -> Option<Digest> {
        let first_of = |id| reports.iter().find(|it| it.endorsement.guardian == id);
        let is_signed = |it: &&Self| it.endorsement.verify(federation, subject(nonce, it.head));
        let sound = federation.guardian_ids().filter_map(first_of).filter(is_signed);
        let heads = Vec::from_iter(sound.map(|it| it.head));
        let has_quorum =
            |head: &&Digest| heads.iter().filter(|it| it == head).count() >= federation.t();
        heads.iter().find(has_quorum).copied()
    }

    /// Who is said to have signed it.
    pub fn guardian(&self) -> GuardianId {
        self.endorsement.guardian
    }
}

fn subject(nonce: Nonce, head: Digest) -> Digest {
    hash("harbormint/1/amendments-head", &(nonce, head))
}
