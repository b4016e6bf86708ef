//! Decides how long a view may take, and when a leader's term must end.
//!
//! `failure_detector` notices a dead leader, `complaints` a slow or censoring one, and `timeouts` grows and
//! shrinks the engine's timeouts. `quiescence` stops them while nothing waits. Safety depends on none of it.

pub(super) mod advance;
pub(super) mod backlog;
pub(super) mod complaints;
pub(super) mod failure_detector;
pub(super) mod lag;
pub(super) mod quiescence;
pub(super) mod timeouts;
