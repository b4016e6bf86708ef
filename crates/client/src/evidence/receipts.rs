//! Recent receipts, against which a read that overlooks one is proved false.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use harbormint_protocol::{
    Attested, Federation, Position, Proof, Receipt, Request, Serial, ShownReceipt, Statement, Tag,
    decode, encode,
};

use crate::limits::{RECEIPT_BYTES_MAX, RECEIPT_KEYS_MAX};

#[derive(Default)]
pub struct Receipts {
    oldest_first: VecDeque<Arc<Kept>>,
    keys: usize,
    bytes: usize,
    /// Of the oldest `indexed`. The others wait for a read, since most requests never meet one.
    /// It is never iterated, so its order is never seen.
    by_key: HashMap<Key, Arc<Kept>>,
    indexed: usize,
    /// The one with the highest position. It is never forgotten for want of room.
    furthest: Option<Arc<Kept>>,
    given: Option<ShownReceipt>,
}

struct Kept {
    request: Arc<Request>,
    position: Position,
    /// Encoded, which takes one allocation where a copy takes t+1. Hardly any is needed again.
    receipt: Vec<u8>,
    bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Key {
    Serial(Serial),
    Tag(Tag),
}

impl Receipts {
    pub fn new(given: Option<ShownReceipt>) -> Self {
        Self { given, ..Self::default() }
    }

    pub fn insert(&mut self, request: &Arc<Request>, receipt: &Receipt) {
        let (position, receipt) = (receipt.fact.position, encode(receipt));
        let bytes = borsh::object_length(request).expect("it was decoded") + receipt.len();
        let kept = Arc::new(Kept { request: request.clone(), position, receipt, bytes });
        if self.furthest.as_ref().is_none_or(|it| it.position < position) {
            self.furthest = Some(kept.clone());
        }
        self.keys += kept.keys().count();
        self.bytes += bytes;
        self.oldest_first.push_back(kept);
        while let Some(oldest) = self
            .oldest_first
            .pop_front_if(|_| self.keys > RECEIPT_KEYS_MAX || self.bytes > RECEIPT_BYTES_MAX)
        {
            self.keys -= oldest.keys().count();
            self.bytes -= oldest.bytes;
            if self.indexed > 0 {
                self.indexed -= 1;
                for key in oldest.keys() {
                    // A request that was sent again has a newer entry.
                    if self.by_key.get(&key).is_some_and(|kept| Arc::ptr_eq(kept, &oldest)) {
                        self.by_key.remove(&key);
                    }
                }
            }
        }
    }

    /// The receipt that a ledger which has lost history is likeliest to lack.
    ///
    /// The one that was given may be of a roster that `federation` has yet to learn of. It is shown
    /// unchecked until there is another, which a false one must not hide.
    pub fn furthest(&mut self, federation: &Federation) -> Option<ShownReceipt> {
        if let Some(own) = &self.furthest {
            self.given.take_if(|it| it.position() <= own.position || !it.was_signed(federation));
        }
        let own = self.furthest.as_deref().map(|kept| ShownReceipt {
            receipt: kept.receipt(),
            summary: Some(kept.request.summary()),
            seatings: Vec::new(),
        });
        self.given.clone().into_iter().chain(own).max_by_key(ShownReceipt::position)
    }

    /// A proof against `read`, if it lacks something that the ledger held by its own position.
    pub fn refute(&mut self, read: &Attested) -> Option<Proof> {
        let (position, absent): (_, Vec<_>) = match &read.statement {
            Statement::Checked(reading) => {
                let unspent = reading.items.iter().filter(|(_, spent)| !spent);
                (reading.position, unspent.map(|(serial, _)| Key::Serial(*serial)).collect())
            }
            Statement::Found(reading) => {
                let unused = reading.items.iter().filter(|(_, record)| record.is_none());
                (reading.position, unused.map(|(tag, _)| Key::Tag(*tag)).collect())
            }
            _ => return None,
        };
        for kept in self.oldest_first.range(self.indexed..) {
            self.by_key.extend(kept.keys().map(|key| (key, kept.clone())));
        }
        self.indexed = self.oldest_first.len();
        let mut known = absent.iter().filter_map(|key| self.by_key.get(key));
        let kept = known.find(|kept| kept.position <= position)?;
        let (request, receipt) = (kept.request.clone(), kept.receipt());
        Some(Proof::FalseAbsence { lie: read.clone(), request, receipt })
    }
}

/// `receipt` as a new session is shown it. A guardian judges the first form that it can read.
///
/// One that has lost a seating can check the receipt only with that link, and release 0.5 reads none.
pub fn forms(receipt: ShownReceipt, federation: &Federation) -> impl Iterator<Item = ShownReceipt> {
    let chain = federation.amendments();
    let seatings = Vec::from_iter(chain.0.iter().filter(|it| it.amendment.seating().is_some()));
    let latest = |first| receipt.clone().with_seatings(seatings[first..].iter().copied());
    (0..seatings.len()).find_map(latest).into_iter().chain([receipt])
}

impl Kept {
    fn receipt(&self) -> Receipt {
        decode(&self.receipt).expect("we encoded it")
    }

    fn keys(&self) -> impl Iterator<Item = Key> {
        let serials = self.request.inputs.notes().iter().map(|note| Key::Serial(note.serial));
        serials.chain([Key::Tag(self.request.terms.tag)])
    }
}

#[cfg(test)]
mod tests {
    use harbormint_crypto::ed25519::{PublicKey, Signature};
    use harbormint_protocol::{limits::REQUEST_BYTES_MAX, *};

    use super::*;

    /// A request's id leaves out a deposit's attestations, so any copy of an old one is answered.
    #[test]
    fn padded_copies_of_an_old_request_are_kept_only_up_to_a_size() {
        let (position, signature) = (Position(1), Signature([0; 64]));
        let mark = LedgerHead { position, head: Digest([0; 32]) };
        let header = Header { guardian: GuardianId(0), mark };
        let junk = vec![Attestation { header, path: Vec::new(), signature }; 880];
        let (transfer, claim) = (TransferId([0; 32]), PublicKey([0; 32]));
        let deposit = Certificate::new(Deposit { transfer, amount: Amount(1), claim }, junk);
        let (tag, keyset) = (Tag([0; 32]), KeysetId([0; 8]));
        let terms = Terms { tag, keyset, outputs: Vec::new(), payout: None };
        let padded =
            Arc::new(Request { inputs: Inputs::Deposit(deposit), terms, witnesses: vec![] });
        let fact = Acceptance { id: RequestId([0; 32]), position, payout: None };

        let (mut receipts, receipt) = (Receipts::default(), Receipt::new(fact, Vec::new()));
        (0..5_000).for_each(|_| receipts.insert(&padded, &receipt));
        let kept = Arc::strong_count(&padded) * REQUEST_BYTES_MAX;
        assert!((RECEIPT_BYTES_MAX..2 * RECEIPT_BYTES_MAX).contains(&kept), "{kept}");
    }
}
