//! An auditor asks which of the reserve's payouts the ledger has ordered, and a guardian answers.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::{Signature, SigningKey};
use harbormint_protocol::{Federation, GuardianId, Nonce, Position, RequestId, hash};

/// Redemptions that an auditor may ask about at once.
pub const PAGE_REDEMPTIONS_MAX: usize = 256;

/// Where has the ledger accepted these redemptions?
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RedemptionsQuery {
    /// Keeps out recorded answers, which may be of a history that has been lost since.
    pub nonce: Nonce,
    /// Later positions are left out, so that all honest guardians give the same answer.
    pub end: Position,
    /// At most [`PAGE_REDEMPTIONS_MAX`].
    pub ids: Vec<RequestId>,
}

/// One guardian's answer to a [`RedemptionsQuery`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Redemptions {
    /// One for each id.
    pub positions: Vec<Option<Position>>,
    /// By its identity key.
    pub signature: Signature,
}

impl Redemptions {
    /// Puts `identity`'s name to `positions`.
    pub fn sign(
        identity: &SigningKey,
        federation: &Federation,
        query: &RedemptionsQuery,
        positions: Vec<Option<Position>>,
    ) -> Self {
        Self { signature: identity.sign(&message(federation, query, &positions)), positions }
    }

    /// Whether `guardian` signed this as the whole answer to `query`.
    pub fn verify(
        &self,
        federation: &Federation,
        guardian: GuardianId,
        query: &RedemptionsQuery,
    ) -> bool {
        let message = message(federation, query, &self.positions);
        query.ids.len() == self.positions.len()
            && federation
                .guardian(guardian)
                .is_some_and(|g| g.identity.verify(&message, &self.signature))
    }
}

fn message(
    federation: &Federation,
    query: &RedemptionsQuery,
    positions: &[Option<Position>],
) -> [u8; 32] {
    hash("harbormint/1/redemptions", &(federation.id(), query, positions)).0
}
