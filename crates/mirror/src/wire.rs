//! The calls. Their bodies are Borsh, since hex would double them.
//!
//! | call | of | at | body | answer |
//! |---|---|---|---|---|
//! | `POST /mints/{mint}/mirror` | a guardian | the reserve | a guardian's key, and its signed [`Poll`] | a signed [`Offer`] |
//! | `POST /mirror/last` | a guardian | the reserve | its newest [`Record`] | nothing |
//! | `POST /mirror` | `reserve restore` | a guardian | a signed [`Fetch`] | a list of records |
//! | the same | a guardian | a peer | its key, and its signed [`Fetch`] | the same |

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_protocol::{FederationId, Nonce};
use harbormint_reserve::wire::Statement;

use crate::{Head, Record};

/// A guardian's word that its disk has the records up to `held`, and its question for the next.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Poll {
    /// Whose guardian it is.
    pub mint: FederationId,
    /// Drawn for each call.
    pub nonce: Nonce,
    /// A record that it has stored, and as a rule the newest.
    pub held: Head,
}

/// The answer to a [`Poll`]. It may replace what the guardian has, so no recording must pass for it.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Offer {
    /// The poll's.
    pub nonce: Nonce,
    /// The guardian may drop the records before this number.
    pub first: u64,
    /// The next records. `None` if `held` is not in the reserve's log, so that the guardian must name an earlier one.
    pub records: Option<Vec<Record>>,
}

/// The keeper's question, signed with the reserve's key, or a guardian's, signed with its own.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Fetch {
    /// Only the newest record.
    Last,
    /// A page of the records after this number.
    After(u64),
}

impl Statement for Poll {
    const DOMAIN: &str = "harbormint/1/mirror/poll";
}

impl Statement for Offer {
    const DOMAIN: &str = "harbormint/1/mirror/offer";
}

impl Statement for Fetch {
    const DOMAIN: &str = "harbormint/1/mirror/fetch";
}
