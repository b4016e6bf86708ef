//! Montgomery's trick: many elements share one inversion, for three products each.

use super::{Curve, fast};
use crate::bls::{
    field::{Element, Fe, Field},
    fp,
};

impl<F: Field> Curve<F> {
    /// Each element's inverse. `None` if any lane is zero.
    pub(super) fn inverses<const T: bool>(&self, elements: &[Element<F, T>]) -> Option<Vec<Fe<F>>> {
        fast!(self, {
            let (mut results, mut product) = (Vec::with_capacity(elements.len()), self.one);
            for element in elements {
                results.push(product);
                product = product.mul(element);
            }
            let mut inverse = self.invert(&product)?;
            for (result, element) in results.iter_mut().zip(elements).rev() {
                let rest = inverse.mul(element);
                *result = result.mul(&inverse);
                inverse = rest;
            }
            Some(results)
        })
    }

    /// The same trick across the lanes. blst's inversion takes constant time.
    #[inline(never)]
    pub(super) fn invert(&self, element: &Fe<F>) -> Option<Fe<F>> {
        fast!(self, {
            let mut lanes = self.store(element);
            let mut products = lanes;
            for i in 1..F::LANES {
                products[i] = fp::mul(&products[i - 1], &lanes[i]);
            }
            let mut inverse = fp::invert(&products[F::LANES - 1])?;
            for i in (1..F::LANES).rev() {
                (lanes[i], inverse) =
                    (fp::mul(&inverse, &products[i - 1]), fp::mul(&inverse, &lanes[i]));
            }
            lanes[0] = inverse;
            Some(self.load(|lane| lanes[lane]))
        })
    }
}
