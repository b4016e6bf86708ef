//! A guardian's curve work, and the only code that uses a key share.
//!
//! A *worker* computes two pure functions: it verifies entries, and it checks and signs outputs. It
//! knows nothing of the ledger's state, of ordering or of clients. The guardian's own threads are one.
//!
//! | file | job |
//! |---|---|
//! | `pool.rs` | The guardian hands in *orders*, through [`Pool`]. |
//! | `queue.rs` | They wait, and are packed into *jobs*. |
//! | `dispatch.rs`, `fleet.rs` | A job goes to a worker that has room, and to another if that one is late. |
//! | `link.rs`, `wire.rs`, `remote.rs` | If the worker is another machine, the job crosses a link. |
//! | `threads.rs`, `job.rs` | The worker runs it, with `verify.rs` and `sign.rs`. |
//! | `sealed.rs` | Shares come back [`Sealed`], and open only for an accepted request. |

mod dispatch;
#[cfg(test)]
mod fixtures;
mod fleet;
mod job;
mod keys;
mod limits;
mod link;
mod pool;
mod queue;
mod remote;
mod sealed;
mod sign;
mod threads;
mod verify;
pub mod wire;

pub use fleet::WorkerStatus;
pub use job::{Cost, pieces, thread_time, weigh};
pub use keys::Keys;
pub use limits::JOB_NOTES_TARGET;
pub use pool::{Pool, Sound};
pub use queue::{Begun, Class};
pub use remote::Remote;
pub use sealed::Sealed;
pub use verify::{verify_entries, vouched};
pub use wire::Error;
