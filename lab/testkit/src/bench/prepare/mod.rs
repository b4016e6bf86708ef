//! All that is made before a run, with dealt keys: the opening state, and the requests.
//!
//! Guardians get the opening state and nothing else. They first see a request when it is due.

mod arrivals;
mod job;
mod known;
mod opening;
mod outputs;
mod pattern;
mod plan;
mod preload;
pub mod redemptions;
pub mod tape;
mod workshop;

pub use arrivals::arrivals;
pub use job::{Action, Job, Prepared};
pub use known::Known;
pub use opening::{backing, books, deposit, initialize_guardians};
pub use outputs::{Outputs, OutputsName};
pub use plan::{Plan, outstanding};
pub use preload::serials as preloaded_serials;
pub use workshop::{Workshop, claim_key, member_key, note_key, tag_key};
