//! The guardians' fresh word on their last amendment. It lets a client drop links that a signed restart has lost.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::SigningKey;

use super::Endorsement;
use crate::{
    Chain, Digest, Federation, FederationId, GuardianId, Nonce, hash, limits::GUARDIANS_MAX,
};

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

    /// The part of the verified `chain` at whose head the guardians stand, by their answers to `nonce`.
    ///
    /// It takes t of the roster that those links make. Former guardians can still sign as that roster,
    /// so enough of the signers must also have seats in the roster of the client, which is `ours`.
    pub fn agreed(
        reports: &[Self],
        chain: &Chain,
        ours: &Federation,
        nonce: Nonce,
    ) -> Option<Chain> {
        let reports = &reports[..reports.len().min(GUARDIANS_MAX)];
        let heads = BTreeSet::from_iter(reports.iter().map(|it| it.head));
        heads.into_iter().find_map(|head| {
            let kept = chain.up_to(ours.id(), head)?;
            let then = ours.after_chain(&kept);
            let has_signed = |seat: &GuardianId| {
                let report = reports.iter().find(|it| it.guardian() == *seat && it.head == head);
                report.is_some_and(|it| it.endorsement.verify(&then, subject(nonce, head)))
            };
            let signers = Vec::from_iter(then.guardian_ids().filter(has_signed));
            let is_ours =
                |it: &GuardianId| ours.find(&then.guardians()[it.index()].identity).is_some();
            let shared = then.guardian_ids().filter(is_ours).count();
            let needed = witnesses_min(shared, ours.f());
            let seated = signers.iter().copied().filter(is_ours).count();
            (signers.len() >= then.t() && seated >= needed).then_some(kept)
        })
    }

    /// Who is said to have signed it.
    pub fn guardian(&self) -> GuardianId {
        self.endorsement.guardian
    }
}

/// How many of a client's roster must report a head, if `shared` of it are in the head's roster too.
///
/// A link that is in use is in t ledgers, so any 2f+1 include an honest guardian that has it. If the
/// rosters share fewer, it takes all of those, and more than f. An honest one that has missed a change
/// of the roster has then pledged, and reports no head.
fn witnesses_min(shared: usize, f: usize) -> usize {
    shared.clamp(f + 1, 2 * f + 1)
}

fn subject(nonce: Nonce, head: Digest) -> Digest {
    hash("harbormint/1/amendments-head", &(nonce, head))
}
