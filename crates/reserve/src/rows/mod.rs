//! The rows: for each guardian, the highest final block that it has shown to the reserve.
//!
//! They are kept apart from the guardians' disks, so they outlast any number of restored backups. A
//! guardian that starts compares its ledger with all of them before it signs anything. A row holds a
//! whole certificate, so neither a cheat nor the reserve can make a guardian wait for a block that
//! does not exist. They are no part of the journal, and move no money.

mod client;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::{Signature, SigningKey};
use harbormint_ordering::FinalBlock;
use harbormint_protocol::{Era, Federation, FederationId, GuardianId, Nonce, hash, trailing};
use serde::{Deserialize, Serialize};

use crate::{
    CursorReport, Error,
    wire::{Statement, hex_borsh},
};

/// Keeps one federation's rows. Every call is safe to repeat or to drop.
pub trait RowKeeper: Clone + Send + Sync + 'static {
    /// Stores a guardian's row durably, unless the one that it has is at least as high.
    ///
    /// `Ok` is the reserve's own word, but it may go back to a backup. So put it again now and then.
    fn put_row(&self, row: Row) -> impl Future<Output = Result<(), Error>> + Send;

    /// The reserve's own word on all the rows, which is no older than this call.
    fn rows(&self) -> impl Future<Output = Result<Rows, Error>> + Send;
}

/// One guardian's row.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Row {
    /// Whose it is.
    pub guardian: GuardianId,
    /// A block that this guardian has applied.
    pub block: FinalBlock,
    /// By the guardian's identity key, so that nobody else can replace its row.
    pub signature: Signature,
    /// The guardian's word that its data folder had an anchor. Earlier releases read rows too, so
    /// this travels beside the row.
    #[borsh(skip)]
    pub anchored: Option<Signature>,
    /// What the guardian's ledger knows of the reserve. It too travels beside the row, and is not stored.
    #[borsh(skip)]
    pub cursor: Option<CursorReport>,
}

/// All that the reserve knows of a mint's history.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rows {
    /// The mint's era. Rows of any other are void.
    pub era: Era,
    /// Whether that era is sealed. Its rows then stay as they are, and let no guardian open.
    pub is_frozen: bool,
    /// Whether the mint may have a ledger. One that has run only an earlier release has no rows.
    pub has_opened: bool,
    /// At most one for each guardian. They are not verified: only a valid one counts.
    pub rows: Vec<Row>,
    /// Whether they are from an unconfirmed copy of the reserve's folder, whose original may have
    /// later ones. They then hold guardians back as any do, and open none.
    #[borsh(serialize_with = "trailing::serialize", deserialize_with = "trailing::deserialize")]
    pub is_copy: bool,
}

/// What the reserve signs in answer to a call for the rows.
#[derive(BorshSerialize, Serialize, Deserialize)]
pub struct FreshRows {
    /// Whose they are.
    pub mint: FederationId,
    /// The caller's.
    pub nonce: Nonce,
    /// As they were after the call came.
    #[serde(with = "hex_borsh")]
    pub rows: Rows,
    /// Each row's [`Row::anchored`], if the nonce asks for them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[borsh(serialize_with = "trailing::serialize")]
    anchored: Vec<Option<Signature>>,
}

/// How such a nonce begins. The reserve signs it, so nobody on the way can drop the question.
const ASKS_FOR_ANCHORS: &[u8] = b"anchors?";

impl FreshRows {
    /// The answer to a call with `nonce`.
    pub fn new(mint: FederationId, nonce: Nonce, rows: Rows) -> Self {
        let asked_for = rows.rows.iter().filter(|_| nonce.0.starts_with(ASKS_FOR_ANCHORS));
        Self { mint, nonce, anchored: asked_for.map(|row| row.anchored).collect(), rows }
    }

    fn into_rows(self) -> Rows {
        let Self { mut rows, anchored, .. } = self;
        rows.rows.iter_mut().zip(anchored).for_each(|(row, it)| row.anchored = it);
        rows
    }
}

impl Statement for FreshRows {
    const DOMAIN: &str = "harbormint/1/reserve/rows";
}

/// What the reserve signs once it has stored a row, or has a higher one of that guardian.
#[derive(PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub struct StoredRow {
    /// Whose guardian it is.
    pub mint: FederationId,
    /// The caller's.
    pub nonce: Nonce,
    /// The row's, which covers all of it.
    pub signature: Signature,
}

impl Statement for StoredRow {
    const DOMAIN: &str = "harbormint/1/reserve/stored-row";
}

impl Rows {
    /// The row of `guardian`.
    pub fn of(&self, guardian: GuardianId) -> Option<&Row> {
        self.rows.iter().find(|row| row.guardian == guardian)
    }

    /// The height of `guardian`'s row, or 0 if it has none.
    pub fn height_of(&self, guardian: GuardianId) -> u64 {
        self.of(guardian).map_or(0, |row| row.block.height())
    }
}

impl Row {
    /// The row of `guardian`, whose key is `identity`.
    pub fn sign(
        identity: &SigningKey,
        mint: FederationId,
        guardian: GuardianId,
        block: FinalBlock,
    ) -> Self {
        let signature = identity.sign(&message(mint, &block));
        Self { guardian, signature, block, anchored: None, cursor: None }
    }

    /// Adds its guardian's word that it comes from a data folder with an anchor.
    pub fn with_anchor(self, identity: &SigningKey) -> Self {
        Self { anchored: Some(identity.sign(&self.anchored_message())), ..self }
    }

    fn anchored_message(&self) -> [u8; 32] {
        hash("harbormint/1/anchored-row", &self.signature).0
    }

    /// Whether its guardian has signed it, and its block is final.
    pub fn verify(&self, federation: &Federation) -> bool {
        let message = message(federation.id(), &self.block);
        let guardian = federation.guardian(self.guardian);
        let has_signed =
            |said, signature| guardian.is_some_and(|it| it.identity.verify(&said, &signature));
        has_signed(message, self.signature)
            && self.anchored.is_none_or(|it| has_signed(self.anchored_message(), it))
            && self.block.verify(federation)
    }
}

fn message(mint: FederationId, block: &FinalBlock) -> [u8; 32] {
    hash("harbormint/1/guardian-row", &(mint, block)).0
}
