//! The arithmetic of notes: which make an amount, and what a budget buys. `plan/mod.rs` decides with it.

use std::iter;

use harbormint_protocol::{
    Amount, Denomination, Inputs, Note, NoteFee, Overflow, limits::INPUTS_MAX,
};

use crate::limits::AMOUNT_MAX;

/// A wallet's notes, divided for a payment.
pub(crate) struct Selection {
    /// Worth as much of the amount as is possible without going over. Largest first.
    pub taken: Vec<Note>,
    /// Largest first. Each is worth more than `missing`.
    pub left: Vec<Note>,
    /// What `taken` lacks.
    pub missing: Amount,
}

/// Takes the largest note that fits, again and again. With powers of two, that finds the exact
/// amount whenever it can be found, and with the fewest notes.
pub(crate) fn select(mut notes: Vec<Note>, amount: Amount) -> Selection {
    notes.sort_by_key(|note| std::cmp::Reverse(note.denomination));
    let mut missing = amount;
    let (taken, left) = notes.into_iter().partition(|note| {
        missing.try_sub(note.denomination.amount()).map(|rest| missing = rest).is_ok()
    });
    Selection { taken, left, missing }
}

/// The amounts next to `amount` that at most `notes_max` of `notes` make: one below, and one above.
pub(crate) fn nearest(notes: &[Note], amount: Amount, notes_max: usize) -> [Option<Amount>; 2] {
    let payable = |amount| {
        let taken = select(notes.to_vec(), amount).taken;
        Amount(taken.iter().take(notes_max).map(|note| note.denomination.amount().0).sum())
    };
    // The least sum above is the amount, rounded up to a multiple of that sum's smallest note.
    let mut rounded = Denomination::all().map(|d| Amount(amount.0.next_multiple_of(d.amount().0)));
    [Some(payable(amount)).filter(|below| below.0 > 0), rounded.find(|it| payable(*it) == *it)]
}

/// Takes from `notes` a few that are worth at least `amount`, or else all of them.
///
/// Each is the smallest that covers the rest, or failing that the largest.
pub(crate) fn cover(notes: &mut Vec<Note>, mut amount: Amount) -> Vec<Note> {
    notes.sort_by_key(|note| note.denomination);
    let mut taken = Vec::new();
    while let Some(largest) = notes.last().filter(|_| amount > Amount::ZERO) {
        let least = amount.min(largest.denomination.amount());
        let note = notes.remove(notes.partition_point(|note| note.denomination.amount() < least));
        amount = amount.try_sub(note.denomination.amount()).unwrap_or_default();
        taken.push(note);
    }
    taken
}

/// Divides `notes` into the inputs of requests whose outputs fit too, whatever the fee.
pub(crate) fn portions(mut notes: &[Note]) -> impl Iterator<Item = &[Note]> {
    iter::from_fn(move || {
        let mut room = AMOUNT_MAX.0 * 2;
        let fits = |note: &Note| room.checked_sub(note.denomination.amount().0).map(|r| room = r);
        let count = notes.iter().take(INPUTS_MAX).map_while(fits).count();
        notes.split_off(..count).filter(|portion| !portion.is_empty())
    })
}

/// What a request has to buy its new notes with. This is the one place where it is balanced.
pub(crate) fn surplus(inputs: &Inputs, paid_out: Amount, fee: NoteFee) -> Result<Amount, Overflow> {
    let for_deposit = fee.times(matches!(inputs, Inputs::Deposit(_)).into())?;
    inputs.amount()?.try_sub(for_deposit)?.try_sub(paid_out)
}

/// What it costs to have exactly `amount` in new notes.
pub(crate) fn price(amount: Amount, fee: NoteFee) -> Result<Amount, Overflow> {
    amount.try_add(fee.times(amount.denominations().count())?)
}

/// Buys the largest note that fits, again and again. The rest is at most one fee, as it must be.
pub(crate) fn fewest(mut budget: Amount, fee: NoteFee) -> Vec<Denomination> {
    let mut wanted = Vec::new();
    for denomination in Denomination::all().rev() {
        while buy(&mut budget, denomination, fee) {
            wanted.push(denomination);
        }
    }
    wanted
}

/// Takes a note's worth and its fee from `budget`, if they fit.
pub(crate) fn buy(budget: &mut Amount, denomination: Denomination, NoteFee(fee): NoteFee) -> bool {
    let rest = budget.try_sub(denomination.amount()).and_then(|rest| rest.try_sub(fee));
    rest.map(|rest| *budget = rest).is_ok()
}

#[cfg(test)]
pub(crate) mod tests {
    use harbormint_crypto::bls::EncodedPoint;
    use harbormint_protocol::{KeysetId, Serial};
    use proptest::prelude::*;

    use super::*;

    pub const FREE: NoteFee = NoteFee(Amount::ZERO);

    pub fn notes(denominations: impl IntoIterator<Item = Denomination>) -> Vec<Note> {
        let (keyset, serial, signature) =
            (KeysetId([0; 8]), Serial([0; 32]), EncodedPoint([0; 96]));
        let note = |denomination| Note { keyset, denomination, serial, signature };
        denominations.into_iter().map(note).collect()
    }

    pub fn denominations(
        most: usize,
        exponent_max: u8,
    ) -> impl Strategy<Value = Vec<Denomination>> {
        let one = (0..=exponent_max).prop_map(|exponent| Denomination::new(exponent).unwrap());
        prop::collection::vec(one, 0..most)
    }

    proptest! {
        #[test]
        fn exact_change_is_found_whenever_it_exists(held in denominations(10, 6), amount in 0..200u64) {
            let worth = |subset: u32| -> u64 {
                let chosen = held.iter().enumerate().filter(|(index, _)| subset >> index & 1 == 1);
                chosen.map(|(_, denomination)| denomination.amount().0).sum()
            };
            let exists = (0..1 << held.len()).any(|subset| worth(subset) == amount);
            let Selection { left, missing, .. } = select(notes(held.clone()), Amount(amount));
            prop_assert_eq!(missing == Amount::ZERO, exists);
            prop_assert!(left.iter().all(|note| note.denomination.amount() > missing));
        }

        #[test]
        fn no_payable_amount_is_nearer_than_those_named(held in denominations(10, 6), amount in 1..200u64) {
            let is_payable = |price: &Amount| select(notes(held.clone()), *price).missing.0 == 0;
            let below = (1..=amount).map(Amount).rfind(is_payable);
            let above = (amount..999).map(Amount).find(is_payable);
            prop_assert_eq!(nearest(&notes(held.clone()), Amount(amount), 10), [below, above]);
        }

        #[test]
        fn the_reach_ends_at_the_first_price_that_cannot_be_paid(held in denominations(10, 5)) {
            let fails = |price: &u64| select(notes(held.clone()), Amount(*price)).missing.0 > 0;
            prop_assert_eq!(Some(crate::plan::tally::Tally::from_iter(held.clone()).reach().unwrap().0 + 1), (1..999).find(fails));
        }
    }
}
