//! Hears each guardian on its own. A quorum's answer would hide the one guardian that is wrong.

use std::{collections::BTreeMap, sync::Arc};

use commonware_utils::sync::Mutex;
use harbormint_client::{Direction, Tap};
use harbormint_protocol::{Bulletin, GuardianId, Position, Reply, Serial, Statement, decode};

/// What each guardian has signed, in the order in which it arrived.
#[derive(Default)]
pub struct Witness(Mutex<BTreeMap<GuardianId, Vec<Bulletin>>>);

impl Witness {
    pub fn tap(self: Arc<Self>) -> Tap {
        Arc::new(move |guardian, direction, frame| {
            if direction == Direction::Received
                && let Reply::Bulletin(bulletin) = decode(frame).unwrap()
            {
                self.0.lock().entry(guardian).or_default().push(bulletin);
            }
        })
    }

    pub fn bulletins(&self, guardian: u8) -> usize {
        self.0.lock().get(&GuardianId(guardian)).map_or(0, Vec::len)
    }

    /// No guardian spoke from a ledger older than one it had spoken from before, and none called a
    /// note unspent at a position where it was spent.
    pub fn assert_truthful(&self, spent_at: &BTreeMap<Serial, Position>) {
        for (guardian, bulletins) in self.0.lock().iter() {
            let went_back = !bulletins.is_sorted_by_key(|bulletin| bulletin.header.mark.position);
            assert!(!went_back, "guardian {guardian} answered before it had caught up");
            for statement in bulletins.iter().flat_map(|bulletin| &bulletin.statements) {
                let Statement::Checked(reading) = statement else { continue };
                for (serial, said_spent) in &reading.items {
                    let spent = spent_at.get(serial).is_some_and(|at| *at <= reading.position);
                    assert_eq!(*said_spent, spent, "guardian {guardian} was wrong about {serial}");
                }
            }
        }
    }
}
