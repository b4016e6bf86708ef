//! The rows: for each guardian, the last final block and vote that it has shown to the reserve.
//!
//! They are kept apart from the guardians' disks, so they outlast any number of restored backups. A
//! guardian that starts compares its ledger with all of them before it signs anything. A row holds a
//! whole certificate, so neither a cheat nor the reserve can make a guardian wait for a block that
//! does not exist. They are no part of the journal, and move no money.

mod client;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::{Signature, SigningKey};
use harbormint_ordering::{FinalBlock, FinalizeVote};
use harbormint_protocol::{Era, Federation, FederationId, GuardianId, Nonce, hash, trailing};
use harbormint_recovery::recording::{ROWS_NAMED_MAX, RecordId, Tip};
use serde::{Deserialize, Serialize};

use crate::{CursorReport, Error, hex_borsh, wire::Statement};

/// Keeps one federation's rows. Every call is safe to repeat or to drop.
pub trait TipKeeper: Clone + Send + Sync + 'static {
    /// Stores a guardian's row durably. If it has another that this one does not name, the answer
    /// is [`Rejection::OtherRow`](crate::Rejection::OtherRow).
    ///
    /// `Ok` is the reserve's own word, but it may go back to a backup. So put it again now and then.
    fn record_tip(&self, row: RecordedTip) -> impl Future<Output = Result<(), Error>> + Send;

    /// The reserve's own word on all the rows, which is no older than this call.
    fn rows(&self) -> impl Future<Output = Result<RecordedTips, Error>> + Send;

    /// Has later calls use new connections, if there are any.
    fn reconnect(&self) {}
}

/// One guardian's row.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordedTip {
    /// Whose it is.
    pub guardian: GuardianId,
    /// A block that this guardian knows to be final.
    pub block: FinalBlock,
    /// By the guardian's identity key, so that nobody else can replace its row.
    pub signature: Signature,
    /// Its vote to finalize a higher block.
    pub vote: Option<FinalizeVote>,
    /// The rows of this guardian that it may replace.
    pub replaces: Vec<RecordId>,
    /// What the guardian's ledger knows of the reserve. It travels beside the row, and is not stored.
    #[borsh(skip)]
    pub cursor: Option<CursorReport>,
}

/// All that the reserve knows of a mint's history.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordedTips {
    /// The mint's era. Rows of any other are void.
    pub era: Era,
    /// Whether that era is sealed. Its rows then stay as they are, and let no guardian open.
    pub is_frozen: bool,
    /// Whether the mint may have a ledger. One that has run only an earlier release has no rows.
    pub has_opened: bool,
    /// At most one for each guardian. They are not verified: only a valid one counts.
    pub rows: Vec<RecordedTip>,
    /// Whether they are from an unconfirmed copy of the reserve's folder, whose original may have
    /// later ones. They then hold guardians back as any do, and open none.
    #[borsh(serialize_with = "trailing::serialize", deserialize_with = "trailing::deserialize")]
    pub is_copy: bool,
}

/// What the reserve signs in answer to a call for the rows.
#[derive(BorshSerialize, Serialize, Deserialize)]
pub struct FreshTips {
    /// Whose they are.
    pub mint: FederationId,
    /// The caller's.
    pub nonce: Nonce,
    /// As they were after the call came.
    #[serde(with = "hex_borsh")]
    pub rows: RecordedTips,
}

impl Statement for FreshTips {
    const DOMAIN: &str = "harbormint/1/reserve/rows";
}

/// What the reserve signs once it has stored a row.
#[derive(PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub struct StoredTip {
    /// Whose guardian it is.
    pub mint: FederationId,
    /// The caller's.
    pub nonce: Nonce,
    /// The row's, which covers all of it.
    pub signature: Signature,
}

impl Statement for StoredTip {
    const DOMAIN: &str = "harbormint/1/reserve/stored-row";
}

impl RecordedTips {
    /// The row of `guardian`.
    pub fn of(&self, guardian: GuardianId) -> Option<&RecordedTip> {
        self.rows.iter().find(|row| row.guardian == guardian)
    }

    /// The height of `guardian`'s row, or 0 if it has none.
    pub fn height_of(&self, guardian: GuardianId) -> u64 {
        self.of(guardian).map_or(0, |row| row.block.height())
    }

    /// What the valid ones say.
    pub fn tips(&self, federation: &Federation) -> Vec<Tip> {
        let valid = self.rows.iter().filter(|row| row.verify(federation));
        valid.map(|row| Tip { certified_height: row.block.height(), vote: row.vote }).collect()
    }
}

impl RecordedTip {
    /// A first row of `guardian`, whose key is `identity`, with no vote.
    pub fn sign(
        identity: &SigningKey,
        mint: FederationId,
        guardian: GuardianId,
        block: FinalBlock,
    ) -> Self {
        Self::sign_successor(identity, mint, guardian, (block, None, Vec::new()))
    }

    /// A row with a block, a vote and the rows that it replaces.
    pub fn sign_successor(
        identity: &SigningKey,
        mint: FederationId,
        guardian: GuardianId,
        (block, vote, replaces): (FinalBlock, Option<FinalizeVote>, Vec<RecordId>),
    ) -> Self {
        let signature = Signature([0; 64]);
        let unsigned = Self { guardian, signature, block, vote, replaces, cursor: None };
        Self { signature: identity.sign(&unsigned.message(mint)), ..unsigned }
    }

    /// What a later row names it by.
    pub fn id(&self) -> RecordId {
        *hash("harbormint/1/row-id", &self.signature).0.first_chunk().expect("a digest is longer")
    }

    /// Whether its guardian has signed it, and its block is final.
    pub fn verify(&self, federation: &Federation) -> bool {
        let (message, guardian) =
            (self.message(federation.id()), federation.guardian(self.guardian));
        self.replaces.len() <= ROWS_NAMED_MAX
            && guardian.is_some_and(|it| it.identity.verify(&message, &self.signature))
            && self.block.verify(federation)
    }

    /// Stored rows of earlier releases have only the block.
    fn message(&self, mint: FederationId) -> [u8; 32] {
        const DOMAIN: &str = "harbormint/1/guardian-row";
        match (self.vote, &self.replaces[..]) {
            (None, []) => hash(DOMAIN, &(mint, &self.block)).0,
            more => hash(DOMAIN, &(mint, &self.block, more)).0,
        }
    }
}
