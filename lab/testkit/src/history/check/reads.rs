//! Promises 3, 5 and 8: reads are true and fresh, and in the end no request is left in doubt.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use harbormint_protocol::Nonce;
use rayon::prelude::*;

use super::{
    Facts, Fate, Moment, Promise, Roster, Run, Spends, bit,
    facts::{Belief, Reading},
    order::Timeline,
};

pub fn check(run: &Run, fates: &[Fate], spends: &Spends, facts: &Facts) {
    let mut asked = HashMap::new();
    for &(nonce, at) in &facts.asked {
        asked.entry(nonce).and_modify(|first: &mut Moment| *first = at.min(*first)).or_insert(at);
    }
    let is_honest = |&&Reading { guardian, seen, nonce, .. }: &&Reading| {
        run.cheats.excused_since(asked.get(&nonce).copied(), seen) & bit(guardian) == 0
    };
    let honest: Vec<_> = facts.readings.iter().filter(is_honest).collect();
    honest.par_iter().for_each(|reading| check_truth(run, spends, reading));
    check_freshness(run, &honest, &asked, facts);
    facts.beliefs.par_iter().for_each(|belief| check_belief(run, spends, belief));
    check_endings(run, fates, &honest, facts);
    run.note(|verdict| verdict.tally.readings = facts.readings.len() as u64);
}

/// An honest guardian says exactly what the ledger held at the position that it names.
fn check_truth(run: &Run, spends: &Spends, reading: &Reading) {
    let Reading { guardian, position, .. } = *reading;
    let is_applied = |fate: &Fate| fate.position <= Some(position);
    let is_spent = |serial| spends.spender(serial).is_some_and(|by| by.is_none_or(is_applied));
    let record = |tag| {
        spends.tag_user(tag).filter(|fate| is_applied(fate)).map(|f| (f.sent.id, f.sent.record))
    };
    if reading.notes.iter().any(|&(serial, spent)| spent != is_spent(serial))
        || reading.tags.iter().any(|&(tag, found)| found != record(tag))
    {
        run.broken(Promise::FreshReads, format!("guardian {guardian} misread position {position}"));
    }
}

/// An honest guardian never answers from before anything that it had signed when it was asked.
fn check_freshness(
    run: &Run,
    readings: &[&Reading],
    asked: &HashMap<Nonce, Moment>,
    facts: &Facts,
) {
    let timeline = |guardian| {
        let own = facts.progress.iter().filter(|(signer, ..)| *signer == guardian);
        let own = own.filter(|(_, seen, _)| run.was_honest(guardian, *seen));
        Timeline::new(own.map(|&(_, at, position)| (at, position)).collect())
    };
    let ever = BTreeSet::from_iter(run.rosters.iter().flat_map(|it| it.guardians.clone()));
    let signed: Vec<_> = ever.into_iter().map(timeline).collect();
    readings.par_iter().for_each(|&&Reading { guardian, nonce, position, .. }| {
        let before = asked.get(&nonce).map_or(0, |&at| signed[guardian.index()].before(at));
        let floor = before.max(run.opening.mark.position.0);
        if position < floor {
            let has_lost_disk = facts.lost_disks.iter().any(|(loser, _)| *loser == guardian);
            let promise = if has_lost_disk { Promise::CatchUp } else { Promise::FreshReads };
            run.broken(
                promise,
                format!("guardian {guardian} went back from {floor} to {position}"),
            );
        }
    });
}

fn check_belief(run: &Run, spends: &Spends, belief: &Belief) {
    for &(serial, spent) in &belief.notes {
        let is_wrong = match spends.spender(serial) {
            None => spent,
            Some(None) => !spent,
            Some(Some(by)) if spent => by.has_one_sender && belief.answered.is_before(by.sent.at),
            Some(Some(by)) => by.receipt_at.is_some_and(|at| at.is_before(belief.asked)),
        };
        if is_wrong {
            let state = if spent { "spent" } else { "unspent" };
            let how = format!("a client took a note for {state} at {} µs", belief.asked.time_us);
            run.broken(Promise::FreshReads, how);
        }
    }
}

/// A request without an outcome must be shown to be absent after its part's last acceptance.
fn check_endings(run: &Run, fates: &[Fate], readings: &[&Reading], facts: &Facts) {
    let mut last_accepted = BTreeMap::new();
    for fate in fates {
        let last = last_accepted.entry(fate.sent.at.part).or_insert(0);
        *last = fate.position.unwrap_or(0).max(*last);
    }
    let mut read_at = HashMap::new();
    for reading in readings {
        for (tag, _) in &reading.tags {
            let latest = read_at.entry(*tag).or_insert(0);
            *latest = reading.position.max(*latest);
        }
    }
    for fate in fates.iter().filter(|f| f.is_meant && f.position.is_none() && f.refusals.is_empty())
    {
        if read_at.get(&fate.sent.tag) < last_accepted.get(&fate.sent.at.part) {
            run.broken(Promise::Service, format!("{} never ended", fate.sent.id));
        }
    }

    let Roster { guardians, size, .. } = &run.rosters[0];
    let honest = || guardians.iter().copied().filter(|guardian| run.is_honest(*guardian));
    let is_current = |guardian| {
        facts.closings.iter().any(|(header, at, _)| {
            let last = last_accepted.get(&at.part).copied().unwrap_or(0);
            header.guardian == guardian && header.mark.position.0 >= last
        })
    };
    let current = guardians.iter().copied().filter(|&guardian| is_current(guardian));
    let current = current.fold(0, |all, guardian| all | bit(guardian));
    if !run.is_binding(current, *size, run.cheats.ever()) {
        run.broken(Promise::Service, "no honest guardian closed the record up to date".into());
    }
    run.note(|verdict| {
        verdict.behind = honest().filter(|&guardian| !is_current(guardian)).collect()
    });
}
