//! The algorithms on many points, written once for any [`Field`]. They are methods of [`Curve`].
//!
//! A *group* is one [`Affine`], with a point in each lane. Every result is the one that blst would give.
//!
//! | files | job |
//! |---|---|
//! | `convert.rs`, `invert.rs`, `affine.rs`, `jacobian.rs` | bytes, and the group law |
//! | `subgroup.rs` | whether a point is in G1 |
//! | `sign.rs`, with `ladder.rs` and `chain.rs` | checking and signing: the only ones that see a key |
//! | `hash.rs`, `roots.rs` | hashing to the curve, and hints |
//! | `weights.rs`, `buckets.rs`, `totals.rs` | the random sums of a batch of signatures |
//! | `miller.rs`, `tower.rs` | the pairings of those sums, but for their last steps |
//! | `rows.rs` | combining shares |

mod affine;
mod buckets;
mod chain;
mod constants;
mod convert;
mod hash;
mod invert;
mod jacobian;
mod ladder;
mod miller;
mod roots;
mod rows;
mod sign;
mod subgroup;
#[cfg(test)]
mod tests;
mod totals;
mod tower;
mod weights;

pub use affine::Affine;
use blst::blst_fp;
pub use buckets::Term;
pub use convert::Unreduced;
pub use hash::Hint;
use jacobian::Jacobian;
pub use miller::Functions;
pub use weights::{PLACES, Weight};

use super::{
    curve::G1,
    field::{Fe, Field, Lanes},
    fp,
};

/// The curve's constants, in one back end's form. It exists only if the processor has that back end.
pub struct Curve<F> {
    /// Multiplying by these five changes an element's form.
    from_blst: Fe<F>,
    to_blst: Fe<F>,
    from_integer: Fe<F>,
    /// The same for an integer that counts 2²⁵⁶ times.
    from_upper_half: Fe<F>,
    to_integer: Fe<F>,
    zero: Fe<F>,
    one: Fe<F>,
    four: Fe<F>,
    half: Fe<F>,
    third: Fe<F>,
    quarter: Fe<F>,
    three: Fe<F>,
    beta: Fe<F>,
    beta_squared: Fe<F>,
    generator: Affine<F>,
    map: hash::Constants<F>,
}

/// Runs a block with the back end's instructions, which are otherwise each a call.
///
/// A closure in the block may not get them, so loops that matter are written with `for`.
macro_rules! fast {
    ($curve:expr, $work:expr) => {
        $curve.one.with_instructions(
            #[inline(always)]
            || $work,
        )
    };
}
use fast;

impl<F: Field> Curve<F> {
    const ALL: Lanes = Lanes::MAX >> (8 - F::LANES);

    pub fn detect() -> Option<Self> {
        let raw_one = blst_fp { l: [1, 0, 0, 0, 0, 0] };
        let doubled = |n: u32| (0..n).fold(raw_one, |it, _| fp::add(&it, &it));
        let power = |n: u32| Fe::detect(&[doubled(n); 8]);
        // blst's product divides by 2³⁸⁴.
        let from_blst = Fe::detect(&[fp::mul(&doubled(2 * F::SHIFT), &raw_one); 8])?;
        let splat = |element: blst_fp| from_blst.mul_words(&[element; 8]);
        let ratio =
            |a: u8, b: u8| Some(splat(fp::mul(&fp::reduce(&[a]), &fp::invert(&fp::reduce(&[b]))?)));
        let parse = |digits: &str| splat(fp::reduce(&hex::decode(digits).expect("it is hex")));
        let generator = G1::generator().widen().0;
        Some(Self {
            from_blst,
            to_blst: power(384)?,
            from_integer: power(2 * F::SHIFT)?,
            from_upper_half: power(2 * F::SHIFT + 256)?,
            to_integer: power(0)?,
            zero: ratio(0, 1)?,
            one: ratio(1, 1)?,
            four: ratio(4, 1)?,
            half: ratio(1, 2)?,
            third: ratio(1, 3)?,
            quarter: ratio(1, 4)?,
            three: ratio(3, 1)?,
            beta: parse(constants::BETA),
            beta_squared: parse(constants::BETA).square(),
            generator: Affine { x: splat(generator.x), y: splat(generator.y) },
            map: hash::Constants::new(parse),
        })
    }

    /// Whether the lane of point `index` is among those of its group.
    pub fn has(&self, lanes: &[Lanes], index: usize) -> bool {
        lanes[index / F::LANES] >> (index % F::LANES) & 1 == 1
    }
}

/// One secret digit for each lane, a byte each.
#[derive(Clone, Copy)]
struct LaneDigits(u64);

impl LaneDigits {
    /// Takes the first keys. Idle lanes repeat the last.
    #[inline(always)]
    fn new<F: Field, K>(keys: &[K], digit: impl Fn(&K) -> u8) -> Self {
        let of = |lane: usize| u64::from(digit(&keys[lane.min(keys.len() - 1)]));
        Self((0..F::LANES).fold(0, |all, lane| all | of(lane) << (8 * lane)))
    }

    /// The lanes whose digit has this one bit. The product moves each byte's to the top byte.
    #[inline(always)]
    fn with(self, bit: u8) -> Lanes {
        let bits = self.0 >> bit.ilog2() & 0x0101_0101_0101_0101;
        (bits.wrapping_mul(0x0102_0408_1020_4080) >> 56) as Lanes
    }
}
