//! Recent receipts, against which a read that overlooks one is proved false.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use harbormint_protocol::{Attested, Proof, Receipt, Request, Serial, Statement, Tag};

use crate::limits::RECEIPT_KEYS_MAX;

#[derive(Default)]
pub struct Receipts {
    /// Never iterated, so its order is never seen.
    by_key: HashMap<Key, Arc<(Arc<Request>, Receipt)>>,
    oldest_first: VecDeque<Key>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Key {
    Serial(Serial),
    Tag(Tag),
}

impl Receipts {
    pub fn insert(&mut self, request: &Arc<Request>, receipt: &Receipt) {
        let entry = Arc::new((request.clone(), receipt.clone()));
        let serials = request.inputs.notes().iter().map(|note| Key::Serial(note.serial));
        for key in serials.chain([Key::Tag(request.terms.tag)]) {
            if self.by_key.insert(key, entry.clone()).is_none() {
                self.oldest_first.push_back(key);
            }
        }
        for key in self.oldest_first.drain(..self.by_key.len().saturating_sub(RECEIPT_KEYS_MAX)) {
            self.by_key.remove(&key);
        }
    }

    /// A proof against `read`, if it lacks something that the ledger held by its own position.
    pub fn refute(&self, read: &Attested) -> Option<Proof> {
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
        let mut known = absent.iter().filter_map(|key| self.by_key.get(key)).map(Arc::as_ref);
        let (request, receipt) = known.find(|(_, receipt)| receipt.fact.position <= position)?;
        let (request, receipt) = (request.clone(), receipt.clone());
        Some(Proof::FalseAbsence { lie: read.clone(), request, receipt })
    }
}
