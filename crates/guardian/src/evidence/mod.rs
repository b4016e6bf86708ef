//! Proofs that a guardian has cheated: their kinds (`misconduct`), and those that this one holds (`pool`).

pub(crate) mod misconduct;
pub(crate) mod pool;
