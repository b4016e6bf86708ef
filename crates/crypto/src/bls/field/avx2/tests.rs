//! The bounds that make floating point exact here. They follow from the constants, and not from data.

use std::mem::transmute;

use super::{
    Limbs,
    constants::{FOLDS, P},
};

/// Half the radix, with what a carry may add: the most that a limb can be.
const LIMB_MAX: f64 = ((1u64 << 48) + 16) as f64;

fn numbers(limbs: &Limbs) -> [[f64; 4]; 8] {
    // SAFETY: any bytes are a value of either type.
    unsafe { transmute(*limbs) }
}

pub fn are_whole_within(limbs: &Limbs, bound: f64) -> bool {
    numbers(limbs).as_flattened().iter().all(|it| it.abs() <= bound && *it as i64 as f64 == *it)
}

pub fn is_tight(limbs: &Limbs) -> bool {
    are_whole_within(limbs, LIMB_MAX)
        && numbers(limbs)[7].iter().all(|top| top.abs() <= 2. * P[7] + 2.)
}

#[test]
fn no_factors_make_a_column_overflow_or_a_product_loose() {
    // A loose factor is a sum of five tight terms at most.
    let limb = |i: usize| if i < 7 { LIMB_MAX } else { 10.1 * P[7] };
    let (radix, mut carried) = (2f64.powi(49), 0.);
    for k in 0..15 {
        let mut terms: Vec<_> =
            (0..8).filter(|i| (*i..i + 8).contains(&k)).map(|i| limb(i) * limb(k - i)).collect();
        if let Some(j) = k.checked_sub(7) {
            terms
                .extend(FOLDS.iter().map(|row| row[j]).chain([P[j]]).map(|it| LIMB_MAX * it.abs()));
        }
        let sum = terms.iter().sum::<f64>() + limb(k.saturating_sub(7)) * radix / 8.;
        assert!(sum + 17. * radix < 2f64.powi(100), "column {k}");

        // Each term leaves a low half. `tighten` then takes off three terms and up to seven times p,
        // which is more than an eighth adds.
        let after = k.checked_sub(8).map_or(0., |i| 3. * LIMB_MAX + 7. * P[i].abs());
        assert!(terms.len() as f64 * radix / 2. + carried + after < 2f64.powi(53), "column {k}");
        carried = sum / radix + 32.;
    }

    let folded = FOLDS.iter().map(|row| row[7].abs() + 1.).sum::<f64>() * LIMB_MAX / radix;
    let times_p = (limb(7).powi(2) / radix + folded) / P[7] + 0.5;
    assert!(times_p < 1.4 && times_p + 2. / 8. < 1.7, "{times_p}");
}
