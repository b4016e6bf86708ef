//! Work on many points at once: by `ifma` where the processor has it, and otherwise by blst.
//!
//! Both give the same bytes and the same verdicts. `HARBORMINT_CURVE=blst` rules out the first.

use std::{env, ops::Range, sync::LazyLock};

use blst::blst_p1_affine;

use super::{
    curve::{CurvePoint, G1, Scalar, Z},
    ifma::Ifma,
    recode::Digits,
};

/// Eight lanes cost about as much as blst does for this many.
const IFMA_ITEMS_MIN: usize = 2;

/// Longer strands share their doublings better, but their tables must fit in the cache.
const STRAND_POINTS_MAX: usize = 32;

/// The way in which a batch is worked on.
#[derive(Clone, Copy)]
pub struct Backend(pub Option<Ifma>);

/// A point that has passed the subgroup check, with what the check left for a multiplication.
#[derive(Clone, Copy)]
pub struct Checked {
    pub point: G1,
    times_z: Option<blst_p1_affine>,
}

/// A secret scalar, in the forms that both back ends need.
#[derive(Clone)]
pub struct Multiplier {
    pub scalar: Scalar,
    digits: Digits,
}

/// One side of a batch of signatures. Its weighted sums come with the cofactor cleared.
pub enum Column {
    /// Members of G1.
    Members(Backend, Vec<G1>),
    /// Points on the curve whose cofactor is cleared already, since blst can add up no others.
    Cleared(Vec<G1>),
    /// Points on the curve.
    Points(Ifma, Vec<CurvePoint>),
    /// Points that would be the messages' hashes if their cofactor were cleared.
    Mapped(Ifma, Vec<CurvePoint>),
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
        static IFMA: LazyLock<Option<Ifma>> = LazyLock::new(|| {
            Ifma::detect()
                .filter(|_| env::var_os("HARBORMINT_CURVE").is_none_or(|name| name != "blst"))
        });
        Self(IFMA.filter(|_| items >= IFMA_ITEMS_MIN))
    }

    /// Each point, if it is there, in G1 and not infinity.
    pub fn check(self, points: &[Option<CurvePoint>]) -> Vec<Option<Checked>> {
        let Some(ifma) = self.0 else {
            return points
                .iter()
                .map(|point| point.and_then(CurvePoint::check).map(Checked::from))
                .collect();
        };
        let points: Vec<_> =
            points.iter().map(|point| point.map(|p| p.0).unwrap_or_default()).collect();
        let checked = |(point, times_z): (&blst_p1_affine, blst_p1_affine)| {
            let passed = !CurvePoint(times_z).is_infinity();
            passed.then(|| Checked { point: G1::trust(CurvePoint(*point)), times_z: Some(times_z) })
        };
        points.iter().zip(ifma.check(&points)).map(checked).collect()
    }

    /// Multiplies in constant time.
    pub fn multiply(self, items: &[(&Multiplier, &Checked)]) -> Vec<G1> {
        let by_blst =
            |(multiplier, checked): &(&Multiplier, &Checked)| checked.point.mul(&multiplier.scalar);
        let Some(ifma) = self.0 else { return items.iter().map(by_blst).collect() };

        let lacking = items.iter().filter(|(_, checked)| checked.times_z.is_none());
        let lacking: Vec<_> = lacking.map(|(_, checked)| checked.point.widen().0).collect();
        let mut made =
            if lacking.is_empty() { Vec::new() } else { ifma.check(&lacking) }.into_iter();
        let mut work = Vec::new();
        for (multiplier, Checked { point, times_z }) in items {
            let times_z =
                times_z.or_else(|| made.next()).expect("one was made for each that lacks it");
            work.push((point.widen().0, times_z, &multiplier.digits));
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

    /// The RFC 9380 hashes of `messages`.
    pub fn hashes(self, messages: &[&[u8; 32]]) -> Column {
        match self.0.and_then(|ifma| Some((ifma, ifma.map(messages)?))) {
            Some((ifma, mapped)) => {
                Column::Mapped(ifma, mapped.into_iter().map(CurvePoint).collect())
            }
            None => {
                Column::Members(self, messages.iter().map(|message| G1::hash(message)).collect())
            }
        }
    }

    /// Any points on the curve.
    pub fn points(self, points: Vec<CurvePoint>) -> Column {
        match self.0 {
            Some(ifma) => Column::Points(ifma, points),
            None => Column::Cleared(self.clear_cofactors(&points)),
        }
    }
}

impl Column {
    /// `(Z + 1) · Σ weight · point` over each range of rows. `weights` has one for every row.
    pub fn vartime_sums(&self, ranges: &[Range<usize>], weights: &[u64]) -> Vec<G1> {
        let by_blst = |points: &[G1]| -> Vec<G1> {
            let sum = |rows: &Range<usize>| {
                G1::vartime_sum(&points[rows.clone()], &weights[rows.clone()])
            };
            ranges.iter().map(sum).collect()
        };
        let widen = |points: Vec<G1>| points.iter().map(G1::widen).collect::<Vec<_>>();
        let clear = |ifma: Option<Ifma>, sums: Vec<CurvePoint>| {
            Backend(ifma.filter(|_| sums.len() >= IFMA_ITEMS_MIN)).clear_cofactors(&sums)
        };
        match self {
            Self::Cleared(points) => by_blst(points),
            Self::Members(Backend(None), points) => clear(None, widen(by_blst(points))),
            &Self::Members(Backend(Some(ifma)), ref points) => {
                clear(Some(ifma), strand_sums(ifma, |row| points[row].widen(), ranges, weights))
            }
            &Self::Points(ifma, ref points) => {
                clear(Some(ifma), strand_sums(ifma, |row| points[row], ranges, weights))
            }
            &Self::Mapped(ifma, ref points) => {
                let sums = strand_sums(ifma, |row| points[row], ranges, weights);
                clear(Some(ifma), widen(clear(Some(ifma), sums)))
            }
        }
    }
}

impl From<G1> for Checked {
    fn from(point: G1) -> Self {
        Self { point, times_z: None }
    }
}

impl From<Scalar> for Multiplier {
    fn from(scalar: Scalar) -> Self {
        Self { digits: Digits::new(&scalar), scalar }
    }
}

/// Cuts the ranges into strands, enough to fill the lanes, and adds up the strands of each.
fn strand_sums(
    ifma: Ifma,
    point: impl Fn(usize) -> CurvePoint,
    ranges: &[Range<usize>],
    weights: &[u64],
) -> Vec<CurvePoint> {
    let points: Vec<Vec<_>> =
        ranges.iter().map(|rows| rows.clone().map(|row| point(row).0).collect()).collect();
    // A little under the most, if that makes the strands of one range a multiple of eight.
    let total: usize = points.iter().map(Vec::len).sum();
    let len = total.div_ceil(8 * total.div_ceil(8 * STRAND_POINTS_MAX).max(1)).max(1);
    let cut = points.iter().zip(ranges);
    let strands: Vec<_> = cut
        .flat_map(|(points, rows)| points.chunks(len).zip(weights[rows.clone()].chunks(len)))
        .collect();

    let mut sums = ifma.vartime_weighted_sums(&strands).into_iter().map(CurvePoint);
    let join = |rows: &Range<usize>| {
        let parts: Vec<_> = sums.by_ref().take(rows.len().div_ceil(len)).collect();
        CurvePoint::vartime_sum(&parts, &vec![1; parts.len()])
    };
    ranges.iter().map(join).collect()
}
