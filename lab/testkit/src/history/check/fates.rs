//! What became of each request, going by all that honest guardians signed about it.

use std::{mem, sync::Arc};

use harbormint_protocol::{Conflict, Request};
use rayon::prelude::*;

use super::{
    Facts, Guardians, Moment, Promise, Run, Size,
    facts::{Points, Said, Sighting},
    matching,
    rosters::BySize,
    sent::Sent,
};

/// A request and its end.
pub struct Fate {
    /// Its first sending.
    pub sent: Sent,
    /// Whether one clock saw all its sendings, so that `sent.at` is known to be the first.
    pub has_one_sender: bool,
    /// Whether some copy was meant to be accepted.
    pub is_meant: bool,
    /// Its copies that have no flaw. `None` if one of them is not in the sample.
    pub copies: Option<Vec<Arc<Request>>>,
    /// Where an honest guardian says that it was accepted.
    pub position: Option<u64>,
    /// When its sender first had t guardians' word for that.
    pub receipt_at: Option<Moment>,
    /// Each reason for which an honest guardian refused it, and when that was first seen.
    pub refusals: Vec<(Conflict, Moment)>,
    /// Whether its signatures were seen, or the shares seen and f more would make them.
    pub is_minted: bool,
}

/// Every request that was sent, in the order of their ids.
pub fn decide(run: &Run, facts: &mut Facts) -> Vec<Fate> {
    let (mut sent, mut sightings) = (mem::take(&mut facts.sent), mem::take(&mut facts.sightings));
    sent.par_sort_unstable_by_key(|sent| (sent.id, sent.at));
    sightings.par_sort_unstable_by_key(|sighting| (sighting.id, sighting.at));

    let mut fates = Vec::with_capacity(sent.len());
    let mut sendings = sent.into_iter().peekable();
    let mut again = Vec::new();
    while let Some(first) = sendings.next() {
        let id = first.id;
        again.extend(std::iter::from_fn(|| sendings.next_if(|next| next.id == id)));
        fates.push(Fate::new(first, &again));
        again.clear();
    }
    fates.par_iter_mut().for_each(|fate| {
        let own = matching(&sightings, fate.sent.id, |sighting| sighting.id);
        fate.weigh_outcomes(run, own);
        fate.weigh_shares(run, own);
    });

    sightings.par_chunk_by(|a, b| a.id == b.id).for_each(|same| {
        let id = same[0].id;
        let is_gain = |s: &Sighting| !matches!(s.said, Said::Refused(_)) && s.is_binding(run);
        if same.iter().any(is_gain) && fates.binary_search_by_key(&id, |f| f.sent.id).is_err() {
            run.broken(Promise::NoTheft, format!("{id} was accepted, but never sent"));
        }
    });
    run.note(|verdict| {
        verdict.tally.requests = fates.len() as u64;
        verdict.tally.accepted = fates.iter().filter(|f| f.position.is_some()).count() as u64;
        verdict.tally.refused = fates.iter().filter(|f| !f.refusals.is_empty()).count() as u64;
    });
    fates
}

impl Fate {
    fn new(mut first: Sent, again: &[Sent]) -> Self {
        let all = || [&first].into_iter().chain(again);
        // A copy may be recorded twice: as it was made, and again inside a frame.
        let mut copies: Vec<_> = all().filter(|sent| sent.flaw.is_none()).collect();
        copies.sort_by_key(|sent| (sent.copy, !sent.suspect));
        copies.dedup_by_key(|sent| sent.copy);

        let has_one_sender = all().all(|sent| sent.at.part == first.at.part);
        let is_meant = copies.iter().any(|sent| !sent.suspect);
        let is_flawed = copies.is_empty();
        let copies = copies.iter().map(|sent| sent.whole.clone()).collect();
        first.flaw = first.flaw.filter(|_| is_flawed);
        let (position, receipt_at, refusals, is_minted) = (None, None, Vec::new(), false);
        Self {
            sent: first,
            has_one_sender,
            is_meant,
            copies,
            position,
            receipt_at,
            refusals,
            is_minted,
        }
    }

    fn weigh_outcomes(&mut self, run: &Run, sightings: &[Sighting]) {
        let id = self.sent.id;
        for sighting in sightings.iter().filter(|sighting| sighting.is_binding(run)) {
            match &sighting.said {
                Said::Accepted { position, payout, .. } => {
                    let first = *self.position.get_or_insert(*position);
                    if first != *position {
                        run.broken(
                            Promise::OneAnswer,
                            format!("{id} is at {first} and at {position}"),
                        );
                    }
                    if *payout != self.sent.payout {
                        run.broken(Promise::NoTheft, format!("{id} was given another payout"));
                    }
                }
                Said::Refused(why) if self.refusals.iter().all(|(known, _)| known != why) => {
                    self.refusals.push((*why, sighting.at));
                }
                _ => {}
            }
        }
        let Some(accepted_at) = self.position else { return };
        if !self.refusals.is_empty() {
            run.broken(Promise::OneAnswer, format!("{id} was both accepted and refused"));
        }
        if let Some(flaw) = self.sent.flaw {
            run.broken(Promise::OnlySoundRequests, format!("{id} {flaw}"));
        }
        let mut signers = BySize::default();
        for sighting in sightings.iter().filter(|sighting| sighting.at.part == self.sent.at.part) {
            if let Said::Accepted { position, in_record: false, .. } = sighting.said
                && position == accepted_at
                && signers.add(sighting.size, sighting.signers) >= sighting.size.quorum()
            {
                self.receipt_at = Some(sighting.at);
                break;
            }
        }
    }

    fn weigh_shares(&mut self, run: &Run, sightings: &[Sighting]) {
        let (id, outputs) = (self.sent.id, self.sent.outputs);
        // The mint's own signatures have no signer, and are the same at every size.
        let mut seen: Vec<(Option<(Guardians, Size)>, Points)> = Vec::new();
        let (mut sharers, mut honest_sharers) = (BySize::default(), BySize::default());
        let mut is_collected = outputs == 0;
        for &Sighting { signers, size, at, ref said, .. } in sightings {
            let points = match said {
                Said::Shares(points) | Said::Signatures(points) => *points,
                Said::GaveUp if self.position.is_some() => {
                    run.broken(Promise::Collectable, format!("{id} was asked for in vain"));
                    continue;
                }
                _ => continue,
            };
            is_collected |= signers == 0 || sharers.add(size, signers) >= size.quorum();
            if signers & run.cheats.excused(at) != 0 {
                continue;
            }
            self.is_minted |=
                signers == 0 || honest_sharers.add(size, signers) + size.faults() >= size.quorum();
            let source = (signers != 0).then_some((signers, size));
            match seen.iter().find(|(known, _)| *known == source) {
                None => seen.push((source, points)),
                Some((_, first)) if *first == points => {}
                Some(_) => run.broken(Promise::OneAnswer, format!("{id} was signed in two ways")),
            }
        }
        if seen.iter().any(|(_, points)| points.count as usize != outputs) {
            run.broken(Promise::Collectable, format!("{id} did not get one signature an output"));
        }
        if !seen.is_empty() && self.position.is_none() {
            run.broken(Promise::NoInflation, format!("{id} was signed, but not accepted"));
        }
        if self.receipt_at.is_some() && !is_collected {
            run.broken(Promise::Collectable, format!("{id} has a receipt, but no signatures"));
        }
    }
}

impl Sighting {
    fn is_binding(&self, run: &Run) -> bool {
        run.is_binding(self.signers, self.size, run.cheats.excused(self.at))
    }
}
