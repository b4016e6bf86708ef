//! Tells guardians from strangers, by the payouts that they deliver.
//!
//! A guardian asks about every deposit, so one address's part of a flooded server is too little for
//! it. Its signature alone says nothing, since anybody can send its bulletins again.

use std::{
    collections::BTreeMap,
    sync::{Mutex, PoisonError},
};

use harbormint_protocol::{FederationId, GuardianId, Position};

/// For each guardian, the newest payout that was acknowledged on its word.
#[derive(Default)]
pub(crate) struct Newest(Mutex<BTreeMap<(FederationId, GuardianId), Position>>);

impl Newest {
    /// Notes that the payout at `position` is acknowledged, and says whether it is the newest so far.
    pub fn advances(&self, mint: FederationId, guardian: GuardianId, position: Position) -> bool {
        let mut all = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let newest = all.entry((mint, guardian)).or_insert(Position(0));
        std::mem::replace(newest, position.max(*newest)) < position
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delivery_that_is_sent_again_is_no_merit() {
        let (newest, mint) = (Newest::default(), FederationId([0; 32]));
        let advances = [(0, 5), (0, 5), (1, 5), (0, 4), (0, 5), (0, 6)]
            .map(|(guardian, at)| newest.advances(mint, GuardianId(guardian), Position(at)));
        assert_eq!(advances, [true, false, true, false, false, true]);
    }
}
