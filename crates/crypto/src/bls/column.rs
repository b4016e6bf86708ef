//! One side of a batch of signatures, and its weighted sums.

use std::ops::Range;

use super::{
    backend::Backend,
    curve::{CurvePoint, G1},
    defect::Prepared,
    ifma::Ifma,
};

/// The messages or the signatures of a batch. Only their parts in G1 count.
pub enum Column {
    /// Members of G1, for blst.
    Members(Vec<G1>),
    /// Points that have been multiplied by Z + 1, since blst can add up only members of G1.
    Cleared(Vec<G1>),
    /// Points on the curve.
    Points(Ifma, Vec<CurvePoint>),
    /// Points that would be the messages' hashes if they were multiplied by Z + 1.
    Mapped(Ifma, Vec<CurvePoint>),
}

impl Column {
    /// The RFC 9380 hashes of `messages`.
    pub fn hashes(backend: Backend, messages: &[&[u8; 32]]) -> Self {
        match backend.0.and_then(|ifma| Some((ifma, ifma.map(messages)?))) {
            Some((ifma, mapped)) => {
                Self::Mapped(ifma, mapped.into_iter().map(CurvePoint).collect())
            }
            None => Self::members(backend, messages.iter().map(|m| G1::hash(m)).collect()),
        }
    }

    pub fn members(backend: Backend, members: Vec<G1>) -> Self {
        match backend.0 {
            Some(ifma) => Self::Points(ifma, members.iter().map(G1::widen).collect()),
            None => Self::Members(members),
        }
    }

    /// Any points on the curve.
    pub fn points(backend: Backend, points: Vec<CurvePoint>) -> Self {
        match backend.0 {
            Some(ifma) => Self::Points(ifma, points),
            None => Self::Cleared(backend.clear_cofactors(&points)),
        }
    }

    /// What the signatures' sum is paired with, if these are the messages.
    pub fn base(&self) -> &'static Prepared {
        match self {
            Self::Mapped(..) => Prepared::base_for_mapped(),
            _ => Prepared::base(),
        }
    }

    /// `Σ weight · point` over each range of rows. `weights` has one for every row.
    ///
    /// Each back end has its own way to turn 64 bits into one of 2⁶⁴ multipliers, and blst's are
    /// all times Z + 1. That is the same on both sides of a batch, so it changes no verdict.
    pub fn vartime_sums(&self, ranges: &[Range<usize>], weights: &[u64]) -> Vec<CurvePoint> {
        let by_blst = |points: &[G1]| -> Vec<CurvePoint> {
            let sum = |rows: &Range<usize>| {
                G1::vartime_sum(&points[rows.clone()], &weights[rows.clone()]).widen()
            };
            ranges.iter().map(sum).collect()
        };
        match self {
            Self::Cleared(points) => by_blst(points),
            Self::Members(points) => {
                Backend(None).clear_cofactors(&by_blst(points)).iter().map(G1::widen).collect()
            }
            Self::Points(ifma, points) | Self::Mapped(ifma, points) => {
                strand_sums(*ifma, points, ranges, weights)
            }
        }
    }
}

/// Cuts the ranges into strands, one for each lane, and adds up the strands of each.
fn strand_sums(
    ifma: Ifma,
    points: &[CurvePoint],
    ranges: &[Range<usize>],
    weights: &[u64],
) -> Vec<CurvePoint> {
    let len = strand_len(ranges);
    let points: Vec<Vec<_>> =
        ranges.iter().map(|rows| points[rows.clone()].iter().map(|p| p.0).collect()).collect();
    let cut = points.iter().zip(ranges);
    let strands: Vec<_> = cut
        .flat_map(|(points, rows)| points.chunks(len).zip(weights[rows.clone()].chunks(len)))
        .collect();

    let mut sums = ifma.vartime_weighted_sums(&strands).into_iter().map(CurvePoint);
    let join = |rows: &Range<usize>| CurvePoint::sum(sums.by_ref().take(rows.len().div_ceil(len)));
    ranges.iter().map(join).collect()
}

/// The cheapest length to cut to. Long strands share doublings, and short ones fill the lanes.
fn strand_len(ranges: &[Range<usize>]) -> usize {
    /// Any longer, and their tables would not fit in the cache.
    const POINTS_MAX: usize = 32;
    /// The doublings of eight strands cost as much as making them this much longer.
    const DOUBLINGS_POINTS: usize = 2;

    let cost = |len: &usize| {
        let mut counts = [0; POINTS_MAX + 1];
        for rows in ranges {
            counts[*len] += rows.len() / len;
            counts[rows.len() % len] += 1;
        }
        // Strands go side by side in order of length, and eight take as long as the first of them.
        let (mut strands, mut cost) = (0usize, 0);
        for points in (1..=*len).rev() {
            let groups_before = strands.div_ceil(8);
            strands += counts[points];
            cost += (strands.div_ceil(8) - groups_before) * (points + DOUBLINGS_POINTS);
        }
        cost
    };
    (1..=POINTS_MAX).min_by_key(cost).expect("the range is not empty")
}
