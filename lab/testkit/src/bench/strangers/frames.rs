//! What strangers ask: every query that makes a guardian read a page or sign again.

use std::sync::Arc;

use bytes::Bytes;
use harbormint_crypto::{bls::EncodedPoint, ed25519::Signature};
use harbormint_protocol::{
    Account, Amount, Denomination, Federation, Inputs, Nonce, Note, Payout, Query, Request, Serial,
    Tag, Terms, encode, limits::READ_ITEMS_MAX,
};
use rand::{Rng, RngExt, seq::SliceRandom};
use rayon::prelude::*;

use crate::bench::{Seed, prepare::Known};

/// A frame of each dearer kind, which costs the stranger more for a look-up, comes this seldom.
const CHECKS_PER_OTHER_FRAME: usize = 4;

/// Frames of 256 look-ups each, in random order.
///
/// Half of the checks repeat one serial, which a cache would answer but only de-duplication makes
/// cheap. The others never repeat one, so neither helps.
pub fn reads(seed: Seed, known: &Known, federation: &Federation) -> Vec<Bytes> {
    let rng = &mut seed.rng("flood", ());
    let (mut serials, mut requests): (Vec<_>, Vec<_>) =
        (known.serials().collect(), known.requests().collect());
    serials.shuffle(rng);
    requests.shuffle(rng);
    let mut requests = requests.chunks(READ_ITEMS_MAX).cycle();

    let mut frames = Vec::new();
    for (number, some) in serials.chunks(READ_ITEMS_MAX).enumerate() {
        for serials in [some.to_vec(), vec![some[0]; READ_ITEMS_MAX]] {
            frames.push(frame(&[Query::Check { nonce: Nonce(rng.random()), serials }]));
        }
        if number.is_multiple_of(CHECKS_PER_OTHER_FRAME) {
            let requests = requests.next().expect("some requests are preloaded");
            let tags = requests.iter().map(|(_, tag)| *tag).collect();
            let watches: Vec<_> =
                requests.iter().map(|&(id, tag)| Query::Watch { id, tag }).collect();
            frames.push(frame(&[Query::Find { nonce: Nonce(rng.random()), tags }]));
            frames.push(frame(&watches));
            frames.push(frame(&[Query::Inquire(Arc::new(unsigned_spend(federation, some, rng)))]));
        }
    }
    frames.shuffle(rng);
    frames
}

/// A frame for each large accepted request, which asks for its 256 shares again.
pub fn collects(known: &Known) -> Vec<Bytes> {
    let collect = |number| frame(&[Query::Collect(known.summary(number))]);
    known.large().into_par_iter().map(collect).collect()
}

/// A request of the right shape. An inquiry looks its notes up and verifies none of them.
fn unsigned_spend(federation: &Federation, serials: &[Serial], rng: &mut impl Rng) -> Request {
    let keyset = federation.active_keyset().id();
    let denomination = Denomination::new(0).expect("there is a smallest note");
    let note = |&serial| Note { keyset, denomination, serial, signature: EncodedPoint([0; 96]) };
    let payout = Payout { account: Account(rng.random()), amount: Amount(serials.len() as u64) };
    Request {
        inputs: Inputs::Notes(serials.iter().map(note).collect()),
        terms: Terms { tag: Tag(rng.random()), keyset, outputs: Vec::new(), payout: Some(payout) },
        witnesses: vec![Signature([0; 64]); 1 + serials.len()],
    }
}

fn frame(queries: &[Query]) -> Bytes {
    encode(queries).into()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use harbormint_protocol::{Dealt, decode};

    use super::*;
    use crate::bench::{Setup, workload::tests::minimal};

    #[test]
    fn reads_are_of_every_kind_and_none_is_turned_away_for_its_shape() {
        let workload = minimal("[[fault]]\nkind = 'flood_reads'\nguardians = [0]").unwrap();
        let setup = Setup { workload, seed: Seed(1), generators: 1 };
        let federation = Dealt::new(4, &mut setup.seed.rng("", ()), |_| ()).unwrap().federation;
        let frames = reads(setup.seed, &Known::new(&setup, &federation), &federation);
        let queries = frames.iter().flat_map(|frame| decode::<Vec<Query>>(frame).unwrap());
        let kind = |query| match query {
            Query::Check { serials, .. } if serials[0] == serials[1] => "repeat",
            Query::Check { .. } => "check",
            Query::Find { .. } => "find",
            Query::Watch { .. } => "watch",
            Query::Inquire(request) if request.check_shape(&federation).is_ok() => "inquire",
            _ => "useless",
        };
        let kinds: BTreeSet<_> = queries.map(kind).collect();
        assert_eq!(kinds, ["repeat", "check", "find", "watch", "inquire"].into());
    }
}
