//! The half of a Miller loop that depends on the key alone, worked out once.
//!
//! The loop multiplies the key Q by Z, and evaluates the line of each step at a point. Here the lines
//! of each hexadecimal digit of Z are merged into one function on the keys' curve (Costello and Stebila,
//! 2010). The loop's value is then the product of those functions, each to the power 16 for every later
//! digit. `lanes/miller.rs` evaluates them. Nothing here is secret.
//!
//! The final exponentiation wipes out vertical lines. So dividing by them costs nothing, and keeps
//! the functions short: one that begins at T₀ and has come to T is zero only at T₀, Q and −T.

#![allow(unsafe_code)]

use std::array;

use blst::*;

use super::{
    curve::{G2, Z},
    fp2::{self, add, invert, mul, negative, sub},
};

/// Z has this many hexadecimal digits.
pub const DIGITS: usize = 16;

/// No digit's function has more coefficients.
pub const TERMS: usize = 20;

/// Which line a step of the loop takes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    Double,
    Add,
}

/// A polynomial in X and Y, whose coefficients are numbered by the order of their poles: 1, nothing,
/// X, Y, X², X·Y, X³ and so on.
struct Function(Vec<blst_fp2>);

/// The steps that multiply by one of Z's digits, counted from the highest. Z's top bit needs none.
pub fn steps(digit: usize) -> impl Iterator<Item = Step> {
    let of_bit = |bit: usize| [Some(Step::Double), (Z >> bit & 1 == 1).then_some(Step::Add)];
    let lowest = 4 * (DIGITS - 1 - digit);
    (lowest..(lowest + 4).min(Z.ilog2() as usize)).rev().flat_map(of_bit).flatten()
}

/// The coefficients of each digit's function. `key` must not be infinity.
///
/// A point (x, y) is (x·w², y·w³) on the keys' curve, where w⁶ = 1 + i. So term n has the factor wⁿ,
/// and its whole powers of w⁶ are taken into the coefficient.
pub fn functions(G2(key): &G2) -> [[blst_fp2; TERMS]; DIGITS] {
    let (zero, one, w_to_the_six) = (blst_fp2::default(), fp2::small(1, 0), fp2::small(1, 1));
    let (mut x, mut y) = (key.x, key.y);
    array::from_fn(|digit| {
        let mut function = Function(vec![negative(x), zero, one]);
        for step in steps(digit) {
            let (rise, run, other_x) = match step {
                Step::Double => (mul(add(add(x, x), x), x), add(y, y), x),
                Step::Add => (sub(y, key.y), sub(x, key.x), key.x),
            };
            let slope = mul(rise, invert(run).expect("the key's order is larger than Z"));
            let constant = sub(mul(slope, x), y);
            let line = Function(vec![constant, zero, negative(slope), one]);
            let next = function.times(&line);
            function = match step {
                Step::Double => next.times(&function).over_vertical(x).over_vertical(x),
                Step::Add => next.over_vertical(x),
            };
            x = sub(sub(mul(slope, slope), x), other_x);
            y = sub(constant, mul(slope, x));
        }
        let mut terms = [zero; TERMS];
        for (n, coefficient) in function.0.into_iter().enumerate() {
            terms[n] = (0..n / 6).fold(coefficient, |it, _| mul(it, w_to_the_six));
        }
        terms
    })
}

/// The pairing, given the value of each digit's function.
pub fn finish(values: &[blst_fp12; DIGITS]) -> blst_fp12 {
    let mut product = values[0];
    let out = &raw mut product;
    // SAFETY: `out` points to a live local, and blst allows an output to alias an input.
    unsafe {
        for value in &values[1..] {
            (0..4).for_each(|_| blst_fp12_sqr(out, out));
            blst_fp12_mul(out, out, value);
        }
        // The curve's parameter is −Z, and the conjugate will do for the inverse.
        blst_fp12_conjugate(out);
        blst_final_exp(out, out);
    }
    product
}

impl Function {
    fn times(&self, Self(other): &Self) -> Self {
        let (zero, four_xi) = (blst_fp2::default(), fp2::small(4, 4));
        let mut product = vec![zero; self.0.len() + other.len() - 1];
        for (m, a) in self.0.iter().enumerate().filter(|(m, _)| *m != 1) {
            for (n, b) in other.iter().enumerate().filter(|(n, _)| *n != 1) {
                let term = mul(*a, *b);
                product[m + n] = add(product[m + n], term);
                // Y² is X³ + 4·(1 + i).
                if m % 2 == 1 && n % 2 == 1 {
                    product[m + n - 6] = add(product[m + n - 6], mul(term, four_xi));
                }
            }
        }
        Self(product)
    }

    /// Divides by X − `x`, of which it must be a multiple.
    fn over_vertical(self, x: blst_fp2) -> Self {
        let Self(mut terms) = self;
        for n in (2..terms.len()).rev() {
            terms[n - 2] = add(terms[n - 2], mul(terms[n], x));
        }
        assert!([terms[0], terms[3]] == [blst_fp2::default(); 2], "it leaves a remainder");
        Self(terms.split_off(2))
    }
}
