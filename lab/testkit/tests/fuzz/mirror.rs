//! What the reserve and the guardians send each other of the mirror.

use borsh::BorshDeserialize;
use harbormint_mirror::{
    Record,
    wire::{Fetch, Offer, Poll},
};
use harbormint_protocol::{decode, encode};
use harbormint_reserve::wire::{Signed, Statement};

use crate::samples::*;

/// [`CONTENTS`] under `key(1)`. Sealing draws a salt, and a seed must be the same in every run.
const RECORD: &str = "\
    0000000000000000000000000000000000000000000000000000000000000000000000000000000000000000\
    0000000000000000000000000080df8ec0c8c2b02dd061dd9921313f6c58303245c3d4c8875e79f60e972cfe\
    bc1d00000063be3b019df3bb27afffdcb525bca2113991e57cbc976440a05d29316a";
const CONTENTS: &[u8] = b"a commit";

fn record() -> Record {
    decode(&hex::decode(RECORD).unwrap()).unwrap()
}

#[test]
fn pages() {
    assert_eq!(record().open(&key(1)).unwrap(), CONTENTS);
    let (seeds, reserve) = ([vec![], vec![record(), record()]], key(1));
    target("mirror's page", seeds).with_byte_strings().run(canonical::<Vec<Record>>, |page| {
        for it in page {
            assert!(it.open(&reserve).is_none() || it.head() == record().head());
        }
    });
}

#[test]
fn calls() {
    let poll = Poll { mint: federation().id(), nonce: NONCE, held: record().head() };
    let offer = |records| Offer { nonce: NONCE, first: 1, records };
    signed("mirror's poll", [poll]);
    signed("mirror's offer", [None, Some(vec![record()])].map(offer));
    signed("mirror's fetch", [Fetch::Last, Fetch::After(1)]);
}

/// Nothing opens but what was signed.
fn signed<S: Statement + BorshDeserialize, const N: usize>(name: &'static str, statements: [S; N]) {
    let (true_ones, signer) = (statements.each_ref().map(encode), key(1).public());
    let seeds = statements.map(|it| Signed::new(&key(1), it));
    target(name, seeds).with_byte_strings().check_every(10).run(canonical::<Signed<S>>, |it| {
        assert!(it.open(&signer).is_none_or(|said| true_ones.contains(&encode(&said))));
    });
}
