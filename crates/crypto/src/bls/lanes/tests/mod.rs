//! Every algorithm against blst.

mod hash;
mod sign;
mod sums;
