//! The denominations of a request: exactly so many in and out, and both sides worth the same.

use harbormint_protocol::Denomination;
use rand::{Rng, RngExt, seq::IteratorRandom};

use crate::bench::workload::Shape;

/// A request without its notes.
pub struct Pattern {
    pub inputs: Vec<Denomination>,
    pub outputs: Vec<Denomination>,
}

impl Pattern {
    /// Draws the side with fewer notes from `exponent`, and splits those to make the other.
    pub fn draw<R: Rng>(shape: Shape, rng: &mut R, exponent: impl Fn(&mut R) -> u8) -> Self {
        let (fewer, more) = (shape.inputs.min(shape.outputs), shape.inputs.max(shape.outputs));
        let mut whole: Vec<u8> = (0..fewer).map(|_| exponent(rng)).collect();
        while whole.iter().map(|exponent| 1 << exponent).sum::<usize>() < more {
            whole[rng.random_range(..fewer)] += 1;
        }

        let mut split = whole.clone();
        while split.len() < more {
            let divisible = split.iter_mut().filter(|exponent| **exponent > 0);
            let half = divisible.choose(rng).expect("the side is worth a unit for each note");
            *half -= 1;
            let half = *half;
            split.push(half);
        }

        let [whole, split] = [whole, split].map(|side| {
            let denomination = |exponent| Denomination::new(exponent).expect("it is below 2^20");
            side.into_iter().map(denomination).collect()
        });
        if shape.inputs == fewer {
            Self { inputs: whole, outputs: split }
        } else {
            Self { inputs: split, outputs: whole }
        }
    }
}

/// What these notes are worth.
pub fn worth(denominations: &[Denomination]) -> u64 {
    denominations.iter().map(|denomination| denomination.amount().0).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::seed::Seed;

    #[test]
    fn every_shape_is_met_exactly_and_balances() {
        let mut rng = Seed(1).rng("", ());
        for (inputs, outputs) in [(1, 1), (1, 16), (12, 10), (256, 1), (255, 256)] {
            for exponents in [1, 20_u8] {
                let shape = Shape { inputs, outputs, weight: 1.0 };
                let pattern = Pattern::draw(shape, &mut rng, |rng| rng.random_range(..exponents));
                assert_eq!((pattern.inputs.len(), pattern.outputs.len()), (inputs, outputs));
                assert_eq!(worth(&pattern.inputs), worth(&pattern.outputs));
            }
        }
    }
}
