//! Four points of the Edwards curve at once. The addition is right for any two (Hisil and others, 2008).

use std::{arch::x86_64::*, array, mem::transmute};

use super::field::Fe;
use crate::fma::transpose;

/// The curve is y² − x² = 1 + d·x²·y².
const D: [u64; 4] =
    [0x75eb_4dca_1359_78a3, 0x0070_0a4d_4141_d8ab, 0x8cc7_4079_7779_e898, 0x5203_6cee_2b6f_fe73];
const ROOT_OF_MINUS_ONE: [u64; 4] =
    [0xc4ee_1b27_4a0e_a0b0, 0x2f43_1806_ad2f_e478, 0x2b4d_0099_3dfb_d7a7, 0x2b83_2480_4fc1_df0b];
const HALF: [u64; 4] =
    [0xffff_ffff_ffff_fff7, 0xffff_ffff_ffff_ffff, 0xffff_ffff_ffff_ffff, 0x3fff_ffff_ffff_ffff];

/// (X/Z, Y/Z), with T = X·Y/Z.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Extended {
    x: Fe,
    y: Fe,
    z: Fe,
    t: Fe,
}

/// One lane of [`Extended`].
#[derive(Clone, Copy)]
pub struct Single([__m256d; 6]);

/// (y + x)/2, (y − x)/2 and d·x·y, which cost least to add.
pub struct Affine {
    sum: Fe,
    difference: Fe,
    dxy: Fe,
}

/// The constants, in every lane.
pub struct Curve {
    pub identity: Extended,
    one: Fe,
    d: Fe,
    half: Fe,
    root_of_minus_one: Fe,
}

impl Curve {
    #[target_feature(enable = "avx2,fma")]
    pub fn new() -> Self {
        let [zero, one, d, half, root_of_minus_one] =
            [[0; 4], [1, 0, 0, 0], D, HALF, ROOT_OF_MINUS_ONE].map(|words| Fe::new(&[words; 4]));
        Self {
            identity: Extended { x: zero, y: one, z: one, t: zero },
            one,
            d,
            half,
            root_of_minus_one,
        }
    }

    /// Reads eight points, unless one is off the curve. As ZIP-215 says, y may be p or more, and an x
    /// of zero may have a sign. Two groups take little longer than one, since each square waits.
    #[target_feature(enable = "avx2,fma")]
    pub fn decompress(&self, encoded: &[[[u64; 4]; 4]; 2]) -> Option<[Affine; 2]> {
        // x² = u/v, and u·(u·v)^((p − 5)/8) is a root of that or of its negative, if there is any.
        let fractions = encoded.each_ref().map(|group| {
            let y = Fe::new(group);
            let yy = y.square();
            (y, yy.sub(&self.one).mul(&self.one), yy.mul(&self.d).add(&self.one))
        });
        let powers = to_the_p58(fractions.each_ref().map(|(_, u, v)| u.mul(v)));
        let finish = |group: usize| {
            let (y, u, v) = &fractions[group];
            let root = u.mul(&powers[group]);
            let vxx = root.square().mul(v);
            let (is_right, is_opposite) = (vxx.sub(u).is_zero(), vxx.add(u).is_zero());
            (0..4).all(|lane| is_right[lane] || is_opposite[lane]).then_some(())?;
            let x = root.mul(&self.root_of_minus_one).select(mask(is_right), &root);
            let is_odd = x.is_odd();
            let x = x.negate(mask(array::from_fn(|lane| {
                is_odd[lane] != (encoded[group][lane][3] >> 63 == 1)
            })));
            let (sum, difference) = (y.add(&x).mul(&self.half), y.sub(&x).mul(&self.half));
            Some(Affine { sum, difference, dxy: x.mul(y).mul(&self.d) })
        };
        Some([finish(0)?, finish(1)?])
    }

    #[target_feature(enable = "avx2,fma")]
    pub fn add(&self, p: &Extended, q: &Extended) -> Extended {
        let (a, b) = (p.y.sub(&p.x).mul(&q.y.sub(&q.x)), p.y.add(&p.x).mul(&q.y.add(&q.x)));
        let (c, d) = (p.t.add(&p.t).mul(&self.d).mul(&q.t), p.z.add(&p.z).mul(&q.z));
        Extended::finish(&a, &b, &c, &d)
    }
}

impl Extended {
    /// Adds one lane of `points` to every lane, or subtracts it from those that are `negative`.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn add_lane(&self, points: &Affine, lane: usize, negative: [bool; 4]) -> Self {
        let (sum, difference) = (points.sum.broadcast(lane), points.difference.broadcast(lane));
        let negative = mask(negative);
        let a = self.y.sub(&self.x).mul(&difference.select(negative, &sum));
        let b = self.y.add(&self.x).mul(&sum.select(negative, &difference));
        Self::finish(&a, &b, &self.t.mul(&points.dxy.broadcast(lane).negate(negative)), &self.z)
    }

    pub fn is_identity(&self) -> [bool; 4] {
        let (x_is_zero, y, z) = (self.x.is_zero(), &self.y, &self.z);
        array::from_fn(|lane| {
            x_is_zero[lane] && y.reduced(lane) == z.reduced(lane) && z.reduced(lane) != [0; 6]
        })
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn gather(singles: [&Single; 4]) -> Self {
        let rows = array::from_fn(|i| {
            transpose([singles[0].0[i], singles[1].0[i], singles[2].0[i], singles[3].0[i]])
        });
        // SAFETY: both are 24 vectors in a row.
        unsafe { transmute::<[[__m256d; 4]; 6], Self>(rows) }
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    pub fn scatter(&self) -> [Single; 4] {
        // SAFETY: both are 24 vectors in a row.
        let rows = unsafe { transmute::<Self, [[__m256d; 4]; 6]>(*self) };
        let rows: [_; 6] = array::from_fn(|i| transpose(rows[i]));
        array::from_fn(|lane| Single(array::from_fn(|i| rows[i][lane])))
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn finish(a: &Fe, b: &Fe, c: &Fe, d: &Fe) -> Self {
        let (e, f, g, h) = (b.sub(a), d.sub(c), d.add(c), b.add(a));
        Self { x: e.mul(&f), y: g.mul(&h), z: f.mul(&g), t: e.mul(&h) }
    }
}

/// Minus zero in these lanes, and zero in the rest.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn mask(lanes: [bool; 4]) -> __m256d {
    let [a, b, c, d] = lanes.map(|is_set| i64::from(is_set) << 63);
    _mm256_castsi256_pd(_mm256_setr_epi64x(a, b, c, d))
}

/// The power (p − 5)/8 = 2²⁵² − 3, by way of powers whose bits are all ones.
#[target_feature(enable = "avx2,fma")]
fn to_the_p58(bases: [Fe; 2]) -> [Fe; 2] {
    let append = |[mut a, mut b]: [Fe; 2], zeros: usize, ones: &[Fe; 2]| {
        for _ in 0..zeros {
            a = a.square();
            b = b.square();
        }
        [a.mul(&ones[0]), b.mul(&ones[1])]
    };
    let two = append(bases, 1, &bases);
    let five = append(append(two, 2, &two), 1, &bases);
    let ten = append(five, 5, &five);
    let twenty = append(ten, 10, &ten);
    let fifty = append(append(twenty, 20, &twenty), 10, &ten);
    let hundred = append(fifty, 50, &fifty);
    append(append(append(hundred, 100, &hundred), 50, &fifty), 2, &bases)
}
