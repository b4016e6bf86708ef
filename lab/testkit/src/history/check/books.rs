//! Promise 4: notes against deposits and redemptions, by the reserve's journal.

use std::collections::BTreeMap;

use harbormint_protocol::{Deposit, GuardianId, Payout, RequestId, TransferId};
use rayon::prelude::*;

use super::{Facts, Fate, Promise, Run, Spends, order::Order, sent::value};
use crate::history::{Books, Sums};

/// The mint's account at the reserve.
struct Journal {
    deposits: BTreeMap<TransferId, Deposit>,
    payouts: BTreeMap<RequestId, Payout>,
}

pub fn check(run: &Run, fates: &[Fate], spends: &Spends, order: &Order, facts: &Facts) {
    let deposits =
        facts.reserve_in.iter().map(|&(part, deposit)| (part, deposit.transfer, deposit));
    let journal = Journal {
        deposits: lines(run, deposits),
        payouts: lines(run, facts.reserve_out.iter().copied()),
    };
    check_transfers(run, fates, &journal, facts);
    check_supply(run, fates, spends, &journal);
    if run.is_whole {
        for (guardian, books) in honest_closings(run, facts) {
            if let Err(how) = check_totals(run, order, &journal, &books) {
                run.broken(Promise::TrueBooks, format!("guardian {guardian} {how}"));
            }
        }
    }
}

/// What these `parts` add to the totals of their run.
pub fn sums(run: &Run, parts: u16, order: &Order, facts: &Facts) -> Sums {
    Sums {
        parts,
        accepted: order.accepted.len() as u64,
        redemptions: order.redemptions.len() as u64,
        amendments: run.federation.amendments().0.len() as u64,
        change: change(&order.accepted),
        position: order.accepted.last().map_or(0, |(position, _)| *position),
        closings: honest_closings(run, facts),
        run: run.opening.into(),
    }
}

fn honest_closings(run: &Run, facts: &Facts) -> Vec<(GuardianId, Books)> {
    let honest =
        facts.closings.iter().filter(|(header, at, _)| run.was_honest(header.guardian, *at));
    honest.map(|(header, _, books)| (header.guardian, *books)).collect()
}

/// Notes issued, less notes spent.
fn change(accepted: &[(u64, &Fate)]) -> i128 {
    accepted.par_iter().map(|(_, fate)| fate.sent.issued as i128 - fate.sent.spent() as i128).sum()
}

/// Joins the parts' copies of the journal, in none of which anything may happen twice.
fn lines<K: Ord + Copy + std::fmt::Display, V>(
    run: &Run,
    lines: impl Iterator<Item = (u16, K, V)>,
) -> BTreeMap<K, V> {
    let mut by_part = BTreeMap::new();
    for (part, key, line) in lines {
        if by_part.insert((part, key), line).is_some() {
            run.broken(Promise::ReserveOnce, format!("{key} is in the journal twice"));
        }
    }
    by_part.into_iter().map(|((_, key), line)| (key, line)).collect()
}

fn check_transfers(run: &Run, fates: &[Fate], journal: &Journal, facts: &Facts) {
    let broken = |how| run.broken(Promise::ReserveOnce, how);
    for Fate { sent, .. } in fates.iter().filter(|fate| fate.position.is_some()) {
        if sent.deposit.as_ref().is_some_and(|deposit| !journal.has(deposit)) {
            broken(format!("{} was credited with a deposit that was never made", sent.id));
        }
        if sent.payout.as_deref() != journal.payouts.get(&sent.id) {
            broken(format!("{} was not paid as it asked", sent.id));
        }
    }
    for id in journal.payouts.keys() {
        let fate = fates.binary_search_by_key(id, |fate| fate.sent.id).map(|index| &fates[index]);
        if fate.map_or(run.is_whole, |fate| fate.position.is_none()) {
            broken(format!("{id} was paid, but not accepted"));
        }
    }
    for (guardian, seen, deposit) in &facts.deposits_attested {
        if run.was_honest(*guardian, *seen) && !journal.has(deposit) {
            broken(format!(
                "guardian {guardian} attested {}, which was never made",
                deposit.transfer
            ));
        }
    }
}

/// Counts all that could be minted against what really came in, each note and transfer once.
fn check_supply(run: &Run, fates: &[Fate], spends: &Spends, journal: &Journal) {
    let given_out = |fate: &Fate| {
        let paid = journal.payouts.get(&fate.sent.id).map_or(0, |payout| payout.amount.0.into());
        paid + if fate.is_minted || fate.position.is_some() { fate.sent.issued } else { 0 }
    };
    let given_out: u128 = fates.par_iter().map(given_out).sum();

    let first_takers = spends.inputs.par_chunk_by(|a, b| a.0 == b.0).map(|same| same[0]);
    let (spent, credited) = first_takers
        .filter_map(|(key, by)| Some((key, &by?.sent)))
        .map(|(key, sent)| match sent.notes.iter().find(|note| note.serial == key) {
            Some(note) => (value(note.denomination), 0),
            None if sent.deposit.as_ref().is_some_and(|d| journal.has(d)) => (0, sent.deposited()),
            None => (0, 0),
        })
        .reduce(|| (0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
    if given_out > spent + credited {
        let how = format!(
            "{given_out} was minted or paid, for {spent} in notes and {credited} in deposits"
        );
        run.broken(Promise::NoInflation, how);
    }

    let issued = fates.par_iter().filter(|fate| fate.position.is_some()).map(|f| f.sent.issued);
    let ever = u128::from(run.opening.outstanding.0) + issued.sum::<u128>();
    if spent > ever {
        run.broken(Promise::NoInflation, format!("{spent} was spent, but only {ever} ever issued"));
    }
}

fn check_totals(run: &Run, order: &Order, journal: &Journal, books: &Books) -> Result<(), String> {
    let position = books.position.0;
    let outstanding = i128::from(run.opening.outstanding.0) + change(order.up_to(position));
    if outstanding != i128::from(books.outstanding.0) {
        return Err(format!(
            "has {} outstanding at {position}, not {outstanding}",
            books.outstanding
        ));
    }
    let acknowledged = order.gaps_up_to(run, position) as usize;
    let ordered = order.redemptions_up_to(position).len();
    if (books.unpaid.0 == 0) != (acknowledged == ordered) || acknowledged > journal.payouts.len() {
        return Err(format!("owes {} with {acknowledged} of {ordered} payouts made", books.unpaid));
    }
    Ok(())
}

impl Journal {
    fn has(&self, deposit: &Deposit) -> bool {
        self.deposits.get(&deposit.transfer) == Some(deposit)
    }
}
