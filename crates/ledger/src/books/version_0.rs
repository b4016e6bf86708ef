//! The books of a data folder of version 0, and their way to today's.
//!
//! That version settled payouts in any order. It kept no list of credits, no chain of settled
//! payouts and no keys for redemptions, so those are made from the records and the reserve's journal.

use std::{collections::BTreeMap, io, mem, sync::Arc};

use borsh::BorshDeserialize;
use bytes::Bytes;
use harbormint_protocol::{
    Acceptance, Amount, Federation, FederationId, GuardianId, KeysetId, LedgerKey, Position,
    RequestId, Verified, VerifiedEntry,
};

use super::{Books, Change, Imbalance};
use crate::{Credit, Credited, ReadSet, Supply, keys, read_set::redemption_value};

/// Version 0 did not note the lane of a payout.
const LANE: GuardianId = GuardianId(0);

/// Books that follow the rules of version 0, and decode from its checkpoints.
pub struct BooksV0 {
    /// Its queue of payouts and its list of credits stay empty.
    books: Books,
    unpaid: BTreeMap<RequestId, Acceptance>,
}

impl BooksV0 {
    /// Those of a new federation.
    pub fn new(federation: FederationId) -> Self {
        Self { books: Books::new(federation), unpaid: BTreeMap::new() }
    }

    /// Applies a request. `store` has what the ledger holds of its [`keys`], and gets what it files.
    pub fn apply(
        &mut self,
        federation: &Federation,
        request: Arc<Verified>,
        store: &mut BTreeMap<LedgerKey, Bytes>,
    ) -> Result<(), Imbalance> {
        let entries = [(LANE, VerifiedEntry::Request(request))];
        let keys = keys(&entries);
        let values = keys.iter().map(|key| store.get(key).cloned()).collect();
        let applied = self.books.apply(federation, 0, ReadSet::new(keys, values), &entries)?;
        store.extend(applied.inserts);
        self.books.credited = Credited::default();
        let unpaid = mem::take(&mut self.books.unpaid);
        self.unpaid.extend(unpaid.after(Position(0)).map(|it| (it.id, *it)));
        Ok(())
    }

    /// Applies the reserve's word that a payout is made.
    pub fn settle(&mut self, id: RequestId) {
        if self.unpaid.remove(&id).is_some() {
            self.books.advance(Change::Paid(id), 0);
        }
    }

    /// Today's books, given every redemption and credit since the founding. `store` gets their keys.
    ///
    /// A payout that was settled before an older one goes back into the queue. The reserve pays none twice.
    pub fn upgrade(
        self,
        mut redemptions: Vec<Acceptance>,
        credits: &[Credit],
        store: &mut BTreeMap<LedgerKey, Bytes>,
    ) -> Result<Books, Imbalance> {
        let Self { mut books, unpaid } = self;
        redemptions.sort_by_key(|it| it.position);
        for redemption in redemptions {
            books.unpaid.push(redemption, LANE);
            store.insert(redemption.id.redemption_key(), redemption_value(redemption));
        }
        store.extend(credits.iter().filter_map(|credit| books.credited.push(*credit)));
        let credited: u128 = credits.iter().map(|(_, amount)| u128::from(amount.0)).sum();
        if (credited, books.unpaid.amount()) != (books.deposited, books.redeemed) {
            return Err(Imbalance(books.mark.position));
        }
        while let Some(&Acceptance { id, .. }) = books.unpaid.oldest()
            && !unpaid.contains_key(&id)
        {
            books.unpaid.pop(id);
        }
        Ok(books)
    }
}

impl BorshDeserialize for BooksV0 {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mark, deposited, redeemed, fees) = BorshDeserialize::deserialize_reader(reader)?;
        let supply = Supply::opening(BTreeMap::<KeysetId, Amount>::deserialize_reader(reader)?);
        let empty = Books::new(FederationId([0; 32]));
        let books = Books { mark, deposited, redeemed, fees, supply, ..empty };
        Ok(Self { books, unpaid: BTreeMap::deserialize_reader(reader)? })
    }
}
