//! What is kept of a request, and the rules that its bytes alone must meet.
//!
//! The rules are written out again on purpose: a mistake in the guardians' own must show here.

use std::sync::Arc;

use harbormint_protocol::{
    Denomination, Deposit, Digest, Federation, Inputs, KeysetId, Payout, Request, RequestId,
    encode,
    limits::{INPUTS_MAX, OUTPUTS_MAX},
};

use super::{Effort, Key, Moment, key};

/// One sending of one copy of a request. Copies share an id, and differ in their signatures.
pub struct Sent {
    pub id: RequestId,
    /// Stands for the copy's bytes.
    pub copy: Key,
    pub at: Moment,
    pub suspect: bool,
    pub tag: Key,
    pub notes: Box<[Spend]>,
    pub deposit: Option<Box<Deposit>>,
    pub payout: Option<Box<Payout>>,
    pub keyset: KeysetId,
    pub outputs: usize,
    /// What the outputs are worth.
    pub issued: u128,
    /// Stands for what the ledger's record of it should hold.
    pub record: Key,
    /// A reason to reject it that takes no curve arithmetic.
    pub flaw: Option<&'static str>,
    /// All of it, if it is in the sample.
    pub whole: Option<Arc<Request>>,
}

/// A note that is handed in.
#[derive(Clone, Copy)]
pub struct Spend {
    pub serial: Key,
    pub signature: Key,
    pub denomination: Denomination,
}

/// Picks requests by their ids, so that a request and its answers are picked together.
#[derive(Clone, Copy)]
pub struct Sample {
    one_in: u64,
}

/// About what a request and its answer add to a record.
const REQUEST_BYTES: u64 = 4096;

impl Sample {
    pub fn new(effort: Effort, record_bytes: u64) -> Self {
        let one_in = match effort {
            Effort::Full => 1,
            Effort::Sample(0) => u64::MAX,
            Effort::Sample(requests) => (record_bytes / REQUEST_BYTES).div_ceil(requests).max(1),
        };
        Self { one_in }
    }

    pub fn has(self, id: RequestId) -> bool {
        u64::from_le_bytes(std::array::from_fn(|i| id.0[i])).is_multiple_of(self.one_in)
    }
}

impl Sent {
    pub fn new(
        federation: &Federation,
        request: Arc<Request>,
        at: Moment,
        suspect: bool,
        sample: Sample,
    ) -> Self {
        let (terms, inputs_digest) = (&request.terms, request.inputs.digest());
        let id = terms.id(federation.id(), inputs_digest);
        let denominations: Vec<_> = terms.outputs.iter().map(|o| o.denomination).collect();
        let notes = request.inputs.notes().iter().map(|note| Spend {
            serial: key(&note.serial.0),
            signature: key(&note.signature.0),
            denomination: note.denomination,
        });
        let mut sent = Self {
            id,
            copy: key(&encode(&request)),
            at,
            suspect,
            tag: key(&terms.tag.0),
            notes: notes.collect(),
            deposit: match &request.inputs {
                Inputs::Deposit(deposit) => Some(Box::new(deposit.fact)),
                Inputs::Notes(_)
                | Inputs::Salted(..)
                | Inputs::Restoring(..)
                | Inputs::WithMemo(..)
                | Inputs::WithSecondTag(..) => None,
            },
            payout: terms.payout.map(Box::new),
            keyset: terms.keyset,
            outputs: denominations.len(),
            issued: denominations.iter().map(|&d| value(d)).sum(),
            record: record_key(inputs_digest, terms.keyset, &denominations),
            flaw: None,
            whole: None,
        };
        sent.flaw = sent.find_flaw(federation, &request);
        sent.whole = (suspect || sample.has(id)).then_some(request);
        sent
    }

    /// What its notes are worth.
    pub fn spent(&self) -> u128 {
        self.notes.iter().map(|note| value(note.denomination)).sum()
    }

    /// What it takes out of the mint.
    pub fn redeemed(&self) -> u128 {
        self.payout.as_ref().map_or(0, |payout| payout.amount.0.into())
    }

    /// What it brings into the mint.
    pub fn deposited(&self) -> u128 {
        self.deposit.as_ref().map_or(0, |deposit| deposit.amount.0.into())
    }

    fn find_flaw(&self, federation: &Federation, request: &Request) -> Option<&'static str> {
        let mut serials: Vec<_> = self.notes.iter().map(|note| note.serial).collect();
        serials.sort_unstable();
        let mut keysets =
            request.inputs.notes().iter().map(|note| note.keyset).chain([request.terms.keyset]);
        let handed_in = self.spent() + self.deposited();
        let note_fee = federation.keyset(self.keyset).map_or(0, |it| u128::from(it.note_fee().0.0));
        let fee = note_fee * (self.outputs + usize::from(self.deposit.is_some())) as u128;
        let needed = self.issued + self.redeemed() + fee;
        let signers = 1 + self.notes.len() + usize::from(self.deposit.is_some());
        let is_idle =
            |payout: &Payout| payout.amount.0 == 0 || payout.account == federation.account();
        let flaws = [
            (serials.len() > INPUTS_MAX || self.outputs > OUTPUTS_MAX, "is too large"),
            (keysets.any(|id| federation.keyset(id).is_none()), "names an unknown keyset"),
            (!serials.is_sorted_by(|a, b| a < b), "hands in one note twice"),
            (handed_in == 0, "hands in nothing"),
            (!(needed..=needed + note_fee).contains(&handed_in), "is unbalanced"),
            (self.payout.as_deref().is_some_and(is_idle), "has a payout that moves nothing"),
            (request.witnesses.len() != signers, "lacks a witness for each input"),
        ];
        flaws.into_iter().find_map(|(has, flaw)| has.then_some(flaw))
    }
}

pub fn record_key(inputs_digest: Digest, keyset: KeysetId, denominations: &[Denomination]) -> Key {
    key(&encode(&(inputs_digest, keyset, denominations)))
}

pub fn value(denomination: Denomination) -> u128 {
    1 << denomination.exponent()
}
