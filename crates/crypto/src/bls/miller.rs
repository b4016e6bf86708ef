//! A product of pairings on blst's arithmetic, with the half that depends on each key worked out once.

#![allow(unsafe_code)]

use blst::*;

use super::{
    curve::{CurvePoint, G2, Z},
    fp,
};

/// The lines of a member of G2 other than infinity, as blst makes them. They take 19 KiB.
pub struct Lines(Vec<blst_fp6>);

/// Which line a step of the loop takes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    Double,
    Add,
}

/// The 68 steps that multiply by Z.
pub fn steps() -> impl Iterator<Item = Step> {
    let of_bit = |bit: u32| [Some(Step::Double), (Z >> bit & 1 == 1).then_some(Step::Add)];
    (0..Z.ilog2()).rev().flat_map(of_bit).flatten()
}

impl Lines {
    pub fn new(key: &G2) -> Self {
        let mut lines = vec![blst_fp6::default(); 68];
        // SAFETY: blst writes 68 lines.
        unsafe { blst_precompute_lines(lines.as_mut_ptr(), &key.0) };
        Self(lines)
    }
}

/// `Π e(point, key)`. blst has a loop over kept lines, but only for one pair, with its own squarings.
pub fn product<'a>(pairs: impl Iterator<Item = (CurvePoint, &'a Lines)>) -> blst_fp12 {
    let twice = |a: &blst_fp| fp::add(a, a);
    // blst's lines want −2x and 2y. Infinity pairs to one.
    let scale = |(CurvePoint(point), lines)| {
        ([fp::sub(&blst_fp::default(), &twice(&point.x)), twice(&point.y)], lines)
    };
    let pairs: Vec<(_, &Lines)> = pairs.filter(|it| !it.0.is_infinity()).map(scale).collect();

    // SAFETY: blst returns a pointer to a constant.
    let mut product = unsafe { *blst_fp12_one() };
    let out = &raw mut product;
    // SAFETY: `out` points to a live local, and blst allows an output to alias an input.
    unsafe {
        for (index, step) in steps().enumerate() {
            if step == Step::Double {
                blst_fp12_sqr(out, out);
            }
            for (factors, Lines(lines)) in &pairs {
                let mut line = lines[index];
                for (part, factor) in line.fp2[1..].iter_mut().zip(factors) {
                    for element in &mut part.fp {
                        let element = &raw mut *element;
                        blst_fp_mul(element, element, factor);
                    }
                }
                blst_fp12_mul_by_xy00z0(out, out, &line);
            }
        }
        // The curve's parameter is −Z, and the conjugate will do for the inverse.
        blst_fp12_conjugate(out);
        blst_final_exp(out, out);
    }
    product
}
