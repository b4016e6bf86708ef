//! How guardians confirm the reserve's folder, and how its keeper lets it go on without them.
//!
//! The rules are `reserve_cursor` in the crate `recovery`.

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_crypto::ed25519::{Signature, SigningKey};
use harbormint_protocol::{
    Digest, Era, Federation, FederationId, GuardianId, Nonce, ReserveCursor, Unit, hash,
};
use serde::{Deserialize, Serialize};

use crate::wire::Statement;

/// What a guardian's ledger knows of the reserve, read after it had learnt of the reserve's `run`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    /// Drawn at each start of the reserve, so that no earlier report confirms a later start.
    pub run: Nonce,
    /// The last [`Awaited::uptime_ms`] that the guardian had heard. It dates a report that comes late.
    pub uptime_ms: u64,
    /// The era in which the guardian answers.
    pub era: Era,
    /// Its ledger's reserve cursor.
    pub pin: ReserveCursor,
    /// The head of its ledger's amendments.
    pub amendments: Digest,
}

/// A [`Cursor`] that a guardian has signed. It travels with that guardian's row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CursorReport {
    /// Who reports.
    pub guardian: GuardianId,
    /// What it reports.
    pub cursor: Cursor,
    signature: Signature,
}

/// What the reserve needs from a mint's guardians. It is not signed: a false one only costs time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Awaited {
    /// The run that reports must name.
    pub run: Nonce,
    /// How long that run has lasted.
    pub uptime_ms: u64,
    /// The longest pin that a verdict has waited for in this run.
    pub length: u64,
}

/// How the reserve stands at one moment. It never waits to tell this.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub struct Status {
    /// The caller's.
    pub nonce: Nonce,
    /// Drawn at each start.
    pub run: Nonce,
    /// How many movements the journal has.
    pub length: u64,
    /// Whether it answers members.
    pub standing: Standing,
    /// What its amounts are counted in, if all its mints have one unit.
    pub unit: Option<Unit>,
}

/// Why the reserve answers members, or does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// Too few guardians have reported since its start.
    Waiting,
    /// Guardians have shown that its folder is not the newest.
    Outdated,
    /// It answers on its keeper's word, or has no mint yet.
    Alone,
    /// Enough guardians have confirmed its folder.
    Confirmed,
}

/// The keeper's word that the reserve may answer without its guardians.
#[derive(Clone, Copy, BorshSerialize, Serialize, Deserialize)]
pub struct KeepersWord {
    /// The one run that it is for.
    pub run: Nonce,
    /// The journal's length. The word lapses once guardians have pinned more.
    pub length: u64,
}

/// The same word, for a reserve that is to answer even if it cannot copy its entries to a second disk.
#[derive(Clone, Copy, BorshSerialize, Serialize, Deserialize)]
pub struct SingleCopy(pub KeepersWord);

impl From<SingleCopy> for KeepersWord {
    fn from(SingleCopy(word): SingleCopy) -> Self {
        word
    }
}

impl CursorReport {
    /// The report of `guardian`, whose key is `identity`.
    pub fn sign(
        identity: &SigningKey,
        mint: FederationId,
        guardian: GuardianId,
        cursor: Cursor,
    ) -> Self {
        Self { guardian, cursor, signature: identity.sign(&message(mint, &cursor)) }
    }

    /// Whether its guardian has signed it.
    pub fn verify(&self, federation: &Federation) -> bool {
        let message = message(federation.id(), &self.cursor);
        let guardian = federation.guardian(self.guardian);
        guardian.is_some_and(|it| it.identity.verify(&message, &self.signature))
    }
}

fn message(mint: FederationId, cursor: &Cursor) -> [u8; 32] {
    hash("harbormint/1/cursor-report", &(mint, cursor)).0
}

impl Statement for Status {
    const DOMAIN: &str = "harbormint/1/reserve/status";
}

/// The keeper gives it with the reserve's own key.
impl Statement for KeepersWord {
    const DOMAIN: &str = "harbormint/1/reserve/alone";
}

impl Statement for SingleCopy {
    const DOMAIN: &str = "harbormint/1/reserve/single-copy";
}
