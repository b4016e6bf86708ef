//! One signature for many statements, any of which can later be shown without the others.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::{Signature, Signed, SigningKey};
use serde::{Deserialize, Serialize};

use crate::{
    Digest, Federation, FederationId, GuardianId, Position, Statement, hash,
    limits::{BULLETIN_STATEMENTS_MAX, PATH_LEN_MAX},
    merkle::{self, Tree},
};

/// Statements by one guardian to one client, signed over their Merkle root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bulletin {
    /// Who speaks.
    pub header: Header,
    /// What it says.
    pub statements: Vec<Statement>,
    /// By the guardian's identity key.
    pub signature: Signature,
}

/// A [`Bulletin`] whose signature is good.
#[derive(Clone, Debug)]
pub struct OpenBulletin {
    bulletin: Bulletin,
    tree: Tree,
}

/// Who signed, and where its ledger stood.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The signer.
    pub guardian: GuardianId,
    /// Promise 3 in the open: honest guardians never sign two heads for one position and era.
    pub mark: LedgerHead,
}

/// A point in the ledger's history.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct LedgerHead {
    /// How many changes have been applied.
    pub position: Position,
    /// The end of a hash chain through all of them. See also [`Self::era_number`].
    pub head: Digest,
}

/// Shows that a guardian signed some statement.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    /// The header of the bulletin that held the statement.
    pub header: Header,
    /// From the statement to that bulletin's root.
    pub path: Vec<Digest>,
    /// That bulletin's signature.
    pub signature: Signature,
}

/// A statement with its attestation.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attested {
    /// What was said.
    pub statement: Statement,
    /// Who said it.
    pub attestation: Attestation,
}

impl Bulletin {
    /// Signs `statements`. Panics unless there are 1 to [`BULLETIN_STATEMENTS_MAX`].
    pub fn sign(
        identity: &SigningKey,
        federation: FederationId,
        header: Header,
        statements: Vec<Statement>,
    ) -> OpenBulletin {
        let tree = tree(&statements).expect("the caller keeps to the limit");
        let signature = identity.sign(&header.message(federation, tree.root()));
        OpenBulletin { bulletin: Self { header, statements, signature }, tree }
    }

    /// Checks the signature, and that no statement is overlong.
    pub fn open(self, federation: &Federation) -> Option<OpenBulletin> {
        if !self.statements.iter().all(Statement::is_within_limits) {
            return None;
        }
        let tree = tree(&self.statements)?;
        let message = self.header.message(federation.statement_domain(), tree.root());
        let valid =
            federation.guardian(self.header.guardian)?.identity.verify(&message, &self.signature);
        valid.then_some(OpenBulletin { bulletin: self, tree })
    }
}

impl OpenBulletin {
    /// Who speaks.
    pub fn header(&self) -> Header {
        self.bulletin.header
    }

    /// What it says.
    pub fn statements(&self) -> &[Statement] {
        &self.bulletin.statements
    }

    /// Shows that the statement at `index` was signed.
    pub fn attestation(&self, index: usize) -> Attestation {
        let Bulletin { header, signature, .. } = self.bulletin;
        Attestation { header, path: self.tree.path(index), signature }
    }

    /// The statement at `index`, able to stand alone.
    pub fn attested(&self, index: usize) -> Attested {
        Attested {
            statement: self.statements()[index].clone(),
            attestation: self.attestation(index),
        }
    }

    /// Every statement, each able to stand alone.
    pub fn into_attested(mut self) -> Vec<Attested> {
        let statements = std::mem::take(&mut self.bulletin.statements).into_iter().enumerate();
        let attest =
            |(index, statement)| Attested { statement, attestation: self.attestation(index) };
        statements.map(attest).collect()
    }

    /// The form that travels.
    pub fn into_bulletin(self) -> Bulletin {
        self.bulletin
    }
}

impl Attestation {
    /// The signer.
    pub fn guardian(&self) -> GuardianId {
        self.header.guardian
    }

    /// Whether the guardian signed `statement`.
    pub fn verify(&self, federation: &Federation, statement: &Statement) -> bool {
        self.signed(federation, statement).is_some_and(|s| s.key.verify(&s.message, &s.signature))
    }

    /// The signature check that [`Self::verify`] comes down to, for callers that batch or cache.
    pub fn signed(&self, federation: &Federation, statement: &Statement) -> Option<Signed> {
        if self.path.len() > PATH_LEN_MAX || !statement.is_within_limits() {
            return None;
        }
        let root = merkle::climb(statement.leaf(), &self.path);
        Some(Signed {
            key: federation.guardian(self.guardian())?.identity,
            message: self.header.message(federation.statement_domain(), root),
            signature: self.signature,
        })
    }
}

impl Attested {
    /// The guardian that signed this, if one did.
    pub fn signer(&self, federation: &Federation) -> Option<GuardianId> {
        self.attestation.verify(federation, &self.statement).then(|| self.attestation.guardian())
    }
}

impl Header {
    fn message(&self, federation: FederationId, root: Digest) -> [u8; 32] {
        hash("harbormint/1/bulletin", &(federation, self, root)).0
    }
}

fn tree(statements: &[Statement]) -> Option<Tree> {
    let fits = (1..=BULLETIN_STATEMENTS_MAX).contains(&statements.len());
    fits.then(|| Tree::new(Statement::leaves(statements)))
}
