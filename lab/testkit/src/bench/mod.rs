//! Runs a [`Workload`] against real processes, checks every answer, and reports what it took.
//!
//! A run is made of [`Part`]s: the reserve, guardians, gateways and load generators. One machine
//! may play them all, or each of several machines some. Machines share nothing but a [`Setup`] and
//! a start time, and nothing tells them what to do: each works out from the seed what it needs.
//!
//! - `prepare` makes the opening state and the requests, with dealt keys.
//! - `servers` runs the processes and causes the faults.
//! - `links` delays, loses and queues what passes between them.
//! - `load` sends the requests on time and checks the answers, with public keys only.
//! - `strangers` floods guardians with questions that anyone may ask.
//! - `payments` is apart from all that: it times one member's shop, payroll and wallet.
//! - `cores` is a benchmark of its own, which leaves out the curves.
//! - `vitals` notes what each machine did with its cores, disk and link.
//! - `report` turns the [`Results`] of all parts into figures and a verdict.
//!
//! `docs/benchmarking.md` gives the commands, and `workloads/README.md` the meaning of each figure.

#![expect(clippy::disallowed_methods, reason = "the machines of a run agree on time by wall clock")]

mod clock;
mod cores;
mod descriptors;
mod first_release;
mod folder;
mod limits;
mod links;
mod load;
mod payments;
mod prepare;
mod progress;
mod report;
mod results;
mod run;
mod search;
mod seed;
mod servers;
mod setup;
mod strangers;
mod tls;
mod vitals;
mod watch;
mod workload;

pub use cores::{CoreReport, measure_cores};
pub use first_release::is_first_release;
pub use harbormint_wan::claim_rights;
pub use links::Packets;
pub use payments::Payments;
pub use report::{Report, Window};
pub use results::Results;
pub use run::Run;
pub use search::highest_rate;
pub use seed::Seed;
pub use setup::{Hosts, Machine, Part, Setup};
pub use workload::Workload;
