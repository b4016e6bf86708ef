//! A part of the ledger at one position, and what it says about a request.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use bytes::Bytes;
use harbormint_protocol::{
    Acceptance, Conflict, FederationId, LedgerKey, Memo, Position, Record, Refusal, RequestId,
    ShownReceipt, Summary, Tag, decode, encode, limits::OUTPUTS_MAX,
};

use crate::Accepted;

/// Some of the ledger's keys, all looked up at the same position.
///
/// Asking about any other key panics, so "not looked up" can never pass for "not spent".
#[derive(Debug)]
pub struct ReadSet(BTreeMap<LedgerKey, Option<Bytes>>);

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
pub fn receipt_key(ShownReceipt { receipt, summary }: &ShownReceipt) -> Option<LedgerKey> {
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
    record.acceptance.payout.map(|_| record.acceptance)
}

/// No record with its memo is as long. Any other value is longer, or too short to hold a payout.
pub(crate) const FILED_BYTES_MAX: usize = 256 + OUTPUTS_MAX + size_of::<Memo>();

impl ReadSet {
    /// Pairs each key with what the store holds under it.
    pub fn new(keys: Vec<LedgerKey>, values: Vec<Option<Bytes>>) -> Self {
        assert_eq!(keys.len(), values.len(), "each key has an answer");
        Self(keys.into_iter().zip(values).collect())
    }

    /// The double-spend check: where the request with this id, tag and inputs stands.
    ///
    /// Only [`Books::apply`](crate::Books::apply) turns `Open` into accepted, and it marks the
    /// inputs as spent before it judges the next request.
    pub fn judge(&self, id: RequestId, tag: &Tag, inputs: &[LedgerKey]) -> RequestStatus {
        // The record comes first, or a request sent again would lose to itself.
        if let Some(acceptance) = self.acceptance(id, tag) {
            return RequestStatus::Accepted(acceptance);
        }
        // Promise 1: the first spend in the order wins.
        if inputs.iter().any(|key| self.holds(key)) {
            return RequestStatus::Refused(Refusal { id, conflict: Conflict::InputSpent });
        }
        if self.holds(&tag.ledger_key()) {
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
        self.filed(tag).map(|(record, _)| record)
    }

    /// The memo of the request that used `tag`.
    pub fn memo(&self, tag: &Tag) -> Option<Memo> {
        self.filed(tag)?.1
    }

    /// A tag's value is its record, and then its memo or nothing.
    fn filed(&self, tag: &Tag) -> Option<(Record, Option<Memo>)> {
        let mut bytes = &self.get(&tag.ledger_key())?[..];
        // What does not decode is a spent note whose key collides with the tag's.
        let record = Record::deserialize(&mut bytes).ok()?;
        let memo = (!bytes.is_empty()).then(|| decode(bytes)).transpose().ok()?;
        Some((record, memo))
    }

    /// Where the request with this id and tag was accepted, if it was.
    pub fn acceptance(&self, id: RequestId, tag: &Tag) -> Option<Acceptance> {
        self.record(tag).map(|record| record.acceptance).filter(|acceptance| acceptance.id == id)
    }

    /// Permission to sign the outputs in `summary`, if that very request was accepted.
    ///
    /// The ledger keeps no outputs. It keeps the id, which is a hash of them.
    pub fn accepted(&self, federation: FederationId, summary: Summary) -> Option<Accepted> {
        let acceptance = self.acceptance(summary.id(federation), &summary.terms.tag)?;
        Some(Accepted::earlier(acceptance, summary.terms))
    }

    /// Whether the ledger holds the request of a receipt, at the receipt's position. Without its
    /// summary, it can tell only for a redemption.
    ///
    /// A ledger that has lost a request can accept it again, so the id alone would not tell.
    pub fn holds_receipt(&self, shown: &ShownReceipt) -> Option<bool> {
        let fact = shown.receipt.fact;
        Some(match &shown.summary {
            Some(summary) => self.acceptance(fact.id, &summary.terms.tag) == Some(fact),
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
        tag: &Tag,
        record: &Record,
        memo: Option<Memo>,
    ) -> (LedgerKey, Bytes) {
        let value = memo.map_or_else(|| encode(record), |memo| encode(&(record, memo)));
        self.insert(tag.ledger_key(), value.into())
    }

    pub(crate) fn file_redemption(
        &mut self,
        key: LedgerKey,
        Acceptance { id, position, .. }: Acceptance,
    ) -> (LedgerKey, Bytes) {
        self.insert(key, encode(&(id, position)).into())
    }

    fn insert(&mut self, key: LedgerKey, value: Bytes) -> (LedgerKey, Bytes) {
        let before = self.0.insert(key, Some(value.clone()));
        assert_eq!(before, Some(None), "a key is written once");
        (key, value)
    }

    pub(crate) fn get(&self, key: &LedgerKey) -> Option<&Bytes> {
        self.0.get(key).expect("the caller looks up every key that it asks about").as_ref()
    }
}
