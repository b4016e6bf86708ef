//! The part of the preloaded past that strangers know, and so can ask about.
//!
//! It is spread evenly over the segments. The guardians' machines put it there and the strangers'
//! work it out again, both from the seed.

use harbormint_protocol::{
    Acceptance, Denomination, Digest, Federation, FederationId, KeysetId, LedgerKey, Position,
    Record, RequestId, Serial, Summary, Tag, Terms, limits::OUTPUTS_MAX,
};

use super::{Outputs, OutputsName, preload};
use crate::bench::{
    Seed, Setup,
    limits::{KNOWN_RECORDS_MAX, KNOWN_RECORDS_PER_LARGE, KNOWN_SERIALS_MAX, OUTPUTS_PER_RECORD},
};

/// Spent serials and accepted requests, each numbered from 0. Without strangers there are none.
pub struct Known {
    seed: Seed,
    federation: FederationId,
    keyset: KeysetId,
    outputs: Outputs,
    serials: Spread,
    records: Spread,
}

/// `count` places, `stride` apart.
struct Spread {
    count: u64,
    stride: u64,
}

impl Known {
    pub fn new(Setup { workload, seed, .. }: &Setup, federation: &Federation) -> Self {
        let notes = if workload.has_strangers() { workload.preloaded_spent } else { 0 };
        Self {
            seed: *seed,
            federation: federation.id(),
            keyset: federation.active_keyset().id(),
            outputs: Outputs::new(*seed),
            serials: Spread::over(notes, KNOWN_SERIALS_MAX),
            records: Spread::over(preload::position(notes).0, KNOWN_RECORDS_MAX),
        }
    }

    /// The spent serials. In the few places that a real note has taken, it is not spent.
    pub fn serials(&self) -> impl Iterator<Item = Serial> {
        (0..self.serials.count).map(|number| self.serial(number))
    }

    /// The id and tag of each accepted request, but for the large ones.
    pub fn requests(&self) -> impl Iterator<Item = (RequestId, Tag)> {
        let small = (0..self.records.count).filter(|number| !is_large(*number));
        small.map(|number| (self.small_id(number), self.tag(number)))
    }

    /// The numbers of the accepted requests that have the most outputs.
    pub fn large(&self) -> Vec<u64> {
        (0..self.records.count).filter(|number| is_large(*number)).collect()
    }

    /// What it takes to collect the shares of one of the [`Self::large`] requests.
    pub fn summary(&self, number: u64) -> Summary {
        // No run has a generator with this number.
        let name = OutputsName { generator: u8::MAX, number, contender: 0, is_real: false };
        let denominations: Vec<_> = Denomination::all().collect();
        let denominations: Vec<_> = denominations.into_iter().cycle().take(OUTPUTS_MAX).collect();
        let outputs = self.outputs.make(name, &denominations);
        let terms = Terms { tag: self.tag(number), keyset: self.keyset, outputs, payout: None };
        Summary { inputs_digest: self.inputs_digest(number), terms }
    }

    /// The serial of this preloaded note, if strangers know it.
    pub(super) fn serial_at(&self, note: u64) -> Option<Serial> {
        Some(self.serial(self.serials.number_at(note)?))
    }

    /// What the ledger filed when it accepted the request at `position`, if strangers know that.
    pub(super) fn record_at(&self, position: Position) -> Option<(LedgerKey, Record)> {
        let number = self.records.number_at(position.0 - 1)?;
        let (id, denominations) = if is_large(number) {
            let summary = self.summary(number);
            let denominations = summary.terms.outputs.iter().map(|output| output.denomination);
            (summary.id(self.federation), denominations.collect())
        } else {
            (self.small_id(number), Denomination::all().take(OUTPUTS_PER_RECORD).collect())
        };
        let record = Record {
            acceptance: Acceptance { id, position, payout: None },
            inputs_digest: self.inputs_digest(number),
            keyset: self.keyset,
            denominations,
        };
        Some((self.tag(number).ledger_key(), record))
    }

    fn serial(&self, number: u64) -> Serial {
        Serial(self.seed.bytes("known serial", number))
    }

    fn tag(&self, number: u64) -> Tag {
        Tag(self.seed.bytes("known tag", number))
    }

    fn small_id(&self, number: u64) -> RequestId {
        RequestId(self.seed.bytes("known id", number))
    }

    fn inputs_digest(&self, number: u64) -> Digest {
        Digest(self.seed.bytes("known inputs", number))
    }
}

impl Spread {
    fn over(places: u64, count_max: u64) -> Self {
        let count = (places / 2).min(count_max);
        Self { count, stride: places.checked_div(count).unwrap_or(2) }
    }

    /// It starts at place 1, because the real notes start at 0.
    fn number_at(&self, place: u64) -> Option<u64> {
        Some(place / self.stride).filter(|number| place % self.stride == 1 && *number < self.count)
    }
}

fn is_large(number: u64) -> bool {
    number.is_multiple_of(KNOWN_RECORDS_PER_LARGE)
}
