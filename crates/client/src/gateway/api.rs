//! What the server and its client agree on.

use std::time::{Duration, SystemTime};

use harbormint_protocol::{GuardianId, Proof, Rejection, decode, encode};
use serde::{Deserialize, Serialize};

use super::limits::{MESSAGE_CHARS_MAX, RETRY_AFTER, RETRY_AFTER_MAX};
use crate::{Attempt, Conviction, Error};

/// On [`Endpoint::Submit`], the number of the guardian to try first. It is only a hint.
pub const GUARDIAN_HEADER: &str = "harbormint-guardian";

/// Present on an [`Attempt::Later`], with any value.
pub const RETRY_HEADER: &str = "harbormint-retry";

/// The version of the protocol that the caller speaks. Without it, that is version 1.
pub const VERSION_HEADER: &str = "harbormint-version";

/// What a call says in its headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Hints {
    /// See [`GUARDIAN_HEADER`].
    pub first: Option<GuardianId>,
    /// See [`RETRY_HEADER`].
    pub attempt: Attempt,
}

/// The calls that take and return Borsh. Each is a `POST`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Endpoint {
    /// From a `Request` to an `Answer`.
    Submit,
    /// From a `Summary` to an `Issued`.
    Collect,
    /// From `(Nonce, Vec<Serial>)` to `Readings`.
    Check,
    /// From `(Nonce, Vec<Tag>)` to `Readings`.
    Find,
    /// From `(Nonce, NoticePage)` to `Readings`.
    List,
    /// From `(Nonce, Vec<Tag>)` to `Readings`.
    Recall,
    /// From a `TransferId` to a `Certificate<Deposit>`.
    AttestDeposit,
    /// From a `Proof` to nothing.
    Accuse,
}

/// The JSON body of an error.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    /// See [`Error::code`].
    pub code: u16,
    /// For people.
    pub message: String,
    /// With a "try later": like the `Retry-After` header, but finer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
}

/// One item of the JSON list at `/proofs`. Only the proof itself can be checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishedProof {
    /// Who lied.
    pub guardian: GuardianId,
    /// See [`Proof::offence`].
    pub offence: String,
    /// When the false statement arrived, in Unix time.
    pub lied_at_ms: u64,
    /// When the proof was complete, in Unix time.
    pub proved_at_ms: u64,
    /// An encoded [`Proof`].
    #[serde(with = "hex")]
    pub proof: Vec<u8>,
}

impl Endpoint {
    /// Where it is served.
    pub fn path(self) -> &'static str {
        match self {
            Self::Submit => "/submit",
            Self::Collect => "/collect",
            Self::Check => "/check",
            Self::Find => "/find",
            Self::List => "/notices",
            Self::Recall => "/recall",
            Self::AttestDeposit => "/attest-deposit",
            Self::Accuse => "/accuse",
        }
    }
}

impl PublishedProof {
    /// The proof, which is yet to be checked.
    pub fn decode(&self) -> Result<Proof, Rejection> {
        decode(&self.proof)
    }
}

impl From<&Error> for Problem {
    fn from(error: &Error) -> Self {
        let message = if let Error::Unknown(why) = error { why.clone() } else { error.to_string() };
        Self { code: error.code(), message, retry_after_ms: error.retry_after().map(milliseconds) }
    }
}

impl From<Problem> for Error {
    fn from(problem: Problem) -> Self {
        if problem.code == Self::BUSY {
            let hint = problem.retry_after_ms.map_or(RETRY_AFTER, Duration::from_millis);
            return Self::Busy { retry_after: hint.min(RETRY_AFTER_MAX) };
        }
        if problem.code == Self::PAYOUTS_BACKLOGGED {
            return Self::PayoutsBacklogged;
        }
        if problem.code == Self::PAUSED {
            return Self::Paused;
        }
        // A rejection's encoding is its number.
        if let Ok(Ok(rejection)) = u8::try_from(problem.code).map(|code| decode(&[code])) {
            return Self::Rejected(rejection);
        }
        // These words may end up on a member's terminal.
        let words = problem.message.escape_debug().take(MESSAGE_CHARS_MAX).collect::<String>();
        Self::Unknown(format!("the gateway says \"{words}\""))
    }
}

impl From<&Conviction> for PublishedProof {
    fn from(conviction: &Conviction) -> Self {
        let unix_ms = |time: SystemTime| {
            milliseconds(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default())
        };
        Self {
            guardian: conviction.guardian,
            offence: conviction.proof.offence().into(),
            lied_at_ms: unix_ms(conviction.lied_at),
            proved_at_ms: unix_ms(conviction.proved_at),
            proof: encode(&conviction.proof),
        }
    }
}

fn milliseconds(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}
