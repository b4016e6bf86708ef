//! Batches on their way to a block: filling this guardian's lane (`spread`), and verifying the other
//! guardians' lanes (`validate`). The order itself is agreed in [`harbormint_ordering`].

pub(crate) mod checked;
pub(crate) mod demand;
pub(crate) mod entries;
pub(crate) mod lag;
pub(crate) mod spread;
pub(crate) mod unapplied;
pub(crate) mod validate;
