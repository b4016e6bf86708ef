//! The board, on which a mint's operators leave their approvals, and the eras that they have decided.
//!
//! The reserve decides nothing here. It only puts the operators' decisions in one order, so that
//! an era has one successor even if they change their minds.

mod client;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::SigningKey;
use harbormint_protocol::{
    Approval, Carried, Digest, Endorsement, Era, Eras, Federation, FederationId, GuardianId,
    GuardianKeys, Link, Motion, Nonce, hash,
};
use harbormint_recovery::approvals::first_number;
use serde::{Deserialize, Serialize};

use crate::{Error, hex_borsh, wire::Statement};

/// Keeps one federation's board. Every call is safe to repeat or to drop.
pub trait Board: Clone + Send + Sync + 'static {
    /// Replaces an operator's approval, unless that has at least as high a number. It lasts until the
    /// reserve stops.
    ///
    /// `Ok` is not signed: only the minutes show what is on the board.
    fn approve(&self, approval: Approval) -> impl Future<Output = Result<(), Error>> + Send;

    /// Gives a reserve that has gone back to a backup the eras that it has forgotten.
    fn remind(&self, eras: Eras) -> impl Future<Output = Result<(), Error>> + Send;

    /// Shows the reserve an amendment. Returns how many it has then, which is not signed.
    ///
    /// A signed restart may have lost a link whose signatures are good. So once there has been one, the
    /// reserve follows a link only when more than f guardians have shown it with a `report` of today's era.
    fn amend(
        &self,
        link: Link,
        report: Option<LinkReport>,
    ) -> impl Future<Output = Result<u64, Error>> + Send;

    /// The reserve's amendment with this number, from 1. It is not verified.
    fn link(&self, number: u64) -> impl Future<Output = Result<Option<Link>, Error>> + Send;

    /// The reserve's own word on the board, which is no older than this call.
    fn minutes(&self) -> impl Future<Output = Result<Minutes, Error>> + Send;
}

/// A guardian's word that its ledger has a link in some era.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LinkReport(Endorsement);

impl LinkReport {
    /// The report of `guardian`, whose key is `identity`.
    pub fn sign(
        identity: &SigningKey,
        (mint, guardian): (FederationId, GuardianId),
        era: Era,
        link: &Link,
    ) -> Self {
        Self(Endorsement::sign(identity, mint, guardian, Self::subject(era, link)))
    }

    /// The guardian that has signed it for this era and link, if any has.
    pub fn signer(&self, federation: &Federation, era: Era, link: &Link) -> Option<GuardianId> {
        self.0.verify(federation, Self::subject(era, link)).then_some(self.0.guardian)
    }

    fn subject(era: Era, link: &Link) -> Digest {
        hash("harbormint/1/link-report", &(era, link.amendment.id()))
    }
}

/// What is on the board. Its parts are not verified.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Minutes {
    /// The seals and restarts so far.
    pub eras: Eras,
    /// Each operator's newest, in ascending order of the guardians.
    pub approvals: Vec<Approval>,
    /// Drawn at each start of the reserve. It is the upper half of the number of each approval.
    #[borsh(skip)]
    pub run: u32,
}

/// What the reserve signs in answer to a call for the minutes.
#[derive(BorshSerialize, Serialize, Deserialize)]
pub struct FreshMinutes {
    /// Whose they are.
    pub mint: FederationId,
    /// The caller's.
    pub nonce: Nonce,
    /// As they were after the call came.
    #[serde(with = "hex_borsh")]
    pub minutes: Minutes,
    /// See [`Minutes::run`]. It needs no signature: a false one only has an approval rejected.
    #[borsh(skip)]
    pub run: u32,
}

impl Statement for FreshMinutes {
    const DOMAIN: &str = "harbormint/1/reserve/minutes";
}

impl Minutes {
    /// The motion that t operators now approve. It may have had its effect already.
    pub fn carried(&self, federation: &Federation) -> Option<Carried> {
        Carried::of(federation, &self.approvals)
    }

    /// What the operator of `guardian` has on the board.
    pub fn approval_of(&self, guardian: GuardianId) -> Option<&Approval> {
        self.approvals.iter().find(|approval| approval.guardian == guardian)
    }

    /// Signs the approval that replaces this operator's. `None` if the keys are no guardian's.
    pub fn next_approval(
        &self,
        federation: &Federation,
        keys: &GuardianKeys,
        motion: Option<Motion>,
    ) -> Option<Approval> {
        let guardian = federation.find(&keys.identity.public())?;
        let earlier = self.approval_of(guardian).filter(|it| it.verify(federation));
        let number = earlier.map_or(first_number(self.run), |it| it.number.saturating_add(1));
        Some(Approval::sign(&keys.identity, federation.id(), guardian, number, motion))
    }
}
