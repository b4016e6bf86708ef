//! Batches on their way to a block: filling this guardian's lane (`spread`), and verifying the other
//! guardians' lanes (`validate`). `backpressure` says when load must be shed. The
//! order itself is agreed in [`harbormint_ordering`].

pub(crate) mod backpressure;
pub(crate) mod checked;
pub(crate) mod departure;
pub(crate) mod entries;
pub(crate) mod payout_room;
pub(crate) mod spread;
pub(crate) mod unapplied;
pub(crate) mod validate;
