//! Requests that have the size and the sums of true ones, and random bytes for all else.

use std::collections::VecDeque;

use harbormint_crypto::{bls::EncodedPoint, ed25519::Signature};
use harbormint_protocol::{
    Denomination, Inputs, KeysetId, Note, Output, Request, Serial, Tag, Terms,
    limits::{INPUTS_MAX, OUTPUTS_MAX},
};
use rand::Rng;

use crate::bench::workload::Shape;

/// Each request is worth two to this power, which can be split into as many notes as it may have.
const WORTH_EXPONENT: u8 = (INPUTS_MAX + OUTPUTS_MAX).ilog2() as u8;

pub fn make_up(shape: Shape, keyset: KeysetId, rng: &mut impl Rng) -> Request {
    let point = EncodedPoint(bytes(rng));
    let note =
        |denomination| Note { keyset, denomination, serial: Serial(bytes(rng)), signature: point };
    let inputs = Inputs::Notes(split(shape.inputs).map(note).collect());
    let outputs = split(shape.outputs).map(|denomination| Output { denomination, blinded: point });
    let terms = Terms { tag: Tag(bytes(rng)), keyset, outputs: outputs.collect(), payout: None };
    Request { inputs, terms, witnesses: vec![Signature(bytes(rng)); shape.inputs + 1] }
}

fn split(notes: usize) -> impl Iterator<Item = Denomination> {
    let mut exponents = VecDeque::from([WORTH_EXPONENT]);
    while exponents.len() < notes {
        let largest = exponents.pop_front().expect("there is always a note");
        exponents.extend([largest - 1; 2]);
    }
    exponents.into_iter().filter_map(Denomination::new)
}

fn bytes<const N: usize>(rng: &mut impl Rng) -> [u8; N] {
    let mut bytes = [0; N];
    rng.fill_bytes(&mut bytes);
    bytes
}

#[cfg(test)]
mod tests {
    use harbormint_protocol::Dealt;

    use super::*;
    use crate::bench::Seed;

    #[test]
    fn every_shape_that_a_workload_may_have_is_balanced() {
        let rng = &mut Seed(0).rng("requests", ());
        let federation = Dealt::new(4, rng, |_| ()).unwrap().federation;
        for (inputs, outputs) in [(1, 1), (7, 6), (1, OUTPUTS_MAX), (INPUTS_MAX, 3)] {
            let shape = Shape { inputs, outputs, weight: 1.0 };
            let request = make_up(shape, federation.active_keyset().id(), rng);
            assert_eq!(
                (request.inputs.notes().len(), request.terms.outputs.len()),
                (inputs, outputs)
            );
            assert_eq!(request.check_shape(&federation), Ok(()));
        }
    }
}
