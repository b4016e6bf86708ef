//! Breaking a balance into the exact notes of many payments, in few rounds of requests.
//!
//! Requests that are under way together cannot use each other's change. So the last round buys the
//! missing notes, the round before buys the exact notes that those requests cost, and so on, until
//! one request will do. Each round has about 20 times the requests of the one before, or more.

use harbormint_protocol::{
    Amount, Denomination, NoteFee, Overflow,
    limits::{DENOMINATIONS, INPUTS_MAX, OUTPUTS_MAX},
};

use crate::plan::{change::fewest, tally::Tally};

/// A request for change, by its denominations.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Exchange {
    pub inputs: Tally,
    pub outputs: Tally,
}

/// Rounds after which `held` includes `wanted`. It fails if `held` does not cover them and the fees.
pub(crate) fn breakdown(
    held: Tally,
    wanted: Tally,
    fee: NoteFee,
) -> Result<Vec<Vec<Exchange>>, Overflow> {
    let (missing, free) = (wanted.beyond(&held), held.beyond(&wanted));
    if missing == Tally::EMPTY {
        return Ok(Vec::new());
    } else if missing.count() + DENOMINATIONS <= OUTPUTS_MAX {
        return first_rounds(free, missing, fee);
    }
    let buy =
        |outputs| Ok(Exchange { inputs: cost(outputs, fee)?.denominations().collect(), outputs });
    let round = lots(missing, OUTPUTS_MAX).map(buy).collect::<Result<Vec<_>, _>>()?;
    let inputs = round.iter().flat_map(|exchange| exchange.inputs.denominations()).collect();
    let mut rounds = breakdown(free, inputs, fee)?;
    rounds.push(round);
    Ok(rounds)
}

/// One request for `missing` and its change, after as much merging as its inputs need.
fn first_rounds(
    mut free: Tally,
    missing: Tally,
    fee: NoteFee,
) -> Result<Vec<Vec<Exchange>>, Overflow> {
    let (cost, mut rounds) = (cost(missing, fee)?, Vec::new());
    loop {
        let inputs = cover(free, cost);
        let change = fewest(inputs.worth()?.try_sub(cost)?, fee);
        if inputs.count() <= INPUTS_MAX {
            let outputs = missing.denominations().chain(change).collect();
            rounds.push(vec![Exchange { inputs, outputs }]);
            return Ok(rounds);
        }
        let round = merges(inputs, fee)?;
        for Exchange { inputs, outputs } in &round {
            free = free.beyond(inputs);
            free.extend(outputs.denominations());
        }
        rounds.push(round);
    }
}

/// As many full requests as `notes` make, each for the fewest notes. It fails if one would gain nothing.
pub(crate) fn merges(notes: Tally, fee: NoteFee) -> Result<Vec<Exchange>, Overflow> {
    let merge = |inputs: Tally| {
        let outputs = Tally::from_iter(fewest(inputs.worth()?, fee));
        (1..INPUTS_MAX)
            .contains(&outputs.count())
            .then_some(Exchange { inputs, outputs })
            .ok_or(Overflow)
    };
    lots(notes, INPUTS_MAX).filter(|lot| lot.count() == INPUTS_MAX).map(merge).collect()
}

/// As [`cover`](crate::plan::change::cover) does for notes.
fn cover(free: Tally, Amount(mut missing): Amount) -> Tally {
    let (mut taken, mut notes) = (Tally::EMPTY, free.denominations());
    while missing > 0
        && let Some(largest) = notes.next_back()
    {
        let covers = |d: &Denomination| d.amount().0 >= missing && free[*d] > taken[*d];
        let next = Denomination::all().find(covers).unwrap_or(largest);
        taken[next] += 1;
        missing = missing.saturating_sub(next.amount().0);
    }
    taken
}

fn cost(notes: Tally, fee: NoteFee) -> Result<Amount, Overflow> {
    notes.worth()?.try_add(fee.times(notes.count())?)
}

fn lots(notes: Tally, size: usize) -> impl Iterator<Item = Tally> {
    let mut rest = notes.denominations();
    (0..notes.count().div_ceil(size)).map(move |_| rest.by_ref().take(size).collect())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::plan::change::tests::denominations;

    proptest! {
        #[test]
        fn every_round_can_be_paid_from_what_the_last_has_left(
            held in denominations(2_000, 14), wanted in denominations(9_000, 11), fee in 0..3u64,
        ) {
            let (mut held, wanted) = (Tally::from_iter(held), Tally::from_iter(wanted));
            let Ok(rounds) = breakdown(held, wanted, NoteFee(Amount(fee))) else {
                prop_assert!(held.worth()?.0 < wanted.worth()?.0 + fee * (2 * wanted.count() as u64 + 200));
                return Ok(());
            };
            prop_assert!(rounds.len() <= 4);
            for round in rounds {
                let spent: Tally = round.iter().flat_map(|it| it.inputs.denominations()).collect();
                prop_assert_eq!(spent.beyond(&held), Tally::EMPTY);
                held = held.beyond(&spent);
                for Exchange { inputs, outputs } in round {
                    let paid = inputs.worth()?.try_sub(outputs.worth()?)?;
                    prop_assert!(NoteFee(Amount(fee)).is_met(outputs.count(), paid));
                    prop_assert!(inputs.count() <= INPUTS_MAX && outputs.count() <= OUTPUTS_MAX);
                    held.extend(outputs.denominations());
                }
            }
            prop_assert_eq!(wanted.beyond(&held), Tally::EMPTY);
        }
    }
}
