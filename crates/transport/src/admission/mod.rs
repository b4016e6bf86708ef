//! Bounds on what clients may have done (`fair`) and may hold (`room`), counted for each `source`.

pub(crate) mod bucket;
pub mod fair;
pub mod price;
pub(crate) mod room;
pub(crate) mod source;
