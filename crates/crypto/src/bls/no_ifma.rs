//! Stands in for `ifma` on other kinds of processor, where no `Ifma` can exist.

use blst::{blst_fp12, blst_p1_affine as Point, blst_p2_affine};

use super::recode::Digits;

#[derive(Clone, Copy)]
pub enum Ifma {}

pub enum Lines {}

impl Ifma {
    pub fn detect() -> Option<Self> {
        None
    }

    pub fn check(self, _: &[Point]) -> Vec<bool> {
        match self {}
    }

    pub fn multiples(self, _: &[Point]) -> Vec<Option<[Point; 3]>> {
        match self {}
    }

    pub fn multiply(self, _: &[([Point; 4], &Digits)]) -> Vec<Point> {
        match self {}
    }

    pub fn vartime_weighted_sums(self, _: &[(&[Point], &[u64])]) -> Vec<Point> {
        match self {}
    }

    pub fn vartime_row_sums(self, _: &[Point], _: &[i128]) -> Vec<Point> {
        match self {}
    }

    pub fn lines(self, _: &blst_p2_affine) -> Option<Lines> {
        match self {}
    }

    pub fn pair(self, _: &[(Point, &Lines)]) -> blst_fp12 {
        match self {}
    }

    pub fn map(self, _: &[&[u8; 32]]) -> Option<Vec<Point>> {
        match self {}
    }
}
