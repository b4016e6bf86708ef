//! A part of the ledger at one position, and what it says about a request.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{BufMut, Bytes, BytesMut};
use harbormint_protocol::{
    Acceptance, Conflict, Digest, FederationId, LedgerKey, Memo, Position, Record, Refusal,
    RequestId, ShownReceipt, Summary, Tag, decode, encode, limits::OUTPUTS_MAX,
};

use crate::Accepted;

/// Some of the ledger's keys, all looked up at the same position.
///
/// Asking about any other key panics, so "not looked up" can never pass for "not spent".
#[derive(Debug)]
pub struct ReadSet {
    /// Sorted, each once.
    keys: Vec<u128>,
    values: Vec<Option<Bytes>>,
    /// Room for new records, so that each needs no allocation of its own.
    records: BytesMut,
}

/// Where a request stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestStatus {
    /// Nothing is in its way yet.
    Open,
    /// It is in the ledger.
    Accepted(Acceptance),
    /// It never can be.
    Refused(Refusal),
}

/// The key that [`ReadSet::holds_receipt`] needs, if the ledger can tell at all.
pub fn receipt_key(ShownReceipt { receipt, summary, .. }: &ShownReceipt) -> Option<LedgerKey> {
    match summary {
        Some(summary) => Some(summary.terms.tag.ledger_key()),
        None => receipt.fact.payout.map(|_| receipt.fact.id.redemption_key()),
    }
}

/// The redemption of which `value`, under any key of the store, is the record.
///
/// Members choose most bytes of the other values, so only their length rules those out.
pub fn redemption_in(mut value: &[u8]) -> Option<Acceptance> {
    let record =
        (value.len() <= FILED_BYTES_MAX).then(|| Record::deserialize(&mut value).ok())??;
    record
        .acceptance
        .payout
        .filter(|_| record.inputs_digest != NO_INPUTS)
        .map(|_| record.acceptance)
}

/// What is filed under a request's second tag. It lists no inputs or outputs, so that nobody counts those twice.
/// Its acceptance is whole, since a guardian states that to whoever watches the request by this tag.
pub(crate) fn stub_of(record: &Record) -> Record {
    Record { inputs_digest: NO_INPUTS, denominations: Vec::new(), ..*record }
}

const NO_INPUTS: Digest = Digest([0; 32]);

/// What is filed under a redemption's id.
pub(crate) fn redemption_value(Acceptance { id, position, .. }: Acceptance) -> Bytes {
    encode(&(id, position)).into()
}

/// No record with its memo is as long. Any other value is longer, or too short to hold a payout.
pub(crate) const FILED_BYTES_MAX: usize = 256 + OUTPUTS_MAX + size_of::<Memo>();

const RECORDS_BYTES: usize = 16 << 10;

impl ReadSet {
    /// Pairs each key with what the store holds under it.
    pub fn new(keys: Vec<LedgerKey>, values: Vec<Option<Bytes>>) -> Self {
        assert_eq!(keys.len(), values.len(), "each key has an answer");
        let mut sorted = Vec::from_iter(keys.iter().copied().map(u128::from_le_bytes));
        sorted.sort_unstable();
        sorted.dedup();
        let mut read_set =
            Self { values: vec![None; sorted.len()], keys: sorted, records: BytesMut::new() };
        for (key, value) in keys.iter().zip(values).filter(|(_, value)| value.is_some()) {
            let place = read_set.place(key);
            read_set.values[place] = value;
        }
        read_set
    }

    /// The keys that have no value, for a caller that has yet to look them up in the newest entries.
    pub fn absent(&mut self) -> impl Iterator<Item = (LedgerKey, &mut Option<Bytes>)> {
        let keys = self.keys.iter().map(|key| key.to_le_bytes());
        keys.zip(&mut self.values).filter(|(_, value)| value.is_none())
    }

    /// The double-spend check: where a request stands, given the keys of its tags and its inputs.
    ///
    /// Only [`Books::apply`](crate::Books::apply) turns `Open` into accepted, and it marks the
    /// inputs as spent before it judges the next request.
    pub fn judge(
        &self,
        id: RequestId,
        (tag, second_tag): (&LedgerKey, Option<LedgerKey>),
        inputs: &[LedgerKey],
    ) -> RequestStatus {
        // The record comes first, or a request sent again would lose to itself.
        if let Some(acceptance) = self.acceptance(id, tag) {
            return RequestStatus::Accepted(acceptance);
        }
        // Promise 1: the first spend in the order wins.
        if inputs.iter().any(|key| self.holds(key)) {
            return RequestStatus::Refused(Refusal { id, conflict: Conflict::InputSpent });
        }
        if self.holds(tag) || second_tag.is_some_and(|key| self.holds(&key)) {
            return RequestStatus::Refused(Refusal { id, conflict: Conflict::TagUsed });
        }
        RequestStatus::Open
    }

    /// Whether the ledger holds `key`. For a note's key, that is whether it is spent.
    pub fn holds(&self, key: &LedgerKey) -> bool {
        self.get(key).is_some()
    }

    /// The record of the request that used `tag`.
    pub fn record(&self, tag: &Tag) -> Option<Record> {
        self.filed(&tag.ledger_key()).map(|(record, _)| record)
    }

    /// The memo of the request that used `tag`.
    pub fn memo(&self, tag: &Tag) -> Option<Memo> {
        self.filed(&tag.ledger_key())?.1
    }

    /// A tag's value is its record, and then its memo or nothing.
    fn filed(&self, tag: &LedgerKey) -> Option<(Record, Option<Memo>)> {
        let mut bytes = &self.get(tag)?[..];
        // What does not decode is a spent note whose key collides with the tag's.
        let record = Record::deserialize(&mut bytes).ok()?;
        let memo = (!bytes.is_empty()).then(|| decode(bytes)).transpose().ok()?;
        Some((record, memo))
    }

    /// Where the request with this id and this tag's key was accepted, if it was.
    pub fn acceptance(&self, id: RequestId, tag: &LedgerKey) -> Option<Acceptance> {
        self.filed(tag)
            .map(|(record, _)| record.acceptance)
            .filter(|acceptance| acceptance.id == id)
    }

    /// Permission to sign the outputs in `summary`, if that very request was accepted.
    ///
    /// The ledger keeps no outputs. It keeps the id, which is a hash of them.
    pub fn accepted(&self, federation: FederationId, summary: Summary) -> Option<Accepted> {
        let acceptance =
            self.acceptance(summary.id(federation), &summary.terms.tag.ledger_key())?;
        Some(Accepted::earlier(acceptance, summary.terms))
    }

    /// Whether the ledger holds the request of a receipt, at the receipt's position. Without its
    /// summary, it can tell only for a redemption.
    ///
    /// A ledger that has lost a request can accept it again, so the id alone would not tell.
    pub fn holds_receipt(&self, shown: &ShownReceipt) -> Option<bool> {
        let fact = shown.receipt.fact;
        Some(match &shown.summary {
            Some(summary) => {
                self.acceptance(fact.id, &summary.terms.tag.ledger_key()) == Some(fact)
            }
            // Anything else under the key only collides with it, and is no proof of a loss.
            None => self.get(&receipt_key(shown)?).is_some_and(|filed| {
                !decode::<(RequestId, Position)>(filed)
                    .is_ok_and(|(id, position)| id == fact.id && position != fact.position)
            }),
        })
    }

    /// Where the redemption `id` was accepted, if it was. It needs that id's `redemption_key`.
    pub fn redemption(&self, id: RequestId) -> Option<Position> {
        let (filed, position) = decode::<(RequestId, _)>(self.get(&id.redemption_key())?).ok()?;
        (filed == id).then_some(position)
    }

    pub(crate) fn spend(&mut self, key: LedgerKey) -> (LedgerKey, Bytes) {
        self.insert(key, Bytes::new())
    }

    pub(crate) fn file(
        &mut self,
        tag: LedgerKey,
        record: &Record,
        memo: Option<Memo>,
    ) -> (LedgerKey, Bytes) {
        if self.records.capacity() < FILED_BYTES_MAX {
            self.records = BytesMut::with_capacity(RECORDS_BYTES);
        }
        record.serialize(&mut (&mut self.records).writer()).expect("writing to memory cannot fail");
        memo.inspect(|memo| self.records.put_slice(&memo.0));
        let value = self.records.split().freeze();
        self.insert(tag, value)
    }

    pub(crate) fn file_redemption(
        &mut self,
        key: LedgerKey,
        acceptance: Acceptance,
    ) -> (LedgerKey, Bytes) {
        self.insert(key, redemption_value(acceptance))
    }

    fn insert(&mut self, key: LedgerKey, value: Bytes) -> (LedgerKey, Bytes) {
        let place = self.place(&key);
        assert_eq!(self.values[place].replace(value.clone()), None, "a key is written once");
        (key, value)
    }

    pub(crate) fn get(&self, key: &LedgerKey) -> Option<&Bytes> {
        self.values[self.place(key)].as_ref()
    }

    fn place(&self, key: &LedgerKey) -> usize {
        // Only the high half is searched for, which takes no branch that could be mispredicted.
        let key = u128::from_le_bytes(*key);
        let first = self.keys.partition_point(|it| ((it >> 64) as u64) < (key >> 64) as u64);
        let place = (first..self.keys.len()).find(|at| self.keys[*at] == key);
        place.expect("the caller looks up every key that it asks about")
    }
}
