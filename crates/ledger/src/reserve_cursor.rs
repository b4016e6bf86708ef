//! The reserve cursor on the reserve's journal: how it moves, what it lets through, and how it is replaced.
//!
//! | entry | counts if | and then |
//! |---|---|---|
//! | an extension | it passes through the reserve cursor | the reserve cursor moves to its head |
//! | payouts | it names a reserve cursor of this generation | they are settled |
//! | a deposit | the same, after an adoption | its lane may claim that deposit next |
//! | an adoption | it names this generation | a generation begins, and all settled payouts are in doubt |
//! | "repaid" | f+1 lanes say so of this generation | the doubt ends |
//!
//! None of them takes a position. `lab/models/src/pin.rs` checks these rules and their variants.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use harbormint_protocol::{
    AdoptionStep, Digest, Excerpt, Federation, Finding, GuardianId, Inputs, LedgerKey, RequestId,
    ReserveCursor, TransferId,
};

use crate::ReadSet;

/// What the ledger knows of the reserve's journal.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CursorState {
    pin: ReserveCursor,
    /// After an adoption: the deposit that each lane has last shown to be under the reserve cursor.
    shown: BTreeMap<GuardianId, TransferId>,
    /// While an adopted journal may lack settled payouts: the guardians who have seen all in it.
    repaid_by: Option<BTreeSet<GuardianId>>,
}

impl CursorState {
    /// The reserve cursor as it is now.
    pub fn pin(&self) -> ReserveCursor {
        self.pin
    }

    /// Whether fewer than f+1 guardians have yet seen every settled payout made again.
    pub fn is_repaying(&self) -> bool {
        self.repaid_by.is_some()
    }

    /// The generation for which `guardian` is still to see every settled payout made again, if any.
    pub fn repayment_due_from(&self, guardian: GuardianId) -> Option<Digest> {
        self.repaid_by.as_ref().filter(|it| !it.contains(&guardian)).and(self.pin.generation)
    }

    /// The keys that [`Self::heed`] reads, and that of the reserve cursor that it may set.
    pub(crate) fn keys(excerpt: &Excerpt) -> [LedgerKey; 2] {
        [excerpt.pin, ReserveCursor { head: excerpt.head, ..excerpt.pin }]
            .map(|pin| pin.ledger_key())
    }

    /// Returns the redemptions that the excerpt settles.
    pub(crate) fn heed<'a>(
        &mut self,
        lane: GuardianId,
        excerpt: &'a Excerpt,
        read_set: &ReadSet,
    ) -> &'a [RequestId] {
        // An earlier pin of the generation will do, or a cheat could void every excerpt by moving the reserve cursor.
        let was_pin = [self.pin, ReserveCursor::default()].contains(&excerpt.pin)
            || read_set.holds(&excerpt.pin.ledger_key());
        if !was_pin || excerpt.pin.generation != self.pin.generation {
            return &[];
        }
        match &excerpt.finding {
            Finding::Paid(redemptions) => return redemptions,
            Finding::Extends(hashes)
                if excerpt.pin == self.pin || hashes.contains(&self.pin.head.hash) =>
            {
                self.pin.head = excerpt.head;
            }
            Finding::Deposited(transfer) if self.pin.generation.is_some() => {
                self.shown.insert(lane, *transfer);
            }
            _ => {}
        }
        &[]
    }

    /// Whether a request with these inputs may be accepted from `lane`.
    ///
    /// A deposit's certificate names no generation, and may be of a journal that is lost. So after an
    /// adoption it counts only behind an excerpt of the present generation.
    pub(crate) fn admits(&self, lane: GuardianId, inputs: &Inputs) -> bool {
        let Inputs::Deposit(deposit) = inputs else { return true };
        self.pin.generation.is_none() || self.shown.get(&lane) == Some(&deposit.fact.transfer)
    }

    /// `credits` is how many deposits the ledger has credited.
    pub(crate) fn adopt(
        &mut self,
        federation: &Federation,
        lane: GuardianId,
        step: &AdoptionStep,
        credits: u64,
    ) {
        if let Some((adoption, mut pin)) = step.adoption()
            && adoption.generation == self.pin.generation
        {
            // A deposit that was credited since the operators looked may be a lost one, so the old
            // head stays. The new generation voids all certificates, so their next try cannot be spoilt.
            if adoption.credits != credits {
                pin.head = self.pin.head;
            }
            *self = Self { pin, shown: BTreeMap::new(), repaid_by: Some(BTreeSet::new()) };
        } else if let AdoptionStep::Repaid(generation) = step
            && Some(*generation) == self.pin.generation
        {
            self.repaid_by.take_if(|guardians| {
                guardians.insert(lane);
                federation.committee().includes_honest(guardians.len())
            });
        }
    }
}
