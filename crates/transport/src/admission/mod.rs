//! Bounds on what clients may have done (`fair`) and may hold (`quota`), counted for each `source`.

pub(crate) mod bucket;
pub(crate) mod descriptors;
pub mod fair;
pub mod price;
pub(crate) mod quota;
pub(crate) mod source;
