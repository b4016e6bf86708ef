//! Finds out whether this ledger holds every request that had a receipt at some moment.
//!
//! Any t guardians include an honest signer of each receipt. So a ledger holds them all once it is
//! as far as t guardians have said that they are, in answer to a nonce from after that moment.

use std::collections::BTreeMap;

use harbormint_protocol::{Nonce, Position};

pub(crate) struct RollCall {
    pub nonce: Nonce,
    /// Each guardian's first answer.
    positions: BTreeMap<usize, Position>,
}

impl RollCall {
    pub fn new(nonce: Nonce) -> Self {
        Self { nonce, positions: BTreeMap::new() }
    }

    pub fn hear(&mut self, guardian: usize, nonce: Nonce, position: Position) {
        if nonce == self.nonce {
            self.positions.entry(guardian).or_insert(position);
        }
    }

    pub fn is_reached_by(&self, ours: Position, t: usize) -> bool {
        self.positions.values().filter(|theirs| **theirs <= ours).count() >= t
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn liars_make_a_ledger_seem_neither_current_nor_behind() {
        let (fresh, old) = (Nonce([1; 32]), Nonce([2; 32]));
        let mut call = RollCall::new(fresh);
        for (guardian, position) in [(0, 0), (1, u64::MAX), (2, 4), (3, 4), (4, 9), (0, 0)] {
            call.hear(guardian, fresh, Position(position));
        }
        call.hear(5, old, Position(4));
        assert!(!call.is_reached_by(Position(9), 5));
        call.hear(5, fresh, Position(9));
        call.hear(5, fresh, Position(20));
        assert!(!call.is_reached_by(Position(8), 5) && call.is_reached_by(Position(9), 5));
    }
}
