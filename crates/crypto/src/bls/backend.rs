//! Work on many points at once: by `ifma` where the processor has it, and otherwise by blst.
//!
//! Both give the same bytes and the same verdicts. `HARBORMINT_CURVE=blst` rules out the first.

use std::{env, sync::LazyLock};

use blst::blst_p1_affine;

use super::{
    curve::{CurvePoint, G1, Scalar, Z},
    ifma::Ifma,
    recode::Digits,
};

/// Eight lanes cost about as much as blst does for this many.
const IFMA_ITEMS_MIN: usize = 2;

/// The way in which a batch is worked on.
#[derive(Clone, Copy)]
pub struct Backend(pub Option<Ifma>);

/// A point that has passed the subgroup check, with what the check left for a multiplication.
#[derive(Clone, Copy)]
pub struct Checked {
    pub point: G1,
    multiples: Option<[blst_p1_affine; 3]>,
}

/// A secret scalar, in the forms that both back ends need.
#[derive(Clone)]
pub struct Multiplier {
    pub scalar: Scalar,
    digits: Digits,
}

/// The name of the back end that this process uses for large batches.
pub fn backend_name() -> &'static str {
    if uses_ifma() { "avx512-ifma" } else { "blst" }
}

/// Whether the processor has IFMA, and the operator has not ruled it out.
pub fn uses_ifma() -> bool {
    Backend::for_items(usize::MAX).0.is_some()
}

impl Backend {
    /// The faster one for a batch of this size.
    pub fn for_items(items: usize) -> Self {
        // `HARBORMINT_CURVE=blst` gains a back end that others have reviewed, which has no figure,
        // and shows how a processor without IFMA fares. It is off for its cost: 84 µs to sign where
        // IFMA took 10.1. Turn it on if the spot check stops a guardian, or to compare the two. See
        // journal/ifma.md.
        static IFMA: LazyLock<Option<Ifma>> = LazyLock::new(|| {
            Ifma::detect()
                .filter(|_| env::var_os("HARBORMINT_CURVE").is_none_or(|name| name != "blst"))
        });
        Self(IFMA.filter(|_| items >= IFMA_ITEMS_MIN))
    }

    /// Each point, if it is there, in G1 and not infinity.
    pub fn members(self, points: &[Option<CurvePoint>]) -> Vec<Option<G1>> {
        let Some(ifma) = self.0 else {
            return points.iter().map(|point| point.and_then(CurvePoint::check)).collect();
        };
        let member = |(point, passed): (&Option<_>, bool)| point.filter(|_| passed).map(G1::trust);
        points.iter().zip(ifma.check(&or_infinity(points))).map(member).collect()
    }

    /// [`Self::members`], for points that are to be multiplied.
    pub fn check(self, points: &[Option<CurvePoint>]) -> Vec<Option<Checked>> {
        let Some(ifma) = self.0 else {
            return self.members(points).iter().map(|point| point.map(Checked::from)).collect();
        };
        let checked = |(point, multiples): (&Option<_>, Option<_>)| {
            Some(Checked { multiples: Some(multiples?), point: G1::trust((*point)?) })
        };
        points.iter().zip(ifma.multiples(&or_infinity(points))).map(checked).collect()
    }

    /// Multiplies in constant time.
    pub fn multiply(self, items: &[(&Multiplier, &Checked)]) -> Vec<G1> {
        let by_blst =
            |(multiplier, checked): &(&Multiplier, &Checked)| checked.point.mul(&multiplier.scalar);
        let Some(ifma) = self.0 else { return items.iter().map(by_blst).collect() };

        let lacking = items.iter().filter(|(_, checked)| checked.multiples.is_none());
        let lacking: Vec<_> = lacking.map(|(_, checked)| checked.point.widen().0).collect();
        let mut made = ifma.multiples(&lacking).into_iter();
        let mut work = Vec::with_capacity(items.len());
        for (multiplier, Checked { point, multiples }) in items {
            let [a, b, c] = multiples.or_else(|| made.next()?).expect("the point is in G1");
            work.push(([point.widen().0, a, b, c], &multiplier.digits));
        }
        let product = |(item, product)| match CurvePoint(product) {
            exceptional if exceptional.is_infinity() => by_blst(item),
            product => G1::trust(product),
        };
        items.iter().zip(ifma.multiply(&work)).map(product).collect()
    }

    /// `Σ coefficient · point` for each row of `coefficients.len()` points.
    pub fn vartime_row_sums(self, points: &[CurvePoint], coefficients: &[i128]) -> Vec<CurvePoint> {
        let Some(ifma) = self.0 else {
            let sum = |row| CurvePoint::vartime_sum(row, coefficients);
            return points.chunks(coefficients.len()).map(sum).collect();
        };
        let points: Vec<_> = points.iter().map(|point| point.0).collect();
        ifma.vartime_row_sums(&points, coefficients).into_iter().map(CurvePoint).collect()
    }

    /// Multiplies by Z + 1, which takes any point into G1, and its part of small order to nothing.
    pub fn clear_cofactors(self, points: &[CurvePoint]) -> Vec<G1> {
        self.vartime_row_sums(points, &[i128::from(Z) + 1]).into_iter().map(G1::trust).collect()
    }
}

impl From<G1> for Checked {
    fn from(point: G1) -> Self {
        Self { point, multiples: None }
    }
}

impl From<Scalar> for Multiplier {
    fn from(scalar: Scalar) -> Self {
        Self { digits: Digits::new(&scalar), scalar }
    }
}

fn or_infinity(points: &[Option<CurvePoint>]) -> Vec<blst_p1_affine> {
    points.iter().map(|point| point.map(|point| point.0).unwrap_or_default()).collect()
}
