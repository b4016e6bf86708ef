//! Numbers a + b·ω, as the limbs of a and then those of b. A wrong one would spoil every product in the tests.

use std::{arch::x86_64::__m256d, mem::transmute};

use blst::blst_fp;

/// Z³ + Z² − 1 + (Z − 1)·ω, which is zero in the field. Its norm is 3p.
#[rustfmt::skip]
pub const MODULUS: [f64; 8] = [
    -281470681743361., -75856336584703., 212430794926337., 19422808493760.,
    -281474976645121., 26881., 0., 0.,
];

/// One over the modulus, in units of the top limb. Its b is far too small to count.
pub const RECIPROCAL: f64 = 5.148586005578196e-14;

/// Row k is the number nearest to zero that is 2^(49·(k − 3)) in the field.
#[rustfmt::skip]
pub const FOLDS: [[f64; 8]; 3] = [
    [280086278340813., -188928149916532., 7097356671779., 4190200881674.,
     -159280627972794., 51742926225689., 69633450892488., 2044442392010.],
    [-181185563631442., 103389441781587., -42319286107116., -619756005254.,
     182829244229461., -256883888478293., -127706303505918., -6095362324594.],
    [90164248504577., 112228183367041., 63332761493658., 2261.,
     75858098252032., -212430794926337., -19422808493760., 0.],
];

/// An integer is read in two halves, of which the lower has this many bits.
pub const HALF_BITS: usize = 191;

/// 2^(191 + 147): the factor of the upper half.
#[rustfmt::skip]
pub const UPPER_HALF: [f64; 8] = [
    132328824320848., 94846328423737., -279322639934643., 3525645305669.,
    196382107266760., 121426674329715., 275116091490893., 75152822466.,
];

/// What ω is in the field, in blst's form.
pub const OMEGA: blst_fp = blst_fp {
    l: [
        0x30f1_361b_798a_64e8,
        0xf3b8_ddab_7ece_5a2a,
        0x16a8_ca3a_c615_77f7,
        0xc26a_2ff8_74fd_029b,
        0x3636_b766_6070_1c6e,
        0x051b_a4ab_241b_6160,
    ],
};

/// For each row of [`FOLDS`] and then for the [`MODULUS`]: its a, its b, and a − b, each in every lane.
pub static TABLE: [__m256d; 48] = {
    let (mut table, mut n) = ([[0.; 4]; 48], 0);
    while n < 48 {
        let (row, at) = (if n < 36 { FOLDS[n / 12] } else { MODULUS }, n % 12);
        table[n] = [if at < 8 { row[at] } else { row[at - 8] - row[at - 4] }; 4];
        n += 1;
    }
    // SAFETY: any bytes are a value of either type.
    unsafe { transmute(table) }
};
