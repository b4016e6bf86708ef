//! Sums of any points on the curve under public coefficients, the same in every lane.

use super::{Affine, Curve, Jacobian, fast};
use crate::bls::{EncodedPoint, curve::CurvePoint, field::Field};

impl<F: Field> Curve<F> {
    /// `factor · Σ coefficient · point`, for each row of `coefficients.len()` points.
    ///
    /// `None` if [`CurvePoint::decode`] refuses a point, or if the sum is infinity.
    pub fn vartime_row_sums(
        &self,
        points: &[EncodedPoint],
        coefficients: &[i128],
        factor: i128,
    ) -> Vec<Option<EncodedPoint>> {
        let rows: Vec<_> = points.chunks_exact(coefficients.len()).collect();
        let (digits, factor_digits) = (signed_digits(coefficients), signed_digits(&[factor]));
        let (mut sums, mut decoded) = (Vec::new(), Vec::new());
        for group in rows.chunks(F::LANES) {
            let point = |i: usize| &group[(i % F::LANES).min(group.len() - 1)][i / F::LANES];
            let (columns, valid) = self.decode(coefficients.len() * F::LANES, point);
            let sum = self.small_sum(&columns, &digits);
            let mut product = self.small_sum(&[sum.scaled()], &factor_digits);
            fast!(self, product.z = product.z.mul(&sum.z));
            sums.push(product);
            decoded.push(valid.into_iter().fold(Self::ALL, |all, lanes| all & lanes));
        }

        let (sums, void) = self.normalize(&sums);
        // Among honest shares no addition meets an exception.
        let by_blst = |row: &[EncodedPoint]| {
            let points: Vec<_> = row.iter().map(CurvePoint::decode).collect::<Option<_>>()?;
            let sum = CurvePoint::vartime_sum(
                &[CurvePoint::vartime_sum(&points, coefficients)],
                &[factor],
            );
            (!sum.is_infinity()).then(|| sum.encode())
        };
        let finish = |(row, sum)| match self.has(&void, row) {
            true => by_blst(rows[row]),
            false => self.has(&decoded, row).then_some(sum),
        };
        (0..rows.len()).zip(self.encode(&sums)).map(finish).collect()
    }

    fn small_sum(&self, points: &[Affine<F>], digits: &[Vec<i8>]) -> Jacobian<F> {
        let mut sum: Option<Jacobian<F>> = None;
        for place in digits.iter().rev() {
            if let Some(sum) = &mut sum {
                self.double(sum);
            }
            for (point, digit) in points.iter().zip(place).filter(|(_, digit)| **digit != 0) {
                let negated;
                let term = if *digit > 0 {
                    point
                } else {
                    negated = fast!(self, Affine { x: point.x, y: point.y.negative() });
                    &negated
                };
                match &mut sum {
                    Some(sum) => self.add(sum, term),
                    None => sum = Some(self.lift(term)),
                }
            }
        }
        sum.unwrap_or(Jacobian { x: self.one, y: self.one, z: self.zero })
    }
}

/// For each binary place, the digit of each number in its non-adjacent form.
fn signed_digits(numbers: &[i128]) -> Vec<Vec<i8>> {
    let (mut rests, mut places) = (numbers.to_vec(), Vec::new());
    while rests.iter().any(|rest| *rest != 0) {
        let take = |rest: &mut i128| {
            let digit = [0, 1, 0, -1][(*rest & 3) as usize];
            *rest = (*rest >> 1) + i128::from(digit < 0);
            digit
        };
        places.push(rests.iter_mut().map(take).collect());
    }
    places
}
