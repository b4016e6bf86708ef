//! The two standard (Zcash) forms of a G1 point.
//!
//! Reading the short one takes a square root, which costs more than the rest of checking a note.
//! So points travel in the long one, and are compressed only for people to carry.

use super::curve::CurvePoint;

crate::byte_array! {
    /// A blinded message, share or signature as it travels: x and y of a G1 point, unchecked.
    pub struct EncodedPoint([u8; 96]);
}

crate::byte_array! {
    /// A signature as a token holds it: x and the sign of y, unchecked.
    pub struct CompressedPoint([u8; 48]);
}

impl EncodedPoint {
    /// The short form. Bytes that are no finite point on the curve become zeros, which are none.
    pub fn compress(&self) -> CompressedPoint {
        CurvePoint::decode(self).map_or(CompressedPoint([0; 48]), |point| point.compress())
    }
}

impl CompressedPoint {
    /// The long form, if this is a finite point on the curve. It may be outside the subgroup.
    pub fn decompress(&self) -> Option<EncodedPoint> {
        CurvePoint::decompress(self).map(|point| point.encode())
    }
}
