//! Which notes a request hands in and asks for. Nothing here touches a disk or a network.
//!
//! Guardians see the denominations of both. Whatever in them follows from the notes that a wallet
//! holds tells what it has paid away, so these rules look at those as little as they can. Every
//! wallet must follow the same ones: `docs/wallet.md` has them, and `plan/linking.rs` attacks them.

pub(crate) mod change;
pub(crate) mod held;
#[cfg(test)]
mod linking;
pub(crate) mod tally;

use std::collections::BTreeSet;

use harbormint_protocol::{
    Amount, Denomination, Note, NoteFee, Overflow,
    limits::{INPUTS_MAX, OUTPUTS_MAX},
};

use crate::{
    limits::{
        LOT_NOTES, REORDER_PAYMENTS, SPARE_NOTES_MAX, SPLIT_FACTOR, STOCK_FEE_PARTS, STOCK_NOTES,
        STOCK_PRICE_PARTS, SWEPT_NOTES_MAX, TOKEN_EXTRA_NOTES_MAX,
    },
    plan::{
        change::{Selection, buy, cover, fewest, price, select},
        tally::Tally,
    },
    wallet::worth,
};

/// A request that exchanges some of the wallet's own notes for others.
pub(crate) struct Plan {
    pub inputs: Vec<Note>,
    pub outputs: Vec<Denomination>,
}

/// Spends `budget` on a whole stock if `kept` is running out of small notes, or else on none.
///
/// Asking for just what is missing would spell out the payments since the last request.
pub(crate) fn restock(budget: Amount, kept: &Tally, fee: NoteFee) -> Vec<Denomination> {
    let (offered, _) = small_notes(budget, fee);
    let is_low = |d: &Denomination| {
        // So much in notes up to `d` pays that many prices, whatever their digits up to `d` are.
        let enough = REORDER_PAYMENTS * (2 * d.amount().0 - 1);
        kept.worth_up_to(*d) < enough.min(worth_up_to(&offered, *d)).into()
    };
    let mut small = offered.iter().filter(|d| d.amount().0 <= budget.0.div_ceil(SPLIT_FACTOR));
    if small.any(is_low) { stock(budget, fee) } else { fewest(budget, fee) }
}

/// The notes to redeem `amount` with, and those to [`restock`] its change beside.
///
/// The exact notes show, under the name of an account, which ones have run out. So where change is free it
/// takes a few large ones and a whole stock, whatever it holds. Elsewhere it takes large ones only if it
/// lacks the exact ones: the nearest from below would be all the small ones.
pub(crate) fn to_redeem(
    notes: Vec<Note>,
    amount: Amount,
    is_change_free: bool,
) -> (Vec<Note>, Vec<Note>) {
    let Selection { taken, mut left, missing } = select(notes, amount);
    if missing == Amount::ZERO && !is_change_free {
        return (taken, left);
    }
    left.extend(taken);
    (cover(&mut left, amount), if is_change_free { Vec::new() } else { left })
}

/// Makes the change that `selection` lacks for `amount`, if its other notes cover the fee.
pub(crate) fn split(
    Selection { mut left, missing, .. }: Selection,
    amount: Amount,
    fee: NoteFee,
) -> Result<Option<Plan>, Overflow> {
    let price = price(missing, fee)?;
    let aim = ample(&left, amount).max(price);
    let mut inputs = cover(&mut left, aim);
    if worth(&inputs)? < price {
        return Ok(None);
    }
    inputs.extend(spare(&mut left, SWEPT_NOTES_MAX));
    let budget = worth(&inputs)?;
    let mut outputs = stock(budget, fee);
    // Only a fee can leave a stock too small for this. Then the request must show what is missing.
    if count_to_pay(&outputs, missing).is_none() {
        outputs = restock(budget.try_sub(price)?, &Tally::of(&left), fee);
        outputs.extend(missing.denominations());
    }
    Ok(Some(Plan { inputs, outputs }))
}

/// Turns as many of `notes` as one request can take into fewer.
pub(crate) fn merge(mut notes: Vec<Note>, fee: NoteFee) -> Result<Plan, Overflow> {
    notes.truncate(INPUTS_MAX);
    Ok(Plan { outputs: fewest(worth(&notes)?, fee), inputs: notes })
}

/// Makes the fewest notes for `amount`, if `selection` has far more and its others cover the fees.
pub(crate) fn shorten(
    selection: &Selection,
    amount: Amount,
    fee: NoteFee,
) -> Result<Option<Plan>, Overflow> {
    if is_short(selection.taken.len(), amount) { Ok(None) } else { exactly(selection, amount, fee) }
}

/// Makes new notes for a token, or merges some on the way there, if `held` covers the fees.
pub(crate) fn renew(
    held: Vec<Note>,
    amount: Amount,
    fee: NoteFee,
) -> Result<Option<Plan>, Overflow> {
    let selection = select(held.clone(), amount);
    let exact = exactly(&selection, amount, fee)?;
    let whole = Selection { taken: Vec::new(), left: held.clone(), missing: amount };
    let stocked = split(whole, amount, fee)?.filter(|plan| {
        is_short(selection.taken.len(), amount)
            && plan.inputs.len() <= INPUTS_MAX
            && makes_short_token(&plan.outputs, amount)
    });
    // A stock hides the amount. Where notes cost a fee, it is bought only to keep change for paying offline.
    if fee != NoteFee::default()
        && let (Some(cheap), Some(dear)) = (&exact, &stocked)
        && reach_after(&held, cheap, amount)?
            >= Amount(
                reach_after(&held, dear, amount)?.0.min(amount.0.saturating_mul(SPLIT_FACTOR)),
            )
    {
        return Ok(exact);
    }
    Ok(stocked.or(exact))
}

/// The [reach](Tally::reach) that is left once `plan` is carried out, and its new notes have paid `amount`.
fn reach_after(held: &[Note], plan: &Plan, amount: Amount) -> Result<Amount, Overflow> {
    let mut held = held.to_vec();
    play(&mut held, plan);
    Tally::of(&select(held, amount).left).reach()
}

/// Does to `held` what `plan` would, as far as denominations go.
pub(crate) fn play(held: &mut Vec<Note>, Plan { inputs, outputs }: &Plan) {
    for input in inputs {
        if let Some(at) = held.iter().position(|note| note == input) {
            held.swap_remove(at);
        }
    }
    held.extend(outputs.iter().map(|&denomination| Note { denomination, ..inputs[0] }));
}

/// Whether few enough of these notes are worth exactly `amount`.
pub(crate) fn makes_short_token(denominations: &[Denomination], amount: Amount) -> bool {
    count_to_pay(denominations, amount).is_some_and(|count| is_short(count, amount))
}

fn is_short(count: usize, amount: Amount) -> bool {
    count <= amount.denominations().count() + TOKEN_EXTRA_NOTES_MAX
}

/// Makes the fewest notes for `amount`, or merges some on the way there, if the notes cover the fees.
fn exactly(
    Selection { taken, left, .. }: &Selection,
    amount: Amount,
    fee: NoteFee,
) -> Result<Option<Plan>, Overflow> {
    let price = price(amount, fee)?;
    let inputs = [taken.clone(), cover(&mut left.clone(), price.try_sub(worth(taken)?)?)].concat();
    let Ok(rest) = worth(&inputs)?.try_sub(price) else { return Ok(None) };
    if inputs.len() > INPUTS_MAX {
        return merge(inputs, fee).map(Some);
    }
    Ok(Some(Plan { inputs, outputs: amount.denominations().chain(fewest(rest, fee)).collect() }))
}

/// What to reissue unasked at a mint with no fee: a note that stands in the way of paying every
/// price, or else a pile of spare ones, each of which a restore would have to collect.
pub(crate) fn tidy(mut notes: Vec<Note>) -> Result<Option<Plan>, Overflow> {
    let (reach, free) = (Tally::of(&notes).reach()?, NoteFee::default());
    let worths = notes.iter().map(|note| note.denomination.amount());
    if let Some(too_large) = worths.filter(|worth| *worth > reach).min() {
        let aim = ample(&notes, too_large);
        let inputs = cover(&mut notes, aim);
        return Ok(Some(Plan { outputs: stock(worth(&inputs)?, free), inputs }));
    }
    sweep(notes)
}

/// Merges a pile of spare notes at a mint with no fee, if there is one.
pub(crate) fn sweep(mut notes: Vec<Note>) -> Result<Option<Plan>, Overflow> {
    let inputs = spare(&mut notes, 2 * SPARE_NOTES_MAX);
    let outputs = restock(worth(&inputs)?, &Tally::of(&notes), NoteFee::default());
    Ok(Some(Plan { inputs, outputs }).filter(|plan| plan.inputs.len() >= SPARE_NOTES_MAX))
}

/// Notes of `held` that make `locked` up to one of every denomination below its largest.
///
/// Alone, the locked notes would be just the outputs of the payer's request. Padded, they show only
/// the largest. No padding hides a token that repeats a denomination.
pub(crate) fn padding(locked: &[Note], held: &[Note], fee: NoteFee) -> Result<Vec<Note>, Overflow> {
    let present: BTreeSet<_> = locked.iter().map(|note| note.denomination).collect();
    let Some(largest) = present.last().filter(|_| present.len() == locked.len()) else {
        return Ok(Vec::new());
    };
    let absent = Denomination::all().filter(|d| d < largest && !present.contains(d));
    // Notes of another keyset would hide nothing.
    let alike = held.iter().filter(|note| note.keyset == locked[0].keyset);
    let padding = absent.filter_map(|d| alike.clone().rfind(|note| note.denomination == d));
    Ok(padding.take(affordable(worth(locked)?, fee)).copied().collect())
}

/// Spends `budget` on [`small_notes`], and the rest on as few as it can.
fn stock(budget: Amount, fee: NoteFee) -> Vec<Denomination> {
    let (mut wanted, rest) = small_notes(budget, fee);
    wanted.extend(fewest(rest, fee));
    if wanted.len() > OUTPUTS_MAX { fewest(budget, fee) } else { wanted }
}

/// The small notes of a stock, and what is left of `budget`.
///
/// If fees allow too few for [`STOCK_NOTES`] prices, one of each pays more than several of the smallest.
fn small_notes(budget: Amount, fee: NoteFee) -> (Vec<Denomination>, Amount) {
    let together = Vec::from_iter(Denomination::all().flat_map(|d| [d; STOCK_NOTES]));
    let (small, rest) = buy_within_fees(budget, fee, &together);
    let notes = [&small[..], &fewest(rest, fee)].concat();
    // A deposit's budget is one fee less than its amount.
    let price = budget.0.saturating_add(fee.0.0) / STOCK_PRICE_PARTS;
    let is_enough = |d: Denomination| {
        worth_up_to(&notes, d) >= STOCK_NOTES as u64 * price.min(2 * d.amount().0 - 1)
    };
    let mut needed = Denomination::all().filter(|d| d.amount().0 <= price);
    if fee == NoteFee::default() || needed.all(is_enough) {
        return (small, rest);
    }
    buy_within_fees(
        budget,
        fee,
        &Vec::from_iter((0..STOCK_NOTES).flat_map(|_| Denomination::all())),
    )
}

/// Buys in this `order` as far as a stock's fees allow, and returns what is left.
///
/// The rest may fall into many pieces, so the fees of those count towards what a stock may cost.
fn buy_within_fees(
    budget: Amount,
    fee: NoteFee,
    order: &[Denomination],
) -> (Vec<Denomination>, Amount) {
    let value = |notes: &[Denomination]| worth_up_to(notes, Denomination::LARGEST);
    let least = value(&fewest(budget, fee)).saturating_sub(budget.0 / STOCK_FEE_PARTS);
    let mut choices = (1..=affordable(budget, fee).min(order.len())).rev().map(|count_max| {
        let mut rest = budget;
        let fitting = order.iter().copied().filter(|d| buy(&mut rest, *d, fee));
        (Vec::from_iter(fitting.take(count_max)), rest)
    });
    let choice = choices.find(|(small, rest)| value(small) + value(&fewest(*rest, fee)) >= least);
    choice.unwrap_or((Vec::new(), budget))
}

/// How many notes a request for `amount` may have beyond those that it needs.
fn affordable(amount: Amount, NoteFee(fee): NoteFee) -> usize {
    (amount.0 / STOCK_FEE_PARTS).checked_div(fee.0).map_or(usize::MAX, |count| count as usize)
}

/// What to split for `amount`. Less would soon run out again, and more would grind up savings.
fn ample(notes: &[Note], amount: Amount) -> Amount {
    let largest = notes.iter().map(|note| note.denomination.amount()).max().unwrap_or_default();
    Amount(amount.0.saturating_mul(SPLIT_FACTOR)).min(largest)
}

/// Takes from `notes` up to `count_max` beyond the stock, in whole lots and the smallest first.
fn spare(notes: &mut Vec<Note>, count_max: usize) -> Vec<Note> {
    let mut spare = Vec::new();
    for denomination in Denomination::all().filter(|d| *d < Denomination::LARGEST) {
        let held = notes.iter().filter(|note| note.denomination == denomination).count();
        let lots = held.saturating_sub(STOCK_NOTES).min(count_max - spare.len()) / LOT_NOTES;
        let alike = notes.extract_if(.., |note| note.denomination == denomination);
        spare.extend(alike.take(lots * LOT_NOTES));
    }
    spare
}

/// How many of these notes make exactly `amount`, if any do.
fn count_to_pay(denominations: &[Denomination], mut amount: Amount) -> Option<usize> {
    let mut worths: Vec<_> = denominations.iter().map(|d| d.amount()).collect();
    worths.sort_unstable();
    let fits = |worth: &Amount| amount.try_sub(*worth).map(|rest| amount = rest).is_ok();
    let count = worths.into_iter().rev().filter(fits).count();
    (amount == Amount::ZERO).then_some(count)
}

fn worth_up_to(denominations: &[Denomination], largest: Denomination) -> u64 {
    let small = denominations.iter().filter(|d| **d <= largest);
    small.fold(0, |sum, d| d.amount().0.saturating_add(sum))
}

#[cfg(test)]
pub(crate) mod tests {
    use harbormint_protocol::TrySum;
    use proptest::prelude::*;

    use super::*;
    use crate::{
        limits::AMOUNT_MAX,
        plan::change::tests::{FREE, denominations, notes},
    };

    pub fn carry_out(held: &mut Vec<Note>, plan: &Plan) {
        for input in &plan.inputs {
            held.swap_remove(held.iter().position(|note| note == input).unwrap());
        }
        held.extend(notes(plan.outputs.clone()));
    }

    proptest! {
        #[test]
        fn new_notes_add_up_and_fit_a_request(kept in denominations(60, 39), amount in 0..=AMOUNT_MAX.0) {
            let wanted = restock(Amount(amount), &Tally::from_iter(kept), FREE);
            prop_assert!(wanted.len() < OUTPUTS_MAX);
            prop_assert_eq!(wanted.iter().map(|d| d.amount()).try_sum(), Ok(Amount(amount)));
        }

        #[test]
        fn new_notes_leave_a_fee_that_the_mint_takes(
            kept in denominations(60, 39), budget in 0..=AMOUNT_MAX.0, fee in 0..=1u64 << 32, scales in [0..45, 0..33],
        ) {
            let (budget, fee) = (Amount(budget >> scales[0]), NoteFee(Amount(fee >> scales[1])));
            let wanted = restock(budget, &Tally::from_iter(kept), fee);
            let paid = budget.try_sub(wanted.iter().map(|d| d.amount()).try_sum().unwrap()).unwrap();
            prop_assert!(wanted.len() < OUTPUTS_MAX && fee.is_met(wanted.len(), paid));
            let least = budget.0 - worth_up_to(&fewest(budget, fee), Denomination::LARGEST);
            prop_assert!(paid.0 <= least + budget.0 / STOCK_FEE_PARTS);
        }

        #[test]
        fn a_deposit_pays_any_three_small_prices(prices in [1..=10_000u64, 1..=10_000, 1..=10_000]) {
            let mut held = notes(restock(Amount(50_000), &Tally::EMPTY, FREE));
            for price in prices {
                let Selection { left, missing, .. } = select(held, Amount(price));
                prop_assert_eq!(missing, Amount::ZERO);
                held = left;
            }
        }

        #[test]
        fn with_a_fee_a_large_deposit_pays_any_three_prices_of_a_sixth(
            fee in 1..=10u64, fees in 4_200..200_000u64, odd in 0..10u64, parts in [0.0..=1.0, 0.9..=1.0, 0.5..=1.0],
        ) {
            let (deposit, fee) = (fee * fees + odd, NoteFee(Amount(fee)));
            let mut held = notes(restock(Amount(deposit - fee.0.0), &Tally::EMPTY, fee));
            for part in parts {
                let price = Amount(((deposit / 6) as f64 * part) as u64);
                let Selection { left, missing, .. } = select(held, price);
                prop_assert_eq!(missing, Amount::ZERO);
                held = left;
            }
        }

        #[test]
        fn what_is_held_decides_one_bit_of_the_new_notes(kept in denominations(200, 15), budget in 0..99_999u64, fee in 0..4u64) {
            let (budget, fee) = (Amount(budget), NoteFee(Amount(fee)));
            let wanted = restock(budget, &Tally::from_iter(kept), fee);
            prop_assert!(wanted == fewest(budget, fee) || wanted == restock(budget, &Tally::EMPTY, fee));
        }

        #[test]
        fn tidying_comes_to_an_end_with_notes_that_pay_any_price(held in denominations(900, 39), lowest in 0..39u8) {
            let mut held = notes(held.into_iter().filter(|d| d.exponent() >= lowest));
            let before = worth(&held).unwrap();
            for _ in 0..50 {
                let Some(plan) = tidy(held.clone()).unwrap() else { break };
                carry_out(&mut held, &plan);
            }
            prop_assert!(tidy(held.clone()).unwrap().is_none());
            prop_assert_eq!(Tally::of(&held).reach(), Ok(before));
        }
    }

    #[test]
    fn the_largest_request_is_not_made_larger() {
        let amount = Amount(Denomination::LARGEST.amount().0 * OUTPUTS_MAX as u64);
        assert_eq!(restock(amount, &Tally::EMPTY, FREE), [Denomination::LARGEST; OUTPUTS_MAX]);
    }
}
