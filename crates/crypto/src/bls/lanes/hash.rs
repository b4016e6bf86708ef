//! RFC 9380's hash to the curve, all but the last step: the cofactor is not cleared.
//!
//! A message gives two elements u. Each has two candidates for x on a curve y² = g(x), of which just one
//! makes g a square (section 6.6.2). The two points are added, and taken to our curve by an isogeny.
//!
//! A [`Hint`] is y₀ + y₁, and which candidates those belong to. Then y₀ − y₁ = (g(x₀) − g(x₁))/hint.
//! Signs are fixed afterwards, so roots that square right give the standard hash, whoever made the hint.

use std::{array, iter};

use super::{Affine, Curve, Unreduced, constants::*, fast};
use crate::{
    bls::{
        DST,
        field::{Fe, Field, Lanes, loose, tight},
    },
    sha::sha256_each,
};

crate::byte_array! {
    /// Spares whoever hashes a serial to the curve its two square roots. A wrong one only costs time.
    pub struct Hint([u8; 48]);
}

/// The bits of a hint's first byte that stand for the second candidate of each element.
const SECOND: [u8; 2] = [0x80, 0x40];

/// Every divisor below is zero for a few values of the hash's output, and for no hint.
const PREIMAGE: &str = "that takes a preimage of SHA-256";

pub(super) struct Constants<F> {
    a: Fe<F>,
    minus_b: Fe<F>,
    minus_b_over_a: Fe<F>,
    eleven: Fe<F>,
    root_of_minus_11_cubed: Fe<F>,
    /// Each from its leading coefficient down, with all the others negated.
    polynomials: [Vec<Fe<F>>; 3],
}

/// An element u, and its two candidates for x.
struct Candidates<F> {
    u: Fe<F>,
    xs: [Fe<F>; 2],
}

impl<F: Field> Constants<F> {
    pub fn new(parse: impl Fn(&str) -> Fe<F>) -> Self {
        let polynomial = |coefficients: &[&str]| {
            let mut all = coefficients.iter().rev().map(|it| parse(it));
            all.next().into_iter().chain(all.map(|it| it.negative())).collect()
        };
        Self {
            a: parse(A),
            minus_b: parse(B).negative(),
            minus_b_over_a: parse(MINUS_B_OVER_A),
            eleven: parse("0b"),
            root_of_minus_11_cubed: parse(ROOT_OF_MINUS_11_CUBED),
            polynomials: [X_NUMERATOR, Y_NUMERATOR, KERNEL].map(polynomial),
        }
    }
}

impl<F: Field> Curve<F> {
    /// The two elements of each message: `hash_to_field` by `expand_message_xmd`, in sections 5.2 and 5.3.1.
    pub fn elements(&self, messages: &[&[u8; 32]]) -> Vec<[Unreduced; 2]> {
        // Each hash begins with zeros or not, has 32 bytes that vary, and ends with a counter and the suite.
        let hash = |zeros: usize, values: &[[u8; 32]], counter: &[u8]| {
            let template = [&[0; 96][..zeros + 32], counter, DST, &[DST.len() as u8]].concat();
            fast!(self, sha256_each(&template, zeros, values))
        };
        let seeds = hash(64, &Vec::from_iter(messages.iter().map(|it| **it)), &[0, 128, 0]);
        let (mut mixed, mut elements) = (seeds.clone(), vec![[[[0; 32]; 2]; 2]; messages.len()]);
        for counter in 0..4 {
            for (index, block) in hash(0, &mixed, &[counter as u8 + 1]).into_iter().enumerate() {
                mixed[index] = array::from_fn(|at| seeds[index][at] ^ block[at]);
                elements[index][counter / 2][counter % 2] = block;
            }
        }
        elements
    }

    /// The point of each pair of `elements`. Hints that are missing or wrong are made afresh.
    pub fn map(&self, elements: &[[Unreduced; 2]], hints: &mut [Option<Hint>]) -> Vec<Affine<F>> {
        assert_eq!(elements.len(), hints.len());
        let candidates = self.candidates(elements);
        let mut attempt = || {
            let missing: Vec<_> =
                (0..hints.len()).filter(|index| hints[*index].is_none()).collect();
            let made = match missing.len() == hints.len() {
                true => self.make_hints(&candidates),
                false => self.make_hints(
                    &self.candidates(&Vec::from_iter(missing.iter().map(|it| elements[*it]))),
                ),
            };
            iter::zip(missing, made).for_each(|(index, hint)| hints[index] = Some(hint));

            let (halves, right) =
                self.follow_hints(&candidates, &Vec::from_iter(hints.iter().flatten()));
            for (index, hint) in hints.iter_mut().enumerate() {
                hint.take_if(|_| !self.has(&right, index));
            }
            hints.iter().all(Option::is_some).then_some(halves)
        };
        let [mut points, others] = attempt().or_else(attempt).expect(PREIMAGE);
        // The isogeny respects addition, so it need only be applied to the sum.
        self.add_distinct(&mut points, &others).expect(PREIMAGE);
        self.apply_isogeny(&mut points);
        points
    }

    /// Two for each group.
    fn candidates(&self, elements: &[[Unreduced; 2]]) -> Vec<Candidates<F>> {
        fast!(self, {
            let len = 2 * elements.len().div_ceil(F::LANES);
            let (mut candidates, mut divisors) = (Vec::with_capacity(len), Vec::with_capacity(len));
            for group in elements.chunks(F::LANES) {
                for half in [0, 1] {
                    let u = self.reduce(|lane| &group[lane.min(group.len() - 1)][half]);
                    let scaled = u.square().mul(&self.map.eleven);
                    divisors.push(loose([&scaled.square(), &scaled], []));
                    candidates.push(Candidates { u, xs: [scaled; 2] });
                }
            }
            for (it, inverse) in
                candidates.iter_mut().zip(&self.inverses(&divisors).expect(PREIMAGE))
            {
                it.xs[0] = loose([inverse, &self.one], []).mul(&self.map.minus_b_over_a);
                it.xs[1] = it.xs[1].mul(&it.xs[0]);
            }
            candidates
        })
    }

    /// One for every lane.
    fn make_hints(&self, candidates: &[Candidates<F>]) -> Vec<Hint> {
        fast!(self, {
            let mut hints = Vec::with_capacity(candidates.len() / 2 * F::LANES);
            for pair in candidates.chunks(2) {
                let squares = [self.cubic(&pair[0].xs[0]), self.cubic(&pair[1].xs[0])];
                let (mut roots, mut second) = (self.roots(&squares), [0; 2]);
                for (half, (y, Candidates { u, .. })) in roots.iter_mut().zip(pair).enumerate() {
                    // If g is no square, y² is its negative, and the other's g is (11·u²)³ times it.
                    second[half] = !y.square().equal(&squares[half]);
                    let other = y.mul(&u.square().mul(u)).mul(&self.map.root_of_minus_11_cubed);
                    *y = y.select(second[half], &other);
                }
                let sums = self.write(&tight([&roots[0], &roots[1]], []));
                for (lane, mut hint) in sums.into_iter().enumerate().take(F::LANES) {
                    hint[0] |=
                        (second[0] >> lane & 1) * SECOND[0] + (second[1] >> lane & 1) * SECOND[1];
                    hints.push(Hint(hint));
                }
            }
            hints
        })
    }

    /// Each element's point, and the lanes in which the hint was right.
    fn follow_hints(
        &self,
        candidates: &[Candidates<F>],
        hints: &[&Hint],
    ) -> ([Vec<Affine<F>>; 2], Vec<Lanes>) {
        fast!(self, {
            let groups = candidates.len() / 2;
            let mut halves = [Vec::with_capacity(groups), Vec::with_capacity(groups)];
            let mut sums = Vec::with_capacity(groups);
            for (pair, hints) in candidates.chunks(2).zip(hints.chunks(F::LANES)) {
                let hint = |lane: usize| &hints[lane.min(hints.len() - 1)].0;
                for (half, Candidates { xs, .. }) in pair.iter().enumerate() {
                    let is_second = |lane| Lanes::from(hint(lane)[0] & SECOND[half] != 0) << lane;
                    let x = xs[0].select((0..F::LANES).map(is_second).sum(), &xs[1]);
                    // For now it holds y².
                    halves[half].push(Affine { y: self.cubic(&x), x });
                }
                let (sum, _) = self.read(hint);
                sums.push(sum.select(sum.equal(&self.zero), &self.one));
            }

            let (inverses, mut right) = (self.inverses(&sums).expect("none is zero"), Vec::new());
            for (group, (sum, inverse)) in sums.iter().zip(&inverses).enumerate() {
                let difference = loose([&halves[0][group].y], [&halves[1][group].y]).mul(inverse);
                let first = loose([sum, &difference], []).mul(&self.half);
                // The second root then squares right too.
                right.push(first.square().equal(&halves[0][group].y));
                for (half, y) in [first, tight([sum], [&first])].iter().enumerate() {
                    let differs = self.is_odd(&candidates[2 * group + half].u) ^ self.is_odd(y);
                    halves[half][group].y = y.select(differs, &y.negative());
                }
            }
            (halves, right)
        })
    }

    #[inline(always)]
    fn cubic(&self, x: &Fe<F>) -> Fe<F> {
        loose([&x.square(), &self.map.a], []).mul_sub(x, [&self.map.minus_b])
    }

    fn apply_isogeny(&self, points: &mut [Affine<F>]) {
        fast!(self, {
            let (polynomials, mut kernels) =
                (&self.map.polynomials, Vec::with_capacity(points.len()));
            for point in points.iter_mut() {
                // Side by side, since each step of Horner's rule waits for the one before.
                let mut values = [polynomials[0][0], polynomials[1][0], polynomials[2][0]];
                for step in 1..Y_NUMERATOR.len() {
                    for (value, polynomial) in values.iter_mut().zip(polynomials) {
                        if let Some(negated) = polynomial.get(step) {
                            *value = value.mul_sub(&point.x, [negated]);
                        }
                    }
                }
                *point = Affine { x: values[0], y: values[1].mul(&point.y) };
                kernels.push(values[2]);
            }
            for (point, inverse) in points.iter_mut().zip(&self.inverses(&kernels).expect(PREIMAGE))
            {
                let (squared, y) = (inverse.square(), point.y.mul(inverse));
                *point = Affine { x: point.x.mul(&squared), y: y.mul(&squared) };
            }
        });
    }
}
