//! Tells a guardian that is behind a receipt from a federation that has lost it.
//!
//! Any t guardians include an honest signer of the receipt, who is past its position for as long as
//! it keeps its disk. So if t say that they are short of it, more than f have failed. They must say
//! so after the receipt was made, which the nonce shows.

use std::collections::BTreeSet;

use harbormint_protocol::{Nonce, Position};

/// The guardians that have said that they are short of one receipt.
pub struct Inquiry {
    /// What they must answer to.
    pub nonce: Nonce,
    /// The receipt's.
    position: Position,
    short: BTreeSet<usize>,
}

impl Inquiry {
    /// `nonce` must have been drawn after the receipt was shown.
    pub fn new(position: Position, nonce: Nonce) -> Self {
        Self { nonce, position, short: BTreeSet::new() }
    }

    /// `guardian` says that its ledger goes as far as `position`.
    pub fn hear(&mut self, guardian: usize, nonce: Nonce, position: Position) {
        if nonce == self.nonce && position < self.position {
            self.short.insert(guardian);
        }
    }

    /// Whether `t` guardians are short of it.
    pub fn proves_loss(&self, t: usize) -> bool {
        self.short.len() >= t
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_t_different_guardians_that_are_short_since_they_were_asked() {
        let (fresh, old) = (Nonce([1; 32]), Nonce([2; 32]));
        let mut inquiry = Inquiry::new(Position(10), fresh);
        // Two cheats, and the two that did not sign.
        for guardian in [0, 1, 2, 3, 0, 1] {
            inquiry.hear(guardian, fresh, Position(0));
        }
        inquiry.hear(4, old, Position(9));
        inquiry.hear(5, fresh, Position(10));
        assert!(!inquiry.proves_loss(5));
        inquiry.hear(6, fresh, Position(9));
        assert!(inquiry.proves_loss(5));
    }
}
