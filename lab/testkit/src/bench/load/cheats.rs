//! Puts into the record the redemptions that cheats wrote straight into their own lanes.
//!
//! No client sent them, and their receipts show only in the reserve's journal. Those that were
//! paid are recorded from there. One that was accepted and not paid leaves a change in the ledger
//! that nothing accounts for, and the checker finds that.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use harbormint_protocol::{GuardianId, Outcome, RequestId, encode};
use harbormint_reserve::Movement;

use super::{Surroundings, diary::Diary};
use crate::{
    bench::prepare::redemptions::{self, RECORDER},
    history::Event,
};

/// Each prepared redemption, encoded, with the cheat that was given it.
pub struct FloodRedemptions(BTreeMap<RequestId, (GuardianId, Vec<u8>)>);

impl FloodRedemptions {
    /// Those that `generator` is to record: all, or none.
    pub fn read(around: &Surroundings, generator: u8) -> Result<Self> {
        let Surroundings { setup, folder, federation, .. } = around;
        let mut all = BTreeMap::new();
        for (cheat, count) in redemptions::cheats(&setup.workload).filter(|_| generator == RECORDER)
        {
            for request in redemptions::read(folder, cheat, count)? {
                all.insert(request.id(federation.id()), (cheat, encode(&request)));
            }
        }
        Ok(Self(all))
    }

    /// If this line of the journal pays one of them, records it and names the cheat.
    pub fn record(&self, movement: &Movement, diary: &Diary) -> Option<GuardianId> {
        let Movement::Payout { receipt, .. } = movement else { return None };
        let (cheat, bytes) = self.0.get(&receipt.fact.id)?;
        // When it left is not known, and a sending may be timed too early but never too late.
        diary
            .recorder
            .record(Duration::ZERO, &Event::Sent { bytes: bytes.clone(), suspect: false });
        let outcome = Outcome::Accepted(receipt.clone());
        diary.note(Event::Outcome { outcome, signatures: Vec::new() });
        Some(*cheat)
    }
}
