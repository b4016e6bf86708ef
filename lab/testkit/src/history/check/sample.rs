//! The curve arithmetic, for the accepted requests in the sample.

use std::{collections::BTreeSet, sync::Arc};

use harbormint_crypto::{
    bls::{self, BlindedMessage, EncodedPoint},
    ed25519::{self, Signed},
};
use harbormint_protocol::{Request, RequestId};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use rayon::prelude::*;

use super::{Facts, Fate, Promise, Run, accepted, facts::Sharer, matching};

/// A request and its copies.
type Case<'a> = (RequestId, &'a [Arc<Request>]);

/// A list of shares, or under `None` of blind signatures.
type Points = (RequestId, Option<Sharer>, Vec<EncodedPoint>);

/// Enough to share the pairings, and few enough to keep all cores busy.
const BATCH_REQUESTS: usize = 256;

pub fn check(run: &Run, fates: &[Fate], facts: &Facts) {
    let cases: Vec<Case> = accepted(fates)
        .filter_map(|(_, fate)| Some((fate.sent.id, fate.copies.as_deref()?)))
        .collect();
    run.note(|verdict| verdict.tally.sampled = cases.len() as u64);

    let is_trusted = |((_, by, _), seen): &&(Points, _)| {
        by.is_none_or(|(guardian, _)| run.was_honest(guardian, *seen))
    };
    let trusted = facts.sampled_points.iter().filter(is_trusted);
    let mut points: Vec<_> = trusted.map(|(points, _)| points).collect();
    points.par_sort_unstable();
    points.dedup();

    cases.par_chunks(BATCH_REQUESTS).for_each(|batch| {
        // The weights need only be unknown to whoever made the record.
        let mut rng = ChaCha20Rng::from_rng(&mut rand::rng());
        check_requests(run, batch, &mut rng);
        check_points(run, batch, &points, &mut rng);
    });
}

/// An accepted request has a copy in which every note is genuine and every owner signed.
fn check_requests(run: &Run, batch: &[Case], rng: &mut ChaCha20Rng) {
    let copies: Vec<_> =
        batch.iter().flat_map(|&(id, copies)| copies.iter().map(move |copy| (id, copy))).collect();
    let (mut witnesses, mut notes) = ((vec![], vec![]), (vec![], vec![]));
    for (index, (id, request)) in copies.iter().enumerate() {
        let signed = |(key, &signature)| (index, Signed { key, message: id.0, signature });
        witnesses.extend(request.signers().into_iter().zip(&request.witnesses).map(signed));
        notes.extend(request.inputs.notes().iter().filter_map(|note| {
            let key = run.federation.keyset(note.keyset)?.mint_key(note.denomination);
            Some((index, (key, &note.serial.0, &note.signature)))
        }));
    }
    let unsigned = ed25519::find_invalid(&witnesses.1, rng).into_iter().map(|i| witnesses.0[i]);
    let forged = bls::find_invalid(&notes.1, rng).into_iter().map(|i| notes.0[i]);
    let bad: BTreeSet<usize> = unsigned.chain(forged).collect();
    let sound = copies.iter().enumerate().filter(|(index, _)| !bad.contains(index));
    let sound: BTreeSet<_> = sound.map(|(_, (id, _))| id).collect();
    for (id, _) in batch.iter().filter(|(id, copies)| !copies.is_empty() && !sound.contains(id)) {
        run.broken(Promise::OnlySoundRequests, format!("{id} has a forged note or a bad witness"));
    }
}

/// Honest guardians' shares, and the signatures that clients kept, are the right ones.
fn check_points(run: &Run, batch: &[Case], points: &[&Points], rng: &mut ChaCha20Rng) {
    let (mut owners, mut items) = (Vec::new(), Vec::new());
    for &(id, copies) in batch {
        let Some(terms) = copies.first().map(|request| &request.terms) else { continue };
        let Some(keyset) = run.federation.keyset(terms.keyset) else { continue };
        let lists = matching(points, id, |(id, ..)| *id);
        for (index, output) in terms.outputs.iter().enumerate() {
            let Some(blinded) = BlindedMessage::decode(&output.blinded) else {
                run.broken(
                    Promise::OnlySoundRequests,
                    format!("{id} has an output that is no point"),
                );
                continue;
            };
            for (_, by, list) in lists.iter().filter(|(.., list)| index < list.len()) {
                let mint_key = keyset.mint_key(output.denomination);
                let share_key = |(guardian, roster): Sharer| {
                    let roster = &run.rosters[usize::from(roster)];
                    let seat = roster.seat(guardian)?;
                    roster.federation.share_key(keyset.id(), output.denomination, seat)
                };
                let Some(key) = by.map_or(Some(mint_key), share_key) else {
                    let how = format!("{id} got a share that no key of its signer's roster checks");
                    run.broken(Promise::Collectable, how);
                    continue;
                };
                owners.push((id, *by));
                items.push((key, blinded, &list[index]));
            }
        }
    }
    let items: Vec<_> = items.iter().map(|(key, blinded, point)| (*key, blinded, *point)).collect();
    for bad in bls::find_invalid_blind(&items, rng) {
        let how = match owners[bad] {
            (id, Some((guardian, _))) => format!("{id} got a bad share from guardian {guardian}"),
            (id, None) => format!("{id} got a bad signature"),
        };
        run.broken(Promise::Collectable, how);
    }
}
