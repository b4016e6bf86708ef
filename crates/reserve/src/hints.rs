//! Hints, by which a member's words find her payout accounts once the mint is off.
//!
//! Such an account's key derives from the inputs digest of its request, which only the mint's ledger has.

use borsh::BorshSerialize;
use harbormint_crypto::ed25519::PublicKey;
use harbormint_protocol::{Account, Digest};
use serde::{Deserialize, Serialize};

use crate::wire::{Signed, Statement};

/// What gives an account's key, together with its owner's words. It needs no proof, since they can try it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hint {
    /// The payout account, which signs it.
    pub account: Account,
    /// That of the request which has paid it.
    pub inputs_digest: Digest,
}

/// Some hints of accounts that hold money.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hints {
    /// There may be none before the end too.
    pub hints: Vec<Hint>,
    /// What to ask for the next page after, if there is one.
    pub next: Option<u64>,
}

impl Hint {
    /// The hint, if its account has signed it.
    pub fn open(signed: Signed<Self>) -> Option<Self> {
        let account = PublicKey(signed.unverified().account.0);
        signed.open(&account)
    }
}

impl Statement for Hint {
    const DOMAIN: &str = "harbormint/1/reserve/hint";
}
