//! A request that is ready to send, with what is needed to judge its answer.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_protocol::{GuardianId, Request, Serial, Terms};

use super::OutputsName;
use crate::bench::workload::Kind;

/// One arrival.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Job {
    pub number: u64,
    /// When it is due, from the start of the first phase.
    pub at_s: f64,
    pub kind: Kind,
    pub member: u64,
    /// The guardian that is handed it first.
    pub entry: GuardianId,
    pub action: Action,
}

/// What a member does.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Action {
    /// Has a sound request accepted: a reissue, a retry or a redemption.
    Spend(Prepared),
    /// The same, and later asks for the signatures again.
    SpendAndCollect(Prepared),
    /// Pays into the reserve and claims notes. The request is signed once the deposit is attested.
    Deposit { terms: Terms, outputs: OutputsName },
    /// Reads the state of a long-spent note, of notes just spent, and of one that never was.
    Check { hot: Serial, never_spent: Serial },
    /// Spends a note again, once the request with this number has its receipt.
    Replay { request: Prepared, after: Option<u64> },
    /// Sends all of these within moments, each to a guardian of its own.
    Race(Vec<Prepared>),
    /// Sends bytes that the mint must turn away.
    Invalid(Vec<u8>),
}

/// A signed request.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Prepared {
    pub request: Arc<Request>,
    pub outputs: OutputsName,
}
