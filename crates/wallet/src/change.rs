//! Which notes to hand over, and which to ask for. Nothing here touches a disk or a network.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
};

use harbormint_protocol::{
    Amount, Denomination, Inputs, Note, NoteFee, Overflow, Payout,
    limits::{INPUTS_MAX, OUTPUTS_MAX},
};

use crate::limits::{AMOUNT_MAX, STOCK_FEE_PARTS, STOCK_NOTES, SWEPT_NOTES_MAX};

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

/// Takes from `kept` some notes beyond its stock, to be merged by a request that has `inputs` already.
///
/// Or else change would grind savings into hundreds of notes, each of which a restore must collect.
pub(crate) fn sweep(kept: &mut Vec<Note>, inputs: &mut Vec<Note>) {
    let mut counts = BTreeMap::new();
    let is_spare = |note: &mut Note| {
        let count = counts.entry(note.denomination).and_modify(|count| *count += 1).or_insert(1);
        *count > STOCK_NOTES && note.denomination < Denomination::LARGEST
    };
    let room = INPUTS_MAX.saturating_sub(inputs.len()).min(SWEPT_NOTES_MAX);
    inputs.extend(kept.extract_if(.., is_spare).take(room));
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

/// The largest amount up to which `notes` can pay every price exactly.
pub(crate) fn reach(mut notes: Vec<Note>) -> Result<Amount, Overflow> {
    notes.sort_by_key(|note| note.denomination);
    let mut reach = Amount::ZERO;
    for amount in notes.iter().map(|note| note.denomination.amount()) {
        if amount > reach.try_add(Amount(1))? {
            break;
        }
        reach = reach.try_add(amount)?;
    }
    Ok(reach)
}

/// Whether some denomination is missing below the largest of `notes`.
pub(crate) fn has_gap(notes: &[Note]) -> bool {
    let held: BTreeSet<_> = notes.iter().map(|note| note.denomination).collect();
    held.last().is_some_and(|largest| held.len() <= usize::from(largest.exponent()))
}

/// What a request has to buy its new notes with. This is the one place where it is balanced.
pub(crate) fn surplus(
    inputs: &Inputs,
    payout: Option<Payout>,
    fee: NoteFee,
) -> Result<Amount, Overflow> {
    let for_deposit = fee.times(matches!(inputs, Inputs::Deposit(_)).into())?;
    inputs.amount()?.try_sub(for_deposit)?.try_sub(payout.map_or(Amount::ZERO, |p| p.amount))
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

/// Spends `budget` on new notes, first making up the small ones that `kept` lacks.
pub(crate) fn restock(budget: Amount, kept: &[Note], fee: NoteFee) -> Vec<Denomination> {
    let stock_max = (budget.0 / STOCK_FEE_PARTS).checked_div(fee.0.0).unwrap_or(u64::MAX);
    let (mut wanted, mut rest) = (Vec::new(), budget);
    // If fees allow only a few, one of each pays more prices than several of the smallest.
    let rounds =
        if fee == NoteFee::default() { STOCK_NOTES..=STOCK_NOTES } else { 1..=STOCK_NOTES };
    for aim in rounds {
        for denomination in Denomination::all() {
            let all = kept.iter().map(|note| &note.denomination).chain(&wanted);
            for _ in all.filter(|other| **other == denomination).count()..aim {
                if (wanted.len() as u64) < stock_max && buy(&mut rest, denomination, fee) {
                    wanted.push(denomination);
                }
            }
        }
    }
    wanted.extend(fewest(rest, fee));
    if wanted.len() > OUTPUTS_MAX { fewest(budget, fee) } else { wanted }
}

/// Takes a note's worth and its fee from `budget`, if they fit.
fn buy(budget: &mut Amount, denomination: Denomination, NoteFee(fee): NoteFee) -> bool {
    let rest = budget.try_sub(denomination.amount()).and_then(|rest| rest.try_sub(fee));
    rest.map(|rest| *budget = rest).is_ok()
}

#[cfg(test)]
mod tests {
    use harbormint_crypto::bls::EncodedPoint;
    use harbormint_protocol::{KeysetId, Serial, TrySum};
    use proptest::prelude::*;

    use super::*;

    const FREE: NoteFee = NoteFee(Amount::ZERO);

    fn notes(denominations: impl IntoIterator<Item = Denomination>) -> Vec<Note> {
        let (keyset, serial, signature) =
            (KeysetId([0; 8]), Serial([0; 32]), EncodedPoint([0; 96]));
        let note = |denomination| Note { keyset, denomination, serial, signature };
        denominations.into_iter().map(note).collect()
    }

    fn denominations(most: usize, exponent_max: u8) -> impl Strategy<Value = Vec<Denomination>> {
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
        fn the_reach_ends_at_the_first_price_that_cannot_be_paid(held in denominations(10, 5)) {
            let fails = |price: &u64| select(notes(held.clone()), Amount(*price)).missing.0 > 0;
            prop_assert_eq!(Some(reach(notes(held.clone())).unwrap().0 + 1), (1..999).find(fails));
        }

        #[test]
        fn new_notes_add_up_and_fit_a_request(kept in denominations(60, 39), amount in 0..=AMOUNT_MAX.0) {
            let wanted = restock(Amount(amount), &notes(kept), FREE);
            prop_assert!(wanted.len() < OUTPUTS_MAX);
            prop_assert_eq!(wanted.iter().map(|d| d.amount()).try_sum(), Ok(Amount(amount)));
        }

        #[test]
        fn new_notes_leave_a_fee_that_the_mint_takes(
            kept in denominations(60, 39), budget in 0..=AMOUNT_MAX.0, fee in 0..=1u64 << 32, scales in [0..45, 0..33],
        ) {
            let (budget, fee) = (Amount(budget >> scales[0]), NoteFee(Amount(fee >> scales[1])));
            let wanted = restock(budget, &notes(kept), fee);
            let paid = budget.try_sub(wanted.iter().map(|d| d.amount()).try_sum().unwrap()).unwrap();
            prop_assert!(wanted.len() < OUTPUTS_MAX && fee.is_met(wanted.len(), paid));
        }

        #[test]
        fn a_deposit_pays_any_three_small_prices(prices in [1..=10_000u64, 1..=10_000, 1..=10_000]) {
            let mut held = notes(restock(Amount(50_000), &[], FREE));
            for price in prices {
                let Selection { left, missing, .. } = select(held, Amount(price));
                prop_assert_eq!(missing, Amount::ZERO);
                held = left;
            }
        }
    }

    #[test]
    fn the_largest_request_is_not_made_larger() {
        let amount = Amount(Denomination::LARGEST.amount().0 * OUTPUTS_MAX as u64);
        assert_eq!(restock(amount, &[], FREE), [Denomination::LARGEST; OUTPUTS_MAX]);
    }
}
