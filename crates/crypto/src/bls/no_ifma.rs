//! Stands in for `ifma` on other kinds of processor, where no `Ifma` can exist.

use blst::blst_p1_affine as Point;

use super::recode::Digits;

#[derive(Clone, Copy)]
pub enum Ifma {}

impl Ifma {
    pub fn detect() -> Option<Self> {
        None
    }

    pub fn check(self, _: &[Point]) -> Vec<Point> {
        match self {}
    }

    pub fn multiply(self, _: &[(Point, Point, &Digits)]) -> Vec<Point> {
        match self {}
    }

    pub fn vartime_weighted_sums(self, _: &[(&[Point], &[u64])]) -> Vec<Point> {
        match self {}
    }

    pub fn vartime_row_sums(self, _: &[Point], _: &[i128]) -> Vec<Point> {
        match self {}
    }

    pub fn map(self, _: &[&[u8; 32]]) -> Option<Vec<Point>> {
        match self {}
    }
}
