//! What a transfer costs.
//!
//! The journal keeps each for ever, so if all were free, one unit could fill the disk. Keys are free
//! too, so only the keeper's credits can earn free transfers. To refuse the others would shut honest
//! members out, which the least fee does not.

use harbormint_protocol::Amount;
use harbormint_reserve::{
    Adjustment, Direction, Movement, Terms,
    limits::{CREDITS_PER_FREE_TRANSFERS, FREE_TRANSFERS, TRANSFER_FEE_MIN},
};

/// The keeper's terms, and how much of the journal has been used.
#[derive(Clone, Copy)]
pub(crate) struct Fees {
    pub chosen: Terms,
    transfers: u64,
    credits: u64,
}

impl Fees {
    pub fn new(chosen: Terms) -> Self {
        Self { chosen, transfers: 0, credits: 0 }
    }

    pub fn count(&mut self, movement: &Movement) {
        match movement {
            Movement::Transfer(_) => self.transfers += 1,
            Movement::Adjustment(Adjustment { direction: Direction::Credit, .. }) => {
                self.credits += 1;
            }
            _ => {}
        }
    }

    /// The terms for the next transfer. Free ones come in large lots, so that these seldom change.
    pub fn terms(&self) -> Terms {
        let lots = 1 + self.credits / CREDITS_PER_FREE_TRANSFERS;
        // A fee in play money would hold nobody back.
        let is_free = self.chosen.faucet || self.transfers < lots * FREE_TRANSFERS;
        let least = if is_free { Amount::ZERO } else { TRANSFER_FEE_MIN };
        Terms { transfer_fee: self.chosen.transfer_fee.max(least), ..self.chosen }
    }
}

#[cfg(test)]
mod tests {
    use harbormint_crypto::ed25519::SigningKey;
    use harbormint_protocol::{Account, Nonce};
    use harbormint_reserve::{Refusal, Transfer};
    use rusqlite::Connection;

    use super::*;
    use crate::book::Book;

    fn open() -> (Book, SigningKey) {
        let (connection, key) = (Connection::open_in_memory(), SigningKey::from_seed([1; 32]));
        (Book::open(connection.unwrap(), key.clone(), Terms::default()).unwrap(), key)
    }

    #[test]
    fn one_unit_does_not_grow_the_journal_without_end() {
        let (mut book, key) = open();
        let (account, amount, reference) = (Account(key.public().0), Amount(1), Nonce([0; 32]));
        let credit = Adjustment { account, direction: Direction::Credit, amount, reference };
        let circle = |number| {
            let gift = Transfer::faucet(key.public(), amount, Nonce([number; 32]));
            Transfer { from: Some(account), ..gift }.sign(&key.public(), &key)
        };
        book.make(&Movement::Adjustment(credit)).unwrap();
        let earlier = Movement::Transfer(circle(0));
        (10..FREE_TRANSFERS).for_each(|_| book.fees.count(&earlier));
        let verdicts = (0..100).map(|it| book.transfer(circle(it)).unwrap().unwrap());
        assert_eq!(verdicts.filter(|it| it.refusal.is_none()).count(), 10);
        assert_eq!(book.fees.terms().transfer_fee, Amount(1));

        (1..CREDITS_PER_FREE_TRANSFERS)
            .for_each(|_| book.fees.count(&Movement::Adjustment(credit)));
        assert_eq!(book.transfer(circle(100)).unwrap().unwrap().refusal, None);
    }

    #[test]
    fn a_faucet_that_opens_does_not_give_what_was_refused() {
        let (mut book, key) = open();
        let gift = Transfer::faucet(key.public(), Amount(1), Nonce([0; 32]));
        for terms in [Terms::default(), Terms::PLAY] {
            book.fees.chosen = terms;
            let verdict = book.transfer(gift.sign(&key.public(), &key)).unwrap().unwrap();
            assert_eq!(verdict.refusal, Some(Refusal::FaucetLimit));
        }
    }
}
